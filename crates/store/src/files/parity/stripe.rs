//! One stripe of a file, and its parity.
//!
//! A stripe has up to 512 sectors, which are dealt in turn to up to four *columns* of 128. Each column has two sectors
//! of Reed-Solomon parity. So any two sectors of a column can be rebuilt, and in a full stripe any run of eight.

use std::ops::Range;

use reed_solomon_simd::ReedSolomonEncoder;
use twox_hash::XxHash3_64;

use crate::files::{HEADER_BYTES, SECTOR_BYTES};

/// With its checksums, a full stripe's entry then takes 1.7% of the stripe.
const COLUMN_SECTORS: usize = 128;
pub(super) const PARITY_SECTORS: usize = 2;

/// More columns would mend longer runs. But each sync writes the entry of the file's last stripe again.
const MAX_COLUMNS: usize = 4;

/// A sector's checksum only has to point at the bad sector. The reader's own check decides what is sound.
pub(super) const SUM_BYTES: usize = 4;

/// The code works on each so many bytes of a column's sectors by themselves.
pub(super) const LANE_BYTES: usize = 64;

/// So a column is encoded in slices of this width, which take an eighth of the memory.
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
    /// Whether the entry has the layout of [that format](super::format_13).
    pub is_format_13: bool,
}

/// The bits of a heading's last word.
const IS_LAST: usize = 1;
const HAS_TABLES: usize = 2;

/// What an entry says of its stripe.
#[derive(PartialEq, Eq)]
pub(super) struct Parts {
    /// Of each sector.
    pub checksums: Vec<u8>,
    /// [`PARITY_SECTORS`] for each column in turn.
    pub parity: Vec<u8>,
}

impl Heading {
    /// The heading of a file's first stripe, before the stripe has any bytes.
    pub(super) fn first(sector_bytes: usize) -> Self {
        Self { label: [0; _], sector_bytes, stripe: 0, len: 0, is_last: false, is_format_13: false }
    }

    /// The heading that `bytes` start with, if a file could have it.
    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let (label, rest) = bytes.split_first_chunk()?;
        let [sector_bytes, stripe, len, flags] =
            rest.as_chunks().0.first_chunk()?.map(|word| u32::from_le_bytes(word) as usize);
        let heading = Self {
            label: *label,
            sector_bytes,
            stripe: stripe as u64,
            len,
            is_last: flags & IS_LAST > 0,
            is_format_13: flags & HAS_TABLES == 0,
        };
        let is_sector = (2..=SECTOR_BYTES).contains(&sector_bytes) && sector_bytes % 2 == 0;
        (is_sector && (1..=heading.full_stripe_bytes()).contains(&len)).then_some(heading)
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let flags = if self.is_last { HAS_TABLES | IS_LAST } else { HAS_TABLES };
        let words = [self.sector_bytes, self.stripe as usize, self.len, flags];
        [&self.label, words.map(|word| (word as u32).to_le_bytes()).as_flattened()].concat()
    }

    pub(super) fn full_stripe_bytes(&self) -> usize {
        self.sector_bytes * COLUMN_SECTORS * MAX_COLUMNS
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

    pub(super) fn sectors(&self) -> usize {
        self.len.div_ceil(self.sector_bytes)
    }

    pub(super) fn columns(&self) -> usize {
        self.sectors().div_ceil(COLUMN_SECTORS)
    }

    pub(super) fn column(&self, column: usize) -> impl ExactSizeIterator<Item = usize> + use<> {
        (column..self.sectors()).step_by(self.columns())
    }

    /// Where [`Parts::parity`] has this `row` of a column's parity.
    pub(super) fn parity_sector(&self, column: usize, row: usize) -> Range<usize> {
        let start = (column * PARITY_SECTORS + row) * self.sector_bytes;
        start..start + self.sector_bytes
    }

    /// Those of the stripe that has `bytes`.
    pub(super) fn parts(&self, bytes: &[u8]) -> Parts {
        let sectors = Vec::from_iter(bytes.chunks(self.sector_bytes));
        let checksums = Vec::from_iter(sectors.iter().copied().flat_map(checksum));
        let column_bytes = PARITY_SECTORS * self.sector_bytes;
        let mut all_parity = vec![0; self.columns() * column_bytes];
        let mut encoder = ReedSolomonEncoder::new(1, PARITY_SECTORS, 2).expect(SUPPORTED);
        for column in 0..self.columns() {
            let parts = Vec::from_iter(self.column(column).map(|it| self.padded(sectors[it])));
            let parity = &mut all_parity[column * column_bytes..];
            for first in (0..self.sector_bytes).step_by(SLICE_BYTES) {
                let slice = first..self.sector_bytes.min(first + SLICE_BYTES);
                encoder.reset(parts.len(), PARITY_SECTORS, slice.len()).expect(SUPPORTED);
                for part in &parts {
                    encoder.add_original_shard(&part[slice.clone()]).expect(SUPPORTED);
                }
                let encoded = encoder.encode().expect(SUPPORTED);
                for (bytes, row) in
                    encoded.recovery_iter().zip(parity.chunks_mut(self.sector_bytes))
                {
                    row[slice.clone()].copy_from_slice(bytes);
                }
            }
        }
        Parts { checksums, parity: all_parity }
    }

    /// The code takes parts of one size.
    pub(super) fn padded<'a>(&self, sector: &'a [u8]) -> std::borrow::Cow<'a, [u8]> {
        let mut part = std::borrow::Cow::from(sector);
        if sector.len() < self.sector_bytes {
            part.to_mut().resize(self.sector_bytes, 0);
        }
        part
    }
}

pub(super) fn checksum(sector: &[u8]) -> [u8; SUM_BYTES] {
    (XxHash3_64::oneshot(sector) as u32).to_le_bytes()
}
