//! Finding the parity of an open file, and reading its entries from the device.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;

use super::entry::Entry;
use super::names::{SUFFIXES, TAILS, WHOLE, if_found, with_suffix};
use super::stripe::{HEADING_BYTES, Heading, Label};
use crate::files::retry::FailedRead;
use crate::files::{
    Cache, File, FileSystem, Folder, Header, Name, OnDevice, Part, SECTOR_BYTES, read_either_way,
};
use crate::{Error, Result};

/// Where the parity of an open file is. A writer opens it by name, and only for a bad sector.
pub struct Parity {
    pub(super) fs: Arc<dyn FileSystem>,
    /// The path and the name of the protected file.
    pub(super) path: PathBuf,
    pub(super) name: Name,
    /// Its files as they were when the protected file was opened, each with its suffix, if another process may remove them.
    held: Vec<(&'static str, Arc<dyn File>)>,
    /// The offsets of the sectors that have been mended and not written back.
    pub(super) still_bad: Mutex<BTreeSet<u64>>,
}

impl Parity {
    /// The name of the protected file.
    pub(in crate::files) fn name(&self) -> Name {
        self.name
    }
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
        Self::holding(folder, name, file, Vec::new())
    }

    fn holding(
        folder: &Folder,
        name: Name,
        file: Arc<dyn File>,
        held: Vec<(&'static str, Arc<dyn File>)>,
    ) -> Arc<dyn File> {
        if !name.has_parity() || file.parity().is_some() {
            return file;
        }
        let (fs, path) = (folder.fs.clone(), folder.path(name));
        Arc::new(Self {
            file,
            parity: Parity { fs, path, name, held, still_bad: Mutex::default() },
        })
    }
}

/// An open parity file.
struct ParityFile {
    file: Arc<dyn File>,
    size: u64,
    /// Whether it has just one entry, of any stripe.
    is_tail: bool,
    /// The kinds of entries that it may have, likeliest first. Its first sector may be bad, and is only a hint.
    kinds: Vec<Heading>,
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

    /// The parity files with this `suffix`: the one that has the name now, and the one that is held.
    fn open(&mut self, suffix: &str) -> Vec<ParityFile> {
        let Parity { fs, path, held, .. } = self.parity;
        let named = self.note(if_found(fs.open(&with_suffix(path, suffix)))).flatten();
        let held = held.iter().filter(|(it, _)| *it == suffix).map(|(_, file)| file);
        let mut files = Vec::new();
        for file in named.iter().chain(held).map(OnDevice::of) {
            let Some(size) = self.note(file.size()).filter(|size| *size > 0) else { continue };
            let hint = self.read_from(&file, 0, HEADING_BYTES).and_then(|it| Heading::decode(&it));
            let usual = Heading::first(self.folder.sector_bytes);
            let mut kinds = Vec::from_iter(hint);
            for kind in [usual, Heading { is_format_13: true, ..usual }] {
                if hint.is_none_or(|hint| hint.full_entry_bytes() != kind.full_entry_bytes()) {
                    kinds.push(kind);
                }
            }
            files.push(ParityFile { file, size, is_tail: TAILS.contains(&suffix), kinds });
        }
        files
    }

    /// The entries of this file for `stripe`, if those of `parity` are of this `kind`.
    fn entries(&mut self, parity: &ParityFile, kind: &Heading, stripe: u64) -> Vec<Entry> {
        let start = if parity.is_tail { 0 } else { stripe * kind.full_entry_bytes() };
        let end = parity.size.min(start + kind.full_entry_bytes());
        let mut entries = Entry::all_in(&self.read_or_zeros(&parity.file, start..end));
        entries.retain(|Entry { heading, .. }| {
            heading.stripe == stripe
                && heading.sector_bytes == kind.sector_bytes
                && self.is_own(&heading.label)
        });
        entries
    }

    /// These `bytes` of a parity file, with zeros for each sector that cannot be read.
    fn read_or_zeros(&mut self, file: &Arc<dyn File>, bytes: Range<u64>) -> Vec<u8> {
        let len = bytes.end.saturating_sub(bytes.start) as usize;
        if len == 0 {
            return Vec::new();
        }
        self.read_from(file, bytes.start, len).unwrap_or_else(|| {
            let mut all = Vec::new();
            while all.len() < len {
                let offset = bytes.start + all.len() as u64;
                let step = (len - all.len()).min(SECTOR_BYTES - offset as usize % SECTOR_BYTES);
                all.extend(self.read_from(file, offset, step).unwrap_or_else(|| vec![0; step]));
            }
            all
        })
    }

    /// Whether `label` is the file's header. If the first sector is lost, or is not shown to be this file's, then the
    /// label must fit the file's name and its store.
    fn is_own(&mut self, label: &Label) -> bool {
        let intact = |bytes: &Label| Header::decode(bytes).ok().flatten();
        let Some(label) = intact(label) else { return false };
        let own = self.read(0..size_of::<Label>() as u64).and_then(|it| intact(it.first_chunk()?));
        if own == Some(label) {
            return true;
        }
        let mark = self.folder.mark_copies();
        let Some(mark) = self.note(mark) else { return false };
        let fits = |header: Header| header.fits(self.parity.name, mark.salt());
        fits(label)
            && !own.is_some_and(|own| {
                fits(own) && own.has_first_record(self.parity.name, &**self.file)
            })
    }

    /// All entries that protect the byte at `offset`, longest first.
    pub(super) fn entries_at(&mut self, offset: u64) -> Vec<Entry> {
        let mut all = Vec::new();
        for suffix in SUFFIXES {
            for parity in self.open(suffix) {
                let mut found = parity.kinds.iter().map(|kind| {
                    self.entries(&parity, kind, offset / kind.full_stripe_bytes() as u64)
                });
                all.extend(found.find(|entries| !entries.is_empty()).unwrap_or_default());
            }
        }
        all.retain(|entry| entry.heading.bytes().contains(&offset));
        all.sort_by_key(|entry| std::cmp::Reverse((entry.heading.len, entry.is_intact)));
        all
    }

    /// The parity of the whole file, and the heading of its last entry, which is intact.
    fn whole(&mut self) -> Option<(ParityFile, Heading)> {
        let size = self.note(self.file.size())?;
        for parity in self.open(WHOLE) {
            let last = parity.kinds.iter().find_map(|kind| {
                self.entries(&parity, kind, (parity.size - 1) / kind.full_entry_bytes()).pop()
            });
            if let Some(Entry { heading, is_intact: true, .. }) = last
                && heading.is_last
                && heading.bytes().end <= size
            {
                return Some((parity, heading));
            }
        }
        None
    }

    fn is_all_right(&mut self, go_on: &dyn Fn() -> bool) -> Option<()> {
        let (parity, last) = self.whole()?;
        // A stripe is twice what a scrub reads between two pauses.
        for stripe in (0..=last.stripe).take_while(|_| go_on() && go_on()) {
            let entry = self.entries(&parity, &last, stripe).pop()?;
            if !entry.is_of(&self.read(entry.heading.bytes())?) {
                return None;
            }
        }
        Some(())
    }
}

impl Folder {
    /// Opens a file together with its parity, for a reader beside a writer that may remove both.
    pub(in crate::files) fn open_with_parity(&self, name: Name) -> Result<Option<Arc<dyn File>>> {
        // A writer removes the parity last.
        let mut held = Vec::new();
        for suffix in SUFFIXES {
            if let Some(file) = if_found(self.fs.open(&self.parity_path(name, suffix)))? {
                held.push((suffix, file));
            }
        }
        let file = if_found(self.fs.open(&self.path(name)))?;
        Ok(file.map(|file| Protected::holding(self, name, file, held)))
    }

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
        self.look(file, |look| Some(look.whole()?.1.bytes().end))
    }

    /// Whether the parity of an ended `file` is of format 13.
    pub(in crate::files) fn has_parity_of_format_13(&self, file: &Arc<dyn File>) -> Result<bool> {
        self.look(file, |look| look.whole().is_some_and(|(_, last)| last.is_format_13))
    }

    /// Whether a sync has protected just the first `len` bytes of `file`, which are not zero.
    pub(in crate::files) fn has_synced_parity(
        &self,
        file: &Arc<dyn File>,
        len: u64,
    ) -> Result<bool> {
        let ends_there = |entry: &Entry| entry.is_intact && entry.heading.bytes().end == len;
        self.look(file, |look| look.entries_at(len - 1).iter().any(ends_there))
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
