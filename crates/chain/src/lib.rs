//! The network file, signed headers and blocks.
//!
//! All trust starts here: the [`Network`] names the validators, enough of their signatures make a
//! [`TrustedHeader`], and that header's hashes vouch for a state root and a [`Block`]. Some
//! headers appoint the next validators, and a [`ValidatorHistory`] follows those.

mod access_list;
mod ancestry;
mod block;
mod body;
mod changes;
mod chunks;
mod header;
mod network;
pub mod rlp;
mod runs;
mod source_json;
mod trust;
mod validators;

pub use access_list::{AccessList, BadBlock, MAX_LIST_CHANGES};
pub use ancestry::{BlockRef, Relation, relate};
pub use block::{AccountChange, Block, EncodedBlock, MAX_BLOCK_BYTES};
pub use body::BlockBody;
pub use changes::{AccountEdit, AccountPatch, AccountState, AccountUpdate, BlockChanges};
pub use chunks::{ChunkList, Chunking, MAX_CHUNKS, MIN_CHUNK_BYTES, TrustedChunkList};
pub use header::{Header, MAX_VALIDATORS, Signature, SignedHeader, address_of, validators_hash};
pub use network::{Epoch, EthChain, EthFork, Genesis, Network, NetworkError};
pub use runs::{PACKED_HEADER_BYTES, ancestors, pack_headers, unpack_headers};
pub use secp256k1::SecretKey;
pub use trust::{TrustedHeader, Untrusted};
pub use validators::{Distrust, Equivocation, ValidatorHistory, Verdict};
