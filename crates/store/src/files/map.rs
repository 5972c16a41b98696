//! Copying many small parts of files out of the page cache at once.
//!
//! A `pread` waits for memory several times, and each waits for the last. Through a map, the processor is asked for
//! all parts first, and those waits overlap.
//!
//! The process never reads the map itself, since an I/O error or a truncated file would kill it with `SIGBUS`.
//! The kernel does the copying, and returns an error in such a case. That takes `unsafe`, as no library offers the call
//! for memory that may fault. A test compares it with `pread`.
#![allow(unsafe_code)]

use std::fs;
use std::ops::Range;
use std::sync::OnceLock;

use memmap2::{Advice, MmapOptions, MmapRaw};

/// The least that is mapped of a file, which may still grow. Any bytes beyond the map are read as usual.
const LEAST_BYTES: u64 = 512 << 20;

/// The processor is asked for so much of each part. It finds the rest of a longer one by itself.
const WARMED_BYTES: usize = 4 << 10;

/// The most parts that one call takes.
const CALL_PARTS: usize = 1024;

/// The map of one file, which is made when it is first needed.
#[derive(Default)]
pub(super) struct FileMap(OnceLock<Option<MmapRaw>>);

/// Some bytes of a mapped file, which may not be there.
#[derive(Debug)]
pub struct Mapped<'a> {
    map: &'a MmapRaw,
    at: Range<usize>,
}

impl FileMap {
    /// These `bytes` of `file`, if it can be mapped.
    pub(super) fn part(&self, file: &fs::File, bytes: Range<u64>) -> Option<Mapped<'_>> {
        let map = self.0.get_or_init(|| {
            let len = file.metadata().ok()?.len().max(LEAST_BYTES);
            let map = MmapOptions::new().len(len.try_into().ok()?).map_raw_read_only(file).ok()?;
            // A fault must not read the neighbours of what the device has been asked for.
            map.advise(Advice::Random).ok()?;
            Some(map)
        });
        let map = map.as_ref().filter(|map| bytes.end <= map.len() as u64)?;
        Some(Mapped { map, at: bytes.start as usize..bytes.end as usize })
    }
}

impl Mapped<'_> {
    fn start(&self) -> *const u8 {
        self.map.as_ptr().wrapping_add(self.at.start)
    }

    /// Has the processor begin to load it.
    #[inline]
    fn warm(&self) {
        #[cfg(target_arch = "x86_64")]
        for offset in (0..self.at.len().min(WARMED_BYTES) + 63).step_by(64) {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            // SAFETY: every x86-64 has this instruction, and it never faults.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(self.start().wrapping_add(offset).cast()) };
        }
    }
}

/// The bytes of `parts`, one after another, unless any cannot be read or the system forbids the call.
#[cfg(target_os = "linux")]
pub(super) fn copy_all(parts: &[Mapped<'_>]) -> Option<Vec<u8>> {
    let mut buffer = Vec::<u8>::with_capacity(parts.iter().map(|part| part.at.len()).sum());
    for parts in parts.chunks(CALL_PARTS) {
        let mut sources = Vec::with_capacity(parts.len());
        for part in parts {
            part.warm();
            sources.push(libc::iovec { iov_base: part.start() as *mut _, iov_len: part.at.len() });
        }
        let len = parts.iter().map(|part| part.at.len()).sum();
        let room = &mut buffer.spare_capacity_mut()[..len];
        let target = libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: len };
        // The kernel pins each page of the other process's side, so that side is the one buffer.
        // SAFETY: the process is this one. The call writes only to `room`, and checks each address that it reads.
        let copied = unsafe {
            libc::process_vm_writev(
                libc::getpid(),
                sources.as_ptr(),
                sources.len() as _,
                &target,
                1,
                0,
            )
        };
        if usize::try_from(copied) != Ok(len) {
            return None;
        }
        // SAFETY: the call has filled all of `room`.
        unsafe { buffer.set_len(buffer.len() + len) };
    }
    Some(buffer)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn copy_all(_: &[Mapped<'_>]) -> Option<Vec<u8>> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn parts_are_copied_as_the_file_has_them_and_not_at_all_once_it_has_lost_one() {
        let file = tempfile::tempfile().unwrap();
        let map = FileMap::default();
        assert_eq!(copy_all(&[map.part(&file, 0..10).unwrap()]), None);
        let bytes = Vec::from_iter((0..100_000u32).flat_map(u32::to_le_bytes));
        file.write_all_at(&bytes, 0).unwrap();

        let places =
            Vec::from_iter((0..3 * CALL_PARTS).map(|at| at * 97..at * 97 + at % 9_000 + 1));
        let part = |at: &Range<usize>| map.part(&file, at.start as u64..at.end as u64).unwrap();
        let parts = Vec::from_iter(places.iter().map(part));
        let expected = Vec::from_iter(places.into_iter().flat_map(|at| &bytes[at]).copied());
        assert!(copy_all(&parts) == Some(expected));
        file.set_len(250_000).unwrap();
        assert_eq!(copy_all(&parts), None);
    }
}
