//! A clone whose files are all open, its parity too. It can be checked and read out after its folder has been removed,
//! and a bad sector is still mended.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::frozen::read_only;
use super::parity::protected_name;
use super::retry::{FailedRead, read_either_way};
use super::{File, FileSystem, Folder, Lock, Name, SECTOR_BYTES};
use crate::{Error, Result};

/// The files of a store that nobody writes to, as a file system that is read-only.
pub struct Detached {
    fs: Arc<dyn FileSystem>,
    dir: PathBuf,
    files: Mutex<BTreeMap<String, Arc<dyn File>>>,
}

impl Detached {
    /// Opens every file in `dir`.
    pub fn open(fs: Arc<dyn FileSystem>, dir: &Path) -> Result<Arc<Self>> {
        let mut files = BTreeMap::new();
        for name in fs.list(dir)? {
            let file = fs.open(&dir.join(&name))?;
            files.insert(name, file);
        }
        Ok(Arc::new(Self { fs, dir: dir.into(), files: Mutex::new(files) }))
    }

    /// Its files by name. Read and drop them in this order, in which each comes before its parity.
    pub fn into_files(self: Arc<Self>) -> Result<Vec<DetachedFile>> {
        let folder = Folder::new(self.clone(), &self.dir).read_only(true);
        let mut all = Vec::new();
        let files = self.files.lock().clone();
        for (name, plain) in files {
            let protected = Name::parse(&name).map(|it| folder.open(it)).transpose()?.flatten();
            let file = protected.unwrap_or(plain);
            let (bytes, folder, all_files) = (file.size()?, folder.clone(), self.clone());
            all.push(DetachedFile { name, bytes, file, offset: 0, folder, all_files });
        }
        Ok(all)
    }
}

/// Gives the bytes of one file. It is closed when this is dropped, which frees its room if it has no name left.
pub struct DetachedFile {
    /// Its name in the store's folder.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    file: Arc<dyn File>,
    offset: u64,
    folder: Folder,
    all_files: Arc<Detached>,
}

impl DetachedFile {
    /// A sector of parity that cannot be read is given as zeros. Its entry then fails its checksum, which is no damage.
    fn read_parity(&self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.file.read_at(buffer, self.offset).is_ok() {
            return Ok(buffer.len());
        }
        let len = buffer.len().min(SECTOR_BYTES - self.offset as usize % SECTOR_BYTES);
        if let Err(error) = read_either_way(&*self.file, &mut buffer[..len], self.offset) {
            if FailedRead::of(&error, &self.file, self.offset, len).is_none() {
                return Err(error);
            }
            buffer[..len].fill(0);
        }
        Ok(len)
    }
}

impl Read for DetachedFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut len = (self.bytes - self.offset).min(buffer.len() as u64) as usize;
        if len == 0 {
            return Ok(0);
        }
        if protected_name(&self.name).is_some() {
            len = self.read_parity(&mut buffer[..len])?;
        } else {
            let read = self.folder.read(&self.file, &mut buffer[..len], self.offset);
            read.map_err(io::Error::other::<Error>)?;
        }
        self.offset += len as u64;
        Ok(len)
    }
}

impl Drop for DetachedFile {
    fn drop(&mut self) {
        self.all_files.files.lock().remove(&self.name);
    }
}

impl FileSystem for Detached {
    fn list(&self, _: &Path) -> io::Result<Vec<String>> {
        Ok(self.files.lock().keys().cloned().collect())
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let name = path.strip_prefix(&self.dir).ok().and_then(Path::to_str);
        name.and_then(|it| self.files.lock().get(it).cloned()).ok_or(ErrorKind::NotFound.into())
    }

    fn lock(&self, _: &Path, _: bool) -> io::Result<Option<Lock>> {
        Ok(Some(Box::new(())))
    }

    fn create_dir(&self, _: &Path) -> io::Result<()> {
        read_only()
    }

    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        read_only()
    }

    fn create(&self, _: &Path) -> io::Result<Arc<dyn File>> {
        read_only()
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        read_only()
    }

    fn link(&self, _: &Path, _: &Path) -> io::Result<()> {
        read_only()
    }

    fn remove(&self, _: &Path) -> io::Result<()> {
        read_only()
    }

    fn random(&self) -> u64 {
        self.fs.random()
    }

    fn pause(&self, time: std::time::Duration) {
        self.fs.pause(time);
    }
}
