//! One backend is late or of another chain, at a moment when the node has little to compare it with.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use alloy_primitives::B256;
use larkspur_sync::Now;
use serde_json::{Value, json};

use super::late_heads::{dated, in_a_dispute};
use super::{NETWORK, Sourced};
use crate::common::USER;
use crate::harness::Place;
use crate::source::Source;

/// Waits until the node calls its source behind. It must not give the `late` block meanwhile.
fn assert_is_refused(it: &Sourced, late: &Value) {
    it.node.wait_until("the true reason", |status| {
        assert_ne!(it.latest()["result"]["hash"], late["hash"]);
        status["reason"].to_string().contains("has fallen behind")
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
fn nor_do_so_many_such_blocks_that_the_node_knows_no_other() {
    let it = Sourced::start();
    let now = Now::unix_ms() / 1_000;
    it.reach_block(dated(&it, 0xa2, 0xa1, now + 1));
    it.source.blocks.lock().push(dated(&it, 0xa9, 0xa8, now + 5_000));
    it.node.wait_until("A9", |status| status["head"] == 9 || status["number"] == 9);
    let late = dated(&it, 0xa0, 0x9f, now - 1);
    *it.source.blocks.lock() = vec![late.clone()];
    assert_is_refused(&it, &late);
}

/// That is also how a node gets away from a first head that is a stray.
#[test]
fn known_issue_a_node_that_starts_with_only_future_blocks_follows_a_backend_that_is_behind_them_all()
 {
    let (place, source) = (Place::new(), Source::start());
    place.write("network.toml", NETWORK);
    let it =
        Sourced { node: Sourced::run(&place, &source), source, place, root: B256::repeat_byte(1) };
    it.source.blocks.lock().push(dated(&it, 0xa9, 0xa8, Now::unix_ms() / 1_000 + 5_000));
    it.node.wait_until("A9", |status| status["head"] == 9);
    it.source.add(&[(0xa2, 0xa1, it.root)]);
    it.node.wait_until("A2", |status| status["head"] == 2);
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
fn nor_is_a_block_followed_that_the_abandoned_branch_got_before_the_last_head() {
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

#[test]
fn a_head_that_cannot_be_linked_is_followed_however_the_source_fails_batches() {
    for status in [400, 401, 408, 429] {
        let it = Sourced::start();
        it.source.set_batcher(move |_, _| json!({ "status": status }));
        it.reach(0xa9, 0xa8);
    }
}

#[test]
fn a_pending_nonce_is_not_taken_from_a_backend_of_another_chain() {
    let it = Sourced::start();
    // It gets each request that asks for a nonce, and no other.
    it.source.reply_to("eth_getTransactionCount", json!({ "result": "0x8" }));
    it.source.set_batcher(|calls, _| {
        calls.iter().map(|call| json!({ "id": call["id"], "result": "0x8" })).collect()
    });
    let answer = it.node.call("eth_getTransactionCount", json!([USER, "pending"]));
    assert!(answer["error"].to_string().contains("on chain 8"), "{answer}");
}

#[test]
fn a_stop_does_not_forget_a_head_of_an_older_branch_that_is_being_linked() {
    let mut it = Sourced::start();
    let now = Now::unix_ms() / 1_000;
    let a2 = dated(&it, 0xa2, 0xa1, now + 500);
    it.reach_block(a2.clone());
    it.source.set_fault(|_, params| {
        let is_for_parent = params[0] == json!(B256::repeat_byte(0xb2));
        is_for_parent.then(|| json!({ "status": 429, "retry-after": 60 }))
    });
    it.source.add(&[(0xb2, 0xa1, it.root), (0xb3, 0xb2, it.root)]);
    it.node.wait_for_log("status: 429");
    it.node.stop();
    it.source.blocks.lock().truncate(2);
    it.node = Sourced::run(&it.place, &it.source);
    assert_is_refused(&it, &a2);
}

/// Puts the source on another chain, whose head is dated after any of ours. It asks for a pause at that one's parent.
fn move_to_another_chain(it: &Sourced, pause_seconds: u64) {
    let foreign = dated(it, 0xf9, 0xf8, Now::unix_ms() / 1_000 + 500);
    let is_told = AtomicBool::new(false);
    it.source.set_fault(move |method, _| {
        Some(match method {
            "eth_chainId" => {
                is_told.store(true, SeqCst);
                json!({ "result": "0x8" })
            }
            "eth_getBlockByHash" if pause_seconds > 0 && is_told.load(SeqCst) => {
                json!({ "status": 429, "retry-after": pause_seconds })
            }
            _ => json!({ "result": foreign }),
        })
    });
}

#[test]
fn a_head_of_another_chain_does_not_end_a_dispute() {
    let (it, _) = in_a_dispute();
    move_to_another_chain(&it, 0);
    it.node.wait_until("chain 8", |status| status["reason"].to_string().contains("on chain 8"));
    it.source.set_fault(|_, _| None);
    let a2 = it.source.blocks.lock()[1].clone();
    assert_is_refused(&it, &a2);
}

#[test]
fn nor_does_it_outlast_a_stop_while_it_is_being_linked() {
    let it = Sourced::start();
    move_to_another_chain(&it, 60);
    it.node.wait_for_log("status: 429");
    it.node.wait_for("following");
    it.node.stop();
    it.source.set_fault(|_, _| None);
    Sourced::run(&it.place, &it.source).wait_for_block(1);
}

/// A single machine says just the same at a real reorganisation.
#[test]
fn known_issue_an_orphan_whose_backend_gets_all_four_calls_is_followed_until_the_next_block() {
    let it = Sourced::start();
    let now = Now::unix_ms() / 1_000;
    it.reach_block(dated(&it, 0xa2, 0xa1, now));
    let orphan = dated(&it, 0xb2, 0xa1, now + 1);
    it.name_as_latest(&orphan, 4);
    it.node.wait_until("the orphan", |_| it.latest()["result"]["hash"] == orphan["hash"]);
    it.source.set_fault(|_, _| None);
    it.node.wait_for("root_source");
    assert_eq!(it.latest()["error"]["code"], -32002);
    it.reach_block(dated(&it, 0xa3, 0xa2, now + 2));
}
