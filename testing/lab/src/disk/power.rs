//! A power cut: the data folder is built again from what the ledger says was synced.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::Serialize;

use super::ledger::{Ledger, if_present};
use super::{unshare, walk};

/// What one power cut destroyed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Loss {
    /// Bytes at the ends of files, and in files that are gone.
    pub bytes: u64,
    /// Files whose overwritten bytes went back to what they were.
    pub reverted_files: u64,
    /// Names that are gone, or lead to an older file again.
    pub lost_names: u64,
    /// Names that had been removed or replaced, and are back.
    pub revived_names: u64,
}

/// Starts a new ledger, in which all that is under `data` is synced.
///
/// Only its `pins` need be on the node's file system, so keeping the rest takes nothing from a volume's budget.
pub(super) fn settle(ledger: &Ledger, pins: &Path, data: &Path) -> io::Result<()> {
    if_present(fs::remove_dir_all(&ledger.dir))?;
    if_present(fs::remove_dir_all(pins))?;
    for cache_entry in ["lengths", "copies", "listings"] {
        fs::create_dir_all(ledger.dir.join(cache_entry))?;
    }
    fs::create_dir_all(pins)?;
    std::os::unix::fs::symlink(pins, ledger.dir.join("pins"))?;
    walk(data)?.iter().try_for_each(|(path, _)| ledger.synced(path))?;
    ledger.synced(data)
}

/// Leaves under `data` only what was synced.
pub(super) fn cut(ledger: &Ledger, data: &Path) -> io::Result<Loss> {
    let before = walk(data)?;
    for (path, metadata) in before.iter().rev() {
        if metadata.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) }?;
    }
    let reverted_files = restore(ledger, fs::metadata(data)?.ino(), data)?;
    let after = walk(data)?;

    let mut bytes = 0;
    for (_, old) in before.iter().filter(|(_, old)| old.is_file()) {
        let kept = after.iter().find(|(_, new)| new.is_file() && new.ino() == old.ino());
        bytes += old.len().saturating_sub(kept.map_or(0, |(_, new)| new.len()));
    }
    let (before, after) = (names(before), names(after));
    Ok(Loss {
        bytes,
        reverted_files,
        lost_names: before.difference(&after).count() as u64,
        revived_names: after.difference(&before).count() as u64,
    })
}

/// Fills the empty `folder` from the listing of `inode`, and counts the files that it reverts.
fn restore(ledger: &Ledger, inode: u64, folder: &Path) -> io::Result<u64> {
    let mut reverted_files = 0;
    for entry in ledger.synced_names(inode)? {
        let path = folder.join(&entry.name);
        if entry.is_folder {
            fs::create_dir(&path)?;
            reverted_files += restore(ledger, entry.inode, &path)?;
            continue;
        }
        fs::hard_link(ledger.entry("pins", entry.inode), &path)?;
        if let Some(synced) = if_present(fs::read(ledger.entry("copies", entry.inode)))? {
            fs::write(&path, synced)?;
            reverted_files += 1;
        }
        let length = ledger.synced_length(entry.inode)?;
        if fs::metadata(&path)?.len() > length {
            // Past its own name and its pin, a file's names are other nodes', whose power is on.
            if fs::metadata(&path)?.nlink() > 2 {
                unshare(&path)?;
            }
            File::options().write(true).open(&path)?.set_len(length)?;
        }
    }
    Ok(reverted_files)
}

/// Each name, with the file that it leads to. Folders are made anew, so their inodes mean nothing.
fn names(entries: Vec<(PathBuf, Metadata)>) -> BTreeSet<(PathBuf, Option<u64>)> {
    entries.into_iter().map(|(path, it)| (path, it.is_file().then(|| it.ino()))).collect()
}
