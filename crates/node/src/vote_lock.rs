//! How a running node tells commands whether it has caught up.
//!
//! What a file holds would be copied with the folder, and would outlast a crash. A lock ends with its process. So
//! the node holds a shared lock on an all but empty file, and makes that exclusive while it has caught up. Commands
//! only ask the system about it, and lock nothing.
//!
//! The system ends such a lock when its process closes the file anywhere, so a node opens that only once.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};
use tracing::warn;

use crate::{DataDir, sync_name};

/// The file has this length if the node was given no peers, and is otherwise empty. A length takes no room.
const ALONE_BYTES: u64 = 1;

/// What can be told from outside of the node of a data folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Voter {
    /// It is running, and has caught up.
    CaughtUp,
    /// It is running, and is behind or may be.
    CatchingUp,
    /// The same, with nobody to ask.
    CatchingUpAlone,
    /// It is not running, and was given peers when it last was.
    Stopped,
    /// It is not running, and had nobody to ask when it last was.
    StoppedAlone,
    /// It has not run under this version. Earlier ones leave no sign of whether they were given peers.
    Unknown,
}

impl Voter {
    /// That of `datadir`. The node's own process must not call this.
    pub fn of(datadir: &DataDir) -> io::Result<Self> {
        let file = match File::open(datadir.vote_lock()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self::Unknown),
            file => file?,
        };
        let is_alone = file.metadata()?.len() == ALONE_BYTES;
        Ok(match fcntl_getlk(&file, &Flock::from(FlockType::WriteLock))? {
            Some(lock) if lock.typ == FlockType::WriteLock && !lock.pid.is_some_and(is_paused) => {
                Self::CaughtUp
            }
            Some(_) if is_alone => Self::CatchingUpAlone,
            Some(_) => Self::CatchingUp,
            None if is_alone => Self::StoppedAlone,
            None => Self::Stopped,
        })
    }

    /// Has the new backup `to` count as the node of `from` would once it is stopped.
    pub fn pass_on(from: &DataDir, to: &DataDir) -> io::Result<()> {
        let Ok(original) = from.vote_lock().metadata() else { return Ok(()) };
        let path = to.vote_lock();
        let file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
        file.set_len(original.len())?;
        file.sync_all()?;
        sync_name(&path)
    }
}

/// Whether a signal has stopped that process, which then keeps its lock and hears nothing.
fn is_paused(pid: Pid) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()));
    status.is_ok_and(|status| status.lines().any(|line| line.starts_with("State:\tT")))
}

/// The node's side. The lock ends when this is dropped.
pub(crate) struct VoteLock {
    datadir: DataDir,
    was_given_peers: bool,
    /// It is missing while the disk is too full even for an empty file.
    file: Option<File>,
    has_caught_up: bool,
}

impl VoteLock {
    pub(crate) fn new(datadir: DataDir, was_given_peers: bool) -> Self {
        let mut lock = Self { datadir, was_given_peers, file: None, has_caught_up: false };
        match lock.open() {
            Ok(file) => lock.file = Some(file),
            Err(error) => {
                warn!("`larkspur block` cannot tell yet whether this node has caught up: {error}")
            }
        }
        lock
    }

    fn open(&self) -> io::Result<File> {
        let path = self.datadir.vote_lock();
        // A copy of the folder by hard links would share the lock.
        if path.metadata().is_ok_and(|file| file.nlink() > 1) {
            std::fs::remove_file(&path)?;
        }
        // Another user who could open it could hold a lock on it.
        let file = File::options().read(true).append(true).create(true).mode(0o600).open(&path)?;
        fcntl_lock(&file, FlockOperation::NonBlockingLockShared)?;
        file.set_len(if self.was_given_peers { 0 } else { ALONE_BYTES })?;
        file.sync_all()?;
        sync_name(&path)?;
        Ok(file)
    }

    /// Says whether the node `has_caught_up`. After a failure the next call tries again.
    pub(crate) fn set(&mut self, has_caught_up: bool) {
        if has_caught_up == self.has_caught_up {
            return;
        }
        if self.file.is_none() {
            self.file = self.open().ok();
        }
        let operation = if has_caught_up {
            FlockOperation::NonBlockingLockExclusive
        } else {
            FlockOperation::NonBlockingLockShared
        };
        if self.file.as_ref().is_some_and(|file| fcntl_lock(file, operation).is_ok()) {
            self.has_caught_up = has_caught_up;
        }
    }
}
