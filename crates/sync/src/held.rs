//! What the store tells the engine of itself, when it is opened and after each write.

use std::ops::RangeInclusive;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_store::{CheckedBlocks, Position, Store};

/// Where a store stands, and the roots that it holds: complete, durable and readable.
#[derive(Debug)]
pub(crate) struct Held {
    /// The numbers of the newest ones, with none missing between.
    pub numbers: Option<RangeInclusive<u64>>,
    pub newest: Option<TrustedHeader>,
    /// Those of all, oldest first, if they have access lists and so can be gone back to.
    pub headers: Vec<TrustedHeader>,
    /// The size of the state, if the store is complete now.
    pub stored_bytes: Option<u64>,
    pub debt_count: usize,
    pub position: Position,
    /// The header that the next blocks are applied to: the head, or else [`Store::tip`].
    pub tip: Option<TrustedHeader>,
    pub checked: CheckedBlocks,
    /// See [`Store::waiting_hashes`].
    pub waiting: Vec<B256>,
    /// See [`Store::is_cold_download`].
    pub is_cold_download: bool,
    /// See [`Store::replay_room_bytes`] and [`Store::replay_bytes`].
    pub replay_room_bytes: Option<usize>,
    pub replay_bytes: usize,
}

impl Held {
    pub(crate) fn of(store: &Store) -> Self {
        let reader = store.reader();
        let newest = reader.latest().map(|(header, _)| header);
        let has_lists = newest.as_ref().is_some_and(TrustedHeader::has_access_list);
        Self {
            numbers: reader.held_numbers(),
            newest,
            headers: if has_lists { reader.held() } else { Vec::new() },
            stored_bytes: store.head().map(|_| store.stored_bytes()),
            debt_count: store.debts().len(),
            position: store.position().clone(),
            tip: store.head().or_else(|| store.tip()),
            checked: store.checked_blocks().clone(),
            waiting: store.waiting_hashes(),
            is_cold_download: store.is_cold_download(),
            replay_room_bytes: store.replay_room_bytes(),
            replay_bytes: store.replay_bytes(),
        }
    }

    /// The number of the root that the store has had, if it has only parts of that now. A base that lies below
    /// the `floor`, under a heal, is no root that it could answer at.
    pub(crate) fn lost_root(&self, floor: u64) -> Option<u64> {
        let base = self.position.base()?.number;
        if !self.position.has_base() {
            return Some(base);
        }
        (base < floor && self.position.progress().highest_target >= floor).then_some(floor)
    }

    /// The base, if damage has cost some of it and nothing of a later root has been written.
    pub(crate) fn damaged_base(&self) -> Option<&TrustedHeader> {
        let base = self.position.base().filter(|_| self.position.has_lost_records())?;
        let progress = self.position.progress();
        (progress.highest_target <= base.number && progress.written_to.is_none()).then_some(base)
    }
}
