//! Telling a bad sector from a moment of I/O errors.
//!
//! Both fail a read with `EIO`, and the read reports damage. But an opening or a repair acts on that
//! only if every such read fails again after each of several pauses, while the device passes a [probe](super::probe).

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;

use super::folder::Folder;
use super::system::{File, SECTOR_BYTES};
use crate::error::unless_damaged;
use crate::{Error, Result};

/// Longer outages are not waited for here: they are an error, and the caller tries again.
const PAUSE: Duration = Duration::from_millis(400);

/// A device that has just failed a read is likely to fail another, so one retry proves little.
const RETRIES: usize = 3;

/// After this many attempts that each met a transient error, the device counts as failed.
const ATTEMPTS: usize = 3;

/// The attempts of [`Folder::read_until_sure`] that are under way, each with its thread and the reads that have failed
/// since it began. Those are the reads of all threads, since an attempt may share its work out.
pub(super) type FailedReads = Mutex<Vec<(ThreadId, Vec<FailedRead>)>>;

#[derive(Clone)]
pub(super) struct FailedRead {
    file: Arc<dyn File>,
    offset: u64,
    len: usize,
}

impl FailedRead {
    /// The read that has ended in `error`, if the device has failed it.
    pub(super) fn of(
        error: &io::Error,
        file: &Arc<dyn File>,
        offset: u64,
        len: usize,
    ) -> Option<Self> {
        let is_eio = Errno::from_io_error(error) == Some(Errno::IO);
        is_eio.then(|| Self { file: file.clone(), offset, len })
    }

    fn fails_again(&self) -> bool {
        read_either_way(&*self.file, &mut vec![0; self.len], self.offset).is_err()
    }
}

/// The index of the innermost of this thread's `attempts`.
fn own_attempt(attempts: &[(ThreadId, Vec<FailedRead>)]) -> Option<usize> {
    attempts.iter().rposition(|(id, _)| *id == thread::current().id())
}

/// Fills `buffer`, and fails with `EIO` only if the device cannot read these very sectors.
pub fn read_either_way(file: &dyn File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    match file.read_at(buffer, offset) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
            file.read_uncached(buffer, offset).map_err(|_| error)
        }
        read => read,
    }
}

impl Folder {
    /// Fills `buffer` from one of its files. It is damage if the file is too short, or if the device
    /// or a checksumming file system says that the bytes are lost, and parity cannot give them.
    pub(crate) fn read(&self, file: &Arc<dyn File>, buffer: &mut [u8], offset: u64) -> Result<()> {
        let Err(error) = read_either_way(&**file, buffer, offset) else { return Ok(()) };
        let len = buffer.len();
        if let Some(failed) = FailedRead::of(&error, file, offset, len) {
            if self.mend(file, (buffer, offset), 0..len, |_| true)? {
                return Ok(());
            }
            self.note_failed_reads(vec![failed]);
        } else if error.kind() != ErrorKind::UnexpectedEof {
            return Err(error.into());
        }
        Err(Error::Damaged(format!("a record cannot be read: {error}")))
    }

    pub(super) fn note_failed_reads(&self, reads: Vec<FailedRead>) {
        for (_, failed) in &mut *self.failed_reads.lock() {
            failed.extend_from_slice(&reads);
        }
    }

    /// Like [`Self::read`], with zeros for the sectors that cannot be read, which no checksum takes for data.
    pub(crate) fn read_or_zeros(
        &self,
        file: &Arc<dyn File>,
        mut buffer: &mut [u8],
        mut offset: u64,
    ) -> Result<()> {
        if unless_damaged(self.read(file, buffer, offset))?.is_some() {
            return Ok(());
        }
        // No read crosses the edge of a sector, so that a bad one costs nothing of the next.
        while !buffer.is_empty() {
            let sector;
            let len = SECTOR_BYTES - offset as usize % SECTOR_BYTES;
            (sector, buffer) = buffer.split_at_mut(len.min(buffer.len()));
            if unless_damaged(self.read(file, sector, offset))?.is_none() {
                sector.fill(0);
            }
            offset += len as u64;
        }
        Ok(())
    }

    /// How many of the first `len` bytes of one of its files are in sectors that can be read.
    pub(crate) fn readable_bytes(&self, file: &Arc<dyn File>, len: u64) -> Result<u64> {
        let mut sector = [0; SECTOR_BYTES];
        let mut bytes = 0;
        for offset in (0..len).step_by(SECTOR_BYTES) {
            let sector = &mut sector[..(len - offset).min(SECTOR_BYTES as u64) as usize];
            if unless_damaged(self.read(file, sector, offset))?.is_some() {
                bytes += sector.len() as u64;
            }
        }
        Ok(bytes)
    }

    /// The offset and length of each read of up to a sector of `file` that has failed in the present attempt of
    /// [`Self::read_until_sure`].
    pub(crate) fn failed_sectors(&self, file: &Arc<dyn File>) -> Vec<(u64, usize)> {
        let attempts = self.failed_reads.lock();
        let Some(at) = own_attempt(&attempts) else { return Vec::new() };
        let of_file = attempts[at].1.iter().filter(|read| Arc::ptr_eq(&read.file, file));
        of_file.filter(|read| read.len <= SECTOR_BYTES).map(|it| (it.offset, it.len)).collect()
    }

    /// Runs `look`, which must write nothing, again and again until it has met no transient read error.
    pub(crate) fn read_until_sure<T>(&self, mut look: impl FnMut() -> Result<T>) -> Result<T> {
        for _ in 0..ATTEMPTS {
            self.failed_reads.lock().push((thread::current().id(), Vec::new()));
            let found = look();
            let mut attempts = self.failed_reads.lock();
            let at = own_attempt(&attempts).expect("it was added above");
            let (_, failed) = attempts.remove(at);
            drop(attempts);
            if failed.is_empty() || self.are_bad_sectors(&failed)? {
                return found;
            }
        }
        Err(Error::Io("the disk fails reads again and again; nothing has been dropped".into()))
    }

    fn are_bad_sectors(&self, failed: &[FailedRead]) -> Result<bool> {
        let all_fail = || failed.iter().all(FailedRead::fails_again);
        for _ in 0..RETRIES {
            self.pause(PAUSE);
            // An error that has passed is no reason to write a probe.
            if !all_fail() {
                return Ok(false);
            }
            let Some(probe) = self.probe()? else { return Ok(false) };
            // An outage may begin or end at any moment, so the device must work both before and after.
            if !(probe.passes() && all_fail() && probe.passes()) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
