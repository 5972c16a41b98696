//! Test networks of real processes: their links, faults, checker and reports.

pub mod actor;
pub mod chain;
pub mod checker;
pub mod disk;
pub mod dump;
pub mod ideal;
pub mod link;
pub mod machine;
pub mod peer;
pub mod projection;
mod report;
pub mod runner;
pub mod scenario;
mod shared;
pub mod simulate;

/// The time in milliseconds since 1970, as headers and logs have it.
fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
