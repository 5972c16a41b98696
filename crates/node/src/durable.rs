//! Replacing a file in one step, by way of a draft.

use std::io;
use std::path::{Path, PathBuf};

use larkspur_store::FileSystem;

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
