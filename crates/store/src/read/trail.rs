//! The way down one tree at one version, which is kept since the next read is usually close by.

use larkspur_trie::{Path, Subtree, Tree};

use crate::index::{Children, Slot, Version, nibble_above};
use crate::pages::{IndexedPage, Page, RawPage};
use crate::shared::Shared;
use crate::{Error, Result};

/// What a trail finds in the direction of a path.
pub(super) enum Place<'a> {
    /// An empty slot, at or above the path.
    Nothing(Path),
    /// A page, at or above the path.
    Page(&'a Page),
    /// A branch of the index, at exactly the path.
    Branch(&'a Children),
}

/// The branches from the root of a tree down to the page that was last read.
pub(super) struct Trail<'a> {
    shared: &'a Shared,
    version: Version,
    tree: Tree,
    /// The root's slot, and then the children of the branch at each depth along `path`. Empty if
    /// the tree has no pages, and then `page` is all of it.
    levels: Vec<Children>,
    path: Path,
    page: Option<Page>,
}

impl<'a> Trail<'a> {
    /// A trail at the root of `tree`.
    pub(super) fn new(shared: &'a Shared, version: Version, tree: Tree) -> Self {
        let levels = Vec::from_iter(shared.index.read().root_at(tree, version));
        Self { shared, version, tree, levels, path: Path::ROOT, page: None }
    }

    pub(super) fn tree(&self) -> Tree {
        self.tree
    }

    pub(super) fn has_pages(&self) -> bool {
        !self.levels.is_empty()
    }

    /// Gives a tree that has no pages its inline slots.
    pub(super) fn set_inline(&mut self, slots: Page) {
        self.page = Some(slots);
    }

    pub(super) fn find(&mut self, path: &Path) -> Result<Place<'_>> {
        while self.page.as_ref().is_none_or(|page| !page.path().leads_to(path)) {
            let (at, slot) = self.descend(path);
            let page = match slot {
                Slot::Empty => return Ok(Place::Nothing(at)),
                Slot::Branch { .. } => return Ok(Place::Branch(&self.levels[at.depth() + 1])),
                Slot::Page { node, stored } => {
                    IndexedPage { tree: self.tree, path: at, node, stored }
                }
            };
            match self.read(page) {
                Err(Error::Damaged(_)) if self.has_moved(&at, slot) => {}
                page => self.page = Some(page?),
            }
        }
        Ok(Place::Page(self.page.as_ref().expect("the loop ends with a page")))
    }

    /// The slot at `path`, or the page or empty slot above it, and where that is.
    fn descend(&mut self, path: &Path) -> (Path, Slot) {
        let shared = larkspur_trie::shared_nibbles(self.path.first_key(), path.first_key());
        let mut depth = shared.min(path.depth()).min(self.levels.len().saturating_sub(2));
        if shared + 2 < self.levels.len() {
            self.levels.truncate(shared + 2);
        }
        loop {
            let Some(level) = self.levels.get(depth) else { return (Path::ROOT, Slot::Empty) };
            let slot = level.slots()[nibble_above(path, depth)];
            let Slot::Branch { id, .. } = slot else {
                return (Path::new(path.first_key(), depth), slot);
            };
            if self.levels.len() == depth + 1 {
                self.levels.push(self.shared.index.read().children_at(id, self.version));
                self.path = *path;
            }
            if depth == path.depth() {
                return (*path, slot);
            }
            depth += 1;
        }
    }

    /// Reads the page that the trail has just reached, as it was at its version.
    fn read(&self, indexed @ IndexedPage { path, node, .. }: IndexedPage) -> Result<Page> {
        let (level, nibble) = (&self.levels[path.depth()], nibble_above(&path, path.depth()));
        let newest =
            IndexedPage { node: level.node_before_reverts(nibble).unwrap_or(node), ..indexed };
        let mut page = RawPage::read(&self.shared.log, &newest)?.decode()?;
        for revert in level.reverts(nibble) {
            page.apply(revert)?;
        }
        page.learn([Subtree { path, node }]);
        Ok(page)
    }

    /// Whether a page has been written again since the trail saw `slot`, and so may have lost its
    /// file. The trail is made anew.
    fn has_moved(&mut self, path: &Path, slot: Slot) -> bool {
        *self = Self::new(self.shared, self.version, self.tree);
        self.descend(path).1 != slot
    }
}
