//! Calls that are passed on to the source, and what is passed back.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use alloy_primitives::B256;
use serde_json::{Value, json};

use super::{Sourced, TRANSACTION, with_a_transaction, with_fees};
use crate::RUN;
use crate::harness::Place;
use crate::source::block;
use crate::websockets::call;

pub(super) const POST: &str =
    "POST / HTTP/1.0\r\nhost: localhost\r\ncontent-type: application/json";

#[test]
fn nothing_is_passed_on_from_a_source_on_another_chain_and_reads_go_on() {
    let it = Sourced::start();
    let foreign = block((0xf9, 0xf8, it.root));
    it.source.set_fault(move |method, _| {
        let result = if method == "eth_chainId" { json!("0x8") } else { foreign.clone() };
        Some(json!({ "result": result }))
    });
    assert_eq!(it.receipt()["error"]["code"], -32603);
    it.node.wait_for_log("it is on chain 8");
    let finalized = it.node.call("eth_getBlockByNumber", json!(["finalized"]));
    for answer in [it.receipt(), finalized] {
        assert!(answer["error"].to_string().contains("on chain 8"), "{answer}");
    }
    assert_eq!(it.balance_at("latest")["result"], "0x64");
}

#[test]
fn a_refusal_of_any_shape_is_never_passed_on_as_not_mined() {
    let it = Sourced::start();
    assert_eq!(it.receipt().get("result"), Some(&Value::Null));
    for reply in [
        json!({ "error": "rate limited" }),
        json!({ "error": { "code": -32005 }, "result": null }),
        json!({ "code": 429 }),
        json!({ "result": "rate limited" }),
        json!([]),
    ] {
        it.source.reply_to("eth_getTransactionReceipt", reply.clone());
        assert_eq!(it.receipt()["error"]["code"], -32603, "{reply}");
        it.source.reply_to("eth_getBlockByHash", reply.clone());
        let block = it.node.call("eth_getBlockByHash", json!([B256::ZERO]));
        assert_eq!(block["error"]["code"], -32603, "{reply}");
    }
}

#[test]
fn a_key_that_the_source_quotes_goes_no_further() {
    let it = Sourced::start();
    for reply in [
        json!({ "error": { "code": -32005, "message": "SECRET is over its quota" } }),
        json!({ "result": "SECRET is over its quota" }),
    ] {
        it.source.set_fault(move |_, _| Some(reply.clone()));
        it.node.wait_for_log("the root source cannot be used");
        let block = it.node.call("eth_getBlockByNumber", json!(["finalized"]));
        let said = format!("{} {block} {} {}", it.receipt(), it.node.status(), it.node.log());
        assert!(said.contains("-32005") && !said.contains("SECRET"), "{said}");
    }
}

#[test]
fn a_url_that_is_refused_is_not_printed() {
    let place = Place::new();
    place.write("scheme.toml", "root-source = 'wss://a.test/SECRET'");
    place.write("syntax.toml", "root-source = https://a.test/SECRET");
    place.write("right.toml", "root-source = 'https://a.test/SECRET'");
    for flags in [
        "--root-source wss://a.test/SECRET",
        "LARKSPUR_ROOT_SOURCE=wss://a.test/SECRET",
        "--config scheme.toml",
        "--config syntax.toml",
        "--config right.toml --help",
    ] {
        let output = place.command(&format!("{RUN} {flags}")).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!said.is_empty() && !said.contains("SECRET"), "{flags}: {said}");
    }
}

#[test]
fn calls_that_wait_for_the_source_keep_no_read_waiting() {
    let it = Sourced::start();
    let (waiting, _release) = it.hold("eth_getTransactionReceipt");
    let body = json!({
        "jsonrpc": "2.0", "id": 1, "method": "eth_getTransactionReceipt", "params": [TRANSACTION],
    });
    let send = |_| {
        let mut stream = TcpStream::connect(it.node.http).unwrap();
        write!(stream, "{POST}\r\ncontent-length: {}\r\n\r\n{body}", body.to_string().len())
            .unwrap();
        stream
    };
    let _clients: Vec<_> = (0..100).map(send).collect();
    it.node.wait_until("the calls", |_| waiting.load(SeqCst) >= 16);
    assert_eq!(it.balance_at("latest")["result"], "0x64");
    // The calls give up sixteen at a time. The read has not waited for all that were sent before it.
    assert!(waiting.load(SeqCst) <= 64, "it waited for {waiting:?} calls to the source");
}

#[test]
fn the_rest_of_a_batch_is_dropped_when_its_client_hangs_up() {
    let it = Sourced::start();
    let (waiting, release) = it.hold("eth_getTransactionReceipt");
    let body =
        json!(vec![call("eth_getTransactionReceipt", json!([TRANSACTION])); 100]).to_string();
    let mut stream = TcpStream::connect(it.node.http).unwrap();
    write!(stream, "{POST}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
    it.node.wait_until("the first call", |_| waiting.load(SeqCst) > 0);
    // A process that another test is starting may hold a copy of the socket.
    stream.shutdown(std::net::Shutdown::Both).unwrap();
    it.reach(0xa2, 0xa1);
    drop(release);
    for _ in 0..100 {
        it.receipt();
    }
    assert!(waiting.load(SeqCst) < 120, "{waiting:?} calls");
}

#[test]
fn an_answer_of_the_source_is_passed_on_up_to_the_limit_of_any_answer() {
    let it = Sourced::start();
    let reply = |mib: usize| json!({ "result": { "input": "a".repeat(mib << 20) } });
    it.source.reply_to("eth_getTransactionReceipt", reply(16));
    assert_eq!(it.receipt()["result"]["input"].as_str().map(str::len), Some(16 << 20));
    it.source.reply_to("eth_getTransactionReceipt", reply(21));
    assert_eq!(it.receipt()["error"]["code"], -32008);
}

#[test]
fn a_fraction_is_passed_on_to_its_last_digit() {
    let it = Sourced::start();
    let ratios = Vec::from_iter((1..200).map(|gas| f64::from(gas * 21_000) / 29_970_705.0));
    it.source.reply_to("eth_getTransactionReceipt", json!({ "result": { "ratios": ratios } }));
    assert_eq!(it.receipt()["result"]["ratios"], json!(ratios));
}

#[test]
fn a_base_fee_of_null_is_zero_and_leaves_the_other_fields_as_they_are() {
    let it = Sourced::start();
    let mut a2 = block((0xa2, 0xa1, it.root));
    (a2["baseFeePerGas"], a2["gasUsed"], a2["gasLimit"]) =
        (Value::Null, json!("0x1"), json!("0x2"));
    it.reach_block(a2);
    let fees = it.node.call("eth_feeHistory", json!(["0x1", "latest"]))["result"].take();
    assert_eq!([&fees["oldestBlock"], &fees["gasUsedRatio"]], [&json!("0x2"), &json!([0.5])]);
}

#[test]
fn fees_that_no_header_shows_are_the_sources_and_are_never_made_up() {
    let it = Sourced::start();
    let mut a2 = block((0xa2, 0xa1, it.root));
    a2["baseFeePerGas"] = json!("0x8");
    it.reach_block(a2);
    let history = |params| json!({ "baseFeePerGas": ["0x8", "0x9"], "asked": params });
    for (method, params, fees) in [
        ("eth_gasPrice", json!([]), json!("0xb")),
        ("eth_maxPriorityFeePerGas", json!([]), json!("0x3")),
        ("eth_feeHistory", json!(["0x1", "latest"]), history(json!(["0x1", "0x2", []]))),
        ("eth_feeHistory", json!(["0x9", "0x1", [50]]), history(json!(["0x1", "0x1", [50.0]]))),
    ] {
        let suggested = fees.as_str().map(Value::from);
        it.source.set_fault(move |called, params| {
            let result = suggested.clone().unwrap_or_else(|| history(params.clone()));
            (called == method).then(|| json!({ "result": result }))
        });
        assert_eq!(it.node.call(method, params.clone())["result"], fees);
        it.source.reply_to(method, json!({ "error": { "code": -32005 } }));
        assert_eq!(it.node.call(method, params)["error"]["code"], -32603);
    }
}

#[test]
fn a_node_that_is_started_without_its_source_neither_denies_a_transaction_nor_makes_up_a_tip() {
    let (it, _) = with_a_transaction();
    it.node.stop();
    let node = it.place.start(RUN);
    node.wait_for("no_validators");
    for (method, params) in [
        ("eth_getTransactionReceipt", json!([TRANSACTION])),
        ("eth_getTransactionByHash", json!([TRANSACTION])),
        ("eth_maxPriorityFeePerGas", json!([])),
    ] {
        let answer = node.call(method, params);
        assert_eq!(answer["error"]["code"], -32002, "{answer}");
    }
}

#[test]
fn nothing_is_passed_on_from_a_source_that_changes_once_during_the_call() {
    let (it, line) = with_fees();
    it.place.output("backup --datadir data --to backup");
    it.node.stop();
    let pinned = it.place.pin(&format!("{line} --root-source {}", it.source.url));
    // It is behind either until it answers or from then on.
    for is_behind_at_first in [true, false] {
        let answers = AtomicUsize::new(0);
        it.source.set_fault(move |method, _| {
            let has_answered =
                answers.fetch_add((method == "eth_getTransactionReceipt").into(), SeqCst) > 0;
            let is_behind = is_behind_at_first != has_answered;
            (method == "eth_getBlockByNumber" && is_behind).then(|| json!({ "result": null }))
        });
        let answer = pinned.call("eth_getTransactionReceipt", json!([TRANSACTION]));
        assert_eq!(answer["error"]["code"], -32603, "{is_behind_at_first}: {answer}");
    }
    // A fork under another chain id may have our block. Its fees are its own.
    it.source.reply_to("eth_chainId", json!({ "result": "0x8" }));
    let answer = pinned.call("eth_gasPrice", json!([]));
    assert!(answer["error"].to_string().contains("on chain 8"), "{answer}");
}

#[test]
fn a_gas_price_far_below_our_base_fee_is_not_passed_on() {
    let (it, _) = with_fees();
    it.source.reply_to("eth_gasPrice", json!({ "result": "0x3" }));
    assert_eq!(it.node.call("eth_gasPrice", json!([]))["error"]["code"], -32603);
}
