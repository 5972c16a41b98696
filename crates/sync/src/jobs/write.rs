//! The changes that the engine makes to the store, one after another.

use std::ops::RangeInclusive;

use alloy_primitives::Bytes;
use larkspur_chain::{Block, TrustedHeader};
use larkspur_store::{Error, NextBlock, Reader, Result, Store};
use larkspur_trie::{HealedSpan, Proven};

use super::SavedBlock;

/// A change that is waiting for the store.
#[derive(Debug)]
pub struct Write(pub(crate) Change);

#[derive(Debug)]
pub(crate) enum Change {
    /// Ranges and code that were verified against one pivot.
    Proven(Vec<Proven>),
    /// Leaves and empty spans that healing has found.
    Healed(Vec<HealedSpan>),
    /// The store is complete at this header's root, which is to be made durable and held.
    Declare(TrustedHeader),
    /// Consecutive blocks, to be applied as one, and the header of the last.
    Blocks(Vec<Bytes>, TrustedHeader),
    /// Consecutive blocks, for a store that is not complete, and the one after them.
    RollForward(Vec<Bytes>, NextBlock),
    /// The blocks after the base of a store that a heal left unfinished, or those that are too large for
    /// one write, and the header of the last.
    Replay(Vec<Bytes>, TrustedHeader),
}

/// What a [`Write`] did.
#[derive(Debug)]
pub struct WriteResult {
    pub(crate) outcome: Outcome,
    pub(crate) held: Held,
}

/// The roots that a store holds: complete, durable and readable.
#[derive(Debug)]
pub(crate) struct Held {
    /// The numbers of the newest ones, with none missing between.
    pub numbers: Option<RangeInclusive<u64>>,
    pub newest: Option<TrustedHeader>,
    /// The size of the state, if the store is complete now.
    pub stored_bytes: Option<u64>,
    /// The number of the last header that it was complete at.
    pub base: Option<u64>,
    /// See [`Store::next_block`].
    pub next_block: Option<NextBlock>,
}

impl Held {
    pub(crate) fn of(store: &Store) -> Self {
        let reader = store.reader();
        Self {
            numbers: reader.held_numbers(),
            newest: reader.latest().map(|(header, _)| header),
            stored_bytes: store.head().map(|_| store.stored_bytes()),
            base: store.base().map(|base| base.number),
            next_block: store.next_block(),
        }
    }
}

#[derive(Debug)]
pub(crate) enum Outcome {
    /// Leaves or code were stored.
    Stored(larkspur_store::Written),
    /// The store is complete and durable at this header's root.
    Complete(TrustedHeader),
    /// Blocks were replayed durably, and the store is now complete at the last one's root, or not yet.
    Replayed { stored: larkspur_store::Written, complete: bool },
    /// Signed blocks did not give their header's root, and were not applied. Healing can still
    /// reach that root.
    WrongRoot,
    /// These blocks change too much for one write, and were not applied. They can be replayed.
    TooLarge(Vec<Bytes>, TrustedHeader),
}

impl Write {
    /// Makes the change. After an error the store must be opened again.
    pub fn run(self, store: &mut Store) -> Result<WriteResult> {
        let outcome = match self.0 {
            Change::Proven(proven) => Outcome::Stored(store.write_all(&proven)?),
            Change::Healed(spans) => Outcome::Stored(store.write(&Proven::from_healed(spans))?),
            Change::Declare(header) => {
                store.declare(header.clone())?;
                Outcome::Complete(header)
            }
            Change::RollForward(blocks, next_block) => {
                Outcome::Stored(store.roll_forward(&decode(&blocks), next_block)?)
            }
            Change::Replay(blocks, header) => {
                let stored = store.replay(&decode(&blocks), header.clone())?;
                Outcome::Replayed { stored, complete: store.is_complete_at(header.root) }
            }
            Change::Blocks(blocks, header) => apply(blocks, header, store)?,
        };
        Ok(WriteResult { outcome, held: Held::of(store) })
    }
}

/// A signed block that does not decode is left out, which then shows in the root.
fn decode(blocks: &[Bytes]) -> Vec<Block> {
    blocks.iter().filter_map(|block| Block::decode(block).ok()).collect()
}

fn apply(blocks: Vec<Bytes>, header: TrustedHeader, store: &mut Store) -> Result<Outcome> {
    let prepared = store.prepare(&decode(&blocks));
    match prepared.and_then(|prepared| store.commit(prepared, header.clone())) {
        Ok(()) => Ok(Outcome::Complete(header)),
        Err(Error::Incomplete(_)) => Ok(Outcome::WrongRoot),
        Err(Error::TooLarge) => Ok(Outcome::TooLarge(blocks, header)),
        Err(error) => Err(error),
    }
}

/// A job that makes every finished write durable, and saves the blocks that wait for an earlier
/// one.
#[derive(Debug)]
pub struct Checkpoint {
    /// The blocks that replace the saved ones. `None` leaves those as they are.
    pub(crate) blocks: Option<Vec<SavedBlock>>,
}

impl Checkpoint {
    /// Returns when those writes are durable. After an error the store must be opened again.
    pub fn run(self, reader: &Reader) -> Result<()> {
        reader.checkpoint()?;
        match self.blocks {
            None => Ok(()),
            Some(blocks) if blocks.is_empty() => reader.save_blocks(&[]),
            Some(blocks) => reader.save_blocks(&alloy_rlp::encode(blocks)),
        }
    }
}
