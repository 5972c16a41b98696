//! Cloning a store by hard links, while it is in use.

use std::path::Path;

use super::folder::Name;
use super::log::Log;
use super::mark::MarkFile;
use super::protect::RecordFile;
use crate::Result;

impl Log {
    /// Makes a durable store in the new folder `dir`, with every write that has returned.
    ///
    /// The last file may still grow, so it is copied. So is any file that cannot be linked.
    /// Each file comes with its parity, or gets new parity. Otherwise the clone is damaged where the store is.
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
            let source = RecordFile { name, file: &file, salt: self.salt(), len: file.size()? };
            if !self.folder().link(name, &clone, name) {
                self.folder().copy(source, &clone, name)?;
                continue;
            }
            clone.link_parity(&*file, name);
            if let Some(file) = &clone.open(name)?
                && clone.protected_bytes(file)?.is_none()
            {
                clone.protect(RecordFile { file, ..source })?;
            }
        }
        if let Some(file) = files.get(&end.file) {
            let name = Name::Log(end.file);
            let source = RecordFile { name, file, salt: self.salt(), len: end.offset.into() };
            self.folder().copy(source, &clone, name)?;
        }
        // A link is as durable as its source, which may be a copy that nobody has synced.
        clone.sync_files()?;
        clone.sync()
    }
}
