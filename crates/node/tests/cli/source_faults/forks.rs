//! The rules of a call, which come from the network file whatever the source's backends say.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use alloy_primitives::{B256, U256};
use larkspur_evm::Header;
use larkspur_sync::Now;
use serde_json::{Value, json};

use super::{NETWORK, Sourced};
use crate::RUN;
use crate::harness::{Place, Running};
use crate::source::Source;

/// With this excess, blob gas costs e^3 wei at the source's settings, and 1 wei at Osaka's first.
const FRACTION: u64 = 100_000;

/// Code that returns the price of blob gas.
const BLOB_FEE: &str = "0x4a5f5260205ff3";

/// A node at A2 whose network file lists these forks, each with its time and its fraction.
fn node_with(forks: &[(u64, u64)], config_reply: Value) -> Sourced {
    let mut it = Sourced::start();
    it.node.stop();
    list(&it.place, forks);
    it.source.reply_to("eth_config", config_reply);
    it.node = run(&it.place, &it.source);
    reach(&it, 0xa2);
    it
}

fn list(place: &Place, forks: &[(u64, u64)]) {
    let entry = |(time, fraction): &(u64, u64)| {
        format!("[[forks]]\nname = 'cancun'\ntime = {time}\nblob_fraction = {fraction}\n")
    };
    place
        .write("network.toml", &format!("{NETWORK}{}", String::from_iter(forks.iter().map(entry))));
}

fn run(place: &Place, source: &Source) -> Running {
    let flags = "--trust-root-source --fresh-intervals 1000 --evm-fork osaka";
    place.start(&format!("{RUN} --root-source {} {flags}", source.url))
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
        base_fee_per_gas: Some(0),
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
    let it = node_with(&[], refusal(-32600, "unsupported"));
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

fn price(wei: u64) -> Value {
    json!(B256::from(U256::from(wei)))
}

/// A fork between blocks 3 and 4, after which blob gas costs e wei.
fn cheaper_blobs() -> (u64, u64) {
    (Now::unix_ms() / 1_000 + 399, 3 * FRACTION)
}

/// Reaches block `name`, and waits until the node has taken in this answer to `eth_config`.
fn reach_with_backend(it: &Sourced, name: u8, config: Value) {
    // This source never gives its `net_version`, so the node asks for that after each `eth_config`.
    let calls = Arc::<AtomicUsize>::default();
    let counted = calls.clone();
    it.source.set_fault(move |method, _| {
        let expected = ["eth_config", "net_version"].get(counted.load(SeqCst));
        counted.fetch_add((expected == Some(&method)).into(), SeqCst);
        (method == "eth_config").then(|| config.clone())
    });
    reach(it, name);
    it.node.wait_until("the answer", |_| calls.load(SeqCst) >= 2);
}

#[test]
fn a_backend_that_has_had_every_question_since_before_a_fork_does_not_hide_that_fork() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    let it = node_with(&[old, new], config(&[old]));
    reach_with_backend(&it, 0xa3, config(&[old]));
    assert_eq!(blob_fee(&it)["result"], price(20));
    reach_with_backend(&it, 0xa4, config(&[old]));
    assert_eq!(blob_fee(&it)["result"], price(2));
    assert_eq!(it.node.call("eth_call", json!([{ "data": BLOB_FEE }, "0x3"]))["result"], price(20));
}

#[test]
fn a_fork_that_the_network_file_lacks_stops_calls_whatever_late_backends_say_afterwards() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    let it = node_with(&[old], config(&[old]));
    reach_with_backend(&it, 0xa3, config(&[old, new]));
    assert_eq!(blob_fee(&it)["result"], price(20));
    reach_with_backend(&it, 0xa4, config(&[old]));
    let error = blob_fee(&it)["error"].take();
    assert_eq!(error["code"], -32004);
    assert!(error["message"].to_string().contains("network from-source"), "{error}");
}

#[test]
fn a_backend_that_has_missed_a_postponement_does_not_bring_the_fork_forward() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    let early = (new.0 - 150, new.1);
    let it = node_with(&[old, new], config(&[old, early]));
    reach_with_backend(&it, 0xa3, config(&[early]));
    assert_eq!(blob_fee(&it)["error"]["code"], -32004);
    reach_with_backend(&it, 0xa4, config(&[early]));
    assert_eq!(blob_fee(&it)["result"], price(2));
}

#[test]
fn the_price_of_blob_gas_is_never_guessed_and_a_listed_one_needs_no_source() {
    let failure = json!({ "error": { "code": -32603 } });
    assert_eq!(blob_fee(&node_with(&[], failure.clone()))["error"]["code"], -32603);
    assert_eq!(blob_fee(&node_with(&[], config(&[(0, FRACTION)])))["error"]["code"], -32004);
    assert_eq!(blob_fee(&node_with(&[(0, FRACTION)], failure))["result"], price(20));
}

/// A node at A4, of whose fork one backend has told it, and whose source has only a late backend now.
fn past_a_fork_that_the_file_lacks(old: (u64, u64), new: (u64, u64)) -> Sourced {
    let it = node_with(&[old], config(&[old]));
    reach_with_backend(&it, 0xa3, config(&[old, new]));
    reach_with_backend(&it, 0xa4, config(&[old]));
    it
}

#[test]
fn a_described_fork_stops_calls_after_a_kill_and_in_a_backup_beside_a_late_backend() {
    let mut it = past_a_fork_that_the_file_lacks((0, FRACTION), cheaper_blobs());
    drop(it.node);
    it.node = run(&it.place, &it.source);
    it.node.wait_for_block(4);
    assert_eq!(blob_fee(&it)["error"]["code"], -32004, "{}", blob_fee(&it));

    it.place.output("backup --datadir data --to backup");
    let line = format!("pin backup --root {} --http 127.0.0.1:0 --evm-fork osaka", it.root);
    let answer = it.place.pin(&line).call("eth_call", json!([{ "data": BLOB_FEE }]));
    assert_eq!(answer["error"]["code"], -32004, "{answer}");

    it.node.stop();
    std::fs::remove_dir_all(it.place.path("data")).unwrap();
    it.place.output("backup --datadir backup --to data");
    it.node = run(&it.place, &it.source);
    it.node.wait_for_block(4);
    assert_eq!(blob_fee(&it)["error"]["code"], -32004, "{}", blob_fee(&it));
}

#[test]
fn calls_go_on_once_the_operator_lists_a_postponement_or_deletes_the_file_that_the_error_names() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    for is_listed in [true, false] {
        let mut it = past_a_fork_that_the_file_lacks(old, new);
        assert!(blob_fee(&it)["error"]["message"].to_string().contains("forks.larkspur-seen"));
        it.node.stop();
        if is_listed {
            list(&it.place, &[old, (new.0 + 10_000, new.1)]);
        } else {
            std::fs::remove_file(it.place.path("data/forks.larkspur-seen")).unwrap();
        }
        it.node = run(&it.place, &it.source);
        it.node.wait_for_block(4);
        assert_eq!(blob_fee(&it)["result"], price(20));
    }
}

/// The answer of a backup of the node, which is pinned without a source.
fn pinned_blob_fee(it: &Sourced) -> Value {
    it.place.output("backup --datadir data --to backup");
    let line = format!("pin backup --root {} --http 127.0.0.1:0 --evm-fork osaka", it.root);
    it.place.pin(&line).call("eth_call", json!([{ "data": BLOB_FEE }]))
}

#[test]
fn a_backup_is_refused_while_the_node_knows_of_a_fork_that_it_cannot_save() {
    let (old, new) = ((0, FRACTION), cheaper_blobs());
    let it = node_with(&[old], config(&[old]));
    reach_with_backend(&it, 0xa3, config(&[old]));
    // The file can be neither written over nor replaced.
    let (file, draft) = ("data/forks.larkspur-seen", "data/forks.larkspur-seen.larkspur-draft");
    it.node.wait_until("the file", |_| it.place.path(file).exists());
    std::fs::create_dir(it.place.path(draft)).unwrap();
    std::fs::remove_file(it.place.path(file)).unwrap();
    reach_with_backend(&it, 0xa4, config(&[new]));
    assert_eq!(blob_fee(&it)["error"]["code"], -32004);
    it.place.refuses("backup --datadir data --to backup", 1, &["forks.larkspur-seen"]);
    assert!(!it.place.path("backup/state").exists());

    std::fs::remove_dir(it.place.path(draft)).unwrap();
    it.node.wait_until("the file", |_| it.place.path(file).exists());
    assert_eq!(pinned_blob_fee(&it)["error"]["code"], -32004);
}

#[test]
fn a_backup_has_the_network_files_forks_though_no_source_has_described_any() {
    let it = node_with(&[(0, FRACTION)], json!({ "error": { "code": -32601 } }));
    assert_eq!(blob_fee(&it)["result"], price(20));
    assert_eq!(pinned_blob_fee(&it)["result"], price(20));
}
