//! Large appends that bypass the page cache, and go on while the next is worked out.
//!
//! Through the page cache an append costs the kernel more than packing its pages costs us, and the
//! device starts on it only at the next sync. These behave as cached writes do: they can be read at
//! once, and a failure is reported by a later write or sync.
//!
//! A read bypasses the cache only after it has failed there.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use parking_lot::{Mutex, RwLock};
use rustix::fs::OFlags;
use rustix::io::Errno;

/// What the device is given at a time. It is copied to an aligned address first.
const BUFFER_BYTES: usize = 4 << 20;

/// What the device is asked for at a time, by a read that bypasses the cache.
#[cfg(target_os = "linux")]
const READ_BYTES: usize = 64 << 10;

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

/// The parts of an append, each with its offset in the file.
struct Append(Vec<(u64, Vec<u8>)>);

/// Bytes for `offset` of the file, which lie in `buffer` from the aligned address at `start` on.
struct Block {
    buffer: Vec<u8>,
    start: usize,
    offset: u64,
    is_whole_pages: bool,
}

impl DirectAppends {
    /// Starts to write `parts` at `offset` of `file`, which is at `path`.
    pub(super) fn begin(
        &self,
        (file, path): (&fs::File, &Path),
        parts: Vec<Vec<u8>>,
        offset: u64,
    ) -> io::Result<()> {
        let append = Arc::new(Append::new(parts, offset));
        let buffers = [(); 2].map(|()| Vec::with_capacity(BUFFER_BYTES));
        let cached = file.try_clone()?;
        let direct = fs::File::options().write(true).custom_flags(DIRECT).open(path).ok();
        let mut state = self.state.lock();
        state.wait()?;
        *self.last.write() = Some(append.clone());
        let write = move || append.write(buffers, &cached, direct.as_ref());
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
        let Some(last) = self.last.read().clone().filter(|last| end > last.start()) else {
            return Ok(false);
        };
        // No record lies in two parts, so only a scan has to wait.
        let Some(bytes) = last.get(offset, buffer.len()) else {
            return self.finish().map(|()| false);
        };
        buffer.copy_from_slice(bytes);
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

/// Fills `buffer` from the device, and asks it for no sector but those that hold these bytes.
#[cfg(target_os = "linux")]
pub(super) fn read(file: &fs::File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    use super::system::SECTOR_BYTES;

    // The file may have another name by now, or none.
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let direct = fs::File::options().read(true).custom_flags(DIRECT).open(path)?;
    let mut room = vec![0; READ_BYTES + SECTOR_BYTES];
    let aligned = room.as_ptr().addr().wrapping_neg() % SECTOR_BYTES;
    let mut done = 0;
    while done < buffer.len() {
        let at = offset + done as u64;
        let skipped = at as usize % SECTOR_BYTES;
        let end = READ_BYTES.min(skipped + buffer.len() - done);
        let sectors = &mut room[aligned..][..end.next_multiple_of(SECTOR_BYTES)];
        if direct.read_at(sectors, at - skipped as u64)? < end {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        buffer[done..][..end - skipped].copy_from_slice(&sectors[skipped..end]);
        done += end - skipped;
    }
    Ok(())
}

impl Append {
    fn new(parts: Vec<Vec<u8>>, mut offset: u64) -> Self {
        let place = |part: Vec<u8>| {
            offset += part.len() as u64;
            (offset - part.len() as u64, part)
        };
        Self(parts.into_iter().map(place).collect())
    }

    fn start(&self) -> u64 {
        self.0.first().map_or(0, |(offset, _)| *offset)
    }

    fn end(&self) -> u64 {
        self.0.last().map_or(0, |(offset, part)| offset + part.len() as u64)
    }

    /// The `len` bytes at `offset`, if one part has them all.
    fn get(&self, offset: u64, len: usize) -> Option<&[u8]> {
        let (start, part) = self.0[..self.0.partition_point(|(at, _)| *at <= offset)].last()?;
        part.get((offset - start) as usize..)?.get(..len)
    }

    /// One buffer is filled while the other is written, so that the device is never idle.
    fn write(
        &self,
        buffers: [Vec<u8>; 2],
        cached: &fs::File,
        direct: Option<&fs::File>,
    ) -> io::Result<()> {
        thread::scope(|scope| {
            let (to_fill, empty) = mpsc::channel();
            let (to_write, full) = mpsc::channel();
            for buffer in buffers {
                to_fill.send(buffer).ok();
            }
            let fill = move || self.blocks(empty).try_for_each(|block| to_write.send(block));
            thread::Builder::new().name("store-append".into()).spawn_scoped(scope, fill)?;
            for Block { buffer, start, offset, is_whole_pages } in full {
                let file = match direct {
                    Some(direct) if is_whole_pages => direct,
                    _ => cached,
                };
                match file.write_all_at(&buffer[start..], offset) {
                    // Some file systems open a file for direct writes and then refuse them, or need a larger alignment.
                    Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                        cached.write_all_at(&buffer[start..], offset)?
                    }
                    written => written?,
                }
                to_fill.send(buffer).ok();
            }
            Ok(())
        })
    }

    /// Copies it into `buffers`. Only whole pages can bypass the cache. The two at the ends, which
    /// other writes share, are blocks of their own, and so no page is ever written in both ways.
    fn blocks(&self, buffers: mpsc::Receiver<Vec<u8>>) -> impl Iterator<Item = Block> {
        let page = rustix::param::page_size();
        let mut parts = self.0.iter().map(|(_, part)| &part[..]);
        let mut offset = self.start();
        let mut part = &[][..];
        std::iter::from_fn(move || {
            let left = (self.end() - offset) as usize;
            let in_page = offset as usize % page;
            if left == 0 {
                return None;
            }
            let mut buffer = buffers.recv().ok()?;
            let start = buffer.as_ptr().addr().wrapping_neg() % page;
            let is_whole_pages = in_page == 0 && left >= page;
            let len = if is_whole_pages {
                left.min(buffer.capacity() - start) / page * page
            } else {
                left.min(page - in_page)
            };
            buffer.clear();
            buffer.resize(start, 0);
            while buffer.len() < start + len {
                if part.is_empty() {
                    part = parts.next().expect("the parts reach the end");
                }
                let taken;
                (taken, part) = part.split_at(part.len().min(start + len - buffer.len()));
                buffer.extend_from_slice(taken);
            }
            offset += len as u64;
            Some(Block { buffer, start, offset: offset - len as u64, is_whole_pages })
        })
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
        let file = OsFileSystem.create(&path).unwrap();
        let mut all = Vec::new();
        for (step, len) in [48, 100, 3948, 8192, 1, 70_001, 4096, 9_000, 9 << 20].iter().enumerate()
        {
            let bytes = Vec::from_iter((0..*len).map(|at| (at % 251 + step) as u8));
            let offset = all.len();
            let (first, second) = bytes.split_at(len / 3);
            if step % 4 == 0 && step < 8 {
                file.write_at(&bytes, offset as u64).unwrap();
            } else {
                file.append_uncached(
                    vec![first.to_vec(), Vec::new(), second.to_vec()],
                    offset as u64,
                )
                .unwrap();
            }
            all.extend(&bytes);
            assert_eq!(file.size().unwrap(), all.len() as u64);
            // From memory, and then across two parts or the start of the append.
            for from in [offset + first.len(), offset.saturating_sub(step % 2 * 20)] {
                let mut read = vec![0; all.len() - from];
                file.read_at(&mut read, from as u64).unwrap();
                assert!(read == all[from..]);
            }
        }
        file.sync().unwrap();
        assert!(fs::read(&path).unwrap() == all);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_read_past_the_cache_gives_any_bytes_of_a_file_that_is_unsynced_and_has_no_name() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("log");
        let file = OsFileSystem.create(&path).unwrap();
        let all = Vec::from_iter((0..200_001).map(|at| (at % 251) as u8));
        file.write_at(&all, 0).unwrap();
        // Not every file system can.
        if fs::File::options().read(true).custom_flags(DIRECT).open(&path).is_err() {
            return;
        }
        fs::remove_file(&path).unwrap();
        for at in [0..1, 4_095..4_097, 4_096..8_192, 1..65_537, 100..all.len(), 200_000..all.len()]
        {
            let mut read = vec![0; at.len()];
            file.read_uncached(&mut read, at.start as u64).unwrap();
            assert!(read == all[at]);
        }
        let past_the_end = file.read_uncached(&mut [0; 2], 200_000).unwrap_err();
        assert_eq!(past_the_end.kind(), io::ErrorKind::UnexpectedEof);
    }

    #[test]
    fn an_append_that_fails_stays_readable_and_fails_every_later_call() {
        let appends = DirectAppends::default();
        let full = Path::new("/dev/full");
        let file = fs::File::options().write(true).open(full).unwrap();
        appends.begin((&file, full), vec![vec![7; 10_000]], 0).unwrap();
        for _ in 0..2 {
            assert_eq!(appends.finish().unwrap_err().kind(), io::ErrorKind::StorageFull);
            assert!(appends.begin((&file, full), vec![vec![8]], 10_000).is_err());
        }
        let mut read = [0; 100];
        assert!(appends.read(&mut read, 9_000).unwrap() && read == [7; 100]);
    }
}
