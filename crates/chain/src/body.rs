//! A block in whichever form its header names.

use alloy_primitives::{B256, Bytes};

use crate::access_list::malformed;
use crate::{AccessList, AccountEdit, BadBlock, BlockChanges, EncodedBlock, SignedHeader};

/// What a header's `block_hash` is the hash of, well formed.
#[derive(Debug)]
pub enum BlockBody {
    /// A block of our own chain.
    Own(EncodedBlock),
    /// The access list of an Ethereum block.
    AccessList(AccessList),
}

impl BlockBody {
    /// Reads `bytes` in the form that `header` names.
    pub fn new(header: &SignedHeader, bytes: Bytes) -> Result<Self, BadBlock> {
        if header.names_access_list() {
            AccessList::decode(&bytes).map(Self::AccessList)
        } else {
            EncodedBlock::new(bytes).map(Self::Own).map_err(malformed)
        }
    }

    fn changes(&self) -> &dyn BlockChanges {
        match self {
            Self::Own(block) => block,
            Self::AccessList(list) => list,
        }
    }
}

impl BlockChanges for BlockBody {
    fn account_count(&self) -> usize {
        self.changes().account_count()
    }

    fn key(&self, at: usize) -> &B256 {
        self.changes().key(at)
    }

    fn account(&self, at: usize) -> AccountEdit<'_> {
        self.changes().account(at)
    }

    fn codes(&self) -> &[Bytes] {
        self.changes().codes()
    }

    fn check(&self) -> Result<(), BadBlock> {
        self.changes().check()
    }
}
