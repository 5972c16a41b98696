//! Mending the bytes of a read that has failed, or that fail the reader's check.
//!
//! A mended sector is written back in place. That needs no room, lets the device replace the sector, and also mends a
//! backup that shares the file. A read-only folder mends in memory, at each read.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tracing::warn;

use super::entry::Entry;
use super::stored::{Look, Parity};
use crate::Result;
use crate::files::{File, Folder};

/// So many sectors of a file are remembered as still bad, so that each is counted and logged once.
const MAX_STILL_BAD: usize = 1024;

static MENDED_SECTORS: AtomicU64 = AtomicU64::new(0);

/// How many bad sectors this process has rebuilt from parity.
pub fn mended_sectors() -> u64 {
    MENDED_SECTORS.load(Relaxed)
}

pub(in crate::files) fn count_mended() {
    MENDED_SECTORS.fetch_add(1, Relaxed);
}

/// A sector as it was written.
struct Sector {
    offset: u64,
    bytes: Vec<u8>,
    /// Whether the file has lost it.
    is_rebuilt: bool,
}

impl Sector {
    /// Copies what it has of `buffer`, which starts at `offset` of the file.
    fn copy_into(&self, buffer: &mut [u8], offset: u64) {
        let start = self.offset.max(offset);
        let end = self.end().min(offset + buffer.len() as u64);
        let bytes = &self.bytes[(start - self.offset) as usize..(end - self.offset) as usize];
        buffer[(start - offset) as usize..(end - offset) as usize].copy_from_slice(bytes);
    }

    fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

impl Look<'_> {
    /// The sectors that have the `wanted` bytes, if each can be read or rebuilt.
    fn sectors(&mut self, wanted: Range<u64>) -> Option<Vec<Sector>> {
        let mut sectors = Vec::new();
        let mut entries = Vec::<Entry>::new();
        let mut offset = wanted.start;
        while offset < wanted.end {
            entries.retain(|entry| entry.heading.bytes().contains(&offset));
            if entries.is_empty() {
                entries = self.entries_at(offset);
            }
            // The bytes after the last sync have no parity, and may be readable.
            if entries.is_empty() && !sectors.is_empty() {
                let bytes = self.read(offset..wanted.end)?;
                sectors.push(Sector { offset, bytes, is_rebuilt: false });
                break;
            }
            // A power cut may have kept an entry and torn its last bytes. The entry before it then serves.
            let sector = entries.iter().find_map(|entry| self.sector(entry, offset))?;
            offset = sector.end();
            sectors.push(sector);
        }
        Some(sectors)
    }

    fn sector(&mut self, entry: &Entry, offset: u64) -> Option<Sector> {
        let number = entry.heading.sector_at(offset);
        let place = entry.heading.sector(number);
        let offset = place.start;
        if let Some(bytes) = self.read(place).filter(|bytes| entry.matches(number, bytes)) {
            return Some(Sector { offset, bytes, is_rebuilt: false });
        }
        let bytes = entry.rebuild(number, |place| self.read(place))?;
        Some(Sector { offset, bytes, is_rebuilt: true })
    }
}

impl Folder {
    /// `buffer` is for the bytes of `file` from `offset` on, and its part `bad` is wrong or could not be read. Returns
    /// whether parity gives that part bytes which are `sound`. Only then is the buffer changed, or the file.
    pub(in crate::files) fn mend(
        &self,
        file: &Arc<dyn File>,
        (buffer, offset): (&mut [u8], u64),
        bad: Range<usize>,
        is_sound: impl FnOnce(&[u8]) -> bool,
    ) -> Result<bool> {
        let Some((mut look, parity)) = Look::at(self, file).zip(file.parity()) else {
            return Ok(false);
        };
        let start = offset + bad.start as u64;
        let Some(sectors) = look.sectors(start..start + bad.len() as u64) else {
            // If any of these fails only for a moment, an opening tries again before it reports damage.
            self.note_failed_reads(std::mem::take(&mut look.failed_reads));
            return look.end().map(|()| false);
        };
        let mut mended = vec![0; bad.len()];
        for sector in &sectors {
            sector.copy_into(&mut mended, start);
        }
        if !is_sound(&mended) {
            return Ok(false);
        }
        for sector in &sectors {
            sector.copy_into(buffer, offset);
            if sector.is_rebuilt {
                self.write_back(&**file, parity, sector);
            }
        }
        Ok(true)
    }

    /// A failure is only logged, since the next read mends the sector again.
    fn write_back(&self, file: &dyn File, parity: &Parity, sector: &Sector) {
        let written = (!self.is_read_only()).then(|| {
            // The end of a torn write must not come back.
            let len = file.size()?.saturating_sub(sector.offset).min(sector.bytes.len() as u64);
            file.rewrite(&sector.bytes[..len as usize], sector.offset)
        });
        let mut still_bad = parity.still_bad.lock();
        let is_new = if matches!(written, Some(Ok(()))) {
            !still_bad.remove(&sector.offset)
        } else {
            still_bad.len() < MAX_STILL_BAD && still_bad.insert(sector.offset)
        };
        drop(still_bad);
        if !is_new {
            return;
        }
        count_mended();
        let what = format!(
            "the store's file `{}` has a bad sector at byte {}; parity has mended it, and nothing is lost",
            parity.name, sector.offset
        );
        match written {
            Some(Err(error)) => warn!(
                "{what}. The disk does not take the sector back: {error}. Back the node up to another disk now"
            ),
            Some(Ok(())) => warn!("{what}. The sector has been written again"),
            None => warn!("{what}. The sector stays bad on the disk until the node meets it"),
        }
    }
}
