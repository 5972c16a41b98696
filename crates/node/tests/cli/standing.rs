//! What commands and a start make of a store that is half healed, or is not this network's.

use std::path::PathBuf;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{Block, TrustedHeader};
use larkspur_store::{Options, Store};
use serde_json::json;

use crate::RUN;
use crate::handovers::write_edited;
use crate::harness::files;
use crate::validating::{KEPT, SUBMIT, make_block, network, set_balance};

#[test]
fn block_signs_no_number_again_on_a_node_that_was_healing_and_a_restart_goes_on_from_it() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    let mut store = Store::open(place.path("data/state"), Options::default()).unwrap();
    let later = store.head().unwrap().child(0, B256::ZERO, &[]);
    let block = Block { codes: vec![Bytes::from([1])], ..Block::default() };
    store.replay(&[block], TrustedHeader::vouched(later, later.hash())).unwrap();
    store.close().unwrap();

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
    let state = place.path("data/state");
    let is_log = |path: &PathBuf| path.extension() == Some("log".as_ref());
    std::fs::remove_file(files(&state).into_keys().rfind(is_log).unwrap()).unwrap();
    Store::repair(&state, Options::default(), || true).unwrap();

    place.refuses("block changes.json --datadir data --key a.key", 1, &["block 2", "confirmed"]);
    place.refuses("backup --datadir data --to copy", 1, &["block 2", "confirmed"]);
    let node = place.start(RUN);
    node.wait_until("block 2", |status| status["number"] == 2);
    assert!(place.output("backup --datadir data --to copy").contains("block 2"));
}
