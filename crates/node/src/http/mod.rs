//! The HTTP interface: JSON-RPC, status, readiness, metrics and the status page.
//!
//! It runs on threads of its own, so that no call delays a peer. Only JSON-RPC reads touch the
//! disk, and they do so on a separate pool: everything else answers while the disk is stalled.

mod extras;
mod guard;
mod latency;
mod listener;
mod metrics;
mod page;
mod pinned;
mod probes;
mod rpc;
mod site;
mod starting;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use tokio::runtime::{self, Runtime};

pub use self::extras::{Extras, SavedFees};
pub use self::guard::AllowList;
use self::listener::Listener;
pub use self::pinned::{Pinned, PinnedStatus};
pub use self::probes::Probes;
pub(crate) use self::rpc::is_evm_thread;
use self::rpc::{Rpc, Streams};
pub use self::site::Site;
pub use self::starting::Starting;
use crate::machine::Descriptors;

/// Parsing and routing are light; a second thread keeps `/status` clear of one large call, if it has a core.
const THREADS: usize = 2;

/// A call that takes longer to answer, its wait for a turn included, is ended. This is go-ethereum's value.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Request and response bodies may take an eighth of `--memory`. With the least that is allowed, that
/// is room for the largest.
const BODIES_DIVISOR: u64 = 8;

/// Bodies get no more than this, however large `--memory` is. It is room for several of the
/// largest.
const MAX_BUFFERED_BYTES: u64 = 128 << 20;

/// Room for a hundred scrapes that have not been read.
const PROBE_BUFFERED_BYTES: usize = 4 << 20;

/// What request and response bodies may take of `--memory`.
pub(crate) fn bodies_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / BODIES_DIVISOR).min(MAX_BUFFERED_BYTES)
}

/// Proved blocks and receipts take `--memory` divided by this, up to a default window of mainnet's, twice over.
const PROVED_DIVISOR: u64 = 32;
const MAX_PROVED_BYTES: u64 = 128 << 20;

/// What those may take of `--memory`, under a root source.
pub(crate) fn proved_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / PROVED_DIVISOR).min(MAX_PROVED_BYTES)
}

/// Serves HTTP until it is dropped.
pub struct Server {
    addr: SocketAddr,
    runtime: Option<Runtime>,
}

impl Server {
    /// Serves `site` on `listener` to those whom `access` lets in. `probes` answer for it from now on.
    pub fn start(
        listener: TcpListener,
        access: AllowList,
        site: Site,
        probes: &Probes,
    ) -> io::Result<Self> {
        let buffered_bytes = bodies_bytes(site.memory_bytes);
        Self::serve_rpc(listener, access, routes(site, probes, &Arc::default()), buffered_bytes)
    }

    /// The same for a node that is still being started, with `memory_bytes` of `--memory`.
    pub fn start_without_node(
        listener: TcpListener,
        access: AllowList,
        memory_bytes: u64,
        probes: &Probes,
    ) -> io::Result<(Self, Starting)> {
        let (starting, routes) = Starting::new(probes);
        Ok((Self::serve_rpc(listener, access, routes, bodies_bytes(memory_bytes))?, starting))
    }

    /// Serves reads of `pinned` in the same way, and nothing else.
    pub fn start_pinned(
        listener: TcpListener,
        access: AllowList,
        pinned: Pinned,
    ) -> io::Result<Self> {
        Self::serve_rpc(listener, access, pinned.routes(), MAX_BUFFERED_BYTES)
    }

    /// Serves only `probes`, with threads and connections of their own, so that no load of calls
    /// delays them. They change nothing, and so are answered under any host name.
    pub fn start_probes(listener: TcpListener, probes: &Probes) -> io::Result<Self> {
        Self::serve(
            listener,
            Listener::new(
                probes.clone().routes(),
                0,
                PROBE_BUFFERED_BYTES,
                Descriptors::of_process().probes,
            ),
        )
    }

    fn serve_rpc(
        listener: TcpListener,
        access: AllowList,
        routes: Router,
        buffered_bytes: u64,
    ) -> io::Result<Self> {
        let router = access.guard(routes);
        let service = Listener::new(
            router,
            rpc::MAX_REQUEST_BYTES,
            buffered_bytes as usize,
            Descriptors::of_process().clients,
        );
        Self::serve(listener, service)
    }

    fn serve(listener: TcpListener, service: Listener) -> io::Result<Self> {
        let addr = listener.local_addr()?;
        listener.set_nonblocking(true)?;
        let runtime = runtime::Builder::new_multi_thread()
            .thread_name("http")
            .on_thread_start(latency::ask_for_short_slices)
            .worker_threads(
                std::thread::available_parallelism().map_or(1, usize::from).min(THREADS),
            )
            .enable_all()
            .build()?;
        let listener = {
            let _context = runtime.enter();
            tokio::net::TcpListener::from_std(listener)
        };
        match listener {
            Ok(listener) => {
                runtime.spawn(service.run(listener));
                Ok(Self { addr, runtime: Some(runtime) })
            }
            Err(error) => {
                // The caller may be a task, in which a runtime must not be dropped.
                runtime.shutdown_background();
                Err(error)
            }
        }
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

fn routes(site: Site, probes: &Probes, streams: &Arc<Streams>) -> Router {
    type With = State<Arc<Site>>;
    let site = Arc::new(site);
    probes.attach(site.clone());
    Router::new()
        .route("/", Rpc::of_node(site.clone(), streams, probes.calls.clone()).route(page::page))
        .route("/status", get(async |site: With| Json(site.monitor.report())))
        .route("/history", get(async |site: With| Json(site.monitor.history())))
        .with_state(site)
        .merge(probes.clone().routes())
}
