//! The message that a peer is in the middle of sending. Nothing in it has been verified.

use std::time::Duration;

use super::conduct::PATIENCE;
use super::pace::MIN_BYTES;
use crate::config::{MAX_REPLY_DELAY, REPLY_TIMEOUT};

/// How far it has come. It *advances* with each smallest request's worth, so a trickle does not count.
#[derive(Debug, Default)]
pub(crate) struct Arrival {
    bytes: usize,
    /// When its first bytes were seen.
    began_at: Duration,
    advanced_at: Option<Duration>,
    /// When we ourselves were last seen not to be reading it.
    paused_at: Duration,
}

impl Arrival {
    /// Notes that `bytes` have come so far. Returns how many are new, and whether it has advanced.
    pub(crate) fn on_bytes(&mut self, bytes: usize, now: Duration) -> (usize, bool) {
        let before = if bytes < self.bytes { 0 } else { self.bytes };
        self.bytes = bytes;
        if before == 0 {
            self.began_at = now;
        }
        let has_advanced = bytes / MIN_BYTES as usize > before / MIN_BYTES as usize;
        if has_advanced {
            self.advanced_at = Some(now);
        }
        (bytes - before, has_advanced)
    }

    /// Notes that it has ended with `bytes` in all. Returns how many are new.
    pub(crate) fn on_ended(&mut self, bytes: usize) -> usize {
        bytes.saturating_sub(std::mem::take(&mut self.bytes))
    }

    pub(crate) fn on_paused(&mut self, now: Duration) {
        self.paused_at = now;
    }

    pub(crate) fn is_advancing(&self, now: Duration) -> bool {
        self.advanced_at.is_some_and(|at| now < at + PATIENCE)
    }

    /// For how long this very message has been arriving, if it still is.
    pub(crate) fn lasted(&self, now: Duration) -> Duration {
        if self.bytes > 0 && self.is_advancing(now) { now - self.began_at } else { Duration::ZERO }
    }

    /// Whether a request to this peer that became late at `late_at` has timed out. To ask again while its reply, or one
    /// before that, is arriving would only add to the queue.
    pub(crate) fn has_timed_out(&self, late_at: Duration, now: Duration) -> bool {
        let silent_since = late_at.max(self.paused_at).max(self.advanced_at.unwrap_or_default());
        now > (silent_since + REPLY_TIMEOUT).min(late_at + MAX_REPLY_DELAY)
    }
}
