//! Requests that are malformed, unfinished, too large, too many or from the wrong origin.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use serde_json::{Value, json};

use super::{POST, Served, call, wait_until_closed};
use crate::common::{CONTRACT, USER};

#[test]
fn a_malformed_call_is_told_what_is_wrong() {
    let node = Served::new();
    for (method, params, words) in [
        ("eth_getBalance", json!([]), "address"),
        ("eth_getBalance", json!(["0x12"]), "40 hex digits"),
        ("eth_getBalance", json!({ "address": USER }), "list"),
        ("eth_getBalance", json!([USER, 1, 2, 3, 4, 5, 6]), "at most 6"),
        ("eth_getBalance", json!([USER, 2]), "block"),
        ("eth_getBalance", json!([USER, "0x+2"]), "block"),
        ("eth_getBalance", json!([USER, "0x10000000000000000"]), "block"),
        (
            "eth_getBalance",
            json!([USER, { "blockNumber": "0x1", "blockHash": B256::ZERO }]),
            "block",
        ),
        ("eth_getBalance", json!([USER, { "blockHash": "0x2" }]), "block"),
        ("eth_getBalance", json!([USER, { "blockHash": "latest" }]), "block"),
        ("eth_getBlockByHash", json!([null, false]), "64 hex digits"),
        ("eth_getBlockByHash", json!(["0x01", false]), "64 hex digits"),
        ("eth_getBlockByHash", json!(["latest", false]), "64 hex digits"),
        ("eth_getBlockByHash", json!([]), "64 hex digits"),
        ("eth_getStorageAt", json!([CONTRACT, format!("0x{:065}", 1)]), "slot"),
        ("eth_getStorageAt", json!([CONTRACT, format!("0x0x{:062}", 1)]), "slot"),
        ("eth_getBalance", json!([format!("0x{USER}")]), "address"),
        ("eth_getProof", json!([CONTRACT, vec!["0x1"; 1_025]]), "at most 1024"),
        ("eth_getTransactionReceipt", json!(["0x12"]), "64 hex digits"),
        ("eth_getFilterChanges", json!(["latest"]), "eth_newBlockFilter"),
        ("larkspur_submitBlock", json!(["0xc0", "0x"]), "header"),
    ] {
        node.fails(method, params, -32602, words);
    }
    node.fails("debug_traceCall", json!([]), -32601, "the method debug_traceCall does not exist");
    node.fails("eth_sendRawTransaction", json!(["0x00"]), -32601, "anvil --fork-url");
    node.fails("eth_subscribe", json!(["newHeads"]), -32601, "WebSocket");
    assert_eq!(node.post("{ not json")["error"]["code"], -32700);
}

#[test]
fn no_call_that_json_rpc_allows_goes_unanswered() {
    let node = Served::new();
    let with_id =
        |id: &str| format!(r#"{{"jsonrpc": "2.0", "id": {id}, "method": "eth_accounts"}}"#);
    let reply = |id: &str| -> Value {
        serde_json::from_str(&format!(r#"{{"jsonrpc": "2.0", "id": {id}, "result": []}}"#)).unwrap()
    };
    for id in ["-1", "1.5", "1e3", "18446744073709551616"] {
        assert_eq!(node.post(&with_id(id)), reply(id));
        let ids = ["1", id, &format!(r#""{id}""#), "null"];
        let batch = format!("[{}]", ids.map(with_id).join(", "));
        assert_eq!(node.post(&batch), json!(ids.map(reply)));
    }
    let subscribe =
        json!({ "jsonrpc": "2.0", "id": -1, "method": "eth_subscribe", "params": ["newHeads"] });
    assert_eq!(
        node.websocket().ask(&subscribe),
        json!({ "jsonrpc": "2.0", "id": -1, "result": "0x1" })
    );
    let call = with_id("18446744073709551615");
    assert_eq!(node.post(&format!("{}{call}", " ".repeat(200)))["result"], json!([]));
}

#[test]
fn a_call_that_is_invalid_or_wants_no_answer_does_not_disturb_its_batch() {
    let node = Served::new();
    let notification = json!({ "jsonrpc": "2.0", "method": "eth_chainId" });
    let batch = json!([1, { "id": "a" }, notification, call("eth_call", json!([{}])), call("eth_chainId", json!([]))]);
    let answers = node.post(&batch.to_string());
    let gist = |it: &Value| json!([it["id"], it["result"], it["error"]["code"]]);
    assert_eq!(
        Value::from_iter(answers.as_array().unwrap().iter().map(gist)),
        json!([[null, null, -32600], ["a", null, -32600], [1, "0x", null], [1, "0x7", null]])
    );
    assert_eq!(node.post(&notification.to_string()), Value::Null);
    assert_eq!(node.post("[1] 2")["error"]["code"], -32700);
    assert_eq!(node.post("[]")["error"]["code"], -32600);
    assert_eq!(
        node.send(&POST.replace("application/json", "text/plain\ncontent-length: 2"), "{}").0,
        415
    );
}

#[test]
fn requests_and_batches_are_bounded() {
    let node = Served::new();
    let batch = |calls| json!(vec![call("eth_getBalance", json!([USER])); calls]).to_string();
    assert_eq!(node.post(&batch(1_000))[999]["result"], "0x66");
    assert_eq!(node.post(&batch(1_001))["error"]["code"], -32010);
    assert_eq!(node.send(&format!("{POST}\ncontent-length: {}", (17 << 20) + 1), "").0, 413);
}

/// Nothing at all, half a head, and half a body.
fn unfinished_requests() -> [String; 3] {
    [String::new(), POST.to_owned(), format!("{POST}\ncontent-length: 100\n\n{{")]
}

fn wait_until_at_most_open(count: usize, mut streams: Vec<TcpStream>) {
    streams.iter().for_each(|stream| stream.set_nonblocking(true).unwrap());
    let deadline = Instant::now() + Duration::from_secs(60);
    while streams.len() > count {
        assert!(Instant::now() < deadline, "{} are still open", streams.len());
        streams.retain(|mut stream| {
            let read = stream.read_to_end(&mut Vec::new());
            read.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
        });
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn an_unfinished_request_is_not_waited_for_without_end() {
    let node = Served::new();
    let stalled = unfinished_requests().map(|text| node.connect_many(1, "127.0.0.1", &text));
    stalled.iter().flatten().for_each(wait_until_closed);
}

#[test]
fn stalled_and_idle_connections_keep_nobody_out_not_even_at_their_own_address() {
    let node = Served::new();
    let ready = "GET /ready HTTP/1.1\nhost: localhost\n\n";
    let mut neighbour = node.connect_many(1, "127.0.0.2", ready).remove(0);
    for text in unfinished_requests().into_iter().chain([ready.to_owned()]) {
        let flood = node.connect_many(600, "127.0.0.1", &text);
        assert_eq!(node.result("eth_getBalance", json!([USER])), "0x66");
        // Which ones go depends on the order in which they were served.
        wait_until_at_most_open(511, flood);
    }
    // The oldest connection of all is still open, because it is from another address.
    neighbour.write_all(b"GET /ready HTTP/1.0\r\n\r\n").unwrap();
    assert_eq!(std::io::read_to_string(neighbour).unwrap().matches("200 OK").count(), 2);
}

#[test]
fn one_address_whose_calls_wait_for_the_disk_leaves_turns_for_the_others() {
    let node = Served::new();
    let body = call("eth_getBalance", json!([USER])).to_string();
    let stalled_disk = node.node.disk.lock();
    let request = format!("{POST}\ncontent-length: {}\n\n{body}", body.len());
    let waiting = node.connect_many(200, "127.0.0.2", &request);
    assert_eq!(node.result("eth_chainId", json!([])), "0x7");
    drop(stalled_disk);
    for stream in waiting {
        assert!(std::io::read_to_string(stream).unwrap().contains("0x66"));
    }
}

#[test]
fn a_client_that_shuts_its_sending_side_is_answered() {
    let node = Served::new();
    let body = call("eth_getBalance", json!([USER])).to_string();
    let stalled_disk = node.node.disk.lock();
    let request = format!("{POST}\ncontent-length: {}\n\n{body}", body.len());
    let stream = node.connect_many(1, "127.0.0.2", &request).remove(0);
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(stream.peek(&mut [0]).unwrap(), 1);
    drop(stalled_disk);
    let response = std::io::read_to_string(stream).unwrap();
    assert!(response.starts_with("HTTP/1.") && response.contains("0x66"), "{response}");
}

#[test]
fn a_web_page_gets_in_only_by_an_allowed_host_and_origin() {
    let node = Served::new();
    let ask = |headers: &str| node.send(&format!("GET /status HTTP/1.1\n{headers}"), "");
    for (headers, status) in [
        ("host: [::1]:8545", 200),
        ("host: NODE.test:8545", 200),
        ("host: evil.test", 403),
        ("host: localhost.evil.test", 403),
        ("host: 127.0.0.1:8545\norigin: http://127.0.0.1:8545", 200),
        ("host: 127.0.0.1:8545\norigin: http://127.0.0.1:3000", 403),
        ("host: localhost\norigin: null", 403),
    ] {
        assert_eq!(ask(headers).0, status, "{headers}");
    }
    let allowed = ask("host: localhost\norigin: https://app.test").1;
    assert!(allowed.contains("access-control-allow-origin: https://app.test"));
}

#[test]
fn calls_are_counted_by_method_and_outcome() {
    let node = Served::new();
    node.post(&json!(vec![call("eth_getBalance", json!([USER])); 2]).to_string());
    node.fails("eth_getBalance", json!([USER, "0x9"]), -32001, "not held");
    node.fails("made_up", json!([]), -32601, "does not exist");
    let metrics = node.get("/metrics").1;
    for line in [
        r#"larkspur_rpc_calls_total{method="eth_getBalance",outcome="ok"} 2"#,
        r#"larkspur_rpc_calls_total{method="eth_getBalance",outcome="not_held"} 1"#,
        r#"larkspur_rpc_call_seconds_count{method="eth_getBalance"} 3"#,
    ] {
        assert!(metrics.contains(line), "{line} is not in {metrics}");
    }
    assert!(!metrics.contains("made_up"));
}
