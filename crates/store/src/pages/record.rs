//! Pages as records of the log: writing them, and reading them whole. [`table`](super::table) has their layout.
//!
//! Stores that come from one backup have the same salt, so a checksum does not show whose a record
//! is. Each record that is read must therefore have the node that the index names, and the
//! base of a delta the *tag* that the delta names, which is four bytes of its node's hash.

use std::ops::Range;

use larkspur_trie::{Leaves, Malformed, NodeRef, Path, ProvenSubtree, Subtree, Tree, precedes};

use super::changes::apply_changes;
use super::entry::{
    Entry, TYPICAL_LEAF_BYTES, grown_bytes, lie_under, pack_accounts, pack_slots, unpack,
};
use super::hashes::{Section, sections_among};
use super::holes::Holes;
use super::page::Page;
use super::stored::{IndexedPage, Stored};
use super::table::{Delta, Row, Table, put_base_body, tag, take_tag};
use crate::codec::{
    put_location, put_node, put_path, put_tree, require, take_location, take_node, take_path,
    take_tree,
};
use crate::files::{Location, Log, RecordKind, Records, Stretch};
use crate::{Error, Result, released};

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
        Holes::skip(input)?;
        let (tree, path) = Self::take_place(input)?;
        Ok(Self { tree, path, node: take_node(input)?, base: take_location(input)? })
    }

    /// The tree and path alone, which are all of a clear record.
    pub(crate) fn take_place(input: &mut &[u8]) -> Result<(Tree, Path), Malformed> {
        Ok((take_tree(input)?, take_path(input, &Path::ROOT)?))
    }
}

/// Adds a delta that leaves its base as it is.
pub(crate) fn put_empty_delta(heading: &Heading, records: &mut Records) -> Range<usize> {
    records.push(RecordKind::Delta, |out| Delta::empty(*heading).put(&[], out))
}

/// Adds a base that has the leaves of `all`, in these `sections`.
pub(crate) fn put_base(
    heading: &Heading,
    sections: &[Subtree],
    all: &Section<'_>,
    records: &mut Records,
) -> Range<usize> {
    let mut rest = all.at.clone();
    records.push(RecordKind::Page, |out| {
        put_base_body(heading, sections, out, |index, out| {
            let last = sections[index].path.span().last;
            let entries = all.page.entries()[rest.clone()].iter();
            let end = rest.start + entries.take_while(|it| !precedes(&last, &it.key)).count();
            all.page.pack(&heading.path, rest.start..end, out);
            rest.start = end;
        });
    })
}

/// Adds a base of verified `leaves`: those of the first of `subtrees`. Any others are all that lie under that one.
/// `inline` gives the inline storage of the account at an index, and is asked in ascending order.
pub(crate) fn put_new_base<'a>(
    heading: &Heading,
    subtrees: &[ProvenSubtree],
    leaves: &Leaves,
    mut inline: impl FnMut(usize) -> Option<(&'a Leaves, Range<usize>)>,
    records: &mut Records,
) -> Range<usize> {
    let mut sections = Vec::with_capacity(subtrees.len());
    sections.extend(sections_among(subtrees).map(|it| it.subtree));
    let mut runs = sections_among(subtrees).map(ProvenSubtree::leaves);
    records.push(RecordKind::Page, |out| {
        put_base_body(heading, &sections, out, |_, out| {
            let at = runs.next().expect("each section is packed once");
            match heading.tree {
                Tree::Accounts => pack_accounts(&heading.path, leaves, at, &mut inline, out),
                Tree::Storage(_) => pack_slots(&heading.path, leaves, at, out),
            }
        });
    })
}

/// Adds a record that there is nothing under `path`, until later records say otherwise.
pub(crate) fn put_clear(tree: Tree, path: &Path, records: &mut Records) {
    records.push(RecordKind::Clear, |out| {
        put_tree(tree, out);
        put_path(path, &Path::ROOT, out);
    });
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

impl RawPage {
    /// Reads the page that the index names.
    pub(crate) fn read(log: &Log, page: &IndexedPage) -> Result<Self> {
        let mut raw = Self::default();
        raw.read_another(log, page).map(|()| raw)
    }

    /// The same, into the buffer of the page that it had.
    pub(crate) fn read_another(&mut self, log: &Log, page: &IndexedPage) -> Result<()> {
        self.fill(log, &page.stored)?;
        page.check(&Heading::take(&mut self.base())?, &self.parsed_delta()?)
    }

    /// Reads a page of which the index knows the node, but no longer the place.
    pub(crate) fn read_by_node(log: &Log, node: NodeRef, stored: &Stored) -> Result<Self> {
        let raw = Self::read_unchecked(log, stored)?;
        let base @ Heading { tree, path, .. } = Heading::take(&mut raw.base())?;
        IndexedPage { tree, path, node, stored: *stored }.check(&base, &raw.parsed_delta()?)?;
        Ok(raw)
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
        let delta = &mut self.buffer[split..split + delta_bytes];
        let body = stored.delta().map(|at| log.read(at, RecordKind::Delta, delta)).transpose()?;
        let end = split + delta_bytes;
        self.base = in_todays_shape(&mut self.buffer, self.base.clone(), end)?;
        let end = end.max(self.base.end);
        let body = body.map(|body| split + body.start..split + body.end);
        self.delta = body.map(|body| in_todays_shape(&mut self.buffer, body, end)).transpose()?;
        Ok(())
    }

    /// Asks the device for all of `pages` at once, unless they seem to be cached. A page that is then
    /// read in parts has taken one I/O, and not one for each part.
    pub(crate) fn prefetch(log: &Log, pages: impl Iterator<Item = Stored> + Clone) {
        let records = pages.clone().flat_map(|stored| stored.records());
        // Asking whether a record is cached starts an I/O of its own, and takes as long as this.
        if pages.take(2).count() == 1 || !log.seems_cached(records.clone()) {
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
    pub(super) fn parsed_delta(&self) -> Result<Delta<'_>, Malformed> {
        match self.delta() {
            Some(body) => Delta::of(body),
            None => Heading::take(&mut self.base()).map(Delta::empty),
        }
    }

    /// The changes of its delta.
    pub(super) fn changes(&self) -> Result<&[u8], Malformed> {
        self.delta().map_or(Ok(&[]), |body| Ok(Delta::of(body)?.changes))
    }

    /// The changes of the delta `at` this location, whose base need not be there.
    pub(crate) fn changes_at(log: &Log, at: Location) -> Result<Vec<u8>> {
        Ok(Delta::of(read_delta_body(log, at, &mut Vec::new())?)?.changes.to_vec())
    }

    /// The table of its base, and the leaves after that.
    pub(super) fn table_and_leaves(&self) -> Result<(Table<'_>, &[u8]), Malformed> {
        let table = Table::of(self.base())?;
        let leaves = self.base().get(table.bytes..).ok_or(Malformed)?;
        Ok((table, leaves))
    }

    /// The page as it is now.
    pub(crate) fn decode(self) -> Result<Page, Malformed> {
        Ok(self.decode_with_base()?.0)
    }

    /// The same, and by how much its leaves have shrunk since its base.
    pub(crate) fn decode_with_loss(self) -> Result<(Page, usize), Malformed> {
        let (page, base) = self.decode_with_base()?;
        let lost_bytes = (-grown_bytes(&base, page.entries())).max(0) as usize;
        Ok((page, lost_bytes))
    }

    fn decode_with_base(self) -> Result<(Page, Vec<Entry>), Malformed> {
        let (table, leaves) = self.table_and_leaves()?;
        let delta = self.parsed_delta()?;
        let rows = table.rows(leaves.len(), &delta)?;
        let Heading { tree, path, .. } = table.heading;
        let kind = tree.kind();
        let mut base = Vec::with_capacity((leaves.len() / TYPICAL_LEAF_BYTES).next_power_of_two());
        let first_leaf = self.base.start + table.bytes;
        for row in &rows {
            let at = first_leaf + row.leaves.start as usize..first_leaf + row.leaves.end as usize;
            let first = base.len();
            unpack((kind, &path), &self.buffer, at, &mut base)?;
            require(lie_under(&row.path, &base[first..]))?;
        }
        let end = self.delta.as_ref().map_or(0, |body| body.end);
        let changes = end - delta.changes.len()..end;
        let is_hashed = delta.is_hashed();

        let mut buffer = self.buffer;
        let mut known = Vec::from_iter(rows.iter().filter_map(Row::subtree));
        let mut unhashed = Vec::new();
        let entries = apply_changes(kind, &mut buffer, &base, changes, &mut |key| {
            if !is_hashed {
                unhashed.push(*key);
            }
        })?;
        known.retain(|section| !section.path.covers_any(&unhashed));
        require(!entries.is_empty() && lie_under(&path, &entries))?;
        let mut page = Page::new((kind, path), buffer, entries, known);
        require(page.measure_sections()? == page.entries().len() || !is_hashed)?;
        Ok((page, base))
    }
}

impl IndexedPage {
    /// Checks that these records are its own.
    pub(super) fn check(&self, base: &Heading, delta: &Delta<'_>) -> Result<()> {
        if let Some(at) = self.stored.delta() {
            self.check_heading(&delta.heading, at)?;
            if (base.tree, base.path, tag(&base.node)) == (self.tree, self.path, delta.base_tag) {
                return Ok(());
            }
            return Err(Error::replaced(self.stored.base()));
        }
        self.check_heading(base, self.stored.base())
    }

    /// Checks that the heading of its newest record, which is `at` this location, is its own.
    fn check_heading(&self, heading: &Heading, at: Location) -> Result<()> {
        if (heading.tree, heading.path, heading.node) != (self.tree, self.path, self.node) {
            return Err(Error::replaced(at));
        }
        Ok(())
    }
}

/// Where the `body` of a base or a delta that has been read into `buffer` is without its holes, which a copy
/// must not name. One of an earlier format is first given today's shape, from the buffer's `end` on.
fn in_todays_shape(
    buffer: &mut Vec<u8>,
    body: Range<usize>,
    end: usize,
) -> Result<Range<usize>, Malformed> {
    let mut rest = &buffer[body.clone()];
    Holes::skip(&mut rest)?;
    let Some(kind) = RecordKind::released(&buffer[..body.start]) else {
        return Ok(body.end - rest.len()..body.end);
    };
    let heading @ Heading { tree, path, node, .. } = Heading::take(&mut rest)?;
    let mut new = Vec::with_capacity(body.len() + body.len() / 8);
    if kind == RecordKind::Page {
        let old = released::pages::sections(&Subtree { path, node }, rest)?;
        let sections = Vec::from_iter(old.iter().map(|it| it.subtree));
        let mut is_sound = true;
        put_base_body(&heading, &sections, &mut new, |index, out| {
            is_sound &= old[index].repack(tree.kind(), &path, out).is_ok();
        });
        require(is_sound)?;
    } else {
        let base_tag = take_tag(&mut rest)?;
        Delta::new(heading, base_tag, 0, released::pages::changes(rest)?).put(&[], &mut new);
    }
    buffer.truncate(end);
    buffer.extend_from_slice(&new);
    Ok(end..buffer.len())
}

/// Reads the delta `at` this location into `buffer`, and returns its body.
pub(super) fn read_delta_body<'a>(
    log: &Log,
    at: Location,
    buffer: &'a mut Vec<u8>,
) -> Result<&'a [u8]> {
    let len = at.bytes() as usize;
    buffer.resize(len.max(buffer.len()), 0);
    let body = log.read(at, RecordKind::Delta, &mut buffer[..len])?;
    let body = in_todays_shape(buffer, body, len)?;
    Ok(&buffer[body])
}

/// Reads the delta of `page`, which is `at` this location, and returns the body for a copy of it.
pub(crate) fn read_delta(log: &Log, page: &IndexedPage, at: Location) -> Result<Vec<u8>> {
    let mut buffer = Vec::new();
    let mut rest = read_delta_body(log, at, &mut buffer)?;
    let heading = Heading::take(&mut rest)?;
    page.check_heading(&heading, at)?;
    let mut copy = Vec::with_capacity(at.bytes() as usize);
    // Replay finds a delta's base by the location in its heading. If this delta came from another copy
    // of the same backup, that location may be wrong here, so it is written anew.
    Heading { base: Some(page.stored.base()), ..heading }.put(&mut copy);
    copy.extend_from_slice(rest);
    Ok(copy)
}
