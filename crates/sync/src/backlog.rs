//! Data on its way from a peer to a checkpoint, and the bound on it.
//!
//! One limit covers replies that are expected, waiting, being checked, being written or not yet
//! flushed. So it bounds both memory and what a crash can cost, and a slow disk simply leaves less
//! room for new requests.

use std::collections::VecDeque;
use std::time::Duration;

use crate::task::Pivot;

/// A checkpoint starts when this share of the limit is written, so that the rest keeps the link
/// busy while it runs.
const CHECKPOINT_SHARE: usize = 4;

/// A write that has been handed out and not yet reported.
#[derive(Debug, Default)]
struct Writing {
    bytes: usize,
    pivot: Option<Pivot>,
}

/// What has been written since the last checkpoint began.
#[derive(Clone, Copy, Debug)]
struct Unflushed {
    bytes: usize,
    since: Duration,
}

/// The share of the limit that requests leave free, up to an amount that covers a late reply from
/// each of dozens of peers.
const SLACK_SHARE: usize = 3;
const MAX_SLACK_BYTES: usize = 12 << 20;

/// Bytes at each stage after their arrival.
#[derive(Debug)]
pub(crate) struct Backlog {
    limit_bytes: usize,
    interval: Duration,
    /// Replies being checked, and healed leaves gathered for a write.
    pub checking_bytes: usize,
    /// The writes under way, oldest first.
    writes: VecDeque<Writing>,
    writing_bytes: usize,
    writes_done: u64,
    unflushed: Option<Unflushed>,
    /// What the checkpoint that is under way covers.
    flushing_bytes: Option<usize>,
}

impl Backlog {
    pub(crate) fn new(limit_bytes: usize, interval: Duration) -> Self {
        Self {
            limit_bytes,
            interval,
            checking_bytes: 0,
            writes: VecDeque::new(),
            writing_bytes: 0,
            writes_done: 0,
            unflushed: None,
            flushing_bytes: None,
        }
    }

    /// Bytes that are verified, or about to be, and not yet durable.
    pub(crate) fn bytes(&self) -> usize {
        let unflushed = self.unflushed.map_or(0, |unflushed| unflushed.bytes);
        self.checking_bytes + self.writing_bytes + unflushed + self.flushing_bytes.unwrap_or(0)
    }

    /// Whether `more` bytes fit.
    pub(crate) fn has_room(&self, more: usize) -> bool {
        self.bytes() + more <= self.limit_bytes
    }

    /// Whether replies of `more` bytes may be asked for. Some room is left over for those that
    /// come late or larger than expected: a crash loses them too.
    pub(crate) fn may_ask_for(&self, more: usize) -> bool {
        self.has_room(more + (self.limit_bytes / SLACK_SHARE).min(MAX_SLACK_BYTES))
    }

    /// Whether it has more than a checkpoint that is being written and one that is gathering.
    /// If not, it is requests on their way that fill the limit, and no fault of the disk.
    pub(crate) fn is_behind(&self) -> bool {
        self.bytes() > self.limit_bytes / CHECKPOINT_SHARE * 2
    }

    /// The number that the next write will have, counting from one.
    pub(crate) fn next_write(&self) -> u64 {
        self.writes_done + self.writes.len() as u64 + 1
    }

    pub(crate) fn is_written(&self, write: u64) -> bool {
        write <= self.writes_done
    }

    pub(crate) fn is_writing(&self) -> bool {
        !self.writes.is_empty()
    }

    pub(crate) fn begin_write(&mut self, bytes: usize, pivot: Option<Pivot>) {
        self.writes.push_back(Writing { bytes, pivot });
        self.writing_bytes += bytes;
    }

    /// Ends the oldest write, and returns its number and pivot.
    pub(crate) fn end_write(&mut self, durable: bool, now: Duration) -> (u64, Option<Pivot>) {
        let Writing { bytes, pivot } = self.writes.pop_front().unwrap_or_default();
        self.writing_bytes -= bytes;
        self.writes_done += 1;
        if durable {
            // A durable write comes after a checkpoint of all before it.
            self.unflushed = None;
        } else {
            self.unflushed.get_or_insert(Unflushed { bytes: 0, since: now }).bytes += bytes;
        }
        (self.writes_done, pivot)
    }

    /// Begins a checkpoint if one is due. Half the interval is left for queues and the flush
    /// itself. It is `pressed` when replies are waiting for the room that a checkpoint makes.
    pub(crate) fn begin_checkpoint(&mut self, now: Duration, pressed: bool) -> bool {
        let Some(Unflushed { bytes, since }) = self.unflushed else { return false };
        let due = bytes >= self.limit_bytes / CHECKPOINT_SHARE
            || now >= since + self.interval / 2
            || (pressed && self.writes.is_empty());
        if !due || self.flushing_bytes.is_some() {
            return false;
        }
        self.unflushed = None;
        self.flushing_bytes = Some(bytes);
        true
    }

    pub(crate) fn end_checkpoint(&mut self) {
        self.flushing_bytes = None;
    }
}
