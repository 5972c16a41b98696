//! The mark: a small file that says how far the log has been synced.
//!
//! It is written in place, so it has four copies of its header. Each sync writes two that do not lie
//! side by side, and the next sync the other two. A power cut can tear only those of a sync that has
//! not returned, and one stretch of damage that leaves two copies leaves one of the newest.
//! After them comes the [note](super::note), which says what a repair needs of the last final commit.
//!
//! All of that fits one sector. Without the mark a torn write would pass for damage, so it has a mirror, which is read
//! if too few of its own copies can be. Both files reach into a second sector, so that a file system which puts them
//! side by side does not put their copies side by side.

use std::sync::Arc;

use tracing::warn;

use super::device::OnDevice;
use super::folder::{Folder, Name};
use super::header::{HEADER_BYTES, Header};
use super::note::Note;
use super::parity::{count_mended, open_mirror};
use super::system::File;
use crate::{Error, Result};

const COPIES: usize = 4;

/// Where the note starts.
const NOTE_OFFSET: usize = COPIES * HEADER_BYTES as usize;

/// No more is read of a mark. Its note has one header, which is far smaller even with a root source's JSON.
const MAX_BYTES: u64 = 64 << 20;

/// The size of a mark in `folder` that has `note`, with its mirror.
pub(super) fn mark_bytes(folder: &Folder, note: &Note) -> u64 {
    2 * (NOTE_OFFSET + note.bytes()).max(folder.sector_bytes + 1) as u64
}

/// The bytes of a mark at the position of `header`.
pub(super) fn new_mark(header: Header, note: &Note) -> Vec<u8> {
    [header.encode().repeat(COPIES), note.seal(header.salt)].concat()
}

/// A mark that is being written to.
pub(super) struct MarkFile {
    file: Arc<dyn File>,
    /// The mark of an earlier opening may have none.
    mirror: Option<Arc<dyn File>>,
    /// The first of the two copies that are written next.
    next: usize,
    /// The note that it has.
    note: Note,
}

impl MarkFile {
    /// Makes one whose bytes are durable.
    pub(super) fn create(folder: &Folder, name: Name, header: Header, note: &Note) -> Result<Self> {
        let file = folder.create(name)?;
        let mut bytes = new_mark(header, note);
        bytes.resize(mark_bytes(folder, note) as usize / 2, 0);
        file.write_at(&bytes, 0)?;
        file.sync()?;
        let mirror = Some(folder.create_mirror(name, &bytes)?);
        Ok(Self { file, mirror, next: 0, note: note.clone() })
    }

    /// Its size, until a longer note is written.
    pub(super) fn bytes(&self, folder: &Folder) -> u64 {
        mark_bytes(folder, &self.note)
    }

    pub(super) fn is_unreadable(&self) -> bool {
        self.files().any(|file| {
            file.size().and_then(|size| file.read_at(&mut vec![0; size as usize], 0)).is_err()
        })
    }

    fn files(&self) -> impl Iterator<Item = &Arc<dyn File>> {
        std::iter::once(&self.file).chain(&self.mirror)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        Ok(self.files().try_for_each(|file| file.write_at(bytes, offset))?)
    }

    /// Durably moves the mark of an earlier opening, if there is one, to the position of `header`.
    pub(super) fn overwrite(folder: &Folder, header: Header, note: &Note) -> Result<()> {
        let Some(file) = folder.open_to_overwrite(Name::Mark)? else { return Ok(()) };
        let mirror = folder.open_mirror_to_overwrite(Name::Mark)?;
        let mut mark = Self { file, mirror, next: 0, note: note.clone() };
        // The copies must not pass a final commit without the note. Otherwise it is left alone, since
        // a write that fails may tear it.
        if folder.note()?.is_none_or(|old| old.final_end() != note.final_end()) {
            mark.write_at(&note.seal(header.salt), NOTE_OFFSET as u64)?;
        }
        (0..COPIES / 2).try_for_each(|_| mark.advance(header, note))
    }

    /// Durably moves it on to the position of `header`, up to which `note` is true.
    pub(super) fn advance(&mut self, header: Header, note: &Note) -> Result<()> {
        if *note != self.note {
            self.write_at(&note.seal(header.salt), NOTE_OFFSET as u64)?;
            self.note = note.clone();
        }
        for copy in [self.next, self.next + 2] {
            self.write_at(&header.encode(), copy as u64 * u64::from(HEADER_BYTES))?;
        }
        self.next = 1 - self.next;
        let Some(mirror) = &self.mirror else { return Ok(self.file.sync()?) };
        let mut mirrored = Ok(());
        self.file.sync_beside(&mut || mirrored = mirror.sync())?;
        Ok(mirrored?)
    }
}

impl Folder {
    /// What can be read of the mark now.
    pub(super) fn mark_copies(&self) -> Result<MarkCopies> {
        self.open(Name::Mark)?.map_or(Ok(MarkCopies::default()), |it| MarkCopies::read(self, &it))
    }

    /// Whether the device has all of the mark, and of its mirror if it has one.
    pub(super) fn is_mark_sound(&self) -> Result<bool> {
        let Some(file) = self.open(Name::Mark)? else { return Ok(false) };
        let is_sound = |file| Ok(MarkCopies::read_own(self, &OnDevice::of(file))?.are_all());
        Ok(is_sound(&file)?
            && open_mirror(&*file)?.as_ref().map_or(Ok::<_, Error>(true), is_sound)?)
    }

    /// Counts and logs it if an opening has had to go by the mirror.
    pub(super) fn report_mended_mark(&self) -> Result<()> {
        if let Some(file) = self.open(Name::Mark)?
            && !MarkCopies::read_own(self, &file)?.are_enough()
            && MarkCopies::read(self, &file)?.are_enough()
        {
            count_mended();
            warn!(
                "the store's file `mark` has a bad sector; its second copy is sound, and nothing is lost"
            );
        }
        Ok(())
    }

    /// The note that the mark has now, if that and enough of its copies can be read.
    pub(super) fn note(&self) -> Result<Option<Note>> {
        let mark = self.mark_copies()?;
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
    /// Those of the mark `file`, or else those of its mirror.
    pub(crate) fn read(folder: &Folder, file: &Arc<dyn File>) -> Result<Self> {
        Self::read_own(folder, file)?.or_mirror(folder, file)
    }

    /// These, if they are enough. Otherwise those of the mirror of the mark `file`, if those are.
    pub(crate) fn or_mirror(self, folder: &Folder, file: &Arc<dyn File>) -> Result<Self> {
        if !self.are_enough()
            && let Some(mirror) = open_mirror(&**file)?
        {
            let mirrored = Self::read_own(folder, &OnDevice::of(&mirror))?;
            if mirrored.are_enough() {
                return Ok(mirrored);
            }
        }
        Ok(self)
    }

    fn read_own(folder: &Folder, file: &Arc<dyn File>) -> Result<Self> {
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

    pub(crate) fn salt(&self) -> Option<u64> {
        self.newest().map(|header| header.salt)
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
