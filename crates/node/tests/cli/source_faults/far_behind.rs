//! A backend that is further behind than the node's headers reach, at a balancer that splits or refuses batches.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use alloy_primitives::{B256, Bloom, U64};
use serde_json::{Value, json};

use super::Sourced;
use super::balancer::{header, log};
use crate::common::USER;

const HEAD: u64 = 1_000;
const LATE_HEAD: u64 = 100;

/// The block of [`MINED`], which has a log.
const OLD: u64 = 200;
const MINED: B256 = B256::repeat_byte(1);
const PENDING: B256 = B256::repeat_byte(2);
const UNKNOWN: B256 = B256::repeat_byte(3);

/// The source takes this one into a pool that it does not show.
const PRIVATE: B256 = B256::repeat_byte(4);

/// A legacy transaction with nothing in it, whose signature is (1, 1).
const SIGNED: &str = "0xc98080808080801b0101";

#[derive(Clone)]
struct Chain {
    model: Value,
    with_logs: Vec<u64>,
}

fn hash(number: u64) -> B256 {
    B256::left_padding_from(&number.to_be_bytes())
}

fn in_block(number: u64, mut fields: Value) -> Value {
    fields["blockNumber"] = json!(U64::from(number));
    fields["blockHash"] = json!(hash(number));
    fields
}

impl Chain {
    /// A node that has joined at its head.
    fn joined(with_logs: &[u64]) -> (Sourced, Self) {
        let it = Sourced::start();
        let mut model = header(0xa2, it.root);
        model["timestamp"] = json!(U64::from(larkspur_sync::Now::unix_ms() / 1_000 + 1));
        let chain = Self { model, with_logs: with_logs.into() };
        let served = chain.clone();
        it.source.set_fault(move |method, params| Some(served.reply(HEAD, method, params)));
        it.node.wait_for_block(HEAD);
        (it, chain)
    }

    fn block(&self, number: u64) -> Value {
        let mut block = self.model.clone();
        block["number"] = json!(U64::from(number));
        block["hash"] = json!(hash(number));
        block["parentHash"] = json!(hash(number.saturating_sub(1)));
        if number <= LATE_HEAD {
            block["timestamp"] = json!("0x1");
        }
        if !self.with_logs.contains(&number) {
            block["logsBloom"] = json!(Bloom::ZERO);
        }
        block
    }

    /// What a backend says that has it up to `head`.
    fn reply(&self, head: u64, method: &str, params: &Value) -> Value {
        let number = |json: &Value| u64::from_str_radix(&json.as_str()?[2..], 16).ok();
        let first = &params[0];
        let pending =
            |nonce: u64| json!({ "type": "0x2", "from": USER, "nonce": U64::from(nonce) });
        let result = match method {
            "eth_chainId" => json!("0x7"),
            "eth_sendRawTransaction" => json!(PRIVATE),
            "eth_getBlockByNumber" if first == "latest" => self.block(head),
            "eth_getBlockByHash" | "eth_getBlockByNumber" => {
                json!(number(first).filter(|it| *it <= head).map(|it| self.block(it)))
            }
            "eth_getLogs" => {
                let end =
                    |name: &str| number(&first["blockHash"]).or(number(&first[name])).unwrap();
                let range = end("fromBlock")..=end("toBlock").min(head);
                range
                    .filter(|it| self.with_logs.contains(it))
                    .map(|it| in_block(it, log(0xa2)))
                    .collect()
            }
            _ if *first == json!(MINED) && head >= OLD => in_block(OLD, json!({})),
            "eth_getTransactionByHash" if *first == json!(MINED) => pending(0),
            "eth_getTransactionByHash" if *first == json!(PENDING) => pending(1_000),
            _ => Value::Null,
        };
        json!({ "result": result })
    }

    /// Has the late backend get each call of `method`, and no other.
    fn make_late(self, it: &Sourced, method: &'static str) {
        it.source.set_fault(move |called, params| {
            Some(self.reply(if called == method { LATE_HEAD } else { HEAD }, called, params))
        });
    }

    /// Has it get every other poll, and every other call about a transaction. Returns once the node has met it often.
    fn take_turns(self, it: &Sourced) {
        let polls = Arc::<AtomicUsize>::default();
        let (counted, questions) = (polls.clone(), AtomicUsize::new(0));
        it.source.set_fault(move |method, params| {
            let is_late = (params[0] == "latest" && counted.fetch_add(1, SeqCst) % 2 == 0)
                || (method.starts_with("eth_getTransaction")
                    && questions.fetch_add(1, SeqCst) % 2 == 0);
            Some(self.reply(if is_late { LATE_HEAD } else { HEAD }, method, params))
        });
        it.node.wait_until("the polls", |_| polls.load(SeqCst) > 6);
    }
}

/// The result, if there is one, once the node is synced.
fn result(it: &Sourced, method: &str, param: impl serde::Serialize) -> Option<Value> {
    let answer = std::cell::RefCell::new(Value::Null);
    it.node.wait_until("an answer", |_| {
        answer.replace(it.node.call(method, json!([param])));
        answer.borrow()["error"]["code"] != -32002
    });
    answer.take().get("result").cloned()
}

fn old_logs(it: &Sourced) -> Option<Value> {
    result(it, "eth_getLogs", json!({ "fromBlock": "0x1", "toBlock": U64::from(500) }))
}

#[test]
fn once_polls_have_met_it_only_a_transaction_that_is_shown_to_be_unmined_is_denied() {
    const RECEIPT: &str = "eth_getTransactionReceipt";
    for refuses_batches in [false, true] {
        let (it, chain) = Chain::joined(&[OLD]);
        if refuses_batches {
            it.source.set_batcher(|_, _| json!({ "status": 403 }));
        }
        chain.take_turns(&it);
        for _ in 0..4 {
            assert_eq!(result(&it, RECEIPT, MINED), Some(in_block(OLD, json!({}))));
            assert_eq!(result(&it, RECEIPT, PENDING), Some(Value::Null));
        }
        assert_eq!(result(&it, "eth_sendRawTransaction", SIGNED), Some(json!(PRIVATE)));
        assert_eq!(result(&it, RECEIPT, PRIVATE), Some(Value::Null));
        assert_eq!(result(&it, "eth_getTransactionByHash", PRIVATE), Some(Value::Null));
        assert_eq!(result(&it, RECEIPT, UNKNOWN), None);
        assert_eq!(result(&it, "eth_getBlockByHash", UNKNOWN), None);
        assert_eq!(old_logs(&it), None);
        let recent = json!({ "fromBlock": U64::from(HEAD - 9) });
        assert_eq!(result(&it, "eth_getLogs", recent), Some(json!([])));
    }
}

#[test]
fn a_balancer_that_keeps_batches_whole_still_gives_every_denial() {
    let (it, chain) = Chain::joined(&[OLD]);
    let served = chain.clone();
    it.source.set_batcher(move |calls, answer| {
        let is_late = answer(&calls[1])["result"]["number"] == json!(U64::from(LATE_HEAD));
        let head = if is_late { LATE_HEAD } else { HEAD };
        let reply = |call: &Value| {
            let mut reply = served.reply(head, call["method"].as_str().unwrap(), &call["params"]);
            reply["id"] = call["id"].clone();
            reply
        };
        calls.iter().map(reply).collect()
    });
    chain.take_turns(&it);
    assert_eq!(result(&it, "eth_getTransactionReceipt", UNKNOWN), Some(Value::Null));
    assert_eq!(old_logs(&it), Some(json!([in_block(OLD, log(0xa2))])));
}

#[test]
fn a_transaction_whose_nonce_is_used_is_not_called_pending() {
    let (it, chain) = Chain::joined(&[]);
    assert_ne!(result(&it, "eth_getTransactionCount", USER), Some(json!("0x0")));
    chain.make_late(&it, "eth_getTransactionByHash");
    assert_eq!(result(&it, "eth_getTransactionByHash", MINED), None);
    assert!(result(&it, "eth_getTransactionByHash", PENDING).unwrap().is_object());
}

#[test]
fn an_old_range_that_ends_quietly_has_a_later_log_for_its_witness() {
    for later in [550, HEAD] {
        let (it, chain) = Chain::joined(&[OLD, later]);
        // The late backend gets the client's own search.
        let served = chain.clone();
        it.source.set_fault(move |method, params| {
            let is_late = params[0]["toBlock"] == json!(U64::from(500));
            Some(served.reply(if is_late { LATE_HEAD } else { HEAD }, method, params))
        });
        assert_eq!(old_logs(&it), Some(json!([in_block(OLD, log(0xa2))])));
        if later == HEAD {
            chain.make_late(&it, "eth_getLogs");
            assert_eq!(old_logs(&it), None);
        }
    }
}

#[test]
fn such_a_range_is_given_though_the_source_takes_no_wider_one() {
    let (it, chain) = Chain::joined(&[OLD, HEAD]);
    it.source.set_fault(move |method, params| {
        if params[0]["toBlock"] == json!(U64::from(HEAD)) {
            return Some(json!({ "error": { "code": -32000, "message": "block range too wide" } }));
        }
        Some(chain.reply(HEAD, method, params))
    });
    assert_eq!(old_logs(&it), Some(json!([in_block(OLD, log(0xa2))])));
}
