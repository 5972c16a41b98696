//! Computing the hashes of all branches from those of the pages. No branch is kept on disk, so
//! this is done whenever a store is opened.

use larkspur_trie::{NodeRef, Path, Tree, encode_branch, encode_extension};

use super::cell::Cell;
use super::trees::Index;
use crate::{Error, Result};

/// The node that starts at a cell, and the trie branch that it is or extends to, if any.
#[derive(Clone, Copy)]
struct Top {
    node: NodeRef,
    branch: Option<(Path, NodeRef)>,
}

/// Sets the hash of every branch.
pub(crate) fn rehash(index: &mut Index) -> Result<()> {
    for (tree, root) in Vec::from_iter(index.trees(Tree::Accounts)) {
        let mut wrong = Vec::new();
        hash(index, root, Path::ROOT, &mut wrong)?;
        for (path, node) in wrong {
            index.set_node(tree, &path, node);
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

/// After pages have been lost: the highest branches that have under two pages left, each with how many. Those have to
/// be replaced by their page, or emptied, before anything is hashed.
pub(crate) fn thin_branches(index: &Index) -> Vec<(Tree, Path, usize)> {
    let mut thin = Vec::new();
    for (tree, root) in index.trees(Tree::Accounts) {
        count_pages(index, (tree, Path::ROOT), root, &mut thin);
    }
    thin
}

fn count_pages(
    index: &Index,
    (tree, path): (Tree, Path),
    cell: Cell,
    thin: &mut Vec<(Tree, Path, usize)>,
) -> usize {
    let Cell::Branch { id, .. } = cell else { return usize::from(cell != Cell::Empty) };
    let thin_before = thin.len();
    let mut pages = 0;
    for (nibble, child) in (0..).zip(index.cells(id)) {
        pages += count_pages(index, (tree, path.child(nibble)), *child, thin);
    }
    if pages < 2 {
        thin.truncate(thin_before);
        thin.push((tree, path, pages));
    }
    pages
}
