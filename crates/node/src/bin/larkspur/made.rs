//! The list, among a store's files, of the last blocks that `block` has signed from it.
//!
//! It goes back in time together with the store. So a store that is still at a block's parent, and lists that block,
//! has never confirmed it. One that does not list it is a copy from before the block was made, or another node's.

use std::fs;
use std::io::{self, ErrorKind};

use alloy_primitives::B256;
use larkspur::DataDir;

/// A validator whose node is down may try for days. Only the last try of each key matters.
const MAX_BLOCKS: usize = 48;

/// Durably adds the block with this `hash` to the list of `datadir`. Returns the list, newest first.
pub(crate) fn add(datadir: &DataDir, hash: B256) -> io::Result<Vec<B256>> {
    let path = datadir.state().join("made.json");
    let mut made: Vec<B256> = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        // A list that is damaged vouches for nothing.
        bytes => serde_json::from_slice(&bytes?).unwrap_or_default(),
    };
    made.insert(0, hash);
    made.truncate(MAX_BLOCKS);
    crate::network::replace(&path, &serde_json::to_string_pretty(&made)?)?;
    Ok(made)
}
