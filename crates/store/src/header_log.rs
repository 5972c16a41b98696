//! The header log: the headers of the node's chain, without signatures, by number.
//!
//! Each [`PAGE_HEADERS`] numbers have a *page*, which is one sector at a fixed place. So there is no index, and
//! headers can come in any order. A page is written over in place, and has a checksum.
//!
//! The log vouches for nothing. A reader asks for a block by its hash, and takes a header only if it has that hash.
//! So a torn or damaged page, or one of a chain that was given up, costs only headers, which peers have too. No
//! failure here is an error of the store: the headers of a failed write stay in memory, and are written later.
//!
//! Beside each header is a bit for whether the store has [checked](crate::checked) that block. That is a fact about a
//! hash, so it holds on any chain.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;

use larkspur_chain::{BlockRef, Header, pack_headers, unpack_headers};
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

use crate::Result;
use crate::files::{File, Folder, Name, SECTOR_BYTES, read_either_way};

/// So many fill a sector, with room for three handovers. A page with more, or with gaps, spills into a sector of a
/// second file. What does not fit there either is left out.
const PAGE_HEADERS: u64 = 50;

/// A file has this many pages, which take 4 MiB.
const FILE_PAGES: u64 = 1024;
pub(crate) const HEADER_FILE_BYTES: u64 = FILE_PAGES * SECTOR_BYTES as u64;

/// How many numbers have their headers in one file of the header log.
pub const HEADER_FILE_NUMBERS: u64 = PAGE_HEADERS * FILE_PAGES;

/// A sector begins with the checksum of its packed headers, and their length.
const HEADING_BYTES: usize = 8 + 2;

/// This bit of that length says that the packed headers begin with the bits of the checked blocks. Format 13 has none.
const HAS_BITS: u16 = 1 << 15;

/// At most so many headers are kept in memory for another write, which take half a megabyte. The engine fetches the
/// rest again.
const MAX_KEPT: usize = 2048;

/// A failing device can take seconds over each call. So each failure doubles the writes that pass before the next try,
/// up to this many.
const MAX_WRITES_BETWEEN_TRIES: u32 = 64;

/// A header in the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Logged {
    pub header: Header,
    /// Whether its block is known to lead from its parent's state to its root.
    pub is_checked: bool,
}

/// Headers by number.
#[derive(Clone, Default, PartialEq, Eq)]
struct Entries(BTreeMap<u64, Logged>);

impl Entries {
    /// Each of `new` takes the place of any other header of its number. A block that was checked stays so.
    fn add(&mut self, new: impl IntoIterator<Item = Logged>) {
        for new in new {
            let old = self.0.entry(new.header.number).or_insert(new);
            if old.header != new.header || new.is_checked {
                *old = new;
            }
        }
    }

    fn of_page(&self, page: u64) -> impl Iterator<Item = Logged> {
        let first = page * PAGE_HEADERS;
        self.0.range(first..=first.saturating_add(PAGE_HEADERS - 1)).map(|(_, logged)| *logged)
    }

    fn pages(&self) -> BTreeSet<u64> {
        self.0.keys().map(|number| number / PAGE_HEADERS).collect()
    }

    fn keep_newest(&mut self) {
        while self.0.len() > MAX_KEPT {
            self.0.pop_first();
        }
    }
}

/// A store's header log. Any thread may use it.
pub(crate) struct HeaderLog {
    folder: Folder,
    /// Writers take turns by this lock.
    writes: Mutex<Writes>,
    /// The headers whose write or sync has failed. This lock is never held across a call to the disk.
    unwritten: Mutex<Entries>,
}

#[derive(Default)]
struct Writes {
    /// The pages that have been written since they were last synced.
    unsynced: BTreeSet<u64>,
    /// How many writes are to pass between two tries of the unwritten headers, and how many have passed.
    between_tries: u32,
    since_try: u32,
}

/// Reads the header log, and keeps the last page that it has read.
pub(crate) struct HeaderCursor<'a> {
    log: &'a HeaderLog,
    page: Option<(u64, Entries)>,
}

impl HeaderCursor<'_> {
    /// The header that the log has for `number`. It may be of any chain.
    pub(crate) fn get(&mut self, number: u64) -> Option<Header> {
        self.logged(number).map(|logged| logged.header)
    }

    /// The same, and whether its block has been checked.
    pub(crate) fn logged(&mut self, number: u64) -> Option<Logged> {
        let page = number / PAGE_HEADERS;
        if self.page.as_ref().is_none_or(|(read, _)| *read != page) {
            let unwritten = Vec::from_iter(self.log.unwritten.lock().of_page(page));
            let mut entries = self.log.read_page(page).unwrap_or_default();
            entries.add(unwritten);
            self.page = Some((page, entries));
        }
        self.page.as_ref()?.1.0.get(&number).copied()
    }
}

impl HeaderLog {
    pub(crate) fn new(folder: &Folder) -> Self {
        Self { folder: folder.clone(), writes: Mutex::default(), unwritten: Mutex::default() }
    }

    pub(crate) fn cursor(&self) -> HeaderCursor<'_> {
        HeaderCursor { log: self, page: None }
    }

    /// Writes `headers`, each in place of any other of its number. It does not wait for the device.
    pub(crate) fn put(&self, headers: &[Header]) {
        self.put_logged(headers.iter().map(|&header| Logged { header, is_checked: false }));
    }

    /// The same with what is known of their blocks.
    pub(crate) fn put_logged(&self, headers: impl IntoIterator<Item = Logged>) {
        let mut writes = self.writes.lock();
        writes.since_try += 1;
        let is_try_due = writes.since_try >= writes.between_tries;
        self.write(&mut writes, headers, is_try_due);
    }

    /// Makes all headers durable, as far as the disk allows, before the store is closed.
    pub(crate) fn close(&self) {
        self.write(&mut self.writes.lock(), [], true);
        self.sync();
    }

    /// Writes `headers`. The pages whose last write has failed are written only if it `tries_again`.
    fn write(
        &self,
        writes: &mut Writes,
        headers: impl IntoIterator<Item = Logged>,
        tries_again: bool,
    ) {
        if self.folder.is_read_only() {
            return;
        }
        let mut entries = self.unwritten.lock().clone();
        let failed_pages = entries.pages();
        entries.add(headers);
        let mut unwritten = Entries::default();
        for page in entries.pages() {
            let has_failed = failed_pages.contains(&page);
            if tries_again || !has_failed {
                match self.add_to_page(page, &mut entries, has_failed, writes) {
                    Ok(()) => continue,
                    Err(error) if failed_pages.is_empty() && unwritten.0.is_empty() => {
                        tracing::warn!(
                            "cannot write to the header log, and will try again: {error}"
                        );
                    }
                    Err(_) => {}
                }
            }
            unwritten.add(entries.of_page(page));
        }
        if tries_again {
            let doubled = (writes.between_tries * 2).clamp(1, MAX_WRITES_BETWEEN_TRIES);
            writes.between_tries = if unwritten.0.is_empty() { 0 } else { doubled };
            writes.since_try = 0;
        }
        unwritten.keep_newest();
        *self.unwritten.lock() = unwritten;
    }

    /// Makes what has been written durable, as far as the disk allows.
    pub(crate) fn sync(&self) {
        let pages = std::mem::take(&mut self.writes.lock().unsynced);
        if pages.is_empty() {
            return;
        }
        // The kernel does not write again what it has failed to, so a second sync alone would prove nothing.
        if let Err(error) = self.sync_files(&pages) {
            tracing::warn!("cannot sync the header log, and will write it again: {error}");
            let _turn = self.writes.lock();
            let mut cached = Entries::default();
            for page in pages.iter().rev().take(MAX_KEPT / PAGE_HEADERS as usize) {
                cached.add(self.read_page(*page).unwrap_or_default().0.into_values());
            }
            let mut unwritten = self.unwritten.lock();
            cached.add(unwritten.0.values().copied());
            cached.keep_newest();
            *unwritten = cached;
        }
    }

    fn sync_files(&self, pages: &BTreeSet<u64>) -> Result<()> {
        let numbers = BTreeSet::from_iter(pages.iter().map(|page| page / FILE_PAGES));
        for name in numbers.iter().flat_map(|number| names(*number)) {
            if let Some(file) = self.folder.open(name)? {
                file.sync()?;
            }
        }
        self.folder.sync()
    }

    /// Removes the oldest files, while all their headers are dated before `unix_ms`. The file of `base` stays, and
    /// so does the file before it.
    pub(crate) fn expire(&self, unix_ms: u64, base: BlockRef) {
        let kept = (base.number / HEADER_FILE_NUMBERS).saturating_sub(1);
        let number = |name| if let Name::Headers(number) = name { Some(number) } else { None };
        let files = self.folder.names().unwrap_or_default().into_iter().filter_map(number);
        for &file in BTreeSet::from_iter(files).range(..kept) {
            let mut pages = (file * FILE_PAGES..(file + 1) * FILE_PAGES).rev();
            let Some((_, newest)) = pages.find_map(|page| self.read_page(page).ok()?.0.pop_last())
            else {
                continue;
            };
            if newest.header.timestamp_ms >= unix_ms {
                break;
            }
            for name in names(file).into_iter().rev() {
                self.folder.remove(name).ok();
            }
        }
    }

    /// Gives the store in `clone` a copy. A link would share later writes.
    pub(crate) fn clone_to(&self, clone: &Folder) -> Result<()> {
        for name in self.folder.names()? {
            if matches!(name, Name::Headers(_) | Name::SpilledHeaders(_))
                && let Some(file) = self.folder.open(name)?
            {
                copy(&*file, clone, name)?.sync()?;
            }
        }
        clone.sync()
    }

    fn read_page(&self, page: u64) -> Result<Entries> {
        let mut entries = Entries::default();
        // What was spilled once may have been displaced since.
        for name in names(page / FILE_PAGES).into_iter().rev() {
            if let Some(file) = self.folder.open(name)? {
                entries.add(read_sector(&*file, page)?);
            }
        }
        Ok(entries)
    }

    /// Writes those of the `new` headers that are of `page`. If its last write `has_failed`, what the page seems to
    /// have may be only in the kernel's cache.
    fn add_to_page(
        &self,
        page: u64,
        new: &mut Entries,
        has_failed: bool,
        writes: &mut Writes,
    ) -> Result<()> {
        // Header 0 is not signed, and is never logged.
        let is_whole = new.of_page(page).count() as u64 + u64::from(page == 0) >= PAGE_HEADERS;
        let old = match self.read_page(page) {
            Err(_) if is_whole => Entries::default(),
            // The error may pass, so no header that only the page has is written over.
            read => read?,
        };
        let mut entries = old.clone();
        entries.add(new.of_page(page));
        if entries == old && !has_failed {
            return Ok(());
        }
        // A failed write may tear the page, so the next try must have all of it.
        new.add(entries.of_page(page));
        writes.unsynced.insert(page);
        let mut left = &Vec::from_iter(entries.of_page(page))[..];
        for name in names(page / FILE_PAGES) {
            if !left.is_empty() {
                let (sector, count) = encode_sector(left);
                self.open_to_write(name)?.write_at(&sector, offset(page))?;
                left = &left[count..];
            }
        }
        Ok(())
    }

    fn open_to_write(&self, name: Name) -> Result<Arc<dyn File>> {
        match self.folder.open_to_overwrite(name)? {
            // A person has copied the folder by hard links. The two copies must not write one file.
            Some(shared) if shared.links()? > 1 => copy(&*shared, &self.folder, name),
            Some(file) => Ok(file),
            None => self.folder.create(name),
        }
    }
}

/// The file with this `number`, and the file for the headers that its sectors have no room for.
fn names(number: u64) -> [Name; 2] {
    [Name::Headers(number), Name::SpilledHeaders(number)]
}

/// Where the sector of `page` is in either file.
fn offset(page: u64) -> u64 {
    page % FILE_PAGES * SECTOR_BYTES as u64
}

/// Gives `folder` a new file of this `name`, with the sectors of `file` that can be read and are not empty.
fn copy(file: &dyn File, folder: &Folder, name: Name) -> Result<Arc<dyn File>> {
    let copy = folder.create(name)?;
    let mut sector = [0; SECTOR_BYTES];
    for at in (0..FILE_PAGES.min(file.size()? / SECTOR_BYTES as u64)).map(offset) {
        if read_either_way(file, &mut sector, at).is_ok() && sector != [0; SECTOR_BYTES] {
            copy.write_at(&sector, at)?;
        }
    }
    Ok(copy)
}

/// The bit that says whether the block of `header` has been checked.
fn checked_bit(header: &Header) -> u64 {
    1 << (header.number % PAGE_HEADERS)
}

/// A sector with as many of the first `headers` as fit, and their count.
fn encode_sector(headers: &[Logged]) -> (Vec<u8>, usize) {
    let checked = headers.iter().filter(|logged| logged.is_checked);
    let bits: u64 = checked.map(|logged| checked_bit(&logged.header)).sum();
    let mut packed = bits.to_le_bytes().to_vec();
    pack_headers(&Vec::from_iter(headers.iter().map(|logged| logged.header)), &mut packed);
    if HEADING_BYTES + packed.len() > SECTOR_BYTES {
        return encode_sector(&headers[..headers.len() - 1]);
    }
    let checksum = XxHash3_64::oneshot(&packed).to_le_bytes();
    let length = (packed.len() as u16 | HAS_BITS).to_le_bytes();
    let mut sector = [&checksum[..], &length, &packed].concat();
    sector.resize(SECTOR_BYTES, 0);
    (sector, headers.len())
}

/// The headers that `file` has of `page`. A sector that is missing, torn or garbled has none.
fn read_sector(file: &dyn File, page: u64) -> Result<Vec<Logged>> {
    let mut sector = [0; SECTOR_BYTES];
    match read_either_way(file, &mut sector, offset(page)) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(Vec::new()),
        read => read?,
    }
    let mut headers = decode_sector(&sector).unwrap_or_default();
    headers.retain(|logged| logged.header.number / PAGE_HEADERS == page);
    Ok(headers)
}

fn decode_sector(sector: &[u8; SECTOR_BYTES]) -> Option<Vec<Logged>> {
    let length = u16::from_le_bytes([sector[8], sector[9]]);
    let is_sound = |packed: &&[u8]| XxHash3_64::oneshot(packed).to_le_bytes() == sector[..8];
    let end = HEADING_BYTES + usize::from(length & !HAS_BITS);
    let mut packed = sector.get(HEADING_BYTES..end).filter(is_sound)?;
    let mut bits = 0;
    if length & HAS_BITS != 0 {
        let (first, rest) = packed.split_first_chunk()?;
        bits = u64::from_le_bytes(*first);
        packed = rest;
    }
    let logged = |header| Logged { header, is_checked: bits & checked_bit(&header) != 0 };
    Some(unpack_headers(packed, PAGE_HEADERS as usize)?.into_iter().map(logged).collect())
}
