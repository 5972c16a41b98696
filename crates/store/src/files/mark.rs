//! The mark: a small file that says how far the log has been synced.
//!
//! It is written in place, so it has four copies of its header. Each sync writes two that do not lie
//! side by side, and the next sync the other two. A power cut can tear only those of a sync that has
//! not returned, and one stretch of damage that leaves two copies leaves one of the newest.
//! After them comes the [note](super::note), which says what a repair needs of the last final commit.

use std::sync::Arc;

use super::folder::{Folder, Name};
use super::header::{HEADER_BYTES, Header};
use super::note::Note;
use super::system::File;
use crate::{Error, Result};

const COPIES: usize = 4;

/// Where the note starts.
const NOTE_OFFSET: usize = COPIES * HEADER_BYTES as usize;

/// No more is read of a mark. Its note has one header, which is far smaller even with a root source's JSON.
const MAX_BYTES: u64 = 64 << 20;

/// The size of a mark that has `note`.
pub(super) fn mark_bytes(note: &Note) -> u64 {
    (NOTE_OFFSET + note.bytes()) as u64
}

/// The bytes of a mark at the position of `header`.
pub(super) fn new_mark(header: Header, note: &Note) -> Vec<u8> {
    [header.encode().repeat(COPIES), note.seal(header.salt)].concat()
}

/// A mark that is being written to.
pub(super) struct MarkFile {
    file: Arc<dyn File>,
    /// The first of the two copies that are written next.
    next: usize,
    /// The note that it has.
    note: Note,
}

impl MarkFile {
    /// Makes one whose bytes are durable.
    pub(super) fn create(folder: &Folder, name: Name, header: Header, note: &Note) -> Result<Self> {
        let file = folder.create(name)?;
        file.write_at(&new_mark(header, note), 0)?;
        file.sync()?;
        Ok(Self { file, next: 0, note: note.clone() })
    }

    /// Its size, until a longer note is written.
    pub(super) fn bytes(&self) -> u64 {
        mark_bytes(&self.note)
    }

    pub(super) fn is_unreadable(&self) -> bool {
        let read = |size| self.file.read_at(&mut vec![0; size as usize], 0);
        self.file.size().and_then(read).is_err()
    }

    /// Durably moves the mark of an earlier opening, if there is one, to the position of `header`.
    pub(super) fn overwrite(folder: &Folder, header: Header, note: &Note) -> Result<()> {
        let Some(file) = folder.open_to_overwrite(Name::Mark)? else { return Ok(()) };
        // The copies must not pass a final commit without the note. Otherwise it is left alone, since
        // a write that fails may tear it.
        if folder.note()?.is_none_or(|old| old.final_end() != note.final_end()) {
            file.write_at(&note.seal(header.salt), NOTE_OFFSET as u64)?;
        }
        let mut mark = Self { file, next: 0, note: note.clone() };
        (0..COPIES / 2).try_for_each(|_| mark.advance(header, note))
    }

    /// Durably moves it on to the position of `header`, up to which `note` is true.
    pub(super) fn advance(&mut self, header: Header, note: &Note) -> Result<()> {
        if *note != self.note {
            self.file.write_at(&note.seal(header.salt), NOTE_OFFSET as u64)?;
            self.note = note.clone();
        }
        for copy in [self.next, self.next + 2] {
            self.file.write_at(&header.encode(), copy as u64 * u64::from(HEADER_BYTES))?;
        }
        self.next = 1 - self.next;
        Ok(self.file.sync()?)
    }
}

impl Folder {
    /// The note that the mark has now, if that and enough of its copies can be read.
    pub(super) fn note(&self) -> Result<Option<Note>> {
        let Some(file) = self.open(Name::Mark)? else { return Ok(None) };
        let mark = MarkCopies::read(self, &file)?;
        Ok(mark.note().filter(|_| mark.are_enough()))
    }

    /// Makes reads of the mark show what the device has, after a kill or a failed attempt to move it.
    pub(crate) fn forget_unsynced_mark(&self) -> Result<()> {
        let Some(file) = self.open(Name::Mark)? else { return Ok(()) };
        match file.sync().map_err(Error::from) {
            Ok(()) | Err(Error::Full) => Ok(file.drop_cache()?),
            Err(error) => Err(error),
        }
    }
}

/// The copies in a mark that are intact.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct MarkCopies {
    headers: Vec<Header>,
    /// The bytes after them, which start with the note.
    rest: Vec<u8>,
}

impl MarkCopies {
    pub(crate) fn read(folder: &Folder, file: &Arc<dyn File>) -> Result<Self> {
        let mut bytes = vec![0; file.size()?.min(MAX_BYTES) as usize];
        folder.read_or_zeros(file, &mut bytes, 0)?;
        let rest = bytes.split_off(NOTE_OFFSET.min(bytes.len()));
        let copies = bytes.as_chunks().0.iter().filter_map(|copy| Header::decode(copy).transpose());
        Ok(Self { headers: copies.collect::<Result<_>>()?, rest })
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(&Header) -> bool) {
        self.headers.retain(keep);
    }

    pub(crate) fn newest(&self) -> Option<Header> {
        self.headers.iter().copied().max_by_key(|header| header.position)
    }

    /// The note after them, if it is intact.
    pub(crate) fn note(&self) -> Option<Note> {
        Note::open(self.newest()?.salt, &self.rest)
    }

    /// Whether one of them must be from the last sync that has returned. Two places of damage can take both of its copies.
    pub(crate) fn has_last_sync(&self) -> bool {
        self.headers.len() > COPIES / 2
    }

    /// Whether the newest of them covers every sync that has returned, after a power cut or one stretch of damage.
    pub(crate) fn are_enough(&self) -> bool {
        self.headers.len() >= COPIES / 2
    }

    /// Whether nothing of the mark is damaged.
    pub(super) fn are_all(&self) -> bool {
        self.headers.len() == COPIES && self.note().is_some()
    }

    /// A file that has just these, and the note.
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::from_iter(self.headers.iter().flat_map(Header::encode));
        bytes.resize(NOTE_OFFSET, 0);
        bytes.extend(&self.rest);
        bytes
    }
}
