//! A map with a bound on its size, for nodes that are worth keeping for a while.

use std::hash::Hash;

use alloy_primitives::map::HashMap;

/// Entries go into the newer of two generations. When that is full it becomes the older one, whose
/// entries are dropped. So an entry stays for as long as it is inserted again in each generation.
#[derive(Debug)]
pub struct Generations<K, V, const GENERATION_BYTES: usize> {
    newer: HashMap<K, V>,
    older: HashMap<K, V>,
    newer_bytes: usize,
}

impl<K, V, const GENERATION_BYTES: usize> Default for Generations<K, V, GENERATION_BYTES> {
    fn default() -> Self {
        Self { newer: HashMap::default(), older: HashMap::default(), newer_bytes: 0 }
    }
}

impl<K: Eq + Hash, V, const GENERATION_BYTES: usize> Generations<K, V, GENERATION_BYTES> {
    /// Adds or renews an entry that takes `bytes` of memory. Returns whether it is new to the newer generation.
    pub fn insert(&mut self, key: K, value: V, bytes: usize) -> bool {
        if self.newer_bytes >= GENERATION_BYTES {
            self.age();
        }
        let is_new = self.newer.insert(key, value).is_none();
        if is_new {
            self.newer_bytes += bytes;
        }
        is_new
    }

    /// Begins a new generation, and drops the older one.
    pub fn age(&mut self) {
        self.older = std::mem::take(&mut self.newer);
        self.newer_bytes = 0;
    }

    /// Drops an entry. Its bytes count until its generation is full, and so do those of a later one with its key.
    pub fn remove(&mut self, key: &K) {
        self.newer.remove(key);
        self.older.remove(key);
    }

    /// Looks an entry up, which does not renew it.
    pub fn get(&self, key: &K) -> Option<&V> {
        self.newer.get(key).or_else(|| self.older.get(key))
    }

    /// How many entries take memory. One that has been renewed may count twice.
    pub fn entry_count(&self) -> usize {
        self.newer.len() + self.older.len()
    }
}
