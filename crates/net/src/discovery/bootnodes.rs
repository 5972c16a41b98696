//! The nodes from which discovery starts.
//!
//! A record can be queried at once. An enode URL gives only a key and a host, so we look the host
//! up and ask the node there for its record.

use std::collections::HashSet;
use std::net::SocketAddr;

use enr::NodeId;
use tokio::sync::mpsc;

use super::record::{Families, Node, Source};
use crate::discv5::Recipient;
use crate::identity::{Contact, node_id};
use crate::node_url::{Enode, NodeUrl};

/// Where a node that was given as an enode URL is now.
pub(super) struct Located {
    pub(super) contact: Contact,
    pub(super) discovery_port: u16,
}

impl Located {
    pub(super) fn id(&self) -> NodeId {
        NodeId::new(&self.contact.id())
    }

    /// Where to ask for its record, if it takes part in discovery.
    pub(super) fn target(&self) -> Option<Recipient> {
        let addr = SocketAddr::new(self.contact.addr.ip(), self.discovery_port);
        (self.discovery_port != 0).then_some(Recipient { key: self.contact.key, addr, sequence: 0 })
    }
}

pub(super) struct Bootnodes {
    records: Vec<Node>,
    enodes: Vec<Enode>,
}

impl Bootnodes {
    pub(super) fn new(urls: Vec<NodeUrl>, families: Families) -> Self {
        let mut bootnodes = Self { records: Vec::new(), enodes: Vec::new() };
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
            let sender = sender.clone();
            let discovery_port = enode.discovery_port;
            let found = move |contact| _ = sender.try_send(Located { contact, discovery_port });
            tokio::spawn(async move { enode.watch(listen, found).await });
        }
        located
    }
}
