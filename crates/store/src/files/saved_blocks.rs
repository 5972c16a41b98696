//! A file for blocks that have been fetched and cannot be applied yet.
//!
//! The store does not look into it, and it has no checksum: whoever reads it checks the blocks
//! against their signatures again. If it is lost, they are fetched again.

use super::folder::{Folder, Name};
use crate::{Error, Result};

impl Folder {
    /// Durably replaces the saved blocks. Empty `bytes` remove the file.
    pub(crate) fn save_blocks(&self, bytes: &[u8]) -> Result<()> {
        if bytes.is_empty() {
            return self.remove(Name::Blocks);
        }
        let draft = self.create(Name::BlocksDraft)?;
        draft.write_at(bytes, 0)?;
        draft.sync()?;
        self.rename(Name::BlocksDraft, Name::Blocks)?;
        self.sync()
    }

    /// What was last saved, or nothing if that cannot be read.
    pub(crate) fn saved_blocks(&self) -> Result<Vec<u8>> {
        let Some(file) = self.open(Name::Blocks)? else { return Ok(Vec::new()) };
        let mut bytes = vec![0; file.size()? as usize];
        match self.read_until_sure(|| self.read(&file, &mut bytes, 0)) {
            Err(Error::Damaged(_)) => Ok(Vec::new()),
            read => read.map(|()| bytes),
        }
    }
}
