//! `safe` and `finalized`, which never go back.

use alloy_primitives::U64;
use serde_json::{Value, json};

use super::Sourced;
use super::balancer::{Backend, OURS, after_a_reorganisation, balance, hash, header};

#[test]
fn a_safe_block_above_the_newest_is_not_given() {
    let it = Sourced::start();
    it.source.add(&Vec::from_iter((0xa2..=0xa5).map(|name| (name, name - 1, hash(1)))));
    it.node.wait_until("A5", |status| status["head"] == 5 && status["state"] == "synced");
    let answer = it.node.call("eth_getBlockByNumber", json!(["safe"]));
    assert_eq!(answer["error"]["code"], -32001, "{answer}");
}

#[test]
fn a_new_network_file_does_not_take_finalized_back() {
    let (it, headers) = after_a_reorganisation();
    let finalized = || it.node.call("eth_getBlockByNumber", json!(["finalized", false]));
    balance(&it, &headers, |_| Backend::On(OURS));
    assert_eq!(finalized()["result"]["number"], "0x4");
    super::streams::reload(&it);
    it.node.wait_for_block(5);
    balance(&it, &headers, |kind| Backend::On(if kind == "finalized" { &OURS[..4] } else { OURS }));
    assert_eq!(finalized()["result"]["number"], "0x4");
}

/// Has the source call `block` safe and finalized, and returns the numbers that the node gives for those.
fn tags_after(it: &Sourced, block: &Value) -> [Value; 2] {
    const TAGS: [&str; 2] = ["safe", "finalized"];
    let reply = json!({ "result": block });
    it.source
        .set_fault(move |_, params| TAGS.contains(&params[0].as_str()?).then(|| reply.clone()));
    TAGS.map(|tag| it.node.call("eth_getBlockByNumber", json!([tag]))["result"]["number"].clone())
}

#[test]
fn a_kill_takes_neither_safe_nor_finalized_back_but_a_chain_that_starts_again_does() {
    let (mut it, headers) = after_a_reorganisation();
    assert_eq!(tags_after(&it, headers.last().unwrap()), ["0x5", "0x5"]);
    drop(it.node);
    it.node = Sourced::run(&it.place, &it.source);
    it.node.wait_for_block(5);
    assert_eq!(tags_after(&it, &headers[2]), ["0x5", "0x5"]);

    let mut c1 = header(0xc1, it.root);
    c1["timestamp"] = json!(U64::from(larkspur_sync::Now::unix_ms() / 1_000 + 1));
    it.reach_block(c1.clone());
    *it.source.blocks.lock() = vec![c1.clone()];
    assert_eq!(tags_after(&it, &c1), ["0x1", "0x1"]);
}

#[test]
fn a_late_backend_does_not_put_safe_below_a_finalized_block_that_was_given() {
    let (it, headers) = after_a_reorganisation();
    let finalized = it.node.call("eth_getBlockByNumber", json!(["finalized"]));
    assert_eq!(finalized["result"]["number"], "0x5");
    assert_eq!(tags_after(&it, &headers[2]), ["0x5", "0x5"]);
}
