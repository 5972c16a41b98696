//! Who a node is, and where it can be dialled.

use std::net::SocketAddr;

use alloy_primitives::{B256, B512, keccak256};
use secp256k1::{PublicKey, SecretKey};

/// The hash of a node's public key.
pub type NodeId = B256;

/// A node's signed record (EIP-778).
pub type Enr = enr::Enr<enr::CombinedKey>;

/// The id of the node with this key.
pub fn node_id(key: &PublicKey) -> NodeId {
    keccak256(key_to_bytes(key))
}

/// A fresh secret key from the operating system's randomness.
pub fn random_key() -> SecretKey {
    loop {
        if let Ok(key) = SecretKey::from_secret_bytes(rand::random()) {
            return key;
        }
    }
}

/// The first byte of an uncompressed SEC1 point. devp2p leaves it out.
const UNCOMPRESSED: u8 = 4;

pub(crate) fn key_to_bytes(key: &PublicKey) -> B512 {
    B512::from_slice(&key.serialize_uncompressed()[1..])
}

pub(crate) fn key_from_bytes(bytes: B512) -> Result<PublicKey, secp256k1::Error> {
    PublicKey::from_slice(&[&[UNCOMPRESSED], bytes.as_slice()].concat())
}

/// `None` unless it is a key of secp256k1.
pub(crate) fn key_of_record(record: &Enr) -> Option<PublicKey> {
    // The library would work out the point, only for us to compress it and work it out again.
    let compressed: [u8; 33] = record.get_decodable("secp256k1")?.ok()?;
    PublicKey::from_slice(&compressed).ok()
}

/// All that is needed to dial a node. It is written and parsed as an enode URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contact {
    /// The key that the node must prove.
    pub key: PublicKey,
    /// Its TCP address.
    pub addr: SocketAddr,
}

impl Contact {
    /// The node with `key` at `addr`.
    pub fn new(key: PublicKey, addr: SocketAddr) -> Self {
        Self { key, addr }
    }

    /// The node's id.
    pub fn id(&self) -> NodeId {
        node_id(&self.key)
    }
}
