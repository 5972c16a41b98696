//! Where a store of format 10 stands. That format is released, so nothing here may change.

use alloy_rlp::{Decodable, EMPTY_STRING_CODE};

use super::{Position, Progress};

/// Reads the fields that end a commit. They do not say whether a store is complete. The writer finds that out.
pub(super) fn decode(input: &mut &[u8]) -> alloy_rlp::Result<Position> {
    let is_provisional = bool::decode(input)?;
    let is_on_trial = bool::decode(input)?;
    let has_lost_records = bool::decode(input)?;
    let base = optional(input)?;
    let written_to = optional(input)?;
    let progress = Progress { written_to, next_block: optional(input)?, ..Progress::default() };
    Ok(match base {
        Some(base) if is_provisional && is_on_trial => Position::Returning(base),
        Some(base) if is_provisional => Position::Moving(base, progress),
        base => Position::Partial { base, progress, has_lost_records },
    })
}

fn optional<T: Decodable>(input: &mut &[u8]) -> alloy_rlp::Result<Option<T>> {
    match input {
        [] => Ok(None),
        [EMPTY_STRING_CODE, rest @ ..] => {
            *input = rest;
            Ok(None)
        }
        _ => T::decode(input).map(Some),
    }
}
