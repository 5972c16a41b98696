//! What we know of one peer, and the share of the work that follows from it.
//!
//! A peer is sized and paced by what it has been seen to deliver, never by what it claims. Nobody
//! is benched for good: each failure doubles a rest, up to a few seconds, and one good answer ends
//! it.

use std::ops::RangeInclusive;
use std::time::Duration;

use larkspur_wire::{Reputation, Subnet};

use super::holdings::Holdings;
use crate::ewma::Ewma;
use crate::task::Capacity;

/// What a peer is assumed to do until it has been measured. Its first request then has 64 KB.
const FIRST_RATE: f64 = 32_000.0;
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(400);

/// Rates are divided by, so none is taken to be less than this.
const MIN_RATE: f64 = 1000.0;

/// A first rate is taken only from a request of more than this share of the full size.
const FIRST_SAMPLE_SHARE: f64 = 0.25;

/// Replies that arrive together are taken to be this far apart, so that their rate is finite.
const MIN_REPLY_SECONDS: f64 = 1e-4;

/// A reply carries about 5 KB of proof, which is 1% of this. A request grows toward this size
/// while it takes no longer than [`LONG_REQUEST`], and beyond it to take [`SHORT_REQUEST`].
const EFFICIENT_BYTES: f64 = 512_000.0;
const LONG_REQUEST: f64 = 2.0;
const SHORT_REQUEST: f64 = 0.25;

/// The least that is worth a request, and a little under the most that go-ethereum answers.
const MIN_BYTES: f64 = 16_000.0;
const MAX_BYTES: f64 = 1_300_000.0;

/// The next request goes out this long, plus two round trips, before the last is due.
const PIPELINE_SLACK: Duration = Duration::from_millis(100);

/// Small requests count too, so that a peer's queue of them stays short.
const MAX_REQUESTS: usize = 12;

/// The rest after a first failure, and the longest.
const FIRST_REST: Duration = Duration::from_millis(100);
const LONGEST_REST: Duration = Duration::from_secs(8);

/// A peer that keeps us waiting this long, for an answer or for a root, may as well be replaced.
const PATIENCE: Duration = Duration::from_secs(2);

/// A peer that has failed this many times in a row is useless.
const USELESS_FAILURES: u32 = 2;

/// A lie counts as this many failures more than a refusal does.
const LIE_FAILURES: u32 = 4;

/// Each failure leaves a peer this share of its say in the pivot.
const WEIGHT_AFTER_FAILURE: f64 = 0.25;

/// Further failures change neither its say nor its rest, which is then the longest.
const MAX_FAILURES_COUNTED: u32 = 8;

/// What is known of a peer as soon as it has connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection {
    /// Whether it speaks lark/1 as well as snap/1.
    pub lark: bool,
    /// The subnet of its address. Identities are free and addresses are not, so this is the unit in
    /// which chances are shared out.
    pub subnet: Subnet,
    /// Whether we dialled it. Anyone can arrange to dial us.
    pub dialled: bool,
}

/// One connected peer.
#[derive(Debug)]
pub(crate) struct Peer {
    connection: Connection,
    holdings: Holdings,
    reputation: Reputation,
    connected_at: Duration,
    /// Requests that it has not answered, and the bytes expected of them.
    requests: usize,
    expected_bytes: usize,
    /// When the last of them should be answered.
    busy_until: Duration,
    /// Since when one of them has been late.
    late_since: Option<Duration>,
    /// Requests that we stopped waiting for, and whose replies are therefore no offence.
    abandoned: usize,
    /// The cap that the settings put on a request.
    max_bytes: usize,
    rate: Ewma,
    round_trip: Option<Duration>,
    last_reply: Duration,
    failures: u32,
    failed_at: Duration,
    rest_until: Duration,
    /// Until when it is not asked for code, having lacked some.
    code_rest_until: Option<Duration>,
}

impl Peer {
    pub(super) fn new(connection: Connection, max_bytes: usize, now: Duration) -> Self {
        Self {
            connection,
            holdings: Holdings::default(),
            reputation: Reputation::Unknown,
            connected_at: now,
            requests: 0,
            expected_bytes: 0,
            busy_until: Duration::ZERO,
            late_since: None,
            abandoned: 0,
            max_bytes,
            rate: Ewma::default(),
            round_trip: None,
            last_reply: Duration::ZERO,
            failures: 0,
            failed_at: Duration::ZERO,
            rest_until: Duration::ZERO,
            code_rest_until: None,
        }
    }

    pub(crate) fn connection(&self) -> Connection {
        self.connection
    }

    pub(crate) fn holdings(&self) -> &Holdings {
        &self.holdings
    }

    pub(crate) fn reputation(&self) -> Reputation {
        self.reputation
    }

    /// Takes in its `Holding` message.
    pub(crate) fn announced(
        &mut self,
        roots: Option<RangeInclusive<u64>>,
        blocks: Option<RangeInclusive<u64>>,
    ) {
        self.holdings.announced(roots, blocks);
    }

    pub(super) fn assume_window(&mut self, window: RangeInclusive<u64>) {
        if !self.connection.lark {
            self.holdings.assume(window);
        }
    }

    /// Notes that it refused root `number`.
    pub(crate) fn refused(&mut self, number: u64) {
        if !self.connection.lark {
            self.holdings.refused(number);
        }
    }

    /// What it can take on, with `seconds_left` of the download to go.
    pub(crate) fn capacity(&self, seconds_left: f64) -> Capacity {
        let bytes = self.request_size(seconds_left);
        Capacity {
            roots: self.holdings.roots(),
            blocks: self.holdings.blocks(),
            serves_code: self.code_rest_until.is_none(),
            bytes,
            urgent_bytes: bytes.min(self.brief_size()),
        }
    }

    pub(super) fn is_delivering(&self) -> bool {
        self.requests > 0 && self.late_since.is_none()
    }

    /// Notes since when its oldest late request has been late, if it has one.
    pub(crate) fn set_late_since(&mut self, since: Option<Duration>) {
        self.late_since = since;
    }

    /// Notes that we stopped waiting for a request, whose reply may still come.
    pub(crate) fn abandon(&mut self, expected_bytes: usize, now: Duration) {
        self.forget(expected_bytes, now);
        self.abandoned += 1;
    }

    /// Whether a reply that matches no request can be put down to an abandoned one.
    pub(crate) fn excuse_reply(&mut self) -> bool {
        self.abandoned.checked_sub(1).map(|left| self.abandoned = left).is_some()
    }

    pub(crate) fn measured_rate(&self) -> Option<f64> {
        self.rate.get()
    }

    /// The useful bytes that it delivers in a second.
    pub(crate) fn rate(&self) -> f64 {
        self.rate.get().unwrap_or(FIRST_RATE).max(MIN_RATE)
    }

    /// The least time that it has taken to answer.
    pub(crate) fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// Whether it has answered, its last answer was good, and none is overdue.
    pub(crate) fn is_sound(&self) -> bool {
        self.round_trip.is_some() && self.failures == 0 && self.late_since.is_none()
    }

    /// How much its holding a root speaks for that root as the pivot.
    pub(crate) fn weight(&self) -> f64 {
        self.rate() * WEIGHT_AFTER_FAILURE.powi(self.failures.min(MAX_FAILURES_COUNTED) as i32)
    }

    /// How many bytes to ask of it at once, with `seconds_left` of the download to go. Requests
    /// shrink toward the end, so that all peers finish together.
    pub(crate) fn request_size(&self, seconds_left: f64) -> usize {
        let seconds = (EFFICIENT_BYTES / self.rate()).clamp(SHORT_REQUEST, LONG_REQUEST);
        let seconds = seconds.min(seconds_left.max(SHORT_REQUEST));
        ((self.rate() * seconds).clamp(MIN_BYTES, MAX_BYTES) as usize).min(self.max_bytes)
    }

    /// A size for requests that others wait on, such as one level of a heal.
    pub(crate) fn brief_size(&self) -> usize {
        self.request_size(0.0)
    }

    /// When it would have answered a request for `bytes` sent now.
    pub(crate) fn due(&self, bytes: usize, now: Duration) -> Duration {
        let start = self.busy_until.max(now + self.round_trip.unwrap_or(FIRST_ROUND_TRIP));
        start + Duration::from_secs_f64(bytes as f64 / self.rate())
    }

    /// Whether it should be sent another request now.
    pub(crate) fn has_room(&self, now: Duration) -> bool {
        // Until it has been measured, and after a failure, it gets one request at a time.
        let (Some(round_trip), Some(rate), 0) = (self.round_trip, self.rate.get(), self.failures)
        else {
            return self.requests == 0 && now >= self.rest_until;
        };
        let ahead = round_trip * 2 + PIPELINE_SLACK;
        let max_bytes = self.request_size(f64::MAX) as f64 + rate * ahead.as_secs_f64();
        self.late_since.is_none()
            && self.requests < MAX_REQUESTS
            && self.busy_until < now + ahead
            && (self.expected_bytes as f64) < max_bytes
    }

    /// Notes a request, and returns when its answer is due.
    pub(crate) fn ask(&mut self, expected_bytes: usize, now: Duration) -> Duration {
        self.busy_until = self.due(expected_bytes, now);
        self.requests += 1;
        self.expected_bytes += expected_bytes;
        self.busy_until
    }

    /// Notes that a request is no longer awaited.
    pub(crate) fn forget(&mut self, expected_bytes: usize, now: Duration) {
        self.requests -= 1;
        self.expected_bytes -= expected_bytes;
        self.busy_until = now + Duration::from_secs_f64(self.expected_bytes as f64 / self.rate());
    }

    /// Notes a reply to a request sent at `sent`, and returns how long the peer worked on it alone.
    pub(crate) fn replied(&mut self, sent: Duration, now: Duration) -> Duration {
        self.round_trip = Some(self.round_trip.map_or(now - sent, |least| least.min(now - sent)));
        let began = sent.max(self.last_reply);
        self.last_reply = now;
        now - began
    }

    /// Credits it with `bytes` that verified, of `expected_bytes`, which took it `took`.
    pub(crate) fn delivered(&mut self, bytes: usize, expected_bytes: usize, took: Duration) {
        // A small request says little about the rate: its time is mostly the round trip.
        let weight =
            (expected_bytes.max(bytes) as f64 / self.request_size(f64::MAX) as f64).min(1.0);
        if self.rate.get().is_some() || weight > FIRST_SAMPLE_SHARE {
            let seconds = took.as_secs_f64().max(MIN_REPLY_SECONDS);
            self.rate.add_weighted(bytes as f64, seconds, weight * weight);
        }
    }

    pub(crate) fn succeeded(&mut self) {
        (self.failures, self.rest_until) = (0, Duration::ZERO);
    }

    /// Notes the failure of a request sent at `sent`. Requests that were on their way together fail
    /// together, as when it drops our root, and count once.
    pub(crate) fn failed(&mut self, sent: Duration, now: Duration) {
        if self.failures == 0 || sent > self.failed_at {
            self.rest(now);
        }
    }

    fn rest(&mut self, now: Duration) {
        self.failed_at = now;
        let rest = FIRST_REST * (1 << self.failures.min(MAX_FAILURES_COUNTED));
        self.rest_until = now + rest.min(LONGEST_REST);
        self.failures = self.failures.saturating_add(1);
    }

    pub(crate) fn lied(&mut self, now: Duration) {
        self.reputation = Reputation::Liar;
        self.failures = self.failures.saturating_add(LIE_FAILURES);
        self.rest(now);
    }

    /// Code that no live account names may be gone from every peer. That is no failure of theirs,
    /// and must not keep them from the healing that will show it.
    pub(crate) fn lacked_code(&mut self, now: Duration) {
        self.code_rest_until = Some(now + PATIENCE);
    }

    /// Lets time pass, and returns its reputation if that has changed. A liar stays one.
    pub(crate) fn review(&mut self, has_something: bool, now: Duration) -> Option<Reputation> {
        self.code_rest_until.take_if(|until| now >= *until);
        let useless = self.failures >= USELESS_FAILURES
            || self.late_since.is_some_and(|since| now > since + PATIENCE)
            || self.round_trip.is_some_and(|least| least > PATIENCE)
            || (!has_something && now > self.connected_at + PATIENCE);
        let earned = match self.round_trip {
            _ if useless => Reputation::Useless,
            Some(_) if self.failures == 0 => Reputation::Useful,
            _ => Reputation::Unknown,
        };
        let changed = ![earned, Reputation::Liar].contains(&self.reputation);
        changed.then(|| {
            self.reputation = earned;
            earned
        })
    }
}
