//! `larkspur-lab child`: ties itself to the lab, and then becomes the program that it is given.
//!
//! The lab could do the same between fork and exec. But a fork copies the page tables of a process
//! with hundreds of threads, and then a crowd takes half a minute to start.

use std::convert::Infallible;
use std::ffi::OsString;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::{Signal, nice, set_parent_process_death_signal};
use rustix::thread::{CpuSet, sched_setaffinity};

/// A thread of the lab then gets nine times the processor time of such a child's.
const YIELDING_NICENESS: i32 = 10;

/// Where and how a child runs.
#[derive(Clone, Default)]
pub(super) struct Scheduling {
    /// Its cores, if not the lab's.
    pub(super) cores: Option<CpuSet>,
    /// Whether it has a lower priority than the lab.
    pub(super) yields: bool,
    /// The folder of its control group, if not the lab's.
    pub(super) group: Option<PathBuf>,
}

/// Runs a program that ends when the lab does.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The lab's process id.
    lab: u32,
    /// A core to run on; may be repeated.
    #[arg(long)]
    core: Vec<usize>,
    /// Run at a lower priority.
    #[arg(long)]
    yields: bool,
    /// The folder of a control group to run in.
    #[arg(long)]
    group: Option<PathBuf>,
    /// The program and its arguments.
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

/// The command that runs `command` as a child.
pub(super) fn wrap(command: &Command, Scheduling { cores, yields, group }: Scheduling) -> Command {
    // By this name the lab's program is found even once a new build has replaced its file.
    let mut wrapped = Command::new("/proc/self/exe");
    wrapped.arg("child").arg(std::process::id().to_string());
    for core in (0..CpuSet::MAX_CPU).filter(|core| cores.is_some_and(|set| set.is_set(*core))) {
        wrapped.arg(format!("--core={core}"));
    }
    if yields {
        wrapped.arg("--yields");
    }
    if let Some(group) = group {
        wrapped.arg("--group").arg(group);
    }
    wrapped.arg("--").arg(command.get_program()).args(command.get_args());
    wrapped.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    wrapped
}

/// Returns only if it fails.
pub fn main(args: &Args) -> io::Result<Infallible> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if std::os::unix::process::parent_id() != args.lab {
        return Err(io::Error::other("the lab has ended"));
    }
    if !args.core.is_empty() {
        sched_setaffinity(None, &super::cores::set_of(&args.core))?;
    }
    if args.yields {
        nice(YIELDING_NICENESS)?;
    }
    if let Some(group) = &args.group {
        std::fs::write(group.join("cgroup.procs"), "0")?;
    }
    Err(Command::new(&args.command[0]).args(&args.command[1..]).exec())
}
