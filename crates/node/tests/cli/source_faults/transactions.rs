//! When a transaction is called refused, unknown, pending or mined.

use alloy_primitives::{B256, Bloom};
use serde_json::{Value, json};

use super::Sourced;
use super::balancer::{
    ABANDONED, Backend, after_a_late_join, balance, hash, header, receipt, transaction,
};

#[test]
fn a_transaction_is_called_refused_only_if_the_source_surely_did_not_take_it() {
    let it = Sourced::start();
    for (code, message, told) in [
        (-32002, "request timed out", -32020),
        (-32000, "upstream connection lost", -32020),
        (-32000, "nonce too low", -32000),
        (-32005, "over the quota", -32603),
    ] {
        it.source.reply_to(
            "eth_sendRawTransaction",
            json!({ "error": { "code": code, "message": message } }),
        );
        let answer = it.node.call("eth_sendRawTransaction", json!(["0x02c0"]));
        assert_eq!(answer["error"]["code"], told, "{answer}");
    }
}

fn receipt_at(it: &Sourced, name: u8) -> Option<Value> {
    it.node.call("eth_getTransactionReceipt", json!([transaction(name)])).get("result").cloned()
}

#[test]
fn a_backend_that_is_far_behind_denies_no_transaction_block_or_log_of_any_age() {
    let it = after_a_late_join();
    assert_eq!(receipt_at(&it, 0xff), Some(Value::Null));
    // That backend gets each request that has one of these questions. A sound one gets all others.
    let is_for_late = |method: &str, params: &Value| {
        method.contains("Transaction") || method == "eth_getLogs" || params[0] == json!(hash(0x11))
    };
    it.source.blocks.lock()[2]["logsBloom"] = json!(Bloom::ZERO);
    let denial = |method: &str| if method == "eth_getLogs" { json!([]) } else { Value::Null };
    it.source.set_fault(move |method, params| {
        is_for_late(method, params).then(|| json!({ "result": denial(method) }))
    });
    // Nor does a source whose batches fail for a while count as one that takes none.
    for failure in
        [None, Some(json!({ "status": 502 })), Some(json!({ "error": { "code": -32005 } }))]
    {
        it.source.set_batcher(move |calls, answer| {
            let method = |call: &Value| call["method"].as_str().unwrap().to_owned();
            if !calls.iter().any(|call| is_for_late(&method(call), &call["params"])) {
                return calls.iter().map(answer).collect();
            }
            let deny = |call: &Value| json!({ "id": call["id"], "result": denial(&method(call)) });
            failure.clone().unwrap_or_else(|| calls.iter().map(deny).collect())
        });
        for (method, params) in [
            ("eth_getTransactionReceipt", json!([transaction(0x11)])),
            ("eth_getTransactionByHash", json!([transaction(0x11)])),
            ("eth_getBlockByHash", json!([hash(0x11), false])),
            ("eth_getLogs", json!([{ "fromBlock": "0x11", "toBlock": "0x12" }])),
        ] {
            let answer = it.node.call(method, params);
            assert_eq!(answer["error"]["code"], -32603, "{method}: {answer}");
        }
    }
}

/// Null names no block, and here another backend answers the probe and every poll.
#[test]
fn known_issue_a_late_backend_that_gets_neither_probes_nor_polls_denies_an_old_transaction() {
    let it = after_a_late_join();
    let is_denied = |name: &u8| receipt_at(&it, *name) == Some(Value::Null);
    assert_eq!((0x10..0x40).rfind(is_denied), Some(0x3f - 16));
}

#[test]
fn a_receipt_is_judged_by_the_newest_head_that_the_node_has_heard_of() {
    let it = Sourced::start();
    let b3 = header(0xb3, B256::repeat_byte(1));
    let headers = [header(0xa2, it.root), header(0xa3, it.root)];
    it.reach_block(headers[0].clone());
    it.source.blocks.lock().push(b3);
    it.node.wait_until("B3", |status| status["head"] == 3 && status["number"] == 2);
    balance(&it, &headers, |_| Backend::On(ABANDONED.split_at(4).0));
    let answer = it.node.call("eth_getTransactionReceipt", json!([transaction(0xa3)]));
    assert!(answer["result"].is_null(), "{answer}");
}

#[test]
fn the_block_of_a_receipt_is_not_denied_before_the_node_has_heard_of_it() {
    let it = Sourced::start();
    let headers = [header(0xa2, it.root), header(0xa3, it.root)];
    it.reach_block(headers[0].clone());
    balance(&it, &headers, |_| Backend::On(ABANDONED.split_at(4).0));
    let answer = it.node.call("eth_getBlockByHash", json!([hash(0xa3), false]));
    assert_ne!(answer.get("result"), Some(&Value::Null), "{answer}");
}

#[test]
fn a_receipt_waits_for_its_block_if_that_has_been_given() {
    let it = Sourced::start();
    it.reach_block(header(0xa2, it.root));
    let (blocks, a3) = (it.source.blocks.clone(), header(0xa3, it.root));
    blocks.lock().insert(0, a3.clone());
    assert_eq!(it.node.call("eth_getBlockByHash", json!([hash(0xa3), false]))["result"], a3);
    it.source.set_fault(move |method, _| {
        (method == "eth_getTransactionReceipt").then(|| {
            blocks.lock().push(a3.clone());
            json!({ "result": receipt(0xa3) })
        })
    });
    let asked = std::time::Instant::now();
    let answer = it.node.call("eth_getTransactionReceipt", json!([transaction(0xa3)]));
    // On a busy machine the block may take longer than a call waits.
    let has_waited = asked.elapsed().as_secs() >= 2 && answer.get("result") == Some(&Value::Null);
    assert!(answer["result"] == receipt(0xa3) || has_waited, "{answer}");
}

#[test]
fn a_transaction_is_pending_until_the_node_has_reached_its_block() {
    let it = Sourced::start();
    let headers = [header(0xa2, it.root), header(0xa3, it.root)];
    it.reach_block(headers[0].clone());
    balance(&it, &headers, |_| Backend::On(ABANDONED.split_at(4).0));
    let answers = || {
        let ask = |method| it.node.call(method, json!([transaction(0xa3)])).get("result").cloned();
        ["eth_getTransactionByHash", "eth_getTransactionReceipt"].map(|method| ask(method).unwrap())
    };
    let [pending, no_receipt] = answers();
    assert!(
        pending.is_object() && pending["blockNumber"].is_null() && pending["blockHash"].is_null()
    );
    assert_eq!(no_receipt, Value::Null);

    it.reach_block(headers[1].clone());
    let [mined, its_receipt] = answers();
    assert_eq!((&mined["blockNumber"], its_receipt), (&json!("0x3"), receipt(0xa3)));
}

#[test]
fn a_client_that_polls_for_a_receipt_is_answered_before_its_block_comes() {
    let it = Sourced::start();
    it.reach_block(header(0xa2, it.root));
    it.source.blocks.lock().insert(0, header(0xa3, it.root));
    // After a wait the node would ask again.
    let first = parking_lot::Mutex::new(Some(json!({ "result": receipt(0xa3) })));
    it.source.set_fault(move |method, _| {
        (method == "eth_getTransactionReceipt")
            .then(|| first.lock().take().unwrap_or(json!({ "status": 502 })))
    });
    assert_eq!(receipt_at(&it, 0xa3), Some(Value::Null));
}

#[test]
fn a_receipt_is_given_if_its_block_comes_while_the_source_is_being_asked() {
    let it = Sourced::start();
    it.reach_block(header(0xa2, it.root));
    let (asked, is_asked) = crossbeam_channel::unbounded();
    let (release, released) = crossbeam_channel::bounded::<()>(0);
    it.source.set_fault(move |method, _| {
        (method == "eth_getTransactionReceipt").then(|| {
            asked.send(()).ok();
            released.recv().ok();
            json!({ "result": receipt(0xa3) })
        })
    });
    std::thread::scope(|scope| {
        let answer = scope.spawn(|| receipt_at(&it, 0xa3));
        is_asked.recv().unwrap();
        it.reach_block(header(0xa3, it.root));
        drop(release);
        assert_eq!(answer.join().unwrap(), Some(receipt(0xa3)));
    });
}

#[test]
fn a_sender_hears_of_a_transaction_that_is_mined_at_once_when_the_node_has_its_block() {
    // On a busy machine the block may take longer than a call waits, and then a try shows nothing.
    crate::harness::wait_until("an answer before the wait is over", send_is_answered_in_time);
}

/// The transaction is in the third of three new blocks.
fn send_is_answered_in_time() -> bool {
    let it = Sourced::start();
    it.reach_block(header(0xa2, it.root));
    let blocks = it.source.blocks.clone();
    let mined = [0xa3, 0xa4, 0xa5].map(|name| crate::source::block((name, name - 1, it.root)));
    it.source.set_fault(move |method, _| match method {
        "eth_sendRawTransaction" => {
            blocks.lock().extend(mined.clone());
            Some(json!({ "result": transaction(0xa3) }))
        }
        "eth_getTransactionReceipt" => Some(json!({ "result": { "blockNumber": "0x5" } })),
        _ => None,
    });
    let sent = std::time::Instant::now();
    let answer = it.node.call("eth_sendRawTransaction", json!(["0x01"]));
    assert_eq!(answer["result"], json!(transaction(0xa3)));
    let is_in_time = sent.elapsed().as_secs() < 2;
    assert!(!is_in_time || it.latest()["result"]["number"] == "0x5");
    is_in_time
}

/// These are the calls of ethers' `waitForTransaction`. It counts confirmations by the first number, and then waits
/// for a block after the second.
#[test]
fn known_issue_ethers_misses_a_block_that_comes_between_its_first_calls() {
    let it = Sourced::start();
    it.reach_block(header(0xa2, it.root));
    let number = || it.node.call("eth_blockNumber", json!([]))["result"].take();
    assert_eq!(number(), "0x2");
    it.reach_block(header(0xa3, it.root));
    it.source.reply_to("eth_getTransactionReceipt", json!({ "result": receipt(0xa3) }));
    assert_eq!(receipt_at(&it, 0xa3), Some(receipt(0xa3)));
    assert_eq!(number(), "0x3");
}
