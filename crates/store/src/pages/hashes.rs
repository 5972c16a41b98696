//! Hashing pages, many at a time, so that the processor's lanes stay full.
//!
//! A page keeps the hash of each of its sections. A change costs the leaves of one of those, and then the few
//! branches between them and the page's own node.

use std::ops::Range;

use larkspur_trie::{
    Hasher, Kind, Leaves, Malformed, NodeRef, Parts, Path, ProvenSubtree, SMALL_SUBTREE, Subtree,
    nibble, shared_nibbles,
};

use super::entry::Entry;
use super::page::Page;
use crate::codec::require;

/// The most leaves of a usual section. Hashing so many takes as long as hashing the sixteen more branches that a
/// page would have above smaller ones. A page itself has only one branch to spare, and is divided sooner.
const SECTION_LEAVES: usize = 2 * SMALL_SUBTREE;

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

    /// Shows `visit` its own path if it has at most `most_leaves`, and otherwise those of its usual sections.
    fn for_each_small(&self, most_leaves: usize, visit: &mut impl FnMut(&Path)) {
        if self.at.len() <= most_leaves {
            visit(&self.path);
        } else {
            for child in self.children() {
                child.for_each_small(SECTION_LEAVES, visit);
            }
        }
    }

    /// Adds its largest subtrees that are small or have at most `most_bytes` to `outlines`.
    /// It takes its own usual sections off the start of `small`.
    fn outline<'s>(
        &self,
        most_bytes: usize,
        small: &mut &'s [Subtree],
        outlines: &mut Vec<Outline<'s>>,
    ) {
        if self.at.len() <= SECTION_LEAVES || self.bytes() <= most_bytes {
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
        let nodes = hash_outlines(outlines.iter().copied());
        outlines.iter().zip(nodes).map(|(it, node)| Subtree { path: it.path, node }).collect()
    }
}

/// The sections of the page that is the first of `subtrees`. Any others are all that the verifier lists under it.
pub(super) fn sections_among(subtrees: &[ProvenSubtree]) -> impl Iterator<Item = &ProvenSubtree> {
    let mut next_leaf = 0;
    subtrees[usize::from(subtrees.len() > 1)..].iter().filter(move |subtree| {
        let at = subtree.leaves();
        let is_section =
            at.start >= next_leaf && (at.len() <= SECTION_LEAVES || subtrees.len() == 1);
        if is_section {
            next_leaf = at.end;
        }
        is_section
    })
}

impl Page {
    /// How many leaves lie in the sections that it knows, each of which must have some.
    pub(super) fn measure_sections(&mut self) -> Result<usize, Malformed> {
        let (mut all, mut most) = (0, 0);
        for Subtree { path, .. } in self.known() {
            let leaves = self.within(path.span()).len();
            require(leaves > 0)?;
            all += leaves;
            most = most.max(leaves);
        }
        self.is_coarse = most > SECTION_LEAVES;
        Ok(all)
    }

    /// For a page that may keep no hashes of sections. A proof would hash its leaves again at each depth.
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
    /// Its usual sections. A page that is small itself is its own.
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
        nodes.extend_from_slice(hasher.finish().tops());
    }
    nodes
}

/// The usual sections that each of these would have as a page. Only those that its page does not know are hashed.
pub(crate) fn small_subtrees(sections: &[Section<'_>]) -> Vec<Vec<Subtree>> {
    let mut all = Vec::new();
    let mut unknown = Vec::new();
    let mut places = Vec::new();
    for section in sections {
        let mut subtrees = Vec::with_capacity(16);
        let known = section.page.known();
        let mut known = &known[known.partition_point(|subtree| subtree.path < section.path)..];
        section.for_each_small(SMALL_SUBTREE, &mut |path| {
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
    let nodes = hash_outlines(outlines.into_iter());
    nodes.into_iter().zip(subtrees).map(|(node, subtrees)| PageHashes { node, subtrees }).collect()
}

/// A part of a page: a path, and all the sections under it.
#[derive(Clone, Copy)]
pub(super) struct Outline<'a> {
    pub path: Path,
    pub subtrees: &'a [Subtree],
}

impl Outline<'_> {
    #[inline]
    pub(super) fn add_to(self, hasher: &mut Hasher) {
        #[cfg(test)]
        super::work::count_hashed(self.subtrees.len());
        let none = Leaves::default();
        let parts = Parts { subtrees: self.subtrees, ..Parts::of(Kind::Slot, &none) };
        hasher.add(parts, self.path.depth());
    }
}

/// The node at the top of each outline.
fn hash_outlines<'a>(outlines: impl Iterator<Item = Outline<'a>>) -> Vec<NodeRef> {
    let mut hasher = Hasher::default();
    for outline in outlines {
        outline.add_to(&mut hasher);
    }
    hasher.finish().tops().to_vec()
}
