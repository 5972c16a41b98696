//! Decoding the blocks and access lists that are to be applied.

use alloy_primitives::Bytes;
use larkspur_chain::{BlockBody, SignedHeader, TrustedHeader};

/// Decodes what a trusted header names. If that cannot be done it is left out, which then shows in the root.
pub fn decode_block(signed: &SignedHeader, bytes: &Bytes) -> Option<BlockBody> {
    let number = signed.header.number;
    BlockBody::new(signed, bytes.clone())
        .inspect_err(|why| {
            tracing::warn!("the list of changes of block {number} is refused: {why}")
        })
        .ok()
}

/// The same for several, each with its header. A signed block that does not decode is left out, which then shows in the root.
pub fn decode_blocks(run: &[(TrustedHeader, Bytes)]) -> Vec<BlockBody> {
    run.iter().filter_map(|(header, block)| decode_block(header.signed(), block)).collect()
}
