//! Test networks of real processes: their links, faults, checker and reports.

pub mod actor;
pub mod chain;
pub mod checker;
pub mod disk;
pub mod dump;
pub mod ideal;
pub mod link;
pub mod peer;
pub mod projection;
mod report;
pub mod runner;
pub mod scenario;

use std::sync::LazyLock;
use std::thread::available_parallelism;

/// The time in milliseconds since 1970, as headers and logs have it.
fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// How many times more rarely the lab makes its costly or frequent looks at this machine's nodes. A single core
/// has no time to spare: what the lab takes, the nodes lose, and the run would measure the lab.
pub(crate) fn thrift() -> u32 {
    static HAS_ONE_CORE: LazyLock<bool> =
        LazyLock::new(|| available_parallelism().is_ok_and(|cores| cores.get() == 1));
    if *HAS_ONE_CORE { 8 } else { 1 }
}
