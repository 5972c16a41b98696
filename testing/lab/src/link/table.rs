//! All that changes about the links of a machine: their timetables, counts and cuts.
//!
//! It is in shared memory, so a link is one link however many processes relay over it. The nodes'
//! links come first, by their places, and then the sites'.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use tokio::sync::watch;

use super::Layout;
use crate::shared::SharedWords;

/// How often a process looks whether a cut has ended. The lab's faults are no more exact.
const CUT_POLL: Duration = Duration::from_millis(10);

/// The words of one link.
#[derive(Clone, Copy)]
pub(super) enum Word {
    /// When each direction is next free, in nanoseconds of the monotonic clock.
    UpFreeFrom,
    DownFreeFrom,
    BytesIn,
    BytesOut,
    IsCut,
    IsPartitioned,
    /// The packets to or from it that `loss` has taken, and those that it has let pass.
    LostPackets,
    SparedPackets,
}

/// A row is a cache line, so that work on one link does not slow another's.
const ROW_WORDS: usize = 8;
/// The first row counts the changes to cuts and partitions, and the relays that are listening.
const CHANGES: usize = 0;
const RELAYS_READY: usize = 1;

/// After the links' rows, each node has one bit for each node: who is on its side of a partition.
pub(super) struct Table {
    words: SharedWords,
    links: usize,
    side_words: usize,
    /// The count of changes that this process has noticed.
    noticed: watch::Sender<u64>,
}

impl Table {
    /// A new table, or else the one that another process has at `path`.
    pub(super) fn open(layout: &Layout, path: Option<&Path>) -> io::Result<Self> {
        let nodes = layout.shapes.len();
        let (links, side_words) = (nodes + layout.sites.len(), nodes.div_ceil(64));
        let words = match path {
            Some(path) => SharedWords::open(path)?,
            None => SharedWords::new((1 + links) * ROW_WORDS + nodes * side_words)?,
        };
        Ok(Self { words, links, side_words, noticed: watch::Sender::new(0) })
    }

    pub(super) fn path(&self) -> PathBuf {
        self.words.path()
    }

    pub(super) fn word(&self, link: usize, word: Word) -> &AtomicU64 {
        &self.words[(1 + link) * ROW_WORDS + word as usize]
    }

    pub(super) fn get(&self, link: usize, word: Word) -> u64 {
        self.word(link, word).load(Acquire)
    }

    pub(super) fn relays_ready(&self) -> &AtomicU64 {
        &self.words[RELAYS_READY]
    }

    /// Turns a cut or a partition on or off.
    pub(super) fn switch(&self, node: usize, word: Word, on: bool) {
        self.word(node, word).store(on.into(), Release);
        self.words[CHANGES].fetch_add(1, Release);
    }

    /// Says whom `node` reaches while it is partitioned.
    pub(super) fn set_side(&self, node: usize, side: &[usize]) {
        let bits = self.side(node);
        bits.iter().for_each(|word| word.store(0, Relaxed));
        for other in side {
            bits[other / 64].fetch_or(1 << (other % 64), Relaxed);
        }
    }

    fn side(&self, node: usize) -> &[AtomicU64] {
        &self.words[(1 + self.links) * ROW_WORDS + node * self.side_words..][..self.side_words]
    }

    /// Whether a fault on `node` keeps it from `other`, which is none for an outsider.
    pub(super) fn keeps_apart(&self, node: usize, other: Option<usize>) -> bool {
        let is_on_side =
            |other: usize| self.side(node)[other / 64].load(Relaxed) >> (other % 64) & 1 == 1;
        self.get(node, Word::IsCut) != 0
            || (self.get(node, Word::IsPartitioned) != 0 && !other.is_some_and(is_on_side))
    }

    /// Waits until the cuts and partitions are such that `holds`.
    pub(super) async fn wait_until(&self, holds: impl Fn() -> bool) {
        // The sender lives in `self`, so the wait cannot fail.
        let _ = self.noticed.subscribe().wait_for(|_| holds()).await;
    }

    /// Wakes this process's waiters whenever a cut or a partition has changed.
    pub(super) async fn notice_changes(self: Arc<Self>) {
        loop {
            tokio::time::sleep(CUT_POLL).await;
            let changes = self.words[CHANGES].load(Acquire);
            self.noticed.send_if_modified(|noticed| std::mem::replace(noticed, changes) != changes);
        }
    }
}
