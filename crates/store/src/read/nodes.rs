//! Producing trie nodes. None is stored: each is encoded from the hashes of the index, from those
//! of a page's sections, or from the leaves of one section.

use alloy_primitives::{B256, Bytes};
use larkspur_trie::{
    Hasher, Kind, Leaves, NodeRef, Outline, Parts, Path, SMALL_SUBTREE, Subtree, encode_branch,
    shared_nibbles,
};

use super::trail::{Place, Trail};
use crate::Result;
use crate::index::Cell;
use crate::pages::{Section, small_subtrees};

/// The size of a branch with sixteen hashes.
const BRANCH_BYTES: usize = 532;

/// What is under a path, in as few parts as its top nodes can be built from: a few leaves, or
/// else two subtrees or more.
struct Under {
    kind: Kind,
    path: Path,
    leaves: Leaves,
    subtrees: Vec<Subtree>,
}

impl Under {
    fn of(trail: &mut Trail<'_>, path: &Path) -> Result<Self> {
        let kind = trail.tree().kind();
        let mut below = *path;
        let mut under = Self { kind, path: *path, leaves: Leaves::default(), subtrees: Vec::new() };
        loop {
            match trail.find(&below)? {
                Place::Nothing(_) => {}
                Place::Branch(children) => {
                    let subtree = |(nibble, cell): (u8, &Cell)| {
                        Some(Subtree { node: cell.node()?, path: below.child(nibble) })
                    };
                    under.subtrees = (0..).zip(children.cells()).filter_map(subtree).collect();
                    if let [only] = under.subtrees[..] {
                        below = only.path;
                        continue;
                    }
                }
                Place::Page(page) => {
                    page.learn_hashes_if_it_has_none();
                    let section = Section::under(page, *path);
                    if section.at.len() <= SMALL_SUBTREE {
                        page.copy_leaves(section.at, &mut under.leaves);
                    } else {
                        under.subtrees = small_subtrees(&[section]).remove(0);
                    }
                }
            }
            return Ok(under);
        }
    }

    /// The nodes that start at a `wanted` path, the top one first.
    fn nodes(&self, wanted: impl Fn(&Path) -> bool) -> Vec<(Path, Bytes)> {
        let depth = self.path.depth();
        // Most often the subtrees are the children of one branch, and nothing need be hashed.
        if self.leaves.is_empty()
            && self.is_branch()
            && self.subtrees.iter().all(|it| it.path.depth() == depth + 1)
        {
            let (mut children, mut branch) = ([None; 16], Vec::with_capacity(BRANCH_BYTES));
            for Subtree { path, node } in &self.subtrees {
                children[usize::from(path.nibble(depth))] = Some(*node);
            }
            encode_branch(&children, &mut branch);
            return vec![(self.path, branch.into())];
        }
        let mut hasher = Hasher::tracing(self.leaves.len());
        let parts = Parts { subtrees: &self.subtrees, ..Parts::of(self.kind, &self.leaves) };
        hasher.add(parts, depth);
        let hashed = hasher.finish();
        let nodes = hashed.nodes().rev().filter(|(at, _)| wanted(at));
        nodes.map(|(at, node)| (*at, Bytes::copy_from_slice(node))).collect()
    }

    fn top(&self) -> Option<Bytes> {
        self.nodes(|at| *at == self.path).into_iter().next().map(|(_, node)| node)
    }

    /// Whether a branch starts at its path, and not a leaf or an extension.
    fn is_branch(&self) -> bool {
        let subtrees = self.subtrees.iter().map(|subtree| subtree.path.first_key());
        let mut keys = self.leaves.keys().iter().chain(subtrees);
        let ends = keys.next().zip(keys.next_back());
        ends.is_some_and(|(first, last)| shared_nibbles(first, last) == self.path.depth())
    }
}

/// The node that starts at `path`. One does at the root, at a branch, and just below a branch.
pub(super) fn node(trail: &mut Trail<'_>, path: &Path) -> Result<Option<Bytes>> {
    let under = Under::of(trail, path)?;
    if !(*path == Path::ROOT || under.is_branch() || has_sibling(trail, path)?) {
        return Ok(None);
    }
    Ok(under.top())
}

/// See [`Cursor::top_node`](super::Cursor::top_node).
pub(super) fn top_node(trail: &mut Trail<'_>, path: &Path) -> Result<Option<Bytes>> {
    Ok(Under::of(trail, path)?.top())
}

/// See [`Cursor::outline`](super::Cursor::outline).
pub(super) fn outline(trail: &mut Trail<'_>, path: &Path) -> Result<Outline> {
    let mut outline = Outline::default();
    if let Place::Branch(children) = trail.find(path)? {
        for (nibble, cell) in children.cells().iter().enumerate() {
            outline.children[nibble] = cell.node();
            if matches!(cell, Cell::Branch { .. }) {
                outline.split |= 1 << nibble;
            }
        }
    } else if path.depth() < 64 {
        for (nibble, child) in (0..).zip(&mut outline.children) {
            *child = top_node(trail, &path.child(nibble))?.map(|node| NodeRef::to(&node));
        }
    }
    Ok(outline)
}

/// Whether the parent of `path` has leaves under another child.
fn has_sibling(trail: &mut Trail<'_>, path: &Path) -> Result<bool> {
    let parent = Path::new(path.first_key(), path.depth() - 1);
    Ok(match trail.find(&parent)? {
        Place::Nothing(_) => false,
        Place::Page(page) => page.within(parent.span()) != page.within(path.span()),
        Place::Branch(children) => children.cells().iter().filter_map(Cell::node).count() > 1,
    })
}

/// See [`Cursor::prove`](super::Cursor::prove).
pub(super) fn prove(trail: &mut Trail<'_>, keys: &[B256]) -> Result<Vec<Bytes>> {
    let mut proof: Vec<(Path, Bytes)> = Vec::new();
    for key in keys {
        let mut next = Some(Path::ROOT);
        while let Some(path) = next {
            let under = Under::of(trail, &path)?;
            for (at, node) in under.nodes(|at| at.covers(key)) {
                if node.len() >= 32 && proof.iter().all(|(had, _)| *had != at) {
                    proof.push((at, node));
                }
            }
            next = under.subtrees.iter().map(|subtree| subtree.path).find(|path| path.covers(key));
        }
    }
    Ok(proof.into_iter().map(|(_, node)| node).collect())
}
