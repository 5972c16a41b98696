//! Every method that the source feeds, behind a load balancer that gives some calls to a bad backend.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use alloy_primitives::{Address, B256, Bloom, U64};
use serde_json::{Value, json};
use tungstenite::Message;

use super::Sourced;
use crate::harness::Running;
use crate::source::block;
use crate::websockets::{call, connect, next_text};

/// The names of a backend's blocks, by number. Each has one transaction, with one log.
type Branch = &'static [u8];
const OURS: Branch = &[0xa0, 0xa1, 0xa2, 0xb3, 0xb4, 0xb5];
const ABANDONED: Branch = &[0xa0, 0xa1, 0xa2, 0xa3, 0xa4, 0xa5, 0xa6];

#[derive(Clone, Copy, Debug)]
enum Backend {
    On(Branch),
    /// It has our headers, and is still making all the rest.
    Empty,
    Refusing(i64),
}

const BAD_BACKENDS: [Backend; 6] = [
    Backend::On(OURS.split_at(5).0),
    Backend::On(OURS.split_at(3).0),
    Backend::On(ABANDONED),
    Backend::Empty,
    Backend::Refusing(-32603),
    Backend::Refusing(-32005),
];

fn hash(name: u8) -> B256 {
    B256::repeat_byte(name)
}

fn transaction(name: u8) -> B256 {
    B256::with_last_byte(name)
}

fn placed(name: u8, mut fields: Value) -> Value {
    fields["blockHash"] = json!(hash(name));
    fields["blockNumber"] = json!(U64::from(name & 0xf));
    fields
}

fn log(name: u8) -> Value {
    placed(name, json!({ "address": Address::repeat_byte(name), "topics": [], "removed": false }))
}

fn whole_transaction(name: u8) -> Value {
    placed(name, json!({ "hash": transaction(name) }))
}

fn receipt(name: u8) -> Value {
    placed(name, json!({ "transactionHash": transaction(name), "logs": [log(name)] }))
}

fn header(name: u8, root: B256) -> Value {
    let mut header = block((name, if name == 0xb3 { 0xa2 } else { name - 1 }, root));
    let mut bloom = Bloom::ZERO;
    bloom.accrue_raw_log(Address::repeat_byte(name), &[]);
    header["logsBloom"] = json!(bloom);
    header["transactions"] = json!([transaction(name)]);
    header["baseFeePerGas"] = json!(U64::from(name));
    header
}

impl Backend {
    fn reply(self, method: &str, params: &Value, headers: &[Value]) -> Value {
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
fn result(branch: Branch, method: &str, params: &Value, headers: &[Value]) -> Value {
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
fn after_a_reorganisation() -> (Sourced, Vec<Value>) {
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
fn balance(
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
fn the_logs_of_an_abandoned_block_are_refused_though_the_source_has_them() {
    let (it, headers) = after_a_reorganisation();
    balance(&it, &headers, |method| {
        Backend::On(if method == "eth_getBlockByNumber" { OURS } else { ABANDONED })
    });
    let answer = it.node.call("eth_getLogs", json!([{ "blockHash": hash(0xa3) }]));
    assert_eq!(answer["error"]["message"], "unknown block", "{answer}");
}

#[test]
fn a_subscriber_gets_the_logs_that_the_source_left_out_at_first() {
    let it = Sourced::start();
    let a2 = header(0xa2, it.root);
    let searches = AtomicUsize::new(0);
    it.source.set_fault(move |method, _| {
        let logs = || if searches.fetch_add(1, SeqCst) == 0 { vec![] } else { vec![log(0xa2)] };
        (method == "eth_getLogs").then(|| json!({ "result": logs() }))
    });
    let mut socket = connect(&it.node);
    socket.get_ref().set_read_timeout(Some(crate::harness::PATIENCE)).unwrap();
    socket.send(Message::text(call("eth_subscribe", json!(["logs"])).to_string())).unwrap();
    next_text(&mut socket).unwrap();
    it.reach_block(a2);
    let news: Value = serde_json::from_str(&next_text(&mut socket).unwrap()).unwrap();
    assert_eq!(news["params"]["result"], log(0xa2));
}

#[test]
fn a_filters_fields_are_read_in_any_case_of_letters() {
    let (it, headers) = after_a_reorganisation();
    balance(&it, &headers, |_| Backend::On(OURS));
    for filter in
        [json!({ "blockhash": hash(0xa2) }), json!({ "FromBlock": "0x2", "TOBLOCK": "0x2" })]
    {
        assert_eq!(it.node.call("eth_getLogs", json!([filter]))["result"], json!([log(0xa2)]));
    }
}

#[test]
fn a_safe_block_above_the_newest_is_not_given() {
    let it = Sourced::start();
    it.source.add(&Vec::from_iter((0xa2..=0xa5).map(|name| (name, name - 1, hash(1)))));
    it.node.wait_until("A5", |status| status["head"] == 5 && status["state"] == "synced");
    let answer = it.node.call("eth_getBlockByNumber", json!(["safe"]));
    assert_eq!(answer["error"]["code"], -32001, "{answer}");
}

#[test]
fn a_gas_price_far_below_our_base_fee_is_not_passed_on() {
    let (it, _) = after_a_reorganisation();
    it.source.reply_to("eth_gasPrice", json!({ "result": "0x7" }));
    assert_eq!(it.node.call("eth_gasPrice", json!([]))["error"]["code"], -32603);
}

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

/// A node that has joined at the last of blocks 0x10 to 0x3f. Its source denies all their transactions.
fn after_a_late_join() -> Sourced {
    let mut it = Sourced::start();
    it.node.stop();
    let blocks = (0x10..0x40).map(|name| {
        let mut block = header(name, it.root);
        block["number"] = json!(U64::from(name));
        block
    });
    *it.source.blocks.lock() = blocks.collect();
    std::fs::remove_dir_all(it.place.path("data")).unwrap();
    crate::common::genesis(&it.place.path("data/state"));
    it.node = Sourced::run(&it.place, &it.source);
    it.node.wait_for_block(0x3f);
    it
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

/// Null names no block, and here another backend answers the probe.
#[test]
fn known_issue_behind_a_balancer_that_splits_batches_a_late_backend_denies_an_old_transaction() {
    let it = after_a_late_join();
    let is_denied = |name: &u8| receipt_at(&it, *name) == Some(Value::Null);
    assert_eq!((0x10..0x40).rfind(is_denied), Some(0x3f - 16));
}

#[test]
fn a_range_whose_last_logs_are_before_the_nodes_headers_has_a_witness_too() {
    let it = after_a_late_join();
    for block in &mut it.source.blocks.lock()[2..0x2f] {
        block["logsBloom"] = json!(Bloom::ZERO);
    }
    let mut only = log(0x11);
    only["blockNumber"] = json!("0x11");
    let (searches, found) = (AtomicUsize::new(0), json!({ "result": [only] }));
    it.source.set_fault(move |method, params| {
        let has_it =
            params[0]["fromBlock"] == "0x11" || params[0]["blockHash"] == json!(hash(0x11));
        let is_late = || searches.fetch_add(1, SeqCst) == 0;
        (method == "eth_getLogs")
            .then(|| if has_it && !is_late() { found.clone() } else { json!({ "result": [] }) })
    });
    let answer = it.node.call("eth_getLogs", json!([{ "fromBlock": "0x11", "toBlock": "0x3e" }]));
    assert_eq!(answer["result"], json!([only]), "{answer}");
}

#[test]
fn such_a_witness_needs_none_of_the_headers_between() {
    let it = after_a_late_join();
    it.source.blocks.lock().remove(2);
    for block in &mut it.source.blocks.lock()[2..0x2e] {
        block["logsBloom"] = json!(Bloom::ZERO);
    }
    let mut only = log(0x11);
    only["blockNumber"] = json!("0x11");
    it.source.set_fault(move |method, params| {
        let has_it =
            params[0]["fromBlock"] == "0x11" || params[0]["blockHash"] == json!(hash(0x11));
        let is_wanted = params[0]["address"] != json!([Address::ZERO]);
        let logs = if has_it && is_wanted { json!([only]) } else { json!([]) };
        (method == "eth_getLogs").then(|| json!({ "result": logs }))
    });
    let filter = json!({ "address": Address::ZERO, "fromBlock": "0x11", "toBlock": "0x3e" });
    let answer = it.node.call("eth_getLogs", json!([filter]));
    assert_eq!(answer["result"], json!([]), "{answer}");
}

#[test]
fn a_filter_with_as_many_addresses_as_the_source_allows_is_not_widened_past_that() {
    let (it, headers) = after_a_reorganisation();
    it.source.set_fault(move |method, params| {
        let count = params[0]["address"].as_array().map_or(0, Vec::len);
        let backend = if count > 1_000 { Backend::Refusing(-32000) } else { Backend::On(OURS) };
        (params[0] != "latest").then(|| backend.reply(method, params, &headers))
    });
    let others = (0..999u16).map(|it| Address::left_padding_from(&it.to_be_bytes()));
    let addresses = Vec::from_iter(others.chain([Address::repeat_byte(0xa2)]));
    let answer = it.node.call("eth_getLogs", json!([{ "fromBlock": "0x2", "address": addresses }]));
    assert_eq!(answer["result"], json!([log(0xa2)]), "{answer}");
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
fn a_new_network_file_does_not_take_finalized_back() {
    let (it, headers) = after_a_reorganisation();
    let finalized = || it.node.call("eth_getBlockByNumber", json!(["finalized", false]));
    balance(&it, &headers, |_| Backend::On(OURS));
    assert_eq!(finalized()["result"]["number"], "0x4");
    super::streams::reload(&it);
    it.node.wait_for_block(5);
    balance(&it, &headers, |kind| Backend::On(if kind == "finalized" { &OURS[..4] } else { OURS }));
    assert_eq!(finalized()["result"]["number"], "0x4");
}

/// Has the source call `block` safe and finalized, and returns the numbers that the node gives for those.
fn tags_after(it: &Sourced, block: &Value) -> [Value; 2] {
    const TAGS: [&str; 2] = ["safe", "finalized"];
    let reply = json!({ "result": block });
    it.source
        .set_fault(move |_, params| TAGS.contains(&params[0].as_str()?).then(|| reply.clone()));
    TAGS.map(|tag| it.node.call("eth_getBlockByNumber", json!([tag]))["result"]["number"].clone())
}

#[test]
fn a_kill_takes_neither_safe_nor_finalized_back_but_a_chain_that_starts_again_does() {
    let (mut it, headers) = after_a_reorganisation();
    assert_eq!(tags_after(&it, headers.last().unwrap()), ["0x5", "0x5"]);
    drop(it.node);
    it.node = Sourced::run(&it.place, &it.source);
    it.node.wait_for_block(5);
    assert_eq!(tags_after(&it, &headers[2]), ["0x5", "0x5"]);

    let mut c1 = header(0xc1, it.root);
    c1["timestamp"] = json!(U64::from(larkspur_sync::Now::unix_ms() / 1_000 + 1));
    it.reach_block(c1.clone());
    *it.source.blocks.lock() = vec![c1.clone()];
    assert_eq!(tags_after(&it, &c1), ["0x1", "0x1"]);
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
fn a_receipt_waits_for_its_block_if_that_is_about_to_come() {
    let it = Sourced::start();
    it.reach_block(header(0xa2, it.root));
    let (blocks, a3) = (it.source.blocks.clone(), header(0xa3, it.root));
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

/// Has the node join a chain of a thousand blocks. If `is_busy`, each has a log, and the source refuses to give
/// over 200, with this `message`. Returns how many headers have been fetched by hash.
fn join_a_long_chain(it: &Sourced, is_busy: bool, message: &'static str) -> Arc<AtomicUsize> {
    let hash = |number: u64| B256::left_padding_from(&number.to_be_bytes());
    let root = it.root;
    let mut model = header(0xa2, root);
    model["timestamp"] = json!(U64::from(larkspur_sync::Now::unix_ms() / 1_000 + 1));
    if !is_busy {
        model["logsBloom"] = json!(Bloom::ZERO);
    }
    let block = move |number: u64| {
        let mut block = model.clone();
        block["number"] = json!(U64::from(number));
        block["hash"] = json!(hash(number));
        block["parentHash"] = json!(hash(number.saturating_sub(1)));
        block
    };
    let busy_log = move |number: u64| {
        let mut log = log(0xa2);
        log["blockNumber"] = json!(U64::from(number));
        log["blockHash"] = json!(hash(number));
        log
    };
    let fetched = Arc::<AtomicUsize>::default();
    let counted = fetched.clone();
    it.source.set_fault(move |method, params| {
        let number = |json: &Value| u64::from_str_radix(&json.as_str()?[2..], 16).ok();
        let first = &params[0];
        counted.fetch_add((method == "eth_getBlockByHash").into(), SeqCst);
        let result = match method {
            "eth_getBlockByHash" | "eth_getBlockByNumber" => block(number(first).unwrap_or(1_000)),
            "eth_getLogs" if first.get("blockHash").is_some() => {
                json!([busy_log(number(&first["blockHash"])?)])
            }
            "eth_getLogs" if first["address"].as_array()?.contains(&log(0xa2)["address"]) => {
                let numbers = number(&first["fromBlock"])?..=number(&first["toBlock"])?;
                if numbers.clone().count() > 200 {
                    return Some(json!({ "error": { "code": -32005, "message": message } }));
                }
                numbers.map(busy_log).collect()
            }
            "eth_getLogs" => json!([]),
            _ => return None,
        };
        Some(json!({ "result": result }))
    });
    it.node.wait_for_block(1_000);
    fetched.store(0, SeqCst);
    fetched
}

#[test]
fn a_long_search_for_a_quiet_contract_needs_neither_a_busy_ones_logs_nor_each_header() {
    const KNOWN_WORDS: &str = "query returned more than 200 results";
    for (is_busy, takes_batches, message) in [
        (true, true, KNOWN_WORDS),
        (false, true, KNOWN_WORDS),
        (true, false, KNOWN_WORDS),
        (true, false, "over the limit of your plan"),
    ] {
        let it = Sourced::start();
        if !takes_batches {
            it.source.set_batcher(|_, _| json!({ "status": 403 }));
        }
        let fetched = join_a_long_chain(&it, is_busy, message);
        let filter = json!({ "address": Address::ZERO, "fromBlock": "0x2", "toBlock": "0x300" });
        let answer = it.node.call("eth_getLogs", json!([filter]));
        assert_eq!(answer["result"], json!([]), "{answer}");
        assert!(fetched.load(SeqCst) <= 1);
    }
}

#[test]
fn the_search_for_a_witness_covers_the_whole_range_though_the_source_takes_batches() {
    let it = Sourced::start();
    join_a_long_chain(&it, true, "");
    // It splits them, and gives the search to a backend that is far behind.
    it.source.set_batcher(|calls, answer| {
        let late = |call: &Value| json!({ "id": call["id"], "result": [] });
        calls
            .iter()
            .map(|it| if it["method"] == "eth_getLogs" { late(it) } else { answer(it) })
            .collect()
    });
    let filter = json!({ "address": log(0xa2)["address"], "fromBlock": "0x1", "toBlock": "0xc0" });
    let answer = it.node.call("eth_getLogs", json!([filter]));
    assert_eq!(answer["result"].as_array().map(Vec::len), Some(0xc0), "{}", answer["error"]);
}

#[test]
fn a_late_backend_does_not_put_safe_below_a_finalized_block_that_was_given() {
    let (it, headers) = after_a_reorganisation();
    let finalized = it.node.call("eth_getBlockByNumber", json!(["finalized"]));
    assert_eq!(finalized["result"]["number"], "0x5");
    assert_eq!(tags_after(&it, &headers[2]), ["0x5", "0x5"]);
}
