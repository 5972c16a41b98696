//! The thin shell around the engine: the threads that run its actions, and the queues between them.
//!
//! ```text
//!   net ──replies, gossip──▶ sync loop (the engine) ──checks──▶ checkers ─▶ sync loop
//!    │                          └──writes, checkpoints──▶ store writer ──▶ sync loop
//!    └───requests──▶ server (fair queues, and readers of the store) ──▶ net
//! ```
//!
//! Only the store writer ever writes to the store, so a stalled disk holds up neither peers nor
//! `/status`. What is done about the store is decided in [`supervisor`](crate::supervisor).

mod abort_on_panic;
mod calls;
mod chunk_files;
mod clock;
mod config;
mod eth_status;
mod head_watch;
mod inbox;
mod known_peers;
mod last_block;
mod offenders;
mod own_delay;
mod peer_clocks;
mod readiness;
mod root_source;
mod server;
mod shared;
mod stopwatch;
mod store_writer;
mod sync_loop;
mod validators;

use std::collections::BTreeSet;
use std::io;
use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::thread::{self, JoinHandle, Thread};
use std::time::Duration;

use larkspur_chain::Network;
use larkspur_net::NodeId;
use larkspur_serve::RequestLog;
use larkspur_store::{Error, OsFileSystem, Store};
use larkspur_sync::{Engine, Freshness, Now};
use larkspur_wire::Class;
use parking_lot::Mutex;

pub use self::abort_on_panic::abort_on_any_panic;
use self::server::Server;
use self::shared::Shared;
use crate::http::Site;
use crate::operator::Tickets;
use crate::supervisor::{Supervisor, Trust};
use crate::{DataDir, DataDirError, Forks, Monitor, Settings};

/// The name of the engine's thread.
const SYNC_LOOP: &str = "sync-loop";

/// Why a node did not start. Nothing on disk has been harmed.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The data folder cannot be used.
    #[error(transparent)]
    DataDir(#[from] DataDirError),
    /// A program has made a network that no file could have.
    #[error(transparent)]
    BadNetwork(#[from] larkspur_chain::NetworkError),
    /// The store is locked, or not this network's or this version's.
    #[error("cannot use {0}: {1}")]
    Store(std::path::PathBuf, Error),
    /// The network file names validators, but not the genesis that their signatures are for.
    #[error("the network file names no [genesis]; use the file as `larkspur init` left it")]
    NoGenesis,
    /// The network file was written later than now, by this much.
    #[error(
        "the network file's [epoch] is dated {} from now. Either this machine's clock is behind, or \
         the file is wrong",
        crate::units::time(*.0)
    )]
    FileFromFuture(Duration),
    /// The port is in use, or a peer's address is wrong.
    #[error(transparent)]
    Network(#[from] larkspur_net::Error),
    /// The name that peers are to be told has no address.
    #[error("cannot look up --advertise")]
    Advertise(#[source] io::Error),
    /// The file of the forks that root sources have described cannot be read.
    #[error(transparent)]
    Forks(io::Error),
    /// The request log cannot be opened.
    #[error("cannot open the request log")]
    RequestLog(#[source] io::Error),
    /// The system has no threads left.
    #[error("cannot start a thread")]
    Thread(#[from] io::Error),
}

impl StartError {
    /// Whether another network file could cure it. If not, it says nothing against this one.
    pub fn is_of_network_file(&self) -> bool {
        use larkspur_net::Error::{Listen, System};
        match self {
            Self::BadNetwork(_) | Self::NoGenesis | Self::FileFromFuture(_) => true,
            Self::Store(_, error) => {
                matches!(error, Error::OtherNetwork { .. } | Error::OtherGenesis)
            }
            Self::Network(error) => !matches!(error, Listen { .. } | System(_)),
            Self::DataDir(_)
            | Self::Advertise(_)
            | Self::Forks(_)
            | Self::RequestLog(_)
            | Self::Thread(_) => false,
        }
    }
}

/// A running node. It stops when it is dropped.
pub struct Node {
    network: Arc<Network>,
    net: larkspur_net::NetworkHandle,
    shared: Arc<Shared>,
    server: Arc<Server>,
    trust: Arc<Trust>,
    tickets: Tickets,
    /// The size of the state, for until the engine has reported on the store.
    first_stored_bytes: Option<u64>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Node {
    /// Finds what in a network file alone would keep a node from starting now.
    pub fn check_network(network: &Network, settings: &Settings) -> Result<(), StartError> {
        network.check()?;
        let has_validators = !network.validators.is_empty() && settings.root_source.is_empty();
        if has_validators && network.genesis.is_none() {
            return Err(StartError::NoGenesis);
        }
        if let Some(epoch) = network.epoch.filter(|_| has_validators) {
            let ahead = Duration::from_millis(epoch.timestamp_ms.saturating_sub(Now::unix_ms()));
            if ahead > config::engine(network, settings).max_age() {
                return Err(StartError::FileFromFuture(ahead));
            }
        }
        Ok(())
    }

    /// Finds what would keep a node from starting, as far as that is possible without its data folder.
    pub fn check(network: &Network, settings: &Settings) -> Result<(), StartError> {
        Self::check_network(network, settings)?;
        let addr = settings.listen;
        // Port 0 is never taken. The sockets are bound for good once the store is open.
        if addr.port() != 0 {
            let mut bound = TcpListener::bind(addr).map(drop);
            if !settings.nodiscover {
                bound = bound.and_then(|()| UdpSocket::bind(addr).map(drop));
            }
            bound.map_err(|source| larkspur_net::Error::Listen { addr, source })?;
        }
        Ok(())
    }

    /// Opens the data folder, joins `network`, and from then on keeps up with it. The caller should
    /// hold the folder's [lock](DataDir::lock). A panic on one of the node's main threads ends the process.
    pub fn start(
        network: Network,
        datadir: DataDir,
        settings: Settings,
    ) -> Result<Self, StartError> {
        Self::launch(network, datadir, settings, true)
    }

    /// Starts a node in place of this one, which has stopped. The caller must have held the folder's lock meanwhile, so
    /// that the folder is no older than this node has left it.
    pub fn start_successor(
        &self,
        network: Network,
        datadir: DataDir,
        settings: Settings,
    ) -> Result<Self, StartError> {
        let was_alone = self.shared.report.lock().is_alone;
        Self::launch(network, datadir, settings, !was_alone)
    }

    fn launch(
        network: Network,
        datadir: DataDir,
        settings: Settings,
        may_be_old_copy: bool,
    ) -> Result<Self, StartError> {
        Self::check(&network, &settings)?;
        settings.warn_of_limits();
        let has_root_source = !settings.root_source.is_empty();
        let (trust, history) =
            Trust::open(Arc::new(OsFileSystem), datadir.validators(), network, has_root_source);
        let network = trust.network().clone();
        let advertise = settings.advertise.as_ref().map(|host| host.resolve(settings.listen));
        let advertise = advertise.transpose().map_err(StartError::Advertise)?;
        // A missing key is made only once the store has been accepted.
        let key = datadir.read_key()?;
        let log = settings.request_log.as_ref().map(RequestLog::open).transpose();
        let log = log.map_err(StartError::RequestLog)?;
        let named = config::named_peers(&network, &settings, key);
        let known_peers = known_peers::load(&datadir.peers());
        let asks_remembered = named.is_empty() && may_be_old_copy;
        let witnesses =
            if asks_remembered { known_peers::ids(&known_peers) } else { named.clone() };
        let config = larkspur_sync::Config {
            remembered_peers: if asks_remembered { witnesses.len() } else { 0 },
            named_peers: named.len(),
            ..config::engine(&network, &settings)
        };
        let freshness = Freshness(config.max_age());
        let engine = Engine::with_validators(history, config);
        if !datadir.state().exists() {
            // They belong to a store that has been deleted.
            std::fs::remove_file(datadir.pace()).ok();
            std::fs::remove_file(datadir.forks()).ok();
        }
        let forks =
            if has_root_source { Forks::open(&datadir, &network) } else { Ok(Forks::default()) };
        let forks = forks.map_err(StartError::Forks)?;
        let shared =
            Arc::new(Shared::new(engine.chain().clone(), freshness, &network, &settings, forks));
        let start = || {
            Supervisor::start(config::folder(&datadir, &network, &settings), shared.store.clone())
        };
        let supervisor = match start() {
            Err(Error::OtherNetwork { .. }) if datadir.discard_empty_state() => start(),
            started => started,
        };
        let supervisor = supervisor.map_err(|error| StartError::Store(datadir.state(), error))?;

        let key = key.map_or_else(|| datadir.key(), Ok)?;
        crate::key_copy::keep(&datadir.key_file());
        crate::last_run::note(&datadir, &network, !named.is_empty());
        let server = Arc::new(Server::new(shared.clone(), log));
        let needs_peers = supervisor.store().is_none_or(|store| store.head().is_none());
        let config = larkspur_net::Config {
            needs_peers,
            advertise,
            tried_subnets: known_peers::load_subnets(&datadir.tried_subnets()),
            known_peers,
            last_record: known_peers::load_own(&datadir.own_record()),
            ..config::net(&network, &settings, key)
        };
        let net = larkspur_net::NetworkHandle::start(
            config,
            router(shared.clone(), server.clone(), witnesses),
        )?;

        let node = Self {
            network,
            net,
            shared,
            server,
            trust: Arc::new(trust),
            tickets: Tickets::new(&key),
            first_stored_bytes: supervisor.store().map(Store::stored_bytes),
            threads: Mutex::default(),
        };
        let trust = node.trust.clone();
        node.spawn("store-writer", move |shared, _| {
            store_writer::run(&shared, &trust, supervisor)
        })?;
        let trust = node.trust.clone();
        let saver = node
            .spawn("validators", move |shared, _| validators::save_periodically(&trust, &shared))?;
        let restore = |chunks| node.shared.chain.restore_chunks(chunks);
        let chunk_files = chunk_files::ChunkFiles::open(datadir.path(), restore);
        let interval = settings.checkpoint_interval;
        node.spawn("chunks", move |shared, _| chunk_files.save_periodically(&shared, interval))?;
        let trust = node.trust.clone();
        node.spawn(SYNC_LOOP, move |shared, net| {
            sync_loop::run(&shared, &net, engine, &trust, &saver)
        })?;
        let folder = datadir.clone();
        node.spawn("peers", move |shared, net| {
            known_peers::save_periodically(&folder, &shared, &net)
        })?;
        for role in server::threads() {
            let server = node.server.clone();
            node.spawn("server", move |_, net| server.run(role, &net))?;
        }
        if let Some(sources) = node.root_sources() {
            root_source::start(
                sources,
                &node.network,
                &settings,
                node.shared.clone(),
                node.net.clone(),
            )?;
        }
        Ok(node)
    }

    /// What its HTTP interface is given.
    pub fn site(self: &Arc<Self>, monitor: Arc<Monitor>, settings: &Settings) -> Site {
        Site {
            node: self.clone(),
            monitor,
            network: self.network.id,
            memory_bytes: settings.memory_bytes,
            root_source: self.root_sources(),
            source_settings: settings.source.clone(),
            evm_fork: settings.calls.evm_fork,
        }
    }

    /// Its root sources, if it has any.
    pub fn root_sources(&self) -> Option<crate::RootSources> {
        self.shared.root_sources.clone()
    }

    fn spawn(
        &self,
        name: &str,
        run: impl FnOnce(Arc<Shared>, larkspur_net::NetworkHandle) + Send + 'static,
    ) -> io::Result<Thread> {
        let shared = self.shared.clone();
        let net = self.net.clone();
        let thread = thread::Builder::new()
            .name(name.into())
            .spawn(move || abort_on_panic::within(|| run(shared, net)))?;
        let handle = thread.thread().clone();
        self.threads.lock().push(thread);
        Ok(handle)
    }

    /// Has it name a stalled disk also while it stops, and while another is started in its place.
    pub fn probe_disk(&self, datadir: &DataDir) -> crate::Probing {
        self.shared.disk_probe.start(datadir)
    }

    /// Has a node that has stopped report that it is stuck, and `why` none can be started in its place.
    pub fn report_failed_start(&self, why: &str) {
        *self.shared.start_failure.lock() = Some(why.to_owned());
    }

    /// Disconnects, writes a last checkpoint, and returns when the store is closed.
    pub fn stop(&self) {
        if !self.shared.is_stopping() {
            root_source::save_notes(&self.shared).ok();
            self.shared.forks.close();
        }
        self.shared.stop();
        self.server.wake_all();
        let mut threads = self.threads.lock();
        // Peers of 0.3.0 take a goodbye to mean that they have heard of every block that was confirmed here.
        if let Some(at) = threads.iter().position(|it| it.thread().name() == Some(SYNC_LOOP)) {
            threads.remove(at).join().ok();
            self.net.take_leave();
        }
        self.server.stop_serving_blocks();
        self.net.stop();
        // The folder may be another node's by the time of a second call.
        if threads.is_empty() {
            return;
        }
        for thread in threads.drain(..) {
            thread.thread().unpark();
            thread.join().ok();
        }
        validators::save_at_last(&self.trust, &self.shared);
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Sends requests to the server and all else to the engine. It runs on the network's threads.
fn router(
    shared: Arc<Shared>,
    server: Arc<Server>,
    witnesses: BTreeSet<NodeId>,
) -> impl Fn(larkspur_net::Event) + Send + Sync {
    move |event| match event {
        larkspur_net::Event::Connected { peer, info } => {
            server.on_connected(peer, &info);
            shared.inbox.on_connected(peer, &info);
            if info.lark && witnesses.contains(&info.node) {
                let (node, speaks_lark_4) = (info.node, info.lark_4);
                shared.tell(larkspur_sync::Event::Witness { peer, node, speaks_lark_4 });
            }
        }
        larkspur_net::Event::Disconnected { peer, breach, .. } => {
            if let Some(breach) = breach {
                shared.tell(larkspur_sync::Event::Breach(peer, breach.to_string()));
            }
            server.on_disconnected(peer);
            shared.inbox.on_disconnected(peer);
        }
        larkspur_net::Event::Message { peer, raw, permit } => match raw.class() {
            Ok(Class::Request) => server.enqueue(peer, raw, permit),
            _ => shared.inbox.on_message(peer, raw, permit),
        },
    }
}
