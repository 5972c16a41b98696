//! The changes that the engine has made to the store, one after another.

use std::ops::RangeInclusive;

use alloy_primitives::Bytes;
use larkspur_chain::{Block, TrustedHeader};
use larkspur_store::{Error, Result, Store, Written};
use larkspur_trie::{HealedSpan, Proven};

/// A change that is waiting for the store.
#[derive(Debug)]
pub struct Write(pub(crate) Change);

#[derive(Debug)]
pub(crate) enum Change {
    Proven(Proven),
    Facts(Vec<HealedSpan>),
    Declare(TrustedHeader),
    /// Consecutive blocks, to be applied as one, and the header of the last.
    Blocks(Vec<Bytes>, TrustedHeader),
    /// Consecutive blocks, for a store that is not whole.
    Roll(Vec<Bytes>),
}

/// What a [`Write`] did.
#[derive(Debug)]
pub struct Stored {
    pub(crate) outcome: Outcome,
    pub(crate) held: Option<RangeInclusive<u64>>,
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Written(Written),
    /// The store is whole and durable at this header's root.
    Whole(TrustedHeader),
    /// Signed blocks did not give their header's root. Healing still can.
    Unfit,
}

impl Write {
    /// Makes the change. After an error the store must be opened again.
    pub fn run(self, store: &mut Store) -> Result<Stored> {
        let outcome = match self.0 {
            Change::Proven(proven) => Outcome::Written(store.write(&proven)?),
            Change::Facts(facts) => Outcome::Written(store.write(&Proven::from_healed(facts))?),
            Change::Declare(header) => {
                store.declare(header.clone())?;
                Outcome::Whole(header)
            }
            Change::Roll(blocks) => Outcome::Written(store.roll_forward(&decode(&blocks))?),
            Change::Blocks(blocks, header) => apply(&blocks, header, store)?,
        };
        Ok(Stored { outcome, held: store.reader().held_numbers() })
    }
}

/// A signed block that does not decode is left out, which then shows in the root.
fn decode(blocks: &[Bytes]) -> Vec<Block> {
    blocks.iter().filter_map(|block| Block::decode(block).ok()).collect()
}

fn apply(blocks: &[Bytes], header: TrustedHeader, store: &mut Store) -> Result<Outcome> {
    match store.commit(store.prepare(&decode(blocks))?, header.clone()) {
        Ok(()) => Ok(Outcome::Whole(header)),
        Err(Error::NotWhole(_)) => Ok(Outcome::Unfit),
        Err(error) => Err(error),
    }
}
