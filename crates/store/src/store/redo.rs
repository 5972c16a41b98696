//! Getting back what damage has cost from the block log, without any peer. Every opening and every mending ends so.
//!
//! Code is written if it has a hash that is owed. Leaves are written only if that is seen to give a declared root.

use alloy_primitives::keccak256;
use larkspur_chain::{BlockBody, BlockChanges};
use larkspur_trie::Proven;

use super::Store;
use super::pieces::Goal;
use crate::Result;
use crate::recovery::{blocks_that_restore, list_unlisted_debts};
use crate::write::{Durability, WriteSet, plan};

impl Store {
    /// Makes a store that has lost records complete again, if its saved blocks are enough for that.
    pub(super) fn redo_lost_writes(&mut self) -> Result<()> {
        if self.has_lost_records() {
            self.restore_code()?;
        }
        for header in [self.lost_base(), self.base()].into_iter().flatten() {
            let log = &self.writer.shared().blocks;
            if self.has_lost_records()
                && let Some(blocks) = blocks_that_restore(&header, log, |it| self.root_after(it))?
            {
                let count = blocks.len();
                tracing::info!("applying {count} saved blocks again, in place of lost records");
                self.write_to_root(&blocks, Goal::Complete(&header))?;
            }
        }
        Ok(())
    }

    /// Writes the owed code that any saved block has. That may bring more debts to light.
    pub(super) fn restore_code(&mut self) -> Result<()> {
        while self.writer.debts().owes_code() {
            let saved = self.saved_blocks(..)?.into_iter();
            let blocks = saved.filter_map(|it| BlockBody::new(&it.signed, it.block).ok());
            let mut codes = Vec::from_iter(blocks.flat_map(|block| block.codes().to_vec()));
            codes.retain(|code| self.writer.debts().waiting_for(keccak256(code)).next().is_some());
            if codes.is_empty() {
                break;
            }
            tracing::info!("writing lost code again, from the saved blocks");
            let proven = [Proven::from_codes(codes)];
            let (changes, meta) = plan(&self.writer, &WriteSet::of_proven(&proven))?;
            self.writer.apply(changes, meta, Durability::Now)?;
            list_unlisted_debts(&mut self.writer)?;
        }
        self.drop_orphans_if_complete()
    }
}
