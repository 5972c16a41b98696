//! Compaction: moving the live records out of files that are mostly garbage, so that those can go.
//!
//! A page whose base is moved is merged with its delta on the way, so compaction also does the
//! rewriting that the page would soon have needed. Pages that only held roots read are moved as
//! they are, so no root keeps a file from going.
//!
//! Pages move in the order in which they lie, so a download's runs of keys stay whole. A page that a block has
//! written again has left its run, and costs each scan one more I/O. So compaction can *gather* it back.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};

use super::choice::MAX_STEP_FILES;
use crate::cores::{PARALLEL_PAGES, map_on_all_cores};
use crate::files::{Location, RecordKind};
use crate::index::{Cell, HeldPage, Index, IndexedPage, fold_pages};
use crate::pages::RawPage;
use crate::shared::READ_TOGETHER;
use crate::write::{Changes, Content, Draft, Durability, Space, Writer, write_drafts};
use crate::{Options, Result};

/// The emptying of some files.
#[derive(Debug)]
pub(super) struct Compaction {
    files: BTreeSet<u32>,
    /// What was in them when it began, last first. Some of it has been written again since.
    pages: Vec<(Location, (Tree, Path))>,
    codes: Vec<(Location, B256)>,
    /// Listed once `pages` is empty, since any of those can become held until then.
    held: Option<Vec<(Location, HeldPage)>>,
    /// The pages that this step has gathered.
    gathered: BTreeSet<(Tree, Path)>,
}

impl Compaction {
    /// Asks the index what is in `files`, if there are any. Their garbage is never read, so rot in it is harmless.
    pub(super) fn begin(writer: &Writer, files: BTreeSet<u32>) -> Option<Self> {
        if files.is_empty() {
            return None;
        }
        let index = writer.shared().index.read();
        let is_inside = |record: &Location| files.contains(&record.start.file);
        let pages = fold_pages(&index, writer.options(), |pages: &mut Vec<_>, page| {
            if let Some(record) = page.stored.records().find(is_inside) {
                pages.push((record, (page.tree, page.path)));
            }
        });
        let pages = pages.concat();
        let codes = index.codes().iter().filter(|(_, record)| is_inside(record));
        let codes = codes.map(|(hash, record)| (*record, *hash)).collect();
        let gathered = BTreeSet::new();
        Some(Self {
            pages: last_first(pages),
            codes: last_first(codes),
            held: None,
            gathered,
            files,
        })
    }

    pub(super) fn is_done(&self) -> bool {
        self.codes.is_empty() && self.held.as_ref().is_some_and(Vec::is_empty)
    }

    /// The size of the records that it has still to move.
    pub(super) fn bytes_left(&self, space: &Space) -> u64 {
        let files = space.files().filter(|(number, _)| self.files.contains(number));
        files.map(|(_, file)| file.live_bytes).sum()
    }

    /// Moves about `bytes` of records. If it `gathers`, up to half of those may be from other files.
    pub(super) fn step(
        &mut self,
        writer: &mut Writer,
        bytes: u64,
        gathers: bool,
        durability: Durability,
    ) -> Result<()> {
        let mut changes = Changes::default();
        self.gathered.clear();
        while !self.pages.is_empty() && (changes.records.len() as u64) < bytes {
            let pages = self.next_pages(writer, bytes - changes.records.len() as u64, gathers);
            self.prefetch(writer, &pages);
            let groups = groups(&pages, writer.options());
            let move_pages = |pages: &&[IndexedPage]| self.move_pages(writer, pages);
            // Each thread's heap would keep about as much as one write moves.
            let has_memory = writer.options().moved_together_bytes() / MAX_STEP_FILES
                >= writer.options().file_bytes;
            let parts = if pages.len() >= PARALLEL_PAGES && has_memory {
                map_on_all_cores(writer.options(), &groups, move_pages)
            } else {
                groups.iter().map(move_pages).collect()
            };
            for part in parts {
                changes.append(part?);
            }
        }
        if self.pages.is_empty() {
            self.move_held(writer, bytes, &mut changes)?;
        }
        let hashes = self.next_codes(bytes.saturating_sub(changes.records.len() as u64));
        for (hash, code) in hashes.iter().zip(writer.shared().codes(&hashes)) {
            if let Some(code) = code? {
                changes.add_code(*hash, &code);
            }
        }
        if changes.records.len() > 0 {
            writer.apply(changes, writer.meta().clone(), durability)?;
        }
        Ok(())
    }

    /// The next codes, whose records had about `bytes`.
    fn next_codes(&mut self, bytes: u64) -> Vec<B256> {
        let mut hashes = Vec::new();
        let mut taken_bytes = 0;
        while taken_bytes < bytes
            && let Some((record, hash)) = self.codes.pop()
        {
            taken_bytes += record.bytes();
            hashes.push(hash);
        }
        hashes
    }

    /// The next pages that still have a record in its files. Moving them writes about `bytes`.
    fn next_pages(&mut self, writer: &Writer, bytes: u64, gathers: bool) -> Vec<IndexedPage> {
        let index = writer.shared().index.read();
        let mut pages = Vec::new();
        let mut taken_bytes = 0;
        while taken_bytes < bytes && !self.pages.is_empty() {
            let places = self.next_places(READ_TOGETHER * writer.options().page_bytes);
            for (_, (tree, path)) in places.into_iter().rev() {
                if let Cell::Page { node, stored } = index.cell(tree, &path)
                    && let Some(record) = stored.records().find(|record| self.has(record))
                    && !self.gathered.contains(&(tree, path))
                {
                    let page = IndexedPage { tree, path, node, stored };
                    if gathers && let Some(siblings) = self.siblings_to_gather(&index, &page) {
                        self.gathered.extend(siblings.iter().map(|page| (tree, page.path)));
                        taken_bytes += siblings.iter().map(|it| it.stored.bytes()).sum::<u64>();
                        pages.extend(siblings);
                    } else {
                        taken_bytes += record.bytes();
                        pages.push(page);
                    }
                }
            }
        }
        pages
    }

    /// All pages of the branch above `page`, ascending, if most of their bytes have to move anyway.
    fn siblings_to_gather(&self, index: &Index, page: &IndexedPage) -> Option<Vec<IndexedPage>> {
        let tree = page.tree;
        let parent = Path::new(page.path.first_key(), page.path.depth().checked_sub(1)?);
        let Cell::Branch { id, .. } = index.cell(tree, &parent) else { return None };
        let mut siblings = Vec::new();
        let mut bytes = 0;
        let mut moving_bytes = 0;
        for (nibble, cell) in (0..).zip(index.cells(id)) {
            let Cell::Page { node, stored } = *cell else { continue };
            siblings.push(IndexedPage { tree, path: parent.child(nibble), node, stored });
            bytes += stored.base().bytes();
            if self.has(&stored.base()) {
                moving_bytes += stored.base().bytes();
            }
        }
        (2 * moving_bytes > bytes).then_some(siblings)
    }

    /// The fewest pages that a step takes. They are fewer if they are so large that they have over `bytes`.
    fn next_places(&mut self, bytes: usize) -> Vec<(Location, (Tree, Path))> {
        let mut count = 0;
        let mut taken_bytes = 0;
        for (record, _) in self.pages.iter().rev().take(READ_TOGETHER) {
            count += 1;
            taken_bytes += record.bytes();
            if taken_bytes > bytes as u64 {
                break;
            }
        }
        self.pages.split_off(self.pages.len() - count)
    }

    fn has(&self, record: &Location) -> bool {
        self.files.contains(&record.start.file)
    }

    fn moves_base_of(&self, page: &IndexedPage) -> bool {
        self.has(&page.stored.base()) || self.gathered.contains(&(page.tree, page.path))
    }

    /// Has the device read all that moving `pages` needs, in few I/Os. A file's live deltas have much garbage between them.
    fn prefetch(&self, writer: &Writer, pages: &[IndexedPage]) {
        let log = &writer.shared().log;
        let bases = pages.iter().filter(|page| self.moves_base_of(page)).map(|it| it.stored.base());
        let records = Vec::from_iter(bases.chain(pages.iter().filter_map(|it| it.stored.delta())));
        if !log.seems_cached(records.iter().copied()) {
            log.prefetch_in_turn(&log.dense_reads(&records));
        }
    }

    fn move_held(&mut self, writer: &Writer, bytes: u64, out: &mut Changes) -> Result<()> {
        let shared = writer.shared();
        let held = self.held.get_or_insert_with(|| {
            let mut held = Vec::new();
            shared.index.read().held_pages(|page| {
                let mut records = page.stored.records();
                if let Some(record) = records.find(|it| self.files.contains(&it.start.file)) {
                    held.push((record, page));
                }
            });
            last_first(held)
        });
        while (out.records.len() as u64) < bytes
            && let Some((_, page)) = held.pop()
        {
            if shared.index.read().holds(&page) {
                out.move_held(page, &RawPage::read_by_node(&shared.log, page.node, &page.stored)?);
            }
        }
        Ok(())
    }

    fn move_pages(&self, writer: &Writer, pages: &[IndexedPage]) -> Result<Changes> {
        let shared = writer.shared();
        let mut out = Changes::default();
        let (whole, others): (Vec<IndexedPage>, Vec<_>) =
            pages.iter().partition(|page| self.moves_base_of(page));
        let deltas = others.iter().filter_map(|page| page.stored.delta());
        // A buffer that grew by doubling would leave the allocator as much again in smaller ones.
        let records = whole.iter().flat_map(|page| page.stored.records()).chain(deltas);
        out.records.reserve(records.map(|record| record.bytes() as usize).sum());
        for page in &others {
            out.renew_delta(&shared.log, page)?;
        }
        let mut drafts = Vec::new();
        for (&IndexedPage { tree, path, node, stored }, raw) in
            whole.iter().zip(shared.read_pages(&whole))
        {
            let raw = raw?;
            if stored.delta().is_some() {
                drafts.push(Draft::moved(tree, raw)?);
            } else {
                // The pages before it are written first, so that their order stays.
                write_drafts(&mut std::mem::take(&mut drafts), writer.options(), &mut out)?;
                let record =
                    out.records.push(RecordKind::Page, |out| out.extend_from_slice(raw.base()));
                out.moved(tree, path, Content::Page { node, base: None, record });
            }
        }
        write_drafts(&mut drafts, writer.options(), &mut out)?;
        Ok(out)
    }
}

/// The pages to read together. They are fewer if they are large.
fn groups<'a>(pages: &'a [IndexedPage], options: &Options) -> Vec<&'a [IndexedPage]> {
    let mut bytes = 0;
    let is_last = |page: &IndexedPage| {
        bytes += page.stored.bytes() as usize;
        let is_full = bytes >= 2 * options.chunk_bytes();
        if is_full {
            bytes = 0;
        }
        is_full
    };
    pages.split_inclusive(is_last).collect()
}

fn last_first<T>(mut items: Vec<(Location, T)>) -> Vec<(Location, T)> {
    items.sort_unstable_by_key(|(record, _)| Reverse(*record));
    items
}
