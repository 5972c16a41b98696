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

/// So many fill a sector, with room for three handovers. A page with more, or with gaps, spills into a sector of a
/// second file. What does not fit there either is left out.
const PAGE_HEADERS: u64 = 50;

/// A file has this many pages, which take 4 MiB.
const FILE_PAGES: u64 = 1024;

/// How many numbers have their headers in one file of the header log.
pub const HEADER_FILE_NUMBERS: u64 = PAGE_HEADERS * FILE_PAGES;

/// A sector begins with the checksum of its packed headers, and their length.
const HEADING_BYTES: usize = 8 + 2;

/// A store's header log. Any thread may use it.
pub(crate) struct HeaderLog {
    folder: Folder,
    /// The numbers of the files that have been written since they were last synced. Writers take turns by this lock.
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
        let numbers = std::mem::take(&mut *self.unsynced.lock());
        for name in numbers.iter().flat_map(|number| names(*number)) {
            if let Ok(Some(file)) = self.folder.open(name) {
                file.sync().ok();
            }
        }
        if !numbers.is_empty() {
            self.folder.sync().ok();
        }
    }

    /// Removes the oldest files, while all their headers are dated before `unix_ms`. The file of `base` stays, and
    /// so does the file before it.
    pub(crate) fn expire(&self, unix_ms: u64, base: BlockRef) {
        let kept = (base.number / HEADER_FILE_NUMBERS).saturating_sub(1);
        let number = |name| if let Name::Headers(number) = name { Some(number) } else { None };
        let files = self.folder.names().unwrap_or_default().into_iter().filter_map(number);
        for &file in BTreeSet::from_iter(files).range(..kept) {
            let mut pages = (file * FILE_PAGES..(file + 1) * FILE_PAGES).rev();
            let Some(newest) = pages.find_map(|page| self.read_page(page).ok()?.pop()) else {
                continue;
            };
            if newest.timestamp_ms >= unix_ms {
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

    /// The headers of `page`, ascending.
    fn read_page(&self, page: u64) -> Result<Vec<Header>> {
        let mut headers = BTreeMap::new();
        // What was spilled once may have been displaced since.
        for name in names(page / FILE_PAGES).into_iter().rev() {
            if let Some(file) = self.folder.open(name)? {
                headers.extend(read_sector(&*file, page)?.into_iter().map(|it| (it.number, it)));
            }
        }
        Ok(headers.into_values().collect())
    }

    /// A page that cannot be read is left as it is, since the error may pass.
    fn add_to_page(&self, headers: &[Header]) -> Result<()> {
        let page = headers[0].number / PAGE_HEADERS;
        let mut unsynced = self.unsynced.lock();
        let old = self.read_page(page)?;
        if headers.iter().all(|header| old.contains(header)) {
            return Ok(());
        }
        unsynced.insert(page / FILE_PAGES);
        let by_number = BTreeMap::from_iter(old.iter().chain(headers).map(|it| (it.number, *it)));
        let mut left = &Vec::from_iter(by_number.into_values())[..];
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

/// A sector with as many of the first `headers` as fit, and their count.
fn encode_sector(headers: &[Header]) -> (Vec<u8>, usize) {
    let mut packed = Vec::new();
    pack_headers(headers, &mut packed);
    if HEADING_BYTES + packed.len() > SECTOR_BYTES {
        return encode_sector(&headers[..headers.len() - 1]);
    }
    let checksum = XxHash3_64::oneshot(&packed).to_le_bytes();
    let mut sector = [&checksum[..], &(packed.len() as u16).to_le_bytes(), &packed].concat();
    sector.resize(SECTOR_BYTES, 0);
    (sector, headers.len())
}

/// The headers that `file` has of `page`. A sector that is missing, torn or garbled has none.
fn read_sector(file: &dyn File, page: u64) -> Result<Vec<Header>> {
    let mut sector = [0; SECTOR_BYTES];
    match read_either_way(file, &mut sector, offset(page)) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(Vec::new()),
        read => read?,
    }
    let end = HEADING_BYTES + usize::from(u16::from_le_bytes([sector[8], sector[9]]));
    let is_sound = |packed: &&[u8]| XxHash3_64::oneshot(packed).to_le_bytes() == sector[..8];
    let packed = sector.get(HEADING_BYTES..end).filter(is_sound);
    let mut headers =
        packed.and_then(|packed| unpack_headers(packed, PAGE_HEADERS as usize)).unwrap_or_default();
    headers.retain(|header| header.number / PAGE_HEADERS == page);
    Ok(headers)
}
