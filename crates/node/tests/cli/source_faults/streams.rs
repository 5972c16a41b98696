//! Filters and subscriptions get each head once, whatever the store holds by the time that they ask.

use std::io::{BufRead, BufReader, Write};
use std::iter;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use alloy_primitives::{B256, U64};
use rustix::process::Signal;
use serde_json::{Value, json};
use tungstenite::{Message, WebSocket};

use super::{NETWORK, Sourced};
use crate::RUN;
use crate::websockets::{call, connect, next_text};

fn subscribe(it: &Sourced, kind: &str) -> WebSocket<TcpStream> {
    let mut socket = connect(&it.node);
    socket.send(Message::text(call("eth_subscribe", json!([kind])).to_string())).unwrap();
    next_text(&mut socket).unwrap();
    socket
}

fn next_news(socket: &mut WebSocket<TcpStream>) -> Value {
    serde_json::from_str::<Value>(&next_text(socket).unwrap()).unwrap()["params"]["result"].take()
}

fn give_each_block_a_log(it: &Sourced) {
    it.source.set_fault(|method, params| {
        let hash: B256 = serde_json::from_value(params[0]["blockHash"].clone()).ok()?;
        let log = json!({
            "address": crate::common::USER,
            "topics": [],
            "blockHash": hash,
            "blockNumber": U64::from(hash[0] & 0xf),
        });
        (method == "eth_getLogs").then(|| json!({ "result": [log] }))
    });
}

pub(super) fn reload(it: &Sourced) {
    it.place.write("network.toml", &NETWORK.replace("1s", "2s"));
    it.node.signal(Signal::HUP);
    it.node.wait_until("the new file", |status| status["root_max_age_seconds"] == 2000.0);
}

#[test]
fn a_filter_gives_the_heads_that_have_left_the_window_since_it_was_asked() {
    let it = Sourced::start();
    it.place.write("network.toml", &NETWORK.replace("32", "2"));
    let it = it.restart();
    let filter = json!([it.node.call("eth_newBlockFilter", json!([]))["result"]]);
    (0xa2..=0xa5).for_each(|name| it.reach(name, name - 1));
    assert_eq!(it.balance_at("0x2")["error"]["code"], -32001);
    let heads = it.node.call("eth_getFilterChanges", filter)["result"].take();
    assert_eq!(heads, json!([0xa2, 0xa3, 0xa4, 0xa5].map(B256::repeat_byte)));
}

#[test]
fn a_filter_outlasts_a_new_network_file_and_a_subscriber_is_disconnected() {
    let it = Sourced::start();
    let filter = json!([it.node.call("eth_newBlockFilter", json!([]))["result"]]);
    it.reach(0xa2, 0xa1);
    let mut socket = subscribe(&it, "newHeads");
    reload(&it);
    it.reach(0xa3, 0xa2);
    let heads = it.node.call("eth_getFilterChanges", filter)["result"].take();
    assert_eq!(heads, json!([0xa2, 0xa3].map(B256::repeat_byte)));
    assert!(next_text(&mut socket).is_err());
}

#[test]
fn a_connection_from_before_a_new_network_file_is_answered_by_the_new_node() {
    let it = Sourced::start();
    let mut socket = TcpStream::connect(it.node.http).unwrap();
    let mut lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    write!(socket, "GET /ready HTTP/1.1\r\nhost: localhost\r\n\r\n").unwrap();
    assert!(lines.any(|line| line == "synced"));
    reload(&it);
    it.reach(0xa2, 0xa1);
    let body = call("eth_blockNumber", json!([])).to_string();
    let head =
        "POST / HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\nconnection: close";
    write!(socket, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
    assert!(lines.any(|line| line.contains(r#""result":"0x2""#)));
}

#[test]
fn a_subscriber_that_comes_before_the_node_is_synced_gets_the_logs_of_the_blocks_that_it_skips() {
    let it = Sourced::start();
    it.reach(0xa2, 0xa1);
    it.node.stop();
    it.source.reply_to("eth_getBlockByNumber", json!({ "error": { "code": -32603 } }));
    let it = Sourced { node: Sourced::run(&it.place, &it.source), ..it };
    let [mut heads, mut logs] = ["newHeads", "logs"].map(|kind| subscribe(&it, kind));

    it.source.add(&[(0xa3, 0xa2, B256::repeat_byte(1)), (0xa4, 0xa3, it.root)]);
    give_each_block_a_log(&it);
    for name in [0xa3, 0xa4] {
        assert_eq!(next_news(&mut logs)["blockHash"], json!(B256::repeat_byte(name)));
        assert_eq!(next_news(&mut heads)["hash"], json!(B256::repeat_byte(name)));
    }
}

#[test]
fn a_connection_answers_while_its_logs_wait_for_the_source() {
    let it = Sourced::start();
    let mut socket = subscribe(&it, "logs");
    let searches = Arc::<AtomicUsize>::default();
    let counted = searches.clone();
    it.source.set_fault(move |method, _| {
        (method == "eth_getLogs").then(|| {
            counted.fetch_add(1, SeqCst);
            json!({ "status": 429, "retry-after": 20 })
        })
    });
    it.reach(0xa2, 0xa1);
    it.node.wait_until("the search", |_| searches.load(SeqCst) > 0);
    socket.send(Message::text(call("eth_blockNumber", json!([])).to_string())).unwrap();
    assert!(next_text(&mut socket).unwrap().contains(r#""result":"0x2""#));
}

#[test]
fn a_subscriber_in_a_first_join_gets_the_logs_of_a_branch_that_replaces_the_first_head() {
    let it = Sourced::start();
    give_each_block_a_log(&it);
    let unserved = B256::repeat_byte(1);
    it.source.add(&[(0xa2, 0xa1, unserved), (0xa3, 0xa2, unserved)]);
    let flags =
        format!("--root-source {} --trust-root-source --peer {}", it.source.url, it.node.enode());
    let joiner = it.place.start(&format!("{RUN} --datadir new --fresh-intervals 1000 {flags}"));
    joiner.wait_until("the first head", |status| status["head"] == 3);
    let _server = it.node;
    let it = Sourced { node: joiner, ..it };
    let mut logs = subscribe(&it, "logs");

    it.source.add(&[(0xb2, 0xa1, unserved), (0xb3, 0xb2, it.root)]);
    for name in [0xb2, 0xb3] {
        let log = iter::repeat_with(|| next_news(&mut logs)).find(|log| log["removed"] == false);
        assert_eq!(log.unwrap()["blockHash"], json!(B256::repeat_byte(name)));
    }
}

#[test]
fn a_filter_and_a_subscriber_are_told_when_the_node_has_no_headers_for_a_gap() {
    let it = Sourced::start();
    it.place.write("network.toml", &NETWORK.replace("32", "2"));
    let it = it.restart();
    let filter = json!([it.node.call("eth_newBlockFilter", json!([]))["result"]]);
    let mut socket = subscribe(&it, "newHeads");
    it.source.add(&Vec::from_iter((0xa2..=0xa9).map(|name| (name, name - 1, it.root))));
    it.node.wait_for_block(9);
    assert_eq!(it.node.call("eth_getFilterChanges", filter)["error"]["code"], -32000);
    assert!(next_text(&mut socket).is_err());
}
