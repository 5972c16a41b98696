//! The exchange of records over a peer's connection, for when UDP does not get through.
//!
//! A packet from a forged address looks like a newcomer's, so a flood of them crowds out discovery at
//! either end. It cannot touch TCP. docs/design/lark.md has the format.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use alloy_rlp::{RlpDecodable, RlpEncodable};
use rand::seq::IteratorRandom;

use super::record::Source;
use super::table::RECORDS_PER_ANSWER;
use crate::Enr;
use crate::handle::ConnectionHandle;
use crate::hub::{Hub, Received};
use crate::identity::NodeId;
use crate::peer_manager::PeerManager;
use crate::rlpx::{Frame, RECORDS};

/// A peer is asked at most this often. Its answers then fit its allowance for unasked bytes.
const PAUSE: Duration = Duration::from_secs(10);

/// Seven records of the largest size take less. A longer message could take many times its size to decode.
const MAX_BYTES: usize = 4 << 10;

/// A message of the exchange. It is public for the fuzzer.
#[derive(RlpEncodable, RlpDecodable)]
pub struct RecordList {
    wants_answer: bool,
    /// As they are kept, as text. The sender's own comes first.
    records: Vec<String>,
}

impl RecordList {
    /// `None` if it is too long, or cannot be read.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        if payload.len() > MAX_BYTES {
            return None;
        }
        alloy_rlp::decode_exact(payload).ok()
    }

    /// The records that are valid. Each costs a signature check, so a request is read no further than
    /// its sender's own, and a long answer is cut short.
    pub fn records(&self) -> impl Iterator<Item = Enr> {
        let most = if self.wants_answer { 1 } else { RECORDS_PER_ANSWER };
        self.records.iter().take(most).flat_map(|text| text.parse())
    }
}

/// The peers that we have lately asked, and answered. Anyone can become a peer, so it is we who decide
/// when one may tell us of other nodes, and how often it is worth an answer.
#[derive(Default)]
pub(super) struct Exchanges {
    asked: HashMap<NodeId, Question>,
    /// When each may be answered again.
    answered: HashMap<NodeId, Duration>,
    /// The bootnodes that have left a packet unanswered. Each may name servers once, as it turns us away.
    unreached: HashSet<NodeId>,
}

struct Question {
    at: Duration,
    is_open: bool,
}

impl Exchanges {
    /// Asks node `id` for records, if it is a peer and we want more.
    pub(super) fn ask(&mut self, now: Duration, hub: &Hub, id: NodeId, ours: &Enr) {
        self.asked.retain(|_, question| now < question.at + PAUSE);
        if !self.asked.contains_key(&id)
            && hub.inspect(PeerManager::wanted_nodes) > 0
            && let Some(peer) = hub.handle_of_node(id).filter(|peer| peer.info.lark)
        {
            self.asked.insert(id, Question { at: now, is_open: true });
            send(&peer, &RecordList { wants_answer: true, records: vec![ours.to_base64()] });
        }
    }

    /// Notes that a packet to the bootnode `id` has got no answer.
    pub(super) fn on_unreached(&mut self, id: NodeId) {
        self.unreached.insert(id);
    }

    /// Answers a message that wants that, and returns the records that its sender may tell us of.
    pub(super) fn receive(
        &mut self,
        now: Duration,
        hub: &Hub,
        Received { peer, payload, .. }: &Received,
        ours: &Enr,
    ) -> Vec<(Enr, Source)> {
        let Some(list) = RecordList::decode(payload) else { return Vec::new() };
        let id = peer.info.node;
        let ip = peer.info.addr.ip();
        if !list.wants_answer {
            let question = self.asked.get_mut(&id);
            let was_asked = question.is_some_and(|it| std::mem::take(&mut it.is_open));
            if !was_asked && !self.unreached.remove(&id) {
                return Vec::new();
            }
            return list.records().map(|record| (record, Source::Relayed(ip))).collect();
        }
        self.answered.retain(|_, until| now < *until);
        if self.answered.contains_key(&id) {
            return Vec::new();
        }
        // An honest peer's requests may arrive closer together than they were sent.
        self.answered.insert(id, now + PAUSE / 2);
        send(peer, &answer(hub, ours));
        let own = list.records().filter(|record| id == record.node_id().raw());
        own.map(|record| (record, Source::Owner(ip))).collect()
    }
}

/// A flood empties discovery's own lists, but not that of the servers which we have as peers.
fn answer(hub: &Hub, ours: &Enr) -> RecordList {
    let mut records = vec![ours.to_base64()];
    records.extend(some_servers(hub, PeerManager::known_peers));
    RecordList { wants_answer: false, records }
}

/// What a node that takes no peers tells a caller before it turns that away. It could not be asked otherwise.
pub(crate) fn referral(hub: &Hub) -> Frame {
    frame(&RecordList {
        wants_answer: false,
        records: some_servers(hub, PeerManager::known_servers),
    })
}

fn some_servers(hub: &Hub, known: fn(&PeerManager) -> Vec<String>) -> Vec<String> {
    let servers = hub.config.recommend_only.clone().unwrap_or_else(|| hub.inspect(known));
    servers.into_iter().choose_multiple(&mut rand::rng(), RECORDS_PER_ANSWER - 1)
}

fn frame(list: &RecordList) -> Frame {
    Frame { id: RECORDS, payload: alloy_rlp::encode(list).into() }
}

fn send(peer: &ConnectionHandle, list: &RecordList) {
    peer.send_frame(frame(list));
}
