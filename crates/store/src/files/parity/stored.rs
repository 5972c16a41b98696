//! Finding the parity of an open file, and reading its entries from the device.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;

use super::names::{SUFFIXES, WHOLE, if_found, with_suffix};
use super::stripe::{Entry, HEADING_BYTES, Heading, Label};
use crate::files::retry::FailedRead;
use crate::files::{
    Cache, File, FileSystem, Folder, Header, Name, OnDevice, Part, read_either_way,
};
use crate::{Error, Result};

/// Where the parity of an open file is. No parity file is kept open, since only a bad sector needs one.
pub struct Parity {
    pub(super) fs: Arc<dyn FileSystem>,
    /// The path and the name of the protected file.
    pub(super) path: PathBuf,
    pub(super) name: Name,
    /// The offsets of the sectors that have been mended and not written back.
    pub(super) still_bad: Mutex<BTreeSet<u64>>,
}

impl std::fmt::Debug for Parity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Parity").field(&self.path).finish()
    }
}

/// An open file that knows where its parity is.
pub(in crate::files) struct Protected {
    file: Arc<dyn File>,
    parity: Parity,
}

impl Protected {
    /// `file` has the name `name` in `folder`. A view of a folder may show a file under another name than its own, so
    /// a file that knows its parity already is left as it is.
    pub(in crate::files) fn of(folder: &Folder, name: Name, file: Arc<dyn File>) -> Arc<dyn File> {
        if !name.has_parity() || file.parity().is_some() {
            return file;
        }
        let (fs, path) = (folder.fs.clone(), folder.path(name));
        Arc::new(Self { file, parity: Parity { fs, path, name, still_bad: Mutex::default() } })
    }
}

/// One look at a file and its parity. A read that fails only makes it find less, and is noted.
pub(super) struct Look<'a> {
    folder: &'a Folder,
    file: &'a Arc<dyn File>,
    parity: &'a Parity,
    pub failed_reads: Vec<FailedRead>,
    /// The first failure that says nothing of the disk's bytes.
    error: Option<Error>,
}

impl<'a> Look<'a> {
    pub(super) fn at(folder: &'a Folder, file: &'a Arc<dyn File>) -> Option<Self> {
        let parity = file.parity().filter(|parity| !parity.name.is_mirrored())?;
        Some(Self { folder, file, parity, failed_reads: Vec::new(), error: None })
    }

    /// Fails if anything but damage has kept it from finding more.
    pub(super) fn end(&mut self) -> Result<()> {
        self.error.take().map_or(Ok(()), Err)
    }

    fn note<T>(&mut self, result: Result<T, impl Into<Error>>) -> Option<T> {
        result.map_err(|error| self.error.get_or_insert(error.into())).ok()
    }

    /// These `bytes` of the protected file.
    pub(super) fn read(&mut self, bytes: Range<u64>) -> Option<Vec<u8>> {
        self.read_from(self.file, bytes.start, (bytes.end - bytes.start) as usize)
    }

    fn read_from(&mut self, file: &Arc<dyn File>, offset: u64, len: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; len];
        let Err(error) = read_either_way(&**file, &mut bytes, offset) else { return Some(bytes) };
        if let Some(failed) = FailedRead::of(&error, file, offset, len) {
            self.failed_reads.push(failed);
        } else if error.kind() != ErrorKind::UnexpectedEof {
            self.error.get_or_insert(error.into());
        }
        None
    }

    /// A parity file, and the heading of its first entry.
    fn open(&mut self, suffix: &str) -> Option<(Arc<dyn File>, Heading)> {
        let opened = if_found(self.parity.fs.open(&with_suffix(&self.parity.path, suffix)));
        let file = OnDevice::of(&self.note(opened)??);
        if self.note(file.size())? < HEADING_BYTES as u64 {
            return None;
        }
        let first = Heading::decode(&self.read_from(&file, 0, HEADING_BYTES)?)?;
        Some((file, first))
    }

    /// The entry for `stripe` in a parity file that begins with `first`, if it is intact and of this file.
    fn entry(&mut self, (file, first): &(Arc<dyn File>, Heading), stripe: u64) -> Option<Entry> {
        let offset = stripe.checked_sub(first.stripe)? * first.full_entry_bytes();
        let heading = Heading::decode(&self.read_from(file, offset, HEADING_BYTES)?)?;
        let entry = Entry::open(self.read_from(file, offset, heading.entry_bytes())?)?;
        let is_in_place = heading.stripe == stripe && heading.sector_bytes == first.sector_bytes;
        (is_in_place && self.is_own(&entry.heading.label)).then_some(entry)
    }

    /// Whether `label` is the file's header. If that header is lost, the label must fit the file's name and its store.
    fn is_own(&mut self, label: &Label) -> bool {
        let intact = |bytes: &Label| Header::decode(bytes).ok().flatten();
        let Some(label) = intact(label) else { return false };
        let own = self.read(0..size_of::<Label>() as u64);
        if let Some(own) = own.and_then(|bytes| intact(bytes.first_chunk()?)) {
            return own == label;
        }
        if matches!(self.parity.name, Name::Log(number) if number.checked_sub(1) != Some(label.position.file))
        {
            return false;
        }
        let mark = self.folder.mark_copies();
        self.note(mark).is_some_and(|it| it.newest().is_none_or(|mark| mark.salt == label.salt))
    }

    /// All entries that protect the byte at `offset`, longest first.
    pub(super) fn entries_at(&mut self, offset: u64) -> Vec<Entry> {
        let mut entries = Vec::new();
        for suffix in SUFFIXES {
            if let Some(opened) = self.open(suffix)
                && let Some(entry) =
                    self.entry(&opened, offset / opened.1.full_stripe_bytes() as u64)
                && entry.heading.bytes().contains(&offset)
            {
                entries.push(entry);
            }
        }
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.heading.len));
        entries
    }

    /// The heading of the last stripe, if the parity is that of the whole file.
    fn last_heading(&mut self) -> Option<Heading> {
        let opened = self.open(WHOLE)?;
        let stripe = self.note(opened.0.size())?.checked_sub(1)? / opened.1.full_entry_bytes();
        let last = self.entry(&opened, stripe)?.heading;
        (last.is_last && last.bytes().end <= self.note(self.file.size())?).then_some(last)
    }

    fn is_all_right(&mut self, go_on: &dyn Fn() -> bool) -> Option<()> {
        let last = self.last_heading()?;
        let opened = self.open(WHOLE)?;
        // A stripe is twice what a scrub reads between two pauses.
        for stripe in (0..=last.stripe).take_while(|_| go_on() && go_on()) {
            let entry = self.entry(&opened, stripe)?;
            if !entry.is_of(&self.read(entry.heading.bytes())?) {
                return None;
            }
        }
        Some(())
    }
}

impl Folder {
    fn look<T: Default>(
        &self,
        file: &Arc<dyn File>,
        ask: impl FnOnce(&mut Look<'_>) -> T,
    ) -> Result<T> {
        let Some(mut look) = Look::at(self, file) else { return Ok(T::default()) };
        let answer = ask(&mut look);
        look.end().map(|()| answer)
    }

    /// How many bytes `file` had when it was ended, if it has parity for all of those. It reads one entry.
    pub(in crate::files) fn protected_bytes(&self, file: &Arc<dyn File>) -> Result<Option<u64>> {
        self.look(file, |look| Some(look.last_heading()?.bytes().end))
    }

    /// Whether any entry protects the byte at `offset`, or a failed read may hide one.
    pub(in crate::files) fn may_have_parity_at(
        &self,
        file: &Arc<dyn File>,
        offset: u64,
    ) -> Result<bool> {
        self.look(file, |look| !look.entries_at(offset).is_empty() || !look.failed_reads.is_empty())
    }

    /// Whether the device has all of an ended `file` and of its parity, and they agree. It reads no further once
    /// `go_on` returns false.
    pub(in crate::files) fn agrees_with_parity(
        &self,
        file: &Arc<dyn File>,
        go_on: &dyn Fn() -> bool,
    ) -> Result<bool> {
        self.look(&OnDevice::of(file), |look| look.is_all_right(go_on).is_some())
    }
}

impl File for Protected {
    fn parity(&self) -> Option<&Parity> {
        Some(&self.parity)
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn links(&self) -> io::Result<u64> {
        self.file.links()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_at(buffer, offset)
    }

    fn read_uncached(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_uncached(buffer, offset)
    }

    fn rewrite(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.rewrite(bytes, offset)
    }

    fn is_cached(&self, offset: u64) -> bool {
        self.file.is_cached(offset)
    }

    fn prefetch(&self, bytes: Range<u64>) {
        self.file.prefetch(bytes);
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.file.drop_cache()
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_at(bytes, offset)
    }

    fn write_parts(&self, parts: Vec<Part>, offset: u64) -> io::Result<()> {
        self.file.write_parts(parts, offset)
    }

    fn queue_append(&self, parts: Vec<Part>, offset: u64, cache: Cache) -> io::Result<()> {
        self.file.queue_append(parts, offset, cache)
    }

    fn is_appending(&self) -> bool {
        self.file.is_appending()
    }

    fn allocate(&self, len: u64) -> io::Result<()> {
        self.file.allocate(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn sync_beside(&self, work: &mut dyn FnMut()) -> io::Result<()> {
        self.file.sync_beside(work)
    }
}
