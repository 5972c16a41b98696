//! Which blocks are known to lead from their parent's state to their own root.
//!
//! That is known only of a block that was applied by itself to all of that state. A heal shows that a root is
//! right, and blocks that are applied as one show it of their sum. Neither says anything of a single block.
//! The commit that declares a block also notes it here, so no crash parts the two. A commit has only the latest such
//! blocks. The [header log](crate::header_log) has a bit for each, which is written after that commit.

use alloy_primitives::B256;
use alloy_rlp::{Decodable, EMPTY_LIST_CODE, RlpDecodable, RlpEncodable, RlpEncodableWrapper};
use larkspur_chain::{BlockRef, Header, TrustedHeader};

/// Every commit has them all. Only a heal or a backlog ends a run.
const MAX_RUNS: usize = 8;

/// The latest runs of such blocks, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, RlpEncodableWrapper)]
pub struct CheckedBlocks(Vec<Run>);

/// Consecutive blocks. The hash tells them from those of another branch.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
struct Run {
    first: u64,
    last: u64,
    last_hash: B256,
}

impl CheckedBlocks {
    /// Whether block `number` of a chain is among them. `hash_at` gives that chain's hashes from there on.
    pub fn contains(&self, number: u64, hash_at: impl Fn(u64) -> Option<B256>) -> bool {
        self.0.iter().any(|run| {
            (run.first..=run.last).contains(&number) && hash_at(run.last) == Some(run.last_hash)
        })
    }

    /// The last block of the newest run that has a block with this `number`, of whatever chain.
    pub fn last_with(&self, number: u64) -> Option<BlockRef> {
        let run = self.0.iter().rfind(|run| (run.first..=run.last).contains(&number))?;
        Some(BlockRef { number: run.last, hash: run.last_hash })
    }

    /// Whether the block of `header` is the newest of them.
    pub(crate) fn ends_at(&self, header: &Header) -> bool {
        self.0.last().is_some_and(|run| run.last == header.number && run.last_hash == header.hash())
    }

    /// The last block of each run, and how many blocks the run has.
    pub(crate) fn runs(&self) -> impl Iterator<Item = (BlockRef, u64)> {
        let count = |run: &Run| run.last.saturating_sub(run.first).saturating_add(1);
        self.0
            .iter()
            .map(move |run| (BlockRef { number: run.last, hash: run.last_hash }, count(run)))
    }

    /// Notes that blocks have led from all of `base`'s state to `header`.
    pub(crate) fn add(&mut self, base: Option<&TrustedHeader>, header: &TrustedHeader) {
        // Nobody submits the blocks of a root source.
        if !header.is_signed() || base.map(TrustedHeader::hash) != Some(header.parent) {
            return;
        }
        let before = self.0.pop_if(|run| run.last_hash == header.parent);
        let first = before.map_or(header.number, |run| run.first);
        self.0.push(Run { first, last: header.number, last_hash: header.hash() });
        if self.0.len() > MAX_RUNS {
            self.0.remove(0);
        }
    }
}

impl Decodable for CheckedBlocks {
    /// In a commit of format 10 the position comes in their place, and begins with a flag.
    fn decode(input: &mut &[u8]) -> alloy_rlp::Result<Self> {
        if input.first().is_some_and(|byte| *byte < EMPTY_LIST_CODE) {
            return Ok(Self::default());
        }
        Vec::decode(input).map(Self)
    }
}
