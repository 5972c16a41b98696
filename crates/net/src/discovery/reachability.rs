//! Whether other nodes can connect to us. It has no I/O and no clock.
//!
//! An inbound peer proves that they can. Having none proves nothing, because a node that has just
//! dialled everyone leaves nobody to dial it. So such a node asks others to dial it back.
//! They also try its UDP port, of which no peer proves anything. If we see that packet come, no report can deny it.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_wire::Host;

use super::dial_back::Outcome;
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
    tcp: Port,
    udp: Port,
    /// The node that we asked last.
    witness: Option<SocketAddr>,
    /// When a witness's packet last came from a port that we had not written to.
    last_probe: Option<Duration>,
    last_request: Duration,
    requests: u32,
}

/// What others have reported of one of our ports.
struct Port {
    reports: Votes<bool>,
    /// Since the last time that it was open.
    failures: u32,
}

impl Port {
    fn new() -> Self {
        Self { reports: Votes::new(), failures: 0 }
    }

    fn on_report(&mut self, now: Duration, reporter: Host, is_open: bool) {
        self.reports.cast(now, reporter, is_open);
        self.failures = if self.majority(now) == Some(true) { 0 } else { self.failures + 1 };
    }

    /// Whether most reports say that it is open, if there are any.
    fn majority(&self, now: Duration) -> Option<bool> {
        self.reports.winner(now, true, Some)
    }

    fn is_closed(&self, now: Duration) -> bool {
        self.majority(now) == Some(false) && self.failures >= MIN_FAILURES
    }
}

impl Reachability {
    pub(super) fn new(now: Duration) -> Self {
        let tcp = Port::new();
        let udp = Port::new();
        let last_inbound = None;
        let witness = None;
        let last_probe = None;
        Self {
            since: now,
            last_inbound,
            tcp,
            udp,
            witness,
            last_probe,
            last_request: now,
            requests: 0,
        }
    }

    /// A peer that dialled us is connected. If our UDP port is open too, there is no need to ask anyone.
    pub(super) fn on_inbound_peer(&mut self, now: Duration) {
        self.last_inbound = Some(now);
        if self.last_probe.is_some_and(|time| now < time + LIFETIME) {
            self.last_request = now;
        }
    }

    pub(super) fn is_request_due(&self, now: Duration) -> bool {
        now >= self.last_request + Backoff::USUAL.after(self.requests + 1)
    }

    pub(super) fn on_request(&mut self, now: Duration, witness: SocketAddr) {
        self.last_request = now;
        self.requests += 1;
        self.witness = Some(witness);
    }

    /// A packet has come that answers no request of ours.
    pub(super) fn on_unasked_packet(&mut self, now: Duration, sender: SocketAddr) {
        if self.witness.is_some_and(|it| it.ip() == sender.ip() && it.port() != sender.port()) {
            self.last_probe = Some(now);
        }
    }

    pub(super) fn on_report(&mut self, now: Duration, reporter: Host, outcome: Outcome) {
        self.tcp.on_report(now, reporter, outcome != Outcome::TcpClosed);
        if outcome != Outcome::TcpClosed {
            self.udp.on_report(now, reporter, outcome == Outcome::BothOpen);
        }
    }

    /// `None` while we cannot tell. A node on loopback does not expect strangers.
    pub(super) fn verdict(&self, now: Duration, is_on_loopback: bool) -> Option<bool> {
        // We begin to ask again after half of this time, so it takes twenty liars in a row to end it.
        let was_probed = self.last_probe.is_some_and(|time| now < time + 2 * LIFETIME);
        if self.udp.is_closed(now) && !was_probed {
            return Some(false);
        }
        if self.last_inbound.is_some_and(|time| now < time + LIFETIME) {
            return Some(true);
        }
        if self.tcp.majority(now) == Some(true) {
            return (was_probed || self.udp.majority(now) == Some(true)).then_some(true);
        }
        let has_waited = now >= self.since + PATIENCE && !is_on_loopback;
        (self.tcp.is_closed(now) || has_waited).then_some(false)
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use rand::prelude::*;

    use super::*;

    const START: Duration = Duration::ZERO;

    #[test]
    fn a_few_failures_make_a_verdict_and_a_real_inbound_peer_overrules_them() {
        let mut reachability = Reachability::new(START);
        for subnet in 0..MIN_FAILURES {
            assert_eq!(reachability.verdict(START, false), None);
            reachability.on_report(
                START,
                Host::of([10, 0, subnet as u8, 1].into()),
                Outcome::TcpClosed,
            );
        }
        assert_eq!(reachability.verdict(START, false), Some(false));
        reachability.on_inbound_peer(START);
        assert_eq!(reachability.verdict(START, false), Some(true));
    }

    /// The seconds of a day in which a node with an inbound peer takes itself for unreachable, if every third
    /// witness, at random, sends no packet and says that the UDP port is closed.
    fn seconds_of_false_alarm(sees_probes: bool) -> usize {
        let (mut reachability, mut rng) = (Reachability::new(START), StdRng::seed_from_u64(0));
        let is_false_alarm = |now: &Duration| {
            reachability.on_inbound_peer(*now);
            if reachability.is_request_due(*now) {
                let ip = IpAddr::from([10, 0, rng.random(), 1]);
                reachability.on_request(*now, (ip, 1).into());
                let is_liar = rng.random_ratio(1, 3);
                if !is_liar && sees_probes {
                    reachability.on_unasked_packet(*now, (ip, 2).into());
                }
                let outcome = if is_liar { Outcome::UdpClosed } else { Outcome::BothOpen };
                reachability.on_report(*now, Host::of(ip), outcome);
            }
            *now > LIFETIME && reachability.verdict(*now, false) != Some(true)
        };
        (0..86_400).map(Duration::from_secs).filter(is_false_alarm).count()
    }

    #[test]
    fn liars_cannot_deny_a_udp_port_at_which_packets_have_been_seen_to_come() {
        assert!(seconds_of_false_alarm(false) > 0, "the control");
        assert_eq!(seconds_of_false_alarm(true), 0);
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
