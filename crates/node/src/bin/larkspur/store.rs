//! Opens a node's store for a command that looks at it, whether or not the node is running.
//!
//! A running node has its store locked, so it is asked for a clone. That is made of hard links
//! to the very files that it reads, and is removed afterwards.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, process};

use anyhow::{Context, Result, ensure};
use larkspur::{DataDir, units};
use larkspur_store::{Error, Options, Store};
use rustix::io::Errno;
use rustix::process::{Pid, geteuid, test_kill_process};
use serde_json::json;

use crate::client::Client;

/// Which node's store.
#[derive(clap::Args)]
pub(crate) struct Source {
    /// The node's data folder
    #[arg(long, value_name = "DIR")]
    datadir: PathBuf,

    /// The node's HTTP address, if it is running [default: found in the data folder]
    #[arg(long, value_name = "IP:PORT", value_parser = units::parse_address)]
    http: Option<SocketAddr>,
}

impl Source {
    pub(crate) fn datadir(&self) -> DataDir {
        DataDir::from(&self.datadir)
    }

    /// Runs `look` on the store.
    pub(crate) fn with<T>(&self, look: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        let (datadir, name) = (DataDir::from(&self.datadir), self.datadir.display());
        let state = fs::metadata(datadir.state());
        let owner = state.with_context(|| format!("found no store in {name}"))?.uid();
        // Asking for a clone writes to the folder, and a backup must be its node's to open.
        ensure!(owner == geteuid().as_raw(), "run this as the owner of {name}, user {owner}");
        remove_abandoned_clones(&datadir);

        let options = Options { read_only: true, ..Options::default() };
        match Store::open(datadir.state(), options.clone()) {
            Err(Error::Locked) => {}
            store => return look(&store.with_context(|| format!("cannot open {name}"))?),
        }
        let (clone, wanted) = datadir.clone_paths(process::id());
        fs::write(&wanted, "")?;
        let node = self.http.map_or_else(|| Client::of_folder(&self.datadir), |at| Ok(Client(at)));
        let outcome = node
            .and_then(|node| node.call("larkspur_clone", json!([process::id()])))
            .with_context(|| format!("{name} is in use, and its node gave no clone of it"))
            .and_then(|_| look(&Store::open(&clone, options)?));
        fs::remove_file(wanted).ok();
        fs::remove_dir_all(clone).ok();
        outcome
    }
}

/// A command that was killed leaves its clone, which would keep dead files on the disk for ever.
fn remove_abandoned_clones(datadir: &DataDir) {
    for entry in fs::read_dir(datadir.path()).into_iter().flatten().flatten() {
        let name = entry.file_name();
        let ticket = name.to_str().and_then(|name| name.strip_prefix("clone-")?.parse().ok());
        let maker = ticket.filter(|id| *id > 0).and_then(Pid::from_raw);
        if maker.is_some_and(|maker| test_kill_process(maker) == Err(Errno::SRCH)) {
            fs::remove_dir_all(entry.path()).ok();
        }
    }
}
