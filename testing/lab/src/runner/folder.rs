//! The folder of a run, and how it is removed whatever becomes of the lab.
//!
//! The lab puts `network.toml`, `nodes.json` and the folder `lab` there, and removes only those.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use super::{Context, Error, Result, Setting};

/// Waits for its input to end, and removes its arguments. It tries again
/// because nodes may still be dying. `$0` is a folder to remove if that leaves it empty.
const SWEEP: &str = r#"
    trap '' HUP INT TERM
    read -r _
    for _ in 1 2 3 4 5 6 7 8 9 10; do rm -rf -- "$@" && break; sleep 0.3; done
    rmdir -- "$0"
"#;

/// The same for the control group `$0`, which can be removed only once its last process has died.
const SWEEP_GROUP: &str = r#"
    trap '' HUP INT TERM
    read -r _
    for _ in $(seq 600); do rmdir -- "$0" || [ ! -d "$0" ] && break; sleep 0.1; done
"#;

/// The cleanup of a lab that was just killed needs a moment to finish.
const LOCK_TRIES: u32 = 30;
const LOCK_RETRY: Duration = Duration::from_millis(100);

/// Removes files when it is dropped or the lab dies. It is a process, because SIGKILL runs no code.
pub(super) struct Cleanup(Child);

impl Cleanup {
    /// Will remove `paths`, and then `parent` if it is empty. It holds `lock` until it is done, so
    /// that it never removes the files of the next lab to take the lock.
    pub(super) fn hire(paths: &[PathBuf], parent: Option<&Path>, lock: &File) -> Result<Self> {
        let lock = lock.try_clone().trying("share a lock")?;
        Self::start(SWEEP, parent.unwrap_or("".as_ref()), paths, lock.into())
    }

    /// Will remove the control group with this folder.
    pub(super) fn of_control_group(folder: &Path) -> Result<Self> {
        Self::start(SWEEP_GROUP, folder, &[], Stdio::null())
    }

    fn start(script: &str, first: &Path, others: &[PathBuf], output: Stdio) -> Result<Self> {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", script]).arg(first).args(others);
        command.stdin(Stdio::piped()).stdout(output).stderr(Stdio::null());
        command.process_group(0).spawn().map(Self).trying("start /bin/sh")
    }
}

impl Drop for Cleanup {
    fn drop(&mut self) {
        // Waiting closes its input first.
        let _ = self.0.wait();
    }
}

/// Where a run keeps its files.
pub(super) struct Folder {
    root: PathBuf,
    logs: PathBuf,
    /// Whether the lab made `root` itself.
    made: bool,
    keep: bool,
    cleanup: Option<Cleanup>,
    lock: File,
}

impl Folder {
    /// Takes the folder that `setting` names, or a new one. If the run is `resumable`, its files
    /// stay until [`Self::finished`], so that it can go on after the lab or its machine has been
    /// down.
    pub(super) fn take(setting: &Setting, resumable: bool) -> Result<Self> {
        // Beside the cache, hard links are sure to work.
        let root = setting.dir.clone().unwrap_or_else(|| {
            let parent = setting.cache.clone().unwrap_or_else(std::env::temp_dir);
            parent.join(format!("larkspur-lab-{:08x}", rand::random::<u32>()))
        });
        let made = !root.exists();
        let root = make(&root, "--dir")?;
        let lock = File::open(&root).at("open", &root)?;
        let locked =
            (0..LOCK_TRIES).any(|_| lock.try_lock().inspect_err(|_| sleep(LOCK_RETRY)).is_ok());
        if !locked {
            return Err(Error::Input(format!("--dir: another lab is using {}", root.display())));
        }
        let logs = setting.logs.as_ref().map(|logs| make(logs, "--logs")).transpose()?;
        let logs = logs.unwrap_or_else(|| root.join("lab/logs"));
        let mut folder = Self { root, logs, made, keep: setting.keep, cleanup: None, lock };
        folder.refuse_strangers()?;
        if !resumable {
            folder.cleanup = folder.hire_janitor()?;
        }
        Ok(folder)
    }

    /// Nothing is removed that an earlier run did not leave.
    fn refuse_strangers(&self) -> Result<()> {
        match self.paths().iter().find(|path| path.exists()) {
            Some(path) if !self.scenario().exists() => {
                Err(Error::Input(format!("--dir: {} is not the lab's own", path.display())))
            }
            _ => Ok(()),
        }
    }

    fn paths(&self) -> [PathBuf; 3] {
        ["network.toml", "nodes.json", "lab"].map(|name| self.root.join(name))
    }

    fn hire_janitor(&self) -> Result<Option<Cleanup>> {
        let parent = self.made.then_some(self.root.as_path());
        (!self.keep).then(|| Cleanup::hire(&self.paths(), parent, &self.lock)).transpose()
    }

    /// Removes what an earlier run left, and begins with this scenario.
    pub(super) fn begin(&self, scenario: &str) -> Result<()> {
        self.paths().iter().try_for_each(|path| remove(path).at("remove", path))?;
        for folder in [&self.own(""), &self.logs] {
            fs::create_dir_all(folder).at("make", folder)?;
        }
        publish(&self.scenario(), scenario)
    }

    /// The run will not be resumed.
    pub(super) fn finished(&mut self) {
        if self.cleanup.is_none() {
            self.cleanup = self.hire_janitor().ok().flatten();
        }
        if self.keep {
            eprintln!("The run's files are in {}", self.root.display());
        }
    }

    /// A file for whoever watches or joins the run.
    pub(super) fn public(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// A file for the lab's own use.
    pub(super) fn own(&self, name: &str) -> PathBuf {
        self.root.join("lab").join(name)
    }

    pub(super) fn scenario(&self) -> PathBuf {
        self.own("scenario.toml")
    }

    pub(super) fn logs(&self) -> &Path {
        &self.logs
    }
}

fn make(folder: &Path, flag: &str) -> Result<PathBuf> {
    let made = fs::create_dir_all(folder).and_then(|()| folder.canonicalize());
    made.map_err(|error| Error::Input(format!("{flag}: cannot make {}: {error}", folder.display())))
}

/// Removes a file or a folder, if it is there.
pub(super) fn remove(path: &Path) -> io::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Replaces a file so that a reader sees the old text or the new, and never half.
pub(super) fn publish(path: &Path, text: &str) -> Result<()> {
    replace(path, text, |_| Ok(())).at("write", path)
}

/// As [`publish`], and a power cut too leaves the old text or the new.
pub(super) fn publish_durably(path: &Path, text: &str) -> Result<()> {
    replace(path, text, File::sync_all).at("write", path)
}

fn replace(path: &Path, text: &str, sync: fn(&File) -> io::Result<()>) -> io::Result<()> {
    let draft = path.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    sync(&file)?;
    fs::rename(draft, path)?;
    sync(&File::open(path.parent().unwrap_or(path))?)
}
