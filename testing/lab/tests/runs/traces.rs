//! However the lab ends, it leaves no process and no file.

use std::fs;
use std::path::Path;

use rustix::process::Signal;

use crate::lab::{Started, json, lab, room, scenario, wait_for};

/// Whether any process names something under `folder` on its command line.
fn is_in_use(folder: &Path) -> bool {
    let lines = fs::read_dir("/proc").unwrap().flatten();
    let mut lines = lines.filter_map(|process| fs::read(process.path().join("cmdline")).ok());
    lines.any(|line| String::from_utf8_lossy(&line).contains(folder.to_str().unwrap()))
}

pub(crate) fn is_clean(folder: &Path) -> bool {
    folder.read_dir().unwrap().next().is_none() && !is_in_use(folder)
}

/// Sends `signal` to a lab whose joiner is running.
fn stop_in_mid_join(folder: &Path, signal: Signal) {
    let mut lab = Started::new(&mut lab(folder, "run", scenario("first-join"), "--dir run"));
    lab.wait_for("the joiner", || json(folder.join("run/nodes.json"))?[3]["pid"].as_u64());
    assert!(is_in_use(folder));
    assert!(!lab.stop(signal).success());
}

#[test]
fn an_interrupted_lab_has_cleaned_up_when_it_exits() {
    let (_room, folder) = (room(), tempfile::tempdir().unwrap());
    stop_in_mid_join(folder.path(), Signal::INT);
    assert!(is_clean(folder.path()));
}

#[test]
fn a_killed_lab_takes_its_processes_and_files_with_it() {
    let (_room, folder) = (room(), tempfile::tempdir().unwrap());
    stop_in_mid_join(folder.path(), Signal::KILL);
    wait_for("the clean-up", || is_clean(folder.path()).then_some(()));
}

#[test]
fn a_state_that_was_half_generated_is_not_left_in_the_cache() {
    let (_room, folder) = (room(), tempfile::tempdir().unwrap());
    let mut lab = lab(folder.path(), "run", scenario("first-join"), "--scale 500 --cache .");
    let mut lab = Started::new(&mut lab);
    let folders =
        || folder.path().read_dir().unwrap().flatten().filter(|e| e.path().is_dir()).count();
    lab.wait_for("the run's folder and the draft", || (folders() == 2).then_some(()));
    lab.stop(Signal::INT);
    wait_for("the clean-up", || (folders() == 0 && !is_in_use(folder.path())).then_some(()));
}
