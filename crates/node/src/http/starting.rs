//! What `--http` answers until the node has opened its store, which can take minutes.
//!
//! The probes and `/status` say that it is starting. Any other request waits for the node, and its connection stays.

use axum::extract::Request;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use tokio::sync::watch;
use tower::ServiceExt;

use super::{Probes, Site};
use crate::Report;

/// Gives a [server that has no node yet](super::Server::start_without_node) its node.
pub struct Starting {
    of_node: watch::Sender<Option<Router>>,
    probes: Probes,
}

impl Starting {
    /// Returns it with the routes to serve.
    pub(super) fn new(network: u64, probes: &Probes) -> (Self, Router) {
        let of_node = watch::Sender::new(None::<Router>);
        let awaited = of_node.clone();
        let wait_for_node = async move |request: Request| {
            let mut awaited = awaited.subscribe();
            let routes = awaited.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            routes.unwrap_or_default().oneshot(request).await
        };
        // A client that waits for a 200 goes on to use the enode, which is not known yet.
        let status = (StatusCode::SERVICE_UNAVAILABLE, Json(Report::starting(network)));
        let early = probes.clone().routes().route("/status", get(status)).fallback(wait_for_node);

        let present = of_node.subscribe();
        let routes = Router::new().fallback(async move |request: Request| {
            let routes = present.borrow().clone();
            routes.unwrap_or(early).oneshot(request).await
        });
        (Self { of_node, probes: probes.clone() }, routes)
    }

    /// From now on the server answers for `site`, and so do the probes.
    pub fn serve(self, site: Site) {
        self.of_node.send_replace(Some(super::routes(site, &self.probes)));
    }
}
