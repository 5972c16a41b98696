//! Large appends that bypass the page cache, and go on while the next is worked out.
//!
//! Through the page cache an append costs the kernel more than packing its pages costs us, and the
//! device starts on it only at the next sync. These behave as cached writes do: they can be read at
//! once, and a failure is reported by a later write or sync.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::{Mutex, RwLock};
use rustix::fs::OFlags;
use rustix::io::Errno;

/// The direct appends to one file, of which one at a time is under way.
#[derive(Default)]
pub(super) struct DirectAppends {
    /// The last one. It is dropped only once the file has it.
    last: RwLock<Option<Arc<Append>>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    thread: Option<JoinHandle<io::Result<()>>>,
    /// The file lacks bytes that were accepted, so every later write and sync fails in the same way.
    failure: Option<Errno>,
}

/// Bytes whose addresses are aligned where their offsets in the file are.
struct Append {
    buffer: Vec<u8>,
    start: usize,
    offset: u64,
}

impl DirectAppends {
    /// Starts to write `parts` at `offset` of `file`, which is at `path`.
    pub(super) fn begin(
        &self,
        (file, path): (&fs::File, &Path),
        parts: &[Vec<u8>],
        offset: u64,
    ) -> io::Result<()> {
        let append = Arc::new(Append::new(parts, offset));
        let cached = file.try_clone()?;
        let direct = fs::File::options().write(true).custom_flags(DIRECT).open(path).ok();
        let mut state = self.state.lock();
        state.wait()?;
        *self.last.write() = Some(append.clone());
        let write = move || append.write(&cached, direct.as_ref());
        state.thread = Some(thread::Builder::new().name("store-append".into()).spawn(write)?);
        Ok(())
    }

    /// Waits until the file has every append that has begun.
    pub(super) fn finish(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        state.wait()?;
        *self.last.write() = None;
        Ok(())
    }

    /// Fills `buffer` and returns true, unless the file itself has those bytes.
    pub(super) fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        let end = offset + buffer.len() as u64;
        let Some(last) = self.last.read().clone().filter(|last| end > last.offset) else {
            return Ok(false);
        };
        if offset < last.offset || end > last.end() {
            return self.finish().map(|()| false);
        }
        buffer.copy_from_slice(&last.bytes()[(offset - last.offset) as usize..][..buffer.len()]);
        Ok(true)
    }

    /// Where the append ends that may not be in the file yet, or zero.
    pub(super) fn end(&self) -> u64 {
        self.last.read().as_ref().map_or(0, |last| last.end())
    }
}

impl Drop for DirectAppends {
    /// The next opening of the store must not see the file grow.
    fn drop(&mut self) {
        self.state.get_mut().wait().ok();
    }
}

impl State {
    fn wait(&mut self) -> io::Result<()> {
        if let Some(thread) = self.thread.take()
            && let Err(error) = thread.join().expect("writing does not panic")
        {
            self.failure = Some(Errno::from_io_error(&error).unwrap_or(Errno::IO));
        }
        self.failure.map_or(Ok(()), |errno| Err(errno.into()))
    }
}

#[cfg(target_os = "linux")]
const DIRECT: i32 = OFlags::DIRECT.bits() as i32;
#[cfg(not(target_os = "linux"))]
const DIRECT: i32 = OFlags::empty().bits() as i32;

impl Append {
    fn new(parts: &[Vec<u8>], offset: u64) -> Self {
        let block = rustix::param::page_size();
        let mut buffer = Vec::with_capacity(block + parts.iter().map(Vec::len).sum::<usize>());
        let start = (offset as usize).wrapping_sub(Vec::<u8>::as_ptr(&buffer).addr()) % block;
        buffer.resize(start, 0);
        for part in parts {
            buffer.extend_from_slice(part);
        }
        Self { buffer, start, offset }
    }

    fn bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }

    fn end(&self) -> u64 {
        self.offset + self.bytes().len() as u64
    }

    /// Only whole pages can bypass the cache. The two at the ends, which other writes share, go
    /// through it, and so no page is ever written in both ways.
    fn write(&self, cached: &fs::File, direct: Option<&fs::File>) -> io::Result<()> {
        let (block, bytes) = (rustix::param::page_size(), self.bytes());
        let aligned = self.offset.next_multiple_of(block as u64).min(self.end());
        let (head, rest) = bytes.split_at((aligned - self.offset) as usize);
        let (middle, tail) = rest.split_at(rest.len() / block * block);
        cached.write_all_at(head, self.offset)?;
        match direct.unwrap_or(cached).write_all_at(middle, aligned) {
            // Some file systems refuse only now, and some need larger blocks.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                cached.write_all_at(middle, aligned)?
            }
            written => written?,
        }
        cached.write_all_at(tail, aligned + middle.len() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FileSystem, OsFileSystem};

    #[test]
    fn appends_of_any_size_and_kind_can_be_read_at_once_and_are_in_the_file_after_a_sync() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("log");
        let (file, mut all) = (OsFileSystem.create(&path).unwrap(), Vec::new());
        for (step, len) in [48, 100, 3948, 8192, 1, 70_001, 4096, 9_000, 1 << 20].iter().enumerate()
        {
            let bytes = Vec::from_iter((0..*len).map(|at| (at % 251 + step) as u8));
            let (offset, (first, second)) = (all.len(), bytes.split_at(len / 3));
            if step % 4 == 0 && step < 8 {
                file.write_at(&bytes, offset as u64).unwrap();
            } else {
                file.append_uncached(&[first.to_vec(), second.to_vec()], offset as u64).unwrap();
            }
            all.extend(bytes);
            assert_eq!(file.size().unwrap(), all.len() as u64);
            // From memory, and then across the start of the append.
            for from in [offset, offset.saturating_sub(step % 2 * 20)] {
                let mut read = vec![0; all.len() - from];
                file.read_at(&mut read, from as u64).unwrap();
                assert!(read == all[from..]);
            }
        }
        file.sync().unwrap();
        assert!(fs::read(&path).unwrap() == all);
    }

    #[test]
    fn an_append_that_fails_stays_readable_and_fails_every_later_call() {
        let (appends, full) = (DirectAppends::default(), Path::new("/dev/full"));
        let file = fs::File::options().write(true).open(full).unwrap();
        appends.begin((&file, full), &[vec![7; 10_000]], 0).unwrap();
        for _ in 0..2 {
            assert_eq!(appends.finish().unwrap_err().kind(), io::ErrorKind::StorageFull);
            assert!(appends.begin((&file, full), &[vec![8]], 10_000).is_err());
        }
        let mut read = [0; 100];
        assert!(appends.read(&mut read, 9_000).unwrap() && read == [7; 100]);
    }
}
