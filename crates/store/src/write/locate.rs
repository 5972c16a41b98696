//! Finding the cells of the index that a write set touches.

use alloy_primitives::B256;
use larkspur_trie::{Path, Span, Tree, nibble, precedes};

use super::graft::Graft;
use super::planner::Planner;
use super::set::sort_and_merge;
use crate::index::{Cell, pages_under};
use crate::pages::{Edit, PackedPage, Stored};

/// An empty cell that gets this many pages' worth of leaves is certain to become a branch. Its
/// children are then worked on apart, in the processor's cache and on any core.
const SPLIT_PAGES: usize = 4;

/// One cell, and the edits that reach into it.
#[derive(Clone, Debug)]
pub(super) struct Target<'a> {
    pub tree: Tree,
    pub path: Path,
    /// A branch, if all that is under it is to be replaced or merged.
    pub cell: Cell,
    pub edits: &'a [Edit<'a>],
    /// In the account tree, the edits to the storage of the accounts under `path`.
    pub storage: &'a [Edit<'a>],
    /// At the root of a storage tree that outgrows its account's page, the slots that lay there.
    pub inline: Vec<u8>,
}

/// The account whose storage an edit changes.
pub(super) fn owner<'a>(edit: &'a Edit<'_>) -> &'a B256 {
    let Tree::Storage(account) = &edit.tree else { panic!("an edit of accounts has no owner") };
    account
}

impl<'a> Target<'a> {
    /// The root of a tree.
    pub(super) fn root(tree: Tree, cell: Cell, edits: &'a [Edit<'a>]) -> Self {
        Self { tree, path: Path::ROOT, cell, edits, storage: &[], inline: Vec::new() }
    }

    /// Where its page is, if it is one.
    pub(super) fn stored(&self) -> Option<Stored> {
        self.cell.stored()
    }

    /// The size of the records that are read for it: those of its page, or of all pages that are merged there.
    pub(super) fn read_bytes(&self, planner: &Planner<'_>) -> usize {
        let place = (self.tree, self.path);
        if !planner.merges.contains(&place) {
            return self.stored().map_or(0, |stored| stored.bytes() as usize);
        }
        let mut bytes = 0;
        pages_under(planner.index, place, self.cell, |page| bytes += page.stored.bytes());
        bytes as usize
    }

    /// About how much its edits add to its page.
    pub(super) fn new_bytes(&self) -> usize {
        let packed_bytes: usize = self.packed_pages().map(|page| page.bytes).sum();
        self.edits.iter().map(Edit::loose_bytes).sum::<usize>()
            + packed_bytes
            + self.new_storage_bytes()
    }

    /// The packed pages of its edits that reach under its path.
    fn packed_pages(&self) -> impl Iterator<Item = &'a PackedPage> {
        self.edits.iter().filter_map(|edit| edit.packed).flat_map(|it| it.within(self.path.span()))
    }

    /// The size of the loose leaves of its edits that lie under its path.
    fn own_bytes(&self) -> usize {
        let span = self.path.span();
        self.edits.iter().map(|edit| edit.leaves.bytes_at(edit.within(span))).sum()
    }

    /// The size of all loose leaves that it brings, those of storage included.
    pub(super) fn brought_bytes(&self) -> usize {
        self.own_bytes() + self.storage.iter().map(Edit::loose_bytes).sum::<usize>()
    }

    /// Its edits of storage, and with them the storage that lies inline in its packed pages.
    pub(super) fn all_storage(&self) -> Vec<Edit<'a>> {
        let mut all = self.storage.to_vec();
        for edit in self.edits {
            edit.unpack_inline(&self.path, &mut all);
        }
        if all.len() > self.storage.len() {
            sort_and_merge(&mut all);
        }
        all
    }

    /// The size of the whole storage trees that it brings loose, most of which will lie inline.
    pub(super) fn new_storage_bytes(&self) -> usize {
        self.storage.iter().filter(|edit| edit.span == Span::ALL).map(Edit::loose_bytes).sum()
    }

    /// Adds to `spans` those that it edits, and the accounts whose storage it edits, ascending and apart.
    pub(super) fn reach(&self, spans: &mut Vec<Span>) {
        let mut owners = self.storage.chunk_by(|a, b| a.tree == b.tree).map(|it| *owner(&it[0]));
        let mut next = owners.next();
        for Edit { span, .. } in self.edits {
            while let Some(owner) = next.filter(|owner| !precedes(&span.last, owner)) {
                if precedes(&owner, &span.first) {
                    spans.push(Span::only(owner));
                }
                next = owners.next();
            }
            spans.push(*span);
        }
        spans.extend(next.into_iter().chain(owners).map(Span::only));
    }

    /// Whether none of the leaves under `path` is needed, because one edit replaces them all. Old
    /// accounts are always needed, for their storage.
    pub(super) fn discards(&self, path: &Path) -> bool {
        let keys = path.span();
        let next = self.edits.partition_point(|edit| precedes(&edit.span.last, &keys.first));
        self.tree != Tree::Accounts
            && self.edits.get(next).is_some_and(|edit| edit.span.encloses(&keys))
    }

    /// The cells of its children, if its edits are to be divided among them. A branch that is
    /// discarded or merged is one target, and so has none.
    fn children<'p>(&self, planner: &'p Planner<'_>) -> Option<&'p [Cell]> {
        if planner.merges.contains(&(self.tree, self.path)) {
            return None;
        }
        match self.cell {
            Cell::Branch { .. } if self.edits.len() == 1 && self.discards(&self.path) => None,
            Cell::Branch { id, .. } => Some(planner.index.cells(id)),
            Cell::Empty if self.inline.is_empty() && self.becomes_branch(planner) => {
                Some(&[Cell::Empty; 16][..])
            }
            Cell::Empty | Cell::Page { .. } => None,
        }
    }

    /// Whether its cell, which is empty, has pages below it that are not all grafted at once.
    fn becomes_branch(&self, planner: &Planner<'_>) -> bool {
        if self.packed_pages().any(|page| page.path.depth() > self.path.depth()) {
            return Graft::of(planner, self).is_none();
        }
        self.own_bytes() > SPLIT_PAGES * planner.options.page_limit(self.path.depth())
    }

    /// Goes down to the pages and empty cells that its edits reach, and adds those to `targets` in
    /// ascending order.
    pub(super) fn locate(self, planner: &Planner<'_>, targets: &mut Vec<Self>) {
        self.divide(planner, 0, targets);
    }

    /// How many edits it has, those of storage included.
    pub(super) fn edit_count(&self) -> usize {
        self.edits.len() + self.storage.len()
    }

    /// The only key that it reaches, if there is no other.
    fn only_key(&self) -> Option<&'a B256> {
        let [Edit { span, .. }] = self.edits else { return None };
        let mut owners = [self.storage.first(), self.storage.last()].into_iter().flatten();
        let is_alone = span.first == span.last && owners.all(|edit| *owner(edit) == span.first);
        is_alone.then_some(&span.first)
    }

    /// Like [`Self::locate`], but stops at any cell that has at most `most_edits`.
    pub(super) fn divide(
        mut self,
        planner: &Planner<'_>,
        most_edits: usize,
        targets: &mut Vec<Self>,
    ) {
        if self.edit_count() <= most_edits {
            return targets.push(self);
        }
        // Most changes of a block have the last levels to themselves.
        if let Some(key) = self.only_key() {
            while let Some(children) = self.children(planner) {
                let child = nibble(key, self.path.depth());
                self.cell = children[usize::from(child)];
                self.path = self.path.child(child);
            }
            return targets.push(self);
        }
        let Self { tree, path, mut edits, mut storage, .. } = self;
        let Some(children) = self.children(planner) else { return targets.push(self) };
        let mut next = 0;
        loop {
            let keys = [edits.first().map(|edit| &edit.span.first), storage.first().map(owner)];
            let first_nibble = |key| if path.covers(key) { nibble(key, path.depth()) } else { 0 };
            let Some(first) = keys.into_iter().flatten().map(first_nibble).min() else { return };
            let child = first.max(next);
            if child == 16 {
                return;
            }
            let path = path.child(child);
            let cell = children[usize::from(child)];
            let last = path.span().last;
            let reaching =
                &edits[..edits.partition_point(|edit| !precedes(&last, &edit.span.first))];
            let owned;
            (owned, storage) =
                storage.split_at(storage.partition_point(|it| !precedes(&last, owner(it))));
            // The last edit may go on into the next child.
            let goes_on = reaching.last().is_some_and(|edit| precedes(&last, &edit.span.last));
            edits = &edits[reaching.len() - usize::from(goes_on)..];
            let target = Self { path, storage: owned, ..Self::root(tree, cell, reaching) };
            target.divide(planner, most_edits, targets);
            next = child + 1;
        }
    }
}
