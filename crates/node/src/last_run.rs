//! What a node leaves in its folder so that `larkspur block` can judge that folder once the node has stopped.
//!
//! The file is empty if the node was given peers: nothing is built on such a folder. Otherwise it has the node's network
//! file. On a full disk it has one zero byte instead, which takes no room, as it does after releases 0.3.0 and 0.4.0.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use larkspur_chain::Network;
use tracing::warn;

use crate::{DataDir, sync_name};

/// How the node of a data folder last ran.
#[derive(Clone, Debug)]
pub enum LastRun {
    /// It was given peers.
    WithPeers,
    /// It had nobody to ask, and this network file, if that could be noted.
    Alone(Option<Box<Network>>),
    /// It has not run, or only under a release that leaves no sign.
    Unknown,
}

impl LastRun {
    /// That of `datadir`.
    pub fn of(datadir: &DataDir) -> io::Result<Self> {
        match fs::read(datadir.last_run()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::Unknown),
            Err(error) => Err(error),
            Ok(text) if text.is_empty() => Ok(Self::WithPeers),
            Ok(text) => {
                let network = Network::parse(&String::from_utf8_lossy(&text));
                Ok(Self::Alone(network.ok().map(Box::new)))
            }
        }
    }

    /// Durably notes it in `datadir`, which the caller must have to itself.
    pub fn save(&self, datadir: &DataDir) -> io::Result<()> {
        let path = datadir.last_run();
        match self {
            Self::Unknown => Ok(()),
            Self::WithPeers => write(&path, |_| Ok(())),
            Self::Alone(network) => write(&path, |mut file| {
                let is_written =
                    network.as_ref().is_some_and(|it| file.write_all(terms(it).as_bytes()).is_ok());
                if !is_written {
                    file.set_len(0)?;
                    file.set_len(1)?;
                }
                Ok(())
            }),
        }
    }
}

/// Notes that the node of `datadir` runs under `network`. A node can run without that note.
pub(crate) fn note(datadir: &DataDir, network: &Network, was_given_peers: bool) {
    let last_run = match was_given_peers {
        true => LastRun::WithPeers,
        false => LastRun::Alone(Some(Box::new(network.clone()))),
    };
    if let Err(error) = last_run.save(datadir) {
        warn!("cannot write {}: {error}", datadir.last_run().display());
    }
}

/// The text of `network`, without the parts that have no say in what may be signed.
pub(crate) fn terms(network: &Network) -> String {
    Network { handovers: Vec::new(), bootnodes: Vec::new(), ..network.clone() }.to_toml()
}

/// The file is changed in place, since a disk can be too full for a new one. A crash leaves it empty, which refuses.
fn write(path: &Path, fill: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
    // A copy of the folder by hard links would share it.
    if path.metadata().is_ok_and(|file| file.nlink() > 1) {
        fs::remove_file(path)?;
    }
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    fill(&file)?;
    file.sync_all()?;
    sync_name(path)
}
