//! The data folder: what lies where, and the node's identity.
//!
//! The key is written whole or not at all, is readable by its owner only, and is never replaced.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use larkspur_store::{FileSystem, Options, Store};
use larkspur_trie::EMPTY_ROOT;
use secp256k1::SecretKey;
use tracing::warn;

/// Why a data folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum DataDirError {
    /// The system refused.
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    /// The key file holds something else.
    #[error("{0} is not a key of 64 hex digits; restore it, or delete it to get a new identity")]
    BadKey(PathBuf),
}

/// The folder in which a node keeps all that it has.
#[derive(Clone, Debug)]
pub struct DataDir(PathBuf);

impl<P: Into<PathBuf>> From<P> for DataDir {
    fn from(path: P) -> Self {
        Self(path.into())
    }
}

impl DataDir {
    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Where the store is.
    pub fn state(&self) -> PathBuf {
        self.0.join("state")
    }

    /// Where the speed of a join is noted, so that its estimate survives a restart.
    pub(crate) fn pace(&self) -> PathBuf {
        self.0.join("pace.json")
    }

    /// Where good peers are listed, for the next start.
    pub(crate) fn peers(&self) -> PathBuf {
        self.0.join("peers.txt")
    }

    /// Where the handovers between validators are kept.
    pub fn validators(&self) -> PathBuf {
        self.0.join("validators.rlp")
    }

    /// Removes the store if it is not in use and nothing was ever put in it, as after a start with the
    /// wrong network file. Returns whether it did.
    pub(crate) fn discard_empty_state(&self) -> bool {
        let options = Options { read_only: true, ..Options::default() };
        let Ok(store) = Store::open(self.state(), options) else { return false };
        if store.base().is_some() || store.root() != EMPTY_ROOT || store.stored_bytes() > 0 {
            return false;
        }
        // The open store keeps a node out meanwhile. Moving it first leaves no half store in a crash.
        let discarded = self.0.join("state.discarded");
        fs::remove_dir_all(&discarded).ok();
        if fs::rename(self.state(), &discarded).is_err() {
            return false;
        }
        fs::remove_dir_all(discarded).ok();
        fs::remove_file(self.peers()).ok();
        true
    }

    /// The room on its disk, if the system says.
    pub(crate) fn free_bytes(&self) -> Option<u64> {
        let disk = rustix::fs::statvfs(&self.0).ok()?;
        Some(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Reads the node's key. The folder and the key are made if they are missing.
    pub fn key(&self) -> Result<SecretKey, DataDirError> {
        let path = self.0.join("node.key");
        let failed = |error| DataDirError::Io(path.clone(), error);
        let text = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => self.make_key(&path),
            read => read,
        };
        let Ok(key) = String::from_utf8_lossy(&text.map_err(failed)?).trim().parse() else {
            return Err(DataDirError::BadKey(path));
        };
        if fs::metadata(&path).map_err(failed)?.permissions().mode() & 0o077 != 0 {
            warn!("other users had access to {}, and now have none", path.display());
            fs::set_permissions(&path, Permissions::from_mode(0o600)).map_err(failed)?;
        }
        Ok(key)
    }

    fn make_key(&self, path: &Path) -> io::Result<Vec<u8>> {
        fs::create_dir_all(&self.0)?;
        let text = larkspur_net::random_key().display_secret().to_string();
        // A temporary file is created readable by its owner only.
        let mut file = tempfile::NamedTempFile::new_in(&self.0)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path)?;
        // The folder may have just been made, so its entry in its parent is synced too.
        for folder in [self.0.clone(), self.0.join("..")] {
            File::open(folder)?.sync_all()?;
        }
        Ok(text.into_bytes())
    }
}

/// Gives the file at `path` new contents. After a power cut it has either those or its old ones.
pub fn replace_durably(fs: &dyn FileSystem, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    // A crash may have left one.
    fs.remove(&draft).ok();
    let file = fs.create(&draft)?;
    file.write_at(bytes, 0)?;
    file.sync()?;
    fs.rename(&draft, path)?;
    fs.sync_dir(&path.with_file_name("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_key_is_made_once_and_only_its_owner_can_read_it() {
        let temp = tempfile::tempdir().unwrap();
        let dir = DataDir::from(temp.path().join("new"));
        let path = dir.path().join("node.key");
        let mode = || fs::metadata(&path).unwrap().permissions().mode() & 0o777;
        let key = dir.key().unwrap();
        assert_eq!(mode(), 0o600);

        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        assert_eq!(dir.key().unwrap(), key);
        assert_eq!(mode(), 0o600);
    }

    #[test]
    fn a_broken_key_is_reported_and_left_alone() {
        let temp = tempfile::tempdir().unwrap();
        let path = temp.path().join("node.key");
        fs::write(&path, b"\xffno").unwrap();
        assert!(matches!(DataDir::from(temp.path()).key(), Err(DataDirError::BadKey(_))));
        assert_eq!(fs::read(&path).unwrap(), b"\xffno");
    }
}
