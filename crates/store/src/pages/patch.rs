//! Giving a page its next delta. This is what nearly every change of a block comes to.
//!
//! Only the small subtrees that change are decoded, into a [`Page`] that has nothing else. A
//! [`Patch`] keeps the rest of what the delta needs, so the page's records can be let go at once, and
//! the next page is read into the same buffer while that is still in the processor's cache.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Malformed, NodeRef, Path, SMALL_SUBTREE, Subtree, precedes};

use super::changes::{apply_changes, encode_changes, merge_changes};
use super::entry::{Entry, Extent, lie_under, lost_bytes, unpack};
use super::hashes::{Outline, Section, hash_leaves, hash_outlines};
use super::page::Page;
use super::record::{Heading, RawPage, Run, Tag, put_delta, tag};
use crate::codec::require;
use crate::files::Records;

/// Room for the leaves that are decoded and those that a block adds. All buffers have this one size
/// at first, so that the allocator hands out the ones that were last freed.
const BUFFER_BYTES: usize = 4 << 10;

/// A page of less than this seldom has more than one child of its top branch that is not a small subtree.
const FLAT_BYTES: usize = 16 << 10;

/// What it takes to give a page that is decoded in part its next delta.
#[derive(Debug)]
pub(crate) struct Patch {
    base_tag: Tag,
    /// All small subtrees of the page, as it is before the change.
    subtrees: Vec<Subtree>,
    /// Those that the next delta lists, ascending.
    listed: Vec<Listed>,
    /// The base's leaves in the subtrees that are decoded.
    base_entries: Vec<Entry>,
    /// The last delta's changes to the others, in the page's buffer: the runs between those subtrees, each with its first key.
    unread_changes: Vec<(B256, Range<usize>)>,
}

/// A small subtree that is decoded, or that the last delta has changed.
#[derive(Clone, Copy, Debug)]
struct Listed {
    index: usize,
    is_decoded: bool,
}

impl Patch {
    /// The page as it is now, with the leaves of only the small subtrees that are `wanted`. That is
    /// asked about each of them in ascending order.
    pub(crate) fn decode(
        raw: &RawPage,
        mut wanted: impl FnMut(&Path) -> bool,
    ) -> Result<(Page, Self), Malformed> {
        let Heading { tree, path, node, .. } = Heading::take(&mut raw.base())?;
        let mut patch = Self {
            base_tag: tag(&node),
            subtrees: Vec::with_capacity(if raw.base().len() < FLAT_BYTES { 32 } else { 128 }),
            listed: Vec::with_capacity(16),
            base_entries: Vec::with_capacity(SMALL_SUBTREE),
            unread_changes: Vec::new(),
        };
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        let changes = raw.for_each_run(|Run { subtree, is_changed, leaves }| {
            let is_decoded = wanted(&subtree.path);
            if is_decoded {
                let leaves = Extent::append(raw.bytes(leaves), &mut buffer).range();
                unpack((tree.kind(), &subtree.path), &buffer, leaves, &mut patch.base_entries)?;
            }
            if is_decoded || is_changed {
                patch.listed.push(Listed { index: patch.subtrees.len(), is_decoded });
            }
            patch.subtrees.push(subtree);
            Ok(())
        })?;

        let changes = Extent::append(raw.bytes(changes), &mut buffer).range();
        let mut unread = Vec::<(B256, Range<usize>)>::new();
        let mut decoded = patch.decoded().peekable();
        let applies = &mut |key: &B256, change: Range<usize>| {
            let mut has_passed = false;
            while decoded.next_if(|it| precedes(it.first_key(), key) && !it.covers(key)).is_some() {
                has_passed = true;
            }
            if decoded.peek().is_some_and(|path| path.covers(key)) {
                return true;
            }
            match unread.last_mut() {
                Some((_, run)) if !has_passed => run.end = change.end,
                _ => unread.push((*key, change)),
            }
            false
        };
        let now = apply_changes(tree.kind(), &mut buffer, &patch.base_entries, changes, applies)?;
        require(lie_under(&path, &now))?;
        drop(decoded);
        patch.unread_changes = unread;
        Ok((Page::new((tree.kind(), path), buffer, now, Vec::new()), patch))
    }

    fn decoded(&self) -> impl Iterator<Item = &Path> + Clone {
        let decoded = self.listed.iter().filter(|listed| listed.is_decoded);
        decoded.map(|listed| &self.subtrees[listed.index].path)
    }

    /// Whether a delta that keeps the small subtrees can lead to `page`, which has been edited since it was decoded.
    pub(crate) fn fits(&self, page: &Page) -> bool {
        // A base without room for hashes lists only itself, and so do its deltas, however many leaves it has.
        if matches!(self.subtrees[..], [only] if only.path == page.path())
            && self.base_entries.len() > SMALL_SUBTREE
        {
            return !page.entries().is_empty();
        }
        let mut leaves = 0;
        for path in self.decoded() {
            let count = page.within(path.span()).len();
            if !(1..=SMALL_SUBTREE).contains(&count) {
                return false;
            }
            leaves += count;
        }
        leaves == page.entries().len()
    }

    /// By how much the leaves that are decoded have shrunk from the base to `page`.
    pub(crate) fn lost_bytes(&self, page: &Page) -> usize {
        lost_bytes(&self.base_entries, page.entries())
    }

    /// Gives each patch the hashes of its edited page's small subtrees, and returns the pages' nodes.
    pub(crate) fn rehash(patches: &mut [(&mut Self, &Page)]) -> Vec<NodeRef> {
        let mut sections = Vec::with_capacity(2 * patches.len());
        for (patch, page) in patches.iter() {
            sections.extend(patch.decoded().map(|path| Section::under(page, *path)));
        }
        let mut nodes = hash_leaves(&sections).into_iter();
        for (Self { subtrees, listed, .. }, _) in patches.iter_mut() {
            for (listed, node) in listed.iter().filter(|it| it.is_decoded).zip(&mut nodes) {
                subtrees[listed.index].node = node;
            }
        }
        hash_outlines(&Vec::from_iter(
            patches
                .iter()
                .map(|(patch, page)| Outline { path: page.path(), subtrees: &patch.subtrees }),
        ))
    }

    /// Adds the delta that leads from the base to `page`, once that has been [rehashed](Self::rehash).
    /// `changes` is room to work in.
    pub(crate) fn put_delta(
        &self,
        heading: &Heading,
        page: &Page,
        records: &mut Records,
        changes: &mut Vec<u8>,
    ) -> Result<Range<usize>, Malformed> {
        let kind = page.kind();
        let buffer = page.buffer();
        changes.clear();
        encode_changes(kind, buffer, (&self.base_entries, page.entries()), changes)?;
        let unread = self.unread_changes.iter().map(|(key, at)| (key, &buffer[at.clone()]));
        let mut merged = Ok(());
        let listed = self.listed.iter().map(|listed| &self.subtrees[listed.index]);
        let record = put_delta(heading, self.base_tag, false, listed, records, |out| {
            merged = merge_changes(kind, changes, unread, out);
        });
        merged.map(|()| record)
    }
}
