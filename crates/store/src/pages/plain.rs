//! *Plain* pages, which are nearly all that hashed keys make: one section, or a branch whose children are the sections.
//!
//! A block's changes to those take a flat pass. The pages of a chunk are read into one buffer, their changes are merged
//! as bytes (`edit`), and their sections go into one hasher (`deltas`). No page is decoded.
//!
//! Nothing here reports an error. A page that is not plain, or that fails a check, is left to the general path.

mod deltas;
mod edit;

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Path, Value, nibble};

pub(crate) use self::deltas::PlainDeltas;
pub(crate) use self::edit::{Found, InlineEdit, InlineEdits, LeafEdit};
use super::holes::Holes;
use super::open::{FRONT_BYTES, WHOLE_BYTES};
use super::record::in_todays_shape;
use super::scan::Run;
use super::stored::IndexedPage;
use super::table::{Delta, PlainSections, Table, Tag, checksum};
use crate::files::{Location, PartReader, RecordKind};

/// Through a map, only a base that may have no table is read at once.
const MAPPED_WHOLE_BYTES: u64 = (4 << 10) + 256;

/// By `pread`, a base is read at once if more of its sections than this are wanted.
const MOST_SECTION_READS: u32 = 3;

/// The processor is first asked for one byte of each part, so that it walks the page tables for many at once. It finds
/// the rest of a part of over 4 KiB by itself.
const WARMING_STEPS: [usize; 2] = [1, 4 << 10];

/// About what is read of a page.
const USUAL_READ_BYTES: usize = 4 << 10;

/// Some of the sixteen children of a path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Nibbles(u16);

impl Nibbles {
    /// The children of `path` that `keys` lie under.
    pub(crate) fn of<'a>(path: &Path, keys: impl Iterator<Item = &'a B256>) -> Self {
        Self(keys.fold(0, |all, key| all | 1 << nibble(key, path.depth())))
    }

    #[inline]
    pub(super) fn add(&mut self, nibble: usize) {
        self.0 |= 1 << nibble;
    }

    #[inline]
    pub(super) fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Ascending.
    #[inline]
    pub(super) fn iter(self) -> impl Iterator<Item = usize> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let first = rest.trailing_zeros() as usize;
            rest &= rest.checked_sub(1)?;
            Some(first)
        })
    }
}

/// A plain page, of which some sections have been read.
pub(crate) struct PlainPage {
    pub indexed: IndexedPage,
    /// The leaves of the `wanted` ones are places in the chunk's buffer, as `changes` is.
    sections: PlainSections,
    wanted: Nibbles,
    changes: Range<usize>,
    base_tag: Tag,
    grown_bytes: i32,
    /// Where the leaves start in its base's record, while the wanted ones are still to be read.
    unread_leaves: Option<usize>,
}

/// The pages of a chunk, and all that has been read of them.
pub(crate) struct PlainPages {
    pub buffer: Vec<u8>,
    /// One for each page that was asked for. `None` if it is left to the general path.
    pub pages: Vec<Option<PlainPage>>,
}

impl PlainPages {
    /// Reads some children of each page. Each step first asks the processor for all that the next will copy.
    pub(crate) fn read(reader: &PartReader<'_>, wanted: &[Option<(IndexedPage, Nibbles)>]) -> Self {
        for most_bytes in WARMING_STEPS.into_iter().skip(2 - crate::K[1]) {
            for (IndexedPage { stored, .. }, children) in wanted.iter().flatten() {
                let base = stored.base();
                let is_whole = is_read_whole(reader, base, *children);
                let bytes = if is_whole { base.bytes() as usize } else { FRONT_BYTES };
                reader.warm(base, 0..bytes.min(most_bytes));
                if let Some(delta) = stored.delta() {
                    reader.warm(delta, 0..most_bytes.min(delta.bytes() as usize));
                }
            }
        }
        let mut buffer = Vec::with_capacity(wanted.len() * USUAL_READ_BYTES);
        let mut pages = Vec::with_capacity(wanted.len());
        for wanted in wanted {
            pages.push(wanted.as_ref().and_then(|it| PlainPage::open(reader, it, &mut buffer)));
            // The kernel has just found this part of the file, so a `pread` does not wait.
            if !reader.has_maps() {
                pages.last_mut().and_then(|it| it.take_if(|it| !it.fill(reader, &mut buffer)));
            }
        }
        for most_bytes in WARMING_STEPS.into_iter().skip(2 - crate::K[1]) {
            for page in pages.iter().flatten() {
                page.warm_sections(reader, most_bytes);
            }
        }
        for page in &mut pages {
            page.take_if(|page| !page.fill(reader, &mut buffer));
        }
        Self { buffer, pages }
    }
}

fn is_read_whole(reader: &PartReader<'_>, base: Location, wanted: Nibbles) -> bool {
    let is_cheaper = if reader.has_maps() {
        base.bytes() <= MAPPED_WHOLE_BYTES
    } else {
        base.bytes() <= WHOLE_BYTES || wanted.0.count_ones() > MOST_SECTION_READS
    };
    is_cheaper || reader.log().is_released(base)
}

impl PlainPage {
    /// Reads its table and its delta.
    #[inline]
    fn open(
        reader: &PartReader<'_>,
        (indexed, children): &(IndexedPage, Nibbles),
        buffer: &mut Vec<u8>,
    ) -> Option<Self> {
        let whole_body = |record, kind, buffer: &mut Vec<u8>| {
            let body = reader.body(record, kind, buffer)?;
            in_todays_shape(buffer, body.clone(), body.end).ok()
        };
        let base = indexed.stored.base();
        let is_whole = is_read_whole(reader, base, *children);
        let body = match is_whole {
            true => whole_body(base, RecordKind::Page, buffer)?,
            false => reader.front(base, FRONT_BYTES, buffer)?,
        };
        let delta_body = match indexed.stored.delta() {
            Some(delta) => whole_body(delta, RecordKind::Delta, buffer)?,
            None => 0..0,
        };

        let mut front = &buffer[body.clone()];
        Holes::skip(&mut front).ok()?;
        let table = Table::of(front).ok().filter(|table| is_whole || table.is_intact(front))?;
        let delta = match indexed.stored.delta() {
            Some(_) => Delta::of(&buffer[delta_body.clone()]).ok()?,
            None => Delta::empty(table.heading),
        };
        indexed.check(&table.heading, &delta).ok()?;
        let read_leaf_bytes = front.len().checked_sub(table.bytes)?;
        let unread_leaves = (!is_whole).then(|| FRONT_BYTES - read_leaf_bytes);
        let leaf_bytes = unread_leaves.map_or(read_leaf_bytes, |at| base.bytes() as usize - at);
        let mut sections = table.plain_sections(leaf_bytes, &delta)?;

        let wanted = if sections.is_one { Nibbles(1) } else { *children };
        if is_whole {
            let first = (body.end - leaf_bytes) as u32;
            for at in wanted.iter() {
                let leaves = &mut sections.leaves[at];
                *leaves = first + leaves.start..first + leaves.end;
            }
        }
        let changes = delta_body.end - delta.changes.len()..delta_body.end;
        let Delta { base_tag, grown_bytes, .. } = delta;
        let indexed = *indexed;
        Some(Self { indexed, sections, wanted, changes, base_tag, grown_bytes, unread_leaves })
    }

    /// Asks the processor for the first bytes of each section that is still to be read.
    fn warm_sections(&self, reader: &PartReader<'_>, most_bytes: usize) {
        let Some(first) = self.unread_leaves else { return };
        for at in self.wanted.iter() {
            let leaves = &self.sections.leaves[at];
            let start = first + leaves.start as usize;
            reader.warm(self.indexed.stored.base(), start..start + leaves.len().min(most_bytes));
        }
    }

    /// Reads the wanted sections, unless that has been done. Returns whether they are intact.
    fn fill(&mut self, reader: &PartReader<'_>, buffer: &mut Vec<u8>) -> bool {
        let Some(first) = self.unread_leaves.take() else { return true };
        for at in self.wanted.iter() {
            let leaves = &mut self.sections.leaves[at];
            if leaves.start == leaves.end {
                continue;
            }
            let in_record = first + leaves.start as usize..first + leaves.end as usize;
            match reader.part(self.indexed.stored.base(), in_record, buffer) {
                Some(read) if checksum(&buffer[read.clone()]) == self.sections.checksums[at] => {
                    *leaves = read.start as u32..read.end as u32;
                }
                _ => return false,
            }
        }
        true
    }

    /// The index of the section that `key` belongs in.
    #[inline]
    fn section_of(&self, key: &B256) -> usize {
        if self.sections.is_one { 0 } else { nibble(key, self.indexed.path.depth()).into() }
    }

    #[inline]
    fn path_of(&self, section: usize) -> Path {
        if self.sections.is_one {
            self.indexed.path
        } else {
            self.indexed.path.child(section as u8)
        }
    }

    /// The leaves that its base has in a wanted section.
    #[inline]
    fn run<'a>(&self, section: usize, buffer: &'a [u8]) -> Run<'a> {
        assert!(self.wanted.0 >> section & 1 == 1, "no leaf is used before it has been checked");
        let Range { start, end } = self.sections.leaves[section];
        Run::of(&self.indexed.path, Value::within(buffer, start as usize..end as usize))
    }

    /// Adds to `found` what it has at each of the ascending `keys`, which lie in the sections that were read.
    #[inline]
    pub(crate) fn find<'a>(
        &self,
        buffer: &'a [u8],
        keys: impl Iterator<Item = &'a B256>,
        found: &mut Vec<Found<'a>>,
    ) -> Option<()> {
        let kind = self.indexed.tree.kind();
        let mut changes = &buffer[self.changes.clone()];
        for key in keys {
            let run = self.run(self.section_of(key), buffer);
            found.push(Found::of(kind, key, run, &mut changes).ok()?);
        }
        Some(())
    }
}
