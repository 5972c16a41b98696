//! The header log: the headers of the node's chain, without signatures, by number.
//!
//! Each [`PAGE_HEADERS`] numbers have a *page*, which is one sector at a fixed place. So there is no index, and
//! headers can come in any order. A page is written over in place, and has a checksum.
//!
//! The log vouches for nothing. A reader asks for a block by its hash, and takes a header only if it has that hash.
//! So a torn or damaged page, or one of a chain that was given up, costs only headers, which peers have too. No
//! failure here is an error of the store.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;

use larkspur_chain::{BlockRef, Header, pack_headers, unpack_headers};
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

use crate::Result;
use crate::files::{File, Folder, Name, SECTOR_BYTES, read_either_way};

/// So many fill a sector, with room for three handovers.
const PAGE_HEADERS: u64 = 50;

/// A file has this many pages, and after them a second sector for each. Only a page with more handovers or gaps
/// writes that.
const FILE_PAGES: u64 = 1024;

/// How many numbers have their headers in one file of the header log.
pub const HEADER_FILE_NUMBERS: u64 = PAGE_HEADERS * FILE_PAGES;

/// A page begins with the checksum of its packed headers, and their length.
const HEADING_BYTES: usize = 8 + 2;

/// A store's header log. Any thread may use it.
pub(crate) struct HeaderLog {
    folder: Folder,
    /// The files that have been written since they were last synced. Writers take turns by this lock.
    unsynced: Mutex<BTreeSet<u64>>,
}

/// Reads the header log, and keeps the last page that it has read.
pub(crate) struct HeaderCursor<'a> {
    log: &'a HeaderLog,
    page: Option<(u64, Vec<Header>)>,
}

impl HeaderCursor<'_> {
    /// The header that the log has for `number`. It may be of any chain.
    pub(crate) fn get(&mut self, number: u64) -> Option<Header> {
        let page = number / PAGE_HEADERS;
        if self.page.as_ref().is_none_or(|(read, _)| *read != page) {
            self.page = Some((page, self.log.read_page(page).unwrap_or_default()));
        }
        self.page.as_ref()?.1.iter().find(|header| header.number == number).copied()
    }
}

impl HeaderLog {
    pub(crate) fn new(folder: &Folder) -> Self {
        Self { folder: folder.clone(), unsynced: Mutex::default() }
    }

    pub(crate) fn cursor(&self) -> HeaderCursor<'_> {
        HeaderCursor { log: self, page: None }
    }

    /// Writes `headers`, each in place of any other of its number. It does not wait for the device.
    pub(crate) fn put(&self, headers: &[Header]) {
        if self.folder.is_read_only() {
            return;
        }
        for headers in headers.chunk_by(|a, b| a.number / PAGE_HEADERS == b.number / PAGE_HEADERS) {
            if let Err(error) = self.add_to_page(headers) {
                tracing::debug!("the header log lacks header {}: {error}", headers[0].number);
            }
        }
    }

    /// Makes what has been written durable, as far as the disk allows.
    pub(crate) fn sync(&self) {
        let files = std::mem::take(&mut *self.unsynced.lock());
        for number in &files {
            if let Ok(Some(file)) = self.folder.open(Name::Headers(*number)) {
                file.sync().ok();
            }
        }
        if !files.is_empty() {
            self.folder.sync().ok();
        }
    }

    /// Removes the oldest files, while all their headers are dated before `unix_ms`. The file of `base` stays, and
    /// so does the file before it.
    pub(crate) fn expire(&self, unix_ms: u64, base: BlockRef) {
        let kept = (base.number / HEADER_FILE_NUMBERS).saturating_sub(1);
        for file in self.files().unwrap_or_default().into_iter().filter(|file| *file < kept) {
            let mut pages = (file * FILE_PAGES..(file + 1) * FILE_PAGES).rev();
            let newest = pages.find_map(|page| self.read_page(page).ok()?.pop());
            if newest.is_some_and(|newest| newest.timestamp_ms >= unix_ms) {
                break;
            }
            if newest.is_some() {
                self.folder.remove(Name::Headers(file)).ok();
            }
        }
    }

    /// Gives the store in `clone` a copy of every page that can be read. A link would share later writes.
    pub(crate) fn clone_to(&self, clone: &Folder) -> Result<()> {
        for number in self.files()? {
            let first = number * FILE_PAGES;
            let Some(file) = self.folder.open(Name::Headers(number))? else { continue };
            let copy = clone.create(Name::Headers(number))?;
            for page in first..first + FILE_PAGES.min(file.size()?.div_ceil(SECTOR_BYTES as u64)) {
                let headers = read_page(&*file, page).unwrap_or_default();
                if !headers.is_empty() {
                    write_page(&*copy, page, &headers)?;
                }
            }
            copy.sync()?;
        }
        clone.sync()
    }

    fn files(&self) -> Result<Vec<u64>> {
        let number = |name| if let Name::Headers(number) = name { Some(number) } else { None };
        let mut numbers = Vec::from_iter(self.folder.names()?.into_iter().filter_map(number));
        numbers.retain(|number| *number <= u64::MAX / HEADER_FILE_NUMBERS);
        numbers.sort_unstable();
        Ok(numbers)
    }

    fn read_page(&self, page: u64) -> Result<Vec<Header>> {
        match self.folder.open(Name::Headers(page / FILE_PAGES))? {
            Some(file) => read_page(&*file, page),
            None => Ok(Vec::new()),
        }
    }

    /// A page that cannot be read is left as it is, since the error may pass.
    fn add_to_page(&self, headers: &[Header]) -> Result<()> {
        let page = headers[0].number / PAGE_HEADERS;
        let mut unsynced = self.unsynced.lock();
        let old = self.read_page(page)?;
        if headers.iter().all(|header| old.contains(header)) {
            return Ok(());
        }
        let by_number = BTreeMap::from_iter(old.iter().chain(headers).map(|it| (it.number, *it)));

        let name = Name::Headers(page / FILE_PAGES);
        let file = match self.folder.open_to_overwrite(name)? {
            // A person has copied the folder by hard links. The two copies must not write one file.
            Some(shared) if shared.links()? > 1 => self.unshare(name, &*shared)?,
            Some(file) => file,
            None => self.folder.create(name)?,
        };
        unsynced.insert(page / FILE_PAGES);
        write_page(&*file, page, &Vec::from_iter(by_number.into_values()))
    }

    fn unshare(&self, name: Name, shared: &dyn File) -> Result<Arc<dyn File>> {
        let mut bytes = vec![0; shared.size()?.min(2 * FILE_PAGES * SECTOR_BYTES as u64) as usize];
        for (sector, offset) in bytes.chunks_mut(SECTOR_BYTES).zip((0..).step_by(SECTOR_BYTES)) {
            read_either_way(shared, sector, offset).ok();
        }
        let own = self.folder.create(name)?;
        own.write_at(&bytes, 0)?;
        Ok(own)
    }
}

/// Where the two sectors of `page` are in its file.
fn offsets(page: u64) -> [u64; 2] {
    let first = page % FILE_PAGES;
    [first, first + FILE_PAGES].map(|sector| sector * SECTOR_BYTES as u64)
}

/// Writes the one or two sectors of `page`. If even two have no room for all `headers`, the oldest are left out.
fn write_page(file: &dyn File, page: u64, headers: &[Header]) -> Result<()> {
    let mut packed = Vec::new();
    pack_headers(headers, &mut packed);
    if HEADING_BYTES + packed.len() > 2 * SECTOR_BYTES {
        return write_page(file, page, &headers[1..]);
    }
    let checksum = XxHash3_64::oneshot(&packed).to_le_bytes();
    let mut bytes = [&checksum[..], &(packed.len() as u16).to_le_bytes(), &packed].concat();
    bytes.resize(bytes.len().next_multiple_of(SECTOR_BYTES), 0);
    for (sector, offset) in bytes.chunks(SECTOR_BYTES).zip(offsets(page)) {
        file.write_at(sector, offset)?;
    }
    Ok(())
}

/// The headers of `page`, ascending. One that is missing, torn or garbled has none.
fn read_page(file: &dyn File, page: u64) -> Result<Vec<Header>> {
    let mut bytes = [0; 2 * SECTOR_BYTES];
    let mut end = HEADING_BYTES;
    for (sector, offset) in [0, SECTOR_BYTES].into_iter().zip(offsets(page)) {
        if sector < end {
            match read_either_way(file, &mut bytes[sector..][..SECTOR_BYTES], offset) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(Vec::new()),
                read => read?,
            }
            end = HEADING_BYTES + usize::from(u16::from_le_bytes([bytes[8], bytes[9]]));
        }
    }
    let is_sound = |packed: &&[u8]| XxHash3_64::oneshot(packed).to_le_bytes() == bytes[..8];
    let packed = bytes.get(HEADING_BYTES..end).filter(is_sound);
    let mut headers =
        packed.and_then(|packed| unpack_headers(packed, PAGE_HEADERS as usize)).unwrap_or_default();
    headers.retain(|header| header.number / PAGE_HEADERS == page);
    Ok(headers)
}
