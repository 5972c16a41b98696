//! How a command tells a running node that it has met damage.
//!
//! Commands open the store themselves, and read files that the node's scrub may not reach for days.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use larkspur_store::FileSystem;

use super::folder::{DAMAGED, RUNNING};

/// The reports of damage in one store's folder.
pub struct DamageReports {
    /// The file system that it is on.
    pub fs: Arc<dyn FileSystem>,
    /// Its folder there.
    pub path: PathBuf,
}

impl DamageReports {
    /// Leaves one, if a node has the store open. Returns whether one is there now.
    pub fn leave(&self) -> bool {
        // A node that has been killed leaves that file, but not its lock.
        if !self.has_file(RUNNING) || !matches!(self.fs.lock(&self.path, true), Ok(None)) {
            return false;
        }
        match self.fs.create(&self.path.join(DAMAGED)) {
            Ok(_) => true,
            Err(error) => error.kind() == ErrorKind::AlreadyExists,
        }
    }

    pub(crate) fn is_any_left(&self) -> bool {
        self.has_file(DAMAGED)
    }

    /// Removes them, and returns whether there were any.
    pub(crate) fn take(&self) -> bool {
        self.is_any_left() && self.fs.remove(&self.path.join(DAMAGED)).is_ok()
    }

    fn has_file(&self, name: &str) -> bool {
        self.fs.open(&self.path.join(name)).is_ok()
    }
}
