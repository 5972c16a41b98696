//! The routing table: the nodes that we list to those who ask us. It has no I/O and no clock.
//!
//! A node is here only if we have heard from it at the address in its record. No subnet may fill an
//! answer while nodes of other subnets go unlisted.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use enr::NodeId;
use rand::seq::{IteratorRandom, SliceRandom};

use super::crawl::distance;
use super::record::{Node, Queryable};
use crate::Enr;
use crate::census::Census;

/// The records that fit one packet, which is all that an answer has.
pub(super) const RECORDS_PER_ANSWER: usize = 7;

/// Kademlia's k: the most nodes at one distance from us.
const BUCKET_NODES: usize = 16;

/// How often we ping each node, to see that it lives and to hear which address it sees us at.
const PING_INTERVAL: Duration = Duration::from_secs(240);

struct Entry {
    node: Queryable,
    bucket: u64,
    next_ping: Duration,
}

pub(super) struct Table {
    local: NodeId,
    entries: HashMap<NodeId, Entry>,
    /// If set, the only nodes that may be in the table.
    allowed: Option<HashSet<NodeId>>,
}

impl Table {
    /// A table that holds nobody but `recommend_only`, if that is given.
    pub(super) fn new(local: NodeId, recommend_only: Option<Vec<Node>>) -> Self {
        let allowed = recommend_only.as_ref().map(|nodes| nodes.iter().map(Node::id).collect());
        let mut table = Self { local, entries: HashMap::new(), allowed };
        for node in recommend_only.iter().flatten().filter_map(Node::queryable) {
            table.insert(node);
        }
        table
    }

    /// Adds a node that has just been heard from, if it deserves a place.
    pub(super) fn insert(&mut self, node: Queryable) {
        let id = node.id();
        if id == self.local || self.sequence(id) >= Some(node.sequence()) {
            return;
        }
        let bucket = distance(&self.local, &id).bit_len() as u64;
        let loser = match &self.allowed {
            Some(allowed) => (!allowed.contains(&id)).then_some(id),
            None => self.crowded_out_by(&node, bucket),
        };
        self.entries.insert(id, Entry { node, bucket, next_ping: Duration::ZERO });
        if let Some(loser) = loser {
            self.entries.remove(&loser);
        }
    }

    /// The nodes that we were told to recommend stay, whether or not they answer.
    pub(super) fn remove(&mut self, id: NodeId) -> Option<Queryable> {
        if self.allowed.is_some() {
            return None;
        }
        Some(self.entries.remove(&id)?.node)
    }

    /// That of the record which we list for node `id`.
    pub(super) fn sequence(&self, id: NodeId) -> Option<u64> {
        Some(self.entries.get(&id)?.node.sequence())
    }

    /// Once a bucket fills an answer, a subnet with several nodes in it gives one up for each
    /// newcomer. That is the newcomer itself, unless another subnet or host has more. A bucket that
    /// is full of different subnets keeps those that it has.
    fn crowded_out_by(&self, newcomer: &Queryable, bucket: u64) -> Option<NodeId> {
        let others = self.entries.values().filter(|entry| entry.bucket == bucket);
        let others = others.map(|entry| &entry.node).filter(|node| node.id() != newcomer.id());
        let competitors: Vec<_> = others.chain([newcomer]).collect();
        let census = Census::count(competitors.iter().map(|node| node.host()));
        // Of equals, this takes the last.
        let loser = competitors.iter().max_by_key(|node| census.share(node.host()))?;
        let is_crowded = census.share(loser.host()).subnet > 1;
        let places = if is_crowded { RECORDS_PER_ANSWER } else { BUCKET_NODES };
        (competitors.len() > places).then(|| loser.id())
    }

    /// The records at these distances from us, the nearest first. Those of one bucket come in a random
    /// order, so that they take turns in answers.
    pub(super) fn at(&self, distances: &[u64]) -> impl Iterator<Item = &Enr> {
        let mut entries: Vec<_> =
            self.entries.values().filter(|entry| distances.contains(&entry.bucket)).collect();
        entries.shuffle(&mut rand::rng());
        entries.sort_by_key(|entry| entry.bucket);
        entries.into_iter().map(|entry| entry.node.record())
    }

    /// At most `limit` nodes that are to be pinged now. They are drawn by lot, since a node can make
    /// itself due again and again by renewing its record.
    pub(super) fn take_due_pings(&mut self, now: Duration, limit: usize) -> Vec<Queryable> {
        let due = self.entries.values_mut().filter(|entry| entry.next_ping <= now);
        let due = due.choose_multiple(&mut rand::rng(), limit);
        let take = |entry: &mut Entry| {
            entry.next_ping = now + PING_INTERVAL;
            entry.node.clone()
        };
        due.into_iter().map(take).collect()
    }

    /// Has the nodes that are `wanted` pinged at the next chance.
    pub(super) fn ping_soon(&mut self, wanted: impl Fn(NodeId) -> bool) {
        let entries = self.entries.iter_mut().filter(|(id, _)| wanted(**id));
        entries.for_each(|(_, entry)| entry.next_ping = Duration::ZERO);
    }

    /// Its nodes, if we were told to recommend no others.
    pub(super) fn recommended(&self) -> Option<impl Iterator<Item = &Queryable>> {
        self.allowed.is_some().then(|| self.entries.values().map(|entry| &entry.node))
    }

    pub(super) fn random_larkspur_node(&self) -> Option<Queryable> {
        let nodes = self.entries.values().map(|entry| &entry.node);
        nodes.filter(|node| node.is_larkspur()).choose(&mut rand::rng()).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::discovery::record::tests::node_at;

    #[test]
    fn nodes_that_are_always_due_for_a_ping_keep_no_other_from_its_turn() {
        let mut table = Table::new(NodeId::random(), None);
        (0..7).for_each(|subnet| table.insert(node_at(&format!("10.0.{subnet}.1"))));
        let mut pinged = HashSet::new();
        for _ in 0..1000 {
            pinged.extend(table.take_due_pings(Duration::ZERO, 1).iter().map(|node| node.id()));
            table.ping_soon(|_| true);
        }
        assert_eq!(pinged.len(), 7);
    }

    #[test]
    fn a_bucket_holds_sixteen_subnets_and_of_one_subnet_no_more_than_an_answer() {
        for (subnets, expected) in [(200, BUCKET_NODES), (1, RECORDS_PER_ANSWER)] {
            let mut table = Table::new(NodeId::random(), None);
            (0..200).for_each(|n| table.insert(node_at(&format!("10.0.{}.1", n % subnets))));
            assert_eq!(table.at(&[256]).count(), expected);
        }
    }
}
