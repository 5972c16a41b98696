//! What the source's blocks and answers, and calls, take of `--memory`.

use alloy_primitives::{B256, U64, U256};
use serde_json::json;

use super::{NETWORK, Sourced, TRANSACTION};
use crate::RUN;
use crate::common::USER;
use crate::source::block;

const MEMORY_MIB: u64 = 256;

fn with_the_least_memory() -> Sourced {
    let it = Sourced::start();
    it.node.stop();
    it.place.write("network.toml", &NETWORK.replace("32", "128").replace("1s", "200ms"));
    let flags = format!("--root-source {} --fresh-intervals 5000", it.source.url);
    let node = it.place.start(&format!(
        "{RUN} {flags} --memory {MEMORY_MIB}MiB --evm-fork osaka --trust-root-source"
    ));
    node.wait_for_block(1);
    Sourced { node, ..it }
}

#[test]
fn a_window_of_blocks_with_14_000_transactions_fits() {
    let it = with_the_least_memory();
    let hash = |number: u64| B256::from(U256::from(number));
    let transactions = json!(Vec::from_iter((0..14_000).map(hash)));
    for number in 2..=250 {
        let mut block = block((0xa2, 0xa1, it.root));
        (block["number"], block["hash"]) = (json!(U64::from(number)), json!(hash(number)));
        if number > 2 {
            block["parentHash"] = json!(hash(number - 1));
        }
        block["transactions"] = transactions.clone();
        *it.source.blocks.lock() = vec![block];
        it.node.wait_for_block(number);
    }
    assert!(it.latest()["result"]["transactions"] == transactions);
    assert!(it.node.peak_memory_mib() < MEMORY_MIB, "{} MiB", it.node.peak_memory_mib());
}

#[test]
fn a_receipt_and_a_block_of_many_small_parts_fit_in_the_least_memory() {
    let it = with_the_least_memory();
    let logs = vec![json!({ "data": "0x" }); 500_000];
    it.source.reply_to("eth_getTransactionReceipt", json!({ "result": { "logs": logs } }));
    it.node.wait_until("the receipt", |_| it.receipt()["result"].is_object());

    let mut a2 = block((0xa2, 0xa1, it.root));
    a2["transactions"] = json!([TRANSACTION]);
    it.reach_block(a2);
    let whole = json!({ "transactions": [{ "hash": TRANSACTION, "accessList": logs }] });
    it.source.reply_to("eth_getBlockByHash", json!({ "result": whole }));
    let block = || it.node.call("eth_getBlockByNumber", json!(["latest", true]));
    it.node.wait_until("the block", |_| block()["result"]["transactions"] == whole["transactions"]);
    assert!(it.node.peak_memory_mib() < MEMORY_MIB, "{} MiB", it.node.peak_memory_mib());
}

/// By how many MiB a node grows when one client makes so many calls at once, each up to two of a call's limits.
fn growth_by_heavy_calls(count: usize) -> u64 {
    // Thirty frames take a mebibyte each, and the last writes to transient storage for ever.
    const CODE: &str = "0x5f620fff0052601d36116018575f5f366001015f5f305af15b5a5a5d601856";
    let it = with_the_least_memory();
    let mut a2 = json!(larkspur_evm::Header::default());
    for (name, value) in block((0xa2, 0xa1, it.root)).as_object().unwrap() {
        a2[name] = value.clone();
    }
    it.reach_block(a2);
    let before_mib = it.node.peak_memory_mib();
    let call = || {
        let params = json!([{ "to": USER }, "latest", { USER.to_string(): { "code": CODE } }]);
        it.node.wait_until("the call's end", |_| {
            it.node.call("eth_call", params.clone())["error"].to_string().contains("memory")
        });
    };
    std::thread::scope(|scope| {
        for _ in 0..count {
            scope.spawn(call);
        }
    });
    it.node.peak_memory_mib() - before_mib
}

#[test]
fn one_clients_calls_take_no_more_than_half_as_much_again() {
    let growth_mib = growth_by_heavy_calls(8);
    assert!(growth_mib < MEMORY_MIB / 2, "{growth_mib} MiB");
}

/// The setting has an eighth for calls and answers.
#[test]
#[should_panic = "a call has passed its share"]
fn known_issue_one_heavy_call_takes_more_than_the_least_setting_has_for_it() {
    let growth_mib = growth_by_heavy_calls(1);
    assert!(growth_mib < MEMORY_MIB / 2, "it has become worse: {growth_mib} MiB");
    assert!(growth_mib < MEMORY_MIB / 8, "a call has passed its share: {growth_mib} MiB");
}
