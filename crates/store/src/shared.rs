//! What the writer and all readers of a store share: the log, and the index of it.

use alloy_primitives::{B256, Bytes};
use parking_lot::RwLock;
use rayon::prelude::*;

use crate::block_log::BlockLog;
use crate::code::take_code;
use crate::files::{Location, Log, RecordKind};
use crate::index::{Index, IndexedPage, Walk};
use crate::pages::RawPage;
use crate::{Error, Result};

/// Pages that one thread asks for at a time, which is enough to keep a device busy.
pub(crate) const READ_TOGETHER: usize = 64;

/// Pages that are shared out among the cores at a time, when all pages are read.
const ROUND_PAGES: usize = 64 * READ_TOGETHER;

/// The open files and their index.
pub(crate) struct Shared {
    pub log: Log,
    pub blocks: BlockLog,
    /// Only the writer changes it, for microseconds at a time and never across a call to the disk.
    pub index: RwLock<Index>,
}

impl Shared {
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

    /// The code with this hash.
    pub(crate) fn code(&self, hash: &B256) -> Result<Option<Bytes>> {
        let locate = || self.index.read().codes().get(hash).copied();
        loop {
            let Some(location) = locate() else { return Ok(None) };
            match self.read_code(hash, location) {
                // The cleaner has moved it, and removed its file, since it was looked up.
                Err(Error::Damaged(_)) if locate() != Some(location) => {}
                read => return read.map(Some),
            }
        }
    }

    /// The hashes of all code, in the order in which it lies in the log.
    pub(crate) fn code_hashes(&self) -> Vec<B256> {
        let mut codes =
            Vec::from_iter(self.index.read().codes().iter().map(|(hash, at)| (*at, *hash)));
        codes.sort_unstable();
        codes.into_iter().map(|(_, hash)| hash).collect()
    }

    fn read_code(&self, hash: &B256, location: Location) -> Result<Bytes> {
        let mut buffer = vec![0; location.bytes() as usize];
        let body = self.log.read(location, RecordKind::Code, &mut buffer)?;
        let (found, code) = take_code(&buffer[body])?;
        if found != *hash {
            return Err(Error::replaced(location));
        }
        let start = buffer.len() - code.len();
        Ok(Bytes::from(buffer).slice(start..))
    }
}
