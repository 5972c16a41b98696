//! The saved blocks that lead to a declared header, as a way to get its state back.
//!
//! Damage takes some pages back to an earlier state. Blocks say what each leaf becomes, so applying again all
//! those since that state makes these pages right, and changes no other. The root shows whether it has.

use alloy_primitives::B256;
use larkspur_chain::{BlockBody, TrustedHeader};

use crate::Result;
use crate::block_log::BlockLog;

/// How many of the last blocks are tried, in turn. Damage is likeliest in the newest writes, and each
/// block that is applied again has all of its deltas written again.
const COUNTS: [u64; 3] = [8, 128, u64::MAX];

/// The last blocks up to `header` for which `root_after` gives its root, if there are such.
pub(crate) fn blocks_that_restore(
    header: &TrustedHeader,
    log: &BlockLog,
    root_after: impl Fn(&[BlockBody]) -> Result<Option<B256>>,
) -> Result<Option<Vec<BlockBody>>> {
    for count in COUNTS {
        let line = log.blocks_up_to(header, count)?.into_iter();
        let blocks =
            Vec::from_iter(line.filter_map(|it| BlockBody::new(&it.signed, it.block).ok()));
        if !blocks.is_empty() && root_after(&blocks)? == Some(header.root) {
            return Ok(Some(blocks));
        }
        if (blocks.len() as u64) < count {
            break;
        }
    }
    Ok(None)
}
