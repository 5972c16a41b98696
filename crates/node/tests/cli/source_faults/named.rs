//! Blocks with made-up hashes, each with one transaction, for a node that trusts its source.

use alloy_primitives::{B256, U64};
use serde_json::{Value, json};

use super::Sourced;
use crate::source::block;

pub(super) fn transaction(name: u8) -> B256 {
    B256::with_last_byte(name)
}

pub(super) fn receipt(name: u8) -> Value {
    json!({
        "transactionHash": transaction(name),
        "blockHash": B256::repeat_byte(name),
        "blockNumber": U64::from(name & 0xf),
    })
}

pub(super) fn header(name: u8, root: B256) -> Value {
    let mut header = block((name, if name == 0xb3 { 0xa2 } else { name - 1 }, root));
    header["transactions"] = json!([transaction(name)]);
    header
}

/// Has the source give these blocks and their transactions to all but the polls for its head.
pub(super) fn serve_transactions(it: &Sourced, headers: &[Value]) {
    let headers = headers.to_vec();
    it.source.set_fault(move |method, params| {
        let names = |it: &&Value| {
            [&it["hash"], &it["number"], &it["transactions"][0]].contains(&&params[0])
        };
        let block = headers.iter().find(names)?;
        let name = serde_json::from_value::<B256>(block["hash"].clone()).ok()?[0];
        let result = if method.starts_with("eth_getBlock") { block.clone() } else { receipt(name) };
        Some(json!({ "result": result }))
    });
}
