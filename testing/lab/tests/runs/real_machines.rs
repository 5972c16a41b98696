//! Nodes with `disk`, `memory` and `loss`: the promises hold, the limits are in force, and nothing is left.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Signal, geteuid};
use serde_json::Value;

use crate::by_hand::join;
use crate::lab::{LAB, Started, json, lab, room, status, wait_for};
use crate::scenarios::{number, pass, run};
use crate::traces::is_clean;

const NOBODY: u32 = 65_534;

fn is_root() -> bool {
    let is_root = geteuid().is_root();
    if !is_root {
        // Straight to the terminal, since a passing test's output is hidden.
        std::io::stderr().write_all(b"SKIPPED, as it needs root\n").unwrap();
    }
    is_root
}

#[test]
fn nodes_with_cold_aged_stores_join_and_come_back_within_their_machines_limits() {
    if !is_root() {
        return;
    }
    let report = run("cold", "--plain-copy 1s", 0);
    let [new, back] = [0, 1].map(|n| &report["joiners"][n]);
    let flat_bytes = number(&report["flat_bytes"]);
    assert!((number(&new["bound_seconds"]) - flat_bytes / 20e6).abs() < 0.001, "{new}");
    assert!(number(&new["seconds"]) > 0.7 * number(&new["bound_seconds"]), "{new}");
    assert!(number(&new["volume"]["written_bytes"]) > 0.7 * flat_bytes, "{new}");
    assert!(number(&report["plain_copy_seconds"]) >= flat_bytes / 25e6);
    let lost_share = number(&new["packets"]["lost"]) / number(&new["packets"]["spared"]);
    assert!((0.0005..0.002).contains(&lost_share), "{new}");

    // It had the blocks from its peers, and read the pages that those change from its volume.
    assert_eq!(report["missed_blocks_served"], true);
    assert_eq!(back["heal_bytes"], 0, "{back}");
    assert!(number(&back["device_reads"]) > 500.0, "{back}");
    assert!(number(&back["device_reads"]) <= 1_000.0 * (number(&back["seconds"]) + 1.0), "{back}");
    assert!(number(&back["device_read_bytes"]) >= 512.0 * number(&back["device_reads"]));

    assert!(number(&report["serving_device_reads"]) > 0.0);
    let peers = report["peers"].as_array().unwrap();
    let read_bytes: f64 = peers.iter().map(|peer| number(&peer["volume"]["read_bytes"])).sum();
    assert!(read_bytes > 0.7 * flat_bytes, "the servers were warm: {peers:?}");
    for node in peers.iter().chain([new, back]) {
        let [peak, limit] = ["peak_bytes", "limit_bytes"].map(|it| number(&node["memory"][it]));
        assert!(peak < 1.05 * limit && limit < 256e6, "{node}");
    }
    let is_full = |peer: &Value| number(&peer["memory"]["peak_bytes"]) > 0.95 * f64::from(96 << 20);
    assert!(peers.iter().any(is_full), "the page cache was not charged: {peers:?}");
    assert_eq!(report["returns"][0]["fault"], "power-loss");
    assert!(number(&report["returns"][0]["seconds"]) > 0.0);
}

#[test]
fn a_node_on_a_real_machine_comes_through_every_fault() {
    if !is_root() {
        return;
    }
    let report = pass("cold-faults");
    assert_eq!(report["faults"][0]["strikes"][0]["effect"], "verified");
    let returns = report["returns"].as_array().unwrap();
    assert_eq!(returns.len(), 10, "{returns:?}");
    assert!(returns.iter().all(|it| it["seconds"].is_number()), "{returns:?}");
    let disk = &report["peers"][2]["disk"];
    assert!(number(&disk["stalled_calls"]) > 0.0 && number(&disk["refused_calls"]) > 0.0, "{disk}");
}

const ONE_MACHINE: &str = "
    state = { accounts = 100_000 }
    chain = { root_interval = '500ms', changes_per_root = 1 }
    peers = [{ name = 'cloud', memory = '256MiB', loss = 0.001, disk = { latency = '1ms' } }]";

/// The bytes that the volume of the only peer has read in a run with this fault.
fn bytes_read_with(fault: &str) -> f64 {
    let (_room, folder) = (room(), tempfile::tempdir().unwrap());
    // The joiner has the peer read its whole store, before the fault and after.
    let scenario = format!(
        "{ONE_MACHINE}
        joiners = [{{ name = 'first', stays = false }}, {{ name = 'second', start = '12s' }}]
        faults = [{{ at = '10s', target = 'cloud', do = '{fault}', for = '100ms' }}]"
    );
    fs::write(folder.path().join("scenario.toml"), scenario).unwrap();
    let mut lab = lab(folder.path(), "run", "scenario.toml", "--report report.json");
    assert!(lab.status().unwrap().success());
    let report = json(folder.path().join("report.json")).unwrap();
    number(&report["peers"][0]["volume"]["read_bytes"]) / number(&report["flat_bytes"])
}

#[test]
fn a_killed_node_keeps_its_page_cache_and_one_that_lost_power_reads_its_store_again() {
    if !is_root() {
        return;
    }
    let [killed, cut_off] = ["kill", "power-loss"].map(bytes_read_with);
    assert!(killed > 0.7 && cut_off > killed + 0.7, "{killed} and {cut_off} times the state");
}

/// The folder of the memory group of a process.
fn memory_group(pid: &Value) -> PathBuf {
    let groups = fs::read_to_string(format!("/proc/{pid}/cgroup")).unwrap();
    let line = groups.lines().find(|line| line.contains("larkspur-lab")).unwrap();
    let (controller, path) = line.split_once(':').unwrap().1.split_once(":/").unwrap();
    Path::new("/sys/fs/cgroup").join(controller).join(path)
}

fn has_loop_device(folder: &Path) -> bool {
    let mut devices = fs::read_dir("/sys/block").unwrap().flatten();
    devices.any(|device| {
        let file = fs::read_to_string(device.path().join("loop/backing_file"));
        file.is_ok_and(|file| file.contains(folder.to_str().unwrap()))
    })
}

#[test]
fn a_real_machine_can_be_joined_by_hand_and_leaves_nothing_however_the_lab_ends() {
    if !is_root() {
        return;
    }
    for signal in [Signal::INT, Signal::KILL] {
        let [inputs, folder] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (_room, folder, scenario) =
            (room(), folder.path(), inputs.path().join("scenario.toml"));
        fs::write(&scenario, ONE_MACHINE).unwrap();
        let mut up = Started::new(&mut lab(folder, "up", &scenario, "--dir net"));
        let network = folder.join("net/network.toml");
        up.wait_for("the network", || network.exists().then_some(()));
        let peer = &json(folder.join("net/nodes.json")).unwrap()[0];
        assert_eq!(status(peer["rpc"].as_str().unwrap()).unwrap()["state"], "synced");
        let key = Path::new(peer["datadir"].as_str().unwrap()).join("node.key");
        File::open(key).unwrap().read_exact(&mut [0; 64]).unwrap();
        drop(join(inputs.path(), &format!("--network {} --datadir mine", network.display())));

        let group = memory_group(&peer["pid"]);
        assert!(group.exists() && has_loop_device(folder));
        let mounts = fs::read_to_string("/proc/self/mounts").unwrap();
        assert!(!mounts.contains(folder.to_str().unwrap()));
        up.stop(signal);
        let is_gone = || is_clean(folder) && !group.exists() && !has_loop_device(folder);
        wait_for("the clean-up", || is_gone().then_some(()));
    }
}

#[test]
fn without_root_each_key_of_a_real_machine_is_refused_by_name_before_anything_starts() {
    let folder = tempfile::tempdir().unwrap();
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
    // The build's own folder may be closed to others. `cp` makes the copy, so that no thread here has it open.
    assert!(Command::new("cp").arg(LAB).arg(folder.path()).status().unwrap().success());
    for (key, value) in [("disk", "{ iops = 100 }"), ("memory", "'1GiB'"), ("loss", "0.01")] {
        let scenario = format!("state = {{ accounts = 10 }}\njoiners = [{{ {key} = {value} }}]");
        fs::write(folder.path().join("scenario.toml"), scenario).unwrap();
        let mut lab = Command::new(folder.path().join("larkspur-lab"));
        lab.current_dir(&folder).args(["run", "scenario.toml", "--dir", "run"]);
        if geteuid().is_root() {
            lab.uid(NOBODY);
        }
        let output = lab.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2), "{said}");
        assert!(said.contains(&format!("joiners[0].{key}: needs root")), "{said}");
        assert!(!folder.path().join("run").exists());
    }
}
