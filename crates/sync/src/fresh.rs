//! When a root is fresh enough to be called synced.

use std::time::Duration;

use larkspur_chain::Header;

/// The greatest age of a fresh root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Freshness(pub Duration);

impl Freshness {
    /// Whether `header` is fresh at `now_ms`, in milliseconds since 1970. One from far in the future
    /// is not: our clock is then wrong, and would call stale roots fresh too.
    pub fn admits(self, header: &Header, now_ms: u64) -> bool {
        Duration::from_millis(now_ms.abs_diff(header.timestamp_ms)) <= self.0
    }
}
