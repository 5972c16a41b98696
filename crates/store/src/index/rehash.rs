//! Computing the hashes of all branches from those of the pages. No branch is kept on disk, so
//! this is done whenever a store is opened.

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use larkspur_trie::{EMPTY_ROOT, NodeRef, Path, Tree, encode_branch, encode_extension};
use rayon::prelude::*;

use super::cell::{BranchId, Cell};
use super::trees::{Index, Undo};
use crate::{Error, Result};

/// An index with fewer branches is hashed before other threads would help.
const SHARED_OUT_BRANCHES: usize = 1 << 14;

/// The trees whose new hashes wait in memory together.
const TREES_TOGETHER: usize = 1024;

/// The node that starts at a cell, and the trie branch that it is or extends to, if any.
#[derive(Clone, Copy)]
struct Top {
    node: NodeRef,
    branch: Option<(Path, NodeRef)>,
}

/// Sets the hash of every branch.
pub(crate) fn rehash(index: &mut Index) -> Result<()> {
    for trees in Vec::from_iter(index.trees(Tree::Accounts)).chunks(TREES_TOGETHER) {
        let wrong_in = |(_, root): &(Tree, Cell)| {
            let mut wrong = Vec::new();
            hash(index, *root, Path::ROOT, &mut wrong).map(|_| wrong)
        };
        let wrong: Result<Vec<_>> = if index.branch_count() < SHARED_OUT_BRANCHES {
            trees.iter().map(wrong_in).collect()
        } else {
            trees.par_iter().map(wrong_in).collect()
        };
        for ((tree, _), wrong) in trees.iter().zip(wrong?) {
            for (path, node) in wrong {
                index.set_node(*tree, &path, node);
            }
        }
    }
    Ok(())
}

/// Whether every branch has the hash that the pages under it give.
pub(crate) fn hashes_match(index: &Index) -> Result<bool> {
    let mut wrong = Vec::new();
    for (_, root) in index.trees(Tree::Accounts) {
        hash(index, root, Path::ROOT, &mut wrong)?;
    }
    Ok(wrong.is_empty())
}

/// Hashes what is under `cell`, and lists the branches whose hashes are not what they should be.
fn hash(
    index: &Index,
    cell: Cell,
    path: Path,
    wrong: &mut Vec<(Path, NodeRef)>,
) -> Result<Option<Top>> {
    let Cell::Branch { node: had, id } = cell else {
        return Ok(cell.node().map(|node| Top { node, branch: None }));
    };
    let mut children = [None; 16];
    for (nibble, child) in (0..).zip(index.cells(id)) {
        children[usize::from(nibble)] = hash(index, *child, path.child(nibble), wrong)?;
    }
    let lone = || Error::Damaged(format!("pages are missing under {path:?}"));
    let top = join(path, &children).ok_or_else(lone)?;
    if top.node != had {
        wrong.push((path, top.node));
    }
    Ok(Some(top))
}

/// The branch at `path` that has these children. Nothing, if it has none, or only a page.
fn join(path: Path, children: &[Option<Top>; 16]) -> Option<Top> {
    let mut encoded = Vec::with_capacity(600);
    let below = if children.iter().flatten().count() > 1 {
        encode_branch(&children.map(|child| child.map(|top| top.node)), &mut encoded);
        None
    } else {
        let (below, branch) = children.iter().flatten().next()?.branch?;
        encode_extension(path.depth(), &below, &branch, &mut encoded);
        Some((below, branch))
    };
    let node = NodeRef::to(&encoded);
    Some(Top { node, branch: below.or(Some((path, node))) })
}

/// A branch would be left with a single page, which no writer does.
#[derive(Clone, Copy)]
struct Lone;

/// Works out the roots that a tree would have without some of its pages.
pub(crate) struct Without<'a> {
    index: &'a Index,
    tree: Tree,
    /// The branches with all of their pages.
    whole: HashMap<BranchId, Result<Option<Top>, Lone>>,
    /// How many branches it has hashed so far.
    pub hashes: usize,
}

impl<'a> Without<'a> {
    pub(crate) fn new(index: &'a Index, tree: Tree) -> Self {
        Self { index, tree, whole: HashMap::default(), hashes: 0 }
    }

    /// The root without these pages, which ascend. Nothing, if no writer would have left the rest as they are.
    pub(crate) fn root(&mut self, pages: &[Path]) -> Option<B256> {
        let top = self.hash(self.index.root(self.tree), Path::ROOT, pages).ok()?;
        Some(top.map_or(EMPTY_ROOT, |top| top.node.hash()))
    }

    fn hash(&mut self, cell: Cell, path: Path, pages: &[Path]) -> Result<Option<Top>, Lone> {
        let Cell::Branch { id, .. } = cell else {
            return Ok(cell
                .node()
                .filter(|_| pages.is_empty())
                .map(|node| Top { node, branch: None }));
        };
        if !pages.is_empty() {
            return self.hash_branch(id, path, pages);
        }
        if let Some(top) = self.whole.get(&id) {
            return *top;
        }
        let top = self.hash_branch(id, path, pages);
        self.whole.insert(id, top);
        top
    }

    fn hash_branch(
        &mut self,
        id: BranchId,
        path: Path,
        mut pages: &[Path],
    ) -> Result<Option<Top>, Lone> {
        self.hashes += 1;
        let mut children = [None; 16];
        for (nibble, child) in (0..).zip(self.index.cells(id)) {
            let count = pages.partition_point(|page| page.nibble(path.depth()) == nibble);
            children[usize::from(nibble)] =
                self.hash(*child, path.child(nibble), &pages[..count])?;
            pages = &pages[count..];
        }
        if children.iter().all(Option::is_none) {
            return Ok(None);
        }
        join(path, &children).map(Some).ok_or(Lone)
    }
}

/// After pages have been lost: removes the branches that have none left, and returns the highest of
/// those that have only one. That page must be moved up there before anything is hashed.
pub(crate) fn prune(index: &mut Index) -> Vec<(Tree, Path)> {
    let mut lone = Vec::new();
    for (tree, root) in Vec::from_iter(index.trees(Tree::Accounts)) {
        count_pages(index, (tree, Path::ROOT), root, &mut lone);
    }
    lone
}

fn count_pages(
    index: &mut Index,
    (tree, path): (Tree, Path),
    cell: Cell,
    lone: &mut Vec<(Tree, Path)>,
) -> usize {
    let Cell::Branch { id, .. } = cell else { return usize::from(cell != Cell::Empty) };
    let mut pages = 0;
    let lone_before = lone.len();
    for nibble in 0..16 {
        let child = index.cells(id)[usize::from(nibble)];
        pages += count_pages(index, (tree, path.child(nibble)), child, lone);
    }
    if pages == 0 {
        index.set(tree, &path, Cell::Empty, Undo::Replace);
    } else if pages == 1 {
        lone.truncate(lone_before);
        lone.push((tree, path));
    }
    pages
}
