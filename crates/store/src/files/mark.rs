//! The mark: where the last manifest ends that has been synced. It only moves forward.
//!
//! It is two files, which are written in place. So each has four copies of one header. A sync writes two that do not
//! lie side by side, and the next sync the other two. A power cut can tear only those of a sync that has not returned.

use std::sync::Arc;

use super::device::OnDevice;
use super::folder::{Folder, Name, Side};
use super::header::{HEADER_BYTES, Header};
use super::record::LogPosition;
use super::system::{File, sync_together};
use crate::{Error, Result};

const COPIES: usize = 4;
const FILE_BYTES: usize = COPIES * HEADER_BYTES as usize;

/// The size of both files.
pub(crate) const MARK_BYTES: u64 = 2 * FILE_BYTES as u64;

/// A mark that is being written to.
pub(super) struct Mark {
    files: Vec<Arc<dyn File>>,
    /// The first of the two copies that are written next.
    next: usize,
}

impl Mark {
    /// Durably makes one at the position of `header`. No crash leaves the store without either this or the last.
    pub(super) fn create(folder: &Folder, header: Header) -> Result<Self> {
        let files = Side::BOTH.iter().map(|side| folder.write_mark(Name::Mark(*side), header));
        Ok(Self { files: files.collect::<Result<_>>()?, next: 0 })
    }

    /// The same in the files of an earlier opening, which takes no room on most file systems.
    pub(super) fn overwrite(folder: &Folder, header: Header) -> Result<Self> {
        let mut mark = Self { files: Vec::new(), next: 0 };
        for side in Side::BOTH {
            mark.files.extend(folder.open_to_overwrite(Name::Mark(side))?);
        }
        if mark.files.is_empty() {
            return Err(Error::Full);
        }
        (0..COPIES / 2).try_for_each(|_| mark.advance(header))?;
        Ok(mark)
    }

    /// Durably moves it on to the position of `header`.
    pub(super) fn advance(&mut self, header: Header) -> Result<()> {
        for file in &self.files {
            for copy in [self.next, self.next + 2] {
                file.write_at(&header.encode(), copy as u64 * u64::from(HEADER_BYTES))?;
            }
        }
        self.next = 1 - self.next;
        sync_together(&self.files[1..], &mut || Ok(self.files[0].sync()?))
    }

    /// Lets go of its files, which may have been replaced.
    pub(super) fn disown(&mut self) {
        self.files.clear();
    }

    pub(super) fn is_disowned(&self) -> bool {
        self.files.is_empty()
    }

    pub(super) fn is_unreadable(&self) -> bool {
        self.files.iter().any(|file| file.read_at(&mut [0; FILE_BYTES], 0).is_err())
    }
}

impl Folder {
    /// Durably replaces the file `name` by one of a mark.
    pub(crate) fn write_mark(&self, name: Name, header: Header) -> Result<Arc<dyn File>> {
        self.replace(name, &header.encode().repeat(COPIES))
    }

    /// The copies in the file `name` of a mark that are intact.
    pub(crate) fn mark_copies(&self, name: Name) -> Result<Vec<Header>> {
        self.open(name)?.map_or(Ok(Vec::new()), |file| self.copies_in(&file))
    }

    pub(super) fn copies_in(&self, file: &Arc<dyn File>) -> Result<Vec<Header>> {
        let mut bytes = vec![0; file.size()?.min(FILE_BYTES as u64) as usize];
        self.read_or_zeros(file, &mut bytes, 0)?;
        bytes.as_chunks().0.iter().filter_map(|copy| Header::decode(copy).transpose()).collect()
    }

    /// Those of the mark's files of which the device lacks anything, for the store that has `salt`.
    pub(super) fn damaged_marks(&self, salt: u64) -> Result<Vec<Name>> {
        let mut damaged = Vec::new();
        for name in Side::BOTH.map(Name::Mark) {
            let copies = self.open(name)?.map(|file| self.copies_in(&OnDevice::of(&file)));
            let copies = copies.transpose()?.unwrap_or_default();
            if copies.iter().filter(|copy| copy.salt == salt).count() < COPIES {
                damaged.push(name);
            }
        }
        Ok(damaged)
    }
}

/// The positions that can be read in each file of the mark.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Marks([Vec<LogPosition>; 2]);

impl Marks {
    pub(crate) fn read(folder: &Folder, salt: u64) -> Result<Self> {
        let mut marks = Self::default();
        for (positions, side) in marks.0.iter_mut().zip(Side::BOTH) {
            let copies = folder.mark_copies(Name::Mark(side))?.into_iter();
            positions.extend(copies.filter(|copy| copy.salt == salt).map(|copy| copy.position));
        }
        Ok(marks)
    }

    pub(crate) fn newest(&self) -> LogPosition {
        self.0.iter().flatten().copied().max().unwrap_or_default()
    }

    /// Whether one of them must be from the last sync that has returned.
    pub(crate) fn has_last_sync(&self) -> bool {
        self.0.iter().any(|positions| positions.len() > COPIES / 2)
    }

    /// Whether more is lost than a torn write explains.
    pub(crate) fn is_lost(&self) -> bool {
        self.0.iter().all(|positions| positions.len() < COPIES / 2)
    }

    /// Whether every file that can be read has got to `end`, so that the loss of one cannot take the store back.
    pub(crate) fn agree_on(&self, end: LogPosition) -> bool {
        self.newest() == end && self.0.iter().all(|it| it.is_empty() || it.contains(&end))
    }
}
