//! The network file, signed headers and blocks.
//!
//! All trust starts here: the [`Network`] names the validators, enough of their signatures make a
//! [`TrustedHeader`], and that header's hashes vouch for a state root and a [`Block`].

mod block;
mod header;
mod network;
pub mod rlp;
mod trust;

pub use block::{AccountChange, AccountState, Block, MAX_BLOCK_BYTES};
pub use header::{Header, Signature, SignedHeader, address_of};
pub use network::{EthChain, MAX_VALIDATORS, Network, NetworkError};
pub use secp256k1::SecretKey;
pub use trust::{TrustedHeader, Untrusted};
