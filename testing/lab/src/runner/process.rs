//! Processes that cannot outlive the lab, and what the kernel says that they used.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use super::child::{self, Scheduling};
use super::local_run::Interrupt;
use crate::report::Figures;

/// A thread stops when its system call returns, and the longest of those is a sync.
const STOP_WAIT: Duration = Duration::from_secs(5);

/// A child of the lab. It is killed when this is dropped, or when the lab dies.
pub(super) struct Process(Child);

impl Process {
    /// Starts `command` with its output appended to `log`, or else on the lab's own.
    ///
    /// The kernel ties the child to the calling *thread*, so only the main thread may call this.
    pub(super) fn spawn(command: Command, log: Option<&Path>) -> io::Result<Self> {
        Self::spawn_as(command, log, Scheduling::default())
    }

    /// As [`Self::spawn`], with other cores, memory or priority than the lab's.
    pub(super) fn spawn_as(
        command: Command,
        log: Option<&Path>,
        scheduling: Scheduling,
    ) -> io::Result<Self> {
        let mut command = child::wrap(&command, scheduling);
        if let Some(log) = log {
            let log = File::options().create(true).append(true).open(log)?;
            // In a group of its own, it does not get the terminal's Ctrl-C and die unexpectedly.
            command.stdout(log.try_clone()?).stderr(log).process_group(0);
        }
        command.stdin(Stdio::null()).spawn().map(Self)
    }

    pub(super) fn id(&self) -> u32 {
        self.0.id()
    }

    /// How it ended, if it has.
    pub(super) fn ended(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Waits until it has ended, or the lab is interrupted.
    pub(super) fn wait(&mut self, signal: &Interrupt) -> super::Result<ExitStatus> {
        loop {
            // A Ctrl-C may be why it has ended, so that is looked for last.
            let ended = self.ended();
            signal.tick()?;
            if let Some(status) = ended {
                return Ok(status);
            }
        }
    }

    pub(super) fn signal(&mut self, signal: Signal) {
        // Once it is reaped, its id may be another's. Before that, sending cannot fail.
        if self.ended().is_none() {
            let _ = kill_process(Pid::from_child(&self.0), signal);
        }
    }

    /// Sends SIGSTOP, and waits until it has taken effect on every thread.
    pub(super) fn freeze(&mut self) {
        self.signal(Signal::STOP);
        let began = Instant::now();
        while self.has_running_thread() && began.elapsed() < STOP_WAIT {
            sleep(Duration::from_millis(1));
        }
    }

    fn has_running_thread(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.id())).into_iter().flatten();
        let stats = threads.flatten().flat_map(|task| fs::read_to_string(task.path().join("stat")));
        stats.into_iter().any(|stat| matches!(stat_fields(&stat).next(), Some("R" | "S" | "D")))
    }

    /// Its resident memory now.
    pub(super) fn rss_bytes(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.id())).unwrap_or_default();
        number_after("VmRSS:", &status) * 1024
    }

    /// Its processor time, peak memory and writes so far.
    pub(super) fn usage(&self) -> Figures {
        let read =
            |file| fs::read_to_string(format!("/proc/{}/{file}", self.id())).unwrap_or_default();
        // User and system time are fields 14 and 15.
        let ticks: u64 =
            stat_fields(&read("stat")).skip(11).take(2).flat_map(str::parse::<u64>).sum();
        Figures {
            cpu_seconds: ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
            peak_rss_bytes: number_after("VmHWM:", &read("status")) * 1024,
            disk_written_bytes: number_after("write_bytes:", &read("io")),
            ..Figures::default()
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.0.wait();
    }
}

/// The fields of a `stat` file from the third on. The second is a name that may hold anything.
fn stat_fields(stat: &str) -> impl Iterator<Item = &str> {
    stat.rsplit(')').next().unwrap_or_default().split_whitespace()
}

fn number_after(label: &str, text: &str) -> u64 {
    let rest = text.lines().find_map(|line| line.strip_prefix(label));
    rest.and_then(|rest| rest.split_whitespace().next()?.parse().ok()).unwrap_or(0)
}
