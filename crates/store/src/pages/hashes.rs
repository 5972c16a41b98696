//! Hashing pages, many at a time, so that the processor's lanes stay full.
//!
//! A page keeps the hash of each of its largest small subtrees. A change costs the leaves of one of
//! those, and then the few branches between them and the page's own node.

use std::ops::Range;

use larkspur_trie::{
    Hasher, Leaves, NodeRef, Parts, Path, SMALL_SUBTREE, Subtree, nibble, shared_nibbles,
};
use rayon::prelude::*;

use super::entry::Entry;
use super::page::Page;

/// Subtrees that one hasher takes: enough to fill its lanes, and few enough to stay in the cache.
const HASHED_TOGETHER: usize = 64;

/// With this many leaves to hash, all cores help. Only an import or a large heal has as many.
const PARALLEL_LEAVES: usize = 1 << 15;

/// The leaves of a page that lie under `path`. There is at least one.
#[derive(Clone, Debug)]
pub(crate) struct Piece<'a> {
    pub page: &'a Page,
    pub path: Path,
    pub at: Range<usize>,
    /// Of a page that is decoded only in part, its small subtrees, whose paths must not change.
    pub outline: Option<&'a [Subtree]>,
}

impl<'a> Piece<'a> {
    pub(crate) fn whole(page: &'a Page) -> Self {
        Self { page, path: page.path(), at: 0..page.entries().len(), outline: None }
    }

    pub(crate) fn under(page: &'a Page, path: Path) -> Self {
        Self { page, path, at: page.within(path.span()), outline: None }
    }

    pub(crate) fn entries(&self) -> &'a [Entry] {
        &self.page.entries()[self.at.clone()]
    }

    /// Its parts under the children of its top branch. It must have two leaves or more.
    pub(crate) fn children(&self) -> impl Iterator<Item = Self> + use<'a> {
        let (page, mut rest, mut start) = (self.page, self.entries(), self.at.start);
        let depth = shared_nibbles(&rest[0].key, &rest[rest.len() - 1].key);
        std::iter::from_fn(move || {
            let key = &rest.first()?.key;
            let child = nibble(key, depth);
            let len = rest.iter().take_while(|entry| nibble(&entry.key, depth) == child).count();
            (rest, start) = (&rest[len..], start + len);
            Some(Self {
                page,
                path: Path::new(key, depth + 1),
                at: start - len..start,
                outline: None,
            })
        })
    }

    fn for_each_small(&self, visit: &mut impl FnMut(&Path)) {
        match self.outline {
            Some(outline) => outline.iter().for_each(|subtree| visit(&subtree.path)),
            None if self.at.len() <= SMALL_SUBTREE => visit(&self.path),
            None => self.children().for_each(|child| child.for_each_small(visit)),
        }
    }
}

/// The hashes that a page is written with.
#[derive(Debug)]
pub(crate) struct PageHashes {
    /// The node that starts at its path.
    pub node: NodeRef,
    /// Its largest small subtrees. A page that is small itself is its own.
    pub subtrees: Vec<Subtree>,
}

/// The node at the top of each piece, computed from its leaves.
pub(crate) fn hash_leaves(pieces: &[Piece<'_>]) -> Vec<NodeRef> {
    let count = |pieces: &[Piece<'_>]| pieces.iter().map(|piece| piece.at.len()).sum::<usize>();
    let hash = |pieces: &[Piece<'_>]| {
        let (mut hasher, mut leaves) = (Hasher::with_capacity(count(pieces)), Leaves::default());
        for Piece { page, path, at, .. } in pieces {
            leaves.truncate(0);
            page.copy_leaves(at.clone(), &mut leaves);
            hasher.add(Parts::of(page.kind(), &leaves), path.depth());
        }
        tops(hasher, pieces.len())
    };
    if count(pieces) >= PARALLEL_LEAVES {
        pieces.par_chunks(HASHED_TOGETHER).flat_map_iter(hash).collect()
    } else {
        pieces.chunks(HASHED_TOGETHER).flat_map(hash).collect()
    }
}

fn tops(hasher: Hasher, count: usize) -> impl Iterator<Item = NodeRef> {
    let hashed = hasher.finish();
    (0..count).map(move |index| hashed.top(index).expect("a piece has a leaf"))
}

/// The largest small subtrees of each piece. Only those that its page does not know are hashed.
pub(crate) fn small_subtrees(pieces: &[Piece<'_>]) -> Vec<Vec<Subtree>> {
    let (mut all, mut unknown, mut places) = (Vec::new(), Vec::new(), Vec::new());
    for piece in pieces {
        let mut subtrees = Vec::with_capacity(piece.outline.map_or(16, <[Subtree]>::len));
        let known = piece.page.known();
        let mut known = &known[known.partition_point(|subtree| subtree.path < piece.path)..];
        piece.for_each_small(&mut |path| {
            while known.first().is_some_and(|subtree| subtree.path < *path) {
                known = &known[1..];
            }
            if let Some(subtree) = known.first().filter(|subtree| subtree.path == *path) {
                return subtrees.push(*subtree);
            }
            places.push((all.len(), subtrees.len()));
            subtrees.push(Subtree { path: *path, node: NodeRef::from_slice(&[]) });
            unknown.push(Piece::under(piece.page, *path));
        });
        all.push(subtrees);
    }
    for ((piece, at), node) in places.into_iter().zip(hash_leaves(&unknown)) {
        all[piece][at].node = node;
    }
    all
}

/// The hashes of each piece, as a page of its own.
pub(crate) fn page_hashes(pieces: &[Piece<'_>]) -> Vec<PageHashes> {
    let subtrees = small_subtrees(pieces);
    let (mut hasher, mut added, none) = (Hasher::default(), 0, Leaves::default());
    let mut nodes = Vec::with_capacity(pieces.len());
    for (Piece { page, path, .. }, subtrees) in pieces.iter().zip(&subtrees) {
        let node =
            if let [small] = subtrees[..] { Some(small.node) } else { page.known_node(path) };
        if node.is_none() {
            hasher.add(Parts { subtrees, ..Parts::of(page.kind(), &none) }, path.depth());
            added += 1;
        }
        nodes.push(node);
    }
    let mut computed = tops(hasher, added);
    let finish = |(node, subtrees): (Option<NodeRef>, _)| PageHashes {
        node: node.or_else(|| computed.next()).expect("each node that is not known was hashed"),
        subtrees,
    };
    nodes.into_iter().zip(subtrees).map(finish).collect()
}
