//! A run on four machines, which here are four labs on loopback.

use std::time::{SystemTime, UNIX_EPOCH};

use rustix::process::Signal;

use crate::lab::{Started, json, lab, room, scenario, status};

#[test]
fn machines_run_their_shares_one_resumes_after_dying_and_only_all_parts_make_a_pass() {
    let (_room, folder) = (room(), tempfile::tempdir().unwrap());
    let (folder, scenario) = (folder.path(), scenario("machines"));
    assert!(lab(folder, "prepare", &scenario, "--cache cache").status().unwrap().success());

    let subnet = rand::random_range(2..255);
    let hosts = [1, 2, 3, 4].map(|host| format!("127.0.{subnet}.{host}")).join(",");
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 5;
    let machine = |index: usize| {
        let flags = format!(
            "--hosts {hosts} --index {index} --start {start} --plain-copy 2s --cache cache \
             --dir {index} --logs logs-{index} --log-requests --report {index}.json"
        );
        Started::new(&mut lab(folder, "run", &scenario, &flags))
    };
    let mut labs = [0, 1, 2, 3].map(machine);

    labs[3].wait_for("the last machine's joiner to have several checkpoints to lose", || {
        let status = status(json(folder.join("3/nodes.json"))?[0]["rpc"].as_str()?)?;
        let saved = &json(folder.join("3/lab/part.json"))?["nodes"][0]["starts"];
        (status["verified_bytes"].as_u64()? > 3_000_000 && saved == 1).then_some(())
    });
    labs[3].stop(Signal::KILL);
    labs[3] = machine(3);
    assert!(labs[2].end().success() && labs[3].end().success());
    assert!(labs[0].stop(Signal::TERM).success() && labs[1].stop(Signal::TERM).success());
    assert!(machine(2).end().success(), "a machine that has finished has nothing more to do");

    let merge = |flags: &str| {
        let merged = lab(folder, "merge", "0.json", &format!("--report all.json {flags}")).status();
        (merged.unwrap().code(), json(folder.join("all.json")).unwrap())
    };
    let (code, report) = merge("1.json 2.json 3.json --request-logs logs-0 logs-1 logs-2 logs-3");
    assert_eq!(code, Some(0), "{report:#}");
    assert_eq!(report["joiners"][1]["restarts"], 1);
    assert!(report["joiners"][1]["refetched_bytes"].is_u64());
    assert!(report["plain_copy"]["bytes"].as_u64().unwrap() > 0);

    let (code, report) = merge("1.json 2.json lost.json");
    assert_eq!((code, &report["missing_machines"][0]), (Some(1), &3.into()));
}

#[test]
fn nodes_on_their_machines_own_addresses_join_from_one_bootnode_without_the_labs_links() {
    let (_room, folder) = (room(), tempfile::tempdir().unwrap());
    let (folder, scenario) = (folder.path(), scenario("direct"));
    assert!(lab(folder, "prepare", &scenario, "--cache cache").status().unwrap().success());

    let subnet = rand::random_range(2..255);
    let hosts = [5, 6, 7].map(|host| format!("127.0.{subnet}.{host}")).join(",");
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 5;
    let mut labs = [0, 1, 2].map(|index| {
        let flags = format!(
            "--hosts {hosts} --index {index} --start {start} --plain-copy 1s --cache cache \
             --dir {index} --report {index}.json"
        );
        Started::new(&mut lab(folder, "run", &scenario, &flags))
    });
    assert!(labs[2].end().success());
    assert!(labs[0].stop(Signal::TERM).success() && labs[1].stop(Signal::TERM).success());

    let merged = lab(folder, "merge", "0.json", "1.json 2.json --report all.json").status();
    let report = json(folder.join("all.json")).unwrap();
    assert!(merged.unwrap().success(), "{report:#}");
    assert_eq!(report["joiners"][0]["bytes_in"], 0, "nothing passed the lab");
    assert!(report["plain_copy"]["bytes"].as_u64().unwrap() > 0);
}
