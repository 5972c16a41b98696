//! Blocks over a store whose heal has replaced its base.

use larkspur_store::{Result, Store};
use rand::Rng;

use super::faults::with_other_values;
use super::life::Life;
use crate::world::Summary;

impl Life {
    /// Replays the next block or a wrong one, or takes back the last with all that has followed it.
    pub(super) fn replay_unchecked(&mut self, store: &mut Store) -> Result<()> {
        if store.has_unchecked_block() && self.rng.random_ratio(1, 3) {
            self.confirmed = store.base().map(|base| base.number);
            // A crash may leave the block, or take it back.
            self.is_replayable = false;
            return store.take_back();
        }
        let tip = store.tip().unwrap().number;
        if self.chain.tip() == tip {
            self.chain.grow();
        }
        let (mut blocks, header) = (self.chain.blocks(tip, tip + 1), self.chain.header(tip + 1));
        let before = (Summary::of(store), self.is_replayable);
        if self.rng.random_ratio(1, 3) {
            blocks[0] = with_other_values(&blocks[0]);
            self.is_replayable = false;
        }
        self.before_unchecked = None;
        store.replay_unchecked(&blocks, header.clone())?;
        (self.confirmed, self.before_unchecked) = (Some(header.number), Some(before));
        if store.is_complete_at(header.root) {
            store.declare(header)?;
            self.is_replayable = true;
        } else {
            assert!(!self.is_replayable || header.number < self.chain.tip(), "it is not whole");
        }
        Ok(())
    }

    /// Opens the store again on the same disk, which must bring it back to before its unchecked block.
    pub(super) fn take_back_unchecked(&mut self, store: Store) -> Result<Store> {
        self.held = None;
        drop(store);
        let store = self.disk.open_store(self.features.options.clone())?;
        assert!(!store.has_unchecked_block());
        if let Some((before, was_replayable)) = self.before_unchecked.take() {
            assert_eq!(Summary::of(&store), before);
            self.is_replayable = was_replayable;
        }
        Ok(store)
    }
}
