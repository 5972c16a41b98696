//! Headers and their signatures, as peers send them: nothing here is trusted yet.

use alloy_primitives::{Address, B256, FixedBytes, keccak256};
use alloy_rlp::{Decodable, RlpDecodable, RlpEncodable};
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};
use secp256k1::{Message, PublicKey, SecretKey};

use crate::MAX_VALIDATORS;

/// Goes before the hash that is signed, so that the signature is good for nothing but a header.
const SIGNING_DOMAIN: &[u8] = b"lark/1 header";

/// A secp256k1 signature: `r`, `s` and the recovery id.
pub type Signature = FixedBytes<65>;

/// One step of the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, RlpEncodable, RlpDecodable)]
pub struct Header {
    /// The id of its network.
    pub network: u64,
    /// Its place in the chain.
    pub number: u64,
    /// The hash of the header before it.
    pub parent: B256,
    /// When it was made, in milliseconds since 1970.
    pub timestamp_ms: u64,
    /// The root of the state after its block.
    pub root: B256,
    /// The keccak256 of its encoded block.
    pub block_hash: B256,
}

impl Header {
    /// The keccak256 of its RLP.
    pub fn hash(&self) -> B256 {
        keccak256(alloy_rlp::encode(self))
    }

    fn digest(&self) -> Message {
        Message::from_digest(keccak256([SIGNING_DOMAIN, self.hash().as_slice()].concat()).0)
    }
}

/// A header, and signatures that have not been checked.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable)]
pub struct SignedHeader {
    /// What is signed.
    pub header: Header,
    /// One for each signer, in any order.
    pub signatures: Vec<Signature>,
}

impl SignedHeader {
    /// Signs `header` with each of `keys`.
    pub fn sign(header: Header, keys: &[SecretKey]) -> Self {
        let digest = header.digest();
        let sign = |key| {
            let (id, rs) =
                RecoverableSignature::sign_ecdsa_recoverable(digest, key).serialize_compact();
            FixedBytes(rs).concat_const(FixedBytes([id.to_u8()]))
        };
        Self { header, signatures: keys.iter().map(sign).collect() }
    }

    /// Who made each signature, if anyone. The work is done as the iterator advances.
    pub(crate) fn signers(&self) -> impl Iterator<Item = Option<Address>> {
        let digest = self.header.digest();
        self.signatures.iter().map(move |signature| {
            let id = RecoveryId::try_from(i32::from(signature[64])).ok()?;
            let signature = RecoverableSignature::from_compact(&signature[..64], id).ok()?;
            Some(address(&signature.recover_ecdsa(digest).ok()?))
        })
    }
}

impl Decodable for SignedHeader {
    fn decode(input: &mut &[u8]) -> alloy_rlp::Result<Self> {
        let mut fields = alloy_rlp::Header::decode_bytes(input, true)?;
        let header = Header::decode(&mut fields)?;
        let mut list = alloy_rlp::Header::decode_bytes(&mut fields, true)?;
        let mut signatures = Vec::new();
        while !list.is_empty() && signatures.len() < MAX_VALIDATORS {
            signatures.push(Signature::decode(&mut list)?);
        }
        if !list.is_empty() || !fields.is_empty() {
            return Err(alloy_rlp::Error::UnexpectedLength);
        }
        Ok(Self { header, signatures })
    }
}

/// The address by which a network file names the validator that has `key`.
pub fn address_of(key: &SecretKey) -> Address {
    address(&key.public_key())
}

fn address(key: &PublicKey) -> Address {
    Address::from_raw_public_key(&key.serialize_uncompressed()[1..])
}
