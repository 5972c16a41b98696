//! What every thread but the writer sees of the store.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::TrustedHeader;
use parking_lot::RwLock;

use crate::{Column, Disk, Result, View};

/// A handle for reading, cheap to clone. It never waits for the writer's disk.
#[derive(Clone)]
pub struct Reader {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) published: Arc<RwLock<Published>>,
}

/// What the writer has made visible.
#[derive(Debug)]
pub(crate) struct Published {
    /// Roots that are whole and durable, oldest first.
    pub held: VecDeque<(TrustedHeader, View)>,
    /// The local tree as it is, whole or not.
    pub working: View,
}

impl std::fmt::Debug for Reader {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Reader").finish_non_exhaustive()
    }
}

impl Reader {
    /// The headers of the roots that are held, oldest first.
    pub fn held(&self) -> Vec<TrustedHeader> {
        self.published.read().held.iter().map(|(header, _)| header.clone()).collect()
    }

    /// The numbers of the newest roots that are held with none missing between.
    pub fn held_numbers(&self) -> Option<RangeInclusive<u64>> {
        let published = self.published.read();
        let mut numbers = published.held.iter().rev().map(|(header, _)| header.number);
        let newest = numbers.next()?;
        let older = numbers.zip((0..newest).rev()).take_while(|(held, next)| held == next).count();
        Some(newest - older as u64..=newest)
    }

    /// The state at `root`, if that is held.
    pub fn at(&self, root: &B256) -> Option<View> {
        let published = self.published.read();
        published
            .held
            .iter()
            .rfind(|(header, _)| header.root == *root)
            .map(|(_, view)| view.clone())
    }

    /// The newest root that is held.
    pub fn latest(&self) -> Option<(TrustedHeader, View)> {
        self.published.read().held.back().cloned()
    }

    /// The local tree as it is now, for healing to compare. It may be no root of the network's.
    pub fn working(&self) -> View {
        self.published.read().working.clone()
    }

    /// The code with this hash.
    pub fn code(&self, hash: &B256) -> Result<Option<Bytes>> {
        Ok(self.disk.snapshot().get(Column::Code, &hash.0)?.map(Bytes::from))
    }

    /// Makes every write that has returned durable. The writer may go on meanwhile.
    pub fn checkpoint(&self) -> Result<()> {
        self.disk.checkpoint()
    }

    /// Reads every record, so that damage is found now rather than when it is needed.
    /// Gives up, and returns false, as soon as `go_on` does.
    pub fn scrub(&self, go_on: impl Fn() -> bool) -> Result<bool> {
        let snapshot = self.disk.snapshot();
        for column in Column::ALL {
            let mut iter = snapshot.iter(column);
            iter.seek(&[])?;
            while iter.item().is_some() {
                if !go_on() {
                    return Ok(false);
                }
                iter.next()?;
            }
        }
        Ok(true)
    }

    /// Makes a store in the new folder `dir` that shares this one's files by hard links.
    pub fn clone_to(&self, dir: &Path) -> Result<()> {
        self.disk.clone_to(dir)
    }

    /// About how many bytes each column takes on disk.
    pub fn sizes(&self) -> [(Column, u64); 7] {
        Column::ALL.map(|column| (column, self.disk.size(column)))
    }
}
