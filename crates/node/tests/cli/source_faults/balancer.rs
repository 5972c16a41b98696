//! A load balancer's backends, on two branches whose blocks have transactions and logs.

use alloy_primitives::{Address, B256, Bloom, U64};
use serde_json::{Value, json};

use super::Sourced;
use crate::source::block;

/// The names of a backend's blocks, by number. Each has one transaction, with one log.
pub(super) type Branch = &'static [u8];
pub(super) const OURS: Branch = &[0xa0, 0xa1, 0xa2, 0xb3, 0xb4, 0xb5];
pub(super) const ABANDONED: Branch = &[0xa0, 0xa1, 0xa2, 0xa3, 0xa4, 0xa5, 0xa6];

#[derive(Clone, Copy, Debug)]
pub(super) enum Backend {
    On(Branch),
    /// It has our headers, and is still making all the rest.
    Empty,
    Refusing(i64),
}

pub(super) fn hash(name: u8) -> B256 {
    B256::repeat_byte(name)
}

pub(super) fn transaction(name: u8) -> B256 {
    B256::with_last_byte(name)
}

fn placed(name: u8, mut fields: Value) -> Value {
    fields["blockHash"] = json!(hash(name));
    fields["blockNumber"] = json!(U64::from(name & 0xf));
    fields
}

pub(super) fn log(name: u8) -> Value {
    placed(name, json!({ "address": Address::repeat_byte(name), "topics": [], "removed": false }))
}

fn whole_transaction(name: u8) -> Value {
    placed(name, json!({ "hash": transaction(name) }))
}

pub(super) fn receipt(name: u8) -> Value {
    placed(name, json!({ "transactionHash": transaction(name), "logs": [log(name)] }))
}

pub(super) fn header(name: u8, root: B256) -> Value {
    let mut header = block((name, if name == 0xb3 { 0xa2 } else { name - 1 }, root));
    let mut bloom = Bloom::ZERO;
    bloom.accrue_raw_log(Address::repeat_byte(name), &[]);
    header["logsBloom"] = json!(bloom);
    header["transactions"] = json!([transaction(name)]);
    header["baseFeePerGas"] = json!(U64::from(name));
    header
}

impl Backend {
    pub(super) fn reply(self, method: &str, params: &Value, headers: &[Value]) -> Value {
        let result = match (self, method) {
            (Self::Refusing(code), _) => return json!({ "error": { "code": code } }),
            (Self::On(branch), _) => result(branch, method, params, headers),
            (Self::Empty, "eth_getLogs" | "eth_getBlockReceipts") => json!([]),
            (Self::Empty, "eth_feeHistory") => json!({ "oldestBlock": "0x0" }),
            (Self::Empty, _) if method.contains("Transaction") || params[1] == true => Value::Null,
            (Self::Empty, _) => result(OURS, method, params, headers),
        };
        json!({ "result": result })
    }
}

/// What a client says that has only `branch`. It cuts a range short at its head.
pub(super) fn result(branch: Branch, method: &str, params: &Value, headers: &[Value]) -> Value {
    let number = |json: &Value| serde_json::from_value::<U64>(json.clone()).unwrap().to::<usize>();
    let named = |wanted: &Value| {
        branch.iter().copied().find(|&name| {
            [json!(hash(name)), json!(transaction(name)), json!(U64::from(name & 0xf))]
                .contains(wanted)
                || (wanted == "finalized" && name == branch[branch.len() - 2])
        })
    };
    let range = |first, last: usize| branch.iter().copied().take(last + 1).skip(first);
    let first = &params[0];
    match method {
        "eth_chainId" => json!("0x7"),
        "eth_getBlockByHash" | "eth_getBlockByNumber" => json!(named(first).map(|name| {
            let mut block =
                headers.iter().find(|it| it["hash"] == json!(hash(name))).unwrap().clone();
            if params[1] == true {
                block["transactions"] = json!([whole_transaction(name)]);
            }
            block
        })),
        "eth_getBlockTransactionCountByHash" => json!(named(first).map(|_| "0x1")),
        "eth_getBlockReceipts" => json!(named(first).map(|name| [receipt(name)])),
        "eth_getTransactionReceipt" => json!(named(first).map(receipt)),
        "eth_getTransactionByHash" | "eth_getTransactionByBlockHashAndIndex" => {
            json!(named(first).map(whole_transaction))
        }
        "eth_getLogs" => {
            let names = match first.get("blockHash") {
                Some(hash) => Vec::from_iter(named(hash)),
                None => range(number(&first["fromBlock"]), number(&first["toBlock"])).collect(),
            };
            let wanted = first["address"].as_array().filter(|it| !it.is_empty());
            let is_wanted = |log: &Value| wanted.is_none_or(|it| it.contains(&log["address"]));
            names.into_iter().map(log).filter(is_wanted).collect()
        }
        "eth_feeHistory" => {
            let last = number(&params[1]);
            let oldest = last + 1 - number(first);
            let fees = Vec::from_iter(range(oldest, last).chain([1]).map(U64::from));
            json!({ "oldestBlock": U64::from(oldest), "baseFeePerGas": fees })
        }
        _ => Value::Null,
    }
}

/// A node that has left A3, has skipped B3, and holds B4 and B5; and the headers of both branches.
pub(super) fn after_a_reorganisation() -> (Sourced, Vec<Value>) {
    let it = Sourced::start();
    let headers = Vec::from_iter(
        ABANDONED
            .iter()
            .chain(&OURS[3..])
            .map(|&name| header(name, if name == 0xb3 { B256::repeat_byte(1) } else { it.root })),
    );
    let [_, _, a2, a3, .., b3, b4, b5] = &headers[..] else { unreachable!() };
    it.reach_block(a2.clone());
    it.reach_block(a3.clone());
    it.source.blocks.lock().insert(0, b3.clone());
    it.reach_block(b4.clone());
    it.reach_block(b5.clone());
    (it, headers)
}

/// Has `pick` choose the backend for each method. Polls for the head go to a sound one.
pub(super) fn balance(
    it: &Sourced,
    headers: &[Value],
    pick: impl Fn(&str) -> Backend + Send + Sync + 'static,
) {
    let headers = headers.to_vec();
    it.source.set_fault(move |method, params| {
        let kind = if params[0] == "finalized" { "finalized" } else { method };
        (params[0] != "latest").then(|| pick(kind).reply(method, params, &headers))
    });
}

/// A node that has joined at the last of blocks 0x10 to 0x3f. Its source denies all their transactions.
pub(super) fn after_a_late_join() -> Sourced {
    after_a_late_join_with_logs_up_to(0x3f)
}

pub(super) fn after_a_late_join_with_logs_up_to(last: u8) -> Sourced {
    let mut it = Sourced::start();
    it.node.stop();
    let blocks = (0x10..0x40).map(|name| {
        let mut block = header(name, it.root);
        block["number"] = json!(U64::from(name));
        if name > last {
            block["logsBloom"] = json!(Bloom::ZERO);
        }
        block
    });
    *it.source.blocks.lock() = blocks.collect();
    std::fs::remove_dir_all(it.place.path("data")).unwrap();
    crate::common::genesis(&it.place.path("data/state"));
    it.node = Sourced::run(&it.place, &it.source);
    it.node.wait_for_block(0x3f);
    it
}
