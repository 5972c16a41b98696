//! A position on the disk: one list, where format 10 has single fields.

use alloy_rlp::{BufMut, Decodable, EMPTY_LIST_CODE, Encodable, Error, RlpDecodable, RlpEncodable};
use larkspur_chain::TrustedHeader;

use super::{Position, Progress, format_10};

const COMPLETE: u8 = 0;
const MOVING: u8 = 1;
const RETURNING: u8 = 2;
const PARTIAL: u8 = 3;

#[derive(RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
struct Fields {
    kind: u8,
    has_lost_records: bool,
    progress: Progress,
    base: Option<TrustedHeader>,
}

impl Fields {
    fn of(position: &Position) -> Self {
        Self {
            kind: match position {
                Position::Complete(_) => COMPLETE,
                Position::Moving(..) => MOVING,
                Position::Returning(_) => RETURNING,
                Position::Partial { .. } => PARTIAL,
            },
            has_lost_records: position.has_lost_records(),
            progress: position.progress(),
            base: position.base().cloned(),
        }
    }
}

impl Encodable for Position {
    fn encode(&self, out: &mut dyn BufMut) {
        Fields::of(self).encode(out);
    }

    fn length(&self) -> usize {
        Fields::of(self).length()
    }
}

impl Decodable for Position {
    fn decode(input: &mut &[u8]) -> alloy_rlp::Result<Self> {
        if input.first().is_some_and(|byte| *byte < EMPTY_LIST_CODE) {
            return format_10::decode(input);
        }
        let Fields { kind, has_lost_records, progress, base } = Fields::decode(input)?;
        match (kind, base) {
            (COMPLETE, Some(base)) => Ok(Self::Complete(base)),
            (MOVING, Some(base)) => Ok(Self::Moving(base, progress)),
            (RETURNING, Some(base)) => Ok(Self::Returning(base)),
            (PARTIAL, base) => Ok(Self::Partial { base, progress, has_lost_records }),
            _ => Err(Error::Custom("no such position")),
        }
    }
}
