//! The rules of a call, while the source fails or refuses to describe its forks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use alloy_primitives::{B256, U256};
use larkspur_evm::Header;
use larkspur_sync::Now;
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::Sourced;
use crate::RUN;

/// With this excess, blob gas costs e^3 wei at the source's settings, and 1 wei at Osaka's first.
const FRACTION: u64 = 100_000;

/// Code that returns the price of blob gas.
const BLOB_FEE: &str = "0x4a5f5260205ff3";

fn node_with_a_chosen_fork(config_reply: Value) -> Sourced {
    let mut it = Sourced::start();
    it.node.stop();
    it.source.reply_to("eth_config", config_reply);
    let flags = format!("--root-source {} --fresh-intervals 1000 --evm-fork osaka", it.source.url);
    it.node = it.place.start(&format!("{RUN} {flags}"));
    reach(&it, 0xa2);
    it
}

/// Each block is dated 100 s after its parent.
fn reach(it: &Sourced, name: u8) {
    let number = u64::from(name & 0xf);
    let mut block = json!(Header {
        number,
        parent_hash: B256::repeat_byte(name - 1),
        state_root: it.root,
        timestamp: Now::unix_ms() / 1_000 + 100 * number,
        gas_limit: 1_000_000,
        excess_blob_gas: Some(3 * FRACTION),
        ..Header::default()
    });
    block["hash"] = json!(B256::repeat_byte(name));
    it.reach_block(block);
}

fn blob_fee(it: &Sourced) -> Value {
    it.node.call("eth_call", json!([{ "data": BLOB_FEE }]))
}

#[test]
fn the_price_of_blob_gas_is_never_guessed_and_once_known_outlasts_the_source() {
    let failure = json!({ "error": { "code": -32603 } });
    let it = node_with_a_chosen_fork(failure.clone());
    assert_eq!(blob_fee(&it)["error"]["code"], -32603);

    let asked = Arc::<AtomicUsize>::default();
    let count = asked.clone();
    let blobs = json!({ "baseFeeUpdateFraction": FRACTION });
    let config = json!({ "result": { "current": { "activationTime": 0, "blobSchedule": blobs, "precompiles": {} } } });
    it.source.set_fault(move |method, _| {
        let reply = || if count.fetch_add(1, SeqCst) == 0 { &config } else { &failure };
        (method == "eth_config").then(|| reply().clone())
    });
    for (answers, name) in [0xa3, 0xa4].into_iter().enumerate() {
        reach(&it, name);
        it.node.wait_until("the question", |_| asked.load(SeqCst) > answers);
    }
    assert_eq!(blob_fee(&it)["result"], json!(B256::from(U256::from(20))));

    super::streams::reload(&it);
    it.node.wait_for_block(4);
    assert_eq!(blob_fee(&it)["result"], json!(B256::from(U256::from(20))));
}

#[test]
fn other_clients_objections_are_passed_on_in_go_ethereums_words() {
    let it = Sourced::start();
    for (code, theirs, ours) in [
        (-32010, "AlreadyKnown", "already known"),
        (-32000, "Known transaction", "already known"),
        (-32010, "OldNonce, Current nonce: 4, nonce of rejected tx: 3", "nonce too low"),
        (-32004, "Upfront cost exceeds account balance", "insufficient funds"),
    ] {
        let refusal = json!({ "error": { "code": code, "message": theirs } });
        it.source.reply_to("eth_sendRawTransaction", refusal);
        let answer = it.node.call("eth_sendRawTransaction", json!(["0x02c0"]));
        assert_eq!(answer["error"], json!({ "code": code, "message": ours }));
    }
}

#[test]
fn a_refusal_is_read_under_http_400_too() {
    let refusal =
        |code, message| json!({ "status": 400, "error": { "code": code, "message": message } });
    let it = node_with_a_chosen_fork(refusal(-32600, "unsupported"));
    assert_eq!(blob_fee(&it)["result"], json!(B256::with_last_byte(1)));
    it.source.reply_to("eth_sendRawTransaction", refusal(-32000, "nonce too low"));
    let answer = it.node.call("eth_sendRawTransaction", json!(["0x02c0"]));
    assert_eq!(answer["error"]["message"], "nonce too low", "{answer}");
}

/// An answer to `eth_config`, whose current fork is the first of `forks`. Each has its time and its fraction.
fn config(forks: &[(u64, u64)]) -> Value {
    let mut forks = forks.iter().map(|(time, fraction)| {
        let blobs = json!({ "baseFeeUpdateFraction": fraction });
        json!({ "activationTime": time, "blobSchedule": blobs, "precompiles": {} })
    });
    json!({ "result": { "current": forks.next(), "next": forks.next() } })
}

/// Gives `eth_config`, and all that comes in a batch with it, to a backend that has no block after `last`.
/// Then it reaches block `name`, and waits until the node has that answer.
fn reach_with_backend(it: &Sourced, name: u8, config: Value, last: usize) {
    let blocks = it.source.blocks.clone();
    it.source.set_batcher(move |calls, answer| {
        let head = blocks.lock().iter().take(last).next_back().cloned();
        let reply = |call: &Value| match call["params"][0].as_str() {
            Some("latest") => json!({ "id": call["id"], "result": head }),
            _ => answer(call),
        };
        if calls.iter().any(|call| call["method"] == "eth_config") {
            return calls.iter().map(reply).collect();
        }
        calls.iter().map(answer).collect()
    });
    // This source never gives its `net_version`, so the node asks for that after each `eth_config`.
    let methods = Arc::<Mutex<Vec<String>>>::default();
    let called = methods.clone();
    it.source.set_fault(move |method, _| {
        called.lock().push(method.to_owned());
        (method == "eth_config").then(|| config.clone())
    });
    reach(it, name);
    it.node.wait_until("the answer", |_| {
        methods.lock().iter().skip_while(|it| *it != "eth_config").any(|it| it == "net_version")
    });
}

fn price(wei: u64) -> Value {
    json!(B256::from(U256::from(wei)))
}

/// A fork between blocks 3 and 4, after which blob gas costs e wei.
fn cheaper_blobs() -> (u64, u64) {
    (Now::unix_ms() / 1_000 + 399, 3 * FRACTION)
}

#[test]
fn a_backend_that_has_missed_a_fork_does_not_make_calls_run_under_the_old_one() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    let it = node_with_a_chosen_fork(config(&[old, new]));
    assert_eq!(blob_fee(&it)["result"], price(20));
    reach_with_backend(&it, 0xa3, config(&[old]), 3);
    assert_eq!(blob_fee(&it)["result"], price(20));
    reach_with_backend(&it, 0xa4, config(&[old]), 3);
    assert_eq!(blob_fee(&it)["error"]["code"], -32603);
    reach_with_backend(&it, 0xa5, config(&[new]), 5);
    assert_eq!(blob_fee(&it)["result"], price(2));
    reach_with_backend(&it, 0xa6, config(&[old]), 3);
    assert_eq!(blob_fee(&it)["result"], price(2));
}

#[test]
fn nor_does_it_if_it_is_the_first_to_answer() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    let it = node_with_a_chosen_fork(json!({ "error": { "code": -32603 } }));
    reach(&it, 0xa3);
    reach_with_backend(&it, 0xa4, config(&[old]), 3);
    assert_eq!(blob_fee(&it)["error"]["code"], -32603);
    reach_with_backend(&it, 0xa5, config(&[new]), 5);
    assert_eq!(blob_fee(&it)["result"], price(2));
}

#[test]
fn a_fork_that_is_called_off_changes_no_call() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    let it = node_with_a_chosen_fork(config(&[old, new]));
    assert_eq!(blob_fee(&it)["result"], price(20));
    for name in [0xa3, 0xa4] {
        reach_with_backend(&it, name, config(&[old]), 4);
        assert_eq!(blob_fee(&it)["result"], price(20));
    }
}

#[test]
fn a_call_at_the_first_block_of_an_unannounced_fork_waits_for_its_rules() {
    let it = node_with_a_chosen_fork(config(&[(0, FRACTION)]));
    reach_with_backend(&it, 0xa3, config(&[(0, FRACTION)]), 4);
    assert_eq!(blob_fee(&it)["result"], price(20));

    let (new, asked) = (config(&[cheaper_blobs()]), Arc::<AtomicUsize>::default());
    let count = asked.clone();
    it.source.set_fault(move |method, _| {
        (method == "eth_config").then(|| {
            count.fetch_add(1, SeqCst);
            // The source is far away.
            thread::sleep(Duration::from_millis(500));
            new.clone()
        })
    });
    reach(&it, 0xa4);
    it.node.wait_until("the question", |_| asked.load(SeqCst) > 0);
    assert_eq!(blob_fee(&it)["result"], price(2));
}

#[test]
fn known_issue_a_backend_that_has_had_every_question_since_before_a_fork_hides_that() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    let it = node_with_a_chosen_fork(config(&[old]));
    assert_eq!(blob_fee(&it)["result"], price(20));
    reach_with_backend(&it, 0xa3, config(&[old]), 3);
    reach_with_backend(&it, 0xa4, config(&[old]), 3);
    assert_eq!(blob_fee(&it)["result"], price(20), "the old price is no longer given");
    reach_with_backend(&it, 0xa5, config(&[new]), 5);
    assert_eq!(blob_fee(&it)["result"], price(2));
}

#[test]
fn a_fork_that_is_put_off_leaves_no_block_without_rules() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    let it = node_with_a_chosen_fork(config(&[old, (new.0 - 100, new.1)]));
    assert_eq!(blob_fee(&it)["result"], price(20));
    reach_with_backend(&it, 0xa3, config(&[old, new]), 4);
    reach_with_backend(&it, 0xa4, config(&[new]), 4);
    assert_eq!(it.node.call("eth_call", json!([{ "data": BLOB_FEE }, "0x3"]))["result"], price(20));
}

#[test]
fn a_fork_that_is_announced_later_holds_while_the_source_is_down() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    let it = node_with_a_chosen_fork(config(&[old]));
    assert_eq!(blob_fee(&it)["result"], price(20));
    reach_with_backend(&it, 0xa3, config(&[old, new]), 4);
    reach_with_backend(&it, 0xa4, json!({ "error": { "code": -32603 } }), 4);
    assert_eq!(blob_fee(&it)["result"], price(2));
}

#[test]
fn only_the_first_call_asks_a_source_that_is_down() {
    let it = node_with_a_chosen_fork(config(&[(0, FRACTION)]));
    reach_with_backend(&it, 0xa3, config(&[(0, FRACTION)]), 3);
    let batches = Arc::<AtomicUsize>::default();
    let count = batches.clone();
    it.source.set_batcher(move |calls, _| {
        count.fetch_add((calls[1]["method"] == "eth_config").into(), SeqCst);
        json!({ "status": 401 })
    });
    for block in ["0x2", "0x3", "0x2"] {
        let answer = it.node.call("eth_call", json!([{ "data": BLOB_FEE }, block]));
        assert_eq!(answer["result"], price(20));
    }
    assert_eq!(batches.load(SeqCst), 1);
}

#[test]
fn a_backup_of_a_block_that_the_chain_has_left_runs_calls() {
    let it = node_with_a_chosen_fork(config(&[(0, FRACTION)]));
    it.place.output("backup --datadir data --to backup");
    it.source.blocks.lock()[1]["hash"] = json!(B256::repeat_byte(0xb2));
    let flags = format!("--root {} --http 127.0.0.1:0 --root-source {}", it.root, it.source.url);
    let pin = it.place.pin(&format!("pin backup {flags} --evm-fork osaka"));
    assert_eq!(pin.call("eth_call", json!([{ "data": BLOB_FEE }]))["result"], price(20));
}

#[test]
fn a_backend_that_has_missed_a_forks_calling_off_does_not_bring_that_back() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    let it = node_with_a_chosen_fork(config(&[old]));
    reach(&it, 0xa3);
    reach(&it, 0xa4);
    assert_eq!(blob_fee(&it)["result"], price(20));
    for (name, forks) in [(0xa5, &[old, new][..]), (0xa6, &[new])] {
        reach_with_backend(&it, name, config(forks), 4);
        assert_eq!(blob_fee(&it)["error"]["code"], -32603);
    }
    reach_with_backend(&it, 0xa7, config(&[old]), 7);
    assert_eq!(blob_fee(&it)["result"], price(20));
}
