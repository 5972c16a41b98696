//! A node whose events can be waited for, and a bare client that speaks RLPx by hand.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use larkspur_net::rlpx::{self, Frame, Hello, Initiator, Layout, Opener, Sealer};
use larkspur_net::{Config, Contact, Event, NetworkHandle, PeerId, PeerInfo, Permit, random_key};
use larkspur_wire::{Encoding, Protocol, Raw, Response};
use socket2::{Domain, Socket, Type};

/// Reached only by a test that fails.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

pub(crate) fn config() -> Config {
    Config::new(random_key(), 1, "127.0.0.1:0".parse().unwrap())
}

pub(crate) fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "never saw that {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// A reply of about `bytes` that does not compress.
pub(crate) fn reply(id: u64, bytes: usize) -> Raw {
    let mut code = vec![0; bytes];
    rand::fill(&mut code[..]);
    Response::ByteCodes(vec![code.into()]).encode(id, Encoding::Snap)
}

pub(crate) struct Node {
    pub(crate) network: NetworkHandle,
    pub(crate) events: Receiver<Event>,
}

impl Node {
    pub(crate) fn start(config: Config) -> Self {
        let (sender, events) = channel();
        Self {
            network: NetworkHandle::start(config, move |event| _ = sender.send(event)).unwrap(),
            events,
        }
    }

    pub(crate) fn contact(&self) -> Contact {
        self.network.enode().parse().unwrap()
    }

    pub(crate) fn connected(&self) -> (PeerId, PeerInfo) {
        match self.events.recv_timeout(PATIENCE).unwrap() {
            Event::Connected { peer, info } => (peer, info),
            other => panic!("{other:?}"),
        }
    }

    pub(crate) fn message(&self) -> (Raw, Permit) {
        match self.events.recv_timeout(PATIENCE).unwrap() {
            Event::Message { raw, permit, .. } => (raw, permit),
            other => panic!("{other:?}"),
        }
    }

    pub(crate) fn disconnected(&self) -> PeerId {
        match self.events.recv_timeout(PATIENCE).unwrap() {
            Event::Disconnected { peer, .. } => peer,
            other => panic!("{other:?}"),
        }
    }
}

/// Two connected nodes, each with its name for the other. The second has dialled.
pub(crate) fn pair(listener: Config, dialler: Config) -> [(Node, PeerId); 2] {
    let (listener, dialler) = (Node::start(listener), Node::start(dialler));
    dialler.network.dial(listener.contact());
    [listener, dialler].map(|node| {
        let (peer, _) = node.connected();
        (node, peer)
    })
}

/// Does nothing unless it is told to: it answers no ping.
pub(crate) struct Client {
    pub(crate) stream: TcpStream,
    pub(crate) sealer: Sealer,
    pub(crate) layout: Layout,
    opener: Opener,
}

impl Client {
    pub(crate) fn snap(node: &Node) -> Self {
        Self::connect(node, &random_key(), &[Protocol::Snap])
    }

    pub(crate) fn connect(node: &Node, key: &secp256k1::SecretKey, offers: &[Protocol]) -> Self {
        Self::over(TcpStream::connect(node.contact().addr).unwrap(), node, key, offers)
    }

    /// A new identity that offers only snap/1, at 127.0.`subnet`.1.
    pub(crate) fn in_subnet(subnet: u8, node: &Node) -> Self {
        Self::over(socket_from([127, 0, subnet, 1], node), node, &random_key(), &[Protocol::Snap])
    }

    pub(crate) fn over(
        mut stream: TcpStream,
        node: &Node,
        key: &secp256k1::SecretKey,
        offers: &[Protocol],
    ) -> Self {
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let initiator = Initiator::new(key, &node.contact().key);
        stream.write_all(initiator.auth()).unwrap();
        let mut ack = read(&mut stream, rlpx::PREFIX_BYTES).unwrap();
        let rest = rlpx::packet_bytes([ack[0], ack[1]]).unwrap() - ack.len();
        ack.extend(read(&mut stream, rest).unwrap());
        let (sealer, opener) = initiator.finish(&ack).unwrap();

        let ours = Hello::new(key.public_key(), offers);
        let mut client = Self { stream, sealer, opener, layout: Layout::agree(&ours, &ours) };
        client.send(rlpx::HELLO, &ours.encode()).unwrap();
        client.layout = Layout::agree(&ours, &Hello::decode(&client.frame().payload).unwrap());
        client.sealer.switch(client.layout.framing());
        client.opener.switch(client.layout.framing());
        client
    }

    pub(crate) fn send(&mut self, id: u8, payload: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        self.sealer.seal(id, payload, &mut bytes);
        self.stream.write_all(&bytes)
    }

    pub(crate) fn send_raw(&mut self, raw: &Raw) {
        self.send(self.layout.id(raw).unwrap(), &raw.payload).unwrap();
    }

    /// The next message that is not a ping.
    pub(crate) fn frame(&mut self) -> Frame {
        loop {
            let bytes = read(&mut self.stream, self.opener.wants()).unwrap();
            if let Some(frame) = self.opener.feed(bytes).unwrap().filter(|it| it.id != rlpx::PING) {
                return frame;
            }
        }
    }

    pub(crate) fn raw(&mut self) -> Raw {
        let frame = self.frame();
        self.layout.raw(frame).unwrap().unwrap()
    }

    pub(crate) fn disconnect_reason(&mut self) -> rlpx::DisconnectReason {
        let frame = self.frame();
        assert_eq!(frame.id, rlpx::DISCONNECT);
        rlpx::DisconnectReason::decode(&frame.payload)
    }
}

/// A TCP connection to `node` from another loopback address than the usual one.
pub(crate) fn socket_from(ip: [u8; 4], node: &Node) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((ip, 0)).into()).unwrap();
    socket.connect(&node.contact().addr.into()).unwrap();
    socket.into()
}

fn read(stream: &mut TcpStream, count: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; count];
    stream.read_exact(&mut bytes).map(|()| bytes)
}
