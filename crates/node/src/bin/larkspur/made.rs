//! The list, among a store's files, of the last blocks that `block` has signed from it.
//!
//! It goes back in time together with the store. So a store that is still at a block's parent, and lists that block,
//! has never confirmed it. One that does not list it is a copy from before the block was made, or another node's.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use alloy_primitives::B256;
use larkspur::DataDir;

/// A validator whose node is down may try for days. Only the last try of each key matters.
const MAX_BLOCKS: usize = 48;

/// What the store that a block was made from can show of earlier ones.
#[derive(Default)]
pub(crate) struct Made {
    /// Its list, newest first.
    pub hashes: Vec<B256>,
    /// Its full path, which has to do for a block that could not be listed.
    pub store: Option<String>,
}

/// Durably adds the block with this `hash` to the list of `datadir`. A full disk, or a folder that is mounted for
/// reading, keeps no validator from signing.
pub(crate) fn add(datadir: &DataDir, hash: B256) -> Made {
    let path = datadir.state().join("made.json");
    if let Err(error) = add_to(&path, hash) {
        note!(
            "warning: cannot note the block in the node's folder: {error}. Its key's record will not \
             keep its number from being signed again, if an older copy is restored to that folder"
        );
    }
    let store = datadir.state().canonicalize().ok().map(|it| it.to_string_lossy().into_owned());
    Made { hashes: read(&path).unwrap_or_default(), store }
}

fn add_to(path: &Path, hash: B256) -> io::Result<()> {
    let _turn = take_turn(path)?;
    let mut made = read(path)?;
    made.insert(0, hash);
    made.truncate(MAX_BLOCKS);
    crate::network::replace(path, &serde_json::to_string_pretty(&made)?)
}

/// Locks the list, where the file system has locks. Whoever had the lock before has replaced the file.
fn take_turn(path: &Path) -> io::Result<File> {
    loop {
        let file =
            File::open(path).or_else(|_| File::options().append(true).create(true).open(path))?;
        if file.lock().is_err() || file.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(file);
        }
    }
}

/// A list that is damaged vouches for nothing.
fn read(path: &Path) -> io::Result<Vec<B256>> {
    Ok(serde_json::from_slice(&fs::read(path)?).unwrap_or_default())
}
