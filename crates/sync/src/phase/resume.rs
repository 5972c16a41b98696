//! What the engine is told of a store that has just been opened.

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_store::{Debt, Gaps, Result, Store, Submitted};

use crate::jobs::{Held, SavedBlock};

/// Where a store stands. It is all that the engine needs to carry on after any kind of stop.
#[derive(Debug)]
pub struct Resume {
    pub(super) root: B256,
    pub(super) head: Option<TrustedHeader>,
    pub(crate) tip: Option<TrustedHeader>,
    pub(crate) held: Held,
    pub(super) gaps: Gaps,
    pub(super) debts: Vec<(B256, Debt)>,
    pub(super) stored_bytes: u64,
    pub(crate) saved_blocks: Vec<SavedBlock>,
    pub(crate) applied_blocks: Vec<SavedBlock>,
    /// The blocks after the base that damage has taken the store back behind.
    pub(crate) lost_blocks: Vec<SavedBlock>,
    pub(crate) submitted: Option<Submitted>,
}

impl Resume {
    /// Where `store` stands. After an error it must be opened again.
    pub fn of(store: &Store) -> Result<Self> {
        let saved_blocks = store.reader().saved_blocks()?;
        Ok(Self {
            root: store.root(),
            head: store.head(),
            tip: store.tip(),
            held: Held::of(store),
            gaps: store.gaps().clone(),
            debts: store.debts().map(|(account, debt)| (*account, debt.clone())).collect(),
            stored_bytes: store.stored_bytes(),
            saved_blocks: alloy_rlp::decode_exact(saved_blocks).unwrap_or_default(),
            applied_blocks: store
                .base()
                .map_or(Ok(Vec::new()), |base| store.blocks_up_to(&base))?,
            lost_blocks: lost_blocks(store)?,
            submitted: store.submitted()?,
        })
    }
}

/// The applied blocks after the store's base, unless the first shows that they are of another chain.
fn lost_blocks(store: &Store) -> Result<Vec<SavedBlock>> {
    let Some(base) = store.base() else { return Ok(Vec::new()) };
    let mut blocks = store.saved_blocks()?;
    blocks.retain(|saved| saved.signed.header.number > base.number);
    let first = blocks.first().map(|saved| saved.signed.header);
    if first.is_some_and(|first| first.number - 1 == base.number && first.parent != base.hash()) {
        blocks.clear();
    }
    Ok(blocks)
}
