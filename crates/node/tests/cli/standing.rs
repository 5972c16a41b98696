//! What commands and a start make of a store that is half healed, or is not this network's.

use std::path::PathBuf;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::Block;
use larkspur_store::{Options, Store, Submitted};
use serde_json::json;

use crate::RUN;
use crate::handovers::{extend, write_edited};
use crate::harness::{Place, files};
use crate::validating::{KEPT, SUBMIT, make_block, network, set_balance};

/// Leaves the store on its way to a later root.
fn begin_a_heal(place: &Place) {
    let mut store = Store::open(place.path("data/state"), Options::default()).unwrap();
    let block = Block { codes: vec![Bytes::from([1])], ..Block::default() };
    store.roll_forward(&[block], Default::default()).unwrap();
    store.close().unwrap();
}

/// Takes from the store's log all that a node wrote before it was killed.
pub(crate) fn lose_the_last_run(place: &Place) {
    let state = place.path("data/state");
    let is_log = |path: &PathBuf| path.extension() == Some("log".as_ref());
    std::fs::remove_file(files(&state).into_keys().rfind(is_log).unwrap()).unwrap();
    Store::repair(&state, Options::default(), || true).unwrap();
}

#[test]
fn block_signs_no_number_again_on_a_node_that_was_healing_and_a_restart_goes_on_from_it() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    begin_a_heal(&place);

    place.write("changes.json", "[]");
    place.refuses("block changes.json --datadir data --key a.key", 1, &["was healing", "after 1"]);
    place.output("network restart --network network.toml --datadir data --to network.toml");
    make_block(&place, &json!([]), "--network network.toml --key a.key --key b.key");
    let node = place.start(RUN);
    place.output(SUBMIT);
    node.wait_for_block(2);
}

#[test]
fn a_store_of_another_genesis_is_refused_and_left_alone_even_if_it_needs_a_repair() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    write_edited(&place, "network.toml", |network| {
        network.genesis.as_mut().unwrap().hash = B256::repeat_byte(1);
    });
    std::fs::remove_file(place.path("data/state/mark")).unwrap();
    let before = files(&place.path("data/state"));
    place.refuses(RUN, 1, &["another genesis"]);
    assert_eq!(files(&place.path("data/state")), before);
}

#[test]
fn no_command_goes_by_an_earlier_block_when_damage_has_cost_a_confirmed_one() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    let node = place.start(RUN);
    set_balance(&place, "data", KEPT, 20);
    drop(node);
    lose_the_last_run(&place);

    place.refuses("block changes.json --datadir data --key a.key", 1, &["block 2", "confirmed"]);
    place.refuses("backup --datadir data --to copy", 1, &["block 2", "confirmed"]);
    place.refuses("verify --datadir data", 1, &["block 1 is sound", "block 2", "confirmed"]);
    let node = place.start(RUN);
    node.wait_until("block 2", |status| status["number"] == 2);
    assert!(place.output("backup --datadir data --to copy").contains("block 2"));
}

#[test]
fn block_signs_no_number_again_on_a_follower_that_damage_has_set_back() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    place.output("backup --datadir data --to other");
    let other = place.start(&format!("{RUN} --datadir other"));
    set_balance(&place, "other", KEPT, 20);
    let node = place.start(&format!("{RUN} --peer {}", other.enode()));
    node.wait_for_block(2);
    drop(node);
    lose_the_last_run(&place);

    place.refuses("block changes.json --datadir data --key a.key", 1, &["back from block 2"]);
    let restart = "network restart --network network.toml --datadir data --to network.toml";
    for line in [restart, &format!("{restart} --give-up 1")] {
        place.refuses(line, 1, &["back from block 2", "--give-up 2"]);
    }
    place.output(&format!("{restart} --give-up 2"));
    let first = "block changes.json --datadir data --network network.toml --key a.key --key b.key";
    place.output(&place.with_consent(first, "--sign-below"));
}

#[test]
fn export_gives_no_earlier_state_when_damage_has_cost_a_confirmed_block() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    let node = place.start(RUN);
    set_balance(&place, "data", KEPT, 20);
    let exported = place.output("export --datadir data");
    drop(node);
    lose_the_last_run(&place);

    place.refuses("verify --datadir data", 1, &["block 1 is sound"]);
    place.refuses("export --datadir data", 1, &["block 2", "confirmed"]);
    let node = place.start(RUN);
    node.wait_until("block 2", |status| status["number"] == 2);
    assert_eq!(place.output("export --datadir data"), exported);
}

#[test]
fn block_takes_no_handover_for_a_restart_and_signs_no_number_again_after_it() {
    let (place, node) = network();
    extend(&place, "data", "ab", Some("c"));
    node.stop();
    place.output("backup --datadir data --to earlier");
    let node = place.start(RUN);
    make_block(&place, &json!([{ "address": KEPT, "balance": 20 }]), "--key c.key");
    place.output(SUBMIT);
    place.output("network current --datadir data --to current.toml");
    drop(node);
    lose_the_last_run(&place);

    // A node's settings give the command its network file.
    let line = "LARKSPUR_NETWORK=current.toml block changes.json --datadir data --key c.key";
    place.refuses(line, 1, &["block 2", "confirmed"]);
    for path in files(&place.path("data/state")).into_keys() {
        if path.file_stem() == Some("blocks".as_ref()) {
            std::fs::remove_file(path).unwrap();
        }
    }
    place.refuses(line, 1, &["damage", "block 2"]);

    std::fs::remove_dir_all(place.path("data/state")).unwrap();
    std::fs::rename(place.path("earlier/state"), place.path("data/state")).unwrap();
    begin_a_heal(&place);
    place.refuses(line, 1, &["was healing", "after 1"]);
}

#[test]
fn block_signs_the_first_number_after_a_restart_again_only_after_another_restart() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    let restart = "network restart --network network.toml --datadir data --to network.toml";
    let flags = "--network network.toml --key a.key --key b.key";
    place.output(restart);
    make_block(&place, &json!([{ "address": KEPT, "balance": 20 }]), flags);
    let node = place.start(RUN);
    place.output(SUBMIT);
    drop(node);
    lose_the_last_run(&place);

    let line = format!("block changes.json --datadir data {flags}");
    place.refuses(&line, 1, &["block 2", "confirmed"]);
    place.refuses(restart, 1, &["back from block 2"]);
    place.output(&format!("{restart} --give-up 2"));
    place.output(&place.with_consent(&line, "--sign-below"));
}

/// A node that is back at block 1, and has lost two handovers and a block after them. `other` is its backup there.
fn behind_two_lost_handovers() -> Place {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    place.output("backup --datadir data --to other");
    let node = place.start(RUN);
    set_balance(&place, "data", KEPT, 20);
    extend(&place, "data", "ab", Some("c"));
    extend(&place, "data", "c", Some("d"));
    extend(&place, "data", "d", None);
    drop(node);
    lose_the_last_run(&place);
    place.refuses("verify --datadir data", 1, &["block 1 is sound"]);
    place
}

#[test]
fn a_restart_from_another_nodes_store_gives_up_lost_handovers() {
    let place = behind_two_lost_handovers();
    let heir = place.output("key new e.key");
    let restart = "network restart --network network.toml --datadir other --to network.toml";
    place.output(&format!("{restart} --validator {heir}"));
    make_block(&place, &json!([]), "--network network.toml --key e.key");
}

#[test]
fn lost_handovers_are_not_missed_once_the_node_has_followed_a_restart_from_another_store() {
    let place = behind_two_lost_handovers();
    let heir = place.output("key new e.key");
    let restart = "network restart --network network.toml --datadir other --to network.toml";
    place.output(&format!("{restart} --validator {heir}"));
    let first = "block changes.json --network network.toml --datadir other --key e.key";
    place.write("block.json", &place.output(first));
    let other = place.start(&format!("{RUN} --datadir other"));
    place.output("submit block.json --datadir other");
    let node = place.start(&format!("{RUN} --peer {}", other.enode()));
    node.wait_for_block(2);
    assert!(place.output("backup --datadir data --to copy").contains("block 2"));
}

#[test]
fn a_restart_gives_up_a_lost_block_however_many_handovers_were_lost_with_it() {
    let place = behind_two_lost_handovers();
    let heir = place.output("key new e.key");
    let restart = "network restart --network network.toml --datadir data --to network.toml";
    place.output(&format!("{restart} --validator {heir} --give-up 5"));
    make_block(&place, &json!([]), "--network network.toml --key e.key");
    let node = place.start(RUN);
    place.output(SUBMIT);
    node.wait_for_block(2);
}

#[test]
fn a_lost_block_is_not_missed_once_the_node_has_followed_a_restart_that_gave_it_up() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    place.output("backup --datadir data --to other");
    let node = place.start(RUN);
    set_balance(&place, "data", KEPT, 20);
    set_balance(&place, "data", KEPT, 30);
    drop(node);
    lose_the_last_run(&place);

    place.output("network restart --network network.toml --datadir other --to network.toml");
    let first = "block changes.json --network network.toml --datadir other --key a.key --key b.key";
    place.write("block.json", &place.output(&place.with_consent(first, "--sign-below")));
    let other = place.start(&format!("{RUN} --datadir other"));
    place.output("submit block.json --datadir other");
    let node = place.start(&format!("{RUN} --peer {}", other.enode()));
    node.wait_for_block(2);

    assert_eq!(place.output("export --datadir data"), place.output("export --datadir other"));
    assert!(place.output("backup --datadir data --to copy").contains("block 2"));
    set_balance(&place, "data", KEPT, 40);
    other.wait_for_block(3);
}

/// Without the lost blocks, only the history of the validators shows that the restart has given them up.
#[test]
fn commands_accept_a_node_without_its_block_log_after_a_restart_from_another_store() {
    let place = behind_two_lost_handovers();
    let store = Store::open_to_read(place.path("data/state")).unwrap();
    let lost = store.submitted().unwrap().unwrap().header;
    drop(store);
    for path in files(&place.path("data/state")).into_keys() {
        if path.file_stem() == Some("blocks".as_ref()) {
            std::fs::remove_file(path).unwrap();
        }
    }
    let store = Store::open(place.path("data/state"), Options::default()).unwrap();
    store.save_submitted(&Submitted { header: lost, block: Bytes::new() }).unwrap();
    store.close().unwrap();

    let heir = place.output("key new e.key");
    let restart = "network restart --network network.toml --datadir other --to network.toml";
    place.output(&format!("{restart} --validator {heir}"));
    let other = place.start(&format!("{RUN} --datadir other"));
    let node = place.start(&format!("{RUN} --peer {}", other.enode()));
    for number in 2..=5 {
        let next = "block changes.json --network network.toml --datadir other --key e.key";
        place.write("block.json", &place.output(next));
        place.output("submit block.json --datadir other");
        node.wait_for_block(number);
        place.output("block changes.json --datadir data");
        place.output(&format!("backup --datadir data --to copy{number}"));
    }
}

#[test]
fn no_command_goes_by_a_block_that_a_restart_gave_up_after_the_loss_of_the_last_log_and_the_block_log()
 {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    place.output("backup --datadir data --to other");
    (20..23).for_each(|wei| set_balance(&place, "data", KEPT, wei));
    node.stop();
    let heir = place.output("key new e.key");
    let restart = "network restart --network network.toml --datadir other --to network.toml";
    place.output(&format!("{restart} --validator {heir}"));
    place.write("changes.json", &json!([{ "address": KEPT, "balance": 77 }]).to_string());
    let first = "block changes.json --network network.toml --datadir other --key e.key";
    place.write("block.json", &place.output(first));
    let other = place.start(&format!("{RUN} --datadir other"));
    place.output("submit block.json --datadir other");
    let node = place.start(&format!("{RUN} --peer {}", other.enode()));
    node.wait_for_block(2);
    drop(node);
    for path in files(&place.path("data/state")).into_keys() {
        if path.file_stem() == Some("blocks".as_ref()) {
            std::fs::remove_file(path).unwrap();
        }
    }
    lose_the_last_run(&place);

    let node = place.start(RUN);
    node.wait_for("no_peers");
    for line in ["block changes.json", "export", "backup --to copy"] {
        place.refuses(&format!("{line} --datadir data"), 1, &["damage", "block 2"]);
    }
    node.stop();
    let node = place.start(&format!("{RUN} --peer {}", other.enode()));
    node.wait_for_block(2);
    assert_eq!(place.output("export --datadir data"), place.output("export --datadir other"));
}
