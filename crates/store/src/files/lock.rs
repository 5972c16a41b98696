//! Locking a folder against other processes, on this machine and on any other that mounts it.
//!
//! It takes two locks. That of the folder itself cannot be deleted, and is the one that releases up to 0.3.0 know.
//! But a network file system keeps it to one machine. So a writer also locks an empty file, whose lock a share passes
//! on. A writer removes the file that it has made. A reader makes no file.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{AtFlags, Mode, OFlags, openat, unlinkat};
use rustix::io::Errno;

/// The file whose lock keeps other machines out of a folder.
pub const LOCK_FILE: &str = "folder.larkspur-lock";

/// Both locks, until this is dropped.
pub(super) struct FolderLock {
    file: Option<Locked>,
    folder: Locked,
    /// A file that a killed writer has left stays, so that a refused start changes nothing.
    has_made_file: bool,
}

impl FolderLock {
    /// Locks `dir`, or returns `None` if someone else has.
    pub(super) fn take(dir: &Path, is_shared: bool) -> io::Result<Option<Self>> {
        let Some(folder) = Locked::take(File::open(dir)?, is_shared)? else { return Ok(None) };
        loop {
            let has_made_file = !is_shared && open_lock_file(&folder.0, true)?.is_none();
            let Some(file) = open_lock_file(&folder.0, is_shared)? else {
                return Ok(Some(Self { file: None, folder, has_made_file }));
            };
            let Some(file) = Locked::take(file, is_shared)? else { return Ok(None) };
            // The last holder may have removed the file since it was opened.
            if !is_lock_file(&folder.0, &file.0)? {
                continue;
            }
            if is_shared || file.0.metadata()?.nlink() == 1 {
                return Ok(Some(Self { file: Some(file), folder, has_made_file }));
            }
            // A copy of the folder by hard links would share the lock.
            unlinkat(&folder.0, LOCK_FILE, AtFlags::empty())?;
        }
    }
}

impl Drop for FolderLock {
    fn drop(&mut self) {
        if let Some(file) = &self.file
            && self.has_made_file
            && is_lock_file(&self.folder.0, &file.0).unwrap_or(false)
        {
            unlinkat(&self.folder.0, LOCK_FILE, AtFlags::empty()).ok();
        }
    }
}

/// Opens the lock's file, which a writer makes if it is missing. There is none if nobody holds it and it cannot be
/// made: a store on a full disk must still open, to be compacted.
fn open_lock_file(folder: &File, is_shared: bool) -> io::Result<Option<File>> {
    // Another user who could open it could hold its lock.
    let open = |flags| openat(folder, LOCK_FILE, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
    let opened = match open(if is_shared { OFlags::RDONLY } else { OFlags::RDWR }) {
        Err(Errno::NOENT) if !is_shared => match open(OFlags::RDWR | OFlags::CREATE) {
            Err(Errno::NOSPC | Errno::DQUOT | Errno::ROFS) => return Ok(None),
            made => made,
        },
        Err(Errno::NOENT | Errno::ACCESS) if is_shared => return Ok(None),
        opened => opened,
    };
    Ok(Some(opened?.into()))
}

/// Whether `file` has the lock's name in `folder`. That name is opened again, since a share may answer a `stat` from its cache.
fn is_lock_file(folder: &File, file: &File) -> io::Result<bool> {
    let Some(named) = open_lock_file(folder, true)? else { return Ok(false) };
    Ok(named.metadata()?.ino() == file.metadata()?.ino())
}

struct Locked(File);

impl Locked {
    fn take(file: File, is_shared: bool) -> io::Result<Option<Self>> {
        match if is_shared { file.try_lock_shared() } else { file.try_lock() } {
            Ok(()) => Ok(Some(Self(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl Drop for Locked {
    /// Closing is not enough: a child process that is just being started shares the descriptor.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::{Error, Options, Store};

    fn can_lock(dir: &Path) -> bool {
        FolderLock::take(dir, false).unwrap().is_some()
    }

    /// What a share shows of another machine's writer: the lock of the file, and not that of the folder.
    fn lock_from_another_machine(dir: &Path) -> Locked {
        Locked::take(File::create(dir.join(LOCK_FILE)).unwrap(), false).unwrap().unwrap()
    }

    #[test]
    fn a_store_that_another_machine_has_open_is_neither_opened_nor_repaired() {
        let dir = tempfile::tempdir().unwrap();
        let other = lock_from_another_machine(dir.path());
        assert_eq!(Store::open(dir.path(), Options::default()).err(), Some(Error::Locked));
        assert_eq!(
            Store::repair(dir.path(), Options::default(), || true).err(),
            Some(Error::Locked)
        );
        assert!(FolderLock::take(dir.path(), true).unwrap().is_none());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
        drop(other);
        Store::open(dir.path(), Options::default()).unwrap();
    }

    #[test]
    fn a_writer_holds_the_lock_that_other_machines_see_and_leaves_no_file() {
        let dir = tempfile::tempdir().unwrap();
        let lock = FolderLock::take(dir.path(), false).unwrap();
        let file = File::open(dir.path().join(LOCK_FILE)).unwrap();
        assert!(Locked::take(file, true).unwrap().is_none());
        drop(lock);
        let _reader = FolderLock::take(dir.path(), true).unwrap().unwrap();
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[test]
    fn released_programs_and_this_one_exclude_each_other_even_if_the_file_is_deleted() {
        let dir = tempfile::tempdir().unwrap();
        let as_released = || Locked::take(File::open(dir.path()).unwrap(), false).unwrap();
        let released = as_released().unwrap();
        assert!(!can_lock(dir.path()));
        drop(released);
        let _lock = FolderLock::take(dir.path(), false).unwrap().unwrap();
        fs::remove_file(dir.path().join(LOCK_FILE)).unwrap();
        assert!(as_released().is_none() && !can_lock(dir.path()));
    }

    #[test]
    fn a_killed_writers_folder_and_its_copy_by_hard_links_can_both_be_locked() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        drop(lock_from_another_machine(original.path()));
        fs::hard_link(original.path().join(LOCK_FILE), copy.path().join(LOCK_FILE)).unwrap();
        let _lock = FolderLock::take(original.path(), false).unwrap().unwrap();
        assert!(can_lock(copy.path()));
    }
}
