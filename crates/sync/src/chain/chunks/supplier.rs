//! How much one peer is asked for at a time.
//!
//! A request is so small that it adds little to the peer's round trip, since no chunk can be passed on before its
//! whole reply has come. On a fast link that is still a whole block.
//!
//! The window doubles with each round trip, until that makes replies slower. A queue that was there before, such
//! as our own download, does not stop it. It is halved after a pause, because all of a peer's neighbours ask at once
//! when it is the first to have a block.

use std::time::Duration;

use larkspur_chain::{Chunking, MAX_BLOCK_BYTES, MIN_CHUNK_BYTES};
use larkspur_wire::WantedChunks;

use crate::ewma::Ewma;

/// The delay that one request should add.
const REQUEST_DELAY: Duration = Duration::from_millis(20);

/// A request is at most this many times as large as one that has been answered.
const MAX_GROWTH: u32 = 4;

/// The window grows while that adds less than this to the time of a reply, or does not double it.
const WINDOW_DELAY: Duration = Duration::from_millis(100);

/// With the highest lot, a crowded peer is left alone for this many times the delay that the crowd caused. The
/// lot counts cubed, so of twenty askers two or three hardly pause.
const GIVE_WAY_FACTOR: f64 = 400.0;

/// The most requests that are open at one peer. A larger window makes them larger.
const MAX_OPEN: usize = 4;

/// A request that has not been answered.
#[derive(Clone, Copy, Debug)]
pub(super) struct OpenRequest {
    pub id: u64,
    pub wanted: WantedChunks,
    pub chunking: Chunking,
    pub sent_at: Duration,
    /// Whether others may be asked for its chunks.
    pub is_late: bool,
}

impl OpenRequest {
    pub(super) fn bytes(&self) -> usize {
        self.wanted.indices.len() * self.chunking.chunk_bytes()
    }
}

/// One peer that has been asked for chunks.
#[derive(Debug)]
pub(super) struct Supplier {
    /// Oldest first.
    pub open: Vec<OpenRequest>,
    /// Until when it is asked only for chunks that nobody else offers, because it has failed us.
    pub doubted_until: Duration,
    /// Until when it is asked for nothing, because it was busy or crowded.
    rests_until: Duration,
    request_bytes: usize,
    window_bytes: usize,
    round_trip: Option<Duration>,
    /// The least time that a reply has taken since the last pause.
    least_recent_time: Option<Duration>,
    /// The most that has been asked for at one time since then.
    most_open_bytes: usize,
    reply_seconds: Ewma,
    replied_at: Duration,
}

impl Default for Supplier {
    fn default() -> Self {
        Self {
            open: Vec::new(),
            doubted_until: Duration::ZERO,
            rests_until: Duration::ZERO,
            request_bytes: MIN_CHUNK_BYTES,
            window_bytes: MIN_CHUNK_BYTES,
            round_trip: None,
            most_open_bytes: 0,
            least_recent_time: None,
            reply_seconds: Ewma::default(),
            replied_at: Duration::ZERO,
        }
    }
}

impl Supplier {
    /// About how much it may be asked for now, if anything.
    pub(super) fn room_bytes(&self, now: Duration) -> Option<usize> {
        let has_room = self.open_bytes() < self.window_bytes
            && self.open.len() < MAX_OPEN
            && self.open.iter().all(|request| !request.is_late)
            && now >= self.rests_until;
        has_room.then(|| self.request_bytes.max(self.window_bytes / MAX_OPEN))
    }

    fn open_bytes(&self) -> usize {
        self.open.iter().map(OpenRequest::bytes).sum()
    }

    pub(super) fn on_request(&mut self, request: OpenRequest) {
        self.open.push(request);
        self.most_open_bytes = self.most_open_bytes.max(self.open_bytes());
    }

    pub(super) fn is_doubted(&self, now: Duration) -> bool {
        now < self.doubted_until
    }

    /// How long its replies have lately taken, if it has sent any.
    pub(super) fn reply_time(&self) -> Option<Duration> {
        self.reply_seconds.get().map(Duration::from_secs_f64)
    }

    /// Halves the window, once, if it has not been used for a while.
    pub(super) fn restart_if_idle(&mut self, now: Duration) {
        let is_idle = self.open.is_empty() && now > self.replied_at + self.window_delay();
        if is_idle && self.least_recent_time.take().is_some() {
            self.window_bytes = self.request_bytes.max(self.window_bytes / 2);
            self.most_open_bytes = 0;
        }
    }

    fn window_delay(&self) -> Duration {
        WINDOW_DELAY.max(self.round_trip.unwrap_or_default())
    }

    /// Notes that `bytes` have come for `request`. A reply that took no longer than is `harmless` lets the window grow.
    pub(super) fn on_reply(
        &mut self,
        request: &OpenRequest,
        bytes: usize,
        harmless: Duration,
        now: Duration,
    ) {
        let took = now - request.sent_at;
        let round_trip = took.min(self.round_trip.unwrap_or(took));
        let delay = took - round_trip;
        self.round_trip = Some(round_trip);
        self.reply_seconds.add(took.as_secs_f64(), 1.0);
        self.replied_at = now;

        let factor = REQUEST_DELAY.div_duration_f64(delay.max(REQUEST_DELAY / MAX_GROWTH));
        let fitting_bytes = (bytes as f64 * factor) as usize;
        let (least, most) = if delay <= REQUEST_DELAY {
            (self.request_bytes, MAX_BLOCK_BYTES)
        } else {
            (MIN_CHUNK_BYTES.max(self.request_bytes / 2), self.request_bytes)
        };
        self.request_bytes = fitting_bytes.clamp(least, most);

        let least_time = took.min(self.least_recent_time.unwrap_or(took));
        self.least_recent_time = Some(least_time);
        let window_bytes = if took <= harmless.max(least_time + WINDOW_DELAY.max(least_time)) {
            // A window that was not filled has shown nothing.
            (self.window_bytes + bytes).min(self.window_bytes.max(2 * self.most_open_bytes))
        } else {
            self.window_bytes.saturating_sub(bytes / 2)
        };
        self.window_bytes = window_bytes.clamp(self.request_bytes, MAX_BLOCK_BYTES);
    }

    /// Leaves it to others for a while if `request` has shown it to be crowded: the longer the higher our `lot`,
    /// and at most for `longest`.
    pub(super) fn give_way(
        &mut self,
        request: &OpenRequest,
        lot: f64,
        longest: Duration,
        now: Duration,
    ) {
        let uncrowded = self.round_trip.unwrap_or_default() + self.window_delay();
        let excess = (now - request.sent_at).saturating_sub(uncrowded);
        let rest = excess.mul_f64(GIVE_WAY_FACTOR * lot * lot * lot).min(longest);
        self.rests_until = self.rests_until.max(now + rest);
    }

    /// Notes that it could not start on a request.
    pub(super) fn on_busy(&mut self, now: Duration) {
        self.request_bytes = MIN_CHUNK_BYTES.max(self.request_bytes / 2);
        self.window_bytes = self.request_bytes.max(self.window_bytes / 2);
        self.rests_until = now + self.window_delay();
    }

    /// Notes that a request has brought nothing.
    pub(super) fn on_failure(&mut self, doubted_until: Duration) {
        self.request_bytes = MIN_CHUNK_BYTES;
        self.window_bytes = MIN_CHUNK_BYTES;
        self.doubted_until = doubted_until;
    }
}
