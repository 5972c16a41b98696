//! The request by which a node asks another to try its TCP port and its UDP port, sent as a discv5 TALKREQ.
//!
//! We connect only to the IP address that the request came from, so it cannot be aimed at anyone
//! else. docs/design/lark.md has the format.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use enr::NodeId;
use larkspur_wire::Subnet;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use crate::bind;
use crate::discv5::{Asker, Header, Kind, MAX_PACKET_BYTES, Request, Response};
use crate::identity::{Contact, random_key};
use crate::node_url::Enode;
use crate::rlpx::{self, Initiator, PREFIX_BYTES};

pub(super) const PROTOCOL: &[u8] = b"lark-dial-back";

/// Two round trips, and short enough for the answer to arrive before the request times out.
const TIMEOUT: Duration = Duration::from_secs(2);

/// An attempt keeps its place for at least this long. Each costs a handshake, and a port that the kernel
/// holds for a minute, so a near asker could otherwise take a core and all our ports.
const MIN_DURATION: Duration = Duration::from_millis(250);

/// Once so many attempts run, a subnet has one at a time. Neighbours that start together also ask together, and
/// would otherwise shut each other out at every try.
const FEW_ATTEMPTS: usize = 4;

/// The UDP port is tried this many times, since a packet may be lost.
const PROBES: u32 = 3;

/// Which of the asker's ports were open. The numbers are those in the response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    TcpClosed = 0,
    BothOpen = 1,
    UdpClosed = 2,
}

/// Asks another node to connect to `us`, and to send a packet to `udp_port` there.
pub(super) fn request(us: Contact, udp_port: u16) -> Request {
    let body = format!("{us}?discport={udp_port}").into();
    Request::Talk { protocol: PROTOCOL.into(), body }
}

/// `None` if the other node did not try.
pub(super) fn decode_response(body: &[u8]) -> Option<Outcome> {
    let number: u8 = alloy_rlp::decode_exact(body).ok()?;
    let all = [Outcome::TcpClosed, Outcome::BothOpen, Outcome::UdpClosed];
    all.into_iter().find(|outcome| *outcome as u8 == number)
}

/// Answers the requests of others.
pub(super) struct Responder {
    listen: SocketAddr,
    max_attempts: usize,
    attempts: JoinSet<(Asker, Outcome)>,
    /// The asker's, for each attempt.
    subnets: Vec<Subnet>,
}

impl Responder {
    pub(super) fn new(listen: SocketAddr, max_attempts: usize) -> Self {
        Self { listen, max_attempts, attempts: JoinSet::new(), subnets: Vec::new() }
    }

    /// Says whether it will try. If not, the request is still to be answered.
    pub(super) fn try_start(&mut self, asker: &Asker, body: &[u8]) -> bool {
        let sender = asker.remote.addr.ip();
        let Some((contact, udp_port)) = parse(asker, body) else { return false };
        let subnet = Subnet::of(sender);
        let limit = if self.subnets.contains(&subnet) { FEW_ATTEMPTS } else { usize::MAX };
        if self.attempts.len() >= limit.min(self.max_attempts) {
            return false;
        }
        self.subnets.push(subnet);
        let listen = self.listen;
        let asker = asker.clone();
        self.attempts.spawn(async move {
            let earliest_end = Instant::now() + MIN_DURATION;
            let outcome = if contact.addr.ip() == sender {
                try_ports(listen, contact, udp_port).await
            } else {
                Outcome::TcpClosed
            };
            sleep_until(earliest_end).await;
            (asker, outcome)
        });
        true
    }

    /// Waits for an attempt to end, if there is any.
    pub(super) async fn next_response(&mut self) -> Option<(Asker, Response)> {
        let (asker, outcome) = self.attempts.join_next().await?.ok()?;
        let subnet = Subnet::of(asker.remote.addr.ip());
        if let Some(index) = self.subnets.iter().position(|it| *it == subnet) {
            self.subnets.swap_remove(index);
        }
        Some((asker, Response::Talk(alloy_rlp::encode(outcome as u8).into())))
    }
}

fn parse(asker: &Asker, body: &[u8]) -> Option<(Contact, u16)> {
    let enode: Enode = str::from_utf8(body).ok()?.parse().ok()?;
    let contact = enode.contact()?;
    (contact.id() == asker.remote.id.raw()).then_some((contact, enode.discovery_port))
}

async fn try_ports(listen: SocketAddr, contact: Contact, udp_port: u16) -> Outcome {
    let tcp = async { timeout(TIMEOUT, shake_hands(listen, contact)).await? };
    let udp = async { io::Result::Ok(probe(listen, contact, udp_port).await.is_ok()) };
    match tokio::try_join!(tcp, udp) {
        Ok(((), true)) => Outcome::BothOpen,
        Ok(((), false)) => Outcome::UdpClosed,
        Err(_) => Outcome::TcpClosed,
    }
}

/// Sends a packet as a stranger would, from a port that the asker has never written to. Only the node
/// with the asker's id can unmask it, and that answers with a challenge.
async fn probe(listen: SocketAddr, contact: Contact, udp_port: u16) -> io::Result<()> {
    let socket = bind::connect_udp(listen, SocketAddr::new(contact.addr.ip(), udp_port)).await?;
    let sender = NodeId::random();
    let packet = Header::new(Kind::Message { sender })
        .packet(&NodeId::new(&contact.id()), &rand::random::<[u8; 20]>());
    let mut answer = [0; MAX_PACKET_BYTES];
    for _ in 0..PROBES {
        socket.send(&packet).await?;
        if let Ok(length) = timeout(TIMEOUT / PROBES, socket.recv(&mut answer)).await
            && Header::decode(&sender, &answer[..length?]).is_some()
        {
            return Ok(());
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// An open port is not enough: behind one NAT, it may lead to another node.
async fn shake_hands(listen: SocketAddr, contact: Contact) -> io::Result<()> {
    let mut stream = bind::connect(listen, contact.addr).await?;
    let initiator = Initiator::new(&random_key(), &contact.key);
    stream.write_all(initiator.auth()).await?;
    let mut prefix = [0; PREFIX_BYTES];
    stream.read_exact(&mut prefix).await?;
    let mut ack = prefix.to_vec();
    ack.resize(rlpx::packet_bytes(prefix).map_err(io::Error::other)?, 0);
    stream.read_exact(&mut ack[PREFIX_BYTES..]).await?;
    initiator.finish(&ack).map(drop).map_err(io::Error::other)
}
