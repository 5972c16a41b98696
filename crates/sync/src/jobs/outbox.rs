//! The writes that the store has yet to be given.
//!
//! Replies that come faster than they are handled are gathered into one write. The store makes
//! one commit for them, and writes the pages where they meet only once. A reply that finds the node
//! idle waits for nothing, unless replies come in a flood.

use std::time::Duration;

use larkspur_store::Packed;

use super::{Backlog, Change, Write};
use crate::clock::TICK;
use crate::task::Pivot;

/// A write gathers at most one part in this many of the checkpoint limit, so that several are on
/// their way at once, and at most this much, beyond which nothing is gained.
const WRITES_IN_LIMIT: usize = 12;
const MAX_BYTES: usize = 16 << 20;

/// The same for the limit on memory. With the least of that, a write is still large enough to bypass the page cache.
const WRITES_IN_MEMORY: usize = 4;

/// From this rate on, replies are gathered even for an idle store. Written one by one they would go through
/// the page cache, and that alone would keep the writer busy.
const FLOOD_BYTES_PER_SECOND: f64 = 200e6;

/// The same once blocks are applied to the download. A heal will then read few pages, so the cache is not worth its
/// cost even where the writer could bear it. At this rate a tick gathers enough to bypass it.
const ROLLED_FLOOD_BYTES_PER_SECOND: f64 = 64e6;

/// Writes in order. The backlog counts each from the moment that it is here.
#[derive(Debug, Default)]
pub(crate) struct Outbox {
    ready: Vec<Write>,
    /// The write after those, which more replies may join.
    open: Option<OpenWrite>,
    /// When the recent replies would have ended at the rate of a flood. It is at most a tick ahead.
    flood_ends: Duration,
    has_rolled_forward: bool,
}

#[derive(Debug)]
struct OpenWrite {
    pivot: Pivot,
    proven: Vec<Packed>,
    bytes: usize,
    since: Duration,
}

impl Outbox {
    /// The number of the write that will have the next reply, if that was verified against `pivot`.
    pub(crate) fn write_for(&self, pivot: Pivot, backlog: &Backlog) -> u64 {
        let joins = self.open.as_ref().is_some_and(|open| open.pivot == pivot);
        backlog.next_write() - u64::from(joins)
    }

    /// Adds ranges or code that were verified against `pivot`.
    pub(crate) fn push_proven(
        &mut self,
        proven: Packed,
        pivot: Pivot,
        backlog: &mut Backlog,
        now: Duration,
    ) {
        if self.write_for(pivot, backlog) == backlog.next_write() {
            self.close();
            backlog.begin_write(0, Some(pivot), now);
        }
        let empty = OpenWrite { pivot, proven: Vec::new(), bytes: 0, since: now };
        let open = self.open.get_or_insert(empty);
        let bytes = proven.bytes();
        backlog.add_to_last_write(bytes);
        let rate = if self.has_rolled_forward {
            ROLLED_FLOOD_BYTES_PER_SECOND
        } else {
            FLOOD_BYTES_PER_SECOND
        };
        let at_flood_rate = Duration::from_secs_f64(bytes as f64 / rate);
        self.flood_ends = (self.flood_ends.max(now) + at_flood_rate).min(now + TICK);
        open.bytes += bytes;
        open.proven.push(proven);
        let most_bytes = MAX_BYTES
            .min(backlog.limit_bytes() / WRITES_IN_LIMIT)
            .min(backlog.memory_bytes() / WRITES_IN_MEMORY);
        if open.bytes >= most_bytes {
            self.close();
        }
    }

    /// Adds a write that nothing can join.
    pub(crate) fn push(&mut self, change: Change) {
        self.has_rolled_forward |= matches!(change, Change::RollForward(..));
        self.close();
        self.ready.push(Write::of(change));
    }

    /// The writes to hand out now. The open one stays while the store has another to do, and for a
    /// tick if replies that could join it are `verifying`, or sure to come.
    pub(crate) fn take(&mut self, backlog: &Backlog, verifying: bool, now: Duration) -> Vec<Write> {
        if let Some(open) = &self.open {
            let is_next = backlog.is_written(backlog.next_write() - 2);
            let more_come = verifying || self.flood_ends > now + TICK / 2;
            if is_next && (!more_come || now >= open.since + TICK) {
                self.close();
            }
        }
        std::mem::take(&mut self.ready)
    }

    fn close(&mut self) {
        if let Some(open) = self.open.take() {
            self.ready.push(Write::of(Change::Proven(open.proven, open.pivot.number)));
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_trie::Proven;

    use super::*;

    const START: Duration = Duration::ZERO;

    struct Setup(Outbox, Backlog);

    impl Setup {
        /// A write is full at 1,000 bytes.
        fn new() -> Self {
            Self(Outbox::default(), Backlog::new(1000 * WRITES_IN_LIMIT, Duration::from_secs(2)))
        }

        /// Returns the number of the write that it went into.
        fn add(&mut self, bytes: usize, number: u64) -> u64 {
            let pivot = Pivot { number, ..Pivot::default() };
            let write = self.0.write_for(pivot, &self.1);
            let proven = Proven::from_codes(vec![vec![0; bytes].into()]);
            self.0.push_proven(
                Packed::new(&proven, &Default::default()),
                pivot,
                &mut self.1,
                START,
            );
            write
        }

        /// How many replies each write has.
        fn take(&mut self, verifying: bool, now: Duration) -> Vec<usize> {
            let replies = |Write { change, .. }| {
                if let Change::Proven(all, _) = change { all.len() } else { 0 }
            };
            self.0.take(&self.1, verifying, now).into_iter().map(replies).collect()
        }
    }

    #[test]
    fn replies_wait_only_for_a_busy_store_or_briefly_for_others_that_are_being_verified() {
        let mut setup = Setup::new();
        setup.add(10, 1);
        assert_eq!(setup.take(false, START), [1]);
        assert_eq!([setup.add(10, 1), setup.add(10, 1)], [2, 2]);
        assert!(setup.take(false, TICK).is_empty());
        assert_eq!(setup.1.usage().bytes(), 30);
        setup.1.end_write(false);
        assert!(setup.take(true, START).is_empty());
        assert_eq!(setup.take(true, TICK), [2]);
    }

    #[test]
    fn in_a_flood_replies_wait_for_the_next_even_if_all_else_is_idle() {
        let mut setup = Setup::new();
        setup.add(12 << 20, 1);
        assert_eq!(setup.take(false, START), [1]);
        setup.1.end_write(false);
        setup.add(10, 1);
        assert!(setup.take(false, START).is_empty());
        assert_eq!(setup.take(false, TICK / 2), [1]);
    }

    #[test]
    fn a_write_ends_when_it_is_full_or_the_pivot_differs_or_another_kind_follows() {
        let mut setup = Setup::new();
        let writes = [(600, 1), (600, 1), (1, 1), (1, 2), (1, 2)];
        assert_eq!(writes.map(|(bytes, pivot)| setup.add(bytes, pivot)), [1, 1, 2, 3, 3]);
        setup.1.begin_write(0, None, START);
        setup.0.push(Change::Healed(Vec::new(), 2));
        assert_eq!(setup.add(1, 2), 5);
        assert_eq!(setup.take(false, START), [2, 1, 2, 0]);
    }
}
