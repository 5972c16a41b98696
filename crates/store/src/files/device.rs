//! Reading what the device has, and not what the page cache remembers of it.
//!
//! The cache may have the only sound copy of a sector that has gone bad. So nothing here drops it, and
//! [`restore`] writes it back.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rustix::io::Errno;
use tracing::warn;

use super::folder::Name;
use super::frozen::read_only;
use super::parity::Parity;
use super::system::{File, SECTOR_BYTES};

/// [`restore`] compares this much at a time.
const COMPARED_BYTES: u64 = 1 << 20;

/// A file whose reads bypass the page cache, unless its file system cannot do that.
pub(crate) struct OnDevice {
    file: Arc<dyn File>,
    /// What has been [loaded](Self::load), by ascending offset.
    loaded: Vec<(u64, Vec<u8>)>,
}

impl OnDevice {
    pub(crate) fn of(file: &Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Self::new(file.clone()))
    }

    pub(super) fn new(file: Arc<dyn File>) -> Self {
        Self { file, loaded: Vec::new() }
    }

    /// Reads `bytes` in one call, for the many small reads that are to come. They must follow those of the last
    /// call. If that fails, each of those reads asks the device itself.
    pub(super) fn load(&mut self, bytes: Range<u64>) {
        let mut buffer = vec![0; (bytes.end - bytes.start) as usize];
        if self.read_at(&mut buffer, bytes.start).is_ok() {
            self.loaded.push((bytes.start, buffer));
        }
    }

    fn loaded(&self, offset: u64, len: usize) -> Option<&[u8]> {
        let earlier = self.loaded.partition_point(|(start, _)| *start <= offset);
        let (start, bytes) = self.loaded[..earlier].last()?;
        bytes.get((offset - start) as usize..)?.get(..len)
    }
}

impl File for OnDevice {
    fn parity(&self) -> Option<&Parity> {
        self.file.parity()
    }

    fn rewrite(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.rewrite(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn links(&self) -> io::Result<u64> {
        self.file.links()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if let Some(bytes) = self.loaded(offset, buffer.len()) {
            buffer.copy_from_slice(bytes);
            return Ok(());
        }
        match self.file.read_uncached(buffer, offset) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                self.file.read_at(buffer, offset)
            }
            read => read,
        }
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        read_only()
    }

    fn allocate(&self, _: u64) -> io::Result<()> {
        read_only()
    }

    fn sync(&self) -> io::Result<()> {
        read_only()
    }
}

/// Writes back whatever the device has lost of these `bytes`, which the caller has found sound in the cache.
///
/// That is done in place. So it needs no room and no change of the index, it lets the device replace the sector,
/// and it mends a backup that shares the file too. A failure is only logged, since reads still get the sound bytes.
pub(crate) fn restore(name: Name, file: &dyn File, bytes: Range<u64>) {
    match rewrite_differences(file, bytes) {
        Ok(0) => {}
        Ok(count) => warn!(
            "the store's file `{name}` was damaged on the disk; {count} bytes have been written again from memory, and nothing is lost"
        ),
        Err(error) => warn!(
            "the store's file `{name}` is damaged on the disk, and cannot be written again from memory: {error}. Back the node up to another disk now"
        ),
    }
}

/// Returns how many bytes it has written.
fn rewrite_differences(file: &dyn File, bytes: Range<u64>) -> io::Result<usize> {
    let mut count = 0;
    for window in split(bytes, COMPARED_BYTES) {
        if only_in_cache(file, &window)?.is_none() {
            continue;
        }
        for sector in split(window, SECTOR_BYTES as u64) {
            let Some(sound) = only_in_cache(file, &sector)? else { continue };
            file.rewrite(&sound, sector.start)?;
            if only_in_cache(file, &sector)?.is_some() {
                return Err(io::Error::other("the device does not keep what is written there"));
            }
            count += sound.len();
        }
    }
    Ok(count)
}

/// The cache's copy of `bytes`, unless the device has the same.
fn only_in_cache(file: &dyn File, bytes: &Range<u64>) -> io::Result<Option<Vec<u8>>> {
    let mut cached = vec![0; (bytes.end - bytes.start) as usize];
    let mut stored = cached.clone();
    file.read_at(&mut cached, bytes.start)?;
    match file.read_uncached(&mut stored, bytes.start) {
        Ok(()) if stored == cached => Ok(None),
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(None),
        Err(error) if Errno::from_io_error(&error) != Some(Errno::IO) => Err(error),
        _ => Ok(Some(cached)),
    }
}

/// Cuts `bytes` at the multiples of `unit`.
fn split(bytes: Range<u64>, unit: u64) -> impl Iterator<Item = Range<u64>> {
    let units = bytes.start / unit..bytes.end.div_ceil(unit);
    units.map(move |at| bytes.start.max(at * unit)..bytes.end.min((at + 1) * unit))
}
