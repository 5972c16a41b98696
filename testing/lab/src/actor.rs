//! What the lab's own nodes, the chain and the bad peers, have in common as processes.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use larkspur::DataDir;
use larkspur_chain::Network;
use larkspur_net::{Config, Contact};

use crate::scenario::{self, Scenario};

/// The flags that every actor takes.
#[derive(Debug, clap::Args)]
pub(crate) struct Actor {
    /// The scenario, already scaled.
    #[arg(long)]
    scenario: PathBuf,
    /// The network file.
    #[arg(long)]
    network: PathBuf,
    /// Its key, and its own clone of the first state.
    #[arg(long)]
    datadir: PathBuf,
    /// Where it listens, and dials from.
    #[arg(long)]
    listen: SocketAddr,
    /// Where others reach it.
    #[arg(long)]
    advertise: Option<SocketAddr>,
}

/// Why an actor cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The scenario is bad.
    #[error(transparent)]
    Scenario(#[from] scenario::Error),
    /// The network file is bad.
    #[error(transparent)]
    NetworkFile(#[from] larkspur_chain::NetworkError),
    /// Its key cannot be read.
    #[error(transparent)]
    Key(#[from] larkspur::DataDirError),
    /// It cannot listen, or a peer's address is malformed.
    #[error(transparent)]
    Network(#[from] larkspur_net::Error),
    /// Its store failed.
    #[error(transparent)]
    Store(#[from] larkspur_store::Error),
    /// Another of its files cannot be used.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The chain's store holds no root.
    #[error("the chain's store is empty")]
    NoState,
    /// The chain's store is at a root that its log lacks.
    #[error("the chain's store and log are of different runs")]
    OtherChain,
}

impl Actor {
    pub(crate) fn scenario(&self) -> Result<Scenario, Error> {
        Ok(Scenario::load(&self.scenario, 1.0)?)
    }

    pub(crate) fn network(&self) -> Result<Network, Error> {
        Ok(Network::parse(&fs::read_to_string(&self.network)?)?)
    }

    pub(crate) fn datadir(&self) -> DataDir {
        DataDir::from(&self.datadir)
    }

    /// How it joins `network`. It needs nothing from peers, and so never looks for better ones.
    pub(crate) fn config(&self, network: &Network, max_peers: usize) -> Result<Config, Error> {
        let defaults = Config::new(self.datadir().key()?, network.id, self.listen);
        // A bad peer may queue whatever it likes for its victims.
        let (advertise, memory_bytes) = (self.advertise, usize::MAX);
        Ok(Config { advertise, max_peers, memory_bytes, needs_peers: false, ..defaults })
    }
}

/// The addresses in a file that has one a line.
pub(crate) fn lines(file: &Path) -> io::Result<Vec<String>> {
    Ok(fs::read_to_string(file)?.split_whitespace().map(String::from).collect())
}

/// The node that an enode URL names.
pub(crate) fn contact(url: &str) -> Result<Contact, Error> {
    Ok(url.parse().map_err(|_| larkspur_net::Error::Enode(url.into()))?)
}
