//! A second copy of the node's key, so that one bad sector does not cost the node its identity.
//!
//! The key's own file decides unless the disk has damaged it, and without that file the copy counts for nothing. What
//! either file had before it was replaced is kept. A key that is kept elsewhere, behind a link or on a mount, or that
//! another user owns, is neither copied nor replaced.

use std::fs;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use alloy_primitives::keccak256;
use rustix::io::Errno;
use secp256k1::SecretKey;
use tracing::warn;

use crate::datadir::{parse_key, sync_name};

/// The copy ends with a line that has the hash of all before it.
const CHECKSUM_BYTES: usize = "\n0x\n".len() + 64;

/// Reads the key's file at `path`, and mends it from the copy if the disk has damaged it. Other text that is no key is an
/// operator's mistake, and stays.
pub(crate) fn read_or_mend(path: &Path) -> io::Result<Vec<u8>> {
    mended(path, fs::read(path))
}

fn mended(path: &Path, read: io::Result<Vec<u8>>) -> io::Result<Vec<u8>> {
    let Some(copy) = Copied::of(path).filter(|_| is_own(path)) else { return read };
    let is_damaged = match &read {
        Ok(bytes) if copy.is_checked && differ_in_one_bit(bytes, &copy.text) => true,
        Ok(bytes) => key_in(bytes).is_none() && !is_text(bytes),
        // File systems with checksums report a bad sector in the other two ways.
        Err(error) => {
            matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ))
        }
    };
    if !is_damaged {
        return read;
    }
    let (name, copy_name) = (path.display(), copy_of(path));
    warn!(
        "{name} is damaged, so its copy is used. If you have changed it, delete {} and change it again",
        copy_name.display()
    );
    let set_aside = read.map_or(Ok(()), |damaged| replace(&previous_of(path), &damaged));
    if let Err(error) = set_aside.and_then(|()| replace(path, &copy.text)) {
        warn!("cannot mend {name}: {error}");
    }
    Ok(copy.text)
}

/// Makes the copy of the key at `path`, unless that is there and sound. A node can run without the copy.
pub(crate) fn keep(path: &Path) {
    // The file may still be damaged, if it could not be mended.
    let Ok(text) = read_or_mend(path) else { return };
    let copy = Copied::of(path);
    if !is_own(path) || copy.as_ref().is_some_and(|it| it.is_checked && it.text == text) {
        return;
    }
    let write = || {
        if let Some(other) = copy.filter(|copy| key_in(&copy.text) != key_in(&text)) {
            let previous = previous_of(path);
            replace(&previous, &other.text)?;
            warn!(
                "{} has another key than before, which is now in {}",
                path.display(),
                previous.display()
            );
        }
        replace(&copy_of(path), &with_checksum(&text))
    };
    if let Err(error) = write() {
        warn!("cannot write {}: {error}", copy_of(path).display());
    }
}

/// The text of a key, as the copy has it.
struct Copied {
    text: Vec<u8>,
    /// The copies of release 0.4.0 have no checksum.
    is_checked: bool,
}

impl Copied {
    /// That of the key at `path`, unless the copy is missing or is seen to be damaged.
    fn of(path: &Path) -> Option<Self> {
        let bytes = fs::read(copy_of(path)).ok()?;
        let text = &bytes[..bytes.len().saturating_sub(CHECKSUM_BYTES)];
        let is_checked = with_checksum(text) == bytes;
        let text = if is_checked { text.to_vec() } else { bytes };
        key_in(&text).is_some().then_some(Self { text, is_checked })
    }
}

fn with_checksum(text: &[u8]) -> Vec<u8> {
    [text, format!("\n{}\n", keccak256(text)).as_bytes()].concat()
}

fn copy_of(path: &Path) -> PathBuf {
    path.with_extension("larkspur-key")
}

fn previous_of(path: &Path) -> PathBuf {
    path.with_extension("larkspur-previous-key")
}

fn key_in(text: &[u8]) -> Option<SecretKey> {
    parse_key(&String::from_utf8_lossy(text)).ok()
}

/// Whether `bytes` are ASCII text, after any byte order mark.
fn is_text(bytes: &[u8]) -> bool {
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    text.iter().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace())
}

/// A flipped bit can leave a valid key. No new key is that near to the old one.
fn differ_in_one_bit(a: &[u8], b: &[u8]) -> bool {
    a.len() == b.len() && a.iter().zip(b).map(|(a, b)| (a ^ b).count_ones()).sum::<u32>() == 1
}

/// Whether `path` is a plain file of ours, and is not mounted into its folder.
fn is_own(path: &Path) -> bool {
    let folder_path = path.with_file_name(".");
    let (Ok(file), Ok(folder)) = (path.symlink_metadata(), folder_path.metadata()) else {
        return false;
    };
    file.is_file()
        && (file.dev(), mount_of(path)) == (folder.dev(), mount_of(&folder_path))
        && file.uid() == rustix::process::geteuid().as_raw()
}

/// The id of the mount that `path` is on, where the system tells it.
fn mount_of(path: &Path) -> Option<String> {
    let file = fs::File::open(path).ok()?;
    let about = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd())).ok()?;
    about.lines().find_map(|line| line.strip_prefix("mnt_id:")).map(str::to_owned)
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
            let sound = fs::read(damaged).unwrap();
            fs::write(damaged, [0; 64]).unwrap();
            assert_eq!(dir.key().unwrap(), key);
            keep(&path);
            assert_eq!(fs::read(damaged).unwrap(), sound);
            assert_eq!(damaged.metadata().unwrap().mode() & 0o777, 0o600);
        }
        assert_eq!(mended(&path, Err(Errno::IO.into())).unwrap(), text);
    }

    #[test]
    fn no_flipped_bit_in_either_file_costs_the_identity() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, path, key) = with_a_copied_key(&temp);
        for file in [&path, &copy_of(&path)] {
            let sound = fs::read(file).unwrap();
            for at in 0..sound.len() {
                let mut damaged = sound.clone();
                damaged[at] ^= 1 << (at % 3);
                fs::write(file, damaged).unwrap();
                assert_eq!(dir.key().unwrap(), key);
                keep(&path);
                assert_eq!(fs::read(file).unwrap(), sound);
            }
        }
    }

    #[test]
    fn an_operators_new_key_is_taken_with_a_byte_order_mark_too_and_the_old_key_is_kept() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, path, old) = with_a_copied_key(&temp);
        let new = larkspur_net::random_key();
        fs::write(&path, format!("\u{feff}{}\r\n", new.display_secret())).unwrap();
        keep(&path);
        assert_eq!(dir.key().unwrap(), new);
        assert_eq!(key_in(&fs::read(previous_of(&path)).unwrap()), Some(old));
    }

    #[test]
    fn a_copy_without_a_checksum_still_mends_a_bad_sector() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, path, key) = with_a_copied_key(&temp);
        fs::copy(&path, copy_of(&path)).unwrap();
        fs::write(&path, [0; 64]).unwrap();
        assert_eq!(dir.key().unwrap(), key);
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
