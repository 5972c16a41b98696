//! Having the device read what is about to be needed, in a store that is larger than the page cache.
//!
//! A volume limits both I/Os and bytes. A server that also follows the chain runs out of I/Os, so scans and codes are
//! read in few large ones. A download runs out of bytes, so the pages that its blocks change are read in parts
//! (journal/a-join-on-cloud-volumes.md).
//!
//! All of this only fills the page cache. It reports no error, and every record is checked when it is used.

use alloy_primitives::B256;
use alloy_primitives::map::{HashMap, HashSet};
use larkspur_chain::BlockChanges;
use larkspur_trie::{Path, Span, Tree};

use super::Reader;
use crate::files::{Extent, Location};
use crate::index::{Cell, Index, IndexedPage, Walk};
use crate::pages::OpenPage;

/// A scan reads through a gap of this size, which is usually a page that a block has written again elsewhere.
const GAP_BYTES: u64 = 32 << 10;

/// A block writes its pages and deltas in the order of their keys. So the asker's next requests often need records
/// beside those of this one. A scan then reads on to the end of the stripe of this size that they lie in.
const STRIPE_BYTES: u64 = 128 << 10;

/// It does so if this many of those requests need the stripe. A joiner sends most of them to other servers.
const REQUESTS_FOR_STRIPE: usize = 3;

/// To find that out it looks at this many times its own pages, and at most at so many.
const LOOKAHEAD_FACTOR: usize = 16;
const MAX_LOOKAHEAD_PAGES: usize = 4096;

/// A joiner asks for every code, in an order that is not quite that of the log. So code is always read in stripes.
const CODE_STRIPE_BYTES: u64 = 64 << 10;

/// The reads for a block that are under way beside a download's large write, or while the writer waits for them. They take
/// about as much of the I/Os as such a write takes of the bytes.
const DEPTH_BESIDE_WRITES: usize = 80;

/// The same otherwise. That keeps a volume busy, and adds little to each step of a sync.
const DEPTH_ALONE: usize = 8;

/// A page of up to this size is read whole. Its table and a section would take about as many sectors.
const WHOLE_PAGE_BYTES: u64 = 10 << 10;

/// Larger blocks are not read ahead. The page cache might not keep their pages, and the writer reads those on all cores.
const MAX_CHANGED_KEYS: usize = 12_000;

/// What reading blocks ahead has done.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PartsRead {
    /// Their pages seem to be cached.
    Cached,
    /// They change too many pages, and nothing has been read.
    TooMany,
    /// The needed parts are cached now. The store has this share of the accounts that they change.
    Share(f64),
}

/// What a request for ranges is going to read.
#[derive(Clone, Copy, Debug)]
pub enum Scans<'a> {
    /// The accounts of a span, and those of their storage trees that are one page of at most so many bytes.
    Accounts(Span, u64),
    /// The storage of these accounts. The span is of the first.
    Storage(&'a [B256], Span),
}

impl Reader {
    /// Says whether a block is waiting for the one before it. Answers then leave the device to those.
    pub fn set_is_behind(&self, is_behind: bool) {
        self.shared.log.answers().set_is_behind(is_behind);
    }

    /// Waits until the pages for the first `bytes` of `scans` are cached, or until `go_on` returns false.
    pub fn read_scans_ahead(&self, scans: Scans<'_>, bytes: usize, go_on: impl Fn() -> bool) {
        let log = &self.shared.log;
        let pages = pages_of(&self.shared.index.read(), scans, bytes);
        // The first page is often the last of another request.
        if log.seems_cached(pages.iter().rev().map(|page| page.stored.base())) {
            return;
        }
        let stripe_of =
            |record: Location| (record.start.file, u64::from(record.start.offset) / STRIPE_BYTES);
        let unheld = |page: &IndexedPage| page.stored.records().filter(|it| !log.deltas().has(*it));
        let later = pages_after(&self.shared.index.read(), &pages);
        let mut requests = HashMap::<_, usize>::default();
        for request in later.chunks(pages.len()) {
            for stripe in HashSet::<_>::from_iter(request.iter().flat_map(unheld).map(stripe_of)) {
                *requests.entry(stripe).or_default() += 1;
            }
        }
        let extent = |record| match requests.get(&stripe_of(record)) {
            Some(REQUESTS_FOR_STRIPE..) => Extent::of(record).with_rest_of_stripe(STRIPE_BYTES),
            _ => Extent::of(record),
        };
        let extents = pages.iter().flat_map(unheld).map(extent);
        log.answers().fetch(log, extents.collect(), GAP_BYTES, go_on);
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
            let extents =
                records.iter().map(|it| Extent::of(*it).with_first_stripe(CODE_STRIPE_BYTES));
            log.answers().fetch(log, extents.collect(), 0, go_on);
        }
    }

    /// Waits until the parts of pages that `blocks` change are cached, for [`Store::with_parts_of`](crate::Store::with_parts_of).
    pub fn read_blocks_ahead(&self, blocks: &[impl BlockChanges]) -> PartsRead {
        let log = &self.shared.log;
        let depth = || if log.is_appending() { DEPTH_BESIDE_WRITES } else { DEPTH_ALONE };
        self.read_parts(blocks, depth)
    }

    /// The same for the writer, which holds up the download meanwhile.
    pub(crate) fn read_blocks_now(&self, blocks: &[impl BlockChanges]) -> PartsRead {
        self.read_parts(blocks, || DEPTH_BESIDE_WRITES)
    }

    fn read_parts(&self, blocks: &[impl BlockChanges], depth: impl Fn() -> usize) -> PartsRead {
        let log = &self.shared.log;
        let Some(keys) = changed_keys(blocks) else { return PartsRead::TooMany };
        let mut pages = Vec::<(IndexedPage, Span)>::new();
        let mut stored_accounts = 0;
        for (tree, key) in &keys {
            let Some(page) = page_with(&self.shared.index.read(), *tree, key) else { continue };
            stored_accounts += usize::from(*tree == Tree::Accounts);
            match pages.last_mut() {
                Some((last, span)) if last.stored == page.stored => span.last = *key,
                _ => pages.push((page, Span::only(*key))),
            }
        }
        if log.seems_cached(pages.iter().map(|(page, _)| page.stored.base())) {
            return PartsRead::Cached;
        }

        let is_large = |page: &IndexedPage| page.stored.base().bytes() > WHOLE_PAGE_BYTES;
        let mut fronts = Vec::with_capacity(pages.len());
        for (page, _) in &pages {
            let base = Extent::of(page.stored.base());
            fronts.push(if is_large(page) { base.part(OpenPage::FRONT) } else { base });
            let delta = page.stored.delta().filter(|delta| !log.deltas().has(*delta));
            fronts.extend(delta.map(Extent::of));
        }
        log.fetch(fronts, 0, &depth);

        let sections = pages.iter().filter(|(page, _)| is_large(page)).map(|(page, span)| {
            let base = page.stored.base();
            let whole = 0..base.bytes() as usize;
            Extent::of(base).part(OpenPage::place_of(log, page, *span).unwrap_or(whole))
        });
        log.fetch(sections.collect(), 0, depth);
        let accounts = keys.partition_point(|(tree, _)| *tree == Tree::Accounts);
        PartsRead::Share(stored_accounts as f64 / accounts as f64)
    }
}

/// The keys that `blocks` change, ascending, unless there are too many.
fn changed_keys(blocks: &[impl BlockChanges]) -> Option<Vec<(Tree, B256)>> {
    let mut keys = Vec::new();
    for block in blocks {
        for at in 0..block.account_count() {
            let account = *block.key(at);
            let slots = block.account(at).slots;
            if keys.len() + slots.len() >= MAX_CHANGED_KEYS {
                return None;
            }
            keys.push((Tree::Accounts, account));
            keys.extend(slots.keys().iter().map(|key| (Tree::Storage(account), *key)));
        }
    }
    keys.sort_unstable();
    Some(keys)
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
fn pages_of(index: &Index, scans: Scans<'_>, bytes: usize) -> Vec<IndexedPage> {
    // A page is about an eighth larger than its leaves.
    let mut room = Room(bytes.saturating_add(bytes / 8) as u64);
    let mut pages = Vec::new();
    let mut add = |page: IndexedPage| {
        let has_room = room.take(page.stored.base());
        if has_room {
            pages.push(page);
        }
        has_room
    };
    match scans {
        Scans::Accounts(span, small_tree_bytes) => {
            let mut trees = index.trees(Tree::Storage(span.first)).peekable();
            scan(index, Tree::Accounts, span, |page| {
                let has_room = add(page);
                let last = Tree::Storage(page.path.span().last.min(span.last));
                while let Some((tree, root)) = trees.next_if(|(tree, _)| *tree <= last) {
                    if let Cell::Page { node, stored } = root
                        && stored.base().bytes() <= small_tree_bytes
                    {
                        add(IndexedPage { tree, path: Path::ROOT, node, stored });
                    }
                }
                has_room
            });
        }
        Scans::Storage(accounts, mut span) => {
            for account in accounts {
                if !scan(index, Tree::Storage(*account), span, &mut add) {
                    break;
                }
                span = Span::ALL;
            }
        }
    }
    pages
}

/// The pages that follow those of a request, which begin with accounts or else are all of storage.
fn pages_after(index: &Index, pages: &[IndexedPage]) -> Vec<IndexedPage> {
    let is_of_accounts = |page: &&IndexedPage| page.tree == Tree::Accounts;
    let Some(last) = pages.iter().rfind(is_of_accounts).or(pages.last()) else { return Vec::new() };
    let mut walk = Walk::starting_at(last.tree, *last.path.first_key());
    walk.next_pages(index, 1);
    walk.next_pages(index, (pages.len() * LOOKAHEAD_FACTOR).min(MAX_LOOKAHEAD_PAGES))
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
