//! Hashing trees, many nodes at a time.
//!
//! Leaves are encoded and hashed a few dozen at a time, whatever trees they are in. Their hashes then go
//! to the `builder`, which makes the nodes above them. So all stays in the processor's first cache, and
//! its lanes are full even when each tree has three leaves.

mod builder;

use std::ops::Range;

use alloy_primitives::B256;

use self::builder::{Builder, Part};
use crate::encode;
use crate::keccak::LeafBatch;
use crate::path::{precedes, shared_nibbles};
use crate::{EMPTY_ROOT, Kind, Leaves, NodeRef, Path};

/// The most leaves of a *small subtree*, which is rehashed from its leaves whenever one of them
/// changes. The store keeps the hash of each, which costs about 5 bytes a leaf.
pub const SMALL_SUBTREE: usize = 32;

/// Leaves and given subtrees that go to the builder together.
const TURN_PARTS: usize = 32;

/// The root of the tree of these leaves, which must be well formed and in ascending order.
pub fn root(kind: Kind, leaves: &Leaves) -> B256 {
    let mut hasher = Hasher::default();
    hasher.add(Parts::of(kind, leaves), 0);
    hasher.finish().root(0)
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

/// Where the top node of a part is.
#[derive(Clone, Copy, Debug)]
enum Source {
    /// At this number of the batch of leaves.
    Batch(u8),
    /// At this index of [`Hasher::others`].
    Other(u8),
}

/// Hashes any number of trees together.
#[derive(Debug, Default)]
pub struct Hasher {
    leaves: LeafBatch,
    /// The parts that the builder has yet to be given.
    parts: Vec<(Part, Source)>,
    /// The nodes of those that are not in the batch, and the depth of each that is a given subtree.
    others: Vec<(NodeRef, Option<usize>)>,
    builder: Builder,
    /// The builder's number for each tree that is not empty, and how many those are.
    trees: Vec<Option<u32>>,
    built_trees: u32,
}

impl Hasher {
    /// A hasher with room for trees of about this many leaves.
    pub fn with_capacity(leaves: usize) -> Self {
        let parts = Vec::with_capacity(TURN_PARTS);
        Self { builder: Builder::with_capacity(leaves), parts, ..Self::default() }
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
        let top_depth = depth as u8;
        let mut last_subtree = None::<&Subtree>;
        loop {
            let subtree = subtrees.split_off_first();
            let next_key = subtree.map(|it| it.path.first_key());
            let keys = &leaves.keys()[rest.clone()];
            let len =
                next_key.map_or(keys.len(), |next| keys.partition_point(|key| precedes(key, next)));
            let mut before = 0;
            if let Some(Subtree { path, node }) = last_subtree {
                let key = *path.first_key();
                before = parting(&key, keys[..len].first().or(next_key));
                let source = self.add_other(*node, Some(path.depth()));
                self.push(
                    Part { key, leaf: rest.start as u32, parting: before, top_depth },
                    source,
                );
            }
            let run = Run { leaves, at: rest.start..rest.start + len, before, next_key, top_depth };
            match kind {
                Kind::Slot => self.add_leaves::<false>(run),
                Kind::Account => self.add_leaves::<true>(run),
            }
            rest.start += len;
            last_subtree = subtree;
            if subtree.is_none() {
                return;
            }
        }
    }

    /// Computes all hashes.
    pub fn finish(mut self) -> Hashed {
        self.build();
        self.builder.batch.flush();
        Hashed { builder: self.builder, trees: self.trees }
    }

    #[inline(never)]
    fn add_leaves<const ARE_ACCOUNTS: bool>(&mut self, run: Run<'_>) {
        let Run { leaves, at, mut before, next_key, top_depth } = run;
        let keys = &leaves.keys()[..at.end];
        for (index, value) in at.clone().zip(leaves.values_within(at)) {
            let key = &keys[index];
            let parting = parting(key, keys.get(index + 1).or(next_key));
            let depth = usize::from(before.max(parting).max(top_depth));
            before = parting;
            let (number, encoded) = self.leaves.push(|out| match ARE_ACCOUNTS {
                true => encode::account(key, value, depth, out),
                false => encode::slot(key, value, depth, out),
            });
            if let Some(trace) = &mut self.builder.trace {
                trace.push((Path::new(key, depth), self.builder.batch.keep_copy(encoded)));
            }
            let source = match number {
                Some(number) => Source::Batch(number as u8),
                None => {
                    let node = NodeRef::to(encoded);
                    self.add_other(node, None)
                }
            };
            self.push(Part { key: *key, leaf: index as u32, parting, top_depth }, source);
        }
    }

    #[cold]
    fn add_other(&mut self, node: NodeRef, subtree_depth: Option<usize>) -> Source {
        self.others.push((node, subtree_depth));
        Source::Other(self.others.len() as u8 - 1)
    }

    #[inline(always)]
    fn push(&mut self, part: Part, source: Source) {
        self.parts.push((part, source));
        if self.parts.len() == TURN_PARTS {
            self.build();
        }
    }

    /// Hands the parts so far to the builder.
    #[inline(never)]
    fn build(&mut self) {
        self.leaves.flush();
        for (part, source) in &self.parts {
            match *source {
                Source::Batch(number) => {
                    self.builder.add_hashed_leaf(part, self.leaves.hash(number.into()))
                }
                Source::Other(index) => {
                    let (node, subtree_depth) = &self.others[usize::from(index)];
                    self.builder.add(part, node, *subtree_depth);
                }
            }
        }
        self.parts.clear();
        self.others.clear();
    }
}

/// Neighbouring leaves of one tree.
struct Run<'a> {
    leaves: &'a Leaves,
    at: Range<usize>,
    /// The [`Part::parting`] of the subtree before them, or zero, and the first key of the one after.
    before: u8,
    next_key: Option<&'a B256>,
    top_depth: u8,
}

/// See [`Part::parting`].
#[inline(always)]
fn parting(key: &B256, next: Option<&B256>) -> u8 {
    next.map_or(0, |next| shared_nibbles(key, next) as u8 + 1)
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
        self.builder.noted_count().min(leaves / 2) + 1
    }

    /// Every node that a [`Hasher::tracing`] built, children first.
    pub fn nodes(&self) -> impl DoubleEndedIterator<Item = (&Path, &[u8])> {
        let Builder { trace, batch, .. } = &self.builder;
        trace.iter().flatten().map(|(path, at)| (path, &batch.kept()[at.clone()]))
    }
}
