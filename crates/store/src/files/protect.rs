//! Making parity for a file of records that is already on the disk, and for a copy of one.
//!
//! Every record is checked first, and mended if the file's old parity can do that. Bytes that are no sound record are
//! taken as they are, so that the records beside them are protected. No mend can make a record of those bytes.

use std::ops::Range;
use std::sync::Arc;

use super::device::OnDevice;
use super::folder::{Folder, Name};
use super::header::{HEADER_BYTES, Header};
use super::log::Log;
use super::parity::NewParity;
use super::record::LogPosition;
use super::scan::{Checked, Scanner};
use super::system::File;
use crate::error::unless_damaged;
use crate::{Error, Result};

/// How much is copied at a time.
const COPY_BYTES: usize = 1 << 20;

/// What is read between two calls of `go_on`. That is sixteen times a scrub's pace, since the file has no protection
/// until all of it has been read.
const ROUND_BYTES: u64 = 16 << 20;

/// The first bytes of a file of records.
#[derive(Clone, Copy)]
pub(super) struct RecordFile<'a> {
    pub name: Name,
    pub file: &'a Arc<dyn File>,
    /// The salt of its store.
    pub salt: u64,
    pub len: u64,
}

impl Folder {
    /// Shows `visit` all of `source` in order, for as long as `visit` returns true. Returns whether it always has.
    fn check_records(
        &self,
        source: RecordFile<'_>,
        mut visit: impl FnMut(Checked<'_>) -> Result<bool>,
    ) -> Result<bool> {
        let RecordFile { name, file, salt, len } = source;
        let header = Header::read_expecting(self, file, Some(salt))?;
        let header = header.filter(|it| it.fits(name, Some(salt))).map(|it| it.encode());
        let header = match header.as_deref().filter(|_| len >= HEADER_BYTES.into()) {
            Some(bytes) => Checked::Sound(bytes),
            None => Checked::Garbage(0..len.min(HEADER_BYTES.into())),
        };
        let mut goes_on = visit(header)?;
        let number = if let Name::Log(number) = name { number } else { 0 };
        let start = LogPosition { file: number, offset: HEADER_BYTES };
        let mut scanner = Scanner::new(self, file, salt, start, len);
        while goes_on && let Some(checked) = scanner.next_bytes()? {
            goes_on = visit(checked)?;
        }
        Ok(goes_on)
    }

    /// Durably copies `source` to a new file `name` in the folder `to`, with parity. A sector that can be neither read
    /// nor mended becomes zeros: it may well hold only garbage, and otherwise zeros are as much damage.
    pub(super) fn copy(&self, source: RecordFile<'_>, to: &Self, name: Name) -> Result<()> {
        let copy = to.create(name)?;
        let mut parity = NewParity::create(to, name)?;
        let mut offset = 0;
        let mut waiting = Vec::new();
        let mut push = |bytes: &[u8]| {
            waiting.extend_from_slice(bytes);
            let end = offset + waiting.len() as u64;
            if waiting.len() >= COPY_BYTES || end == source.len {
                copy.write_at(&waiting, offset)?;
                parity.push(&waiting)?;
                waiting.clear();
                offset = end;
            }
            Ok(true)
        };
        self.check_records(source, |checked| match checked {
            Checked::Sound(bytes) => push(bytes),
            Checked::Garbage(bytes) => for_each_chunk(bytes, |buffer, offset| {
                self.read_until_sure(|| self.read_or_zeros(source.file, buffer, offset))?;
                push(buffer)
            }),
        })?;
        copy.sync()?;
        if source.len == 0 { parity.give_up() } else { parity.finish() }
    }

    /// Durably fills `parity` from `source`, and returns it if it can be [adopted](NewParity::adopt). Otherwise it is removed.
    fn prepare_parity(
        &self,
        source: RecordFile<'_>,
        mut parity: NewParity,
        go_on: &dyn Fn() -> bool,
    ) -> Result<Option<NewParity>> {
        match self.fill_parity(source, &mut parity, go_on) {
            Ok(true) => Ok(Some(parity)),
            filled => parity.give_up().and(filled).map(|_| None),
        }
    }

    /// Returns false if a read fails, or if the file has damage which its old parity may mend once other sectors are back.
    fn fill_parity(
        &self,
        source: RecordFile<'_>,
        parity: &mut NewParity,
        go_on: &dyn Fn() -> bool,
    ) -> Result<bool> {
        let mut read_bytes = 0;
        let mut push = |bytes: &[u8]| {
            parity.push(bytes)?;
            let round = read_bytes / ROUND_BYTES;
            read_bytes += bytes.len() as u64;
            Ok(read_bytes / ROUND_BYTES == round || go_on())
        };
        let is_whole =
            self.check_records(source, |checked| match checked {
                Checked::Sound(bytes) => push(bytes),
                Checked::Garbage(Range { start: 0, .. }) => Ok(false),
                Checked::Garbage(bytes) if self.may_have_parity_at(source.file, bytes.start)? => {
                    Ok(false)
                }
                Checked::Garbage(bytes) => for_each_chunk(bytes, |buffer, offset| {
                    match unless_damaged(self.read(source.file, buffer, offset))? {
                        Some(()) => push(buffer),
                        None => Ok(false),
                    }
                }),
            })?;
        if is_whole {
            parity.finish()?;
        }
        Ok(is_whole)
    }

    /// Gives `source` parity, unless all of it has that. No other thread may rename or remove the file.
    pub(super) fn protect(&self, source: RecordFile<'_>) -> Result<()> {
        if self.protected_bytes(source.file)? < Some(source.len)
            && let Some(parity) =
                self.prepare_parity(source, NewParity::next(self, source.name)?, &|| true)?
        {
            parity.adopt()?;
        }
        Ok(())
    }
}

/// Calls `visit` with a buffer for each part of `bytes`, and its offset, for as long as `visit` returns true.
fn for_each_chunk(
    bytes: Range<u64>,
    mut visit: impl FnMut(&mut [u8], u64) -> Result<bool>,
) -> Result<bool> {
    for offset in bytes.clone().step_by(COPY_BYTES) {
        if !visit(&mut vec![0; COPY_BYTES.min((bytes.end - offset) as usize)], offset)? {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Log {
    /// Finishes the parity of the file in which a log ends that has just been opened. After a crash that file may have
    /// whole writes which no sync has protected. It fails if those find no room for parity, so no later write builds on them.
    pub(super) fn protect_last_file(&self) -> Result<()> {
        let end = self.end();
        let Some(file) = self.file(end.file) else { return Ok(()) };
        let folder = self.folder();
        folder.read_until_sure(|| {
            // An older format must get no new file before its mark has been renewed.
            if Header::read(folder, &file)?.is_none_or(|header| !header.has_parity()) {
                return Ok(());
            }
            // Writes that are being rolled back are read by every opening until the mark has moved.
            let marked = folder.mark_copies()?.newest().map_or(end, |mark| mark.position);
            let last = end.max(marked).min(LogPosition { offset: u32::MAX, ..end });
            let len = file.size()?.min(last.offset.into());
            let source =
                RecordFile { name: Name::Log(end.file), file: &file, salt: self.salt(), len };
            match folder.protect(source) {
                // The parity that its syncs have written will do until the scrub finds room.
                Err(Error::Full) if !self.lacks_parity_at_end()? => Ok(()),
                protected => protected,
            }
        })
    }

    /// Whether a log that has just been opened ends in writes that no sync has protected.
    fn lacks_parity_at_end(&self) -> Result<bool> {
        let (folder, end) = (self.folder(), self.end());
        let Some(file) = self.file(end.file) else { return Ok(false) };
        // A rollback ends the log between two syncs, and leaves the mark after that end.
        Ok(end.offset > HEADER_BYTES
            && folder.mark_copies()?.newest().is_none_or(|mark| mark.position <= end)
            && Header::read(folder, &file)?.is_some_and(|header| header.has_parity())
            && !folder.has_synced_parity(&file, end.offset.into())?)
    }

    /// Whether those writes declare another root than the mark has.
    pub(super) fn ends_in_root_without_parity(&self) -> Result<bool> {
        let (_, note) = self.durable_mark();
        Ok(self.folder().note()?.is_some_and(|marked| marked.base != note.base)
            && self.lacks_parity_at_end()?)
    }

    /// The files that should have parity and will not grow again, newest first. Each is opened only in its turn, since
    /// a scrub takes days over them, and an open file keeps its room on the disk after compaction has removed it.
    fn ended_files(&self) -> impl Iterator<Item = Result<(Name, Arc<dyn File>)>> {
        let snapshots = [Name::Snapshot, Name::BaseSnapshot].into_iter().map(|name| {
            let Some(file) = self.folder().open(name)? else { return Ok(None) };
            Ok((file.size()? > 0).then_some((name, file)))
        });
        let numbers = Vec::from_iter(self.files().range(..self.first_open_file()).map(|it| *it.0));
        let logs = numbers.into_iter().rev().filter_map(|it| Some((Name::Log(it), self.file(it)?)));
        snapshots.filter_map(Result::transpose).chain(logs.map(Ok))
    }

    /// The ended files whose parity is missing or unfinished. It reads one entry for each file.
    pub(crate) fn files_without_parity(&self) -> Result<Vec<Name>> {
        let mut names = Vec::new();
        for ended in self.ended_files() {
            let (name, file) = ended?;
            if self.folder().protected_bytes(&file)?.is_none()
                && !self.is_head_of_another(name, &file)?
            {
                names.push(name);
            }
        }
        Ok(names)
    }

    /// The ended files whose parity is of format 13, which one bad sector of its own can void.
    pub(crate) fn files_with_parity_of_format_13(&self) -> Result<Vec<Name>> {
        let mut names = Vec::new();
        for ended in self.ended_files() {
            let (name, file) = ended?;
            if self.folder().has_parity_of_format_13(&file)? {
                names.push(name);
            }
        }
        Ok(names)
    }

    /// Whether the log's `file` with this `number` is without parity. Parity of the right size is not read, since a
    /// large store has hundreds of files.
    pub(crate) fn lacks_parity(&self, number: u32, file: &Arc<dyn File>) -> Result<bool> {
        let folder = self.folder();
        Ok(!folder.has_parity_for(Name::Log(number), file.size()?)?
            && folder.protected_bytes(file)?.is_none())
    }

    /// Whether a read-only log ends in this file, and the file's writer has protected it up to there and not ended it.
    fn is_head_of_another(&self, name: Name, file: &Arc<dyn File>) -> Result<bool> {
        let end = self.end();
        Ok(self.folder().is_read_only()
            && name == Name::Log(end.file)
            && (end.offset <= HEADER_BYTES
                || self.folder().may_have_parity_at(file, u64::from(end.offset) - 1)?))
    }

    /// The ended files that have parity, and do not agree with it on the device. It reads all of both.
    pub(crate) fn files_unlike_parity(&self, go_on: &dyn Fn() -> bool) -> Result<Vec<Name>> {
        let mut names = Vec::new();
        for ended in self.ended_files() {
            let (name, file) = ended?;
            if !self.folder().agrees_with_parity(&file, go_on)?
                && self.folder().protected_bytes(&file)?.is_some()
            {
                names.push(name);
            }
        }
        Ok(names)
    }

    /// Reads the ended file `name` from the device, mends what its parity can, and then makes its parity afresh.
    /// Returns whether it has. It gives up if `go_on` returns false, or if the writer removes or replaces the file.
    pub(crate) fn renew_parity(&self, name: Name, go_on: &dyn Fn() -> bool) -> Result<bool> {
        let folder = self.folder();
        let Some(file) = folder.open(name)? else { return Ok(false) };
        let file = OnDevice::of(&file);
        let source = RecordFile { name, file: &file, salt: self.salt(), len: file.size()? };
        // A disk that is short needs its room for compaction.
        if folder.free_bytes().is_some_and(|free_bytes| free_bytes < source.len) {
            return Ok(false);
        }
        let prepared = NewParity::draft(folder, name)
            .and_then(|draft| folder.prepare_parity(source, draft, go_on));
        let parity = match prepared {
            Ok(Some(parity)) => parity,
            Ok(None) | Err(Error::Full) => return Ok(false),
            Err(error) => return Err(error),
        };
        let _names = self.lock_names();
        match folder.open(name)? {
            Some(now) if Header::read(folder, &now)? == Header::read(folder, &file)? => {
                parity.adopt()
            }
            _ => parity.give_up().map(|()| false),
        }
    }
}
