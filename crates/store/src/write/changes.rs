//! A write that has been worked out and not yet made.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{NodeRef, Path, Tree};

use crate::code::put_code;
use crate::files::{Location, Log, LogPosition, RecordKind, Records};
use crate::index::{Cell, HeldPage, IndexedPage};
use crate::pages::{Heading, Holes, RawPage, Stored, put_clear, put_empty_delta, read_delta};
use crate::{DebtChange, Result};

/// What a path holds after a write. A `record` is a place in [`Changes::records`].
#[derive(Clone, Debug)]
pub(crate) enum Content {
    /// Nothing, but for the pages under it that the same write has.
    Empty,
    /// A page: a new base, or a new delta over `base`.
    Page { node: NodeRef, base: Option<Location>, record: Range<usize> },
}

impl Content {
    pub(super) fn record(&self) -> Option<Range<usize>> {
        if let Self::Page { record, .. } = self { Some(record.clone()) } else { None }
    }

    /// Its cell in the index, once the records have been written at `start`.
    pub(crate) fn cell(&self, start: LogPosition) -> Cell {
        let Self::Page { node, base, record } = self else { return Cell::Empty };
        let stored = Stored::of_record(start.locate(record.clone()), *base);
        Cell::Page { node: *node, stored }
    }
}

/// A change to one cell of the index.
#[derive(Clone, Debug)]
pub(crate) struct PageChange {
    pub tree: Tree,
    pub path: Path,
    pub content: Content,
    /// If a page takes the place of a page, where in [`Changes::reverts`] its revert is.
    pub revert: Option<Range<usize>>,
}

impl PageChange {
    /// That `page` gets a new delta.
    pub(super) fn of_delta(
        page: &IndexedPage,
        node: NodeRef,
        record: Range<usize>,
        revert: Range<usize>,
    ) -> Self {
        let content = Content::Page { node, base: Some(page.stored.base()), record };
        Self { tree: page.tree, path: page.path, content, revert: Some(revert) }
    }
}

/// The new hash of a branch of the index.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BranchChange {
    /// The last of [`Changes::pages`] that lies under it, and how far down that page's path it is.
    pub page: u32,
    pub depth: u8,
    pub node: NodeRef,
}

/// A held page, and the places in [`Changes::records`] of the copies of its records.
#[derive(Clone, Debug)]
pub(crate) struct HeldCopy {
    pub page: HeldPage,
    pub base: Range<usize>,
    pub delta: Option<Range<usize>>,
}

impl HeldCopy {
    /// Where the copy is, once the records have been written at `start`.
    pub(crate) fn stored(&self, start: LogPosition) -> Stored {
        let delta = self.delta.clone().map(|delta| start.locate(delta));
        Stored::new(start.locate(self.base.clone()), delta)
    }
}

/// The records of a write, and what they do to the index and to the debts.
#[derive(Debug, Default)]
pub(crate) struct Changes {
    pub records: Records,
    /// Where in those the first clear record starts.
    pub first_clear: Option<usize>,
    pub pages: Vec<PageChange>,
    pub reverts: Vec<u8>,
    pub held_copies: Vec<HeldCopy>,
    pub branches: Vec<BranchChange>,
    /// Code that is added or moved, with its record, and code that is collected.
    pub codes: Vec<(B256, Range<usize>)>,
    pub dropped_codes: Vec<B256>,
    pub debts: Vec<DebtChange>,
    /// The code that it adds, and that accounts begin or cease to name. A collection may begin
    /// between the plan and the write, so this is always listed.
    pub named_codes: Vec<B256>,
    /// The code that may have no account after it, each with the size of its record.
    pub released_codes: Vec<(B256, u64)>,
    /// Orphaned storage whose account is back.
    pub adopted: Vec<B256>,
    /// By how much the leaves and code grow.
    pub added_bytes: i64,
    /// Branches that would be left with too little under them. A plan that has any is void, and
    /// is made again with all that is under each in one page.
    pub merges: Vec<(Tree, Path)>,
    /// The branches that it has written afresh for that reason.
    pub merged: BTreeSet<(Tree, Path)>,
}

impl Changes {
    /// The size of its records, and of what it takes to undo them.
    pub(crate) fn bytes(&self) -> usize {
        self.records.len() + self.reverts.len()
    }

    /// Drops all that is under a path.
    pub(crate) fn clear(&mut self, tree: Tree, path: Path) {
        self.first_clear.get_or_insert(self.records.len());
        put_clear(tree, &path, &mut self.records);
        self.pages.push(PageChange { tree, path, content: Content::Empty, revert: None });
    }

    /// What goes before its records: a copy of each clear record, at least `gap_bytes` from that.
    /// So one bad sector cannot bring pages back, and thereby cost a root that is sound.
    pub(super) fn spare_clears(&self, gap_bytes: usize) -> Records {
        let mut records = Records::default();
        let Some(first_clear) = self.first_clear else { return records };
        for page in self.pages.iter().filter(|page| matches!(page.content, Content::Empty)) {
            put_clear(page.tree, &page.path, &mut records);
        }
        records.pad(gap_bytes.saturating_sub(first_clear));
        records
    }

    /// Has the records of some of [`Self::pages`] name holes.
    pub(super) fn put_holes(&mut self, holes: &BTreeMap<usize, Holes>) {
        if holes.is_empty() {
            return;
        }
        let mut additions = Vec::from_iter(holes.iter().map(|(at, holes)| {
            let mut bytes = Vec::new();
            holes.put(&mut bytes);
            (self.pages[*at].content.record().expect("it is a page"), bytes)
        }));
        additions.sort_by_key(|(record, _)| record.start);
        self.records.prepend(&additions);

        let mut added_bytes = vec![0];
        for (at, (_, bytes)) in additions.iter().enumerate() {
            added_bytes.push(added_bytes[at] + bytes.len());
        }
        let moved = |at: usize| at + added_bytes[additions.partition_point(|it| it.0.start < at)];
        let shift = |record: &mut Range<usize>| *record = moved(record.start)..moved(record.end);
        for page in &mut self.pages {
            if let Content::Page { record, .. } = &mut page.content {
                shift(record);
            }
        }
        for copy in &mut self.held_copies {
            shift(&mut copy.base);
            if let Some(delta) = &mut copy.delta {
                shift(delta);
            }
        }
        for (_, record) in &mut self.codes {
            shift(record);
        }
        self.first_clear = self.first_clear.map(moved);
    }

    /// Writes the delta of `page` again, or one that changes nothing if it has none.
    pub(crate) fn renew_delta(&mut self, log: &Log, page: &IndexedPage) -> Result<()> {
        let IndexedPage { tree, path, node, stored } = *page;
        let base = Some(stored.base());
        let record = if let Some(delta) = stored.delta() {
            let body = read_delta(log, page, delta)?;
            self.records.push(RecordKind::Delta, |out| out.extend(body))
        } else {
            put_empty_delta(&Heading { tree, path, node, base }, &mut self.records)
        };
        self.moved(tree, path, Content::Page { node, base, record });
        Ok(())
    }

    /// Notes that a page has a new record and the same leaves.
    pub(crate) fn moved(&mut self, tree: Tree, path: Path, content: Content) {
        self.pages.push(PageChange { tree, path, content, revert: Some(0..0) });
    }

    /// Copies the records of a held page.
    pub(crate) fn move_held(&mut self, page: HeldPage, raw: &RawPage) {
        let mut copy = |kind, body| self.records.push(kind, |out| out.extend_from_slice(body));
        let base = copy(RecordKind::HeldPage, raw.base());
        let delta = raw.delta().map(|body| copy(RecordKind::HeldDelta, body));
        self.held_copies.push(HeldCopy { page, base, delta });
    }

    pub(crate) fn add_code(&mut self, hash: B256, code: &[u8]) {
        self.codes.push((hash, put_code(&hash, code, &mut self.records)));
    }

    /// Adds the changes to other pages and code that another thread has worked out.
    pub(crate) fn append(&mut self, mut other: Self) {
        debug_assert!(other.held_copies.is_empty() && other.dropped_codes.is_empty());
        let shift = |range: &mut Range<usize>, by| *range = range.start + by..range.end + by;
        for PageChange { content, revert, .. } in &mut other.pages {
            if let Content::Page { record, .. } = content {
                shift(record, self.records.len());
            }
            if let Some(revert) = revert {
                shift(revert, self.reverts.len());
            }
        }
        for branch in &mut other.branches {
            branch.page += self.pages.len() as u32;
        }
        for (_, record) in &mut other.codes {
            shift(record, self.records.len());
        }
        if let Some(first_clear) = other.first_clear {
            self.first_clear.get_or_insert(self.records.len() + first_clear);
        }
        self.codes.extend(other.codes);
        self.records.append(other.records);
        self.pages.extend(other.pages);
        self.reverts.extend(other.reverts);
        self.branches.extend(other.branches);
        self.debts.extend(other.debts);
        self.named_codes.extend(other.named_codes);
        self.released_codes.extend(other.released_codes);
        self.adopted.extend(other.adopted);
        self.added_bytes += other.added_bytes;
        self.merges.extend(other.merges);
    }
}
