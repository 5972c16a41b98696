//! Data on its way from a peer to a checkpoint, and the bound on it.
//!
//! One limit covers replies that are expected, being verified, being written, or written and not
//! yet durable. So it bounds what a crash can cost, and a slow disk simply leaves less room for new requests.
//! What is written takes no memory, so a small machine has a second limit on the rest.
//!
//! Time is counted from when a reply was verified. No more are verified while the writer is a quarter
//! of the interval behind, and the checkpoint begins after half of it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::task::Pivot;

/// A checkpoint starts when one part in this many of the limit is written, so that the rest keeps
/// the link busy while it runs.
const CHECKPOINT_DIVISOR: usize = 4;

/// Requests leave one part in this many of the limit free, for replies that come late or larger
/// than expected: a crash loses those too. The cap covers one from each of dozens of peers.
const SLACK_DIVISOR: usize = 3;
const MAX_SLACK_BYTES: usize = 12 << 20;

/// Nothing is asked for while this much waits to be verified or written, however large the limit is.
/// It keeps every thread busy. More would only delay the code that accounts wait for, and each account
/// that is written meanwhile becomes a debt, which slows the writer further.
const MAX_QUEUED_BYTES: usize = 80 << 20;

/// No reply is verified while a write has waited for one part in this many of the interval.
const WRITER_DELAY_DIVISOR: u32 = 4;

/// The writes and checkpoints of one opening of the store.
#[derive(Debug)]
pub(crate) struct Backlog {
    limit_bytes: usize,
    memory_bytes: usize,
    interval: Duration,
    /// The writes that have been handed out and not yet reported, oldest first.
    writes: VecDeque<PendingWrite>,
    writes_done: u64,
    undurable: Option<Undurable>,
    /// The bytes that the checkpoint under way covers, if one is.
    checkpoint_bytes: Option<usize>,
}

#[derive(Debug, Default)]
struct PendingWrite {
    bytes: usize,
    pivot: Option<Pivot>,
    /// When the oldest of its data was verified.
    since: Duration,
}

/// What has been written since the last checkpoint began.
#[derive(Clone, Copy, Debug)]
struct Undurable {
    bytes: usize,
    since: Duration,
}

/// How much of the limit is in use at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Usage {
    bytes: usize,
    /// The part of that which has arrived and is not written yet.
    queued_bytes: usize,
    /// The part that is written.
    written_bytes: usize,
    limit_bytes: usize,
    /// The limit on all but that part.
    memory_bytes: usize,
}

impl Backlog {
    pub(crate) fn new(limit_bytes: usize, interval: Duration) -> Self {
        Self {
            limit_bytes,
            memory_bytes: usize::MAX,
            interval,
            writes: VecDeque::new(),
            writes_done: 0,
            undurable: None,
            checkpoint_bytes: None,
        }
    }

    /// The same, with a limit on the verified data that is not written yet.
    pub(crate) fn with_memory(self, memory_bytes: usize) -> Self {
        Self { memory_bytes, ..self }
    }

    pub(crate) fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// What the writes and checkpoints use of the limit. Callers add what they hold themselves.
    pub(crate) fn usage(&self) -> Usage {
        let writing: usize = self.writes.iter().map(|write| write.bytes).sum();
        let undurable = self.undurable.map_or(0, |undurable| undurable.bytes);
        let written_bytes = undurable + self.checkpoint_bytes.unwrap_or(0);
        Usage {
            bytes: writing + written_bytes,
            queued_bytes: writing,
            written_bytes,
            limit_bytes: self.limit_bytes,
            memory_bytes: self.memory_bytes,
        }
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

    /// Whether data that was verified now might not be written in time for its checkpoint. A write of
    /// no bytes commits blocks to a complete store, which must meanwhile go on checking the next ones.
    pub(crate) fn is_writer_late(&self, now: Duration) -> bool {
        let delay = self.interval / WRITER_DELAY_DIVISOR;
        self.writes.iter().any(|write| write.bytes > 0 && now >= write.since + delay)
    }

    /// Whether anything that was verified against a pivot before `number` is being written.
    pub(crate) fn is_writing_from_before(&self, number: u64) -> bool {
        self.writes.iter().filter_map(|write| write.pivot).any(|pivot| pivot.number < number)
    }

    /// Notes a write of `bytes` that were verified against `pivot`, from time `since` on.
    pub(crate) fn begin_write(&mut self, bytes: usize, pivot: Option<Pivot>, since: Duration) {
        self.writes.push_back(PendingWrite { bytes, pivot, since });
    }

    /// Notes that the last write has grown by `bytes`.
    pub(super) fn add_to_last_write(&mut self, bytes: usize) {
        self.writes.back_mut().expect("a write has begun").bytes += bytes;
    }

    /// Ends the oldest write, and returns its number and pivot.
    pub(crate) fn end_write(&mut self, durable: bool) -> (u64, Option<Pivot>) {
        let PendingWrite { bytes, pivot, since } =
            self.writes.pop_front().expect("only a write that was handed out is reported");
        self.writes_done += 1;
        if durable {
            // The store makes a write durable only together with all before it.
            self.undurable = None;
        } else {
            let undurable = self.undurable.get_or_insert(Undurable { bytes: 0, since });
            undurable.bytes += bytes;
            undurable.since = undurable.since.min(since);
        }
        (self.writes_done, pivot)
    }

    /// Whether data that was verified at `since` needs its checkpoint now. Half of the interval is
    /// left for the checkpoint itself.
    pub(crate) fn is_due(&self, since: Duration, now: Duration) -> bool {
        now >= since + self.interval / 2
    }

    /// Has what is written wait no longer for its checkpoint.
    pub(crate) fn make_checkpoint_due(&mut self) {
        if let Some(undurable) = &mut self.undurable {
            undurable.since = Duration::ZERO;
        }
    }

    /// Begins a checkpoint if one is due for the writes, or if `blocks_are_due`, and returns whether it
    /// did. It begins early if `replies_wait` for the room that it makes.
    pub(crate) fn begin_checkpoint(
        &mut self,
        now: Duration,
        replies_wait: bool,
        blocks_are_due: bool,
    ) -> bool {
        let writes_are_due = self.undurable.is_some_and(|Undurable { bytes, since }| {
            bytes >= self.limit_bytes / CHECKPOINT_DIVISOR
                || self.is_due(since, now)
                || (replies_wait && self.writes.is_empty())
        });
        if !(writes_are_due || blocks_are_due) || self.checkpoint_bytes.is_some() {
            return false;
        }
        self.checkpoint_bytes = Some(self.undurable.take().map_or(0, |it| it.bytes));
        true
    }

    pub(crate) fn end_checkpoint(&mut self) {
        assert!(self.checkpoint_bytes.is_some(), "no checkpoint was under way");
        self.checkpoint_bytes = None;
    }
}

impl Usage {
    pub(crate) fn bytes(self) -> usize {
        self.bytes
    }

    pub(crate) fn plus(self, bytes: usize) -> Self {
        Self { bytes: self.bytes + bytes, ..self }
    }

    /// Like [`Self::plus`], for replies that have arrived.
    pub(crate) fn plus_queued(self, bytes: usize) -> Self {
        Self { queued_bytes: self.queued_bytes + bytes, ..self.plus(bytes) }
    }

    /// Whether a reply of `bytes` may be verified. One that is larger than the whole limit may go
    /// alone.
    pub(crate) fn may_verify(self, bytes: usize) -> bool {
        let fits = |taken: usize, limit| taken + bytes <= limit || taken == 0;
        fits(self.bytes, self.limit_bytes) && fits(self.unwritten_bytes(), self.memory_bytes)
    }

    fn unwritten_bytes(self) -> usize {
        self.bytes - self.written_bytes
    }

    /// Whether replies of `bytes` more may be asked for.
    pub(crate) fn may_request(self, bytes: usize) -> bool {
        let slack = (self.limit_bytes / SLACK_DIVISOR).min(MAX_SLACK_BYTES);
        // Until it is verified a reply is a message, and those have half as much memory again.
        let memory_bytes = self.memory_bytes.saturating_add(self.memory_bytes / 2);
        self.bytes + bytes + slack <= self.limit_bytes
            && self.unwritten_bytes() + bytes <= memory_bytes
            && self.queued_bytes < MAX_QUEUED_BYTES
    }

    /// Whether there is more than one checkpoint being written and one gathering, which means that
    /// the disk or the processor is slower than the link.
    pub(crate) fn is_behind(self) -> bool {
        self.bytes > self.limit_bytes / CHECKPOINT_DIVISOR * 2
            || self.queued_bytes >= MAX_QUEUED_BYTES.min(self.memory_bytes / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn bytes_count_against_the_limit_until_their_checkpoint_has_ended() {
        let mut backlog = Backlog::new(1200, 2 * SECOND);
        backlog.begin_write(700, None, Duration::ZERO);
        assert!(!backlog.usage().may_request(101) && backlog.usage().may_request(100));
        backlog.end_write(false);
        assert!(backlog.begin_checkpoint(Duration::ZERO, false, false));
        assert!(!backlog.usage().may_verify(501));
        backlog.end_checkpoint();
        assert_eq!(backlog.usage().bytes(), 0);
    }

    #[test]
    fn a_large_limit_lets_much_wait_for_a_checkpoint_and_little_for_the_writer() {
        let mut backlog = Backlog::new(8 * MAX_QUEUED_BYTES, 2 * SECOND);
        backlog.begin_write(MAX_QUEUED_BYTES, None, Duration::ZERO);
        assert!(!backlog.usage().may_request(1));
        backlog.end_write(false);
        assert!(backlog.usage().may_request(MAX_QUEUED_BYTES));
        assert!(!backlog.usage().plus_queued(MAX_QUEUED_BYTES).may_request(1));
    }

    #[test]
    fn what_is_written_counts_against_the_limit_and_not_against_the_memory() {
        let mut backlog = Backlog::new(1200, 2 * SECOND).with_memory(200);
        backlog.begin_write(200, None, Duration::ZERO);
        assert!(!backlog.usage().may_verify(1));
        assert!(!backlog.usage().may_request(101) && backlog.usage().may_request(100));
        backlog.end_write(false);
        assert!(backlog.usage().may_request(300) && backlog.usage().may_verify(1000));
        assert!(!backlog.usage().may_verify(1001) && !backlog.usage().plus(1).may_verify(200));
    }

    #[test]
    fn a_small_write_gets_its_checkpoint_after_half_the_interval_and_never_two_at_once() {
        let mut backlog = Backlog::new(1200, 2 * SECOND);
        let write = |backlog: &mut Backlog, now| {
            backlog.begin_write(1, None, now);
            backlog.end_write(false);
        };
        write(&mut backlog, SECOND);
        assert!(!backlog.begin_checkpoint(SECOND * 3 / 2, false, false));
        assert!(backlog.begin_checkpoint(2 * SECOND, false, false));
        write(&mut backlog, 2 * SECOND);
        assert!(!backlog.begin_checkpoint(9 * SECOND, true, false));
    }
}
