//! Checking a store's disk from another process than its writer.

use std::path::Path;
use std::sync::Arc;

use super::Extent;
use crate::files::{Frozen, LogPosition, Name};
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

    /// Does both that and [`Self::check_parity`] in one pass. It reads no record of a file that agrees with its parity,
    /// so only a store that has passed an [audit](Self::audit) is then known to be sound.
    pub fn check_device_by_parity(fs: Arc<dyn FileSystem>, dir: &Path) -> Result<ParityCheck> {
        let store = Self::open_on_device(fs, dir)?;
        let check = store.check_parity()?;
        let mut extent = Extent::whole(store.log())?;
        for (number, file) in store.log().files() {
            let name = Name::Log(number).to_string();
            let is_named =
                check.without_parity.contains(&name) || check.unlike_parity.contains(&name);
            if !is_named && !store.log().lacks_parity(number, &file)? {
                extent.leave_out(number);
            }
        }
        store.shared().check(&extent, LogPosition::default(), |_, _| true)?;
        Ok(check)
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
