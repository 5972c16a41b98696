//! Checking a store's disk from another process than its writer.

use std::path::Path;
use std::sync::Arc;

use crate::files::Frozen;
use crate::{Error, FileSystem, Options, Result, Store};

impl Store {
    /// Fails unless the store in `dir` would open after a reboot, with every page and code readable. It reads past
    /// the page cache and leaves that as it is. It writes nothing, and the store may be in use.
    pub fn check_device(fs: Arc<dyn FileSystem>, dir: &Path) -> Result<()> {
        let frozen = match Frozen::capture_closed(fs.clone(), dir) {
            Err(Error::Locked) => Frozen::capture(fs, dir)?,
            frozen => frozen?,
        };
        let options = Options { read_only: true, ..Options::default() };
        let store = Self::open_on(Arc::new(frozen.on_device()), dir, options)?;
        store.reader().check_files(|| true).map(drop)
    }
}
