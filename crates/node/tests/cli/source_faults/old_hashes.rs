//! The hashes of blocks that are older than the node's own headers.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use alloy_primitives::{B256, Bytes, U64};
use serde_json::{Value, json};

use super::{Sourced, number_in, numbered, numbered_hash};
use crate::RUN;

const HEAD: u64 = 1_000;

/// Returns the hash of the block 200 before its own.
pub(super) const READ_ONE: &str = "0x60c84303405f5260205ff3";

/// Returns those of the last 256 blocks, newest first.
const READ_ALL: &str = "0x5f5b806001014303408160051b5260010180610100116001576120005ff3";

/// A node that has joined at [`HEAD`], and what the chain's blocks have in common.
fn joined() -> (Sourced, Value) {
    let it = Sourced::start();
    it.node.stop();
    let flags =
        format!("--root-source {} --trust-root-source --fresh-intervals 1000", it.source.url);
    let it = Sourced { node: it.place.start(&format!("{RUN} {flags} --evm-fork cancun")), ..it };
    let mut model = json!(larkspur_evm::Header::default());
    model["stateRoot"] = json!(it.root);
    model["timestamp"] = json!(U64::from(larkspur_sync::Now::unix_ms() / 1_000 + 1));
    serve(&it, &model, |_, _| {});
    it.node.wait_for_block(HEAD);
    (it, model)
}

/// Has the source give each block below the head as `change` leaves it.
fn serve(it: &Sourced, model: &Value, change: impl Fn(&str, &mut Value) + Send + Sync + 'static) {
    let model = model.clone();
    it.source.set_fault(move |method, params| {
        let number = if params[0] == "latest" { HEAD } else { number_in(&params[0])? };
        let mut block = numbered(&model, number);
        if (1..HEAD).contains(&number) {
            change(method, &mut block);
        }
        Some(json!({ "result": block }))
    });
}

fn move_to_another_chain(block: &mut Value) {
    for field in ["hash", "parentHash"] {
        block[field] = json!(block[field].as_str().unwrap().replace("0x00", "0xff"));
    }
}

fn run(it: &Sourced, code: &str) -> Value {
    it.node.call("eth_call", json!([{ "data": code }, "latest"]))
}

#[test]
fn a_call_never_gets_the_hash_that_a_backend_of_another_chain_has_for_an_old_block() {
    let (it, model) = joined();
    serve(&it, &model, |_, block| move_to_another_chain(block));
    let answer = run(&it, READ_ONE);
    assert!(answer["error"].is_object(), "{answer}");

    serve(&it, &model, |method, block| {
        if method == "eth_getBlockByNumber" {
            move_to_another_chain(block);
        }
    });
    it.node.wait_until("an answer", |_| {
        let answer = run(&it, READ_ONE);
        let Some(hash) = answer.get("result") else { return false };
        assert_eq!(*hash, json!(numbered_hash(HEAD - 200)));
        true
    });
}

#[test]
fn a_call_reads_all_256_hashes_from_a_far_source_and_the_next_asks_for_none() {
    let (it, model) = joined();
    let calls = Arc::<AtomicUsize>::default();
    let counted = calls.clone();
    serve(&it, &model, move |_, block| {
        counted.fetch_add(1, SeqCst);
        // Together these are more than the node keeps of whole blocks.
        block["transactions"] = json!(vec![B256::ZERO; 1_000]);
        std::thread::sleep(Duration::from_millis(50));
    });
    let hashes = Bytes::from_iter((1..=256).flat_map(|depth| numbered_hash(HEAD - depth)));
    it.node.wait_until("the hashes", |_| run(&it, READ_ALL)["result"] == json!(hashes));
    let before = calls.load(SeqCst);
    assert_eq!(run(&it, READ_ALL)["result"], json!(hashes));
    assert_eq!(calls.load(SeqCst), before);
}

#[test]
fn a_call_under_a_much_lower_number_does_not_fetch_the_headers_between() {
    let (it, model) = joined();
    serve(&it, &model, |_, block| {
        if block["number"] != "0x64" {
            block.take();
        }
    });
    let params = json!([{ "data": READ_ONE }, "latest", {}, { "number": U64::from(300) }]);
    assert_eq!(it.node.call("eth_call", params)["result"], json!(numbered_hash(100)));
}

/// Here the source makes each take its 5 s. A busy thread on the node's core does so too.
#[test]
#[should_panic = "a queued call got HTTP 408"]
fn known_issue_calls_that_queue_behind_their_clients_slow_ones_get_http_408() {
    let (it, model) = joined();
    serve(&it, &model, |_, _| std::thread::sleep(Duration::from_secs(6)));
    let body = crate::websockets::call("eth_call", json!([{ "data": READ_ONE }])).to_string();
    let send = |_| {
        let mut stream = TcpStream::connect(it.node.http).unwrap();
        write!(
            stream,
            "{}\r\ncontent-length: {}\r\n\r\n{body}",
            super::forwarding::POST,
            body.len()
        )
        .unwrap();
        stream
    };
    let has_timed_out = |mut stream: &TcpStream| {
        let mut status = [0; 12];
        stream.read_exact(&mut status).is_ok() && status.ends_with(b"408")
    };
    let has_any = Vec::from_iter((0..40).map(send)).iter().any(has_timed_out);
    assert_eq!(it.balance_at("latest")["result"], "0x64", "it has become worse");
    assert!(!has_any, "a queued call got HTTP 408");
}
