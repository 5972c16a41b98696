//! Telling a share on which a lock keeps out no other machine. No store is written there.
//!
//! The kernel's own network file systems say so in their mount options. A FUSE file system has no such option, so a
//! lock is tried: the kernel lists it for the open file only if it has not handed the lock to the file system.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use procfs::process::MountInfo;

use super::folder::Name;
use super::{FileSystem, OsFileSystem};

/// The root of a container without privileges, which no other machine can mount.
const OVERLAY: &str = "fuse.fuse-overlayfs";

/// A folder on a mount that keeps its locks to this machine.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LocalLocks {
    /// This option of the mount has that effect.
    #[error(
        "it is on a share that is mounted with `{0}`, so a node on another machine could damage the \
         store; mount the share without that option, or use a local disk"
    )]
    Option(&'static str),
    /// The FUSE file system of this type is not told of locks.
    #[error(
        "it is on a file system (`{0}`) that passes on no locks, so a node on another machine could \
         damage the store; use a local disk, or a share with locks"
    )]
    Fuse(String),
}

/// Fails if the folder at `path`, which need not exist yet, is on such a mount. It leaves that folder as it is.
pub fn ensure_locks_are_shared(path: &Path) -> Result<(), LocalLocks> {
    let Ok(path) = std::path::absolute(path) else { return Ok(()) };
    let existing = path.ancestors().find_map(|dir| Some((dir, dir.metadata().ok()?)));
    let Some((dir, metadata)) = existing else { return Ok(()) };
    let table = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let Some(mount) = find_mount(&table, metadata.dev()) else { return Ok(()) };
    if let Some(option) = local_locks_option(&mount) {
        return Err(LocalLocks::Option(option));
    }
    let is_fuse = mount.fs_type.split('.').next() == Some("fuse") && mount.fs_type != OVERLAY;
    if is_fuse && does_kernel_keep_locks(dir) {
        return Err(LocalLocks::Fuse(mount.fs_type));
    }
    Ok(())
}

/// procfs would refuse the whole `table` for one mount that has no source, or whose name is not UTF-8.
fn find_mount(table: &[u8], device: u64) -> Option<MountInfo> {
    let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let parse = |line: &str| MountInfo::from_line(&line.replace("  ", " none ")).ok();
    String::from_utf8_lossy(table).lines().filter_map(parse).find(|it| it.majmin == device)
}

fn local_locks_option(mount: &MountInfo) -> Option<&'static str> {
    let has = |option: &&str| {
        let (name, value) = option.split_once('=').unzip();
        mount.super_options.get(name.unwrap_or(option)).is_some_and(|it| it.as_deref() == value)
    };
    let options: &[&str] = match &*mount.fs_type {
        "nfs" | "nfs4" => &["nolock", "local_lock=all", "local_lock=flock"],
        "cifs" | "smb3" => &["nobrl"],
        "gfs2" | "ocfs2" => &["localflocks"],
        "lustre" => &["localflock"],
        _ => &[],
    };
    options.iter().copied().find(has)
}

/// It tries a store's mark, which nobody else locks, or else a file that it makes in `dir` for a moment.
fn does_kernel_keep_locks(dir: &Path) -> bool {
    let is_listed = |file: File| {
        let info = format!("/proc/self/fdinfo/{}", file.as_raw_fd());
        file.try_lock_shared().is_ok()
            && fs::read_to_string(info).is_ok_and(|info| info.contains("\nlock:"))
    };
    if let Ok(mark) = File::open(dir.join(Name::Mark.to_string())) {
        return is_listed(mark);
    }
    let probe = dir.join(format!("{:016x}.larkspur-lock", OsFileSystem.random()));
    let Ok(file) = File::create_new(&probe) else { return false };
    let is_kept = is_listed(file);
    fs::remove_file(probe).ok();
    is_kept
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_that_keeps_locks_to_this_machine_is_told_by_its_options() {
        let table = b"1 0 0:1 / /a rw - nfs4 host:/a rw,vers=4.2,local_lock=none,addr=10.0.0.1\n\
            2 0 0:2 / /b rw - nfs host:/b rw,vers=3,nolock,proto=tcp,local_lock=all\n\
            3 0 0:3 / /c rw - nfs4 host:/c rw,vers=4.1,local_lock=flock\n\
            4 0 0:4 / /d rw - cifs //host/d rw,vers=3.1.1,nobrl\n\
            5 0 0:5 / /e rw - cifs //host/e rw,vers=3.1.1\n\
            6 0 0:6 / /f rw - ext4 /dev/f rw,nolock\n";
        let options =
            (1..=7).map(|it| local_locks_option(&find_mount(table, rustix::fs::makedev(0, it))?));
        let refused =
            [None, Some("nolock"), Some("local_lock=flock"), Some("nobrl"), None, None, None];
        assert_eq!(Vec::from_iter(options), refused);
    }
}
