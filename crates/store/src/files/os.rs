//! The operating system's file system.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use super::direct::DirectAppends;
use super::lock::FolderLock;
use super::records::Part;
use super::retry::read_either_way;
use super::system::{Cache, File, FileSystem, Lock, SECTOR_BYTES};

/// The real file system.
#[derive(Clone, Copy, Debug)]
pub struct OsFileSystem;

impl FileSystem for OsFileSystem {
    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        fs::create_dir_all(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        fs::File::open(dir)?.sync_all()
    }

    fn lock(&self, dir: &Path, shared: bool) -> io::Result<Option<Lock>> {
        Ok(FolderLock::take(dir, shared)?.map(|lock| Box::new(lock) as Lock))
    }

    fn ensure_locks_are_shared(&self, dir: &Path) -> io::Result<()> {
        super::ensure_locks_are_shared(dir).map_err(io::Error::other)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(OsFile::new(fs::File::create_new(path)?, path))
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(OsFile::new(fs::File::open(path)?, path))
    }

    fn open_to_overwrite(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(OsFile::new(fs::File::options().read(true).write(true).open(path)?, path))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::hard_link(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn free_bytes(&self, dir: &Path) -> Option<u64> {
        let disk = rustix::fs::statvfs(dir).ok()?;
        Some(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    fn random(&self) -> u64 {
        RandomState::new().hash_one(0)
    }
}

/// Opens `file` a second time. It was at `path`, and may have another name by now, or none.
pub(super) fn reopen(
    (file, path): (&fs::File, &Path),
    options: &fs::OpenOptions,
) -> io::Result<fs::File> {
    let identity = |file: &fs::File| file.metadata().map(|it| (it.dev(), it.ino()));
    for path in [path, Path::new(&format!("/proc/self/fd/{}", file.as_raw_fd()))] {
        match options.open(path) {
            Ok(again) if identity(&again)? == identity(file)? => return Ok(again),
            // The file system does not know a flag.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => break,
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Err(io::ErrorKind::Unsupported.into())
}

/// Has the sector at `offset` count as never written. The file keeps its size, so a crash leaves only another bad sector.
#[cfg(target_os = "linux")]
fn clear_sector(file: &fs::File, offset: u64) -> io::Result<()> {
    let flags = FallocateFlags::ZERO_RANGE | FallocateFlags::KEEP_SIZE;
    Ok(fallocate(file, flags, offset, SECTOR_BYTES as u64)?)
}

#[cfg(not(target_os = "linux"))]
fn clear_sector(_: &fs::File, _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

struct OsFile {
    this: Weak<Self>,
    file: fs::File,
    path: PathBuf,
    direct: DirectAppends,
}

impl OsFile {
    fn new(file: fs::File, path: &Path) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            file,
            path: path.into(),
            direct: DirectAppends::default(),
        })
    }
}

impl File for OsFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.direct.end().max(self.file.metadata()?.len()))
    }

    fn links(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.nlink())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.direct.read(buffer, offset)? {
            return Ok(());
        }
        self.file.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn read_uncached(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.direct.read(buffer, offset)? {
            return Ok(());
        }
        super::direct::read((&self.file, &self.path), buffer, offset)
    }

    fn rewrite(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let file = reopen((&self.file, &self.path), fs::File::options().write(true))?;
        if let Err(error) = file.write_all_at(bytes, offset) {
            // The kernel reads a sector before it writes a part of it, as at the end of a file. It reads none that was never written.
            let is_start_of_sector =
                bytes.len() < SECTOR_BYTES && offset.is_multiple_of(SECTOR_BYTES as u64);
            let is_unreadable = || read_either_way(self, &mut [0], offset).is_err();
            if !(is_start_of_sector && is_unreadable() && clear_sector(&file, offset).is_ok()) {
                return Err(error);
            }
            file.write_all_at(bytes, offset)?;
        }
        file.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn is_cached(&self, offset: u64) -> bool {
        use rustix::io::{ReadWriteFlags, preadv2};

        let mut byte = [0];
        let buffers = &mut [io::IoSliceMut::new(&mut byte)];
        preadv2(&self.file, buffers, offset, ReadWriteFlags::NOWAIT) != Err(Errno::AGAIN)
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, bytes: std::ops::Range<u64>) {
        let len = std::num::NonZero::new(bytes.end - bytes.start);
        rustix::fs::fadvise(&self.file, bytes.start, len, rustix::fs::Advice::WillNeed).ok();
    }

    #[cfg(target_os = "linux")]
    fn drop_cache(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)?)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.direct.finish()?;
        self.file.write_all_at(bytes, offset)
    }

    fn queue_append(&self, parts: Vec<Part>, offset: u64, cache: Cache) -> io::Result<()> {
        self.direct.begin((&self.file, &self.path), parts, offset, cache)
    }

    fn is_appending(&self) -> bool {
        self.direct.is_busy()
    }

    fn allocate(&self, len: u64) -> io::Result<()> {
        match fallocate(&self.file, FallocateFlags::empty(), 0, len) {
            // Such a file system cannot promise room, and the store does without its reserve.
            Err(Errno::OPNOTSUPP) => Ok(()),
            allocated => Ok(allocated?),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.direct.finish()?;
        self.file.sync_data()
    }

    fn sync_beside(&self, work: &mut dyn FnMut()) -> io::Result<()> {
        super::syncers::sync_beside(self.this.upgrade().expect("it is borrowed"), work)
    }
}
