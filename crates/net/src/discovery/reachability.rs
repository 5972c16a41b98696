//! Whether other nodes can connect to us. It has no I/O and no clock.
//!
//! An inbound peer proves that they can. Having none proves nothing, because a node that has just
//! dialled everyone leaves nobody to dial it. So such a node asks others to dial it back.

use std::time::Duration;

use larkspur_wire::Host;

use super::votes::{LIFETIME, Votes};
use crate::backoff::Backoff;

/// One failure may be a full link. This many are worth a warning.
const MIN_FAILURES: u32 = 3;

/// If nobody will dial back, as among other Ethereum clients, we wait this long for an inbound peer.
const PATIENCE: Duration = Duration::from_secs(120);

/// What we know of one address. A new address starts afresh.
pub(super) struct Reachability {
    since: Duration,
    last_inbound: Option<Duration>,
    reports: Votes<bool>,
    failures: u32,
    last_request: Duration,
    requests: u32,
}

impl Reachability {
    pub(super) fn new(now: Duration) -> Self {
        let reports = Votes::new();
        Self {
            since: now,
            last_inbound: None,
            reports,
            failures: 0,
            last_request: now,
            requests: 0,
        }
    }

    /// A peer that dialled us is connected, so there is no need to ask anyone.
    pub(super) fn on_inbound_peer(&mut self, now: Duration) {
        (self.last_inbound, self.last_request) = (Some(now), now);
    }

    pub(super) fn is_request_due(&self, now: Duration) -> bool {
        now >= self.last_request + Backoff::USUAL.after(self.requests + 1)
    }

    pub(super) fn on_request(&mut self, now: Duration) {
        (self.last_request, self.requests) = (now, self.requests + 1);
    }

    pub(super) fn on_report(&mut self, now: Duration, reporter: Host, connected: bool) {
        self.reports.cast(now, reporter, connected);
        self.failures = self.failures.saturating_add((!connected).into());
    }

    /// `None` while we cannot tell. A node on loopback does not expect strangers.
    pub(super) fn verdict(&self, now: Duration, is_on_loopback: bool) -> Option<bool> {
        if self.last_inbound.is_some_and(|time| now < time + LIFETIME) {
            return Some(true);
        }
        match self.reports.winner(now, true, Some) {
            Some(true) => Some(true),
            Some(false) if self.failures >= MIN_FAILURES => Some(false),
            _ => (now >= self.since + PATIENCE && !is_on_loopback).then_some(false),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::ZERO;

    #[test]
    fn a_few_failures_make_a_verdict_and_a_real_inbound_peer_overrules_them() {
        let mut reachability = Reachability::new(START);
        for subnet in 0..MIN_FAILURES {
            assert_eq!(reachability.verdict(START, false), None);
            reachability.on_report(START, Host::of([10, 0, subnet as u8, 1].into()), false);
        }
        assert_eq!(reachability.verdict(START, false), Some(false));
        reachability.on_inbound_peer(START);
        assert_eq!(reachability.verdict(START, false), Some(true));
    }

    #[test]
    fn with_nobody_to_ask_a_long_time_without_inbound_peers_decides() {
        let mut reachability = Reachability::new(START);
        assert_eq!(reachability.verdict(PATIENCE, false), Some(false));
        assert_eq!(reachability.verdict(PATIENCE, true), None);
        reachability.on_inbound_peer(PATIENCE);
        assert_eq!(reachability.verdict(2 * PATIENCE, false), Some(true));
        assert_eq!(reachability.verdict(PATIENCE + LIFETIME, false), Some(false));
    }
}
