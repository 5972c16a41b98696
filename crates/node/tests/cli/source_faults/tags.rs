//! `safe` and `finalized`, which never go back.

use alloy_primitives::{B256, U64};
use larkspur_store::{Options, Store, Tagged};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Sourced;
use super::proved::Proved;
use crate::RUN;

const TAGS: [&str; 2] = ["safe", "finalized"];

/// A node at A5.
fn at_a5() -> Sourced {
    let it = Sourced::start();
    (0xa2..=0xa5).for_each(|name| it.reach(name, name - 1));
    it
}

fn number_at(it: &Sourced, tag: &str) -> Value {
    it.node.call("eth_getBlockByNumber", json!([tag]))["result"]["number"].clone()
}

/// Has the source call this block safe and finalized, and returns the numbers that the node gives for those.
fn tags_after(it: &Sourced, name: u8, parent: u8) -> [Value; 2] {
    let reply = json!({ "result": crate::source::block((name, parent, it.root)) });
    it.source
        .set_fault(move |_, params| TAGS.contains(&params[0].as_str()?).then(|| reply.clone()));
    TAGS.map(|tag| number_at(it, tag))
}

#[test]
fn a_safe_block_above_the_newest_is_not_given() {
    let it = Sourced::start();
    let elsewhere = B256::repeat_byte(1);
    it.source.add(&Vec::from_iter((0xa2..=0xa5).map(|name| (name, name - 1, elsewhere))));
    it.node.wait_until("A5", |status| status["head"] == 5 && status["state"] == "synced");
    let answer = it.node.call("eth_getBlockByNumber", json!(["safe"]));
    assert_eq!(answer["error"]["code"], -32001, "{answer}");
}

#[test]
fn a_tag_of_another_branch_is_not_given() {
    assert_eq!(tags_after(&at_a5(), 0xb3, 0xa2), [Value::Null, Value::Null]);
}

#[test]
fn a_new_network_file_does_not_take_finalized_back() {
    let it = at_a5();
    assert_eq!(tags_after(&it, 0xa4, 0xa3), ["0x4", "0x4"]);
    super::streams::reload(&it);
    it.node.wait_for_block(5);
    assert_eq!(tags_after(&it, 0xa2, 0xa1), ["0x4", "0x4"]);
}

#[test]
fn a_kill_takes_neither_safe_nor_finalized_back() {
    let mut it = at_a5();
    assert_eq!(tags_after(&it, 0xa5, 0xa4), ["0x5", "0x5"]);
    drop(it.node);
    it.node = Sourced::run(&it.place, &it.source);
    it.node.wait_for_block(5);
    assert_eq!(tags_after(&it, 0xa2, 0xa1), ["0x5", "0x5"]);
}

#[test]
fn a_late_backend_does_not_put_safe_below_a_finalized_block_that_was_given() {
    let it = at_a5();
    assert_eq!(number_at(&it, "finalized"), "0x5");
    assert_eq!(tags_after(&it, 0xa2, 0xa1), ["0x5", "0x5"]);
}

#[test]
fn a_chain_without_the_finalized_block_stops_reads_until_the_source_is_back_or_the_operator_forgets_it()
 {
    let mut it = at_a5();
    assert_eq!(tags_after(&it, 0xa4, 0xa3), ["0x4", "0x4"]);
    let ours = it.source.blocks.lock().clone();
    let step = format!("--forget-finalized {}", B256::repeat_byte(0xa4));
    let leave = |it: &Sourced| {
        let parent = |name| if name == 0xf3 { 0xa2 } else { name - 1 };
        it.source.add(&Vec::from_iter((0xf3..=0xf7).map(|name| (name, parent(name), it.root))));
    };
    let assert_is_stopped = |it: &Sourced| {
        it.node.wait_until("the step", |status| status["reason"].to_string().contains(&step));
        assert_eq!(it.balance_at("0x1")["error"]["code"], -32002);
    };
    leave(&it);
    assert_is_stopped(&it);
    *it.source.blocks.lock() = ours;
    it.reach(0xa6, 0xa5);

    drop(it.node);
    it.node = Sourced::run(&it.place, &it.source);
    leave(&it);
    assert_is_stopped(&it);
    it.node.stop();
    let flags = format!(
        "--root-source {} --trust-root-source --fresh-intervals 1000 {step}",
        it.source.url
    );
    it.node = it.place.start(&format!("{RUN} {flags}"));
    it.node.wait_for_block(7);
    assert_eq!(tags_after(&it, 0xf3, 0xa2), ["0x3", "0x3"]);
}

#[test]
fn a_floor_that_was_saved_without_a_descendant_is_not_walked_to_again() {
    let proved = Proved::start(1, "");
    (0..110).for_each(|_| proved.mine(&[]));
    let floor = Tagged { number: 1, hash: proved.chain.lock().blocks[1].hash };
    proved.serve(|_, _, reply| {
        if U64::deserialize(&reply["result"]["number"]).is_ok_and(|it| it < U64::from(70)) {
            reply["result"] = Value::Null;
        }
    });
    let Sourced { node, source, place, .. } = proved.it;
    node.stop();
    let store = Store::open(place.path("data/state"), Options::default()).unwrap();
    store.reader().change_source_notes(|notes| notes.finalized = Some(floor)).unwrap();
    store.close().unwrap();
    proved.chain.lock().mine(&[]);
    Sourced::run(&place, &source).wait_for_block(112);
}
