//! How many peers share the bulk of a download.
//!
//! Usually all do. But on a slow link each of fifty peers gets so little that its replies are small,
//! and their proofs become a large part of what is received. A few peers would fill that link just
//! as well, with larger replies. From here a slow link looks the same as many slow peers, so the
//! only way to tell is to try: use fewer peers, and go back if the total rate falls.

use std::time::Duration;

/// The fewest peers. They are drawn at random, so all of them are bad only once in 700 times.
const MIN_PEERS: usize = 6;

/// A peer that delivers fewer bytes a second than this gets requests of under 250 KB, of which a
/// proof is 2% or more. At four times this rate there is no reason to keep others waiting.
const SLOW_RATE: f64 = 125_000.0;

/// The total rate is measured over this long: three of the longest requests.
const ROUND: Duration = Duration::from_secs(6);

/// Fewer peers are as good if they deliver this share of the best total rate.
const AS_GOOD: f64 = 0.8;

/// A trial that fails costs half a round, so the next is put off for this many rounds, and none is
/// made unless the download will last that many.
const PATIENCE_ROUNDS: u32 = 8;

/// The limit on the peers that are given new work, and the measurements behind it.
#[derive(Debug, Default)]
pub(super) struct ActivePeerLimit {
    limit: Option<usize>,
    round_began: Duration,
    round_bytes: usize,
    /// The total rate in the last round, and the best since all peers were at work, in bytes a second.
    last_rate: f64,
    best_rate: f64,
    failed_trials: u32,
    next_trial: Duration,
}

impl ActivePeerLimit {
    pub(super) fn on_reply(&mut self, bytes: usize) {
        self.round_bytes += bytes;
    }

    /// How many of the `available` peers should be given new work, if not all.
    pub(super) fn limit(
        &mut self,
        available: usize,
        bytes_left: f64,
        now: Duration,
    ) -> Option<usize> {
        if now >= self.round_began + ROUND {
            let rate = std::mem::take(&mut self.round_bytes) as f64
                / (now - self.round_began).as_secs_f64();
            self.round_began = now;
            self.review(rate, self.limit.unwrap_or(available), bytes_left, now);
            self.limit.take_if(|limit| *limit >= available);
        }
        self.limit
    }

    fn review(&mut self, rate: f64, peers: usize, bytes_left: f64, now: Duration) {
        // Replies that were half received when the limit fell make one round look better than it was.
        let steady = rate.min(std::mem::replace(&mut self.last_rate, rate));
        self.best_rate = if self.limit.is_some() { self.best_rate.max(steady) } else { rate };
        let may_try = steady > rate / 2.0 && now >= self.next_trial;
        let each = rate / peers as f64;
        let patience = ROUND * PATIENCE_ROUNDS;
        if rate < self.best_rate * AS_GOOD {
            self.limit = Some(peers * 2);
            self.failed_trials += 1;
            self.next_trial = now + patience * self.failed_trials;
        } else if each > SLOW_RATE * 4.0 {
            self.limit = Some(peers * 2);
        } else if each < SLOW_RATE && may_try && bytes_left > rate * patience.as_secs_f64() / 2.0 {
            self.limit = Some((peers / 2).max(MIN_PEERS));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after each round, with 48 peers whose total rate is `rate` of how many are at work.
    fn limits(rate: impl Fn(usize, u32) -> usize) -> Vec<usize> {
        let (mut active_peers, mut peers) = (ActivePeerLimit::default(), 48);
        let mut round = |round| {
            active_peers.on_reply(rate(peers, round) * ROUND.as_secs() as usize);
            peers = active_peers.limit(48, 1e12, ROUND * round).unwrap_or(48);
            peers
        };
        (1..=12).map(&mut round).collect()
    }

    #[test]
    fn a_slow_link_is_left_to_a_few_peers_and_a_fast_one_to_all() {
        assert_eq!(limits(|_, _| 250_000), [48, 24, 12, 6, 6, 6, 6, 6, 6, 6, 6, 6]);
        assert_eq!(limits(|_, _| 12_500_000), [48; 12]);
    }

    #[test]
    fn slow_peers_are_all_put_back_to_work_after_one_round() {
        assert_eq!(
            limits(|peers, _| peers * 30_000),
            [48, 24, 48, 48, 48, 48, 48, 48, 48, 48, 24, 48]
        );
    }

    #[test]
    fn when_the_few_slow_down_the_others_come_back() {
        let limits = limits(|peers, round| if round > 5 && peers < 48 { 100_000 } else { 250_000 });
        assert_eq!(limits[4..9], [6, 12, 24, 48, 48]);
    }
}
