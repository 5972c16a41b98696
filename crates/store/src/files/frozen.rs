//! Reading a store that another process is writing, or may begin to, without its help.
//!
//! No record is ever overwritten, and a file is removed only once the mark no longer leads to it. So the files that
//! are there while the mark stands still are the store as a power cut would leave it. Once they are open, the writer
//! can do nothing to them. Nothing is written to its folder, so a reader that is killed leaves nothing behind.
//!
//! If the mark is damaged, the end of the last file takes its place. That too moves before any file is removed.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use super::device::OnDevice;
use super::folder::{Folder, Name, Side};
use super::header::{HEADER_BYTES, Header};
use super::retry::read_either_way;
use super::system::{File, FileSystem, Lock};
use crate::{Error, Result};

/// A try takes well under a millisecond once the files are open, and fails only if the writer
/// syncs meanwhile.
const TRIES: usize = 10_000;

const MARKS: [Name; 3] = [Name::Mark(Side::A), Name::Mark(Side::B), Name::ReleasedMark];

type Files = BTreeMap<PathBuf, Arc<dyn File>>;

/// A file system on which one store's folder stays as it was at one moment.
pub(crate) struct Frozen {
    fs: Arc<dyn FileSystem>,
    dir: PathBuf,
    files: Files,
}

impl Frozen {
    /// Takes the store in `dir`, whether or not another process is writing it.
    pub(crate) fn capture(fs: Arc<dyn FileSystem>, dir: &Path) -> Result<Self> {
        let folder = Folder::new(fs.clone(), dir).read_only(true);
        // They come first, so that their floor is never a later block than the log has.
        let blocks = capture_blocks(&folder)?;
        let mut files = Files::new();
        for _ in 0..TRIES {
            let before = folder.read_until_sure(|| Moment::of(&folder))?;
            files = capture_state(&folder, files)?;
            if folder.read_until_sure(|| Moment::of(&folder))? != before {
                continue;
            }
            for (name, copies) in before.marks {
                let bytes = copies.iter().flat_map(Header::encode).collect();
                files.insert(folder.path(name), Arc::new(FileCopy(bytes)));
            }
            files.extend(blocks);
            return Ok(Self { fs, dir: dir.into(), files });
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

/// What changes before the writer removes any file.
#[derive(PartialEq)]
struct Moment {
    /// The intact copies in each file of the mark that is there.
    marks: Vec<(Name, Vec<Header>)>,
    /// If the mark is damaged, the last file of each log with its size.
    last_files: Vec<(Name, u64)>,
}

impl Moment {
    fn of(folder: &Folder) -> Result<Self> {
        let mut moment = Self { marks: Vec::new(), last_files: Vec::new() };
        for name in MARKS {
            if let Some(file) = folder.open(name)? {
                moment.marks.push((name, folder.copies_in(&file)?));
            }
        }
        if moment.marks.iter().all(|(_, copies)| copies.len() <= 2) {
            let index = folder
                .index_numbers()?
                .pop()
                .map(|it| Side::BOTH.map(|side| Name::Index(it, side)));
            for name in
                index.into_iter().flatten().chain(folder.log_numbers()?.pop().map(Name::Log))
            {
                moment.last_files.push((name, folder.open(name)?.map_or(Ok(0), |it| it.size())?));
            }
        }
        Ok(moment)
    }
}

/// The files that have the state. Those of an `earlier` try need not be opened again.
fn capture_state(folder: &Folder, mut earlier: Files) -> Result<Files> {
    let mut files = Files::new();
    let mut names = folder.names()?;
    names.retain(|name| {
        matches!(
            name,
            Name::Log(_) | Name::Index(..) | Name::Snapshot | Name::BaseSnapshot | Name::BaseMark
        )
    });
    for name in names {
        let file = match earlier.remove(&folder.path(name)) {
            // The name of a file whose writes were rolled back is used again.
            Some(file) if matches!(name, Name::Log(_) | Name::Index(..)) && file.links()? > 0 => {
                Some(file)
            }
            _ => folder.open(name)?,
        };
        files.extend(file.map(|file| (folder.path(name), file)));
    }
    Ok(files)
}

/// The files that have blocks or headers. The last of the block log is copied, since any writer goes on in it.
fn capture_blocks(folder: &Folder) -> Result<Files> {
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

    /// Refuses to link a file whose name is now that of another. A clone then copies the one that is open, as it does
    /// with a file that has been removed.
    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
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
