//! The index itself: its branches, and the ways in which they change.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::mem;

use alloy_primitives::B256;
use alloy_primitives::map::{B256Map, B256Set, HashMap};
use larkspur_trie::{EMPTY_ROOT, NodeRef, Path, Tree};
use twox_hash::XxHash3_64;

use super::cell::{BranchId, Cell};
use super::codes::Codes;
use super::history::{Children, History, Link, Version};
use crate::files::Location;
use crate::pages::Stored;

/// How the versions before a change see the cell that it sets.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Undo<'a> {
    /// They see the cell as it was, and need the records that it named.
    Replace,
    /// They see the new page with these changes applied to it. None, if it has only been moved.
    Revert(&'a [u8]),
}

/// A page that was split, merged or dropped, and that only the versions before that read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HeldPage {
    pub node: NodeRef,
    pub stored: Stored,
    /// The first version that does not read it.
    pub replaced_at: Version,
    holder: Holder,
}

/// Where the cell of a [`HeldPage`] is.
#[derive(Clone, Copy, Debug)]
enum Holder {
    /// Among the replaced cells of its version's layer.
    Layer(usize),
    /// In a branch that was replaced whole.
    Branch(BranchId, usize),
}

#[derive(Debug, Default)]
pub(super) struct Branch {
    /// Sixteen, or one in the branch that holds the root of a tree.
    pub(super) cells: Box<[Cell]>,
    pub(super) latest: Link,
}

/// See the [module](super).
#[derive(Debug, Default)]
pub(crate) struct Index {
    /// The trees that have pages. Inline storage is not here.
    trees: HashMap<Tree, BranchId>,
    /// The same trees, in order.
    order: BTreeSet<Tree>,
    pub(super) branches: Vec<Branch>,
    free: Vec<BranchId>,
    pub(super) history: History,
    /// See [`Self::pages_digest`].
    pages_digest: u64,
    codes: Codes,
    /// See [`Self::codes_digest`].
    codes_digest: u64,
    /// See [`Meta::orphans`](crate::meta::Meta::orphans). Each has the first version whose readers
    /// see its tree, which is the last of all while it is an orphan.
    hidden: B256Map<Version>,
}

impl Index {
    /// The trees from `first` on, with their root cells.
    pub(crate) fn trees(&self, first: Tree) -> impl Iterator<Item = (Tree, Cell)> {
        let roots = self.order.range(first..).map(|tree| (*tree, self.root(*tree)));
        roots.filter(|(_, cell)| *cell != Cell::Empty)
    }

    /// How many trees have pages at any version that is read.
    pub(crate) fn tree_count(&self) -> usize {
        self.trees.len()
    }

    /// The first account from `key` on whose storage may have pages at any version that is read.
    pub(crate) fn next_with_pages(&self, key: B256) -> Option<B256> {
        self.order.range(Tree::Storage(key)..).next()?.account()
    }

    /// The cell at the root of a tree.
    pub(crate) fn root(&self, tree: Tree) -> Cell {
        self.trees.get(&tree).map_or(Cell::Empty, |id| self.cells(*id)[0])
    }

    /// The root hash of a tree's pages.
    pub(crate) fn root_hash(&self, tree: Tree) -> B256 {
        self.root(tree).node().map_or(EMPTY_ROOT, |node| node.hash())
    }

    #[inline]
    pub(crate) fn cells(&self, id: BranchId) -> &[Cell] {
        &self.branches[id.0 as usize].cells
    }

    /// The most branches that it has had.
    pub(super) fn branch_count(&self) -> usize {
        self.branches.len()
    }

    /// It has no more pages than this.
    pub(crate) fn most_pages(&self) -> usize {
        16 * self.branch_count() + self.tree_count()
    }

    /// The cell at exactly `path`, or an empty one if a page lies above that.
    pub(crate) fn cell(&self, tree: Tree, path: &Path) -> Cell {
        (0..path.depth()).fold(self.root(tree), |cell, depth| match cell {
            Cell::Branch { id, .. } => self.cells(id)[usize::from(path.nibble(depth))],
            _ => Cell::Empty,
        })
    }

    /// Where the page at or above `path` is, if there is one.
    pub(crate) fn page_above(&self, tree: Tree, path: &Path) -> Option<Stored> {
        let cell = (0..path.depth()).fold(self.root(tree), |cell, depth| match cell {
            Cell::Branch { id, .. } => self.cells(id)[usize::from(path.nibble(depth))],
            _ => cell,
        });
        cell.stored()
    }

    /// Whether the page at `path` is the one that `stored` is a delta for, if it is a delta.
    pub(crate) fn has_base_of(&self, tree: Tree, path: &Path, stored: &Stored) -> bool {
        stored.delta().is_none()
            || matches!(self.cell(tree, path), Cell::Page { stored: now, .. } if now.base() == stored.base())
    }

    /// Brings the cells on the way to each key into the processor's cache, and with `siblings` the
    /// rest of their branches. Going down to many keys a level at a time, it waits for a dozen loads
    /// from memory at once, where whoever follows one key waits for each in turn.
    pub(crate) fn prefetch<'a>(
        &self,
        keys: impl Iterator<Item = (Tree, &'a B256)>,
        siblings: bool,
    ) {
        let holder = |(tree, key)| Some((*self.trees.get(&tree)?, 0, key));
        let mut level = Vec::from_iter(keys.filter_map(holder));
        let mut branches = Vec::with_capacity(level.len());
        for depth in 0..64 {
            branches.clear();
            branches.extend(level.iter().map(|(id, ..)| self.cells(*id)));
            for (cells, (_, nibble, _)) in branches.iter().zip(&level) {
                let cells = if siblings { cells } else { &cells[*nibble..=*nibble] };
                for cell in cells {
                    _ = black_box(cell.node_ref().is_some());
                }
                // A cell seldom lies in one line of the cache.
                black_box(cells[cells.len() - 1]);
            }
            let mut branches = branches.iter();
            level.retain_mut(|(id, nibble, key)| {
                let cell = branches.next().map(|cells| &cells[*nibble]);
                let Some(Cell::Branch { id: below, .. }) = cell else { return false };
                *id = *below;
                *nibble = larkspur_trie::nibble(key, depth).into();
                true
            });
            if level.is_empty() {
                return;
            }
        }
    }

    /// The root cell that readers of `version` see, unless the tree has no pages for them.
    pub(crate) fn root_at(&self, tree: Tree, version: Version) -> Option<Children> {
        let shown_from = tree.account().and_then(|account| self.hidden.get(&account));
        let is_hidden = shown_from.is_some_and(|first| version < *first);
        self.root_even_if_hidden(tree, version).filter(|_| !is_hidden)
    }

    /// The same, also for a tree whose account is lost.
    pub(crate) fn root_even_if_hidden(&self, tree: Tree, version: Version) -> Option<Children> {
        let id = self.trees.get(&tree)?;
        Some(self.children_at(*id, version)).filter(|it| it.cells() != [Cell::Empty])
    }

    /// A branch's cells at `version`, whose layers must not have expired.
    pub(crate) fn children_at(&self, id: BranchId, version: Version) -> Children {
        let Branch { cells, latest } = &self.branches[id.0 as usize];
        self.history.cells_at(id, cells, *latest, version)
    }

    /// The changes that take the page at `nibble` of `children` back to their version, in order.
    pub(crate) fn reverts(&self, children: &Children, nibble: usize) -> Vec<Vec<u8>> {
        self.history.reverts(children, nibble)
    }

    /// The memory that earlier versions take.
    pub(crate) fn history_bytes(&self) -> usize {
        self.history.memory_bytes()
    }

    pub(crate) fn version(&self) -> Version {
        self.history.version()
    }

    /// Starts the next version. Until the first, changes leave no history.
    pub(crate) fn begin_version(&mut self) {
        self.history.begin();
    }

    /// The oldest version that stays readable if the history may take `bytes` of memory.
    pub(crate) fn oldest_within(&self, bytes: usize) -> Version {
        self.history.oldest_within(bytes)
    }

    /// Sets the cell at `path`, and returns the one that was there. Branches are made above it
    /// where there are none, and their hashes must be set afterwards.
    pub(crate) fn set(&mut self, tree: Tree, path: &Path, cell: Cell, undo: Undo<'_>) -> Cell {
        let (id, nibble) = self.make_way(tree, path);
        let Undo::Revert(revert) = undo else {
            if *path == Path::ROOT
                && cell == Cell::Empty
                && let Some(layer) = self.history.newest()
            {
                layer.emptied.push(tree);
            }
            return self.replace(id, nibble, cell);
        };
        let Branch { cells, latest } = &mut self.branches[id.0 as usize];
        let old = mem::replace(&mut cells[nibble], cell);
        let Cell::Page { node, .. } = old else { panic!("only a page can be reverted to") };
        if !revert.is_empty() {
            self.history.node_changes(latest, nibble, node, revert);
        }
        self.pages_digest ^= self.digest_under(old) ^ self.digest_under(cell);
        old
    }

    /// Sets the hash of the branch at `path`.
    pub(crate) fn set_node(&mut self, tree: Tree, path: &Path, node: NodeRef) {
        let (id, nibble) = self.make_way(tree, path);
        let Branch { cells, latest } = &mut self.branches[id.0 as usize];
        let old = cells[nibble].node().expect("the cell is a branch");
        if old != node {
            self.history.node_changes(latest, nibble, old, &[]);
            cells[nibble].set_node(node);
        }
    }

    /// The branch and the nibble of the cell at `path`. Missing branches above it are made.
    fn make_way(&mut self, tree: Tree, path: &Path) -> (BranchId, usize) {
        let mut parent = self.holder_of(tree);
        for depth in 0..path.depth() {
            let nibble = nibble_above(path, depth);
            parent = if let Cell::Branch { id, .. } = self.cells(parent)[nibble] {
                id
            } else {
                let id = self.new_branch(16);
                self.replace(parent, nibble, Cell::Branch { node: B256::ZERO.into(), id });
                id
            };
        }
        (parent, nibble_above(path, path.depth()))
    }

    /// The branch that holds the root of `tree`, which is made if there is none.
    pub(super) fn holder_of(&mut self, tree: Tree) -> BranchId {
        self.trees.get(&tree).copied().unwrap_or_else(|| {
            let id = self.new_branch(1);
            self.trees.insert(tree, id);
            self.order.insert(tree);
            id
        })
    }

    fn replace(&mut self, id: BranchId, nibble: usize, cell: Cell) -> Cell {
        self.pages_digest ^= self.digest_under(self.cells(id)[nibble]) ^ self.digest_under(cell);
        let Branch { cells, latest } = &mut self.branches[id.0 as usize];
        let old = mem::replace(&mut cells[nibble], cell);
        if self.history.newest().is_some() {
            self.history.cell_changes(latest, nibble, old);
        } else {
            self.free_under(old);
        }
        old
    }

    pub(super) fn new_branch(&mut self, cells: usize) -> BranchId {
        let id = self.free.pop().unwrap_or_else(|| {
            self.branches.push(Branch::default());
            BranchId(self.branches.len() as u32 - 1)
        });
        self.branches[id.0 as usize].cells = vec![Cell::Empty; cells].into();
        id
    }

    fn free_under(&mut self, cell: Cell) {
        if let Cell::Branch { id, .. } = cell {
            self.free_branch(id);
        }
    }

    fn free_branch(&mut self, id: BranchId) {
        let Branch { cells, .. } = mem::take(&mut self.branches[id.0 as usize]);
        self.free.push(id);
        for cell in cells {
            self.free_under(cell);
        }
    }

    /// Shows `visit` the pages that only earlier versions read.
    pub(crate) fn held_pages(&self, mut visit: impl FnMut(HeldPage)) {
        for (version, at, cell) in self.history.replaced() {
            self.held_under(cell, (version, Holder::Layer(at)), &mut visit);
        }
    }

    fn held_under(
        &self,
        cell: Cell,
        (replaced_at, holder): (Version, Holder),
        visit: &mut impl FnMut(HeldPage),
    ) {
        match cell {
            Cell::Empty => {}
            Cell::Page { node, stored } => visit(HeldPage { node, stored, replaced_at, holder }),
            Cell::Branch { id, .. } => {
                for (nibble, cell) in self.cells(id).iter().enumerate() {
                    self.held_under(*cell, (replaced_at, Holder::Branch(id, nibble)), visit);
                }
            }
        }
    }

    /// Whether some version still reads `page`.
    pub(crate) fn holds(&self, page: &HeldPage) -> bool {
        self.history.has_layer(page.replaced_at)
    }

    /// Notes that the records of a page that it [holds](Self::holds) have been copied.
    pub(crate) fn move_held(&mut self, page: &HeldPage, copy: Stored) {
        let cell = match page.holder {
            Holder::Layer(at) => self.history.replaced_mut(page.replaced_at, at),
            Holder::Branch(id, nibble) => &mut self.branches[id.0 as usize].cells[nibble],
        };
        let Cell::Page { stored, .. } = cell else { panic!("a replaced cell never changes") };
        *stored = copy;
    }

    /// Drops the history that no reader of `oldest` or a later version needs, and shows `release`
    /// the pages that were held for it.
    pub(crate) fn expire(&mut self, oldest: Version, mut release: impl FnMut(HeldPage)) {
        while let Some((version, layer)) = self.history.pop_unneeded(oldest) {
            for (at, cell) in layer.cells.into_iter().enumerate() {
                self.held_under(cell, (version, Holder::Layer(at)), &mut release);
                self.free_under(cell);
            }
            for account in layer.shown {
                self.hidden.remove(&account);
            }
            for tree in layer.emptied {
                let Some(&id) = self.trees.get(&tree) else { continue };
                let Branch { cells, latest } = &self.branches[id.0 as usize];
                if cells[0] == Cell::Empty && latest.version <= version {
                    self.trees.remove(&tree);
                    self.order.remove(&tree);
                    self.free_branch(id);
                }
            }
        }
    }

    /// A digest of the hash and the location of every page. The order in which they came does not matter.
    pub(crate) fn pages_digest(&self) -> u64 {
        self.pages_digest
    }

    /// What the pages under `cell` add to that, by XOR.
    pub(crate) fn digest_under(&self, cell: Cell) -> u64 {
        match cell {
            Cell::Empty => 0,
            Cell::Page { node, stored } => stored.digest_with(&node),
            Cell::Branch { id, .. } => {
                self.cells(id).iter().fold(0, |digest, cell| digest ^ self.digest_under(*cell))
            }
        }
    }

    /// Where each code is.
    pub(crate) fn codes(&self) -> &Codes {
        &self.codes
    }

    /// Adds, moves or removes a code, and returns where it was.
    pub(crate) fn set_code(&mut self, hash: B256, location: Option<Location>) -> Option<Location> {
        let old = match location {
            Some(location) => self.codes.insert(hash, location),
            None => self.codes.remove(&hash),
        };
        if old.is_some() != location.is_some() {
            self.codes_digest ^= code_digest(&hash);
        }
        old
    }

    /// A digest of which codes it has. The order in which they came does not matter.
    pub(crate) fn codes_digest(&self) -> u64 {
        self.codes_digest
    }

    /// What that will be once the codes `added`, and then those `dropped`, have been set.
    pub(crate) fn codes_digest_after(&self, added: &B256Set, dropped: &B256Set) -> u64 {
        let new = self.codes.lacking(added.difference(dropped));
        let gone = dropped.iter().filter(|hash| self.codes.contains_key(hash));
        new.chain(gone).fold(self.codes_digest, |digest, hash| digest ^ code_digest(hash))
    }

    /// Hides the storage of these accounts from readers.
    pub(crate) fn hide(&mut self, accounts: &[B256]) {
        self.hidden.extend(accounts.iter().map(|account| (*account, Version::MAX)));
    }

    /// Ends that for readers of the newest version and of later ones.
    pub(crate) fn show(&mut self, account: B256) {
        self.hidden.insert(account, self.version());
        if let Some(layer) = self.history.newest() {
            layer.shown.push(account);
        }
    }
}

fn code_digest(hash: &B256) -> u64 {
    XxHash3_64::oneshot(&hash.0)
}

/// Which cell of its branch holds the first `depth` nibbles of `path`.
pub(crate) fn nibble_above(path: &Path, depth: usize) -> usize {
    depth.checked_sub(1).map_or(0, |above| path.nibble(above).into())
}
