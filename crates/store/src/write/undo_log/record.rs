//! A record of the undo log: what it takes to undo one write.
//!
//! ```text
//! summary | the held pages that it has copied | for each tree: its changes, each with its path
//! ```
//!
//! It is worked out from the write's plan, and from the index as that is before the write.

use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;

use alloy_rlp::{Decodable, Encodable, RlpDecodable, RlpEncodable};
use larkspur_chain::TrustedHeader;
use larkspur_trie::{Malformed, Path, Tree, shared_nibbles};

use crate::Options;
use crate::codec::{
    put_bytes, put_location, put_node, put_number, put_path, put_tree, require, take_byte,
    take_bytes, take_location, take_node, take_number, take_path, take_tree,
};
use crate::cores::{BLOCK_PAGES_A_CORE, map_on_cores};
use crate::files::LogPosition;
use crate::index::{Cell, Earlier, Index, Subtree};
use crate::pages::{IndexedPage, Stored};
use crate::write::changes::{Changes, PageChange};

/// Pages whose cells are brought into the processor's cache at a time.
const FOUND_TOGETHER: usize = 64;

/// The pages of one part, which takes about a fifth of a millisecond.
const PART_PAGES: usize = 512;

/// About what a page takes in a record, with its revert and the branches above it.
const BYTES_A_PAGE: usize = 192;

/// A record is built in memory, and one deletion can replace millions of pages. So it names only this many
/// more than its write has changes, which is half a megabyte.
const MAX_EXTRA_PAGES: usize = 8192;

/// The byte before each change. `TREE` says that those which follow are of another tree.
const TREE: u8 = 0;
const NODE: u8 = 1;
const SUBTREE: u8 = 2;

/// The byte before each cell of a subtree.
const EMPTY: u8 = 0;
const PAGE: u8 = 1;
const BRANCH: u8 = 2;

/// What a record begins with.
#[derive(Debug, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(super) struct Summary {
    /// The [fingerprints](super::fingerprint) of the store before and after the write.
    pub before: u64,
    pub after: u64,
    /// The number of the oldest root that could still be read. Earlier ones may have lost their code.
    pub oldest: u64,
    /// The header that the store was complete at, if the write takes it on from there.
    pub left: Option<TrustedHeader>,
    /// The least flat size of that header's state, from format 12 on.
    pub left_flat_bytes: Option<u64>,
    /// One more than the number of a pivot, if a download keeps the tree before the write readable for that.
    pub after_pivot: Option<u64>,
}

/// The changes of one write, encoded.
pub(super) struct Undoing {
    parts: Vec<Vec<u8>>,
    /// What [`Index::pages_digest`] is after the write.
    pub pages_digest: u64,
}

/// Some neighbouring changes, which one thread encodes.
struct Part<'a> {
    index: &'a Index,
    bytes: Vec<u8>,
    /// What they add to the digest of the pages, by XOR.
    digest: u64,
    /// How many more replaced pages all parts may name.
    pages_left: &'a AtomicIsize,
    /// The place of the last change.
    last: Option<(Tree, Path)>,
    /// The last subtree that is replaced outright. Changes under it need no undoing.
    replaced: Option<(Tree, Path)>,
}

impl Undoing {
    /// For `changes` whose records are at `start`, unless they replace too many pages.
    pub(super) fn of(
        (index, options): (&Index, &Options),
        changes: &Changes,
        start: LogPosition,
    ) -> Option<Self> {
        let mut copies = Vec::new();
        put_number(changes.held_copies.len(), &mut copies);
        for copy in &changes.held_copies {
            put_stored(copy.page.stored, &mut copies);
            put_stored(copy.stored(start), &mut copies);
        }
        let mut pages = Vec::from_iter(&changes.pages);
        pages.sort_by_key(|page| (&page.tree, &page.path));
        let cores = crate::K[3] * pages.len() / BLOCK_PAGES_A_CORE;
        let most_pages = pages.len() + MAX_EXTRA_PAGES;
        let pages_left = AtomicIsize::new(most_pages as isize);
        let parts = map_on_cores(cores, options, &parts(&pages), |&(last, pages)| {
            let bytes = Vec::with_capacity(BYTES_A_PAGE * pages.len());
            let pages_left = &pages_left;
            let mut part = Part { index, bytes, digest: 0, pages_left, last, replaced: None };
            for pages in pages.chunks(FOUND_TOGETHER) {
                index.prefetch(pages.iter().map(|page| (page.tree, page.path.first_key())), false);
                for PageChange { tree, path, revert, content } in pages {
                    part.digest ^= index.digest_under(content.cell(start));
                    part.add(*tree, path, revert.clone().map(|at| &changes.reverts[at]));
                }
            }
            (part.bytes, part.digest)
        });
        let pages_digest = parts.iter().fold(index.pages_digest(), |all, (_, digest)| all ^ digest);
        let parts = [copies].into_iter().chain(parts.into_iter().map(|(bytes, _)| bytes)).collect();
        (pages_left.into_inner() > 0).then_some(Self { parts, pages_digest })
    }

    pub(super) fn put(&self, summary: &Summary, out: &mut Vec<u8>) {
        summary.encode(out);
        out.reserve(self.parts.iter().map(Vec::len).sum());
        for part in &self.parts {
            out.extend_from_slice(part);
        }
    }
}

/// Runs of the ascending `pages` that can be encoded apart, each with the place of the change before it.
/// A run ends with a page that has a revert: its change is at its own place, and no subtree above it is replaced.
fn parts<'a>(pages: &'a [&'a PageChange]) -> Vec<(Option<(Tree, Path)>, &'a [&'a PageChange])> {
    let mut count = 0;
    let is_last = |page: &&PageChange| {
        count += 1;
        let is_last = count >= PART_PAGES && page.revert.as_ref().is_some_and(|at| !at.is_empty());
        if is_last {
            count = 0;
        }
        is_last
    };
    let mut last = None;
    let with_last = |run: &'a [&'a PageChange]| {
        let end = run[run.len() - 1];
        (last.replace((end.tree, end.path)), run)
    };
    pages.split_inclusive(is_last).map(with_last).collect()
}

impl Part<'_> {
    fn add(&mut self, tree: Tree, path: &Path, revert: Option<&[u8]>) {
        if self.replaced.is_some_and(|(of, above)| of == tree && above.leads_to(path)) {
            return;
        }
        if revert.is_some_and(<[u8]>::is_empty) {
            self.digest ^= self.index.digest_under(self.index.cell(tree, path));
            return;
        }
        // The branches above the last change have been put.
        let mut known_depths = 0;
        if let Some((_, last)) = self.last.filter(|(of, _)| *of == tree) {
            known_depths = last.depth().min(shared_nibbles(last.first_key(), path.first_key()) + 1);
        } else {
            self.bytes.push(TREE);
            put_tree(tree, &mut self.bytes);
        }
        let mut cell = self.index.root(tree);
        let mut depth = 0;
        while depth < path.depth()
            && let Cell::Branch { id, .. } = cell
        {
            if depth >= known_depths {
                self.put_change(&Path::new(path.first_key(), depth), cell, Some(&[]));
            }
            cell = self.index.cells(id)[usize::from(path.nibble(depth))];
            depth += 1;
        }
        let place = Path::new(path.first_key(), depth);
        self.put_change(&place, cell, revert);
        self.digest ^= self.index.digest_under(cell);
        self.last = Some((tree, place));
        if revert.is_none() {
            self.replaced = self.last;
        }
    }

    fn put_change(&mut self, path: &Path, old: Cell, revert: Option<&[u8]>) {
        if let Some((node, revert)) = old.node().zip(revert) {
            self.bytes.push(NODE);
            put_path(path, &Path::ROOT, &mut self.bytes);
            put_node(&node, &mut self.bytes);
            put_bytes(revert, &mut self.bytes);
        } else {
            self.bytes.push(SUBTREE);
            put_path(path, &Path::ROOT, &mut self.bytes);
            self.put_subtree(old);
        }
    }

    fn put_subtree(&mut self, cell: Cell) {
        match cell {
            _ if self.pages_left.load(Relaxed) <= 0 => {}
            Cell::Empty => self.bytes.push(EMPTY),
            Cell::Page { node, stored } => {
                self.pages_left.fetch_sub(1, Relaxed);
                self.bytes.push(PAGE);
                put_node(&node, &mut self.bytes);
                put_stored(stored, &mut self.bytes);
            }
            Cell::Branch { node, id } => {
                self.bytes.push(BRANCH);
                put_node(&node, &mut self.bytes);
                for child in self.index.cells(id) {
                    self.put_subtree(*child);
                }
            }
        }
    }
}

fn put_stored(stored: Stored, out: &mut Vec<u8>) {
    put_location(Some(stored.base()), out);
    put_location(stored.delta(), out);
}

fn take_stored(input: &mut &[u8]) -> Result<Stored, Malformed> {
    Ok(Stored::new(take_location(input)?.ok_or(Malformed)?, take_location(input)?))
}

/// A record, decoded.
pub(super) struct Record<'a> {
    pub summary: Summary,
    rest: &'a [u8],
}

/// Says where a page that was replaced is now, unless it is gone.
pub(super) type Locate<'a> = &'a dyn Fn(IndexedPage) -> Option<Stored>;

impl<'a> Record<'a> {
    pub(super) fn new(mut body: &'a [u8]) -> Result<Self, Malformed> {
        let summary = Summary::decode(&mut body).map_err(|_| Malformed)?;
        Ok(Self { summary, rest: body })
    }

    /// From where to where its write has copied held pages. This comes first.
    pub(super) fn take_copies(&mut self) -> Result<Vec<(Stored, Stored)>, Malformed> {
        let input = &mut self.rest;
        (0..take_number(input)?).map(|_| Ok((take_stored(input)?, take_stored(input)?))).collect()
    }

    pub(super) fn take_changes(
        &mut self,
        locate: Locate<'_>,
    ) -> Result<Vec<(Tree, Path, Earlier<'a>)>, Malformed> {
        let input = &mut self.rest;
        let mut changes = Vec::new();
        let mut tree = Tree::Accounts;
        while let Ok(tag) = take_byte(input) {
            if tag == TREE {
                tree = take_tree(input)?;
                continue;
            }
            let path = take_path(input, &Path::ROOT)?;
            let earlier = match tag {
                NODE => Earlier::Node(take_node(input)?, take_bytes(input)?),
                SUBTREE => Earlier::Subtree(take_subtree(input, tree, path, locate)?),
                _ => return Err(Malformed),
            };
            changes.push((tree, path, earlier));
        }
        Ok(changes)
    }
}

fn take_subtree(
    input: &mut &[u8],
    tree: Tree,
    path: Path,
    locate: Locate<'_>,
) -> Result<Subtree, Malformed> {
    match take_byte(input)? {
        EMPTY => Ok(Subtree::Cell(Cell::Empty)),
        PAGE => {
            let node = take_node(input)?;
            let page = IndexedPage { tree, path, node, stored: take_stored(input)? };
            Ok(Subtree::Cell(Cell::Page { node, stored: locate(page).ok_or(Malformed)? }))
        }
        BRANCH => {
            require(path.depth() < 64)?;
            let node = take_node(input)?;
            let children =
                (0..16).map(|nibble| take_subtree(input, tree, path.child(nibble), locate));
            Ok(Subtree::Branch(node, children.collect::<Result<_, _>>()?))
        }
        _ => Err(Malformed),
    }
}
