//! Who a node is, and where it can be dialled.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use alloy_primitives::{B256, B512, keccak256};
use secp256k1::{PublicKey, SecretKey};

use crate::config::Error;

/// The hash of a node's public key.
pub type NodeId = B256;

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

impl fmt::Display for Contact {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "enode://{:x}@{}", key_to_bytes(&self.key), self.addr)
    }
}

impl FromStr for Contact {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self, Error> {
        let parse = || {
            let (key, place) = url.strip_prefix("enode://")?.split_once('@')?;
            // The query names a port for discv4, which we do not speak.
            let addr = place.split('?').next()?.parse().ok()?;
            Some(Self { key: key_from_bytes(key.parse().ok()?).ok()?, addr })
        };
        parse().ok_or_else(|| Error::Enode(url.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_enode_url_reads_back_with_or_without_a_discovery_port() {
        for addr in ["127.0.0.1:30303", "[::1]:1"] {
            let contact = Contact::new(random_key().public_key(), addr.parse().unwrap());
            assert_eq!(contact.to_string().parse::<Contact>().unwrap(), contact);
            assert_eq!(format!("{contact}?discport=0").parse::<Contact>().unwrap(), contact);
        }
    }

    #[test]
    fn a_broken_enode_url_is_an_error() {
        let off_the_curve = format!("enode://{}@127.0.0.1:1", "00".repeat(64));
        for url in ["", "enode://", "enode://ab@127.0.0.1:1", &off_the_curve] {
            assert!(url.parse::<Contact>().is_err(), "{url}");
        }
    }
}
