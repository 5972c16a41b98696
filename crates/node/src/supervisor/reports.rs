//! How a command tells a node that it has met damage, whether or not the node is running.
//!
//! Commands open the store themselves, and read files that the node's scrub may not reach for days. The report is an
//! empty file. It stays until the node has read its whole store, so no stop or crash loses it.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use larkspur_store::{Error, FileSystem, Result, Store};

use super::folder::DAMAGED;

/// The reports of damage in one store's folder.
pub struct DamageReports {
    /// The file system that it is on.
    pub fs: Arc<dyn FileSystem>,
    /// Its folder there.
    pub path: PathBuf,
}

impl DamageReports {
    /// Durably leaves a report. A disk that is too full even for an empty file gives up the store's reserve for it.
    pub fn leave(&self) -> Result<()> {
        match self.create() {
            Err(Error::Full) => {
                Store::release_reserve(self.fs.clone(), &self.path)?;
                self.create()
            }
            created => created,
        }
    }

    fn create(&self) -> Result<()> {
        match self.fs.create(&self.path.join(DAMAGED)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            created => created?.sync()?,
        }
        Ok(self.fs.sync_dir(&self.path)?)
    }

    /// Whether a command has met damage that the node has yet to deal with.
    pub fn is_any_left(&self) -> bool {
        self.fs.open(&self.path.join(DAMAGED)).is_ok()
    }

    /// Removes the report. If that fails, the store is only read once more.
    pub(crate) fn clear(&self) {
        self.fs.remove(&self.path.join(DAMAGED)).ok();
    }
}
