//! The store's folder: opening and repairing the store, and knowing whether its last stop was clean.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use larkspur_store::{Error, FileSystem, LOCK_FILE, Options, Repair, Result, Store};
use tracing::{info, warn};

/// A file that is in the store's folder from before its first write until it has been closed
/// cleanly.
pub(super) const RUNNING: &str = "RUNNING";

/// A file that is there for a moment, while a full disk is tested for room.
const PROBE: &str = "PROBE";

/// An empty file that [a command leaves](super::DamageReports) for the node.
pub(super) const DAMAGED: &str = "DAMAGED";

/// The files beside a store's own that hold none of its data.
pub(crate) const MARKERS: [&str; 4] = [RUNNING, PROBE, DAMAGED, LOCK_FILE];

/// Where a store is, and how it is opened.
pub struct Folder {
    /// The file system that it is on.
    pub fs: Arc<dyn FileSystem>,
    /// Its folder there.
    pub path: PathBuf,
    /// Its settings.
    pub options: Options,
    /// The room with which any node goes on after a full disk: that of a whole checkpoint.
    pub room_bytes: u64,
}

impl Folder {
    pub(super) fn open(&self) -> Result<Store> {
        let store = Store::open_on(self.fs.clone(), &self.path, self.options.clone())?;
        if store.torn_bytes() > 0 {
            warn!(
                "the last {} bytes of the store's log are an unfinished write, as is normal after a crash, and are ignored",
                store.torn_bytes()
            );
        }
        if store.has_lost_mark() {
            warn!(
                "the store's file `mark`, which says where its log ends, is unreadable; the log ends with a whole write, but if its last files were lost too, the store has gone back to an earlier state"
            );
        }
        Ok(store)
    }

    /// Whether there is room for `bytes`. The room is taken to find out, since under a quota a
    /// disk reports free space and still refuses writes.
    pub(super) fn has_room(&self, bytes: u64) -> bool {
        let probe = self.path.join(PROBE);
        self.fs.remove(&probe).ok();
        if self.fs.free_bytes(&self.path).is_some_and(|free| free < bytes) {
            return false;
        }
        let taken = self.fs.create(&probe).and_then(|file| {
            // Unlink it first, so that a kill cannot leave the space allocated.
            self.fs.remove(&probe)?;
            file.allocate(bytes)
        });
        // Any other failure is for the store to meet and to report.
        !taken.is_err_and(|error| Error::from(error) == Error::Full)
    }

    /// Compacts the store, which must be closed, as far as it can be while `go_on` says so.
    pub(super) fn reclaim(&self, go_on: impl Fn() -> bool) -> Result<()> {
        Store::open_on(self.fs.clone(), &self.path, self.options.clone())?.recover_room(go_on)
    }

    /// Returns whether the last stop was clean.
    pub(super) fn mark_running(&self) -> Result<bool> {
        let was_clean = match self.fs.create(&self.path.join(RUNNING)) {
            Ok(file) => file.sync().map(|()| true)?,
            Err(error) if error.kind() == ErrorKind::AlreadyExists => false,
            Err(error) => return Err(error.into()),
        };
        self.fs.sync_dir(&self.path)?;
        Ok(was_clean)
    }

    pub(super) fn mark_stopped(&self) -> Result<()> {
        Ok(self.fs.remove(&self.path.join(RUNNING))?)
    }

    /// Repairs the store, which must be closed, and says what was lost.
    pub(super) fn repair(&self, go_on: impl Fn() -> bool) -> Result<Repair> {
        info!("reading the whole store, to drop what is damaged");
        let repair = Store::repair_on(self.fs.clone(), &self.path, self.options.clone(), go_on)?;
        warn!("the store is repaired, and will fetch again what it lost: {repair}");
        Ok(repair)
    }
}
