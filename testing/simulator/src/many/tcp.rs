//! How fast one direction of a connection may send: Linux's defaults, in outline.
//!
//! There are slow start, CUBIC, a new slow start after a pause, and a socket that takes little more than it
//! can send. Bytes are only counted. So one that is lost holds up the end of the stream, and not its middle.

use std::time::Duration;

/// The payload of a packet.
pub(super) const PACKET_BYTES: usize = 1448;

const FIRST_WINDOW_BYTES: f64 = 10.0 * PACKET_BYTES as f64;
const LEAST_WINDOW_BYTES: f64 = 2.0 * PACKET_BYTES as f64;

/// The default limit of a socket's buffer.
const MOST_WINDOW_BYTES: f64 = (4 << 20) as f64;

/// A socket is writable while it has less than this unsent, as the node sets it. It then takes up to twice that.
const UNSENT_BYTES: usize = 32 << 10;

/// A sender waits this much longer than a round trip before it takes silence for a loss, or for a pause.
pub(super) const LEAST_TIMEOUT: Duration = Duration::from_millis(200);

/// CUBIC's constants (RFC 9438): what a loss leaves of the window, its growth in packets by the
/// cubed second, and its least growth in packets a round trip.
const BETA: f64 = 0.7;
const C: f64 = 0.4;
const ALPHA: f64 = 0.53;

pub(super) struct Tcp {
    unsent_bytes: usize,
    flying_bytes: usize,
    window_bytes: f64,
    /// Slow start ends here.
    threshold_bytes: f64,
    /// When the last loss was noticed, and the window before it.
    loss: Option<(Duration, f64)>,
    sent_at: Duration,
    round_trip: Duration,
}

impl Tcp {
    pub(super) fn new(round_trip: Duration) -> Self {
        Self {
            unsent_bytes: 0,
            flying_bytes: 0,
            window_bytes: FIRST_WINDOW_BYTES,
            threshold_bytes: MOST_WINDOW_BYTES,
            loss: None,
            sent_at: Duration::ZERO,
            round_trip,
        }
    }

    pub(super) fn unacked_bytes(&self) -> usize {
        self.unsent_bytes + self.flying_bytes
    }

    fn open_bytes(&self) -> usize {
        (self.window_bytes as usize).saturating_sub(self.flying_bytes)
    }

    /// How many bytes the socket would take now.
    pub(super) fn room(&self) -> usize {
        if self.unsent_bytes >= UNSENT_BYTES {
            return 0;
        }
        self.open_bytes() + 2 * UNSENT_BYTES - self.unsent_bytes
    }

    pub(super) fn write(&mut self, bytes: usize, now: Duration) {
        if self.unacked_bytes() == 0 && now > self.sent_at + self.round_trip + LEAST_TIMEOUT {
            self.threshold_bytes = self.threshold_bytes.max(self.window_bytes * 0.75);
            self.window_bytes = self.window_bytes.min(FIRST_WINDOW_BYTES);
        }
        self.unsent_bytes += bytes;
    }

    /// The size of the next burst of packets, if one may go. It has at most `burst_bytes`.
    pub(super) fn poll_burst(&mut self, burst_bytes: usize, now: Duration) -> Option<usize> {
        let quarter = (self.window_bytes as usize / 4).max(PACKET_BYTES);
        let bytes = self.unsent_bytes.min(burst_bytes).min(quarter);
        if bytes == 0 || bytes > self.open_bytes() {
            return None;
        }
        self.unsent_bytes -= bytes;
        self.flying_bytes += bytes;
        self.sent_at = now;
        Some(bytes)
    }

    pub(super) fn on_acked(&mut self, bytes: usize, now: Duration) {
        let is_window_used = self.unacked_bytes() as f64 * 2.0 >= self.window_bytes;
        self.flying_bytes -= bytes;
        if !is_window_used {
            return;
        }
        let (window, packet) = (self.window_bytes, PACKET_BYTES as f64);
        let growth_in_round_trip = match self.loss {
            Some((at, before)) if window >= self.threshold_bytes => {
                let plateau = (before / packet * (1.0 - BETA) / C).cbrt();
                let target = before + C * packet * ((now - at).as_secs_f64() - plateau).powi(3);
                (target - window).clamp(ALPHA * packet, window / 2.0)
            }
            _ => window,
        };
        let growth = growth_in_round_trip * bytes as f64 / window;
        self.window_bytes = (window + growth).min(MOST_WINDOW_BYTES);
    }

    /// Takes back the `bytes` that were `sent_at` that time. All losses of one window count as one.
    pub(super) fn on_lost(&mut self, bytes: usize, sent_at: Duration, now: Duration) {
        self.flying_bytes -= bytes;
        self.unsent_bytes += bytes;
        if self.loss.is_none_or(|(at, _)| sent_at >= at) {
            self.loss = Some((now, self.window_bytes));
            self.window_bytes = (self.window_bytes * BETA).max(LEAST_WINDOW_BYTES);
            self.threshold_bytes = self.window_bytes;
        }
    }
}
