//! The time that bytes take on a link.
//!
//! Each direction of a link is a timetable. Bytes book the next free stretch of it and arrive when
//! that ends. Idle time is never made up for, so no burst exceeds the rate; and a late timer delays
//! bytes without moving the timetable, so it costs no throughput.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::Shape;

/// One direction of a link.
struct Timetable {
    bytes_per_second: u64,
    free_from: Mutex<Instant>,
}

impl Timetable {
    fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second: bytes_per_second.max(1), free_from: Mutex::new(Instant::now()) }
    }

    fn book(&self, bytes: usize, now: Instant) -> Instant {
        let nanos = (bytes as u64 * 1_000_000_000).div_ceil(self.bytes_per_second);
        let mut free_from = self.free_from.lock();
        *free_from = now.max(*free_from) + Duration::from_nanos(nanos);
        *free_from
    }
}

/// A node's link, as it is now.
pub(super) struct Link {
    pub(super) shape: Shape,
    up: Option<Timetable>,
    down: Option<Timetable>,
    cut: watch::Sender<bool>,
    bytes_in: AtomicU64,
    bytes_out: AtomicU64,
}

impl Link {
    pub(super) fn new(shape: Shape) -> Self {
        Self {
            shape,
            up: shape.uplink.map(Timetable::new),
            down: shape.downlink.map(Timetable::new),
            cut: watch::Sender::new(false),
            bytes_in: AtomicU64::new(0),
            bytes_out: AtomicU64::new(0),
        }
    }

    pub(super) fn set_cut(&self, cut: bool) {
        self.cut.send_replace(cut);
    }

    pub(super) fn bytes_in(&self) -> u64 {
        self.bytes_in.load(Relaxed)
    }

    pub(super) fn bytes_out(&self) -> u64 {
        self.bytes_out.load(Relaxed)
    }
}

/// The part of the way from one node to another that is this machine's to impose.
#[derive(Clone, Default)]
pub(super) struct Leg {
    pub(super) sender: Option<Arc<Link>>,
    pub(super) receiver: Option<Arc<Link>>,
    pub(super) delay: Duration,
}

impl Leg {
    /// The way back.
    pub(super) fn reversed(&self) -> Self {
        Self { sender: self.receiver.clone(), receiver: self.sender.clone(), delay: self.delay }
    }

    /// The most that can pass in a second.
    pub(super) fn rate(&self) -> Option<u64> {
        self.timetables().map(|table| table.bytes_per_second).min()
    }

    /// Books both links at once, and returns when the later one is done. Connections that each wait
    /// for that take turns on whichever link is their bottleneck, which gives every one its max-min
    /// fair share.
    pub(super) fn book(&self, bytes: usize) -> Instant {
        let now = Instant::now();
        self.timetables().map(|table| table.book(bytes, now)).max().unwrap_or(now)
    }

    /// How long bytes booked now would queue.
    pub(super) fn backlog(&self) -> Duration {
        let free_from = self.timetables().map(|table| *table.free_from.lock()).max();
        free_from.map_or(Duration::ZERO, |at| at.saturating_duration_since(Instant::now()))
    }

    /// Counts bytes that have come to the end of the leg.
    pub(super) fn delivered(&self, bytes: usize) {
        if let Some(sender) = &self.sender {
            sender.bytes_out.fetch_add(bytes as u64, Relaxed);
        }
        if let Some(receiver) = &self.receiver {
            receiver.bytes_in.fetch_add(bytes as u64, Relaxed);
        }
    }

    pub(super) fn is_cut(&self) -> bool {
        self.ends().any(|link| *link.cut.borrow())
    }

    /// Waits until neither end is cut off.
    pub(super) async fn whole(&self) {
        while self.is_cut() {
            for link in self.ends() {
                // The sender lives in `link`, so the wait cannot fail.
                let _ = link.cut.subscribe().wait_for(|cut| !cut).await;
            }
        }
    }

    fn ends(&self) -> impl Iterator<Item = &Arc<Link>> {
        self.sender.iter().chain(&self.receiver)
    }

    fn timetables(&self) -> impl Iterator<Item = &Timetable> {
        let up = self.sender.as_ref().and_then(|link| link.up.as_ref());
        let down = self.receiver.as_ref().and_then(|link| link.down.as_ref());
        up.into_iter().chain(down)
    }
}

/// Sleeps, except when `time` has come: the timer would round that up to its next tick.
pub(super) async fn wait_until(time: Instant) {
    if time > Instant::now() {
        tokio::time::sleep_until(time).await;
    }
}
