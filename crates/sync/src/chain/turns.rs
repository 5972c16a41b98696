//! When to ask for a new block, so that it is sent to us once.
//!
//! A node announces a block to all its peers at once. If they all asked at once, every reply would be
//! late, and would be asked for again elsewhere. So each waits for a random turn, within the time
//! that the sender would need to serve them all. It draws one for each peer that announces the block,
//! and the first counts: the further a block has spread, the sooner the rest ask.
//!
//! A peer has no say in the turn that is drawn for another, and no turn is more than a root interval away.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::config::Config;

/// No peer is taken to send more slowly than this, in bytes a second. The rate that is measured on
/// small blocks is mostly the round trip.
const MIN_RATE: f64 = 1e6;

/// Draws the turns.
#[derive(Debug)]
pub(crate) struct Turns {
    root_interval: Duration,
    rng: ChaCha8Rng,
}

impl Turns {
    pub(crate) fn new(config: &Config) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        rng.set_stream(1);
        Self { root_interval: config.network.root_interval, rng }
    }

    /// How long to wait before asking a peer of this `rate` for a block of `bytes`. It is taken to have
    /// as many `peers` as we do, ourselves among them.
    pub(crate) fn draw(&mut self, bytes: u64, rate: Option<f64>, peers: usize) -> Duration {
        let each = bytes as f64 / rate.unwrap_or(0.0).max(MIN_RATE);
        let all = (each * peers.saturating_sub(1) as f64).min(self.root_interval.as_secs_f64());
        Duration::from_secs_f64(all * self.rng.random::<f64>())
    }
}
