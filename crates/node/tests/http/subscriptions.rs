//! Subscriptions, filters and the WebSockets that carry them.

use std::time::Duration;

use larkspur::Reason;
use serde_json::{Value, json};
use tungstenite::Message;

use super::{POST, Served, WebSocket, call, wait_until_closed};
use crate::common::{self, USER};

#[test]
fn a_subscription_gets_the_heads_that_can_be_read_until_it_is_ended() {
    let mut node = Served::new();
    let mut socket = node.websocket();
    assert_eq!(socket.ask(&call("eth_subscribe", json!(["logs"])))["error"]["code"], -32602);
    let [kept, ended] =
        [(); 2].map(|()| socket.ask(&call("eth_subscribe", json!(["newHeads"])))["result"].clone());
    assert_eq!(socket.ask(&call("eth_unsubscribe", json!([ended])))["result"], true);
    assert_eq!(socket.ask(&call("eth_unsubscribe", json!([ended])))["result"], false);

    *node.node.reason.lock() = Reason::CatchingUp;
    let heads = [(); 2].map(|()| common::advance(&mut node.store).0);
    assert_eq!(
        socket.ask(&json!([call("eth_blockNumber", json!([]))]))[0]["error"]["code"],
        -32002
    );
    *node.node.reason.lock() = Reason::Following;
    for head in heads {
        let news = socket.next()["params"].take();
        assert_eq!([&news["subscription"], &news["result"]["hash"]], [&kept, &json!(head.hash())]);
    }
    assert_eq!(socket.ask(&call("eth_blockNumber", json!([])))["result"], "0x4");
}

#[test]
fn a_block_filter_gives_each_head_once_and_loses_none_while_the_node_is_syncing() {
    let mut node = Served::new();
    let id = json!([node.result("eth_newBlockFilter", json!([]))]);
    assert_eq!(node.result("eth_getFilterChanges", id.clone()), json!([]));

    *node.node.reason.lock() = Reason::CatchingUp;
    let heads = [(); 2].map(|()| common::advance(&mut node.store).0.hash());
    node.fails("eth_getFilterChanges", id.clone(), -32002, "syncing");
    *node.node.reason.lock() = Reason::Following;
    assert_eq!(node.result("eth_getFilterChanges", id.clone()), json!(heads));
    assert_eq!(
        node.websocket().ask(&call("eth_getFilterChanges", id.clone()))["result"],
        json!([])
    );

    assert_eq!(node.result("eth_uninstallFilter", id.clone()), true);
    assert_eq!(node.result("eth_uninstallFilter", id.clone()), false);
    node.fails("eth_getFilterChanges", id, -32000, "filter not found");
}

#[test]
fn a_head_that_the_node_goes_back_to_is_not_given_again() {
    let mut node = Served::new();
    let id = json!([node.result("eth_newBlockFilter", json!([]))]);
    let first = common::advance(&mut node.store).0.hash();
    let ancestor = node.store.reader().latest();
    let second = common::advance(&mut node.store).0.hash();
    assert_eq!(node.result("eth_getFilterChanges", id.clone()), json!([first, second]));
    *node.node.stale_once.lock() = ancestor;
    assert_eq!(node.result("eth_getFilterChanges", id), json!([]));
}

#[test]
fn a_filter_that_is_installed_while_the_node_is_syncing_gives_every_head_from_then_on() {
    let mut node = Served::new();
    *node.node.reason.lock() = Reason::CatchingUp;
    let id = json!([node.result("eth_newBlockFilter", json!([]))]);
    let heads = [(); 2].map(|()| common::advance(&mut node.store).0.hash());
    *node.node.reason.lock() = Reason::Following;
    assert_eq!(node.result("eth_getFilterChanges", id), json!(heads));
}

#[test]
fn a_websocket_whose_call_is_not_answered_in_time_is_closed() {
    let node = Served::new();
    let WebSocket(mut socket) = node.websocket();
    socket.get_ref().set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let _stalled_disk = node.node.disk.lock();
    socket.send(Message::text(json!([call("eth_getBalance", json!([USER]))]).to_string())).unwrap();
    wait_until_closed(socket.get_ref());
}

#[test]
fn a_client_that_installs_filters_without_end_loses_only_its_own() {
    let node = Served::new();
    let install = call("eth_newBlockFilter", json!([]));
    let body = install.to_string();
    let request = format!("{POST}\ncontent-length: {}\n\n{body}", body.len());
    let response =
        std::io::read_to_string(&node.connect_many(1, "127.0.0.2", &request)[0]).unwrap();
    let other: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();

    let [first, last] = [(); 2].map(|()| node.post(&json!(vec![&install; 1_000]).to_string()));
    node.fails("eth_getFilterChanges", json!([first[0]["result"]]), -32000, "not found");
    for kept in [&other, &last[0]] {
        assert_eq!(node.result("eth_getFilterChanges", json!([kept["result"]])), json!([]));
    }
}

#[test]
fn a_websocket_that_reads_no_answers_is_not_read_either() {
    let node = Served::new();
    let WebSocket(mut socket) = node.websocket();
    socket.get_ref().set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    // The id comes back in the answer. Together the calls are far more than the sockets can buffer.
    let large = json!({ "jsonrpc": "2.0", "id": "x".repeat(200_000), "method": "eth_chainId" });
    assert!((0..1_000).any(|_| socket.send(Message::text(large.to_string())).is_err()));
    assert_eq!(node.result("eth_chainId", json!([])), "0x7");
}

#[test]
fn subscriptions_and_websocket_messages_are_bounded() {
    let node = Served::new();
    let mut socket = node.websocket();
    let granted =
        |_: &u32| socket.ask(&call("eth_subscribe", json!(["newHeads"]))).get("result").is_some();
    assert_eq!((0..20).filter(granted).count(), 16);
    socket.0.send(Message::text(" ".repeat(300_000))).ok();
    assert!(!socket.0.read().is_ok_and(|message| message.is_text()));
}
