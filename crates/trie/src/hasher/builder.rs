//! The nodes of trees, built in one pass over their leaves and given subtrees.
//!
//! In a sorted list of keys, a branch at depth `d` is a run of neighbours that share exactly `d`
//! nibbles. So nothing is searched for: a branch is opened where the next key parts from this one,
//! and ended when the next key leaves it. The pass needs no hash. It only says where each will go.

use std::ops::Range;

use alloy_primitives::B256;

use super::subtrees::{Child, LargeBranches};
use super::{SMALL_SUBTREE, Subtree};
use crate::keccak::{NodeBatch, NodeId, Place};
use crate::path::{nibble, shared_nibbles};
use crate::{NodeRef, Path, encode};

/// A few leaves with hashed keys seldom need more levels than this.
const USUAL_LEVELS: usize = 10;

/// Some of the branches above a key: a bit for the depth of each.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Depths(u64);

impl Depths {
    /// The branch at which `key` parts from the `next` of its tree, if there is one.
    #[inline(always)]
    pub(super) fn parting(key: &B256, next: Option<&B256>) -> Self {
        Self(next.map_or(0, |next| 1 << (shared_nibbles(key, next) % 64)))
    }

    #[inline(always)]
    pub(super) fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// The depth of the children of the deepest, or zero.
    #[inline(always)]
    pub(super) fn below(self) -> usize {
        (u64::BITS - self.0.leading_zeros()) as usize
    }

    /// Whether any is deeper than `parting`, which is one branch or none.
    #[inline(always)]
    fn has_deeper(self, parting: Self) -> bool {
        self.0 > (parting.0 | parting.0.saturating_sub(1))
    }
}

/// The branch at one depth. One that is not open is ready for use, which spares a decision that cannot be predicted.
#[derive(Debug)]
struct Level {
    node: NodeId,
    branch: encode::Branch,
    /// What is under it so far, and under each of its children. The others are left over from earlier branches.
    total: Child,
    children: [Child; 16],
}

/// A node that has been encoded, and has no parent yet.
type Encoded = (NodeId, Range<usize>);

/// The top of a tree.
#[derive(Debug)]
struct Top {
    child: Child,
    depth: u8,
    first_leaf: u32,
}

/// Builds trees that are not empty. They are numbered from zero as they end.
#[derive(Debug, Default)]
pub(super) struct Builder {
    pub batch: NodeBatch,
    /// By their depth, counted from the top of the present tree.
    levels: Vec<Level>,
    /// The branches that have had a child, and will have more.
    pub open: Depths,
    /// The depth of the present tree's top node, and the index of its first leaf.
    pub top_depth: usize,
    pub first_leaf: u32,
    tops: Vec<Top>,
    pub large: LargeBranches,
    /// If it is tracing, the path of every node, and where the batch keeps that.
    pub trace: Option<Vec<(Path, Range<usize>)>>,
}

impl Builder {
    pub(super) fn with_capacity(leaves: usize) -> Self {
        // Hashed keys make about three branches for every eight leaves, and each level has one.
        let batch = NodeBatch::with_capacity(leaves, leaves / 2 + USUAL_LEVELS);
        Self { batch, levels: Vec::with_capacity(USUAL_LEVELS), ..Self::default() }
    }

    /// Adds the leaves that the batch has from the number `first` on. Each comes with its [`Depths::parting`].
    #[inline(never)]
    pub(super) fn add_leaves(&mut self, first: usize, keys: &[B256], partings: &[Depths]) {
        let mut open = self.open;
        let is_tracing = self.trace.is_some();
        for (number, (key, parting)) in (first..).zip(keys.iter().zip(partings)) {
            open = open.and(*parting);
            if is_tracing || !self.batch.leaves.get(number).is_one_block() {
                self.attach_odd_leaf(open, key, number);
            } else {
                self.batch.leaves.get(number).place = Some(self.reserve(open, key, Child::LEAF));
            }
            open = self.end_branches(open, key, *parting);
        }
        self.open = open;
    }

    /// Adds a given subtree.
    pub(super) fn add_subtree(&mut self, Subtree { path, node }: &Subtree, parting: Depths) {
        let key = path.first_key();
        let open = self.open.and(parting);
        let depth = self.depth(open);
        if depth < path.depth() {
            let extension = self.extend_known(depth, path, node);
            self.attach(open, key, extension, Child::GIVEN);
        } else {
            self.attach_known(open, key, node, Child::GIVEN);
        }
        self.open = self.end_branches(open, key, parting);
    }

    /// The depth at which the next child of the `open` branches starts.
    #[inline(always)]
    fn depth(&self, open: Depths) -> usize {
        open.below().max(self.top_depth)
    }

    /// Ends the branches above `key` that the next is not under. Returns those that are left.
    #[inline(always)]
    fn end_branches(&mut self, mut open: Depths, key: &B256, parting: Depths) -> Depths {
        while open.has_deeper(parting) {
            let depth = open.below() - 1;
            open.0 ^= 1 << depth;
            let level = &mut self.levels[depth - self.top_depth];
            let mut node = (level.node, level.branch.finish(self.batch.buffer(level.node)));
            let mut child = std::mem::take(&mut level.total);
            level.node = self.batch.begin();
            level.branch = encode::Branch::new(self.batch.buffer(level.node));
            if child.exceeds(SMALL_SUBTREE) {
                let kept = self.batch.keep(node.0, node.1.clone());
                child = self.large.note(Path::new(key, depth), kept, child, &level.children);
            }
            if self.depth(open) < depth {
                node = self.extend(self.depth(open), &Path::new(key, depth), node);
            }
            self.attach(open, key, node, child);
        }
        open
    }

    /// Gives the deepest of the `open` branches its next child, which lies above `key`.
    #[inline(always)]
    fn attach(&mut self, open: Depths, key: &B256, (id, encoded): Encoded, child: Child) {
        if self.trace.is_some() {
            self.add_to_trace(key, self.depth(open), (id, encoded.clone()));
        }
        if encoded.end - encoded.start < 32 {
            let embedded = self.batch.embed(id, encoded);
            return self.attach_known(open, key, &embedded, child);
        }
        let place = self.reserve(open, key, child);
        self.batch.seal(id, encoded, place);
    }

    /// The same for a leaf of the batch that is traced, or does not fit a lane.
    #[cold]
    fn attach_odd_leaf(&mut self, open: Depths, key: &B256, number: usize) {
        let leaf = self.batch.leaves.get(number).clone();
        let depth = self.depth(open);
        if let Some(trace) = &mut self.trace {
            trace.push((Path::new(key, depth), self.batch.keep_copy(leaf.encoded())));
        }
        if leaf.is_one_block() {
            self.batch.leaves.get(number).place = Some(self.reserve(open, key, Child::LEAF));
        } else {
            self.attach_known(open, key, &NodeRef::to(leaf.encoded()), Child::LEAF);
        }
    }

    /// The same for a child whose reference is known.
    fn attach_known(&mut self, open: Depths, key: &B256, node: &NodeRef, child: Child) {
        let Some(depth) = open.below().checked_sub(1) else {
            self.end_tree(child, *node);
            return;
        };
        let (level, batch) = self.count_child(depth, key, child);
        level.branch.add(nibble(key, depth), node, batch.buffer(level.node));
    }

    /// The same for a child whose hash is to come. Returns where that goes.
    #[inline(always)]
    fn reserve(&mut self, open: Depths, key: &B256, child: Child) -> Place {
        let Some(depth) = open.0.checked_ilog2() else {
            return Place::Ref(self.end_tree(child, B256::ZERO.into()));
        };
        let nibble = nibble(key, depth as usize);
        let (level, batch) = self.count_child(depth as usize, key, child);
        Place::Parent(level.node, level.branch.reserve(nibble, batch.buffer(level.node)))
    }

    #[inline(always)]
    fn count_child(
        &mut self,
        depth: usize,
        key: &B256,
        child: Child,
    ) -> (&mut Level, &mut NodeBatch) {
        let index = depth - self.top_depth;
        if index >= self.levels.len() {
            self.add_levels(index);
        }
        let level = &mut self.levels[index];
        level.children[usize::from(nibble(key, depth))] = child;
        level.total.add(child);
        (level, &mut self.batch)
    }

    #[cold]
    fn add_levels(&mut self, last: usize) {
        assert!(last < 64, "all parts of a tree lie under its top");
        self.levels.resize_with(last + 1, || {
            let node = self.batch.begin();
            let branch = encode::Branch::new(self.batch.buffer(node));
            Level { node, branch, total: Child::default(), children: Default::default() }
        });
    }

    /// Ends the present tree, and returns its number.
    #[inline(never)]
    fn end_tree(&mut self, child: Child, node: NodeRef) -> u32 {
        self.tops.push(Top { child, depth: self.top_depth as u8, first_leaf: self.first_leaf });
        self.batch.push_ref(node)
    }

    #[cold]
    fn add_to_trace(&mut self, key: &B256, depth: usize, (id, encoded): Encoded) {
        if let Some(trace) = &mut self.trace {
            trace.push((Path::new(key, depth), self.batch.keep(id, encoded)));
        }
    }

    /// The extension from `depth` to a branch at `path`.
    #[cold]
    fn extend(&mut self, depth: usize, path: &Path, (id, encoded): Encoded) -> Encoded {
        self.add_to_trace(path.first_key(), path.depth(), (id, encoded.clone()));
        if encoded.len() < 32 {
            let embedded = self.batch.embed(id, encoded);
            return self.extend_known(depth, path, &embedded);
        }
        let extension = self.extend_known(depth, path, &B256::ZERO.into());
        self.batch.seal(id, encoded, Place::Parent(extension.0, extension.1.end as u16 - 32));
        extension
    }

    fn extend_known(&mut self, depth: usize, path: &Path, branch: &NodeRef) -> Encoded {
        let id = self.batch.begin();
        (id, encode::extension(depth, path, branch, self.batch.buffer(id)))
    }

    /// The top node of a tree, once the batch has been flushed.
    #[inline]
    pub(super) fn top(&self, tree: usize) -> NodeRef {
        self.batch.refs()[tree]
    }

    /// See [`Hashed::for_each_subtree`](super::Hashed::for_each_subtree).
    pub(super) fn for_each_subtree(&self, tree: usize, mut visit: impl FnMut(Subtree, Range<u32>)) {
        let Top { child, depth, first_leaf } = self.tops[tree];
        let top = (depth.into(), self.top(tree));
        self.large.visit_tree(top, child, first_leaf, self.batch.kept(), &mut visit);
    }
}
