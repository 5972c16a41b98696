//! Batches of calls that are passed on to the source.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use alloy_primitives::{B256, U64};
use serde_json::{Value, json};
use tungstenite::Message;

use super::{Sourced, TRANSACTION};
use crate::common::USER;
use crate::websockets::{call, connect, next_text};

fn results(it: &Sourced, calls: &[Value]) -> Vec<Value> {
    let mut socket = connect(&it.node);
    socket.send(Message::text(json!(calls).to_string())).unwrap();
    let answers: Vec<Value> = serde_json::from_str(&next_text(&mut socket).unwrap()).unwrap();
    answers.iter().map(|answer| answer.get("result").unwrap_or(answer).clone()).collect()
}

/// Has one batch ask for 100 receipts. The source gives `refusal` to every 40th. Returns how many it was asked for.
fn ask_for_receipts(it: &Sourced, refusal: Option<Value>) -> usize {
    let receipts = Arc::<AtomicUsize>::default();
    let counted = receipts.clone();
    it.source.set_fault(move |method, params| {
        if method != "eth_getTransactionReceipt" {
            return None;
        }
        let is_refused = counted.fetch_add(1, SeqCst) % 40 == 39;
        let refusal = refusal.clone().filter(|_| is_refused);
        refusal.or_else(|| Some(json!({ "result": { "transactionHash": params[0] } })))
    });
    let mut calls = Vec::new();
    let mut expected = Vec::new();
    for hash in (0..100).map(B256::with_last_byte) {
        calls.extend([
            call("eth_chainId", json!([])),
            call("eth_getTransactionReceipt", json!([hash])),
        ]);
        expected.extend([json!("0x7"), json!({ "transactionHash": hash })]);
    }
    assert_eq!(results(it, &calls), expected);
    receipts.load(SeqCst)
}

#[test]
fn each_receipt_of_a_batch_is_asked_for_once() {
    assert_eq!(ask_for_receipts(&Sourced::start(), None), 100);
}

#[test]
fn a_batch_that_runs_into_a_rate_limit_loses_no_answer() {
    for refusal in [json!({ "status": 429 }), json!({ "error": { "code": 429 } })] {
        assert_eq!(ask_for_receipts(&Sourced::start(), Some(refusal)), 102);
    }
}

#[test]
fn a_transaction_is_sent_after_the_calls_before_it_and_before_those_after_it() {
    let it = Sourced::start();
    let nonce = Arc::new(AtomicUsize::new(10));
    it.source.set_fault(move |method, _| match method {
        "eth_sendRawTransaction" => {
            nonce.fetch_add(1, SeqCst);
            Some(json!({ "result": TRANSACTION }))
        }
        "eth_getTransactionCount" => Some(json!({ "result": U64::from(nonce.load(SeqCst)) })),
        _ => None,
    });
    let mut calls = Vec::new();
    let mut expected = Vec::new();
    for nonce in 10..30 {
        calls.push(call("eth_getTransactionCount", json!([USER, "pending"])));
        calls.push(call("eth_sendRawTransaction", json!(["0x01"])));
        expected.extend([json!(U64::from(nonce)), json!(TRANSACTION)]);
    }
    assert_eq!(results(&it, &calls), expected);
}

#[test]
fn a_single_call_waits_out_only_a_short_pause() {
    for (seconds, is_answered) in [(1, true), (20, false)] {
        let (it, calls) = (Sourced::start(), AtomicUsize::new(0));
        it.source.set_fault(move |method, _| {
            let is_first = method == "eth_getTransactionReceipt" && calls.fetch_add(1, SeqCst) == 0;
            is_first.then(|| json!({ "status": 429, "retry-after": seconds }))
        });
        assert_eq!(it.receipt().get("result").is_some(), is_answered, "{seconds} s");
    }
}

#[test]
fn a_batch_whose_round_trips_come_to_more_than_its_time_is_answered_in_order() {
    let (it, sent) = (Sourced::start(), AtomicUsize::new(0));
    it.source.set_fault(move |method, params| match method {
        "eth_sendRawTransaction" => {
            sent.fetch_add(1, SeqCst);
            Some(json!({ "result": TRANSACTION }))
        }
        "eth_getTransactionReceipt" => {
            std::thread::sleep(std::time::Duration::from_millis(400));
            Some(json!({ "result": { "transactionHash": params[0], "sent": sent.load(SeqCst) } }))
        }
        _ => None,
    });
    let mut calls = Vec::new();
    let mut expected = Vec::new();
    for index in 0..100 {
        let hash = B256::with_last_byte(index);
        calls.push(call("eth_getTransactionReceipt", json!([hash])));
        expected.push(json!({ "transactionHash": hash, "sent": (index / 7) }));
        if index % 7 == 6 {
            calls.push(call("eth_sendRawTransaction", json!(["0x01"])));
            expected.push(json!(TRANSACTION));
        }
    }
    assert_eq!(results(&it, &calls), expected);
}

#[test]
fn a_batch_that_cannot_end_in_time_keeps_the_answers_that_it_has() {
    let (it, sent) = (Sourced::start(), Arc::<AtomicUsize>::default());
    let counted = sent.clone();
    it.source.set_fault(move |method, _| {
        (method == "eth_sendRawTransaction").then(|| {
            counted.fetch_add(1, SeqCst);
            std::thread::sleep(std::time::Duration::from_millis(400));
            json!({ "result": TRANSACTION })
        })
    });
    let answers = results(&it, &vec![call("eth_sendRawTransaction", json!(["0x01"])); 100]);
    let (were_sent, rest) = answers.split_at(sent.load(SeqCst));
    assert_eq!(were_sent[0], json!(TRANSACTION));
    assert!(were_sent.iter().all(|it| *it == json!(TRANSACTION) || it["error"]["code"] == -32020));
    assert!(rest[1..].iter().all(|it| it["error"]["code"] == -32603), "{rest:?}");
}

#[test]
fn a_batch_keeps_its_other_answers_while_the_source_hangs_on_a_tag() {
    let it = Sourced::start();
    let (_waiting, _release) = it.hold("eth_getBlockByNumber");
    let read = |block| call("eth_getBalance", json!([USER, block]));
    let mut calls = vec![read("finalized"); 10];
    calls.push(read("latest"));
    let answers = results(&it, &calls);
    assert!(answers[..10].iter().all(|it| it["error"]["code"] == -32603), "{answers:?}");
    assert_eq!(answers[10], it.balance_at("latest")["result"]);
}
