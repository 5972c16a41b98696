//! Validators who hand over, whose trust runs out, and who sign two histories.

use std::time::Duration;
use std::{fs, thread};

use alloy_primitives::Bytes;
use larkspur_chain::{Epoch, Network, SecretKey, SignedHeader, address_of};
use larkspur_sync::Now;
use serde_json::{Value, json};

use crate::RUN;
use crate::harness::{Place, Running};
use crate::validating::{KEPT, SUBMIT, make_block, network, set_balance};

/// Has the node in `datadir` apply a block that `signers` sign, and that hands over to a new key
/// `heir` if there is one. Keys are named by letters.
pub(crate) fn extend(place: &Place, datadir: &str, signers: &str, heir: Option<&str>) {
    let mut flags: String = signers.chars().map(|key| format!(" --key {key}.key")).collect();
    if let Some(heir) = heir {
        flags += &format!(" --next-validator {}", place.output(&format!("key new {heir}.key")));
    }
    place.write("changes.json", "[]");
    place.write(
        "block.json",
        &place.output(&format!("block changes.json --datadir {datadir} {flags}")),
    );
    place.output(&format!("submit block.json --datadir {datadir}"));
}

pub(crate) fn join(place: &Place, datadir: &str, file: &str, peer: &Running) -> Running {
    place.start(&format!("{RUN} --datadir {datadir} --network {file} --peer {}", peer.enode()))
}

/// Writes the place's network file as `name`, after an `edit`.
pub(crate) fn write_edited(place: &Place, name: &str, edit: impl FnOnce(&mut Network)) {
    let text = fs::read_to_string(place.path("network.toml")).unwrap();
    let mut network = Network::parse(&text).unwrap();
    edit(&mut network);
    place.write(name, &network.to_toml());
}

#[test]
fn joins_following_restarts_and_backups_carry_on_across_handovers_and_an_expired_file_does_not() {
    let (place, first) = network();
    extend(&place, "data", "ab", Some("c"));
    extend(&place, "data", "c", Some("d"));
    extend(&place, "data", "d", None);
    let joiner = join(&place, "joiner", "network.toml", &first);
    joiner.wait_for_block(3);
    extend(&place, "data", "d", Some("e"));
    extend(&place, "data", "e", None);
    assert_eq!(joiner.wait_for_block(5)["epoch"], 3);
    joiner.wait_for_log("this is epoch 3");
    place.output("backup --datadir joiner --to copy");
    place.write("current.toml", &place.output("network current --datadir joiner"));
    drop(joiner);

    // The first validators were last known to be in office in 1970.
    write_edited(&place, "expired.toml", |network| network.epoch = Some(Epoch::default()));
    for datadir in ["joiner", "copy"] {
        join(&place, datadir, "expired.toml", &first).wait_for_block(5);
    }
    let late = join(&place, "late", "expired.toml", &first);
    let status = late.wait_until("its peer", |status| {
        status["peers"] != json!([]) && status["reason_code"] != "starting"
    });
    assert_eq!((&status["reason_code"], &status["lies"]), (&json!("trust_expired"), &json!(0)));
    assert!(status["advice"].as_str().unwrap().contains("larkspur network current"));
    place.refuses("network current --datadir late", 1, &["syncing", "trust period"]);
    drop(late);
    join(&place, "late", "current.toml", &first).wait_for_block(5);
}

#[test]
fn the_first_network_file_joins_from_a_peer_that_began_with_a_later_one() {
    join_across_three_files(|place, name, node, follower| {
        node.stop();
        place.go_on(name, follower.status()["number"].as_u64().unwrap());
        follower
    });
}

#[test]
fn so_it_does_if_each_earlier_node_was_killed() {
    join_across_three_files(|place, name, node, follower| {
        let number = follower.status()["number"].as_u64().unwrap();
        drop(node);
        drop(follower);
        let node = place.start(&format!("{RUN} --datadir {name} --network {name}.toml"));
        place.go_on(name, number);
        node
    });
}

/// `take_over` ends a node, and returns its follower, whose name it is given.
fn join_across_three_files(take_over: fn(&Place, &str, Running, Running) -> Running) {
    let (place, first) = network();
    extend(&place, "data", "ab", Some("c"));
    extend(&place, "data", "c", None);
    first.wait_for_block(2);
    place.output("network current --datadir data --to second.toml");
    let second = join(&place, "second", "second.toml", &first);
    second.wait_for_block(2);
    let second = take_over(&place, "second", first, second);
    extend(&place, "second", "c", Some("d"));
    extend(&place, "second", "d", None);
    place.output("network current --datadir second --to third.toml");
    let third = join(&place, "third", "third.toml", &second);
    third.wait_for_block(4);
    let third = take_over(&place, "third", second, third);
    extend(&place, "third", "d", Some("e"));
    extend(&place, "third", "e", None);

    let status = join(&place, "joiner", "network.toml", &third).wait_for_block(6);
    assert_eq!((&status["epoch"], &status["lies"]), (&json!(3), &json!(0)));
}

#[test]
fn the_first_network_file_joins_from_a_later_one_after_many_handovers_of_the_largest_set() {
    const LAST: u64 = 40;
    let (place, first) = network();
    let key = |n: u16| SecretKey::from_secret_bytes(alloy_primitives::keccak256(n.to_be_bytes()).0);
    let keys = Vec::from_iter((0..256).map(|n| key(n).unwrap()));
    let set = Vec::from_iter(keys.iter().map(address_of));
    let heirs = String::from_iter(set.iter().map(|heir| format!(" --next-validator {heir}")));
    make_block(&place, &json!([]), &format!("--key a.key --key b.key{heirs}"));
    place.output(SUBMIT);

    let file: Value = serde_json::from_slice(&fs::read(place.path("block.json")).unwrap()).unwrap();
    let [header, block] =
        ["header", "block"].map(|it| file[it].as_str().unwrap().parse::<Bytes>().unwrap());
    let mut last = alloy_rlp::decode_exact::<SignedHeader>(header).unwrap().header;
    for number in 2..=LAST {
        let next = if number < LAST { set.clone() } else { Vec::new() };
        let child = last.child(Now::unix_ms().max(last.timestamp_ms + 1), last.root, &block);
        let signed = SignedHeader::unsigned(child, next).signed_by(&keys[..171]);
        let header = Bytes::from(alloy_rlp::encode(&signed));
        let answer = first.call("larkspur_submitBlock", json!([header, block]));
        assert!(answer["result"].is_string(), "{answer}");
        last = signed.header;
    }
    first.wait_for_block(LAST);
    place.output("network current --datadir data --to second.toml");
    let text = fs::read_to_string(place.path("second.toml")).unwrap();
    assert_eq!(Network::parse(&text).unwrap().handovers.len() as u64, LAST - 1);
    let second = join(&place, "second", "second.toml", &first);
    second.wait_for_block(LAST);
    drop(first);

    assert_eq!(place.output("network current --datadir second"), text);
    let status = join(&place, "joiner", "network.toml", &second).wait_for_block(LAST);
    assert_eq!((&status["epoch"], &status["lies"]), (&json!(LAST - 1), &json!(0)));
}

#[test]
fn a_new_validator_joins_with_a_file_from_just_after_its_handover_and_makes_the_next_block() {
    let (place, first) = network();
    extend(&place, "data", "ab", Some("c"));
    first.wait_for_block(1);
    place.output("network current --datadir data --to current.toml");
    let heir = join(&place, "heir", "current.toml", &first);
    heir.wait_for_block(1);
    extend(&place, "heir", "c", None);
    first.wait_for_block(2);
}

#[test]
fn a_damaged_record_of_handovers_is_fetched_again_and_a_file_without_a_period_follows_none() {
    let (place, first) = network();
    extend(&place, "data", "ab", Some("c"));
    extend(&place, "data", "c", None);
    let joiner = join(&place, "joiner", "network.toml", &first);
    joiner.wait_for_block(2);
    joiner.stop();
    let mut record = fs::read(place.path("joiner/validators.rlp")).unwrap();
    // The same bit of both copies.
    for at in [100, record.len() / 2 + 100] {
        record[at] ^= 1;
    }
    fs::write(place.path("joiner/validators.rlp"), record).unwrap();
    join(&place, "joiner", "network.toml", &first).wait_for_block(2);

    write_edited(&place, "fixed.toml", |network| network.trust_period = None);
    let status = join(&place, "fixed", "fixed.toml", &first).wait_for("trust_expired");
    assert!(status["reason"].as_str().unwrap().contains("no trust_period"));
    assert_eq!(status["lies"], 0);
}

#[test]
fn a_lone_node_that_crashed_before_it_recorded_a_handover_takes_the_next_block() {
    let (place, node) = network();
    extend(&place, "data", "ab", Some("c"));
    drop(node);
    // The block becomes durable before the record does.
    fs::remove_file(place.path("data/validators.rlp")).unwrap();

    let node = place.start(RUN);
    node.wait_until("its root", |status| status["number"] == 1);
    extend(&place, "data", "c", None);
    node.wait_for_block(2);
}

#[test]
#[should_panic = "a linked block is refused"]
fn known_issue_a_restored_node_takes_the_blocks_from_before_its_renewed_network_file() {
    let (place, node) = network();
    place.output("backup --datadir data --to restored");
    for (number, flags) in ["--key a.key --key b.key", "--key c.key"].into_iter().enumerate() {
        let heir = if number == 0 {
            format!("--next-validator {}", place.output("key new c.key"))
        } else {
            String::new()
        };
        crate::validating::make_block(&place, &json!([]), &format!("{flags} {heir}"));
        place.output(crate::validating::SUBMIT);
        fs::rename(place.path("block.json"), place.path(&format!("{number}.json"))).unwrap();
    }
    place.output("network current --datadir data --to current.toml");
    node.stop();

    let submit = "submit 0.json 1.json --datadir restored";
    let node = place.start(&format!("{RUN} --datadir restored --network current.toml"));
    node.wait_until("its root", |status| status["number"] == 0);
    let output = place.command(submit).output().unwrap();
    if output.status.success() {
        return;
    }
    assert!(String::from_utf8_lossy(&output.stderr).contains("a network file of that epoch"));
    node.stop();
    let node = place.start(&format!("{RUN} --datadir restored"));
    node.wait_until("its root", |status| status["number"] == 0);
    place.output(submit);
    node.wait_for_block(2);
    panic!("a linked block is refused");
}

#[test]
fn two_histories_leave_a_node_syncing_over_a_restart_until_it_is_given_a_newer_network_file() {
    let (place, first) = network();
    place.output("backup --datadir data --to other");
    let other = place.start(&format!("{RUN} --datadir other"));
    for (datadir, heir) in [("data", "c"), ("other", "d")] {
        place.forget_what_was_signed();
        extend(&place, datadir, "ab", Some(heir));
        extend(&place, datadir, heir, None);
    }
    place.write("current.toml", &place.output("network current --datadir data"));

    let line = format!("{RUN} --datadir joiner --peer {} --peer {}", first.enode(), other.enode());
    let joiner = place.start(&line);
    let status = joiner.wait_for("equivocation");
    assert_eq!(
        (&status["last_equivocation"]["numbers"], &status["lies"]),
        (&json!([1, 1]), &json!(0))
    );
    assert_eq!(joiner.call("eth_getBalance", json!([KEPT]))["error"]["code"], -32002);
    joiner.stop();
    drop((first, other));
    place.start(&line).wait_for("equivocation");

    let first = place.start(&format!("{RUN} --network current.toml"));
    extend(&place, "data", "c", None);
    join(&place, "joiner", "current.toml", &first).wait_for_block(3);
}

#[test]
fn two_headers_for_one_number_are_in_the_log_status_and_metrics_of_every_node() {
    let (place, first) = network();
    place.write("changes.json", &json!([{ "address": KEPT, "nonce": 7 }]).to_string());
    let rival = place.output("block changes.json --datadir data --key a.key --key b.key");
    place.forget_what_was_signed();
    extend(&place, "data", "ab", None);
    let second = join(&place, "second", "network.toml", &first);
    second.wait_for_block(1);
    assert!(second.metrics().contains("larkspur_equivocations_total 0"));

    place.write("rival.json", &rival);
    place.refuses("submit rival.json --datadir data", 1, &["already signed another header"]);
    for node in [&first, &second] {
        node.wait_for_log("equivocated: header 1 (0x");
        let status = node.wait_for("equivocation");
        assert!(status["warnings"].to_string().contains("equivocated"));
        assert!(node.metrics().contains("larkspur_equivocations_total 1"));
    }
    second.stop();
    let second = join(&place, "second", "network.toml", &first);
    second.wait_for("equivocation");
    assert_eq!(second.call("eth_getBalance", json!([KEPT]))["error"]["code"], -32002);
}

#[test]
fn after_two_headers_for_one_number_nothing_is_read_from_the_history_that_lost() {
    let (place, first) = network();
    place.output("backup --datadir data --to loser");
    let loser = place.start(&format!("{RUN} --datadir loser"));
    set_balance(&place, "data", KEPT, 111);
    place.forget_what_was_signed();
    set_balance(&place, "loser", KEPT, 666);
    // A node confirms its first block a moment before it begins to answer reads.
    loser.wait_for("following");
    let block = loser.call("eth_getBlockByNumber", json!(["0x1", false]));
    let lost = block["result"]["hash"].clone();
    assert!(lost.is_string(), "{block}");
    loser.stop();

    write_edited(&place, "quick.toml", |network| network.root_interval = Duration::from_secs(1));
    let line = format!(
        "{RUN} --datadir loser --network quick.toml --fresh-intervals 3 --peer {}",
        first.enode()
    );
    let loser = place.start(&line);
    extend(&place, "data", "ab", None);
    let lost_hash = lost.as_str().unwrap();
    let is_halted = |status: &Value| status["last_equivocation"]["numbers"] == json!([1, 2]);
    let status =
        loser.wait_until("the halt", |it| is_halted(it) && it["reason_code"] == "equivocation");
    assert!(status["reason"].as_str().unwrap().contains(lost_hash), "{status}");
    loser.stop();
    let loser = place.start(&format!("{line} --give-up-block {lost_hash}"));
    let read = |block| loser.call("eth_getBalance", json!([KEPT, block]));
    // The chain goes on until the node, which waits out the two headers, has answered in earnest.
    let answers = (0..400).find_map(|_| {
        extend(&place, "data", "ab", None);
        thread::sleep(Duration::from_millis(300));
        let has_moved_on = loser.status()["number"].as_u64() > Some(1);
        let answers = [json!("latest"), json!("0x1"), json!({ "blockHash": lost })].map(read);
        let is_synced = answers.iter().all(|answer| answer["error"]["code"] != -32002);
        (has_moved_on && is_synced).then_some(answers)
    });
    let [latest, by_number, by_hash] = answers.expect("it never followed the history that went on");
    assert_eq!(latest["result"], "0x6f");
    assert_eq!(by_hash["error"]["code"], -32001);
    // It may have healed to the winner, or past it.
    assert!(by_number["result"] == "0x6f" || by_number["error"]["code"] == -32001, "{by_number}");
}

#[test]
fn a_longer_history_is_kept_under_the_other_ones_current_file_and_is_left_under_a_restart() {
    let (place, first) = network();
    place.output("backup --datadir data --to loser");
    let loser = place.start(&format!("{RUN} --datadir loser"));
    set_balance(&place, "loser", KEPT, 666);
    (0..3).for_each(|_| extend(&place, "loser", "ab", None));
    loser.stop();
    place.forget_what_was_signed();
    extend(&place, "data", "ab", Some("c"));
    extend(&place, "data", "c", None);

    place.write("current.toml", &place.output("network current --datadir data"));
    let loser = join(&place, "loser", "current.toml", &first);
    // That file does not vouch for the signers of its block, so it accuses nobody.
    assert_eq!(loser.wait_for("unlinked")["equivocations"], 0);
    assert!(place.output("verify --datadir loser").contains("block 4"));
    drop((first, loser));

    place.output("network restart --network current.toml --datadir data --to current.toml");
    crate::validating::make_block(&place, &json!([]), "--network current.toml --key c.key");
    let first = place.start(&format!("{RUN} --network current.toml"));
    place.output(crate::validating::SUBMIT);
    let loser = join(&place, "loser", "current.toml", &first);
    assert_eq!(loser.wait_for("following")["number"], 3);
    assert_eq!(loser.call("eth_getBalance", json!([KEPT]))["result"], "0x5");
}

#[test]
fn no_block_is_made_on_a_halted_node_that_has_no_peers_until_the_network_is_restarted() {
    let (place, node) = network();
    place.output("backup --datadir data --to second");
    extend(&place, "data", "ab", None);
    place.forget_what_was_signed();
    let second = place.start(&format!("{RUN} --datadir second"));
    set_balance(&place, "second", KEPT, 666);
    set_balance(&place, "second", KEPT, 667);
    second.stop();
    place.forget_what_was_signed();
    let second = join(&place, "second", "network.toml", &node);
    node.wait_for("equivocation");
    drop(second);
    node.stop();
    std::fs::remove_file(place.path("data/peers.txt")).ok();

    let line = "block changes.json --datadir data --key a.key --key b.key";
    let node = place.start(RUN);
    node.wait_for("equivocation");
    place.refuses(line, 1, &["halted", "network restart"]);
    node.stop();
    place.refuses(line, 1, &["halted", "network restart"]);

    let node = place.start(RUN);
    place.output("network restart --network network.toml --datadir data --to restarted.toml");
    crate::validating::make_block(
        &place,
        &json!([]),
        "--network restarted.toml --key a.key --key b.key",
    );
    std::fs::rename(place.path("restarted.toml"), place.path("network.toml")).unwrap();
    node.wait_until("the new file", |status| status["epoch"] == 1);
    place.output(crate::validating::SUBMIT);
    extend(&place, "data", "ab", None);
    node.wait_for_block(3);
}
