//! Tells a connection that was cut from one that is only slow.
//!
//! Any byte is a sign of life, even in the middle of a message. Time is counted in beats that we
//! were awake for, so a pause of our own, however long, is two at most. Beats in which we had
//! stopped reading are not counted at all.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use super::Link;
use crate::hub::Hub;
use crate::rlpx::PING;

const BEAT: Duration = Duration::from_secs(1);

/// After this many beats without bytes in one direction, we ping. That makes the peer speak, and
/// lets it hear us while its own pings are stuck behind what it sends.
const PING_BEATS: u32 = 3;

/// The silence that ends a connection. It leaves the first ping seven seconds to come back.
const MIN_PATIENCE_BEATS: u32 = 10;

/// Even a connection that has been slow before is given up after this, as other clients do.
const MAX_PATIENCE_BEATS: u32 = 30;

/// What has passed through a socket.
#[derive(Default)]
pub(crate) struct Traffic {
    received: AtomicU64,
    sent: AtomicU64,
    held: AtomicBool,
}

impl Traffic {
    pub(crate) fn received(&self) -> u64 {
        self.received.load(Relaxed)
    }

    pub(super) fn count_received(&self, bytes: usize) {
        self.received.fetch_add(bytes as u64, Relaxed);
    }

    pub(super) fn count_sent(&self, bytes: usize) {
        self.sent.fetch_add(bytes as u64, Relaxed);
    }

    /// Says whether we have stopped reading for a reason of our own.
    pub(super) fn set_held(&self, held: bool) {
        self.held.store(held, Relaxed);
    }
}

/// Pings when needed, and returns when the peer is given up.
pub(super) async fn until_silent(hub: &Hub, link: &Link) {
    let (mut pulse, mut beats) = (Keepalive::default(), hub.ticks(BEAT));
    loop {
        beats.tick().await;
        match pulse.beat(&link.traffic) {
            Verdict::Fine => {}
            Verdict::Ping => link.outbox.signal(PING),
            Verdict::Dead => return,
        }
    }
}

/// Sleeps for `seconds` in which this process was running, and up to one more.
pub(super) async fn awake_for(hub: &Hub, seconds: u32) {
    let mut beats = hub.ticks(BEAT);
    for _ in 0..seconds + 2 {
        beats.tick().await;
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
    received: Quiet,
    sent: Quiet,
    /// The longest silence that this connection has come back from.
    survived_beats: u32,
}

impl Keepalive {
    fn beat(&mut self, traffic: &Traffic) -> Verdict {
        let before = self.received.beats;
        if !traffic.held.load(Relaxed) && self.received.beat(traffic.received()) == 0 {
            self.survived_beats = self.survived_beats.max(before);
        }
        let (deaf, mute) = (self.received.beats, self.sent.beat(traffic.sent.load(Relaxed)));
        if deaf >= (3 * self.survived_beats).clamp(MIN_PATIENCE_BEATS, MAX_PATIENCE_BEATS) {
            Verdict::Dead
        } else if mute == PING_BEATS || (deaf == PING_BEATS && deaf != before) {
            Verdict::Ping
        } else {
            Verdict::Fine
        }
    }
}

/// For how many beats a counter has stood still.
#[derive(Default)]
struct Quiet {
    bytes: u64,
    beats: u32,
}

impl Quiet {
    fn beat(&mut self, bytes: u64) -> u32 {
        self.beats = if bytes == self.bytes { self.beats + 1 } else { 0 };
        self.bytes = bytes;
        self.beats
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs up to 100 beats, with a byte arriving before each for which `arrives` holds. Gives the
    /// beat of death, and the number of pings.
    fn run(traffic: &Traffic, arrives: impl Fn(u32) -> bool) -> (Option<u32>, u32) {
        let (mut pulse, mut pings) = (Keepalive::default(), 0);
        for beat in 1..=100 {
            traffic.count_received(arrives(beat).into());
            match pulse.beat(traffic) {
                Verdict::Fine => {}
                Verdict::Ping => {
                    pings += 1;
                    traffic.count_sent(1);
                }
                Verdict::Dead => return (Some(beat), pings),
            }
        }
        (None, pings)
    }

    #[test]
    fn a_cut_connection_is_given_up_after_ten_beats() {
        assert_eq!(run(&Traffic::default(), |beat| beat <= 20).0, Some(30));
    }

    #[test]
    fn a_trickle_keeps_a_connection_and_the_peer_keeps_hearing_us() {
        assert_eq!(run(&Traffic::default(), |_| true), (None, 25));
    }

    #[test]
    fn a_connection_that_has_been_slow_is_given_longer() {
        assert_eq!(run(&Traffic::default(), |beat| [8, 25, 50].contains(&beat)).0, Some(80));
    }

    #[test]
    fn while_we_do_not_read_the_peer_is_not_blamed_and_still_hears_us() {
        let traffic = Traffic::default();
        traffic.set_held(true);
        assert_eq!(run(&traffic, |_| false), (None, 25));
    }
}
