//! The limits that the manual states, for clients that are many, slow or demanding.

use std::io::Read;
use std::net::TcpStream;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U256};
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_trie::EMPTY_CODE;
use serde_json::json;
use socket2::{Domain, Socket, Type};
use tungstenite::Message;

use crate::common::{self, CONTRACT, USER};
use crate::{POST, Served, WebSocket, call};

/// Sends `count` reads from one address, each on a connection of its own.
fn send_reads(node: &Served, count: usize, from: &str) -> Vec<TcpStream> {
    let body = call("eth_getBalance", json!([USER])).to_string();
    node.connect_many(count, from, &format!("{POST}\ncontent-length: {}\n\n{body}", body.len()))
}

/// With loopback's large segments, the kernel would take megabytes that the client has not read.
fn websocket_over_ethernet(node: &Served) -> WebSocket {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_tcp_mss(1_400).unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    socket.connect(&node.server.addr().into()).unwrap();
    WebSocket(tungstenite::client("ws://localhost/", TcpStream::from(socket)).unwrap().0)
}

#[test]
fn slow_reads_of_one_client_hold_up_no_other_and_those_of_many_hold_up_no_block() {
    let node = Served::new();
    let _stalled_disk = node.node.disk.lock();
    let wait_for_reads = |count| {
        while node.node.reads_begun.load(SeqCst) < count {
            sleep(Duration::from_millis(10));
        }
    };
    let _first = send_reads(&node, 24, "127.0.0.2");
    wait_for_reads(8);
    // This needs a thread that reads, and not the disk.
    assert_eq!(node.result("eth_uninstallFilter", json!(["0x1"])), false);
    let _second = send_reads(&node, 24, "127.0.0.3");
    wait_for_reads(16);
    node.fails("larkspur_submitBlock", json!(["0xc0", "0x"]), -32602, "header");
}

#[test]
fn calls_that_wait_for_the_disk_wait_together_and_leave_another_client_half_of_the_threads() {
    let node = Served::new();
    let _stalled_disk = node.node.disk.lock();
    let body = call("eth_call", json!([{ "to": CONTRACT }])).to_string();
    let post = format!("{POST}\ncontent-length: {}\n\n{body}", body.len());
    let mut connections = Vec::new();
    let begun_before = node.node.reads_begun.load(SeqCst);
    for (from, waiting) in [("127.0.0.2", 8), ("127.0.0.3", 16)] {
        connections.push(node.connect_many(24, from, &post));
        while node.node.reads_begun.load(SeqCst) < begun_before + waiting {
            sleep(Duration::from_millis(10));
        }
        // This needs a thread that reads, and not the disk.
        assert_eq!(node.result("eth_uninstallFilter", json!(["0x1"])), false);
        assert_eq!(node.node.reads_begun.load(SeqCst), begun_before + waiting);
    }
}

#[test]
fn a_batch_of_small_and_large_calls_gets_each_answer_in_its_place() {
    let node = Served::new();
    // Each returns the size of its memory, after a write at this offset.
    let offsets = [0, 1 << 20, 1 << 21, 32, 1 << 20];
    let calls = offsets.map(|offset| {
        let code = json!({ "code": format!("0x5f62{offset:06x}52595f5260205ff3") });
        call("eth_call", json!([{ "to": CONTRACT }, "latest", { CONTRACT.to_string(): code }]))
    });
    let answers = node.post(&json!(calls).to_string());
    for (index, offset) in offsets.into_iter().enumerate() {
        assert_eq!(answers[index]["result"], format!("{:#066x}", offset + 32));
    }
}

#[test]
fn a_block_waits_for_no_turn_of_a_client_at_the_same_address() {
    let node = Served::new();
    let _stalled_disk = node.node.disk.lock();
    let reads = send_reads(&node, 100, "127.0.0.1");
    while node.node.reads_begun.load(SeqCst) < 8 {
        sleep(Duration::from_millis(10));
    }
    node.fails("larkspur_submitBlock", json!(["0xc0", "0x"]), -32602, "header");
    reads[0].set_nonblocking(true).unwrap();
    assert!(reads[0].peek(&mut [0]).is_err(), "it waited until the reads had timed out");
}

#[test]
fn a_revert_is_no_larger_than_any_other_answer() {
    let node = Served::new();
    let error_for = |reason_bytes: usize| {
        let all = reason_bytes + 68;
        let code =
            format!("0x6308c379a060e01b5f52602060045262{reason_bytes:06x}60245262{all:06x}5ffd");
        let params =
            json!([{ "to": CONTRACT }, "latest", { CONTRACT.to_string(): { "code": code } }]);
        node.post(&call("eth_call", params).to_string())["error"].take()
    };
    assert_eq!(error_for(9 << 20)["code"], -32008);
    let error = error_for(8 << 20);
    assert_eq!(error["data"].as_str().unwrap().len(), 2 + 2 * (68 + (8 << 20)));
    assert!(error.to_string().len() < 17 << 20);
}

#[test]
fn a_request_that_waits_for_a_turn_times_out_too() {
    let node = Served::new();
    let _stalled_disk = node.node.disk.lock();
    // One after another, their seven rounds of turns would take 210 s.
    let deadline = Instant::now() + Duration::from_secs(85);
    for stream in send_reads(&node, 7 * 32, "127.0.0.2") {
        assert!(std::io::read_to_string(stream).unwrap().contains("408"));
        assert!(Instant::now() < deadline);
    }
}

#[test]
fn a_websocket_stays_open_while_it_reads_however_slowly() {
    let node = Served::new();
    let mut socket = websocket_over_ethernet(&node);
    let returns_4_mib = json!({ CONTRACT.to_string(): { "code": "0x624000005ff3" } });
    let request = call("eth_call", json!([{ "to": CONTRACT }, "latest", returns_4_mib]));
    socket.0.send(Message::text(request.to_string())).unwrap();
    let mut answer = vec![0; 8 << 20];
    let (slow, rest) = answer.split_at_mut(35 * (8 << 10));
    for piece in slow.chunks_mut(8 << 10) {
        socket.0.get_mut().read_exact(piece).unwrap();
        sleep(Duration::from_secs(1));
    }
    socket.0.get_mut().read_exact(rest).unwrap();
}

#[test]
fn a_page_of_changes_that_many_subscribers_wait_for_costs_none_its_connection() {
    let mut node = Served::new();
    let mut sockets = Vec::from_iter((0..400).map(|_| websocket_over_ethernet(&node)));
    for socket in &mut sockets {
        socket.ask(&call("eth_subscribe", json!(["stateChanges"])));
    }
    let state = Some(AccountState { nonce: 1, balance: U256::ONE, code_hash: EMPTY_CODE });
    let keys = (0..2_000).map(|number| B256::from(U256::from(number)));
    let accounts = keys.map(|key| AccountChange { key, state, ..AccountChange::default() });
    let time_ms = node.store.head().unwrap().timestamp_ms;
    common::apply(
        &mut node.store,
        &Block { accounts: accounts.collect(), codes: Vec::new() },
        time_ms,
    );
    for socket in &sockets {
        socket.0.get_ref().peek(&mut [0]).unwrap();
    }
    for socket in &mut sockets {
        assert_eq!(socket.next()["params"]["result"]["accounts"].as_array().unwrap().len(), 2_000);
    }
}
