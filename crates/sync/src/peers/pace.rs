//! How fast one peer is, and so how much to ask of it and when.
//!
//! Only bytes that have verified count, and all the time that the peer took does. So a refusal earns
//! nothing however quick it is, and cannot be used to hide the time of the reply after it.

use std::time::Duration;

use crate::ewma::Ewma;
use crate::task::{HEADER_BYTES, HEAL_RANGE_BYTES};

/// What a peer is assumed to do until it has been measured. Its first request then has 24 KB, so
/// that fifty at once take a slow link a few seconds.
const FIRST_RATE: f64 = 12_000.0;
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(400);

/// Rates are divided by, so none is taken to be less than this.
const MIN_RATE: f64 = 1000.0;

/// A first rate is taken only from a request of more than this share of the full size. The urgent
/// requests of a heal, which are a quarter of it at first, must count.
const FIRST_SAMPLE_SHARE: f64 = 0.2;

/// Replies that arrive together are taken to be this far apart, so that their rate is finite.
const MIN_REPLY_SECONDS: f64 = 1e-4;

/// A reply carries about 5 KB of proof, which is 1% of this. A request grows toward this size
/// while it takes no longer than [`LONG_REQUEST`], and beyond it to take [`SHORT_REQUEST`].
const EFFICIENT_BYTES: f64 = 512_000.0;
const LONG_REQUEST: f64 = 2.0;
const SHORT_REQUEST: f64 = 0.25;

/// The least that is worth a request, and a little under the most that go-ethereum answers.
pub(super) const MIN_BYTES: f64 = 16_000.0;
const MAX_BYTES: f64 = 1_300_000.0;

/// The next request goes out this long, plus two round trips, before the last is due.
const PIPELINE_SLACK: Duration = Duration::from_millis(100);

/// So many requests may be open besides the largest ones that fill two round trips. Small ones count too, so
/// that its queue of them stays short.
const MAX_QUEUED_REQUESTS: usize = 12;

/// Servers drop what is beyond 128. The default backlog has room for fewer of the largest replies than this.
const MAX_REQUESTS: usize = 96;

/// A heal that is in a hurry may keep this many requests open, whatever the rate. A rate that was
/// measured in narrow levels shows only the round trip, and would have a wide level take several.
const HURRIED_REQUESTS: usize = 64;

/// The least that a peer is asked for at once in such a heal: a few branches.
pub(crate) const MIN_HURRIED_BYTES: usize = 2000;

/// Replies that take this many times the round trip have waited behind others.
const QUEUEING_FACTOR: f64 = 1.5;

/// After a short answer to a heal, a peer is asked for this many times as much as it sent. An answer of
/// the same size then has over half of that, and is no failure. Each whole answer adds as much again.
const HEAL_GROWTH: f64 = 1.25;

/// A fellow's next turn comes this many times its usual reply's time after its last. So each is asked in
/// inverse proportion to how long it takes, and one that was slow once is not left out for good.
const TURN_FACTOR: f64 = 4.0;

/// A busy server may have this many requests open, if the last are for trie nodes.
const MAX_REQUESTS_WITH_NODES: usize = 4;

/// One peer's measured speed, and the requests that it is working on.
#[derive(Debug, Default)]
pub(crate) struct Pace {
    /// The cap that the settings put on a request.
    limit_bytes: usize,
    /// Verified bytes a second.
    rate: Ewma,
    /// The least time that a verified reply has taken.
    round_trip: Option<Duration>,
    /// The seconds that its recent replies have taken.
    reply_seconds: Ewma,
    /// The most that it is asked for in a heal, once it has ended an answer early. Servers limit their
    /// lookups and their time too, and in some states those run out long before the bytes.
    heal_limit_bytes: Option<f64>,
    /// The requests that it has not answered, and the bytes expected of them.
    requests: usize,
    expected_bytes: usize,
    /// When the last of them should be answered.
    busy_until: Duration,
    last_reply_at: Duration,
}

/// How long one reply took.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    /// From the request to the reply.
    pub elapsed: Duration,
    /// The part of that after the peer's previous reply, in which it worked on this one alone.
    working: Duration,
}

impl Pace {
    pub(super) fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, ..Self::default() }
    }

    pub(crate) fn measured_rate(&self) -> Option<f64> {
        self.rate.get()
    }

    pub(crate) fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// Its rate in bytes a second, or a low guess.
    pub(super) fn rate(&self) -> f64 {
        self.rate.get().unwrap_or(FIRST_RATE).max(MIN_RATE)
    }

    /// The bytes that are expected of its open requests.
    pub(super) fn expected_bytes(&self) -> usize {
        self.expected_bytes
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.requests == 0
    }

    pub(crate) fn open_requests(&self) -> usize {
        self.requests
    }

    /// How many bytes to ask of it at once, with `seconds_left` of the download to go. Requests
    /// shrink toward the end, so that all peers finish together.
    pub(super) fn request_bytes(&self, seconds_left: f64) -> usize {
        let seconds = (EFFICIENT_BYTES / self.rate()).clamp(SHORT_REQUEST, LONG_REQUEST);
        let seconds = seconds.min(seconds_left.max(SHORT_REQUEST));
        ((self.rate() * seconds).clamp(MIN_BYTES, MAX_BYTES) as usize).min(self.limit_bytes)
    }

    /// A size for requests that others wait on, such as one level of a heal.
    pub(crate) fn urgent_bytes(&self) -> usize {
        self.request_bytes(0.0)
    }

    /// How many bytes of a heal to ask of it at once.
    pub(super) fn heal_bytes(&self) -> usize {
        self.urgent_bytes().min(self.heal_limit_bytes.map_or(usize::MAX, |bytes| bytes as usize))
    }

    /// The same in a hurry: what it sends in a round trip. Nothing below a node can be asked for
    /// until the whole reply is in, and the rest of a level may be quicker from others.
    pub(super) fn hurried_bytes(&self) -> usize {
        let bytes = self.rate() * self.round_trip.unwrap_or(FIRST_ROUND_TRIP).as_secs_f64();
        (bytes as usize).max(MIN_HURRIED_BYTES).min(self.heal_bytes())
    }

    /// Notes that its answer to a heal had only `bytes`, far fewer than were asked for.
    pub(crate) fn on_short_heal(&mut self, bytes: usize) {
        self.heal_limit_bytes = Some(bytes as f64 * HEAL_GROWTH);
    }

    pub(crate) fn on_whole_heal(&mut self) {
        let grown = self.heal_limit_bytes.map(|bytes| bytes * HEAL_GROWTH);
        self.heal_limit_bytes = grown.filter(|bytes| *bytes < MAX_BYTES);
    }

    /// When it would have answered a request for `bytes` sent now.
    pub(crate) fn due(&self, bytes: usize, now: Duration) -> Duration {
        let start = self.busy_until.max(now + self.round_trip.unwrap_or(FIRST_ROUND_TRIP));
        start + Duration::from_secs_f64(bytes as f64 / self.rate())
    }

    /// Whether another request is needed now to keep it busy. Until it has been measured, it gets
    /// one at a time, unless those ask for no more than headers. They are too small to measure it by.
    pub(super) fn has_room(&self, now: Duration) -> bool {
        let (Some(round_trip), Some(rate)) = (self.round_trip, self.rate.get()) else {
            let are_headers = self.expected_bytes == self.requests * HEADER_BYTES;
            return self.is_idle()
                || (are_headers
                    && self.round_trip.is_some()
                    && self.requests < MAX_QUEUED_REQUESTS);
        };
        // A longer round trip is time in a queue, which a deeper pipeline would only add to.
        let ahead = (round_trip * 2).min(Duration::from_secs_f64(LONG_REQUEST)) + PIPELINE_SLACK;
        let max_bytes = self.request_bytes(f64::MAX) as f64 + rate * ahead.as_secs_f64();
        let on_the_way = (rate * (round_trip * 2).as_secs_f64() / MAX_BYTES) as usize;
        self.requests < (MAX_QUEUED_REQUESTS + on_the_way).min(MAX_REQUESTS)
            && self.busy_until < now + ahead
            && (self.expected_bytes as f64) < max_bytes
    }

    /// A fellow's place in the queue for work: the earliest goes first.
    pub(crate) fn next_turn(&self) -> Duration {
        let seconds = self.reply_seconds.get().unwrap_or(0.0) * (1 + self.requests) as f64;
        self.last_reply_at + Duration::from_secs_f64(seconds * TURN_FACTOR)
    }

    /// How long its recent replies have taken.
    pub(super) fn reply_time(&self) -> Option<Duration> {
        self.reply_seconds.get().map(Duration::from_secs_f64)
    }

    pub(super) fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub(super) fn has_room_for_nodes(&self) -> bool {
        self.requests < MAX_REQUESTS_WITH_NODES
    }

    pub(super) fn has_room_in_a_hurry(&self) -> bool {
        self.requests < HURRIED_REQUESTS
    }

    /// Whether it has only the ranges of a heal to answer, each with its proof, and takes more without delay.
    /// Those are too small to move its rate, so the rate cannot say how many.
    pub(super) fn has_room_for_heal_ranges(&self) -> bool {
        self.expected_bytes <= self.requests * 2 * HEAL_RANGE_BYTES
            && self.has_room_in_a_hurry()
            && !self.is_queueing()
    }

    /// Whether its replies wait for a link or a processor, so that more bytes would take more time.
    pub(crate) fn is_queueing(&self) -> bool {
        let (Some(round_trip), Some(seconds)) = (self.round_trip, self.reply_seconds.get()) else {
            return true;
        };
        seconds > round_trip.as_secs_f64() * QUEUEING_FACTOR
    }

    /// Notes a request, and returns when its reply is due.
    pub(crate) fn on_request(&mut self, expected_bytes: usize, now: Duration) -> Duration {
        self.busy_until = self.due(expected_bytes, now);
        self.requests += 1;
        self.expected_bytes += expected_bytes;
        self.busy_until
    }

    /// Notes that a request is no longer awaited.
    pub(crate) fn on_request_ended(&mut self, expected_bytes: usize, now: Duration) {
        self.requests -= 1;
        self.expected_bytes -= expected_bytes;
        self.busy_until = now + Duration::from_secs_f64(self.expected_bytes as f64 / self.rate());
    }

    /// Times a reply to a request sent at `sent`.
    pub(crate) fn on_reply(&mut self, sent: Duration, now: Duration) -> Timing {
        self.reply_seconds.add((now - sent).as_secs_f64(), 1.0);
        self.take_time(sent, now)
    }

    /// Counts the time of a request that has timed out, so that the next one is smaller.
    pub(crate) fn on_timeout(&mut self, sent: Duration, now: Duration) {
        // Without a rate that time would be lost, and the late reply would seem fast.
        if self.rate.get().is_some() {
            let timing = self.take_time(sent, now);
            self.on_unproven(timing);
        }
    }

    fn take_time(&mut self, sent: Duration, now: Duration) -> Timing {
        let began = sent.max(std::mem::replace(&mut self.last_reply_at, now));
        Timing { elapsed: now - sent, working: now - began }
    }

    /// Credits it with `bytes` that verified, where `expected_bytes` were expected.
    pub(crate) fn on_verified(&mut self, bytes: usize, expected_bytes: usize, timing: Timing) {
        self.round_trip = Some(self.round_trip.unwrap_or(Duration::MAX).min(timing.elapsed));
        self.measure(bytes, expected_bytes, timing);
    }

    /// Counts the time of a reply that proved nothing.
    pub(crate) fn on_unproven(&mut self, timing: Timing) {
        if self.rate.get().is_some() {
            self.measure(0, 0, timing);
        }
    }

    fn measure(&mut self, bytes: usize, expected_bytes: usize, timing: Timing) {
        // A small request says little about the rate, as long as its time is mostly the round trip.
        let delay = timing.working.saturating_sub(self.round_trip.unwrap_or(Duration::MAX));
        let size = (expected_bytes.max(bytes) as f64).max(self.rate() * delay.as_secs_f64());
        let weight = (size / self.request_bytes(f64::MAX) as f64).min(1.0);
        if self.rate.get().is_some() || weight > FIRST_SAMPLE_SHARE {
            let seconds = timing.working.as_secs_f64().max(MIN_REPLY_SECONDS);
            self.rate.add_weighted(bytes as f64, seconds, weight * weight);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps a peer of this rate and a round trip of 100 ms busy for 20 requests, one at a time.
    fn measured(rate: f64) -> (Pace, Duration) {
        let (mut pace, mut now) = (Pace::new(usize::MAX), Duration::ZERO);
        for _ in 0..20 {
            let (bytes, sent) = (pace.request_bytes(f64::MAX), now);
            pace.on_request(bytes, sent);
            now += Duration::from_secs_f64(0.1 + bytes as f64 / rate);
            pace.on_request_ended(bytes, now);
            let timing = pace.on_reply(sent, now);
            pace.on_verified(bytes, bytes, timing);
        }
        (pace, now)
    }

    #[test]
    fn requests_grow_to_an_efficient_size_unless_that_would_take_seconds() {
        assert_eq!(measured(1e6).0.request_bytes(f64::MAX), 512_000);
        assert_eq!(measured(1e8).0.request_bytes(f64::MAX), 1_300_000);
        assert!((90_000..100_000).contains(&measured(5e4).0.request_bytes(f64::MAX)));
    }

    #[test]
    fn a_refusal_or_a_small_reply_does_not_hide_the_time_of_the_reply_that_comes_with_it() {
        for decoy_bytes in [0, 100] {
            let (mut pace, mut now) = measured(2e5);
            for _ in 0..20 {
                let sent = now;
                now += Duration::from_secs(2);
                let [decoy, timing] = [(); 2].map(|()| pace.on_reply(sent, now));
                match decoy_bytes {
                    0 => pace.on_unproven(decoy),
                    _ => pace.on_verified(decoy_bytes, decoy_bytes, decoy),
                }
                pace.on_verified(400_000, 400_000, timing);
            }
            assert!(pace.rate() < 300_000.0, "{}", pace.rate());
        }
    }

    /// Keeps a peer busy for ten seconds. Returns the share of its `rate` that the second half used, and the most
    /// requests that were open.
    fn pipelined(rate: f64, round_trip: Duration) -> (f64, usize) {
        let (mut pace, mut open) = (Pace::new(usize::MAX), std::collections::VecDeque::new());
        let (mut now, mut last_arrival) = (Duration::ZERO, Duration::ZERO);
        let (half, mut late_bytes, mut most_open) = (Duration::from_secs(5), 0, 0);
        while now < 2 * half {
            while pace.has_room(now) {
                let bytes = pace.request_bytes(f64::MAX);
                pace.on_request(bytes, now);
                let time = Duration::from_secs_f64(bytes as f64 / rate);
                last_arrival = last_arrival.max(now + round_trip) + time;
                open.push_back((now, last_arrival, bytes));
            }
            most_open = most_open.max(open.len());
            let (sent, arrival, bytes) = open.pop_front().unwrap();
            now = arrival;
            pace.on_request_ended(bytes, now);
            let timing = pace.on_reply(sent, now);
            pace.on_verified(bytes, bytes, timing);
            if now > half {
                late_bytes += bytes;
            }
        }
        (late_bytes as f64 / (rate * half.as_secs_f64()), most_open)
    }

    #[test]
    fn a_far_peer_gets_the_requests_that_fill_its_link_and_a_near_one_few() {
        let [far, near] = [100, 10].map(|ms| pipelined(5e8, Duration::from_millis(ms)));
        assert!(far.0 > 0.95 && near.0 > 0.95, "{far:?}, {near:?}");
        assert!(near.1 < 24, "{near:?}");
    }

    #[test]
    fn the_next_request_goes_out_shortly_before_the_last_is_due() {
        let (mut pace, now) = measured(2e5);
        let due = pace.on_request(pace.request_bytes(f64::MAX), now);
        assert!(!pace.has_room(now) && pace.has_room(due - Duration::from_millis(200)));
    }
}
