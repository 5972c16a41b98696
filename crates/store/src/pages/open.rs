//! Reading of a page only its table, its delta and the sections that are wanted.
//!
//! Each part is checked by itself. A page whose parts fail in any way is read whole, so parity can mend it,
//! and only that read reports damage.

use std::ops::Range;

use larkspur_trie::{Malformed, Span, Subtree, Value, precedes};

use super::holes::Holes;
use super::record::{Heading, RawPage, read_delta_body};
use super::scan::Run;
use super::stored::IndexedPage;
use super::table::{Delta, Row, Table, Tag, checksum};
use crate::files::{Log, RecordKind};
use crate::{Result, released};

/// This much of a base is read first, unless all is. It holds a table of sixteen sections, with the heading and some holes.
const FRONT_BYTES: usize = 768;

/// Room for reading one page after another, which so stays in the processor's cache.
#[derive(Default)]
pub(crate) struct ReadBuffers {
    front: Vec<u8>,
    delta: Vec<u8>,
    record: Vec<u8>,
}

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
    /// Some of its base's leaves, and how many bytes of leaves come before those.
    leaves: Vec<u8>,
    skipped_bytes: usize,
}

impl OpenPage {
    /// The bytes of a large base that are read first.
    pub(crate) const FRONT: Range<usize> = 0..FRONT_BYTES;

    /// Where in the base of `page` the sections are that `span` reaches, if its table says so.
    pub(crate) fn place_of(log: &Log, page: &IndexedPage, span: Span) -> Option<Range<usize>> {
        let buffers = &mut ReadBuffers::default();
        let (page, table_end) = Self::read_table(log, page, FRONT_BYTES, buffers).ok()??;
        let at = page.leaves_of(page.rows_in(&span));
        Some(table_end + at.start..table_end + at.end)
    }

    /// Reads a page that has not been [prefetched](RawPage::prefetch), with the sections that the ascending `spans` reach.
    pub(crate) fn read_alone(log: &Log, page: &IndexedPage, spans: &[Span]) -> Result<Box<Self>> {
        if log.is_read_in_parts(page.stored.base()) {
            log.prefetch([page.stored.base()].into_iter());
        }
        Self::read(log, page, spans, &mut ReadBuffers::default())
    }

    /// The same for one that has been.
    pub(crate) fn read(
        log: &Log,
        indexed: &IndexedPage,
        spans: &[Span],
        buffers: &mut ReadBuffers,
    ) -> Result<Box<Self>> {
        let base = indexed.stored.base();
        let front_bytes = FRONT_BYTES.min(base.bytes() as usize);
        if log.is_read_in_parts(base)
            && let Some((mut page, table_end)) =
                Self::read_table(log, indexed, front_bytes, buffers)?
        {
            if page.read_sections(log, table_end, spans).is_none() {
                page.read_whole(log)?;
            }
            return Ok(page);
        }
        let ReadBuffers { record, delta, .. } = buffers;
        if record.len() < base.bytes() as usize {
            // The allocator keeps up to half a megabyte for each thread and size class, so few sizes are used.
            *record = vec![0; (base.bytes() as usize).next_power_of_two()];
        }
        let at = log.read(base, RecordKind::Page, &mut record[..base.bytes() as usize])?;
        let mut body = &record[at.clone()];
        Holes::skip(&mut body)?;
        let mut after_heading = body;
        let heading = Heading::take(&mut after_heading)?;
        let delta = match indexed.stored.delta() {
            Some(at) => Delta::of(read_delta_body(log, at, delta)?)?,
            None => Delta::empty(heading),
        };
        indexed.check(&heading, &delta)?;
        if RecordKind::released(&record[..at.start]).is_some() {
            return Ok(Self::of_released(indexed, (&heading, after_heading), &delta, spans)?);
        }
        let table = Table::of(body)?;
        let leaves = body.get(table.bytes..).ok_or(Malformed)?;
        let mut page = Self::new(indexed, table.rows(leaves.len(), &delta)?, &delta);
        page.keep_sections(page.rows_to_keep(spans), leaves)?;
        Ok(page)
    }

    /// The same from a base of an earlier format, of which only those sections get today's shape.
    fn of_released(
        indexed: &IndexedPage,
        (&Heading { tree, path, node, .. }, rest): (&Heading, &[u8]),
        delta: &Delta<'_>,
        spans: &[Span],
    ) -> Result<Box<Self>, Malformed> {
        let sections = released::pages::sections(&Subtree { path, node }, rest)?;
        let mut leaves = Vec::with_capacity(rest.len() / 8);
        let mut ends = Vec::with_capacity(sections.len());
        let mut end = 0;
        for section in &sections {
            end += section.repack_first(tree.kind(), &path, &mut leaves)?.len() + leaves.len();
            ends.push(end);
            leaves.clear();
        }
        let placed =
            sections.iter().zip(&ends).map(|(it, end)| Ok((it.subtree, *end as u32, None)));
        let mut page = Self::new(indexed, delta.rows_over(placed, ends.len())?, delta);
        let rows = page.rows_to_keep(spans);
        let at = page.leaves_of(rows.clone());
        for (section, end) in sections.iter().zip(ends) {
            if at.start < end && end <= at.end {
                section.repack(tree.kind(), &path, &mut leaves)?;
            }
        }
        page.set_sections(rows, leaves);
        Ok(page)
    }

    /// The sections that `spans` reach. The next delta also has to hash every section that an unhashed one changes.
    fn rows_to_keep(&self, spans: &[Span]) -> Range<usize> {
        if self.is_hashed { self.rows_around(spans) } else { 0..self.rows.len() }
    }

    /// The page without any section, and where its table ends in the record, unless anything is amiss with that.
    /// The table is first looked for in so many `front_bytes`.
    fn read_table(
        log: &Log,
        indexed: &IndexedPage,
        front_bytes: usize,
        buffers: &mut ReadBuffers,
    ) -> Result<Option<(Box<Self>, usize)>> {
        let base = indexed.stored.base();
        let ReadBuffers { front, delta, .. } = buffers;
        let Some(mut body) = log.read_front((base, RecordKind::Page), front_bytes, front) else {
            return Ok(None);
        };
        let Ok(table) = Holes::skip(&mut body).and_then(|_| Table::of(body)) else {
            return Ok(None);
        };
        let table_end = front_bytes - body.len() + table.bytes;
        if table_end > front_bytes {
            return Self::read_table(log, indexed, table_end, buffers);
        }
        if !table.is_intact(body) {
            return Ok(None);
        }
        let delta = match indexed.stored.delta() {
            Some(at) => Delta::of(read_delta_body(log, at, delta)?)?,
            None => Delta::empty(table.heading),
        };
        if indexed.check(&table.heading, &delta).is_err() {
            return Ok(None);
        }
        let rows = table.rows(base.bytes() as usize - table_end, &delta).ok();
        Ok(rows.map(|rows| (Self::new(indexed, rows, &delta), table_end)))
    }

    fn new(indexed: &IndexedPage, rows: Vec<Row>, delta: &Delta<'_>) -> Box<Self> {
        Box::new(Self {
            indexed: *indexed,
            rows,
            changes: delta.changes.to_vec(),
            base_tag: delta.base_tag,
            grown_bytes: delta.grown_bytes,
            is_hashed: delta.is_hashed(),
            leaves: Vec::new(),
            skipped_bytes: 0,
        })
    }

    /// Reads in one call all from the first section that `spans` reach to the last, and checks those that they reach.
    /// `None` if any of those has no checksum, or fails it.
    fn read_sections(&mut self, log: &Log, table_end: usize, spans: &[Span]) -> Option<()> {
        let all = self.rows_around(spans);
        let at = self.leaves_of(all.clone());
        if at.is_empty() {
            return Some(());
        }
        self.skipped_bytes = at.start;
        let at = table_end + at.start..table_end + at.end;
        log.read_part(self.indexed.stored.base(), at, &mut self.leaves)?;
        for span in spans {
            for at in if spans.len() == 1 { all.clone() } else { self.rows_in(span) } {
                let row = &self.rows[at];
                if !row.is_read && row.checksum? != checksum(self.packed(row).as_slice()) {
                    return None;
                }
                self.rows[at].is_read = true;
            }
        }
        Some(())
    }

    /// Reads all its sections.
    pub(super) fn read_whole(&mut self, log: &Log) -> Result<()> {
        let raw = RawPage::read(log, &self.indexed)?;
        self.keep_sections(0..self.rows.len(), raw.table_and_leaves()?.1)
    }

    /// Copies the sections at these indexes from `all` the leaves of its base, which have been checked.
    fn keep_sections(&mut self, rows: Range<usize>, all: &[u8]) -> Result<()> {
        let leaves = all.get(self.leaves_of(rows.clone())).ok_or(Malformed)?;
        self.set_sections(rows, leaves.to_vec());
        Ok(())
    }

    fn set_sections(&mut self, rows: Range<usize>, leaves: Vec<u8>) {
        self.skipped_bytes = self.leaves_of(rows.clone()).start;
        self.leaves = leaves;
        for row in &mut self.rows[rows] {
            row.is_read = true;
        }
    }

    /// Where among the leaves of its base those of the sections at these indexes are.
    fn leaves_of(&self, rows: Range<usize>) -> Range<usize> {
        match &self.rows[rows] {
            [] => 0..0,
            rows => rows[0].leaves.start as usize..rows[rows.len() - 1].leaves.end as usize,
        }
    }

    /// The indexes of all sections from the first that the ascending `spans` reach to the last.
    fn rows_around(&self, spans: &[Span]) -> Range<usize> {
        let Some((first, last)) = spans.first().zip(spans.last()) else { return 0..0 };
        self.rows_in(&Span { first: first.first, last: last.last })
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
