//! Files for blocks: those that have been fetched and cannot be applied yet, the newest that a
//! validator handed in, which no peer may have, and the last few that were applied.
//!
//! Whoever reads one checks the blocks against their signatures again. The state depends on neither.

use super::folder::{Folder, Name};
use crate::{Error, Result};

/// How many of the blocks that it has applied a store keeps. By default a peer that is further behind is
/// not synced.
pub const APPLIED_BLOCKS: u8 = 8;

/// The files of applied blocks, from that of block `newest` back.
pub(super) fn applied_names(newest: u64) -> impl Iterator<Item = Name> {
    let place = (newest % u64::from(APPLIED_BLOCKS)) as u8;
    (0..APPLIED_BLOCKS)
        .map(move |age| Name::Applied((place + APPLIED_BLOCKS - age) % APPLIED_BLOCKS))
}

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

    /// Durably keeps `bytes` as block `number`, with as many of those before it as fit in `limit_bytes`.
    /// It needs no draft, since the block that it replaces is no longer wanted.
    pub(crate) fn save_applied(&self, number: u64, bytes: &[u8], limit_bytes: u64) -> Result<()> {
        let block_bytes = bytes.len() as u64;
        if block_bytes > limit_bytes {
            return self.remove_applied();
        }
        let mut names = applied_names(number);
        let name = names.next().expect("some blocks are kept");
        // To write over a file is far less work than to make one, but does not shrink it.
        let old_bytes = self.file_bytes(name)?;
        let is_reused = (1..=limit_bytes.min(2 * block_bytes)).contains(&old_bytes);
        let mut total_bytes = if is_reused { old_bytes.max(block_bytes) } else { block_bytes };
        for older in names {
            total_bytes += self.file_bytes(older)?;
            if total_bytes > limit_bytes {
                self.remove(older)?;
            }
        }
        if is_reused && let Some(file) = self.open_to_overwrite(name)? {
            file.write_at(bytes, 0)?;
            return Ok(file.sync()?);
        }
        let file = self.create(name)?;
        file.write_at(bytes, 0)?;
        file.sync()?;
        self.sync()
    }

    /// What the files of applied blocks hold, from that of block `newest` back.
    pub(crate) fn applied(&self, newest: u64) -> Result<Vec<Vec<u8>>> {
        applied_names(newest).map(|name| self.saved_blocks(name)).collect()
    }

    pub(crate) fn remove_applied(&self) -> Result<()> {
        applied_names(0).try_for_each(|name| self.remove(name))
    }

    /// The size of all these files.
    pub(crate) fn saved_blocks_bytes(&self) -> Result<u64> {
        let names = applied_names(0).chain([Name::Blocks, Name::Submitted]);
        names.map(|name| self.file_bytes(name)).sum()
    }

    fn file_bytes(&self, name: Name) -> Result<u64> {
        Ok(self.open(name)?.map_or(Ok(0), |file| file.size())?)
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
