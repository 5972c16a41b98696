//! One connection's bytes from their grant to their delivery, and how long they queued on the way.
//!
//! That time is measured from outside TCP, so it counts the socket's queue as well as a modem's.

use std::collections::VecDeque;
use std::time::Duration;

/// The most grants whose times are kept. Later ones count as part of the last.
const MAX_SLICES: usize = 512;

/// No round trip through a modem is this short.
const NEAR_RTT: Duration = Duration::from_millis(1);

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
    /// The sum of the seconds for which each byte queued.
    byte_seconds: f64,
}

impl Delivery {
    /// For how long its bytes queued, on average.
    pub(crate) fn delay(&self) -> Duration {
        Duration::from_secs_f64(self.byte_seconds / self.bytes.max(1) as f64)
    }
}

#[derive(Debug)]
struct Slice {
    /// The offset after its last byte.
    end: u64,
    granted_at: Duration,
}

/// The offsets count all bytes granted to the connection, and `acked <= granted`.
#[derive(Debug, Default)]
pub(crate) struct Flight {
    granted: u64,
    acked: u64,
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

    pub(crate) fn on_granted(&mut self, bytes: usize, now: Duration) {
        self.granted += bytes as u64;
        self.delivery.granted_bytes += bytes as u64;
        let is_full = self.slices.len() >= MAX_SLICES;
        match self.slices.back_mut() {
            Some(last) if is_full || last.granted_at == now => last.end = self.granted,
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
        let on_the_way = acked_at.saturating_sub(newest + ack.min_rtt);

        let bytes = acked - self.acked;
        self.delivery.bytes += bytes;
        self.delivery.byte_seconds += bytes as f64 * on_the_way.as_secs_f64();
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
