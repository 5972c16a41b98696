//! The commit record, which ended every write and every snapshot.

use alloy_primitives::B256;
use alloy_rlp::{Decodable, EMPTY_LIST_CODE, EMPTY_STRING_CODE, Error, RlpDecodable};
use larkspur_chain::TrustedHeader;

use crate::meta::Meta;
use crate::position::{Kept, Phase, Position, Progress, Stand};
use crate::{CheckedBlocks, Debt, Gaps};

#[derive(RlpDecodable)]
pub(super) struct Commit {
    _previous: u64,
    /// The debts that the write opened, changed or closed. In a snapshot, all that are open.
    pub debts: Vec<AccountDebt>,
    pub dropped_codes: Vec<B256>,
    pub codes_digest: u64,
    pub state: CommitState,
}

#[derive(RlpDecodable)]
#[rlp(trailing)]
pub(super) struct AccountDebt {
    pub account: B256,
    pub debt: Option<Debt>,
}

pub(super) struct CommitState {
    pub meta: Meta,
    /// Set in the commits of a repair, which count only once its snapshot is complete.
    pub is_repairing: bool,
    /// Where the log ended at a state that is pinned.
    pub pinned_end: Option<u64>,
    /// In format 12, where it ended before damage set the store back.
    pub dropped_end: Option<u64>,
}

impl Decodable for CommitState {
    fn decode(input: &mut &[u8]) -> alloy_rlp::Result<Self> {
        let input = &mut alloy_rlp::Header::decode_bytes(input, true)?;
        let meta = Meta {
            root: B256::decode(input)?,
            gaps: Gaps::decode(input)?,
            stored_bytes: u64::decode(input)?,
            released_code_bytes: u64::decode(input)?,
            released_codes: u64::decode(input)?,
            swept_code_bytes: u64::decode(input)?,
            orphans: Vec::decode(input)?,
            unlisted: Gaps::decode(input)?,
            ..Meta::default()
        };
        let mut state =
            Self { meta, is_repairing: bool::decode(input)?, pinned_end: None, dropped_end: None };
        // Format 10 goes on with a flag, and the later ones with a list.
        if input.first().is_some_and(|byte| *byte < EMPTY_LIST_CODE) {
            state.meta.position = position_of_format_10(input)?;
            return Ok(state);
        }
        state.meta.checked = CheckedBlocks::decode(input)?;
        let fields = PositionFields::decode(input)?;
        state.pinned_end = fields.pinned_end;
        state.meta.position = fields.position()?;
        state.meta.genesis = optional(input, first_of_list)?;
        state.dropped_end = optional(input, first_of_list)?;
        Ok(state)
    }
}

/// A position of formats 11 and 12.
#[derive(RlpDecodable)]
#[rlp(trailing)]
struct PositionFields {
    kind: u8,
    has_lost_records: bool,
    progress: Progress,
    base: Option<TrustedHeader>,
    pinned_end: Option<u64>,
}

impl PositionFields {
    fn position(self) -> alloy_rlp::Result<Position> {
        let stand = match (self.kind, &self.base, self.pinned_end) {
            (0, Some(_), None) => Stand::Complete,
            (1, Some(_), None) => Stand::Keeps(Kept::Base, Phase::Provisional),
            (2, Some(_), None) => Stand::Keeps(Kept::Base, Phase::Returning),
            (3, _, None) => Stand::Partial,
            (4, Some(_), Some(_)) => Stand::Keeps(Kept::Base, Phase::Pinned),
            (5, Some(_), None) => Stand::Keeps(Kept::BeforeUnchecked, Phase::Provisional),
            (5, Some(_), Some(_)) => Stand::Keeps(Kept::BeforeUnchecked, Phase::Pinned),
            (6, Some(_), _) => Stand::Keeps(Kept::BeforeUnchecked, Phase::Returning),
            _ => return Err(Error::Custom("no such position")),
        };
        Ok(Position::new(self.base, self.progress, self.has_lost_records, stand))
    }
}

/// These fields do not say whether a store is complete. Its root and its debts do.
fn position_of_format_10(input: &mut &[u8]) -> alloy_rlp::Result<Position> {
    let is_provisional = bool::decode(input)?;
    let is_on_trial = bool::decode(input)?;
    let has_lost_records = bool::decode(input)?;
    let base = optional(input, TrustedHeader::decode)?;
    let written_to = optional(input, TrustedHeader::decode)?;
    let progress =
        Progress { highest_target: 0, written_to, next_block: optional(input, Decodable::decode)? };
    let stand = match base {
        Some(_) if is_provisional && is_on_trial => Stand::Keeps(Kept::Base, Phase::Returning),
        Some(_) if is_provisional => Stand::Keeps(Kept::Base, Phase::Provisional),
        _ => Stand::Partial,
    };
    Ok(Position::new(base, progress, has_lost_records, stand))
}

fn first_of_list<T: Decodable>(input: &mut &[u8]) -> alloy_rlp::Result<T> {
    T::decode(&mut alloy_rlp::Header::decode_bytes(input, true)?)
}

fn optional<T>(
    input: &mut &[u8],
    decode: fn(&mut &[u8]) -> alloy_rlp::Result<T>,
) -> alloy_rlp::Result<Option<T>> {
    match input {
        [] => Ok(None),
        [EMPTY_STRING_CODE, rest @ ..] => {
            *input = rest;
            Ok(None)
        }
        _ => decode(input).map(Some),
    }
}
