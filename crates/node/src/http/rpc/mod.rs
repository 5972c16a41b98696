//! Ethereum's JSON-RPC. `request` reads the calls, `methods` has what answers each, and `batch` runs them.

mod admin;
mod answer;
mod batch;
mod blocks;
mod changes;
mod error;
mod evm;
mod fees;
mod filters;
mod gateway;
mod heads;
mod hot;
mod log_feed;
mod logs;
mod methods;
mod metrics;
mod node;
mod pace;
mod params;
mod proposals;
mod ranges;
mod reads;
mod recent;
mod request;
mod source;
mod spelling;
mod subscriptions;
mod tags;
mod transactions;
mod websocket;
mod workers;

use std::sync::Arc;

use axum::Extension;
use axum::body::to_bytes;
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, post};
use jsonrpsee_types::error::reject_too_big_request;
use larkspur_chain::MAX_BLOCK_BYTES;

use self::batch::Batch;
pub(super) use self::error::Error;
use self::evm::Evm;
pub(crate) use self::evm::is_evm_thread;
pub(super) use self::gateway::{Gateway, recorded_hash};
use self::heads::Heads;
pub(super) use self::heads::Streams;
use self::hot::Hot;
use self::log_feed::Fetched;
use self::methods::Methods;
pub(super) use self::metrics::RpcMetrics;
pub(super) use self::params::BlockId;
pub(super) use self::request::is_submission;
use self::request::refusal;
use self::source::NodeState;
pub(super) use self::source::StateSource;
use self::subscriptions::News;
use self::workers::{Kind, Workers};
use super::latency::ask_for_short_slices;
use super::listener::{Caller, Deadline};
use super::site::Site;

/// Room for the largest block in hex, and a mebibyte for its header and the call around them.
pub(super) const MAX_REQUEST_BYTES: u32 = 2 * MAX_BLOCK_BYTES as u32 + (1 << 20);

/// Reads that may wait for the disk at once: enough to keep an SSD busy.
const READ_THREADS: Kind = Kind { name: "http", threads: 16, on_start: ask_for_short_slices };

/// The caches take `--memory` divided by this, up to the default's share: 10,000 slots. Those are of one
/// root, so many more would not be read again in time.
const HOT_DIVISOR: u64 = 128;
const MAX_HOT_BYTES: u64 = 8 << 20;

/// Answers JSON-RPC requests.
pub(super) struct Rpc {
    source: Arc<dyn StateSource>,
    methods: Methods,
    heads: Arc<Heads>,
    news: News,
    fetched: Fetched,
    evm: Arc<Evm>,
    read_threads: Arc<Workers>,
    small_call_threads: Arc<Workers>,
    large_call_threads: Arc<Workers>,
    submit_threads: Arc<Workers>,
    metrics: RpcMetrics,
}

impl Rpc {
    /// All the methods of a node.
    pub(super) fn of_node(site: Arc<Site>, streams: &Arc<Streams>, metrics: RpcMetrics) -> Self {
        site.node.note_heads_in(streams.log.clone());
        let this = Self::new(Arc::new(NodeState::of(&site)), Some(&site), streams, metrics);
        this.evm.keep_comparing();
        this
    }

    /// The methods of a pinned state, which has no node behind it.
    pub(super) fn of_pinned(source: Arc<dyn StateSource>, metrics: RpcMetrics) -> Self {
        Self::new(source, None, &Arc::default(), metrics)
    }

    fn new(
        source: Arc<dyn StateSource>,
        site: Option<&Arc<Site>>,
        streams: &Arc<Streams>,
        metrics: RpcMetrics,
    ) -> Self {
        let heads = Arc::new(Heads::new(source.clone(), streams));
        let memory_bytes = site.map_or(u64::MAX, |site| site.memory_bytes);
        let hot_bytes = (memory_bytes / HOT_DIVISOR).min(MAX_HOT_BYTES);
        let hot = Arc::new(Hot::new(source.clone(), hot_bytes));
        let evm = Arc::new(Evm::new(hot.clone()));
        let methods = Methods::new(&hot, &evm, &heads, site);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            source,
            methods,
            heads,
            news: News::default(),
            fetched: Fetched::default(),
            evm,
            read_threads: Workers::new(READ_THREADS, cores),
            submit_threads: Workers::new(READ_THREADS, cores),
            small_call_threads: Workers::new(evm::SMALL_CALL_THREADS, cores),
            large_call_threads: Workers::new(evm::threads(cores, memory_bytes), cores),
            metrics,
        }
    }

    /// The path `/`: JSON-RPC by POST or over a WebSocket, and `page` for any other GET.
    pub(super) fn route<S: Clone + Send + Sync + 'static>(
        self,
        page: fn() -> Response,
    ) -> MethodRouter<S> {
        let this = Arc::new(self);
        let rpc = this.clone();
        let on_get = async move |Extension(caller), request: Request| {
            let upgrade = request.headers().get(header::UPGRADE);
            if upgrade.is_some_and(|to| to.as_bytes().eq_ignore_ascii_case(b"websocket")) {
                websocket::accept(request, rpc, caller)
            } else {
                page()
            }
        };
        post(|Extension(caller), Extension(deadline), request| {
            this.answer(caller, request, deadline)
        })
        .get(on_get)
    }

    /// Answers a POST that holds one call or a batch.
    async fn answer(
        self: Arc<Self>,
        caller: Caller,
        post: Request,
        deadline: Deadline,
    ) -> Response {
        if !is_json(post.headers()) {
            let rule = "the content type must be application/json\n";
            return (StatusCode::UNSUPPORTED_MEDIA_TYPE, rule).into_response();
        }
        let body = to_bytes(post.into_body(), usize::MAX).await.unwrap_or_default();
        let request = request::Request::parse(&body);
        drop(body);
        json_response(match request {
            Ok(request) => Batch::answer(self, caller, request, deadline.0)
                .await
                .unwrap_or_else(|| "null".into()),
            Err(error) => refusal(&error),
        })
    }
}

fn is_json(headers: &HeaderMap) -> bool {
    let value = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let kind = value.and_then(|value| value.split(';').next()).unwrap_or_default().trim();
    ["application/json", "application/json-rpc"].iter().any(|json| kind.eq_ignore_ascii_case(json))
}

fn json_response(json: String) -> Response {
    let mut response = Response::new(json.into());
    let kind = HeaderValue::from_static("application/json; charset=utf-8");
    response.headers_mut().insert(header::CONTENT_TYPE, kind);
    response
}

/// The response to a request of over `limit_bytes`.
pub(super) fn too_large(limit_bytes: u32) -> Response {
    let reply = json_response(refusal(&reject_too_big_request(limit_bytes)));
    (StatusCode::PAYLOAD_TOO_LARGE, reply).into_response()
}
