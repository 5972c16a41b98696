//! How much is asked for at once, while there are fellow joiners.
//!
//! Every peer then has dozens of other askers. If each asker kept all its peers busy, as a lone joiner does, every
//! request would wait for seconds. New pieces would spread slowly, and be fetched from the servers many times.

use std::time::Duration;

use super::downlink::Downlink;
use super::slow_fellows::SlowFellows;
use crate::clock::TICK;
use crate::crowd::Source;
use crate::peers::{Peer, Peers};
use crate::task::Task;

/// A window has what its peers send in this long and so many round trips. Requests come to each peer at
/// random, so its uplink is busy only if some are always waiting.
pub(super) const QUEUE_TIME: Duration = Duration::from_millis(500);
const ROUND_TRIPS: u32 = 2;

/// A longer round trip is time in a queue, which a larger window would only add to.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);

/// A server's answers take longer than this if they queue. It is well under what a window allows for, or a window
/// that is cut for that reason would grow again.
const QUEUED_REPLY_TIME: Duration = Duration::from_millis(200);

/// A window is shared out in this many requests, of at least this size.
const REQUESTS: usize = 12;
const MIN_REQUEST_BYTES: usize = 24 << 10;

/// The nearest fellows' window is this much larger. One that went by the rate alone would keep a slow joiner slow.
/// Far ones earn it by what they deliver in a second, since at first it would flood a thin uplink.
const FELLOWS_EXTRA_BYTES: usize = 192 << 10;

/// So is the servers', by this much, unless they are the limit or the way to them is shared with near fellows. What they send is new to
/// the crowd, and must not be crowded out by the trade among fellows.
const SERVERS_EXTRA_BYTES: usize = 64 << 10;

/// At this many times its size the servers' window no longer holds anything back.
const MAX_WIDENING: usize = 4;

/// A window goes by the best rate of about this long. One that went by the present rate would shrink whenever
/// replies took a little longer than it allows for, and so lower the rate again.
const PEAK_MEMORY: Duration = Duration::from_secs(8);

/// The rates at which each kind of peer has been delivering.
#[derive(Debug, Default)]
pub(super) struct Rates {
    present: [Downlink; Source::ALL.len()],
    /// The part of all that which is blocks.
    blocks: Downlink,
    peaks: [f64; Source::ALL.len()],
    /// The empty windows, and when they were worked out.
    windows: Option<Windows>,
    reviewed_at: Duration,
    slow_fellows: SlowFellows,
}

impl Rates {
    /// Notes a far fellow's answer of so many `bytes` to a request for ranges or code that was `sent` then.
    pub(super) fn on_far_answer(
        &mut self,
        fellow: &mut Peer,
        bytes: usize,
        sent: Duration,
        now: Duration,
    ) {
        self.slow_fellows.on_answer(fellow, bytes, sent, self.total(now), now);
    }

    fn total(&self, now: Duration) -> f64 {
        self.present.iter().map(|it| it.rate(now)).sum()
    }

    pub(super) fn on_reply(&mut self, source: Source, task: &Task, bytes: usize, now: Duration) {
        self.present[source as usize].on_reply(bytes, now);
        if matches!(task, Task::Blocks(_)) {
            self.blocks.on_reply(bytes, now);
        }
    }

    /// Slow fellows rest for the sake of other peers' state. Blocks go on coming while a download stands still.
    fn slow_fellows_rest_until(&self, now: Duration) -> Option<Duration> {
        let total = self.total(now);
        self.slow_fellows.rest_until(total).filter(|_| self.blocks.rate(now) < total / 2.0)
    }

    /// Empty windows for these `peers`.
    pub(super) fn windows(&mut self, peers: &Peers, now: Duration) -> Windows {
        let recent = self.windows.filter(|_| now < self.reviewed_at + TICK / 2);
        let windows = recent.unwrap_or_else(|| self.review(peers, now));
        *self.windows.insert(windows)
    }

    fn review(&mut self, peers: &Peers, now: Duration) -> Windows {
        let fading = libm::exp(-(now - self.reviewed_at).div_duration_f64(PEAK_MEMORY));
        self.reviewed_at = now;
        for (peak, present) in self.peaks.iter_mut().zip(&self.present) {
            *peak = present.rate(now).max(*peak * fading);
        }
        let spares_servers = self.are_servers_the_limit(peers, now);
        let limit_bytes = Source::ALL.map(|source| {
            let round_trip = peers.round_trip(source).min(MAX_ROUND_TRIP);
            // The crowd learns of a piece only once it has come. So all that waits at a scarce server may be asked for twice.
            let (rate, round_trips) = match source {
                Source::Server if spares_servers => (self.present[source as usize].rate(now), 1),
                _ => (self.peaks[source as usize], ROUND_TRIPS),
            };
            (rate * (QUEUE_TIME + round_trip * round_trips).as_secs_f64()) as usize
        });
        let crowd = peers.crowd(now);
        let mut windows = Windows {
            limit_bytes,
            asked_bytes: Default::default(),
            slow_fellows_rest_until: self.slow_fellows_rest_until(now),
            usual_rate: peers.usual_fellows_rate(now),
            now,
            spares_servers,
            has_near_fellows: !crowd.near.is_empty(),
        };
        if !spares_servers {
            let good = peers.all().filter(|peer| peer.conduct().is_good());
            let servers = good.filter(|peer| !peer.is_fellow() && peer.has_delivered()).count();
            windows.share_servers(servers, crowd.traders);
        }
        if windows.has_near_fellows {
            windows.widen(Source::Near, FELLOWS_EXTRA_BYTES);
        } else {
            let earned_bytes = self.peaks[Source::Far as usize] as usize;
            windows.widen(Source::Far, FELLOWS_EXTRA_BYTES.min(earned_bytes));
            if !spares_servers {
                windows.widen(Source::Server, SERVERS_EXTRA_BYTES);
            }
        }
        windows
    }

    /// Whether requests queue at the servers and not at the fellows. Those must be delivering more than the servers could,
    /// so no claim of theirs can slow the join.
    fn are_servers_the_limit(&self, peers: &Peers, now: Duration) -> bool {
        let [_, far, near] = &self.present;
        peers.reply_time(Source::Server) > QUEUED_REPLY_TIME
            && !peers.are_fellows_busy()
            && far.rate(now) + near.rate(now) > peers.measured_rate(Source::Server)
    }
}

/// The room for requests to each kind of peer, in one dispatch. There is always room for one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Windows {
    limit_bytes: [usize; Source::ALL.len()],
    asked_bytes: [usize; Source::ALL.len()],
    /// See [`SlowFellows::rest_until`].
    slow_fellows_rest_until: Option<Duration>,
    has_near_fellows: bool,
    /// Whether the servers are the limit, and so are asked only for what no fellow has or is fetching.
    pub spares_servers: bool,
    /// See [`Peers::usual_fellows_rate`].
    usual_rate: f64,
    now: Duration,
}

impl Windows {
    pub(super) fn has_room(&self, peer: &Peer) -> bool {
        let source = peer.source();
        let is_spared = source == Source::Far
            && self.slow_fellows_rest_until.is_some_and(|all| peer.has_a_slow_rest(all, self.now));
        !is_spared
            && !peer.needs_rest(self.usual_rate, self.now)
            && self.asked_bytes[source as usize] <= self.limit_bytes[source as usize]
    }

    pub(super) fn request_bytes(&self, source: Source) -> usize {
        // A piece is passed on as it came, so small ones from the servers would make all trade small. But
        // where the way to the servers is the limit, the less is on it the less is fetched twice.
        let bytes = match self.has_near_fellows || self.spares_servers {
            true => self.limit_bytes[source as usize],
            false => self.limit_bytes.iter().sum(),
        };
        MIN_REQUEST_BYTES.max(bytes / REQUESTS)
    }

    fn widen(&mut self, source: Source, bytes: usize) {
        self.limit_bytes[source as usize] += bytes;
    }

    /// Widens the servers' window where they outnumber the fellows, and so have few other askers, or send more than those do.
    fn share_servers(&mut self, servers: usize, fellows: usize) {
        let [limit_bytes, far_bytes, near_bytes] = &mut self.limit_bytes;
        let by_rate = (*limit_bytes / (*far_bytes + *near_bytes + FELLOWS_EXTRA_BYTES))
            .clamp(1, MAX_WIDENING);
        *limit_bytes *= servers.div_ceil(fellows.max(1)).max(by_rate);
    }

    pub(super) fn on_request(&mut self, source: Source, bytes: usize) {
        self.asked_bytes[source as usize] += bytes;
    }
}
