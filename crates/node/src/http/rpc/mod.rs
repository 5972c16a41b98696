//! Ethereum's JSON-RPC: which methods there are, how a call is run, and the bounds on it.

mod admin;
mod answer;
mod blocks;
mod error;
mod evm;
mod fees;
mod filters;
mod heads;
mod ids;
mod metrics;
mod node;
mod params;
mod reads;
mod screen;
mod source;
mod transactions;
mod websocket;

use std::sync::Arc;
use std::time::Instant;

use alloy_primitives::U64;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use axum::{Extension, Json};
use jsonrpsee::server::{BatchRequestConfig, Server, ServerConfig, TowerService, stop_channel};
use jsonrpsee::types::{ErrorObjectOwned, Params as RawParams};
use jsonrpsee::{Extensions, Methods, RpcModule};
use larkspur_chain::MAX_BLOCK_BYTES;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use tower::ServiceExt;
use tower::layer::util::Identity;

use self::answer::{Answer, Question};
pub(super) use self::error::Error;
use self::evm::Evm;
pub(crate) use self::evm::is_evm_thread;
use self::filters::Filters;
pub(super) use self::metrics::RpcMetrics;
pub(super) use self::params::BlockId;
use self::params::Params;
use self::screen::screen;
pub(super) use self::source::StateSource;
use super::listener::Caller;
use super::site::Site;
use crate::VERSION;
use crate::allocator::release_spare_memory;

/// Room for the largest block in hex, and a mebibyte for its header and the call around them.
pub(super) const MAX_REQUEST_BYTES: u32 = 2 * MAX_BLOCK_BYTES as u32 + (1 << 20);

/// Room for the largest code in hex, and for the largest `eth_getProof`: a thousand proofs, ten nodes
/// deep.
const MAX_RESPONSE_BYTES: u32 = MAX_REQUEST_BYTES;

/// What go-ethereum allows, and so the most that clients send.
const MAX_BATCH_CALLS: u32 = 1_000;

/// Whether a method may wait for the disk. If so it runs on the blocking pool.
#[derive(Clone, Copy)]
enum Waits {
    No,
    Yes,
    /// It runs the EVM, which has a pool of its own.
    ForEvm,
}

/// A method's name, and how it is answered from a `Context`.
type Method<Context, T = Value> =
    (&'static str, Waits, fn(&Context, &mut Params) -> Result<T, Error>);

/// The methods that need only a state.
const STATE_METHODS: [Method<dyn StateSource>; 16] = [
    ("eth_getAccount", Waits::Yes, reads::trie_account),
    ("eth_getAccountInfo", Waits::Yes, reads::account_info),
    ("eth_getBalance", Waits::Yes, reads::balance),
    ("eth_getCode", Waits::Yes, reads::code),
    ("eth_getProof", Waits::Yes, reads::proof),
    ("eth_getStorageAt", Waits::Yes, reads::storage),
    ("eth_getTransactionCount", Waits::Yes, reads::nonce),
    ("eth_blockNumber", Waits::No, blocks::number),
    ("eth_accounts", Waits::No, |_, _| Ok(json!([]))),
    ("eth_chainId", Waits::No, |source, _| Ok(json!(U64::from(source.network())))),
    ("net_version", Waits::No, |source, _| Ok(json!(source.network().to_string()))),
    ("web3_clientVersion", Waits::No, |_, _| Ok(json!(VERSION))),
    ("eth_sendRawTransaction", Waits::No, |_, _| Err(Error::NoExecution)),
    ("eth_sendTransaction", Waits::No, |_, _| Err(Error::NoExecution)),
    // A WebSocket answers these two itself, so they get here only over HTTP or in a batch.
    ("eth_subscribe", Waits::No, |_, _| Err(Error::NeedsWebSocket)),
    ("eth_unsubscribe", Waits::No, |_, _| Err(Error::NeedsWebSocket)),
];

/// The methods that may be passed on to the root source.
const CHAIN_METHODS: [Method<dyn StateSource, Answer>; 7] = [
    ("eth_feeHistory", Waits::Yes, fees::history),
    ("eth_gasPrice", Waits::No, fees::gas_price),
    ("eth_maxPriorityFeePerGas", Waits::No, fees::tip),
    ("eth_getBlockByHash", Waits::Yes, blocks::by_hash),
    ("eth_getBlockByNumber", Waits::Yes, blocks::by_number),
    ("eth_getTransactionByHash", Waits::Yes, transactions::by_hash),
    ("eth_getTransactionReceipt", Waits::Yes, transactions::receipt),
];

/// The methods that run the EVM.
const EVM_METHODS: [Method<Evm>; 3] = [
    ("eth_call", Waits::ForEvm, Evm::call),
    ("eth_createAccessList", Waits::ForEvm, Evm::access_list),
    ("eth_estimateGas", Waits::ForEvm, Evm::estimate_gas),
];

/// The methods of block filters.
const FILTER_METHODS: [Method<Filters>; 3] = [
    ("eth_newBlockFilter", Waits::Yes, Filters::install),
    ("eth_getFilterChanges", Waits::Yes, Filters::changes),
    ("eth_uninstallFilter", Waits::Yes, Filters::uninstall),
];

/// The methods that need a running node.
const NODE_METHODS: [Method<Site>; 8] = [
    ("eth_syncing", Waits::No, node::syncing),
    ("net_listening", Waits::No, |_, _| Ok(json!(true))),
    ("net_peerCount", Waits::No, node::peer_count),
    ("admin_nodeInfo", Waits::No, node::info),
    ("admin_peers", Waits::No, node::peers),
    ("larkspur_handovers", Waits::No, admin::handovers),
    ("larkspur_networkFile", Waits::No, admin::network_file),
    ("larkspur_submitBlock", Waits::Yes, admin::submit_block),
];

/// Answers JSON-RPC requests. Cheap to clone.
#[derive(Clone)]
pub(super) struct Rpc {
    service: TowerService<Identity, Identity>,
    source: Arc<dyn StateSource>,
    metrics: RpcMetrics,
}

impl Rpc {
    /// All the methods of a node.
    pub(super) fn of_node(site: Arc<Site>, metrics: RpcMetrics) -> Self {
        let source: Arc<dyn StateSource> = site.clone();
        let methods = bind(NODE_METHODS, &site, &source, &metrics);
        Self::new(source, methods, metrics)
    }

    /// The methods of a pinned state, which has no node behind it.
    pub(super) fn of_pinned(source: Arc<dyn StateSource>, metrics: RpcMetrics) -> Self {
        let not_a_node = |(name, ..): Method<Site>| -> Method<dyn StateSource> {
            (name, Waits::No, |_, _| Err(Error::NotANode))
        };
        let methods = bind(NODE_METHODS.map(not_a_node), &source, &source, &metrics);
        Self::new(source, methods, metrics)
    }

    /// The methods that read `source`, beside `methods`.
    fn new(source: Arc<dyn StateSource>, mut methods: Methods, metrics: RpcMetrics) -> Self {
        let filters = Arc::new(Filters::new(source.clone()));
        for more in [
            bind(STATE_METHODS, &source, &source, &metrics),
            bind(CHAIN_METHODS, &source, &source, &metrics),
            bind(EVM_METHODS, &Arc::new(Evm::new(source.clone())), &source, &metrics),
            bind(FILTER_METHODS, &filters, &source, &metrics),
        ] {
            methods.merge(more).expect("the names are distinct");
        }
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
            Server::builder().set_config(config).to_service_builder().build(methods, stop);
        Self { service, source, metrics }
    }

    /// The path `/`: JSON-RPC by POST or over a WebSocket, and `page` for any other GET.
    pub(super) fn route<S: Clone + Send + Sync + 'static>(
        self,
        page: fn() -> Response,
    ) -> MethodRouter<S> {
        let rpc = self.clone();
        let on_get = async move |Extension(caller), request: Request| {
            let upgrade = request.headers().get(header::UPGRADE);
            if upgrade.is_some_and(|to| to.as_bytes().eq_ignore_ascii_case(b"websocket")) {
                websocket::accept(request, rpc, caller)
            } else {
                page()
            }
        };
        post(|request| self.answer(request)).get(on_get)
    }

    /// Answers a POST that holds one call or a batch.
    async fn answer(self, request: Request) -> Response {
        let (head, body) = request.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
        // jsonrpsee looks for a request only in the first hundred bytes or so.
        let body = body.slice_ref(body.trim_ascii_start());
        if let Err(error) = screen(&body) {
            return Json(refusal(&error)).into_response();
        }
        let quoted = ids::quote(&body).map(Body::from);
        let has_quoted = quoted.is_some();
        let body = quoted.unwrap_or(Body::from(body));
        let response = match self.service.oneshot(Request::from_parts(head, body)).await {
            Ok(response) => response.map(Body::new),
            Err(error) => return (StatusCode::BAD_REQUEST, error.to_string()).into_response(),
        };
        if !has_quoted {
            return response;
        }
        let (head, body) = response.into_parts();
        let reply = to_bytes(body, usize::MAX).await.unwrap_or_default();
        Response::from_parts(head, ids::unquote(&reply).map_or(Body::from(reply), Body::from))
    }
}

/// The reply to a request whose calls are not told apart.
fn refusal(error: &ErrorObjectOwned) -> Value {
    json!({ "jsonrpc": "2.0", "id": null, "error": error })
}

/// Makes each method of `table` callable with `context`, and has its calls measured. `source` is
/// told of reads that fail.
fn bind<Context: Send + Sync + ?Sized + 'static, T: Into<Answer> + 'static>(
    table: impl IntoIterator<Item = Method<Context, T>>,
    context: &Arc<Context>,
    source: &Arc<dyn StateSource>,
    metrics: &RpcMetrics,
) -> Methods {
    let mut module = RpcModule::new(());
    for (name, waits, method) in table {
        let (context, source, metrics) = (context.clone(), source.clone(), metrics.clone());
        let handler = move |params: RawParams<'static>, _, extensions: Extensions| {
            let (context, source, metrics) = (context.clone(), source.clone(), metrics.clone());
            let caller = extensions.get::<Caller>().expect("the listener adds it").clone();
            let run = {
                let caller = caller.clone();
                move || run(method, &context, &*source, &caller, &params)
            };
            async move {
                let started = Instant::now();
                let outcome = match waits {
                    Waits::No => run(),
                    Waits::ForEvm => evm::run(&caller, run).await,
                    Waits::Yes => {
                        let run_and_release = move || {
                            let answer = run();
                            release_spare_memory();
                            answer
                        };
                        spawn_blocking(run_and_release).await.unwrap_or(Err(Error::Interrupted))
                    }
                };
                let answer = finish(outcome, &caller).await;
                metrics.record(name, answer.as_ref().err(), started.elapsed());
                answer.map_err(ErrorObjectOwned::from)
            }
        };
        module.register_async_method(name, handler).expect("the names are distinct");
    }
    module.into()
}

/// An [`Answer`] whose value, if it has one, has been written out.
enum Outcome {
    Text(Box<RawValue>),
    PassedOn(Question),
}

/// Runs one call, as far as it needs no root source.
fn run<Context: ?Sized, T: Into<Answer>>(
    method: fn(&Context, &mut Params) -> Result<T, Error>,
    context: &Context,
    source: &dyn StateSource,
    caller: &Caller,
    params: &RawParams,
) -> Result<Outcome, Error> {
    if !caller.is_connected() {
        return Err(Error::Interrupted);
    }
    let answer = method(context, &mut Params::new(params.as_str(), caller.client)?);
    if let Err(Error::Store(error)) = &answer {
        source.read_failed(error);
    }
    Ok(match answer?.into() {
        Answer::Known(value) => Outcome::Text(write_out(&value, caller)),
        Answer::PassedOn(question) => Outcome::PassedOn(question),
    })
}

async fn finish(outcome: Result<Outcome, Error>, caller: &Caller) -> Result<Box<RawValue>, Error> {
    match outcome? {
        Outcome::Text(text) => Ok(text),
        Outcome::PassedOn(question) => {
            Ok(write_out(&answer::pass_on(question, caller).await?, caller))
        }
    }
}

/// A result counts against the listener's budget at once, because a batch's answer grows for as long
/// as its calls take. If that closes the connection, the rest are not run.
fn write_out(value: &Value, caller: &Caller) -> Box<RawValue> {
    let text = to_raw_value(value).expect("a Value is always JSON");
    caller.add_unsent(text.get().len());
    text
}
