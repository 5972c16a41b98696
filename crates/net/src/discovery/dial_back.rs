//! The request by which a node asks another to try connecting to it, sent as a discv5 TALKREQ.
//!
//! We connect only to the IP address that the request came from, so it cannot be aimed at anyone
//! else. docs/design/lark-1.md has the format.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use discv5::{Discv5, NodeContact, TalkRequest};
use enr::NodeId;
use larkspur_wire::Subnet;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinHandle;

use super::record::Queryable;
use crate::bind;
use crate::census::MAX_NODES;
use crate::identity::{Contact, random_key};
use crate::rlpx::{self, Initiator, PREFIX_BYTES};

const PROTOCOL: &[u8] = b"lark-dial-back";

/// Two round trips, and short enough for the answer to arrive before the request times out.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Attempts that run at once. A subnet has one at a time.
const MAX_ATTEMPTS: usize = 16;

/// Asks `witness` to connect to `us`. The result says whether it could, or is `None` if it did not try.
pub(super) fn request(
    discv5: &Discv5,
    witness: &Queryable,
    us: Contact,
) -> impl Future<Output = Option<bool>> + use<> {
    let record = witness.record();
    let witness = NodeContact::new(record.public_key(), witness.addr(), Some(record.clone()));
    let response = discv5.talk_req(witness, PROTOCOL.into(), us.to_string().into());
    async { alloy_rlp::decode_exact(response.await.ok()?).ok() }
}

/// Answers the requests of others.
pub(super) struct Responder {
    listen: SocketAddr,
    /// Where each node has proved to be. A request says only who sent it.
    sessions: HashMap<NodeId, IpAddr>,
    attempts: HashMap<Subnet, JoinHandle<()>>,
}

impl Responder {
    pub(super) fn new(listen: SocketAddr) -> Self {
        Self { listen, sessions: HashMap::new(), attempts: HashMap::new() }
    }

    pub(super) fn on_session(&mut self, id: NodeId, ip: IpAddr) {
        if self.sessions.len() >= MAX_NODES
            && let Some(&any) = self.sessions.keys().nth(rand::random_range(..MAX_NODES))
        {
            self.sessions.remove(&any);
        }
        self.sessions.insert(id, ip);
    }

    /// A request that is dropped gets an empty response, which means that we did not try.
    pub(super) fn on_request(&mut self, request: TalkRequest) {
        let Some(&sender) = self.sessions.get(request.node_id()) else { return };
        let Some(contact) = parse(&request) else { return };
        self.attempts.retain(|_, attempt| !attempt.is_finished());
        if self.attempts.len() >= MAX_ATTEMPTS || self.attempts.contains_key(&Subnet::of(sender)) {
            return;
        }
        let listen = self.listen;
        let attempt = tokio::spawn(async move {
            let connected = contact.addr.ip() == sender
                && matches!(
                    tokio::time::timeout(TIMEOUT, shake_hands(listen, contact)).await,
                    Ok(Ok(()))
                );
            // It fails only if discovery has restarted meanwhile.
            request.respond(alloy_rlp::encode(connected)).ok();
        });
        self.attempts.insert(Subnet::of(sender), attempt);
    }
}

fn parse(request: &TalkRequest) -> Option<Contact> {
    let contact: Contact = str::from_utf8(request.body()).ok()?.parse().ok()?;
    (request.protocol() == PROTOCOL && contact.id() == request.node_id().raw()).then_some(contact)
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
