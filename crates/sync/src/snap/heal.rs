//! A heal pass: making the local tree equal one pivot's, from the top down.
//!
//! Each fetched node is compared with the local tree (`jobs/diff.rs`), and the children that differ are
//! fetched in turn. Nodes themselves are never stored, so a pass can be dropped at any moment: the
//! next one finds equal hashes wherever this one finished.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use larkspur_trie::{NodeRef, Path, Tree};

use crate::ewma::Ewma;
use crate::task::{Assignment, MissingNode, Pivot, Task};

/// go-ethereum looks up at most this many nodes for one request.
const MAX_NODES: usize = 1024;

/// The most nodes asked for at once. Each can add 16 to the frontier, so this bounds its memory;
/// at 300 bytes a node it fills 1 Gbit/s at 80 ms.
const MAX_ASKED: usize = 32_768;

/// A guess for the first request: most healed nodes are branches.
const NODE_BYTES: f64 = 400.0;

/// The nodes that the current pass still needs.
#[derive(Debug, Default)]
pub(crate) struct Heal {
    /// Counts the passes, so that a reply to an earlier one is known for what it is.
    pass: u64,
    /// The pivot of the pass that is under way.
    pivot: Option<Pivot>,
    open: BTreeMap<(Tree, Path), NodeRef>,
    free: BTreeSet<(Tree, Path)>,
    node_bytes: Ewma,
}

impl Heal {
    /// How many passes have begun.
    pub(crate) fn passes(&self) -> u64 {
        self.pass
    }

    /// The pivot of the pass that is under way, if one is.
    pub(crate) fn pivot(&self) -> Option<Pivot> {
        self.pivot
    }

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

    pub(crate) fn want(&mut self, (tree, path, node): MissingNode) {
        self.open.insert((tree, path), node);
        self.free.insert((tree, path));
    }

    /// Takes the first free nodes: depth first, and storage before accounts, which open more debts.
    /// A heal that is `outrun` while all that it can ask for is one short request lacks round trips
    /// and not bandwidth: its trees are too deep for the window.
    pub(crate) fn take(&mut self, size: usize, outrun: bool) -> Option<Assignment> {
        let pivot = self.pivot.filter(|_| self.open.len() - self.free.len() < MAX_ASKED)?;
        let (count, each) = self.node_bytes.fit(size, NODE_BYTES, MAX_NODES);
        let storage = (Tree::Storage(B256::ZERO), Path::ROOT);
        let places = self.free.range(storage..).chain(self.free.range(..storage)).take(count);
        let nodes: Vec<_> =
            places.map(|&(tree, path)| (tree, path, self.open[&(tree, path)])).collect();
        for (tree, path, _) in &nodes {
            self.free.remove(&(*tree, *path));
        }
        let expected = nodes.len() * each;
        let hurried = outrun && self.open.len() == nodes.len() && nodes.len() < count;
        let task = Task::TrieNodes { pass: self.pass, nodes, hurried };
        (expected > 0).then(|| Assignment::new(task, pivot, expected, size))
    }

    pub(crate) fn release(&mut self, pass: u64, nodes: &[MissingNode]) {
        let places = nodes.iter().map(|(tree, path, _)| (*tree, *path));
        self.free.extend(places.filter(|place| pass == self.pass && self.open.contains_key(place)));
    }

    /// Closes a node of pass `pass`. False if it was not open.
    pub(crate) fn accept(&mut self, pass: u64, place: (Tree, Path)) -> bool {
        if pass != self.pass {
            return false;
        }
        self.free.remove(&place);
        self.open.remove(&place).is_some()
    }

    pub(crate) fn measure(&mut self, nodes: usize, bytes: usize) {
        self.node_bytes.add(bytes as f64, nodes as f64);
    }
}
