//! The nodes from which discovery starts.
//!
//! A record can be queried at once. An enode URL gives only a key and a host, so we look the host
//! up and open a session with it, and the node sends its record in the course of that.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;

use discv5::{Discv5, IpMode, NodeContact};
use enr::{CombinedPublicKey, NodeId};
use tokio::sync::mpsc;

use super::record::{Node, Source};
use crate::identity::{Contact, node_id};
use crate::node_url::{Enode, NodeUrl};
use crate::peer_manager::Discovered;

/// Where a bootnode that was given as an enode URL is now.
pub(super) struct Located {
    contact: Contact,
    discovery_port: u16,
}

impl Located {
    pub(super) fn id(&self) -> NodeId {
        NodeId::new(&self.contact.id())
    }

    /// Any request opens a session. This is the only one that needs no record.
    pub(super) fn open_session(&self, discv5: &Discv5) {
        let key = enr::k256::ecdsa::VerifyingKey::from_sec1_bytes(&self.contact.key.serialize());
        let addr = SocketAddr::new(self.contact.addr.ip(), self.discovery_port);
        if let Ok(key) = key
            && self.discovery_port != 0
        {
            let contact = NodeContact::new(CombinedPublicKey::from(key), addr, None);
            tokio::spawn(discv5.talk_req(contact, b"lark".into(), Vec::new()));
        }
    }
}

pub(super) struct Bootnodes {
    records: Vec<Node>,
    enodes: Vec<Enode>,
    /// Each enode's last address, and how many it has had.
    moves: HashMap<NodeId, (SocketAddr, u64)>,
}

impl Bootnodes {
    pub(super) fn new(urls: Vec<NodeUrl>, families: IpMode) -> Self {
        let mut bootnodes = Self { records: Vec::new(), enodes: Vec::new(), moves: HashMap::new() };
        for url in urls {
            match url {
                NodeUrl::Record(record) => {
                    bootnodes.records.push(Node::new(record, Source::Operator, families))
                }
                NodeUrl::Enode(enode) => bootnodes.enodes.push(enode),
            }
        }
        bootnodes
    }

    pub(super) fn records(&self) -> &[Node] {
        &self.records
    }

    pub(super) fn ids(&self) -> HashSet<NodeId> {
        let enodes = self.enodes.iter().map(|enode| NodeId::new(&node_id(&enode.key)));
        self.records.iter().map(Node::id).chain(enodes).collect()
    }

    /// Starts to look up the enodes' hosts, now and from time to time.
    pub(super) fn locate(&self, listen: SocketAddr) -> mpsc::Receiver<Located> {
        let (sender, located) = mpsc::channel(self.enodes.len().max(1));
        for enode in self.enodes.clone() {
            let (sender, discovery_port) = (sender.clone(), enode.discovery_port);
            let found = move |contact| _ = sender.try_send(Located { contact, discovery_port });
            tokio::spawn(async move { enode.watch(listen, found).await });
        }
        located
    }

    /// What the peer manager needs to dial it. Each new address counts as a newer record.
    pub(super) fn discovered(&mut self, located: &Located) -> Discovered {
        let contact = located.contact;
        let (addr, sequence) = self.moves.entry(located.id()).or_insert((contact.addr, 0));
        *sequence += u64::from(std::mem::replace(addr, contact.addr) != contact.addr);
        Discovered {
            record: contact.to_string(),
            contact,
            sequence: *sequence,
            holds_state: true,
            relay: None,
        }
    }
}
