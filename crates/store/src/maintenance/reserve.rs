//! The reserve: an empty file that holds the room in which a full disk can still be cleaned.

use crate::files::{Folder, Name};
use crate::{Error, Result};

/// How much room is held.
#[derive(Debug)]
pub(super) struct Reserve {
    bytes: u64,
}

impl Reserve {
    pub(super) fn find(folder: &Folder) -> Result<Self> {
        Ok(Self { bytes: folder.open(Name::Reserve)?.map_or(Ok(0), |file| file.size())? })
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Holds about `wanted` bytes, if the disk has them. It is not made again for a small change.
    pub(super) fn keep(&mut self, folder: &Folder, wanted: u64) -> Result<()> {
        if (wanted..=wanted + wanted / 2).contains(&self.bytes) {
            return Ok(());
        }
        let bytes = wanted + wanted / 4;
        let allocate = || {
            let file = folder.create(Name::Reserve)?;
            file.allocate(bytes)?;
            // It is needed most by the repair after a crash, which comes before any write.
            file.sync()?;
            folder.sync()
        };
        match allocate() {
            // What little room there is goes to the next write, or to the cleaning after it.
            Err(Error::Full) => self.release(folder),
            allocated => allocated.map(|()| self.bytes = bytes),
        }
    }

    pub(super) fn release(&mut self, folder: &Folder) -> Result<()> {
        self.bytes = 0;
        folder.remove(Name::Reserve)
    }
}
