//! Pings, and the timeout that tells a connection that was cut from one that is only slow.
//!
//! Any byte is a sign of life, even in the middle of a message. Time is counted in one-second ticks
//! during which this process ran, so a pause of our own, however long, counts as two at most. Ticks
//! in which we had stopped reading are not counted at all.
//!
//! A peer need not speak until it is pinged, and a ping can wait for minutes behind a large answer. So until the ping
//! has arrived, a peer that takes the bytes before it is not silent either.

use std::time::Duration;

use larkspur_wire::PeerId;

use crate::handle::{ConnectionHandle, Traffic};
use crate::hub::Hub;
use crate::rlpx::PING;

pub(super) const TICK: Duration = Duration::from_secs(1);

/// After this many ticks without bytes in one direction, we ping. That makes the peer speak, and
/// lets it hear us while its own pings are stuck behind what it sends.
const PING_TICKS: u32 = 3;

/// The silence that ends a connection. It leaves the first ping seven seconds to come back.
const MIN_TIMEOUT_TICKS: u32 = 10;

/// Even a connection that has been slow before is given up after this, as other clients do.
const MAX_TIMEOUT_TICKS: u32 = 30;

/// Pings when needed, tells the budget how the connection moves, and returns when the peer is given up.
pub(super) async fn until_silent(hub: &Hub, peer: PeerId, handle: &ConnectionHandle) {
    let mut keepalive = Keepalive::default();
    let mut ticks = hub.ticks(TICK);
    loop {
        ticks.tick().await;
        handle.budget.on_second(handle.traffic.received());
        match keepalive.tick(&handle.traffic, || hub.uplink.arrived_bytes(peer)) {
            Verdict::Fine => {}
            Verdict::Ping => handle.outbox.push_empty(PING),
            Verdict::Dead => return,
        }
    }
}

/// Returns when a handshake that begins now is given up. It has as long as a silent connection, which
/// allows for three round trips to a server that a crowd has overloaded.
pub(super) async fn handshake_timeout(hub: &Hub) {
    let mut ticks = hub.ticks(TICK);
    for _ in 0..MIN_TIMEOUT_TICKS + 2 {
        ticks.tick().await;
    }
}

#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    Fine,
    Ping,
    Dead,
}

#[derive(Default)]
struct Keepalive {
    received: Silence,
    sent: Silence,
    /// The longest silence that this connection has come back from.
    survived_ticks: u32,
    /// The ping that is to end the present silence.
    ping: Option<Ping>,
}

impl Keepalive {
    fn tick(&mut self, traffic: &Traffic, arrived_bytes: impl FnOnce() -> Option<u64>) -> Verdict {
        let before = self.received.ticks;
        if !traffic.is_paused() && self.received.tick(traffic.received()) == 0 {
            self.survived_ticks = self.survived_ticks.max(before);
            self.ping = None;
        }
        if let Some(ping) = &mut self.ping
            && arrived_bytes().is_some_and(|bytes| ping.is_on_its_way(traffic, bytes))
        {
            self.received.ticks = PING_TICKS;
        }
        let unheard = self.received.ticks;
        let unsent = self.sent.tick(traffic.sent());
        if unheard >= (3 * self.survived_ticks).clamp(MIN_TIMEOUT_TICKS, MAX_TIMEOUT_TICKS) {
            Verdict::Dead
        } else if unheard == PING_TICKS && self.ping.is_none() {
            self.ping = Some(Ping { queued_at: traffic.sent(), end: None, arrived_bytes: None });
            Verdict::Ping
        } else if unsent == PING_TICKS {
            Verdict::Ping
        } else {
            Verdict::Fine
        }
    }
}

/// How far a ping has got. Its places count all the bytes that the connection has sent.
struct Ping {
    queued_at: u64,
    /// Known once it has been written.
    end: Option<u64>,
    /// As of the last tick.
    arrived_bytes: Option<u64>,
}

impl Ping {
    /// Whether it has yet to reach the peer, through no fault of the peer's: that has taken more of what is before it,
    /// or all that we have written.
    fn is_on_its_way(&mut self, traffic: &Traffic, arrived_bytes: u64) -> bool {
        self.end = self.end.or(Some(traffic.last_ping_end()).filter(|end| *end > self.queued_at));
        let has_moved =
            self.arrived_bytes.replace(arrived_bytes).is_some_and(|last| last < arrived_bytes);
        self.end.is_none_or(|end| arrived_bytes < end)
            && (has_moved || arrived_bytes >= traffic.sent())
    }
}

/// For how many ticks a counter has stood still.
#[derive(Default)]
struct Silence {
    bytes: u64,
    ticks: u32,
}

impl Silence {
    fn tick(&mut self, bytes: u64) -> u32 {
        self.ticks = if bytes == self.bytes { self.ticks + 1 } else { 0 };
        self.bytes = bytes;
        self.ticks
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    /// Runs up to 100 ticks, with a byte arriving before each for which `arrives` holds. Gives the
    /// tick of death, and the number of pings.
    fn run(traffic: &Traffic, arrives: impl Fn(u32) -> bool) -> (Option<u32>, u32) {
        let (mut keepalive, mut pings) = (Keepalive::default(), 0);
        for tick in 1..=100 {
            traffic.count_received(arrives(tick).into());
            match keepalive.tick(traffic, || None) {
                Verdict::Fine => {}
                Verdict::Ping => {
                    pings += 1;
                    traffic.count_sent(1);
                }
                Verdict::Dead => return (Some(tick), pings),
            }
        }
        (None, pings)
    }

    #[test]
    fn a_cut_connection_is_given_up_after_ten_ticks() {
        assert_eq!(run(&Traffic::default(), |tick| tick <= 20).0, Some(30));
    }

    /// The tick at which a mute peer is given up. We write a byte a tick, and our first ping goes with byte `ping_at`.
    /// Its machine takes the first `taken` bytes.
    fn given_up_at(ping_at: u64, taken: u64) -> Option<u64> {
        let (mut keepalive, traffic) = (Keepalive::default(), Traffic::default());
        (1..=100).find(|&tick| {
            let verdict = keepalive.tick(&traffic, || Some(traffic.sent().min(taken)));
            traffic.count_sent(1);
            if tick >= ping_at {
                traffic.on_ping_sent();
            }
            verdict == Verdict::Dead
        })
    }

    #[test]
    fn taking_bytes_keeps_a_peer_only_until_its_ping_has_arrived() {
        assert_eq!([0, 2, 100].map(|taken| given_up_at(3, taken)), [Some(10); 3]);
        assert_eq!([0, 20, 100].map(|taken| given_up_at(50, taken)), [10, 28, 57].map(Some));
    }

    #[test]
    fn a_trickle_keeps_a_connection_and_the_peer_keeps_hearing_us() {
        assert_eq!(run(&Traffic::default(), |_| true), (None, 25));
    }

    #[test]
    fn a_connection_that_has_been_slow_is_given_longer() {
        assert_eq!(run(&Traffic::default(), |tick| [8, 25, 50].contains(&tick)).0, Some(80));
    }

    #[test]
    fn while_we_do_not_read_the_peer_is_not_blamed_and_still_hears_us() {
        let traffic = Traffic::default();
        let pause = pin!(traffic.pause_for(pending::<()>()));
        assert!(pause.poll(&mut Context::from_waker(Waker::noop())).is_pending());
        assert_eq!(run(&traffic, |_| false), (None, 25));
    }
}
