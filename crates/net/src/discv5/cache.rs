//! A table that strangers may fill as fast as they like: its size is bounded, every entry expires,
//! and no step looks through it.
//!
//! It has two halves. Entries go into the young one, which takes the place of the old when it is
//! full or a lifetime has passed. So an entry stays for its lifetime, or until half a table of newer ones has come.

use std::collections::HashMap;
use std::time::Duration;

use super::protocol::Remote;

pub(super) struct Cache<V> {
    /// Each value with the time at which it was inserted.
    young: HashMap<Remote, (V, Duration)>,
    old: HashMap<Remote, (V, Duration)>,
    young_since: Duration,
    max_entries: usize,
    lifetime: Duration,
}

impl<V> Cache<V> {
    pub(super) fn new(max_entries: usize, lifetime: Duration) -> Self {
        let (young, old) = Default::default();
        Self { young, old, young_since: Duration::ZERO, max_entries, lifetime }
    }

    pub(super) fn insert(&mut self, now: Duration, remote: Remote, value: V) {
        if self.young.len() >= self.max_entries / 2 {
            self.turn(now);
        }
        self.old.remove(&remote);
        self.young.insert(remote, (value, now));
    }

    pub(super) fn get(&mut self, now: Duration, remote: &Remote) -> Option<&mut V> {
        let (value, since) = self.young.get_mut(remote).or_else(|| self.old.get_mut(remote))?;
        (now < *since + self.lifetime).then_some(value)
    }

    pub(super) fn remove(&mut self, now: Duration, remote: &Remote) -> Option<V> {
        let (value, since) = self.young.remove(remote).or_else(|| self.old.remove(remote))?;
        (now < since + self.lifetime).then_some(value)
    }

    /// Gives back the memory of entries that have expired.
    pub(super) fn expire(&mut self, now: Duration) {
        if now >= self.young_since + self.lifetime {
            self.turn(now);
        }
    }

    pub(super) fn clear(&mut self) {
        self.young.clear();
        self.old.clear();
    }

    pub(super) fn len(&self) -> usize {
        self.young.len() + self.old.len()
    }

    fn turn(&mut self, now: Duration) {
        self.old = std::mem::take(&mut self.young);
        self.young_since = now;
    }
}
