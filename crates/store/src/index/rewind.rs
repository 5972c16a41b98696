//! Giving an index that has just been opened the history of an earlier process, newest write first.
//!
//! Branches have other ids in each process, so the changes are named by their places. Those are places in the index as it
//! was after each write. To find them, replaced cells are put back for a while. They are all as they were
//! again in the end, whatever the changes said.

use larkspur_trie::{Malformed, NodeRef, Path, Tree};

use super::cell::{BranchId, Cell};
use super::history::{Link, Version, Was};
use super::trees::{Index, nibble_above};
use crate::codec::require;

/// The version that such an index starts at, which leaves room for more layers than fit in any memory.
const FIRST_VERSION: Version = 1 << 28;

/// What was under one path before a write.
#[derive(Debug)]
pub(crate) enum Subtree {
    /// Nothing, or one page.
    Cell(Cell),
    /// A branch with its sixteen children.
    Branch(NodeRef, Vec<Subtree>),
}

/// How one write is undone at one path.
#[derive(Debug)]
pub(crate) enum Earlier<'a> {
    /// The cell had this node. A page also has its revert, and a branch an empty one.
    Node(NodeRef, &'a [u8]),
    Subtree(Subtree),
}

/// An index that is getting its history back.
pub(crate) struct Rewind<'a> {
    index: &'a mut Index,
    /// The oldest change of each branch so far, by its id.
    oldest: Vec<Link>,
    /// The cells that older ones stand in for, in the order in which they made way.
    displaced: Vec<(BranchId, usize, Cell)>,
    version: Version,
}

impl<'a> Rewind<'a> {
    /// For an index that has had no write yet.
    pub(crate) fn new(index: &'a mut Index) -> Self {
        index.history.start_at(FIRST_VERSION);
        Self { index, oldest: Vec::new(), displaced: Vec::new(), version: FIRST_VERSION }
    }

    /// The oldest version that can be read.
    pub(crate) fn version(&self) -> Version {
        self.version
    }

    /// Adds the version before that. After an error no other may be added.
    pub(crate) fn undo(
        &mut self,
        changes: Vec<(Tree, Path, Earlier<'_>)>,
    ) -> Result<(), Malformed> {
        require(self.version > 1)?;
        self.index.history.begin_oldest();
        for (tree, path, earlier) in changes.into_iter().rev() {
            self.undo_at(tree, &path, earlier)?;
        }
        self.version -= 1;
        Ok(())
    }

    fn undo_at(&mut self, tree: Tree, path: &Path, earlier: Earlier<'_>) -> Result<(), Malformed> {
        let mut id = self.index.holder_of(tree);
        if self.index.cells(id) == [Cell::Empty] {
            self.index.history.oldest().emptied.push(tree);
        }
        for depth in 0..path.depth() {
            match self.index.cells(id)[nibble_above(path, depth)] {
                Cell::Branch { id: below, .. } => id = below,
                _ => return Err(Malformed),
            }
        }
        let nibble = nibble_above(path, path.depth());
        let newer = self.index.cells(id)[nibble];
        let was = match earlier {
            Earlier::Node(node, revert) => {
                require(newer != Cell::Empty && newer.stored().is_none() == revert.is_empty())?;
                Was::Node(node, revert)
            }
            Earlier::Subtree(subtree) => {
                let older = self.build(subtree);
                self.index.branches[id.0 as usize].cells[nibble] = older;
                self.displaced.push((id, nibble, newer));
                let cells = &mut self.index.history.oldest().cells;
                cells.push(older);
                Was::Cell(cells.len() as u32 - 1)
            }
        };

        self.oldest.resize(self.index.branches.len(), Link::default());
        let oldest = &mut self.oldest[id.0 as usize];
        let next = Some(*oldest).filter(|next| next.version > 0);
        *oldest = self.index.history.push_oldest(next, nibble, was);
        if next.is_none() {
            self.index.branches[id.0 as usize].latest = *oldest;
        }
        Ok(())
    }

    fn build(&mut self, subtree: Subtree) -> Cell {
        match subtree {
            Subtree::Cell(cell) => cell,
            Subtree::Branch(node, children) => {
                let id = self.index.new_branch(children.len());
                for (nibble, child) in children.into_iter().enumerate() {
                    self.index.branches[id.0 as usize].cells[nibble] = self.build(child);
                }
                Cell::Branch { node, id }
            }
        }
    }
}

impl Drop for Rewind<'_> {
    fn drop(&mut self) {
        for (id, nibble, cell) in self.displaced.drain(..).rev() {
            self.index.branches[id.0 as usize].cells[nibble] = cell;
        }
    }
}
