//! Heads from a backend that is late, beside those of a real reorganisation.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use alloy_primitives::{B256, U64};
use larkspur_sync::Now;
use serde_json::{Value, json};

use super::Sourced;
use crate::RUN;
use crate::source::block;

/// A block that is dated at this Unix `second`.
pub(super) fn dated(it: &Sourced, name: u8, parent: u8, second: u64) -> Value {
    let mut block = block((name, parent, it.root));
    block["timestamp"] = json!(U64::from(second));
    block
}

#[test]
fn a_late_backend_never_brings_back_the_abandoned_branch() {
    // The abandoned head is below the new one, beside it, or above it.
    for (old_head, restarts) in
        [(0xa2, false), (0xa3, false), (0xa4, false), (0xa2, true), (0xa3, true), (0xa4, true)]
    {
        let mut it = Sourced::start();
        let now = Now::unix_ms() / 1_000;
        (0xa2..=old_head).for_each(|name| it.reach_block(dated(&it, name, name - 1, now)));
        let late = it.source.blocks.lock().clone();
        it.reach_block(dated(&it, 0xb2, 0xa1, now + 1));
        it.reach_block(dated(&it, 0xb3, 0xb2, now + 2));
        let prompt = std::mem::replace(&mut *it.source.blocks.lock(), late);
        if restarts {
            it.node.stop();
            it.node = Sourced::run(&it.place, &it.source);
        }
        it.node.wait_until("the true reason", |status| {
            assert_ne!(it.latest()["result"]["hash"], json!(B256::repeat_byte(old_head)));
            status["reason_code"] == "root_source"
        });
        *it.source.blocks.lock() = prompt;
        it.node.wait_for_block(3);
        // The chain may still return to that branch.
        it.reach_block(dated(&it, old_head + 1, old_head, now + 3));
    }
}

#[test]
fn a_late_answer_from_before_the_start_costs_no_read() {
    let mut it = Sourced::start();
    it.node.stop();
    it.place.write("network.toml", "id = 7\nroot_interval = '4s'\nretained_roots = 4");
    let old = it.source.blocks.lock()[0].clone();
    let mut head = block((0xa9, 0xa8, it.root));
    head["timestamp"] = json!(U64::from(Now::unix_ms() / 1_000 + 8));
    it.source.blocks.lock().push(head);
    it.node = Sourced::run(&it.place, &it.source);
    it.node.wait_for_block(9);
    let polls = Arc::<AtomicUsize>::default();
    let count = polls.clone();
    it.source.set_fault(move |_, params| {
        (params[0] == "latest" && count.fetch_add(1, SeqCst) == 0).then(|| json!({ "result": old }))
    });
    it.node.wait_until("the polls", |_| {
        assert_eq!(it.balance_at("latest")["result"], "0x64");
        polls.load(SeqCst) > 2
    });
    assert!(!it.node.log().contains("fallen behind"));
}

#[test]
fn held_roots_outlast_a_restart_that_misses_blocks_without_access_lists() {
    let mut it = Sourced::start();
    it.reach(0xa2, 0xa1);
    it.node.stop();
    it.source.add(&Vec::from_iter((0xa3..=0xa6).map(|name| (name, name - 1, it.root))));
    it.node = Sourced::run(&it.place, &it.source);
    it.node.wait_for_block(6);
    assert_eq!(it.balance_at("0x1")["result"], "0x64");
}

#[test]
fn a_head_that_grows_stale_while_a_slow_source_links_the_next_is_put_down_to_the_source() {
    let mut it = Sourced::start();
    it.node.stop();
    it.node = it.place.start(&format!(
        "{RUN} --root-source {} --trust-root-source --fresh-intervals 2",
        it.source.url
    ));
    it.node.wait_until("A1", |status| status["head"] == 1);
    let (_, _release) = it.hold("eth_getBlockByHash");
    it.source.add(&[(0xb2, 0xa1, it.root), (0xb3, 0xb2, it.root)]);
    let status = it
        .node
        .wait_until("the reason", |it| it["reason_code"] == "root_source" || it["head"] == 3);
    assert!(status["reason"].to_string().contains("slow"), "{status}");
}

#[test]
fn a_reorganisation_that_the_node_could_not_follow_yet_is_not_forgotten_in_a_restart() {
    let mut it = Sourced::start();
    let now = Now::unix_ms() / 1_000;
    let (a2, mut b2) = (dated(&it, 0xa2, 0xa1, now), dated(&it, 0xb2, 0xa1, now + 1));
    b2["stateRoot"] = json!(B256::repeat_byte(1));
    it.reach_block(a2.clone());
    it.name_as_latest(&b2, 20);
    it.node.stop();
    it.source.set_fault(|_, _| None);
    it.node = Sourced::run(&it.place, &it.source);
    it.name_as_latest(&a2, 12);
    assert_eq!(it.latest()["error"]["code"], -32002);
    it.source.set_fault(|_, _| None);
    it.reach_block(dated(&it, 0xa3, 0xa2, now + 2));
    it.restart().node.wait_for_block(3);
}

#[test]
fn a_reorganisation_is_not_undone_if_the_backend_that_named_it_fails_at_once() {
    let it = Sourced::start();
    let now = Now::unix_ms() / 1_000;
    it.reach_block(dated(&it, 0xa2, 0xa1, now));
    let b2 = json!({ "result": dated(&it, 0xb2, 0xa1, now + 1) });
    let polls = Arc::<AtomicUsize>::default();
    let counted = polls.clone();
    it.source.set_fault(move |_, params| {
        if params[0] == "latest" {
            (counted.fetch_add(1, SeqCst) == 0).then(|| b2.clone())
        } else {
            (counted.load(SeqCst) == 1).then(|| json!({ "error": { "code": -32603 } }))
        }
    });
    it.node.wait_until("the polls", |_| polls.load(SeqCst) > 4);
    assert_eq!(it.latest()["error"]["code"], -32002);
    it.name_as_latest(&dated(&it, 0xc3, 0xa2, now), 4);
    assert_eq!(it.latest()["error"]["code"], -32002);
    it.source.set_fault(|_, _| None);
    it.reach_block(dated(&it, 0xa3, 0xa2, now + 2));
}

#[test]
fn a_backend_at_an_orphan_that_takes_every_second_call_costs_no_read() {
    let it = Sourced::start();
    let now = Now::unix_ms() / 1_000;
    let (orphan, b2) = (dated(&it, 0xa2, 0xa1, now), dated(&it, 0xb2, 0xa1, now + 1));
    it.reach_block(b2.clone());
    let calls = Arc::<AtomicUsize>::default();
    let counted = calls.clone();
    it.source.set_fault(move |method, _| {
        let is_late = counted.fetch_add(1, SeqCst) % 2 == 1;
        match method {
            "eth_getBlockByNumber" if is_late => Some(json!({ "result": orphan })),
            "eth_getBlockByHash" if is_late => Some(json!({ "result": null })),
            _ => None,
        }
    });
    it.node.wait_until("the calls", |_| {
        assert_eq!(it.latest()["result"]["hash"], b2["hash"]);
        calls.load(SeqCst) > 60
    });
}

#[test]
fn one_failed_check_of_the_stores_own_head_after_a_restart_does_not_stop_reads() {
    let it = Sourced::start();
    it.reach(0xa2, 0xa1);
    it.node.stop();
    let checks = AtomicUsize::new(0);
    it.source.set_fault(move |method, _| {
        (method == "eth_chainId" && checks.fetch_add(1, SeqCst) == 0)
            .then(|| json!({ "error": { "code": -32603 } }))
    });
    Sourced::run(&it.place, &it.source).wait_for_block(2);
}

#[test]
fn a_stop_during_the_sources_pause_does_not_forget_the_head_that_is_being_linked() {
    assert_outlasts_a_stop(|it, head| {
        it.source.reply_to("eth_getBlockByHash", json!({ "status": 429, "retry-after": 30 }));
        it.source.blocks.lock().push(head);
        it.node.wait_for_log("the root source cannot be used");
    });
}

#[test]
fn a_stop_while_the_source_hangs_does_not_forget_the_head_that_is_being_linked() {
    assert_outlasts_a_stop(|it, head| {
        let (on_asked, asked) = std::sync::mpsc::channel();
        it.source.set_fault(move |method, _| {
            (method == "eth_getBlockByHash").then(|| {
                on_asked.send(()).ok();
                std::thread::sleep(std::time::Duration::from_secs(5));
                json!({ "status": 504 })
            })
        });
        it.source.blocks.lock().push(head);
        asked.recv_timeout(crate::harness::PATIENCE).unwrap();
    });
}

/// A node that has begun to link a head of another branch is restarted, and its source goes back to the old head.
fn assert_outlasts_a_stop(begin_to_link: fn(&Sourced, Value)) {
    let mut it = Sourced::start();
    let now = Now::unix_ms() / 1_000;
    let a2 = dated(&it, 0xa2, 0xa1, now);
    it.reach_block(a2.clone());
    begin_to_link(&it, dated(&it, 0xb3, 0xb2, now + 1));
    it.node.stop();
    it.source.blocks.lock().push(a2);
    it.source.set_fault(|_, _| None);
    it.node = Sourced::run(&it.place, &it.source);
    it.node.wait_until("the true reason", |status| {
        assert_eq!(it.latest()["error"]["code"], -32002);
        status["reason_code"] == "root_source"
    });
}

#[test]
fn nothing_is_read_while_the_source_names_a_branch_that_is_not_newer_and_its_next_block_is_followed()
 {
    // Ours ends at A3. The other is beside it or shorter in the same second, or is longer and dated earlier.
    for (name, parent, earlier) in [(0xb3, 0xa2, 0), (0xb2, 0xa1, 0), (0xb4, 0xb3, 1)] {
        for restarts in [false, true] {
            let mut it = Sourced::start();
            let now = Now::unix_ms() / 1_000 + 5;
            it.reach_block(dated(&it, 0xa2, 0xa1, now - 1));
            it.reach_block(dated(&it, 0xa3, 0xa2, now));
            let other = dated(&it, name, parent, now - earlier);
            it.source.blocks.lock().extend([dated(&it, 0xb3, 0xa2, now - earlier), other.clone()]);
            if restarts {
                it.node.stop();
                it.node = Sourced::run(&it.place, &it.source);
            }
            it.node.wait_until("the true reason", |status| {
                assert_ne!(it.latest()["result"]["hash"], other["hash"]);
                status["reason_code"] == "root_source"
            });
            assert_eq!(it.balance_at("0x1")["error"]["code"], -32002);
            it.reach_block(dated(&it, name + 1, name, now + 1));
            assert_eq!(it.balance_at(B256::repeat_byte(0xa3))["error"]["code"], -32001);
        }
    }
}
