//! Pages as records of the log: writing and reading them.
//!
//! | record | body |
//! |---|---|
//! | base | tree, path, node, no location, and each small subtree's path, node and packed leaves |
//! | delta | tree, path, node, the base's location and tag, the small subtrees that differ, changes |
//! | clear | tree, path |
//!
//! A delta leaves its page with the small subtrees that the base has, none of them empty or large.
//! So a change decodes and rehashes only the one that it falls into.
//!
//! Stores that come from one backup have the same salt, so a checksum does not show whose a record
//! is. Each record that is read must therefore have the node that the index names, and the
//! base of a delta the *tag* that the delta names, which is four bytes of its node's hash.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Malformed, NodeRef, Path, SMALL_SUBTREE, Subtree, Tree, precedes};

use super::changes::{apply_changes, encode_changes, merge_changes};
use super::entry::{Entry, TYPICAL_LEAF_BYTES, lie_under, unpack};
use super::hashes::Piece;
use super::page::Page;
use super::stored::{IndexedPage, Stored};
use crate::codec::{
    put_bytes_with, put_location, put_node, put_path, put_tree, require, take, take_bytes,
    take_location, take_node, take_path, take_tree,
};
use crate::files::{Location, Log, RecordKind, Records};
use crate::{Error, Result};

/// Room in a page's buffer for the values that a block adds, so that it seldom has to grow.
const SPARE_BYTES: usize = 512;

/// The start of a base or a delta, which is all that the index needs of it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Heading {
    pub tree: Tree,
    pub path: Path,
    /// The node that starts at `path`.
    pub node: NodeRef,
    /// In a delta, the base that it belongs to.
    pub base: Option<Location>,
}

impl Heading {
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        put_tree(self.tree, out);
        put_path(&self.path, &Path::ROOT, out);
        put_node(&self.node, out);
        put_location(self.base, out);
    }

    pub(crate) fn take(input: &mut &[u8]) -> Result<Self, Malformed> {
        let (tree, path) = Self::take_place(input)?;
        Ok(Self { tree, path, node: take_node(input)?, base: take_location(input)? })
    }

    /// The tree and path alone, which are all of a clear record.
    pub(crate) fn take_place(input: &mut &[u8]) -> Result<(Tree, Path), Malformed> {
        Ok((take_tree(input)?, take_path(input, &Path::ROOT)?))
    }
}

type Tag = [u8; 4];

fn tag(node: &NodeRef) -> Tag {
    let [a, b, c, d, ..] = node.hash().0;
    [a, b, c, d]
}

/// A small subtree of the page that `heading` starts. If it is the whole page, its node is not repeated.
fn put_subtree(Subtree { path, node }: &Subtree, heading: &Heading, out: &mut Vec<u8>) {
    put_path(path, &heading.path, out);
    if *path != heading.path {
        put_node(node, out);
    }
}

#[inline]
fn take_subtree(input: &mut &[u8], heading: &Heading) -> Result<Subtree, Malformed> {
    let path = take_path(input, &heading.path)?;
    let node = if path.depth() == heading.path.depth() { heading.node } else { take_node(input)? };
    Ok(Subtree { path, node })
}

/// Adds a base that has the leaves of `piece`, whose small subtrees are `subtrees`.
pub(crate) fn put_base(
    heading: &Heading,
    subtrees: &[Subtree],
    piece: &Piece<'_>,
    records: &mut Records,
) -> Range<usize> {
    records.push(RecordKind::Page, |out| {
        heading.put(out);
        let (entries, mut start) = (piece.page.entries(), piece.at.start);
        for subtree @ Subtree { path, .. } in subtrees {
            let last = path.span().last;
            let len = entries[start..].iter().take_while(|it| !precedes(&last, &it.key)).count();
            put_subtree(subtree, heading, out);
            put_bytes_with(out, |out| piece.page.pack(path, start..start + len, out));
            start += len;
        }
    })
}

/// Adds the delta that leads from `base` to `page`, whose small subtrees are now `subtrees`.
pub(crate) fn put_delta(
    heading: &Heading,
    subtrees: &[Subtree],
    (base, page): (&Base, &Page),
    records: &mut Records,
) -> Result<Range<usize>, Malformed> {
    let (kind, buffer, mut changes) = (page.kind(), page.buffer(), Vec::with_capacity(SPARE_BYTES));
    encode_changes(kind, buffer, (&base.entries, page.entries()), &mut changes)?;
    let differing = subtrees.iter().zip(&base.subtrees).filter(|(new, old)| new.node != old.node);
    let unread = base.unread_changes.iter().map(|(key, at)| (key, &buffer[at.clone()]));
    let mut merged = Ok(());
    let record = records.push(RecordKind::Delta, |out| {
        heading.put(out);
        out.extend(tag(&base.node));
        put_bytes_with(out, |out| differing.for_each(|(new, _)| put_subtree(new, heading, out)));
        merged = merge_changes(kind, &changes, unread, out);
    });
    merged.map(|()| record)
}

/// Adds a record that there is nothing under `path`, until later records say otherwise.
pub(crate) fn put_clear(tree: Tree, path: &Path, records: &mut Records) {
    records.push(RecordKind::Clear, |out| {
        put_tree(tree, out);
        put_path(path, &Path::ROOT, out);
    });
}

/// A page's records, read and checksummed but not decoded.
#[derive(Debug)]
pub(crate) struct RawPage {
    buffer: Vec<u8>,
    base: Range<usize>,
    delta: Option<Range<usize>>,
}

/// What it takes to give a page that is decoded in part its next delta.
#[derive(Debug)]
pub(crate) struct Base {
    node: NodeRef,
    /// All small subtrees, as the base has them, and the paths of those that are decoded.
    pub subtrees: Vec<Subtree>,
    decoded: Vec<Path>,
    /// The base's leaves in those.
    entries: Vec<Entry>,
    /// The last delta's changes to the others, by key, in the page's buffer.
    unread_changes: Vec<(B256, Range<usize>)>,
}

impl Base {
    /// Whether a delta can lead to `page`, which has been edited since it was decoded.
    pub(crate) fn fits(&self, page: &Page) -> bool {
        let sizes = self.decoded.iter().map(|path| page.within(path.span()).len());
        sizes.clone().all(|size| (1..=SMALL_SUBTREE).contains(&size))
            && sizes.sum::<usize>() == page.entries().len()
    }
}

impl RawPage {
    /// Reads the page that the index names.
    pub(crate) fn read(log: &Log, page: &IndexedPage) -> Result<Self> {
        let raw = Self::read_by_node(log, page.node, &page.stored)?;
        if Heading::take_place(&mut raw.base())? != (page.tree, page.path) {
            return Err(Error::replaced(page.stored.base()));
        }
        Ok(raw)
    }

    /// Reads a page of which the index knows the node, but no longer the place.
    pub(crate) fn read_by_node(log: &Log, node: NodeRef, stored: &Stored) -> Result<Self> {
        let raw = Self::read_unchecked(log, stored)?;
        let base = Heading::take(&mut raw.base())?;
        let is_ours = match raw.delta().zip(stored.delta()) {
            Some((body, at)) => {
                let page = IndexedPage { tree: base.tree, path: base.path, node, stored: *stored };
                check_delta(&page, at, body)? == tag(&base.node)
            }
            None => base.node == node,
        };
        if is_ours { Ok(raw) } else { Err(Error::replaced(stored.base())) }
    }

    /// Reads whichever page is there.
    pub(crate) fn read_unchecked(log: &Log, stored: &Stored) -> Result<Self> {
        let (len, split) = (stored.bytes() as usize, stored.base().bytes() as usize);
        // Each size of block that a thread uses can cost it half a megabyte, so few sizes are used.
        let mut buffer = Vec::with_capacity((len + SPARE_BYTES).next_power_of_two());
        buffer.resize(len, 0);
        let base = log.read(stored.base(), RecordKind::Page, &mut buffer[..split])?;
        let delta = stored.delta().map(|at| log.read(at, RecordKind::Delta, &mut buffer[split..]));
        let delta = delta.transpose()?.map(|body| split + body.start..split + body.end);
        Ok(Self { buffer, base, delta })
    }

    /// Asks the device for all of `pages` at once, and returns true, unless they seem to be cached.
    pub(crate) fn prefetch(log: &Log, pages: impl Iterator<Item = Stored> + Clone) -> bool {
        let records = pages.flat_map(|stored| stored.records());
        let is_cold = !log.seems_cached(records.clone());
        if is_cold {
            log.prefetch(records);
        }
        is_cold
    }

    /// The body of its base.
    pub(crate) fn base(&self) -> &[u8] {
        &self.buffer[self.base.clone()]
    }

    /// The body of its delta.
    pub(crate) fn delta(&self) -> Option<&[u8]> {
        self.delta.clone().map(|body| &self.buffer[body])
    }

    /// The page as it is now.
    pub(crate) fn decode(self) -> Result<Page, Malformed> {
        Ok(self.decode_with(false, |_| true)?.0)
    }

    /// The page as it is now, with the leaves of only the small subtrees that are `wanted`.
    pub(crate) fn decode_part(
        self,
        wanted: impl FnMut(&Path) -> bool,
    ) -> Result<(Page, Base), Malformed> {
        self.decode_with(true, wanted)
    }

    fn decode_with(
        self,
        keeps_base: bool,
        mut wanted: impl FnMut(&Path) -> bool,
    ) -> Result<(Page, Base), Malformed> {
        let Self { mut buffer, base: body, delta } = self;
        let mut rest = &buffer[body.clone()];
        let mut heading @ Heading { tree, path, node, .. } = Heading::take(&mut rest)?;
        let (mut subtrees, mut decoded) = (Vec::with_capacity(16), Vec::new());
        let mut entries = Vec::with_capacity(if keeps_base {
            SMALL_SUBTREE / 2
        } else {
            (body.len() / TYPICAL_LEAF_BYTES).next_power_of_two()
        });
        while !rest.is_empty() {
            let subtree = take_subtree(&mut rest, &heading)?;
            let (len, end) = (take_bytes(&mut rest)?.len(), body.end - rest.len());
            let follows =
                |last: &Subtree| last.path < subtree.path && !last.path.leads_to(&subtree.path);
            require(len > 0 && subtrees.last().is_none_or(follows))?;
            if wanted(&subtree.path) {
                unpack((tree.kind(), &subtree.path), &buffer, end - len..end, &mut entries)?;
                decoded.extend(keeps_base.then_some(subtree.path));
            }
            subtrees.push(subtree);
        }

        let (mut known, mut unread_changes) = (Vec::with_capacity(subtrees.len() + 1), Vec::new());
        known.extend_from_slice(&subtrees);
        let mut changes = 0..0;
        if let Some(body) = delta {
            let mut rest = &buffer[body.clone()];
            heading = Heading::take(&mut rest)?;
            take(&mut rest, size_of::<Tag>())?;
            replace_nodes(&mut known, &heading, take_bytes(&mut rest)?)?;
            changes = body.end - rest.len()..body.end;
        }
        if known.len() > 1 {
            known.insert(0, Subtree { path, node: heading.node });
        }
        let applies = &mut |key: &B256, change| {
            let is_decoded = !keeps_base || decoded.iter().any(|path| path.covers(key));
            unread_changes.extend((!is_decoded).then_some((*key, change)));
            is_decoded
        };
        let now = match keeps_base || !changes.is_empty() {
            true => apply_changes(tree.kind(), &mut buffer, &entries, changes, applies)?,
            false => std::mem::take(&mut entries),
        };
        require(!subtrees.is_empty() && (keeps_base || !now.is_empty()) && lie_under(&path, &now))?;
        let base = Base { node, subtrees, decoded, entries, unread_changes };
        Ok((Page::new((tree.kind(), path), buffer, now, known), base))
    }
}

/// Reads the body of the delta of `page`, which is `at` this location.
pub(crate) fn read_delta(log: &Log, page: &IndexedPage, at: Location) -> Result<Vec<u8>> {
    let mut buffer = vec![0; at.bytes() as usize];
    let body = log.read(at, RecordKind::Delta, &mut buffer)?;
    buffer.drain(..body.start);
    check_delta(page, at, &buffer).map(|_| buffer)
}

/// Checks that `body` is of the delta of `page`, and returns the tag that its base must have.
fn check_delta(page: &IndexedPage, at: Location, mut body: &[u8]) -> Result<Tag> {
    let Heading { tree, path, node, .. } = Heading::take(&mut body)?;
    if (tree, path, node) != (page.tree, page.path, page.node) {
        return Err(Error::replaced(at));
    }
    Ok(*body.first_chunk().ok_or(Malformed)?)
}

/// Gives `subtrees` the nodes that a delta has for them.
fn replace_nodes(
    subtrees: &mut [Subtree],
    heading: &Heading,
    mut newer: &[u8],
) -> Result<(), Malformed> {
    let mut subtrees = subtrees.iter_mut();
    while !newer.is_empty() {
        let Subtree { path, node } = take_subtree(&mut newer, heading)?;
        subtrees.find(|subtree| subtree.path == path).ok_or(Malformed)?.node = node;
    }
    Ok(())
}
