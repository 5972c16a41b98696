//! Which pages a verified range makes, whatever lies beside it.
//!
//! A subtree is a page if it is small enough for one and its parent is not. The verifier lists every
//! subtree inside the range with its leaves, so this is a walk along that list.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{
    Account, EMPTY_CODE, EMPTY_ROOT, Leaves, Path, Proven, ProvenRange, ProvenSubtree, Span, Tree,
};

use super::hashes::sections_among;
use super::keeps_hashes;
use crate::Options;

/// An account that names storage or code.
pub(crate) struct Links {
    /// Its index among the leaves.
    pub index: usize,
    pub storage_root: B256,
    pub code: B256,
    storage: Storage,
    /// The size of the inline storage of the range, up to and with its own.
    inline_bytes_so_far: usize,
}

/// What has come of an account's storage.
enum Storage {
    /// Not all of it, or it has none.
    Absent,
    Inline(Inline),
    /// All of it, which needs pages of its own.
    Large,
}

/// A storage tree that is to lie inline.
pub(crate) struct Inline {
    /// Its index among the ranges, and those of its slots.
    pub range: usize,
    pub at: Range<usize>,
    pub bytes: usize,
}

impl Links {
    /// Those of the accounts in `range`.
    pub(crate) fn of(proven: &Proven, range: &ProvenRange, options: &Options) -> Vec<Self> {
        if range.tree != Tree::Accounts {
            return Vec::new();
        }
        let accounts = proven.leaves(Tree::Accounts);
        let ranges = proven.ranges();
        let mut all = Vec::with_capacity(ranges.len().min(range.at.len()) * 9 / 8);
        let mut next = 0;
        let mut inline_bytes_so_far = 0;
        for (index, len) in range.at.clone().zip(accounts.lengths(range.at.clone())) {
            // Most accounts are too short to name a hash.
            if len as usize <= size_of::<B256>() {
                continue;
            }
            let (storage_root, code) = Account::links(accounts.value(index));
            if storage_root == EMPTY_ROOT && code == EMPTY_CODE {
                continue;
            }
            let tree = Tree::Storage(accounts.keys()[index]);
            while ranges.get(next).is_some_and(|it| it.tree < tree) {
                next += 1;
            }
            let mut storage = Storage::Absent;
            if let Some(it) = ranges.get(next)
                && it.tree == tree
                && it.span == Span::ALL
                && it.root == Some(storage_root)
            {
                let bytes = proven.leaves(tree).bytes_at(it.at.clone());
                storage = Storage::Large;
                if bytes <= options.inline_limit() {
                    storage = Storage::Inline(Inline { range: next, at: it.at.clone(), bytes });
                    inline_bytes_so_far += bytes;
                }
                next += 1;
            }
            all.push(Self { index, storage_root, code, storage, inline_bytes_so_far });
        }
        all
    }

    pub(crate) fn inline(&self) -> Option<&Inline> {
        if let Storage::Inline(inline) = &self.storage { Some(inline) } else { None }
    }

    /// Whether it names storage that did not come with it.
    pub(crate) fn lacks_storage(&self) -> bool {
        matches!(self.storage, Storage::Absent)
    }
}

/// A page that is yet to be packed.
pub(crate) struct Cut<'a> {
    /// Its own subtree, and then those under it, if it keeps their hashes.
    pub subtrees: &'a [ProvenSubtree],
    pub links: &'a [Links],
    /// The size of its leaves, with their inline storage.
    pub bytes: usize,
}

impl<'a> Cut<'a> {
    /// The pages of `range`, ascending. `links` are those of its accounts.
    pub(crate) fn all(
        range: &'a ProvenRange,
        leaves: &Leaves,
        links: &'a [Links],
        options: &Options,
    ) -> Vec<Self> {
        let links_before = |leaf| links.partition_point(|it| it.index < leaf);
        let inline_bytes =
            |count: usize| links[..count].last().map_or(0, |it| it.inline_bytes_so_far);
        let bytes_of = |at: Range<usize>, linked: &Range<usize>| {
            leaves.bytes_at(at) + inline_bytes(linked.end) - inline_bytes(linked.start)
        };
        // Of a branch on the range's edge, only the leaves on this side are known.
        let is_split = |branch: Path| {
            let at = leaves.within(range.at.clone(), branch.span());
            let linked = links_before(at.start)..links_before(at.end);
            bytes_of(at, &linked) > options.page_limit(branch.depth())
        };

        let mut cuts = Vec::new();
        let mut rest = &range.subtrees[..];
        // The leaves before this are under a subtree that is too large for a page.
        let mut split_end = 0;
        let mut next_link = 0;
        while let Some(top) = rest.first() {
            let at = top.leaves();
            let path = &top.subtree.path;
            next_link += links[next_link..].iter().take_while(|it| it.index < at.start).count();
            let inside = links[next_link..].iter().take_while(|it| it.index < at.end);
            let linked = next_link..next_link + inside.count();
            let bytes = bytes_of(at.clone(), &linked);
            let fits = bytes <= options.page_limit(path.depth());
            if !fits && !top.is_small() {
                split_end = split_end.max(at.end);
                rest = &rest[1..];
                continue;
            }
            let subtrees;
            (subtrees, rest) =
                rest.split_at(rest.iter().take_while(|it| it.leaves().start < at.end).count());
            next_link = linked.end;
            let parent = || Path::new(path.first_key(), path.depth() - 1);
            // A small subtree that does not fit stays loose, since the hashes of its children are not known.
            if fits && (at.start < split_end || path.depth() == 0 || is_split(parent())) {
                let sections = sections_among(subtrees).map(|it| &it.subtree.path);
                let keeps = keeps_hashes(path, bytes, sections, options);
                let subtrees = if keeps { subtrees } else { &subtrees[..1] };
                cuts.push(Self { subtrees, links: &links[linked], bytes });
            }
        }
        if range.tree != Tree::Accounts
            && leaves.bytes_at(range.at.clone()) <= options.inline_limit()
        {
            cuts.clear();
        }
        cuts
    }

    pub(crate) fn path(&self) -> &Path {
        &self.subtrees[0].subtree.path
    }

    pub(crate) fn leaves(&self) -> Range<usize> {
        self.subtrees[0].leaves()
    }
}
