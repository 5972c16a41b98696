//! `larkspur run`: starts a node and its HTTP interface, shows progress, and stops on a signal.
//!
//! A new network file is taken by stopping the node cleanly and starting another in the same
//! process. So nothing remains trusted only because the old file said so. HTTP is answered
//! throughout.

use std::net::{SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use larkspur::driver::{Node, StartError, abort_on_any_panic};
use larkspur::http::{AllowList, Probes, Server, Starting};
use larkspur::{
    AddressFile, Backend, DataDir, Monitor, Reason, Settings, units, until_next_second,
};
use larkspur_chain::Network;
use larkspur_store::Error;
use tracing::{info, warn};

use crate::client::DEFAULT_HTTP;
use crate::display::{Display, Logging};
use crate::reload::NetworkFile;
use crate::signals::Signals;

/// Often enough for the bars to look alive. Once the node is synced there is no bar that moves.
const REDRAW_INTERVAL: Duration = Duration::from_millis(250);

/// How often a node that is stuck looks at its network file.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// How often a node that could not be started is tried again.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// A command that reads the store locks it while it opens the files, which takes far less than this.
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
    #[arg(value_parser = units::parse_socket_address)]
    http: SocketAddr,

    /// Another address, which answers only /health, /ready and /metrics [default: none]
    #[arg(long, value_name = "IP:PORT", value_parser = units::parse_socket_address, help_heading = "HTTP")]
    metrics: Option<SocketAddr>,

    #[command(flatten, next_help_heading = "HTTP")]
    access: AllowList,

    #[command(flatten, next_help_heading = "Logging")]
    logging: Logging,

    #[arg(long, hide = true, value_name = "BLOCK", value_parser = crate::go_on::refuse_flag)]
    go_on_from: Option<u64>,

    /// Releases up to 0.3.0 have this switch, and their command lines must still work.
    #[arg(long = "background-check", hide = true)]
    _background_check: bool,

    #[command(flatten)]
    settings: Settings,
}

pub(crate) fn main(args: Args) -> Result<()> {
    abort_on_any_panic();
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let most = args.settings.memory_bytes / MEMORY_PER_WORKER;
    let threads = cores.min(most.clamp(*WORKERS.start(), *WORKERS.end()) as usize);
    let workers = rayon::ThreadPoolBuilder::new().num_threads(threads);
    workers.thread_name(|_| "store-worker".into()).build_global()?;
    let mut signals = Signals::start()?;

    // What can be found wrong without touching the data folder comes first.
    let Args { mut settings, access, .. } = args;
    let network = crate::network::read(&args.network)?;
    let listener = listen(args.http, "--http")?;
    let probes = Probes::new(crate::COMMIT);
    let probe_server = match args.metrics {
        Some(addr) => Some(Server::start_probes(listen(addr, "--metrics")?, &probes)?),
        None => None,
    };
    Node::check(&network, &settings)?;
    // The name is looked up only this once, so that taking a new network file does not depend on it.
    if let Some(host) = &settings.advertise {
        let addr = host.resolve(settings.listen).map_err(StartError::Advertise)?;
        settings.advertise = Some(addr.into());
    }

    // The store's own lock goes whenever that is closed, as it is on a full disk.
    let datadir = DataDir::from(args.datadir);
    let _lock = datadir.lock_for_node()?;
    let mut display = Display::start(&args.logging)?;
    let (server, starting) =
        Server::start_without_node(listener, access, settings.memory_bytes, &probes)?;
    let probing = probes.probe_disk(&datadir);
    let mut launcher = Launcher { datadir, settings, server, starting };
    let node = launcher.start_first_node(&network)?;
    let address_file = AddressFile::write(launcher.datadir.path(), launcher.server.addr())
        .inspect_err(|error| warn!("commands will need --http to find this node: {error}"));
    let mut running = launcher.serve(node, network)?;
    drop(probing);
    if let Some(server) = &probe_server {
        info!("probes and metrics: http://{}/metrics", server.addr());
    }
    for name in crate::config::unknown_variables() {
        warn!("the variable {name} is not a setting, and is ignored");
    }

    let mut file = NetworkFile::new(args.network, launcher.settings.clone());
    while let Some(network) = running.watch(&mut display, &mut file, &mut signals) {
        info!("taking the new network file");
        let _probing = running.node.probe_disk(&launcher.datadir);
        running.node.stop();
        let Some((node, network)) = launcher.restart(network, &running, &signals) else {
            break;
        };
        running = launcher.serve(node, network)?;
    }
    drop((launcher, probe_server, address_file));
    running.node.stop();
    info!("stopped");
    Ok(())
}

/// What stays the same from one network file to the next.
struct Launcher {
    datadir: DataDir,
    settings: Settings,
    server: Server,
    starting: Starting,
}

/// A node, with what watches it.
struct Running {
    network: Network,
    node: Arc<Node>,
    monitor: Arc<Monitor>,
}

impl Running {
    /// Shows its progress until there is a new network file, which is returned, or it is to stop.
    fn watch(
        &self,
        display: &mut Display,
        file: &mut NetworkFile,
        signals: &mut Signals,
    ) -> Option<Network> {
        let mut polled_at = Instant::now();
        let mut reason = Reason::CatchingUp;
        let mut shown_sample = None;
        while !signals.is_stopping() {
            // Once the node is synced, the log needs a new report only after a new sample.
            let sample = self.monitor.sampled_at();
            if reason != Reason::Following || sample != shown_sample || display.has_bars() {
                let report = self.monitor.report();
                display.show(&report);
                reason = report.status.reason;
                shown_sample = sample;
            }
            let mut network = None;
            if signals.take_reload() {
                network = file.on_request(&self.network);
            } else if polled_at.elapsed() >= POLL_INTERVAL {
                polled_at = Instant::now();
                network = file.poll(&reason, &self.network);
            }
            if network.is_some() {
                return network;
            }
            let is_synced = reason == Reason::Following;
            thread::park_timeout(if is_synced { until_next_second() } else { REDRAW_INTERVAL });
        }
        None
    }
}

impl Launcher {
    fn start_after(&self, old: &Running, network: &Network) -> Result<Node, StartError> {
        old.node.start_successor(network.clone(), self.datadir.clone(), self.settings.clone())
    }

    fn start_first_node(&self, network: &Network) -> Result<Node, StartError> {
        let deadline = Instant::now() + UNLOCK_TIMEOUT;
        loop {
            match Node::start(network.clone(), self.datadir.clone(), self.settings.clone()) {
                Err(StartError::Store(_, Error::Locked)) if Instant::now() < deadline => {
                    thread::sleep(RETRY_INTERVAL);
                }
                started => return started,
            }
        }
    }

    /// Starts a node under the `new` file, or under the `old` node's if the new is at fault. It gives up
    /// only when the process is to stop: anything else is the machine's trouble, and may pass.
    fn restart(&self, new: Network, old: &Running, signals: &Signals) -> Option<(Node, Network)> {
        let unlocked_by = Instant::now() + UNLOCK_TIMEOUT;
        let mut logged = String::new();
        while !signals.is_stopping() {
            let error = match self.start_after(old, &new) {
                Ok(node) => return Some((node, new)),
                Err(error) => error,
            };
            // Reads that were under way keep the store locked for a moment.
            let is_locked = matches!(error, StartError::Store(_, Error::Locked))
                && Instant::now() < unlocked_by;
            let is_files_fault = error.is_of_network_file();
            let why = format!("{:#}", anyhow!(error));
            if is_files_fault && let Ok(node) = self.start_after(old, &old.network) {
                warn!("{why}; the node keeps the network file that it had");
                return Some((node, old.network.clone()));
            }
            if !is_locked && why != logged {
                old.node.report_failed_start(&why);
                warn!("{why}; the node keeps trying to start again");
                logged = why;
            }
            thread::park_timeout(RETRY_INTERVAL);
        }
        None
    }

    fn serve(&mut self, node: Node, network: Network) -> Result<Running> {
        let status = node.status();
        let node = Arc::new(node);
        // If the system chose the port, the next node must have the one that peers know.
        self.settings.listen = status.listen.unwrap_or(self.settings.listen);
        let monitor = Monitor::start(node.clone(), &self.datadir, &self.settings)?;
        self.starting.serve(node.site(monitor.clone(), &self.settings));
        let version = status.version;
        let commit = crate::COMMIT;
        info!("{version} (commit {commit}) on network {} as {}", network.id, status.enode);
        info!("node record: {}", status.enr);
        info!("status and JSON-RPC: http://{}/", self.server.addr());
        Ok(Running { network, node, monitor })
    }
}

fn listen(addr: SocketAddr, flag: &str) -> Result<TcpListener> {
    TcpListener::bind(addr).with_context(|| format!("cannot listen on {addr} ({flag})"))
}
