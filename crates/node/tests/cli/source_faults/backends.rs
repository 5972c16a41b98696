//! Every method that the source feeds, behind a load balancer that gives some calls to a bad backend.

use alloy_primitives::{Address, U64};
use serde_json::{Value, json};

use super::Sourced;
use super::balancer::{
    ABANDONED, Backend, OURS, after_a_reorganisation, balance, hash, result, transaction,
};
use crate::harness::Running;

const BAD_BACKENDS: [Backend; 6] = [
    Backend::On(OURS.split_at(5).0),
    Backend::On(OURS.split_at(3).0),
    Backend::On(ABANDONED),
    Backend::Empty,
    Backend::Refusing(-32603),
    Backend::Refusing(-32005),
];

fn calls() -> Vec<(&'static str, Value)> {
    let mut calls = vec![
        ("eth_getBlockByNumber", json!(["finalized", false])),
        ("eth_feeHistory", json!(["0x1", "0x5", []])),
        ("eth_getLogs", json!([{ "fromBlock": "0x2", "toBlock": "0x5" }])),
    ];
    for name in [0xa2, 0xb3, 0xb4, 0xb5, 0xa3, 0xa4, 0xa6] {
        let address = [Address::repeat_byte(name)];
        calls.extend([
            ("eth_getBlockByHash", json!([hash(name), true])),
            ("eth_getBlockTransactionCountByHash", json!([hash(name)])),
            ("eth_getTransactionByBlockHashAndIndex", json!([hash(name), "0x0"])),
            ("eth_getTransactionByHash", json!([transaction(name)])),
            ("eth_getTransactionReceipt", json!([transaction(name)])),
            ("eth_getLogs", json!([{ "fromBlock": "0x2", "toBlock": "0x5", "address": address }])),
        ]);
        if OURS.contains(&name) {
            let number = U64::from(name & 0xf);
            calls.extend([
                ("eth_getBlockByNumber", json!([number, false])),
                ("eth_getBlockReceipts", json!([number])),
                ("eth_getLogs", json!([{ "blockHash": hash(name) }])),
                ("eth_getLogs", json!([{ "fromBlock": number, "toBlock": number }])),
            ]);
        }
    }
    calls
}

fn assert_is_never_wrong(server: &Running, it: &Sourced, headers: &[Value]) {
    let sound = Backend::On(OURS);
    balance(it, headers, move |_| sound);
    for (method, params) in calls() {
        let answer = server.call(method, params.clone());
        let right = result(OURS, method, &params, headers);
        assert_eq!(answer.get("result"), Some(&right), "{method} {params}: {answer}");
    }
    let mut kinds =
        Vec::from_iter(calls().into_iter().map(|(method, _)| method).chain(["finalized", ""]));
    kinds.sort_unstable();
    kinds.dedup();
    let mut wrong = Vec::new();
    for bad in BAD_BACKENDS {
        for &kind in &kinds {
            balance(it, headers, move |asked| if asked.starts_with(kind) { bad } else { sound });
            for (method, params) in calls() {
                let right = result(OURS, method, &params, headers);
                if server.call(method, params.clone()).get("result").is_some_and(|it| *it != right)
                {
                    wrong.push(format!("{method} {params}, with {kind:?} to {bad:x?}"));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{} wrong answers:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn each_answer_of_a_node_is_right_or_an_error_whichever_backend_gives_it() {
    let (it, headers) = after_a_reorganisation();
    assert_is_never_wrong(&it.node, &it, &headers);
}

#[test]
fn each_answer_of_a_pinned_backup_is_right_or_an_error_whichever_backend_gives_it() {
    let (it, headers) = after_a_reorganisation();
    it.place.output("backup --datadir data --to backup");
    let flags = format!("--root {} --http 127.0.0.1:0 --root-source {}", it.root, it.source.url);
    assert_is_never_wrong(&it.place.pin(&format!("pin backup {flags}")), &it, &headers);
}

#[test]
fn a_gas_price_far_below_our_base_fee_is_not_passed_on() {
    let (it, _) = after_a_reorganisation();
    it.source.reply_to("eth_gasPrice", json!({ "result": "0x7" }));
    assert_eq!(it.node.call("eth_gasPrice", json!([]))["error"]["code"], -32603);
}
