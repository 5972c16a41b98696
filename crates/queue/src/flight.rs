//! One connection's bytes from their grant to their delivery, and how long they queued on the way.
//!
//! That time is measured from outside TCP, so it counts every queue alike: the socket's, a modem's, and that of
//! a proxy which acknowledges bytes at once and passes them on slowly.

use std::collections::VecDeque;
use std::time::Duration;

/// The most grants whose times are kept. Later ones count as part of the last.
const MAX_SLICES: usize = 512;

/// TCP does not say when the last bytes of a burst are read. After this long without any, they have been.
const READ_TIME: Duration = Duration::from_secs(1);

/// A receiver's window opens in steps of up to this, and just after one it shows too little as unread.
const WINDOW_STEP_BYTES: f64 = (32 << 10) as f64;

/// What TCP knows of a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    /// How many of all the bytes that were granted have not been acknowledged.
    pub unacked_bytes: u64,
    /// By how much the receiver's window has shrunk: bytes that it has acknowledged and not read.
    pub unread_bytes: u64,
    /// The round trip when nothing is queued.
    pub min_rtt: Duration,
}

/// What one connection has delivered in a round.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delivery {
    pub bytes: u64,
    pub granted_bytes: u64,
    /// Whether its socket was ever full.
    pub was_blocked: bool,
    pub min_rtt: Duration,
    /// The sum of the seconds for which each byte queued.
    byte_seconds: f64,
}

impl Delivery {
    /// Counts its bytes as having queued for at least `delay`.
    pub(crate) fn raise_delay(&mut self, delay: Duration) {
        self.byte_seconds = self.byte_seconds.max(self.bytes as f64 * delay.as_secs_f64());
    }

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

/// The offsets count all bytes granted to the connection, and `read <= acked <= granted`.
#[derive(Debug, Default)]
pub(crate) struct Flight {
    granted: u64,
    acked: u64,
    read: u64,
    slices: VecDeque<Slice>,
    polled_at: Duration,
    /// How long bytes have lately waited to be read.
    unread_for: Duration,
    pub delivery: Delivery,
}

impl Flight {
    pub(crate) fn granted(&self) -> u64 {
        self.granted
    }

    pub(crate) fn read(&self) -> u64 {
        self.read
    }

    pub(crate) fn has_unacked(&self) -> bool {
        self.acked < self.granted
    }

    pub(crate) fn on_granted(&mut self, bytes: usize, now: Duration) {
        let is_stale = self.slices.back().is_some_and(|last| now > last.granted_at + READ_TIME);
        if is_stale && !self.has_unacked() {
            self.read = self.acked;
            self.slices.clear();
            self.unread_for = Duration::ZERO;
        }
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
        self.delivery.was_blocked = true;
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
        let read = acked.saturating_sub(ack.unread_bytes).max(self.read);
        let newest = self.granted_at(acked);
        let on_the_way = acked_at.saturating_sub(newest + ack.min_rtt);
        let unread_for = newest.saturating_sub(self.granted_at(acked.min(read + 1)));
        let kept_share = (1.0 - (acked - self.acked) as f64 / WINDOW_STEP_BYTES).max(0.0);
        self.unread_for = unread_for.max(self.unread_for.mul_f64(kept_share));

        let bytes = read - self.read;
        self.delivery.bytes += bytes;
        self.delivery.byte_seconds += bytes as f64 * (on_the_way + self.unread_for).as_secs_f64();
        self.delivery.min_rtt = ack.min_rtt;
        self.acked = acked;
        self.read = read;
        while self.slices.pop_front_if(|slice| slice.end <= read).is_some() {}
        true
    }

    /// When the byte before `offset` was granted.
    fn granted_at(&self, offset: u64) -> Duration {
        self.slices[self.slices.partition_point(|slice| slice.end < offset)].granted_at
    }
}
