//! Cloning a store by hard links, while it is in use.

use std::path::Path;

use super::folder::{Folder, Name, Side};
use super::index_file::IndexFile;
use super::log::{Log, Origin};
use super::mark::Mark;
use super::protect::RecordFile;
use super::record::LogPosition;
use crate::Result;

impl Log {
    /// Makes a durable store in the new folder `dir`, with every write that has returned.
    ///
    /// The last file of each log may still grow, so it is copied. So is any file that cannot be linked.
    /// Each file of pages comes with its parity, or gets new parity. Otherwise the clone is damaged where the store is.
    pub(crate) fn clone_to(&self, dir: &Path) -> Result<()> {
        let _names = self.lock_names();
        self.sync()?;
        let ends = self.durable();
        let clone = self.folder().beside(dir);
        clone.make()?;
        // The mark goes first, so that a clone that was cut short says that it is damaged.
        if let Origin::Released(_) = self.origin() {
            clone.write_mark(Name::ReleasedMark, self.header(ends.pages))?;
        } else {
            Mark::create(&clone, self.header(ends.manifest))?;
        }
        self.clone_pages(&clone, ends.pages)?;
        self.clone_index(&clone, ends.manifest)?;
        // A link is as durable as its source, which may be a copy that nobody has synced.
        clone.sync_files()?;
        clone.sync()
    }

    fn clone_pages(&self, clone: &Folder, end: LogPosition) -> Result<()> {
        for (number, file) in self.files().range(..=end.file) {
            let name = Name::Log(*number);
            let len = if *number == end.file {
                file.size()?.min(end.offset.into())
            } else {
                file.size()?
            };
            let source = RecordFile { name, file, salt: self.salt(), len };
            if *number == end.file || !self.folder().link(name, clone, name) {
                self.folder().copy(source, clone, name)?;
                continue;
            }
            clone.link_parity(&**file, name);
            if let Some(file) = &clone.open(name)?
                && clone.protected_bytes(file)?.is_none()
            {
                clone.protect(RecordFile { file, ..source })?;
            }
        }
        Ok(())
    }

    fn clone_index(&self, clone: &Folder, last: LogPosition) -> Result<()> {
        let folder = self.folder();
        if let Origin::Released(Some(file)) = self.origin() {
            let source =
                RecordFile { name: Name::Snapshot, file, salt: self.salt(), len: file.size()? };
            return folder.copy(source, clone, Name::Snapshot);
        }
        for (&file, &offset) in self.index_files().range(..=last.file) {
            let end = if file == last.file { last } else { LogPosition { file, offset } };
            let mut names = Side::BOTH.map(|side| Name::Index(file, side)).to_vec();
            names.retain(|name| file == last.file || !folder.link(*name, clone, *name));
            if !names.is_empty() {
                let read = folder
                    .read_until_sure(|| IndexFile::read(folder, self.salt(), end, Side::A))?;
                names.into_iter().try_for_each(|name| read.write(clone, name))?;
            }
        }
        Ok(())
    }
}
