//! The one rate of all dials. Static peers and other nodes each get half of it, and whatever the others leave.

use std::time::Duration;

/// The time between dials once a burst is spent. Each costs both sides a handshake.
pub(super) const DIAL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct DialRate {
    /// The time that the dials so far would still take, by whether they were to static peers.
    owed: [Duration; 2],
    updated_at: Duration,
}

impl DialRate {
    pub(super) fn advance(&mut self, now: Duration) {
        let time = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        let [others, statics] = self.owed;
        let for_others = others.min(time - statics.min(time / 2));
        self.owed = [others - for_others, statics.saturating_sub(time - for_others)];
    }

    pub(super) fn allows(&self, is_static: bool, burst: usize) -> bool {
        self.owed[usize::from(is_static)] < DIAL_INTERVAL * burst as u32
    }

    pub(super) fn pay(&mut self, is_static: bool) {
        self.owed[usize::from(is_static)] += DIAL_INTERVAL;
    }
}
