//! Networks whose window, memory, codes and blocks may be of any size, and whose links slow down and recover.
//!
//! All others keep those small, to be cheap. These have seeds of their own, and every earlier seed keeps its network.

use larkspur_adversary::spread;
use rand::Rng;

use crate::setup::{Setup, own_rng};

/// The networks of the seeds from this one on are wide.
pub(crate) const FIRST_WIDE_SEED: u64 = 4_000_000_000_000;

const STREAM: u64 = 40;

impl Setup {
    pub(crate) fn is_wide(&self) -> bool {
        self.seed >= FIRST_WIDE_SEED
    }

    pub(crate) fn make_wide(&mut self) {
        let rng = &mut own_rng(self.seed, STREAM);
        let window = spread(1..257, rng);
        self.store.retained_roots = window;
        self.block_cache_bytes = spread(1 << 20..96 << 20, rng) as usize;
        self.shape.code_bytes = spread(1_000..8_000_000, rng);
        // A code is written whole, so no smaller limit on what is not durable can hold.
        self.checkpoint_bytes += self.shape.code_bytes as usize;
        self.shape.busy_changes = spread(1..2_000, rng);
        // Few accounts keep the run short, and the first peer must be able to carry the chain.
        self.shape.accounts = self.shape.accounts.min(50);
        self.peers.iter_mut().for_each(|peer| peer.window = peer.window.min(window));
        let first = &mut self.peers[0];
        first.window = window;
        first.bytes_per_second = first.bytes_per_second.max(self.shape.code_bytes);
        for _ in 0..rng.random_range(1..4) {
            let from = self.calm.mul_f64(rng.random());
            let until = from + (self.calm - from).mul_f64(rng.random());
            self.slow_times.push((from..until, spread(2..100, rng)));
        }
    }
}
