//! The request by which a node asks another to try connecting to it, sent as a discv5 TALKREQ.
//!
//! We connect only to the IP address that the request came from, so it cannot be aimed at anyone
//! else. docs/design/lark-1.md has the format.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_wire::Subnet;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::bind;
use crate::discv5::{Asker, Request, Response};
use crate::identity::{Contact, random_key};
use crate::rlpx::{self, Initiator, PREFIX_BYTES};

pub(super) const PROTOCOL: &[u8] = b"lark-dial-back";

/// Two round trips, and short enough for the answer to arrive before the request times out.
const TIMEOUT: Duration = Duration::from_secs(2);

/// An attempt keeps its place for at least this long. Each costs a handshake, and a port that the kernel
/// holds for a minute, so a near asker could otherwise take a core and all our ports.
const MIN_DURATION: Duration = Duration::from_millis(250);

/// Attempts that run at once.
const MAX_ATTEMPTS: usize = 16;

/// Once so many run, a subnet has one at a time. Neighbours that start together also ask together, and
/// would otherwise shut each other out at every try.
const FEW_ATTEMPTS: usize = 4;

/// Asks another node to connect to `us`.
pub(super) fn request(us: Contact) -> Request {
    Request::Talk { protocol: PROTOCOL.into(), body: us.to_string().into() }
}

/// Whether the other node could connect, or `None` if it did not try.
pub(super) fn decode_response(body: &[u8]) -> Option<bool> {
    alloy_rlp::decode_exact(body).ok()
}

/// Answers the requests of others.
pub(super) struct Responder {
    listen: SocketAddr,
    attempts: JoinSet<(Asker, bool)>,
    /// The asker's, for each attempt.
    subnets: Vec<Subnet>,
}

impl Responder {
    pub(super) fn new(listen: SocketAddr) -> Self {
        Self { listen, attempts: JoinSet::new(), subnets: Vec::new() }
    }

    /// Says whether it will try. If not, the request is still to be answered.
    pub(super) fn try_start(&mut self, asker: &Asker, body: &[u8]) -> bool {
        let sender = asker.remote.addr.ip();
        let Some(contact) = parse(asker, body) else { return false };
        let subnet = Subnet::of(sender);
        let limit = if self.subnets.contains(&subnet) { FEW_ATTEMPTS } else { MAX_ATTEMPTS };
        if self.attempts.len() >= limit {
            return false;
        }
        self.subnets.push(subnet);
        let (listen, asker) = (self.listen, asker.clone());
        self.attempts.spawn(async move {
            let earliest_end = Instant::now() + MIN_DURATION;
            let connected = contact.addr.ip() == sender
                && matches!(
                    tokio::time::timeout(TIMEOUT, shake_hands(listen, contact)).await,
                    Ok(Ok(()))
                );
            sleep_until(earliest_end).await;
            (asker, connected)
        });
        true
    }

    /// Waits for an attempt to end, if there is any.
    pub(super) async fn next_response(&mut self) -> Option<(Asker, Response)> {
        let (asker, connected) = self.attempts.join_next().await?.ok()?;
        let subnet = Subnet::of(asker.remote.addr.ip());
        if let Some(index) = self.subnets.iter().position(|it| *it == subnet) {
            self.subnets.swap_remove(index);
        }
        Some((asker, Response::Talk(alloy_rlp::encode(connected).into())))
    }
}

fn parse(asker: &Asker, body: &[u8]) -> Option<Contact> {
    let contact: Contact = str::from_utf8(body).ok()?.parse().ok()?;
    (contact.id() == asker.remote.id.raw()).then_some(contact)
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
