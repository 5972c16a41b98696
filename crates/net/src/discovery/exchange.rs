//! The exchange of records over a peer's connection, for when UDP does not get through.
//!
//! A packet from a forged address looks like a newcomer's, so a flood of them crowds out discovery at
//! either end. It cannot touch TCP. docs/design/lark-1.md has the format.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use alloy_rlp::{RlpDecodable, RlpEncodable};
use rand::seq::IteratorRandom;

use super::table::RECORDS_PER_ANSWER;
use crate::Enr;
use crate::handle::ConnectionHandle;
use crate::hub::Hub;
use crate::identity::NodeId;
use crate::limits::Permit;
use crate::peer_manager::PeerManager;
use crate::rlpx::{Frame, RECORDS};

/// A peer is asked at most this often. Its answers then take under half of its allowance for unasked bytes.
const PAUSE: Duration = Duration::from_secs(10);

/// Seven records of the largest size take less. A longer message could take many times its size to decode.
const MAX_BYTES: usize = 4 << 10;

/// Records are passed on as they are kept, as text.
#[derive(RlpEncodable, RlpDecodable)]
struct Message {
    wants_answer: bool,
    /// The sender's own comes first.
    records: Vec<String>,
}

/// A message that a connection has received.
pub(crate) struct Received {
    pub(crate) peer: Arc<ConnectionHandle>,
    pub(crate) payload: bytes::Bytes,
    pub(crate) permit: Permit,
}

impl Received {
    pub(super) fn sender(&self) -> IpAddr {
        self.peer.info.addr.ip()
    }

    /// Answers it if it wants that, and returns its valid records.
    pub(super) fn open(&self, hub: &Hub, ours: &Enr) -> Vec<Enr> {
        if self.payload.len() > MAX_BYTES {
            return Vec::new();
        }
        let Ok(message) = alloy_rlp::decode_exact::<Message>(&self.payload) else {
            return Vec::new();
        };
        if message.wants_answer {
            // A flood empties discovery's own lists, but not that of the servers which we have as peers.
            let servers = match &hub.config.recommend_only {
                Some(recommended) => recommended.clone(),
                None => hub.inspect(PeerManager::known_peers),
            };
            let mut records = vec![ours.to_base64()];
            records.extend(
                servers.into_iter().choose_multiple(&mut rand::rng(), RECORDS_PER_ANSWER - 1),
            );
            send(&self.peer, &Message { wants_answer: false, records });
        }
        message.records.iter().take(RECORDS_PER_ANSWER).flat_map(|text| text.parse()).collect()
    }
}

/// When each peer that was lately asked may be asked again.
#[derive(Default)]
pub(super) struct Asked(HashMap<NodeId, Duration>);

impl Asked {
    /// Asks node `id` for records, if it is a peer and we want more.
    pub(super) fn ask(&mut self, now: Duration, hub: &Hub, id: NodeId, ours: &Enr) {
        self.0.retain(|_, until| now < *until);
        if !self.0.contains_key(&id)
            && hub.inspect(PeerManager::wanted_nodes) > 0
            && let Some(peer) = hub.handle_of_node(id).filter(|peer| peer.info.lark)
        {
            self.0.insert(id, now + PAUSE);
            send(&peer, &Message { wants_answer: true, records: vec![ours.to_base64()] });
        }
    }
}

fn send(peer: &ConnectionHandle, message: &Message) {
    peer.send_frame(Frame { id: RECORDS, payload: alloy_rlp::encode(message).into() });
}
