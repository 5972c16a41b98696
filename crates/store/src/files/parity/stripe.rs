//! One stripe of a file, and the entry that protects it.
//!
//! A stripe has up to 512 sectors, which are dealt in turn to up to four *columns* of 128. Each column has two sectors
//! of Reed-Solomon parity. So any two sectors of a column can be rebuilt, and in a full stripe any run of eight.
//!
//! An entry is a [`Heading`], a checksum of each sector, the parity, and a checksum of all that.

use std::ops::Range;

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use twox_hash::XxHash3_64;

use crate::files::{HEADER_BYTES, SECTOR_BYTES};

/// With its checksums, a full stripe's entry then takes 1.7% of the stripe.
const COLUMN_SECTORS: usize = 128;
pub(super) const PARITY_SECTORS: usize = 2;

/// More columns would mend longer runs. But each sync writes the entry of the file's last stripe again.
const MAX_COLUMNS: usize = 4;

/// A sector's checksum only has to point at the bad sector. The reader's own check decides what is sound.
const SUM_BYTES: usize = 4;
const ENTRY_SUM_BYTES: usize = 8;

/// The code works on each 64 bytes of a column's sectors by themselves. So a column is encoded in slices of this width,
/// which take an eighth of the memory.
const SLICE_BYTES: usize = 512;

const SUPPORTED: &str = "the code takes up to 128 parts of one even size";

/// The first bytes of the protected file, by which an entry names that file.
pub(super) type Label = [u8; HEADER_BYTES as usize];

/// The label, and four words of four bytes.
pub(super) const HEADING_BYTES: usize = size_of::<Label>() + 16;

/// Which bytes of which file an entry protects.
#[derive(Clone, Copy, Debug)]
pub(super) struct Heading {
    pub label: Label,
    pub sector_bytes: usize,
    /// Stripes are counted from zero.
    pub stripe: u64,
    /// The size of the stripe, which is never empty. Only the last can be short.
    pub len: usize,
    /// Whether the file has been ended after this stripe.
    pub is_last: bool,
}

impl Heading {
    /// The heading of a file's first stripe, before the stripe has any bytes.
    pub(super) fn first(sector_bytes: usize) -> Self {
        Self { label: [0; _], sector_bytes, stripe: 0, len: 0, is_last: false }
    }

    /// The heading that `bytes` start with, if a file could have it.
    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let (label, rest) = bytes.split_first_chunk()?;
        let [sector_bytes, stripe, len, is_last] =
            rest.as_chunks().0.first_chunk()?.map(|word| u32::from_le_bytes(word) as usize);
        let heading =
            Self { label: *label, sector_bytes, stripe: stripe as u64, len, is_last: is_last > 0 };
        let is_sector = (2..=SECTOR_BYTES).contains(&sector_bytes) && sector_bytes % 2 == 0;
        (is_sector && (1..=heading.full_stripe_bytes()).contains(&len)).then_some(heading)
    }

    pub(super) fn full_stripe_bytes(&self) -> usize {
        self.sector_bytes * COLUMN_SECTORS * MAX_COLUMNS
    }

    /// The distance between two entries in a parity file.
    pub(super) fn full_entry_bytes(&self) -> u64 {
        Self { len: self.full_stripe_bytes(), ..*self }.entry_bytes() as u64
    }

    pub(super) fn entry_bytes(&self) -> usize {
        self.parity_offset(self.columns()) + ENTRY_SUM_BYTES
    }

    /// Where the stripe lies in its file.
    pub(super) fn bytes(&self) -> Range<u64> {
        let start = self.stripe * self.full_stripe_bytes() as u64;
        start..start + self.len as u64
    }

    /// The number of the stripe's sector that has the file's byte at `offset`.
    pub(super) fn sector_at(&self, offset: u64) -> usize {
        (offset - self.bytes().start) as usize / self.sector_bytes
    }

    /// Where that sector lies in the file. The last sector may be short.
    pub(super) fn sector(&self, sector: usize) -> Range<u64> {
        let start = self.bytes().start + (sector * self.sector_bytes) as u64;
        start..self.bytes().end.min(start + self.sector_bytes as u64)
    }

    fn sectors(&self) -> usize {
        self.len.div_ceil(self.sector_bytes)
    }

    pub(super) fn columns(&self) -> usize {
        self.sectors().div_ceil(COLUMN_SECTORS)
    }

    fn column(&self, column: usize) -> impl ExactSizeIterator<Item = usize> + use<> {
        (column..self.sectors()).step_by(self.columns())
    }

    /// The code takes parts of one even size.
    fn part_bytes(&self) -> usize {
        self.sector_bytes.min(self.len.next_multiple_of(2))
    }

    /// Where in the entry the parity of a column starts.
    fn parity_offset(&self, column: usize) -> usize {
        HEADING_BYTES + self.sectors() * SUM_BYTES + column * PARITY_SECTORS * self.part_bytes()
    }

    /// Appends to `out` the entry of the stripe that has `bytes`.
    pub(super) fn put_entry(&self, bytes: &[u8], out: &mut Vec<u8>) {
        let sectors = Vec::from_iter(bytes.chunks(self.sector_bytes));
        let checksums = Vec::from_iter(sectors.iter().copied().flat_map(checksum));
        let column_bytes = PARITY_SECTORS * self.part_bytes();
        let mut all_parity = vec![0; self.columns() * column_bytes];
        let mut encoder = ReedSolomonEncoder::new(1, PARITY_SECTORS, 2).expect(SUPPORTED);
        for column in 0..self.columns() {
            let parts = Vec::from_iter(self.column(column).map(|it| self.padded(sectors[it])));
            let parity = &mut all_parity[column * column_bytes..];
            for first in (0..self.part_bytes()).step_by(SLICE_BYTES) {
                let slice = first..self.part_bytes().min(first + SLICE_BYTES);
                encoder.reset(parts.len(), PARITY_SECTORS, slice.len()).expect(SUPPORTED);
                for part in &parts {
                    encoder.add_original_shard(&part[slice.clone()]).expect(SUPPORTED);
                }
                let encoded = encoder.encode().expect(SUPPORTED);
                for (bytes, row) in
                    encoded.recovery_iter().zip(parity.chunks_mut(self.part_bytes()))
                {
                    row[slice.clone()].copy_from_slice(bytes);
                }
            }
        }
        self.put_parts(&checksums, &all_parity, out);
    }

    /// The same, from the `checksums` of its sectors and the `parity` of its columns.
    pub(super) fn put_parts(&self, checksums: &[u8], parity: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.reserve(self.entry_bytes());
        out.extend(self.label);
        for word in [self.sector_bytes, self.stripe as usize, self.len, self.is_last.into()] {
            out.extend((word as u32).to_le_bytes());
        }
        out.extend(checksums);
        out.extend(parity);
        out.extend(XxHash3_64::oneshot(&out[start..]).to_le_bytes());
    }

    fn padded<'a>(&self, sector: &'a [u8]) -> std::borrow::Cow<'a, [u8]> {
        let mut part = std::borrow::Cow::from(sector);
        if sector.len() < self.part_bytes() {
            part.to_mut().resize(self.part_bytes(), 0);
        }
        part
    }
}

pub(super) fn checksum(sector: &[u8]) -> [u8; SUM_BYTES] {
    (XxHash3_64::oneshot(sector) as u32).to_le_bytes()
}

/// An entry that is intact.
pub(super) struct Entry {
    pub heading: Heading,
    bytes: Vec<u8>,
}

impl Entry {
    /// The entry that `bytes` are, unless they are damaged.
    pub(super) fn open(bytes: Vec<u8>) -> Option<Self> {
        let heading = Heading::decode(&bytes).filter(|it| it.entry_bytes() == bytes.len())?;
        let (body, sum) = bytes.split_last_chunk()?;
        (XxHash3_64::oneshot(body).to_le_bytes() == *sum).then_some(Self { heading, bytes })
    }

    /// Whether it was made from a stripe that has `bytes`.
    pub(super) fn is_of(&self, bytes: &[u8]) -> bool {
        let mut again = Vec::new();
        self.heading.put_entry(bytes, &mut again);
        again == self.bytes
    }

    /// Whether this sector was written with these `bytes`.
    pub(super) fn matches(&self, sector: usize, bytes: &[u8]) -> bool {
        self.bytes[HEADING_BYTES + sector * SUM_BYTES..].starts_with(&checksum(bytes))
    }

    /// The bytes that the sector `bad` was written with. `read` gives the file's bytes, if they can be read.
    pub(super) fn rebuild(
        &self,
        bad: usize,
        mut read: impl FnMut(Range<u64>) -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let heading = &self.heading;
        let column = bad % heading.columns();
        let count = heading.column(column).len();
        let part_bytes = heading.part_bytes();
        let mut decoder = ReedSolomonDecoder::new(count, PARITY_SECTORS, part_bytes).ok()?;
        let mut missing = 1;
        for (row, sector) in heading.column(column).enumerate().filter(|(_, it)| *it != bad) {
            match read(heading.sector(sector)).filter(|bytes| self.matches(sector, bytes)) {
                Some(bytes) => decoder.add_original_shard(row, heading.padded(&bytes)).ok()?,
                None => missing += 1,
            }
            // If no sector matches, the entry may well be that of another file with the same header.
            if missing > PARITY_SECTORS || missing == count {
                return None;
            }
        }
        let parity = self.bytes[heading.parity_offset(column)..].chunks(part_bytes);
        for (row, part) in parity.take(PARITY_SECTORS).enumerate() {
            decoder.add_recovery_shard(row, part).ok()?;
        }
        let decoded = decoder.decode().ok()?;
        let Range { start, end } = heading.sector(bad);
        let bytes = &decoded.restored_original(bad / heading.columns())?[..(end - start) as usize];
        self.matches(bad, bytes).then(|| bytes.to_vec())
    }
}

/// The size of the parity of an ended file of `file_bytes`.
pub(crate) fn parity_bytes(file_bytes: u64, sector_bytes: usize) -> u64 {
    let first = Heading::first(sector_bytes);
    let stripe_bytes = first.full_stripe_bytes() as u64;
    let last = Heading { len: (file_bytes % stripe_bytes) as usize, ..first };
    let last_bytes = if last.len > 0 { last.entry_bytes() as u64 } else { 0 };
    file_bytes / stripe_bytes * first.full_entry_bytes() + last_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECTOR: usize = 64;

    fn stripe(len: usize) -> (Vec<u8>, Entry) {
        let bytes = Vec::from_iter((0..len).map(|at| XxHash3_64::oneshot(&at.to_le_bytes()) as u8));
        let mut entry = Vec::new();
        Heading { len, ..Heading::first(SECTOR) }.put_entry(&bytes, &mut entry);
        assert_eq!(entry.len() as u64, parity_bytes(len as u64, SECTOR));
        (bytes, Entry::open(entry).unwrap())
    }

    /// Whether every sector of the `run` comes back while all of the run is lost.
    fn rebuilds(bytes: &[u8], entry: &Entry, run: Range<usize>) -> bool {
        let slice = |at: Range<u64>| bytes[at.start as usize..at.end as usize].to_vec();
        run.clone().all(|bad| {
            let is_left = |at: &Range<u64>| !run.contains(&entry.heading.sector_at(at.start));
            let rebuilt = entry.rebuild(bad, |at| is_left(&at).then(|| slice(at)));
            rebuilt.inspect(|it| assert_eq!(*it, slice(entry.heading.sector(bad)))).is_some()
        })
    }

    #[test]
    fn any_sector_of_a_stripe_of_any_length_is_rebuilt() {
        for len in [1, 49, SECTOR, SECTOR + 1, 128 * SECTOR + 1, 300 * SECTOR - 7, 512 * SECTOR] {
            let (bytes, entry) = stripe(len);
            assert!((0..len.div_ceil(SECTOR)).all(|bad| rebuilds(&bytes, &entry, bad..bad + 1)));
        }
    }

    #[test]
    fn a_run_of_eight_sectors_is_rebuilt_and_a_run_of_nine_is_refused() {
        let (bytes, entry) = stripe(512 * SECTOR);
        for first in [0, 1, 127, 503] {
            assert!(rebuilds(&bytes, &entry, first..first + 8));
            assert!(!rebuilds(&bytes, &entry, first..first + 9));
        }
    }

    #[test]
    fn an_entry_with_any_wrong_byte_does_not_open() {
        let (_, entry) = stripe(3 * SECTOR);
        for at in 0..entry.bytes.len() {
            let mut bytes = entry.bytes.clone();
            bytes[at] ^= 1;
            assert!(Entry::open(bytes).is_none());
        }
    }
}
