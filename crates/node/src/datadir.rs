//! The data folder: what lies where, who may use it, and the node's identity.
//!
//! The key is written whole or not at all, for its owner only, and is never replaced. It may be a read-only secret.
//! The folder may have an operator's files in it too, and none of those is removed or written to.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::ErrorKind::{InvalidInput, ReadOnlyFilesystem};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use larkspur_store::{
    FileSystem, LocalLocks, Lock, Options, OsFileSystem, Store, ensure_locks_are_shared,
    is_store_file, is_store_folder, is_unused_store,
};
use larkspur_trie::EMPTY_ROOT;
use secp256k1::SecretKey;
use tracing::{info, warn};

use crate::durable::draft_of;
use crate::supervisor::MARKERS;
use crate::two_copies;

/// What comes before the address in the name of the file by which a running node is found.
pub(crate) const ADDRESS_PREFIX: &str = "http@";

/// Why a data folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum DataDirError {
    /// The system refused.
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    /// The key file holds something else.
    #[error("{0} is not a key of 64 hex digits; restore it, or delete it to get a new identity")]
    BadKey(PathBuf),
    /// Another process has the folder.
    #[error("{0} is locked: another node or command is using it")]
    Locked(PathBuf),
    /// The folder is on a share, and a lock on it would keep out no other machine.
    #[error("cannot use {0}: {1}")]
    LocalLocks(PathBuf, LocalLocks),
    /// Something has a name that a node needs.
    #[error("{0} was not made by Larkspur, which needs that name; move it, or use another folder")]
    InTheWay(PathBuf),
    /// The store's folder cannot be looked at, or is of the first format.
    #[error("cannot use {0}: {1}")]
    Store(PathBuf, larkspur_store::Error),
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

    /// Where a `command` keeps a data folder of its own for a while. It is on the store's disk if there is a store.
    pub fn scratch(&self, command: &str) -> Self {
        let parent = if self.state().exists() { self.state() } else { self.0.clone() };
        Self(draft_of(&parent.join(command)))
    }

    /// Makes this [scratch folder](Self::scratch) if it is missing, and locks it. `None` if another process has it.
    pub fn try_lock_scratch(&self) -> Result<Option<Lock>, DataDirError> {
        let made = fs::create_dir_all(&self.0).map_err(|it| DataDirError::Io(self.0.clone(), it));
        match made.and_then(|()| self.take_lock(false)) {
            Ok(lock) => Ok(Some(lock)),
            Err(DataDirError::Locked(_)) => Ok(None),
            // Its last holder has just removed it.
            Err(DataDirError::Io(_, error))
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists)
                    && self.0.with_file_name("").is_dir()
                    && !self.0.is_file()
                    && !self.0.is_symlink() =>
            {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Removes what a stream or a restore has left when it was killed. Either can keep the room of a whole store.
    pub(crate) fn remove_left_scratch(&self) {
        for scratch in [self.scratch("backup"), Self(draft_of(&self.0.join("restore")))] {
            if scratch.0.is_dir()
                && let Ok(_lock) = scratch.take_lock(false)
                && fs::remove_dir_all(&scratch.0).is_ok()
            {
                info!("removed {}, which an interrupted command had left", scratch.0.display());
            }
        }
    }

    /// Where a store is until it is complete. Only the holder of the [lock](Self::lock) may use it.
    pub fn state_draft(&self) -> PathBuf {
        draft_of(&self.state())
    }

    pub(crate) fn key_file(&self) -> PathBuf {
        self.0.join("node.key")
    }

    /// Where the speed of a join is noted, so that its estimate survives a restart.
    pub(crate) fn pace(&self) -> PathBuf {
        self.0.join("pace.json")
    }

    /// Where good peers are listed, for the next start.
    pub fn peers(&self) -> PathBuf {
        self.0.join("peers.txt")
    }

    /// Where a node with few slots lists the subnets that it has dialled, so that the next start tries others first.
    pub(crate) fn tried_subnets(&self) -> PathBuf {
        self.0.join("subnets.larkspur-tried")
    }

    /// Where the node's own last record is kept, so that the next start can sign a newer one.
    pub(crate) fn own_record(&self) -> PathBuf {
        self.0.join("node.larkspur-enr")
    }

    /// See [`LastRun`](crate::LastRun).
    pub fn last_run(&self) -> PathBuf {
        self.0.join("vote.larkspur-lock")
    }

    /// Where `larkspur block` notes the date of a block that it has made without a key.
    pub fn last_block(&self) -> PathBuf {
        self.0.join("last-block.larkspur-date")
    }

    /// Where the handovers between validators are kept.
    pub fn validators(&self) -> PathBuf {
        self.0.join("validators.rlp")
    }

    /// The file by which `larkspur backup` tells whether the node has saved its forks.
    pub(crate) fn forks_lock(&self) -> PathBuf {
        self.0.join("forks.larkspur-lock")
    }

    /// Where the forks are kept that the network file lists or root sources have described.
    pub fn forks(&self) -> PathBuf {
        self.0.join(larkspur_gateway::FORKS_FILE)
    }

    /// Makes the folder if it is missing, and keeps every other node and every command that writes
    /// out of it, on any machine. Fails if it has something else under a name that a node would write to.
    pub fn lock(&self) -> Result<Lock, DataDirError> {
        if self.has_locked_address() {
            return Err(DataDirError::Locked(self.0.clone()));
        }
        self.make()?;
        self.take_lock(false)
    }

    /// The [lock](Self::lock) for a node, or for a command that makes a node's store. A share that keeps locks to one machine
    /// is refused, though it may hold a backup.
    pub fn lock_for_node(&self) -> Result<Lock, DataDirError> {
        let state = self.state();
        ensure_locks_are_shared(&state).map_err(|why| DataDirError::LocalLocks(state, why))?;
        self.lock()
    }

    /// Whether a node holds the file that names its address. That shows a node on another machine even if it is of an
    /// earlier release, or the lock's own file has been deleted. A copy by hard links shares the file, and shows nothing.
    fn has_locked_address(&self) -> bool {
        let is_locked = |file: File| {
            file.metadata().is_ok_and(|file| file.nlink() == 1)
                && matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock))
        };
        let names = names_in(&self.0).into_iter().filter(|name| name.starts_with(ADDRESS_PREFIX));
        names.filter_map(|name| File::open(self.0.join(name)).ok()).any(is_locked)
    }

    /// Keeps nodes out of the folder, and shares it with others who do the same.
    pub fn lock_shared(&self) -> Result<Lock, DataDirError> {
        self.take_lock(true)
    }

    fn take_lock(&self, shared: bool) -> Result<Lock, DataDirError> {
        match OsFileSystem.lock(&self.0, shared) {
            Ok(Some(lock)) => Ok(lock),
            Ok(None) => Err(DataDirError::Locked(self.0.clone())),
            // Some network file systems cannot lock a folder. No store opens there, but a backup
            // can be kept there.
            Err(error)
                if !matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NotFound)
                    && File::open(&self.0).is_ok() =>
            {
                Ok(Box::new(()))
            }
            Err(error) => Err(DataDirError::Io(self.0.clone(), error)),
        }
    }

    /// Makes this a data folder, unless it is one.
    fn make(&self) -> Result<(), DataDirError> {
        let state = self.state();
        let has_key = self.key_file().exists();
        // Beside a key, files with a store's names are a store however little is left of them.
        if state.exists() && !(has_key && self.has_only_store_files()) {
            let is_store = is_store_folder(&state);
            if !is_store.map_err(|error| DataDirError::Store(state.clone(), error))? {
                return Err(DataDirError::InTheWay(state));
            }
        }
        let was_used = has_key
            || names_in(&state).iter().any(|name| is_store_file(name))
            || names_in(&self.0).iter().any(|name| name.starts_with(ADDRESS_PREFIX));
        if was_used {
            return self.sync().map_err(|error| DataDirError::Io(self.0.clone(), error));
        }
        if let Some(file) = [self.peers(), self.pace()].into_iter().find(|file| file.exists()) {
            return Err(DataDirError::InTheWay(file));
        }
        // A sound one may have been copied here, and a backup that was killed may leave half of one.
        let validators = self.validators();
        if validators.exists()
            && !self.state_draft().exists()
            && two_copies::read(&OsFileSystem, &validators).is_err()
        {
            return Err(DataDirError::InTheWay(validators));
        }
        make_folder_durably(&self.0).map_err(|error| DataDirError::Io(self.0.clone(), error))
    }

    /// Makes the folder durable, with the files beside the store: it may be a copy that nobody has synced.
    fn sync(&self) -> io::Result<()> {
        for path in names_in(&self.0).iter().map(|name| self.0.join(name)) {
            // A file that cannot be opened is one that the node does not rely on.
            if path.is_file()
                && let Ok(file) = File::open(path)
            {
                match file.sync_all() {
                    // A secret that is mounted here has nothing to write.
                    Err(error) if matches!(error.kind(), ReadOnlyFilesystem | InvalidInput) => {}
                    synced => synced?,
                }
            }
        }
        OsFileSystem.sync_dir(&self.0)?;
        // The store may be a link to another disk.
        if self.state().is_symlink() && self.state().is_dir() {
            make_folder_durably(&self.state())?;
        }
        make_folder_durably(&self.0)
    }

    /// Removes the store if it is not in use and nothing was ever put in it, as after a start with the
    /// wrong network file. Returns whether it did.
    pub(crate) fn discard_empty_state(&self) -> bool {
        if !self.has_only_store_files() || !is_unused_store(&self.state()) {
            return false;
        }
        let options = Options { read_only: true, ..Options::default() };
        let Ok(store) = Store::open(self.state(), options) else { return false };
        if store.base().is_some() || store.root() != EMPTY_ROOT || store.stored_bytes() > 0 {
            return false;
        }
        // Moving it first leaves no half store in a crash.
        let discarded = self.state_draft();
        fs::remove_dir_all(&discarded).ok();
        if fs::rename(self.state(), &discarded).is_err() {
            return false;
        }
        fs::remove_dir_all(discarded).ok();
        fs::remove_file(self.peers()).ok();
        true
    }

    /// Whether the store's folder and all that is in it are a node's work. A symbolic link is not.
    fn has_only_store_files(&self) -> bool {
        let is_ours = |entry: fs::DirEntry| {
            let name = entry.file_name().to_string_lossy().into_owned();
            entry.file_type().is_ok_and(|kind| kind.is_file())
                && (is_store_file(&name) || MARKERS.contains(&name.as_str()))
        };
        let Ok(mut entries) = fs::read_dir(self.state()) else { return false };
        !self.state().is_symlink() && entries.all(|entry| entry.is_ok_and(is_ours))
    }

    /// The store's disk, which a link or a mount may make another than the folder's.
    pub(crate) fn disk(&self) -> Option<rustix::fs::StatVfs> {
        let state = self.state();
        rustix::fs::statvfs(if state.exists() { &state } else { &self.0 }).ok()
    }

    /// Reads the node's key. The folder and the key are made if they are missing.
    pub fn key(&self) -> Result<SecretKey, DataDirError> {
        if let Some(key) = self.read_key()? {
            return Ok(key);
        }
        self.make()?;
        let failed = |error| DataDirError::Io(self.key_file(), error);
        self.make_key().map_err(failed)?;
        self.read_key()?.ok_or_else(|| failed(ErrorKind::NotFound.into()))
    }

    /// Reads the node's key, if it has one.
    pub fn read_key(&self) -> Result<Option<SecretKey>, DataDirError> {
        let path = self.key_file();
        let failed = |error| DataDirError::Io(path.clone(), error);
        let text = match crate::key_copy::read_or_mend(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(failed)?,
        };
        let Ok(key) = parse_key(&String::from_utf8_lossy(&text)) else {
            return Err(DataDirError::BadKey(path));
        };
        if fs::metadata(&path).map_err(failed)?.permissions().mode() & 0o077 != 0 {
            // A secret is whoever's has mounted it, and others may rely on its mode.
            let is_ours = path.symlink_metadata().is_ok_and(|file| {
                file.is_file() && file.uid() == rustix::process::geteuid().as_raw()
            });
            if is_ours && fs::set_permissions(&path, Permissions::from_mode(0o600)).is_ok() {
                warn!("other users had access to {}, and now have none", path.display());
            } else {
                warn!(
                    "other users may read {}, whose mode this node cannot change",
                    path.display()
                );
            }
        }
        Ok(Some(key))
    }

    /// Makes a key unless another process has. They take turns, since some file systems have neither hard links nor
    /// a rename that refuses to replace. The folder's own lock will not do: a node holds that for its whole life.
    fn make_key(&self) -> io::Result<()> {
        let lock_file = self.0.join("key.larkspur-lock");
        let lock = File::options().create(true).append(true).open(&lock_file)?;
        lock.lock()?;
        match self.key_file().symlink_metadata() {
            Ok(_) => {}
            Err(error) if error.kind() == ErrorKind::NotFound => {
                // A temporary file is created readable by its owner only.
                let mut file = tempfile::NamedTempFile::new_in(&self.0)?;
                write!(file, "{}", larkspur_net::random_key().display_secret())?;
                file.as_file().sync_all()?;
                file.persist(self.key_file())?;
            }
            Err(error) => return Err(error),
        }
        // Whoever locks a new file of that name finds the key.
        fs::remove_file(lock_file).ok();
        sync_name(&self.key_file())
    }
}

/// Reads the `text` of a key file: 64 hex digits, with whatever an editor or another tool has put around them.
pub fn parse_key(text: &str) -> Result<SecretKey, secp256k1::Error> {
    text.trim_start_matches('\u{feff}').trim().trim_start_matches("0x").parse()
}

fn names_in(dir: &Path) -> Vec<String> {
    OsFileSystem.list(dir).unwrap_or_default()
}

/// Makes a folder, and the whole way to it durable. Those above it are synced whether or not they
/// are new, since a process that was killed may have just made them.
fn make_folder_durably(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let mut path = dir.to_owned();
    let mut below = dir.metadata()?;
    loop {
        path.push("..");
        let folder = match File::open(&path) {
            // We did not make a folder that we may not read.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(()),
            folder => folder?,
        };
        let above = folder.metadata()?;
        let was_top = above.dev() != below.dev() || above.ino() == below.ino();
        if was_top {
            return Ok(());
        }
        folder.sync_all()?;
        below = above;
    }
}

/// Makes the name of the file at `path` durable, which syncing the file does not.
pub fn sync_name(path: &Path) -> io::Result<()> {
    OsFileSystem.sync_dir(&path.with_file_name("."))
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
    fn all_who_make_the_key_at_once_get_the_same_and_leave_nothing_else() {
        let temp = tempfile::tempdir().unwrap();
        let dir = DataDir::from(temp.path());
        let start = std::sync::Barrier::new(8);
        let make = || {
            start.wait();
            dir.key().unwrap()
        };
        let keys = std::thread::scope(|scope| {
            [(); 8].map(|()| scope.spawn(make)).map(|thread| thread.join().unwrap())
        });
        assert_eq!(keys, [dir.key().unwrap(); 8]);
        assert_eq!(names_in(temp.path()), ["node.key"]);
    }

    #[test]
    fn a_link_to_a_missing_key_is_not_replaced() {
        let temp = tempfile::tempdir().unwrap();
        let path = temp.path().join("node.key");
        std::os::unix::fs::symlink("unmounted/key", &path).unwrap();
        assert!(DataDir::from(temp.path()).key().is_err() && path.is_symlink());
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
