//! The pause before something that has failed is tried again.

use std::time::Duration;

/// A pause that doubles with each try, from `first` to `last`.
pub(crate) struct Backoff {
    pub(crate) first: Duration,
    pub(crate) last: Duration,
}

impl Backoff {
    /// For a dial, a host name or a request to dial back. What made it fail can change soon, but
    /// often never does.
    pub(crate) const USUAL: Self =
        Self { first: Duration::from_secs(1), last: Duration::from_secs(30) };

    /// The pause after so many `tries`.
    pub(crate) fn after(&self, tries: u32) -> Duration {
        let Some(doublings) = tries.checked_sub(1) else { return Duration::ZERO };
        self.first.saturating_mul(2u32.saturating_pow(doublings)).min(self.last)
    }
}
