//! Hashing pages, many at a time, so that the processor's lanes stay full.
//!
//! A page keeps the hash of each of its largest small subtrees. A change costs the leaves of one of
//! those, and then the few branches between them and the page's own node.

use std::ops::Range;

use larkspur_trie::{
    Branches, Hasher, Leaves, NodeRef, Parts, Path, SMALL_SUBTREE, Subtree, nibble, shared_nibbles,
};

use super::entry::Entry;
use super::page::Page;

/// Subtrees that one hasher takes: enough to fill its lanes, and few enough to stay in the cache.
const HASHED_TOGETHER: usize = 64;

/// The leaves of a page that lie under `path`. There is at least one.
#[derive(Clone, Debug)]
pub(crate) struct Section<'a> {
    pub page: &'a Page,
    pub path: Path,
    pub at: Range<usize>,
}

impl<'a> Section<'a> {
    pub(crate) fn whole(page: &'a Page) -> Self {
        Self { page, path: page.path(), at: 0..page.entries().len() }
    }

    pub(crate) fn under(page: &'a Page, path: Path) -> Self {
        Self { page, path, at: page.within(path.span()) }
    }

    pub(crate) fn entries(&self) -> &'a [Entry] {
        &self.page.entries()[self.at.clone()]
    }

    /// The size of its leaves, with their inline storage.
    pub(crate) fn bytes(&self) -> usize {
        self.entries().iter().map(|entry| entry.leaf_bytes() + entry.inline_bytes()).sum()
    }

    /// Its parts under the children of its top branch. It must have two leaves or more.
    pub(crate) fn children(&self) -> impl Iterator<Item = Self> + use<'a> {
        let page = self.page;
        let mut rest = self.entries();
        let mut start = self.at.start;
        let depth = shared_nibbles(&rest[0].key, &rest[rest.len() - 1].key);
        std::iter::from_fn(move || {
            let key = &rest.first()?.key;
            let child = nibble(key, depth);
            let len = rest.iter().take_while(|entry| nibble(&entry.key, depth) == child).count();
            rest = &rest[len..];
            start += len;
            Some(Self { page, path: Path::new(key, depth + 1), at: start - len..start })
        })
    }

    fn for_each_small(&self, visit: &mut impl FnMut(&Path)) {
        if self.at.len() <= SMALL_SUBTREE {
            visit(&self.path);
        } else {
            for child in self.children() {
                child.for_each_small(visit);
            }
        }
    }

    /// Adds its largest subtrees that are small or have at most `most_bytes` to `outlines`.
    /// It takes its own small subtrees off the start of `small`.
    fn outline<'s>(
        &self,
        most_bytes: usize,
        small: &mut &'s [Subtree],
        outlines: &mut Vec<Outline<'s>>,
    ) {
        if self.at.len() <= SMALL_SUBTREE || self.bytes() <= most_bytes {
            let subtrees;
            (subtrees, *small) =
                small.split_at(small.partition_point(|it| self.path.leads_to(&it.path)));
            outlines.push(Outline { path: self.path, subtrees });
        } else {
            for child in self.children() {
                child.outline(most_bytes, small, outlines);
            }
        }
    }

    /// Its largest subtrees that are small or have at most `most_bytes`, from its `small` ones.
    pub(super) fn coarse_subtrees(&self, mut small: &[Subtree], most_bytes: usize) -> Vec<Subtree> {
        let mut outlines = Vec::new();
        self.outline(most_bytes, &mut small, &mut outlines);
        let nodes = hash_outlines(&outlines);
        outlines.iter().zip(nodes).map(|(it, node)| Subtree { path: it.path, node }).collect()
    }
}

impl Page {
    /// For a page that may keep no hashes of small subtrees. A proof would hash its leaves again at each depth.
    pub(crate) fn learn_hashes_if_it_has_none(&mut self) {
        let is_coarse = std::mem::take(&mut self.is_coarse);
        if is_coarse || self.known().len() <= 1 && self.entries().len() > SMALL_SUBTREE {
            let subtrees = small_subtrees(&[Section::whole(self)]).remove(0);
            self.learn(subtrees);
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

/// The node at the top of each section, computed from its leaves.
pub(crate) fn hash_leaves(sections: &[Section<'_>]) -> Vec<NodeRef> {
    #[cfg(test)]
    super::work::count_hashed(sections.iter().map(|section| section.at.len()).sum());
    let mut nodes = Vec::with_capacity(sections.len());
    let mut leaves = Leaves::with_capacity(4 << 10);
    for sections in sections.chunks(HASHED_TOGETHER) {
        let mut hasher =
            Hasher::with_capacity(sections.iter().map(|section| section.at.len()).sum());
        for Section { page, path, at, .. } in sections {
            leaves.truncate(0);
            page.copy_leaves(at.clone(), &mut leaves);
            hasher.add(Parts::of(page.kind(), &leaves), path.depth());
        }
        let hashed = hasher.finish();
        nodes.extend(
            (0..sections.len()).map(|index| hashed.top(index).expect("a section has a leaf")),
        );
    }
    nodes
}

/// The largest small subtrees of each section. Only those that its page does not know are hashed.
pub(crate) fn small_subtrees(sections: &[Section<'_>]) -> Vec<Vec<Subtree>> {
    let mut all = Vec::new();
    let mut unknown = Vec::new();
    let mut places = Vec::new();
    for section in sections {
        let mut subtrees = Vec::with_capacity(16);
        let known = section.page.known();
        let mut known = &known[known.partition_point(|subtree| subtree.path < section.path)..];
        section.for_each_small(&mut |path| {
            while known.first().is_some_and(|subtree| subtree.path < *path) {
                known = &known[1..];
            }
            if let Some(subtree) = known.first().filter(|subtree| subtree.path == *path) {
                return subtrees.push(*subtree);
            }
            places.push((all.len(), subtrees.len()));
            subtrees.push(Subtree { path: *path, node: NodeRef::from_slice(&[]) });
            unknown.push(Section::under(section.page, *path));
        });
        all.push(subtrees);
    }
    for ((section, at), node) in places.into_iter().zip(hash_leaves(&unknown)) {
        all[section][at].node = node;
    }
    all
}

/// The hashes of each section, as a page of its own.
pub(crate) fn page_hashes(sections: &[Section<'_>]) -> Vec<PageHashes> {
    let subtrees = small_subtrees(sections);
    let mut outlines = Vec::new();
    for (section, subtrees) in sections.iter().zip(&subtrees) {
        outlines.push(Outline { path: section.path, subtrees });
    }
    let nodes = hash_outlines(&outlines);
    nodes.into_iter().zip(subtrees).map(|(node, subtrees)| PageHashes { node, subtrees }).collect()
}

/// A part of a page: a path, and all the small subtrees under it.
pub(super) struct Outline<'a> {
    pub path: Path,
    pub subtrees: &'a [Subtree],
}

impl<'a> Outline<'a> {
    /// The path of its top branch. It must have two subtrees or more.
    fn branch(&self) -> Path {
        let [first, last] =
            [0, self.subtrees.len() - 1].map(|at| self.subtrees[at].path.first_key());
        Path::new(first, shared_nibbles(first, last))
    }

    /// The subtrees under each child of the branch at its path.
    fn children(&self) -> impl Iterator<Item = &'a [Subtree]> + use<'a> {
        let depth = self.path.depth();
        self.subtrees.chunk_by(move |a, b| a.path.nibble(depth) == b.path.nibble(depth))
    }
}

/// The node at the top of each outline. The inner nodes of all are hashed a level at a time.
pub(super) fn hash_outlines(outlines: &[Outline<'_>]) -> Vec<NodeRef> {
    let inner = || outlines.iter().filter(|outline| outline.subtrees.len() > 1);
    #[cfg(test)]
    super::work::count_hashed(inner().count());
    let mut below = Vec::new();
    for outline in inner() {
        let branch = outline.branch();
        if branch.depth() > outline.path.depth() {
            below.push(Outline { path: branch, ..*outline });
            continue;
        }
        for subtrees in outline.children().filter(|subtrees| subtrees.len() > 1) {
            let path = Path::new(subtrees[0].path.first_key(), branch.depth() + 1);
            below.push(Outline { path, subtrees });
        }
    }
    let below = if below.is_empty() { Vec::new() } else { hash_outlines(&below) };
    let mut below = below.iter();
    let mut branches = Branches::default();
    let mut next_below = || below.next().expect("each inner node below has been hashed");
    for outline in inner() {
        let branch = outline.branch();
        let depth = outline.path.depth();
        if branch.depth() > depth {
            branches.add_extension(depth, &branch, next_below());
            continue;
        }
        branches.add(outline.children().map(|subtrees| match subtrees {
            [only] => (only.path.nibble(depth), &only.node),
            _ => (subtrees[0].path.nibble(depth), next_below()),
        }));
    }
    let mut hashed = branches.nodes().iter();
    let top = |outline: &Outline<'_>| match outline.subtrees {
        [only] => only.node,
        _ => *hashed.next().expect("each inner node has been hashed"),
    };
    outlines.iter().map(top).collect()
}
