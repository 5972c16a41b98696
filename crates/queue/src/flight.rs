//! One connection's bytes from their grant to their delivery, and how long they queued on the way.
//!
//! That time is measured from outside TCP, so it counts the socket's queue as well as a modem's.

use std::collections::VecDeque;
use std::time::Duration;

use crate::pacer::MIN_SLICE_BYTES;

/// A limit is first set only for a longer queue than this, since TCP has a short one whenever it gains speed.
pub(crate) const FIRST_DELAY: Duration = Duration::from_millis(50);

/// The most grants whose times are kept. Later ones count as part of the last.
const MAX_SLICES: usize = 512;

/// Grants within this time count as one, so that those of a fast link's long round trip can all be kept.
const SAME_TIME: Duration = Duration::from_millis(1);

/// No round trip through a modem is this short.
pub const NEAR_RTT: Duration = Duration::from_millis(1);

/// Part of a slice that has taken this long shows a queue as well as all of it would.
const LONG_DELAY: Duration = Duration::from_millis(250);

/// A connection's window for blocks. It overtakes TCP's own within three round trips, unless its bytes queue.
const FIRST_WINDOW_BYTES: u64 = 2 * MIN_SLICE_BYTES as u64;
const PROMPT_FACTOR: u64 = 2;
const QUEUED_DIVISOR: u64 = 4;

/// It always has what the connection delivers in this time.
const WINDOW_TIME: Duration = Duration::from_millis(500);

/// What TCP knows of a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    /// How many of all the bytes that were granted have not been acknowledged.
    pub unacked_bytes: u64,
    /// The round trip when nothing is queued.
    pub min_rtt: Duration,
}

/// What one connection has delivered in a round.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delivery {
    pub bytes: u64,
    pub granted_bytes: u64,
    pub min_rtt: Duration,
    /// The bytes whose delay is known, and the sum of the seconds for which each queued.
    pub timed_bytes: u64,
    byte_seconds: f64,
}

impl Delivery {
    /// For how long its bytes queued, on average.
    pub(crate) fn delay(&self) -> Duration {
        Duration::from_secs_f64(self.byte_seconds / self.timed_bytes.max(1) as f64)
    }
}

#[derive(Debug)]
struct Slice {
    /// The offset after its last byte.
    end: u64,
    granted_at: Duration,
}

/// The offsets count all bytes granted to the connection, and `timed <= acked <= granted`.
#[derive(Debug, Default)]
pub(crate) struct Flight {
    granted: u64,
    acked: u64,
    /// Up to where delays have been noted.
    timed: u64,
    /// By how much its window has grown.
    earned_bytes: u64,
    slices: VecDeque<Slice>,
    polled_at: Duration,
    /// The least round trip, once anything has been acknowledged.
    min_rtt: Option<Duration>,
    pub delivery: Delivery,
}

impl Flight {
    pub(crate) fn is_near(&self) -> bool {
        self.min_rtt.is_some_and(|rtt| rtt <= NEAR_RTT)
    }

    pub(crate) fn min_rtt(&self) -> Duration {
        self.min_rtt.unwrap_or_default()
    }

    pub(crate) fn granted(&self) -> u64 {
        self.granted
    }

    pub(crate) fn acked(&self) -> u64 {
        self.acked
    }

    pub(crate) fn has_unacked(&self) -> bool {
        self.acked < self.granted
    }

    /// How much of blocks may be on its way, if the connection has been delivering at `rate`. Every peer asks for
    /// them in the same moment, and what their sockets take cannot be overtaken.
    pub(crate) fn window_bytes(&self, rate: f64) -> u64 {
        (FIRST_WINDOW_BYTES + self.earned_bytes).max((rate * WINDOW_TIME.as_secs_f64()) as u64)
    }

    pub(crate) fn on_granted(&mut self, bytes: usize, now: Duration) {
        self.granted += bytes as u64;
        self.delivery.granted_bytes += bytes as u64;
        let is_full = self.slices.len() >= MAX_SLICES;
        match self.slices.back_mut() {
            Some(last) if is_full || now < last.granted_at + SAME_TIME => last.end = self.granted,
            _ => self.slices.push_back(Slice { end: self.granted, granted_at: now }),
        }
    }

    /// Takes back the last `bytes` that were granted.
    pub(crate) fn on_unused(&mut self, bytes: usize) {
        self.granted = self.granted.saturating_sub(bytes as u64).max(self.acked);
        self.delivery.granted_bytes = self.delivery.granted_bytes.saturating_sub(bytes as u64);
        let whole = self.slices.partition_point(|slice| slice.end < self.granted);
        self.slices.truncate(whole + 1);
        if let Some(last) = self.slices.back_mut() {
            last.end = self.granted;
        }
    }

    /// Returns whether more has been acknowledged.
    pub(crate) fn on_ack(&mut self, ack: Ack, now: Duration) -> bool {
        // The bytes came at some time since the last look. Taking the earliest means that a pause of our
        // own is never mistaken for a queue.
        let acked_at = std::mem::replace(&mut self.polled_at, now);
        let acked = self.granted.saturating_sub(ack.unacked_bytes);
        if acked <= self.acked {
            return false;
        }
        let newest = self.granted_at(acked);
        let delay = acked_at.saturating_sub(newest + ack.min_rtt);
        // Where connections share the link equally, the first bytes of a slice leave at once however full it is.
        if acked >= self.slices[0].end.min(self.timed + MIN_SLICE_BYTES as u64)
            || delay > LONG_DELAY
        {
            let bytes = acked - std::mem::replace(&mut self.timed, acked);
            self.delivery.timed_bytes += bytes;
            self.delivery.byte_seconds += bytes as f64 * delay.as_secs_f64();
        }

        let bytes = acked - self.acked;
        self.earned_bytes +=
            if delay < FIRST_DELAY { bytes * PROMPT_FACTOR } else { bytes / QUEUED_DIVISOR };
        self.delivery.bytes += bytes;
        self.delivery.min_rtt = ack.min_rtt;
        self.min_rtt = Some(ack.min_rtt);
        self.acked = acked;
        while self.slices.pop_front_if(|slice| slice.end <= acked).is_some() {}
        true
    }

    /// When the byte before `offset` was granted.
    fn granted_at(&self, offset: u64) -> Duration {
        self.slices[self.slices.partition_point(|slice| slice.end < offset)].granted_at
    }
}
