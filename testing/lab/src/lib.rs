//! Test networks: synthetic state, bad peers, links, faults and their checker.

pub mod actor;
pub mod chain;
pub mod checker;
pub mod disk;
pub mod gang;
pub mod lies;
pub mod link;
pub mod peer;
pub mod projection;
mod report;
pub mod rig;
pub mod scenario;
pub mod simulator;
pub mod state;

use std::ops::Range;

use rand::Rng;

/// The generator behind every choice. Its output is the same on every machine and version.
type Dice = rand_chacha::ChaCha8Rng;

/// A number in `range`, as likely to be small as large: each doubling is about equally likely.
fn spread(range: Range<u32>, dice: &mut Dice) -> u32 {
    let bits = dice.random_range(range.start.ilog2()..=(range.end - 1).ilog2());
    dice.random_range(range.start.max(1 << bits)..range.end.min(2 << bits))
}

/// The time in milliseconds since 1970, as headers and logs have it.
fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
