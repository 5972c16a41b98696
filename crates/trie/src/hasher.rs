//! Hashing trees, many nodes at a time.
//!
//! In a sorted list of keys, a branch at depth `d` is a run of neighbours that share exactly `d`
//! nibbles. So nothing is searched for: one pass over the keys opens a branch where the next key
//! shares more with this one, and ends those that it leaves. Nodes are only encoded here. The batch
//! hashes each when its children are done, beside nodes of any other tree. That keeps the processor's
//! lanes full even when each tree has three leaves.

use std::ops::Range;

use alloy_primitives::B256;

use crate::encode;
use crate::keccak::{NodeBatch, NodeId, Place};
use crate::path::{nibble, precedes, shared_nibbles};
use crate::{EMPTY_ROOT, Kind, Leaves, NodeRef, Path};

/// The most leaves of a *small subtree*, which is rehashed from its leaves whenever one of them
/// changes. The store keeps the hash of each, which costs about 5 bytes a leaf.
pub const SMALL_SUBTREE: usize = 32;

/// A few leaves with hashed keys seldom need more levels than this.
const USUAL_LEVELS: usize = 6;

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

/// What a branch knows of one of its children.
#[derive(Clone, Copy, Debug, Default)]
struct Child {
    /// The index of its first leaf, or of the next if it has none.
    first_leaf: u32,
    /// Its own children among [`Hasher::noted`], if it is not small.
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

/// A tree that is not empty.
#[derive(Debug)]
struct Top {
    child: Child,
    depth: usize,
    end_leaf: u32,
    /// The index of its reference.
    node: u32,
}

/// Hashes any number of trees together.
#[derive(Debug, Default)]
pub struct Hasher {
    batch: NodeBatch,
    levels: Vec<Level>,
    trees: Vec<Option<Top>>,
    noted: Vec<Noted>,
    noted_parents: Vec<Path>,
    /// If it is tracing, the path of every node, and where the batch keeps that.
    trace: Option<Vec<(Path, Range<usize>)>>,
}

/// A pass over the parts of one tree.
struct Pass<'a> {
    hasher: &'a mut Hasher,
    /// The depth of its top node, and the index after its last leaf.
    top_depth: usize,
    end_leaf: usize,
    /// The deepest level that is in use.
    level: usize,
}

impl Hasher {
    /// A hasher with room for trees of about this many leaves.
    pub fn with_capacity(leaves: usize) -> Self {
        // Hashed keys make about three branches for every eight leaves, and each level has one.
        let batch = NodeBatch::with_capacity(leaves + leaves / 2 + USUAL_LEVELS);
        Self { batch, levels: Vec::with_capacity(USUAL_LEVELS), ..Self::default() }
    }

    /// A hasher that also remembers every node, for [`Hashed::nodes`].
    pub fn tracing(leaves: usize) -> Self {
        Self { trace: Some(Vec::new()), ..Self::with_capacity(leaves) }
    }

    /// Adds a tree, or a subtree `depth` nibbles down. Trees are numbered from zero as added.
    pub fn add(&mut self, parts: Parts<'_>, depth: usize) {
        let Parts { kind, leaves, at: mut rest, mut subtrees } = parts;
        self.trees.push(None);
        let mut pass = Pass { hasher: self, top_depth: depth, end_leaf: rest.end, level: 0 };
        let mut last_subtree = None::<&Subtree>;
        loop {
            let subtree = subtrees.split_off_first();
            let next_key = subtree.map(|it| it.path.first_key());
            let keys = &leaves.keys()[rest.clone()];
            let len =
                next_key.map_or(keys.len(), |next| keys.partition_point(|key| precedes(key, next)));
            if let Some(last) = last_subtree {
                pass.add_subtree(last, rest.start, keys[..len].first().or(next_key));
            }
            let run = rest.start..rest.start + len;
            match kind {
                Kind::Slot => pass.add_leaves::<false>(leaves, run, next_key),
                Kind::Account => pass.add_leaves::<true>(leaves, run, next_key),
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
        self.batch.flush();
        Hashed(self)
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
}

/// The depth just below the branch at which `key` parts from the `next`. Zero if it is the last.
#[inline(always)]
fn parting(key: &B256, next: Option<&B256>) -> usize {
    next.map_or(0, |next| shared_nibbles(key, next) + 1)
}

impl Pass<'_> {
    /// Adds the leaves of `run`, after which comes a subtree with `next_key`, or nothing.
    #[inline(never)]
    fn add_leaves<const ARE_ACCOUNTS: bool>(
        &mut self,
        leaves: &Leaves,
        run: Range<usize>,
        next_key: Option<&B256>,
    ) {
        let keys = &leaves.keys()[..run.end];
        for index in run {
            let key = &keys[index];
            let after = parting(key, keys.get(index + 1).or(next_key));
            let depth = self.descend(after);
            let id = self.hasher.batch.begin();
            let out = self.hasher.batch.buffer(id);
            let encoded = match ARE_ACCOUNTS {
                true => encode::account(leaves, index, depth, out),
                false => encode::slot(leaves, index, depth, out),
            };
            self.attach(
                key,
                depth,
                (id, encoded),
                Child { first_leaf: index as u32, ..Child::default() },
            );
            self.end_branches(key, after, index + 1);
        }
    }

    /// Adds a subtree that comes before the leaf `next_leaf`.
    fn add_subtree(
        &mut self,
        Subtree { path, node }: &Subtree,
        next_leaf: usize,
        next_key: Option<&B256>,
    ) {
        let key = path.first_key();
        let after = parting(key, next_key);
        let depth = self.descend(after);
        let child = Child { first_leaf: next_leaf as u32, has_subtree: true, ..Child::default() };
        if depth < path.depth() {
            let extension = self.hasher.extend_known(depth, path, node);
            self.attach(key, depth, extension, child);
        } else {
            self.attach_known(key, node, child);
        }
        self.end_branches(key, after, next_leaf);
    }

    /// Opens the branch at which the next key parts, if that is deeper than the deepest. Returns the
    /// depth at which the next node starts.
    #[inline(always)]
    fn descend(&mut self, after: usize) -> usize {
        if self.hasher.levels.len() < self.level + 2 {
            self.hasher.add_levels(self.level + 2);
        }
        let levels = &mut self.hasher.levels;
        levels[self.level + 1].parting = after;
        let before = levels[self.level].parting;
        self.level += usize::from(after > before);
        before.max(after).max(self.top_depth)
    }

    /// Ends the branches above `key` that the next key, which parts at `after`, is not under.
    #[inline(always)]
    fn end_branches(&mut self, key: &B256, after: usize, next_leaf: usize) {
        loop {
            let Hasher { batch, levels, noted, .. } = &mut *self.hasher;
            let level = &mut levels[self.level];
            if level.parting <= after {
                return;
            }
            let below = level.parting - 1;
            let mut node = (level.node, level.branch.finish(batch.buffer(level.node)));
            let first_leaf = level.children[0].first_leaf;
            let mut child =
                Child { first_leaf, has_subtree: level.has_subtree, ..Child::default() };
            if child.has_subtree || next_leaf - first_leaf as usize > SMALL_SUBTREE {
                child.first_noted = noted.len() as u32;
                child.noted_count = level.count as u8;
                self.hasher.note_children(self.level, key, node.1.clone());
            }
            let Hasher { batch, levels, .. } = &mut *self.hasher;
            let level = &mut levels[self.level];
            level.node = batch.begin();
            level.branch = encode::Branch::new(batch.buffer(level.node));
            level.has_subtree = false;
            level.count = 0;
            self.level -= 1;

            let depth = self.descend(after);
            if depth < below {
                node = self.hasher.extend(depth, &Path::new(key, below), node);
            }
            self.attach(key, depth, node, child);
        }
    }

    /// Gives the deepest branch its next child, which starts `depth` nibbles down `key`.
    #[inline(always)]
    fn attach(&mut self, key: &B256, depth: usize, (id, encoded): Encoded, child: Child) {
        if self.hasher.trace.is_some() {
            self.hasher.add_to_trace(key, depth, (id, encoded.clone()));
        }
        let Hasher { batch, levels, .. } = &mut *self.hasher;
        if self.level == 0 {
            let node = batch.seal_top(id, encoded);
            return self.end_tree(node, child);
        }
        if encoded.end - encoded.start < 32 {
            let embedded = batch.embed(id, encoded);
            return self.attach_known(key, &embedded, child);
        }
        let level = &mut levels[self.level];
        let nibble = nibble(key, level.parting - 1);
        let ref_at = level.branch.reserve(nibble, batch.buffer(level.node));
        level.push(Child { nibble, ref_at, ref_len: 32, ..child });
        batch.seal(id, encoded, Place::Parent(level.node, ref_at));
    }

    /// The same for a child whose reference is known.
    #[cold]
    fn attach_known(&mut self, key: &B256, node: &NodeRef, child: Child) {
        let Hasher { batch, levels, .. } = &mut *self.hasher;
        if self.level == 0 {
            let node = batch.push_ref(*node);
            return self.end_tree(node, child);
        }
        let level = &mut levels[self.level];
        let nibble = nibble(key, level.parting - 1);
        let ref_at = level.branch.add(nibble, node, batch.buffer(level.node));
        level.push(Child { nibble, ref_at, ref_len: node.as_slice().len() as u8, ..child });
    }

    #[inline]
    fn end_tree(&mut self, node: u32, child: Child) {
        let top = Top { child, depth: self.top_depth, end_leaf: self.end_leaf as u32, node };
        *self.hasher.trees.last_mut().expect("a tree has been begun") = Some(top);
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

/// What a [`Hasher`] found.
#[derive(Debug)]
pub struct Hashed(Hasher);

impl Hashed {
    /// The top node of a tree, unless it is empty.
    #[inline]
    pub fn top(&self, tree: usize) -> Option<NodeRef> {
        Some(self.0.batch.refs()[self.0.trees[tree].as_ref()?.node as usize])
    }

    /// The root of a tree.
    #[inline]
    pub fn root(&self, tree: usize) -> B256 {
        self.top(tree).map_or(EMPTY_ROOT, |top| top.hash())
    }

    /// Shows `visit` the subtrees of a tree that have no given subtree in them, and are large or have a parent
    /// that is not small. They ascend by path, and each comes with the indexes of its leaves.
    pub(crate) fn for_each_subtree(&self, tree: usize, mut visit: impl FnMut(Subtree, Range<u32>)) {
        let (Some(top), Some(node)) = (&self.0.trees[tree], self.top(tree)) else { return };
        if top.child.noted_count > 0 && !top.child.has_subtree {
            let branch =
                self.0.noted_parents[self.0.noted[top.child.first_noted as usize].parent as usize];
            let path = Path::new(branch.first_key(), top.depth);
            visit(Subtree { path, node }, top.child.first_leaf..top.end_leaf);
        }
        self.visit_under(&top.child, top.end_leaf, &mut visit);
    }

    fn visit_under(
        &self,
        parent: &Child,
        end_leaf: u32,
        visit: &mut impl FnMut(Subtree, Range<u32>),
    ) {
        let children = &self.0.noted[parent.first_noted as usize..][..parent.noted_count.into()];
        for (index, Noted { child, parent, kept_at }) in children.iter().enumerate() {
            let end_leaf = children.get(index + 1).map_or(end_leaf, |next| next.child.first_leaf);
            if !child.has_subtree {
                let path = self.0.noted_parents[*parent as usize].child(child.nibble);
                let node = NodeRef::from_slice(
                    &self.0.batch.kept()[*kept_at as usize..][..child.ref_len.into()],
                );
                visit(Subtree { path, node }, child.first_leaf..end_leaf);
            }
            if child.noted_count > 0 {
                self.visit_under(child, end_leaf, visit);
            }
        }
    }

    /// Every node that a [`Hasher::tracing`] built, children first.
    pub fn nodes(&self) -> impl DoubleEndedIterator<Item = (&Path, &[u8])> {
        self.0.trace.iter().flatten().map(|(path, at)| (path, &self.0.batch.kept()[at.clone()]))
    }
}
