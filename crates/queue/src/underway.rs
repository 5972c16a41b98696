//! Whether the uplink as a whole has room for another piece.
//!
//! A crowd asks on every connection at once. If each were answered at once, a slow link would take many seconds
//! over each answer, and our own requests and headers would wait behind those. So only as many are under way as
//! the link has lately delivered in half a second.
//!
//! A peer whose own last answer arrived quickly is exempt. So those that read slowly hold up only each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_wire::PeerId;

use crate::average::Average;

/// How long a piece should take, besides the round trips of a slow start. A joiner's own requests may wait as long.
/// Half of it can pass in the asker's queues, so with less a fifth of a crowd's uplinks stays idle.
const ANSWER_TIME: Duration = Duration::from_millis(500);

/// The limit before anything has been delivered.
const LEAST_BYTES: usize = 16 << 10;

/// A shorter answer than this fits into TCP's first window, and shows nothing of the link.
const TIMED_BYTES: usize = 8 << 10;

/// An answer is quick if it takes less than this, besides the round trips of a slow start.
const QUICK_TIME: Duration = Duration::from_millis(100);
const QUICK_ROUND_TRIPS: u32 = 4;

/// One that has taken this long no longer counts. Its peer may have stopped reading.
const LONGEST_TIME: Duration = Duration::from_secs(2);

const RATE_MEMORY: Duration = Duration::from_secs(1);

/// The pieces that have been made and not yet delivered.
#[derive(Debug, Default)]
pub(crate) struct Underway {
    /// The size of the latest on each connection, and since when it is being written.
    answers: BTreeMap<PeerId, (usize, Option<Duration>)>,
    quick: BTreeSet<PeerId>,
    delivered: Average,
    /// The round trip of the connection that last delivered one.
    rtt: Duration,
    /// Whether that one was not quick.
    was_slow: bool,
}

impl Underway {
    pub(crate) fn on_made(&mut self, peer: PeerId, bytes: usize) {
        if bytes >= TIMED_BYTES {
            self.answers.insert(peer, (bytes, None));
        }
    }

    pub(crate) fn on_writing(&mut self, peer: PeerId, now: Duration) {
        if let Some((_, since)) = self.answers.get_mut(&peer) {
            since.get_or_insert(now);
        }
    }

    /// Notes that all that has been written to `peer`, which is `rtt` away, has arrived.
    pub(crate) fn on_drained(&mut self, peer: PeerId, rtt: Duration, now: Duration) {
        let Some(&(_, Some(since))) = self.answers.get(&peer) else { return };
        self.forget(peer);
        self.rtt = rtt;
        self.was_slow = now >= since + QUICK_TIME + rtt * QUICK_ROUND_TRIPS;
        if !self.was_slow {
            self.quick.insert(peer);
        }
    }

    pub(crate) fn contains(&self, peer: PeerId) -> bool {
        self.answers.contains_key(&peer)
    }

    pub(crate) fn forget(&mut self, peer: PeerId) {
        self.answers.remove(&peer);
        self.quick.remove(&peer);
    }

    /// Notes that all connections together have delivered `bytes` in the last `time`.
    pub(crate) fn review(&mut self, bytes: u64, time: Duration, now: Duration) {
        self.delivered.add(bytes as f64 / time.as_secs_f64(), time, RATE_MEMORY);
        self.answers.retain(|peer, (_, since)| {
            let counts = now < *since.get_or_insert(now) + LONGEST_TIME;
            if !counts {
                self.quick.remove(peer);
            }
            counts
        });
    }

    pub(crate) fn has_room_for(&self, peer: PeerId) -> bool {
        let bytes: usize = self.answers.values().map(|(bytes, _)| bytes).sum();
        self.quick.contains(&peer) || bytes < self.limit_bytes()
    }

    /// How large a piece for `peer` should be at most.
    pub(crate) fn max_piece_bytes(&self, peer: PeerId) -> usize {
        let is_free = self.quick.contains(&peer) || !self.was_slow;
        if is_free { usize::MAX } else { self.limit_bytes() / 2 }
    }

    fn limit_bytes(&self) -> usize {
        let time = ANSWER_TIME + self.rtt * QUICK_ROUND_TRIPS;
        ((self.delivered.rate * time.as_secs_f64()) as usize).max(LEAST_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Begins an answer of 100 kB to each of `peers` that there is room for, and counts those.
    fn admit(underway: &mut Underway, peers: std::ops::Range<PeerId>, now: Duration) -> usize {
        let mut count = 0;
        for peer in peers {
            if underway.has_room_for(peer) {
                underway.on_made(peer, 100_000);
                underway.on_writing(peer, now);
                count += 1;
            }
        }
        count
    }

    #[test]
    fn a_crowd_is_answered_a_few_at_a_time_and_by_more_on_a_faster_link() {
        let admitted = [0, 375_000, 3_000_000].map(|rate| {
            let mut underway = Underway::default();
            underway.review(rate, SECOND, SECOND);
            admit(&mut underway, 0..40, SECOND)
        });
        assert_eq!(admitted, [1, 2, 15]);
    }

    #[test]
    fn peers_that_do_not_read_hold_up_a_new_one_briefly_and_a_quick_one_not_at_all() {
        let mut underway = Underway::default();
        admit(&mut underway, 0..1, Duration::ZERO);
        underway.on_drained(0, Duration::ZERO, SECOND / 20);
        assert_eq!(admit(&mut underway, 1..9, SECOND), 1);
        assert_eq!([0, 9].map(|peer| underway.has_room_for(peer)), [true, false]);
        underway.review(0, SECOND, SECOND + LONGEST_TIME);
        assert!(underway.has_room_for(9));
    }

    #[test]
    fn pieces_are_cut_short_once_one_was_slow_but_not_for_a_quick_peer() {
        let mut underway = Underway::default();
        underway.review(400_000, SECOND, SECOND);
        admit(&mut underway, 0..1, SECOND);
        underway.on_drained(0, Duration::ZERO, SECOND);
        assert_eq!(underway.max_piece_bytes(1), usize::MAX);
        admit(&mut underway, 1..2, SECOND);
        underway.on_drained(1, Duration::ZERO, 2 * SECOND);
        assert_eq!([0, 1].map(|peer| underway.max_piece_bytes(peer)), [usize::MAX, 100_000]);
    }
}
