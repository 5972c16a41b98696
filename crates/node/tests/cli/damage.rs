//! A node whose disk has let it down puts that right by itself.

use std::fs;
use std::os::unix::fs::FileExt;

use alloy_primitives::keccak256;
use larkspur_store::{Options, Store};
use serde_json::json;

use crate::RUN;
use crate::common::{self, USER};
use crate::harness::{Place, Running, lose_parity, wait_until};

/// A place whose folder `data` is whole at block 0, a peer that is too, and the line that runs a
/// node on that folder with that peer.
fn with_peer() -> (Place, Running, String) {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    common::genesis(&place.path("peer/state"));
    let (header, block) = common::advance(&mut common::genesis(&place.path("validator")));
    let peer = place.start(&format!("{RUN} --datadir peer"));
    peer.submit(header.signed(), &block.encode());
    let line = format!("{RUN} --peer {}", peer.wait_for("following")["enode"].as_str().unwrap());
    (place, peer, line)
}

fn assert_recovers(node: &Running) {
    assert_eq!(node.wait_for("following")["number"], 1);
    assert_eq!(node.call("eth_getBalance", json!([USER]))["result"], "0x65");
}

#[test]
fn a_store_whose_every_file_is_ruined_is_fetched_again_and_the_identity_kept() {
    let (place, _peer, line) = with_peer();
    let key = "02".repeat(32);
    place.write("data/node.key", &key);
    for file in fs::read_dir(place.path("data/state")).unwrap() {
        fs::write(file.unwrap().path(), "nonsense").unwrap();
    }

    let node = place.start(&line);
    assert_recovers(&node);
    assert_eq!(fs::read_to_string(place.path("data/node.key")).unwrap(), key);
}

#[test]
fn a_damaged_store_is_repaired_in_its_own_folder() {
    let (place, _peer, line) = with_peer();
    place.flip_a_bit("data");
    place.refuses("verify --datadir data", 1, &["damaged"]);

    let node = place.start(&line);
    assert_recovers(&node);
    node.stop();
    place.output("verify --datadir data");
    let entries = fs::read_dir(place.path("data")).unwrap().map(|entry| entry.unwrap().path());
    assert!(entries.filter(|path| path.is_dir()).eq([place.path("data/state")]));
}

/// Flips a bit in a page of the store in `data` that no block touches.
fn rot_unseen(place: &Place) {
    let options = Options { network: 7, file_bytes: 1 << 10, ..Options::default() };
    Store::open(place.path("data/state"), options).unwrap().close().unwrap();
    place.flip_a_bit("data");
    Store::open(place.path("data/state"), Options::default()).unwrap();
}

#[test]
fn after_an_unclean_stop_damage_is_repaired_before_the_node_says_that_it_is_synced() {
    let (place, _peer, line) = with_peer();
    let node = place.start(&line);
    node.wait_for("following");
    drop(node);
    rot_unseen(&place);

    let node = place.start(&line);
    node.wait_for("following");
    node.stop();
    place.output("verify --datadir data");
}

#[test]
fn the_block_that_a_network_restarts_from_is_repaired_before_there_is_a_next() {
    let (place, peer, line) = with_peer();
    let node = place.start(&line);
    node.wait_for("following");
    node.stop();
    peer.stop();
    place.output("network restart --network network.toml --datadir peer --to network.toml");
    rot_unseen(&place);
    Store::repair(place.path("data/state"), Options::default(), || true).unwrap();
    let is_whole = || place.command("verify --datadir data").output().unwrap().status.success();
    assert!(!is_whole());

    let peer = place.start(&format!("{RUN} --datadir peer"));
    let node = place.start(&format!("{RUN} --peer {}", peer.enode()));
    wait_until("it is whole again", is_whole);
    assert_eq!(node.wait_for("no_fresh_root")["state"], "syncing");
}

#[test]
fn the_background_scrub_finds_rot_in_a_page_that_nobody_reads() {
    let (place, _peer, line) = with_peer();
    let node = place.start(&line);
    node.wait_for("following");
    node.stop();
    rot_unseen(&place);

    let node = place.start(&line);
    node.wait_for_log(
        "dropped the damaged records, and will fetch them again: lost 1 pages and 0 codes",
    );
    assert_recovers(&node);
    node.stop();
    place.output("verify --datadir data");
}

#[test]
fn a_backup_that_would_not_verify_fails_and_leaves_nothing() {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    rot_unseen(&place);
    place.refuses("backup --datadir data --to copy", 1, &["does not verify", "damaged"]);
    assert!(!place.path("copy").exists());
}

#[test]
fn a_store_that_damage_has_left_without_a_root_is_not_backed_up() {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    rot_unseen(&place);
    Store::repair(place.path("data/state"), Options::default(), || true).unwrap();
    place.refuses("backup --datadir data --to copy", 1, &["no complete root", "damage"]);
    assert!(!place.path("copy").exists());
}

#[test]
fn a_follower_that_damage_has_set_back_is_neither_exported_nor_backed_up() {
    let place = Place::new();
    let state = place.path("data/state");
    common::genesis(&state);
    let earlier = crate::harness::files(&state);
    let mut store = Store::open(&state, Options::default()).unwrap();
    common::advance(&mut store);
    store.save_applied(&[]).unwrap();
    drop(store);
    for name in ["00000002.log", "index.00000002.a", "index.00000002.b"] {
        fs::remove_file(state.join(name)).unwrap();
    }
    for (path, bytes) in
        earlier.iter().filter(|(path, _)| path.file_stem() == Some("mark".as_ref()))
    {
        fs::write(state.join(path), bytes).unwrap();
    }
    for line in ["export --datadir data", "backup --datadir data --to copy"] {
        place.refuses(line, 1, &["damage has cost this node block 1"]);
    }
}

#[test]
fn a_backup_takes_nothing_from_the_file_of_validators_but_one_sound_copy() {
    let (place, node) = crate::validating::network();
    crate::handovers::extend(&place, "data", "ab", Some("c"));
    node.stop();
    let mut bytes = std::fs::read(place.path("data/validators.rlp")).unwrap();
    let sound = bytes[..100].to_vec();
    bytes[50] ^= 1;
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(place.path("data/validators.rlp"), bytes).unwrap();

    place.output("backup --datadir data --to copy");
    let copied = std::fs::read(place.path("copy/validators.rlp")).unwrap();
    let (first, second) = copied.split_at(copied.len() / 2);
    assert!(first == second && first.starts_with(&sound));
}

#[test]
fn a_node_mends_the_damage_that_a_backup_has_met() {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    let node = place.start(RUN);
    node.wait_until("its store is open", |status| status["number"] == 0);
    place.write("data/state/index.00000001.a", "nonsense");
    place.write("data/state/index.00000001.b", "nonsense");
    place.refuses("backup --datadir data --to copy", 1, &["damaged", "the node has been told"]);
    wait_until("it has taken the report", || !place.path("data/state/DAMAGED").exists());
    let backup = || place.command("backup --datadir data --to copy").output().unwrap();
    wait_until("a backup can be made", || backup().status.success());
}

fn assert_tells_the_node_of_a_damaged_page(line: &str) {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    let node = place.start(RUN);
    node.wait_until("its store is open", |status| status["number"] == 0);
    let log = place.path("data/state/00000001.log");
    lose_parity(&log);
    let key = keccak256(USER);
    let at = fs::read(&log).unwrap().windows(16).rposition(|it| it == &key[16..]).unwrap();
    fs::File::options().write(true).open(log).unwrap().write_all_at(&[0; 16], at as u64).unwrap();
    place.write("changes.json", &json!([{"address": USER, "balance": "1"}]).to_string());
    place.refuses(line, 1, &["damaged", "the node has been told"]);
}

#[test]
fn a_block_that_meets_a_damaged_page_tells_the_node() {
    assert_tells_the_node_of_a_damaged_page("block changes.json --datadir data");
}

#[test]
fn so_does_verify() {
    assert_tells_the_node_of_a_damaged_page("verify --datadir data");
}

#[test]
fn so_does_export() {
    assert_tells_the_node_of_a_damaged_page("export --datadir data");
}

#[test]
fn damage_that_verify_meets_on_a_stopped_node_bars_blocks_and_is_mended_before_the_next_answer() {
    let (place, _peer, line) = with_peer();
    let node = place.start(&line);
    node.wait_for("following");
    node.stop();
    rot_unseen(&place);
    place.refuses("verify --datadir data", 1, &["damaged", "the node has been told"]);
    place.write("changes.json", "[]");
    place.refuses("block changes.json --datadir data", 1, &["has found the store in data damaged"]);

    let node = place.start(&line);
    assert_recovers(&node);
    node.stop();
    assert!(!place.path("data/state/DAMAGED").exists());
    place.output("verify --datadir data");
}

#[test]
fn every_command_that_meets_damage_on_a_stopped_node_leaves_a_report() {
    let root = common::genesis(&Place::new().path("state")).root();
    let pin = format!("pin data --root {root} --http 127.0.0.1:0");
    for line in ["export --datadir data", "backup --datadir data --to copy", &pin] {
        let place = Place::new();
        common::genesis(&place.path("data/state"));
        rot_unseen(&place);
        place.refuses(line, 1, &["damaged", "the node has been told"]);
        assert!(place.path("data/state/DAMAGED").exists(), "{line}");
    }
}

#[test]
fn a_node_on_another_machine_keeps_others_out_even_without_the_file_of_the_lock() {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    // A share passes on the locks of files, and not those of folders.
    for name in ["folder.larkspur-lock", "state/folder.larkspur-lock", "http@127.0.0.1:1"] {
        let path = place.path("data").join(name);
        let file = fs::File::create(&path).unwrap();
        file.lock().unwrap();
        let before = crate::harness::files(&place.path("data/state"));
        place.refuses(RUN, 1, &["locked"]);
        assert!(crate::harness::files(&place.path("data/state")) == before, "{name}");
        fs::remove_file(path).unwrap();
    }
}

#[test]
fn a_node_whose_only_copy_of_a_file_is_gone_says_what_to_do_and_takes_the_file_back() {
    let (place, node) = crate::validating::network();
    crate::handovers::extend(&place, "data", "ab", None);
    let number = node.status()["number"].as_u64().unwrap();
    node.stop();
    let (file, aside) = (place.path("data/state/00000001.log"), place.path("aside"));
    fs::rename(&file, &aside).unwrap();

    let node = place.start(RUN);
    let status =
        node.wait_until("it names the loss", |status| status["lost_root_number"] == number);
    assert!(status["state"] == "syncing" && status["kept_root_number"].is_null());
    assert!(status["warnings"].to_string().contains("bring it back"), "{status}");
    node.stop();
    fs::rename(&aside, &file).unwrap();
    place.start(RUN).wait_until("its root is back", |status| status["number"] == number);
}
