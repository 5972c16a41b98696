//! A disk in memory that keeps no more of the store's [`Disk`] contract than it must.
//!
//! It remembers its contents after every batch since the last checkpoint, so a crash can leave any
//! of them. It can also be full, rot, and die at a chosen write.

use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use larkspur_store::{Batch, Column, Disk, Error, Iter, Op, Result, Snapshot};
use larkspur_trie::Branch;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use rpds::RedBlackTreeMapSync;

/// A record that has rotted has no value, and fails whoever reads it.
type Records = RedBlackTreeMapSync<Vec<u8>, Option<Vec<u8>>>;

/// All of a disk's contents at one moment. Copies share their memory.
#[derive(Clone, Default)]
pub(crate) struct Image([Records; Column::ALL.len()]);

/// See the module.
pub(crate) struct Memory(Mutex<Platter>);

struct Platter {
    /// The contents as of the last checkpoint, and after each batch since.
    images: Vec<Image>,
    full: bool,
    /// Batches and checkpoints so far, and the one at which it dies.
    writes: u64,
    dies_at: u64,
}

impl Image {
    fn apply(&mut self, op: Op) {
        match op {
            Op::Put(column, key, value) => self.0[column as usize].insert_mut(key, Some(value)),
            Op::Patch(key, patch) => {
                let branches = &mut self.0[Column::Branches as usize];
                let old = branches.get(&key).expect("only a branch that is there is patched");
                let patched = |old: &[u8]| Branch::overlay([old, &patch].into_iter()).ok();
                let new = old.as_deref().and_then(patched);
                branches.insert_mut(key, new);
            }
            Op::Delete(column, key) => {
                self.0[column as usize].remove_mut(&key);
            }
            Op::DeleteRange(column, from, to) => {
                for (key, _) in self.0[column as usize].clone().range(from..to) {
                    self.0[column as usize].remove_mut(key);
                }
            }
        }
    }

    pub(crate) fn has_rotted(&self) -> bool {
        self.0.iter().flat_map(Records::values).any(Option::is_none)
    }

    /// Ruins one record of one column.
    pub(crate) fn rot(&mut self, dice: &mut impl Rng) {
        let Some(records) = self.0.iter_mut().filter(|it| !it.is_empty()).choose(dice) else {
            return;
        };
        if let Some(key) = records.keys().choose(dice).cloned() {
            records.insert_mut(key, None);
        }
    }
}

impl Memory {
    pub(crate) fn new(image: Image) -> Arc<Self> {
        let platter = Platter { images: vec![image], full: false, writes: 0, dies_at: u64::MAX };
        Arc::new(Self(Mutex::new(platter)))
    }

    /// All that a crash may leave now, from the least to the most.
    pub(crate) fn survivors(&self) -> Vec<Image> {
        self.0.lock().images.clone()
    }

    /// Replaces its contents.
    pub(crate) fn reset(&self, image: Image) {
        self.0.lock().images = vec![image];
    }

    /// Whether a crash can lose nothing.
    pub(crate) fn is_durable(&self) -> bool {
        self.0.lock().images.len() == 1
    }

    pub(crate) fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// How many batches and checkpoints it has been given.
    pub(crate) fn writes(&self) -> u64 {
        self.0.lock().writes
    }

    /// Lets `writes` more succeed. The next fails halfway, and may or may not have taken effect.
    pub(crate) fn die_after(&self, writes: u64) {
        let mut platter = self.0.lock();
        platter.dies_at = platter.writes.saturating_add(writes).saturating_add(1);
    }

    pub(crate) fn is_dead(&self) -> bool {
        self.0.lock().is_dead()
    }

    fn apply(&self, batch: Batch, durably: bool) -> Result<()> {
        let mut platter = self.0.lock();
        platter.admit()?;
        if !batch.is_empty() {
            let mut image = platter.now().clone();
            batch.into_iter().for_each(|op| image.apply(op));
            platter.images.push(image);
        }
        platter.writes += 1;
        platter.admit()?;
        if durably {
            let lost = platter.images.len() - 1;
            platter.images.drain(..lost);
        }
        Ok(())
    }
}

impl Platter {
    fn now(&self) -> &Image {
        self.images.last().expect("there is always one")
    }

    fn is_dead(&self) -> bool {
        self.writes >= self.dies_at
    }

    fn admit(&self) -> Result<()> {
        match (self.is_dead(), self.full) {
            (true, _) => Err(Error::Io("the power is off".into())),
            (_, true) => Err(Error::Full),
            _ => Ok(()),
        }
    }
}

impl Disk for Memory {
    fn write(&self, batch: Batch) -> Result<()> {
        self.apply(batch, false)
    }

    fn write_durably(&self, batch: Batch) -> Result<()> {
        self.0.lock().admit()?;
        assert!(self.is_durable(), "a durable batch follows one that awaits its checkpoint");
        self.apply(batch, true)
    }

    fn checkpoint(&self) -> Result<()> {
        self.apply(Batch::new(), true)
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        Arc::new(self.0.lock().now().clone())
    }

    fn clone_to(&self, _: &Path) -> Result<()> {
        Err(Error::Io("a disk in memory has no files to share".into()))
    }

    fn size(&self, column: Column) -> u64 {
        let platter = self.0.lock();
        platter.now().0[column as usize].values().flatten().map(|value| value.len() as u64).sum()
    }
}

fn checked(value: &Option<Vec<u8>>) -> Result<&[u8]> {
    value.as_deref().ok_or_else(|| Error::Damaged("a checksum is wrong".into()))
}

impl Snapshot for Image {
    fn get(&self, column: Column, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.0[column as usize].get(key).map(|value| Ok(checked(value)?.to_vec())).transpose()
    }

    fn iter(&self, column: Column) -> Box<dyn Iter + '_> {
        Box::new(Place { records: &self.0[column as usize], item: None })
    }
}

struct Place<'a> {
    records: &'a Records,
    item: Option<(&'a [u8], &'a [u8])>,
}

impl Place<'_> {
    fn go(&mut self, from: Bound<&[u8]>) -> Result<()> {
        self.item = None;
        if let Some((key, value)) = self.records.range::<[u8], _>((from, Bound::Unbounded)).next() {
            self.item = Some((key, checked(value)?));
        }
        Ok(())
    }
}

impl Iter for Place<'_> {
    fn seek(&mut self, key: &[u8]) -> Result<()> {
        self.go(Bound::Included(key))
    }

    fn next(&mut self) -> Result<()> {
        let (key, _) = self.item.expect("the store steps only from an item");
        self.go(Bound::Excluded(key))
    }

    fn item(&self) -> Option<(&[u8], &[u8])> {
        self.item
    }
}
