//! The HTTP interface: JSON-RPC, status, readiness, metrics and the status page.
//!
//! It runs on threads of its own, so that no call delays a peer. Only JSON-RPC reads touch the
//! disk, and they do so on a separate pool: everything else answers while the disk is stalled.

mod guard;
mod listener;
mod metrics;
mod page;
mod rpc;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{State, WebSocketUpgrade};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Extension, Json, Router};
use tokio::runtime::{self, Runtime};
use tower_http::timeout::TimeoutLayer;

pub use self::guard::Access;
use self::listener::Listener;
use self::rpc::{Rpc, websocket};
use crate::{Backend, DataDir, Monitor, RpcClient};

/// Parsing and routing are light; a second thread keeps `/status` clear of one large call.
const THREADS: usize = 2;

/// Reads that may wait for the disk at once: enough to keep an SSD busy.
const READ_THREADS: usize = 16;

/// A call that takes longer to answer is ended. This is go-ethereum's value.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The node that is served.
pub struct Site {
    /// The node.
    pub node: Arc<dyn Backend>,
    /// What watches it.
    pub monitor: Arc<Monitor>,
    /// The id of its network.
    pub network: u64,
    /// Its data folder, where its store is cloned on request.
    pub datadir: DataDir,
    /// Its root source, if it has one, which is asked for a block's transactions.
    pub root_source: Option<RpcClient>,
}

/// Serves HTTP until it is dropped.
pub struct Server {
    addr: SocketAddr,
    runtime: Option<Runtime>,
}

impl Server {
    /// Serves `site` on `listener` to those whom `access` lets in.
    pub fn start(listener: TcpListener, access: Access, site: Site) -> io::Result<Self> {
        let addr = listener.local_addr()?;
        listener.set_nonblocking(true)?;
        let runtime = runtime::Builder::new_multi_thread()
            .thread_name("http")
            .worker_threads(THREADS)
            .max_blocking_threads(READ_THREADS)
            .enable_all()
            .build()?;
        let server = Self { addr, runtime: Some(runtime) };

        let _context = server.runtime.as_ref().map(Runtime::enter);
        let listener = tokio::net::TcpListener::from_std(listener)?;
        let router = access.guard(routes(Arc::new(site)));
        tokio::spawn(Listener::new(router, rpc::MAX_REQUEST_BYTES).run(listener));
        Ok(server)
    }

    /// Where it listens.
    pub fn addr(&self) -> SocketAddr {
        self.addr
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // A read may be stuck on the disk, and stopping must not wait for it.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn routes(site: Arc<Site>) -> Router {
    type With = State<Arc<Site>>;
    let rpc = Rpc::of_node(site.clone());
    let calls = rpc.metrics().clone();
    Router::new()
        .route("/", root(rpc, page::page))
        .route("/status", get(async |site: With| Json(site.monitor.report())))
        .route("/history", get(async |site: With| Json(site.monitor.history())))
        .route(
            "/metrics",
            get(async move |site: With| metrics::respond(&site.monitor.report(), &calls)),
        )
        .route("/ready", get(ready))
        .layer(TimeoutLayer::with_status_code(StatusCode::REQUEST_TIMEOUT, CALL_TIMEOUT))
        .with_state(site)
}

/// The path `/`: JSON-RPC by POST or over a WebSocket, and `page` for any other GET.
fn root<S: Clone + Send + Sync + 'static>(rpc: Rpc, page: fn() -> Response) -> MethodRouter<S> {
    let sockets = rpc.clone();
    let on_get = async move |Extension(caller), upgrade: Result<WebSocketUpgrade, _>| match upgrade
    {
        Ok(upgrade) => websocket::accept(upgrade, sockets, caller),
        Err(_) => page(),
    };
    post(|request| rpc.answer(request)).get(on_get)
}

async fn ready(site: State<Arc<Site>>) -> impl IntoResponse {
    match site.node.readable() {
        Ok(_) => (StatusCode::OK, "synced\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("syncing: {reason}\n")),
    }
}
