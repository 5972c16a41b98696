//! Giving a large page its next delta, without decoding or hashing all its leaves.
//!
//! Only chosen keys make a page of over 256 KiB, and it has no room for the hashes of its small subtrees.
//! Its base lists *coarse* ones instead, of up to 128 KiB. A change decodes and hashes the one that it falls into,
//! even if it reshapes the page: whoever chooses the keys can make every change do that.
//!
//! A delta neither splits nor joins them. The page's subtrees are then those of the base that still have
//! leaves, and each leaf outside those by itself. Each starts just below the last branch above it.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Malformed, Path, Subtree, precedes, shared_nibbles};

use super::changes::{apply_changes, encode_changes, merge_changes};
use super::entry::{Extent, unpack};
use super::hashes::{Outline, PageHashes, Section, hash_leaves, hash_outlines};
use super::page::Page;
use super::record::{Heading, RawPage, tag};
use super::reshape::Base;
use crate::codec::{require, take_bytes};
use crate::files::Records;

/// What it takes to give a large page that is decoded in part its next delta.
#[derive(Debug)]
pub(crate) struct LargePatch {
    /// All its subtrees, and its leaves in the parts that are decoded.
    base: Base,
    /// Those parts, ascending.
    decoded: Vec<Path>,
    /// The page's subtrees outside them, ascending.
    unread: Vec<Subtree>,
    /// The last delta's changes outside them, by key, in the page's buffer.
    unread_changes: Vec<(B256, Range<usize>)>,
}

impl LargePatch {
    /// The page as it is now, with the leaves of only the parts that are `wanted`. That is asked about each
    /// in ascending order. A part is a subtree of the base or the delta that lies inside no other.
    pub(crate) fn decode(
        raw: &RawPage,
        wanted: impl FnMut(&Path) -> bool,
    ) -> Result<(Page, Self), Malformed> {
        let Heading { tree, path, node, .. } = Heading::take(&mut raw.base())?;
        let kind = tree.kind();
        let mut base = Base { tag: tag(&node), subtrees: Vec::new(), entries: Vec::new() };
        let mut packed = Vec::new();
        raw.for_each_in_base(|subtree, leaves| {
            base.subtrees.push(subtree);
            packed.push(leaves);
            Ok(())
        })?;
        let listed = raw.listed()?;
        require(listed.is_sorted_by(|a, b| a.path.lies_before(&b.path)))?;
        let mut decoded = Vec::from_iter(base.subtrees.iter().chain(&listed).map(|it| it.path));
        decoded.sort();
        decoded.dedup_by(|later, earlier| earlier.leads_to(later));
        decoded.retain(wanted);
        let is_decoded = |key: &B256| find(&decoded, |path| path, key).is_some();

        let mut buffer = Vec::new();
        for (Subtree { path, .. }, leaves) in base.subtrees.iter().zip(packed) {
            if is_decoded(path.first_key()) {
                let leaves = Extent::append(raw.bytes(leaves), &mut buffer).range();
                unpack((kind, path), &buffer, leaves, &mut base.entries)?;
            }
        }
        let changes = Extent::append(raw.changes()?, &mut buffer).range();
        let mut unread_changes = Vec::new();
        let applies = &mut |key: &B256, change| {
            if !is_decoded(key) {
                unread_changes.push((*key, change));
            }
            is_decoded(key)
        };
        let now = apply_changes(kind, &mut buffer, &base.entries, changes, applies)?;

        let mut deleted = Vec::new();
        for (key, change) in &unread_changes {
            if take_bytes(&mut &buffer[change.start + key.len()..change.end])?.is_empty() {
                deleted.push(*key);
            }
        }
        let mut unread = present_subtrees(&base.subtrees, listed, &deleted);
        unread.retain(|it| !is_decoded(it.path.first_key()));
        let page = Page::new((kind, path), buffer, now, Vec::new());
        Ok((page, Self { base, decoded, unread, unread_changes }))
    }

    /// The page decoded again, with its ascending `subtrees` too.
    pub(crate) fn decode_with(
        &self,
        raw: &RawPage,
        subtrees: &[Path],
    ) -> Result<(Page, Self), Malformed> {
        Self::decode(raw, |part| {
            let next = subtrees.get(subtrees.partition_point(|path| path < part));
            self.decoded.binary_search(part).is_ok() || next.is_some_and(|it| part.leads_to(it))
        })
    }

    /// Whether no leaf at all is left, now that `page` has been edited.
    pub(crate) fn is_emptied(&self, page: &Page) -> bool {
        self.unread.is_empty() && page.entries().is_empty()
    }

    /// By how much the leaves that are decoded have shrunk from the base to `page`.
    pub(crate) fn lost_bytes(&self, page: &Page) -> usize {
        self.base.lost_bytes(page)
    }

    /// The subtrees that are not decoded, and that start higher up since `page` has lost their siblings.
    /// Their nodes are others then, so their leaves are needed.
    pub(crate) fn moved(&self, page: &Page) -> Vec<Path> {
        let moved = |(path, unread): (Path, Option<&Subtree>)| {
            unread.map(|it| it.path).filter(|was| *was != path)
        };
        self.shape(page).into_iter().filter_map(moved).collect()
    }

    /// The path of each subtree after the edits of `page`, and what that was if it is not decoded.
    fn shape(&self, page: &Page) -> Vec<(Path, Option<&Subtree>)> {
        let mut keys = Vec::from_iter(self.unread.iter().map(|it| (it.path.first_key(), Some(it))));
        let mut rest = page.entries();
        while let Some(first) = rest.first() {
            keys.push((&first.key, None));
            let count = match find(&self.base.subtrees, |it| &it.path, &first.key) {
                Some(subtree) => rest.partition_point(|it| subtree.path.covers(&it.key)),
                None => 1,
            };
            rest = &rest[count..];
        }
        keys.sort_by_key(|(key, _)| *key);
        let mut shape = Vec::with_capacity(keys.len());
        let mut from_last = page.path().depth();
        for (at, (key, unread)) in keys.iter().enumerate() {
            let from_next = match keys.get(at + 1) {
                Some((next, _)) => shared_nibbles(key, next) + 1,
                None => page.path().depth(),
            };
            shape.push((Path::new(key, from_last.max(from_next)), *unread));
            from_last = from_next;
        }
        shape
    }

    /// The hashes after the edits of `page`. No subtree may have [moved](Self::moved) undecoded.
    pub(crate) fn rehash(&self, page: &Page) -> Result<PageHashes, Malformed> {
        let shape = self.shape(page);
        require(!shape.is_empty())?;
        let decoded = shape.iter().filter(|(_, unread)| unread.is_none());
        let sections = Vec::from_iter(decoded.map(|(path, _)| Section::under(page, *path)));
        let mut nodes = hash_leaves(&sections).into_iter();
        let mut subtrees = Vec::with_capacity(shape.len());
        for (path, unread) in shape {
            require(unread.is_none_or(|it| it.path == path))?;
            let node = unread.map(|it| it.node).or_else(|| nodes.next()).ok_or(Malformed)?;
            subtrees.push(Subtree { path, node });
        }
        let node = hash_outlines(&[Outline { path: page.path(), subtrees: &subtrees }])[0];
        Ok(PageHashes { node, subtrees })
    }

    /// Adds the delta that leads from the base to the edited `page`, which has `subtrees`.
    pub(crate) fn put_delta(
        &self,
        heading: &Heading,
        page: &Page,
        subtrees: &[Subtree],
        records: &mut Records,
    ) -> Result<Range<usize>, Malformed> {
        let buffer = page.buffer();
        let mut changes = Vec::new();
        encode_changes(page.kind(), buffer, (&self.base.entries, page.entries()), &mut changes)?;
        let unread = self.unread_changes.iter().map(|(key, at)| (key, &buffer[at.clone()]));
        self.base.put_delta_with(heading, subtrees, records, |out| {
            merge_changes(page.kind(), &changes, unread, out)
        })
    }
}

/// The one of `items` whose path covers `key`. Their paths ascend, and do not overlap.
fn find<'a, T>(items: &'a [T], path: impl Fn(&T) -> &Path, key: &B256) -> Option<&'a T> {
    let after = items.partition_point(|it| !precedes(key, path(it).first_key()));
    items[..after].last().filter(|it| path(it).covers(key))
}

/// The subtrees of a page, from those of its `base`, those that its delta has `listed`, and the keys that it has
/// `deleted`. One that lost a leaf has another hash, so if nothing is listed in its place it is empty.
fn present_subtrees(base: &[Subtree], mut listed: Vec<Subtree>, deleted: &[B256]) -> Vec<Subtree> {
    let is_unchanged = |Subtree { path, .. }: &&Subtree| {
        let next_listed = listed.get(listed.partition_point(|it| it.path.lies_before(path)));
        let next_deleted =
            deleted.get(deleted.partition_point(|it| precedes(it, path.first_key())));
        next_listed.is_none_or(|it| path.lies_before(&it.path))
            && next_deleted.is_none_or(|key| !path.covers(key))
    };
    let mut all = Vec::from_iter(base.iter().filter(is_unchanged).copied());
    all.append(&mut listed);
    all.sort_by_key(|subtree| subtree.path);
    all
}
