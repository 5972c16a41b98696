//! Bad peers, without sockets or a clock: those who lie alone, and gangs who work together.
//!
//! The simulator carries their plans out in virtual time, and the lab on real connections.

mod behaviour;
#[cfg(test)]
mod fixture;
pub mod gang;
pub mod lies;
mod pieces;

use std::ops::Range;

use rand::Rng;

pub use behaviour::Behaviour;
pub use pieces::check_pieces;

/// The generator behind every choice. Its output is the same on every machine and version.
pub type SeededRng = rand_chacha::ChaCha8Rng;

/// A number in `range`, as likely to be small as large: each doubling is about equally likely.
pub fn spread(range: Range<u32>, rng: &mut SeededRng) -> u32 {
    let bits = rng.random_range(range.start.ilog2()..=(range.end - 1).ilog2());
    rng.random_range(range.start.max(1 << bits)..range.end.min(2 << bits))
}
