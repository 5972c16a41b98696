//! Getting back what damage has cost from the block log, without any peer. Every opening and every mending ends so.
//!
//! Code is written if it has a hash that is owed. Leaves are written only if that is seen to give a declared root.

use alloy_primitives::keccak256;
use larkspur_chain::{BlockBody, BlockChanges, TrustedHeader};
use larkspur_trie::Proven;

use super::Store;
use super::pieces::Goal;
use crate::Result;
use crate::recovery::list_unlisted_debts;
use crate::write::{Durability, WriteSet, plan};

/// How many of the last blocks are tried, in turn. Damage is likeliest in the newest writes, and each
/// block that is applied again has all of its deltas written again.
const COUNTS: [u64; 3] = [8, 128, u64::MAX];

impl Store {
    /// Makes a store that has lost records complete again, if its saved blocks are enough for that.
    pub(super) fn redo_lost_writes(&mut self) -> Result<()> {
        if self.has_lost_records() {
            self.restore_code()?;
        }
        for header in [self.lost_base(), self.base()].into_iter().flatten() {
            if self.has_lost_records()
                && let Some(blocks) = self.blocks_that_restore(&header)?
            {
                let count = blocks.len();
                tracing::info!("applying {count} saved blocks again, in place of lost records");
                self.write_to_root(&blocks, Goal::Complete(&header))?;
            }
        }
        Ok(())
    }

    /// The last saved blocks up to `header` that give its root, if there are such. Blocks say what each leaf becomes. So
    /// applying again all those since the version that a page has gone back to makes it right, and changes no other.
    fn blocks_that_restore(&self, header: &TrustedHeader) -> Result<Option<Vec<BlockBody>>> {
        for count in COUNTS {
            let line = self.blocks_up_to(header, count)?.into_iter();
            let blocks =
                Vec::from_iter(line.filter_map(|it| BlockBody::new(&it.signed, it.block).ok()));
            if !blocks.is_empty() && self.root_after(&blocks)? == Some(header.root) {
                return Ok(Some(blocks));
            }
            if (blocks.len() as u64) < count {
                break;
            }
        }
        Ok(None)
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
