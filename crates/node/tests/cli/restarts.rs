//! Getting a halted network going again, and giving a running node a new network file.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::{Epoch, Header, SignedHeader};
use larkspur_sync::Now;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::RUN;
use crate::handovers::{extend, write_edited};
use crate::harness::{PLAIN_PEER, Place, Running};
use crate::validating::{KEPT, make_block, network, set_balance};

const DAY: Duration = Duration::from_secs(86_400);

/// Runs the commands that the manual gives for a halted network.
fn follow_the_manual(place: &Place) {
    let manual = include_str!("../../../../docs/running/operating.md");
    let section = manual.split_once("### Restarting a halted network").unwrap().1;
    let section = section.split("\n#").next().unwrap();
    let blocks = section.split("```sh").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let bin = Path::new(env!("CARGO_BIN_EXE_larkspur")).parent().unwrap();
    let output = Command::new("timeout")
        .args(["120", "bash", "-e", "-o", "pipefail", "-c", &blocks.collect::<String>()])
        .current_dir(place.path(""))
        .env_clear()
        .env("PATH", format!("{}:/usr/bin:/bin", bin.display()))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Has `node` apply a block, dated `ago`, in which the first validators hand over to Alice and Bob.
fn hand_over(place: &Place, node: &Running, ago: Duration) {
    let [alice, bob] = ["alice", "bob"].map(|name| place.output(&format!("key new {name}.key")));
    make_block(place, &json!([]), &format!("--next-validator {alice} --next-validator {bob}"));
    submit_dated(place, node, Now::unix_ms() - ago.as_millis() as u64);
}

/// Has `node` apply the block that was just made, with this date and the first validators' signatures.
fn submit_dated(place: &Place, node: &Running, timestamp_ms: u64) {
    let file: Value = serde_json::from_slice(&fs::read(place.path("block.json")).unwrap()).unwrap();
    let [header, block] = ["header", "block"]
        .map(|name| serde_json::from_value::<Bytes>(file[name].clone()).unwrap());
    let SignedHeader { header, next_validators, .. } = alloy_rlp::decode_exact(header).unwrap();
    let header = Header { timestamp_ms, ..header };
    let keys = ["a.key", "b.key"]
        .map(|name| fs::read_to_string(place.path(name)).unwrap().trim().parse().unwrap());
    let reply =
        node.submit(&SignedHeader::unsigned(header, next_validators).signed_by(&keys), &block);
    assert!(reply["error"].is_null(), "{reply}");
}

/// Makes an ordinary block by Alice and Bob, without the network file.
fn go_on(place: &Place) {
    make_block(place, &json!([]), "--key alice.key --key bob.key");
    place.output("submit block.json --datadir data");
}

fn start_beside(place: &Place, datadir: &str, peer: &Running) -> Running {
    place.start(&format!("{RUN} --datadir {datadir} --peer {}", peer.enode()))
}

#[test]
fn the_manual_restarts_a_network_that_stood_still_for_longer_than_its_trust_period() {
    let (place, first) = network();
    drop(first);
    write_edited(&place, "network.toml", |network| {
        let timestamp_ms = Now::unix_ms() - (3 * DAY).as_millis() as u64;
        network.epoch = Some(Epoch { timestamp_ms, ..Epoch::default() });
        network.trust_period = Some(10 * DAY);
    });
    let first = place.start(RUN);
    first.wait_for("no_peers");
    hand_over(&place, &first, 2 * DAY);
    first.stop();

    write_edited(&place, "network.toml", |network| network.trust_period = Some(DAY));
    let first = place.start(RUN);
    let nodes = [start_beside(&place, "empty", &first), first];
    nodes.iter().for_each(|node| drop(node.wait_for("trust_expired")));
    let file = fs::read(place.path("network.toml")).unwrap();
    place.refuses("network current --datadir data --to network.toml", 1, &["trust period"]);
    assert_eq!(fs::read(place.path("network.toml")).unwrap(), file);

    follow_the_manual(&place);
    go_on(&place);
    nodes.iter().for_each(|node| drop(node.wait_for_block(3)));
}

#[test]
fn the_manual_restarts_a_network_with_two_histories_and_the_proof_does_not_halt_it_again() {
    restart_after_two_histories(start_beside);
}

#[test]
fn the_manual_restarts_a_network_with_two_histories_whose_nodes_find_each_other_by_discovery() {
    restart_after_two_histories(|place, datadir, peer| {
        place.start(&format!("{RUN} --datadir {datadir} {PLAIN_PEER}{}", peer.enode()))
    });
}

fn restart_after_two_histories(start_beside: fn(&Place, &str, &Running) -> Running) {
    let (place, first) = network();
    place.output("backup --datadir data --to thief");
    hand_over(&place, &first, Duration::ZERO);
    go_on(&place);
    let second = start_beside(&place, "second", &first);
    second.wait_for_block(2);

    // The retired keys sign a longer history.
    let thief = place.start(&format!("{RUN} --datadir thief"));
    (0..5).for_each(|_| set_balance(&place, "thief", KEPT, 666));
    thief.stop();
    let thief = start_beside(&place, "thief", &first);
    fs::copy(place.path("block.json"), place.path("stolen.json")).unwrap();
    [&first, &second, &thief].iter().for_each(|node| drop(node.wait_for("equivocation")));

    follow_the_manual(&place);
    place.refuses("submit stolen.json --datadir data", 1, &["no longer trusted"]);
    go_on(&place);
    for node in [&first, &second, &thief] {
        assert_eq!(node.wait_for_block(4)["lies"], 0);
        assert_eq!(node.call("eth_getBalance", json!([KEPT]))["result"], "0x5");
    }
}

#[test]
fn a_stopped_network_is_restarted_with_other_validators() {
    let (place, first) = network();
    extend(&place, "data", "ab", None);
    first.stop();
    let heir = place.output("key new c.key");
    let restart = "network restart --network network.toml --datadir data";
    place.output(&format!("{restart} --validator {heir} --to network.toml"));
    // A second restart from the same block keeps the validators of the first.
    place.output(&format!("{restart} --to network.toml"));

    // Until the node has run under the new file, its folder gives a block of the old validators.
    make_block(&place, &json!([]), "--key a.key --key b.key");
    let node = place.start(RUN);
    place.refuses("submit block.json --datadir data", 1, &["no longer trusted"]);
    make_block(&place, &json!([]), "--network network.toml --key c.key");
    place.output("submit block.json --datadir data");
    assert_eq!(node.wait_for_block(2)["epoch"], 2);
}

#[test]
fn a_node_that_trusts_nobody_takes_the_right_file_when_it_comes() {
    let (place, first) = network();
    extend(&place, "data", "ab", None);
    place.write("own.toml", "id = 8\nroot_interval = '2s'\nretained_roots = 8\n");
    let node =
        place.start(&format!("{RUN} --datadir own --network own.toml --peer {}", first.enode()));
    let enode = node.wait_for("no_validators")["enode"].clone();
    place.write("own.toml", "");
    node.wait_for_log("it is empty; the node keeps");
    place.output("network current --datadir data --to own.toml");
    assert_eq!(node.wait_for_block(1)["enode"], enode);
    assert_eq!(node.call("eth_chainId", json!([]))["result"], "0x9");
    assert_eq!(node.get("/ready"), 200);
}

#[test]
fn sighup_has_the_network_file_read_again_and_a_wrong_one_stops_nothing() {
    let (place, node) = network();
    extend(&place, "data", "ab", None);
    node.wait_for_block(1);
    node.signal(Signal::HUP);
    node.wait_for_log("the network file has not changed");

    write_edited(&place, "network.toml", |network| network.id = 10);
    node.signal(Signal::HUP);
    node.wait_for_log("keeps the network file that it had");
    assert_eq!(node.wait_until("its root", |status| status["number"] == 1)["network"], 9);

    write_edited(&place, "network.toml", |network| {
        (network.id, network.trust_period) = (9, Some(2 * DAY));
    });
    node.signal(Signal::HUP);
    node.wait_until("the new period", |status| status["trust_period_seconds"] == 172_800.0);
    extend(&place, "data", "ab", None);
    node.stop();
    assert!(!place.path("data/state/RUNNING").exists());
}

#[test]
fn a_file_that_comes_before_its_date_is_taken_once_that_has_passed() {
    let (place, node) = network();
    node.wait_for("no_peers");
    write_edited(&place, "network.toml", |network| {
        network.root_interval = Duration::from_millis(400);
        network.trust_period = Some(2 * DAY);
        network.epoch = Some(Epoch { timestamp_ms: Now::unix_ms() + 9_000, ..Epoch::default() });
    });
    node.wait_until("the new period", |status| status["trust_period_seconds"] == 172_800.0);
    assert_eq!(node.log().matches("taking the new network file").count(), 1);
}

#[test]
fn a_node_whose_head_is_from_the_future_takes_a_restarted_networks_file() {
    let (place, first) = network();
    extend(&place, "data", "ab", None);
    first.stop();
    write_edited(&place, "network.toml", |it| it.root_interval = Duration::from_millis(400));
    place.output("backup --datadir data --to second");
    // It takes a header from minutes ahead, as a node with the validator's wrong clock does.
    let first = place.start(&format!("{RUN} --fresh-intervals 1000"));
    let second = start_beside(&place, "second", &first);
    // Beside a fresh head, a header from the future is dropped.
    second.wait_until("its root is stale", |status| {
        status["root_age_seconds"].as_f64() > status["root_max_age_seconds"].as_f64()
    });
    make_block(&place, &json!([]), "");
    submit_dated(&place, &first, Now::unix_ms() + 300_000);
    second.wait_for("clock_off");

    place.output("network restart --network network.toml --datadir second --to network.toml");
    second.wait_until("the new epoch", |status| status["epoch"] == 1);
}

#[test]
fn a_node_that_cannot_start_again_under_a_new_file_says_that_it_is_stuck() {
    let (place, node) = network();
    node.stop();
    fs::create_dir(place.path("logs")).unwrap();
    let node = place.start(&format!("{RUN} --request-log logs/requests"));
    fs::remove_dir_all(place.path("logs")).unwrap();
    write_edited(&place, "network.toml", |network| network.trust_period = Some(2 * DAY));
    node.signal(Signal::HUP);
    node.wait_for_log("keeps trying to start again");

    let status = node.status();
    assert_eq!(status["reason_code"], "start_failed");
    assert!(status["reason"].as_str().unwrap().contains("request log"), "{status}");
    let metrics = node.metrics();
    assert!(metrics.contains("larkspur_stuck 1") && metrics.contains("larkspur_synced 0"));
    assert_eq!([node.get("/health"), node.get("/ready")], [200, 503]);

    fs::create_dir(place.path("logs")).unwrap();
    assert_eq!(node.wait_for("no_peers")["trust_period_seconds"], 172_800.0);
}

#[test]
fn a_network_file_that_is_replaced_keeps_its_mode_and_owner() {
    let (place, _node) = network();
    let path = place.path("network.toml");
    fs::set_permissions(&path, fs::Permissions::from_mode(0o660)).unwrap();
    // Only root may give a file away.
    chown(&path, Some(12_345), Some(54_321)).ok();
    let access = || fs::metadata(&path).map(|it| (it.mode(), it.uid(), it.gid())).unwrap();
    let before = access();
    place.output("network restart --network network.toml --datadir data --to network.toml");
    assert_eq!(access(), before);
}

#[test]
fn a_node_answers_at_its_earlier_blocks_after_a_kill_and_after_a_stop() {
    let (place, mut node) = network();
    for number in 1..=4 {
        set_balance(&place, "data", KEPT, 5 + number);
        if number % 2 == 0 {
            node.stop();
        } else {
            drop(node);
        }
        node = place.start(&format!("{RUN} --background-check"));
    }
    set_balance(&place, "data", KEPT, 10);
    assert_eq!(node.wait_for_block(5)["unbroken_from"], 0);
    for number in 0..=5 {
        let answer = node.call("eth_getBalance", json!([KEPT, format!("{number:#x}")]));
        assert_eq!(answer["result"], format!("{:#x}", 5 + number), "{answer}");
    }
}
