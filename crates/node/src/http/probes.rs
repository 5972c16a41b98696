//! What an orchestrator and a monitor ask: `/health`, `/ready` and `/metrics`.
//!
//! These can be answered before there is a node. Opening a large store takes a while, and a liveness
//! probe that failed meanwhile would have the process killed at every start.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::get;
use parking_lot::RwLock;

use super::metrics;
use super::rpc::RpcMetrics;
use super::site::Site;
use crate::disk_probe::DiskProbe;
use crate::{DataDir, Probing, Reason};

/// The engine waits for neither the disk nor peers, and steps many times a second.
const MAX_ENGINE_SILENCE: Duration = Duration::from_secs(60);

/// The probes of one process. Clones answer for the same node.
#[derive(Clone)]
pub struct Probes {
    commit: &'static str,
    site: Arc<RwLock<Option<Arc<Site>>>>,
    disk: DiskProbe,
    pub(super) calls: RpcMetrics,
}

impl Probes {
    /// For a program that was built from `commit`, and whose node has not started yet.
    pub fn new(commit: &'static str) -> Self {
        Self { commit, site: Arc::default(), disk: DiskProbe::default(), calls: RpcMetrics::new() }
    }

    /// Has them name a stalled disk while there is no node.
    pub fn probe_disk(&self, datadir: &DataDir) -> Probing {
        self.disk.start(datadir)
    }

    fn why_no_node(&self) -> Reason {
        if self.disk.is_stalled() { Reason::DiskStalled } else { Reason::Starting }
    }

    /// From now on they answer for `site`.
    pub(super) fn attach(&self, site: Arc<Site>) {
        *self.site.write() = Some(site);
    }

    fn site(&self) -> Option<Arc<Site>> {
        self.site.read().clone()
    }

    pub(super) fn routes(self) -> Router {
        Router::new()
            .route("/health", get(health))
            .route("/ready", get(ready))
            .route("/metrics", get(scrape))
            .with_state(self)
    }
}

/// Fails only for what a restart can cure. A long join, a full disk or a lack of peers is not that.
async fn health(probes: State<Probes>) -> (StatusCode, String) {
    let silence = probes.site().map_or(Duration::ZERO, |site| site.node.engine_silence());
    if silence > MAX_ENGINE_SILENCE {
        let why = format!("the sync engine has not run for {} s\n", silence.as_secs());
        return (StatusCode::SERVICE_UNAVAILABLE, why);
    }
    (StatusCode::OK, "ok\n".to_owned())
}

async fn ready(probes: State<Probes>) -> (StatusCode, String) {
    match probes.site().map_or_else(|| Err(probes.why_no_node()), |site| site.node.readable()) {
        Ok(_) => (StatusCode::OK, "synced\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("syncing: {reason}\n")),
    }
}

async fn scrape(probes: State<Probes>) -> Response {
    let report = probes.site().map(|site| site.monitor.report());
    metrics::respond(probes.commit, report.as_ref(), Some(&probes.why_no_node()), &probes.calls)
}
