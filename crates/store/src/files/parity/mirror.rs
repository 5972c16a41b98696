//! The parity of a small file that is written in place: a second copy, its *mirror*.
//!
//! The file's own reader has to tell which of the two is sound.

use std::sync::Arc;

use super::names::{WHOLE, if_found, with_suffix};
use crate::Result;
use crate::files::{File, Folder, Name};

/// Opens the mirror of `file`, if it has one.
pub(in crate::files) fn open_mirror(file: &dyn File) -> Result<Option<Arc<dyn File>>> {
    let Some(parity) = file.parity() else { return Ok(None) };
    Ok(if_found(parity.fs.open(&with_suffix(&parity.path, WHOLE)))?)
}

impl Folder {
    /// Durably gives the new file `name` a mirror with `bytes`.
    pub(in crate::files) fn create_mirror(
        &self,
        name: Name,
        bytes: &[u8],
    ) -> Result<Arc<dyn File>> {
        let mirror = self.fs.create(&self.parity_path(name, WHOLE))?;
        mirror.write_at(bytes, 0)?;
        mirror.sync()?;
        Ok(mirror)
    }

    pub(in crate::files) fn open_mirror_to_overwrite(
        &self,
        name: Name,
    ) -> Result<Option<Arc<dyn File>>> {
        Ok(if_found(self.fs.open_to_overwrite(&self.parity_path(name, WHOLE)))?)
    }

    /// Renames a file and its mirror. A crash can leave the old mirror beside the new file, or the reverse.
    pub(in crate::files) fn rename_with_mirror(&self, from: Name, to: Name) -> Result<()> {
        let mirrors = (self.parity_path(from, WHOLE), self.parity_path(to, WHOLE));
        self.fs.rename(&self.path(from), &self.path(to))?;
        match if_found(self.fs.rename(&mirrors.0, &mirrors.1))? {
            Some(()) => Ok(()),
            None => self.remove_parity(to),
        }
    }
}
