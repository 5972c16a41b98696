//! A small file that has its contents twice, each copy with a checksum and with room to grow.
//!
//! Each half of the file is one copy: the keccak256 of the contents, their length, the contents, and
//! zeros. Damage to one copy loses nothing. The copies are written over one after the other, so a
//! power cut leaves the old contents or the new, and a full disk takes them as long as they fit.

use std::io::{self, ErrorKind};
use std::path::Path;

use alloy_primitives::keccak256;
use larkspur_store::{File, FileSystem, read_either_way};

use crate::durable::{draft_of, replace_durably};

/// A copy begins with a checksum and a length.
const PREFIX_BYTES: usize = 32 + 8;

/// The copies share no sector.
const SECTOR_BYTES: usize = 4096;

/// The contents of the file at `path`, from the first copy that is sound.
pub(crate) fn read(fs: &dyn FileSystem, path: &Path) -> io::Result<Vec<u8>> {
    let file = fs.open(path)?;
    let size = file.size()?;
    read_copy(&*file, 0, size).or_else(|first| {
        // An error of the device may pass, so that is the one to report.
        let reported = |second| if first.raw_os_error().is_some() { first } else { second };
        read_copy(&*file, size / 2, size).map_err(reported)
    })
}

/// Gives the file at `path` these `contents` durably. If the disk allows, it leaves room for them to
/// grow by `spare_bytes`.
pub(crate) fn write(
    fs: &dyn FileSystem,
    path: &Path,
    contents: &[u8],
    spare_bytes: usize,
) -> io::Result<()> {
    let length = (contents.len() as u64).to_be_bytes();
    let copy = [&keccak256(contents)[..], &length, contents].concat();
    if overwrite(fs, path, &copy, spare_bytes).is_ok() {
        return Ok(());
    }
    let mut half = copy.clone();
    half.resize((copy.len() + 2 * spare_bytes).next_multiple_of(SECTOR_BYTES), 0);
    replace_durably(fs, path, &half.repeat(2)).or_else(|error| {
        fs.remove(&draft_of(path)).ok();
        overwrite(fs, path, &copy, 0).map_err(|_| error)
    })
}

/// Writes over both copies, unless that would leave less than `spare_bytes` after each.
fn overwrite(fs: &dyn FileSystem, path: &Path, copy: &[u8], spare_bytes: usize) -> io::Result<()> {
    let file = fs.open_to_overwrite(path)?;
    let size = file.size()?;
    if size % (2 * SECTOR_BYTES as u64) != 0 || size / 2 < (copy.len() + spare_bytes) as u64 {
        return Err(ErrorKind::FileTooLarge.into());
    }
    // One copy must be sound and durable while the other is written. The last run may have been
    // killed before it had synced the file, or its name.
    file.sync()?;
    fs.sync_dir(&path.with_file_name("."))?;
    let first = read_copy(&*file, 0, size);
    // An error of the device may pass, and may hide the only sound copy.
    if first.as_ref().is_err_and(|error| error.raw_os_error().is_some()) {
        read_copy(&*file, size / 2, size)?;
    }
    // The copy that is read goes last, since the other may be older.
    for offset in if first.is_ok() { [size / 2, 0] } else { [0, size / 2] } {
        file.write_at(copy, offset)?;
        file.sync()?;
    }
    Ok(())
}

fn read_copy(file: &dyn File, offset: u64, size: u64) -> io::Result<Vec<u8>> {
    let mut prefix = [0; PREFIX_BYTES];
    read_either_way(file, &mut prefix, offset)?;
    let (sum, length) = prefix.split_at(32);
    let length = u64::from_be_bytes(length.try_into().expect("eight bytes are left"));
    if length > size {
        return Err(ErrorKind::InvalidData.into());
    }
    let mut contents = vec![0; length as usize];
    read_either_way(file, &mut contents, offset + PREFIX_BYTES as u64)?;
    if keccak256(&contents) != *sum {
        return Err(ErrorKind::InvalidData.into());
    }
    Ok(contents)
}
