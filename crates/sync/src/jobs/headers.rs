//! Verifying replies that go with headers: blocks, access lists and handovers.

use std::ops::Range;

use alloy_primitives::{Bytes, keccak256};
use larkspur_chain::{SignedHeader, TrustedHeader};
use larkspur_trie::Forgery;

use crate::chain::{ChainReader, Handovers};

/// The blocks with the numbers `asked`, as far as their validators are known and trusted. An empty
/// one stands for a block that was too large for the request.
pub(super) fn verify_blocks(
    asked: Range<u64>,
    blocks: Vec<(SignedHeader, Bytes)>,
    chain: &ChainReader,
) -> Result<Vec<(TrustedHeader, Bytes)>, Forgery> {
    if blocks.len() > asked.clone().count() {
        return Err(Forgery::Surplus);
    }
    let (headers, blocks): (Vec<_>, Vec<_>) = blocks.into_iter().unzip();
    let verify = |((number, header), block): ((u64, TrustedHeader), Bytes)| {
        if header.number != number || !(block.is_empty() || header.names_block(&block)) {
            return Err(Forgery::Mismatch);
        }
        // A copy, so that keeping one block does not keep the whole reply.
        Ok((header, Bytes::copy_from_slice(&block)))
    };
    asked.zip(verify_in_order(headers, chain)?).zip(blocks).map(verify).collect()
}

/// Those access lists of the headers `asked` that a peer has. Whether one is well formed is up to whoever
/// made the header, so only its hash is checked.
pub(super) fn verify_access_lists(
    asked: &[TrustedHeader],
    lists: &[Bytes],
) -> Result<Vec<(TrustedHeader, Bytes)>, Forgery> {
    if lists.len() > asked.len() {
        return Err(Forgery::Surplus);
    }
    let verify = |(header, list): (&TrustedHeader, &Bytes)| {
        if keccak256(list) != header.block_hash {
            return Err(Forgery::Mismatch);
        }
        Ok((header.clone(), Bytes::copy_from_slice(list)))
    };
    asked.iter().zip(lists).filter(|(_, list)| !list.is_empty()).map(verify).collect()
}

/// The handovers that ended epoch `first` and those after it.
pub(super) fn verify_handovers(
    first: u64,
    handovers: Vec<SignedHeader>,
    chain: &ChainReader,
) -> Result<Handovers, Forgery> {
    let is_in_place = |(signed, epoch): (&SignedHeader, u64)| {
        signed.header.is_handover() && signed.header.epoch == epoch
    };
    if !handovers.iter().zip(first..=u64::MAX).all(is_in_place) {
        return Err(Forgery::Mismatch);
    }
    let verified = verify_in_order(handovers, chain)?;
    Ok(if verified.is_empty() { Handovers::Diverged } else { Handovers::Verified(verified) })
}

/// Checks each header against the validators that those before it appointed. It ends before the
/// first whose validators are unknown or no longer trusted, which is no lie.
fn verify_in_order(
    headers: Vec<SignedHeader>,
    chain: &ChainReader,
) -> Result<Vec<TrustedHeader>, Forgery> {
    let (mut validators, unix_ms) = chain.validators_with_time();
    let mut trusted = Vec::with_capacity(headers.len());
    for signed in headers {
        // A block's header has usually been announced before, and its signatures checked then.
        let verified = match chain.known_header(&signed) {
            Some(known) => validators.signers(&known, unix_ms).map(|_| known.clone()),
            None => validators.verify(signed, unix_ms),
        };
        match verified {
            Ok(header) => {
                validators.record(&header, unix_ms, chain.freshness().0);
                trusted.push(header);
            }
            Err(untrusted) if untrusted.is_lie() => return Err(Forgery::Mismatch),
            Err(_) => break,
        }
    }
    Ok(trusted)
}
