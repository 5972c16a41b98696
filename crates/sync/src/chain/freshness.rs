//! When a root is recent enough to be called synced.

use std::time::Duration;

use larkspur_chain::Header;

/// The greatest age of a fresh root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Freshness(pub Duration);

impl Freshness {
    /// Whether `header` is fresh at `unix_ms`. One from far in the future is not: our clock is then
    /// wrong, and would call stale roots fresh too.
    pub fn admits(self, header: &Header, unix_ms: u64) -> bool {
        Duration::from_millis(unix_ms.abs_diff(header.timestamp_ms)) <= self.0
    }

    /// Whether `header` is dated later than any fresh one can be.
    pub fn is_from_future(self, header: &Header, unix_ms: u64) -> bool {
        header.timestamp_ms > unix_ms && !self.admits(header, unix_ms)
    }
}
