//! The entry that protects one stripe: its bytes, and rebuilding a sector from what is left of them.
//!
//! ```text
//! front table | the first parity sector of each column | the second of each | back table
//! ```
//!
//! No sector of an entry is needed by all the rest. Each table has the [`Heading`], one half of the checksum of each
//! sector of the stripe, and a checksum of its own. So either table alone points at a bad sector.

use std::ops::Range;

use reed_solomon_simd::ReedSolomonDecoder;

use super::format_13;
use super::stripe::{
    HEADING_BYTES, Heading, LANE_BYTES, PARITY_SECTORS, Parts, SUM_BYTES, checksum,
};
use crate::files::SECTOR_BYTES;

/// What one table has of a sector's checksum.
const HALF_BYTES: usize = SUM_BYTES / 2;

#[derive(Clone, Copy)]
enum Table {
    Front,
    Back,
}

impl Table {
    /// Its half of a checksum.
    fn half(self) -> Range<usize> {
        self as usize * HALF_BYTES..(self as usize + 1) * HALF_BYTES
    }

    /// Where it lies in the entry that has `heading`.
    fn place(self, heading: &Heading) -> Range<usize> {
        match self {
            Self::Front => 0..heading.table_bytes(),
            Self::Back => heading.entry_bytes() - heading.table_bytes()..heading.entry_bytes(),
        }
    }

    fn encode(self, heading: &Heading, parts: &Parts) -> Vec<u8> {
        let mut bytes = heading.encode();
        for sum in parts.checksums.chunks(SUM_BYTES) {
            bytes.extend(&sum[self.half()]);
        }
        bytes.extend(checksum(&parts.parity));
        bytes.resize(heading.table_bytes() - SUM_BYTES, 0);
        bytes.extend(checksum(&bytes));
        bytes
    }

    /// What this table has after its heading, if the `entry` has it intact, and with that `heading`.
    fn open<'a>(self, heading: &Heading, entry: &'a [u8]) -> Option<&'a [u8]> {
        let (body, sum) = entry.get(self.place(heading))?.split_last_chunk()?;
        body.strip_prefix(&heading.encode()[..]).filter(|_| checksum(body) == *sum)
    }
}

impl Heading {
    /// It is padded, so that the edge of a sector of the disk cuts no lane of the parity in two.
    fn table_bytes(&self) -> usize {
        let unit = (LANE_BYTES * self.sector_bytes).div_ceil(SECTOR_BYTES);
        (HEADING_BYTES + self.sectors() * HALF_BYTES + 2 * SUM_BYTES).next_multiple_of(unit)
    }

    pub(super) fn entry_bytes(&self) -> usize {
        if self.is_format_13 {
            return format_13::entry_bytes(self);
        }
        2 * self.table_bytes() + self.columns() * PARITY_SECTORS * self.sector_bytes
    }

    /// The distance between two entries in a parity file.
    pub(super) fn full_entry_bytes(&self) -> u64 {
        Self { len: self.full_stripe_bytes(), ..*self }.entry_bytes() as u64
    }

    /// The size of the parity of an ended file of `file_bytes`, whose entries are of this kind.
    pub(super) fn parity_bytes(&self, file_bytes: u64) -> u64 {
        let stripe_bytes = self.full_stripe_bytes() as u64;
        let last = Self { len: (file_bytes % stripe_bytes) as usize, ..*self };
        let last_bytes = if last.len > 0 { last.entry_bytes() as u64 } else { 0 };
        file_bytes / stripe_bytes * self.full_entry_bytes() + last_bytes
    }

    /// Appends to `out` the entry of the stripe that has these `parts`.
    pub(super) fn put_entry(&self, parts: &Parts, out: &mut Vec<u8>) {
        out.reserve(self.entry_bytes());
        out.extend(Table::Front.encode(self, parts));
        for row in 0..PARITY_SECTORS {
            for column in 0..self.columns() {
                out.extend(&parts.parity[self.parity_sector(column, row)]);
            }
        }
        out.extend(Table::Back.encode(self, parts));
    }
}

/// The size of the parity of an ended file of `file_bytes`.
pub(crate) fn parity_bytes(file_bytes: u64, sector_bytes: usize) -> u64 {
    Heading::first(sector_bytes).parity_bytes(file_bytes)
}

/// An entry of which at least one table is intact. Any of its parity may be wrong.
pub(super) struct Entry {
    pub heading: Heading,
    /// Whether nothing of it is damaged.
    pub is_intact: bool,
    parts: Parts,
    /// The bytes of each checksum that are known.
    known: Range<usize>,
}

impl Entry {
    /// The entries that may begin at the start of `bytes`. If the front table is lost there can be several, since an
    /// entry that is written over a longer one leaves that one's back table.
    pub(super) fn all_in(bytes: &[u8]) -> Vec<Self> {
        if let Some(entry) = Heading::decode(bytes).and_then(|heading| Self::open(heading, bytes)) {
            return vec![entry];
        }
        let with_back_table_at = |at: usize| {
            let heading = Heading::decode(&bytes[at..])?;
            let is_in_place = !heading.is_format_13 && Table::Back.place(&heading).start == at;
            is_in_place.then(|| Self::open(heading, bytes))?
        };
        Vec::from_iter((0..bytes.len()).filter_map(with_back_table_at))
    }

    fn open(heading: Heading, bytes: &[u8]) -> Option<Self> {
        if heading.is_format_13 {
            let parts = format_13::open(&heading, bytes)?;
            return Some(Self { heading, is_intact: true, parts, known: 0..SUM_BYTES });
        }
        let [front, back] = [Table::Front, Table::Back].map(|table| table.open(&heading, bytes));
        let known = match (front, back) {
            (Some(_), Some(_)) => 0..SUM_BYTES,
            (Some(_), None) => Table::Front.half(),
            (None, Some(_)) => Table::Back.half(),
            (None, None) => return None,
        };
        let mut checksums = vec![0; heading.sectors() * SUM_BYTES];
        for (table, body) in [(Table::Front, front), (Table::Back, back)] {
            let halves = body.unwrap_or_default().chunks(HALF_BYTES);
            for (sum, half) in checksums.chunks_mut(SUM_BYTES).zip(halves) {
                sum[table.half()].copy_from_slice(half);
            }
        }
        let columns = heading.columns();
        let mut parity = vec![0; columns * PARITY_SECTORS * heading.sector_bytes];
        let stored = bytes[heading.table_bytes()..].chunks(heading.sector_bytes);
        for (at, sector) in stored.take(columns * PARITY_SECTORS).enumerate() {
            let place = heading.parity_sector(at % columns, at / columns);
            parity[place][..sector.len()].copy_from_slice(sector);
        }
        let sum = checksum(&parity);
        let has_sum = |body: &[u8]| body[heading.sectors() * HALF_BYTES..].starts_with(&sum);
        let is_intact = front.is_some_and(has_sum) && back.is_some_and(has_sum);
        Some(Self { heading, is_intact, parts: Parts { checksums, parity }, known })
    }

    /// Whether it is intact, and was made from a stripe that has `bytes`.
    pub(super) fn is_of(&self, bytes: &[u8]) -> bool {
        self.is_intact && self.heading.parts(bytes) == self.parts
    }

    /// Whether this sector was written with these `bytes`.
    pub(super) fn matches(&self, sector: usize, bytes: &[u8]) -> bool {
        let sum = &self.parts.checksums[sector * SUM_BYTES..];
        sum[self.known.clone()] == checksum(bytes)[self.known.clone()]
    }

    /// The bytes that the sector `bad` was written with. `read` gives the file's bytes, if they can be read.
    pub(super) fn rebuild(
        &self,
        bad: usize,
        mut read: impl FnMut(Range<u64>) -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let heading = &self.heading;
        let mut sound = Vec::new();
        let mut missing = 1;
        for sector in heading.column(bad % heading.columns()).filter(|it| *it != bad) {
            match read(heading.sector(sector)).filter(|bytes| self.matches(sector, bytes)) {
                Some(bytes) => sound.push((sector, bytes)),
                None => missing += 1,
            }
            if missing > PARITY_SECTORS {
                return None;
            }
        }
        let is_right = |bytes: &Vec<u8>| self.matches(bad, bytes);
        if missing == PARITY_SECTORS {
            return self.decode(bad, &sound, 0..PARITY_SECTORS).filter(is_right);
        }
        let [first, second] = [self.decode(bad, &sound, 0..1)?, self.decode(bad, &sound, 1..2)?];
        let joined_at = |cut: usize| [&first[..cut], &second[cut..]].concat();
        // One sector of the disk can have the end of the first parity sector and the start of the second. Half a
        // checksum is too little to choose among so many, and such a sector has no table.
        let step = if self.known.len() == SUM_BYTES { LANE_BYTES } else { first.len() };
        (0..first.len()).step_by(step).chain([first.len()]).map(joined_at).find(is_right)
    }

    /// What these `rows` of parity, and the `sound` sectors of its column, make of the sector `bad`.
    fn decode(
        &self,
        bad: usize,
        sound: &[(usize, Vec<u8>)],
        rows: Range<usize>,
    ) -> Option<Vec<u8>> {
        let heading = &self.heading;
        let columns = heading.columns();
        let count = heading.column(bad % columns).len();
        let mut decoder =
            ReedSolomonDecoder::new(count, PARITY_SECTORS, heading.sector_bytes).ok()?;
        for (sector, bytes) in sound {
            decoder.add_original_shard(sector / columns, heading.padded(bytes)).ok()?;
        }
        for row in rows {
            let parity = &self.parts.parity[heading.parity_sector(bad % columns, row)];
            decoder.add_recovery_shard(row, parity).ok()?;
        }
        let Range { start, end } = heading.sector(bad);
        let decoded = decoder.decode().ok()?;
        Some(decoded.restored_original(bad / columns)?[..(end - start) as usize].to_vec())
    }
}

#[cfg(test)]
mod tests {
    use twox_hash::XxHash3_64;

    use super::*;

    const SECTOR: usize = 64;

    /// The bytes of a stripe, and those of its entry.
    fn stripe(len: usize, sector_bytes: usize) -> (Vec<u8>, Vec<u8>) {
        let bytes = Vec::from_iter((0..len).map(|at| XxHash3_64::oneshot(&at.to_le_bytes()) as u8));
        let heading = Heading { len, ..Heading::first(sector_bytes) };
        let mut entry = Vec::new();
        heading.put_entry(&heading.parts(&bytes), &mut entry);
        assert_eq!(entry.len() as u64, parity_bytes(len as u64, sector_bytes));
        (bytes, entry)
    }

    /// Whether every sector of the `run` comes back while all of the run is lost.
    fn rebuilds(bytes: &[u8], entry: &[u8], run: Range<usize>) -> bool {
        let Some(entry) = Entry::all_in(entry).pop() else { return false };
        let slice = |at: Range<u64>| bytes[at.start as usize..at.end as usize].to_vec();
        run.clone().all(|bad| {
            let is_left = |at: &Range<u64>| !run.contains(&entry.heading.sector_at(at.start));
            let rebuilt = entry.rebuild(bad, |at| is_left(&at).then(|| slice(at)));
            rebuilt.inspect(|it| assert_eq!(*it, slice(entry.heading.sector(bad)))).is_some()
        })
    }

    #[test]
    fn any_two_neighbouring_sectors_of_a_stripe_of_any_length_are_rebuilt() {
        for len in [1, 49, SECTOR, SECTOR + 1, 128 * SECTOR + 1, 300 * SECTOR - 7, 512 * SECTOR] {
            let (bytes, entry) = stripe(len, SECTOR);
            let sectors = len.div_ceil(SECTOR);
            assert!((0..sectors).all(|bad| rebuilds(&bytes, &entry, bad..sectors.min(bad + 2))));
        }
    }

    #[test]
    fn a_run_of_eight_sectors_is_rebuilt_and_a_run_of_nine_is_refused() {
        let (bytes, entry) = stripe(512 * SECTOR, SECTOR);
        for first in [0, 1, 127, 503] {
            assert!(rebuilds(&bytes, &entry, first..first + 8));
            assert!(!rebuilds(&bytes, &entry, first..first + 9));
        }
    }

    /// An entry may begin at any lane of a sector of the disk.
    #[test]
    fn a_sector_is_rebuilt_whichever_4_kib_of_its_entry_are_lost_with_it() {
        for len in [1, 500, 4096, 4097, 20_000, 129 * 4096, 512 * 4096] {
            let (bytes, entry) = stripe(len, SECTOR_BYTES);
            let step = if len > 20_000 { 23 * LANE_BYTES } else { LANE_BYTES };
            for end in (step..entry.len() + SECTOR_BYTES).step_by(step) {
                let mut harmed = entry.clone();
                harmed[end.saturating_sub(SECTOR_BYTES)..end.min(entry.len())].fill(0xa5);
                let bad = end / step % len.div_ceil(SECTOR_BYTES);
                assert!(rebuilds(&bytes, &harmed, bad..bad + 1), "{len} bytes, before {end}");
            }
        }
    }

    #[test]
    fn an_entry_with_any_wrong_byte_is_not_intact() {
        let (_, entry) = stripe(3 * SECTOR, SECTOR);
        assert!(Entry::all_in(&entry)[0].is_intact);
        for at in 0..entry.len() {
            let mut bytes = entry.clone();
            bytes[at] ^= 1;
            assert!(!Entry::all_in(&bytes)[0].is_intact);
        }
    }
}
