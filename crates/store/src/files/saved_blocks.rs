//! Files for blocks: those that have been fetched and cannot be applied yet, and the newest that a
//! validator handed in, which no peer may have.
//!
//! Whoever reads one checks the blocks against their signatures again. The state depends on neither.

use super::folder::{Folder, Name};
use crate::{Error, Result};

impl Folder {
    /// Durably replaces the file `name`, by way of `draft`. Empty `bytes` remove the file.
    pub(crate) fn save_blocks(&self, name: Name, draft: Name, bytes: &[u8]) -> Result<()> {
        if bytes.is_empty() {
            return self.remove(name);
        }
        let file = self.create(draft)?;
        file.write_at(bytes, 0)?;
        file.sync()?;
        self.rename(draft, name)?;
        self.sync()
    }

    /// The size of both files.
    pub(crate) fn saved_blocks_bytes(&self) -> Result<u64> {
        let mut bytes = 0;
        for name in [Name::Blocks, Name::Submitted] {
            if let Some(file) = self.open(name)? {
                bytes += file.size()?;
            }
        }
        Ok(bytes)
    }

    /// What was last saved as `name`, or nothing if that cannot be read.
    pub(crate) fn saved_blocks(&self, name: Name) -> Result<Vec<u8>> {
        let Some(file) = self.open(name)? else { return Ok(Vec::new()) };
        let mut bytes = vec![0; file.size()? as usize];
        match self.read_until_sure(|| self.read(&file, &mut bytes, 0)) {
            Err(Error::Damaged(_)) => Ok(Vec::new()),
            read => read.map(|()| bytes),
        }
    }
}
