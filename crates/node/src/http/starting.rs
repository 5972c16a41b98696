//! Which node `--http` answers for. One server outlasts every node of its process.
//!
//! Until the first has opened its store, which can take minutes, the probes say that it is starting. Any other
//! request waits for the node, and its connection stays. So does `/status`: scripts take the enode from its
//! first answer, and that is not known yet.

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use tokio::sync::watch;
use tower::ServiceExt;

use super::rpc::Streams;
use super::{Probes, Site};

/// Gives a [server that has no node yet](super::Server::start_without_node) its node, and each later one.
pub struct Starting {
    of_node: watch::Sender<Option<Router>>,
    probes: Probes,
    streams: Arc<Streams>,
}

impl Starting {
    /// Returns it with the routes to serve.
    pub(super) fn new(probes: &Probes) -> (Self, Router) {
        let of_node = watch::Sender::new(None::<Router>);
        let awaited = of_node.clone();
        let wait_for_node = async move |request: Request| {
            let mut awaited = awaited.subscribe();
            let routes = awaited.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            routes.unwrap_or_default().oneshot(request).await
        };
        let early = probes.clone().routes().fallback(wait_for_node);

        let present = of_node.subscribe();
        let routes = Router::new().fallback(async move |request: Request| {
            let routes = present.borrow().clone();
            routes.unwrap_or(early).oneshot(request).await
        });
        (Self { of_node, probes: probes.clone(), streams: Arc::default() }, routes)
    }

    /// From now on the server answers for `site`, and so do the probes. Filters go on. The WebSockets of an
    /// earlier node are closed.
    pub fn serve(&self, site: Site) {
        self.of_node.send_replace(Some(super::routes(site, &self.probes, &self.streams)));
    }
}
