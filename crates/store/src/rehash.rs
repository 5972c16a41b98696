//! Keeping the invariant: the new hashes of trees whose leaves change.
//!
//! Going down the kept branches toward the changes, we *gather* what the new tree is made of:
//! untouched subtrees by their hashes, touched small ones by their leaves. Hashing those parts
//! gives the root and the branches to keep, each computed once however many leaves changed under
//! it.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use larkspur_trie::{
    Branch, EMPTY_ROOT, Hashed, Hasher, Leaves, NodeRef, Parts, Path, Span, Subtree, Tree, precedes,
};
use rayon::prelude::*;

use crate::changes::{BranchChange, Changes};
use crate::{Cursor, Result, View};

/// With at least this many spans the work is spread over the cores. Waking them costs more CPU
/// than it saves time on an ordinary block.
pub(crate) const PARALLEL_SPANS: usize = 4096;

/// Trees that are hashed together, and that one thread takes at a time.
const CHUNK: usize = 128;

/// A patch with more spans is divided among the children of its top branch. What is hashed at once
/// then stays near a megabyte, within the processor's cache, however large the change.
const DIVIDE_SPANS: usize = 256;

/// Room for a typical small subtree's leaves.
const SMALL_SUBTREE_BYTES: usize = 2048;

/// A change to one tree: all old leaves in `spans` go, and `leaves` and `subtrees` come.
/// Every list ascends, and what comes lies inside the spans.
#[derive(Debug)]
pub(crate) struct Patch {
    pub tree: Tree,
    /// The old tree is known to be empty, or is being wiped.
    pub from_nothing: bool,
    pub spans: Vec<Span>,
    pub leaves: Leaves,
    pub subtrees: Vec<Subtree>,
    /// The kept branches of `subtrees`.
    pub branches: Vec<Branch>,
}

impl Patch {
    pub(crate) fn new(tree: Tree) -> Self {
        Self {
            tree,
            from_nothing: false,
            spans: Vec::new(),
            leaves: Leaves::default(),
            subtrees: Vec::new(),
            branches: Vec::new(),
        }
    }

    /// The last of `patches` if it is for `tree`, or else a new one.
    pub(crate) fn of(tree: Tree, patches: &mut Vec<Self>) -> &mut Self {
        if patches.last().is_none_or(|last| last.tree != tree) {
            patches.push(Self::new(tree));
        }
        let last = patches.len() - 1;
        &mut patches[last]
    }

    /// Its spans and leaves under `path`.
    fn under(&self, path: &Path) -> Self {
        let keys = self.leaves.keys();
        let from = keys.partition_point(|key| precedes(key, path.first_key()));
        let at = from..from + keys[from..].partition_point(|key| path.covers(key));
        let leaves = self.leaves.slice(at).map(|(key, value)| (*key, value)).collect();
        Self {
            spans: overlapping(&self.spans, path.span()).to_vec(),
            leaves,
            ..Self::new(self.tree)
        }
    }

    /// Sets one leaf, or deletes it if `value` is empty.
    pub(crate) fn set(&mut self, key: B256, value: &[u8]) {
        self.spans.push(Span::only(key));
        if !value.is_empty() {
            self.leaves.push(key, value);
        }
    }
}

impl Changes {
    /// Its leaves as patches, by ascending tree.
    pub(crate) fn patches(&self) -> Vec<Patch> {
        let mut patches = Vec::new();
        for (at, value) in &self.leaves {
            let patch = Patch::of(at.tree, &mut patches);
            patch.from_nothing = matches!(at.tree, Tree::Storage(of) if self.wipes.contains(&of));
            patch.set(at.key, value);
        }
        patches
    }
}

/// The root that each patch gives its tree. The changes to kept branches are added to `branches`.
pub(crate) fn rehash(
    view: &View,
    patches: &[Patch],
    branches: &mut Vec<BranchChange>,
) -> Result<Vec<B256>> {
    let parallel = patches.iter().map(|patch| patch.spans.len()).sum::<usize>() >= PARALLEL_SPANS;
    let mut roots = Vec::with_capacity(patches.len());
    for chunk in in_chunks(patches, parallel, |chunk| rehash_together(view, chunk, parallel))? {
        for Rehashed { top, changes } in chunk {
            roots.push(top.map_or(EMPTY_ROOT, |top| top.hash()));
            branches.extend(changes);
        }
    }
    Ok(roots)
}

/// The results of `work` on consecutive parts of `items`.
pub(crate) fn in_chunks<T: Sync, R: Send>(
    items: &[T],
    parallel: bool,
    work: impl Fn(&[T]) -> Result<R> + Sync + Send,
) -> Result<Vec<R>> {
    if parallel {
        items.par_chunks(CHUNK).map(work).collect()
    } else {
        items.chunks(CHUNK).map(work).collect()
    }
}

/// A tree or subtree after its patch.
#[derive(Default)]
struct Rehashed {
    top: Option<NodeRef>,
    changes: Vec<BranchChange>,
}

/// Rehashes several trees with one hasher, so that small ones fill its lanes.
fn rehash_together(view: &View, patches: &[Patch], parallel: bool) -> Result<Vec<Rehashed>> {
    let (mut cursor, mut hasher) = (view.cursor(), Hasher::default());
    let mut added = Vec::with_capacity(patches.len());
    for patch in patches {
        let root = if patch.from_nothing { None } else { view.branch(patch.tree, Path::ROOT)? };
        added.push(add(&mut cursor, patch, root, &mut hasher, parallel)?);
    }
    let hashed = hasher.finish();
    let finish = |(index, (patch, added)): (usize, (&Patch, Added))| {
        let new = patch.branches.iter().cloned().chain(kept_branches(&hashed, index));
        Rehashed { top: hashed.top(index), changes: added.finish(patch.tree, new) }
    };
    Ok(patches.iter().zip(added).enumerate().map(finish).collect())
}

/// What is known of a subtree's branches before its own hashes are.
#[derive(Default)]
struct Added {
    replaced: BTreeMap<Path, Branch>,
    changes: Vec<BranchChange>,
}

impl Added {
    /// All changes to kept branches, now that the `new` ones are known.
    fn finish(mut self, tree: Tree, new: impl Iterator<Item = Branch>) -> Vec<BranchChange> {
        for branch in new {
            let old = self.replaced.remove(&branch.path);
            let mask = old.map_or(Branch::ALL, |old| old.differences(&branch));
            if mask != 0 {
                self.changes.push(BranchChange::new(tree, &branch, mask));
            }
        }
        let gone = |path| BranchChange::new(tree, &Branch::empty(path), Branch::ALL);
        self.changes.extend(self.replaced.into_keys().map(gone));
        self.changes
    }
}

/// Gives `hasher` what is under `top` after the patch. Without a top, that is a whole small tree.
fn add(
    cursor: &mut Cursor<'_>,
    patch: &Patch,
    top: Option<Branch>,
    hasher: &mut Hasher,
    parallel: bool,
) -> Result<Added> {
    let depth = top.as_ref().map_or(0, |top| top.path.depth());
    let (mut old, mut changes) = (Old::default(), Vec::new());
    let mut leaves = &patch.leaves;
    let none = Leaves::default();
    match top {
        Some(top) => match divide(cursor.view, patch, &top, parallel)? {
            Some(children) => {
                for (child, below) in children {
                    old.subtrees.push(child);
                    changes.extend(below);
                }
                old.branches.insert(top.path, top);
                leaves = &none;
            }
            None => old.gather(cursor.view, patch.tree, top, &patch.spans)?,
        },
        None if patch.from_nothing => {}
        None => old.small.push(Path::ROOT),
    }
    let leaves = merge(cursor, patch, &old.small, leaves)?;
    old.subtrees.extend(&patch.subtrees);
    old.subtrees.sort_by_key(|subtree| subtree.path);
    hasher.add(Parts { subtrees: &old.subtrees, ..Parts::of(patch.tree.kind(), &leaves) }, depth);
    Ok(Added { replaced: old.branches, changes })
}

/// A child after its part of a patch, and the changes to the branches under it.
type Child = (Subtree, Vec<BranchChange>);

/// Rehashes each child of `top` by itself, if the patch is large and each is, and stays, a kept
/// branch just below it. Any other child might have to be hashed together with its siblings.
fn divide(view: &View, patch: &Patch, top: &Branch, parallel: bool) -> Result<Option<Vec<Child>>> {
    let next_to_top = |child: &&Subtree| child.kept && child.path.depth() == top.path.depth() + 1;
    let children: Vec<_> = top.subtrees().filter(next_to_top).collect();
    if patch.spans.len() <= DIVIDE_SPANS || !patch.subtrees.is_empty() || children.len() < 16 {
        return Ok(None);
    }
    let rehash_child = |child: &&Subtree| {
        let (mut hasher, branch) = (Hasher::default(), view.kept(patch.tree, child.path)?);
        let part = patch.under(&child.path);
        let added = add(&mut view.cursor(), &part, Some(branch), &mut hasher, parallel)?;
        let hashed = hasher.finish();
        let child = hashed.subtree(0, child.path).filter(|child| child.kept);
        Ok(child.map(|child| (child, added.finish(patch.tree, hashed.branches(0)))))
    };
    if parallel {
        children.par_iter().map(rehash_child).collect()
    } else {
        children.iter().map(rehash_child).collect()
    }
}

/// Those of the ascending `spans` that hold any of `keys`.
fn overlapping(spans: &[Span], keys: Span) -> &[Span] {
    let spans = &spans[spans.partition_point(|span| precedes(&span.last, &keys.first))..];
    &spans[..spans.partition_point(|span| !precedes(&keys.last, &span.first))]
}

/// What a patch leaves of a tree, and what it replaces.
#[derive(Default)]
struct Old {
    /// Untouched.
    subtrees: Vec<Subtree>,
    /// Small subtrees whose leaves are needed.
    small: Vec<Path>,
    /// Kept branches above a change.
    branches: BTreeMap<Path, Branch>,
}

impl Old {
    /// Sorts what is under `branch` by whether `spans` touch it.
    fn gather(&mut self, view: &View, tree: Tree, branch: Branch, spans: &[Span]) -> Result<()> {
        let (subtrees_before, small_before) = (self.subtrees.len(), self.small.len());
        for child in branch.subtrees() {
            let keys = child.path.span();
            match overlapping(spans, keys) {
                [] => self.subtrees.push(*child),
                spans if child.kept => {
                    self.gather(view, tree, view.kept(tree, child.path)?, spans)?
                }
                [span] if span.encloses(&keys) => {}
                _ => self.small.push(child.path),
            }
        }
        // A small subtree that may lose all its siblings would move up, which changes its top node.
        if let [only] = self.subtrees[subtrees_before..]
            && !only.kept
        {
            self.subtrees.pop();
            self.small.push(only.path);
            self.small[small_before..].sort();
        }
        self.branches.insert(branch.path, branch);
        Ok(())
    }
}

/// The leaves under `paths` that the patch does not drop, with `new` among them.
fn merge(cursor: &mut Cursor<'_>, patch: &Patch, paths: &[Path], new: &Leaves) -> Result<Leaves> {
    let mut merged = Leaves::with_capacity(new.bytes() + paths.len() * SMALL_SUBTREE_BYTES);
    let mut new = new.iter().peekable();
    for keys in paths.iter().map(Path::span) {
        let mut spans = overlapping(&patch.spans, keys).iter().peekable();
        cursor.scan_span(patch.tree, keys, |key, value| {
            while spans.next_if(|span| precedes(&span.last, key)).is_some() {}
            if spans.peek().is_none_or(|span| precedes(key, &span.first)) {
                while let Some((key, value)) = new.next_if(|(new, _)| precedes(new, key)) {
                    merged.push(*key, value);
                }
                merged.push(*key, value);
            }
            true
        })?;
    }
    new.for_each(|(key, value)| merged.push(*key, value));
    Ok(merged)
}

/// A hashed tree's new branches, and one at the root that leads to the top one if that is deeper.
fn kept_branches(hashed: &Hashed, index: usize) -> impl Iterator<Item = Branch> {
    let top = hashed.subtree(index, Path::ROOT).filter(|top| top.kept && top.path != Path::ROOT);
    hashed.branches(index).chain(top.map(|top| {
        let mut root = Branch::empty(Path::ROOT);
        root.children[usize::from(top.path.nibble(0))] = Some(top);
        root
    }))
}
