//! The nodes that we name to those who ask for a [sample](super::sample). It has no I/O and no clock.
//!
//! A node is here only if we have lately heard from it at the address in its record. A gang can call on us from all
//! its subnets, and so fill a list of any smaller size than the network. But every node calls on the bootnodes.
//! So a bootnode has room for a server of every subnet, and no caller takes the place of another.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use enr::NodeId;
use larkspur_wire::Host;

use super::record::Queryable;
use super::table::RECORDS_PER_ANSWER;
use crate::census::MAX_NODES;
use crate::order::SubnetOrder;

/// More than a network of 40,000 nodes has. With the largest records they take about 30 MB.
const MAX_SUBNETS_AT_BOOTNODE: usize = 1 << 16;

/// A node calls on its bootnodes every ten minutes, and one call may be lost.
pub(super) const LIFETIME: Duration = Duration::from_secs(25 * 60);

/// A node as it is named in an answer.
#[derive(Clone)]
pub(super) struct Listing {
    pub(super) id: NodeId,
    pub(super) host: Host,
    /// In RLP, which takes a tenth of the memory of a decoded record.
    pub(super) record: Bytes,
    /// Only a Larkspur node can be a fellow joiner.
    is_server: bool,
}

impl Listing {
    pub(super) fn of(node: &Queryable) -> Self {
        let record = alloy_rlp::encode(node.record()).into();
        Self {
            id: node.id(),
            host: node.host(),
            record,
            is_server: node.holds_state() || !node.is_larkspur(),
        }
    }
}

pub(super) struct Directory {
    servers: Subnets,
    joiners: Subnets,
    next_sweep: Duration,
}

impl Directory {
    pub(super) fn new(order: SubnetOrder, is_bootnode: bool) -> Self {
        let subnets = |max_subnets, max_in_subnet| Subnets {
            order,
            by_place: BTreeMap::new(),
            max_subnets,
            max_in_subnet,
        };
        Self {
            servers: subnets(if is_bootnode { MAX_SUBNETS_AT_BOOTNODE } else { MAX_NODES }, 1),
            joiners: subnets(MAX_NODES, RECORDS_PER_ANSWER),
            next_sweep: Duration::ZERO,
        }
    }

    /// Takes note of a node that has just been heard from.
    pub(super) fn insert(&mut self, now: Duration, node: Listing) {
        self.remove(node.id, node.host);
        let subnets = if node.is_server { &mut self.servers } else { &mut self.joiners };
        subnets.insert(node, now + LIFETIME);
    }

    pub(super) fn remove(&mut self, id: NodeId, host: Host) {
        self.servers.remove(id, host);
        self.joiners.remove(id, host);
    }

    /// Drops those that have long been silent.
    pub(super) fn expire(&mut self, now: Duration) {
        if now >= self.next_sweep {
            self.next_sweep = now + LIFETIME / 25;
            self.servers.expire(now);
            self.joiners.expire(now);
        }
    }

    /// Of each subnet, the last server that was heard from.
    pub(super) fn servers(&self) -> impl Iterator<Item = &Listing> {
        self.servers.all()
    }

    /// The joiners, and any server in the subnet of `host`.
    pub(super) fn fellows_of(&self, host: Host) -> impl Iterator<Item = &Listing> {
        let near = self.servers.by_place.get(&self.servers.order.place(host));
        self.joiners.all().chain(near.into_iter().flatten().map(|(node, _)| node))
    }
}

/// The latest few nodes of each of the first subnets in our order.
struct Subnets {
    order: SubnetOrder,
    /// Each with the time at which it expires, the oldest first.
    by_place: BTreeMap<u64, Vec<(Listing, Duration)>>,
    max_subnets: usize,
    max_in_subnet: usize,
}

impl Subnets {
    fn all(&self) -> impl Iterator<Item = &Listing> {
        self.by_place.values().flatten().map(|(node, _)| node)
    }

    fn insert(&mut self, node: Listing, expiry: Duration) {
        let place = self.order.place(node.host);
        let nodes = self.by_place.entry(place).or_insert_with(|| Vec::with_capacity(1));
        if nodes.len() == self.max_in_subnet {
            nodes.remove(0);
        }
        nodes.push((node, expiry));
        if self.by_place.len() > self.max_subnets {
            self.by_place.pop_last();
        }
    }

    fn remove(&mut self, id: NodeId, host: Host) {
        let place = self.order.place(host);
        let Some(nodes) = self.by_place.get_mut(&place) else { return };
        nodes.retain(|(node, _)| node.id != id);
        if nodes.is_empty() {
            self.by_place.remove(&place);
        }
    }

    fn expire(&mut self, now: Duration) {
        self.by_place.retain(|_, nodes| {
            nodes.retain(|(_, expiry)| now < *expiry);
            !nodes.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn listing(subnet: u32, is_server: bool) -> Listing {
        let host = Host::of(Ipv4Addr::from(subnet << 8).into());
        Listing { id: NodeId::random(), host, record: Bytes::new(), is_server }
    }

    fn sizes(directory: &Directory) -> (usize, usize) {
        (directory.servers().count(), directory.joiners.all().count())
    }

    #[test]
    fn callers_cannot_make_it_grow_past_its_bounds_and_go_when_they_fall_silent() {
        for (is_bootnode, most) in [(false, MAX_NODES), (true, MAX_SUBNETS_AT_BOOTNODE)] {
            let mut directory = Directory::new(SubnetOrder(1), is_bootnode);
            for caller in 0..140_000 {
                directory.insert(Duration::ZERO, listing(caller / 2, true));
                directory.insert(Duration::ZERO, listing(caller / 20, false));
            }
            assert_eq!(sizes(&directory), (most, MAX_NODES * RECORDS_PER_ANSWER));
            directory.expire(LIFETIME);
            assert_eq!(sizes(&directory), (0, 0));
        }
    }

    #[test]
    fn a_joiner_that_has_synced_is_named_as_a_server_and_no_longer_as_a_joiner() {
        let (mut directory, node) = (Directory::new(SubnetOrder(1), false), listing(1, false));
        directory.insert(Duration::ZERO, node.clone());
        assert_eq!(sizes(&directory), (0, 1));
        directory.insert(Duration::ZERO, Listing { is_server: true, ..node });
        assert_eq!(sizes(&directory), (1, 0));
    }
}
