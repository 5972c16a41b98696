//! What pages may take beside their leaves, so that no choice of keys takes a store past its size limit.
//!
//! Keys that share long prefixes can put fifteen lone leaves beside each nibble of a path. As pages, and
//! even as sections, those would take several times their size. So a branch with too many tiny pages
//! is one page instead, and a page with too many sections keeps none of their hashes.
//! One of over 256 KiB keeps those of *coarse* sections, of up to 128 KiB.

use larkspur_trie::{Path, Subtree};

use super::hashes::{PageHashes, Section};
use super::table::row_bytes;
use crate::Options;

/// What any page takes: its heading, and its part of the snapshot and the reserve.
const PAGE_BYTES: usize = 300;

/// Hashed keys give no page a longer path than this. Below it a path can have hundreds of tiny pages
/// beside it, so less is allowed for all else.
const HASHED_DEPTH: usize = 8;

/// Whether the page at `path`, with leaves of `leaf_bytes`, has room for the hashes of `subtrees`.
/// Hashed keys come to a third of the leaves at most. A page that is no larger than inline storage is hashed whole, as
/// that is. Its table would take a sixth of it or more.
pub(crate) fn keeps_hashes<'a>(
    path: &Path,
    leaf_bytes: usize,
    subtrees: impl Iterator<Item = &'a Path>,
    options: &Options,
) -> bool {
    let eighths = if path.depth() > HASHED_DEPTH { 1 } else { 3 };
    leaf_bytes > options.inline_limit()
        && overhead_bytes(path, subtrees) <= leaf_bytes * eighths / 8
}

fn overhead_bytes<'a>(path: &Path, subtrees: impl Iterator<Item = &'a Path>) -> usize {
    PAGE_BYTES + subtrees.map(|subtree| row_bytes(subtree, path)).sum::<usize>()
}

/// The subtrees that the base of `section` lists.
///
/// Coarse ones may take three eighths at any depth. Each 128 KiB of leaves has at most one path with lone leaves
/// beside it, so in pages of the real size they always fit. And the less of a key is left for that path
/// inside the page, the less they take: under a third at nine nibbles, a sixth at thirty.
pub(crate) fn kept_subtrees(
    section: &Section<'_>,
    PageHashes { node, subtrees }: PageHashes,
    options: &Options,
) -> Vec<Subtree> {
    let path = section.path;
    let bytes = section.bytes();
    let mut most_bytes = options.coarse_subtree_bytes();
    // Above 512 KiB there could be too many branches between the usual sections, which each change hashes.
    let paths = subtrees.iter().map(|it| &it.path);
    if bytes <= 4 * most_bytes && keeps_hashes(&path, bytes, paths, options) {
        return subtrees;
    }
    while bytes > 2 * most_bytes {
        let coarse = section.coarse_subtrees(&subtrees, most_bytes);
        if overhead_bytes(&path, coarse.iter().map(|it| &it.path)) <= bytes * 3 / 8 {
            return coarse;
        }
        most_bytes *= 2;
    }
    vec![Subtree { path, node }]
}

/// The pages under a branch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weight {
    pub bytes: u64,
    pages: u64,
    tiny_pages: u64,
}

impl Weight {
    pub(crate) fn add_page(&mut self, depth: usize, bytes: u64, options: &Options) {
        self.bytes += bytes;
        self.pages += 1;
        self.tiny_pages += u64::from(options.is_tiny_page(depth, bytes));
    }

    /// Whether they are too much for one page, however many of them are tiny: 1 MiB.
    pub(crate) fn is_heavy(&self, options: &Options) -> bool {
        self.bytes >= options.page_bytes as u64 * 32
    }

    /// Whether they are to become one page, as they are with less than 4 KiB for each that is tiny, or
    /// with less than 1.5 KiB for each of them all.
    pub(crate) fn must_merge(&self, options: &Options) -> bool {
        let for_tiny_bytes = self.tiny_pages * options.page_bytes as u64 / 8;
        let for_all_bytes = self.pages * options.least_page_bytes();
        !self.is_heavy(options) && self.bytes < for_tiny_bytes.max(for_all_bytes)
    }

    /// Whether one page may become these. It takes twice as much, so that none goes back and forth.
    /// For their number it takes only a quarter more, which the sixteen children of a full page always have.
    pub(crate) fn allows_split(&self, options: &Options) -> bool {
        !Self { bytes: self.bytes / 2, pages: (self.pages * 5).div_ceil(8), ..*self }
            .must_merge(options)
    }
}

impl Options {
    /// Whether a page is so small that others have to make up for it: under 1 KiB, or 4 KiB far down.
    pub(crate) fn is_tiny_page(&self, depth: usize, bytes: u64) -> bool {
        bytes < self.page_bytes as u64 / if depth > HASHED_DEPTH { 8 } else { 32 }
    }

    /// The average size below which the pages of a branch become one: 1.5 KiB. With its delta, a second
    /// snapshot and the garbage that waits for that, a page can take nearly half as much beside its leaves.
    pub(crate) fn least_page_bytes(&self) -> u64 {
        self.page_bytes as u64 * 3 / 64
    }

    /// The size above which a page is split whatever that gives: 2 MiB.
    pub(crate) fn largest_page_bytes(&self) -> usize {
        self.page_bytes * 64
    }

    /// The most that a coarse subtree has: 128 KiB. Only a page of more than twice that has any.
    fn coarse_subtree_bytes(&self) -> usize {
        self.page_bytes.max(1) * 4
    }
}
