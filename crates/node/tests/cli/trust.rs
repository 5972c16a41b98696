//! What a node knows of its validators, across wrong network files, crashes and damage.

use std::fs;
use std::time::UNIX_EPOCH;

use larkspur_chain::Epoch;
use serde_json::{Value, json};

use crate::RUN;
use crate::handovers::{extend, write_edited};
use crate::harness::{Place, Running};
use crate::validating::{KEPT, SUBMIT, make_block, network};

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Writes the place's network file as `name`, with its first validators in office at this time.
fn write_dated(place: &Place, name: &str, timestamp_ms: u64) {
    let epoch = Some(Epoch { timestamp_ms, ..Epoch::default() });
    write_edited(place, name, |network| network.epoch = epoch);
}

/// Submits `block.json` by JSON-RPC, and returns the reply.
fn submit(place: &Place, node: &Running) -> Value {
    let file: Value = serde_json::from_slice(&fs::read(place.path("block.json")).unwrap()).unwrap();
    node.call("larkspur_submitBlock", json!([file["header"], file["block"]]))
}

#[test]
fn a_wrong_network_file_is_not_trusted_once_the_right_one_is_back_and_costs_no_handover() {
    let (place, node) = network();
    extend(&place, "data", "ab", Some("c"));
    extend(&place, "data", "c", None);
    node.stop();
    let stranger = place.output("key new x.key");
    place.output(&format!(
        "network restart --network network.toml --datadir data --validator {stranger} --to wrong.toml"
    ));
    let node = place.start(&format!("{RUN} --network wrong.toml"));
    node.wait_until("its root", |status| status["number"] == 2);
    node.stop();

    let node = place.start(RUN);
    assert_eq!(node.status()["epoch"], 1);
    node.wait_for_log("do not follow from this network file");
    make_block(&place, &json!([]), "--network wrong.toml --key x.key");
    place.refuses(SUBMIT, 1, &["refused"]);
    extend(&place, "data", "c", None);
}

#[test]
fn a_network_file_from_the_future_is_refused() {
    let (place, node) = network();
    node.stop();
    write_dated(&place, "early.toml", now_ms() + 86_400_000);
    place.refuses(&format!("{RUN} --network early.toml"), 1, &["[epoch]", "clock is behind"]);
}

#[test]
fn two_fresh_headers_for_one_number_stop_reads_also_after_a_crash() {
    let (place, node) = network();
    make_block(&place, &json!([{ "address": KEPT, "nonce": 7 }]), "--key a.key --key b.key");
    fs::rename(place.path("block.json"), place.path("rival.json")).unwrap();
    place.forget_what_was_signed();
    extend(&place, "data", "ab", None);
    place.refuses("submit rival.json --datadir data", 1, &["already signed another header"]);
    drop(node);

    let node = place.start(RUN);
    let status = node.wait_until("its start", |status| status["reason_code"] != "starting");
    assert_eq!(status["reason_code"], "equivocation");
    node.wait_until("the count", |status| status["equivocations"] == 1);
}

#[test]
fn a_rival_of_an_earlier_block_stops_reads_though_the_node_has_restarted_and_has_no_peer() {
    let (place, node) = network();
    make_block(&place, &json!([{ "address": KEPT, "nonce": 7 }]), "--key a.key --key b.key");
    fs::rename(place.path("block.json"), place.path("rival.json")).unwrap();
    place.forget_what_was_signed();
    (0..2).for_each(|_| extend(&place, "data", "ab", None));
    node.stop();

    let node = place.start(RUN);
    place.refuses("submit rival.json --datadir data", 1, &["already signed another header"]);
    node.wait_until("the count", |status| status["equivocations"] == 1);
    node.wait_for("equivocation");
    assert_eq!(node.call("eth_getBalance", json!([KEPT]))["error"]["code"], -32002);
}

#[test]
fn a_node_that_has_said_equivocation_says_so_after_a_crash_with_or_without_a_trust_period() {
    let (place, first) = network();
    place.output("backup --datadir data --to thief");
    let thief = place.start(&format!("{RUN} --datadir thief"));
    (0..2).for_each(|_| extend(&place, "thief", "ab", None));
    thief.stop();
    place.forget_what_was_signed();
    extend(&place, "data", "ab", Some("c"));
    write_edited(&place, "fixed.toml", |network| network.trust_period = None);

    for file in ["network.toml", "fixed.toml"] {
        // A thief's node that has been shown the proof halts too, so each case has its own.
        place.output(&format!("backup --datadir thief --to {file}.thief"));
        let thief = place.start(&format!("{RUN} --datadir {file}.thief"));
        thief.wait_until("its root", |status| status["number"] == 2);
        place.forget_what_was_signed();
        extend(&place, &format!("{file}.thief"), "ab", None);
        let line = format!("{RUN} --datadir {file}.data --network {file}");
        let node = place.start(&format!("{line} --peer {}", thief.enode()));
        node.wait_for_block(3);
        node.stop();
        let node =
            place.start(&format!("{line} --peer {} --peer {}", thief.enode(), first.enode()));
        node.wait_until("the proof", |status| status["reason_code"] == "equivocation");
        drop(node);
        let node = place.start(&line);
        let status = node.wait_until("its start", |status| status["reason_code"] != "starting");
        assert_eq!(status["reason_code"], "equivocation", "{file}");
    }
}

#[test]
fn a_crash_does_not_shorten_the_trust() {
    let (place, node) = network();
    node.stop();
    // That is less than a 64th of the period ago, so no header makes a save due.
    write_dated(&place, "network.toml", now_ms() - 1_000_000);
    let node = place.start(RUN);
    extend(&place, "data", "ab", None);
    drop(node);
    let is_renewed =
        |status: &Value| status["trust_left_seconds"].as_f64() > Some(86_400.0 - 900.0);
    place.start(RUN).wait_until("the trust that it had", is_renewed);
}

#[test]
fn a_handover_that_cannot_be_saved_is_not_called_refused_and_no_block_is_applied_after_it() {
    let (place, node) = network();
    extend(&place, "data", "ab", Some("c"));
    let record = place.path("data/validators.rlp");
    fs::remove_file(&record).unwrap();
    fs::create_dir(&record).unwrap();

    let heir = place.output("key new d.key");
    make_block(&place, &json!([]), &format!("--key c.key --next-validator {heir}"));
    assert_eq!(submit(&place, &node)["error"]["code"], -32020);
    place.refuses(SUBMIT, 1, &["not confirmed yet", "submit the same one again"]);
    make_block(&place, &json!([]), "--key d.key");
    assert_eq!(submit(&place, &node)["error"]["code"], -32020);
    assert_eq!(node.status()["number"], 2);

    fs::remove_dir(&record).unwrap();
    place.output(SUBMIT);
}

#[test]
fn submit_says_that_the_outcome_is_unknown_if_the_node_hangs_up() {
    let (place, _node) = network();
    make_block(&place, &json!([]), "--key a.key --key b.key");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("submit block.json --http {}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().for_each(drop));
    place.refuses(&line, 1, &["not known whether the node took the block"]);
}
