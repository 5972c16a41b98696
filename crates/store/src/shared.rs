//! What the writer and all readers of a store share: the log, and the index of it.

use std::path::Path;

use alloy_primitives::B256;
use parking_lot::RwLock;
use rayon::prelude::*;

use crate::block_log::BlockLog;
use crate::dropped::Dropped;
use crate::files::{Log, Name};
use crate::header_log::HeaderLog;
use crate::index::{Index, IndexedPage, Walk};
use crate::pages::RawPage;
use crate::proof_log::ProofLog;
use crate::{Error, Options, Result};

/// So many codes take 11 MB in a list. Each list costs a pass over the places of all.
const LISTED_TOGETHER: usize = 250_000;

/// Pages that one thread asks for at a time, which is enough to keep a device busy.
pub(crate) const READ_TOGETHER: usize = 64;

/// Pages that are shared out among the cores at a time, when all pages are read.
const ROUND_PAGES: usize = 64 * READ_TOGETHER;

/// The open files and their index.
pub(crate) struct Shared {
    pub log: Log,
    pub blocks: BlockLog,
    pub headers: HeaderLog,
    pub proofs: ProofLog,
    /// Only the writer changes it, for microseconds at a time and never across a call to the disk.
    pub index: RwLock<Index>,
    /// That of the last commit, for the scrub.
    pub dropped: RwLock<Option<Dropped>>,
}

impl Shared {
    /// Makes a durable store in the new folder `dir`. It knows what this one has confirmed and seen of the chain.
    pub(crate) fn clone_to(&self, dir: &Path) -> Result<()> {
        // It is read first, so that it is no later than the log.
        let floor = self.blocks.floor();
        self.log.clone_to(dir)?;
        let clone = self.log.folder().beside(dir);
        let identity = self.log.header(self.log.end());
        let blocks = BlockLog::new(&clone, identity, &Options::default());
        let mut notes = self.blocks.notes();
        if let Some(origin) = &mut notes.origin {
            *origin = crate::Origin::default();
        }
        blocks.save_notes(notes)?;
        blocks.change_source_notes(|notes| *notes = self.blocks.source_notes())?;
        blocks.save_floor(&[], &floor)?;
        // A node does without that copy while its disk is full, and writes it later. Nobody would for a backup.
        if blocks.has_confirmed() && clone.open(Name::Vows)?.is_none() {
            return Err(Error::Full);
        }
        self.headers.clone_to(&clone)
    }

    /// Reads pages one after another, once the device has been asked for all of them.
    pub(crate) fn read_pages<'a>(
        &'a self,
        pages: &'a [IndexedPage],
    ) -> impl Iterator<Item = Result<RawPage>> + 'a {
        RawPage::prefetch(&self.log, pages.iter().map(|page| page.stored));
        pages.iter().map(|page| RawPage::read(&self.log, page))
    }

    /// Runs `work` on the next few thousand pages of `walk`, on all cores if there are as many.
    pub(crate) fn map_pages<T: Send>(
        &self,
        walk: &mut Walk,
        work: impl Fn(&IndexedPage, Result<RawPage>) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let pages = walk.next_pages(&self.index.read(), ROUND_PAGES);
        let work = |pages: &[IndexedPage]| {
            let results =
                pages.iter().zip(self.read_pages(pages)).map(|(page, raw)| work(page, raw));
            Vec::from_iter(results)
        };
        if walk.is_done() && pages.len() < ROUND_PAGES {
            pages.chunks(READ_TOGETHER).flat_map(work).collect()
        } else {
            pages.par_chunks(READ_TOGETHER).flat_map_iter(work).collect()
        }
    }

    /// The hashes of all code, in the order in which it lies in the log. They are listed a few files at a time.
    /// Code moves only to later files, so one that is moved meanwhile may come twice, but none is passed over.
    pub(crate) fn code_hashes(&self) -> impl Iterator<Item = B256> {
        let portions = self.index.read().codes().portions(LISTED_TOGETHER);
        portions.into_iter().flat_map(|files| {
            let index = self.index.read();
            let inside = index.codes().iter().filter(|(_, at)| files.contains(&at.start.file));
            let mut codes = Vec::from_iter(inside.map(|(hash, at)| (*at, *hash)));
            drop(index);
            codes.sort_unstable();
            codes.into_iter().map(|(_, hash)| hash)
        })
    }
}
