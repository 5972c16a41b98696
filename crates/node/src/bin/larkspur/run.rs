//! `larkspur run`: starts a node and its HTTP interface, shows progress, and stops on a signal.
//!
//! A new network file is taken by stopping the node cleanly and starting another in the same
//! process. So nothing remains trusted only because the old file said so. HTTP is answered
//! throughout.

use std::io::{self, IsTerminal};
use std::net::{SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{mem, thread};

use anyhow::{Context, Result, anyhow};
use larkspur::driver::{Node, StartError};
use larkspur::http::{AllowList, Probes, Server, Site};
use larkspur::{Backend, DataDir, Monitor, RpcClient, Settings, units};
use larkspur_chain::Network;
use larkspur_store::Error;
use tokio::signal::unix::{SignalKind, signal};
use tokio::{task, time};
use tracing::{info, warn};

use crate::client::{AddressFile, DEFAULT_HTTP};
use crate::display::{Display, Logging};
use crate::reload::NetworkFile;

/// Service managers are promised a stop within 5 s. The store survives being cut off at any
/// point, so a disk that does not finish in time costs one checkpoint and nothing else.
const STOP_TIMEOUT: Duration = Duration::from_secs(4);

/// Often enough for the bars to look alive.
const REDRAW_INTERVAL: Duration = Duration::from_millis(250);

/// Once the node is synced there is no bar that moves.
const SYNCED_REDRAW_INTERVAL: Duration = Duration::from_secs(1);

/// How often a node that is stuck looks at its network file.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Reads that were under way keep a closed store locked for a moment, and no longer than a call lasts.
/// The port can be in use for a moment too.
const UNLOCK_TIMEOUT: Duration = Duration::from_secs(30);

/// The bounds on the threads that verify replies, and on those that pack pages. Each thread has a
/// heap of its own, so within the bounds there is one for each `MEMORY_PER_WORKER` of `--memory`.
const WORKERS: RangeInclusive<u64> = 4..=16;
const MEMORY_PER_WORKER: u64 = 128 << 20;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The network file: its id, validators and bootnodes. It is read again on SIGHUP, and while the
    /// node has no peers or trusts no fresh root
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
    access: AllowList,

    #[command(flatten, next_help_heading = "Logging")]
    logging: Logging,

    #[command(flatten)]
    settings: Settings,
}

pub(crate) fn main(args: Args) -> Result<()> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let most = args.settings.memory_bytes / MEMORY_PER_WORKER;
    let threads = cores.min(most.clamp(*WORKERS.start(), *WORKERS.end()) as usize);
    let workers = rayon::ThreadPoolBuilder::new().num_threads(threads);
    workers.thread_name(|_| "store-worker".into()).build_global()?;
    // It only waits for signals: the node and its HTTP interface have threads of their own.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(run(args));
    runtime.shutdown_background();
    outcome
}

async fn run(args: Args) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let had_terminal = io::stderr().is_terminal();

    // What can be found wrong without touching the data folder comes first.
    let mut network = crate::network::read(&args.network)?;
    let listener = listen(args.http, "--http")?;
    let probes = Probes::new(crate::COMMIT);
    let probe_server = match args.metrics {
        Some(addr) => Some(Server::start_probes(listen(addr, "--metrics")?, &probes)?),
        None => None,
    };

    let mut display = Display::start(&args.logging);
    let Args { settings, access, .. } = args;
    let mut launcher =
        Launcher { datadir: args.datadir.into(), settings, access, listener, probes };
    let node = launcher.start_node(&network)?;
    let address_file = AddressFile::write(launcher.datadir.path(), launcher.listener.local_addr()?)
        .inspect_err(|error| warn!("commands will need --http to find this node: {error}"));
    let mut running = launcher.serve(node, network.id)?;
    if let Some(server) = &probe_server {
        info!("probes and metrics: http://{}/metrics", server.addr());
    }

    for name in crate::config::unknown_variables() {
        warn!("the variable {name} is not a setting, and is ignored");
    }

    let mut file = NetworkFile::new(args.network);
    let [mut redraw, mut poll] = [REDRAW_INTERVAL, POLL_INTERVAL].map(|period| {
        let mut interval = time::interval(period);
        interval.set_missed_tick_behavior(time::MissedTickBehavior::Skip);
        interval
    });
    loop {
        let new_network = tokio::select! {
            _ = redraw.tick() => {
                let report = running.monitor.report();
                display.show(&report);
                if report.status.synced() {
                    redraw.reset_after(SYNCED_REDRAW_INTERVAL);
                }
                continue;
            }
            _ = poll.tick() => running.node.readable().err().and_then(|reason| file.poll(&reason, &network)),
            _ = hangup.recv() => {
                // The signal also comes when the terminal is closed, and nobody could stop us then.
                if had_terminal && !io::stderr().is_terminal() {
                    break;
                }
                file.on_request(&network)
            }
            _ = terminate.recv() => break,
            _ = interrupt.recv() => break,
        };
        let Some(new_network) = new_network else { continue };
        info!("taking the new network file");
        launcher.probes.detach();
        // A stalled disk can block the stop indefinitely, and a signal must still end the process.
        tokio::select! {
            stopped = stop(&running.node) => stopped?,
            _ = terminate.recv() => return Ok(()),
            _ = interrupt.recv() => return Ok(()),
        }
        let node = match launcher.restart_node(&new_network) {
            Ok(node) => {
                network = new_network;
                node
            }
            Err(error) => {
                warn!("{:#}; the node keeps the network file that it had", anyhow!(error));
                launcher.restart_node(&network)?
            }
        };
        let old = mem::replace(&mut running, launcher.serve(node, network.id)?);
        tokio::spawn(old.server.drain());
    }
    drop((display, running.server, probe_server, address_file, launcher));
    match time::timeout(STOP_TIMEOUT, stop(&running.node)).await {
        Ok(_) => info!("stopped"),
        Err(_) => {
            warn!("stopped without waiting for the disk; the next start will check the files")
        }
    }
    Ok(())
}

/// What stays the same from one network file to the next.
struct Launcher {
    datadir: DataDir,
    settings: Settings,
    access: AllowList,
    listener: TcpListener,
    probes: Probes,
}

/// A node, with what watches and serves it.
struct Running {
    node: Arc<Node>,
    monitor: Arc<Monitor>,
    server: Server,
}

impl Launcher {
    fn start_node(&self, network: &Network) -> Result<Node, StartError> {
        Node::start(network.clone(), self.datadir.clone(), self.settings.clone())
    }

    fn restart_node(&self, network: &Network) -> Result<Node, StartError> {
        let deadline = Instant::now() + UNLOCK_TIMEOUT;
        loop {
            match self.start_node(network) {
                Err(
                    StartError::Store(_, Error::Locked)
                    | StartError::Network(larkspur_net::Error::Listen { .. }),
                ) if Instant::now() < deadline => thread::sleep(REDRAW_INTERVAL),
                started => return started,
            }
        }
    }

    fn serve(&mut self, node: Node, network: u64) -> Result<Running> {
        let (status, node) = (node.status(), Arc::new(node));
        // If the system chose the port, the next node must have the one that peers know.
        self.settings.listen = status.listen.unwrap_or(self.settings.listen);
        let monitor = Monitor::start(node.clone(), &self.datadir, &self.settings)?;
        let site = Site {
            node: node.clone(),
            monitor: monitor.clone(),
            network,
            memory_bytes: self.settings.memory_bytes,
            root_source: self.settings.root_source.clone().map(RpcClient::new),
        };
        let server =
            Server::start(self.listener.try_clone()?, self.access.clone(), site, &self.probes)?;
        let (version, commit) = (status.version, crate::COMMIT);
        info!("{version} (commit {commit}) on network {network} as {}", status.enode);
        info!("node record: {}", status.enr);
        info!("status and JSON-RPC: http://{}/", server.addr());
        Ok(Running { node, monitor, server })
    }
}

fn stop(node: &Arc<Node>) -> task::JoinHandle<()> {
    let node = node.clone();
    task::spawn_blocking(move || node.stop())
}

fn listen(addr: SocketAddr, flag: &str) -> Result<TcpListener> {
    TcpListener::bind(addr).with_context(|| format!("cannot listen on {addr} ({flag})"))
}
