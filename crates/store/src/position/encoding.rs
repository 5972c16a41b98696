//! A position on the disk: one list, where format 10 has single fields.

use alloy_rlp::{BufMut, Decodable, EMPTY_LIST_CODE, Encodable, Error, RlpDecodable, RlpEncodable};
use larkspur_chain::TrustedHeader;

use super::{Position, Progress, format_10};

const COMPLETE: u8 = 0;
const MOVING: u8 = 1;
const RETURNING: u8 = 2;
const PARTIAL: u8 = 3;
const PINNED: u8 = 4;
const TENTATIVE: u8 = 5;
const TENTATIVE_RETURNING: u8 = 6;

#[derive(RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
struct Fields {
    kind: u8,
    has_lost_records: bool,
    progress: Progress,
    base: Option<TrustedHeader>,
    pinned_end: Option<u64>,
}

impl Fields {
    fn of(position: &Position) -> Self {
        Self {
            kind: match position {
                Position::Complete(_) => COMPLETE,
                Position::Moving(..) => MOVING,
                Position::Returning(_) => RETURNING,
                Position::Partial { .. } => PARTIAL,
                Position::Pinned(..) => PINNED,
                Position::Tentative { is_returning: false, .. } => TENTATIVE,
                Position::Tentative { is_returning: true, .. } => TENTATIVE_RETURNING,
            },
            has_lost_records: position.has_lost_records(),
            progress: position.progress(),
            base: position.base().cloned(),
            pinned_end: position.pinned_end().map(|end| end.to_word()),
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
        let Fields { kind, has_lost_records, progress, base, pinned_end } = Fields::decode(input)?;
        match (kind, base, pinned_end) {
            (COMPLETE, Some(base), None) => Ok(Self::Complete(base)),
            (MOVING, Some(base), None) => Ok(Self::Moving(base, progress)),
            (RETURNING, Some(base), None) => Ok(Self::Returning(base)),
            (PINNED, Some(base), Some(end)) => Ok(Self::Pinned(base, progress, end)),
            (PARTIAL, base, None) => Ok(Self::Partial { base, progress, has_lost_records }),
            (TENTATIVE | TENTATIVE_RETURNING, Some(base), pinned_end) => Ok(Self::Tentative {
                base,
                progress,
                is_returning: kind == TENTATIVE_RETURNING,
                pinned_end,
            }),
            _ => Err(Error::Custom("no such position")),
        }
    }
}
