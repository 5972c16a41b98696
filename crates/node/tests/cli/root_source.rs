//! A root source whose head jumps, and one beside a network file that lists validators.

use std::time::Duration;

use alloy_primitives::B256;
use serde_json::json;

use crate::handovers::write_edited;
use crate::harness::Place;
use crate::source::Source;
use crate::validating::{KEPT, network, set_balance};
use crate::{RUN, common};

#[test]
fn reads_go_on_over_skipped_blocks_of_one_branch_and_never_come_from_an_abandoned_one() {
    let (place, source, elsewhere) = (Place::new(), Source::start(), B256::repeat_byte(1));
    place.write("network.toml", "id = 7\nroot_interval = '10s'\nretained_roots = 8");
    let root = common::genesis(&place.path("data/state")).root();
    source.add(&[(0xa1, 0xa0, root)]);
    let node = place.start(&format!("{RUN} --root-source {} --fresh-intervals 1000", source.url));
    node.wait_for_block(1);
    source.add(&[(0xa2, 0xa1, root)]);
    node.wait_for_block(2);
    let balance_at = |number: &str| node.call("eth_getBalance", json!([common::USER, number]));

    source.add(&[(0xa3, 0xa2, elsewhere), (0xa4, 0xa3, elsewhere)]);
    node.wait_until("A4", |status| status["head"] == 4);
    assert_eq!(balance_at("0x2")["result"], "0x64");

    source.add(&[(0xb2, 0xa1, elsewhere), (0xb3, 0xb2, elsewhere)]);
    // The disk has A2, so not even its parent is read.
    let status = node.wait_until("B3", |status| status["head"] == 3);
    assert_eq!((&status["state"], &status["number"]), (&json!("syncing"), &json!(null)));
    ["0x1", "0x2"].iter().for_each(|at| assert_eq!(balance_at(at)["error"]["code"], -32002));
    let a2 = node.call("eth_getBlockByHash", json!([B256::repeat_byte(0xa2), false]));
    assert!(a2["result"].is_null(), "{a2}");

    // The source cannot show this one's parent, so nothing that the node holds is known to lead to it.
    source.add(&[(0xc5, 0xc4, elsewhere)]);
    assert_eq!(node.wait_until("C5", |status| status["head"] == 5)["state"], "syncing");
    assert_eq!(balance_at("0x1")["error"]["code"], -32002);
}

#[test]
fn a_root_source_replaces_the_validators_and_the_data_folder_serves_with_and_without_it() {
    let (place, source) = network();
    for copy in ["other", "sourced"] {
        place.output(&format!("backup --datadir data --to {copy}"));
    }
    let other = place.start(&format!("{RUN} --datadir other"));
    set_balance(&place, "data", KEPT, 111);
    place.forget_what_was_signed();
    (0..3).for_each(|_| set_balance(&place, "other", KEPT, 666));

    // The source is polled ten times in a root interval.
    write_edited(&place, "quick.toml", |network| network.root_interval = Duration::from_secs(1));
    let plain = format!(
        "{RUN} --datadir sourced --network quick.toml --fresh-intervals 1000 --peer {}",
        other.enode()
    );
    let sourced = format!("{plain} --root-source http://{} --peer {}", source.http, source.enode());
    for _ in 0..2 {
        let node = place.start(&sourced);
        node.wait_until("both peers", |status| status["peers"].as_array().unwrap().len() == 2);
        assert_eq!(node.wait_for("following")["head"], 1);
        assert_eq!(node.call("eth_getBalance", json!([KEPT]))["result"], "0x6f");
        place.refuses("submit block.json --datadir sourced", 1, &["root source"]);
        place.refuses("network current --datadir sourced", 1, &["root source"]);
        node.stop();
    }

    drop(source);
    let node = place.start(&plain);
    node.wait_for_block(3);
    assert_eq!(node.call("eth_getBalance", json!([KEPT]))["result"], "0x29a");
}

#[test]
fn an_abandoned_block_with_a_root_of_its_own_is_not_read_by_its_number() {
    let (place, ours, theirs) = (Place::new(), Source::start(), Source::start());
    place.write("network.toml", "id = 7\nroot_interval = '10s'\nretained_roots = 8");
    let first = common::genesis(&place.path("data/state")).root();
    let second = common::advance(&mut common::genesis(&place.path("peer/state"))).0.root;
    theirs.add(&[(0xa0, 0, first), (0xa1, 0xa0, first), (0xa2, 0xa1, second)]);
    let peer = place.start(&format!("{RUN} --datadir peer --root-source {}", theirs.url));
    let enode = peer.wait_for("following")["enode"].as_str().unwrap().to_owned();

    ours.add(&[(0xa0, 0, first), (0xa1, 0xa0, first)]);
    let node = place.start(&format!("{RUN} --root-source {} --peer {enode}", ours.url));
    node.wait_for_block(1);
    ours.add(&[(0xa2, 0xa1, second)]);
    node.wait_for_block(2);
    ours.add(&[(0xb2, 0xa1, B256::repeat_byte(1))]);
    node.wait_until("B2", |status| status["number"].is_null());
    let read = || node.call("eth_getBalance", json!([common::USER, "0x2"]));
    assert_eq!(read()["error"]["code"], -32002);

    // B3 has A2's root again, and nobody ever had B2's.
    ours.add(&[(0xb3, 0xb2, second)]);
    node.wait_for_block(3);
    assert_eq!(read()["error"]["code"], -32001);
}
