//! Keeping the invariant: the new hashes of trees whose leaves change.
//!
//! Going down the kept branches toward the changes, we *gather* what the new tree is made of:
//! untouched subtrees by their hashes, touched small ones by their leaves. Hashing those parts
//! gives the root and the branches to keep, each computed once however many leaves changed under it.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use larkspur_trie::{Branch, Hashed, Hasher, Leaves, Parts, Path, Span, Subtree, Tree, precedes};
use rayon::prelude::*;

use crate::changes::{BranchChange, Changes};
use crate::{Cursor, Result, View};

/// With at least this many spans the work is spread over the cores. Waking them costs more CPU
/// than it saves time on an ordinary block.
const PARALLEL_SPANS: usize = 4096;

/// Trees, or small subtrees of one, that one thread takes at a time.
const CHUNK: usize = 128;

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
        let (spans, leaves, subtrees, branches) = Default::default();
        Self { tree, from_nothing: false, spans, leaves, subtrees, branches }
    }

    /// The last of `patches` if it is for `tree`, or else a new one.
    pub(crate) fn of(tree: Tree, patches: &mut Vec<Self>) -> &mut Self {
        if patches.last().is_none_or(|last| last.tree != tree) {
            patches.push(Self::new(tree));
        }
        let last = patches.len() - 1;
        &mut patches[last]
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
        roots.extend(chunk.0);
        branches.extend(chunk.1);
    }
    Ok(roots)
}

/// The results of `work` on consecutive parts of `items`.
pub(crate) fn in_chunks<T: Sync, R: Send>(
    items: &[T],
    parallel: bool,
    work: impl Fn(&[T]) -> Result<R> + Sync + Send,
) -> Result<Vec<R>> {
    match parallel {
        true => items.par_chunks(CHUNK).map(work).collect(),
        false => items.chunks(CHUNK).map(work).collect(),
    }
}

fn rehash_together(
    view: &View,
    patches: &[Patch],
    parallel: bool,
) -> Result<(Vec<B256>, Vec<BranchChange>)> {
    let (mut cursor, mut hasher) = (view.cursor(), Hasher::default());
    let mut replaced = Vec::with_capacity(patches.len());
    for patch in patches {
        let mut old = Old::default();
        if !patch.from_nothing {
            match view.branch(patch.tree, Path::ROOT)? {
                Some(root) => old.gather(view, patch.tree, root, &patch.spans)?,
                None => old.small.push(Path::ROOT),
            }
        }
        let leaves = match parallel && old.small.len() > CHUNK {
            true => in_chunks(&old.small, true, |some| {
                Ok(vec![survivors(&mut view.cursor(), patch, some)?])
            })?
            .concat(),
            false => vec![survivors(&mut cursor, patch, &old.small)?],
        };
        let leaves = merge(leaves.iter().flat_map(Leaves::iter), &patch.leaves);
        old.subtrees.extend(&patch.subtrees);
        old.subtrees.sort_by_key(|subtree| subtree.path);
        hasher.add(Parts { subtrees: &old.subtrees, ..Parts::of(patch.tree.kind(), &leaves) }, 0);
        replaced.push(old.branches);
    }
    let hashed = hasher.finish();
    let mut changes = Vec::new();
    for (index, (patch, old)) in patches.iter().zip(replaced).enumerate() {
        let new = patch.branches.iter().cloned().chain(kept_branches(&hashed, index));
        compare(patch.tree, old, new, &mut changes);
    }
    Ok(((0..patches.len()).map(|index| hashed.root(index)).collect(), changes))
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
    fn gather(&mut self, view: &View, tree: Tree, branch: Branch, spans: &[Span]) -> Result<()> {
        let (subtrees_before, small_before) = (self.subtrees.len(), self.small.len());
        for child in branch.subtrees() {
            let keys = child.path.span();
            let spans = &spans[spans.partition_point(|span| precedes(&span.last, &keys.first))..];
            match &spans[..spans.partition_point(|span| !precedes(&keys.last, &span.first))] {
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

/// The leaves under `paths` that the patch does not drop.
fn survivors(cursor: &mut Cursor<'_>, patch: &Patch, paths: &[Path]) -> Result<Leaves> {
    let mut leaves = Leaves::default();
    for keys in paths.iter().map(Path::span) {
        let mut next = patch.spans.partition_point(|span| precedes(&span.last, &keys.first));
        cursor.scan_span(patch.tree, keys, |key, value| {
            next += patch.spans[next..].iter().take_while(|span| precedes(&span.last, key)).count();
            if patch.spans.get(next).is_none_or(|span| precedes(key, &span.first)) {
                leaves.push(*key, value);
            }
            true
        })?;
    }
    Ok(leaves)
}

fn merge<'a>(old: impl Iterator<Item = (&'a B256, &'a [u8])>, new: &Leaves) -> Leaves {
    let (mut merged, mut new) = (Leaves::with_capacity(new.bytes()), new.iter().peekable());
    for (key, value) in old {
        while let Some((key, value)) = new.next_if(|(new, _)| precedes(new, key)) {
            merged.push(*key, value);
        }
        merged.push(*key, value);
    }
    new.for_each(|(key, value)| merged.push(*key, value));
    merged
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

fn compare(
    tree: Tree,
    mut old: BTreeMap<Path, Branch>,
    new: impl Iterator<Item = Branch>,
    changes: &mut Vec<BranchChange>,
) {
    for branch in new {
        let mask = old.remove(&branch.path).map_or(Branch::ALL, |old| old.differences(&branch));
        if mask != 0 {
            changes.push(BranchChange { tree, branch, mask });
        }
    }
    let gone = |path| BranchChange { tree, branch: Branch::empty(path), mask: Branch::ALL };
    changes.extend(old.into_keys().map(gone));
}
