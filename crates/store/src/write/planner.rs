//! What every step of a plan reads, and the steps that are the same for accounts and for storage.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;
use larkspur_trie::{EMPTY_CODE, Path, Tree};

use super::changes::Changes;
use super::draft::{Draft, Scratch, write_deltas, write_drafts};
use super::flat::flat_bytes_of_pages;
use super::locate::Target;
use super::owed::needs_only_debts;
use super::set::{Layout, StorageRoots};
use super::shares::SHARE_EDITS;
use super::writer::Writer;
use crate::code::NewCode;
use crate::cores::{BLOCK_PAGES_A_CORE, PARALLEL_PAGES, map_on_cores};
use crate::debts::Debts;
use crate::files::Log;
use crate::index::{Cell, Index, IndexedPage, pages_under};
use crate::pages::{Edit, Page, RawPage};
use crate::{Error, Options, Result};

/// A page that gets a delta is read only in part, so this many times as much of those fits in a chunk.
const DECODED_DIVISOR: usize = 3;

/// A chunk has at most this many pages of a block. However small a page is, its draft takes up to 8 KiB.
const MAX_CHANGED_PAGES: usize = 48;

/// The store as it is before a write, which a plan only reads.
pub(super) struct Planner<'a> {
    pub options: &'a Options,
    pub log: &'a Log,
    pub index: &'a Index,
    pub debts: &'a Debts,
    pub orphans: &'a [B256],
    /// Whether every account that lacks its code has a debt for it.
    pub has_all_debts: bool,
    /// See [`Writer::set_has_parts`].
    pub has_parts: bool,
    pub roots: StorageRoots,
    pub layout: Layout,
    /// The pages that get new bases, even if they do not change, and the branches that become one page whatever their size.
    pub rewrites: BTreeSet<(Tree, Path)>,
    /// The code that this write adds.
    pub new_codes: B256Set,
    /// See [`Options::merge_limit`].
    pub merge_bytes: u64,
    /// The branches that are to become one page. At the root of a storage tree, that goes inline if it can.
    pub merges: BTreeSet<(Tree, Path)>,
    /// The most that the records and reverts of its drafts may take, and what they have taken so far.
    pub limit_bytes: usize,
    pub drafted_bytes: AtomicUsize,
}

impl<'a> Planner<'a> {
    pub(super) fn new(writer: &'a Writer, index: &'a Index, roots: StorageRoots) -> Self {
        Self {
            options: writer.options(),
            log: &writer.shared().log,
            index,
            debts: writer.debts(),
            orphans: &writer.meta().orphans,
            has_all_debts: writer.meta().unlisted.is_empty(),
            has_parts: writer.has_parts(),
            roots,
            layout: Layout::Usual,
            rewrites: BTreeSet::new(),
            new_codes: B256Set::default(),
            merge_bytes: writer.options().merge_limit(),
            merges: BTreeSet::new(),
            limit_bytes: usize::MAX,
            drafted_bytes: AtomicUsize::new(0),
        }
    }

    /// Has the next attempt write each of these branches afresh, from all the leaves under it.
    ///
    /// Every node plans the same blocks, so no layout may stop one. If those branches have been
    /// written afresh already, the pages that this gave are kept whatever their size. A branch that
    /// is left with a lone page even then is a fault of the index, which a repair mends.
    pub(super) fn add_merges(&mut self, branches: Vec<(Tree, Path)>) -> Result<()> {
        if branches.iter().all(|branch| self.merges.contains(branch)) {
            if self.merge_bytes == 0 {
                return Err(Error::Damaged(format!("pages are missing under {branches:?}")));
            }
            self.merge_bytes = 0;
        }
        self.merges.extend(branches);
        self.drafted_bytes = AtomicUsize::new(0);
        Ok(())
    }

    /// `code`, if the store lacks it even after this write.
    pub(super) fn missing(&self, code: B256) -> Option<B256> {
        let is_here = code == EMPTY_CODE
            || self.index.codes().contains_key(&code)
            || self.new_codes.contains(&code);
        (!is_here).then_some(code)
    }

    /// Asks the device for the pages of `targets` at once. This is done a chunk at a time, just before
    /// they are read: a page cache that is short of room would drop what was fetched much earlier.
    pub(super) fn prefetch(&self, targets: &[Target<'_>]) {
        if self.has_parts {
            return;
        }
        let read = targets.iter().filter(|target| !needs_only_debts(self, target));
        RawPage::prefetch(self.log, read.filter_map(Target::stored));
    }

    /// Asks a device that has been needed before for the pages of slots that a block changes under `targets`. Each chunk
    /// would otherwise wait for its own, behind whatever else the device has to do.
    pub(super) fn prefetch_storage(&self, targets: &[Target<'_>]) {
        if self.has_parts || self.log.cold_reads() == 0 {
            return;
        }
        let edits = targets.iter().flat_map(|target| target.storage);
        let page =
            |edit: &Edit<'_>| self.index.page_above(edit.tree, &Path::new(&edit.span.first, 64));
        // One contract may have all of a block.
        let pages = Vec::from_iter(edits.take(SHARE_EDITS).filter_map(page));
        RawPage::prefetch(self.log, pages.into_iter());
    }

    /// Reads the pages of `targets`, and applies their edits.
    pub(super) fn drafts(&self, targets: &[Target<'_>], out: &mut Changes) -> Result<Vec<Draft>> {
        // Other threads go on to their next chunks after one has failed.
        self.check_size()?;
        let mut drafts = Vec::with_capacity(targets.len());
        let mut scratch = Scratch::default();
        for target @ &Target { tree, path, cell, edits, .. } in targets {
            let mut draft = match cell {
                Cell::Empty if target.inline.is_empty() => {
                    Draft::fresh(tree, Page::empty(tree.kind(), path)).edit(edits)
                }
                Cell::Empty => Draft::fresh(tree, Page::of_inline(&target.inline)?).edit(edits),
                Cell::Page { node, stored } => {
                    let page = IndexedPage { tree, path, node, stored };
                    Draft::of_page(self, target, &page, &mut scratch)?.edit(edits)
                }
                Cell::Branch { .. } if self.rewrites.contains(&(tree, path)) => {
                    self.merged(target, out)?.uncut()
                }
                Cell::Branch { .. } => self.merged(target, out)?,
            };
            draft.page.reserve(target.new_storage_bytes());
            out.added_bytes += draft.added_bytes();
            drafts.push(draft);
        }
        Ok(drafts)
    }

    /// All pages of `target` as one, with its edits applied.
    pub(super) fn merged(&self, target: &Target<'_>, out: &mut Changes) -> Result<Draft> {
        let wanted = |page: &IndexedPage| !target.discards(&page.path);
        let place = (target.tree, target.path);
        let merged = Draft::merged((self.log, self.index), place, target.cell, wanted)?;
        out.added_bytes -= flat_bytes_of_pages(self.log, |visit| {
            pages_under(self.index, place, target.cell, |page| {
                if !wanted(&page) {
                    visit(page);
                }
            })
        })? as i64;
        Ok(merged.edit(target.edits))
    }

    /// Adds the records of `drafts` to `out`.
    pub(super) fn write_drafts(&self, drafts: &mut [Draft], out: &mut Changes) -> Result<()> {
        let before = out.bytes();
        write_deltas(drafts, self, out)?;
        write_drafts(drafts, self.options, out)?;
        self.drafted_bytes.fetch_add(out.bytes() - before, Ordering::Relaxed);
        self.check_size()
    }

    fn check_size(&self) -> Result<()> {
        if self.drafted_bytes.load(Ordering::Relaxed) > self.limit_bytes {
            return Err(Error::TooLarge);
        }
        Ok(())
    }
}

/// Something that a write adds records for: a target, or a code.
pub(super) trait Work: Sync {
    /// The size of the records that it reads, and of the leaves or code that it brings.
    fn old_and_new_bytes(&self, planner: &Planner<'_>) -> (usize, usize);
}

impl Work for Target<'_> {
    fn old_and_new_bytes(&self, planner: &Planner<'_>) -> (usize, usize) {
        let divisor = if self.stored().is_some() { DECODED_DIVISOR } else { 1 };
        let mut old_bytes = self.read_bytes(planner) / divisor;
        if planner.roots != StorageRoots::Named {
            old_bytes = old_bytes.max(planner.options.chunk_bytes() / MAX_CHANGED_PAGES);
        }
        (old_bytes, self.brought_bytes())
    }
}

impl Work for NewCode<'_> {
    fn old_and_new_bytes(&self, _: &Planner<'_>) -> (usize, usize) {
        if self.packed.is_some() { (self.bytes.len(), 0) } else { (0, self.bytes.len()) }
    }
}

/// Has `work` add the changes for a few of `items` at a time to `out`.
pub(super) fn in_chunks<T: Work>(
    items: &[T],
    planner: &Planner<'_>,
    out: &mut Changes,
    work: impl Fn(&[T], &mut Changes) -> Result<()> + Sync,
) -> Result<()> {
    let chunks = chunks(items, planner);
    let new_bytes: usize = chunks.iter().map(|(_, new_bytes)| new_bytes).sum();
    let is_large = items.len() >= PARALLEL_PAGES || new_bytes >= planner.options.parallel_bytes();
    // The storage of a chunk of accounts may be much larger than the other chunks of its write.
    let is_shared_out =
        planner.roots == StorageRoots::Named && rayon::current_thread_index().is_some();
    if !(is_large || is_shared_out) || chunks.len() <= 1 {
        return chunks.into_iter().try_for_each(|(chunk, _)| work(chunk, out));
    }
    // Each chunk has a buffer of its own even on one core. The allocator would return a single large
    // one to the kernel each time, and faulting it in again costs as much as filling it.
    let work_apart = |&(chunk, new_bytes): &(&[T], usize)| {
        let mut part = Changes::default();
        part.records.reserve(new_bytes + new_bytes / 4);
        part.pages.reserve(chunk.len());
        work(chunk, &mut part).map(|()| part)
    };
    let is_of_changes =
        planner.roots != StorageRoots::Named && new_bytes < planner.options.parallel_bytes();
    let cores = if is_of_changes { items.len() / BLOCK_PAGES_A_CORE } else { usize::MAX };
    for part in map_on_cores(cores, planner.options, &chunks, work_apart) {
        out.append(part?);
    }
    Ok(())
}

/// Runs of items, each with the size of what it brings.
pub(super) fn chunks<'a, T: Work>(
    mut items: &'a [T],
    planner: &Planner<'_>,
) -> Vec<(&'a [T], usize)> {
    let mut chunks = Vec::new();
    while !items.is_empty() {
        let mut len = 0;
        let mut old_bytes = 0;
        let mut new_bytes = 0;
        while len < items.len() && old_bytes + new_bytes < planner.options.chunk_bytes() {
            let (old, new) = items[len].old_and_new_bytes(planner);
            len += 1;
            old_bytes += old;
            new_bytes += new;
        }
        chunks.push((&items[..len], new_bytes));
        items = &items[len..];
    }
    chunks
}
