//! Discovery against a stranger that makes its own packets, and keeps only to the rules that it likes.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U256};
use enr::{CombinedKey, NodeId};
use larkspur_net::discv5::{Header, Keys, Kind, Message, Request, RequestId, Response, handshake};
use larkspur_net::{Config, Contact, Enr, random_key};
use secp256k1::SecretKey;

use crate::support::{Node, PATIENCE, config, until};

struct Stranger {
    socket: UdpSocket,
    key: SecretKey,
    /// The id that it claims.
    id: NodeId,
    /// What it sends in handshakes, and when it is asked for any nodes.
    record: Enr,
    node: Contact,
    keys: Option<Keys>,
    /// It takes no notice of the node's requests while this is set.
    is_deaf: bool,
    /// How often the node has asked for this record and no other.
    record_requests: usize,
}

impl Stranger {
    fn new(node: &Node, subnet: u8) -> Self {
        let (socket, node) = (UdpSocket::bind(loopback(subnet)).unwrap(), node.contact());
        socket.connect(node.addr).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
        let key = random_key();
        let record = signed(&key, 1, socket.local_addr().unwrap());
        let id = record.node_id();
        Self { socket, key, id, record, node, keys: None, is_deaf: false, record_requests: 0 }
    }

    fn send(&self, kind: Kind, message: &Message) {
        let (header, receiver) = (Header::new(kind), NodeId::new(&self.node.id()));
        let packet = match self.keys {
            Some(keys) => keys.packet(&receiver, &header, &message.encode()),
            None => header.packet(&receiver, &[0; 20]),
        };
        self.socket.send(&packet).unwrap();
    }

    /// The header of the next packet, and its message if that can be read.
    fn receive(&self) -> Option<(Header, Option<Message>)> {
        let mut packet = [0; 1280];
        let length = self.socket.recv(&mut packet).ok()?;
        let (header, sealed) = Header::decode(&self.id, &packet[..length])?;
        let opened = self.keys.and_then(|keys| keys.open(&header, sealed));
        Some((header, opened.and_then(|it| Message::decode(&it))))
    }

    fn shake_hands(&mut self, challenge: &Header, message: &Message) {
        let (sender, record) = ((self.id, &self.key), alloy_rlp::encode(&self.record));
        let (keys, kind) = handshake(challenge, &self.node.key, sender, &random_key(), record);
        self.keys = Some(keys);
        self.send(kind, message);
    }

    fn answer(&mut self, id: RequestId, request: &Request) {
        self.record_requests += usize::from(*request == Request::FindNode(vec![0]));
        let response = match request {
            _ if self.is_deaf => return,
            Request::Ping(_) => {
                Response::Pong { sequence: self.record.seq(), seen: self.node.addr }
            }
            Request::FindNode(_) => Response::Nodes(vec![alloy_rlp::encode(&self.record).into()]),
            Request::Talk { .. } => Response::Talk(Default::default()),
        };
        self.send(Kind::Message { sender: self.id }, &Message::Response(id, response));
    }

    /// Answers the node's requests until it has been silent for a moment. It sends none of its own.
    fn serve(&mut self) {
        while let Some((_, message)) = self.receive() {
            if let Some(Message::Request(id, request)) = message {
                self.answer(id, &request);
            }
        }
    }

    /// Sends `request` until it is answered, with a handshake if need be.
    fn ask(&mut self, request: Request) -> Response {
        let (start, id) = (Instant::now(), RequestId::from(rand::random::<[u8; 8]>().to_vec()));
        let message = Message::Request(id.clone(), request);
        while start.elapsed() < PATIENCE {
            self.send(Kind::Message { sender: self.id }, &message);
            while let Some((header, received)) = self.receive() {
                match (&header.kind, received) {
                    (Kind::Challenge { .. }, _) => self.shake_hands(&header, &message),
                    (_, Some(Message::Request(id, request))) => self.answer(id, &request),
                    (_, Some(Message::Response(of, response))) if of == id => return response,
                    _ => {}
                }
            }
        }
        panic!("the node never answers");
    }

    /// The record that the node lists for `id`.
    fn look_up(&mut self, id: NodeId) -> Option<Enr> {
        let difference = self.node.id() ^ B256::new(id.raw());
        let distance = U256::from_be_bytes(difference.0).bit_len() as u64;
        let Response::Nodes(records) = self.ask(Request::FindNode(vec![distance])) else {
            panic!()
        };
        records.iter().flat_map(alloy_rlp::decode_exact).find(|it: &Enr| it.node_id() == id)
    }
}

fn loopback(subnet: u8) -> SocketAddr {
    ([127, 6, subnet, 1], 0).into()
}

fn signed(key: &SecretKey, sequence: u64, udp: SocketAddr) -> Enr {
    let key = CombinedKey::secp256k1_from_bytes(&mut key.to_secret_bytes()).unwrap();
    Enr::builder().seq(sequence).ip(udp.ip()).udp4(udp.port()).build(&key).unwrap()
}

/// A node, a stranger that it lists, and another with which to ask it whom it lists.
fn node_with_a_member() -> (Node, Stranger, Stranger) {
    let node = Node::start(Config { needs_peers: false, ..config() });
    let (mut member, mut asker) = (Stranger::new(&node, 1), Stranger::new(&node, 2));
    member.ask(Request::Ping(1));
    until("it lists the member", || asker.look_up(member.id).is_some());
    (node, member, asker)
}

#[test]
fn pings_that_claim_a_newer_record_do_not_each_bring_a_request() {
    let (_node, mut member, _) = node_with_a_member();
    member.is_deaf = true;
    (0..100).for_each(|_| _ = member.ask(Request::Ping(2)));
    member.serve();
    assert!(member.record_requests < 10, "{} requests", member.record_requests);
}

#[test]
fn a_newer_record_is_listed_once_a_ping_has_told_of_it() {
    let (_node, mut member, mut asker) = node_with_a_member();
    member.record = signed(&member.key, 2, member.socket.local_addr().unwrap());
    until("it lists the new one", || {
        member.ask(Request::Ping(2));
        asker.look_up(member.id).is_some_and(|record| record.seq() == 2)
    });
}

#[test]
fn a_handshake_under_the_id_of_another_node_opens_no_session_and_unlists_nobody() {
    let (node, mut member, mut asker) = node_with_a_member();
    let mut thief = Stranger { id: member.id, ..Stranger::new(&node, 3) };
    thief.record = signed(&thief.key, u64::MAX, thief.socket.local_addr().unwrap());
    let ping = Message::Request(RequestId::new(), Request::Ping(0));
    let mut challenge = None;
    until("it is challenged", || {
        thief.send(Kind::Message { sender: thief.id }, &ping);
        challenge = thief.receive();
        challenge.is_some()
    });
    thief.shake_hands(&challenge.unwrap().0, &ping);

    // The node reads packets in order, so it has dealt with the handshake when it answers this.
    member.ask(Request::Ping(1));
    assert!(asker.look_up(member.id).is_some(), "the member is no longer listed");
    assert!(std::iter::from_fn(|| thief.receive()).all(|(_, message)| message.is_none()));
}

/// Packets for 0.0.0.0 go to the sender's own machine. On loopback, it is the only such address that a
/// stranger is not allowed to name.
#[cfg(target_os = "linux")]
#[test]
fn a_renewed_record_cannot_aim_a_node_at_its_own_machine() {
    let (_node, mut member, mut asker) = node_with_a_member();
    let trap = UdpSocket::bind("127.0.0.1:0").unwrap();
    trap.set_nonblocking(true).unwrap();
    let aim = (Ipv4Addr::UNSPECIFIED, trap.local_addr().unwrap().port());
    member.record = signed(&member.key, 2, aim.into());
    until("it has seen the new record, and unlisted the member", || {
        (0..3).for_each(|_| _ = member.ask(Request::Ping(3)));
        asker.look_up(member.id).is_none()
    });
    member.serve();
    assert!(trap.recv(&mut [0]).is_err(), "a packet has reached the trap");
}

#[test]
fn a_node_that_was_unlisted_for_its_silence_is_listed_again_when_it_answers() {
    let (_node, mut member, mut asker) = node_with_a_member();
    until("it gives up on the member", || asker.look_up(member.id).is_none());
    // What was sent to it during the outage is lost.
    member.is_deaf = true;
    member.serve();
    member.is_deaf = false;
    until("it lists the member again", || {
        member.serve();
        asker.look_up(member.id).is_some()
    });
}

#[test]
fn two_nodes_of_one_subnet_that_ask_together_are_both_dialled_back() {
    let node = Node::start(Config { needs_peers: false, ..config() });
    // It never answers, so an attempt lasts until its timeout.
    let silent = TcpListener::bind(loopback(1)).unwrap();
    let request = |stranger: &Stranger| {
        let url = Contact::new(stranger.key.public_key(), silent.local_addr().unwrap()).to_string();
        Request::Talk { protocol: "lark-dial-back".into(), body: url.into() }
    };
    let (mut first, mut second) = (Stranger::new(&node, 1), Stranger::new(&node, 1));
    first.ask(Request::Ping(1));
    first.send(
        Kind::Message { sender: first.id },
        &Message::Request(RequestId::new(), request(&first)),
    );
    let id = RequestId::from("second");
    second.ask(Request::Ping(1));
    second
        .send(Kind::Message { sender: second.id }, &Message::Request(id.clone(), request(&second)));

    let mut response = None;
    until("it answers", || {
        response = second.receive().and_then(|(_, message)| message);
        matches!(response, Some(Message::Response(..)))
    });
    let tried_in_vain = Response::Talk(alloy_rlp::encode(false).into());
    assert_eq!(response, Some(Message::Response(id, tried_in_vain)));
}

#[test]
fn one_host_cannot_have_itself_dialled_back_as_fast_as_it_asks() {
    let node = Node::start(Config { needs_peers: false, ..config() });
    let mut stranger = Stranger::new(&node, 1);
    // Nothing listens there, so each attempt fails at once.
    let closed = SocketAddr::new(loopback(1).ip(), 1);
    let url = Contact::new(stranger.key.public_key(), closed).to_string();
    let request = Request::Talk { protocol: "lark-dial-back".into(), body: url.into() };
    let start = Instant::now();
    (0..4).for_each(|_| _ = stranger.ask(request.clone()));
    assert!(start.elapsed() >= Duration::from_secs(1));
}
