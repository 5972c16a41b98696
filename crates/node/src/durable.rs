//! Replacing a file in one step, by way of a draft.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use larkspur_store::FileSystem;

use crate::sync_name;

/// Ends the name of whatever is not finished yet. What a crash has left under such a name is removed
/// unseen, so it must be one that no operator would choose.
const DRAFT_SUFFIX: &str = ".larkspur-draft";

pub(crate) fn draft_of(path: &Path) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(DRAFT_SUFFIX);
    name.into()
}

/// Gives the file at `path` new contents. After a power cut it has either those or its old ones.
/// Nobody else may be doing the same.
pub(crate) fn replace_durably(fs: &dyn FileSystem, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = draft_of(path);
    // A crash may have left one.
    fs.remove(&draft).ok();
    let file = fs.create(&draft)?;
    file.write_at(bytes, 0)?;
    file.sync()?;
    fs.rename(&draft, path)?;
    fs.sync_dir(&path.with_file_name("."))
}

/// Durably replaces a file in a folder that is the operator's, so the draft gets a name that nothing has. The file
/// keeps its mode. Returns whether it has kept both its owner and its group.
pub fn replace_operators_file(path: &Path, text: &str) -> io::Result<bool> {
    // The umask applies to these, as it does to any new file.
    let permissions = Permissions::from_mode(0o666);
    let mut draft =
        tempfile::Builder::new().permissions(permissions).tempfile_in(path.with_file_name("."))?;
    let mut is_owner_kept = true;
    if let Ok(old) = fs::metadata(path) {
        // Only root may give a file away, but its owner may choose among its own groups.
        if fchown(&draft, Some(old.uid()), Some(old.gid())).is_err() {
            fchown(&draft, None, Some(old.gid())).ok();
            is_owner_kept = false;
        }
        draft.as_file().set_permissions(old.permissions())?;
    }
    draft.write_all(text.as_bytes())?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    sync_name(path)?;
    Ok(is_owner_kept)
}
