//! What the engine is told of a store that has just been opened.

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_store::{Debt, Gaps, NextBlock, Store};

use crate::jobs::Held;

/// Where a store stands. It is all that the engine needs to carry on after any kind of stop.
#[derive(Debug)]
pub struct Resume {
    pub(super) root: B256,
    pub(super) head: Option<TrustedHeader>,
    pub(crate) base: Option<TrustedHeader>,
    pub(crate) next_block: Option<NextBlock>,
    pub(super) held: Held,
    pub(super) gaps: Gaps,
    pub(super) debts: Vec<(B256, Debt)>,
    pub(super) stored_bytes: u64,
}

impl Resume {
    /// Where `store` stands.
    pub fn of(store: &Store) -> Self {
        Self {
            root: store.root(),
            head: store.head(),
            base: store.base(),
            next_block: store.next_block(),
            held: Held::of(store),
            gaps: store.gaps().clone(),
            debts: store.debts().map(|(account, debt)| (*account, debt.clone())).collect(),
            stored_bytes: store.stored_bytes(),
        }
    }
}
