//! Access lists that end each connection on which they are asked for.
//!
//! Another client sends a list even if it is larger than any message may be. What a peer refuses is forgotten with its
//! connection, so this is remembered with the block. Such a block is healed over.

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;

#[derive(Debug, Default)]
pub(crate) struct CutLists {
    /// The first block of the last request for lists whose connection ended. Once may be chance.
    suspect: Option<B256>,
    /// The last block of a request that has ended so twice.
    given_up: Option<TrustedHeader>,
}

impl CutLists {
    /// Notes that a connection has ended while it was asked for the lists of these `blocks`.
    pub(crate) fn on_cut(&mut self, blocks: &[TrustedHeader]) {
        if let Some(first) = blocks.first()
            && self.suspect.replace(first.hash()) == Some(first.hash())
        {
            self.given_up = blocks.last().cloned();
        }
    }

    /// The last block whose list is not asked for again.
    pub(crate) fn given_up(&self) -> Option<&TrustedHeader> {
        self.given_up.as_ref()
    }
}
