//! A second copy of the node's key, so that one bad sector does not cost the node its identity.
//!
//! The key's own file decides whenever it can be read, and without that file the copy counts for nothing. A key that is
//! kept elsewhere, behind a link or on a mount, or that another user owns, is neither copied nor replaced.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use tracing::warn;

use crate::datadir::sync_name;

/// Reads the key's file at `path`, and mends it from the copy if the disk has damaged it. Text that is no key is an
/// operator's mistake, and stays.
pub(crate) fn read_or_mend(path: &Path) -> io::Result<Vec<u8>> {
    mended(path, fs::read(path))
}

fn mended(path: &Path, read: io::Result<Vec<u8>>) -> io::Result<Vec<u8>> {
    let is_damaged = match &read {
        Ok(bytes) => !is_text(bytes),
        // File systems with checksums report a bad sector in the other two ways.
        Err(error) => {
            matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ))
        }
    };
    if !is_damaged || !is_own(path) {
        return read;
    }
    let Some(copy) = fs::read(copy_of(path)).ok().filter(|it| is_text(it)) else { return read };
    warn!("{} is damaged, so its copy is used", path.display());
    if let Err(error) = replace(path, &copy) {
        warn!("cannot mend {}: {error}", path.display());
    }
    Ok(copy)
}

/// Makes the copy of the key at `path`, unless that is there and sound. A node can run without the copy.
pub(crate) fn keep(path: &Path) {
    let copy = copy_of(path);
    if is_own(path)
        && let Ok(key) = fs::read(path)
        && is_text(&key)
        && !fs::read(&copy).is_ok_and(|copied| copied == key)
        && let Err(error) = replace(&copy, &key)
    {
        warn!("cannot write {}: {error}", copy.display());
    }
}

fn copy_of(path: &Path) -> PathBuf {
    path.with_extension("larkspur-key")
}

fn is_text(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace())
}

/// Whether `path` is a plain file of ours on its folder's disk.
fn is_own(path: &Path) -> bool {
    let (Ok(file), Ok(folder)) = (path.symlink_metadata(), path.with_file_name(".").metadata())
    else {
        return false;
    };
    file.is_file()
        && file.dev() == folder.dev()
        && file.uid() == rustix::process::geteuid().as_raw()
}

fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    // A temporary file is created readable by its owner only.
    let mut file = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_name(path)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DataDir;

    fn with_a_copied_key(temp: &tempfile::TempDir) -> (DataDir, PathBuf, secp256k1::SecretKey) {
        let dir = DataDir::from(temp.path());
        let (key, path) = (dir.key().unwrap(), dir.key_file());
        keep(&path);
        (dir, path, key)
    }

    #[test]
    fn damage_to_either_file_costs_no_identity_and_is_mended() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, path, key) = with_a_copied_key(&temp);
        let text = fs::read(&path).unwrap();
        for damaged in [&path, &copy_of(&path), &path] {
            fs::write(damaged, [0; 64]).unwrap();
            assert_eq!(dir.key().unwrap(), key);
            keep(&path);
            assert_eq!(fs::read(damaged).unwrap(), text);
            assert_eq!(damaged.metadata().unwrap().mode() & 0o777, 0o600);
        }
        assert_eq!(mended(&path, Err(Errno::IO.into())).unwrap(), text);
    }

    #[test]
    fn a_key_that_is_deleted_does_not_come_back() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, path, old) = with_a_copied_key(&temp);
        fs::remove_file(&path).unwrap();
        let new = dir.key().unwrap();
        assert_ne!(new, old);
        keep(&path);
        fs::write(&path, [0; 64]).unwrap();
        assert_eq!(dir.key().unwrap(), new);
    }

    #[test]
    fn a_key_behind_a_link_is_neither_copied_nor_replaced() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, path, key) = with_a_copied_key(&temp);
        let secret = temp.path().join("secret");
        fs::rename(&path, &secret).unwrap();
        std::os::unix::fs::symlink(&secret, &path).unwrap();
        assert!(mended(&path, Err(Errno::IO.into())).is_err() && path.is_symlink());
        fs::remove_file(copy_of(&path)).unwrap();
        keep(&path);
        assert!(dir.key().unwrap() == key && !copy_of(&path).exists());
    }
}
