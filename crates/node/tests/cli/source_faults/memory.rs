//! What the source's blocks and answers take of `--memory`.

use alloy_primitives::{B256, U64, U256};
use serde_json::json;

use super::{NETWORK, Sourced};
use crate::RUN;
use crate::source::block;

const MEMORY_MIB: u64 = 256;

fn with_the_least_memory() -> Sourced {
    let it = Sourced::start();
    it.node.stop();
    it.place.write("network.toml", &NETWORK.replace("32", "128").replace("1s", "200ms"));
    let flags = format!("--root-source {} --fresh-intervals 5000", it.source.url);
    let node = it.place.start(&format!("{RUN} {flags} --memory {MEMORY_MIB}MiB"));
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
fn known_issue_an_answer_of_the_source_comes_on_top_of_the_setting() {
    let it = with_the_least_memory();
    let logs = vec![json!({ "data": "0x" }); 500_000];
    it.source.reply_to("eth_getTransactionReceipt", json!({ "result": { "logs": logs } }));
    it.node.wait_until("the receipt", |_| it.receipt()["result"].is_object());
    let peak_mib = it.node.peak_memory_mib();
    assert!((MEMORY_MIB..4 * MEMORY_MIB).contains(&peak_mib), "{peak_mib} MiB");
}
