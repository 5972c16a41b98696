//! Sending answers that cannot be cut to fit the memory.

use std::io::Read;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_net::{Config, PeerId, Refill};
use larkspur_wire::{Encoding, Raw, Request, Response};

use crate::budgets::{MIB, request_for_a_large_code};
use crate::support::{Client, Node, PATIENCE, config, pair};

fn large_code() -> Bytes {
    let mut code = vec![0; 8_000_000];
    rand::fill(&mut code[..]);
    code.into()
}

/// Has `node` answer the request `id` of `peer` with `code`, and returns that answer.
fn answer(
    node: &Node,
    peer: PeerId,
    id: u64,
    code: Bytes,
    ask_again: impl Fn(Refill) + Send + Sync + 'static,
) -> Raw {
    let request = Request::decode(&request_for_a_large_code()).unwrap().2;
    let response = Response::ByteCodes(vec![code]);
    let raw = response.encode(id, Encoding::Snap);
    node.network.answer(peer, id, Encoding::Snap, &request, response.into(), ask_again);
    raw
}

/// The same with a new code of 8 MB, which is made again by `again`.
fn answer_with_a_large_code(node: &Node, peer: PeerId, again: fn(Bytes) -> Bytes) -> Raw {
    let code = large_code();
    answer(node, peer, 1, code.clone(), move |refill| {
        let response = Response::ByteCodes(vec![again(code.clone())]);
        thread::spawn(move || refill.fill(response.into()));
    })
}

#[test]
fn answers_that_are_larger_than_all_the_memory_arrive_whole_in_either_framing() {
    let [(node, lark_peer), (joiner, server)] =
        pair(Config { memory_bytes: 4 * MIB, ..config() }, config());
    for _ in 0..2 {
        joiner.network.send(server, request_for_a_large_code());
        node.message();
        let sent = answer_with_a_large_code(&node, lark_peer, |code| code);
        assert!(joiner.message().0 == sent);
    }
    let (mut client, (snap_peer, _)) = (Client::snap(&node), node.connected());
    for sent in [(); 6].map(|()| answer_with_a_large_code(&node, snap_peer, |code| code)) {
        assert!(client.raw() == sent);
    }
}

#[test]
fn an_answer_that_cannot_be_made_again_ends_its_connection_and_nothing_else_is_sent_for_it() {
    let node = Node::start(Config { memory_bytes: 4 * MIB, ..config() });
    let (mut client, (peer, _)) = (Client::snap(&node), node.connected());
    answer_with_a_large_code(&node, peer, |code| {
        [&rand::random::<[u8; 8]>(), &code[8..]].concat().into()
    });
    assert!(client.stream.read_to_end(&mut Vec::new()).unwrap() < 3 * MIB);
    assert_eq!(node.disconnected(), peer);
}

#[test]
fn a_code_is_made_once_for_each_reader_although_the_memory_holds_only_two_copies() {
    let node = Node::start(Config { memory_bytes: 40 * MIB, max_peers: 100, ..config() });
    let code = large_code();
    let readers = Vec::from_iter((0..12).map(|nth| {
        let (client, (peer, _)) = (Client::in_subnet(1 + nth, &node), node.connected());
        // The ids differ in length. A connection that needs its answer again ends.
        let sent = answer(&node, peer, 1 << (5 * nth), code.clone(), drop);
        client.stream.peek(&mut [0]).unwrap();
        (client, sent)
    }));
    for (mut client, sent) in readers {
        assert!(client.raw() == sent);
    }
}

#[test]
fn a_peer_whose_ping_waits_behind_an_answer_is_dropped_only_if_it_does_not_read() {
    let node = Node::start(Config { memory_bytes: 4 * MIB, ..config() });
    let connect = || {
        let client = Client::snap(&node);
        socket2::SockRef::from(&client.stream).set_recv_buffer_size(128 << 10).unwrap();
        (client, node.connected().0)
    };
    let (code, (refills, asked_again)) = (large_code(), mpsc::channel());
    let (mut kept_waiting, peer) = connect();
    let sent = answer(&node, peer, 1, code.clone(), move |refill| _ = refills.send(refill));
    let first_refill = asked_again.recv_timeout(PATIENCE).unwrap();

    let (mut slow, peer) = connect();
    answer_with_a_large_code(&node, peer, |code| code);
    thread::spawn(move || {
        while slow.stream.read_exact(&mut [0; 15_000]).is_ok() {
            thread::sleep(Duration::from_millis(100));
        }
    });

    // Two in a row, so that the others have outlasted the timeout by far.
    for _ in 0..2 {
        let (_deaf, peer) = connect();
        answer_with_a_large_code(&node, peer, |code| code);
        assert_eq!(node.disconnected(), peer);
    }
    thread::spawn(move || {
        for refill in [first_refill].into_iter().chain(asked_again) {
            refill.fill(Response::ByteCodes(vec![code.clone()]).into());
        }
    });
    assert!(kept_waiting.raw() == sent);
}
