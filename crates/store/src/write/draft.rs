//! A page that is being changed, and the records that it ends up as.
//!
//! A few changes give a page a new delta, and only the leaves that they reach are decoded. Once the delta has
//! grown, the page is decoded whole and gets a new base, or is split among the children of its path if it is too large.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Path, Span, Tree};
use twox_hash::XxHash3_64;

use super::changes::{Changes, Content, PageChange};
use super::locate::Target;
use super::planner::Planner;
use super::set::Layout;
use crate::files::Log;
use crate::index::{Cell, Index, IndexedPage, pages_under};
use crate::pages::{
    DeltaHasher, Edit, Entry, Heading, NextDelta, OpenPage, Page, RawPage, ReadBuffers, Section,
    Stored, Weight, encode_changes, kept_subtrees, page_hashes, put_base,
};
use crate::{Options, Result};

/// About what one change adds to a delta: a key, a value and a section's hash.
const CHANGE_BYTES: u64 = 128;

/// A delta may have a third of the size of a small page. That leaves room for its heading and for
/// garbage, under the size limit of 1.5 times its leaves.
const DELTA_DIVISOR: u64 = 3;

/// A page that loses more than a sixteenth of its base gets a new one. Under a delta the deleted leaves
/// would stay on disk, where no compaction counts them as garbage.
const LOST_DIVISOR: u64 = 16;

/// What was in a draft's cell.
#[derive(Debug)]
enum Origin {
    Nothing,
    /// A page that is to get a new delta. The draft has only the leaves that its edits reach.
    Delta(NextDelta),
    /// A page that is to get a new base.
    Page,
    /// Something that is replaced outright: a branch, and all pages under it.
    Replaced,
}

/// Room for reading one page after another.
#[derive(Default)]
pub(super) struct Scratch {
    spans: Vec<Span>,
    records: ReadBuffers,
}

/// A page that is being changed.
#[derive(Debug)]
pub(crate) struct Draft {
    tree: Tree,
    pub page: Page,
    origin: Origin,
    /// Its entries before it was edited.
    before: Vec<Entry>,
    /// Whether it becomes one base, even if its leaves do not change, and however many they are.
    is_forced: bool,
}

impl Draft {
    fn new(tree: Tree, page: Page, origin: Origin) -> Self {
        Self { tree, page, origin, before: Vec::new(), is_forced: false }
    }

    /// For an empty cell.
    pub(crate) fn fresh(tree: Tree, page: Page) -> Self {
        Self::new(tree, page, Origin::Nothing)
    }

    /// For the page at `target`, of which it has only the leaves that the target reaches if its delta has room.
    pub(super) fn of_page(
        planner: &Planner<'_>,
        target: &Target<'_>,
        indexed: &IndexedPage,
        Scratch { spans, records }: &mut Scratch,
    ) -> Result<Self> {
        if planner.rewrites.contains(&(target.tree, target.path))
            || !takes_delta(planner, indexed, target.new_bytes())
        {
            return Self::for_base(planner, indexed);
        }
        spans.clear();
        target.reach(spans);
        let open = OpenPage::read(planner.log, indexed, spans, records)?;
        let (page, delta) = NextDelta::decode(open, spans)?;
        Ok(Self::new(indexed.tree, page, Origin::Delta(delta)))
    }

    /// For a page that is to get a new base.
    fn for_base(planner: &Planner<'_>, indexed: &IndexedPage) -> Result<Self> {
        let page = RawPage::read(planner.log, indexed)?.decode()?;
        let is_forced = planner.rewrites.contains(&(indexed.tree, indexed.path));
        Ok(Self { is_forced, ..Self::new(indexed.tree, page, Origin::Page) })
    }

    /// For a page that is written again as it is, without its delta.
    pub(crate) fn moved(tree: Tree, raw: RawPage) -> Result<Self> {
        let page = raw.decode()?;
        let before = page.entries().to_vec();
        Ok(Self { tree, page, origin: Origin::Page, before, is_forced: true })
    }

    /// The same edits of the whole page, for one whose delta has turned out not to take them.
    fn with_all_leaves(&self, planner: &Planner<'_>, indexed: &IndexedPage) -> Result<Self> {
        let mut changes = Vec::new();
        let entries = (&self.before[..], self.page.entries());
        encode_changes(self.page.kind(), self.page.buffer(), entries, &mut changes)?;
        let mut whole = Self::for_base(planner, indexed)?;
        whole.before = whole.page.entries().to_vec();
        whole.page.apply(&changes)?;
        Ok(whole)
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

    /// For one that is [merged](Self::merged), and is not to be split again.
    pub(super) fn uncut(self) -> Self {
        Self { is_forced: true, ..self }
    }

    /// Applies all its edits.
    pub(super) fn edit(mut self, edits: &[Edit<'_>]) -> Self {
        self.before = self.page.edit(edits);
        self
    }

    /// By how much its edits made its leaves grow.
    pub(crate) fn added_bytes(&self) -> i64 {
        let bytes = |entries: &[Entry]| entries.iter().map(Entry::leaf_bytes).sum::<usize>() as i64;
        bytes(self.page.entries()) - bytes(&self.before)
    }

    /// Its entries before it was edited.
    pub(super) fn before(&self) -> &[Entry] {
        &self.before
    }

    /// The inline storage that an account had before it was edited.
    pub(super) fn inline_before(&self, account: &B256) -> &[u8] {
        self.entry_before(account).map_or(&[], |entry| self.page.inline(entry))
    }

    /// The entry that had this key before it was edited.
    pub(super) fn entry_before(&self, key: &B256) -> Option<&Entry> {
        let at = self.before.binary_search_by_key(key, |entry| entry.key).ok()?;
        Some(&self.before[at])
    }
}

/// Whether the delta of a page has room for `bytes` more.
fn takes_delta(planner: &Planner<'_>, page: &IndexedPage, bytes: usize) -> bool {
    let delta_bytes = page.stored.delta().map_or(0, |delta| delta.bytes()) + bytes as u64;
    let page_bytes = page.stored.bytes() as usize + bytes;
    let base_bytes = page.stored.base().bytes();
    if planner.layout == Layout::Sparing {
        // A new base would be less than twice as large as a delta that is refused here.
        return delta_bytes <= base_bytes && page_bytes <= 2 * planner.options.largest_page_bytes();
    }
    // Compaction folds a delta into its base, and does not split that.
    let most_bytes = 2 * planner.options.page_limit(page.path.depth());
    let limit_bytes = delta_limit(planner.log, &page.stored);
    if base_bytes as usize > most_bytes {
        // It was not worth splitting. Any change may have that tried again, even the first of a delta.
        return delta_bytes + usual_delta_bytes(base_bytes) / 2 <= limit_bytes;
    }
    delta_bytes <= limit_bytes && page_bytes <= most_bytes
}

/// The size above which a delta is merged into its base.
///
/// Every change writes the whole delta again, so a page that is rewritten after `k` changes costs
/// `k * CHANGE_BYTES / 2 + base_bytes / k` for each. The usual limit is where that is least.
///
/// Each base has its own, drawn with the store's salt from half of that to half as much again. So
/// nobody can fill all deltas to the brim, and then have every page written by one small block.
fn delta_limit(log: &Log, stored: &Stored) -> u64 {
    let base = stored.base();
    let usual = usual_delta_bytes(base.bytes());
    let lot = XxHash3_64::oneshot_with_seed(log.salt(), &base.start.to_word().to_le_bytes());
    usual / 2 + lot % (usual + 1)
}

fn usual_delta_bytes(base_bytes: u64) -> u64 {
    (2 * CHANGE_BYTES * base_bytes).isqrt().min(base_bytes / DELTA_DIVISOR)
}

/// Cuts `section` into pages that are small enough, unless too many would be tiny, and adds them to `sections`.
fn cut<'a>(section: Section<'a>, options: &Options, sections: &mut Vec<Section<'a>>) {
    if section.at.len() == 1 || section.bytes() <= options.page_limit(section.path.depth()) {
        return sections.push(section);
    }
    let first = sections.len();
    for child in section.children() {
        cut(child, options, sections);
    }
    let mut weight = Weight::default();
    for part in &sections[first..] {
        weight.add_page(part.path.depth(), part.bytes() as u64, options);
    }
    if !weight.allows_split(options) {
        sections.truncate(first);
        sections.push(section);
    }
}

/// Adds to `out` the revert from `page` to its entries `before`. Returns where that is, unless
/// nothing has changed.
fn put_revert(page: &Page, before: &[Entry], out: &mut Changes) -> Result<Option<Range<usize>>> {
    let start = out.reverts.len();
    encode_changes(page.kind(), page.buffer(), (page.entries(), before), &mut out.reverts)?;
    Ok(Some(start..out.reverts.len()).filter(|revert| !revert.is_empty()))
}

/// Adds to `out` the deltas of the drafts that have changed and take one. The others are left for [`write_drafts`].
pub(super) fn write_deltas(
    drafts: &mut [Draft],
    planner: &Planner<'_>,
    out: &mut Changes,
) -> Result<()> {
    if !drafts.iter().any(|draft| matches!(draft.origin, Origin::Delta(_))) {
        return Ok(());
    }
    let mut hasher = DeltaHasher::new(drafts.len());
    let mut scratch = Vec::new();
    let mut deltas = Vec::with_capacity(drafts.len());
    let mut reverts = Vec::with_capacity(drafts.len());
    for draft in drafts {
        let Origin::Delta(delta) = &mut draft.origin else { continue };
        let Some(revert) = put_revert(&draft.page, &draft.before, out)? else { continue };
        let indexed = *delta.indexed();
        let added_bytes =
            delta.edit((&draft.page, &draft.before), &out.reverts[revert.clone()], &mut scratch)?;
        let has_lost_much = planner.layout == Layout::Usual
            && delta.lost_bytes() > indexed.stored.base().bytes() / LOST_DIVISOR;
        if has_lost_much
            || !takes_delta(planner, &indexed, added_bytes)
            || !hasher.add(delta, planner.log)?
        {
            out.reverts.truncate(revert.start);
            *draft = draft.with_all_leaves(planner, &indexed)?;
        } else if let Origin::Delta(delta) = &mut draft.origin {
            deltas.push(delta);
            reverts.push(revert);
        }
    }
    let nodes = hasher.finish(&mut deltas);
    out.records.reserve(deltas.iter().map(|delta| delta.record_bytes()).sum());
    for ((delta, revert), node) in deltas.into_iter().zip(reverts).zip(nodes) {
        let IndexedPage { tree, path, stored, .. } = *delta.indexed();
        let record = delta.put(node, &mut out.records);
        let content = Content::Page { node, base: Some(stored.base()), record };
        out.pages.push(PageChange { tree, path, content, revert: Some(revert) });
    }
    Ok(())
}

/// Hashes the drafts that have changed and get new bases, and adds those to `out`.
pub(crate) fn write_drafts(
    drafts: &mut [Draft],
    options: &Options,
    out: &mut Changes,
) -> Result<()> {
    let mut sections = Vec::new();
    let mut owners = Vec::new();
    for Draft { tree, page, origin, before, is_forced } in &*drafts {
        let start = out.reverts.len();
        let first = sections.len();
        match origin {
            Origin::Delta(_) => continue,
            Origin::Page if put_revert(page, before, out)?.is_none() && !is_forced => continue,
            _ if page.entries().is_empty() => {}
            _ if *is_forced => sections.push(Section::whole(page)),
            _ => cut(Section::whole(page), options, &mut sections),
        }
        let in_place = sections.get(first).is_some_and(|section| section.path == page.path());
        let reverts = in_place && matches!(origin, Origin::Page);
        if !reverts {
            out.reverts.truncate(start);
        }
        if !in_place && !matches!(origin, Origin::Nothing) {
            out.clear(*tree, page.path());
        }
        owners.resize(sections.len(), (*tree, reverts.then_some(start..out.reverts.len())));
    }
    for ((section, hashes), (tree, revert)) in
        sections.iter().zip(page_hashes(&sections)).zip(owners)
    {
        let node = hashes.node;
        let path = section.path;
        let subtrees = kept_subtrees(section, hashes, options);
        let heading = Heading { tree, path, node, base: None };
        let record = put_base(&heading, &subtrees, section, &mut out.records);
        let content = Content::Page { node, base: None, record };
        out.pages.push(PageChange { tree, path, content, revert });
    }
    Ok(())
}
