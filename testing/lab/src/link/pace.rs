//! The time that bytes take on a link.
//!
//! Each direction of a link is a timetable. Bytes book the next free stretch of it and arrive when
//! that ends. Idle time is never made up for, so no burst exceeds the rate; and a late timer delays
//! bytes without moving the timetable, so it costs no throughput.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

use super::table::{Table, Word};

/// A node's or a site's link, with the rates that it has on one leg.
#[derive(Clone, Copy)]
pub(super) struct Link {
    /// Its place in the table.
    pub(super) place: usize,
    pub(super) uplink: Option<u64>,
    pub(super) downlink: Option<u64>,
}

/// One end of a leg.
#[derive(Clone, Copy, Default)]
pub(super) struct End {
    /// None for a program that the lab did not start.
    pub(super) node: Option<usize>,
    /// The node's link, if it is this machine's to impose.
    pub(super) own: Option<Link>,
    /// The link of its site, if the leg crosses that too.
    pub(super) site: Option<Link>,
}

impl End {
    fn links(&self) -> impl Iterator<Item = &Link> {
        self.own.iter().chain(&self.site)
    }
}

/// The part of the way from one node to another that is this machine's to impose.
#[derive(Clone)]
pub(super) struct Leg {
    pub(super) table: Arc<Table>,
    pub(super) sender: End,
    pub(super) receiver: End,
    pub(super) delay: Duration,
    pub(super) loss: f64,
}

impl Leg {
    /// The way back.
    pub(super) fn reversed(&self) -> Self {
        Self { sender: self.receiver, receiver: self.sender, ..self.clone() }
    }

    /// The most that can pass in a second.
    pub(super) fn rate(&self) -> Option<u64> {
        self.timetables().map(|(rate, _)| rate).min()
    }

    /// Books all links at once, and returns when the last is done. Connections that each wait
    /// for that take turns on whichever link is their bottleneck, which gives every one its max-min
    /// fair share.
    pub(super) fn book(&self, bytes: usize) -> Instant {
        let now_ns = monotonic_ns();
        let (now, mut done_ns) = (Instant::now(), now_ns);
        for (rate, free_from) in self.timetables() {
            let length_ns = (bytes as u64 * 1_000_000_000).div_ceil(rate.max(1));
            let end = |free_ns: u64| free_ns.max(now_ns) + length_ns;
            let (Ok(free_ns) | Err(free_ns)) =
                free_from.fetch_update(Relaxed, Relaxed, |free_ns| Some(end(free_ns)));
            done_ns = done_ns.max(end(free_ns));
        }
        now + Duration::from_nanos(done_ns - now_ns)
    }

    /// How long bytes booked now would queue.
    pub(super) fn backlog(&self) -> Duration {
        let free_ns = self.timetables().map(|(_, free_from)| free_from.load(Relaxed)).max();
        Duration::from_nanos(free_ns.unwrap_or(0).saturating_sub(monotonic_ns()))
    }

    /// Counts bytes that have come to the end of the leg.
    pub(super) fn delivered(&self, bytes: usize) {
        for (end, word) in [(&self.sender, Word::BytesOut), (&self.receiver, Word::BytesIn)] {
            for link in end.links() {
                self.table.word(link.place, word).fetch_add(bytes as u64, Relaxed);
            }
        }
    }

    /// Draws whether a packet is lost on the way.
    pub(super) fn loses_packet(&self) -> bool {
        if self.loss == 0.0 {
            return false;
        }
        let is_lost = rand::random_bool(self.loss);
        let word = if is_lost { Word::LostPackets } else { Word::SparedPackets };
        for own in self.sender.own.iter().chain(&self.receiver.own) {
            self.table.word(own.place, word).fetch_add(1, Relaxed);
        }
        is_lost
    }

    pub(super) fn is_cut(&self) -> bool {
        let keeps_apart = |end: &End, other: &End| {
            end.own.is_some_and(|own| self.table.keeps_apart(own.place, other.node))
        };
        keeps_apart(&self.sender, &self.receiver) || keeps_apart(&self.receiver, &self.sender)
    }

    /// Waits until no fault keeps its ends apart.
    pub(super) async fn whole(&self) {
        if self.is_cut() {
            self.table.wait_until(|| !self.is_cut()).await;
        }
    }

    /// The rate of each limited link on the way, and when it is next free.
    fn timetables(&self) -> impl Iterator<Item = (u64, &AtomicU64)> {
        let up = |link: &Link| Some((link.uplink?, self.table.word(link.place, Word::UpFreeFrom)));
        let down =
            |link: &Link| Some((link.downlink?, self.table.word(link.place, Word::DownFreeFrom)));
        self.sender.links().filter_map(up).chain(self.receiver.links().filter_map(down))
    }
}

/// The clock of an `Instant`, as a number that means the same in every process.
fn monotonic_ns() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Sleeps, except when `time` has come: the timer would round that up to its next tick.
pub(super) async fn wait_until(time: Instant) {
    if time > Instant::now() {
        tokio::time::sleep_until(time).await;
    }
}
