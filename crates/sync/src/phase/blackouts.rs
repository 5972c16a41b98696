//! The times in which a heal that is too large to keep the last root leaves a node with none to read.
//!
//! A node that follows by such heals would hardly ever answer, if it began each as soon as it could.

use std::time::Duration;

/// This many seconds with a readable root make up for one second without.
const RECOVERY_DIVISOR: u32 = 3;

/// One blackout counts for at most a root interval, and their sum is too long beyond this many intervals. So a
/// join does not put the next heal off, nor do the two heals after it.
const MAX_ROOTS: u32 = 3;

/// How much a node has lately been without a root.
#[derive(Debug, Default)]
pub(super) struct Blackouts {
    root_interval: Duration,
    began_at: Option<Duration>,
    ended_at: Duration,
    excess: Duration,
}

impl Blackouts {
    pub(super) fn new(root_interval: Duration) -> Self {
        Self { root_interval, ..Self::default() }
    }

    pub(super) fn begin(&mut self, now: Duration) {
        self.began_at.get_or_insert(now);
    }

    /// Notes that a heal has ended, whether or not it has cost the root.
    pub(super) fn end(&mut self, now: Duration) {
        let began_at = self.began_at.take().unwrap_or(now);
        let recovered = (began_at - self.ended_at) / RECOVERY_DIVISOR;
        self.excess += (now - began_at).min(self.root_interval);
        self.excess =
            self.excess.saturating_sub(recovered).min(self.root_interval * (MAX_ROOTS + 1));
        self.ended_at = now;
    }

    pub(super) fn are_too_long(&self) -> bool {
        self.excess > self.root_interval * MAX_ROOTS
    }
}
