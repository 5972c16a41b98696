//! Counting calls, and making chosen ones fail.

use std::io;
use std::ops::Range;

use rustix::io::Errno;

/// A kind of call to the file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Call {
    /// One that changes nothing: a read, an opening, a listing, a lock, or a question about a file.
    Read,
    /// One that needs room: a write, an allocation, or the making of a file or folder.
    Write,
    /// A sync of a file or folder.
    Sync,
    /// A rename, a link or a removal.
    Name,
}

/// What is to go wrong.
#[derive(Clone, Debug, Default)]
pub(crate) struct Faults {
    /// All calls so far, and those of them that were not reads.
    pub calls: u64,
    pub changes: u64,
    /// The number of the call that fails, and its error.
    pub failing_call: Option<(u64, Errno)>,
    /// The number of the change in which the power goes.
    pub fatal_change: Option<u64>,
    pub is_full: bool,
    /// All reads of a file's bytes so far, and the numbers of those that fail with `EIO`.
    pub reads: u64,
    pub failing_reads: Range<u64>,
    /// Which of those succeed all the same, by their number and the size of their file.
    pub is_spared: Option<fn(u64, usize) -> bool>,
    /// See [`SimFs::watch_prefetches`](crate::SimFs::watch_prefetches).
    pub prefetches: Option<crate::Prefetches>,
}

/// Whether a call takes effect, and whether it then says so.
pub(crate) enum Fate {
    Succeeds,
    /// It has no effect, except that half of a write is made, and that a file's dirty pages are
    /// lost by a sync.
    Fails(io::Error),
    /// It takes effect, and the power goes before it returns.
    Dies(io::Error),
}

impl Faults {
    pub(crate) fn is_dead(&self) -> bool {
        self.fatal_change.is_some_and(|fatal| self.changes >= fatal)
    }

    pub(crate) fn fate(&mut self, call: Call) -> Result<Fate, io::Error> {
        let power_off = || io::Error::other("the power is off");
        if self.is_dead() {
            return Err(power_off());
        }
        self.calls += 1;
        self.changes += u64::from(call != Call::Read);
        Ok(if self.is_dead() {
            if call == Call::Sync {
                return Err(power_off());
            }
            Fate::Dies(power_off())
        } else if let Some((_, errno)) = self.failing_call.filter(|(at, _)| *at == self.calls) {
            Fate::Fails(errno.into())
        } else if self.is_full && call == Call::Write {
            Fate::Fails(io::ErrorKind::StorageFull.into())
        } else {
            Fate::Succeeds
        })
    }
}
