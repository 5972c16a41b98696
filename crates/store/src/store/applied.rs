//! The last few blocks that were applied, which are kept beside the log.
//!
//! When all nodes stop at once, some are a block or two behind the rest. After the restart nobody serves a
//! root until it has caught up, so they can go on only if their peers still have those blocks.

use alloy_primitives::Bytes;
use alloy_rlp::{Decodable, RlpDecodable, RlpEncodable};
use larkspur_chain::{SignedHeader, TrustedHeader};

use super::Store;
use crate::{Error, Result};

/// A block as it is saved, to be checked again when it is read.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct SavedBlock {
    /// Its header.
    pub signed: SignedHeader,
    /// The encoded block.
    pub block: Bytes,
}

impl Store {
    /// The saved blocks, by ascending number. Any may be torn, or of a chain that was given up.
    pub fn saved_blocks(&self) -> Result<Vec<SavedBlock>> {
        let decode = |bytes: Vec<u8>| SavedBlock::decode(&mut &bytes[..]).ok();
        let mut blocks = Vec::from_iter(self.applied(0)?.into_iter().filter_map(decode));
        blocks.sort_by_key(|saved| saved.signed.header.number);
        Ok(blocks)
    }

    /// The saved blocks that parent hashes lead to from `last`, with its own, oldest first.
    pub fn blocks_up_to(&self, last: &TrustedHeader) -> Result<Vec<SavedBlock>> {
        let (mut line, mut hash) = (Vec::new(), last.hash());
        for saved in self.saved_blocks()?.into_iter().rev() {
            if saved.signed.header.hash() == hash {
                hash = saved.signed.header.parent;
                line.push(saved);
            }
        }
        line.reverse();
        Ok(line)
    }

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
