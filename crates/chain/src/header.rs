//! Headers and their signatures, as peers send them: nothing here is trusted yet.

use alloy_primitives::{Address, B256, FixedBytes, keccak256};
use alloy_rlp::{Decodable, RlpDecodable, RlpEncodable};
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};
use secp256k1::{Message, PublicKey, SecretKey};

/// The most validators that a network may have. It bounds a header at 23 KB, and its check at a
/// few milliseconds.
pub const MAX_VALIDATORS: usize = 256;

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
    /// The keccak256 of its encoded block. From a root source, that of its access list, or zero if it has none.
    pub block_hash: B256,
    /// The size of that block, so that a node knows what it asks a peer for. From a root source, zero.
    pub block_bytes: u64,
    /// The hash of the network's [`Genesis`](crate::Genesis). It keeps a signature from counting on
    /// a network that was reset with the same id and validators.
    pub genesis: B256,
    /// How many handovers came before it. One set of validators signs all headers of an epoch.
    pub epoch: u64,
    /// The hash of the handover that appointed those validators, or zero in epoch 0.
    pub handover: B256,
    /// Zero, unless this header is a handover: the last of its epoch. Then it is the
    /// [`validators_hash`] of the next epoch's validators.
    pub next_validators: B256,
}

impl Header {
    /// The keccak256 of its RLP.
    pub fn hash(&self) -> B256 {
        keccak256(alloy_rlp::encode(self))
    }

    /// The header after this one, for an encoded `block` that leads to `root`.
    pub fn child(&self, timestamp_ms: u64, root: B256, block: &[u8]) -> Self {
        self.child_without_block(timestamp_ms, root).with_block(block)
    }

    /// The same, but it still names this header's block.
    pub(crate) fn child_without_block(&self, timestamp_ms: u64, root: B256) -> Self {
        let parent = self.hash();
        Self {
            number: self.number.saturating_add(1),
            parent,
            timestamp_ms,
            root,
            epoch: self.next_epoch(),
            handover: if self.is_handover() { parent } else { self.handover },
            next_validators: B256::ZERO,
            ..*self
        }
    }

    /// The same header, but naming the encoded `block`.
    pub fn with_block(self, block: &[u8]) -> Self {
        Self { block_hash: keccak256(block), block_bytes: block.len() as u64, ..self }
    }

    /// Whether `block` is the encoded block that it names.
    pub fn names_block(&self, block: &[u8]) -> bool {
        self.block_bytes == block.len() as u64 && self.block_hash == keccak256(block)
    }

    /// Whether it appoints the validators of the next epoch.
    pub fn is_handover(&self) -> bool {
        !self.next_validators.is_zero()
    }

    /// The epoch of the header after it.
    pub fn next_epoch(&self) -> u64 {
        self.epoch.saturating_add(self.is_handover().into())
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
    /// The validators whose hash a handover names. Empty for any other header.
    pub next_validators: Vec<Address>,
}

impl SignedHeader {
    /// Signs `header` with each of `keys`.
    pub fn sign(header: Header, keys: &[SecretKey]) -> Self {
        Self { header, signatures: sign_digest(header.digest(), keys), next_validators: Vec::new() }
    }

    /// `header` with no signatures yet. It hands over to `next_validators`, if there are any, which changes its hash.
    pub fn unsigned(header: Header, next_validators: Vec<Address>) -> Self {
        let header = Header { next_validators: validators_hash(&next_validators), ..header };
        Self { next_validators, ..Self::sign(header, &[]) }
    }

    /// The same header, signed by `keys` alone. No record guards them.
    pub fn signed_by(self, keys: &[SecretKey]) -> Self {
        Self { signatures: Self::sign(self.header, keys).signatures, ..self }
    }

    /// [`Self::unsigned`] and [`Self::signed_by`] in one.
    #[deprecated(
        note = "it signs another header than it is given, so a key's record misses the signature. \
                Use `Proposal::handover` and `larkspur::signing::Signers`"
    )]
    pub fn sign_handover(header: Header, next: Vec<Address>, keys: &[SecretKey]) -> Self {
        Self::unsigned(header, next).signed_by(keys)
    }

    /// Whether its `block_hash` is that of an Ethereum access list, whose size no header gives.
    pub fn names_access_list(&self) -> bool {
        let Header { block_hash, block_bytes, .. } = self.header;
        self.signatures.is_empty() && block_bytes == 0 && !block_hash.is_zero()
    }

    /// Who made each signature, if anyone. The work is done as the iterator advances.
    pub fn signers(&self) -> impl Iterator<Item = Option<Address>> {
        signers_of(self.header.digest(), &self.signatures)
    }
}

pub(crate) fn sign_digest(digest: Message, keys: &[SecretKey]) -> Vec<Signature> {
    let sign = |key| {
        let (id, rs) =
            RecoverableSignature::sign_ecdsa_recoverable(digest, key).serialize_compact();
        FixedBytes(rs).concat_const(FixedBytes([id.to_u8()]))
    };
    keys.iter().map(sign).collect()
}

pub(crate) fn signers_of(
    digest: Message,
    signatures: &[Signature],
) -> impl Iterator<Item = Option<Address>> {
    signatures.iter().map(move |signature| {
        let id = RecoveryId::try_from(i32::from(signature[64])).ok()?;
        let signature = RecoverableSignature::from_compact(&signature[..64], id).ok()?;
        Some(address(&signature.recover_ecdsa(digest).ok()?))
    })
}

impl Decodable for SignedHeader {
    fn decode(input: &mut &[u8]) -> alloy_rlp::Result<Self> {
        let mut fields = alloy_rlp::Header::decode_bytes(input, true)?;
        let header = Header::decode(&mut fields)?;
        let signatures = decode_one_per_validator(&mut fields)?;
        let next_validators = decode_one_per_validator(&mut fields)?;
        if !fields.is_empty() {
            return Err(alloy_rlp::Error::UnexpectedLength);
        }
        Ok(Self { header, signatures, next_validators })
    }
}

fn decode_one_per_validator<T: Decodable>(input: &mut &[u8]) -> alloy_rlp::Result<Vec<T>> {
    let mut list = alloy_rlp::Header::decode_bytes(input, true)?;
    let mut items = Vec::new();
    while !list.is_empty() {
        if items.len() == MAX_VALIDATORS {
            return Err(alloy_rlp::Error::UnexpectedLength);
        }
        items.push(T::decode(&mut list)?);
    }
    Ok(items)
}

/// The hash by which a header names the next validators: zero if there are none, and otherwise the
/// keccak256 of their addresses, one after another.
pub fn validators_hash(validators: &[Address]) -> B256 {
    let bytes: Vec<u8> = validators.iter().flat_map(|address| address.0).collect();
    if bytes.is_empty() { B256::ZERO } else { keccak256(bytes) }
}

/// The address by which a network file names the validator that has `key`.
pub fn address_of(key: &SecretKey) -> Address {
    address(&key.public_key())
}

fn address(key: &PublicKey) -> Address {
    Address::from_raw_public_key(&key.serialize_uncompressed()[1..])
}
