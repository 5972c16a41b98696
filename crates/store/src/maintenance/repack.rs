//! Repacking: writing pages again whose records are much larger than their leaves need.
//!
//! Deleted leaves under a delta, the delta itself and the heading of a tiny page are live, so compaction
//! frees none of them. They matter only if the live records come near the size limit. That shows in
//! the files and the flat size, so a crash forgets nothing, and the next opening begins another pass.
//!
//! A pass goes file by file, so that what it replaces can soon be compacted.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};

use crate::index::{Cell, IndexedPage, Walk, pages_under};
use crate::pages::{Entry, Page, RawPage};
use crate::shared::READ_TOGETHER;
use crate::write::{Batch, Durability, StorageRoots, Writer, plan_repacking};
use crate::{Error, Result};

/// A page is written again if its delta and its deleted leaves are a 32nd of it. That is the most
/// that compaction pays to free a byte.
const WASTE_DIVISOR: u64 = 32;

/// One pass over the store.
#[derive(Debug)]
pub(crate) struct Repacking {
    /// The files that it has not begun, last first.
    files: Vec<u32>,
    /// The pages that are left of the file that it is in, last first.
    places: Vec<(Tree, Path)>,
}

impl Repacking {
    pub(super) fn begin(writer: &Writer) -> Self {
        let mut files = Vec::from_iter(writer.space().files().map(|(number, _)| number));
        files.reverse();
        Self { files, places: Vec::new() }
    }

    /// Whether the store is complete, which a repacking needs it to be.
    pub(crate) fn is_possible(writer: &Writer) -> bool {
        let meta = writer.meta();
        meta.position.base().is_some_and(|base| base.root == meta.root)
            && !meta.position.is_provisional()
            && meta.position.pinned_end().is_none()
            && meta.orphans.is_empty()
            && meta.unlisted.is_empty()
            && writer.debts().is_empty()
    }

    pub(super) fn is_done(&self) -> bool {
        self.files.is_empty() && self.places.is_empty()
    }

    /// Reads about `bytes` of pages, and durably writes those again that need it.
    pub(super) fn step(&mut self, writer: &mut Writer, bytes: u64) -> Result<()> {
        if self.places.is_empty()
            && let Some(file) = self.files.pop()
        {
            self.places = places_in(writer, file);
        }
        let mut due = Vec::new();
        let mut read_bytes = 0;
        while !self.places.is_empty() && read_bytes < bytes {
            let pages = self.next_pages(writer, bytes - read_bytes);
            for (indexed, raw) in pages.iter().zip(writer.shared().read_pages(&pages)) {
                read_bytes += indexed.stored.bytes();
                let (page, lost_bytes) = raw?.decode_with_loss()?;
                let waste_bytes = indexed.stored.delta_bytes() + lost_bytes as u64;
                if is_tiny(writer, indexed) || waste_bytes > indexed.stored.bytes() / WASTE_DIVISOR
                {
                    due.push(Due::of(indexed.tree, &page));
                }
            }
        }
        due.sort_by_key(|due| due.place);
        rewrite(writer, &due)
    }

    /// The next few that are still pages, up to about `bytes` of them.
    fn next_pages(&mut self, writer: &Writer, mut bytes: u64) -> Vec<IndexedPage> {
        let index = writer.shared().index.read();
        let mut pages = Vec::new();
        while pages.len() < READ_TOGETHER
            && bytes > 0
            && let Some((tree, path)) = self.places.pop()
        {
            if let Cell::Page { node, stored } = index.cell(tree, &path) {
                bytes = bytes.saturating_sub(stored.bytes());
                pages.push(IndexedPage { tree, path, node, stored });
            }
        }
        pages
    }
}

/// Makes one page of each of the next few ascending `branches`, which it takes off that list.
/// It passes over those that have too much under them.
pub(crate) fn join_branches(writer: &mut Writer, branches: &mut &[(Tree, Path)]) -> Result<()> {
    let mut due: Vec<Due> = Vec::new();
    let mut all_bytes = 0;
    while all_bytes < writer.options().file_bytes
        && let Some(&place @ (tree, path)) = branches.split_off_first()
    {
        let mut pages = Vec::new();
        let index = writer.shared().index.read();
        let cell = index.cell(tree, &path);
        pages_under(&index, place, cell, |page| pages.push(page));
        let bytes: u64 = pages.iter().map(|page| page.stored.bytes()).sum();
        let is_inside = |Due { place, .. }: &Due| place.0 == tree && place.1.leads_to(&path);
        if matches!(cell, Cell::Branch { .. })
            && bytes <= 2 * writer.options().largest_page_bytes() as u64
            && !due.last().is_some_and(is_inside)
        {
            let first = RawPage::read(&writer.shared().log, &pages[0])?.decode()?;
            due.push(Due { place, ..Due::of(tree, &first) });
            all_bytes += bytes;
        }
    }
    rewrite(writer, &due)
}

/// Whether a page may have to be merged, or to go back inline.
fn is_tiny(writer: &Writer, page: &IndexedPage) -> bool {
    writer.options().is_tiny_page(page.path.depth(), page.stored.bytes())
}

/// The pages whose bases are in `file`, and that may need it, last first.
fn places_in(writer: &Writer, file: u32) -> Vec<(Tree, Path)> {
    let mut pages = Vec::new();
    Walk::all().advance(&writer.shared().index.read(), |page| {
        let may_be_due = page.stored.delta().is_some() || is_tiny(writer, &page);
        if page.stored.base().start.file == file && may_be_due {
            pages.push((page.stored.base(), (page.tree, page.path)));
        }
        true
    });
    pages.sort_unstable_by_key(|(record, _)| Reverse(*record));
    pages.into_iter().map(|(_, place)| place).collect()
}

/// A page or a branch that is to be written again, and one of its leaves, which leads a plan to it.
struct Due {
    place: (Tree, Path),
    key: B256,
    value: Vec<u8>,
}

impl Due {
    fn of(tree: Tree, page: &Page) -> Self {
        let first @ Entry { key, .. } = &page.entries()[0];
        Self { place: (tree, page.path()), key: *key, value: page.value(first).to_vec() }
    }
}

/// Writes the ascending pages again, in several writes if the merges that follow are too large for one.
fn rewrite(writer: &mut Writer, pages: &[Due]) -> Result<()> {
    if pages.is_empty() {
        return Ok(());
    }
    let mut batch = Batch::default();
    for Due { place: (tree, _), key, value } in pages {
        batch.push_alone(*tree, *key, value);
    }
    let places = BTreeSet::from_iter(pages.iter().map(|due| due.place));
    match plan_repacking(writer, &batch.write_set(StorageRoots::Computed), &places) {
        Ok(changes) => writer.apply(changes, writer.meta().clone(), Durability::Now).map(drop),
        Err(Error::TooLarge) => {
            let (first, second) = pages.split_at(pages.len() / 2);
            rewrite(writer, first)?;
            rewrite(writer, second)
        }
        Err(error) => Err(error),
    }
}
