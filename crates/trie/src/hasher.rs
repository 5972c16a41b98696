//! Hashing trees, many nodes at a time.
//!
//! In a sorted list of keys, a branch at depth `d` is a run of neighbours that share exactly `d`
//! nibbles. So nothing is searched for: each leaf is hashed as it is added, and then the branches of
//! all trees are hashed a depth at a time, from the deepest up. That keeps the processor's lanes
//! full even when each tree has three leaves.

use std::ops::Range;

use alloy_primitives::B256;

use crate::encode;
use crate::keccak::{Buffer, NodeBatch};
use crate::path::{nibble, precedes, shared_nibbles};
use crate::{EMPTY_ROOT, Kind, Leaves, NodeRef, Path};

/// The most leaves of a *small subtree*, which is rehashed from its leaves whenever one of them
/// changes. The store keeps the hash of each, which costs about 5 bytes a leaf.
pub const SMALL_SUBTREE: usize = 32;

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

    /// Its parts in order: runs of leaves, each with the subtree that follows it.
    fn runs(&self) -> impl Iterator<Item = (Range<usize>, Option<&'a Subtree>)> {
        let (keys, mut rest) = (self.leaves.keys(), self.at.clone());
        self.subtrees.iter().map(Some).chain([None]).map(move |subtree| {
            let len = subtree.map_or(rest.len(), |subtree| {
                keys[rest.clone()].partition_point(|key| precedes(key, subtree.path.first_key()))
            });
            rest.start += len;
            (rest.start - len..rest.start, subtree)
        })
    }
}

/// A leaf or a given subtree. Neighbouring parts are joined into *groups*, each under one node.
#[derive(Clone, Copy, Debug)]
struct Part {
    /// The depth just below the branch at which it parts from the one before. Zero if it is the
    /// first of its tree.
    parting: u8,
    /// The depth of its tree's top node.
    top: u8,
    /// At the start of a group: whether that has a given subtree.
    has_subtree: bool,
    /// At either end of a group: the index of the other end.
    other_end: u32,
    /// At the start of a group: the index of its node's reference.
    node: u32,
}

/// A subtree whose hash [`Hashed::subtrees`] reports. It contains no given subtree, and either it
/// or its parent is too large to be small.
#[derive(Clone, Copy, Debug)]
struct Noted {
    first_part: u32,
    last_part: u32,
    depth: u8,
    node: u32,
}

impl Noted {
    /// The group that starts with `part`, whose index is `first`.
    fn new(first: usize, part: &Part, depth: u8) -> Self {
        Self { first_part: first as u32, last_part: part.other_end, depth, node: part.node }
    }
}

/// Hashes any number of trees together.
#[derive(Debug, Default)]
pub struct Hasher {
    batch: NodeBatch,
    /// The parts of all trees, and the first key of each.
    parts: Vec<Part>,
    keys: Vec<B256>,
    /// The indexes of each tree's parts.
    trees: Vec<Range<usize>>,
    noted: Vec<Noted>,
    /// Every node, if it is tracing.
    trace: Option<Trace>,
}

/// Encoded nodes, each with its path.
#[derive(Debug, Default)]
struct Trace {
    bytes: Vec<u8>,
    nodes: Vec<(Path, Range<usize>)>,
}

impl Hasher {
    /// A hasher with room for trees of about this many leaves.
    pub fn with_capacity(leaves: usize) -> Self {
        Self {
            // Hashed keys make about three branches for every eight leaves.
            batch: NodeBatch::with_capacity(leaves + leaves / 2),
            parts: Vec::with_capacity(leaves),
            keys: Vec::with_capacity(leaves),
            ..Self::default()
        }
    }

    /// A hasher that also remembers every node, for [`Hashed::nodes`].
    pub fn tracing(leaves: usize) -> Self {
        Self { trace: Some(Trace::default()), ..Self::with_capacity(leaves) }
    }

    /// Adds a tree, or a subtree `depth` nibbles down. Trees are numbered from zero as added.
    pub fn add(&mut self, parts: Parts<'_>, depth: usize) {
        let (first, keys) = (self.keys.len(), parts.leaves.keys());
        for (run, subtree) in parts.runs() {
            self.keys.extend_from_slice(&keys[run]);
            if let Some(subtree) = subtree {
                self.keys.push(*subtree.path.first_key());
            }
        }
        self.trees.push(first..self.keys.len());
        self.parts.extend((first..self.keys.len()).map(|index| {
            let parting = match index == first {
                true => 0,
                false => shared_nibbles(&self.keys[index - 1], &self.keys[index]) as u8 + 1,
            };
            Part { parting, top: depth as u8, has_subtree: false, other_end: index as u32, node: 0 }
        }));

        let mut index = first;
        for (run, subtree) in parts.runs() {
            for leaf in run {
                let depth = self.depth_of(index, index);
                self.add_node(index, depth, |out, _| match parts.kind {
                    Kind::Slot => encode::slot(parts.leaves, leaf, depth, out),
                    Kind::Account => encode::account(parts.leaves, leaf, depth, out),
                });
                index += 1;
            }
            if let Some(subtree) = subtree {
                self.parts[index].has_subtree = true;
                self.parts[index].node = self.batch.push_ref(subtree.node);
                if self.depth_of(index, index) < subtree.path.depth() {
                    self.add_extension(index, subtree.path.depth());
                }
                index += 1;
            }
        }
    }

    /// Computes all hashes.
    pub fn finish(mut self) -> Hashed {
        let partings = self.partings_by_depth();
        let mut rest = &partings[..];
        // The first part of each branch at the last depth that needs an extension above it.
        let mut extended = Vec::new();
        let deepest = rest.first().map_or(0, |part| self.parts[*part as usize].parting.into());
        for depth in (0..deepest).rev() {
            self.batch.flush();
            for first in extended.drain(..) {
                self.add_extension(first, depth + 1);
            }
            while let Some(&second) = rest.first()
                && usize::from(self.parts[second as usize].parting) == depth + 1
            {
                let first = self.parts[second as usize - 1].other_end as usize;
                rest = &rest[self.add_branch(first, depth) - 1..];
                if self.depth_of(first, self.parts[first].other_end as usize) < depth {
                    extended.push(first);
                }
            }
        }
        self.batch.flush();
        for tree in self.trees.iter().filter(|tree| tree.len() > SMALL_SUBTREE) {
            let top = &self.parts[tree.start];
            if !top.has_subtree {
                self.noted.push(Noted::new(tree.start, top, top.top));
            }
        }
        self.noted.sort_by_key(|it| u64::from(it.first_part) << 8 | u64::from(it.depth));
        Hashed(self)
    }

    /// The index of each part but the first of a tree: the deepest partings first, and ascending.
    fn partings_by_depth(&self) -> Vec<u32> {
        let mut starts = [0; 66];
        self.parts.iter().for_each(|part| starts[usize::from(part.parting)] += 1);
        let mut total = 0;
        for start in starts.iter_mut().rev() {
            total += std::mem::replace(start, total);
        }
        let (inner, mut sorted) = (starts[0], vec![0; total]);
        for (index, part) in (0..).zip(&self.parts) {
            let next = &mut starts[usize::from(part.parting)];
            sorted[*next] = index;
            *next += 1;
        }
        sorted.truncate(inner);
        sorted
    }

    /// The depth at which the top node of the parts `first..=last` starts.
    #[inline(always)]
    fn depth_of(&self, first: usize, last: usize) -> usize {
        let after = self.parts.get(last + 1).map_or(0, |next| next.parting);
        self.parts[first].parting.max(self.parts[first].top).max(after).into()
    }

    /// Encodes a node with `encode`, and makes it the top node of the group that starts at `first`.
    #[inline(always)]
    fn add_node(
        &mut self,
        first: usize,
        depth: usize,
        encode: impl FnOnce(&mut Buffer, &[NodeRef]) -> Range<usize>,
    ) {
        let (trace, key) = (&mut self.trace, &self.keys[first]);
        self.parts[first].node = self.batch.push(|out, refs| {
            let encoded = encode(out, refs);
            if let Some(trace) = trace {
                trace.add(Path::new(key, depth), &out[encoded.clone()]);
            }
            encoded
        });
    }

    /// Puts an extension above the node of the group at `first`, which starts at depth `below`.
    fn add_extension(&mut self, first: usize, below: usize) {
        let Part { other_end, node, .. } = self.parts[first];
        let depth = self.depth_of(first, other_end as usize);
        let path = Path::new(&self.keys[first], below);
        self.add_node(first, depth, |out, refs| {
            encode::extension(depth, &path, &refs[node as usize], out)
        });
    }

    /// Joins the groups from `first` on that part at `depth` under a branch, and counts them.
    #[inline(always)]
    fn add_branch(&mut self, first: usize, depth: usize) -> usize {
        let (mut count, mut last, mut has_subtree) = (0, first, false);
        let (parts, keys, trace) = (&self.parts, &self.keys, &mut self.trace);
        let node = self.batch.push(|out, refs| {
            let mut branch = encode::Branch::new(out);
            for (index, child) in children(parts, first, depth) {
                branch.add(nibble(&keys[index], depth), &refs[child.node as usize]);
                count += 1;
                last = child.other_end as usize;
                has_subtree |= child.has_subtree;
            }
            let encoded = branch.finish();
            if let Some(trace) = trace {
                trace.add(Path::new(&keys[first], depth), &out[encoded.clone()]);
            }
            encoded
        });
        if has_subtree || last - first >= SMALL_SUBTREE {
            for (index, child) in children(parts, first, depth) {
                if !child.has_subtree {
                    self.noted.push(Noted::new(index, child, depth as u8 + 1));
                }
            }
        }
        self.parts[first] = Part { has_subtree, other_end: last as u32, node, ..parts[first] };
        self.parts[last].other_end = first as u32;
        count
    }
}

/// The first part of each group from `first` on that parts from the others at `depth`.
#[inline(always)]
fn children(parts: &[Part], first: usize, depth: usize) -> impl Iterator<Item = (usize, &Part)> {
    std::iter::successors(Some((first, &parts[first])), move |(_, child)| {
        let next = child.other_end as usize + 1;
        parts.get(next).filter(|part| usize::from(part.parting) == depth + 1).map(|it| (next, it))
    })
}

impl Trace {
    #[cold]
    fn add(&mut self, path: Path, node: &[u8]) {
        self.nodes.push((path, self.bytes.len()..self.bytes.len() + node.len()));
        self.bytes.extend_from_slice(node);
    }
}

/// What a [`Hasher`] found.
#[derive(Debug)]
pub struct Hashed(Hasher);

impl Hashed {
    /// The top node of a tree, unless it is empty.
    pub fn top(&self, tree: usize) -> Option<NodeRef> {
        let first = self.0.parts[self.0.trees[tree].clone()].first()?;
        Some(self.0.batch.refs()[first.node as usize])
    }

    /// The root of a tree.
    pub fn root(&self, tree: usize) -> B256 {
        self.top(tree).map_or(EMPTY_ROOT, |top| top.hash())
    }

    /// The subtrees of a tree that have no given subtree in them, and are large or have a parent that
    /// is not small. They ascend by path, and each comes with its number of leaves.
    pub(crate) fn subtrees(&self, tree: usize) -> impl ExactSizeIterator<Item = (Subtree, u32)> {
        let Hasher { batch, keys, trees, noted, .. } = &self.0;
        let before = |part| noted.partition_point(|it| (it.first_part as usize) < part);
        noted[before(trees[tree].start)..before(trees[tree].end)].iter().map(|it| {
            let path = Path::new(&keys[it.first_part as usize], it.depth.into());
            let node = batch.refs()[it.node as usize];
            (Subtree { path, node }, it.last_part - it.first_part + 1)
        })
    }

    /// Every node that a [`Hasher::tracing`] built, children first.
    pub fn nodes(&self) -> impl DoubleEndedIterator<Item = (&Path, &[u8])> {
        self.0.trace.iter().flat_map(|Trace { bytes, nodes }| {
            nodes.iter().map(|(path, at)| (path, &bytes[at.clone()]))
        })
    }
}
