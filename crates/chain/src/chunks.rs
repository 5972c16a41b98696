//! Blocks cut into chunks, and the validators' signatures over the chunks' hashes.
//!
//! A header's `block_hash` can be checked only on a whole block. With a signed [`ChunkList`] each chunk can be
//! checked, and passed on, by itself. The list is optional, and admits nothing to a store.

use std::ops::{Deref, Range};
use std::sync::Arc;

use alloy_primitives::{Address, B256, keccak256};
use alloy_rlp::RlpEncodable;
use larkspur_trie::keccak_all;
use secp256k1::{Message, SecretKey};

use crate::header::{sign_digest, signers_of};
use crate::trust::{check_signature_count, check_signers};
use crate::{Header, MAX_BLOCK_BYTES, Signature, Untrusted};

/// Goes before the hashes that are signed, so that the signature is good for nothing but a list of chunks.
const SIGNING_DOMAIN: &[u8] = b"lark/2 chunks";

/// The most chunks that a block has, so that any set of them fits in 16 bytes.
pub const MAX_CHUNKS: usize = 128;

/// The least size of any chunk but a block's last: 16 ms of an uplink of 1 Mbit/s, and 64 times its hash. Faster
/// peers are asked for many at once.
pub const MIN_CHUNK_BYTES: usize = 2 << 10;

/// A block of no more than this is fetched whole, which takes fewer messages.
const SMALL_BLOCK_BYTES: usize = 32 << 10;

/// How a block of a given size is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chunking {
    block_bytes: usize,
}

impl Chunking {
    /// For a block of `block_bytes`.
    pub fn new(block_bytes: usize) -> Self {
        Self { block_bytes }
    }

    /// For the block that `header` names.
    pub fn of(header: &Header) -> Self {
        Self::new(usize::try_from(header.block_bytes).unwrap_or(usize::MAX))
    }

    /// Whether nodes fetch the block in chunks. They never do an access list, whose size no header gives.
    pub fn is_used(self) -> bool {
        (SMALL_BLOCK_BYTES + 1..=MAX_BLOCK_BYTES).contains(&self.block_bytes)
    }

    /// The size of every chunk but the last.
    pub fn chunk_bytes(self) -> usize {
        self.block_bytes.div_ceil(MAX_CHUNKS).max(MIN_CHUNK_BYTES)
    }

    /// How many chunks there are.
    pub fn count(self) -> usize {
        self.block_bytes.div_ceil(self.chunk_bytes())
    }

    /// Where chunk `index` lies in the block. It is empty if there is no such chunk.
    pub fn range(self, index: usize) -> Range<usize> {
        let start = index.saturating_mul(self.chunk_bytes()).min(self.block_bytes);
        start..start.saturating_add(self.chunk_bytes()).min(self.block_bytes)
    }
}

/// The hashes of a block's chunks, and signatures that have not been checked.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable)]
pub struct ChunkList {
    /// The keccak256 of each chunk.
    pub hashes: Vec<B256>,
    /// One for each signer, in any order, over the header's hash and [`Self::root`].
    pub signatures: Vec<Signature>,
}

impl ChunkList {
    /// The list of an encoded `block`, with `signatures` that were made elsewhere.
    pub fn of(block: &[u8], signatures: Vec<Signature>) -> Self {
        let chunks = Vec::from_iter(block.chunks(Chunking::new(block.len()).chunk_bytes()));
        Self { hashes: keccak_all(&chunks), signatures }
    }

    /// Signs the list of the encoded `block` that `header` names with each of `keys`.
    pub fn sign(header: &Header, block: &[u8], keys: &[SecretKey]) -> Self {
        let unsigned = Self::of(block, Vec::new());
        Self { signatures: sign_digest(unsigned.digest(header), keys), ..unsigned }
    }

    /// The keccak256 of the hashes, one after another: a Merkle tree of one level. A node fetches the
    /// signatures once, and the hashes with them, so no chunk needs a proof of its own.
    pub fn root(&self) -> B256 {
        keccak256(self.hashes.concat())
    }

    /// Checks that more than two thirds of `validators` signed it for `header`, and nobody else. They are
    /// those that [`ValidatorHistory::signers`](crate::ValidatorHistory::signers) gives.
    pub fn verify(
        self,
        header: &Header,
        validators: &[Address],
    ) -> Result<TrustedChunkList, Untrusted> {
        check_signature_count(self.signatures.len(), validators)?;
        check_signers(signers_of(self.digest(header), &self.signatures), validators)?;
        Ok(TrustedChunkList(Arc::new(self)))
    }

    fn digest(&self, header: &Header) -> Message {
        let signed = [SIGNING_DOMAIN, header.hash().as_slice(), self.root().as_slice()].concat();
        Message::from_digest(keccak256(signed).0)
    }
}

/// A list that the validators signed. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrustedChunkList(Arc<ChunkList>);

impl Deref for TrustedChunkList {
    type Target = ChunkList;

    fn deref(&self) -> &ChunkList {
        &self.0
    }
}
