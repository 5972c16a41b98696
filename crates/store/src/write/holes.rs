//! Keeping true that the newest record under each branch of the index names that branch's [`Holes`].
//!
//! A write that replaces such a record has a newer one under the same branch, which takes over. If it only
//! empties paths there, another page gets its delta again. Where keys are hashes, a complete tree has no holes,
//! and a write that only changes its pages is not looked at.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::map::HashSet;
use larkspur_trie::{Path, Tree};

use super::changes::{Changes, Content};
use crate::Result;
use crate::error::unless_damaged;
use crate::files::{Location, Log, RecordKind};
use crate::index::{Cell, Index, IndexedPage};
use crate::pages::Holes;

/// The trees that may have holes.
#[derive(Debug)]
pub(super) struct HoledTrees(HashSet<Tree>);

impl HoledTrees {
    pub(super) fn of(index: &Index) -> Self {
        let trees = index.trees(Tree::Accounts).map(|(tree, _)| tree);
        Self(trees.filter(|tree| has_hole(index, *tree)).collect())
    }

    /// Drops those that have none any more.
    pub(super) fn forget_filled(&mut self, index: &Index) {
        self.0.retain(|tree| has_hole(index, *tree));
    }

    /// Has the records of `changes` name the holes that it leaves in the branches above them.
    pub(super) fn name_holes(
        &mut self,
        (log, index): (&Log, &Index),
        changes: &mut Changes,
    ) -> Result<()> {
        let new = changes.pages.iter().filter(|it| it.revert.is_none() && it.path.depth() > 0);
        let reshaped = HashSet::<Tree>::from_iter(new.map(|page| page.tree));
        let mut touched = Vec::new();
        for (at, page) in changes.pages.iter().enumerate() {
            if self.0.contains(&page.tree) || reshaped.contains(&page.tree) {
                touched.push(Touched { tree: page.tree, path: page.path, at });
            }
        }
        touched.sort();
        let mut namer = Namer { log, index, changes, holes: BTreeMap::new(), has_hole: false };
        for touched in touched.chunk_by(|a, b| a.tree == b.tree) {
            let tree = touched[0].tree;
            namer.cell((tree, Path::ROOT), index.root(tree), touched)?;
            if std::mem::take(&mut namer.has_hole) {
                self.0.insert(tree);
            }
        }
        let holes = namer.holes;
        changes.put_holes(&holes);
        Ok(())
    }

    /// The pages whose newest record lacks holes that it should name, as in format 10. The holes that `lost` pages have
    /// left count as lacking, since an earlier record of those may be newer than the one that names them.
    pub(super) fn lacking(
        &self,
        (log, index): (&Log, &Index),
        lost: &[(Tree, Path)],
    ) -> Result<Vec<IndexedPage>> {
        let lost = BTreeSet::from_iter(lost.iter().copied());
        let has_lost = |tree, branch: Path| {
            let next = lost.range((tree, branch)..).next();
            next.is_some_and(|(of, page)| *of == tree && branch.leads_to(page))
        };
        let mut branches = Vec::new();
        for (tree, root) in index.trees(Tree::Accounts).filter(|it| self.0.contains(&it.0)) {
            newest_under(index, (tree, Path::ROOT), root, &mut |page, branch, children| {
                branches.push((page, (branch, children)));
            });
        }
        branches.sort_by_key(|(page, _)| newest_record(page));
        let mut lacking = Vec::new();
        for of_page in branches.chunk_by(|a, b| a.0.stored == b.0.stored) {
            let page = of_page[0].0;
            let Some(holes) = unless_damaged(read_holes(log, &page))? else { continue };
            let named = Vec::from_iter(holes.branches(&page.path));
            if !of_page
                .iter()
                .all(|(_, branch)| named.contains(branch) && !has_lost(page.tree, branch.0))
            {
                lacking.push(page);
            }
        }
        Ok(lacking)
    }
}

fn has_hole(index: &Index, tree: Tree) -> bool {
    fn is_under(index: &Index, cell: &Cell) -> bool {
        let Cell::Branch { id, .. } = cell else { return false };
        index.cells(*id).iter().any(|child| matches!(child, Cell::Empty) || is_under(index, child))
    }
    is_under(index, &index.root(tree))
}

fn newest_record(page: &IndexedPage) -> Location {
    page.stored.delta().unwrap_or(page.stored.base())
}

fn read_holes(log: &Log, page: &IndexedPage) -> Result<Holes> {
    let kind = if page.stored.delta().is_some() { RecordKind::Delta } else { RecordKind::Page };
    let mut buffer = vec![0; newest_record(page).bytes() as usize];
    let body = log.read(newest_record(page), kind, &mut buffer)?;
    Ok(Holes::take(&mut &buffer[body])?)
}

/// The page under `cell` that has the newest record. `visit` is shown that page, the path and the children of
/// each branch there that has a hole.
fn newest_under(
    index: &Index,
    (tree, path): (Tree, Path),
    cell: Cell,
    visit: &mut impl FnMut(IndexedPage, Path, u16),
) -> Option<IndexedPage> {
    let id = match cell {
        Cell::Empty => return None,
        Cell::Page { node, stored } => return Some(IndexedPage { tree, path, node, stored }),
        Cell::Branch { id, .. } => id,
    };
    let mut children = 0;
    let under = (0..).zip(index.cells(id)).filter_map(|(nibble, child)| {
        let page = newest_under(index, (tree, path.child(nibble)), *child, visit)?;
        children |= 1 << nibble;
        Some(page)
    });
    let newest = under.max_by_key(newest_record)?;
    if children != u16::MAX {
        visit(newest, path, children);
    }
    Some(newest)
}

/// A path that a write sets, and which of [`Changes::pages`] does that.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Touched {
    tree: Tree,
    path: Path,
    at: usize,
}

/// What a write leaves under a path.
#[derive(Clone, Copy)]
enum Left {
    Nothing,
    /// Only pages that it does not write. Some are under this path, which has this cell.
    Old(Path, Cell),
    /// Of the records that it writes there, this one of [`Changes::pages`] has the last.
    Written(usize),
}

struct Namer<'a> {
    log: &'a Log,
    index: &'a Index,
    changes: &'a mut Changes,
    /// What some of [`Changes::pages`] are to name.
    holes: BTreeMap<usize, Holes>,
    has_hole: bool,
}

impl Namer<'_> {
    /// Names the holes under `path`, which had `cell`. `touched` is all that the write sets there, in the order of the paths.
    fn cell(&mut self, place: (Tree, Path), cell: Cell, touched: &[Touched]) -> Result<Left> {
        let path = place.1;
        let (here, below) = touched.split_at(touched.partition_point(|it| it.path == path));
        let Some(last) = here.last() else {
            return match (below, cell) {
                ([], Cell::Empty) => Ok(Left::Nothing),
                ([], _) => Ok(Left::Old(path, cell)),
                _ => self.branch(place, cell, below),
            };
        };
        let later = Vec::from_iter(below.iter().copied().filter(|it| it.at > last.at));
        match self.changes.pages[last.at].content {
            _ if !later.is_empty() => self.branch(place, Cell::Empty, &later),
            Content::Empty => Ok(Left::Nothing),
            Content::Page { .. } => Ok(Left::Written(last.at)),
        }
    }

    /// The same, where the write sets only paths below.
    fn branch(&mut self, place: (Tree, Path), cell: Cell, mut below: &[Touched]) -> Result<Left> {
        let (tree, path) = place;
        let mut children = 0u16;
        let mut left = Left::Nothing;
        for nibble in 0..16 {
            let child = match cell {
                Cell::Branch { id, .. } => self.index.cells(id)[usize::from(nibble)],
                _ => Cell::Empty,
            };
            let count = below.partition_point(|it| it.path.nibble(path.depth()) == nibble);
            let found = self.cell((tree, path.child(nibble)), child, &below[..count])?;
            below = &below[count..];
            left = match (left, found) {
                (_, Left::Nothing) => continue,
                (Left::Written(a), Left::Written(b)) if self.start(a) > self.start(b) => left,
                (Left::Nothing, _) | (_, Left::Written(_)) => found,
                _ => left,
            };
            children |= 1 << nibble;
        }
        if children == u16::MAX {
            return Ok(left);
        }
        self.has_hole = true;
        if let Left::Old(path, cell) = left {
            // Mending drops a page that cannot be read, and that write names these holes.
            let page = self.first_page((tree, path), cell);
            if unless_damaged(self.changes.renew_delta(self.log, &page))?.is_some() {
                // It also takes over from the records that name the holes further down.
                let renewed = Touched { tree, path: page.path, at: self.changes.pages.len() - 1 };
                left = self.cell((tree, path), cell, &[renewed])?;
            }
        }
        if let Left::Written(at) = left {
            self.holes.entry(at).or_default().add(path.depth(), children);
        }
        Ok(left)
    }

    fn start(&self, at: usize) -> Option<usize> {
        self.changes.pages[at].content.record().map(|record| record.start)
    }

    fn first_page(&self, (tree, path): (Tree, Path), cell: Cell) -> IndexedPage {
        match cell {
            Cell::Page { node, stored } => IndexedPage { tree, path, node, stored },
            Cell::Branch { id, .. } => {
                let mut children = (0..).zip(self.index.cells(id));
                let (nibble, child) =
                    children.find(|it| *it.1 != Cell::Empty).expect("a branch has a child");
                self.first_page((tree, path.child(nibble)), *child)
            }
            Cell::Empty => unreachable!("something is left there"),
        }
    }
}
