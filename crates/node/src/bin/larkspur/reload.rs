//! Noticing that the operator has given a running node a new network file.

use std::fs;
use std::path::PathBuf;

use larkspur::Reason;
use larkspur_chain::Network;
use tracing::{info, warn};

/// A node's network file, and what was last seen in it.
pub(crate) struct NetworkFile {
    path: PathBuf,
    /// The text at the last poll, and whether it has been parsed already.
    last: Option<(Vec<u8>, bool)>,
}

impl NetworkFile {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path, last: None }
    }

    /// The new network, if the node is stuck for a `reason` that a file can cure and the file has
    /// changed. The text must be the same at two polls in a row, since half a file may parse too.
    pub(crate) fn poll(&mut self, reason: &Reason, running: &Network) -> Option<Network> {
        if !reason.may_need_network_file() {
            return None;
        }
        let text = fs::read(&self.path).ok()?;
        match &mut self.last {
            Some((last, true)) if *last == text => None,
            Some((last, is_tried)) if *last == text => {
                *is_tried = true;
                self.read().filter(|network| network != running)
            }
            _ => {
                self.last = Some((text, false));
                None
            }
        }
    }

    /// The new network, if the file has changed, for an operator who has asked for it.
    pub(crate) fn on_request(&self, running: &Network) -> Option<Network> {
        let network = self.read()?;
        if network == *running {
            info!("the network file has not changed");
            return None;
        }
        Some(network)
    }

    fn read(&self) -> Option<Network> {
        let network = crate::network::read(&self.path);
        network.inspect_err(|error| warn!("{error:#}; the node keeps the one that it has")).ok()
    }
}
