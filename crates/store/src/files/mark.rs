//! The mark: a small file that says how far the log has been synced.
//!
//! It is written in place, so it has four copies of its header. Each sync writes two that do not lie
//! side by side, and the next sync the other two. A power cut can tear only those of a sync that has
//! not returned, and one stretch of damage that leaves two copies leaves one of the newest.

use std::sync::Arc;

use super::folder::{Folder, Name};
use super::header::{HEADER_BYTES, Header};
use super::system::File;
use crate::Result;

const COPIES: usize = 4;

/// The size of the file.
pub(crate) const MARK_BYTES: usize = COPIES * HEADER_BYTES as usize;

/// A mark that is being written to.
pub(super) struct MarkFile {
    file: Arc<dyn File>,
    /// The first of the two copies that are written next.
    next: usize,
}

impl MarkFile {
    /// Makes one whose bytes are durable.
    pub(super) fn create(folder: &Folder, name: Name, header: Header) -> Result<Self> {
        let file = folder.create(name)?;
        file.write_at(&header.encode().repeat(COPIES), 0)?;
        file.sync()?;
        Ok(Self { file, next: 0 })
    }

    /// Durably moves the mark of an earlier opening, if there is one, to the position of `header`.
    pub(super) fn overwrite(folder: &Folder, header: Header) -> Result<()> {
        let Some(file) = folder.open_to_overwrite(Name::Mark)? else { return Ok(()) };
        let mut mark = Self { file, next: 0 };
        (0..COPIES / 2).try_for_each(|_| mark.advance(header))
    }

    /// Durably moves it on to the position of `header`.
    pub(super) fn advance(&mut self, header: Header) -> Result<()> {
        for copy in [self.next, self.next + 2] {
            self.file.write_at(&header.encode(), copy as u64 * u64::from(HEADER_BYTES))?;
        }
        self.next = 1 - self.next;
        Ok(self.file.sync()?)
    }
}

/// The copies in a mark that are intact.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct MarkCopies(Vec<Header>);

impl MarkCopies {
    pub(crate) fn read(folder: &Folder, file: &Arc<dyn File>) -> Result<Self> {
        let mut bytes = vec![0; file.size()?.min(MARK_BYTES as u64) as usize];
        folder.read_or_zeros(file, &mut bytes, 0)?;
        let copies = bytes.as_chunks().0.iter().filter_map(|copy| Header::decode(copy).transpose());
        copies.collect::<Result<_>>().map(Self)
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(&Header) -> bool) {
        self.0.retain(keep);
    }

    pub(crate) fn newest(&self) -> Option<Header> {
        self.0.iter().copied().max_by_key(|header| header.position)
    }

    /// Whether the newest of them covers every sync that has returned.
    pub(crate) fn are_enough(&self) -> bool {
        self.0.len() >= COPIES / 2
    }

    pub(super) fn are_all(&self) -> bool {
        self.0.len() == COPIES
    }

    /// A file that has just these.
    pub(super) fn encode(&self) -> Vec<u8> {
        self.0.iter().flat_map(Header::encode).collect()
    }
}
