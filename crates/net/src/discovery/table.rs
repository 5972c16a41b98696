//! Decides which nodes stay in the routing table, from which the `discv5` crate answers others.
//!
//! The crate adds every node that it has a session with, and takes any newer record of it. We take
//! out again those whose address we may not use, those that stop answering, and those that would
//! let one subnet fill an answer while nodes of other subnets go unlisted.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use discv5::{Discv5, Enr};
use enr::NodeId;
use rand::seq::IteratorRandom;

use super::crawl::distance;
use super::record::{Node, Queryable, Source};
use crate::census::Census;

/// The records that fit one packet. The `discv5` crate hands on only the first packet of an answer
/// to a direct request, but checks the signatures in all, so a longer answer is wasted work.
pub(super) const RECORDS_PER_ANSWER: usize = 7;

/// How often we ping each node, to see that it lives and to hear which address it sees us at.
pub(super) const PING_INTERVAL: Duration = Duration::from_secs(240);

struct Entry {
    node: Queryable,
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
    pub(super) fn new(discv5: &Discv5, recommend_only: Option<Vec<Node>>) -> Self {
        let allowed = recommend_only.as_ref().map(|nodes| nodes.iter().map(Node::id).collect());
        let mut table =
            Self { local: discv5.local_enr().node_id(), entries: HashMap::new(), allowed };
        for node in recommend_only.iter().flatten().filter_map(Node::queryable) {
            table.insert(discv5, node);
        }
        table
    }

    /// Adds a node that has just been heard from, if it deserves a place.
    pub(super) fn insert(&mut self, discv5: &Discv5, node: Queryable) {
        let id = node.id();
        if self.entries.get(&id).is_some_and(|entry| entry.node.sequence() >= node.sequence()) {
            return;
        }
        let loser = match &self.allowed {
            Some(allowed) => (!allowed.contains(&id)).then_some(id),
            None => self.crowded_out_by(&node),
        };
        if let Some(loser) = loser {
            self.remove(discv5, loser);
        }
        let is_listed = || discv5.find_enr(&id).is_some_and(|it| it.seq() >= node.sequence());
        if loser != Some(id) && (is_listed() || discv5.add_enr(node.record().clone()).is_ok()) {
            self.entries.insert(id, Entry { node, next_ping: Duration::ZERO });
        }
    }

    /// The nodes that we were told to recommend stay, whether or not they answer.
    pub(super) fn remove(&mut self, discv5: &Discv5, id: NodeId) {
        if self.allowed.as_ref().is_some_and(|allowed| allowed.contains(&id)) {
            return;
        }
        self.entries.remove(&id);
        discv5.remove_node(&id);
    }

    /// Once a bucket fills an answer, a subnet with several nodes in it gives one up for each
    /// newcomer. That is the newcomer itself, unless another subnet or host has more.
    fn crowded_out_by(&self, newcomer: &Queryable) -> Option<NodeId> {
        let bucket = |node: &Queryable| distance(&self.local, &node.id()).bit_len();
        let others = self.entries.values().map(|entry| &entry.node);
        let rivals: Vec<_> = others
            .filter(|node| bucket(node) == bucket(newcomer) && node.id() != newcomer.id())
            .chain([newcomer])
            .collect();
        let census = Census::count(rivals.iter().map(|node| node.host()));
        // Of equals, this takes the last.
        let loser = rivals.iter().max_by_key(|node| census.share(node.host()))?;
        (rivals.len() > RECORDS_PER_ANSWER && census.share(loser.host()).subnet > 1)
            .then(|| loser.id())
    }

    /// Catches up with what the crate has done by itself, and returns the nodes whose records it has
    /// replaced with newer ones.
    pub(super) fn reconcile(&mut self, discv5: &Discv5) -> Vec<Node> {
        let listed: HashMap<NodeId, u64> = discv5.with_kbuckets(|buckets| {
            let id_and_sequence = |record: &Enr| (record.node_id(), record.seq());
            buckets.read().iter_ref().map(|entry| id_and_sequence(entry.node.value)).collect()
        });
        self.entries.retain(|id, _| listed.contains_key(id));
        let mut renewed = Vec::new();
        for (id, sequence) in listed {
            let Some(Entry { node: old, .. }) = self.entries.get(&id) else {
                discv5.remove_node(&id);
                continue;
            };
            if old.sequence() < sequence
                && let Some(record) = discv5.find_enr(&id)
            {
                let node = Node::new(record, Source::Owner(old.addr().ip()), discv5.ip_mode());
                match node.queryable() {
                    Some(node) => self.insert(discv5, node),
                    None => self.remove(discv5, id),
                }
                renewed.push(node);
            }
        }
        renewed
    }

    /// At most `limit` nodes that are to be pinged now.
    pub(super) fn take_due_pings(&mut self, now: Duration, limit: usize) -> Vec<Queryable> {
        let due = self.entries.values_mut().filter(|entry| entry.next_ping <= now).take(limit);
        let take = |entry: &mut Entry| {
            entry.next_ping = now + PING_INTERVAL;
            entry.node.clone()
        };
        due.map(take).collect()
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
