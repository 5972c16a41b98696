//! The bytes of a volume: an image that many volumes share, under the sectors that this one has written.
//!
//! So a node gets a store of its own without a copy being made. The node cannot tell, as whatever this machine
//! caches of the two files lies behind the volume's budget.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use rustix::fs::{FallocateFlags, fallocate};

pub(super) const SECTOR_BYTES: u64 = 512;

/// Offsets and lengths are whole sectors, as a block device's are.
pub(super) struct Image {
    shared: File,
    /// It is sparse, and has each sector at its own offset.
    own: File,
    /// A bit for each sector.
    is_own: Vec<AtomicU64>,
}

impl Image {
    /// An image that reads as `shared` does, and keeps what is written in `own`.
    pub(super) fn new(shared: &Path, own: File) -> io::Result<Self> {
        let shared = File::open(shared)?;
        let bytes = shared.metadata()?.len();
        own.set_len(bytes)?;
        let is_own = (0..bytes.div_ceil(64 * SECTOR_BYTES)).map(|_| AtomicU64::new(0)).collect();
        Ok(Self { shared, own, is_own })
    }

    pub(super) fn bytes(&self) -> u64 {
        self.is_own.len() as u64 * 64 * SECTOR_BYTES
    }

    fn is_own(&self, offset: u64) -> bool {
        let sector = offset / SECTOR_BYTES;
        let word = self.is_own.get((sector / 64) as usize);
        word.is_some_and(|word| word.load(Acquire) >> (sector % 64) & 1 == 1)
    }

    fn take_over(&self, offset: u64, len: u64) {
        for sector in offset / SECTOR_BYTES..(offset + len) / SECTOR_BYTES {
            self.is_own[(sector / 64) as usize].fetch_or(1 << (sector % 64), Release);
        }
    }

    pub(super) fn read(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let is_own = self.is_own(offset);
            let mut starts = (0..buffer.len()).step_by(SECTOR_BYTES as usize);
            let len = starts.find(|at| self.is_own(offset + *at as u64) != is_own);
            let run;
            (run, buffer) = buffer.split_at_mut(len.unwrap_or(buffer.len()));
            if is_own { &self.own } else { &self.shared }.read_exact_at(run, offset)?;
            offset += run.len() as u64;
        }
        Ok(())
    }

    pub(super) fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.own.write_all_at(bytes, offset)?;
        self.take_over(offset, bytes.len() as u64);
        Ok(())
    }

    /// Makes sectors read as zeros, and gives their room back.
    pub(super) fn discard(&self, offset: u64, len: u64) -> io::Result<()> {
        fallocate(&self.own, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len)?;
        self.take_over(offset, len);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_reads_its_own_writes_and_discards_and_leaves_the_shared_file_as_it_was() {
        let shared = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&shared, [7; 128 * 512]).unwrap();
        let image = Image::new(shared.path(), tempfile::tempfile().unwrap()).unwrap();
        image.write(62 * 512, &[1; 3 * 512]).unwrap();
        image.discard(64 * 512, 2 * 512).unwrap();
        let mut read = [9; 6 * 512];
        image.read(61 * 512, &mut read).unwrap();
        assert_eq!(read, [7, 1, 1, 0, 0, 7].map(|byte| [byte; 512]).as_flattened());
        assert_eq!(std::fs::read(&shared).unwrap(), [7; 128 * 512]);
    }
}
