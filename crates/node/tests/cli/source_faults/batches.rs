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

/// They are answered in order, but one at a time, so a long batch times out on a far source.
#[test]
fn known_issue_the_calls_of_a_batch_wait_for_the_source_together() {
    let it = Sourced::start();
    let (open, most_open) = (AtomicUsize::new(0), Arc::<AtomicUsize>::default());
    let noted = most_open.clone();
    it.source.set_fault(move |method, params| {
        if method != "eth_getTransactionReceipt" {
            return None;
        }
        noted.fetch_max(open.fetch_add(1, SeqCst) + 1, SeqCst);
        std::thread::sleep(std::time::Duration::from_millis(5));
        open.fetch_sub(1, SeqCst);
        Some(json!({ "result": { "transactionHash": params[0] } }))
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
    assert_eq!(results(&it, &calls), expected);
    assert_eq!(most_open.load(SeqCst), 1);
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
