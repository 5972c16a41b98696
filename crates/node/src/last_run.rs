//! What a node leaves in its folder so that `larkspur block` can judge that folder once the node has stopped.
//!
//! The file is empty if the node was given peers: nothing is built on such a folder. Otherwise it has a checksum and the
//! node's network file. A crash or a full disk can leave other bytes instead, and releases 0.3.0 and 0.4.0 leave one zero.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use alloy_primitives::keccak256;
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
            Ok(text) => Ok(Self::Alone(network_in(&text).map(Box::new))),
        }
    }

    /// Durably notes it in `datadir`, which the caller must have to itself.
    pub fn save(&self, datadir: &DataDir) -> io::Result<()> {
        let text = match self {
            Self::Unknown => return Ok(()),
            Self::WithPeers => String::new(),
            Self::Alone(None) => "\0".to_owned(),
            Self::Alone(Some(network)) => with_checksum(&terms(network)),
        };
        let path = datadir.last_run();
        // A copy of the folder by hard links would share it.
        if path.metadata().is_ok_and(|file| file.nlink() > 1) {
            fs::remove_file(&path)?;
        }
        // It is changed in place, since a disk can be too full for a new file.
        let mut options = File::options();
        let file = options.write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        if !fs::read(&path).is_ok_and(|old| old == text.as_bytes()) {
            // The length alone says whether there were peers, so no crash and no lack of room may get that wrong.
            file.set_len(text.len() as u64)?;
            file.write_all_at(text.as_bytes(), 0).ok();
        }
        file.sync_all()?;
        sync_name(&path)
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

fn with_checksum(text: &str) -> String {
    format!("{}\n{text}", keccak256(text))
}

fn network_in(noted: &[u8]) -> Option<Network> {
    let noted = str::from_utf8(noted).ok()?;
    let (_, text) = noted.split_once('\n')?;
    Network::parse(text).ok().filter(|_| with_checksum(text) == noted)
}
