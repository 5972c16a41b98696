//! Deletions that are carried forward, so that a log with one sound copy says what the index has.
//!
//! Cleaning removes a clear record with its file, while the page that it hid may stay in an older one. So before
//! any file can go, all deletions so far are merged into one record: which paths are empty in the trees
//! that have pages, and where each file has its last live record. It speaks only of the log before a position,
//! so a copy is true wherever it lies, and hides nothing that was written later.
//!
//! It is made from the index, and so does not grow with the number of deletions. A tree that is gone whole
//! needs no entry, since its account says so (`recovery/unnamed.rs`). Where keys are hashes, hardly any tree has one.

use std::collections::BTreeMap;

use larkspur_trie::{Malformed, Path, Tree};

use crate::codec::{
    put_number, put_path, put_tree, require, take, take_number, take_path, take_tree,
};
use crate::files::{Location, Position, RecordKind, Records};
use crate::index::{Cell, Index};

/// A write carries a copy once the log has grown by this many times its size. That is far less garbage than
/// cleaning ever takes a file for, so it cannot keep cleaning from ending.
const COPY_DIVISOR: usize = 256;

/// The newest record of deletions, which writes repeat.
#[derive(Debug, Default)]
pub(super) struct CarriedDeletions {
    /// Nothing, until they have been listed.
    body: Vec<u8>,
    /// What can still be written without a copy.
    left_bytes: usize,
}

impl CarriedDeletions {
    /// Those of `index`, which has the log up to `until`.
    pub(super) fn list(index: &Index, until: Position) -> Self {
        let mut lister = Lister { index, last_live: BTreeMap::new(), trees: Vec::new() };
        lister.tree(Tree::Accounts);
        for (tree, _) in index.trees(Tree::Accounts).filter(|(tree, _)| *tree != Tree::Accounts) {
            lister.tree(tree);
        }
        for code in index.codes().values() {
            lister.live(*code);
        }
        let mut body = Vec::new();
        let files = lister.last_live.iter().flat_map(|(file, offset)| [*file, *offset]);
        let start = [until.file, until.offset, lister.last_live.len() as u32];
        for number in start.into_iter().chain(files) {
            put_number(number as usize, &mut body);
        }
        body.extend(lister.trees);
        Self { left_bytes: body.len() * COPY_DIVISOR, body }
    }

    /// Adds a copy.
    pub(super) fn put(&mut self, records: &mut Records) {
        records.push(RecordKind::Deletions, |out| out.extend_from_slice(&self.body));
        self.left_bytes = self.body.len() * COPY_DIVISOR;
    }

    pub(super) fn bytes(&self) -> u64 {
        self.body.len() as u64
    }

    /// Adds a copy to the `records` of a write, if one is due.
    pub(super) fn carry(&mut self, records: &mut Records) {
        self.left_bytes = self.left_bytes.saturating_sub(records.len());
        if self.left_bytes == 0 && !self.body.is_empty() {
            self.put(records);
        }
    }
}

struct Lister<'a> {
    index: &'a Index,
    last_live: BTreeMap<u32, u32>,
    /// Each tree that has an empty path, and its branches on the way to those, parents first.
    trees: Vec<u8>,
}

impl Lister<'_> {
    fn live(&mut self, Location { start, .. }: Location) {
        let last = self.last_live.entry(start.file).or_default();
        *last = start.offset.max(*last);
    }

    fn tree(&mut self, tree: Tree) {
        let start = self.trees.len();
        put_tree(tree, &mut self.trees);
        if !self.cell(self.index.root(tree), Path::ROOT) {
            self.trees.truncate(start);
        }
    }

    /// Adds the first branch under `above` that forks, unless no path there is empty. Returns whether it did.
    /// That is its path, a bit for each child that it has, and a bit for each that is added after it.
    fn cell(&mut self, mut cell: Cell, above: Path) -> bool {
        if let Some(page) = cell.stored() {
            for record in page.records() {
                self.live(record);
            }
            return false;
        }
        let mut path = above;
        let mut children = Vec::new();
        while let Cell::Branch { id, .. } = cell {
            let all = (0..).zip(self.index.cells(id).iter().copied());
            children = Vec::from_iter(all.filter(|(_, child)| *child != Cell::Empty));
            let [(nibble, only @ Cell::Branch { .. })] = children[..] else { break };
            path = path.child(nibble);
            cell = only;
        }
        let start = self.trees.len();
        put_path(&path, &above, &mut self.trees);
        let masks_at = self.trees.len();
        self.trees.extend([0; 4]);
        let mut present = 0u16;
        let mut added = 0u16;
        for (nibble, child) in children {
            present |= 1 << nibble;
            if self.cell(child, path.child(nibble)) {
                added |= 1 << nibble;
            }
        }
        if path == above && present == u16::MAX && added == 0 {
            self.trees.truncate(start);
            return false;
        }
        let masks = [present, added].map(u16::to_le_bytes);
        self.trees[masks_at..][..4].copy_from_slice(masks.as_flattened());
        true
    }
}

/// A record of deletions that has been read.
#[derive(Debug)]
pub(crate) struct Deletions {
    /// It says nothing of the log from here on.
    pub until: Position,
    last_live: BTreeMap<u32, u32>,
    /// For a path with an empty one under it, the first branch there that forks, and the children that it has.
    forks: BTreeMap<(Tree, Path), (Path, u16)>,
}

impl Deletions {
    pub(crate) fn take(mut body: &[u8]) -> Result<Self, Malformed> {
        let body = &mut body;
        let until = Position { file: take_number(body)?, offset: take_number(body)? };
        let mut deletions = Self { until, last_live: BTreeMap::new(), forks: BTreeMap::new() };
        for _ in 0..take_number(body)? {
            deletions.last_live.insert(take_number(body)?, take_number(body)?);
        }
        while !body.is_empty() {
            deletions.take_fork(take_tree(body)?, Path::ROOT, body)?;
        }
        Ok(deletions)
    }

    fn take_fork(&mut self, tree: Tree, above: Path, body: &mut &[u8]) -> Result<(), Malformed> {
        let path = take_path(body, &above)?;
        require(path.depth() < 64)?;
        let masks = take(body, 4)?.as_chunks().0;
        let [present, added] = [masks[0], masks[1]].map(u16::from_le_bytes);
        self.forks.insert((tree, above), (path, present));
        for nibble in (0..16).filter(|nibble| added & 1 << nibble != 0) {
            self.take_fork(tree, path.child(nibble), body)?;
        }
        Ok(())
    }

    /// Where the last record of a file starts that was live. This is what keeps out a write that a crash
    /// has torn, once the next file's header has been cleaned away.
    pub(crate) fn last_in(&self, file: u32) -> Option<Position> {
        Some(Position { file, offset: *self.last_live.get(&file)? })
    }

    /// Whether it shows that there was no page at `page`.
    pub(crate) fn has_cleared(&self, tree: Tree, page: &Path) -> bool {
        let mut above = Path::ROOT;
        while let Some((fork, present)) = self.forks.get(&(tree, above)) {
            if fork == page || !fork.leads_to(page) {
                return true;
            }
            let nibble = page.nibble(fork.depth());
            if present & 1 << nibble == 0 {
                return true;
            }
            above = fork.child(nibble);
        }
        false
    }
}
