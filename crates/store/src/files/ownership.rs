//! Which files are a store's own.
//!
//! An opening takes every file with one of its names for its own, and a repair may remove it. So a
//! folder that a person has named must be looked at first.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use super::folder::{Folder, Name};
use super::header::MAGIC;
use super::os::OsFileSystem;
use super::parity::protected_name;
use crate::Result;

/// Whether a store gives one of its files this name.
pub fn is_store_file(name: &str) -> bool {
    parse(name).is_some()
}

/// A parity file counts as the file that it protects.
fn parse(name: &str) -> Option<Name> {
    Name::parse(name).or_else(|| protected_name(name))
}

/// Whether the folder `dir` is a store's, however damaged, or has nothing in it that a store could
/// harm. Fails for a store of the first format.
pub fn is_store_folder(dir: &Path) -> Result<bool> {
    Folder::new(Arc::new(OsFileSystem), dir).log_numbers()?;
    let mut has_mark = false;
    let mut has_data = false;
    let mut has_others = false;
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        // One that has gone meanwhile can come to no harm.
        let Ok(file) = entry.metadata() else { continue };
        match entry.file_name().to_str().and_then(parse).filter(|_| file.is_file()) {
            Some(_) if has_magic(&entry.path()) => return Ok(true),
            Some(Name::Mark | Name::MarkDraft) => has_mark = true,
            _ if file.is_file() && file.len() == 0 => {}
            Some(_) => has_data = true,
            // The folder may be the top of a disk of its own.
            None => has_others |= entry.file_name() != "lost+found",
        }
    }
    // No file has a header. A crash while the store is made can do that, and so can damage.
    Ok(if has_data { has_mark } else { !has_others })
}

/// Whether the names in the folder `dir` are those of a store that may never have had anything. One whose log has been
/// lost opens as an empty one, and only its other files show that it was not.
pub fn is_unused_store(dir: &Path) -> bool {
    let Ok(names) = Folder::new(Arc::new(OsFileSystem), dir).names() else { return false };
    let has_log = names.iter().any(|name| matches!(name, Name::Log(_)));
    names.iter().all(|name| match name {
        Name::Vows => false,
        Name::Mark | Name::MarkDraft | Name::Probe => true,
        _ => has_log,
    })
}

fn has_magic(path: &Path) -> bool {
    let mut start = [0; 8];
    let read = File::open(path).and_then(|mut file| file.read_exact(&mut start));
    read.is_ok() && start == MAGIC.to_le_bytes()
}
