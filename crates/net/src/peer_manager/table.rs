//! The nodes that we know of, and which of them are connected.
//!
//! The table is bounded. When it is full it forgets a node of the subnet that has the most entries,
//! so any number of identities on a few addresses push out only each other.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_wire::{Host, PeerId, Reputation};

use super::node::{Connection, Node};
use crate::census::{Census, MAX_NODES};
use crate::identity::{Contact, NodeId};
use crate::order::SubnetOrder;

/// How many records are saved for the next run. After a long stop most of those nodes are gone, and
/// dialling them must not use up all the dials that we make at once.
const MAX_KNOWN_PEERS: usize = 32;

/// So many nodes of our own subnet are remembered however crowded that is. It is twice what a joiner dials.
const MAX_NEAR_NODES: u64 = 16;

pub(super) struct Table {
    own_hosts: Vec<Host>,
    order: SubnetOrder,
    nodes: BTreeMap<NodeId, Node>,
    /// Exactly the nodes that have a connection.
    connected: BTreeMap<PeerId, NodeId>,
}

impl Table {
    pub(super) fn new(order: SubnetOrder) -> Self {
        Self { own_hosts: Vec::new(), order, nodes: BTreeMap::new(), connected: BTreeMap::new() }
    }

    pub(super) fn set_own_hosts(&mut self, hosts: Vec<Host>) {
        self.own_hosts = hosts;
    }

    pub(super) fn own_hosts(&self) -> &[Host] {
        &self.own_hosts
    }

    pub(super) fn is_near(&self, host: Host) -> bool {
        self.own_hosts.iter().any(|own| own.subnet() == host.subnet())
    }

    pub(super) fn order(&self) -> SubnetOrder {
        self.order
    }

    pub(super) fn add_static(&mut self, contact: Contact) {
        self.entry(Duration::ZERO, contact.id()).set_static(contact);
    }

    /// The entry of `id`, which is made if there is none.
    pub(super) fn entry(&mut self, now: Duration, id: NodeId) -> &mut Node {
        if self.nodes.len() >= MAX_NODES && !self.nodes.contains_key(&id) {
            self.forget_one();
        }
        self.nodes.entry(id).or_insert_with(|| Node::new(now))
    }

    /// The [entry](Self::entry) that has just been made.
    pub(super) fn node(&self, id: NodeId) -> &Node {
        &self.nodes[&id]
    }

    pub(super) fn nodes(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().map(|(id, node)| (*id, node))
    }

    /// How many subnets have a server, or have told us of one.
    pub(super) fn server_subnets(&self) -> usize {
        let servers = self.nodes.values().filter(|node| node.holds_state());
        let subnets: BTreeSet<_> = servers.filter_map(Node::sponsor).map(Host::subnet).collect();
        subnets.len()
    }

    pub(super) fn connections(&self) -> impl Iterator<Item = (&Node, Connection)> {
        self.connected.values().map(|id| {
            let node = &self.nodes[id];
            (node, node.connection().expect("it is listed as connected"))
        })
    }

    pub(super) fn connection(&self, peer: PeerId) -> Option<Connection> {
        self.nodes.get(self.connected.get(&peer)?)?.connection()
    }

    pub(super) fn node_of(&mut self, peer: PeerId) -> Option<&mut Node> {
        self.nodes.get_mut(self.connected.get(&peer)?)
    }

    /// Records `connection` as that of node `id`, in place of any that the node had.
    pub(super) fn connect(&mut self, id: NodeId, connection: Connection) {
        let node = self.entry(connection.since, id);
        let replaced = node.connection();
        node.connect(connection);
        if let Some(replaced) = replaced {
            self.connected.remove(&replaced.peer);
        }
        self.connected.insert(connection.peer, id);
    }

    pub(super) fn connection_mut(&mut self, peer: PeerId) -> Option<&mut Connection> {
        self.node_of(peer)?.connection_mut()
    }

    pub(super) fn peers(&self) -> Vec<PeerId> {
        self.connected.keys().copied().collect()
    }

    pub(super) fn disconnect(&mut self, now: Duration, peer: PeerId) {
        if let Some(node) = self.node_of(peer) {
            node.disconnect(now);
        }
        self.connected.remove(&peer);
    }

    pub(super) fn has_useful_peer(&self) -> bool {
        self.connections().any(|(_, it)| it.reputation == Reputation::Useful)
    }

    /// How many peers were useful when they were last judged, on this connection or an earlier one.
    pub(super) fn useful_peers(&self) -> usize {
        self.connections().filter(|(node, _)| node.has_served()).count()
    }

    /// Otherwise whoever has filled the table once would have us dial its addresses for ever. A few
    /// nodes stay in any case, since it may be our own link that is down.
    pub(super) fn forget_the_gone(&mut self, now: Duration) {
        let spare = self.nodes.len().saturating_sub(MAX_KNOWN_PEERS);
        self.nodes.extract_if(.., |_, node| node.is_gone(now)).take(spare).for_each(drop);
    }

    /// The records of nodes that have been useful, and of peers that hold state. The best of every
    /// subnet comes before the second best of any, so that one subnet cannot own our next start.
    pub(super) fn known_peers(&self) -> Vec<String> {
        let is_good = |node: &&Node| {
            let is_server =
                node.holds_state() && !node.has_disappointed() && node.connection().is_some();
            !node.is_static() && (node.has_served() || is_server)
        };
        let mut good: Vec<_> = self.nodes.values().filter(is_good).collect();
        good.sort_by_key(|node| Reverse((node.has_served(), node.connection().is_some())));
        let mut census = Census::default();
        let mut records: Vec<_> = (good.into_iter())
            .filter_map(|node| {
                let record = node.proven_record()?;
                let host = node.host()?;
                census.add(host, 1);
                Some((census.share(host), record))
            })
            .collect();
        records.sort_by_key(|(turn, _)| *turn);
        records.into_iter().take(MAX_KNOWN_PEERS).map(|(_, record)| record.to_owned()).collect()
    }

    /// Forgets an idle node: one that we could not dial anyway, or else the least promising of the
    /// most crowded subnet. Of equals, it is the last in our order.
    fn forget_one(&mut self) {
        let spare: Vec<_> = self.nodes().filter(|(_, node)| node.is_spare()).collect();
        let census = Census::count(spare.iter().filter_map(|(_, node)| node.sponsor()));
        let least = spare.into_iter().min_by_key(|(_, node)| {
            let share = node.sponsor().map(|host| Reverse(census.share(host)));
            let is_live = node.relay().is_none() && node.failures() == 0;
            let place = node.host().map(|host| self.order.place(host));
            let promise =
                (!node.has_disappointed(), node.holds_state(), node.has_served(), is_live);
            let is_near = |host| self.is_near(host) && census.share(host).subnet <= MAX_NEAR_NODES;
            (
                node.sponsor().is_some_and(is_near),
                share,
                promise,
                Reverse(place),
                Reverse(node.idle_since()),
            )
        });
        if let Some((id, _)) = least {
            self.nodes.remove(&id);
        }
    }
}
