//! Pages as records of the log: writing and reading them.
//!
//! | record | body |
//! |---|---|
//! | base | tree, path, node, no location, and each small subtree's path, node and packed leaves |
//! | delta | tree, path, node, the base's location and tag, its shape, the small subtrees that differ, changes |
//!
//! Most deltas leave their page with the small subtrees that the base has, none of them empty or large.
//! A change then decodes and rehashes only the one that it falls into. Any other delta *reshapes*
//! its page: the subtrees that it lists take the place of those of the base that they overlap, and
//! those that it leaves empty are gone.
//!
//! A base that has no room for the hashes of its small subtrees lists only itself. If it is
//! [large](super::large), it lists coarser subtrees in their place.
//!
//! Stores that come from one backup have the same salt, so a checksum does not show whose a record
//! is. Each record that is read must therefore have the node that the index names, and the
//! base of a delta the *tag* that the delta names, which is four bytes of its node's hash.

use std::ops::Range;

use larkspur_trie::{
    Leaves, Malformed, NodeRef, Path, ProvenSubtree, SMALL_SUBTREE, Subtree, Tree, precedes,
};

use super::changes::apply_changes;
use super::entry::{TYPICAL_LEAF_BYTES, lie_under, pack_accounts, pack_slots, unpack};
use super::hashes::Section;
use super::holes::Holes;
use super::page::Page;
use super::reshape::{Base, overlay};
use super::stored::{IndexedPage, Stored};
use crate::codec::{
    put_bytes_with, put_location, put_node, put_path, put_tree, require, take, take_byte,
    take_bytes, take_location, take_node, take_path, take_tree,
};
use crate::files::{Location, Log, RecordKind, Records, Stretch};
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
        Holes::take(input)?;
        let (tree, path) = Self::take_place(input)?;
        Ok(Self { tree, path, node: take_node(input)?, base: take_location(input)? })
    }

    /// The tree and path alone, which are all of a clear record.
    pub(crate) fn take_place(input: &mut &[u8]) -> Result<(Tree, Path), Malformed> {
        Ok((take_tree(input)?, take_path(input, &Path::ROOT)?))
    }
}

pub(super) type Tag = [u8; 4];

pub(super) fn tag(node: &NodeRef) -> Tag {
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

#[inline(always)]
fn take_subtree(input: &mut &[u8], heading: &Heading) -> Result<Subtree, Malformed> {
    let path = take_path(input, &heading.path)?;
    let node = if path.depth() == heading.path.depth() { heading.node } else { take_node(input)? };
    Ok(Subtree { path, node })
}

/// Most paths differ in their first bytes, and this compares those without a call.
#[inline(always)]
fn is_same(a: &Path, b: &Path) -> bool {
    a.depth() == b.depth() && a.leads_to(b)
}

/// Adds a delta whose changes `fill` appends.
pub(super) fn put_delta<'a>(
    heading: &Heading,
    base_tag: Tag,
    reshapes: bool,
    listed: impl Iterator<Item = &'a Subtree>,
    records: &mut Records,
    fill: impl FnOnce(&mut Vec<u8>),
) -> Range<usize> {
    records.push(RecordKind::Delta, |out| {
        heading.put(out);
        out.extend(base_tag);
        out.push(reshapes.into());
        put_bytes_with(out, |out| {
            for subtree in listed {
                put_subtree(subtree, heading, out);
            }
        });
        fill(out);
    })
}

/// Adds a delta that leaves its base as it is.
pub(crate) fn put_empty_delta(heading: &Heading, records: &mut Records) -> Range<usize> {
    put_delta(heading, tag(&heading.node), false, std::iter::empty(), records, |_| {})
}

/// The parts of a delta.
struct Delta<'a> {
    heading: Heading,
    reshapes: bool,
    listed: &'a [u8],
    /// Where its changes are, among the page's [bytes](RawPage::bytes).
    changes: Range<usize>,
}

impl Delta<'_> {
    fn next_listed(&mut self) -> Result<Option<Subtree>, Malformed> {
        if self.listed.is_empty() {
            return Ok(None);
        }
        take_subtree(&mut self.listed, &self.heading).map(Some)
    }

    fn all_listed(&mut self) -> Result<Vec<Subtree>, Malformed> {
        let mut listed = Vec::new();
        while let Some(subtree) = self.next_listed()? {
            listed.push(subtree);
        }
        Ok(listed)
    }
}

/// Adds a base that has the leaves of `section`, whose small subtrees are `subtrees`.
pub(crate) fn put_base(
    heading: &Heading,
    subtrees: &[Subtree],
    section: &Section<'_>,
    records: &mut Records,
) -> Range<usize> {
    records.push(RecordKind::Page, |out| {
        heading.put(out);
        let entries = section.page.entries();
        let mut start = section.at.start;
        for subtree @ Subtree { path, .. } in subtrees {
            let last = path.span().last;
            let len = entries[start..].iter().take_while(|it| !precedes(&last, &it.key)).count();
            put_subtree(subtree, heading, out);
            put_bytes_with(out, |out| section.page.pack(path, start..start + len, out));
            start += len;
        }
    })
}

/// Adds a base of verified `leaves`: those of `subtrees`, which are all that lie under its path.
/// A lone one is written whatever its size. `inline` gives the inline storage of the account at an index, and is asked in ascending order.
pub(crate) fn put_new_base<'a>(
    heading: &Heading,
    subtrees: &[ProvenSubtree],
    leaves: &Leaves,
    mut inline: impl FnMut(usize) -> Option<(&'a Leaves, Range<usize>)>,
    records: &mut Records,
) -> Range<usize> {
    records.push(RecordKind::Page, |out| {
        heading.put(out);
        for small in subtrees.iter().filter(|subtree| subtree.is_small() || subtrees.len() == 1) {
            let path = &small.subtree.path;
            put_subtree(&small.subtree, heading, out);
            put_bytes_with(out, |out| match heading.tree {
                Tree::Accounts => pack_accounts(path, leaves, small.leaves(), &mut inline, out),
                Tree::Storage(_) => pack_slots(path, leaves, small.leaves(), out),
            });
        }
    })
}

/// A page's records, read and checksummed but not decoded.
#[derive(Debug, Default)]
pub(crate) struct RawPage {
    buffer: Vec<u8>,
    base: Range<usize>,
    delta: Option<Range<usize>>,
    /// The bases that have been read ahead, and lie at the start of the buffer.
    ahead: Option<Stretch>,
}

/// A small subtree of a page.
pub(super) struct Run {
    /// Its path, and its node as it is now.
    pub subtree: Subtree,
    /// Whether that node is from the delta.
    pub is_changed: bool,
    /// Where the base's packed leaves are, among the page's [bytes](RawPage::bytes).
    pub leaves: Range<usize>,
}

impl RawPage {
    /// Reads the page that the index names.
    pub(crate) fn read(log: &Log, page: &IndexedPage) -> Result<Self> {
        let mut raw = Self::default();
        raw.read_another(log, page).map(|()| raw)
    }

    /// The same, into the buffer of the page that it had.
    pub(crate) fn read_another(&mut self, log: &Log, page: &IndexedPage) -> Result<()> {
        self.fill(log, &page.stored)?;
        let base = self.check_node(page.node, &page.stored)?;
        if (base.tree, base.path) != (page.tree, page.path) {
            return Err(Error::replaced(page.stored.base()));
        }
        Ok(())
    }

    /// Reads a page of which the index knows the node, but no longer the place.
    pub(crate) fn read_by_node(log: &Log, node: NodeRef, stored: &Stored) -> Result<Self> {
        let raw = Self::read_unchecked(log, stored)?;
        raw.check_node(node, stored).map(|_| raw)
    }

    /// The page whose base has this body.
    pub(crate) fn of_base(body: &[u8]) -> Self {
        Self { buffer: body.to_vec(), base: 0..body.len(), ..Self::default() }
    }

    /// Reads whichever page is there.
    pub(crate) fn read_unchecked(log: &Log, stored: &Stored) -> Result<Self> {
        let mut raw = Self::default();
        raw.fill(log, stored).map(|()| raw)
    }

    /// Whether this base has been read ahead.
    pub(crate) fn has_ahead(&self, base: Location) -> bool {
        self.ahead.is_some_and(|bases| bases.contains(base))
    }

    /// Reads the bases of the pages that it is to have next, in place of the page that it had.
    pub(crate) fn read_ahead(&mut self, log: &Log, bases: Stretch) {
        self.make_room(0, bases.bytes());
        self.ahead = bases.read(log, &mut self.buffer[..bases.bytes()]).then_some(bases);
    }

    /// Makes the buffer at least `len` long, and keeps its first `kept` bytes.
    fn make_room(&mut self, kept: usize, len: usize) {
        if self.buffer.capacity() < len {
            // The allocator keeps up to half a megabyte for each thread and size class, so few sizes are used.
            let mut buffer = Vec::with_capacity((len + SPARE_BYTES).next_power_of_two());
            buffer.extend_from_slice(&self.buffer[..kept]);
            self.buffer = buffer;
        }
        self.buffer.resize(len.max(self.buffer.len()), 0);
    }

    fn fill(&mut self, log: &Log, stored: &Stored) -> Result<()> {
        let delta_bytes = stored.delta().map_or(0, |at| at.bytes() as usize);
        let split;
        if let Some(bases) = self.ahead
            && let Some(body) = bases.body(log, stored.base(), RecordKind::Page, &self.buffer)
        {
            split = bases.bytes();
            self.make_room(split, split + delta_bytes);
            self.base = body;
        } else {
            split = stored.base().bytes() as usize;
            self.ahead = None;
            self.make_room(0, split + delta_bytes);
            self.base = log.read(stored.base(), RecordKind::Page, &mut self.buffer[..split])?;
        }
        // A copy of the base must not name the holes of an earlier time.
        let mut body = self.base();
        Holes::take(&mut body)?;
        self.base.start = self.base.end - body.len();
        let delta = &mut self.buffer[split..split + delta_bytes];
        let body = stored.delta().map(|at| log.read(at, RecordKind::Delta, delta)).transpose()?;
        self.delta = body.map(|body| split + body.start..split + body.end);
        Ok(())
    }

    /// Checks that its records are those of the page with `node`, and returns its base's heading.
    fn check_node(&self, node: NodeRef, stored: &Stored) -> Result<Heading> {
        let base = Heading::take(&mut self.base())?;
        let is_ours = match self.delta().zip(stored.delta()) {
            Some((body, at)) => {
                let page = IndexedPage { tree: base.tree, path: base.path, node, stored: *stored };
                check_delta(&page, at, body)? == tag(&base.node)
            }
            None => base.node == node,
        };
        if is_ours { Ok(base) } else { Err(Error::replaced(stored.base())) }
    }

    /// Asks the device for all of `pages` at once, unless they seem to be cached.
    pub(crate) fn prefetch(log: &Log, pages: impl Iterator<Item = Stored> + Clone) {
        let records = pages.flat_map(|stored| stored.records());
        if !log.seems_cached(records.clone()) {
            log.prefetch(records);
        }
    }

    /// The body of its base.
    pub(crate) fn base(&self) -> &[u8] {
        &self.buffer[self.base.clone()]
    }

    /// The body of its delta.
    pub(crate) fn delta(&self) -> Option<&[u8]> {
        self.delta.clone().map(|body| &self.buffer[body])
    }

    /// The parts of its delta. A page that has none is given one that changes nothing.
    fn parsed_delta(&self) -> Result<Delta<'_>, Malformed> {
        let Some(body) = self.delta.clone() else {
            let heading = Heading::take(&mut self.base())?;
            return Ok(Delta { heading, reshapes: false, listed: &[], changes: 0..0 });
        };
        let mut rest = &self.buffer[body.clone()];
        let heading = Heading::take(&mut rest)?;
        take(&mut rest, size_of::<Tag>())?;
        let shape = take_byte(&mut rest)?;
        require(shape <= 1)?;
        let listed = take_bytes(&mut rest)?;
        let changes = body.end - rest.len()..body.end;
        Ok(Delta { heading, reshapes: shape == 1, listed, changes })
    }

    /// The changes of its delta.
    pub(super) fn changes(&self) -> Result<&[u8], Malformed> {
        if self.delta.is_none() {
            return Ok(&[]);
        }
        Ok(self.bytes(self.parsed_delta()?.changes))
    }

    /// The subtrees that its delta lists.
    pub(super) fn listed(&self) -> Result<Vec<Subtree>, Malformed> {
        self.parsed_delta()?.all_listed()
    }

    /// Whether its base has a subtree that is not small.
    pub(crate) fn is_coarse(&self) -> Result<bool, Malformed> {
        let kind = Heading::take(&mut self.base())?.tree.kind();
        let mut is_coarse = false;
        let mut entries = Vec::new();
        self.for_each_in_base(|subtree, leaves| {
            // No packed leaf is shorter than 24 bytes of its key.
            if !is_coarse && leaves.len() > 24 * SMALL_SUBTREE {
                entries.clear();
                unpack((kind, &subtree.path), &self.buffer, leaves, &mut entries)?;
                is_coarse = entries.len() > SMALL_SUBTREE;
            }
            Ok(())
        })?;
        Ok(is_coarse)
    }

    /// Whether its small subtrees are no longer those of its base.
    pub(crate) fn is_reshaped(&self) -> Result<bool, Malformed> {
        Ok(self.parsed_delta()?.reshapes)
    }

    pub(super) fn bytes(&self, range: Range<usize>) -> &[u8] {
        &self.buffer[range]
    }

    /// Shows `visit` the small subtrees of its base in ascending order, each with where its leaves are.
    #[inline]
    pub(super) fn for_each_in_base(
        &self,
        mut visit: impl FnMut(Subtree, Range<usize>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let mut rest = self.base();
        let base = Heading::take(&mut rest)?;
        let mut last = None::<Path>;
        while !rest.is_empty() {
            let subtree = take_subtree(&mut rest, &base)?;
            let len = take_bytes(&mut rest)?.len();
            let end = self.base.end - rest.len();
            require(len > 0 && last.is_none_or(|last| last.lies_before(&subtree.path)))?;
            last = Some(subtree.path);
            visit(subtree, end - len..end)?;
        }
        require(last.is_some())
    }

    /// Shows `visit` its small subtrees in ascending order, and returns where among its bytes the
    /// delta's changes are. It must not be [reshaped](Self::is_reshaped).
    #[inline]
    pub(super) fn for_each_run(
        &self,
        mut visit: impl FnMut(Run) -> Result<(), Malformed>,
    ) -> Result<Range<usize>, Malformed> {
        let mut delta = self.parsed_delta()?;
        let mut newer = delta.next_listed()?;
        self.for_each_in_base(|subtree, leaves| match newer {
            Some(listed) if is_same(&listed.path, &subtree.path) => {
                newer = delta.next_listed()?;
                visit(Run { subtree: listed, is_changed: true, leaves })
            }
            _ => visit(Run { subtree, is_changed: false, leaves }),
        })?;
        require(newer.is_none() && !delta.reshapes)?;
        Ok(delta.changes)
    }

    /// The page as it is now.
    pub(crate) fn decode(self) -> Result<Page, Malformed> {
        Ok(self.decode_with_base()?.0)
    }

    /// The same, and what its base has.
    pub(crate) fn decode_with_base(self) -> Result<(Page, Base), Malformed> {
        let Heading { tree, node, .. } = Heading::take(&mut self.base())?;
        let kind = tree.kind();
        let leaves = (self.base.len() / TYPICAL_LEAF_BYTES).next_power_of_two();
        let mut base = Base {
            tag: tag(&node),
            subtrees: Vec::with_capacity(16),
            entries: Vec::with_capacity(leaves),
        };
        let mut is_coarse = false;
        self.for_each_in_base(|subtree, leaves| {
            base.subtrees.push(subtree);
            let before = base.entries.len();
            unpack((kind, &subtree.path), &self.buffer, leaves, &mut base.entries)?;
            is_coarse |= base.entries.len() - before > SMALL_SUBTREE;
            Ok(())
        })?;
        let mut delta = self.parsed_delta()?;
        let listed = delta.all_listed()?;
        let Delta { heading: Heading { path, .. }, reshapes, changes, .. } = delta;

        let mut buffer = self.buffer;
        let entries = apply_changes(kind, &mut buffer, &base.entries, changes, &mut |_, _| true)?;
        require(!entries.is_empty() && lie_under(&path, &entries))?;
        let known = overlay(&base.subtrees, &listed, reshapes.then_some(&entries[..]))?;
        let mut page = Page::new((kind, path), buffer, entries, known);
        page.is_coarse = is_coarse;
        Ok((page, base))
    }
}

/// Reads the delta of `page`, which is `at` this location, and returns the body for a copy of it.
pub(crate) fn read_delta(log: &Log, page: &IndexedPage, at: Location) -> Result<Vec<u8>> {
    let mut buffer = vec![0; at.bytes() as usize];
    let body = log.read(at, RecordKind::Delta, &mut buffer)?;
    let mut rest = &buffer[body];
    let mut copy = Vec::with_capacity(buffer.len());
    check_delta(page, at, rest)?;
    // Replay finds a delta's base by the location in its heading. If this delta came from another copy
    // of the same backup, that location may be wrong here, so it is written anew.
    Heading { base: Some(page.stored.base()), ..Heading::take(&mut rest)? }.put(&mut copy);
    copy.extend_from_slice(rest);
    Ok(copy)
}

/// Checks that `body` is of the delta of `page`, and returns the tag that its base must have.
fn check_delta(page: &IndexedPage, at: Location, mut body: &[u8]) -> Result<Tag> {
    let Heading { tree, path, node, .. } = Heading::take(&mut body)?;
    if (tree, path, node) != (page.tree, page.path, page.node) {
        return Err(Error::replaced(at));
    }
    Ok(*body.first_chunk().ok_or(Malformed)?)
}
