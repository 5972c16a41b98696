//! Whom discovery asks for nodes, and what it asks them. It has no I/O and no clock.
//!
//! A lookup finds the sixteen nodes nearest to one id, a few at a time. We want fifty of any id,
//! at once. So each node that we hear of is asked for the parts of its table in which we know
//! nobody. Every node that we lack lies in such a part for the known node nearest to it, so a small
//! network is found whole in a few rounds, and with few records that we have already.

use std::collections::HashMap;
use std::ops::Range;

use alloy_primitives::U256;
use discv5::Enr;
use enr::NodeId;
use rand::seq::IteratorRandom;

/// The nodes that we remember as starting points. The peer manager keeps its own list for dialling.
const MAX_NODES: usize = 256;

/// A node is forgotten when it has not answered this many requests in a row.
const MAX_FAILURES: u32 = 4;

/// One idle visit in this many goes to a bootnode, so that nodes which recommend only each other
/// cannot become all that we know.
const BOOTNODE_TURN: u32 = 3;

/// The nodes nearest to us that we keep in touch with.
const NEIGHBOURS: usize = 4;

/// Distances are logarithms. Among 40,000 nodes, hardly any two are nearer than this.
const NEAREST: usize = 236;
const FARTHEST: usize = 256;

/// The parts of a table that cover a half, a quarter and an eighth of all ids.
const WIDEST: [u64; 3] = [256, 255, 254];

/// A part in which we know fewer nodes than this is asked for too: they may all be dead or lying.
const WITNESSES: usize = 3;

/// The requests for one node. Each is a list of distances from it.
pub(super) struct Visit {
    pub(super) record: Enr,
    pub(super) questions: Vec<Vec<u64>>,
}

struct Entry {
    record: Enr,
    is_bootnode: bool,
    visited: bool,
    failures: u32,
}

pub(super) struct Crawl {
    local: NodeId,
    nodes: HashMap<NodeId, Entry>,
    idle_visits: u32,
}

impl Crawl {
    pub(super) fn new(local: NodeId, bootnodes: Vec<Enr>) -> Self {
        let entry = |record: Enr| {
            (record.node_id(), Entry { record, is_bootnode: true, visited: false, failures: 0 })
        };
        let others = bootnodes.into_iter().filter(|record| record.node_id() != local);
        Self { local, nodes: others.map(entry).collect(), idle_visits: 0 }
    }

    /// Takes note of a record, and says whether the node is new to us.
    pub(super) fn learn(&mut self, record: Enr) -> bool {
        let id = record.node_id();
        if let Some(entry) = self.nodes.get_mut(&id) {
            if record.seq() > entry.record.seq() {
                entry.record = record;
            }
            return false;
        }
        if id == self.local || !record.is_udp_reachable() {
            return false;
        }
        if self.nodes.len() >= MAX_NODES
            && let Some(forgotten) = self.random(|entry| !entry.is_bootnode)
        {
            self.nodes.remove(&forgotten);
        }
        self.nodes.insert(id, Entry { record, is_bootnode: false, visited: false, failures: 0 });
        true
    }

    /// Takes note of whether a request was answered, and says whether the node is given up.
    pub(super) fn visited(&mut self, id: NodeId, answered: bool) -> bool {
        let Some(entry) = self.nodes.get_mut(&id) else { return !answered };
        entry.failures = if answered { 0 } else { entry.failures + 1 };
        let given_up = entry.failures >= MAX_FAILURES;
        if given_up && !entry.is_bootnode {
            self.nodes.remove(&id);
        }
        given_up
    }

    /// Has the nodes nearest to us explored again, and says how many visits that may take.
    pub(super) fn revisit_neighbours(&mut self) -> usize {
        let mut nodes: Vec<_> = self.nodes.iter_mut().collect();
        nodes.sort_by_key(|(id, _)| distance(&self.local, id));
        nodes.into_iter().take(NEIGHBOURS).for_each(|(_, entry)| entry.visited = false);
        // They may tell of nearer ones.
        2 * NEIGHBOURS
    }

    /// A visit to a node that has had none: a bootnode, or else the nearest to us.
    pub(super) fn explore(&mut self) -> Option<Visit> {
        let fresh = self.nodes.iter().filter(|(_, entry)| !entry.visited);
        let (&id, _) =
            fresh.min_by_key(|(id, entry)| (!entry.is_bootnode, distance(&self.local, id)))?;
        self.visit(id)
    }

    /// A visit to any node, in case it has news.
    pub(super) fn wander(&mut self) -> Option<Visit> {
        self.idle_visits += 1;
        let preferred = match self.idle_visits % BOOTNODE_TURN {
            1 => self.random(|entry| entry.is_bootnode),
            _ => self.random(|entry| !entry.visited),
        };
        self.visit(preferred.or_else(|| self.random(|_| true))?)
    }

    fn visit(&mut self, id: NodeId) -> Option<Visit> {
        let mut known = [0; FARTHEST + 1];
        self.nodes.keys().for_each(|other| known[distance(&id, other).bit_len()] += 1);
        let with = |count: Range<usize>| {
            (NEAREST..=FARTHEST).filter(move |&at| count.contains(&known[at])).map(|at| at as u64)
        };
        // Distance 0 is the node's own latest record.
        let mut questions = vec![with(0..1).chain([0]).collect::<Vec<_>>()];
        let entry = self.nodes.get_mut(&id)?;
        if std::mem::replace(&mut entry.visited, true) || entry.is_bootnode {
            // A bootnode is all that we have at first, and a second visit is for what the first
            // missed. The widest parts would each fill an answer, so they are asked for singly.
            questions[0].retain(|at| !WIDEST.contains(at));
            questions.extend(WIDEST.map(|at| vec![at]));
        } else {
            // The part that we are in ourselves leads to our neighbours.
            questions.push(with(1..WITNESSES).collect());
            let toward_us = distance(&id, &self.local).bit_len();
            questions.extend((known[toward_us] >= WITNESSES).then(|| vec![toward_us as u64]));
        }
        questions.retain(|question| !question.is_empty());
        Some(Visit { record: entry.record.clone(), questions })
    }

    fn random(&self, wanted: impl Fn(&Entry) -> bool) -> Option<NodeId> {
        let ids = self.nodes.iter().filter(|(_, entry)| wanted(entry)).map(|(id, _)| *id);
        ids.choose(&mut rand::rng())
    }
}

fn distance(a: &NodeId, b: &NodeId) -> U256 {
    U256::from_be_bytes(a.raw()) ^ U256::from_be_bytes(b.raw())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{random_key, record};

    fn stranger() -> Enr {
        record(&random_key(), "127.0.0.1:1".parse().unwrap())
    }

    #[test]
    fn a_flood_of_records_neither_grows_the_list_nor_keeps_us_from_the_bootnode() {
        let bootnode = stranger();
        let mut crawl = Crawl::new(NodeId::random(), vec![bootnode.clone()]);
        (0..2 * MAX_NODES).for_each(|_| assert!(crawl.learn(stranger())));
        (0..MAX_FAILURES).for_each(|_| _ = crawl.visited(bootnode.node_id(), false));
        assert_eq!(crawl.nodes.len(), MAX_NODES);
        assert!((0..BOOTNODE_TURN).any(|_| crawl.wander().unwrap().record == bootnode));
    }

    #[test]
    fn each_node_is_explored_once_from_the_nearest_outward() {
        let mut crawl = Crawl::new(NodeId::random(), Vec::new());
        (0..20).for_each(|_| assert!(crawl.learn(stranger())));
        let visits: Vec<_> = std::iter::from_fn(|| crawl.explore()).collect();
        assert_eq!(visits.len(), 20);
        assert!(visits.is_sorted_by_key(|visit| distance(&crawl.local, &visit.record.node_id())));
    }
}
