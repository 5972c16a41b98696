//! How many bytes that prove nothing new a peer may send.
//!
//! The network keeps an [`Allowance`] for what a peer sends unasked, and the engine one for its
//! answers. They are apart so that no answer can get a peer dropped. Nothing is pooled between
//! peers: bad peers would always spend a pool first, and only honest ones would miss it.

use std::time::Duration;

/// A peer earns one byte for this many that verify.
const VERIFIED_PER_BYTE: f64 = 32.0;

/// What can be saved up by earning: a little more than the largest reply, so that one late range
/// does not overdraw a peer that has served us well.
const MAX_SAVED_BYTES: f64 = (2 << 20) as f64;

/// No overdraft takes longer to pay off, so an honest peer that ran into one is soon back.
const MAX_OVERDRAFT: Duration = Duration::from_secs(90);

/// What a peer may send without having earned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Baseline {
    /// At once.
    pub burst_bytes: usize,
    /// In the long run.
    pub bytes_per_second: usize,
}

impl Baseline {
    /// Enough for pings, refusals and the news of what a peer holds. Sixteen peers that use all of it
    /// take 3% of a link of 2 Mbit/s.
    pub const LEAST: Self = Self { burst_bytes: 32 << 10, bytes_per_second: 512 };

    /// The time in which it allows `bytes`.
    pub fn time_for(self, bytes: f64) -> Duration {
        Duration::from_secs_f64(bytes.max(0.0) / self.bytes_per_second.max(1) as f64)
    }
}

/// One peer's balance: a token bucket that verified data also fills.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    /// As of `updated_at`. It is negative while the peer has savings.
    owed_bytes: f64,
    updated_at: Duration,
}

impl Allowance {
    /// Charges `bytes` that proved nothing new.
    pub fn spend(&mut self, bytes: usize, baseline: Baseline, now: Duration) {
        let max_overdraft = baseline.bytes_per_second as f64 * MAX_OVERDRAFT.as_secs_f64();
        let owed_bytes = self.owed_bytes(baseline, now) + bytes as f64;
        self.owed_bytes = owed_bytes.min(baseline.burst_bytes as f64 + max_overdraft);
        self.updated_at = now;
    }

    /// Credits the peer's share of `verified_bytes` that it delivered.
    pub fn earn(&mut self, verified_bytes: usize, baseline: Baseline, now: Duration) {
        self.grant(verified_bytes as f64 / VERIFIED_PER_BYTE, baseline, now);
    }

    /// Credits `bytes` in full.
    pub fn grant(&mut self, bytes: f64, baseline: Baseline, now: Duration) {
        self.owed_bytes = (self.owed_bytes(baseline, now) - bytes).max(-MAX_SAVED_BYTES);
        self.updated_at = now;
    }

    /// What the peer has sent and not yet paid for. Time reduces what is owed, but adds nothing to
    /// savings.
    pub fn owed_bytes(&self, baseline: Baseline, now: Duration) -> f64 {
        let seconds = now.saturating_sub(self.updated_at).as_secs_f64();
        let repaid = baseline.bytes_per_second as f64 * seconds;
        self.owed_bytes - repaid.min(self.owed_bytes.max(0.0))
    }

    /// Whether it owes more than the baseline's burst.
    pub fn is_overdrawn(&self, baseline: Baseline, now: Duration) -> bool {
        self.owed_bytes(baseline, now) > baseline.burst_bytes as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASELINE: Baseline = Baseline::LEAST;

    /// What a peer can waste in 1,000 s, a kilobyte at a time, if it delivers `verified` bytes a second.
    fn wasted_bytes(verified: usize) -> usize {
        let (mut allowance, mut wasted) = (Allowance::default(), 0);
        for now in (0..1000).map(Duration::from_secs) {
            allowance.earn(verified, BASELINE, now);
            while !allowance.is_overdrawn(BASELINE, now) {
                allowance.spend(1000, BASELINE, now);
                wasted += 1000;
            }
        }
        wasted
    }

    #[test]
    fn a_peer_may_waste_the_baseline_and_a_small_share_of_what_it_delivers() {
        assert_eq!(wasted_bytes(0), 545_000);
        assert_eq!(wasted_bytes(320_000), 545_000 + 10_000_000);
    }

    #[test]
    fn waiting_saves_nothing_up_and_any_overdraft_ends() {
        let (mut allowance, start) = (Allowance::default(), Duration::from_secs(86_400));
        allowance.spend(BASELINE.burst_bytes + 1, BASELINE, start);
        assert!(allowance.is_overdrawn(BASELINE, start));
        allowance.spend(usize::MAX, BASELINE, start);
        assert!(!allowance.is_overdrawn(BASELINE, start + MAX_OVERDRAFT));
    }
}
