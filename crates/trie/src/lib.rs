//! Ethereum's hash tree: keys, nodes, batched hashing and proofs.

mod account;
mod leaves;
mod packed;
mod path;

pub use account::{Account, EMPTY_CODE, EMPTY_ROOT};
pub use leaves::{Kind, Leaves, Tree};
pub use packed::{Malformed, Packer, Unpacker};
pub use path::{Path, Span};
