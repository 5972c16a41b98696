//! How many calls the root sources have been sent, which is what a provider's quota counts.

use std::sync::LazyLock;

use prometheus::{IntCounterVec, Opts};

/// It counts for the whole process, also when another node takes the place of the first.
pub(crate) static CALLS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "Calls to the root sources, for following the chain or for clients.";
    IntCounterVec::new(Opts::new("larkspur_root_source_calls_total", help), &["method", "purpose"])
        .expect("the names are valid")
});
