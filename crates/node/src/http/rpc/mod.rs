//! Ethereum's JSON-RPC: which methods there are, and the bounds on a call.

mod admin;
mod error;
mod params;
mod reads;

use std::sync::Arc;

use alloy_primitives::U64;
use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, post};
use jsonrpsee::RpcModule;
use jsonrpsee::server::{BatchRequestConfig, Server, ServerConfig, stop_channel};
use jsonrpsee::types::ErrorObjectOwned;
use larkspur_chain::MAX_BLOCK_BYTES;
use serde_json::{Value, json};
use tower::ServiceExt;

use self::error::Error;
use self::params::Params;
use super::Site;

/// Room for the largest block in hex, and a mebibyte for its header and the call around them.
pub(super) const MAX_REQUEST_BYTES: u32 = 2 * MAX_BLOCK_BYTES as u32 + (1 << 20);

/// Room for the largest `eth_getProof`: a thousand proofs, ten nodes deep, in hex.
const MAX_RESPONSE_BYTES: u32 = 16 << 20;

/// What go-ethereum allows, and so the most that clients send.
const MAX_BATCH_CALLS: u32 = 1_000;

type Method = fn(&Site, &mut Params) -> Result<Value, Error>;

/// Methods that answer from memory.
const QUICK: [(&str, Method); 5] = [
    ("eth_blockNumber", reads::block_number),
    ("eth_chainId", |site, _| Ok(json!(U64::from(site.network)))),
    ("eth_syncing", syncing),
    ("net_version", |site, _| Ok(json!(site.network.to_string()))),
    ("web3_clientVersion", |_, _| Ok(json!(concat!("larkspur/v", env!("CARGO_PKG_VERSION"))))),
];

/// Methods that may wait for the disk.
const BLOCKING: [(&str, Method); 9] = [
    ("eth_getBalance", reads::balance),
    ("eth_getBlockByHash", reads::header),
    ("eth_getBlockByNumber", reads::header),
    ("eth_getCode", reads::code),
    ("eth_getProof", reads::proof),
    ("eth_getStorageAt", reads::storage),
    ("eth_getTransactionCount", reads::nonce),
    ("larkspur_clone", admin::clone_store),
    ("larkspur_submitBlock", admin::submit_block),
];

/// Answers `POST /`.
pub(super) fn route(site: Arc<Site>) -> MethodRouter<Arc<Site>> {
    let config = ServerConfig::builder()
        .http_only()
        .max_request_body_size(MAX_REQUEST_BYTES)
        .max_response_body_size(MAX_RESPONSE_BYTES)
        .set_batch_request_config(BatchRequestConfig::Limit(MAX_BATCH_CALLS))
        // The listener bounds connections and requests, and shares them fairly.
        .max_connections(u32::MAX)
        .build();
    // The service ends with the runtime that it runs on, so nothing signals it to stop.
    let (stop, _) = stop_channel();
    let service =
        Server::builder().set_config(config).to_service_builder().build(methods(site), stop);
    post(move |request: Request| async move {
        match service.oneshot(request).await {
            Ok(response) => response.map(Body::new),
            Err(error) => (StatusCode::BAD_REQUEST, error.to_string()).into_response(),
        }
    })
}

fn methods(site: Arc<Site>) -> RpcModule<Site> {
    const DISTINCT: &str = "the methods' names are distinct";
    let mut module = RpcModule::from_arc(site);
    for (name, method) in QUICK {
        let run =
            move |params: jsonrpsee::types::Params, site: &Site, _: &_| call(method, site, &params);
        module.register_method(name, run).expect(DISTINCT);
    }
    for (name, method) in BLOCKING {
        module
            .register_blocking_method(name, move |params, site, _| call(method, &site, &params))
            .expect(DISTINCT);
    }
    module
}

fn call(
    method: Method,
    site: &Site,
    params: &jsonrpsee::types::Params,
) -> Result<Value, ErrorObjectOwned> {
    let answer = method(site, &mut Params::new(params.as_str())?);
    if let Err(Error::Store(error)) = &answer {
        site.node.read_failed(error);
    }
    Ok(answer?)
}

/// `false`, or go-ethereum's fields as far as they have a meaning here, and then our own.
fn syncing(site: &Site, _: &mut Params) -> Result<Value, Error> {
    if site.node.readable().is_ok() {
        return Ok(json!(false));
    }
    let report = site.monitor.report();
    let quantity = |number: Option<u64>| U64::from(number.unwrap_or(0));
    Ok(json!({
        "startingBlock": quantity(report.status.oldest),
        "currentBlock": quantity(report.status.number),
        "highestBlock": quantity(report.status.head),
        "healedTrienodeBytes": U64::from(report.status.progress.heal_bytes),
        "healingTrienodes": U64::from(report.status.progress.heal_pending),
        "reason": report.reason,
        "progress": report.progress,
        "secondsLeft": report.seconds_left,
    }))
}
