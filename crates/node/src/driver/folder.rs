//! The store's folder: opening and repairing the store, and knowing whether its last stop was clean.

use std::fs::{self, File};
use std::path::PathBuf;

use larkspur_store::{Error, Options, Result, Store};
use rustix::fs::{FallocateFlags, fallocate};
use tracing::{info, warn};

use crate::DataDir;

/// In the store's folder from before its first write until it has been closed cleanly.
const RUNNING: &str = "RUNNING";

/// In the store's folder for a moment, while a full disk is tested for room.
const PROBE: &str = "PROBE";

/// Room for a whole checkpoint. With less, the same data would be downloaded and lost over and
/// over.
const ROOM_BYTES: u64 = 128 << 20;

pub(super) struct Folder {
    parent: DataDir,
    state: PathBuf,
    options: Options,
}

impl Folder {
    pub(super) fn new(datadir: &DataDir, options: Options) -> Self {
        Self { parent: datadir.clone(), state: datadir.state(), options }
    }

    /// The outer error is the operator's to put right. The inner one the node can get over.
    pub(super) fn open_at_start(&self) -> Result<Result<Store>> {
        match self.open() {
            Err(error @ (Error::Damaged(_) | Error::Full)) => Ok(Err(error)),
            opened => opened.map(Ok),
        }
    }

    pub(super) fn open(&self) -> Result<Store> {
        let store = Store::open(&self.state, self.options.clone())?;
        if store.torn_bytes() > 0 {
            warn!(
                "the last {} bytes of the store's log are no complete write, as after a crash, and are left out",
                store.torn_bytes()
            );
        }
        if store.has_lost_mark() {
            warn!(
                "the store's note of where its log ends is garbled, as after a power cut; if the last files of the log are gone too, the store has gone back to an earlier state"
            );
        }
        Ok(store)
    }

    /// Whether there is room for a checkpoint. The room is taken to find out, since under a quota a
    /// disk reports free space and still refuses writes.
    pub(super) fn has_room(&self) -> bool {
        if self.parent.free_bytes().is_some_and(|free| free < ROOM_BYTES) {
            return false;
        }
        let probe = self.state.join(PROBE);
        let taken = File::create(&probe)
            .and_then(|file| Ok(fallocate(file, FallocateFlags::empty(), 0, ROOM_BYTES)?));
        let _ = fs::remove_file(probe);
        // Any other failure is for the store to meet and to report.
        !taken.is_err_and(|error| Error::from(error) == Error::Full)
    }

    /// Cleans the store, which must be closed, as far as it can be.
    pub(super) fn reclaim(&self) -> Result<()> {
        Store::open(&self.state, self.options.clone())?.reclaim()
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

    /// Repairs the store, which must be closed, and says what was lost.
    pub(super) fn repair(&self, go_on: impl Fn() -> bool) -> Result<()> {
        info!("reading the whole store, to drop what is damaged");
        let repair = Store::repair(&self.state, self.options.clone(), go_on)?;
        warn!("the store is repaired, and will fetch again what it lost: {repair}");
        Ok(())
    }
}
