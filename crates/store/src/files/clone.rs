//! Cloning a store by hard links, while it is in use.

use std::path::Path;
use std::sync::Arc;

use super::folder::{Folder, Name};
use super::log::Log;
use super::mark::MarkFile;
use super::system::File;
use crate::Result;

/// How much is copied at a time.
const COPY_BYTES: u64 = 1 << 20;

impl Log {
    /// Makes a durable store in the new folder `dir`, with every write that has returned.
    ///
    /// The last file may still grow, so it is copied. So is any file that cannot be linked.
    /// Nothing is checked: the clone is damaged where the store is.
    pub(crate) fn clone_to(&self, dir: &Path) -> Result<()> {
        let _names = self.lock_names();
        self.sync()?;
        let (mark, note) = self.durable_mark();
        let end = mark.position;
        let clone = self.folder().beside(dir);
        clone.make()?;
        // The mark goes first, so that a clone that was cut short says that it is damaged.
        MarkFile::create(&clone, Name::Mark, mark, &note)?;
        clone.sync()?;

        let mut snapshots = Vec::new();
        for name in [Name::Snapshot, Name::BaseSnapshot] {
            if let Some(file) = self.folder().open(name)? {
                snapshots.push((name, file));
            }
        }
        let files = self.files();
        let older =
            files.range(..end.file).map(|(number, file)| (Name::Log(*number), file.clone()));
        for (name, file) in older.chain(snapshots) {
            if !self.folder().link(name, &clone, name) {
                self.folder().copy(&file, file.size()?, &*clone.create(name)?)?;
            }
        }
        if let Some(last) = files.get(&end.file) {
            self.folder().copy(last, end.offset.into(), &*clone.create(Name::Log(end.file))?)?;
        }
        // A link is as durable as its source, which may be a copy that nobody has synced.
        clone.sync_files()?;
        clone.sync()
    }
}

impl Folder {
    /// Durably copies the first `len` bytes of one of its files. A bad sector becomes zeros: it may well
    /// hold only garbage, and otherwise zeros are as much damage.
    pub(super) fn copy(&self, file: &Arc<dyn File>, len: u64, to: &dyn File) -> Result<()> {
        let mut buffer = Vec::new();
        for offset in (0..len).step_by(COPY_BYTES as usize) {
            buffer.resize(COPY_BYTES.min(len - offset) as usize, 0);
            self.read_until_sure(|| self.read_or_zeros(file, &mut buffer, offset))?;
            to.write_at(&buffer, offset)?;
        }
        Ok(to.sync()?)
    }
}
