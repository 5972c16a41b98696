//! The HTTP interface of a pinned state: one root, read from a backup, with no node behind it.
//!
//! Its root may be arbitrarily old. So whatever asks a node whether it is synced or ready gets an
//! error here, and a load balancer never takes this for a node.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use larkspur_chain::TrustedHeader;
use larkspur_store::{Reader, View};
use serde_json::json;

use super::metrics;
use super::rpc::{BlockId, Error, Rpc, StateSource};
use crate::{RpcClient, VERSION};

const NOT_A_NODE: &str = "pinned: this is a backup that is read at one root, and not a node\n";

/// The newest root of a store that nothing writes to.
pub struct Pinned {
    reader: Reader,
    header: TrustedHeader,
    state: View,
}

impl Pinned {
    /// Pins the newest root of `reader`, if it holds one. The caller must have verified it.
    pub fn new(reader: Reader) -> Option<Self> {
        let (header, state) = reader.latest()?;
        Some(Self { reader, header, state })
    }

    pub(super) fn routes(self) -> Router {
        let status = json!({
            "state": "pinned",
            "network": self.header.network,
            "number": self.header.number,
            "root": self.header.root,
            "version": VERSION,
        });
        let rpc = Rpc::of_pinned(Arc::new(self));
        let calls = rpc.metrics().clone();
        Router::new()
            .route("/", rpc.route(page))
            .route("/status", get(Json(status)))
            .route("/metrics", get(async move || metrics::respond(None, &calls)))
            .route("/ready", get((StatusCode::SERVICE_UNAVAILABLE, NOT_A_NODE)))
    }
}

fn page() -> Response {
    NOT_A_NODE.into_response()
}

/// A backup may hold older roots too, but only this one has been verified.
impl StateSource for Pinned {
    fn network(&self) -> u64 {
        self.header.network
    }

    fn open(&self, block: BlockId) -> Result<(TrustedHeader, View), Error> {
        if !block.names(&self.header) {
            let number = self.header.number;
            return Err(Error::NotHeld {
                block: block.to_string(),
                oldest: number,
                newest: number,
            });
        }
        Ok((self.header.clone(), self.state.clone()))
    }

    fn reader(&self) -> Result<Reader, Error> {
        Ok(self.reader.clone())
    }

    fn root_source(&self) -> Option<&RpcClient> {
        None
    }

    /// There are no peers to repair it from. The caller has been given the error.
    fn read_failed(&self, _: &larkspur_store::Error) {}
}
