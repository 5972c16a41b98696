//! What many connections from few addresses cannot take from the others. These tests use several
//! loopback subnets, which only Linux has without setting them up.

use std::io::{Read, Write};
use std::net::{IpAddr, Shutdown, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_net::rlpx::{DisconnectReason, Initiator, PING, PONG};
use larkspur_net::{Config, Event, Reputation, random_key};
use larkspur_wire::{Baseline, Encoding, Gossip, Protocol, Raw, Request, Response};

use crate::support::{Client, Node, PATIENCE, config, pair, reply, socket_from, until};

pub(crate) const MIB: usize = 1 << 20;

/// An id of the base protocol that means nothing.
const UNUSED_ID: u8 = 5;

/// A request of 33 bytes for each of its `hashes`, which allows a reply of a little over 2 MiB.
fn request(hashes: usize) -> Raw {
    Request::GetByteCodes { hashes: vec![B256::ZERO; hashes], bytes: MIB as u64 }
        .encode(1, Encoding::Snap)
}

/// A reply of about `bytes` that compresses to a twentieth.
fn bomb(bytes: usize) -> Raw {
    Response::ByteCodes(vec![vec![0; bytes].into()]).encode(1, Encoding::Snap)
}

#[test]
fn a_liar_that_reconnects_is_charged_for_what_its_last_connection_left_in_our_queues() {
    let node = Node::start(Config { memory_bytes: 5 * MIB, ..config() });
    let mut first = Client::in_subnet(1, &node);
    let (peer, _) = node.connected();
    first.send_raw(&bomb(3 * MIB));
    let still_queued = node.message();
    node.network.report_peer(peer, Reputation::Liar);
    assert_eq!(node.disconnected(), peer);

    let mut second = Client::in_subnet(1, &node);
    node.connected();
    let raw = reply(1, 3 * MIB);
    thread::spawn(move || second.send(second.layout.id(&raw).unwrap(), &raw.payload));
    let next = node.events.recv_timeout(Duration::from_secs(2));
    assert!(!matches!(next, Ok(Event::Message { .. })), "six megabytes are held");

    drop(still_queued);
    let mut honest = Client::in_subnet(2, &node);
    honest.send_raw(&bomb(MIB));
    until("a message is let in again", || {
        matches!(node.events.try_recv(), Ok(Event::Message { .. }))
    });
}

#[test]
fn peers_that_do_not_read_share_one_budget_and_do_not_cost_another_subnet_its_reply() {
    let node = Node::start(Config { memory_bytes: 32 * MIB, max_peers: 100, ..config() });
    let mut honest = Client::in_subnet(1, &node);
    let (honest_peer, _) = node.connected();
    let deaf: Vec<_> = (0..20).map(|_| (Client::in_subnet(2, &node), node.connected().0)).collect();

    let (large, smaller) = (reply(1, 9 * MIB), reply(1, 8 * MIB));
    node.network.send(honest_peer, large.clone());
    deaf.iter().for_each(|(_, peer)| node.network.send(*peer, smaller.clone()));
    for _ in 0..17 {
        assert_ne!(node.disconnected(), honest_peer);
    }
    assert!(honest.raw() == large);
}

/// A request for one code of any size.
pub(crate) fn request_for_a_large_code() -> Raw {
    Request::GetByteCodes { hashes: vec![B256::ZERO], bytes: 8 * MIB as u64 }
        .encode(1, Encoding::Snap)
}

/// A server that has been asked for `code`, and has sent the head of its frame. The rest is returned.
fn beginning_to_send(code: &Raw, subnet: u8, node: &Node) -> (Client, Vec<u8>) {
    let (mut server, (peer, _)) = (Client::in_subnet(subnet, node), node.connected());
    node.network.send(peer, request_for_a_large_code());
    server.raw();
    let (before, mut frame) = (node.network.received(peer), Vec::new());
    server.sealer.seal(server.layout.id(code).unwrap(), &code.payload, &mut frame);
    server.stream.write_all(&frame[..32]).unwrap();
    until("the head has been read", || node.network.received(peer) == before + 32);
    (server, frame.split_off(32))
}

#[test]
fn more_large_replies_than_the_memory_holds_all_arrive() {
    let node = Node::start(Config { memory_bytes: 8 * MIB, needs_peers: false, ..config() });
    let code = reply(1, 2 * MIB);
    let servers = Vec::from_iter((1..=8).map(|subnet| beginning_to_send(&code, subnet, &node)));
    for (server, rest) in &servers {
        let (mut stream, rest) = (server.stream.try_clone().unwrap(), rest.clone());
        thread::spawn(move || stream.write_all(&rest));
    }
    for _ in &servers {
        assert!(node.message().0 == code);
    }
}

#[test]
fn a_large_reply_that_only_trickles_makes_way_for_one_that_waits() {
    let node = Node::start(Config { memory_bytes: 3 * MIB, needs_peers: false, ..config() });
    let code = reply(1, 2 * MIB);
    let (mut hoarder, hoard) = beginning_to_send(&code, 1, &node);
    let hoarder_peer = node.network.peers()[0].0;
    let before = node.network.received(hoarder_peer);
    thread::spawn(move || {
        hoard.chunks(10).try_for_each(|bytes| {
            thread::sleep(Duration::from_millis(100));
            hoarder.stream.write_all(bytes)
        })
    });
    until("it has its memory", || node.network.received(hoarder_peer) > before);
    let (mut honest, rest) = beginning_to_send(&code, 2, &node);
    honest.stream.set_write_timeout(Some(PATIENCE)).unwrap();
    honest.stream.write_all(&rest).unwrap();
    assert_eq!(node.disconnected(), hoarder_peer);
    assert!(node.message().0 == code);
}

#[test]
fn a_fast_server_that_has_sent_nothing_yet_overtakes_a_slow_one_and_both_replies_arrive() {
    let node = Node::start(Config { memory_bytes: 16 * MIB, needs_peers: false, ..config() });
    let [slow_code, fast_code] = [(); 2].map(|()| reply(1, 5 * MIB));
    let (slow, rest) = beginning_to_send(&slow_code, 1, &node);
    let mut stream = slow.stream.try_clone().unwrap();
    let (brake, released) = mpsc::channel::<()>();
    thread::spawn(move || {
        rest.chunks(5000).try_for_each(|bytes| {
            released.recv_timeout(Duration::from_millis(100)).ok();
            stream.write_all(bytes)
        })
    });
    until("it has its memory", || node.network.received(node.network.peers()[0].0) > 10_000);
    let (mut fast, rest) = beginning_to_send(&fast_code, 2, &node);
    fast.stream.set_write_timeout(Some(PATIENCE)).unwrap();
    fast.stream.write_all(&rest).unwrap();
    assert!(node.message().0 == fast_code);
    drop(brake);
    assert!(node.message().0 == slow_code);
}

#[test]
fn a_large_message_is_let_in_only_while_a_reply_is_awaited() {
    let node = Node::start(Config { max_unrequested_bytes: MIB, ..config() });
    for (subnet, large) in [(1, bomb(2 * MIB)), (2, reply(1, 2 * MIB))] {
        let mut client = Client::in_subnet(subnet, &node);
        let (peer, _) = node.connected();
        node.network.send(peer, request(0));
        client.raw();
        client.send_raw(&large);
        assert!(node.message().0 == large);

        // The connection may be reset before all of it is written.
        client.send(client.layout.id(&large).unwrap(), &large.payload).ok();
        assert_eq!(node.disconnected(), peer);
    }
}

#[test]
fn a_reply_far_larger_than_was_asked_for_is_refused_by_its_head() {
    let node = Node::start(Config { max_gossip_bytes: MIB / 4, ..config() });
    let (mut client, mut frame) = (Client::snap(&node), Vec::new());
    let request = Request::GetTrieNodes { root: B256::ZERO, paths: Vec::new(), bytes: 16_000 };
    node.network.send(node.connected().0, request.encode(1, Encoding::Snap));
    client.raw();
    client.sealer.seal_frame(&vec![0; MIB / 2], &mut frame);
    client.stream.write_all(&frame[..32]).unwrap();
    assert_eq!(client.disconnect_reason(), DisconnectReason::PROTOCOL_BREACH);
}

#[test]
fn an_awaited_reply_is_no_excuse_for_another_large_message() {
    let node = Node::start(Config { max_unrequested_bytes: MIB, ..config() });
    let mut client = Client::snap(&node);
    node.network.send(node.connected().0, request(0));
    client.raw();
    client.send(UNUSED_ID, &vec![0; 2 * MIB]).unwrap();
    assert_eq!(client.disconnect_reason(), DisconnectReason::PROTOCOL_BREACH);
}

/// A node with a limit on unasked bytes, and the useful peer without which it would drop nobody.
fn node_with_allowance(config: Config) -> (Node, Client) {
    let node = Node::start(Config { unasked: Some(Baseline::LEAST), ..config });
    let useful = Client::in_subnet(1, &node);
    node.network.report_peer(node.connected().0, Reputation::Useful);
    (node, useful)
}

/// Whether an `auth` from 127.0.`subnet`.1 goes unanswered.
fn gets_no_handshake(subnet: u8, node: &Node) -> bool {
    let mut again = socket_from([127, 0, subnet, 1], node);
    again.write_all(Initiator::new(&random_key(), &node.contact().key).auth()).unwrap();
    again.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    again.read(&mut [0]).is_err()
}

#[test]
fn junk_and_requests_to_a_node_that_has_nothing_cost_the_slot_and_the_next_handshake() {
    let (node, _useful) = node_with_allowance(config());
    for (subnet, is_request) in [(2, false), (3, true)] {
        let (mut client, request) = (Client::in_subnet(subnet, &node), request(3700));
        let id = if is_request { client.layout.id(&request).unwrap() } else { UNUSED_ID };
        client.send(id, &request.payload).unwrap();
        assert_eq!(client.disconnect_reason(), DisconnectReason::USELESS_PEER);
        assert!(gets_no_handshake(subnet, &node));
    }
}

#[test]
fn hanging_up_just_before_the_end_of_a_message_costs_the_next_handshake_too() {
    let (node, _useful) = node_with_allowance(config());
    let junk: Vec<u8> = (0..90_000).map(|_| rand::random()).collect();
    let (mut client, mut sealed) = (Client::in_subnet(2, &node), Vec::new());
    node.connected();
    client.sealer.seal(UNUSED_ID, &junk, &mut sealed);
    client.stream.write_all(&sealed[..sealed.len() - 1]).unwrap();
    client.stream.shutdown(Shutdown::Write).unwrap();
    node.disconnected();
    assert!(gets_no_handshake(2, &node));
}

#[test]
fn a_caller_that_dies_in_a_large_reply_may_dial_again_at_once_but_not_for_ever() {
    let (node, _useful) = node_with_allowance(config());
    for _ in 0..5 {
        let (mut server, rest) = beginning_to_send(&reply(1, MIB), 2, &node);
        server.stream.write_all(&rest[..MIB / 2]).unwrap();
        server.stream.shutdown(Shutdown::Write).unwrap();
        node.disconnected();
    }
    assert!(gets_no_handshake(2, &node));
}

#[test]
fn leaving_a_message_unfinished_and_dialling_again_under_the_same_key_costs_the_next_handshake() {
    let ((node, _useful), key) = (node_with_allowance(config()), random_key());
    let connect =
        || Client::over(socket_from([127, 0, 2, 1], &node), &node, &key, &[Protocol::Snap]);
    let (mut client, (peer, _)) = (connect(), node.connected());
    let junk: Vec<u8> = (0..90_000).map(|_| rand::random()).collect();
    let mut sealed = Vec::new();
    client.sealer.seal(UNUSED_ID, &junk, &mut sealed);
    client.stream.write_all(&sealed[..sealed.len() - 1]).unwrap();
    until("it has been read", || node.network.received(peer) > 90_000);
    let _second = connect();
    until("the first has ended", || {
        matches!(node.events.try_recv(), Ok(Event::Disconnected { .. }))
    });
    assert!(gets_no_handshake(2, &node));
}

/// A client at 127.0.`subnet`.1 that has been sent the node's Status, and has not sent its own.
fn before_its_status(subnet: u8, node: &Node) -> Client {
    let stream = socket_from([127, 0, subnet, 1], node);
    let mut client = Client::over(stream, node, &random_key(), &[Protocol::Lark, Protocol::Snap]);
    client.raw();
    client
}

/// A new peer of `node`, and a message that is as large as a header of 256 validators.
fn peer_with_a_header(node: &Node) -> (Client, Raw) {
    let mut client = before_its_status(2, node);
    client.send_raw(&Gossip::Status { network: 1 }.encode());
    node.connected();
    let header = Raw {
        payload: alloy_rlp::encode(vec![0u32; 17_000]).into(),
        ..Gossip::Headers(Vec::new()).encode()
    };
    (client, header)
}

#[test]
fn a_message_that_comes_after_unchecked_headers_does_not_cost_a_peer_its_slot_at_once() {
    let (node, _useful) = node_with_allowance(config());
    let (mut client, header) = peer_with_a_header(&node);
    client.send_raw(&header);
    client.send(UNUSED_ID, &[0; 16_900]).unwrap();
    client.send_raw(&header);
    node.message();
    thread::sleep(Duration::from_millis(200));
    (1..4).for_each(|number| node.network.report_head(number, 17_000));
    node.message();
}

#[test]
fn headers_that_have_piled_up_cost_a_peer_its_slot_only_if_they_do_not_advance_the_head() {
    let (node, _useful) = node_with_allowance(config());
    let (mut client, header) = peer_with_a_header(&node);
    let sender = thread::spawn(move || {
        while client.send(client.layout.id(&header).unwrap(), &header.payload).is_ok() {}
    });
    for number in 1..40 {
        node.message();
        thread::sleep(Duration::from_millis(20));
        node.network.report_head(number, 17_000);
    }
    let is_message =
        |_: &usize| matches!(node.events.recv_timeout(PATIENCE).unwrap(), Event::Message { .. });
    assert!((0..100).take_while(is_message).count() < 100);
    sender.join().unwrap();
}

#[test]
fn junk_before_the_status_costs_the_slot_and_the_next_handshake() {
    let (node, _useful) = node_with_allowance(config());
    let mut client = before_its_status(2, &node);
    client.send(UNUSED_ID, &[0; 90_000]).unwrap();
    assert_eq!(client.disconnect_reason(), DisconnectReason::USELESS_PEER);
    until("its address must wait", || gets_no_handshake(2, &node));
}

#[test]
fn a_flood_of_small_requests_does_not_take_the_download_cap_from_another_subnet() {
    let node = Node::start(Config { download_rate: Some(100_000), needs_peers: false, ..config() });
    let (mut flooder, _) = (Client::in_subnet(1, &node), node.connected());
    let (mut honest, _) = (Client::in_subnet(2, &node), node.connected());
    let small = request(25);
    let id = flooder.layout.id(&small).unwrap();
    let mut hashes = small.payload.to_vec();
    // Zeros would be compressed to next to nothing.
    hashes.chunks_mut(33).skip(1).take(24).for_each(|hash| rand::fill(&mut hash[9..]));
    thread::spawn(move || while flooder.send(id, &hashes).is_ok() {});
    node.message();

    let (large, start) = (reply(1, 100_000), Instant::now());
    honest.send_raw(&large);
    while node.message().0 != large {
        assert!(start.elapsed() < PATIENCE, "the reply never came");
    }
}

#[test]
fn requests_that_no_answer_has_earned_are_read_slowly_even_without_a_download_cap() {
    let node = Node::start(Config { needs_peers: false, ..config() });
    let (mut flooder, _) = (Client::in_subnet(1, &node), node.connected());
    let start = Instant::now();
    for _ in 0..10 {
        flooder.send_raw(&request(1000));
        node.message();
    }
    assert!(start.elapsed() > Duration::from_secs(1));
}

#[test]
fn a_request_that_is_never_answered_does_not_keep_a_node_that_is_behind_from_reading_requests() {
    let [(_server, _), (node, server)] = pair(config(), Config { needs_peers: false, ..config() });
    node.network.send(server, request(0));
    node.network.set_needs_peers(true);
    let (mut joiner, (peer, _)) = (Client::in_subnet(1, &node), node.connected());
    let (answer, start) = (reply(1, 33_000), Instant::now());
    // Unearned, these requests would take four times our patience.
    for nth in 0..1000 {
        joiner.send_raw(&request(1000));
        node.message();
        node.network.send(peer, answer.clone());
        joiner.raw();
        assert!(start.elapsed() < PATIENCE, "request {nth} is the last that was read");
    }
}

/// These bytes have crossed our link. The limit on requests holds only for what we read.
#[test]
#[should_panic = "the kernel has taken"]
fn known_issue_the_kernel_takes_a_buffer_of_requests_from_each_connection_of_one_host() {
    let node = Node::start(Config { needs_peers: false, max_peers: 150, ..config() });
    let mut flood =
        Vec::from_iter((0..100).map(|_| (Client::in_subnet(1, &node), node.connected().0)));
    let hashes = (0..100u8).map(|n| keccak256([n])).collect();
    let request = Request::GetByteCodes { hashes, bytes: 1 }.encode(1, Encoding::Snap);
    let (start, mut written) = (Instant::now(), 0);
    for (client, _) in &mut flood {
        let mut frames = Vec::new();
        while frames.len() < 64 << 10 {
            client.sealer.seal(client.layout.id(&request).unwrap(), &request.payload, &mut frames);
        }
        socket2::SockRef::from(&client.stream).set_send_buffer_size(4096).unwrap();
        client.stream.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        written += client.stream.write(&frames).unwrap_or(0) as u64;
    }
    let read: u64 = flood.iter().map(|(_, peer)| node.network.received(*peer)).sum();
    let allowed = 2 * MIB as u64 + 128_000 * (1 + start.elapsed().as_secs());
    assert!(read <= allowed, "it has become worse: {read} bytes were read");
    assert!(written <= allowed, "the kernel has taken {written} bytes");
}

/// As a flood, these requests would take three times our patience.
#[test]
fn requests_for_very_small_codes_are_not_taken_for_a_flood() {
    let node = Node::start(Config { needs_peers: false, ..config() });
    let (mut joiner, (peer, _)) = (Client::in_subnet(1, &node), node.connected());
    let codes: Vec<Bytes> = (0..1000u16).map(|n| n.to_be_bytes().into()).collect();
    let hashes = codes.iter().map(keccak256).collect();
    let request = Request::GetByteCodes { hashes, bytes: MIB as u64 };
    let (response, start) = (Response::ByteCodes(codes), Instant::now());
    for id in 0..1000 {
        joiner.send_raw(&request.encode(id, Encoding::Snap));
        node.message();
        node.network.answer(peer, id, Encoding::Snap, &request, response.clone().into(), drop);
        joiner.raw();
        assert!(start.elapsed() < PATIENCE, "request {id} is the last that was read");
    }
}

#[test]
fn heads_of_large_frames_from_many_subnets_do_not_get_a_larger_reply_evicted() {
    let node = Node::start(Config { memory_bytes: 16 * MIB, needs_peers: false, ..config() });
    let (mut honest, (honest_peer, _)) = (Client::in_subnet(1, &node), node.connected());
    let mut hoarders = Vec::new();
    for subnet in 2..16 {
        let (mut client, (peer, _)) = (Client::in_subnet(subnet, &node), node.connected());
        let (before, mut frame) = (node.network.received(peer), Vec::new());
        client.sealer.seal_frame(&vec![0; MIB], &mut frame);
        client.stream.write_all(&frame[..33]).unwrap();
        until("the head has been read", || node.network.received(peer) == before + 33);
        hoarders.push(client);
    }
    node.network.send(honest_peer, request(0));
    honest.raw();
    let large = reply(1, 8 * MIB);
    honest.send_raw(&large);
    assert!(node.message().0 == large);
}

#[test]
fn replies_that_we_asked_for_never_cost_a_peer_its_slot() {
    let (node, _useful) = node_with_allowance(config());
    let mut client = Client::in_subnet(2, &node);
    let (peer, _) = node.connected();
    for _ in 0..10 {
        node.network.send(peer, request(0));
        client.raw();
        client.send_raw(&reply(1, MIB));
        node.message();
    }
    client.send(PING, &[0xc0]).unwrap();
    assert_eq!(client.frame().id, PONG);
}

#[test]
fn a_liar_under_a_new_key_gets_no_handshake_until_no_other_peer_is_useful() {
    let node = Node::start(config());
    let peers = [1, 2].map(|subnet| (Client::in_subnet(subnet, &node), node.connected().0));
    let [(useful, useful_peer), (_liar, liar_peer)] = peers;
    node.network.report_peer(useful_peer, Reputation::Useful);
    node.network.report_peer(liar_peer, Reputation::Liar);
    assert!(gets_no_handshake(2, &node));
    drop(useful);
    Client::in_subnet(2, &node);
}

#[test]
fn a_liar_whose_ban_is_waived_is_fined_and_so_cannot_come_back_at_once_again_and_again() {
    let (node, start) = (Node::start(config()), Instant::now());
    for _ in 0..8 {
        let (_liar, (peer, _)) = (Client::in_subnet(1, &node), node.connected());
        node.network.report_peer(peer, Reputation::Liar);
        node.disconnected();
    }
    assert!(start.elapsed() > Duration::from_secs(1));
}

#[test]
fn open_handshakes_from_every_address_of_a_subnet_push_out_only_each_other() {
    let node = Node::start(config());
    let slow = socket_from([127, 0, 1, 1], &node);
    let mut open: Vec<_> = (1..=200).map(|host| socket_from([127, 0, 2, host], &node)).collect();
    assert_eq!(open[0].read(&mut [0]).unwrap(), 0);
    Client::over(slow, &node, &random_key(), &[Protocol::Snap]);
    node.connected();
}

/// Opens more connections than may be in a handshake, each from another subnet, and waits until the
/// node has dropped the first.
fn empty_connections(node: &Node) -> Vec<TcpStream> {
    let mut open: Vec<_> = (0..130).map(|subnet| socket_from([127, 1, subnet, 1], node)).collect();
    assert_eq!(open[0].read(&mut [0]).unwrap(), 0);
    open
}

#[test]
fn empty_connections_from_many_subnets_do_not_push_out_one_that_has_sent_its_auth() {
    let node = Node::start(config());
    let mut slow = before_its_status(1, &node);
    let _open = empty_connections(&node);
    slow.send_raw(&Gossip::Status { network: 1 }.encode());
    node.connected();
}

#[test]
fn subnets_that_connect_again_and_again_do_not_push_out_one_that_connects_once() {
    let node = Node::start(config());
    empty_connections(&node);
    let slow = socket_from([127, 0, 1, 1], &node);
    let _open = empty_connections(&node);
    Client::over(slow, &node, &random_key(), &[Protocol::Snap]);
    node.connected();
}

#[test]
fn a_newcomer_from_another_subnet_displaces_a_peer_of_the_most_crowded() {
    let node = Node::start(Config { max_peers: 9, needs_peers: false, ..config() });
    let mut sybils: Vec<_> = [1, 2, 2, 2, 3, 3]
        .map(|subnet| (Client::in_subnet(subnet, &node), node.connected()))
        .into();
    let _newcomer = Client::in_subnet(4, &node);
    assert_eq!(sybils[1].0.disconnect_reason(), DisconnectReason::TOO_MANY_PEERS);
    let is_newcomer = |ip: IpAddr| ip == IpAddr::from([127, 0, 4, 1]);
    until("the newcomer has a slot", || {
        node.network.peers().iter().any(|(_, info)| is_newcomer(info.addr.ip()))
    });
}
