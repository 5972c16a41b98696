//! A page that is being changed, and the records that it ends up as.
//!
//! A few changes give a page a new delta, and only the small subtrees that they fall into are
//! decoded. Once the delta has grown, or the small subtrees are no longer the same, the page gets a
//! new base, or is split among the children of its path if it is too large.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};

use super::changes::{Changes, Content, PageChange};
use super::locate::Target;
use crate::files::{Location, Log};
use crate::index::{Cell, Index, IndexedPage, pages_under};
use crate::pages::{
    Edit, Entry, Heading, Page, PageHashes, Patch, Piece, RawPage, Stored, encode_changes,
    page_hashes, put_base,
};
use crate::{Options, Result};

/// About what one change adds to a delta: a key, a value and a small subtree's hash.
const CHANGE_BYTES: u64 = 128;

/// A page that loses more than a sixteenth of its base gets a new one. Under a delta the deleted leaves
/// would stay on disk, where no cleaning counts them as garbage.
const LOST_DIVISOR: usize = 16;

/// What was in a draft's cell.
#[derive(Debug)]
enum Origin {
    Nothing,
    /// A page that is decoded in part, and gets a new delta over its base, which is at this location.
    Delta(Location, Patch),
    /// A page that gets a new base.
    Page,
    /// A page that is to get a new base, with the same leaves.
    Moved,
    /// Something that is replaced outright: a branch, and all pages under it.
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

    /// For an empty cell.
    pub(super) fn fresh(tree: Tree, page: Page) -> Self {
        Self::new(tree, page, Origin::Nothing)
    }

    /// The page at `target`, edited. It is read into `raw`, which is kept for the next one.
    pub(super) fn edited(
        log: &Log,
        options: &Options,
        target: &Target<'_>,
        indexed: &IndexedPage,
        raw: &mut RawPage,
    ) -> Result<Self> {
        raw.read_another(log, indexed)?;
        if takes_delta(options, target, &indexed.stored) {
            let (mut page, patch) = Patch::decode(raw, target.reaches())?;
            let before = page.edit(target.edits);
            let most_lost_bytes = indexed.stored.base().bytes() as usize / LOST_DIVISOR;
            if patch.fits(&page) && patch.lost_bytes(&page) <= most_lost_bytes {
                let origin = Origin::Delta(indexed.stored.base(), patch);
                return Ok(Self { tree: target.tree, page, origin, before });
            }
        }
        let page = std::mem::take(raw).decode()?;
        Ok(Self::new(target.tree, page, Origin::Page).edit(target.edits))
    }

    /// For a page that is written again as it is, without its delta.
    pub(crate) fn moved(tree: Tree, raw: RawPage) -> Result<Self> {
        Ok(Self::new(tree, raw.decode()?, Origin::Moved))
    }

    /// For all that is under `cell`, which is at `place`, with the leaves of the pages that are
    /// `wanted`.
    pub(crate) fn merged(
        (log, index): (&Log, &Index),
        place @ (tree, path): (Tree, Path),
        cell: Cell,
        mut wanted: impl FnMut(&IndexedPage) -> bool,
    ) -> Result<Self> {
        let mut pages = Vec::new();
        pages_under(index, place, cell, |page| {
            if wanted(&page) {
                pages.push(page);
            }
        });
        let mut page = Page::empty(tree.kind(), path);
        RawPage::prefetch(log, pages.iter().map(|page| page.stored));
        for indexed in &pages {
            page.append(&RawPage::read(log, indexed)?.decode()?);
        }
        Ok(Self::new(tree, page, Origin::Replaced))
    }

    /// Applies all its edits.
    pub(super) fn edit(mut self, edits: &[Edit<'_>]) -> Self {
        self.before = self.page.edit(edits);
        self
    }

    /// By how much its edits made its leaves grow.
    pub(super) fn added_bytes(&self) -> i64 {
        let bytes = |entries: &[Entry]| entries.iter().map(Entry::leaf_bytes).sum::<usize>() as i64;
        bytes(self.page.entries()) - bytes(&self.before)
    }

    /// Its entries before it was edited.
    pub(super) fn before(&self) -> &[Entry] {
        &self.before
    }

    /// The inline storage that an account had before it was edited.
    pub(super) fn inline_before(&self, account: &B256) -> &[u8] {
        let at = self.before.binary_search_by_key(account, |entry| entry.key);
        at.map_or(&[], |at| self.page.inline(&self.before[at]))
    }
}

/// Whether the edits of `target` are few enough for a delta.
fn takes_delta(options: &Options, target: &Target<'_>, stored: &Stored) -> bool {
    let delta_bytes = stored.delta().map_or(0, |delta| delta.bytes());
    // Only a new base is ever split, and any edit of storage may end up inline.
    let storage_bytes: usize = target.storage.iter().map(Edit::bytes).sum();
    let most_bytes = 2 * options.page_limit(target.path.depth());
    delta_bytes + target.new_bytes() as u64 <= delta_limit(stored.base().bytes())
        && stored.bytes() as usize + storage_bytes <= most_bytes
}

/// The size above which a delta is merged into its base.
///
/// Every change writes the whole delta again, so a page that is rewritten after `k` changes costs
/// `k * CHANGE_BYTES / 2 + base_bytes / k` for each. This is where that is least.
fn delta_limit(base_bytes: u64) -> u64 {
    (2 * CHANGE_BYTES * base_bytes).isqrt().min(base_bytes / 2)
}

/// Cuts `piece` into pages that are small enough, and adds them to `pieces`.
fn cut<'a>(piece: Piece<'a>, options: &Options, pieces: &mut Vec<Piece<'a>>) {
    let sizes = piece.entries().iter().map(|entry| entry.leaf_bytes() + entry.inline_bytes());
    if piece.at.len() == 1 || sizes.sum::<usize>() <= options.page_limit(piece.path.depth()) {
        pieces.push(piece);
    } else {
        for child in piece.children() {
            cut(child, options, pieces);
        }
    }
}

/// Hashes the drafts that have changed, and adds their records to `out`.
pub(crate) fn write_drafts(
    drafts: &mut [Draft],
    options: &Options,
    out: &mut Changes,
) -> Result<()> {
    write_deltas(drafts, out)?;
    write_bases(drafts, options, out)
}

/// Adds to `out` the revert from `page` to its entries `before`. Returns where that is, unless
/// nothing has changed.
fn put_revert(page: &Page, before: &[Entry], out: &mut Changes) -> Result<Option<Range<usize>>> {
    let start = out.reverts.len();
    encode_changes(page.kind(), page.buffer(), (page.entries(), before), &mut out.reverts)?;
    Ok(Some(start..out.reverts.len()).filter(|revert| !revert.is_empty()))
}

fn write_deltas(drafts: &mut [Draft], out: &mut Changes) -> Result<()> {
    let mut patches = Vec::with_capacity(drafts.len());
    let mut places = Vec::with_capacity(drafts.len());
    for Draft { tree, page, origin, before } in drafts {
        if let Origin::Delta(base, patch) = origin
            && let Some(revert) = put_revert(page, before, out)?
        {
            patches.push((patch, &*page));
            places.push((*tree, *base, revert));
        }
    }
    let nodes = Patch::rehash(&mut patches);
    for (((patch, page), (tree, base, revert)), node) in patches.into_iter().zip(places).zip(nodes)
    {
        let path = page.path();
        let base = Some(base);
        let record =
            patch.put_delta(&Heading { tree, path, node, base }, page, &mut out.records)?;
        let content = Content::Page { node, base, record };
        out.pages.push(PageChange { tree, path, content, revert: Some(revert) });
    }
    Ok(())
}

fn write_bases(drafts: &[Draft], options: &Options, out: &mut Changes) -> Result<()> {
    let mut pieces = Vec::new();
    let mut owners = Vec::new();
    for Draft { tree, page, origin, before } in drafts {
        let start = out.reverts.len();
        let first = pieces.len();
        match origin {
            Origin::Delta(..) => continue,
            Origin::Page if put_revert(page, before, out)?.is_none() => continue,
            Origin::Moved => pieces.push(Piece::whole(page)),
            _ if page.entries().is_empty() => {}
            _ => cut(Piece::whole(page), options, &mut pieces),
        }
        let in_place = pieces.get(first).is_some_and(|piece| piece.path == page.path());
        let reverts = in_place && matches!(origin, Origin::Page | Origin::Moved);
        if !reverts {
            out.reverts.truncate(start);
        }
        if !in_place && !matches!(origin, Origin::Nothing) {
            out.clear(*tree, page.path());
        }
        owners.resize(pieces.len(), (*tree, reverts.then_some(start..out.reverts.len())));
    }
    for ((piece, hashes), (tree, revert)) in pieces.iter().zip(page_hashes(&pieces)).zip(owners) {
        let PageHashes { node, subtrees } = hashes;
        let path = piece.path;
        let heading = Heading { tree, path, node, base: None };
        let record = put_base(&heading, &subtrees, piece, &mut out.records);
        let content = Content::Page { node, base: None, record };
        out.pages.push(PageChange { tree, path, content, revert });
    }
    Ok(())
}
