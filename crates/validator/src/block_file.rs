//! A block with its header, on its way from its maker through its signers to a node.

use alloy_primitives::Bytes;
use larkspur_chain::{
    ChunkList, Chunking, SecretKey, Signature, SignedHeader, Untrusted, validators_hash,
};
use serde::{Deserialize, Serialize};

/// The parameters of `larkspur_submitBlock`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockFile {
    /// The RLP of the signed header.
    pub header: Bytes,
    /// The encoded block.
    pub block: Bytes,
    /// Of the block's [`ChunkList`]. A block of one chunk needs none.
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

    /// Signs the header and the chunks with those of `keys` that have not yet. Their records must have allowed it.
    pub fn sign(mut self, keys: &[SecretKey]) -> Result<Self, BadBlockFile> {
        let signed = add_signatures(self.checked_header()?, keys);
        self.header = alloy_rlp::encode(&signed).into();
        if Chunking::of(&signed.header).is_used() {
            for signature in ChunkList::sign(&signed.header, &self.block, keys).signatures {
                if !self.chunk_signatures.contains(&signature) {
                    self.chunk_signatures.push(signature);
                }
            }
        }
        Ok(self)
    }
}

/// Decodes a header that is to be signed.
pub fn decode_header(rlp: &[u8]) -> Result<SignedHeader, BadBlockFile> {
    let signed: SignedHeader = alloy_rlp::decode_exact(rlp).map_err(BadBlockFile::NoHeader)?;
    // The list is what the signer is shown, and only the hash is signed.
    if validators_hash(&signed.next_validators) != signed.header.next_validators {
        return Err(BadBlockFile::OtherValidators);
    }
    Ok(signed)
}

/// Signs a header with `keys`, whose records must have allowed it.
pub fn add_signatures(mut signed: SignedHeader, keys: &[SecretKey]) -> SignedHeader {
    // Signing is deterministic, and a header that one validator has signed twice is not trusted.
    let ours = SignedHeader::sign(signed.header, keys).signatures;
    signed.signatures.retain(|signature| !ours.contains(signature));
    signed.signatures.extend(ours);
    signed
}
