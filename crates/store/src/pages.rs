//! Pages: runs of packed leaves, a few kilobytes each, stored under the position of their last.
//!
//! Pages never overlap. They are cut by size and not by subtree, so one page holds a slice of a
//! giant tree or dozens of tiny ones, and every record is worth what the database charges for it.
//! A page is a list of runs: a tree, a count of two bytes, and that many packed leaves.

use alloy_primitives::B256;
use larkspur_trie::{Malformed, Packer, Tree, Unpacker, precedes};

use crate::keys::{Position, put_tree, take_tree};
use crate::{Batch, Column, Iter, Op, Result, Snapshot};

/// Room for the leaf that ends a page, and for the start of its run.
const OVERRUN_BYTES: usize = 256;

/// A decoded page, or no page if it is empty.
#[derive(Clone, Debug, Default)]
pub(crate) struct Page {
    bytes: Vec<u8>,
    /// Each tree, and the index after its last leaf.
    runs: Vec<(Tree, usize)>,
    keys: Vec<B256>,
    /// Where each value starts and ends in `bytes`.
    values: Vec<(u32, u32)>,
}

impl Page {
    fn decode(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        bytes.clone_into(&mut self.bytes);
        self.runs.clear();
        self.keys.clear();
        self.values.clear();
        let mut rest = bytes;
        while !rest.is_empty() {
            let tree = take_tree(&mut rest)?;
            let count = rest.split_off(..2).ok_or(Malformed)?;
            let mut unpacker = Unpacker::new(tree.kind());
            for _ in 0..u16::from_le_bytes([count[0], count[1]]) {
                let (key, value) = unpacker.unpack(&mut rest)?;
                let end = bytes.len() - rest.len();
                self.keys.push(key);
                self.values.push(((end - value.len()) as u32, end as u32));
            }
            self.runs.push((tree, self.keys.len()));
        }
        Ok(())
    }

    pub(crate) fn len(&self) -> usize {
        self.keys.len()
    }

    pub(crate) fn position(&self, at: usize) -> Position {
        let (tree, _) = self.runs[self.runs.partition_point(|(_, end)| *end <= at)];
        Position { tree, key: self.keys[at] }
    }

    #[inline]
    pub(crate) fn value(&self, at: usize) -> &[u8] {
        let (start, end) = self.values[at];
        &self.bytes[start as usize..end as usize]
    }

    /// The index of the first leaf at or after `position`.
    fn find(&self, position: Position) -> usize {
        let run = self.runs.partition_point(|(tree, _)| *tree < position.tree);
        let start = run.checked_sub(1).map_or(0, |before| self.runs[before].1);
        match self.runs.get(run) {
            Some(&(tree, end)) if tree == position.tree => {
                start + self.keys[start..end].partition_point(|key| precedes(key, &position.key))
            }
            _ => start,
        }
    }
}

/// A place among the leaves of all pages. Seeking within the page at hand costs no read.
pub(crate) struct PageCursor<'a> {
    snapshot: &'a dyn Snapshot,
    iter: Option<Box<dyn Iter + 'a>>,
    /// The page at hand is the first that ends at or after this.
    floor: Option<Position>,
    /// Its first and last leaves; none past the last page.
    ends: Option<(Position, Position)>,
    page: Page,
    at: usize,
}

impl<'a> PageCursor<'a> {
    pub(crate) fn new(snapshot: &'a dyn Snapshot) -> Self {
        Self { snapshot, iter: None, floor: None, ends: None, page: Page::default(), at: 0 }
    }

    /// Moves to the first leaf at or after `to`.
    pub(crate) fn seek(&mut self, to: Position) -> Result<()> {
        let at_hand = self.floor.is_some_and(|floor| floor <= to)
            && self.ends.is_none_or(|(_, last)| to <= last);
        if !at_hand {
            self.floor = None;
            let iter = self.iter.get_or_insert_with(|| self.snapshot.iter(Column::Pages));
            iter.seek(&to.to_bytes())?;
            self.load(Some(to))?;
        }
        self.at = self.page.find(to);
        Ok(())
    }

    fn load(&mut self, floor: Option<Position>) -> Result<()> {
        let item = self.iter.as_ref().and_then(|iter| iter.item());
        self.page.decode(item.map_or(&[], |(_, page)| page))?;
        let last = self.page.len().checked_sub(1);
        self.ends = last.map(|last| (self.page.position(0), self.page.position(last)));
        self.floor = floor.map(|floor| self.ends.map_or(floor, |(first, _)| first.min(floor)));
        self.at = 0;
        Ok(())
    }

    /// The page at hand, with the positions of its first and last leaves.
    pub(crate) fn page(&self) -> Option<(&Page, Position, Position)> {
        self.ends.map(|(first, last)| (&self.page, first, last))
    }

    /// Shows `visit` the leaves of `tree` from here up to, but without, `until`, and passes them.
    /// Returns false if `visit` did.
    #[inline]
    pub(crate) fn visit(
        &mut self,
        tree: Tree,
        until: Option<&B256>,
        visit: &mut impl FnMut(&B256, &[u8]) -> bool,
    ) -> Result<bool> {
        while let Some((_, last)) = self.ends {
            let run = self.page.runs.partition_point(|(_, end)| *end <= self.at);
            let Some(&(of, end)) = self.page.runs.get(run) else {
                self.floor = None;
                if let Some(iter) = &mut self.iter {
                    iter.next()?;
                }
                self.load(last.next())?;
                continue;
            };
            if of != tree {
                break;
            }
            while self.at < end {
                let key = &self.page.keys[self.at];
                if until.is_some_and(|until| !precedes(key, until)) {
                    return Ok(true);
                }
                if !visit(key, self.page.value(self.at)) {
                    return Ok(false);
                }
                self.at += 1;
            }
        }
        Ok(true)
    }

    /// Passes the leaf here if it is at `position`. Call it after [`Self::visit`] stopped there.
    pub(crate) fn skip(&mut self, position: Position) {
        if self.at < self.page.len() && self.page.position(self.at) == position {
            self.at += 1;
        }
    }
}

/// Packs ascending leaves into pages.
#[derive(Debug)]
pub(crate) struct PageBuilder {
    page_bytes: usize,
    bytes: Vec<u8>,
    run: Option<Run>,
}

/// The leaves of one tree in the unfinished page.
#[derive(Debug)]
struct Run {
    last: Position,
    packer: Packer,
    count: u16,
    count_at: usize,
}

impl PageBuilder {
    pub(crate) fn new(page_bytes: usize) -> Self {
        Self { page_bytes, bytes: Vec::new(), run: None }
    }

    /// The last leaf of the unfinished page.
    pub(crate) fn last(&self) -> Option<Position> {
        self.run.as_ref().map(|run| run.last)
    }

    #[inline]
    pub(crate) fn push(&mut self, tree: &Tree, key: &B256, value: &[u8], batch: &mut Batch) {
        let run = match &mut self.run {
            Some(run) if run.last.tree == *tree => run,
            run => {
                self.bytes
                    .reserve((self.page_bytes + OVERRUN_BYTES).saturating_sub(self.bytes.len()));
                put_tree(*tree, &mut self.bytes);
                let count_at = self.bytes.len();
                self.bytes.extend([0, 0]);
                let last = Position { tree: *tree, key: *key };
                run.insert(Run { last, packer: Packer::new(tree.kind()), count: 0, count_at })
            }
        };
        run.packer.pack(key, value, &mut self.bytes);
        run.last.key = *key;
        run.count += 1;
        self.bytes[run.count_at..][..2].copy_from_slice(&run.count.to_le_bytes());
        if self.bytes.len() >= self.page_bytes || run.count == u16::MAX {
            self.end_page(batch);
        }
    }

    pub(crate) fn end_page(&mut self, batch: &mut Batch) {
        if let Some(run) = self.run.take() {
            batch.push(Op::Put(
                Column::Pages,
                run.last.to_bytes(),
                std::mem::take(&mut self.bytes),
            ));
        }
    }
}
