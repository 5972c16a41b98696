//! How much one peer is asked for at a time.
//!
//! Both sizes follow the *delay* of its replies: what they take beyond its shortest round trip. A request is so
//! small that it adds little delay, since no chunk can be passed on before its whole reply has come. On a fast
//! link that is still a whole block. The window grows as TCP's does, and starts afresh after a pause, because
//! all of a peer's neighbours ask at once when it is the first to have a block.

use std::time::Duration;

use larkspur_chain::{Chunking, MAX_BLOCK_BYTES, MIN_CHUNK_BYTES};
use larkspur_wire::WantedChunks;

use crate::ewma::Ewma;

/// The delay that one request should add.
const REQUEST_DELAY: Duration = Duration::from_millis(20);

/// A request is at most this many times as large as one that has been answered.
const MAX_GROWTH: u32 = 4;

/// The window grows while the delay is less than this, or than a round trip.
const WINDOW_DELAY: Duration = Duration::from_millis(100);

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
    /// Until when it is asked for nothing, because it was busy.
    rests_until: Duration,
    request_bytes: usize,
    window_bytes: usize,
    round_trip: Option<Duration>,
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
            reply_seconds: Ewma::default(),
            replied_at: Duration::ZERO,
        }
    }
}

impl Supplier {
    /// About how much it may be asked for now, if anything.
    pub(super) fn room_bytes(&self, now: Duration) -> Option<usize> {
        let open_bytes: usize = self.open.iter().map(OpenRequest::bytes).sum();
        let has_room = open_bytes < self.window_bytes
            && self.open.len() < MAX_OPEN
            && self.open.iter().all(|request| !request.is_late)
            && now >= self.rests_until;
        has_room.then(|| self.request_bytes.max(self.window_bytes / MAX_OPEN))
    }

    pub(super) fn is_doubted(&self, now: Duration) -> bool {
        now < self.doubted_until
    }

    /// How long its replies have lately taken, if it has sent any.
    pub(super) fn reply_time(&self) -> Option<Duration> {
        self.reply_seconds.get().map(Duration::from_secs_f64)
    }

    /// Shrinks the window to one request if it has not been used for a while.
    pub(super) fn restart_if_idle(&mut self, now: Duration) {
        if self.open.is_empty() && now > self.replied_at + self.window_delay() {
            self.window_bytes = self.request_bytes;
        }
    }

    fn window_delay(&self) -> Duration {
        WINDOW_DELAY.max(self.round_trip.unwrap_or_default())
    }

    /// Notes that `bytes` have come for `request`.
    pub(super) fn on_reply(&mut self, request: &OpenRequest, bytes: usize, now: Duration) {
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

        let window_bytes = if delay <= self.window_delay() {
            self.window_bytes + bytes
        } else {
            self.window_bytes.saturating_sub(bytes / 2)
        };
        self.window_bytes = window_bytes.clamp(self.request_bytes, MAX_BLOCK_BYTES);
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
