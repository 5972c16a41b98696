//! Test networks: synthetic state, bad peers, links, faults and their checker.

pub mod actor;
pub mod chain;
pub mod checker;
pub mod disk;
pub mod lies;
pub mod link;
pub mod peer;
pub mod projection;
mod report;
pub mod rig;
pub mod scenario;
pub mod simulator;
pub mod state;

/// The generator behind every choice. Its output is the same on every machine and version.
type Dice = rand_chacha::ChaCha8Rng;

/// The time in milliseconds since 1970, as headers and logs have it.
fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
