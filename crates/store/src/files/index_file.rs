//! Reading a file of the index log from its two copies. Each record comes from whichever copy has it intact.

use std::ops::Range;
use std::sync::Arc;

use super::device::{OnDevice, restore};
use super::folder::{Folder, Name, Side};
use super::header::{HEADER_BYTES, Header};
use super::log::Log;
use super::record::{self, FRAME_BYTES, LogPosition, RecordKind};
use super::system::File;
use crate::Result;
use crate::error::unless_damaged;

/// The records of one file, up to some end.
#[derive(Default)]
pub(crate) struct IndexFile {
    /// It has zeros where neither copy is intact.
    bytes: Vec<u8>,
    records: Vec<(RecordKind, Range<usize>)>,
    /// Whether the header and all bytes up to the end are intact.
    pub is_whole: bool,
    /// Whether any bytes that either copy has are in no intact record.
    has_gap: bool,
    /// Whether the device has failed a read, which may succeed later.
    has_failed_read: bool,
    /// Whether a copy is known to lack anything.
    pub has_bad_copy: bool,
}

impl IndexFile {
    /// Reads the file in which `end` lies. The `first` copy is enough if it is intact.
    pub(crate) fn read(folder: &Folder, salt: u64, end: LogPosition, first: Side) -> Result<Self> {
        let mut copies = Vec::new();
        let mut read = Self::default();
        let mut has_bad_copy = false;
        let mut has_failed_read = false;
        for side in [first, first.other()] {
            match folder.open(Name::Index(end.file, side))? {
                None => has_bad_copy = true,
                Some(file) if read.is_whole => has_bad_copy |= file.size()? < end.offset.into(),
                Some(file) => {
                    copies.push(read_copy(folder, &file, end.offset, &mut has_failed_read)?);
                    read = Self::merge(&copies, salt, end)?;
                    has_bad_copy |= !read.is_whole;
                }
            }
        }
        Ok(Self { has_bad_copy, has_failed_read, ..read })
    }

    fn merge(copies: &[Vec<u8>], salt: u64, end: LogPosition) -> Result<Self> {
        let len = copies.iter().map(Vec::len).max().unwrap_or(0);
        let mut file = Self { bytes: vec![0; len], has_gap: true, ..Self::default() };
        let mut at = HEADER_BYTES as usize;
        for header in copies.iter().filter_map(|copy| copy.first_chunk()) {
            if Header::decode(header)?.is_some_and(|header| header.salt == salt) {
                file.bytes[..at].copy_from_slice(header);
                file.has_gap = false;
                break;
            }
        }
        while at < len {
            let start = LogPosition { offset: at as u32, ..end };
            let intact = copies.iter().find_map(|copy| {
                let rest = copy.get(at..)?;
                let bytes = rest.get(..record::framed_length(salt, start, rest)? as usize)?;
                Some((record::open(salt, start, bytes)?.0, bytes))
            });
            let Some((kind, bytes)) = intact else {
                file.has_gap = true;
                at += 1;
                continue;
            };
            let place = at..at + bytes.len();
            file.bytes[place.clone()].copy_from_slice(bytes);
            at = place.end;
            file.records.push((kind, place));
        }
        file.is_whole = !file.has_gap && len == end.offset as usize;
        Ok(file)
    }

    /// Whether it lacks bytes that the device may give later.
    pub(crate) fn is_unreadable(&self) -> bool {
        self.has_gap && self.has_failed_read
    }

    /// The kind, the body and the end of each record that is intact.
    pub(crate) fn records(&self) -> impl DoubleEndedIterator<Item = (RecordKind, &[u8], u32)> {
        self.records.iter().map(|(kind, at)| {
            (*kind, &self.bytes[at.start + FRAME_BYTES + 1..at.end], at.end as u32)
        })
    }

    /// Durably puts it in the place of the copy `name`.
    pub(super) fn write(&self, folder: &Folder, name: Name) -> Result<()> {
        folder.replace(name, &self.bytes).map(drop)
    }
}

/// The bytes of one copy up to `end`, with zeros for the sectors that cannot be read.
fn read_copy(
    folder: &Folder,
    file: &Arc<dyn File>,
    end: u32,
    has_failed: &mut bool,
) -> Result<Vec<u8>> {
    let mut bytes = vec![0; file.size()?.min(end.into()) as usize];
    if unless_damaged(folder.read(file, &mut bytes, 0))?.is_none() {
        *has_failed = true;
        folder.read_or_zeros(file, &mut bytes, 0)?;
    }
    Ok(bytes)
}

impl Log {
    /// Whether the device has all of one copy of a file of the index log, up to `end`. What only the page cache has
    /// is written back.
    pub(crate) fn is_index_copy_sound(&self, end: LogPosition, side: Side) -> Result<bool> {
        let name = Name::Index(end.file, side);
        let Some(file) = self.folder().open(name)? else { return Ok(false) };
        let is_whole = |file: &Arc<dyn File>| -> Result<bool> {
            let bytes = read_copy(self.folder(), file, end.offset, &mut false)?;
            Ok(IndexFile::merge(&[bytes], self.salt(), end)?.is_whole)
        };
        let device = OnDevice::of(&file);
        if is_whole(&device)? {
            return Ok(true);
        }
        if !is_whole(&file)? {
            return Ok(false);
        }
        restore(name, &*file, 0..end.offset.into());
        is_whole(&device)
    }

    /// Writes each damaged copy of a file of the index log again. Returns false if the two together are not whole.
    pub(crate) fn mend_index_file(&self, number: u32) -> Result<bool> {
        let Some(offset) = self.index_files().get(&number).copied() else { return Ok(true) };
        let end = LogPosition { file: number, offset };
        if number == self.index_end().file {
            self.end_index_file()?;
        }
        let folder = self.folder();
        let file = folder.read_until_sure(|| IndexFile::read(folder, self.salt(), end, Side::A))?;
        if !file.is_whole {
            return Ok(false);
        }
        let _names = self.lock_names();
        for side in Side::BOTH {
            if !self.is_index_copy_sound(end, side)? {
                file.write(folder, Name::Index(number, side))?;
            }
        }
        Ok(true)
    }
}
