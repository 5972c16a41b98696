//! A record of what has been synced, and so would outlast a power cut.
//!
//! The rules are POSIX's least promise: syncing a file saves its bytes, and syncing a folder saves
//! its names. Nothing else saves anything. Writes still go to the real files, so the record is
//! small. It has, by inode number:
//!
//! - `pins/`: a hard link to each recorded file, so that it outlives its names and keeps its number;
//! - `lengths/`: a file's length when last synced;
//! - `copies/`: its bytes at that time, if some have been overwritten since;
//! - `listings/`: a folder's names when last synced, each line `f|d INODE NAME`.
//!
//! Each entry appears by one rename, so the record is whole whenever the process is killed. The lab
//! compiles this file too.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The record for one data folder. Its user makes one call at a time.
#[derive(Debug)]
pub(crate) struct Ledger {
    pub(crate) dir: PathBuf,
}

/// A line of a listing.
#[allow(dead_code, reason = "the lab reads every field, the shim only `inode`")]
pub(crate) struct Name {
    pub(crate) is_folder: bool,
    pub(crate) inode: u64,
    pub(crate) name: String,
}

/// Turns "no such file" into `None`.
pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl Ledger {
    pub(crate) fn entry(&self, cache_entry: &str, inode: u64) -> PathBuf {
        self.dir.join(cache_entry).join(inode.to_string())
    }

    /// Records that the file or folder at `path` has been synced.
    pub(crate) fn synced(&self, path: &Path) -> io::Result<()> {
        let Some(metadata) = if_present(fs::metadata(path))? else { return Ok(()) };
        let inode = metadata.ino();
        if metadata.is_dir() {
            self.publish(self.list(path)?.as_bytes(), "listings", inode)?;
            return self.unpin_forgotten();
        }
        self.pin(path, inode)?;
        self.publish(metadata.len().to_string().as_bytes(), "lengths", inode)?;
        if_present(fs::remove_file(self.entry("copies", inode))).map(drop)
    }

    /// How many of a file's bytes are synced.
    pub(crate) fn synced_length(&self, inode: u64) -> io::Result<u64> {
        let text = if_present(fs::read_to_string(self.entry("lengths", inode)))?;
        text.map_or(Ok(0), |text| text.parse().map_err(io::Error::other))
    }

    /// A folder's synced names.
    pub(crate) fn synced_names(&self, inode: u64) -> io::Result<Vec<Name>> {
        let text = if_present(fs::read_to_string(self.entry("listings", inode)))?;
        let parse = |line: &str| {
            let (kind, rest) = line.split_once(' ')?;
            let (inode, name) = rest.split_once(' ')?;
            Some(Name { is_folder: kind == "d", inode: inode.parse().ok()?, name: name.into() })
        };
        Ok(text.unwrap_or_default().lines().filter_map(parse).collect())
    }

    /// Sets an entry in one step.
    pub(crate) fn publish(&self, contents: &[u8], cache_entry: &str, inode: u64) -> io::Result<()> {
        let draft = self.dir.join("draft");
        fs::write(&draft, contents)?;
        fs::rename(draft, self.entry(cache_entry, inode))
    }

    /// Pins the files in `folder`, and returns its listing.
    fn list(&self, folder: &Path) -> io::Result<String> {
        let mut listing = String::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let metadata = entry.metadata()?;
            if !metadata.is_dir() {
                self.pin(&entry.path(), metadata.ino())?;
            }
            let kind = if metadata.is_dir() { 'd' } else { 'f' };
            listing += &format!("{kind} {} {}\n", metadata.ino(), entry.file_name().display());
        }
        Ok(listing)
    }

    fn pin(&self, file: &Path, inode: u64) -> io::Result<()> {
        let pin = self.entry("pins", inode);
        if pin.exists() { Ok(()) } else { fs::hard_link(file, pin) }
    }

    /// Frees the files that have no name left, synced or not.
    fn unpin_forgotten(&self) -> io::Result<()> {
        let mut named = BTreeSet::new();
        for listing in fs::read_dir(self.dir.join("listings"))? {
            let folder =
                listing?.file_name().to_string_lossy().parse().map_err(io::Error::other)?;
            named.extend(self.synced_names(folder)?.iter().map(|name| name.inode));
        }
        for pin in fs::read_dir(self.dir.join("pins"))? {
            let metadata = pin?.metadata()?;
            if metadata.nlink() == 1 && !named.contains(&metadata.ino()) {
                // The pin goes last: until then no new file can take the number.
                for cache_entry in ["copies", "lengths", "pins"] {
                    if_present(fs::remove_file(self.entry(cache_entry, metadata.ino())))?;
                }
            }
        }
        Ok(())
    }
}
