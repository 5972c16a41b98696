//! Having the device read what is about to be needed, in a store that is larger than the page cache.
//!
//! A volume limits both I/Os and bytes. A server that also follows the chain runs out of I/Os, so scans and codes are
//! read in few large ones. A download runs out of bytes, so the pages that its blocks change are read in parts
//! (journal/a-join-on-cloud-volumes.md).
//!
//! All of this only fills the page cache. It reports no error, and every record is checked when it is used.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_chain::BlockChanges;
use larkspur_trie::{Path, Span, Tree};

use super::Reader;
use crate::files::{Extent, Location, knob};
use crate::index::{Cell, Index, IndexedPage, Walk};
use crate::pages::{OpenPage, Stored};

/// The reads that one answer has under way. Blocks and clients wait behind these.
const SERVING_DEPTH: usize = 24;

/// A scan reads through a gap of this size, which is usually a page that a block has written again elsewhere.
const GAP_BYTES: u64 = 32 << 10;

/// A block writes its deltas in the order of their keys. So those beside one are the next that a scan will need.
const AROUND_DELTA_BYTES: u64 = 32 << 10;

/// A joiner asks for every code, in an order that is not that of the log.
const AROUND_CODE_BYTES: u64 = 128 << 10;

/// The reads for a block that are under way beside a download's large write. They take about as much of the I/Os
/// as that takes of the bytes.
const DEPTH_BESIDE_WRITES: usize = 80;

/// The same otherwise. That keeps a volume busy, and adds little to each step of a sync.
const DEPTH_ALONE: usize = 8;

/// A page of up to this size is read whole. Its table and a section would take about as many sectors.
const WHOLE_PAGE_BYTES: u64 = 10 << 10;

/// A larger block is not read ahead. The page cache might not keep its pages, and the writer reads them on all cores.
const MAX_BLOCK_PAGES: usize = 8192;

/// What a request for ranges is going to read.
#[derive(Clone, Copy, Debug)]
pub enum Scans<'a> {
    /// The accounts of a span, and those of their storage trees that are one page of at most so many bytes.
    Accounts(Span, u64),
    /// The storage of these accounts. The span is of the first.
    Storage(&'a [B256], Span),
}

impl Reader {
    /// Waits until the pages for the first `bytes` of `scans` are cached, or until `go_on` returns false.
    pub fn read_scans_ahead(&self, scans: Scans<'_>, bytes: usize, go_on: impl Fn() -> bool) {
        let log = &self.shared.log;
        let pages = pages_of(&self.shared.index.read(), scans, bytes);
        // The first page is often the last of another request.
        if log.seems_cached(pages.iter().rev().map(Stored::base)) {
            return;
        }
        let mut extents = Vec::with_capacity(2 * pages.len());
        for page in pages {
            extents.push(Extent::of(page.base()));
            if let Some(delta) = page.delta().filter(|delta| !log.deltas().has(*delta)) {
                extents.push(Extent::of(delta).aligned(knob("K_AROUND", AROUND_DELTA_BYTES)));
            }
        }
        let depth = knob("K_DEPTH", SERVING_DEPTH as u64) as usize;
        log.fetch(extents, knob("K_GAP", GAP_BYTES), || if go_on() { depth } else { 0 });
    }

    /// The same for the first `bytes` of the codes with these `hashes`.
    pub fn read_codes_ahead(&self, hashes: &[B256], bytes: usize, go_on: impl Fn() -> bool) {
        let log = &self.shared.log;
        let index = self.shared.index.read();
        let records = index.codes().get_each(hashes.iter()).filter_map(|(_, it)| it.copied());
        let mut room = Room(bytes as u64);
        let records = Vec::from_iter(records.take_while(|record| room.take(*record)));
        drop(index);
        if !log.seems_cached(records.iter().copied()) {
            let around =
                |record: &Location| Extent::of(*record).aligned(knob("K_CODE", AROUND_CODE_BYTES));
            let extents = records.iter().map(around).collect();
            log.fetch(extents, 0, || if go_on() { SERVING_DEPTH } else { 0 });
        }
    }

    /// Waits until the parts of pages that `block` changes are cached. The write of that block asks the device for no
    /// more of those pages.
    pub fn read_block_ahead(&self, block: &impl BlockChanges) {
        let log = &self.shared.log;
        let Some(pages) = self.pages_changed_by(block) else { return };
        if log.seems_cached(pages.iter().map(|(page, _)| page.stored.base())) {
            return;
        }
        let beside = knob("K_BESIDE", DEPTH_BESIDE_WRITES as u64) as usize;
        let depth = || if log.is_appending() { beside } else { DEPTH_ALONE };
        let whole = knob("K_WHOLE", WHOLE_PAGE_BYTES);
        let is_large = |page: &IndexedPage| page.stored.base().bytes() > whole;
        let mut fronts = Vec::with_capacity(pages.len());
        for (page, _) in &pages {
            let base = Extent::of(page.stored.base());
            fronts.push(if is_large(page) { base.part(OpenPage::FRONT) } else { base });
            let delta = page.stored.delta().filter(|delta| !log.deltas().has(*delta));
            fronts.extend(delta.map(Extent::of));
        }
        log.fetch(fronts, 0, depth);

        let sections = pages.iter().filter(|(page, _)| is_large(page)).map(|(page, span)| {
            let base = page.stored.base();
            let whole: Range<usize> = 0..base.bytes() as usize;
            Extent::of(base).part(OpenPage::place_of(log, page, *span).unwrap_or(whole))
        });
        log.fetch(sections.collect(), 0, depth);
        log.note_read_in_parts(pages.iter().map(|(page, _)| page.stored.base()));
    }

    /// Each stored page that `block` changes, with the span from its first changed key to its last. `None` if
    /// there are too many.
    fn pages_changed_by(&self, block: &impl BlockChanges) -> Option<Vec<(IndexedPage, Span)>> {
        let [mut accounts, mut storage] = [(); 2].map(|()| Vec::<(IndexedPage, Span)>::new());
        for at in 0..block.account_count() {
            let index = self.shared.index.read();
            let add = |pages: &mut Vec<(IndexedPage, Span)>, tree, key: &B256| match pages
                .last_mut()
            {
                Some((page, span)) if page.tree == tree && page.path.covers(key) => {
                    span.last = *key
                }
                _ => pages.extend(page_with(&index, tree, key).map(|it| (it, Span::only(*key)))),
            };
            let account = block.key(at);
            add(&mut accounts, Tree::Accounts, account);
            for key in block.account(at).slots.keys() {
                add(&mut storage, Tree::Storage(*account), key);
            }
            if accounts.len() + storage.len() > MAX_BLOCK_PAGES {
                return None;
            }
        }
        accounts.append(&mut storage);
        Some(accounts)
    }
}

/// The bytes that are left for records. The one that passes them is the last.
struct Room(u64);

impl Room {
    fn take(&mut self, record: Location) -> bool {
        let has_room = self.0 > 0;
        self.0 = self.0.saturating_sub(record.bytes());
        has_room
    }
}

fn page_with(index: &Index, tree: Tree, key: &B256) -> Option<IndexedPage> {
    let path = Path::new(key, 64);
    let mut cell = index.root(tree);
    for depth in 0.. {
        match cell {
            Cell::Empty => break,
            Cell::Page { node, stored } => {
                return Some(IndexedPage { tree, path: Path::new(key, depth), node, stored });
            }
            Cell::Branch { id, .. } => cell = index.cells(id)[usize::from(path.nibble(depth))],
        }
    }
    None
}

/// The pages for the first `bytes` of `scans`, in the order in which they are read.
fn pages_of(index: &Index, scans: Scans<'_>, bytes: usize) -> Vec<Stored> {
    // A page is about an eighth larger than its leaves.
    let mut room = Room(bytes.saturating_add(bytes / 8) as u64);
    let mut pages = Vec::new();
    let mut add = |page: Stored| {
        let has_room = room.take(page.base());
        if has_room {
            pages.push(page);
        }
        has_room
    };
    match scans {
        Scans::Accounts(span, small_tree_bytes) => {
            let mut trees = index.trees(Tree::Storage(span.first)).peekable();
            scan(index, Tree::Accounts, span, |page| {
                let has_room = add(page.stored);
                let last = Tree::Storage(page.path.span().last.min(span.last));
                while let Some((_, root)) = trees.next_if(|(tree, _)| *tree <= last) {
                    if let Some(page) = root.stored()
                        && page.base().bytes() <= small_tree_bytes
                    {
                        add(page);
                    }
                }
                has_room
            });
        }
        Scans::Storage(accounts, mut span) => {
            for account in accounts {
                if !scan(index, Tree::Storage(*account), span, |page| add(page.stored)) {
                    break;
                }
                span = Span::ALL;
            }
        }
    }
    pages
}

/// Shows `visit` the pages of `tree` that reach into `span`, while it returns true. Returns whether it always did.
fn scan(index: &Index, tree: Tree, span: Span, mut visit: impl FnMut(IndexedPage) -> bool) -> bool {
    let mut goes_on = true;
    Walk::starting_at(tree, span.first).advance(index, |page| {
        if page.tree != tree || *page.path.first_key() > span.last {
            return false;
        }
        goes_on = visit(page);
        goes_on
    });
    goes_on
}

impl Reader {
    /// TEMP
    pub fn dump(&self) {
        let index = self.shared.index.read();
        Walk::all().advance(&index, |page| {
            let b = page.stored.base();
            let d = page
                .stored
                .delta()
                .map_or((0, 0, 0), |d| (d.start.file, d.start.offset, d.bytes()));
            let key = page.tree.account().unwrap_or(*page.path.first_key());
            println!(
                "{} {} {} {} {} {} {} {} {}",
                u8::from(page.tree != Tree::Accounts),
                u32::from_be_bytes(key[..4].try_into().unwrap()),
                page.path.depth(),
                b.start.file,
                b.start.offset,
                b.bytes(),
                d.0,
                d.1,
                d.2
            );
            true
        });
        for b in index.codes().values() {
            println!("2 0 0 {} {} {} 0 0 0", b.start.file, b.start.offset, b.bytes());
        }
    }
}
