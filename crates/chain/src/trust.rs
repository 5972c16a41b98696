//! The one place where a header becomes trusted.
//!
//! The rest of the node accepts only a [`TrustedHeader`], so acting on an unchecked header does not
//! compile.

use std::ops::Deref;
use std::sync::Arc;

use alloy_primitives::{B256, Bytes};
use alloy_rlp::{RlpDecodable, RlpDecodableWrapper, RlpEncodable, RlpEncodableWrapper};

use crate::{Header, Network, SignedHeader};

/// A header that the validators signed, or that the operator's own root source gave. Cheap to
/// clone.
///
/// Its RLP is for our own disk: decoding checks nothing. Peers are sent [`Self::signed`].
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodableWrapper, RlpDecodableWrapper)]
pub struct TrustedHeader(Arc<Trusted>);

#[derive(Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
struct Trusted {
    signed: SignedHeader,
    hash: B256,
    source_json: Option<Bytes>,
}

/// Why a header is not trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Untrusted {
    /// It names another network.
    #[error("the header is of network {0}")]
    OtherNetwork(u64),
    /// Two thirds of the validators, or fewer, have signed it.
    #[error("the header has {got} signatures and needs {needed}")]
    TooFewSignatures {
        /// How many it has.
        got: usize,
        /// How many make it trusted.
        needed: usize,
    },
    /// A signature is not a validator's, or is a validator's second.
    #[error("the header has a signature that is not a validator's, or two of one validator")]
    BadSignature,
}

impl Network {
    /// Checks that more than two thirds of the validators signed a header, and nobody else.
    ///
    /// It stops at the first bad signature, so a header that no validator signed costs one key
    /// recovery however many signatures it has.
    pub fn trust(&self, signed: SignedHeader) -> Result<TrustedHeader, Untrusted> {
        if signed.header.network != self.id {
            return Err(Untrusted::OtherNetwork(signed.header.network));
        }
        let (got, needed) = (signed.signatures.len(), self.validators.len() * 2 / 3 + 1);
        if got < needed {
            return Err(Untrusted::TooFewSignatures { got, needed });
        }
        let mut yet_to_sign = self.validators.clone();
        for signer in signed.signers() {
            let place = yet_to_sign.iter().position(|validator| Some(*validator) == signer);
            yet_to_sign.swap_remove(place.ok_or(Untrusted::BadSignature)?);
        }
        let hash = signed.header.hash();
        Ok(TrustedHeader(Arc::new(Trusted { signed, hash, source_json: None })))
    }
}

impl TrustedHeader {
    /// Takes the word of the operator's own root source, which knows this header by `hash`.
    /// It has no signatures, so no peer would trust it.
    pub fn vouched(header: Header, hash: B256) -> Self {
        Self::vouched_with(header, hash, None)
    }

    /// Like [`Self::vouched`], and keeps the root source's JSON of the block for RPC clients.
    pub fn vouched_with(header: Header, hash: B256, source_json: Option<Bytes>) -> Self {
        let signed = SignedHeader { header, signatures: Vec::new() };
        Self(Arc::new(Trusted { signed, hash, source_json }))
    }

    /// The block as the root source's `eth_getBlockByNumber` gave it, if it came from one.
    pub fn source_json(&self) -> Option<&[u8]> {
        self.0.source_json.as_ref().map(|json| &json[..])
    }

    /// The hash by which its child and clients name it.
    pub fn hash(&self) -> B256 {
        self.0.hash
    }

    /// Whether peers would trust it too. A root source's headers have no signatures, and no blocks.
    pub fn is_signed(&self) -> bool {
        !self.0.signed.signatures.is_empty()
    }

    /// The header with its signatures, to pass on.
    pub fn signed(&self) -> &SignedHeader {
        &self.0.signed
    }
}

impl Deref for TrustedHeader {
    type Target = Header;

    fn deref(&self) -> &Header {
        &self.0.signed.header
    }
}
