//! When a transaction is called refused, unknown, pending or mined.

use alloy_primitives::B256;
use serde_json::{Value, json};

use super::Sourced;
use super::named::{header, receipt, serve_transactions, transaction};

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
fn a_receipt_is_judged_by_the_newest_head_that_the_node_has_heard_of() {
    let it = Sourced::start();
    let b3 = header(0xb3, B256::repeat_byte(1));
    let headers = [header(0xa2, it.root), header(0xa3, it.root)];
    it.reach_block(headers[0].clone());
    it.source.blocks.lock().push(b3);
    it.node.wait_until("B3", |status| status["head"] == 3 && status["number"] == 2);
    serve_transactions(&it, &headers);
    let answer = it.node.call("eth_getTransactionReceipt", json!([transaction(0xa3)]));
    assert!(answer["result"].is_null(), "{answer}");
}

#[test]
fn the_block_of_a_receipt_is_not_denied_before_the_node_has_heard_of_it() {
    let it = Sourced::start();
    let headers = [header(0xa2, it.root), header(0xa3, it.root)];
    it.reach_block(headers[0].clone());
    serve_transactions(&it, &headers);
    let answer = it.node.call("eth_getBlockByHash", json!([B256::repeat_byte(0xa3), false]));
    assert_ne!(answer.get("result"), Some(&Value::Null), "{answer}");
}

#[test]
fn a_transaction_is_pending_until_the_node_has_reached_its_block() {
    let it = Sourced::start();
    let headers = [header(0xa2, it.root), header(0xa3, it.root)];
    it.reach_block(headers[0].clone());
    serve_transactions(&it, &headers);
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
    crate::harness::assert_in_time_twice("the answer", send_is_answered_in_time);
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
        "eth_getTransactionByHash" => Some(json!({ "result": { "blockNumber": "0x5" } })),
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
#[should_panic = "ethers waits for another block"]
fn known_issue_ethers_misses_a_block_that_comes_between_its_first_calls() {
    let it = Sourced::start();
    it.reach_block(header(0xa2, it.root));
    let number = || it.node.call("eth_blockNumber", json!([]))["result"].take();
    assert_eq!(number(), "0x2");
    it.reach_block(header(0xa3, it.root));
    it.source.reply_to("eth_getTransactionReceipt", json!({ "result": receipt(0xa3) }));
    assert_eq!(receipt_at(&it, 0xa3), Some(receipt(0xa3)), "it has become worse");
    let second = number();
    assert!(second == "0x2" || second == "0x3", "it has become worse: {second}");
    assert_eq!(second, "0x2", "ethers waits for another block");
}
