//! The names of parity files, and how they follow the name of the file that they protect.
//!
//! A mend tries every one of a file's parity files. So the old parity stays until the new is durable under another name.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::stripe::Heading;
use crate::Result;
use crate::files::{File, Folder, Name};

/// Has the entry of each stripe. While the file grows, it lacks the last.
pub(super) const WHOLE: &str = ".parity";

/// Have that last entry meanwhile. Syncs write over them in turn, so a power cut cannot tear both.
pub(super) const TAILS: [&str; 2] = [".parity.a", ".parity.b"];

/// Is about to replace all the others.
pub(super) const NEXT: &str = ".parity.next";

/// Is being made by the scrub, beside a writer that may need [`NEXT`] meanwhile. No mend reads it.
pub(super) const DRAFT: &str = ".parity.draft";

/// An entry moves only to a later one of these, so a reader that tries them in order meets it.
pub(super) const SUFFIXES: [&str; 4] = [TAILS[0], TAILS[1], NEXT, WHOLE];

/// The name of the file that a parity file with this `name` protects.
pub(crate) fn protected_name(name: &str) -> Option<Name> {
    let name = SUFFIXES.iter().chain(&[DRAFT]).find_map(|suffix| name.strip_suffix(suffix))?;
    Name::parse(name).filter(Name::has_parity)
}

pub(super) fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

/// Turns a missing file into `None`.
pub(super) fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl Folder {
    pub(super) fn parity_path(&self, name: Name, suffix: &str) -> PathBuf {
        with_suffix(&self.path(name), suffix)
    }

    /// Whether the file `name` has as much parity as one that was ended at `bytes`.
    pub(in crate::files) fn has_parity_for(&self, name: Name, bytes: u64) -> Result<bool> {
        let Some(parity) = if_found(self.fs.open(&self.parity_path(name, WHOLE)))? else {
            return Ok(false);
        };
        let usual = Heading::first(self.sector_bytes);
        let sizes =
            [usual, Heading { is_format_13: true, ..usual }].map(|it| it.parity_bytes(bytes));
        Ok(sizes.contains(&parity.size()?))
    }

    /// Whether the file `name` has a parity file, whatever is in that.
    pub(crate) fn has_any_parity(&self, name: Name) -> Result<bool> {
        Ok(self.fs.list(&self.dir)?.contains(&format!("{name}{WHOLE}")))
    }

    pub(super) fn remove_parity_files(&self, name: Name, suffixes: &[&str]) -> Result<()> {
        let present = self.fs.list(&self.dir)?;
        for suffix in suffixes.iter().filter(|it| present.contains(&format!("{name}{it}"))) {
            if_found(self.fs.remove(&self.parity_path(name, suffix)))?;
        }
        Ok(())
    }

    /// Removes all parity of the file `name`.
    pub(in crate::files) fn remove_parity(&self, name: Name) -> Result<()> {
        self.remove_parity_files(name, &[&SUFFIXES[..], &[DRAFT]].concat())
    }

    /// Renames a file and its parity. At every moment, the file that has the name `to` has its own parity.
    pub(in crate::files) fn rename_with_parity(&self, from: Name, to: Name) -> Result<()> {
        self.remove_parity_files(to, &[NEXT])?;
        let (parity, next) = (self.parity_path(from, WHOLE), self.parity_path(to, NEXT));
        if self.fs.link(&parity, &next).is_err() {
            if_found(self.fs.rename(&parity, &next))?;
        }
        self.sync()?;
        self.fs.rename(&self.path(from), &self.path(to))?;
        self.sync()?;
        if !self.adopt_parity(to, NEXT)? {
            self.remove_parity(to)?;
        }
        self.remove_parity(from)
    }

    /// Leaves the file `name` with just the parity that has this `suffix`. Returns false if there is none.
    pub(super) fn adopt_parity(&self, name: Name, suffix: &str) -> Result<bool> {
        let (next, whole) = (self.parity_path(name, suffix), self.parity_path(name, WHOLE));
        if if_found(self.fs.rename(&next, &whole))?.is_none() {
            return Ok(false);
        }
        self.sync()?;
        // A rename does nothing if both names are those of one file.
        self.remove_parity_files(name, &[TAILS[0], TAILS[1], NEXT]).map(|()| true)
    }

    /// Lets the file `name` share the parity of `original`, of which it is a link. Without links it gets none.
    pub(in crate::files) fn link_parity(&self, original: &dyn File, name: Name) {
        if let Some(parity) = original.parity() {
            let whole = with_suffix(&parity.path, WHOLE);
            parity.fs.link(&whole, &self.parity_path(name, WHOLE)).ok();
        }
    }

    /// Makes the bytes of all parity files durable.
    pub(in crate::files) fn sync_parity_files(&self) -> Result<()> {
        for name in self.fs.list(&self.dir)?.iter().filter(|name| protected_name(name).is_some()) {
            if let Some(file) = if_found(self.fs.open(&self.dir.join(name)))?
                && let Err(error) = file.sync()
            {
                file.drop_cache()?;
                return Err(error.into());
            }
        }
        Ok(())
    }

    /// Removes the parity that a crash has left of files that are gone.
    pub(in crate::files) fn remove_stray_parity(&self) -> Result<()> {
        let names = std::collections::BTreeSet::from_iter(self.fs.list(&self.dir)?);
        for name in &names {
            if protected_name(name).is_some_and(|it| !names.contains(&it.to_string())) {
                if_found(self.fs.remove(&self.dir.join(name)))?;
            }
        }
        Ok(())
    }
}
