//! Real machines for unmodified nodes: a volume with a budget, memory that holds the page cache too, and a network of
//! the run's own. All of this needs root.
//!
//! A volume is ext4 on a loop device, over one file that a `device` process serves by FUSE. Its mount, like the
//! network's routes, is in a namespace of the lab's own, and its loop device detaches itself with the mount. So the
//! kernel removes them however the lab ends. Only a memory group has to be removed by a process.

pub mod device;
mod image;
pub(crate) mod kernel;
pub(crate) mod memory;
pub(crate) mod volume;

use std::ffi::OsStr;
use std::io::{self, Write};
use std::process::{Command, Stdio};
use std::{fs, thread};

use rustix::thread::UnshareFlags;

use crate::scenario::{Error, Hardware, Scenario};

/// The threads that stand for hardware run at this priority, so that busy nodes do not make them late.
const HARDWARE_NICENESS: i32 = -10;

/// Refuses, by its name, the first key of `scenario` that this machine cannot give its nodes.
pub(crate) fn check(scenario: &Scenario) -> Result<(), Error> {
    for (table, Hardware { disk, memory, loss, .. }, _) in scenario.hardware() {
        if disk.is_some() {
            try_out(format!("{table}.disk"), volume::try_out)?;
        }
        if memory.is_some() {
            try_out(format!("{table}.memory"), || volume::try_out().and(memory::try_out()))?;
        }
        if loss.is_some() {
            try_out(format!("{table}.loss"), || {
                enter_own_network(None)?;
                kernel::open_tun("trial")?;
                run("ip", ["rule", "add", "ipproto", "tcp", "dport", "1", "lookup", "1"], "")
            })?;
        }
    }
    match scenario.congestion_control.as_deref() {
        Some(name) => try_out("congestion_control".into(), || enter_own_network(Some(name))),
        None => Ok(()),
    }
}

/// Runs `trial` on a thread of its own, with which any namespace that it enters ends.
fn try_out(key: String, trial: impl FnOnce() -> io::Result<()> + Send) -> Result<(), Error> {
    if !rustix::process::geteuid().is_root() {
        return Err(Error::Key { key, why: "needs root".into() });
    }
    let tried = thread::scope(|scope| scope.spawn(trial).join());
    let tried = tried.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    tried.map_err(|error| Error::Key { key, why: format!("this machine cannot give it: {error}") })
}

/// Gives the calling thread, and all that it starts from now on, mounts that nobody else sees.
pub(crate) fn enter_own_mounts() -> io::Result<()> {
    kernel::unshare(UnshareFlags::NEWNS)?;
    run("mount", ["--make-rprivate", "/"], "")
}

/// The same for the network, which then has only loopback.
pub(crate) fn enter_own_network(congestion_control: Option<&str>) -> io::Result<()> {
    kernel::unshare(UnshareFlags::NEWNET)?;
    // Otherwise a connection would begin with what an earlier one has learned, the plain copy above all.
    fs::write("/proc/sys/net/ipv4/tcp_no_metrics_save", "1")?;
    if let Some(name) = congestion_control {
        fs::write(CONGESTION_CONTROL, name).map_err(about(&format!("{name:?} in a namespace")))?;
    }
    run("ip", ["link", "set", "lo", "up"], "")
}

const CONGESTION_CONTROL: &str = "/proc/sys/net/ipv4/tcp_congestion_control";

/// What the calling thread's connections use unless they choose another.
pub(crate) fn congestion_control() -> io::Result<String> {
    Ok(fs::read_to_string(CONGESTION_CONTROL)?.trim().into())
}

/// Has the calling thread, and those that it starts, woken on time as far as the machine allows.
pub(crate) fn keep_time() {
    rustix::process::setpriority_process(Some(rustix::thread::gettid()), HARDWARE_NICENESS).ok();
    rustix::thread::set_current_timer_slack(Some(std::num::NonZero::<u64>::MIN)).ok();
}

/// Puts a subject before an error.
fn about(subject: &str) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{subject}: {error}"))
}

/// Runs a program of the system with this `input`. If it fails, the error has its complaint.
pub(crate) fn run(
    program: &str,
    args: impl IntoIterator<Item = impl AsRef<OsStr>>,
    input: &str,
) -> io::Result<()> {
    let mut command = Command::new(program);
    command.args(args).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().map_err(about(program))?;
    if let Some(mut stdin) = child.stdin.take() {
        stdin.write_all(input.as_bytes())?;
    }
    let output = child.wait_with_output()?;
    if output.status.success() {
        return Ok(());
    }
    Err(io::Error::other(format!("{program}: {}", String::from_utf8_lossy(&output.stderr).trim())))
}
