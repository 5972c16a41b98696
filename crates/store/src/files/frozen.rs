//! Reading a store that another process is writing, or may begin to, without its help.
//!
//! No record is ever overwritten, and a file is removed or replaced only after the mark has passed
//! the records that take its place. So the files that are there while the mark stands still, cut
//! off at that mark, are the store as a power cut would leave it. Once they are open, with their parity,
//! the writer can do nothing to them. Nothing is written to its folder, so a reader that is killed leaves
//! nothing behind.
//!
//! If the mark is damaged, the end of the last file takes its place. That too passes every record
//! before a file is removed for it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use super::device::OnDevice;
use super::folder::{Folder, Name};
use super::header::HEADER_BYTES;
use super::log::Log;
use super::mark::{MarkCopies, new_mark};
use super::parity::Parity;
use super::pin::BaseMark;
use super::record::LogPosition;
use super::records::Records;
use super::retry::read_either_way;
use super::system::{File, FileSystem, Lock};
use crate::{Error, Result};

/// A try takes well under a millisecond once the files are open, and fails only if the writer
/// syncs meanwhile.
const TRIES: usize = 10_000;

/// The files of a pinned base. As long as the second is missing, no return to it has changed any file.
const PIN: [Name; 2] = [Name::BaseSnapshot, Name::BaseMark];

/// A file system on which one store's folder stays as it was at one moment.
pub(crate) struct Frozen {
    fs: Arc<dyn FileSystem>,
    dir: PathBuf,
    files: BTreeMap<PathBuf, Arc<dyn File>>,
    snapshot: PathBuf,
}

impl Frozen {
    /// Takes the whole of a store that nobody is writing, whatever has become of its mark. A writer
    /// is kept out only while the files are being opened: it never adds to those of an earlier one.
    pub(crate) fn capture_closed(fs: Arc<dyn FileSystem>, dir: &Path) -> Result<Self> {
        let folder = Folder::new(fs.clone(), dir);
        let _lock = folder.lock(true)?;
        let logs = folder.log_numbers()?.into_iter().map(Name::Log);
        let mut files = capture_blocks(&folder)?;
        for name in logs.chain([Name::Mark, Name::Snapshot]).chain(PIN) {
            if let Some(file) = folder.open_with_parity(name)? {
                files.insert(folder.path(name), file);
            }
        }
        Ok(Self { fs, dir: dir.into(), files, snapshot: folder.path(Name::Snapshot) })
    }

    pub(crate) fn capture(fs: Arc<dyn FileSystem>, dir: &Path) -> Result<Self> {
        let folder = Folder::new(fs.clone(), dir);
        let mut logs: BTreeMap<u32, Arc<dyn File>> = BTreeMap::new();
        // They come first, so that their floor is never a later block than the log has.
        let blocks = capture_blocks(&folder)?;
        for _ in 0..TRIES {
            let Some((end, mark)) = find_end(&folder)? else { continue };
            let mut present = BTreeMap::new();
            for number in folder.log_numbers()?.into_iter().filter(|number| *number <= end.file) {
                let file = match logs.remove(&number) {
                    // The number of a file whose writes were rolled back is used again.
                    Some(file) if file.links()? > 0 => Some(file),
                    _ => folder.open_with_parity(Name::Log(number))?,
                };
                if let Some(file) = file {
                    present.insert(number, file);
                }
            }
            logs = present;
            // It comes last: a newer snapshot needs fewer files, and an older one may need more.
            let mut files = BTreeMap::new();
            for name in [Name::Snapshot].into_iter().chain(PIN) {
                if let Some(file) = folder.open_with_parity(name)? {
                    files.insert(folder.path(name), file);
                }
            }
            if find_end(&folder)?.is_none_or(|(now, _)| now != end) {
                continue;
            }

            files.insert(folder.path(Name::Mark), Arc::new(FileCopy(mark.encode())));
            for (number, mut file) in logs {
                if number == end.file {
                    file = Arc::new(Prefix { file, bytes: end.offset.into() });
                }
                files.insert(folder.path(Name::Log(number)), file);
            }
            files.extend(blocks);
            return Ok(Self { fs, dir: dir.into(), files, snapshot: folder.path(Name::Snapshot) });
        }
        Err(Error::Io("the store is in use, and its files do not stand still; try again".into()))
    }

    /// Has all its files read past the page cache.
    pub(crate) fn on_device(mut self) -> Self {
        for file in self.files.values_mut() {
            *file = OnDevice::of(file);
        }
        self
    }
}

/// The files that have blocks or headers. The last of the block log is copied, since any writer goes on in it.
fn capture_blocks(folder: &Folder) -> Result<BTreeMap<PathBuf, Arc<dyn File>>> {
    let folder = &folder.clone().read_only(true);
    let mut files = BTreeMap::new();
    let mut last = None;
    // It comes first, since the writer changes it after the block log.
    if let Some(file) = folder.open(Name::Vows)? {
        files.insert(folder.path(Name::Vows), file);
    }
    for name in folder.names()? {
        let is_wanted = matches!(
            name,
            Name::BlockLog(_)
                | Name::Headers(_)
                | Name::SpilledHeaders(_)
                | Name::Submitted
                | Name::Applied(_)
        );
        if is_wanted && let Some(file) = folder.open(name)? {
            files.insert(folder.path(name), file);
            if let Name::BlockLog(number) = name {
                last = last.max(Some(number));
            }
        }
    }
    if let Some(file) = last.and_then(|last| files.get_mut(&folder.path(Name::BlockLog(last)))) {
        let mut bytes = vec![0; file.size()? as usize];
        folder.read_until_sure(|| folder.read_or_zeros(file, &mut bytes, 0))?;
        *file = Arc::new(FileCopy(bytes));
    }
    Ok(files)
}

impl Folder {
    /// The folder as it is now, while its writer goes on.
    pub(crate) fn freeze(&self) -> Result<Frozen> {
        Frozen::capture(self.fs.clone(), &self.dir)
    }

    /// The same folder, for reading, as it would be after a return to the base at `mark`.
    pub(crate) fn at_base(&self, mark: &BaseMark) -> Result<Self> {
        self.at_base_without(mark, None)
    }

    /// The same, without the file of the log that has the number `left_out`.
    pub(crate) fn at_base_without(&self, mark: &BaseMark, left_out: Option<u32>) -> Result<Self> {
        let end = mark.header.position;
        let mut files = BTreeMap::new();
        for name in self.names()? {
            let Some(file) = self.open(name)? else { continue };
            let file = match name {
                Name::Log(number) if number > end.file || Some(number) == left_out => continue,
                Name::Log(number) if number == end.file => {
                    Arc::new(Prefix { file, bytes: end.offset.into() })
                }
                Name::Reserve | Name::BaseMark => continue,
                _ => file,
            };
            files.insert(self.path(name), file);
        }
        files.insert(self.path(Name::Mark), Arc::new(FileCopy(new_mark(mark.header, &mark.note))));
        let snapshot = self.path(Name::Snapshot);
        if let Some(pinned) = files.remove(&self.path(Name::BaseSnapshot)) {
            files.remove(&snapshot);
            if pinned.size()? > 0 {
                files.insert(snapshot.clone(), pinned);
            }
        }
        let frozen = Frozen { fs: self.fs.clone(), dir: self.dir.clone(), files, snapshot };
        let view = Self::new(Arc::new(frozen), &self.dir).read_only(true);
        Ok(Self { underlying: Some(Arc::new(self.clone())), ..view })
    }
}

impl Log {
    /// Gives a read-only log a further file, which has `records` and is only in memory. Returns where they start.
    pub(crate) fn append_in_memory(&self, records: Records) -> LogPosition {
        assert!(self.folder().is_read_only());
        let last = self.files().into_keys().fold(self.end().file, u32::max);
        let start = LogPosition { file: last.saturating_add(1), offset: 0 };
        self.replace_file(start.file, Arc::new(FileCopy(records.seal(self.salt(), start))));
        start
    }
}

/// Where the log ends now, and what can be read of the mark. Nothing, if there is no log.
fn find_end(folder: &Folder) -> Result<Option<(LogPosition, MarkCopies)>> {
    let mark = folder.mark_copies()?;
    // The copies that are left of a damaged mark may all be from the sync before the last.
    if let Some(newest) = mark.newest().filter(|_| mark.are_all()) {
        return Ok(Some((newest.position, mark)));
    }
    let Some(number) = folder.log_numbers()?.pop() else { return Ok(None) };
    let Some(last) = folder.open(Name::Log(number))? else { return Ok(None) };
    let offset = u32::try_from(last.size()?).unwrap_or(u32::MAX);
    Ok(Some((LogPosition { file: number, offset }, mark)))
}

fn header_bytes(file: &dyn File) -> io::Result<[u8; HEADER_BYTES as usize]> {
    let mut bytes = [0; HEADER_BYTES as usize];
    read_either_way(file, &mut bytes, 0)?;
    Ok(bytes)
}

pub(super) fn read_only<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

/// Other folders are as they really are, so that the store can be cloned into one.
impl FileSystem for Frozen {
    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.fs.create_dir(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        if dir != self.dir {
            return self.fs.list(dir);
        }
        let names = self.files.keys().filter_map(|path| path.file_name());
        Ok(names.map(|name| name.to_string_lossy().into()).collect())
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.fs.sync_dir(dir)
    }

    fn lock(&self, dir: &Path, shared: bool) -> io::Result<Option<Lock>> {
        if dir == self.dir { Ok(Some(Box::new(()))) } else { self.fs.lock(dir, shared) }
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.fs.create(path)
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        // Only the size of the reserve is ever asked for, and holding it open would keep its room.
        let name = path.file_name().and_then(|name| Name::parse(name.to_str()?));
        if path.parent() != Some(&self.dir) || name == Some(Name::Reserve) {
            return self.fs.open(path);
        }
        self.files.get(path).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.fs.rename(from, to)
    }

    /// Refuses to link the snapshot, since the writer may have replaced it under the same name. A clone
    /// then copies the one that is open, as it does with a file of the log that has been removed, or
    /// whose name is now that of another store's file.
    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        if from == self.snapshot {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let ours = header_bytes(&*self.open(from)?)?;
        self.fs.link(from, to)?;
        let linked = self.fs.open(to).and_then(|file| header_bytes(&*file));
        if linked.is_ok_and(|linked| linked == ours) {
            return Ok(());
        }
        self.fs.remove(to)?;
        Err(io::ErrorKind::NotFound.into())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.fs.remove(path)
    }

    fn random(&self) -> u64 {
        self.fs.random()
    }

    fn pause(&self, time: Duration) {
        self.fs.pause(time);
    }
}

/// The first bytes of a file that is still growing.
struct Prefix {
    file: Arc<dyn File>,
    bytes: u64,
}

impl File for Prefix {
    fn parity(&self) -> Option<&Parity> {
        self.file.parity()
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.size()?.min(self.bytes))
    }

    fn links(&self) -> io::Result<u64> {
        self.file.links()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_at(buffer, offset)
    }

    fn read_uncached(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_uncached(buffer, offset)
    }

    fn rewrite(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.rewrite(bytes, offset)
    }

    fn is_cached(&self, offset: u64) -> bool {
        self.file.is_cached(offset)
    }

    fn prefetch(&self, bytes: Range<u64>) {
        self.file.prefetch(bytes);
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.file.drop_cache()
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        read_only()
    }

    fn allocate(&self, _: u64) -> io::Result<()> {
        read_only()
    }

    fn sync(&self) -> io::Result<()> {
        read_only()
    }
}

/// A file that is written over, as it was read.
struct FileCopy(Vec<u8>);

impl File for FileCopy {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.len() as u64)
    }

    fn links(&self) -> io::Result<u64> {
        Ok(1)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        io::Read::read_exact(&mut self.0.get(offset as usize..).unwrap_or_default(), buffer)
    }

    /// It is only in memory, so no read of it shows what the device has.
    fn drop_cache(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        read_only()
    }

    fn allocate(&self, _: u64) -> io::Result<()> {
        read_only()
    }

    fn sync(&self) -> io::Result<()> {
        read_only()
    }
}
