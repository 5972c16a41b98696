//! The way down one tree at one version, which is kept since the next read is usually close by.

use alloy_primitives::B256;
use larkspur_trie::{Path, Span, Tree};

use crate::files::Stretch;
use crate::index::{Cell, Children, Version, nibble_above};
use crate::pages::{IndexedPage, OpenPage, Page, RawPage};
use crate::shared::Shared;
use crate::{Error, Result};

/// The most that is read in one call. It should still be in the processor's second cache when it is scanned.
const AHEAD_BYTES: usize = 96 << 10;

/// Where a scan starts, and about how far it will go. Pages that lie within that are read together.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    /// The scan starts at its first key. It may end before the last, or after.
    pub span: Span,
    /// About how much it will take at most.
    pub bytes: usize,
}

/// Whether a reader sees the storage of accounts that damage has cost.
#[derive(Clone, Copy)]
pub(super) enum Orphans {
    Hidden,
    Shown,
}

/// What a trail finds in the direction of a path.
pub(super) enum Place<'a> {
    /// An empty cell, at or above the path.
    Nothing(Path),
    /// A page, at or above the path.
    Page(&'a mut Page),
    /// A branch of the index, at exactly the path.
    Branch(&'a Children),
}

/// The branches from the root of a tree down to the page that was last read.
pub(super) struct Trail<'a> {
    shared: &'a Shared,
    version: Version,
    orphans: Orphans,
    tree: Tree,
    /// The root's cell, and then the children of the branch at each depth along `path`. Empty if
    /// the tree has no pages, and then `page` is all of it.
    levels: Vec<Children>,
    path: Path,
    page: Option<Page>,
}

impl<'a> Trail<'a> {
    /// A trail at the root of `tree`.
    pub(super) fn new(shared: &'a Shared, version: Version, orphans: Orphans, tree: Tree) -> Self {
        let levels = Vec::from_iter(match orphans {
            Orphans::Hidden => shared.index.read().root_at(tree, version),
            Orphans::Shown => shared.index.read().root_even_if_hidden(tree, version),
        });
        Self { shared, version, orphans, tree, levels, path: Path::ROOT, page: None }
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

    /// Those slots, packed.
    pub(super) fn inline(&self) -> Option<&[u8]> {
        if self.has_pages() { None } else { self.page.as_ref().map(Page::buffer) }
    }

    /// See [`Cursor::small_tree_bytes`](super::Cursor::small_tree_bytes).
    pub(super) fn top_bytes(&mut self) -> Option<u64> {
        let bytes = |cell: &Cell| match cell {
            Cell::Empty => Some(0),
            Cell::Page { stored, .. } => Some(stored.base().bytes()),
            Cell::Branch { .. } => None,
        };
        match self.descend(&Path::ROOT).1 {
            Cell::Branch { .. } => self.levels[1].cells().iter().map(bytes).sum(),
            cell => bytes(&cell),
        }
    }

    /// The size of the page at exactly `path`, in a store that has had to read its device. Otherwise zero.
    pub(super) fn cold_page_bytes(&mut self, path: &Path) -> u64 {
        if self.shared.log.cold_reads() == 0 {
            return 0;
        }
        match self.descend(path) {
            (at, Cell::Page { stored, .. }) if at == *path => stored.base().bytes(),
            _ => 0,
        }
    }

    pub(super) fn find(&mut self, path: &Path) -> Result<Place<'_>> {
        if self.page.as_ref().is_none_or(|page| !page.path().leads_to(path)) {
            let mut raw = RawPage::default();
            let at = match self.read(path, None, &mut raw)? {
                (at, Cell::Empty) => return Ok(Place::Nothing(at)),
                (at, Cell::Branch { .. }) => {
                    return Ok(Place::Branch(&self.levels[at.depth() + 1]));
                }
                (at, Cell::Page { .. }) => at,
            };
            let mut page = raw.decode()?;
            for revert in self.reverts(&at) {
                page.apply(&revert)?;
            }
            self.page = Some(page);
        }
        Ok(Place::Page(self.page.as_mut().expect("it was read above")))
    }

    /// The cell at or above `path`, and where that is. If it is a page, `raw` gets its newest records.
    pub(super) fn read(
        &mut self,
        path: &Path,
        reach: Option<&Reach>,
        raw: &mut RawPage,
    ) -> Result<(Path, Cell)> {
        self.read_with(path, |trail, page| {
            if let Some(reach) = reach
                && !raw.has_ahead(page.stored.base())
                && let Some(bases) = trail.adjoining_bases(&page.path, reach)
            {
                raw.read_ahead(&trail.shared.log, bases);
            }
            raw.read_another(&trail.shared.log, page)
        })
    }

    /// The page that `key` would be in, if there is one, with the section for that key.
    pub(super) fn open(&mut self, key: &B256) -> Result<Option<Box<OpenPage>>> {
        let mut open = None;
        self.read_with(&Path::new(key, 64), |trail, page| {
            open = Some(OpenPage::read_alone(&trail.shared.log, page, &[Span::only(*key)])?);
            Ok(())
        })?;
        Ok(open)
    }

    /// The cell at or above `path`, and where that is. If it is a page, `read` is given its newest records.
    fn read_with(
        &mut self,
        path: &Path,
        mut read: impl FnMut(&Self, &IndexedPage) -> Result<()>,
    ) -> Result<(Path, Cell)> {
        loop {
            let (at, cell) = self.descend(path);
            let Cell::Page { node, stored } = cell else { return Ok((at, cell)) };
            let level = &self.levels[at.depth()];
            let node = level.node_before_reverts(nibble_above(&at, at.depth())).unwrap_or(node);
            match read(self, &IndexedPage { tree: self.tree, path: at, node, stored }) {
                Err(Error::Damaged(_)) if self.has_moved(&at, cell) => {}
                read => return read.map(|()| (at, cell)),
            }
        }
    }

    /// The bases of `page` and of its next siblings, as far as they adjoin and are within `reach`, if any does.
    fn adjoining_bases(&self, page: &Path, reach: &Reach) -> Option<Stretch> {
        let parent = Path::new(page.first_key(), page.depth().checked_sub(1)?);
        let mut last = 15;
        if parent.covers(&reach.span.last) {
            last = larkspur_trie::nibble(&reach.span.last, parent.depth());
        }
        let siblings = nibble_above(page, page.depth())..=last.into();
        let cells = self.levels[page.depth()].cells().get(siblings)?;
        let mut bases = cells
            .iter()
            .filter(|cell| !matches!(cell, Cell::Empty))
            .map_while(|cell| Some(cell.stored()?.base()));
        let first = bases.next()?;
        let all = Stretch::of(first, bases, reach.bytes.min(AHEAD_BYTES));
        (all.bytes() as u64 > first.bytes()).then_some(all)
    }

    /// The changes that take the page which was just read back to the trail's version.
    pub(super) fn reverts(&self, page: &Path) -> Vec<Vec<u8>> {
        let level = &self.levels[page.depth()];
        let nibble = nibble_above(page, page.depth());
        // Most pages have none, and need no lock.
        if level.node_before_reverts(nibble).is_none() {
            return Vec::new();
        }
        self.shared.index.read().reverts(level, nibble)
    }

    /// The cell at `path`, or the page or empty cell above it, and where that is.
    fn descend(&mut self, path: &Path) -> (Path, Cell) {
        let shared = larkspur_trie::shared_nibbles(self.path.first_key(), path.first_key());
        let mut depth = shared.min(path.depth()).min(self.levels.len().saturating_sub(2));
        if shared + 2 < self.levels.len() {
            self.levels.truncate(shared + 2);
        }
        loop {
            let Some(level) = self.levels.get(depth) else { return (Path::ROOT, Cell::Empty) };
            let cell = level.cells()[nibble_above(path, depth)];
            let Cell::Branch { id, .. } = cell else {
                return (Path::new(path.first_key(), depth), cell);
            };
            if self.levels.len() == depth + 1 {
                self.levels.push(self.shared.index.read().children_at(id, self.version));
                self.path = *path;
            }
            if depth == path.depth() {
                return (*path, cell);
            }
            depth += 1;
        }
    }

    /// Whether a page has been written again since the trail saw `cell`, and so may have lost its
    /// file. The trail is made anew.
    fn has_moved(&mut self, path: &Path, cell: Cell) -> bool {
        *self = Self::new(self.shared, self.version, self.orphans, self.tree);
        self.descend(path).1 != cell
    }
}
