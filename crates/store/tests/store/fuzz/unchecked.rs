//! Blocks for a store whose heal has replaced its base.

use larkspur_chain::Block;
use larkspur_store::{Applied, Result, Store};
use rand::Rng;

use super::chain::header;
use super::faults::with_other_values;
use super::life::Life;
use crate::world::submit;

impl Life {
    /// Submits the next block, at times after a wrong one that it must replace.
    pub(super) fn submit_unchecked(&mut self, store: &mut Store) -> Result<()> {
        let tip = self.right_tip(store);
        if self.chain.tip() == tip {
            self.chain.grow();
        }
        let blocks = self.chain.blocks(tip, tip + 1);
        if self.rng.random_ratio(1, 3) {
            let wrong: [Block; 1] = [with_other_values(&blocks[0])];
            let applied = submit(store, &wrong, header(tip + 1, Default::default()))?;
            assert!(matches!(applied, Applied::Waiting(_)));
        }
        let applied = submit(store, &blocks, self.chain.header(tip + 1))?;
        self.confirmed = Some(tip + 1);
        if matches!(applied, Applied::Unchecked(_)) {
            self.is_replayable = true;
        } else {
            assert!(!self.is_replayable || tip + 1 < self.chain.tip(), "it is not whole");
        }
        Ok(())
    }

    /// The number of the store's tip, or the one before if a fault has left a wrong block waiting.
    pub(super) fn right_tip(&self, store: &Store) -> u64 {
        let tip = store.tip().unwrap();
        tip.number - u64::from(tip.root.is_zero())
    }
}
