//! A node's memory: a control group, which is charged for the node's page cache too.
//!
//! The group outlives the node's process, so a node that is killed finds its cache again.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::about;

const MOUNTS: &str = "/sys/fs/cgroup";

/// What the kernel counted for a group.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) limit_bytes: u64,
    /// The most that it held, with the page cache.
    pub(crate) peak_bytes: u64,
    /// The processes that were killed for lack of memory.
    pub(crate) kills: u64,
}

/// One node's group.
pub(crate) struct Memory {
    folder: PathBuf,
    is_version_1: bool,
}

/// Fails unless groups can be made.
pub(super) fn try_out() -> io::Result<()> {
    let parent = Memory::parent()?.folder;
    let allowed = rustix::fs::access(&parent, rustix::fs::Access::WRITE_OK);
    allowed.map_err(|error| about(&parent.to_string_lossy())(error.into()))
}

impl Memory {
    /// The lab's own group. In version 2 a group with processes can have no limited children, so there it is the
    /// nearest above that can.
    fn parent() -> io::Result<Self> {
        let groups = fs::read_to_string("/proc/self/cgroup")?;
        let own = |controller: &str| {
            groups.lines().find_map(|line| {
                let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
                controllers.split(',').any(|it| it == controller).then_some(path)
            })
        };
        if let Some(path) = own("memory") {
            let folder = Path::new(MOUNTS).join("memory").join(path);
            return Ok(Self { folder, is_version_1: true });
        }
        let limits_children = |group: &&Path| {
            let controllers = fs::read_to_string(group.join("cgroup.subtree_control"));
            controllers.is_ok_and(|text| text.split_whitespace().any(|it| it == "memory"))
        };
        let own = Path::new(MOUNTS).join(own("").unwrap_or_default());
        let folder = own.ancestors().find(limits_children).map(PathBuf::from);
        let folder = folder.ok_or_else(|| io::Error::other("no control group limits memory"))?;
        Ok(Self { folder, is_version_1: false })
    }

    /// A group with a name of its own, which does not exist until it is [made](Self::make).
    pub(crate) fn name() -> io::Result<Self> {
        let parent = Self::parent()?;
        let name = format!("larkspur-lab-{}-{:08x}", std::process::id(), rand::random::<u32>());
        Ok(Self { folder: parent.folder.join(name), ..parent })
    }

    pub(crate) fn folder(&self) -> &Path {
        &self.folder
    }

    fn file(&self, in_version_1: &str, in_version_2: &str) -> PathBuf {
        self.folder.join(if self.is_version_1 { in_version_1 } else { in_version_2 })
    }

    pub(crate) fn make(&self, limit_bytes: u64) -> io::Result<()> {
        fs::create_dir(&self.folder)?;
        fs::write(self.file("memory.limit_in_bytes", "memory.max"), limit_bytes.to_string())?;
        // A kernel without swap lacks the file.
        let swap = self.file("memory.swappiness", "memory.swap.max");
        if swap.exists() { fs::write(swap, "0") } else { Ok(()) }
    }

    pub(crate) fn usage(&self) -> Usage {
        let number = |file: PathBuf, label: &str| {
            let text = fs::read_to_string(file).unwrap_or_default();
            text.lines().find_map(|line| line.strip_prefix(label)?.parse().ok()).unwrap_or(0)
        };
        Usage {
            limit_bytes: number(self.file("memory.limit_in_bytes", "memory.max"), ""),
            peak_bytes: number(self.file("memory.max_usage_in_bytes", "memory.peak"), ""),
            kills: number(self.file("memory.oom_control", "memory.events"), "oom_kill "),
        }
    }
}
