//! What the engine is told of a store that has just been opened.

use alloy_primitives::B256;
use larkspur_chain::{Header, SignedHeader, TrustedHeader};
use larkspur_store::{
    ChainNotes, Debt, Gaps, OldBlocks, Proofs, Result, SavedBlock, Store, Submitted,
};

use crate::chain::DENSE_BLOCKS;
use crate::held::Held;

/// How many of the blocks that it has applied a restarted node checks and has in memory. It serves their
/// ancestors from the disk.
const LOADED_BLOCKS: u64 = 8;

/// Where a store stands. It is all that the engine needs to carry on after any kind of stop.
#[derive(Debug)]
pub struct Resume {
    pub(crate) root: B256,
    pub(crate) held: Held,
    pub(crate) gaps: Gaps,
    pub(crate) debts: Vec<(B256, Debt)>,
    pub(crate) stored_bytes: u64,
    /// The saved blocks after the base, and the last few that lead to it. Both ascend.
    pub(crate) saved_blocks: Vec<SavedBlock>,
    pub(crate) applied_blocks: Vec<SavedBlock>,
    pub(crate) old_blocks: OldBlocks,
    /// The newest headers of the header log that lead to the base, oldest first, and the oldest root that is held.
    pub(crate) logged_headers: Vec<Header>,
    pub(crate) oldest_held: Option<TrustedHeader>,
    /// The headers of all saved blocks that are handovers.
    pub(crate) handovers: Vec<SignedHeader>,
    /// See [`Store::lost_base`].
    pub(crate) lost: Option<TrustedHeader>,
    pub(crate) notes: Box<ChainNotes>,
    pub(crate) has_confirmed: bool,
    pub(crate) submitted: Option<Submitted>,
    pub(crate) proofs: Option<Box<Proofs>>,
}

impl Resume {
    /// Where `store` stands. After an error it must be opened again.
    pub fn of(store: &Store) -> Result<Self> {
        let lost = store.lost_base();
        let mut applied_blocks = match &store.base() {
            None => Vec::new(),
            Some(base) => store.blocks_up_to(base, LOADED_BLOCKS)?,
        };
        // The blocks of a chain are dropped when it is given up.
        if let Some(last) =
            lost.as_ref().filter(|it| store.base().is_some_and(|base| base.number >= it.number))
        {
            applied_blocks = store.blocks_up_to(last, LOADED_BLOCKS)?;
        }
        let mut saved_blocks = store.reader().waiting_blocks()?;
        saved_blocks.extend(store.right_waiting_blocks()?);
        saved_blocks.sort_by_key(SavedBlock::number);
        saved_blocks.dedup_by_key(|saved| saved.number());
        let old_blocks = store.reader().old_blocks();
        let logged = |base: TrustedHeader| {
            old_blocks.headers(base.block_ref(), DENSE_BLOCKS as usize, |_| None)
        };
        Ok(Self {
            root: store.root(),
            held: Held::of(store),
            gaps: store.gaps().clone(),
            debts: store.debts().map(|(account, debt)| (*account, debt.clone())).collect(),
            stored_bytes: store.stored_bytes(),
            saved_blocks,
            applied_blocks,
            logged_headers: store.base().map(logged).unwrap_or_default(),
            oldest_held: store.reader().held().into_iter().next(),
            old_blocks,
            handovers: store.saved_handovers()?,
            lost,
            notes: Box::new(store.reader().chain_notes()),
            has_confirmed: store.has_confirmed(),
            submitted: store.submitted()?,
            proofs: store.saved_proofs().map(Box::new),
        })
    }
}
