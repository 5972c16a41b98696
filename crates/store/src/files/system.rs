//! All that the store asks of a file system. Tests put a simulated one behind these traits.
//!
//! The store relies on no more than POSIX promises: syncing a file makes its bytes durable, syncing
//! a folder makes its names durable, and a rename is atomic. After a crash anything else may be
//! missing, torn or out of order.

use std::any::Any;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use super::parity::Parity;
use super::records::Part;

/// A device fails to read whole sectors, which are at most this large.
pub(crate) const SECTOR_BYTES: usize = 4 << 10;

/// A lock on a folder, which lasts until it is dropped.
pub type Lock = Box<dyn Any + Send + Sync>;

/// Names of files and folders.
pub trait FileSystem: Send + Sync {
    /// Makes a folder and its parents, unless they exist.
    fn create_dir(&self, dir: &Path) -> io::Result<()>;

    /// The names in a folder, in any order.
    fn list(&self, dir: &Path) -> io::Result<Vec<String>>;

    /// Makes the names in a folder durable.
    fn sync_dir(&self, dir: &Path) -> io::Result<()>;

    /// Locks a folder, or returns `None` if someone else has. Many may hold a `shared` lock.
    fn lock(&self, dir: &Path, shared: bool) -> io::Result<Option<Lock>>;

    /// Fails if that lock would keep out no writer on another machine. The folder need not exist.
    fn ensure_locks_are_shared(&self, _dir: &Path) -> io::Result<()> {
        Ok(())
    }

    /// Makes a file for reading and writing. It must not exist.
    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>>;

    /// Opens a file for reading and syncing.
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>>;

    /// Opens a file for writing over its bytes, which takes no more room on most file systems. The
    /// store does that only to its mark, to its header log, and to the room at the end of its block log.
    fn open_to_overwrite(&self, _path: &Path) -> io::Result<Arc<dyn File>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Renames a file, and replaces any that has the new name.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Gives a file a second name.
    fn link(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Removes a name. The file stays readable while it is open.
    fn remove(&self, path: &Path) -> io::Result<()>;

    /// How much more can be written under `dir`, if that is known. A quota may allow less.
    fn free_bytes(&self, _dir: &Path) -> Option<u64> {
        None
    }

    /// A number that nobody else can guess. It is here so that a simulation can repeat it.
    fn random(&self) -> u64;

    /// Waits for a device that has failed. It is here so that a simulation need not.
    fn pause(&self, time: Duration) {
        std::thread::sleep(time);
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;

    /// How many names it has.
    fn links(&self) -> io::Result<u64>;

    /// Fills `buffer` from `offset` on, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// The same past the page cache, which may hide a bad sector, or fail many good ones together with it.
    fn read_uncached(&self, _buffer: &mut [u8], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Durably writes `bytes`, which were written at `offset`, there once more. It need not be open for writing.
    fn rewrite(&self, _bytes: &[u8], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Whether the byte at `offset` can be read without waiting for the device.
    fn is_cached(&self, _offset: u64) -> bool {
        true
    }

    /// Has the device start on a read that is about to be made.
    fn prefetch(&self, _bytes: Range<u64>) {}

    /// Drops its clean pages from the cache, so that the next reads show what the device has.
    fn drop_cache(&self) -> io::Result<()> {
        Ok(())
    }

    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Writes `parts` one after another at `offset`. Joining them first would double the memory that a
    /// large block takes.
    fn write_parts(&self, parts: Vec<Part>, mut offset: u64) -> io::Result<()> {
        for part in parts.into_iter().map(Part::into_vec).filter(|part| !part.is_empty()) {
            self.write_at(&part, offset)?;
            offset += part.len() as u64;
        }
        Ok(())
    }

    /// Appends large `parts`, and need not wait for that. `offset` is the end of the file,
    /// which must not have been renamed, since it may be opened a second time.
    fn queue_append(&self, parts: Vec<Part>, offset: u64, _: Cache) -> io::Result<()> {
        self.write_parts(parts, offset)
    }

    /// Whether any of those has yet to reach the file.
    fn is_appending(&self) -> bool {
        false
    }

    /// Makes the file take `len` bytes of the disk, without writing them.
    fn allocate(&self, len: u64) -> io::Result<()>;

    /// Makes its bytes durable.
    fn sync(&self) -> io::Result<()>;

    /// The same, while this thread does `work`, which syncs another file. The two waits then overlap.
    fn sync_beside(&self, work: &mut dyn FnMut()) -> io::Result<()> {
        work();
        self.sync()
    }

    /// Where its parity is. The store itself adds that to the files that it opens.
    fn parity(&self) -> Option<&Parity> {
        None
    }
}

/// What an append does with the page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cache {
    /// Its bytes will soon be read.
    Fill,
    /// They will not, and so are not worth the copy.
    Bypass,
}
