//! The lab's end of a volume: its image, its mount, its meter and its share of the page cache.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{Advice, fadvise, syncfs};
use serde::{Deserialize, Serialize};

use super::device::{WORDS, Word};
use super::{kernel, run};
use crate::scenario::{self, Rate};
use crate::shared::SharedWords;

/// An image is sparse, so room costs nothing. It has this much, and so many times the state for its backups and copies.
const SPARE_GIB: u64 = 64;
const STATES: u64 = 8;

/// Discarding gives this machine back the room of deleted files. The inode tables read as zeros already.
const MOUNT_OPTIONS: &str = "noatime,discard,noinit_itable,errors=remount-ro";

/// Fails unless this machine has all that a volume needs. It leaves the calling thread in a new namespace.
pub(super) fn try_out() -> io::Result<()> {
    super::enter_own_mounts()?;
    kernel::open("/dev/fuse")?;
    kernel::open("/dev/loop-control")?;
    run("mkfs.ext4", ["-V"], "")
}

/// The command that makes a file system in `image` with a copy of the folder `contents`, and with room for a state
/// of `flat_bytes`.
pub(crate) fn format(image: &Path, contents: &Path, flat_bytes: u64) -> Command {
    let mut command = Command::new("mkfs.ext4");
    command.args(["-q", "-F", "-b", "4096", "-m", "0", "-T", "largefile", "-J", "size=128"]);
    command.args(["-E", "lazy_itable_init=1,lazy_journal_init=1", "-d"]).arg(contents).arg(image);
    command.arg(format!("{}G", SPARE_GIB + ((STATES * flat_bytes) >> 30)));
    command
}

/// What a volume has done while it was metered. An I/O is up to 256 KiB.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) reads: u64,
    pub(crate) read_bytes: u64,
    pub(crate) writes: u64,
    pub(crate) written_bytes: u64,
    /// The requests that this machine ended more than 10 ms after their time.
    pub(crate) late_ios: u64,
}

/// One node's volume. It is unmounted when it is dropped, so its device must outlive it.
pub(crate) struct Volume {
    folder: PathBuf,
    words: SharedWords,
    is_mounted: bool,
}

impl Volume {
    /// A volume that will be mounted at `folder`, and is not metered yet.
    pub(crate) fn new(folder: &Path, limits: scenario::Volume) -> io::Result<Self> {
        let volume =
            Self { folder: folder.into(), words: SharedWords::new(WORDS)?, is_mounted: false };
        fs::create_dir_all(folder)?;
        File::create(volume.file())?;
        volume.set(Word::Iops, limits.iops.map_or(0, u64::from));
        volume.set(Word::BytesPerSecond, limits.rate.map_or(0, Rate::bytes_per_second));
        volume.set(Word::LatencyNanos, limits.latency.as_nanos() as u64);
        Ok(volume)
    }

    fn file(&self) -> PathBuf {
        self.folder.with_added_extension("device")
    }

    fn set(&self, word: Word, value: u64) {
        self.words[word as usize].store(value, Relaxed);
    }

    fn get(&self, word: Word) -> u64 {
        self.words[word as usize].load(Relaxed)
    }

    /// The command of its device, which must start before any volume is mounted. A device that held a volume's mount
    /// could be the last to let go of it, and would then wait for itself for ever.
    pub(crate) fn device(&self, lab: &Path, image: &Path) -> Command {
        let mut command = Command::new(lab);
        command.arg("device").arg(image).arg(self.file()).arg(self.words.path());
        command
    }

    pub(crate) fn is_served(&self) -> bool {
        self.get(Word::IsReady) != 0
    }

    /// Mounts it, once the process `device_id` serves it.
    pub(crate) fn mount(&mut self, device_id: u32) -> io::Result<()> {
        let file = kernel::open(&format!("/proc/{device_id}/root{}", self.file().display()))?;
        let (device, _open) = kernel::attach_loop(&file)?;
        let flags = ["-n", "-t", "ext4", "-o", MOUNT_OPTIONS].map(OsStr::new);
        run("mount", flags.into_iter().chain([device.as_ref(), self.folder.as_ref()]), "")?;
        self.is_mounted = true;
        Ok(())
    }

    /// Turns its limits and counts on or off. What the lab itself does to a node's files is free.
    pub(crate) fn set_metered(&self, is_metered: bool) {
        self.set(Word::IsMetered, is_metered.into());
    }

    /// Writes out whatever the page cache has of its files, and drops that, as a machine that starts has none.
    pub(crate) fn make_cold(&self) -> io::Result<()> {
        syncfs(File::open(&self.folder)?)?;
        for (path, _) in crate::disk::walk(&self.folder)?.iter().filter(|(_, it)| it.is_file()) {
            fadvise(File::open(path)?, 0, None, Advice::DontNeed)?;
        }
        Ok(())
    }

    pub(crate) fn usage(&self) -> Usage {
        Usage {
            reads: self.get(Word::Reads),
            read_bytes: self.get(Word::ReadBytes),
            writes: self.get(Word::Writes),
            written_bytes: self.get(Word::WrittenBytes),
            late_ios: self.get(Word::LateIos),
        }
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        self.set_metered(false);
        if self.is_mounted {
            run("umount", [OsStr::new("-n"), "--lazy".as_ref(), self.folder.as_ref()], "").ok();
        }
    }
}

/// Copies a file, and leaves in the page cache just what was there.
pub(crate) fn copy_uncached(from: &Path, to: &Path) -> io::Result<()> {
    const ALIGNMENT: usize = 4096;
    let mut source = File::options().read(true).custom_flags(libc::O_DIRECT).open(from)?;
    let mut copy = File::create(to)?;
    copy.set_permissions(source.metadata()?.permissions())?;
    let mut buffer = vec![0; 257 * ALIGNMENT];
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    let buffer = &mut buffer[start..][..256 * ALIGNMENT];
    loop {
        let len = source.read(buffer)?;
        copy.write_all(&buffer[..len])?;
        if len < buffer.len() {
            copy.sync_data()?;
            return Ok(fadvise(copy, 0, None, Advice::DontNeed)?);
        }
    }
}
