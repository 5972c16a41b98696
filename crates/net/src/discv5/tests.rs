//! The specification's test vectors, and nodes that hand each other their packets.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use alloy_primitives::hex;
use enr::NodeId;
use secp256k1::SecretKey;

use super::keys::id_of;
use super::protocol::{MAX_CHALLENGES, MAX_SESSIONS, SESSION_LIFETIME};
use super::*;
use crate::{random_key, record};

const START: Duration = Duration::ZERO;

fn key(bytes: [u8; 32]) -> SecretKey {
    SecretKey::from_secret_bytes(bytes).unwrap()
}

fn ping(sequence: u64) -> Vec<u8> {
    Message::Request(vec![0, 0, 0, 1].into(), Request::Ping(sequence)).encode()
}

#[test]
fn the_packets_of_the_specification_are_written_and_read_bit_for_bit() {
    let a = key(hex!("eef77acb6c6a6eebc5b363a475ac583ec7eccdb42b6481424c60f59aa326547f"));
    let b = key(hex!("66fb62bfbd66b9177a138c1e5cddbe4f7c30c343e94e68df8769459cb1cde628"));
    let (sender, receiver) = (id_of(&a.public_key()), id_of(&b.public_key()));
    let header = |kind| Header { iv: [0; 16], nonce: [0xff; 12], kind };
    let check = |keys: Keys, header: Header, message: Vec<u8>, packet: &[u8]| {
        assert_eq!(keys.packet(&receiver, &header, &message), packet);
        let (decoded, sealed) = Header::decode(&receiver, packet).unwrap();
        assert_eq!(decoded, header);
        assert_eq!(Keys { open: keys.seal, ..keys }.open(&decoded, sealed), Some(message));
    };
    let packet = hex!(
        "00000000000000000000000000000000088b3d4342774649325f313964a39e55"
        "ea96c005ad52be8c7560413a7008f16c9e6d2f43bbea8814a546b7409ce783d3"
        "4c4f53245d08dab84102ed931f66d1492acb308fa1c6715b9d139b81acbdcc"
    );
    check(
        Keys { seal: [0; 16], open: [0; 16] },
        header(Kind::Message { sender }),
        ping(2),
        &packet,
    );

    let salt = hex!("0102030405060708090a0b0c0d0e0f10");
    let challenge = |sequence| Header {
        nonce: hex!("0102030405060708090a0b0c"),
        ..header(Kind::Challenge { salt, sequence })
    };
    let packet = hex!(
        "00000000000000000000000000000000088b3d434277464933a1ccc59f5967ad"
        "1d6035f15e528627dde75cd68292f9e6c27d6b66c8100a873fcbaed4e16b8d"
    );
    assert_eq!(challenge(0).packet(&receiver, &[]), packet);
    assert_eq!(Header::decode(&receiver, &packet), Some((challenge(0), &[][..])));

    let ephemeral = key(hex!("0288ef00023598499cb6c940146d050d2b1fb914198c327f76aad590bead68b6"));
    let (keys, kind) = handshake(&challenge(1), &b.public_key(), (sender, &a), &ephemeral, vec![]);
    let packet = hex!(
        "00000000000000000000000000000000088b3d4342774649305f313964a39e55"
        "ea96c005ad521d8c7560413a7008f16c9e6d2f43bbea8814a546b7409ce783d3"
        "4c4f53245d08da4bb252012b2cba3f4f374a90a75cff91f142fa9be3e0a5f3ef"
        "268ccb9065aeecfd67a999e7fdc137e062b2ec4a0eb92947f0d9a74bfbf44dfb"
        "a776b21301f8b65efd5796706adff216ab862a9186875f9494150c4ae06fa4d1"
        "f0396c93f215fa4ef524f1eadf5f0f4126b79336671cbcf7a885b1f8bd2a5d83"
        "9cf8"
    );
    check(keys, header(kind), ping(1), &packet);
}

/// A node that answers every request, and counts what happens to it.
struct Node {
    protocol: Protocol<()>,
    key: SecretKey,
    target: Recipient,
    handshakes: usize,
    responses: usize,
    timeouts: usize,
}

impl Node {
    fn new(host: u8) -> Self {
        let (key, addr) = (random_key(), SocketAddr::from(([10, 0, 0, host], 1)));
        let target = Recipient { key: key.public_key(), addr, sequence: 1 };
        let protocol = Protocol::new(key, record(&key, addr));
        Self { protocol, key, target, handshakes: 0, responses: 0, timeouts: 0 }
    }

    fn id(&self) -> NodeId {
        id_of(&self.target.key)
    }

    fn ping(&mut self, now: Duration, other: &Self, times: usize) {
        (0..times).for_each(|_| self.protocol.request(now, other.target, Request::Ping(1), ()));
    }

    /// The packets that it has to send.
    fn step(&mut self, now: Duration) -> Vec<Vec<u8>> {
        self.protocol.expire(now);
        while let Some(event) = self.protocol.poll_event() {
            match event {
                Event::Handshake(..) => self.handshakes += 1,
                Event::Request(asker, _) => {
                    let pong = Response::Pong { sequence: 1, seen: asker.remote.addr };
                    self.protocol.respond(now, asker, pong);
                }
                Event::Response(..) => self.responses += 1,
                Event::Timeout(()) => self.timeouts += 1,
            }
        }
        std::iter::from_fn(|| self.protocol.poll_packet()).map(|(_, packet)| packet).collect()
    }

    fn receive(&mut self, now: Duration, from: SocketAddr, packets: &[Vec<u8>]) -> Vec<Vec<u8>> {
        packets.iter().for_each(|packet| _ = self.protocol.receive(now, from, packet));
        self.step(now)
    }
}

/// Lets the packets of both cross on the way, until there are no more.
fn talk(now: Duration, a: &mut Node, b: &mut Node) {
    let (mut from_a, mut from_b) = (a.step(now), b.step(now));
    while !from_a.is_empty() || !from_b.is_empty() {
        let next_from_a = a.receive(now, b.target.addr, &from_b);
        from_b = b.receive(now, a.target.addr, &from_a);
        from_a = next_from_a;
    }
}

#[test]
fn requests_that_are_sent_together_share_one_handshake_also_after_the_other_has_restarted() {
    let (mut a, mut b) = (Node::new(1), Node::new(2));
    for round in 1..=2 {
        a.ping(START, &b, 4);
        talk(START, &mut a, &mut b);
        assert_eq!((a.responses, b.handshakes), (4 * round, round));
        b.protocol.restart();
    }
}

#[test]
fn two_nodes_that_begin_at_the_same_moment_both_get_all_their_answers() {
    let (mut a, mut b) = (Node::new(1), Node::new(2));
    for round in 1..=3 {
        a.ping(START, &b, 3);
        b.ping(START, &a, 3);
        talk(START, &mut a, &mut b);
        assert_eq!((a.responses, b.responses), (3 * round, 3 * round));
    }
    assert_eq!((a.handshakes, b.handshakes), (1, 1));
}

#[test]
fn whichever_packet_is_lost_the_request_ends_and_the_next_is_answered() {
    for lost in 0..4 {
        let (mut a, mut b) = (Node::new(1), Node::new(2));
        a.ping(START, &b, 1);
        let mut packets = a.step(START);
        for hop in 0..lost {
            let (from, to) = if hop % 2 == 0 { (&a, &mut b) } else { (&b, &mut a) };
            packets = to.receive(START, from.target.addr, &packets);
        }
        a.step(REQUEST_TIMEOUT);
        a.ping(REQUEST_TIMEOUT, &b, 1);
        talk(REQUEST_TIMEOUT, &mut a, &mut b);
        assert_eq!((a.timeouts, a.responses, a.protocol.requests()), (1, 1, 0));
    }
}

#[test]
fn a_handshake_is_good_once_and_a_session_only_at_its_address() {
    let (mut a, mut b) = (Node::new(1), Node::new(2));
    let elsewhere = SocketAddr::new(a.target.addr.ip(), 2);
    a.ping(START, &b, 2);
    let challenge = b.receive(START, a.target.addr, &a.step(START));
    assert!(a.receive(START, elsewhere, &challenge).is_empty());
    let packets = a.receive(START, b.target.addr, &challenge);
    let (handshake, ordinary) = packets.split_at(1);

    assert!(b.receive(START, elsewhere, handshake).is_empty());
    assert_eq!(b.receive(START, a.target.addr, handshake).len(), 1);
    assert!(b.receive(START, a.target.addr, handshake).is_empty());
    let answer = b.receive(START, elsewhere, ordinary);
    assert!(matches!(Header::decode(&a.id(), &answer[0]).unwrap().0.kind, Kind::Challenge { .. }));
}

#[test]
fn a_handshake_needs_both_the_record_and_the_key_of_its_id() {
    let (thief, victim) = (Node::new(1), Node::new(2));
    for (key, owner, is_taken) in
        [(&thief, &thief, false), (&thief, &victim, false), (&victim, &victim, true)]
    {
        let (mut node, sender, from) = (Node::new(3), victim.id(), thief.target.addr);
        let noise = Header::new(Kind::Message { sender }).packet(&node.id(), &[0; 20]);
        let (challenge, _) =
            Header::decode(&sender, &node.receive(START, from, &[noise])[0]).unwrap();
        let record = alloy_rlp::encode(record(&owner.key, from));
        let (keys, kind) =
            handshake(&challenge, &node.target.key, (sender, &key.key), &random_key(), record);
        node.receive(START, from, &[keys.packet(&node.id(), &Header::new(kind), &ping(1))]);
        assert_eq!(node.handshakes == 1, is_taken);
    }
}

#[test]
fn a_ping_that_tells_of_a_newer_record_brings_a_handshake_and_no_request() {
    let (mut a, mut b) = (Node::new(1), Node::new(2));
    for (sequence, handshakes) in [(1, 1), (1, 1), (2, 2)] {
        a.protocol.request(START, b.target, Request::Ping(sequence), ());
        talk(START, &mut a, &mut b);
        assert_eq!((b.handshakes, b.protocol.requests()), (handshakes, 0));
    }
    assert_eq!(a.responses, 3);
}

#[test]
fn a_node_that_we_no_longer_ask_anything_must_show_its_record_again() {
    let (mut a, mut b) = (Node::new(1), Node::new(2));
    for now in [START, SESSION_LIFETIME / 2, SESSION_LIFETIME] {
        a.ping(now, &b, 1);
        talk(now, &mut a, &mut b);
    }
    assert_eq!((a.responses, b.handshakes), (3, 2));
}

#[test]
fn a_response_of_the_wrong_type_does_not_count_and_its_request_times_out() {
    let (mut a, mut b) = (Node::new(1), Node::new(2));
    a.protocol.request(START, b.target, Request::FindNode(vec![0]), ());
    talk(START, &mut a, &mut b);
    a.step(2 * REQUEST_TIMEOUT);
    assert_eq!((a.responses, a.timeouts, a.protocol.requests()), (0, 1, 0));
}

#[test]
fn forged_packets_and_handshakes_fill_only_a_bounded_table_which_empties_by_itself() {
    let (mut node, sender) = (Node::new(1), NodeId::random());
    let without_record =
        Kind::Handshake { sender, signature: [0; 64], ephemeral: [0; 33], record: Vec::new() };
    let packets = [Kind::Message { sender }, without_record]
        .map(|kind| Header::new(kind).packet(&node.id(), &[0; 20]));
    for address in 0..3 * MAX_CHALLENGES as u32 {
        node.receive(START, (Ipv4Addr::from(address), 1).into(), &packets);
        assert!(node.protocol.entries() <= MAX_CHALLENGES);
    }
    (1..=2).for_each(|n| _ = node.step(n * REQUEST_TIMEOUT));
    assert_eq!(node.protocol.entries(), 0);
}

#[test]
fn sessions_from_every_port_of_a_host_fill_only_a_bounded_table_which_empties_by_itself() {
    let (mut stranger, mut node) = (Node::new(1), Node::new(2));
    for port in 0..=MAX_SESSIONS as u16 {
        stranger.target.addr.set_port(port);
        stranger.ping(START, &node, 1);
        talk(START, &mut stranger, &mut node);
        assert!(node.protocol.entries() <= MAX_SESSIONS);
    }
    assert_eq!(node.handshakes, MAX_SESSIONS + 1);
    (1..=2).for_each(|n| _ = node.step(n * SESSION_LIFETIME));
    assert_eq!(node.protocol.entries(), 0);
}
