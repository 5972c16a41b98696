//! The inner nodes of trees, built in one pass over their leaves and given subtrees.
//!
//! In a sorted list of keys, a branch at depth `d` is a run of neighbours that share exactly `d`
//! nibbles. So nothing is searched for: a branch is opened where the next key shares more with this one,
//! and ended when the next key leaves it. The batch hashes each when its children are done.

use std::ops::Range;

use alloy_primitives::B256;

use super::{SMALL_SUBTREE, Subtree};
use crate::keccak::{NodeBatch, NodeId, Place};
use crate::path::nibble;
use crate::{NodeRef, Path, encode};

/// A few leaves with hashed keys seldom need more levels than this.
const USUAL_LEVELS: usize = 6;

/// Where a leaf or a given subtree lies in its tree.
#[derive(Clone, Copy, Debug)]
pub(super) struct Part {
    pub key: B256,
    /// Its index if it is a leaf, and otherwise that of the next leaf.
    pub leaf: u32,
    /// The depth just below the branch at which it parts from the next. Zero if it is the last of its tree.
    pub parting: u8,
    /// The depth of its tree's top node.
    pub top_depth: u8,
}

/// What a branch knows of one of its children.
#[derive(Clone, Copy, Debug, Default)]
struct Child {
    /// The index of its first leaf, or of the next if it has none.
    first_leaf: u32,
    /// Its own children among [`Builder::noted`], if it is not small.
    first_noted: u32,
    noted_count: u8,
    has_subtree: bool,
    nibble: u8,
    /// The length of its reference, and where that is in the branch's buffer.
    ref_len: u8,
    ref_at: u16,
}

/// A child of a branch that is not small, or has a given subtree under it.
#[derive(Clone, Copy, Debug)]
struct Noted {
    child: Child,
    /// The index of its parent's path.
    parent: u32,
    /// Where its reference is among the batch's kept nodes.
    kept_at: u32,
}

/// A branch on the way to the present key. Those past the deepest are ready for use, which spares a
/// decision that cannot be predicted.
#[derive(Debug)]
struct Level {
    /// The depth of its children. The first level stands for the tree itself, and has zero.
    parting: usize,
    node: NodeId,
    branch: encode::Branch,
    has_subtree: bool,
    count: usize,
    children: [Child; 16],
}

/// A node that has been encoded, and has no parent yet.
type Encoded = (NodeId, Range<usize>);

/// The top of a tree.
#[derive(Debug)]
struct Top {
    child: Child,
    depth: u8,
    end_leaf: u32,
    /// The index of its reference.
    node: u32,
}

/// Builds trees that are not empty. They are numbered from zero as they end.
#[derive(Debug, Default)]
pub(super) struct Builder {
    pub batch: NodeBatch,
    levels: Vec<Level>,
    /// The deepest of those that is in use.
    level: usize,
    tops: Vec<Top>,
    noted: Vec<Noted>,
    noted_parents: Vec<Path>,
    /// If it is tracing, the path of every node, and where the batch keeps that.
    pub trace: Option<Vec<(Path, Range<usize>)>>,
}

impl Builder {
    pub(super) fn with_capacity(leaves: usize) -> Self {
        // Hashed keys make about three branches for every eight leaves, and each level has one.
        let batch = NodeBatch::with_capacity(leaves / 2 + USUAL_LEVELS);
        Self { batch, levels: Vec::with_capacity(USUAL_LEVELS), ..Self::default() }
    }

    /// Adds a leaf that has this hash.
    #[inline(always)]
    pub(super) fn add_hashed_leaf(&mut self, part: &Part, hash: &B256) {
        let level = self.descend(self.level, part);
        self.attach_known(
            level,
            part,
            &(*hash).into(),
            Child { first_leaf: part.leaf, ..Child::default() },
        );
        self.level = self.end_branches(level, part, part.leaf + 1);
    }

    /// Adds any leaf, or else a given subtree whose `node` starts at `subtree_depth`.
    #[inline(never)]
    pub(super) fn add(&mut self, part: &Part, node: &NodeRef, subtree_depth: Option<usize>) {
        let level = self.descend(self.level, part);
        let child = Child {
            first_leaf: part.leaf,
            has_subtree: subtree_depth.is_some(),
            ..Child::default()
        };
        let end_leaf = part.leaf + u32::from(!child.has_subtree);
        let depth = self.depth(level, part);
        if let Some(below) = subtree_depth.filter(|below| depth < *below) {
            let extension = self.extend_known(depth, &Path::new(&part.key, below), node);
            self.attach(level, part, extension, child, end_leaf);
        } else {
            self.attach_known(level, part, node, child);
        }
        self.level = self.end_branches(level, part, end_leaf);
    }

    /// Opens the branch at which `part` parts from the next, if that is deeper than the one at `level`.
    /// Returns the deepest level.
    #[inline(always)]
    fn descend(&mut self, level: usize, part: &Part) -> usize {
        if self.levels.len() < level + 2 {
            self.add_levels(level + 2);
        }
        let levels = &mut self.levels[level..level + 2];
        levels[1].parting = part.parting.into();
        level + usize::from(levels[1].parting > levels[0].parting)
    }

    /// The depth at which the children of `level` start.
    #[inline(always)]
    fn depth(&self, level: usize, part: &Part) -> usize {
        self.levels[level].parting.max(part.top_depth.into())
    }

    /// Ends the branches above `part` that the next is not under. Returns the deepest level that is left.
    #[inline(always)]
    fn end_branches(&mut self, mut deepest: usize, part: &Part, end_leaf: u32) -> usize {
        while self.levels[deepest].parting > part.parting.into() {
            let level = &self.levels[deepest];
            let below = level.parting - 1;
            let mut node = (level.node, level.branch.finish(self.batch.buffer(level.node)));
            let first_leaf = level.children[0].first_leaf;
            let mut child =
                Child { first_leaf, has_subtree: level.has_subtree, ..Child::default() };
            if child.has_subtree || (end_leaf - first_leaf) as usize > SMALL_SUBTREE {
                child.first_noted = self.noted.len() as u32;
                child.noted_count = level.count as u8;
                self.note_children(deepest, &part.key, node.1.clone());
            }
            let level = &mut self.levels[deepest];
            level.node = self.batch.begin();
            level.branch = encode::Branch::new(self.batch.buffer(level.node));
            level.has_subtree = false;
            level.count = 0;

            deepest = self.descend(deepest - 1, part);
            let depth = self.depth(deepest, part);
            if depth < below {
                node = self.extend(depth, &Path::new(&part.key, below), node);
            }
            self.attach(deepest, part, node, child, end_leaf);
        }
        deepest
    }

    /// Gives the branch at `level` its next child, of which `part` is the last.
    #[inline(always)]
    fn attach(
        &mut self,
        level: usize,
        part: &Part,
        (id, encoded): Encoded,
        child: Child,
        end_leaf: u32,
    ) {
        if self.trace.is_some() {
            self.add_to_trace(&part.key, self.depth(level, part), (id, encoded.clone()));
        }
        if level == 0 {
            let node = self.batch.seal_top(id, encoded);
            return self.tops.push(Top { child, depth: part.top_depth, end_leaf, node });
        }
        if encoded.end - encoded.start < 32 {
            let embedded = self.batch.embed(id, encoded);
            return self.attach_known(level, part, &embedded, child);
        }
        let level = &mut self.levels[level];
        let nibble = nibble(&part.key, level.parting - 1);
        let ref_at = level.branch.reserve(nibble, self.batch.buffer(level.node));
        level.push(Child { nibble, ref_at, ref_len: 32, ..child });
        self.batch.seal(id, encoded, Place::Parent(level.node, ref_at));
    }

    /// The same for a child whose reference is known.
    #[inline(always)]
    fn attach_known(&mut self, level: usize, part: &Part, node: &NodeRef, child: Child) {
        if level == 0 {
            let end_leaf = part.leaf + u32::from(!child.has_subtree);
            let node = self.batch.push_ref(*node);
            return self.tops.push(Top { child, depth: part.top_depth, end_leaf, node });
        }
        let level = &mut self.levels[level];
        let nibble = nibble(&part.key, level.parting - 1);
        let ref_at = level.branch.add(nibble, node, self.batch.buffer(level.node));
        level.push(Child { nibble, ref_at, ref_len: node.padded().1 as u8, ..child });
    }

    #[cold]
    fn add_levels(&mut self, len: usize) {
        self.levels.resize_with(len, || {
            let node = self.batch.begin();
            let branch = encode::Branch::new(self.batch.buffer(node));
            Level {
                parting: 0,
                node,
                branch,
                has_subtree: false,
                count: 0,
                children: [Child::default(); 16],
            }
        });
    }

    /// Notes the children of the branch at `level`, which lies above `key` and is `encoded` there.
    #[inline(never)]
    fn note_children(&mut self, level: usize, key: &B256, encoded: Range<usize>) {
        let Level { parting, node, count, children, .. } = &self.levels[level];
        let kept = self.batch.keep(*node, encoded.clone());
        let parent = self.noted_parents.len() as u32;
        self.noted_parents.push(Path::new(key, parting - 1));
        self.noted.extend(children[..*count].iter().map(|child| {
            let kept_at = (kept.start + usize::from(child.ref_at) - encoded.start) as u32;
            Noted { child: *child, parent, kept_at }
        }));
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

    pub(super) fn noted_count(&self) -> usize {
        self.noted.len()
    }

    /// The top node of a tree, once the batch has been flushed.
    #[inline]
    pub(super) fn top(&self, tree: usize) -> NodeRef {
        self.batch.refs()[self.tops[tree].node as usize]
    }

    /// See [`Hashed::for_each_subtree`](super::Hashed::for_each_subtree).
    pub(super) fn for_each_subtree(&self, tree: usize, mut visit: impl FnMut(Subtree, Range<u32>)) {
        let Top { child, depth, end_leaf, .. } = &self.tops[tree];
        if child.noted_count > 0 && !child.has_subtree {
            let branch = self.noted_parents[self.noted[child.first_noted as usize].parent as usize];
            let path = Path::new(branch.first_key(), (*depth).into());
            visit(Subtree { path, node: self.top(tree) }, child.first_leaf..*end_leaf);
        }
        self.visit_under(child, *end_leaf, &mut visit);
    }

    fn visit_under(
        &self,
        parent: &Child,
        end_leaf: u32,
        visit: &mut impl FnMut(Subtree, Range<u32>),
    ) {
        let children = &self.noted[parent.first_noted as usize..][..parent.noted_count.into()];
        for (index, Noted { child, parent, kept_at }) in children.iter().enumerate() {
            let end_leaf = children.get(index + 1).map_or(end_leaf, |next| next.child.first_leaf);
            if !child.has_subtree {
                let path = self.noted_parents[*parent as usize].child(child.nibble);
                let node = NodeRef::from_slice(
                    &self.batch.kept()[*kept_at as usize..][..child.ref_len.into()],
                );
                visit(Subtree { path, node }, child.first_leaf..end_leaf);
            }
            if child.noted_count > 0 {
                self.visit_under(child, end_leaf, visit);
            }
        }
    }
}

impl Level {
    #[inline(always)]
    fn push(&mut self, child: Child) {
        self.children[self.count % 16] = child;
        self.count += 1;
        self.has_subtree |= child.has_subtree;
    }
}
