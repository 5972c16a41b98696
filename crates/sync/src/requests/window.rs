//! How much is asked for at once, while there are fellow joiners.
//!
//! Every peer then has dozens of other askers. If each asker kept all its peers busy, as a lone joiner does, every
//! request would wait for seconds. New pieces would spread slowly, and be fetched from the servers many times.

use std::time::Duration;

use super::downlink::Downlink;
use crate::crowd::Source;
use crate::peers::Peer;

/// A window has what its peers send in this long and so many round trips. Requests come to each peer at
/// random, so its uplink is busy only if some are always waiting.
pub(super) const QUEUE_TIME: Duration = Duration::from_millis(500);
const ROUND_TRIPS: u32 = 2;

/// A longer round trip is time in a queue, which a larger window would only add to.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);

/// A window is shared out in this many requests, of at least this size.
const REQUESTS: usize = 8;
const MIN_REQUEST_BYTES: usize = 24 << 10;

/// The nearest fellows' window is this much larger. One that went by the rate alone would keep a slow joiner slow.
pub(super) const FELLOWS_EXTRA_BYTES: usize = 192 << 10;

/// So is the servers', by this much, unless the way to them is shared with near fellows. What they send is new to
/// the crowd, and must not be crowded out by the trade among fellows.
pub(super) const SERVERS_EXTRA_BYTES: usize = 64 << 10;

/// At this many times its size the servers' window no longer holds anything back.
const MAX_WIDENING: usize = 4;

/// Far fellows are left alone while the servers deliver this many times what all of them could. Their uplinks are then
/// thin, and their own requests would wait behind our pieces.
const NEGLIGIBLE_DIVISOR: f64 = 4.0;

/// The rates at which each kind of peer has been delivering.
#[derive(Debug, Default)]
pub(super) struct Rates([Downlink; Source::ALL.len()]);

impl Rates {
    pub(super) fn on_reply(&mut self, source: Source, bytes: usize, now: Duration) {
        self.0[source as usize].on_reply(bytes, now);
    }

    /// Whether so many `bytes_per_second` are little beside what the servers have been delivering.
    pub(super) fn is_negligible(&self, bytes_per_second: f64, now: Duration) -> bool {
        bytes_per_second < self.0[Source::Server as usize].rate(now) / NEGLIGIBLE_DIVISOR
    }

    /// Empty windows, for peers with these round trips.
    pub(super) fn windows(
        &self,
        round_trip: impl Fn(Source) -> Duration,
        now: Duration,
    ) -> Windows {
        let limit_bytes = Source::ALL.map(|source| {
            let time = QUEUE_TIME + round_trip(source).min(MAX_ROUND_TRIP) * ROUND_TRIPS;
            (self.0[source as usize].rate(now) * time.as_secs_f64()) as usize
        });
        Windows { limit_bytes, asked_bytes: Default::default(), spares_far_fellows: false }
    }
}

/// The room for requests to each kind of peer, in one dispatch. There is always room for one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Windows {
    limit_bytes: [usize; Source::ALL.len()],
    asked_bytes: [usize; Source::ALL.len()],
    /// Whether far fellows are asked only until they have been measured.
    pub spares_far_fellows: bool,
}

impl Windows {
    pub(super) fn has_room(&self, peer: &Peer) -> bool {
        let source = peer.source();
        let is_spared = self.spares_far_fellows
            && source == Source::Far
            && peer.pace().measured_rate().is_some();
        !is_spared && self.asked_bytes[source as usize] <= self.limit_bytes[source as usize]
    }

    pub(super) fn request_bytes(&self, source: Source) -> usize {
        MIN_REQUEST_BYTES.max(self.limit_bytes[source as usize] / REQUESTS)
    }

    pub(super) fn widen(&mut self, source: Source, bytes: usize) {
        self.limit_bytes[source as usize] += bytes;
    }

    /// Widens the servers' window where they outnumber the fellows, and so have few other askers, or send more than those do.
    pub(super) fn share_servers(&mut self, servers: usize, fellows: usize) {
        let [limit_bytes, far_bytes, near_bytes] = &mut self.limit_bytes;
        let by_rate = (*limit_bytes / (*far_bytes + *near_bytes + FELLOWS_EXTRA_BYTES))
            .clamp(1, MAX_WIDENING);
        *limit_bytes *= servers.div_ceil(fellows.max(1)).max(by_rate);
    }

    pub(super) fn on_request(&mut self, source: Source, bytes: usize) {
        self.asked_bytes[source as usize] += bytes;
    }
}
