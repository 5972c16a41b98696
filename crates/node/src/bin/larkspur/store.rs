//! Opens a node's store for a command that looks at it, whether or not the node is running.
//!
//! Nothing is written to the node's folder, so a command that is killed leaves nothing there. No
//! lock is held, so a command that takes hours keeps no node from starting.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use larkspur::DataDir;
use larkspur_store::Store;
use rustix::process::geteuid;

/// Which node's store.
#[derive(clap::Args)]
pub(crate) struct Source {
    /// The node's data folder
    #[arg(long, value_name = "DIR")]
    datadir: PathBuf,
}

/// Fails if the state is from before a block that the node has confirmed.
pub(crate) fn ensure_has_confirmed(store: &Store) -> Result<()> {
    let Some(number) = store.lost_block()? else { return Ok(()) };
    bail!(
        "damage has cost this node block {number}, which it had confirmed. Start the node, which \
         applies that block again or fetches its state"
    )
}

impl Source {
    pub(crate) fn datadir(&self) -> DataDir {
        DataDir::from(&self.datadir)
    }

    /// Runs `look` on the store.
    pub(crate) fn with<T>(&self, look: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        let state = self.datadir().state();
        let name = self.datadir.display();
        let owner =
            fs::metadata(&state).with_context(|| format!("found no store in {name}"))?.uid();
        // A backup made by another user could not be opened by the node.
        ensure!(owner == geteuid().as_raw(), "run this as the owner of {name}, user {owner}");

        look(&Store::open_to_read(&state).with_context(|| format!("cannot open {name}"))?)
    }
}
