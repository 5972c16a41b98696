//! What a hostile or broken peer cannot do.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use larkspur_net::rlpx::{self, DisconnectReason, Initiator};
use larkspur_net::{Config, Event, Reputation, random_key, record};
use larkspur_wire::{Gossip, Protocol};
use secp256k1::SecretKey;

use crate::support::{Client, Node, PATIENCE, config, pair, reply, until};

#[test]
fn a_bomb_an_unknown_id_or_a_forged_frame_ends_the_connection() {
    let node = Node::start(config());
    let (bomb, unknown_id) = ([0x10, 0xff, 0xff, 0xff, 0x7f], [0x7f, 0x01, 0x00, 0xc0]);
    for data in [&bomb[..], &unknown_id, &[]] {
        let (mut client, mut bytes) = (Client::snap(&node), Vec::new());
        let (peer, _) = node.connected();
        client.sealer.seal_frame(data, &mut bytes);
        bytes[0] ^= u8::from(data.is_empty());
        client.stream.write_all(&bytes).unwrap();
        assert_eq!(client.disconnect_reason(), DisconnectReason::PROTOCOL_BREACH);
        assert_eq!(node.disconnected(), peer);
    }
}

#[test]
fn a_message_that_is_cut_in_the_middle_is_never_handed_on() {
    let [(node, peer), (cutter, victim)] = pair(config(), config());
    cutter.network.close_with(victim, |sealer, layout| {
        let (raw, mut bytes) = (reply(1, 100_000), Vec::new());
        sealer.seal(layout.id(&raw).unwrap(), &raw.payload, &mut bytes);
        bytes[..50_000].to_vec()
    });
    assert_eq!(node.disconnected(), peer);
}

#[test]
fn a_silent_peer_is_dropped_while_an_idle_one_and_one_that_we_do_not_read_are_kept() {
    let [(node, _), (_idle, _)] = pair(config(), config());
    let [(deaf, _), (sender, to_deaf)] = pair(config(), config());
    (0..8).for_each(|id| sender.network.send(to_deaf, reply(id, 1 << 20)));

    // Two in a row, so that the others have outlasted the timeout by far.
    for _ in 0..2 {
        let mut silent = Client::snap(&node);
        let (peer, _) = node.connected();
        assert_eq!(silent.disconnect_reason(), DisconnectReason::TIMEOUT);
        assert_eq!(node.disconnected(), peer);
    }
    let waiting: Vec<_> = deaf.events.try_iter().collect();
    assert_eq!(waiting.len(), 3, "a fast peer is read only as far as its budget");
    drop(waiting);
    (3..8).for_each(|_| drop(deaf.message()));
    assert!(sender.events.try_recv().is_err());
}

#[test]
fn bytes_that_trickle_in_after_a_flood_still_count_as_signs_of_life() {
    let node = Node::start(config());
    let mut client = Client::snap(&node);
    let (peer, _) = node.connected();
    let start = Instant::now();
    for id in 0..4 {
        let raw = reply(id, 1 << 20);
        let mut bytes = Vec::new();
        client.sealer.seal(client.layout.id(&raw).unwrap(), &raw.payload, &mut bytes);
        let mut rest = &bytes[..];
        // The connection counts as busy in its second second.
        while id == 3 && start.elapsed() < Duration::from_secs(2) {
            std::thread::sleep(Duration::from_millis(20));
            let received = node.network.received(peer);
            client.stream.write_all(rest.split_off(..10).unwrap()).unwrap();
            until("they were read", || node.network.received(peer) > received);
        }
        client.stream.write_all(rest).unwrap();
        assert_eq!(node.message().0, raw);
    }
}

#[test]
fn a_peer_that_asks_without_reading_is_dropped() {
    let node = Node::start(config());
    let _client = Client::snap(&node);
    let ((peer, _), raw) = (node.connected(), reply(1, 1 << 20));
    (0..64).for_each(|_| node.network.send(peer, raw.clone()));
    assert_eq!(node.network.unsent(peer), 0);
    assert_eq!(node.disconnected(), peer);
}

#[test]
fn messages_that_are_never_finished_make_room_for_newer_ones() {
    let node = Node::start(Config { memory_bytes: 3 << 20, ..config() });
    let (raw, mut clients) = (reply(1, 2 << 20), Vec::new());
    let peers = [(); 2].map(|()| {
        let (mut client, mut bytes) = (Client::snap(&node), Vec::new());
        let (peer, _) = node.connected();
        client.sealer.seal(client.layout.id(&raw).unwrap(), &raw.payload, &mut bytes);
        let last = bytes.pop().unwrap();
        client.stream.write_all(&bytes).unwrap();
        until("it has been read", || node.network.received(peer) > 2 << 20);
        clients.push((client, last));
        peer
    });
    assert_eq!(node.disconnected(), peers[0]);
    let (client, last) = &mut clients[1];
    client.stream.write_all(&[*last]).unwrap();
    assert_eq!(node.message().0.payload, raw.payload);

    // What is finished no longer counts, and the first was not dropped for its silence.
    client.send_raw(&raw);
    node.message();
    assert_eq!(clients[0].0.disconnect_reason(), DisconnectReason::TOO_MANY_PEERS);
}

#[test]
fn handshakes_that_are_left_open_do_not_keep_a_newcomer_out() {
    let node = Node::start(config());
    let _open: Vec<_> = (0..200).map(|_| TcpStream::connect(node.contact().addr)).collect();
    let _client = Client::snap(&node);
    node.connected();
}

#[test]
fn a_liar_is_dropped_and_let_back_in() {
    let node = Node::start(config());
    // Only the liar dials, since it cannot be discovered.
    let static_peers = vec![node.network.enode()];
    let liar = Node::start(Config { static_peers, discovers: false, ..config() });
    let (peer, info) = node.connected();
    node.network.report_peer(peer, Reputation::Liar);
    assert_eq!(node.disconnected(), peer);
    assert_eq!(node.connected().1.node, info.node);

    until("the liar is connected", || !liar.network.peers().is_empty());
    liar.network.send(liar.network.peers()[0].0, Gossip::Headers(Vec::new()).encode());
    assert!(matches!(node.events.recv_timeout(PATIENCE), Ok(Event::Message { .. })));
}

#[test]
fn an_auth_whose_point_has_another_tag_is_refused() {
    let key = random_key();
    let dialler = Initiator::new(&random_key(), &key.public_key());
    for hybrid_tag in [6, 7] {
        let mut auth = dialler.auth().to_vec();
        auth[rlpx::PREFIX_BYTES] = hybrid_tag;
        assert!(rlpx::accept(&key, &auth).is_err(), "the tag {hybrid_tag} is taken");
    }
}

/// A peer that speaks lark/1, and returns the node's own Status.
fn lark_client(node: &Node, key: &SecretKey) -> Client {
    let mut client = Client::connect(node, key, &[Protocol::Lark, Protocol::Snap]);
    let status = client.raw();
    client.send_raw(&status);
    client
}

fn send_records(client: &mut Client, wants_answer: bool, records: Vec<String>) {
    let mut payload = Vec::new();
    let fields: [&dyn alloy_rlp::Encodable; 2] = [&wants_answer, &records];
    alloy_rlp::encode_list::<_, dyn alloy_rlp::Encodable>(&fields, &mut payload);
    client.send(rlpx::RECORDS, &payload).unwrap();
}

/// How many lists of records the node sends before it answers a ping.
fn lists_until_pong(client: &mut Client) -> u64 {
    client.send(rlpx::PING, &[alloy_rlp::EMPTY_LIST_CODE]).unwrap();
    std::iter::repeat_with(|| client.frame().id).take_while(|id| *id != rlpx::PONG).count() as u64
}

#[test]
fn a_peer_that_keeps_asking_for_records_is_seldom_answered() {
    let (node, start) = (Node::start(config()), Instant::now());
    let [mut greedy, mut other] = [(); 2].map(|()| lark_client(&node, &random_key()));
    (0..30).for_each(|_| send_records(&mut greedy, true, Vec::new()));
    let mut answers = lists_until_pong(&mut greedy);
    // Requests are handled in order.
    send_records(&mut other, true, Vec::new());
    assert_eq!(other.frame().id, rlpx::RECORDS);
    answers += lists_until_pong(&mut greedy);
    assert!((1..=1 + start.elapsed().as_secs() / 5).contains(&answers), "{answers} answers");
}

#[test]
fn a_peer_that_was_not_asked_can_have_a_node_dial_nobody_but_itself() {
    let (node, key) = (Node::start(config()), random_key());
    let [victim, own] = ["127.0.9.1:0", "127.0.0.1:0"].map(|addr| TcpListener::bind(addr).unwrap());
    let at = |key, port: &TcpListener| record(&key, port.local_addr().unwrap()).to_base64();
    let mut client = lark_client(&node, &key);
    send_records(&mut client, false, vec![at(random_key(), &victim)]);
    send_records(&mut client, true, vec![at(key, &own), at(random_key(), &victim)]);
    assert_eq!(client.frame().id, rlpx::RECORDS);
    drop(client);

    victim.set_nonblocking(true).unwrap();
    own.set_nonblocking(true).unwrap();
    until("it dials the peer that has left", || own.accept().is_ok());
    assert!(victim.accept().is_err(), "it has dialled the victim");
}
