//! Getting back what damage has cost from the block log, without any peer.
//!
//! A page whose delta is lost goes back to an earlier state, while later commits keep the base where it
//! was. Blocks say what each leaf becomes, so applying again all those since that state makes the page
//! right, and changes no other. Nothing is written unless that is seen to give a declared root.

use larkspur_chain::{BlockBody, TrustedHeader};

use super::Store;
use super::pieces::Goal;
use crate::error::unless_damaged;
use crate::pages::{RawPage, Stored};
use crate::scrub::Live;
use crate::{Error, Result};

/// How many of the last blocks are tried, in turn. Damage is likeliest in the newest writes, and each
/// block that is applied again has all of its deltas written again.
const COUNTS: [u64; 3] = [8, 128, u64::MAX];

impl Store {
    /// Makes a store that has lost records complete again, if its saved blocks are enough for that.
    pub(super) fn redo_lost_writes(&mut self) -> Result<()> {
        for header in [self.lost_base(), self.base()].into_iter().flatten() {
            if self.has_lost_records() {
                match self.redo_up_to(&header) {
                    // A full disk must still open, to be compacted.
                    Ok(()) | Err(Error::Full) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// Whether `bad` calls for a repair, which keeps the page under a bad delta where mending drops both. That
    /// reads the whole store, so it is for one that has lately confirmed a block, which no peer may have.
    pub(super) fn should_redo(&self, bad: &[Live]) -> Result<bool> {
        if self.submitted()?.is_none_or(|submitted| submitted.block.is_empty()) {
            return Ok(false);
        }
        let mut has_bad_delta = false;
        for live in bad {
            if let Live::Page(page) = live {
                let alone = Stored::new(page.stored.base(), None);
                let read = || RawPage::read_unchecked(&self.writer.shared().log, &alone);
                if page.stored.delta().is_none() || unless_damaged(read())?.is_none() {
                    return Ok(false);
                }
                has_bad_delta = true;
            }
        }
        Ok(has_bad_delta)
    }

    fn redo_up_to(&mut self, header: &TrustedHeader) -> Result<()> {
        for count in COUNTS {
            let line = self.blocks_up_to(header, count)?.into_iter();
            let blocks =
                Vec::from_iter(line.filter_map(|it| BlockBody::new(&it.signed, it.block).ok()));
            if !blocks.is_empty() && self.root_after(&blocks)? == Some(header.root) {
                tracing::info!(
                    "applying {} saved blocks again, in place of lost records",
                    blocks.len()
                );
                return self.write_to_root(&blocks, Goal::Complete(header)).map(drop);
            }
            if (blocks.len() as u64) < count {
                break;
            }
        }
        Ok(())
    }
}
