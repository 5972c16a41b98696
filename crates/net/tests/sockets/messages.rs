//! What honest peers can count on.

use std::time::{Duration, Instant};

use alloy_primitives::B256;
use larkspur_net::rlpx::{DisconnectReason, PING, PONG};
use larkspur_net::{Config, Error, NetworkHandle, random_key};
use larkspur_wire::{
    Baseline, Encoding, Gossip, MAX_MESSAGE_BYTES, Protocol, Raw, Reputation, Request, Response,
    eth,
};

use crate::support::{Client, Node, config, pair, reply, until};

const ETH: eth::Status = eth::Status {
    network: 1,
    genesis: B256::repeat_byte(1),
    fork_hash: [2; 4],
    fork_next: 0,
    earliest: 0,
    latest: 3,
    latest_hash: B256::repeat_byte(4),
};

#[test]
fn messages_of_every_size_arrive_in_order_with_and_without_lark_and_eth() {
    for (lark, eth) in [(true, None), (false, None), (true, Some(ETH)), (false, Some(ETH))] {
        let [(a, to_b), (b, to_a)] =
            pair(Config { eth, ..config() }, Config { lark, eth, ..config() });
        assert_eq!(a.network.peers()[0].1.lark, lark);
        let replies = [0, 1, 5000, 1 << 20, MAX_MESSAGE_BYTES - 64].map(|bytes| reply(7, bytes));
        for (from, peer, to) in [(&a, to_b, &b), (&b, to_a, &a)] {
            replies.iter().for_each(|raw| from.network.send(peer, raw.clone()));
            replies.iter().for_each(|raw| assert!(to.message().0 == *raw));
            until("all is sent", || from.network.unsent(peer) == 0);
        }
        assert!(a.network.received(to_b) > MAX_MESSAGE_BYTES as u64);
    }
}

#[test]
fn a_peer_that_offers_only_snap_is_served_and_hears_nothing_of_lark() {
    let node = Node::start(Config { eth: Some(ETH), ..config() });
    let mut client = Client::snap(&node);
    let ((peer, info), raw) = (node.connected(), reply(1, 10));
    assert!(info.inbound && !info.lark);
    node.network.send(peer, Gossip::Headers(Vec::new()).encode());
    node.network.send(peer, raw.clone());
    assert_eq!(client.raw(), raw);
}

#[test]
fn a_lark_message_of_a_later_release_is_ignored() {
    let node = Node::start(config());
    let mut client = Client::connect(&node, &random_key(), &[Protocol::Lark, Protocol::Snap]);
    client.send_raw(&Gossip::Status { network: 1 }.encode());
    assert_eq!(node.connected().1.protocols, ["lark/4", "snap/1"]);
    let known = Gossip::Headers(Vec::new()).encode();
    client.send_raw(&Raw { code: Protocol::Lark.ids(3) - 1, ..known.clone() });
    client.send_raw(&known);
    assert_eq!(node.message().0, known);
}

/// A request for storage, and an answer whose values compress.
fn repetitive_storage() -> (Request, Response) {
    let request = Request::GetTrees { trees: vec![(B256::ZERO, B256::ZERO)], bytes: 100_000 };
    let slots = (0..=255).map(|byte| (B256::repeat_byte(byte), [7; 32])).collect();
    (request, Response::StorageRanges { slots, counts: vec![256], proof: Vec::new() })
}

#[test]
fn a_range_is_compressed_only_while_both_nodes_have_cpu_to_spare() {
    let [(server, to_asker), (asker, to_server)] = pair(config(), config());
    let (request, response) = repetitive_storage();
    let has_spare = [[false, true], [true, true], [true, false], [true, true], [false, true]];
    for (id, [asker_has_spare, server_has_spare]) in (0..).zip(has_spare) {
        asker.network.set_has_spare_cpu(asker_has_spare);
        server.network.set_has_spare_cpu(server_has_spare);
        let raw = request.encode(id, Encoding::Packed);
        asker.network.send(to_server, raw.clone());
        assert_eq!(server.message().0, raw);
        server.network.answer(
            to_asker,
            id,
            Encoding::Packed,
            &request,
            response.clone().into(),
            drop,
        );
        let (answer, _) = asker.message();
        assert_eq!(Response::decode(&answer).as_ref(), Ok(&response));
        let is_plain = answer == response.encode(id, Encoding::Packed);
        assert_eq!(is_plain, !(asker_has_spare && server_has_spare), "{id}");
    }
}

#[test]
fn a_peer_is_told_of_compression_once_and_only_before_a_request_for_a_range() {
    let node = Node::start(config());
    node.network.set_has_spare_cpu(true);
    let mut client = Client::connect(&node, &random_key(), &[Protocol::Lark, Protocol::Snap]);
    let status = Gossip::Status { network: 1 }.encode();
    client.send_raw(&status);
    assert_eq!(client.raw(), status);
    let (peer, _) = node.connected();
    let header = Request::header(1).encode(0, Encoding::Packed);
    let [first, second] = [1, 2].map(|id| repetitive_storage().0.encode(id, Encoding::Packed));
    for raw in [&header, &first, &second] {
        node.network.send(peer, raw.clone());
    }
    for expected in [header, Gossip::Compress(true).encode(), first, second] {
        assert_eq!(client.raw(), expected);
    }
}

#[test]
fn an_eth_peer_gets_our_latest_status_first_and_empty_answers() {
    let node = Node::start(config());
    node.network.set_eth(ETH);
    let mut client = Client::connect(&node, &random_key(), &[Protocol::Eth, Protocol::Snap]);
    assert_eq!(client.raw(), ETH.encode(72));
    client.send_raw(&eth::Status { latest: 9, ..ETH }.encode(72));
    let message = |code, payload: &[u8]| Raw {
        protocol: Protocol::Eth,
        code,
        payload: payload.to_vec().into(),
    };
    client.send_raw(&message(5, &[0xc2, 9, 0xc0]));
    assert_eq!(client.raw(), message(6, &[0xc2, 9, 0xc0]));
    node.connected();
}

#[test]
fn an_eth_status_with_a_total_difficulty_is_taken_and_one_of_an_unknown_form_is_no_lie() {
    let node = Node::start(Config { eth: Some(ETH), ..config() });
    let [_known, mut unknown] = [1, 2].map(|more_fields| {
        let mut client = Client::connect(&node, &random_key(), &[Protocol::Eth, Protocol::Snap]);
        let mut status = client.raw();
        let mut payload = status.payload.to_vec();
        let genesis_at = payload.windows(32).position(|it| it == ETH.genesis).unwrap();
        (0..more_fields).for_each(|_| payload.insert(genesis_at - 1, 7));
        payload[1] += more_fields;
        status.payload = payload.into();
        client.send_raw(&status);
        client
    });
    node.connected();
    assert_eq!(unknown.disconnect_reason(), DisconnectReason::USELESS_PEER);
}

#[test]
fn a_joiner_keeps_another_client_that_pushes_the_chains_blocks_at_any_size() {
    let burst_bytes = MAX_MESSAGE_BYTES + 9_999;
    let unasked = Some(Baseline { burst_bytes, ..Baseline::LEAST });
    let node = Node::start(Config { eth: Some(ETH), unasked, max_gossip_bytes: 9_999, ..config() });
    let _useful = Client::in_subnet(1, &node);
    node.network.report_peer(node.connected().0, Reputation::Useful);
    let mut client = Client::connect(&node, &random_key(), &[Protocol::Eth, Protocol::Snap]);
    client.raw();
    client.send_raw(&ETH.encode(72));
    node.connected();

    let message =
        |code, payload: Vec<u8>| Raw { protocol: Protocol::Eth, code, payload: payload.into() };
    for bytes in [MAX_MESSAGE_BYTES, 4_000_000, MAX_MESSAGE_BYTES, 30_000] {
        client.send_raw(&message(7, vec![0; bytes]));
        client.send_raw(&message(5, vec![0xc2, 9, 0xc0]));
        assert_eq!(client.raw(), message(6, vec![0xc2, 9, 0xc0]));
        node.network.report_eth_block(bytes as u64);
    }
    client.send_raw(&reply(1, 10_000));
    assert_eq!(client.disconnect_reason(), DisconnectReason::PROTOCOL_BREACH);
}

#[test]
fn eth_messages_draw_on_the_allowance_too() {
    let node = Node::start(Config { eth: Some(ETH), unasked: Some(Baseline::LEAST), ..config() });
    let _useful = Client::in_subnet(1, &node);
    node.network.report_peer(node.connected().0, Reputation::Useful);
    let mut client = Client::connect(&node, &random_key(), &[Protocol::Eth, Protocol::Snap]);
    client.raw();
    client.send_raw(&ETH.encode(72));
    node.connected();

    let payload = vec![0; Baseline::LEAST.burst_bytes + 1].into();
    client.send_raw(&Raw { protocol: Protocol::Eth, code: 2, payload });
    assert_eq!(client.disconnect_reason(), DisconnectReason::USELESS_PEER);
}

#[test]
fn a_peer_of_another_network_is_turned_away_unseen() {
    let node = Node::start(Config { eth: Some(ETH), ..config() });
    let other_genesis = eth::Status { genesis: B256::ZERO, ..ETH }.encode(72);
    for status in [Gossip::Status { network: 2 }.encode(), other_genesis] {
        let mut client = Client::connect(&node, &random_key(), &[status.protocol, Protocol::Snap]);
        client.raw();
        client.send_raw(&status);
        assert_eq!(client.disconnect_reason(), DisconnectReason::USELESS_PEER);
    }
    assert!(node.events.try_recv().is_err());
}

#[test]
fn a_pong_overtakes_the_replies_that_are_queued() {
    let node = Node::start(Config { upload_rate: Some(1 << 20), ..config() });
    let mut client = Client::snap(&node);
    let (peer, _) = node.connected();
    (0..200).for_each(|id| node.network.send(peer, reply(id, 64 << 10)));
    client.send(PING, &[0xc0]).unwrap();
    while client.frame().id != PONG {}
    assert!(node.network.unsent(peer) > 0);
}

/// A lark/1 node times its blocks by such a refusal.
#[test]
fn a_refusal_of_blocks_does_not_overtake_the_replies_before_it() {
    let [(sender, peer), (receiver, _)] =
        pair(Config { upload_rate: Some(1 << 20), ..config() }, config());
    let mut messages = Vec::from_iter((0..4).map(|id| reply(id, 64 << 10)));
    messages.push(Response::Blocks(Vec::new()).encode(9, Encoding::Packed));
    messages.iter().for_each(|raw| sender.network.send(peer, raw.clone()));
    messages.iter().for_each(|raw| assert!(receiver.message().0 == *raw));
}

#[test]
fn either_cap_holds_a_transfer_back() {
    let capped = [
        (Config { upload_rate: Some(1 << 20), ..config() }, config()),
        (config(), Config { download_rate: Some(1 << 20), ..config() }),
    ];
    for (sender, receiver) in capped {
        let [(sender, peer), (receiver, _)] = pair(sender, receiver);
        let start = Instant::now();
        sender.network.send(peer, reply(1, 512 << 10));
        receiver.message();
        assert!(start.elapsed() > Duration::from_millis(400));
    }
}

#[test]
fn a_static_peer_is_dialled_again_when_it_comes_back() {
    let mut server = config();
    let first = Node::start(server.clone());
    server.listen = first.network.local_addr();
    let static_peers = vec![first.network.enode()];
    let node = Node::start(Config { static_peers, discovers: false, ..config() });
    let (peer, _) = node.connected();
    first.network.stop();
    assert_eq!(node.disconnected(), peer);
    let _second = Node::start(server);
    assert_ne!(node.connected().0, peer);
}

#[test]
fn the_connection_that_a_killed_node_left_behind_does_not_block_its_next() {
    let (node, key) = (Node::start(config()), random_key());
    let mut old = Client::connect(&node, &key, &[Protocol::Snap]);
    let (old_peer, _) = node.connected();
    let _new = Client::connect(&node, &key, &[Protocol::Snap]);
    assert_eq!(old.disconnect_reason(), DisconnectReason::ALREADY_CONNECTED);
    until(
        "only the new one is left",
        || matches!(node.network.peers()[..], [(peer, _)] if peer != old_peer),
    );
}

#[test]
fn a_port_in_use_and_a_broken_peer_list_are_errors() {
    let (node, start) = (Node::start(config()), |config| NetworkHandle::start(config, drop).err());
    let taken = Config { listen: node.network.local_addr(), ..config() };
    assert!(matches!(start(taken), Some(Error::Listen { .. })));
    let broken = vec!["enode://nonsense".to_owned()];
    let bootnodes = Config { bootnodes: vec!["enr:nonsense".to_owned()], ..config() };
    assert!(matches!(start(bootnodes), Some(Error::Record(_))));
    assert!(matches!(start(Config { static_peers: broken, ..config() }), Some(Error::Enode(_))));
}

#[test]
fn a_connection_from_before_our_eth_status_was_known_is_ended_so_that_it_is_made_anew() {
    let node = Node::start(config());
    let _early = Client::connect(&node, &random_key(), &[Protocol::Eth, Protocol::Snap]);
    let (peer, _) = node.connected();
    node.network.set_eth(ETH);
    assert_eq!(node.disconnected(), peer);
}
