//! What the sending queue knows of one connection.

use std::time::Duration;

use larkspur_wire::{Host, PeerId};

use crate::average::Average;
use crate::class::{Class, SentBlocks};
use crate::flight::Flight;
use crate::lanes::{Lane, Rank};
use crate::throttle::{RATE_MEMORY, Usage};

/// A connection is exempt from the estimated rate if it has seen the link carry this many times as much.
const EXEMPT_FACTOR: f64 = 1.25;

/// For this long after its last answer was granted, that may be in a proxy and the next request on its way.
const ACTIVE_TIME: Duration = Duration::from_secs(2);

/// The limits, besides the cap, that a connection's bytes wait for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Limits {
    pub estimated: bool,
    pub throttled: bool,
    /// Whether its [window](Connection::room_bytes) is full.
    pub window: bool,
}

#[derive(Debug)]
pub(crate) struct Connection {
    pub host: Host,
    pub dialled: bool,
    pub gave_at: Option<Duration>,
    pub blocks: SentBlocks,
    /// How many chunks it has been sent of the block that it last asked for, if it can pass that on only whole.
    pub progress: usize,
    /// The offset in `flight` at which its latest new block ends.
    pub block_end: u64,
    /// How much of blocks it has been granted since it last was granted state.
    pub block_run_bytes: u64,
    /// The lane of its latest message, how much of that has yet to be granted, and what it waits for.
    pub lane: Lane,
    pub wanted_bytes: usize,
    pub limits: Limits,
    /// The lane of its latest answer, and when that was last granted anything.
    pub answer_lane: Lane,
    answered_at: Option<Duration>,
    /// The limits at which its latest grant was paid for.
    pub paid: Limits,
    /// Whether its socket is full, and whether it has been since the last review.
    pub is_blocked: bool,
    pub was_blocked: bool,
    pub flight: Flight,
    /// How much had been acknowledged at the last review.
    reviewed_bytes: u64,
    pub average: Average,
    /// The link's capacity as this connection has seen it.
    pub seen_capacity: Option<f64>,
    /// Whether it has lately sent far more than those that queue, and met no queue itself.
    pub outruns_modem: bool,
}

impl Connection {
    pub(crate) fn new(host: Host, dialled: bool) -> Self {
        let lane = Lane { class: Class::State, rank: Rank::Other };
        Self {
            host,
            dialled,
            gave_at: None,
            blocks: SentBlocks::default(),
            progress: 0,
            block_end: 0,
            block_run_bytes: 0,
            lane,
            wanted_bytes: 0,
            limits: Limits::default(),
            answer_lane: lane,
            answered_at: None,
            paid: Limits::default(),
            is_blocked: false,
            was_blocked: false,
            flight: Flight::default(),
            reviewed_bytes: 0,
            average: Average::default(),
            seen_capacity: None,
            outruns_modem: false,
        }
    }

    /// Whether its bytes are acknowledged on our side of the modem. The estimated rate neither counts nor limits it.
    pub(crate) fn is_near(&self) -> bool {
        self.flight.is_near() || self.outruns_modem
    }

    pub(crate) fn is_bound_by(&self, capacity: Option<f64>) -> bool {
        let has_seen = |(seen, now)| seen <= EXEMPT_FACTOR * now;
        !self.is_near() && self.seen_capacity.zip(capacity).is_some_and(has_seen)
    }

    /// How much more of a block its window has room for.
    pub(crate) fn room_bytes(&self) -> usize {
        let on_the_way = self.block_run_bytes.min(self.flight.granted() - self.flight.acked());
        self.flight.window_bytes(self.average.rate).saturating_sub(on_the_way) as usize
    }

    pub(crate) fn has_more(&self) -> bool {
        self.wanted_bytes > 0 || self.is_blocked || self.flight.has_unacked()
    }

    /// Whether it has answers to send, or has had lately.
    pub(crate) fn is_active(&self, now: Duration) -> bool {
        self.answered_at.is_some_and(|at| self.has_more() || now < at + ACTIVE_TIME)
    }

    /// Notes that part of an answer has been granted.
    pub(crate) fn on_answer_granted(&mut self, now: Duration) {
        let is_afresh = self.answered_at.is_none_or(|at| now > at + ACTIVE_TIME);
        if is_afresh && !self.flight.has_unacked() {
            self.average = Average::default();
        }
        self.answered_at = Some(now);
    }

    /// What it has done in the `time` since the last call.
    pub(crate) fn take_usage(&mut self, peer: PeerId, share: f64, time: Duration) -> Usage {
        let acked = self.flight.acked();
        let delivered_bytes = acked - std::mem::replace(&mut self.reviewed_bytes, acked);
        self.average.add(delivered_bytes as f64 / time.as_secs_f64(), time, RATE_MEMORY);
        let was_blocked = std::mem::replace(&mut self.was_blocked, self.is_blocked);
        Usage {
            peer,
            share,
            delivered_bytes,
            average: self.average,
            was_blocked,
            is_held: self.limits.throttled && self.wanted_bytes > 0,
            is_near: self.is_near(),
        }
    }
}
