//! The block log, as the threads that serve peers see it.
//!
//! The log may have blocks of a chain that was given up. So only the ancestors of a header that the caller
//! trusts can be read.

use std::ops::Range;
use std::sync::{Arc, Weak};

use larkspur_chain::Header;

use crate::SavedBlock;
use crate::shared::Shared;

/// A handle to a store's saved blocks. It does not keep the store open, and has none once that is closed.
#[derive(Clone, Debug, Default)]
pub struct OldBlocks(Weak<Shared>);

impl OldBlocks {
    pub(super) fn new(shared: &Arc<Shared>) -> Self {
        Self(Arc::downgrade(shared))
    }

    /// The numbers of the retained blocks that parent hashes lead to from `child`.
    pub fn before(&self, child: &Header) -> Range<u64> {
        let first = self.0.upgrade().and_then(|shared| shared.blocks.oldest_ancestor(child));
        first.unwrap_or(child.number)..child.number
    }

    /// Block `number`, if it is one of those and can be read.
    pub fn read(&self, number: u64, child: &Header) -> Option<SavedBlock> {
        self.0.upgrade()?.blocks.ancestor(number, child)
    }
}
