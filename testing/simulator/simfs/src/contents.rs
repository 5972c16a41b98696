//! A file's bytes, and what a power cut leaves of them.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rustix::io::Errno;

/// How much of what was not synced outlasts a power cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Survives {
    /// Nothing.
    None,
    /// Any part of it.
    Some,
    /// Everything.
    All,
    /// Every creation, rename and removal, and no write.
    Names,
    /// Of the changes to names and of each file's writes, all but the oldest. This is the order
    /// that a missing sync is least likely to survive.
    AllButOldest,
}

impl Survives {
    /// Whether the change of a name survives that has `older` unsynced ones before it.
    pub(crate) fn keeps_name(self, older: usize, rng: &mut impl Rng) -> bool {
        self == Self::Names || self.keeps_write(older, rng)
    }

    fn keeps_write(self, older: usize, rng: &mut impl Rng) -> bool {
        match self {
            Self::None | Self::Names => false,
            Self::Some => rng.random_ratio(2, 3),
            Self::All => true,
            Self::AllButOldest => older > 0,
        }
    }
}

/// How a sector goes bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SectorHarm {
    /// All its bytes are zero.
    Zeros,
    /// One of its bits is wrong.
    Flip,
    /// Reads of it fail until it is written again.
    Unreadable,
    /// Reads and writes of it fail for good.
    Dead,
}

impl SectorHarm {
    /// Every kind.
    pub const ALL: [Self; 4] = [Self::Zeros, Self::Flip, Self::Unreadable, Self::Dead];
}

/// One file. Copies share their memory until they change.
#[derive(Clone, Debug, Default)]
pub(crate) struct Contents {
    /// The file as the page cache has it, and as the device has it.
    bytes: Arc<Vec<u8>>,
    synced: Synced,
    /// The writes since the last sync, each with its offset.
    unsynced: Vec<(usize, Arc<[u8]>)>,
    /// The bytes that the device cannot read.
    pub unreadable: Range<usize>,
    /// Whether writes of those fail too.
    pub fails_writes: bool,
    /// The bytes that can be read only past the page cache.
    pub uncacheable: Range<usize>,
}

/// A file as the device has it.
#[derive(Clone, Debug)]
enum Synced {
    /// So many of the first bytes in the page cache. A file that only grows thus takes its size in memory once.
    Prefix(usize),
    Apart(Arc<Vec<u8>>),
}

impl Default for Synced {
    fn default() -> Self {
        Self::Prefix(0)
    }
}

/// Whether a read into `buffer` from `offset` on takes any of `bytes`.
pub(crate) fn touches(bytes: &Range<usize>, offset: usize, buffer: &[u8]) -> bool {
    offset.max(bytes.start) < (offset + buffer.len()).min(bytes.end)
}

impl Contents {
    pub(crate) fn durable(bytes: Vec<u8>) -> Self {
        Self { synced: Synced::Prefix(bytes.len()), bytes: Arc::new(bytes), ..Self::default() }
    }

    pub(crate) fn copy_unsynced(&self) -> Self {
        let mut copy = Self { unreadable: self.unreadable.clone(), ..Self::default() };
        copy.write(0, &self.bytes);
        copy
    }

    /// The device's copy, which may then differ from the page cache's in any way.
    fn apart(&mut self) -> &mut Arc<Vec<u8>> {
        if let Synced::Prefix(len) = self.synced {
            self.synced = Synced::Apart(Arc::new(self.bytes[..len].to_vec()));
        }
        let Synced::Apart(synced) = &mut self.synced else { unreachable!("it was just made") };
        synced
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn is_synced(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub(crate) fn read(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        let end = offset + buffer.len();
        if touches(&self.unreadable, offset, buffer) {
            return Err(Errno::IO.into());
        }
        buffer.copy_from_slice(self.bytes.get(offset..end).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    /// The same past the page cache, which first writes back what is dirty.
    pub(crate) fn read_device(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.read(offset, buffer)?;
        let Synced::Apart(synced) = &self.synced else { return Ok(()) };
        buffer.fill(0);
        let unsynced = self.unsynced.iter().map(|(at, bytes)| (*at, &bytes[..]));
        for (at, bytes) in [(0, &synced[..])].into_iter().chain(unsynced) {
            let start = offset.max(at);
            let end = (offset + buffer.len()).min(at + bytes.len());
            if start < end {
                buffer[start - offset..end - offset].copy_from_slice(&bytes[start - at..end - at]);
            }
        }
        Ok(())
    }

    /// Changes the device's copy, and not the page cache's.
    pub(crate) fn write_device(&mut self, offset: usize, bytes: &[u8]) {
        overwrite(Arc::make_mut(self.apart()), offset, bytes);
    }

    pub(crate) fn write(&mut self, offset: usize, bytes: &[u8]) {
        if matches!(self.synced, Synced::Prefix(len) if offset < len) {
            self.apart();
        }
        overwrite(Arc::make_mut(&mut self.bytes), offset, bytes);
        self.unsynced.push((offset, bytes.into()));
    }

    /// Durably writes over bytes that the file has. The device replaces a bad sector that is written whole.
    pub(crate) fn rewrite(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        if touches(&self.unreadable, offset, bytes) {
            if self.fails_writes {
                return Err(Errno::IO.into());
            }
            if offset <= self.unreadable.start {
                self.unreadable.start = self.unreadable.end.min(offset + bytes.len());
            }
        }
        self.write_both(offset, bytes);
        Ok(())
    }

    fn write_both(&mut self, offset: usize, bytes: &[u8]) {
        self.write_device(offset, bytes);
        overwrite(Arc::make_mut(&mut self.bytes), offset, bytes);
    }

    pub(crate) fn harm(&mut self, bytes: Range<usize>, harm: SectorHarm) {
        match harm {
            SectorHarm::Zeros => self.write_both(bytes.start, &vec![0; bytes.len()]),
            SectorHarm::Flip => self.flip_bit(bytes.start.midpoint(bytes.end)),
            SectorHarm::Unreadable | SectorHarm::Dead => {
                self.unreadable = bytes;
                self.fails_writes = harm == SectorHarm::Dead;
            }
        }
    }

    pub(crate) fn flip_bit(&mut self, offset: usize) {
        let flip = |bytes: &mut Arc<Vec<u8>>| {
            if let Some(byte) = Arc::make_mut(bytes).get_mut(offset) {
                *byte ^= 1;
            }
        };
        flip(self.apart());
        flip(&mut self.bytes);
    }

    pub(crate) fn sync(&mut self) {
        for (offset, bytes) in self.unsynced.drain(..) {
            match &mut self.synced {
                Synced::Prefix(len) => *len = self.bytes.len(),
                Synced::Apart(synced) => overwrite(Arc::make_mut(synced), offset, &bytes),
            }
        }
    }

    /// Does what Linux does when a sync fails: it marks the dirty pages clean. They can still be
    /// read while they are cached, but they never reach the device, and the next sync succeeds.
    pub(crate) fn fail_sync(&mut self) {
        self.apart();
        self.unsynced.clear();
    }

    /// Drops the clean pages from the cache. The file keeps its length.
    pub(crate) fn drop_cache(&mut self) {
        let len = self.bytes.len();
        self.bytes = self.apart().clone();
        if self.bytes.len() < len {
            Arc::make_mut(&mut self.bytes).resize(len, 0);
        }
        for (offset, bytes) in &self.unsynced {
            overwrite(Arc::make_mut(&mut self.bytes), *offset, bytes);
        }
    }

    /// Keeps what `survives` of the unsynced writes. Each is kept whole, lost, or torn: cut short,
    /// or with a hole or garbage in it.
    pub(crate) fn cut_power(&mut self, survives: Survives, rng: &mut impl Rng) {
        for (older, (offset, bytes)) in std::mem::take(&mut self.unsynced).into_iter().enumerate() {
            if !survives.keeps_write(older, rng) {
                continue;
            }
            let mut bytes = bytes.to_vec();
            if !survives.keeps_write(older, rng) {
                let start = rng.random_range(0..=bytes.len());
                let torn = start..rng.random_range(start..=bytes.len());
                match rng.random_range(0..3) {
                    0 => bytes.truncate(start),
                    1 => bytes[torn].fill(0),
                    _ => rng.fill(&mut bytes[torn]),
                }
            }
            overwrite(Arc::make_mut(self.apart()), offset, &bytes);
        }
        self.bytes = self.apart().clone();
        self.synced = Synced::Prefix(self.bytes.len());
    }
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}
