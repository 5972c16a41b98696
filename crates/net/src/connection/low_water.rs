//! Has the kernel wake the reader of a socket for a large part of a frame, and not for each packet.
//!
//! That is only for a connection that has been busy for a second. While TCP's window is still opening, a reader
//! that waits slows it, and so would delay every block (journal/windows.md).

use std::time::{Duration, Instant};

use tokio::net::TcpStream;

/// Fewer bytes than this take fewer wake-ups than the two system calls that would save them.
const MIN_BYTES: usize = 8 << 10;

/// A quarter of Linux's first receive buffer, so that waiting for it does not close TCP's window.
const MAX_BYTES: usize = 32 << 10;

/// From this rate on, that much comes within a usual round trip.
const BUSY_BYTES_PER_SECOND: f64 = 1e6;

/// A joiner's download is spread over dozens of connections, and a block's delay matters little to it. So a quarter of that
/// rate is enough for it (journal/the-cost-of-messages.md).
const JOINERS_BUSY_BYTES_PER_SECOND: f64 = BUSY_BYTES_PER_SECOND / 4.0;

const RATE_PERIOD: Duration = Duration::from_secs(1);

/// Any byte is a sign of life, so fewer than were awaited are read after this long.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(1);

/// How many bytes a socket must have to count as readable.
pub(super) struct LowWater {
    bytes: usize,
    /// What has been read in the present period, and whether the last was busy.
    period_start: Instant,
    period_bytes: usize,
    is_busy: bool,
}

impl LowWater {
    pub(super) fn new() -> Self {
        Self { bytes: 1, period_start: Instant::now(), period_bytes: 0, is_busy: false }
    }

    pub(super) fn on_read(
        &mut self,
        bytes: usize,
        now: Instant,
        has_synced: impl FnOnce() -> bool,
    ) {
        self.period_bytes += bytes;
        let period = now - self.period_start;
        if period >= RATE_PERIOD {
            let busy_rate =
                if has_synced() { BUSY_BYTES_PER_SECOND } else { JOINERS_BUSY_BYTES_PER_SECOND };
            self.is_busy = self.period_bytes as f64 >= busy_rate * period.as_secs_f64();
            self.period_start = now;
            self.period_bytes = 0;
        }
    }

    fn bytes_for(&self, wanted_bytes: usize) -> usize {
        if self.is_busy && wanted_bytes >= MIN_BYTES { wanted_bytes.min(MAX_BYTES) } else { 1 }
    }

    /// Sets it for a reader that needs `wanted_bytes` more. Returns whether it is above one.
    pub(super) fn expect(&mut self, stream: &TcpStream, wanted_bytes: usize) -> bool {
        let bytes = self.bytes_for(wanted_bytes);
        if std::mem::replace(&mut self.bytes, bytes) != bytes {
            set(stream, bytes);
        }
        bytes > 1
    }
}

/// A kernel that lacks the option only wakes more often.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn set(stream: &TcpStream, bytes: usize) {
    use std::os::fd::AsRawFd;

    let bytes = bytes as libc::c_int;
    let (value, size) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `size` bytes that outlive the call. Neither socket2
    // nor rustix offers this option.
    unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, size)
    };
}

#[cfg(not(target_os = "linux"))]
fn set(_: &TcpStream, _: usize) {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_connection_waits_and_never_for_more_than_it_needs() {
        let mut mark = LowWater::new();
        let start = mark.period_start;
        mark.on_read(3 << 20, start + RATE_PERIOD / 2, || true);
        assert_eq!(mark.bytes_for(1 << 20), 1);
        mark.on_read(1, start + RATE_PERIOD, || true);
        assert_eq!([4, 9000, 1 << 20].map(|wanted| mark.bytes_for(wanted)), [1, 9000, MAX_BYTES]);
        mark.on_read(3 << 20, start + RATE_PERIOD * 3 / 2, || true);
        mark.on_read(4, start + RATE_PERIOD * 12, || true);
        assert_eq!(mark.bytes_for(1 << 20), 1);
    }

    #[test]
    fn a_slower_connection_waits_only_until_the_node_has_synced() {
        for (has_synced, expected) in [(false, MAX_BYTES), (true, 1)] {
            let mut mark = LowWater::new();
            mark.on_read(500_000, mark.period_start + RATE_PERIOD, || has_synced);
            assert_eq!(mark.bytes_for(1 << 20), expected);
        }
    }
}
