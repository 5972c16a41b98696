//! A page that is being changed, and the records that it ends up as.
//!
//! A few changes give a page a new delta, and only the small subtrees that they fall into are
//! decoded, unless those are no longer the same. Once the delta has grown, the page gets a
//! new base, or is split among the children of its path if it is too large.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};
use twox_hash::XxHash3_64;

use super::changes::{Changes, Content, PageChange};
use super::locate::Target;
use super::planner::Planner;
use super::set::Layout;
use crate::files::Log;
use crate::index::{Cell, Index, IndexedPage, pages_under};
use crate::pages::{
    Base, Edit, Entry, Heading, LargePatch, Page, PageHashes, Patch, RawPage, Section, Stored,
    Weight, encode_changes, kept_subtrees, page_hashes, put_base,
};
use crate::{Options, Result};

/// About what one change adds to a delta: a key, a value and a small subtree's hash.
const CHANGE_BYTES: u64 = 128;

/// A delta may have a third of the size of a small page. That leaves room for its heading and for
/// garbage, under the size limit of 1.5 times its leaves.
const DELTA_DIVISOR: u64 = 3;

/// A page that loses more than a sixteenth of its base gets a new one. Under a delta the deleted leaves
/// would stay on disk, where no compaction counts them as garbage.
const LOST_DIVISOR: usize = 16;

/// What was in a draft's cell.
#[derive(Debug)]
enum Origin {
    Nothing,
    /// A page that is decoded in part, and gets a new delta.
    Patched(IndexedPage, Patch),
    /// A page that is decoded whole, and gets a new delta.
    Reshaped(IndexedPage, Base),
    /// A page with coarse subtrees that is decoded in part, and gets a new delta.
    Large(IndexedPage, LargePatch),
    /// A page that gets a new base.
    Page,
    /// The same, even if its leaves do not change. It is not split.
    Rewritten,
    /// A page that is to get a new base, with the same leaves.
    Moved,
    /// Something that is replaced outright: a branch, and all pages under it.
    Replaced,
    /// The same, by a single page.
    Joined,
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
    pub(crate) fn fresh(tree: Tree, page: Page) -> Self {
        Self::new(tree, page, Origin::Nothing)
    }

    /// The page at `target`, edited. It is read into `raw`, which is kept for the next one.
    pub(super) fn edited(
        planner: &Planner<'_>,
        target: &Target<'_>,
        indexed: &IndexedPage,
        raw: &mut RawPage,
    ) -> Result<Self> {
        raw.read_another(planner.log, indexed)?;
        let (page, origin) = if planner.rewrites.contains(&(target.tree, target.path)) {
            (std::mem::take(raw).decode()?, Origin::Rewritten)
        } else if !takes_delta(planner, indexed, target.new_bytes()) {
            (std::mem::take(raw).decode()?, Origin::Page)
        } else if indexed.stored.base().bytes() >= planner.options.least_coarse_base_bytes()
            && raw.is_coarse()?
        {
            let (page, patch) = LargePatch::decode(raw, target.reaches())?;
            (page, Origin::Large(*indexed, patch))
        } else if raw.is_reshaped()? {
            let (page, base) = std::mem::take(raw).decode_with_base()?;
            (page, Origin::Reshaped(*indexed, base))
        } else {
            let (page, patch) = Patch::decode(raw, target.reaches())?;
            (page, Origin::Patched(*indexed, patch))
        };
        Ok(Self::new(target.tree, page, origin).edit(target.edits))
    }

    /// Decides, once its accounts' inline storage has been edited too, whether it does get a delta.
    /// A page that was decoded in part is read again if it needs more than a patch. `changes` is room to work in.
    pub(super) fn choose_record(
        &mut self,
        planner: &Planner<'_>,
        changes: &mut Vec<u8>,
    ) -> Result<()> {
        let (Origin::Patched(indexed, _)
        | Origin::Reshaped(indexed, _)
        | Origin::Large(indexed, _)) = self.origin
        else {
            return Ok(());
        };
        changes.clear();
        let entries = (&self.before[..], self.page.entries());
        encode_changes(self.page.kind(), self.page.buffer(), entries, changes)?;
        if changes.is_empty() {
            return Ok(());
        }
        let is_small = takes_delta(planner, &indexed, changes.len());
        let most_lost_bytes = match planner.layout {
            Layout::Usual => indexed.stored.base().bytes() as usize / LOST_DIVISOR,
            Layout::Sparing => usize::MAX,
        };
        if let Origin::Large(_, patch) = &self.origin {
            let keeps_base = is_small
                && !patch.is_emptied(&self.page)
                && patch.lost_bytes(&self.page) <= most_lost_bytes;
            let moved = patch.moved(&self.page);
            if keeps_base && moved.is_empty() {
                return Ok(());
            }
            let raw = RawPage::read(planner.log, &indexed)?;
            let (mut page, origin) = if keeps_base {
                let (page, patch) = patch.decode_with(&raw, &moved)?;
                (page, Origin::Large(indexed, patch))
            } else {
                (raw.decode()?, Origin::Page)
            };
            let before = page.entries().to_vec();
            page.apply(changes)?;
            *self = Self { tree: self.tree, page, origin, before };
        }
        if let Origin::Patched(_, patch) = &self.origin {
            if is_small && patch.fits(&self.page) && patch.lost_bytes(&self.page) <= most_lost_bytes
            {
                return Ok(());
            }
            let (mut page, base) = RawPage::read(planner.log, &indexed)?.decode_with_base()?;
            let before = page.entries().to_vec();
            page.apply(changes)?;
            *self = Self { tree: self.tree, page, origin: Origin::Reshaped(indexed, base), before };
        }
        if let Origin::Reshaped(_, base) = &self.origin
            && (!is_small
                || self.page.entries().is_empty()
                || base.lost_bytes(&self.page) > most_lost_bytes)
        {
            self.origin = Origin::Page;
        }
        Ok(())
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

    /// For one that is [merged](Self::merged), and is not to be split again.
    pub(super) fn uncut(self) -> Self {
        Self { origin: Origin::Joined, ..self }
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
    // Design B′: every change writes its page again.
    if crate::options::trial("NO_DELTAS", 0) == 1 {
        return false;
    }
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

/// Hashes the drafts that have changed, and adds their records to `out`.
pub(crate) fn write_drafts(
    drafts: &mut [Draft],
    options: &Options,
    out: &mut Changes,
) -> Result<()> {
    write_patched(drafts, out)?;
    write_reshaped(drafts, out)?;
    write_large(drafts, out)?;
    write_bases(drafts, options, out)
}

/// Adds to `out` the revert from `page` to its entries `before`. Returns where that is, unless
/// nothing has changed.
fn put_revert(page: &Page, before: &[Entry], out: &mut Changes) -> Result<Option<Range<usize>>> {
    let start = out.reverts.len();
    encode_changes(page.kind(), page.buffer(), (page.entries(), before), &mut out.reverts)?;
    Ok(Some(start..out.reverts.len()).filter(|revert| !revert.is_empty()))
}

fn write_patched(drafts: &mut [Draft], out: &mut Changes) -> Result<()> {
    let mut patches = Vec::with_capacity(drafts.len());
    let mut places = Vec::with_capacity(drafts.len());
    let mut delta_bytes = 0;
    for Draft { tree, page, origin, before } in drafts {
        if let Origin::Patched(indexed, patch) = origin
            && let Some(revert) = put_revert(page, before, out)?
        {
            patches.push((patch, &*page));
            delta_bytes +=
                indexed.stored.delta().map_or(CHANGE_BYTES, |it| it.bytes()) + CHANGE_BYTES;
            places.push((*tree, indexed.stored.base(), revert));
        }
    }
    let nodes = Patch::rehash(&mut patches);
    out.records.reserve(delta_bytes as usize);
    let mut changes = Vec::new();
    for (((patch, page), (tree, base, revert)), node) in patches.into_iter().zip(places).zip(nodes)
    {
        let path = page.path();
        let base = Some(base);
        let record = patch.put_delta(
            &Heading { tree, path, node, base },
            page,
            &mut out.records,
            &mut changes,
        )?;
        let content = Content::Page { node, base, record };
        out.pages.push(PageChange { tree, path, content, revert: Some(revert) });
    }
    Ok(())
}

fn write_reshaped(drafts: &[Draft], out: &mut Changes) -> Result<()> {
    let mut sections = Vec::new();
    let mut places = Vec::new();
    for Draft { page, origin, before, .. } in drafts {
        if let Origin::Reshaped(indexed, base) = origin
            && let Some(revert) = put_revert(page, before, out)?
        {
            sections.push(Section::whole(page));
            places.push((indexed, base, revert));
        }
    }
    for ((section, hashes), (indexed, base, revert)) in
        sections.iter().zip(page_hashes(&sections)).zip(places)
    {
        let PageHashes { node, subtrees } = hashes;
        let IndexedPage { tree, path, stored, .. } = *indexed;
        let heading = Heading { tree, path, node, base: Some(stored.base()) };
        let record = base.put_delta(&heading, section.page, &subtrees, &mut out.records)?;
        let content = Content::Page { node, base: heading.base, record };
        out.pages.push(PageChange { tree, path, content, revert: Some(revert) });
    }
    Ok(())
}

fn write_large(drafts: &[Draft], out: &mut Changes) -> Result<()> {
    for Draft { page, origin, before, .. } in drafts {
        if let Origin::Large(indexed, patch) = origin
            && let Some(revert) = put_revert(page, before, out)?
        {
            let PageHashes { node, subtrees } = patch.rehash(page)?;
            let IndexedPage { tree, path, stored, .. } = *indexed;
            let heading = Heading { tree, path, node, base: Some(stored.base()) };
            let record = patch.put_delta(&heading, page, &subtrees, &mut out.records)?;
            let content = Content::Page { node, base: heading.base, record };
            out.pages.push(PageChange { tree, path, content, revert: Some(revert) });
        }
    }
    Ok(())
}

fn write_bases(drafts: &[Draft], options: &Options, out: &mut Changes) -> Result<()> {
    let mut sections = Vec::new();
    let mut owners = Vec::new();
    for Draft { tree, page, origin, before } in drafts {
        let start = out.reverts.len();
        let first = sections.len();
        if matches!(origin, Origin::Rewritten) {
            put_revert(page, before, out)?;
        }
        match origin {
            Origin::Patched(..) | Origin::Reshaped(..) | Origin::Large(..) => continue,
            Origin::Page if put_revert(page, before, out)?.is_none() => continue,
            Origin::Rewritten | Origin::Moved | Origin::Joined => {
                sections.push(Section::whole(page))
            }
            _ if page.entries().is_empty() => {}
            _ => cut(Section::whole(page), options, &mut sections),
        }
        let in_place = sections.get(first).is_some_and(|section| section.path == page.path());
        let reverts =
            in_place && matches!(origin, Origin::Page | Origin::Rewritten | Origin::Moved);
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
