//! A heal pass: making the local tree equal one pivot's, from the top down.
//!
//! A fetched node is compared with the local tree. Children that match are done, children that
//! differ are fetched in turn, and the rest of what the node says (a leaf, or that a span is empty)
//! is written. Nodes themselves are never stored, so a pass can be dropped at any moment: the next
//! one finds equal hashes wherever this one finished.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_store::{Cursor, Result};
use larkspur_trie::{Fact, Hasher, NodeRef, Path, ProvenNode, SMALL_SUBTREE, Span, Tree};

use crate::task::{Assignment, Pivot, Ratio, Task, Wanted};

/// go-ethereum looks up at most this many nodes for one request.
const MOST_NODES: usize = 1024;

/// The most nodes asked for at once. Each can add 16 to the frontier, so this bounds its memory;
/// at 300 bytes a node it fills 1 Gbit/s at 80 ms.
const MOST_ASKED: usize = 32_768;

/// A guess for the first request: most healed nodes are branches.
const NODE_BYTES: f64 = 400.0;

/// A branch this full has dozens of leaves or more. If we have none of them, ranges are cheaper.
const RANGE_CHILDREN: usize = 14;

/// The local subtrees under this many nodes are hashed at once: enough to fill the processor's
/// lanes, and few enough to stay in its cache.
const HASHED_TOGETHER: usize = 32;

/// The nodes that the current pass still needs.
#[derive(Debug, Default)]
pub(crate) struct Heal {
    /// Counts the passes, so that a reply to an earlier one is known for what it is.
    pub pass: u64,
    /// The pivot of the pass that is under way.
    pub pivot: Option<Pivot>,
    open: BTreeMap<(Tree, Path), NodeRef>,
    free: BTreeSet<(Tree, Path)>,
    node_bytes: Ratio,
}

impl Heal {
    pub(crate) fn start(&mut self, pivot: Pivot) {
        self.pass += 1;
        self.pivot = Some(pivot);
    }

    pub(crate) fn stop(&mut self) {
        *self = Self { pass: self.pass, node_bytes: self.node_bytes, ..Self::default() };
    }

    pub(crate) fn pending(&self) -> usize {
        self.open.len()
    }

    /// The share of the account keys that the pass has been through.
    pub(crate) fn share_done(&self) -> f64 {
        let accounts = self.open.keys().take_while(|(tree, _)| *tree == Tree::Accounts);
        1.0 - accounts.map(|(_, path)| 16f64.powi(-(path.depth() as i32))).sum::<f64>()
    }

    pub(crate) fn want(&mut self, (tree, path, node): Wanted) {
        self.open.insert((tree, path), node);
        self.free.insert((tree, path));
    }

    /// Takes the first free nodes: depth first, and storage before accounts, which open more debts.
    pub(crate) fn take(&mut self, size: usize) -> Option<Assignment> {
        let pivot = self.pivot.filter(|_| self.open.len() - self.free.len() < MOST_ASKED)?;
        let (count, each) = self.node_bytes.fit(size, NODE_BYTES, MOST_NODES);
        let storage = (Tree::Storage(Default::default()), Path::ROOT);
        let places = self.free.range(storage..).chain(self.free.range(..storage)).take(count);
        let nodes: Vec<_> = places.map(|place| (place.0, place.1, self.open[place])).collect();
        for (tree, path, _) in &nodes {
            self.free.remove(&(*tree, *path));
        }
        let expected = nodes.len() * each;
        let task = Task::Nodes { pass: self.pass, nodes };
        (expected > 0).then(|| Assignment::new(task, pivot, expected, size))
    }

    pub(crate) fn release(&mut self, pass: u64, nodes: &[Wanted]) {
        let places = nodes.iter().map(|(tree, path, _)| (*tree, *path));
        self.free.extend(places.filter(|place| pass == self.pass && self.open.contains_key(place)));
    }

    /// Closes a node of pass `pass`. False if it was not open.
    pub(crate) fn accept(&mut self, pass: u64, place: (Tree, Path)) -> bool {
        pass == self.pass && {
            self.free.remove(&place);
            self.open.remove(&place).is_some()
        }
    }

    pub(crate) fn measure(&mut self, nodes: usize, bytes: usize) {
        self.node_bytes.add(bytes as f64, nodes as f64);
    }
}

/// What follows from one fetched node.
#[derive(Debug)]
pub(crate) struct Compared {
    pub place: (Tree, Path),
    /// Children that differ.
    pub wanted: Vec<Wanted>,
    /// What has to be written.
    pub facts: Vec<Fact>,
    /// The node's keys, if they are better fetched as a range.
    pub range: Option<Span>,
}

/// Compares fetched nodes with the local tree.
pub(crate) fn compare(nodes: &[ProvenNode], local: &mut Cursor<'_>) -> Result<Vec<Compared>> {
    let mut compared = Vec::with_capacity(nodes.len());
    for nodes in nodes.chunks(HASHED_TOGETHER) {
        let (mut hasher, first) =
            (Hasher::with_capacity(nodes.len() * SMALL_SUBTREE / 4), compared.len());
        for node in nodes {
            let children = node.children().iter().map(|(path, _)| path);
            local.hash_children(node.place(), children, &mut hasher)?;
            let facts = news(node, local)?;
            compared.push(Compared { place: node.place(), wanted: Vec::new(), facts, range: None });
        }
        let hashed = hasher.finish();
        let mut tops = (0..).map(|index| hashed.top(index));
        for (node, compared) in nodes.iter().zip(&mut compared[first..]) {
            let ours: Vec<_> = tops.by_ref().take(node.children().len()).collect();
            compared.add_children(node, &ours, local)?;
        }
    }
    Ok(compared)
}

/// The node's facts, without those that a span is empty where ours is too.
fn news(node: &ProvenNode, local: &mut Cursor<'_>) -> Result<Vec<Fact>> {
    let mut news = Vec::new();
    for fact in node.facts() {
        let (tree, span) = fact.place();
        if fact.leaf().is_some() || !local.is_empty(tree, span)? {
            news.push(fact);
        }
    }
    Ok(news)
}

impl Compared {
    /// Adds what follows from the node's children, given ours in their places.
    fn add_children(
        &mut self,
        node: &ProvenNode,
        ours: &[Option<NodeRef>],
        local: &mut Cursor<'_>,
    ) -> Result<()> {
        let (tree, path) = self.place;
        if ours.len() >= RANGE_CHILDREN && ours.iter().all(Option::is_none) {
            (self.facts, self.range) = (Vec::new(), Some(path.span()));
            return Ok(());
        }
        for (&(path, theirs), ours) in node.children().iter().zip(ours) {
            match theirs.embedded() {
                _ if *ours == Some(theirs) => {}
                None => self.wanted.push((tree, path, theirs)),
                // It is too short to name a node by hash, so facts are all that can follow.
                Some(embedded) => {
                    let child = ProvenNode::verify_all(&[(tree, path, theirs)], &[embedded]);
                    let below = compare(&child.unwrap_or_default(), local)?;
                    self.facts.extend(below.into_iter().flat_map(|below| below.facts));
                }
            }
        }
        Ok(())
    }
}
