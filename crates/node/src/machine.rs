//! What this process may use: memory, processor time and file descriptors.
//!
//! A container's limits are those of its control group, of version 1 or 2, and of the groups above that.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, thread};

use procfs::process::{MountInfo, Process, Task};
use procfs::{Current, Meminfo};
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};

/// Enough for the files of a store of a terabyte, and for a thousand peers.
const AMPLE_DESCRIPTORS: usize = 8_192;

/// The machine's memory or the container's, whichever is less.
pub(crate) fn memory_bytes() -> Option<u64> {
    static BYTES: LazyLock<Option<u64>> = LazyLock::new(|| {
        let installed = Meminfo::current().ok()?.mem_total;
        Some(
            control_groups("memory")
                .iter()
                .filter_map(|it| memory_limit(it))
                .fold(installed, u64::min),
        )
    });
    *BYTES
}

/// The processor time that it may use in a second. Under a quota that need not be whole cores.
pub(crate) fn cores() -> f64 {
    let whole = thread::available_parallelism().map_or(1, usize::from) as f64;
    let Some(quota) = control_groups("cpu").iter().filter_map(|it| quota(it)).reduce(f64::min)
    else {
        return whole;
    };
    // The standard library has rounded the quota down, but not to zero.
    quota.min(rustix::thread::sched_getaffinity(None).map_or(whole, |cores| cores.count().into()))
}

/// The time until the machine's clock next shows a whole second, but at least half of one. A wake-up costs mostly its
/// cache misses, so threads that look at something once a second share those by waking together.
pub fn until_next_second() -> Duration {
    let second = Duration::from_secs(1);
    let left = second - Duration::from_nanos(clock_gettime(ClockId::Monotonic).tv_nsec as u64);
    if left < second / 2 { left + second } else { left }
}

/// For how long the store's threads, in sum, have been ready to run and have had no core. It falls when one of them ends.
pub(crate) fn store_cpu_wait() -> Duration {
    cpu_wait(&["store-"])
}

/// The same, with the threads that verify replies.
pub(crate) fn join_cpu_wait() -> Duration {
    cpu_wait(&["store-", "checker"])
}

/// How many calls to read the store's threads have ended. It falls when one of them ends.
pub(crate) fn store_reads() -> u64 {
    threads(&["store-"]).filter_map(|thread| Some(thread.io().ok()?.syscr)).sum()
}

fn cpu_wait(name_prefixes: &[&str]) -> Duration {
    let wait = |thread: Task| Some(Duration::from_nanos(thread.schedstat().ok()?.run_delay));
    threads(name_prefixes).filter_map(wait).sum()
}

fn threads(name_prefixes: &[&str]) -> impl Iterator<Item = Task> {
    let is_counted = |name: &str| name_prefixes.iter().any(|prefix| name.starts_with(prefix));
    let all = Process::myself().and_then(|process| process.tasks()).into_iter().flatten().flatten();
    all.filter(move |thread| thread.stat().is_ok_and(|stat| is_counted(&stat.comm)))
}

/// Above `memory.high` a process is not killed, but nearly stopped.
fn memory_limit(group: &Path) -> Option<u64> {
    let files = ["memory.high", "memory.max", "memory.limit_in_bytes"];
    files.iter().flat_map(|file| numbers(group, file)).min()
}

fn quota(group: &Path) -> Option<f64> {
    match ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"]
        .map(|file| numbers(group, file))
        .concat()[..]
    {
        [quota, period] => Some(quota as f64 / period as f64),
        _ => None,
    }
}

/// Where there is no limit, the file has `max` or -1, which is left out.
fn numbers(group: &Path, file: &str) -> Vec<u64> {
    let text = fs::read_to_string(group.join(file)).unwrap_or_default();
    text.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}

/// The folders of the groups that may limit this process by `controller`.
fn control_groups(controller: &str) -> Vec<PathBuf> {
    let Ok(groups) = Process::myself().and_then(|it| it.cgroups()) else { return Vec::new() };
    let mut folders = Vec::new();
    for mount in mounts(&fs::read("/proc/self/mountinfo").unwrap_or_default()) {
        let group = groups.0.iter().find(|group| match &*mount.fs_type {
            "cgroup2" => group.hierarchy == 0,
            "cgroup" => {
                mount.super_options.contains_key(controller)
                    && group.controllers.iter().any(|it| it == controller)
            }
            _ => false,
        });
        if let Some(path) =
            group.and_then(|it| Path::new(&it.pathname).strip_prefix(&mount.root).ok())
        {
            folders.extend(path.ancestors().map(|path| mount.mount_point.join(path)));
        }
    }
    folders
}

/// procfs would refuse the whole `table` for one mount that has no source, or whose name is not UTF-8.
fn mounts(table: &[u8]) -> Vec<MountInfo> {
    let parse = |line: &str| MountInfo::from_line(&line.replace("  ", " none ")).ok();
    String::from_utf8_lossy(table).lines().filter_map(parse).collect()
}

/// How many connections of each kind leave the store the descriptors that it needs.
pub(crate) struct Descriptors {
    pub limit: usize,
    pub peers: usize,
    pub clients: usize,
    pub probes: usize,
}

impl Descriptors {
    pub(crate) fn of_process() -> Self {
        let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
        let clients = (limit / 4).max(limit.saturating_sub(AMPLE_DESCRIPTORS));
        Self { limit, peers: limit / 4, clients, probes: limit / 16 }
    }

    pub(crate) fn are_few(&self) -> bool {
        self.limit < AMPLE_DESCRIPTORS / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_odd_mount_hides_no_control_group() {
        let table = b"1 0 0:1 / /usb rw - tmpfs  rw\n\
            2 0 0:2 / /caf\xe9 rw - tmpfs none rw\n\
            3 0\n\
            4 0 0:4 / /sys/fs/cgroup rw - cgroup2  rw\n";
        assert_eq!(mounts(table).last().unwrap().fs_type, "cgroup2");
    }

    #[test]
    fn the_lower_of_a_groups_two_limits_on_memory_counts() {
        let group = tempfile::tempdir().unwrap();
        for (high, max, limit) in [
            ("5", "max", Some(5)),
            ("5", "9", Some(5)),
            ("max", "9", Some(9)),
            ("max", "max", None),
        ] {
            fs::write(group.path().join("memory.high"), high).unwrap();
            fs::write(group.path().join("memory.max"), max).unwrap();
            assert_eq!(memory_limit(group.path()), limit);
        }
    }

    #[test]
    fn a_quota_is_read_in_either_version_and_may_be_part_of_a_core() {
        let quota_of = |files: &[(&str, &str)]| {
            let group = tempfile::tempdir().unwrap();
            for (name, text) in files {
                fs::write(group.path().join(name), text).unwrap();
            }
            quota(group.path())
        };
        let period = ("cpu.cfs_period_us", "100000\n");
        assert_eq!(quota_of(&[("cpu.max", "25000 100000\n")]), Some(0.25));
        assert_eq!(quota_of(&[("cpu.max", "max 100000\n")]), None);
        assert_eq!(quota_of(&[("cpu.cfs_quota_us", "150000\n"), period]), Some(1.5));
        assert_eq!(quota_of(&[("cpu.cfs_quota_us", "-1\n"), period]), None);
    }
}
