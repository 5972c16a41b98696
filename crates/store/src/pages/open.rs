//! Reading of a page only its table, its delta and the sections that are wanted.
//!
//! Each part is checked by itself. A page whose parts fail in any way is read whole, so parity can mend it,
//! and only that read reports damage.

use std::ops::Range;

use alloy_primitives::Bytes;
use larkspur_trie::{Span, Value, precedes};

use super::holes::Holes;
use super::record::{RawPage, read_delta_body};
use super::scan::Run;
use super::stored::IndexedPage;
use super::table::{Delta, Row, Table, Tag, checksum};
use crate::codec::take;
use crate::files::{Location, Log, RecordKind};
use crate::{Error, Result};

/// A base of up to this size is read at once. A second call to the kernel costs as much as copying and checking it.
const WHOLE_BYTES: u64 = 6 << 10;

/// This much of a larger one is read first. It holds a table of sixteen sections, with the heading and some holes.
const FRONT_BYTES: usize = 768;

/// A page of which some sections have been read.
#[derive(Debug)]
pub(crate) struct OpenPage {
    pub indexed: IndexedPage,
    /// All its sections, ascending.
    pub(super) rows: Vec<Row>,
    /// These are of its delta.
    pub(super) changes: Vec<u8>,
    pub(super) base_tag: Tag,
    pub(super) grown_bytes: i32,
    pub(super) is_hashed: bool,
    /// Where in the record of its base the leaves start.
    first_leaf: usize,
    /// Some of those leaves, and how many bytes of them come before.
    leaves: Bytes,
    skipped_bytes: usize,
}

impl OpenPage {
    /// Reads one page, with the sections that the ascending `spans` reach.
    pub(crate) fn read(log: &Log, page: &IndexedPage, spans: &[Span]) -> Result<Box<Self>> {
        if page.stored.base().bytes() > WHOLE_BYTES {
            log.prefetch([page.stored.base()].into_iter());
        }
        Ok(Self::read_all(log, &[(page, spans)], false)?.remove(0))
    }

    /// The same for pages that have been [prefetched](RawPage::prefetch): first all tables, and then all sections.
    #[expect(clippy::vec_box, reason = "each is moved several times, and is large")]
    pub(crate) fn read_all(
        log: &Log,
        wanted: &[(&IndexedPage, &[Span])],
        may_map: bool,
    ) -> Result<Vec<Box<Self>>> {
        let fronts = Vec::from_iter(wanted.iter().map(|(page, _)| front(page.stored.base())));
        let bytes = Bytes::from(log.read_parts(&fronts, may_map));
        let mut rest = &bytes[..];
        let mut pages = Vec::with_capacity(wanted.len());
        let mut delta = Vec::new();
        for ((page, _), front) in wanted.iter().zip(fronts) {
            let front = take(&mut rest, front.bytes() as usize)?;
            pages.push(match Self::of_front(log, page, (front, &bytes), &mut delta)? {
                Some(page) => page,
                None => Self::whole(log, page)?,
            });
        }

        let mut parts = Vec::with_capacity(pages.len());
        let mut readers = Vec::with_capacity(pages.len());
        for (page, (_, spans)) in pages.iter_mut().zip(wanted) {
            if let Some(part) = page.part_for(spans) {
                parts.push(part);
                readers.push((page, spans));
            }
        }
        let mut bytes = Bytes::from(log.read_parts(&parts, may_map));
        for ((page, spans), part) in readers.into_iter().zip(parts) {
            page.leaves = bytes.split_to(part.bytes() as usize).into();
            if !page.check_sections(spans) {
                page.read_whole(log)?;
            }
        }
        Ok(pages)
    }

    /// The page whose base starts with `front`, which lies in `all`, unless anything is amiss with that.
    /// Its delta is read into `buffer`.
    fn of_front(
        log: &Log,
        indexed: &IndexedPage,
        (front, all): (&[u8], &Bytes),
        buffer: &mut Vec<u8>,
    ) -> Result<Option<Box<Self>>> {
        let base = indexed.stored.base();
        let Some(mut body) = log.open_front(base, RecordKind::Page, front) else {
            return Ok(None);
        };
        let Ok(table) = Holes::skip(&mut body).and_then(|_| Table::of(body)) else {
            return Ok(None);
        };
        let first_leaf = front.len() - body.len() + table.bytes;
        let Some(leaf_bytes) = (base.bytes() as usize).checked_sub(first_leaf) else {
            return Ok(None);
        };
        if first_leaf > front.len() {
            let longer = base.part(0..first_leaf).expect("a record has a frame");
            let longer = Bytes::from(log.read_parts(&[longer], false));
            return Self::of_front(log, indexed, (&longer, &longer), buffer);
        }
        let is_whole = front.len() as u64 == base.bytes();
        if !is_whole && !table.is_intact(body) {
            return Ok(None);
        }
        let delta = match indexed.stored.delta() {
            Some(at) => Delta::of(read_delta_body(log, at, buffer)?)?,
            None => Delta::empty(table.heading),
        };
        if indexed.check(&table.heading, &delta).is_err() {
            return Ok(None);
        }
        let Ok(rows) = table.rows(leaf_bytes, &delta) else { return Ok(None) };
        let mut page = Self::new(indexed, rows, &delta);
        page.first_leaf = first_leaf;
        if is_whole {
            page.set_all_leaves(all.slice_ref(&front[first_leaf..]).into());
        }
        Ok(Some(page))
    }

    fn whole(log: &Log, indexed: &IndexedPage) -> Result<Box<Self>> {
        let raw = RawPage::read(log, indexed)?;
        let (table, leaves) = raw.table_and_leaves()?;
        let delta = raw.parsed_delta()?;
        let mut page = Self::new(indexed, table.rows(leaves.len(), &delta)?, &delta);
        page.set_all_leaves(raw.into_leaves()?);
        Ok(page)
    }

    fn new(indexed: &IndexedPage, rows: Vec<Row>, delta: &Delta<'_>) -> Box<Self> {
        Box::new(Self {
            indexed: *indexed,
            rows,
            changes: delta.changes.to_vec(),
            base_tag: delta.base_tag,
            grown_bytes: delta.grown_bytes,
            is_hashed: delta.is_hashed(),
            first_leaf: 0,
            leaves: Bytes::new(),
            skipped_bytes: 0,
        })
    }

    /// Reads all its sections.
    pub(super) fn read_whole(&mut self, log: &Log) -> Result<()> {
        let leaves = RawPage::read(log, &self.indexed)?.into_leaves()?;
        let expected = self.rows.last().map_or(0, |row| row.leaves.end as usize);
        if leaves.len() != expected {
            return Err(Error::replaced(self.indexed.stored.base()));
        }
        self.set_all_leaves(leaves);
        Ok(())
    }

    fn set_all_leaves(&mut self, leaves: Bytes) {
        self.leaves = leaves;
        self.skipped_bytes = 0;
        for row in &mut self.rows {
            row.is_read = true;
        }
    }

    /// The indexes of the sections that `span` reaches.
    #[inline]
    pub(super) fn rows_in(&self, span: &Span) -> Range<usize> {
        let end = self.rows.partition_point(|row| !precedes(&span.last, row.path.first_key()));
        let is_reached = |Row { path, .. }: &&Row| {
            !precedes(path.first_key(), &span.first) || path.covers(&span.first)
        };
        end - self.rows[..end].iter().rev().take_while(is_reached).count()..end
    }

    /// What is to be read next of its base, if anything: all from the first section that `spans` reach to the last.
    fn part_for(&mut self, spans: &[Span]) -> Option<Location> {
        let reached = self.rows_in(&Span { first: spans.first()?.first, last: spans.last()?.last });
        let mut unread = self.rows[reached].iter().filter(|row| !row.is_read);
        let first = unread.next()?;
        let last = unread.next_back().unwrap_or(first);
        self.skipped_bytes = first.leaves.start as usize;
        let at = self.first_leaf + self.skipped_bytes..self.first_leaf + last.leaves.end as usize;
        self.indexed.stored.base().part(at)
    }

    /// Whether each section that `spans` reach has a checksum, and that is right.
    fn check_sections(&mut self, spans: &[Span]) -> bool {
        for span in spans {
            for at in self.rows_in(span) {
                let row = &self.rows[at];
                if !row.is_read && row.checksum != Some(checksum(self.packed(row).as_slice())) {
                    return false;
                }
                self.rows[at].is_read = true;
            }
        }
        true
    }

    fn packed(&self, row: &Row) -> Value<'_> {
        if row.leaves.is_empty() {
            return Value::default();
        }
        let start = row.leaves.start as usize - self.skipped_bytes;
        Value::within(&self.leaves, start..start + row.leaves.len())
    }

    /// The leaves that its base has in one of its sections.
    #[inline]
    pub(super) fn run(&self, row: &Row) -> Run<'_> {
        assert!(row.is_read, "no leaf is used before it has been checked");
        Run::of(&self.indexed.path, self.packed(row))
    }
}

/// What is read first of a base.
fn front(base: Location) -> Location {
    base.part(0..FRONT_BYTES).filter(|_| base.bytes() > WHOLE_BYTES).unwrap_or(base)
}
