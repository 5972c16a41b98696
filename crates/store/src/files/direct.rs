//! Large appends that go on while the next is worked out, and can bypass the page cache.
//!
//! Through the page cache an append costs the kernel more than packing its pages costs us, and the
//! device starts on it only at the next sync. These behave as cached writes do: they can be read at
//! once, and a failure is reported by a later write or sync.
//!
//! They wait in a queue, and reach the file strictly in order. So the file never has a hole, and a sync
//! need wait only for what was appended before it. Writing several blocks at once gained nothing (journal/packing-where-it-is-verified.md).
//!
//! A read bypasses the cache only after it has failed there, or to [check the device](super::device).

use std::collections::VecDeque;
use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::fs::OFlags;
use rustix::io::Errno;

use super::buffers::{BUFFER_BYTES, Buffers};
use super::records::Part;
use super::system::Cache;

/// What the device is asked for at a time, by a read that bypasses the cache.
#[cfg(target_os = "linux")]
const READ_BYTES: usize = 1 << 20;

/// One thread fills its buffer while the other's is written, so that the device is never idle.
const THREADS: usize = 2;

/// A thread ends after so long without work, which is several times the pause between a download's writes.
const IDLE_TIME: Duration = Duration::from_millis(500);

/// An append waits while the queue has this much. It is enough to outlast the writer's reads and snapshots.
const MAX_QUEUED_BYTES: u64 = 32 << 20;

/// The direct appends to one file.
#[derive(Default)]
pub(super) struct DirectAppends(Arc<Queue>);

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

/// A part of an append, with its offset in the file.
type Placed = (u64, Arc<Part>);

#[derive(Default)]
struct State {
    /// The parts that the file does not have whole yet.
    parts: VecDeque<Placed>,
    /// The offsets up to which they have been written, taken by a thread, and accepted.
    written: u64,
    taken: u64,
    end: u64,
    /// All before this offset goes through the page cache.
    cached_until: u64,
    threads: usize,
    is_closed: bool,
    /// The file lacks bytes that were accepted, so every later write and sync fails in the same way.
    failure: Option<Errno>,
}

/// The file, opened in both ways if it can be.
struct Files {
    cached: fs::File,
    direct: Option<fs::File>,
}

impl DirectAppends {
    /// Starts to write `parts` at `offset` of `file`, which is at `path`.
    pub(super) fn begin(
        &self,
        (file, path): (&fs::File, &Path),
        parts: Vec<Part>,
        offset: u64,
        cache: Cache,
    ) -> io::Result<()> {
        let mut state = self.0.state.lock();
        let most_queued = if offset == state.end { MAX_QUEUED_BYTES } else { 0 };
        let least_written = state.end.saturating_sub(most_queued);
        self.0.wait_for(least_written, &mut state)?;
        while state.threads < THREADS {
            let queue = self.0.clone();
            let direct = fs::File::options().write(true).custom_flags(DIRECT).open(path).ok();
            let files = Files { cached: file.try_clone()?, direct };
            thread::Builder::new().name("store-append".into()).spawn(move || queue.work(files))?;
            state.threads += 1;
        }
        if offset != state.end {
            state.written = offset;
            state.taken = offset;
            state.end = offset;
        }
        for part in parts.into_iter().filter(|part| part.len() > 0) {
            let start = state.end;
            state.end += part.len() as u64;
            state.parts.push_back((start, Arc::new(part)));
        }
        if cache == Cache::Fill {
            state.cached_until = state.end;
        }
        self.0.changed.notify_all();
        Ok(())
    }

    /// Waits until the file has every append that has begun.
    pub(super) fn finish(&self) -> io::Result<()> {
        let mut state = self.0.state.lock();
        self.0.wait_for(state.end, &mut state)
    }

    /// Fills `buffer` and returns true, unless the file itself has those bytes.
    pub(super) fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        let end = offset + buffer.len() as u64;
        let mut state = self.0.state.lock();
        let Some(&(first, _)) = state.parts.front().filter(|(first, _)| end > *first) else {
            return Ok(false);
        };
        // No record lies in two parts, so only a scan has to wait.
        if offset < first || end > state.end {
            return self.0.wait_for(state.end, &mut state).map(|()| false);
        }
        let parts = state.parts_between(offset, end);
        drop(state);
        copy(&parts, offset, buffer);
        Ok(true)
    }

    /// Whether the file lacks any append that has begun.
    pub(super) fn is_busy(&self) -> bool {
        !self.0.state.lock().parts.is_empty()
    }

    /// Where the last append ends, or zero.
    pub(super) fn end(&self) -> u64 {
        self.0.state.lock().end
    }
}

impl Drop for DirectAppends {
    /// The next opening of the store must not see the file grow.
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_closed = true;
        self.0.changed.notify_all();
        self.0.changed.wait_while(&mut state, |state| state.threads > 0);
    }
}

impl Queue {
    /// Waits until the file has all before `offset`.
    fn wait_for(&self, offset: u64, state: &mut MutexGuard<'_, State>) -> io::Result<()> {
        self.changed.wait_while(state, |state| state.written < offset && state.failure.is_none());
        state.failure.map_or(Ok(()), |errno| Err(errno.into()))
    }

    /// Writes blocks until there have been none for a while.
    fn work(&self, files: Files) {
        let page = rustix::param::page_size();
        let buffers = Buffers::shared();
        let mut state = self.state.lock();
        loop {
            let is_idle = |state: &mut State| state.taken == state.end && !state.is_closed;
            self.changed.wait_while_for(&mut state, is_idle, IDLE_TIME);
            if state.taken == state.end || state.failure.is_some() {
                break;
            }
            let offset = state.taken;
            let len = state.next_block_bytes(page);
            let end = offset + len as u64;
            state.taken = end;
            let parts = state.parts_between(offset, end);
            let write = |buffer: &mut [u8]| {
                let block = &mut buffer[..len];
                MutexGuard::unlocked(&mut state, || copy(&parts, offset, block));
                self.wait_for(offset, &mut state)?;
                let is_direct = len >= page && offset >= state.cached_until;
                MutexGuard::unlocked(&mut state, || files.write(block, offset, is_direct))
            };
            match buffers.lend(write) {
                Ok(()) => state.note_written(end),
                Err(error) => {
                    state.failure = Some(Errno::from_io_error(&error).unwrap_or(Errno::IO))
                }
            }
            self.changed.notify_all();
            MutexGuard::unlocked(&mut state, || drop(parts));
        }
        drop(files);
        state.threads -= 1;
        self.changed.notify_all();
    }
}

impl State {
    /// Only whole pages can bypass the cache. The two at the ends, which other writes share, are
    /// blocks of their own, and so no page is ever written in both ways.
    fn next_block_bytes(&self, page: usize) -> usize {
        let left = (self.end - self.taken) as usize;
        let in_page = self.taken as usize % page;
        if in_page == 0 && left >= page {
            left.min(BUFFER_BYTES) / page * page
        } else {
            left.min(page - in_page)
        }
    }

    /// The parts that have any of the bytes from `start` to `end`.
    fn parts_between(&self, start: u64, end: u64) -> Vec<Placed> {
        let first =
            self.parts.partition_point(|(offset, part)| offset + part.len() as u64 <= start);
        self.parts.range(first..).take_while(|(offset, _)| *offset < end).cloned().collect()
    }

    fn note_written(&mut self, end: u64) {
        self.written = end;
        let whole = self.parts.partition_point(|(offset, part)| offset + part.len() as u64 <= end);
        self.parts.drain(..whole);
    }
}

/// Fills `out` with the bytes from `offset` on, which are in the first of `parts`.
fn copy(parts: &[Placed], offset: u64, mut out: &mut [u8]) {
    for (start, part) in parts {
        let skipped = offset.saturating_sub(*start) as usize;
        let filled;
        (filled, out) = out.split_at_mut(out.len().min(part.len() - skipped));
        part.copy_to(skipped, filled);
    }
}

impl Files {
    fn write(&self, block: &[u8], offset: u64, is_direct: bool) -> io::Result<()> {
        if let Some(direct) = self.direct.as_ref().filter(|_| is_direct) {
            match direct.write_all_at(block, offset) {
                // Some file systems open a file for direct writes and then refuse them, or need a larger alignment.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                written => return written,
            }
        }
        self.cached.write_all_at(block, offset)
    }
}

#[cfg(target_os = "linux")]
const DIRECT: i32 = OFlags::DIRECT.bits() as i32;
#[cfg(not(target_os = "linux"))]
const DIRECT: i32 = OFlags::empty().bits() as i32;

/// Fills `buffer` from the device, and asks it for no sector but those that hold these bytes.
#[cfg(target_os = "linux")]
pub(super) fn read(file: (&fs::File, &Path), buffer: &mut [u8], offset: u64) -> io::Result<()> {
    use super::system::SECTOR_BYTES;

    let direct = super::os::reopen(file, fs::File::options().read(true).custom_flags(DIRECT))?;
    let most_bytes = (buffer.len() + SECTOR_BYTES).next_multiple_of(SECTOR_BYTES);
    let mut room = vec![0; READ_BYTES.min(most_bytes) + SECTOR_BYTES];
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
                file.queue_append(
                    [first, &[], second].map(|part| part.to_vec().into()).into(),
                    offset as u64,
                    if step % 5 == 0 { Cache::Fill } else { Cache::Bypass },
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

    /// So a kill at any moment leaves a log that is only cut short, and the mark never passes a hole.
    #[test]
    fn while_appends_queue_up_the_file_has_no_hole_and_has_all_that_came_before_a_sync() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("log");
        let file = OsFileSystem.create(&path).unwrap();
        let all = Vec::from_iter((0..20usize << 20).map(|at| (1 + at % 251) as u8));
        thread::scope(|scope| {
            let appender = scope.spawn(|| {
                let mut offset = 0;
                for len in [5_000_001, 10, 4096, 700_000, 1, 2_100_000].into_iter().cycle() {
                    let Some(bytes) = all[offset..].chunks(len).next() else { return };
                    let parts = bytes.chunks(300_000).map(|part| part.to_vec().into()).collect();
                    file.queue_append(parts, offset as u64, Cache::Bypass).unwrap();
                    offset += bytes.len();
                }
            });
            let outside = fs::File::open(&path).unwrap();
            let mut checked = 0;
            let mut is_done = false;
            while !is_done {
                is_done = appender.is_finished();
                let accepted = file.size().unwrap();
                file.sync().unwrap();
                let len = outside.metadata().unwrap().len();
                assert!(len >= accepted);
                let mut new = vec![0; len as usize - checked];
                outside.read_exact_at(&mut new, checked as u64).unwrap();
                assert!(new == all[checked..len as usize]);
                checked = len as usize;
            }
            assert_eq!(checked, all.len());
        });
    }

    #[test]
    fn an_append_that_fails_stays_readable_and_fails_every_later_call() {
        let appends = DirectAppends::default();
        let full = Path::new("/dev/full");
        let file = fs::File::options().write(true).open(full).unwrap();
        appends.begin((&file, full), vec![vec![7; 10_000].into()], 0, Cache::Bypass).unwrap();
        for _ in 0..2 {
            assert_eq!(appends.finish().unwrap_err().kind(), io::ErrorKind::StorageFull);
            assert!(
                appends.begin((&file, full), vec![vec![8].into()], 10_000, Cache::Bypass).is_err()
            );
        }
        let mut read = [0; 100];
        assert!(appends.read(&mut read, 9_000).unwrap() && read == [7; 100]);
    }
}
