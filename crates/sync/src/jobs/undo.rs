//! Going back to a held root, so that blocks can be applied again: from a small heal that its peers have stopped
//! serving, or from a branch that the chain has abandoned.
//!
//! The store heals to that root from itself, and needs no peer. These are writes like any heal's, and a crash among them needs no care.

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_store::{Error, Result, Store, View, Written};
use larkspur_trie::{HealedSpan, NodeSet, Path, Proven, ProvenDiff, Sketch, Target, Tree};

use super::Outcome;

/// This bounds the memory, should the heal have deleted a large tree.
const SPANS_PER_WRITE: usize = 16_384;

/// Gives the store the state of its newest held root again. Without one it changes nothing.
pub(super) fn undo_heal(store: &mut Store) -> Result<Written> {
    let newest = store.reader().latest().map(|(header, view)| (header.root, view));
    restore(store, newest)
}

/// Makes the store complete and durable at `ancestor`, unless its root stops being held on the way.
pub(super) fn rewind(store: &mut Store, ancestor: TrustedHeader) -> Result<Outcome> {
    let held = store.reader().at(&ancestor.root).map(|view| (ancestor.root, view));
    let written = restore(store, held)?;
    if !store.is_complete_at(ancestor.root) {
        return Ok(Outcome::NotRewound(written));
    }
    store.declare(ancestor)?;
    store.save_applied(&[])?;
    Ok(Outcome::Rewound(Written { durable: true, ..written }))
}

fn restore(store: &mut Store, held: Option<(B256, View)>) -> Result<Written> {
    let mut debts = Vec::new();
    if let Some((root, view)) = held {
        let mut trees = vec![(Tree::Accounts, root)];
        for _accounts_and_then_storage in 0..2 {
            let mut walk = Walk::new(&view, &trees);
            while let Some(spans) = walk.next_spans(store)? {
                debts.append(&mut store.write(&Proven::from_healed(spans))?.debts);
            }
            trees = store.debts().map(|(key, it)| (Tree::Storage(*key), it.storage_root)).collect();
        }
    }
    Ok(Written { root: store.root(), debts, stored_bytes: store.stored_bytes(), durable: false })
}

/// A walk down the nodes of a held root that the store's working state lacks.
struct Walk<'a> {
    held: &'a View,
    open: Vec<crate::task::MissingNode>,
    spans: Vec<HealedSpan>,
}

impl<'a> Walk<'a> {
    fn new(held: &'a View, trees: &[(Tree, B256)]) -> Self {
        let mut walk = Self { held, open: Vec::new(), spans: Vec::new() };
        for (tree, root) in trees.iter().copied() {
            match HealedSpan::empty_tree(tree, root) {
                Some(empty) => walk.spans.push(empty),
                None => walk.open.push((tree, Path::ROOT, root.into())),
            }
        }
        walk
    }

    /// The leaves for the next write, unless the walk is over.
    fn next_spans(&mut self, store: &Store) -> Result<Option<Vec<HealedSpan>>> {
        let reader = store.reader();
        // The undoing counts toward the heal's size, which may have cost the held root.
        if reader.latest().is_none() {
            return Ok(None);
        }
        let working = reader.working();
        let mut ours = working.cursor();
        let mut held = self.held.cursor();
        while self.spans.len() < SPANS_PER_WRITE
            && let Some((tree, path, node)) = self.open.pop()
        {
            let target = Target { tree, path, node, local: Sketch::read(&mut ours, tree, path)? };
            let diff = compare(&target, held.node(tree, &path)?.as_slice())
                .ok_or_else(|| Error::Damaged("a held root has a wrong node".into()))?;
            self.spans.extend(diff.healed);
            self.open.extend(diff.missing.into_iter().map(|(path, node)| (tree, path, node)));
        }
        Ok(Some(std::mem::take(&mut self.spans)).filter(|spans| !spans.is_empty()))
    }
}

fn compare(target: &Target, node: &[alloy_primitives::Bytes]) -> Option<ProvenDiff> {
    target.verify_nodes(vec![target.path], &mut NodeSet::new(node, 1).ok()?).ok()?
}
