//! Rehashing the branches of the index that lie above changed pages.
//!
//! Each branch is hashed once however many pages changed under it, and all branches of one height
//! are hashed together, whatever trees they are in.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Branches, EMPTY_ROOT, NodeRef, Path, Tree};

use super::changes::{BranchChange, Changes, Content, PageChange};
use super::planner::Planner;
use crate::Options;
use crate::cores::{BLOCK_PAGES_A_CORE, PARALLEL_PAGES, map_on_cores};
use crate::index::{Cell, Index};
use crate::pages::Weight;

/// The branches above this many pages are loaded into the processor's cache together, and are hashed
/// before they have left it.
const PREFETCHED_TOGETHER: usize = 128;

/// About how many branches a block changes for each page of a large state.
const BRANCHES_A_PAGE: usize = 3;

/// The branches above this many pages of one tree take a millisecond, and are hashed in sixteen parts.
const SHARED_OUT_PAGES: usize = 2 * PARALLEL_PAGES;

const NO_CELLS: &[Cell] = &[Cell::Empty; 16];

/// What a cell holds after the write.
#[derive(Clone, Copy, Debug)]
enum Outcome {
    Empty,
    Page {
        node: NodeRef,
        bytes: u64,
    },
    /// An index of [`Top::branches`].
    Branch(usize),
}

/// A branch that is to be hashed.
#[derive(Debug)]
struct Pending<'a> {
    path: Path,
    /// The last of the changed pages under it, if there is any.
    page: Option<u32>,
    old: &'a [Cell],
    /// Its changed children, as indexes of [`Top::changed`].
    changed: Range<usize>,
    /// If it has only one child, the first branch below that has more.
    extends_to: Option<usize>,
    height: usize,
    node: NodeRef,
}

struct Top<'a> {
    index: &'a Index,
    options: &'a Options,
    merge_bytes: u64,
    branches: Vec<Pending<'a>>,
    /// How many of those have been hashed.
    hashed: usize,
    changed: Vec<(usize, Outcome)>,
    /// The changed children so far of the branches that are being walked, outermost first.
    walked: Vec<(usize, Outcome)>,
    merges: Vec<(Tree, Path)>,
}

/// Adds to `out` the hashes above its page changes from `first` on, those of `trees` alone, and
/// returns the new root of each tree that changed, ascending.
pub(super) fn rehash_top(
    &Planner { index, options, merge_bytes, .. }: &Planner<'_>,
    out: &mut Changes,
    first: usize,
    trees: impl Fn(Tree) -> bool,
) -> Vec<(Tree, B256)> {
    let numbered = (first as u32..).zip(&out.pages[first..]);
    let mut pages = Vec::from_iter(numbered.filter(|(_, page)| trees(page.tree)));
    pages.sort_by(|(_, a), (_, b)| (&a.tree, &a.path).cmp(&(&b.tree, &b.path)));
    let mut top = Top::new(index, options, merge_bytes, pages.len());
    let mut roots = Vec::new();
    for pages in pages.chunk_by(|(_, a), (_, b)| a.tree == b.tree) {
        let tree = pages[0].1.tree;
        roots.push((tree, top.walk(tree, Path::ROOT, &index.root(tree), pages)));
    }
    top.hash();
    out.branches.extend(top.branches.iter().filter_map(|&Pending { page, path, node, .. }| {
        Some(BranchChange { page: page?, depth: path.depth() as u8, node })
    }));
    out.merges.append(&mut top.merges);
    let hash = |root| top.node(&root).map_or(EMPTY_ROOT, |node| node.hash());
    roots.into_iter().map(|(tree, root)| (tree, hash(root))).collect()
}

impl<'a> Top<'a> {
    /// One with room for the branches above so many `pages`.
    fn new(index: &'a Index, options: &'a Options, merge_bytes: u64, pages: usize) -> Self {
        Self {
            index,
            options,
            merge_bytes,
            branches: Vec::with_capacity(BRANCHES_A_PAGE * pages),
            hashed: 0,
            changed: Vec::with_capacity((BRANCHES_A_PAGE + 1) * pages),
            walked: Vec::new(),
            merges: Vec::new(),
        }
    }

    /// What `cell` becomes by the ascending `pages`, which are all at or under its `path`.
    fn walk(
        &mut self,
        tree: Tree,
        path: Path,
        cell: &Cell,
        pages: &[(u32, &PageChange)],
    ) -> Outcome {
        let (old, pages) = match (pages, cell) {
            ([(_, only)], _) if only.path == path => return outcome_of(&only.content),
            ([(_, cleared), below @ ..], _) if cleared.path == path => (NO_CELLS, below),
            (_, Cell::Branch { id, .. }) => (self.index.cells(*id), pages),
            _ => (NO_CELLS, pages),
        };
        let first = self.walked.len();
        self.walk_children(tree, path, old, pages);

        let changed = &self.walked[first..];
        let census = Census::of(old, changed);
        let Census { children, last, .. } = census;
        if let Some(bytes) = self.merged_bytes(path.depth(), old, changed, &census) {
            self.walked.truncate(first);
            self.merges.push((tree, path));
            let node = B256::ZERO.into();
            return if children == 0 { Outcome::Empty } else { Outcome::Page { node, bytes } };
        }
        // An extension is hashed from the branch that it leads to, even if that is unchanged.
        if children == 1 && changed.iter().all(|(nibble, _)| *nibble != last) {
            let outcome = self.walk(tree, path.child(last as u8), &old[last], &[]);
            self.walked.push((last, outcome));
        }
        let below = self.walked[first..].iter().filter_map(|(_, outcome)| match outcome {
            Outcome::Branch(at) => Some(*at),
            _ => None,
        });
        let height = below.clone().map(|at| self.branches[at].height + 1).max().unwrap_or(0);
        let lone = if children == 1 { below.clone().next() } else { None };
        let extends_to = lone.map(|at| self.branches[at].extends_to.unwrap_or(at));
        let start = self.changed.len();
        self.changed.extend(self.walked.drain(first..));
        let changed = start..self.changed.len();
        let node = B256::ZERO.into();
        let page = pages.iter().map(|(number, _)| *number).max();
        self.branches.push(Pending { path, page, old, changed, extends_to, height, node });
        Outcome::Branch(self.branches.len() - 1)
    }

    /// Adds to [`Self::walked`] what `pages` make of the `old` children of the branch at `path`.
    fn walk_children(
        &mut self,
        tree: Tree,
        path: Path,
        old: &[Cell],
        pages: &[(u32, &PageChange)],
    ) {
        let nibble_of = |(_, page): &(u32, &PageChange)| page.path.nibble(path.depth());
        let is_large = pages.len() > PREFETCHED_TOGETHER;
        let walk_child = |top: &mut Self, pages: &[(u32, &PageChange)]| {
            let nibble = nibble_of(&pages[0]);
            if is_large && pages.len() <= PREFETCHED_TOGETHER {
                if top.branches.len() > top.hashed + 2 * PREFETCHED_TOGETHER {
                    top.hash();
                }
                let keys = pages.iter().map(|(_, page)| (tree, page.path.first_key()));
                top.index.prefetch(keys, true);
            }
            let outcome = top.walk(tree, path.child(nibble), &old[usize::from(nibble)], pages);
            top.walked.push((nibble.into(), outcome));
        };
        let children = pages.chunk_by(|a, b| nibble_of(a) == nibble_of(b));
        if path != Path::ROOT || pages.len() < SHARED_OUT_PAGES {
            return children.for_each(|pages| walk_child(self, pages));
        }
        let cores = pages.len() / BLOCK_PAGES_A_CORE;
        let parts = map_on_cores(cores, self.options, &Vec::from_iter(children), |pages| {
            let mut part = Self::new(self.index, self.options, self.merge_bytes, pages.len());
            walk_child(&mut part, pages);
            part.hash();
            part
        });
        self.hash();
        for part in parts {
            self.append(part);
        }
    }

    /// Takes over what another thread has walked. The branches of both must all be hashed.
    fn append(&mut self, part: Self) {
        let first_branch = self.branches.len();
        let first_changed = self.changed.len();
        let moved = |(nibble, outcome)| match outcome {
            Outcome::Branch(at) => (nibble, Outcome::Branch(first_branch + at)),
            _ => (nibble, outcome),
        };
        self.changed.extend(part.changed.into_iter().map(moved));
        self.walked.extend(part.walked.into_iter().map(moved));
        self.merges.extend(part.merges);
        self.branches.extend(part.branches.into_iter().map(|branch| Pending {
            changed: first_changed + branch.changed.start..first_changed + branch.changed.end,
            extends_to: branch.extends_to.map(|at| first_branch + at),
            ..branch
        }));
        self.hashed = self.branches.len();
    }

    /// The size of all pages under a branch at `depth`, if they are to become one.
    fn merged_bytes(
        &self,
        depth: usize,
        old: &[Cell],
        changed: &[(usize, Outcome)],
        census: &Census,
    ) -> Option<u64> {
        // A plan rewrites only what its edits reach, so an unchanged branch stays however small it is.
        let may_merge = self.merge_bytes > 0 && !changed.is_empty();
        let is_small = may_merge && census.page_bytes < self.merge_bytes;
        if census.branches == 0 && (census.children < 2 || is_small) {
            return Some(census.page_bytes);
        }
        let is_too_small = |bytes| {
            bytes < self.options.least_page_bytes() || self.options.is_tiny_page(depth + 1, bytes)
        };
        if !may_merge || !census.least_page_bytes.is_some_and(is_too_small) {
            return None;
        }
        let mut weight = Weight::default();
        self.weigh(depth, old, changed, &mut weight);
        weight.must_merge(self.options).then_some(weight.bytes)
    }

    /// Adds the pages that a branch at `depth` has under it after the write, until they are heavy.
    fn weigh(&self, depth: usize, old: &[Cell], changed: &[(usize, Outcome)], weight: &mut Weight) {
        for (nibble, cell) in old.iter().enumerate() {
            if weight.is_heavy(self.options) {
                return;
            }
            let outcome = changed.iter().find(|(at, _)| *at == nibble).map(|(_, outcome)| outcome);
            match (outcome, cell) {
                (Some(Outcome::Empty), _) | (None, Cell::Empty) => {}
                (Some(Outcome::Page { bytes, .. }), _) => {
                    weight.add_page(depth + 1, *bytes, self.options)
                }
                (None, Cell::Page { stored, .. }) => {
                    weight.add_page(depth + 1, stored.bytes(), self.options)
                }
                (Some(Outcome::Branch(at)), _) => {
                    let Pending { old, changed, .. } = &self.branches[*at];
                    self.weigh(depth + 1, old, &self.changed[changed.clone()], weight);
                }
                (None, Cell::Branch { id, .. }) => {
                    self.weigh(depth + 1, self.index.cells(*id), &[], weight)
                }
            }
        }
    }

    fn node<'s>(&'s self, outcome: &'s Outcome) -> Option<&'s NodeRef> {
        match outcome {
            Outcome::Empty => None,
            Outcome::Page { node, .. } => Some(node),
            Outcome::Branch(at) => Some(&self.branches[*at].node),
        }
    }

    /// Hashes the branches that have been walked since the last time.
    fn hash(&mut self) {
        let first = std::mem::replace(&mut self.hashed, self.branches.len());
        let mut order =
            Vec::from_iter(self.branches[first..].iter().map(|it| it.height).zip(first..));
        order.sort_unstable();
        let mut done = 0;
        let mut hashed = Branches::default();
        for level in order.chunk_by(|a, b| a.0 == b.0) {
            for (_, at) in level {
                self.add_to(&mut hashed, &self.branches[*at]);
            }
            for ((_, at), node) in level.iter().zip(&hashed.nodes()[done..]) {
                self.branches[*at].node = *node;
            }
            done += level.len();
        }
    }

    fn add_to(&self, hashed: &mut Branches, branch: &Pending<'_>) {
        if let Some(Pending { path, node, .. }) = branch.extends_to.map(|at| &self.branches[at]) {
            return hashed.add_extension(branch.path.depth(), path, node);
        }
        let mut children: [_; 16] = std::array::from_fn(|nibble| branch.old[nibble].node_ref());
        for (nibble, outcome) in &self.changed[branch.changed.clone()] {
            children[*nibble] = self.node(outcome);
        }
        hashed.add((0..).zip(children).filter_map(|(nibble, child)| Some((nibble, child?))));
    }
}

fn outcome_of(content: &Content) -> Outcome {
    let Content::Page { node, base, record } = content else { return Outcome::Empty };
    Outcome::Page { node: *node, bytes: record.len() as u64 + base.map_or(0, |base| base.bytes()) }
}

/// What a branch has under it after the write.
#[derive(Default)]
struct Census {
    children: usize,
    branches: usize,
    /// The size of the children that are pages, and of the smallest.
    page_bytes: u64,
    least_page_bytes: Option<u64>,
    /// The nibble of its last child.
    last: usize,
}

impl Census {
    fn of(old: &[Cell], changed: &[(usize, Outcome)]) -> Self {
        let mut census = Self::default();
        let mut changed = changed.iter().peekable();
        for (nibble, cell) in old.iter().enumerate() {
            match (changed.next_if(|(at, _)| *at == nibble).map(|(_, outcome)| outcome), cell) {
                (Some(Outcome::Empty), _) | (None, Cell::Empty) => continue,
                (Some(Outcome::Branch(_)), _) | (None, Cell::Branch { .. }) => census.branches += 1,
                (Some(Outcome::Page { bytes, .. }), _) => census.add_page(*bytes),
                (None, Cell::Page { stored, .. }) => census.add_page(stored.bytes()),
            }
            census.children += 1;
            census.last = nibble;
        }
        census
    }

    fn add_page(&mut self, bytes: u64) {
        self.page_bytes += bytes;
        self.least_page_bytes = Some(self.least_page_bytes.unwrap_or(bytes).min(bytes));
    }
}
