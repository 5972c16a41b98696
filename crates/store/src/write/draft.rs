//! A page that is being changed, and the records that it ends up as.
//!
//! A changed page gets a new delta, or a new base once the delta has grown, or is split among the
//! children of its path once it is too large.

use larkspur_trie::{Path, Subtree, Tree};

use super::changes::{Changes, Content, PageChange};
use crate::files::{Location, Log};
use crate::index::{Index, IndexedPage, Slot, pages_under};
use crate::pages::{
    Base, Edit, Entry, Heading, Page, Piece, RawPage, encode_changes, page_hashes, put_base,
    put_delta,
};
use crate::{Options, Result};

/// About what one change adds to a delta: a key, a value and a small subtree's hash.
const CHANGE_BYTES: u64 = 128;

/// What was in a draft's slot.
#[derive(Debug)]
enum Origin {
    Nothing,
    /// A page, which may get a delta. What its base holds is given if it has a delta already.
    Page {
        base: Location,
        under_delta: Option<Base>,
        subtrees: Vec<Subtree>,
    },
    /// A page that is to get a new base, with the same leaves.
    Moved,
    /// Something that is replaced outright: a branch, or a page that was not even read.
    Replaced,
}

/// A page that is being changed.
#[derive(Debug)]
pub(crate) struct Draft {
    tree: Tree,
    pub page: Page,
    origin: Origin,
    /// Its entries before it was edited.
    before: Vec<Entry>,
}

impl Draft {
    fn new(tree: Tree, page: Page, origin: Origin) -> Self {
        Self { tree, page, origin, before: Vec::new() }
    }

    /// For an empty slot.
    pub(super) fn fresh(tree: Tree, page: Page) -> Self {
        Self::new(tree, page, Origin::Nothing)
    }

    /// For a page that has the base `base`.
    pub(super) fn of_page(tree: Tree, base: Location, raw: RawPage) -> Result<Self> {
        let (page, under_delta) = raw.decode_with_base()?;
        let subtrees = if under_delta.is_some() { Vec::new() } else { page.known().to_vec() };
        Ok(Self::new(tree, page, Origin::Page { base, under_delta, subtrees }))
    }

    /// For a page that is written again as it is, without its delta.
    pub(crate) fn moved(tree: Tree, raw: RawPage) -> Result<Self> {
        Ok(Self::new(tree, raw.decode()?, Origin::Moved))
    }

    /// For all that is under `slot`, which is at `place`, with the leaves of the pages that are
    /// `wanted`.
    pub(crate) fn merged(
        (log, index): (&Log, &Index),
        place @ (tree, path): (Tree, Path),
        slot: Slot,
        mut wanted: impl FnMut(&IndexedPage) -> bool,
    ) -> Result<Self> {
        let mut stored = Vec::new();
        pages_under(index, place, slot, |page| stored.extend(wanted(&page).then_some(page.stored)));
        let mut page = Page::empty(tree.kind(), path);
        RawPage::prefetch(log, stored.iter().copied());
        for stored in &stored {
            page.append(&RawPage::read(log, stored)?.decode()?);
        }
        Ok(Self::new(tree, page, Origin::Replaced))
    }

    /// Applies all its edits, and returns by how much its leaves grew.
    pub(super) fn edit(&mut self, edits: &[Edit<'_>]) -> i64 {
        self.before = self.page.edit(edits);
        let bytes = |entries: &[Entry]| entries.iter().map(Entry::leaf_bytes).sum::<usize>() as i64;
        bytes(self.page.entries()) - bytes(&self.before)
    }

    /// Its entries before it was edited.
    pub(super) fn before(&self) -> &[Entry] {
        &self.before
    }

    fn encode_changes(&self, from: &[Entry], to: &[Entry], out: &mut Vec<u8>) -> Result<()> {
        Ok(encode_changes(self.page.kind(), self.page.buffer(), (from, to), out)?)
    }

    /// Adds the record of `piece`: a delta if that is worth while, and otherwise a base.
    fn put(
        &self,
        piece: &Piece<'_>,
        heading: Heading,
        subtrees: &[Subtree],
        out: &mut Changes,
    ) -> Result<Content> {
        let Heading { node, path, .. } = heading;
        if let Origin::Page { base, under_delta, subtrees: had } = &self.origin
            && path == self.page.path()
        {
            let (entries, had) =
                under_delta.as_ref().map_or((&self.before, had), |it| (&it.entries, &it.subtrees));
            let mut changes = Vec::with_capacity(1 << 10);
            self.encode_changes(entries, self.page.entries(), &mut changes)?;
            let heading = Heading { base: Some(*base), ..heading };
            let record =
                put_delta(&heading, &missing_from(had, subtrees), &changes, &mut out.records);
            if record.len() as u64 <= delta_limit(base.bytes()) {
                return Ok(Content::Page { node, base: Some(*base), record });
            }
            out.records.truncate(record.start);
        }
        let record = put_base(&heading, subtrees, piece, &mut out.records);
        Ok(Content::Page { node, base: None, record })
    }
}

/// The size above which a delta is merged into its base.
///
/// Every change writes the whole delta again, so a page that is rewritten after `k` changes costs
/// `k * CHANGE_BYTES / 2 + base_bytes / k` for each. This is where that is least.
fn delta_limit(base_bytes: u64) -> u64 {
    (2 * CHANGE_BYTES * base_bytes).isqrt().min(base_bytes / 2)
}

/// Those of `subtrees` that are not in `had`. Both ascend.
fn missing_from(mut had: &[Subtree], subtrees: &[Subtree]) -> Vec<Subtree> {
    let is_missing = |subtree: &&Subtree| {
        while had.first().is_some_and(|had| had.path < subtree.path) {
            had = &had[1..];
        }
        had.first() != Some(subtree)
    };
    subtrees.iter().filter(is_missing).copied().collect()
}

/// Cuts `piece` into pages that are small enough, and adds them to `pieces`.
fn cut<'a>(piece: Piece<'a>, options: &Options, pieces: &mut Vec<Piece<'a>>) {
    let mut room = options.page_limit(piece.path.depth());
    let fits = |entry: &Entry| {
        room.checked_sub(entry.leaf_bytes() + entry.inline_bytes())
            .map(|left| room = left)
            .is_some()
    };
    if piece.at.len() == 1 || piece.entries().iter().all(fits) {
        pieces.push(piece);
    } else {
        piece.children().for_each(|child| cut(child, options, pieces));
    }
}

/// Hashes the drafts that have changed, and adds their records to `out`.
pub(crate) fn write_drafts(drafts: &[Draft], options: &Options, out: &mut Changes) -> Result<()> {
    let (mut pieces, mut owners) = (Vec::new(), Vec::new());
    for draft in drafts {
        let (start, path) = (out.reverts.len(), draft.page.path());
        if let Origin::Page { .. } = draft.origin {
            draft.encode_changes(draft.page.entries(), &draft.before, &mut out.reverts)?;
            if out.reverts.len() == start {
                continue;
            }
        }
        let first = pieces.len();
        match draft.origin {
            Origin::Moved => pieces.push(Piece::whole(&draft.page)),
            _ if draft.page.entries().is_empty() => {}
            _ => cut(Piece::whole(&draft.page), options, &mut pieces),
        }
        let in_place = pieces.get(first).is_some_and(|piece| piece.path == path);
        let reverts = in_place && matches!(draft.origin, Origin::Page { .. } | Origin::Moved);
        if !reverts {
            out.reverts.truncate(start);
        }
        if !in_place && !matches!(draft.origin, Origin::Nothing) {
            out.clear(draft.tree, path);
        }
        owners.resize(pieces.len(), (draft, reverts.then_some(start..out.reverts.len())));
    }
    for ((piece, hashes), (draft, revert)) in pieces.iter().zip(page_hashes(&pieces)).zip(owners) {
        let heading = Heading { tree: draft.tree, path: piece.path, node: hashes.node, base: None };
        let content = draft.put(piece, heading, &hashes.subtrees, out)?;
        out.pages.push(PageChange { tree: draft.tree, path: piece.path, content, revert });
    }
    Ok(())
}
