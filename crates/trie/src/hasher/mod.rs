//! Hashing trees, many nodes at a time.
//!
//! Leaves are encoded a few dozen at a time, whatever trees they are in. The `builder` makes the nodes
//! above them, with room for their hashes, and then the batch hashes all that it can. So all stays in the
//! processor's first cache, and its lanes are full even when each tree has three leaves.

mod builder;
mod subtrees;

use std::ops::Range;

use alloy_primitives::B256;

use self::builder::{Builder, Depths};
use crate::encode;
use crate::keccak::{Leaf, TURN_LEAVES};
use crate::path::precedes;
use crate::{EMPTY_ROOT, Kind, Leaves, Malformed, NodeRef, Path};

/// The most leaves of a *small subtree*, which is rehashed from its leaves whenever one of them
/// changes. The verifier lists the hash of each, and the store keeps most of those.
pub const SMALL_SUBTREE: usize = 32;

/// The root of the tree of these leaves. Fails unless their keys ascend and their values are [well formed](Kind::admits).
pub fn try_root(kind: Kind, leaves: &Leaves) -> Result<B256, Malformed> {
    let is_admitted = |(_, value)| kind.admits(value);
    if !leaves.keys().is_sorted_by(precedes) || !leaves.iter().all(is_admitted) {
        return Err(Malformed);
    }
    let mut hasher = Hasher::default();
    hasher.add(Parts::of(kind, leaves), 0);
    Ok(hasher.finish().root(0))
}

/// Like [`try_root`], but panics where that fails.
pub fn root(kind: Kind, leaves: &Leaves) -> B256 {
    try_root(kind, leaves).expect("the keys of a tree ascend, and its values are well formed")
}

/// A part of a tree known by its top node alone. That node depends on where it starts, so a subtree
/// can only be hashed into a tree in which it has a sibling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subtree {
    /// Where the node starts.
    pub path: Path,
    /// The node.
    pub node: NodeRef,
}

/// What a tree is made of. Leaves must be well formed, both lists must ascend, and no part may lie
/// under another.
#[derive(Clone, Debug)]
pub struct Parts<'a> {
    /// What the leaves are.
    pub kind: Kind,
    /// The list that the leaves are in.
    pub leaves: &'a Leaves,
    /// Which of that list they are.
    pub at: Range<usize>,
    /// The rest of the tree.
    pub subtrees: &'a [Subtree],
}

impl<'a> Parts<'a> {
    /// A tree of leaves alone.
    pub fn of(kind: Kind, leaves: &'a Leaves) -> Self {
        Self { kind, leaves, at: 0..leaves.len(), subtrees: &[] }
    }
}

/// Hashes any number of trees together. It is the inner loop of a join, and takes the rules of [`Parts`] on trust.
#[derive(Debug, Default)]
pub struct Hasher {
    builder: Builder,
    /// Room for what [`Run::encode`] finds.
    partings: [Depths; TURN_LEAVES],
    /// The builder's number for each tree that is not empty, and how many those are.
    trees: Vec<Option<u32>>,
    built_trees: u32,
}

impl Hasher {
    /// A hasher with room for trees of about this many leaves.
    pub fn with_capacity(leaves: usize) -> Self {
        Self { builder: Builder::with_capacity(leaves), ..Self::default() }
    }

    /// A hasher that also remembers every node, for [`Hashed::nodes`].
    pub fn tracing(leaves: usize) -> Self {
        let mut hasher = Self::with_capacity(leaves);
        hasher.builder.trace = Some(Vec::new());
        hasher
    }

    /// Adds a tree, or a subtree `depth` nibbles down. Trees are numbered from zero as added.
    pub fn add(&mut self, parts: Parts<'_>, depth: usize) {
        let Parts { kind, leaves, at: mut rest, mut subtrees } = parts;
        if rest.is_empty() && subtrees.is_empty() {
            return self.trees.push(None);
        }
        self.trees.push(Some(self.built_trees));
        self.built_trees += 1;
        self.builder.top_depth = depth;
        self.builder.first_leaf = rest.start as u32;
        let keys = &leaves.keys()[..rest.end];
        while let Some(subtree) = subtrees.split_off_first() {
            let key = subtree.path.first_key();
            if keys.get(rest.start).is_some_and(|next| precedes(next, key)) {
                let end = rest.start + keys[rest.start..].partition_point(|it| precedes(it, key));
                self.add_leaves(kind, leaves, rest.start..end, Some(key));
                rest.start = end;
            }
            let next = match (keys.get(rest.start), subtrees.first().map(|it| it.path.first_key()))
            {
                (Some(leaf), Some(subtree)) if precedes(leaf, subtree) => Some(leaf),
                (leaf, subtree) => subtree.or(leaf),
            };
            self.builder.add_subtree(subtree, Depths::parting(key, next));
            self.builder.batch.hash_if_due();
        }
        self.add_leaves(kind, leaves, rest, None);
    }

    /// Computes all hashes.
    pub fn finish(mut self) -> Hashed {
        self.builder.batch.flush();
        Hashed { builder: self.builder, trees: self.trees }
    }

    /// Adds neighbouring leaves. `next_key` is the first of the subtree after them, if there is one.
    #[inline]
    fn add_leaves(
        &mut self,
        kind: Kind,
        leaves: &Leaves,
        mut rest: Range<usize>,
        next_key: Option<&B256>,
    ) {
        let Self { builder, partings, .. } = self;
        let keys = &leaves.keys()[..rest.end];
        while !rest.is_empty() {
            let first = builder.batch.leaves.len();
            let out = builder.batch.leaves.add(rest.len());
            let at = rest.start..rest.start + out.len();
            rest.start = at.end;
            let run = Run {
                leaves,
                at: at.clone(),
                open: builder.open,
                next_key: keys.get(at.end).or(next_key),
                top_depth: builder.top_depth,
            };
            match kind {
                Kind::Slot => run.encode::<false>(out, partings),
                Kind::Account => run.encode::<true>(out, partings),
            }
            builder.add_leaves(first, &keys[at], partings);
            builder.batch.hash_if_due();
        }
    }
}

/// Neighbouring leaves of one tree.
struct Run<'a> {
    leaves: &'a Leaves,
    at: Range<usize>,
    /// The branches that the first shares with what is before it, and the key after the last.
    open: Depths,
    next_key: Option<&'a B256>,
    top_depth: usize,
}

impl Run<'_> {
    /// Encodes each, and finds its [`Depths::parting`].
    #[inline(never)]
    fn encode<const ARE_ACCOUNTS: bool>(self, out: &mut [Leaf], partings: &mut [Depths]) {
        let keys = &self.leaves.keys()[self.at.clone()];
        let mut depths = [0; TURN_LEAVES];
        let mut before = self.open;
        for (index, (key, (parting, depth))) in
            keys.iter().zip(partings.iter_mut().zip(&mut depths)).enumerate()
        {
            *parting = Depths::parting(key, keys.get(index + 1).or(self.next_key));
            *depth = before.and(*parting).below().max(self.top_depth) as u8;
            before = *parting;
        }
        let values = self.leaves.values_within(self.at);
        for (((key, value), leaf), depth) in keys.iter().zip(values).zip(out).zip(&depths) {
            leaf.fill(
                #[inline(always)]
                |out| match ARE_ACCOUNTS {
                    true => encode::account(key, value, (*depth).into(), out),
                    false => encode::slot(key, value, (*depth).into(), out),
                },
            );
        }
    }
}

/// What a [`Hasher`] found.
#[derive(Debug)]
pub struct Hashed {
    builder: Builder,
    trees: Vec<Option<u32>>,
}

impl Hashed {
    /// The top node of a tree, unless it is empty.
    #[inline]
    pub fn top(&self, tree: usize) -> Option<NodeRef> {
        Some(self.builder.top(self.trees[tree]? as usize))
    }

    /// The top node of each tree that is not empty.
    pub fn tops(&self) -> &[NodeRef] {
        self.builder.batch.refs()
    }

    /// The root of a tree.
    #[inline]
    pub fn root(&self, tree: usize) -> B256 {
        self.top(tree).map_or(EMPTY_ROOT, |top| top.hash())
    }

    /// Shows `visit` the subtrees of a tree that have no given subtree in them, and are large or have a parent
    /// that is not small. They ascend by path, and each comes with the indexes of its leaves.
    pub(crate) fn for_each_subtree(&self, tree: usize, visit: impl FnMut(Subtree, Range<u32>)) {
        if let Some(tree) = self.trees[tree] {
            self.builder.for_each_subtree(tree as usize, visit);
        }
    }

    /// About how many subtrees a tree of `leaves` may show, at most.
    pub(crate) fn most_subtrees(&self, leaves: usize) -> usize {
        (16 * self.builder.large.len()).min(leaves / 2) + 1
    }

    /// Every node that a [`Hasher::tracing`] built, children first.
    pub fn nodes(&self) -> impl DoubleEndedIterator<Item = (&Path, &[u8])> {
        let Builder { trace, batch, .. } = &self.builder;
        trace.iter().flatten().map(|(path, at)| (path, &batch.kept()[at.clone()]))
    }
}
