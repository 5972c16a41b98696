//! The thin shell around the engine: the threads that run its actions, and the way between them.
//!
//! ```text
//!   net ──replies, gossip──▶ pump (the engine) ──checks──▶ rayon ──▶ pump
//!    │                          └──writes, checkpoints──▶ keeper (the store) ──▶ pump
//!    └───requests──▶ server (a fair queue, and readers of the store) ──▶ net
//! ```
//!
//! Only the keeper ever writes to the store, so a stalled disk holds up neither peers nor `/status`.

mod acquaintances;
mod calls;
mod folder;
mod keeper;
mod liars;
mod pump;
mod root_source;
mod server;
mod shared;
mod vital;
mod why;

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use larkspur_chain::{Network, TrustedHeader};
use larkspur_serve::RequestLog;
use larkspur_store::Options;
use larkspur_sync::{Config, Engine, Event, Freshness};
use larkspur_wire::Class;
use parking_lot::Mutex;
use secp256k1::PublicKey;

use self::folder::Folder;
use self::pump::Input;
use self::server::Server;
use self::shared::Shared;
use self::vital::Vital;
use crate::{DataDir, DataDirError, Settings};

/// The share of the memory setting that data on its way to a checkpoint may take. It is held up to
/// three times over: as a reply, as leaves, and in RocksDB's memtable.
const BACKLOG_SHARE: u64 = 6;

/// The share of it that is the store's cache.
const CACHE_SHARE: u64 = 24;

/// The share of it for messages that are still arriving. It is above the backlog's, which bounds
/// the replies that we await.
const INTAKE_SHARE: u64 = 4;

/// The share of it for answers that peers have not read yet. By default that shortens no answer
/// until there are 64 peers.
const UNREAD_SHARE: u64 = 8;

/// Why a node did not start. Nothing on disk has been harmed.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The data folder cannot be used.
    #[error(transparent)]
    DataDir(#[from] DataDirError),
    /// The store is locked, or not this network's or this version's.
    #[error("cannot use {0}: {1}")]
    Store(std::path::PathBuf, larkspur_store::Error),
    /// The port is in use, or a peer's address is wrong.
    #[error(transparent)]
    Network(#[from] larkspur_net::Error),
    /// The request log cannot be opened.
    #[error("cannot open the request log")]
    RequestLog(#[source] io::Error),
    /// The system has no threads left.
    #[error("cannot start a thread")]
    Thread(#[from] io::Error),
}

/// A running node. It stops when it is dropped.
pub struct Node {
    network: Arc<Network>,
    net: larkspur_net::Network,
    shared: Arc<Shared>,
    server: Arc<Server>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Node {
    /// Opens the data folder, joins `network`, and from then on keeps up with it.
    pub fn start(
        network: Network,
        datadir: DataDir,
        settings: Settings,
    ) -> Result<Self, StartError> {
        let key = datadir.key()?;
        let log = settings.request_log.as_ref().map(RequestLog::open).transpose();
        let log = log.map_err(StartError::RequestLog)?;
        let lot = larkspur_net::node_id(&PublicKey::from_secret_key(&key))[0];
        let folder = Folder::new(&datadir, store_options(&network, &settings, lot));
        let opened =
            folder.open_at_start().map_err(|error| StartError::Store(datadir.state(), error))?;

        let engine = Engine::new(engine_config(&network, &settings));
        let (inputs, input_queue) = crossbeam_channel::unbounded();
        let freshness = Freshness(network.root_interval.saturating_mul(settings.fresh_intervals));
        let shared = Arc::new(Shared::new(inputs, freshness, network.root_interval));
        let unread_bytes = settings.memory_bytes / UNREAD_SHARE;
        let server = Arc::new(Server::new(shared.clone(), engine.blocks(), log, unread_bytes));
        let config = larkspur_net::Config {
            advertise: settings.advertise,
            max_peers: settings.max_peers.into(),
            bootnodes: network.bootnodes.clone(),
            static_peers: [&network.static_peers[..], &settings.peers].concat(),
            acquaintances: acquaintances::load(&datadir.peers()),
            download_rate: settings.download_rate,
            upload_rate: settings.serving_rate,
            intake_bytes: (settings.memory_bytes / INTAKE_SHARE) as usize,
            hungry: !opened.as_ref().is_ok_and(|store| store.head().is_some()),
            eth: network.eth.map(|chain| root_source::eth_status(network.id, &chain)),
            ..larkspur_net::Config::new(key, network.id, settings.listen)
        };
        let net = larkspur_net::Network::start(config, router(shared.clone(), server.clone()))?;

        let node =
            Self { network: Arc::new(network), net, shared, server, threads: Mutex::default() };
        node.spawn("keeper", move |shared, _| keeper::run(&shared, &folder, opened))?;
        node.spawn("pump", move |shared, net| pump::run(&shared, &net, engine, &input_queue))?;
        let peers = datadir.peers();
        node.spawn("peers", move |shared, net| acquaintances::keep(&peers, &shared, &net))?;
        for _ in 0..server::threads() {
            let server = node.server.clone();
            node.spawn("server", move |_, net| server.run(&net))?;
        }
        if let Some(url) = settings.root_source {
            root_source::start(url, &node.network, node.shared.clone(), node.net.clone())?;
        }
        Ok(node)
    }

    fn spawn(
        &self,
        name: &str,
        run: impl FnOnce(Arc<Shared>, larkspur_net::Network) + Send + 'static,
    ) -> io::Result<()> {
        let (shared, net) = (self.shared.clone(), self.net.clone());
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            let _vital = Vital;
            run(shared, net);
        })?;
        self.threads.lock().push(thread);
        Ok(())
    }

    /// Makes `header`, from the operator's own root source, the head.
    pub fn vouch(&self, header: TrustedHeader) {
        self.shared.tell(Event::Header(header, None));
    }

    /// Disconnects, writes a last checkpoint, and returns when the store is closed.
    pub fn stop(&self) {
        self.shared.stop();
        self.server.wake_all();
        self.net.stop();
        for thread in self.threads.lock().drain(..) {
            thread.thread().unpark();
            thread.join().ok();
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stop();
    }
}

/// `lot` differs from node to node, so that they do not all stop to fold at the same block.
fn store_options(network: &Network, settings: &Settings, lot: u8) -> Options {
    let defaults = Options::default();
    Options {
        network: network.id,
        retained_roots: settings.retained_roots.unwrap_or(network.retained_roots),
        cache_bytes: (settings.memory_bytes / CACHE_SHARE) as usize,
        fold_after: defaults.fold_after - u64::from(lot) % (defaults.fold_after / 4),
        fold_bytes: defaults.fold_bytes.min((settings.memory_bytes / BACKLOG_SHARE) as usize),
        ..defaults
    }
}

fn engine_config(network: &Network, settings: &Settings) -> Config {
    Config {
        checkpoint_bytes: settings.checkpoint_bytes.min(settings.memory_bytes / BACKLOG_SHARE)
            as usize,
        checkpoint_interval: settings.checkpoint_interval,
        packed: !settings.plain_snap,
        roll_forward: settings.roll_forward,
        ..Config::new(network.clone())
    }
}

/// Sends requests to the server and all else to the engine. It runs on the network's threads.
fn router(shared: Arc<Shared>, server: Arc<Server>) -> impl Fn(larkspur_net::Event) + Send + Sync {
    move |event| match event {
        larkspur_net::Event::Connected { peer, info } => {
            server.welcome(peer, info.node);
            shared.tell(Event::Connected { peer, lark: info.lark });
        }
        larkspur_net::Event::Disconnected { peer } => {
            server.forget(peer);
            shared.tell(Event::Disconnected(peer));
        }
        larkspur_net::Event::Message { peer, raw, permit } => match raw.class() {
            Ok(Class::Request) => server.enqueue(peer, raw),
            _ => shared.send(Input::Message(peer, raw, permit)),
        },
    }
}
