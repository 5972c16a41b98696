//! How many calls each method has had, how they ended, and how long they took.
//!
//! Labels come from the tables of methods and never from a request, so their number is bounded.

use std::time::Duration;

use prometheus::{HistogramOpts, HistogramVec, IntCounterVec, Opts, Registry};

use super::error::Error;

/// From a read that the cache answers to one that waits for a stalled disk.
const BUCKETS_SECONDS: [f64; 7] = [0.0001, 0.001, 0.005, 0.025, 0.1, 1.0, 10.0];

/// Clones count into the same series.
#[derive(Clone)]
pub(in crate::http) struct RpcMetrics {
    calls: IntCounterVec,
    seconds: HistogramVec,
}

impl RpcMetrics {
    pub(in crate::http) fn new() -> Self {
        const VALID: &str = "the names and buckets are valid";
        let calls = Opts::new("larkspur_rpc_calls_total", "JSON-RPC calls, by how they ended.");
        let seconds = HistogramOpts::new(
            "larkspur_rpc_call_seconds",
            "How long JSON-RPC calls took, with their wait for a thread.",
        );
        Self {
            calls: IntCounterVec::new(calls, &["method", "outcome"]).expect(VALID),
            seconds: HistogramVec::new(seconds.buckets(BUCKETS_SECONDS.into()), &["method"])
                .expect(VALID),
        }
    }

    pub(super) fn record(&self, method: &'static str, error: Option<&Error>, took: Duration) {
        self.calls.with_label_values(&[method, error.map_or("ok", Error::label)]).inc();
        self.seconds.with_label_values(&[method]).observe(took.as_secs_f64());
    }

    pub(in crate::http) fn register(&self, registry: &Registry) -> prometheus::Result<()> {
        registry.register(Box::new(self.calls.clone()))?;
        registry.register(Box::new(self.seconds.clone()))
    }
}
