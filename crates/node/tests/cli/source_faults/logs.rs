//! Searches for logs, and how they are shown to be whole.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use alloy_primitives::{Address, B256, Bloom, U64};
use serde_json::{Value, json};
use tungstenite::Message;

use super::Sourced;
use super::balancer::{
    ABANDONED, Backend, OURS, after_a_late_join_with_logs_up_to, after_a_reorganisation, balance,
    hash, header, log,
};
use crate::websockets::{call, connect, next_text};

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
fn a_range_whose_last_logs_are_before_the_nodes_headers_has_a_witness_too() {
    let it = after_a_late_join_with_logs_up_to(0x11);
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
    let it = after_a_late_join_with_logs_up_to(0x11);
    it.source.blocks.lock().remove(2);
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
fn a_late_backends_refusal_is_not_given_as_a_fault_of_the_request() {
    let (it, _) = after_a_reorganisation();
    for (filter, code, message) in [
        (json!({ "blockHash": hash(0xb5) }), -32000, "unknown block"),
        (json!({ "fromBlock": "0x4" }), -32602, "block range extends beyond current head block"),
    ] {
        it.source.reply_to("eth_getLogs", json!({ "error": { "code": code, "message": message } }));
        assert_eq!(it.node.call("eth_getLogs", json!([filter]))["error"]["code"], -32603);
    }
}

#[test]
fn a_search_that_the_blooms_rule_out_fetches_no_other_contracts_logs() {
    let (it, headers) = after_a_reorganisation();
    it.source.set_fault(move |method, params| {
        let is_clients = params[0]["address"] == json!([Address::ZERO]);
        let backend = if is_clients { Backend::On(OURS) } else { Backend::Refusing(-32005) };
        (method == "eth_getLogs").then(|| backend.reply(method, params, &headers))
    });
    for mut filter in [json!({ "blockHash": hash(0xb5) }), json!({ "fromBlock": "0x4" })] {
        filter["address"] = json!(Address::ZERO);
        assert_eq!(it.node.call("eth_getLogs", json!([filter]))["result"], json!([]));
    }
}

#[test]
fn one_contracts_logs_are_given_of_a_block_that_has_too_many_for_one_answer() {
    let too_many = json!({ "code": -32005, "message": "query returned more than 10000 results" });
    let too_wide =
        json!({ "code": -32701, "message": "Please specify an address in your request" });
    let too_large = json!({ "result": ["a".repeat(21 << 20)] });
    for all in [json!({ "error": too_many }), json!({ "error": too_wide }), too_large] {
        let it = Sourced::start();
        it.source.set_fault(move |method, params| {
            let is_narrow = params[0]["address"].is_array();
            (method == "eth_getLogs")
                .then(|| if is_narrow { json!({ "result": [log(0xa2)] }) } else { all.clone() })
        });
        let mut filter = json!({ "address": log(0xa2)["address"] });
        let mut socket = connect(&it.node);
        socket.get_ref().set_read_timeout(Some(crate::harness::PATIENCE)).unwrap();
        socket
            .send(Message::text(call("eth_subscribe", json!(["logs", filter])).to_string()))
            .unwrap();
        next_text(&mut socket).unwrap();
        it.reach_block(header(0xa2, it.root));
        let news: Value = serde_json::from_str(&next_text(&mut socket).unwrap()).unwrap();
        assert_eq!(news["params"]["result"], log(0xa2));
        filter["blockHash"] = json!(hash(0xa2));
        assert_eq!(it.node.call("eth_getLogs", json!([filter]))["result"], json!([log(0xa2)]));
    }
}

#[test]
fn known_issue_no_logs_from_such_a_block_are_an_error_unless_the_blooms_rule_them_out() {
    let (it, headers) = after_a_reorganisation();
    it.source.set_fault(move |method, params| {
        let is_crowded = params[0]["blockHash"] == json!(hash(0xb5));
        (method == "eth_getLogs").then(|| match (is_crowded, params[0]["address"].is_array()) {
            (true, false) => {
                json!({ "error": { "code": -32005, "message": "query returned more than 9" } })
            }
            (false, false) => Backend::On(OURS).reply(method, params, &headers),
            (_, true) => json!({ "result": [] }),
        })
    });
    let search = |name, mut filter: Value| {
        filter["address"] = log(name)["address"].take();
        it.node.call("eth_getLogs", json!([filter])).get("result").cloned()
    };
    assert_eq!(search(0xb5, json!({ "blockHash": hash(0xb5) })), None);
    assert_eq!(search(0xb5, json!({ "fromBlock": "0x4" })), None);
    assert_eq!(search(0xb4, json!({ "fromBlock": "0x4" })), Some(json!([log(0xb4)])));
}

#[test]
fn a_new_block_that_the_search_for_a_witness_cannot_cover_is_checked_by_its_hash() {
    let (it, headers) = after_a_reorganisation();
    it.source.set_fault(move |method, params| {
        let addresses = params[0]["address"].as_array().map(Vec::len);
        (method == "eth_getLogs").then(|| match (params[0]["fromBlock"].as_str(), addresses) {
            (Some("0x2"), Some(1)) => json!({ "result": [] }),
            (Some("0x2"), _) => json!({ "error": { "code": -32005 } }),
            _ => Backend::On(OURS).reply(method, params, &headers),
        })
    });
    let filter = json!({ "fromBlock": "0x2", "address": log(0xa2)["address"] });
    assert_eq!(it.node.call("eth_getLogs", json!([filter]))["error"]["code"], -32603);
}

#[test]
fn a_node_that_has_just_joined_fetches_the_headers_of_such_blocks() {
    let it = after_a_late_join_with_logs_up_to(0x3f);
    it.source.set_fault(|method, params| {
        let found = |name: u8| {
            let mut log = log(name);
            log["blockNumber"] = json!(U64::from(name));
            json!({ "result": [log] })
        };
        let block = serde_json::from_value::<B256>(params[0]["blockHash"].clone());
        let addresses = params[0]["address"].as_array().map(Vec::len);
        (method == "eth_getLogs").then(|| match (params[0]["fromBlock"].as_str(), addresses) {
            (Some("0x3c"), Some(1)) => json!({ "result": [] }),
            (Some("0x3c"), _) => json!({ "error": { "code": -32005 } }),
            _ => found(block.map_or(0x3f, |hash| hash[0])),
        })
    });
    let filter = json!({ "fromBlock": "0x3c", "address": log(0x3c)["address"] });
    let answer = it.node.call("eth_getLogs", json!([filter]));
    assert_eq!(answer["error"]["code"], -32603, "{answer}");
}
