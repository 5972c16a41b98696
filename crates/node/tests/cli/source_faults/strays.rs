//! One backend is late or of another chain, at a moment when the node has little to compare it with.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use alloy_primitives::B256;
use larkspur_sync::Now;
use serde_json::{Value, json};

use super::late_heads::dated;
use super::{NETWORK, Sourced};
use crate::harness::Place;
use crate::source::Source;

/// Waits until the node calls its source behind. It must not give the `late` block meanwhile.
fn assert_is_refused(it: &Sourced, late: &Value) {
    it.node.wait_until("the true reason", |status| {
        assert_ne!(it.latest()["result"]["hash"], late["hash"]);
        ["has fallen behind", "an older branch"]
            .iter()
            .any(|it| status["reason"].to_string().contains(it))
    });
}

#[test]
fn a_head_from_the_future_lets_no_late_backend_take_the_node_back() {
    // The late one stands at an ancestor, at an abandoned block, or at an orphan that the node never saw.
    for (name, parent) in [(0xa2, 0xa1), (0xa3, 0xa2), (0xc3, 0xa2)] {
        let it = Sourced::start();
        let now = Now::unix_ms() / 1_000;
        it.reach_block(dated(&it, 0xa2, 0xa1, now));
        it.reach_block(dated(&it, 0xa3, 0xa2, now));
        it.reach_block(dated(&it, 0xb3, 0xa2, now + 1));
        it.source.blocks.lock().push(dated(&it, 0xb4, 0xb3, now + 5_000));
        it.node.wait_until("B4", |status| status["head"] == 4 || status["number"] == 4);
        let late = dated(&it, name, parent, now);
        *it.source.blocks.lock() = vec![late.clone()];
        assert_is_refused(&it, &late);
    }
}

#[test]
fn a_node_that_knows_only_blocks_from_the_future_follows_no_late_backend() {
    let it = Sourced::start();
    let now = Now::unix_ms() / 1_000;
    it.reach_block(dated(&it, 0xa2, 0xa1, now + 1));
    it.source.blocks.lock().push(dated(&it, 0xa9, 0xa8, now + 5_000));
    it.node.wait_until("A9", |status| status["head"] == 9 || status["number"] == 9);
    let late = dated(&it, 0xa0, 0x9f, now - 1);
    *it.source.blocks.lock() = vec![late.clone()];
    assert_is_refused(&it, &late);
}

#[test]
fn restarts_do_not_forget_a_reorganisation_of_blocks_that_the_store_has_not_reached() {
    for (b2_later, b3_later, restarts, is_at_once) in [
        (0, 0, 2, true),
        (1, 1, 2, true),
        (0, 0, 2, false),
        (1, 1, 2, false),
        (0, 1, 1, false),
        (0, 1, 2, false),
    ] {
        let mut it = Sourced::start();
        let now = Now::unix_ms() / 1_000;
        let unreachable = |name, parent, second| {
            let mut block = dated(&it, name, parent, second);
            block["stateRoot"] = json!(B256::repeat_byte(1));
            block
        };
        let a2 = unreachable(0xa2, 0xa1, now);
        let b2 = unreachable(0xb2, 0xa1, now + b2_later);
        let b3 = unreachable(0xb3, 0xb2, now + b3_later);
        it.source.blocks.lock().push(a2.clone());
        it.node.wait_until("A2", |status| status["head"] == 2);
        if !is_at_once {
            it.source.blocks.lock().push(b2.clone());
            it.name_as_latest(&b2, 6);
            it.source.set_fault(|_, _| None);
        }
        it.source.blocks.lock().extend([b2, b3]);
        for restart in 1..=restarts {
            it.node.wait_until("B3", |status| status["head"] == 3);
            it.node.stop();
            if restart == restarts {
                it.source.blocks.lock().truncate(2);
            }
            it.node = Sourced::run(&it.place, &it.source);
        }
        it.node.wait_until("the true reason", |status| {
            assert_ne!(status["head"], 2);
            status["reason_code"] == "root_source"
        });
        it.source.blocks.lock().push(dated(&it, 0xb4, 0xb3, now + 2));
        it.node.wait_for_block(4);
    }
}

#[test]
fn a_block_that_the_abandoned_branch_got_before_our_head_is_not_followed() {
    let mut it = Sourced::start();
    let now = Now::unix_ms() / 1_000;
    for (later, (name, parent)) in [(0, (0xa2, 0xa1)), (1, (0xb2, 0xa1)), (3, (0xb3, 0xb2))] {
        let mut block = dated(&it, name, parent, now + later);
        block["stateRoot"] = json!(B256::repeat_byte(1));
        it.source.blocks.lock().push(block.clone());
        it.name_as_latest(&block, 6);
    }
    let late = dated(&it, 0xa3, 0xa2, now + 2);
    it.node.stop();
    it.source.set_fault(|_, _| None);
    it.source.blocks.lock().push(late.clone());
    it.node = Sourced::run(&it.place, &it.source);
    assert_is_refused(&it, &late);
}

#[test]
fn a_head_of_another_chain_is_not_followed_though_other_backends_give_our_chain_id() {
    let it = Sourced::start();
    let now = Now::unix_ms() / 1_000;
    let (stray, is_given) = (dated(&it, 0xf9, 0xf8, now + 1), AtomicBool::new(false));
    it.source.set_fault(move |_, params| {
        (params[0] == "latest" && !is_given.swap(true, SeqCst)).then(|| json!({ "result": stray }))
    });
    assert_eq!(it.node.wait_for("root_source")["head"], 1);
    it.reach_block(dated(&it, 0xa2, 0xa1, now + 2));
    assert_eq!(it.balance_at("0x1")["result"], "0x64");
}

/// The source says just the same at a real reorganisation.
#[test]
#[should_panic = "the orphan was given as latest"]
fn known_issue_an_orphan_that_the_source_names_as_latest_is_followed_until_the_next_block() {
    let it = Sourced::start();
    let now = Now::unix_ms() / 1_000;
    it.reach_block(dated(&it, 0xa2, 0xa1, now));
    let orphan = dated(&it, 0xb2, 0xa1, now + 1);
    it.name_as_latest(&orphan, 4);
    it.node.wait_until("the orphan", |_| it.latest()["result"]["hash"] == orphan["hash"]);
    it.source.set_fault(|_, _| None);
    it.node.wait_for("root_source");
    assert_eq!(it.latest()["error"]["code"], -32002, "it has become worse");
    it.reach_block(dated(&it, 0xa3, 0xa2, now + 2));
    panic!("the orphan was given as latest");
}

#[test]
fn a_node_that_starts_with_only_future_blocks_does_not_follow_a_backend_that_is_behind_them_all() {
    let (place, source) = (Place::new(), Source::start());
    place.write("network.toml", NETWORK);
    let it =
        Sourced { node: Sourced::run(&place, &source), source, place, root: B256::repeat_byte(1) };
    it.source.blocks.lock().push(dated(&it, 0xa9, 0xa8, Now::unix_ms() / 1_000 + 5_000));
    it.node.wait_until("A9", |status| status["head"] == 9);
    it.source.add(&[(0xa2, 0xa1, it.root)]);
    assert_is_refused(&it, &dated(&it, 0xa2, 0xa1, 0));
    assert_eq!(it.node.status()["head"], 9);
}

#[test]
fn a_head_of_another_chain_neither_stops_reads_nor_outlasts_a_stop() {
    let it = Sourced::start();
    let foreign = dated(&it, 0xf9, 0xf8, Now::unix_ms() / 1_000 + 500);
    it.source.set_fault(move |method, _| {
        Some(json!({ "result": if method == "eth_chainId" { json!("0x8") } else { foreign.clone() } }))
    });
    it.node.wait_for_log("on chain 8");
    assert_eq!(it.balance_at("latest")["result"], "0x64");
    it.node.stop();
    it.source.set_fault(|_, _| None);
    Sourced::run(&it.place, &it.source).wait_for_block(1);
}

#[test]
fn a_far_head_is_followed_only_once_no_backend_names_ours() {
    let it = Sourced::start();
    let mut far = dated(&it, 0xf9, 0xf8, Now::unix_ms() / 1_000 + 5);
    far["number"] = json!("0x100000");
    let polls = Arc::<AtomicUsize>::default();
    let (counted, reply) = (polls.clone(), json!({ "result": far }));
    it.source.set_fault(move |_, params| {
        (params[0] == "latest" && counted.fetch_add(1, SeqCst) % 3 == 1).then(|| reply.clone())
    });
    it.node.wait_until("the polls", |status| {
        assert_eq!(status["head"], 1);
        polls.load(SeqCst) > 30
    });
    it.name_as_latest(&far, 0);
    it.node.wait_for_block(0x10_0000);
}

#[test]
fn a_source_with_another_genesis_than_the_network_files_is_not_followed() {
    let (place, source) = (Place::new(), Source::start());
    let eth = format!("[eth]\ngenesis = '{}'\nfork_hash = '0x01020304'", B256::repeat_byte(0xb0));
    place.write("network.toml", &format!("{NETWORK}{eth}"));
    source.add(&[(0xa0, 0, B256::ZERO), (0xa1, 0xa0, B256::ZERO)]);
    let status = Sourced::run(&place, &source).wait_for("root_source");
    assert!(status["reason"].to_string().contains("another block 0"), "{status}");
    assert_eq!(status["head"], Value::Null);
}
