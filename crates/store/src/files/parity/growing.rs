//! The entries of a stripe that grows. Each sync needs one, and should cost only the bytes that are new.
//!
//! The code transforms each two rows of a column by themselves, adds the results up, and transforms the sum. So the sum
//! over the rows that are complete can be kept, until the stripe gets another column. The parts are those of
//! [`Heading::parts`], bit for bit.

use reed_solomon_simd::engine::{DefaultEngine, Engine, ShardsRefMut, utils::xor};

use super::stripe::{Heading, LANE_BYTES, PARITY_SECTORS, Parts, checksum};

/// What is kept of the start of one stripe.
#[derive(Clone, Default)]
pub(super) struct Growing {
    columns: usize,
    /// The size of that start.
    len: usize,
    /// Of its sectors.
    checksums: Vec<u8>,
    /// [`PARITY_SECTORS`] for each column.
    sums: Vec<[u8; LANE_BYTES]>,
}

impl Growing {
    /// The parts of the stripe that has `bytes`. They must begin with those of the last call.
    pub(super) fn parts(&mut self, heading: &Heading, bytes: &[u8]) -> Parts {
        let sector_bytes = heading.sector_bytes;
        // A lone sector has another code.
        if bytes.len() <= sector_bytes || !sector_bytes.is_multiple_of(LANE_BYTES) {
            return heading.parts(bytes);
        }
        let lanes = sector_bytes / LANE_BYTES;
        let columns = heading.columns();
        if self.columns != columns {
            let sums = vec![[0; LANE_BYTES]; columns * PARITY_SECTORS * lanes];
            *self = Self { columns, sums, ..Self::default() };
        }
        let engine = DefaultEngine::new();
        for rows in bytes[self.len..].chunks_exact(columns * PARITY_SECTORS * sector_bytes) {
            self.add(&engine, rows, sector_bytes);
        }
        let mut whole = self.clone();
        whole.add(&engine, &bytes[self.len..], sector_bytes);
        for sum in whole.sums.chunks_mut(PARITY_SECTORS * lanes) {
            let mut sum = ShardsRefMut::new(PARITY_SECTORS, lanes, sum);
            engine.fft(&mut sum, 0, PARITY_SECTORS, PARITY_SECTORS, 0);
        }
        Parts { checksums: whole.checksums, parity: whole.sums.into_flattened() }
    }

    /// Takes the next [`PARITY_SECTORS`] `rows` of all columns. What they lack counts as zeros.
    fn add(&mut self, engine: &DefaultEngine, rows: &[u8], sector_bytes: usize) {
        let lanes = sector_bytes / LANE_BYTES;
        let end_row = self.len / sector_bytes / self.columns + PARITY_SECTORS;
        let mut part = vec![[0; LANE_BYTES]; PARITY_SECTORS * lanes];
        for (column, sum) in self.sums.chunks_mut(part.len()).enumerate() {
            part.fill([0; LANE_BYTES]);
            let sectors = rows.chunks(sector_bytes).skip(column).step_by(self.columns);
            for (sector, row) in sectors.zip(part.as_flattened_mut().chunks_mut(sector_bytes)) {
                row[..sector.len()].copy_from_slice(sector);
            }
            let mut shards = ShardsRefMut::new(PARITY_SECTORS, lanes, &mut part);
            engine.ifft(&mut shards, 0, PARITY_SECTORS, PARITY_SECTORS, end_row);
            xor(sum, &part);
        }
        self.checksums.extend(rows.chunks(sector_bytes).flat_map(checksum));
        self.len += rows.len();
    }
}

#[cfg(test)]
mod tests {
    use twox_hash::XxHash3_64;

    use super::super::encoder::Encoder;
    use super::*;

    #[test]
    fn the_entry_of_a_growing_stripe_is_the_one_that_its_bytes_give_at_once() {
        for (sector_bytes, step) in [(64, 1), (64, 32), (48, 211), (512, 1_531), (4096, 45_055)] {
            let first = Heading::first(sector_bytes);
            let stripe_bytes = first.full_stripe_bytes();
            let len = if step == 1 { 130 * sector_bytes } else { stripe_bytes * 9 / 4 };
            let file =
                Vec::from_iter((0..len).map(|at| XxHash3_64::oneshot(&at.to_le_bytes()) as u8));
            let mut encoder = Encoder::new(sector_bytes);
            let mut end = 0;
            for bytes in file.chunks(step) {
                encoder.push(bytes);
                end += bytes.len();
                let entry = encoder.open_entry(false);
                let heading = Heading::decode(&entry).unwrap();
                let mut expected = Vec::new();
                let parts = heading.parts(&file[heading.bytes().start as usize..end]);
                heading.put_entry(&parts, &mut expected);
                assert!(entry == expected, "sectors of {sector_bytes} bytes, up to {end}");
            }
        }
    }
}
