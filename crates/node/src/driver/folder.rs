//! The store's folder: knowing whether the last stop was clean, and replacing a damaged store.
//!
//! Each step is one rename followed by a sync, and opening finishes what a crash interrupted.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use larkspur_store::{Error, Options, Result, Rocks, Store};
use tracing::{info, warn};

use crate::DataDir;

/// In the store's folder from before its first write until it has been closed cleanly.
const RUNNING: &str = "RUNNING";

/// Room for a whole checkpoint. With less, the same data would be downloaded and lost over and
/// over.
const ROOM_BYTES: u64 = 128 << 20;

pub(super) struct Folder {
    parent: DataDir,
    state: PathBuf,
    /// Where a new store is filled from a damaged one.
    salvaged: PathBuf,
    /// Where the damaged one goes.
    damaged: PathBuf,
    options: Options,
}

impl Folder {
    pub(super) fn new(datadir: &DataDir, options: Options) -> Self {
        let state = datadir.state();
        let [salvaged, damaged] =
            ["salvaged", "damaged"].map(|suffix| state.with_extension(suffix));
        Self { parent: datadir.clone(), state, salvaged, damaged, options }
    }

    /// The outer error is the operator's to put right. The inner one the node can get over.
    pub(super) fn open_at_start(&self) -> Result<Result<Store>> {
        match self.open() {
            Err(error @ (Error::Damaged(_) | Error::Full)) => Ok(Err(error)),
            opened => opened.map(Ok),
        }
    }

    pub(super) fn open(&self) -> Result<Store> {
        self.finish_repair()?;
        let store = Store::open(&self.state, self.options.clone())?;
        remove(&self.salvaged)?;
        File::open(self.parent.path())?.sync_all()?;
        Ok(store)
    }

    /// Whether there is room for a checkpoint, and with `for_copy` for a second store as well.
    pub(super) fn has_room(&self, for_copy: bool) -> bool {
        let files = fs::read_dir(&self.state).into_iter().flatten().filter(|_| for_copy);
        let copy: u64 = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
        self.parent.free_bytes().is_none_or(|free| free >= ROOM_BYTES + copy)
    }

    /// Frees the room that earlier repairs take.
    pub(super) fn clear_for_repair(&self) -> Result<()> {
        self.finish_repair()?;
        remove(&self.salvaged)?;
        Ok(remove(&self.damaged)?)
    }

    /// Returns whether the last stop was clean.
    pub(super) fn mark_running(&self) -> Result<bool> {
        let clean = !self.state.join(RUNNING).exists();
        File::create(self.state.join(RUNNING))?.sync_all()?;
        File::open(&self.state)?.sync_all()?;
        Ok(clean)
    }

    pub(super) fn mark_stopped(&self) -> Result<()> {
        Ok(fs::remove_file(self.state.join(RUNNING))?)
    }

    /// Replaces a damaged store by one with every leaf that can still be read, or by none if it
    /// cannot be opened at all. Call [`Self::clear_for_repair`] first.
    pub(super) fn repair(&self, go_on: impl Fn() -> bool) -> Result<()> {
        let old = match Rocks::open(&self.state, self.options.cache_bytes) {
            Err(Error::Damaged(why)) => {
                let aside = self.damaged.display();
                warn!(
                    "the store cannot be opened ({why}); it is set aside as {aside}, and the node starts afresh"
                );
                return self.rename(&self.state, &self.damaged);
            }
            old => old?,
        };
        info!("copying what is sound to a new store; what is lost will be fetched again");
        if !Store::open(&self.salvaged, self.options.clone())?.salvage(&old, go_on)? {
            return Err(Error::Io("the repair was interrupted".into()));
        }
        drop(old);
        self.rename(&self.state, &self.damaged)?;
        self.finish_repair()
    }

    /// A copy is complete only if the store that it was made from has been moved aside for it.
    fn finish_repair(&self) -> Result<()> {
        if !self.state.exists() && self.salvaged.exists() && self.damaged.exists() {
            self.rename(&self.salvaged, &self.state)?;
            remove(&self.damaged)?;
        }
        Ok(())
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        fs::rename(from, to)?;
        Ok(File::open(self.parent.path())?.sync_all()?)
    }
}

fn remove(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
