//! Memory that the lab and its other processes share, as atomic words.

use std::fs::File;
use std::ops::Deref;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::{io, process, ptr, slice};

use rustix::fs::{MemfdFlags, memfd_create};

/// Words that begin as zero. A page that is never touched takes no memory.
pub(crate) struct SharedWords {
    /// It is lent out only for as long as `self` is.
    words: &'static [AtomicU64],
    file: File,
}

impl SharedWords {
    pub(crate) fn new(count: usize) -> io::Result<Self> {
        let file = File::from(memfd_create("words", MemfdFlags::CLOEXEC)?);
        file.set_len((count * size_of::<AtomicU64>()) as u64)?;
        Self::map(file)
    }

    /// The words of another process, by their [`Self::path`].
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        Self::map(File::options().read(true).write(true).open(path)?)
    }

    pub(crate) fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", process::id(), self.file.as_raw_fd()).into()
    }

    #[allow(unsafe_code)]
    fn map(file: File) -> io::Result<Self> {
        let (bytes, access) = (file.metadata()?.len() as usize, libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: the kernel chooses the address, so no other memory is affected.
        let start = unsafe {
            libc::mmap(ptr::null_mut(), bytes, access, libc::MAP_SHARED, file.as_raw_fd(), 0)
        };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the mapping is aligned to a page, has `bytes` bytes, and lasts until the drop.
        // Any bits are a valid word, and every process uses them atomically.
        let words = unsafe { slice::from_raw_parts(start.cast(), bytes / size_of::<AtomicU64>()) };
        Ok(Self { words, file })
    }
}

impl Deref for SharedWords {
    type Target = [AtomicU64];

    fn deref(&self) -> &[AtomicU64] {
        self.words
    }
}

impl Drop for SharedWords {
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        let words = std::mem::take(&mut self.words);
        // SAFETY: this is the mapping that `map` made, and nothing borrows it any more.
        unsafe { libc::munmap(words.as_ptr().cast_mut().cast(), size_of_val(words)) };
    }
}
