//! The reads from which healing makes its sketches, and serving its diffs.

use alloy_primitives::Bytes;
use larkspur_trie::{Leaves, Path, ReadTrie, Tree};

use super::trail::Place;
use crate::index::Cell;
use crate::{Cursor, Error, Result};

/// Room for the leaves that a sketch asks for, so that their list does not grow four times.
const ROOM_BYTES: usize = 1024;

/// A page with two slots, or two accounts without storage, is smaller than this.
const SMALL_PAGE_BYTES: u64 = 320;

impl ReadTrie for Cursor<'_> {
    type Error = Error;

    fn node_at(&mut self, tree: Tree, path: &Path) -> Result<Option<Bytes>> {
        self.node(tree, path)
    }

    fn leaves_under(&mut self, tree: Tree, path: &Path, most: usize) -> Result<Option<Leaves>> {
        let at_least = match self.trail(tree)?.find(path)? {
            Place::Nothing(_) => 0,
            Place::Page(page) => page.within(path.span()).len(),
            Place::Branch(children) => children.cells().iter().filter_map(Cell::node).count(),
        };
        if at_least > most {
            return Ok(None);
        }
        let mut leaves = Leaves::with_capacity(ROOM_BYTES);
        let are_few = self.scan_span(tree, path.span(), |key, value| {
            leaves.push(*key, value);
            leaves.len() <= most
        })?;
        Ok(are_few.then_some(leaves))
    }

    fn seems_large(&mut self, tree: Tree, path: &Path) -> Result<bool> {
        Ok(self.trail(tree)?.cold_page_bytes(path) > SMALL_PAGE_BYTES)
    }
}
