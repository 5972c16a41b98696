//! Starts the lab as a person would, and waits for things.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::thread::{available_parallelism, sleep};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Longer than any of the short scenarios' timeouts.
const PATIENCE: Duration = Duration::from_secs(330);
/// What one network needs to keep its roots fresh.
const CORES_PER_NETWORK: usize = 2;

pub(crate) const LAB: &str = env!("CARGO_BIN_EXE_larkspur-lab");

/// Waits until this machine has room for one more network.
pub(crate) fn room() -> MutexGuard<'static, ()> {
    static ROOMS: [Mutex<()>; 16] = [const { Mutex::new(()) }; 16];
    let rooms = available_parallelism().unwrap().get().div_ceil(CORES_PER_NETWORK);
    loop {
        if let Some(room) = ROOMS.iter().take(rooms).find_map(Mutex::try_lock) {
            return room;
        }
        sleep(Duration::from_millis(100));
    }
}

pub(crate) fn scenario(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/short/{name}.toml"))
}

/// The lab's command line, to be run in `folder`, which is also where its temporary files go.
pub(crate) fn lab(folder: &Path, command: &str, file: impl AsRef<Path>, flags: &str) -> Command {
    let mut lab = Command::new(LAB);
    lab.current_dir(folder).env("TMPDIR", folder).env_remove("LARKSPUR_LAB_CACHE");
    lab.arg(command).arg(file.as_ref()).args(flags.split_whitespace());
    lab
}

pub(crate) fn wait_for<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = found() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "waited in vain for {what}");
        sleep(Duration::from_millis(50));
    }
}

pub(crate) fn json(path: impl AsRef<Path>) -> Option<Value> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

pub(crate) fn status(rpc: &str) -> Option<Value> {
    let mut response = ureq::get(format!("{rpc}/status")).call().ok()?;
    serde_json::from_slice(&response.body_mut().read_to_vec().ok()?).ok()
}

/// A process that does not outlive a test which fails.
pub(crate) struct Started(Child);

impl Started {
    pub(crate) fn new(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    /// Waits for something that cannot happen once the process has ended.
    pub(crate) fn wait_for<T>(&mut self, what: &str, mut found: impl FnMut() -> Option<T>) -> T {
        wait_for(what, || {
            assert_eq!(self.0.try_wait().unwrap(), None, "it ended before {what}");
            found()
        })
    }

    pub(crate) fn stop(&mut self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.end()
    }

    pub(crate) fn end(&mut self) -> ExitStatus {
        wait_for("a process to end", || self.0.try_wait().unwrap())
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}
