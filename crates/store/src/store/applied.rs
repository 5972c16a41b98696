//! The last few blocks that were applied, which are kept beside the log.
//!
//! When all nodes stop at once, some are a block or two behind the rest. After the restart nobody serves a
//! root until it has caught up, so they can go on only if their peers still have those blocks.

use super::Store;
use crate::{Error, Result};

impl Store {
    /// Durably keeps `bytes` for the block `number`, which has been applied. The oldest one makes way, and
    /// more if they take too much room. A full disk keeps none: the store does not depend on them.
    pub fn save_applied(&self, number: u64, bytes: &[u8]) -> Result<()> {
        let limit_bytes = self.writer.options().saved_blocks_bytes() as u64;
        let Err(error) = self.folder().save_applied(number, bytes, limit_bytes) else {
            return Ok(());
        };
        // A file with a bad sector might otherwise fail each time that its turn came.
        self.folder().remove_applied()?;
        if matches!(error, Error::Full) { Ok(()) } else { Err(error) }
    }

    /// What [`Self::save_applied`] was given for block `newest` and those before it, newest first. Any may be
    /// empty, torn, of another block or followed by the end of one, so check them.
    pub fn applied(&self, newest: u64) -> Result<Vec<Vec<u8>>> {
        self.folder().applied(newest)
    }
}
