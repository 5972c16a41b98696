//! Noticing that the operator has given a running node a new network file.

use std::fs;
use std::path::PathBuf;

use larkspur::driver::{Node, StartError};
use larkspur::{Reason, Settings};
use larkspur_chain::Network;
use tracing::{info, warn};

/// A node's network file, and what was last seen in it.
pub(crate) struct NetworkFile {
    path: PathBuf,
    /// The text at the last poll, and whether it has been parsed already.
    last: Option<(Vec<u8>, bool)>,
    /// What it had when it was last parsed, if that was dated too far ahead to be taken yet.
    early: Option<Network>,
    settings: Settings,
}

impl NetworkFile {
    pub(crate) fn new(path: PathBuf, settings: Settings) -> Self {
        Self { path, last: None, early: None, settings }
    }

    /// The new network, if the node is stuck for a `reason` that a file can cure and the file has
    /// changed. The text must be the same at two polls in a row, since half a file may parse too.
    /// A file that has only waited for its date is taken in any state.
    pub(crate) fn poll(&mut self, reason: &Reason, running: &Network) -> Option<Network> {
        if self.early.as_ref().is_some_and(|it| Node::check_network(it, &self.settings).is_ok()) {
            let early = self.early.take();
            return self.read().filter(|it| Some(it) == early.as_ref() && it != running);
        }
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
    pub(crate) fn on_request(&mut self, running: &Network) -> Option<Network> {
        self.last = None;
        let network = self.read()?;
        if network == *running {
            info!("the network file has not changed");
            return None;
        }
        Some(network)
    }

    fn read(&mut self) -> Option<Network> {
        self.early = None;
        let network = crate::network::read(&self.path)
            .inspect_err(|error| warn!("{error:#}; the node keeps the one that it has"))
            .ok()?;
        if let Err(error @ StartError::FileFromFuture(_)) =
            Node::check_network(&network, &self.settings)
        {
            warn!("{error}; the node keeps the network file that it had until then");
            self.early = Some(network);
            return None;
        }
        Some(network)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_put_back_after_a_reload_is_taken() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("network.toml");
        let write = |id: u8| {
            fs::write(&path, format!("id = {id}\nroot_interval = '1s'\nretained_roots = 8"))
                .unwrap();
            crate::network::read(&path).unwrap()
        };
        let polled = |file: &mut NetworkFile, running: &Network| {
            (0..3).find_map(|_| file.poll(&Reason::NoTrustPeriod, running))
        };
        let mut file = NetworkFile::new(path.clone(), Settings::default());
        let first = write(1);
        assert_eq!(polled(&mut file, &first), None);
        let second = write(2);
        assert_eq!(file.on_request(&first).as_ref(), Some(&second));
        write(1);
        assert_eq!(polled(&mut file, &second), Some(first));
    }
}
