//! Checking a store's disk from another process than its writer.

use std::path::Path;
use std::sync::Arc;

use crate::files::Frozen;
use crate::{Error, FileSystem, Options, Result, Store};

/// What a store's parity is like on the device.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ParityCheck {
    /// The names of the ended files that have no parity yet.
    pub without_parity: Vec<String>,
    /// Those of the files that do not agree with their parity, because one of the two has a bad sector.
    pub unlike_parity: Vec<String>,
}

impl Store {
    /// Fails unless the store in `dir` would open after a reboot, with every page and code readable. It reads past
    /// the page cache and leaves that as it is. It writes nothing, and the store may be in use.
    pub fn check_device(fs: Arc<dyn FileSystem>, dir: &Path) -> Result<()> {
        Self::open_on_device(fs, dir)?.reader().check_all_files(|| true).map(drop)
    }

    /// Compares every file that this store has open with its parity, past the page cache. It writes nothing.
    pub fn check_parity(&self) -> Result<ParityCheck> {
        let unlike = self.log().files_unlike_parity(&|| true)?;
        Ok(ParityCheck {
            without_parity: self.reader().files_without_parity()?,
            unlike_parity: unlike.iter().map(ToString::to_string).collect(),
        })
    }

    fn open_on_device(fs: Arc<dyn FileSystem>, dir: &Path) -> Result<Self> {
        let frozen = match Frozen::capture_closed(fs.clone(), dir) {
            Err(Error::Locked) => Frozen::capture(fs, dir)?,
            frozen => frozen?,
        };
        let options = Options { read_only: true, ..Options::default() };
        Self::open_on(Arc::new(frozen.on_device()), dir, options)
    }
}
