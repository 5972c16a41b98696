//! A block with its header, on its way from its maker through its signers to a node.

use alloy_primitives::Bytes;
use larkspur_chain::{Signature, SignedHeader, Untrusted, validators_hash};
use serde::{Deserialize, Serialize};

/// The parameters of `larkspur_submitBlock`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockFile {
    /// The RLP of the signed header.
    pub header: Bytes,
    /// The encoded block.
    pub block: Bytes,
    /// Of the block's [`ChunkList`](larkspur_chain::ChunkList). A block of one chunk needs none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub chunk_signatures: Vec<Signature>,
}

/// Why a header or a block file must not be signed.
#[derive(Debug, thiserror::Error)]
pub enum BadBlockFile {
    /// The header cannot be decoded.
    #[error("that is no header: {0}")]
    NoHeader(alloy_rlp::Error),
    /// It lists other validators than it hands over to.
    #[error("{}", Untrusted::BadNextValidators)]
    OtherValidators,
    /// It names another block.
    #[error("the block is not the one that the header names")]
    OtherBlock,
}

impl BlockFile {
    /// That of a `block` whose chunks nobody has signed yet.
    pub fn new(header: &SignedHeader, block: Bytes) -> Self {
        Self { header: alloy_rlp::encode(header).into(), block, chunk_signatures: Vec::new() }
    }

    /// Its header, if that names its block.
    pub fn checked_header(&self) -> Result<SignedHeader, BadBlockFile> {
        let signed = decode_header(&self.header)?;
        if !signed.header.names_block(&self.block) {
            return Err(BadBlockFile::OtherBlock);
        }
        Ok(signed)
    }
}

/// Decodes a header that is to be signed.
pub fn decode_header(rlp: &[u8]) -> Result<SignedHeader, BadBlockFile> {
    let signed: SignedHeader = alloy_rlp::decode_exact(rlp).map_err(BadBlockFile::NoHeader)?;
    check_header(&signed)?;
    Ok(signed)
}

/// Fails unless a header lists the validators that it hands over to. The signer is shown the list, and signs only its hash.
pub fn check_header(signed: &SignedHeader) -> Result<(), BadBlockFile> {
    if validators_hash(&signed.next_validators) != signed.header.next_validators {
        return Err(BadBlockFile::OtherValidators);
    }
    Ok(())
}
