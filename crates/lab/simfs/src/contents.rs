//! A file's bytes, and what a power cut leaves of them.

use std::sync::Arc;

use rand::Rng;

/// How much of what was not synced outlasts a power cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Survives {
    /// Nothing.
    None,
    /// Any part of it.
    Some,
    /// Everything.
    All,
}

impl Survives {
    /// Whether one more write, or change of a name, survives.
    pub(crate) fn draw(self, dice: &mut impl Rng) -> bool {
        self == Self::All || (self == Self::Some && dice.random_ratio(2, 3))
    }
}

/// One file. Copies share their memory until they change.
#[derive(Clone, Debug, Default)]
pub(crate) struct Contents {
    bytes: Arc<Vec<u8>>,
    synced: Arc<Vec<u8>>,
    /// The writes since the last sync, each with its offset.
    unsynced: Vec<(usize, Arc<[u8]>)>,
}

impl Contents {
    pub(crate) fn durable(bytes: Vec<u8>) -> Self {
        let bytes = Arc::new(bytes);
        Self { synced: bytes.clone(), bytes, unsynced: Vec::new() }
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn is_synced(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub(crate) fn write(&mut self, offset: usize, bytes: &[u8]) {
        overwrite(Arc::make_mut(&mut self.bytes), offset, bytes);
        self.unsynced.push((offset, bytes.into()));
    }

    pub(crate) fn sync(&mut self) {
        for (offset, bytes) in self.unsynced.drain(..) {
            overwrite(Arc::make_mut(&mut self.synced), offset, &bytes);
        }
    }

    /// Keeps what `survives` of the unsynced writes. Each is kept whole, lost, or torn: cut short,
    /// or with a hole or garbage in it.
    pub(crate) fn cut_power(&mut self, survives: Survives, dice: &mut impl Rng) {
        for (offset, bytes) in std::mem::take(&mut self.unsynced) {
            if !survives.draw(dice) {
                continue;
            }
            let mut bytes = bytes.to_vec();
            if !survives.draw(dice) {
                let start = dice.random_range(0..=bytes.len());
                let torn = start..dice.random_range(start..=bytes.len());
                match dice.random_range(0..3) {
                    0 => bytes.truncate(start),
                    1 => bytes[torn].fill(0),
                    _ => dice.fill(&mut bytes[torn]),
                }
            }
            overwrite(Arc::make_mut(&mut self.synced), offset, &bytes);
        }
        self.bytes = self.synced.clone();
    }
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}
