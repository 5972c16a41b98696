//! The header in a root source's JSON of a block.

use alloy_consensus::{Header as EthHeader, Sealed};
use alloy_primitives::{B256, Bytes, Sealable, U64, keccak256};
use larkspur_chain::{Header, TrustedHeader};
use serde::Deserialize;
use serde_json::Value;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Named {
    number: U64,
    hash: B256,
    parent_hash: B256,
    state_root: B256,
    timestamp: U64,
    /// Since the Amsterdam fork.
    block_access_list_hash: Option<B256>,
}

/// The header of `block`, if its fields give the hash that `block` names.
///
/// They do not if the source has altered one, or if the chain's headers have fields that Ethereum's lack.
pub fn hashed_header(block: &Value) -> Option<Sealed<EthHeader>> {
    let named = B256::deserialize(block.get("hash")?).ok()?;
    let header = EthHeader::deserialize(block).ok()?;
    let encoded = alloy_rlp::encode(&header);
    // The encoding has no names, so JSON that gives a value to a later optional field has the same hash.
    let has_true_names =
        alloy_rlp::decode_exact::<EthHeader>(&encoded).is_ok_and(|it| it == header);
    (has_true_names && keccak256(&encoded) == named).then(|| header.seal_unchecked(named))
}

/// The [header](hashed_header) of `block`, as peers send it.
pub fn encoded_header(block: &Value) -> Option<Bytes> {
    Some(alloy_rlp::encode(hashed_header(block)?.inner()).into())
}

/// The node's header for `block`, which keeps all of the JSON. This checks no hash.
pub fn vouched_header(block: &Value, chain_id: u64) -> Option<TrustedHeader> {
    let named = Named::deserialize(block).ok()?;
    let header = Header {
        network: chain_id,
        number: named.number.to(),
        parent: named.parent_hash,
        timestamp_ms: named.timestamp.to::<u64>().saturating_mul(1_000),
        root: named.state_root,
        block_hash: named.block_access_list_hash.unwrap_or_default(),
        ..Header::default()
    };
    let json = block.to_string().into_bytes().into();
    Some(TrustedHeader::vouched_with(header, named.hash, Some(json)))
}
