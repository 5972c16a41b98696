//! What a backup or a pinned state gives of its block's transactions and fees.

use std::fs;

use alloy_primitives::{B256, U64};
use serde_json::{Value, json};

use super::{TRANSACTION, with_a_transaction, with_fees};
use crate::RUN;
use crate::source::block;

#[test]
fn a_pinned_block_does_not_deny_a_transaction_that_it_lists() {
    let (it, line) = with_a_transaction();
    it.node.stop();
    it.place.output("backup --datadir data --to backup");
    let pinned = it.place.pin(&line);
    for method in ["eth_getTransactionReceipt", "eth_getTransactionByHash"] {
        assert_eq!(pinned.call(method, json!([TRANSACTION]))["error"]["code"], -32001);
    }
    let whole = pinned.call("eth_getBlockByNumber", json!(["latest", true]));
    assert_eq!(whole["error"]["code"], -32001, "{whole}");
}

#[test]
fn a_backup_of_a_running_node_has_its_whole_transactions_unless_they_rot() {
    let (it, line) = with_a_transaction();
    it.place.output("backup --datadir data --to backup");
    let whole = || it.place.pin(&line).call("eth_getBlockByNumber", json!(["latest", true]));
    assert_eq!(whole()["result"]["transactions"][0]["nonce"], "0x5");

    let path = it.place.path("backup/transactions");
    let mut bytes = fs::read(&path).unwrap();
    *bytes.iter_mut().rfind(|byte| **byte == b'5').unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(whole()["error"]["code"], -32001);
}

#[test]
fn a_backup_of_a_backup_has_its_transactions_too() {
    let (it, _) = with_a_transaction();
    it.place.output("backup --datadir data --to backup");
    it.place.output("backup --datadir backup --to copy");
    let read = |name| fs::read(it.place.path(name)).unwrap();
    assert_eq!(read("copy/transactions"), read("backup/transactions"));
}

#[test]
fn a_pinned_state_does_not_deny_a_transaction_of_an_earlier_block() {
    let (it, line) = with_a_transaction();
    it.reach(0xa3, 0xa2);
    it.place.output("backup --datadir data --to backup");
    let receipt = it.place.pin(&line).call("eth_getTransactionReceipt", json!([TRANSACTION]));
    assert_eq!(receipt["error"]["code"], -32001, "{receipt}");

    // No flag makes it say so.
    it.place.refuses(&format!("{line} --for-fork"), 2, &["--for-fork"]);

    let mined = json!({ "transactionHash": TRANSACTION, "blockNumber": "0x2" });
    let reply = mined.clone();
    it.source.set_fault(move |_, params| {
        (params[0] == json!(TRANSACTION)).then(|| json!({ "result": reply }))
    });
    let with_source = it.place.pin(&format!("{line} --root-source {}", it.source.url));
    let receipt = |hash: B256| with_source.call("eth_getTransactionReceipt", json!([hash]));
    assert_eq!(receipt(TRANSACTION)["result"], mined);
    assert_eq!(receipt(B256::ZERO).get("result"), Some(&Value::Null));
    drop(it.source);
    assert_eq!(receipt(B256::ZERO)["error"]["code"], -32603);
}

#[test]
fn a_pinned_state_makes_up_no_fees() {
    let (it, line) = with_fees();
    it.place.output("backup --datadir data --to backup");
    let pinned = it.place.pin(&line);
    for (method, params) in [
        ("eth_gasPrice", json!([])),
        ("eth_maxPriorityFeePerGas", json!([])),
        ("eth_feeHistory", json!(["0x1", "latest"])),
        ("eth_feeHistory", json!(["0x1", "latest", [50]])),
    ] {
        let answer = pinned.call(method, params);
        assert_eq!(answer["error"]["code"], -32001, "{answer}");
    }
}

#[test]
fn a_pinned_state_passes_on_a_gas_price_that_has_fallen_since_its_block() {
    let (it, line) = with_fees();
    it.place.output("backup --datadir data --to backup");
    it.source.reply_to("eth_gasPrice", json!({ "result": "0x1" }));
    let pinned = it.place.pin(&format!("{line} --root-source {}", it.source.url));
    assert_eq!(pinned.call("eth_gasPrice", json!([]))["result"], "0x1");
}

#[test]
fn a_pinned_state_has_the_fees_that_the_source_gave_for_its_block_and_for_no_other() {
    let (it, line) = with_fees();
    it.source.set_fault(|method, params| {
        if method != "eth_feeHistory" {
            return None;
        }
        let tip = |percentile: &Value| U64::from(1_000 + percentile.as_f64().unwrap() as u64);
        let tips = Vec::from_iter(params[2].as_array().unwrap().iter().map(tip));
        let mut history = json!({ "oldestBlock": params[1], "baseFeePerGas": ["0x8", "0x9"] });
        if !tips.is_empty() {
            history["reward"] = json!([tips]);
        }
        Some(json!({ "result": history }))
    });
    it.place.output("backup --datadir data --to backup");
    let pinned = it.place.pin(&line);
    for params in [json!(["0x1", "latest"]), json!(["0x1", "0x2", [0, 20.0, 99, 100]])] {
        let answer = pinned.call("eth_feeHistory", params.clone());
        assert_eq!(answer["result"]["baseFeePerGas"][1], "0x9", "{answer}");
        assert_eq!(answer, it.node.call("eth_feeHistory", params));
    }
    for percentile in [-1.0, 2.5, 101.0] {
        let answer = pinned.call("eth_feeHistory", json!(["0x1", "latest", [percentile]]));
        assert_eq!(answer["error"]["code"], -32001, "{answer}");
    }
    drop(pinned);

    it.reach(0xa3, 0xa2);
    let node = it.place.start(&format!(
        "{RUN} --datadir backup --root-source {} --trust-root-source --fresh-intervals 1000",
        it.source.url
    ));
    node.wait_for_block(3);
    node.stop();
    let answer = it.place.pin(&line).call("eth_feeHistory", json!(["0x1", "latest", [50]]));
    assert_eq!(answer["error"]["code"], -32001, "{answer}");
}

/// A reply to `eth_feeHistory` with a tip of 5 at each percentile that `params` name.
fn tips_of_five(params: &Value) -> Value {
    json!({ "result": { "reward": [vec!["0x5"; params[2].as_array().unwrap().len()]] } })
}

#[test]
fn a_pinned_state_passes_on_nothing_from_a_source_that_has_left_its_block_or_not_reached_it() {
    let (it, line) = with_fees();
    it.place.output("backup --datadir data --to backup");
    it.node.stop();
    it.source
        .set_fault(|method, params| (method == "eth_feeHistory").then(|| tips_of_five(params)));
    let pinned = it.place.pin(&format!("{line} --root-source {}/v3/SECRET", it.source.url));
    let calls = [
        ("eth_feeHistory", json!(["0x1", "latest", [50]])),
        ("eth_getTransactionReceipt", json!([TRANSACTION])),
    ];
    for (method, params) in calls.clone() {
        assert!(pinned.call(method, params).get("result").is_some(), "{method}");
    }
    let assert_refused = || {
        for (method, params) in calls.clone() {
            let answer = pinned.call(method, params);
            assert_eq!(answer["error"]["code"], -32603, "{method}: {answer}");
            assert!(!answer.to_string().contains("SECRET"));
        }
    };
    it.source.blocks.lock().pop();
    assert_refused();
    it.source.add(&[(0xb1, 0xa0, it.root), (0xb2, 0xb1, it.root)]);
    assert_refused();
}

#[test]
fn the_fees_of_another_branch_are_neither_given_nor_saved_as_those_of_a_block() {
    let (it, line) = with_fees();
    it.reach(0xa3, 0xa2);
    // The source has left A2, and the node's next poll has yet to show that.
    let other = block((0xb2, 0xa1, it.root));
    it.source.set_fault(move |method, params| match method {
        "eth_feeHistory" => Some(tips_of_five(params)),
        "eth_getBlockByNumber" if params[0] != "latest" => Some(json!({ "result": other })),
        _ => None,
    });
    let params = json!(["0x1", B256::repeat_byte(0xa2), [50]]);
    let answer = it.node.call("eth_feeHistory", params);
    assert_eq!(answer["error"]["code"], -32603, "{answer}");

    it.place.output("backup --datadir data --to backup");
    let answer = it.place.pin(&line).call("eth_feeHistory", json!(["0x1", "latest", [50]]));
    assert_eq!(answer["error"]["code"], -32001, "{answer}");
}

#[test]
fn a_pinned_state_gives_what_it_has_saved_while_its_source_is_down() {
    let (it, line) = with_a_transaction();
    it.source.set_fault(|method, params| match method {
        "eth_getBlockByHash" => {
            Some(json!({ "result": { "transactions": [{ "hash": TRANSACTION }] } }))
        }
        "eth_feeHistory" => Some(tips_of_five(params)),
        _ => None,
    });
    it.place.output("backup --datadir data --to backup");
    let pinned = it.place.pin(&format!("{line} --root-source {}", it.source.url));
    drop(it.source);
    let fees = pinned.call("eth_feeHistory", json!(["0x1", "latest", [50]]));
    assert_eq!(fees["result"]["reward"], json!([["0x5"]]), "{fees}");
    let block = pinned.call("eth_getBlockByNumber", json!(["latest", true]));
    assert_eq!(block["result"]["transactions"][0]["hash"], json!(TRANSACTION), "{block}");
}

#[test]
fn the_saved_transactions_of_a_block_are_not_given_for_its_rival_that_lists_the_same() {
    let (it, line) = with_a_transaction();
    let mined = json!({ "hash": TRANSACTION, "blockHash": B256::repeat_byte(0xa2) });
    it.source.reply_to("eth_getBlockByHash", json!({ "result": { "transactions": [mined] } }));
    it.place.output("backup --datadir data --to backup");
    let whole = || it.place.pin(&line).call("eth_getBlockByNumber", json!(["latest", true]));
    assert_eq!(whole()["result"]["transactions"], json!([mined]));

    it.source.set_fault(|_, _| None);
    let mut b2 = block((0xb2, 0xa1, it.root));
    b2["transactions"] = json!([TRANSACTION]);
    it.reach_block(b2.clone());
    let node = it.place.start(&format!(
        "{RUN} --datadir backup --root-source {} --trust-root-source --fresh-intervals 1000",
        it.source.url
    ));
    let latest = || node.call("eth_getBlockByNumber", json!(["latest"]));
    node.wait_until("B2", |_| latest()["result"]["hash"] == b2["hash"]);
    node.stop();
    let answer = whole();
    assert_eq!(answer["error"]["code"], -32001, "{answer}");
}

#[test]
fn a_pinned_state_gives_nothing_of_the_blocks_after_its_own() {
    let (it, line) = with_fees();
    it.place.output("backup --datadir data --to backup");
    it.reach(0xa3, 0xa2);
    let later = B256::repeat_byte(0xa3);
    let mined = json!({ "result": { "blockNumber": "0x3", "blockHash": later } });
    it.source.set_fault(move |_, params| (params[0] == json!(TRANSACTION)).then(|| mined.clone()));
    let pinned = it.place.pin(&format!("{line} --root-source {}", it.source.url));
    for (method, params) in [
        ("eth_getBlockByNumber", json!(["0x3"])),
        ("eth_getBlockByHash", json!([later])),
        ("eth_getBlockReceipts", json!([later])),
        ("eth_getBlockTransactionCountByHash", json!([later])),
        ("eth_getTransactionByHash", json!([TRANSACTION])),
        ("eth_getTransactionReceipt", json!([TRANSACTION])),
    ] {
        assert_eq!(pinned.call(method, params).get("result"), Some(&Value::Null), "{method}");
    }
    let finalized = pinned.call("eth_getBlockByNumber", json!(["finalized"]));
    assert_eq!(finalized["result"]["number"], "0x2", "{finalized}");
    for (method, params) in [
        ("eth_getLogs", json!([{ "blockHash": later }])),
        ("eth_feeHistory", json!(["0x1", "0x3"])),
    ] {
        assert!(pinned.call(method, params).get("error").is_some(), "{method}");
    }
}
