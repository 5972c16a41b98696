//! `larkspur run`: starts a node and its HTTP interface, shows progress, and stops on a signal.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use larkspur::driver::Node;
use larkspur::http::{Access, Probes, Server, Site};
use larkspur::{Backend, DataDir, Monitor, RpcClient, Settings, units};
use tokio::signal::unix::{SignalKind, signal};
use tokio::{task, time};
use tracing::{info, warn};

use crate::client::{AddressFile, DEFAULT_HTTP};
use crate::display::{Display, Logging};

/// Service managers are promised a stop within 5 s. The store survives being cut off at any
/// point, so a disk that does not finish in time costs one checkpoint and nothing else.
const STOP_TIMEOUT: Duration = Duration::from_secs(4);

/// Often enough for the bars to look alive.
const REDRAW_INTERVAL: Duration = Duration::from_millis(250);

/// Eight cores check several gigabits a second, more than the one writer takes. Each further thread
/// would only keep a heap of its own.
const MAX_CHECKERS: usize = 8;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The network file: its id, validators and bootnodes
    #[arg(long, value_name = "FILE")]
    network: PathBuf,

    /// The node's data folder; made if it is missing
    #[arg(long, value_name = "DIR")]
    datadir: PathBuf,

    /// The node's HTTP address: JSON-RPC, the status page and metrics
    #[arg(long, value_name = "IP:PORT", default_value = DEFAULT_HTTP, help_heading = "HTTP")]
    #[arg(value_parser = units::parse_address)]
    http: SocketAddr,

    /// Another address, which answers only /health, /ready and /metrics [default: none]
    #[arg(long, value_name = "IP:PORT", value_parser = units::parse_address, help_heading = "HTTP")]
    metrics: Option<SocketAddr>,

    #[command(flatten, next_help_heading = "HTTP")]
    access: Access,

    #[command(flatten, next_help_heading = "Logging")]
    logging: Logging,

    #[command(flatten)]
    settings: Settings,
}

pub(crate) fn main(args: Args) -> Result<()> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let checkers = rayon::ThreadPoolBuilder::new().num_threads(cores.min(MAX_CHECKERS));
    checkers.thread_name(|_| "checker".into()).build_global()?;
    // It only waits for signals: the node and its HTTP interface have threads of their own.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(run(args));
    runtime.shutdown_background();
    outcome
}

async fn run(args: Args) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;

    // What can be found wrong without touching the data folder comes first.
    let network = crate::network::read(&args.network)?;
    let listener = listen(args.http, "--http")?;
    let probes = Probes::new(crate::COMMIT);
    let probe_server = match args.metrics {
        Some(addr) => Some(Server::start_probes(listen(addr, "--metrics")?, &probes)?),
        None => None,
    };

    let mut display = Display::start(&args.logging);
    let (id, datadir) = (network.id, DataDir::from(args.datadir));
    let node = Arc::new(Node::start(network, datadir.clone(), args.settings.clone())?);
    let address_file = AddressFile::write(datadir.path(), listener.local_addr()?)
        .inspect_err(|error| warn!("commands will need --http to find this node: {error}"));
    let monitor = Monitor::start(node.clone(), &datadir, &args.settings)?;
    let root_source = args.settings.root_source.map(RpcClient::new);
    let site = Site {
        node: node.clone(),
        monitor: monitor.clone(),
        network: id,
        memory_bytes: args.settings.memory_bytes,
        root_source,
    };
    let server = Server::start(listener, args.access, site, &probes)?;
    let status = node.status();
    info!("{} (commit {}) on network {id} as {}", status.version, crate::COMMIT, status.enode);
    info!("node record: {}", status.enr);
    info!("status and JSON-RPC: http://{}/", server.addr());
    if let Some(server) = &probe_server {
        info!("probes and metrics: http://{}/metrics", server.addr());
    }

    for name in crate::config::unknown_variables() {
        warn!("the variable {name} is not a setting, and is ignored");
    }

    let mut redraw = time::interval(REDRAW_INTERVAL);
    redraw.set_missed_tick_behavior(time::MissedTickBehavior::Skip);
    loop {
        tokio::select! {
            _ = redraw.tick() => display.show(&monitor.report()),
            _ = terminate.recv() => break,
            _ = interrupt.recv() => break,
        }
    }
    drop((display, server, probe_server, address_file));
    match time::timeout(STOP_TIMEOUT, task::spawn_blocking(move || node.stop())).await {
        Ok(_) => info!("stopped"),
        Err(_) => {
            warn!("stopped without waiting for the disk; the next start will check the files")
        }
    }
    Ok(())
}

fn listen(addr: SocketAddr, flag: &str) -> Result<TcpListener> {
    TcpListener::bind(addr).with_context(|| format!("cannot listen on {addr} ({flag})"))
}
