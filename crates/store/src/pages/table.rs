//! The table in front of a base, and the rows of a delta: which sections a page has, and their hashes.
//!
//! ```text
//! base:   heading | table's length | count | count × (end, checksum) | count × row | table's checksum | leaves
//! delta:  heading | base's tag | growth | rows' length | rows | changes
//! row:    a section's path and node
//! ```
//!
//! A *section* is all the leaves under one path. It starts just below a branch, or is the whole page. A base of one
//! section has no table, and a length of zero says so.
//!
//! The leaves are one packed run. Each section's first key shares no more than the page's path, so a section can
//! also be unpacked by itself.
//!
//! A row of a delta takes the place of the base's sections at or under its path, and has a change under it or had one.
//! A delta with changes and no rows has not been hashed: only those of [earlier formats](crate::released::pages) are so.

use std::ops::Range;

use larkspur_trie::{Malformed, NodeRef, Path, Subtree};
use twox_hash::XxHash3_64;

use super::record::Heading;
use crate::codec::{
    put_bytes_with, put_node, put_number, put_path, require, take, take_byte, take_bytes,
    take_hash, take_node, take_number, take_path,
};

/// A row starts with one of these, or with the nibble of a child of the page's path, whose hash then follows.
const PATH_AND_NODE: u8 = 16;
const EMPTIED_PATH: u8 = 17;
const WHOLE_PAGE: u8 = 18;

/// The end of a section among the leaves, in three bytes, and its checksum.
type Place = [u8; 7];

/// As strong as the checksums of a file system. The record's own has 64 bits, and every scrub checks that.
pub(super) type Checksum = [u8; 4];

pub(super) fn checksum(bytes: &[u8]) -> Checksum {
    (XxHash3_64::oneshot(bytes) as u32).to_le_bytes()
}

/// Four bytes of the hash of a base's node, by which a delta names its base.
pub(super) type Tag = [u8; 4];

pub(super) fn tag(node: &NodeRef) -> Tag {
    let [a, b, c, d, ..] = node.hash().0;
    [a, b, c, d]
}

/// What the section at `path` takes in the table of the base at `page`.
pub(super) fn row_bytes(path: &Path, page: &Path) -> usize {
    let path_bytes = match path.depth() - page.depth() {
        0 | 1 => 0,
        _ => 2 + path.depth().div_ceil(2) - page.depth() / 2,
    };
    size_of::<Place>() + 33 + path_bytes
}

fn put_row(path: &Path, node: Option<&NodeRef>, page: &Path, out: &mut Vec<u8>) {
    match (node, path.depth() - page.depth()) {
        (None, _) => {
            out.push(EMPTIED_PATH);
            put_path(path, page, out);
        }
        (Some(_), 0) => out.push(WHOLE_PAGE),
        (Some(node), 1) if node.embedded().is_none() => {
            out.push(path.nibble(page.depth()));
            out.extend(node.hash().0);
        }
        (Some(node), _) => {
            out.push(PATH_AND_NODE);
            put_path(path, page, out);
            put_node(node, out);
        }
    }
}

#[inline(always)]
fn take_row(input: &mut &[u8], page: &Heading) -> Result<(Path, Option<NodeRef>), Malformed> {
    match take_byte(input)? {
        nibble @ ..16 if page.path.depth() < 64 => {
            Ok((page.path.child(nibble), Some(take_hash(input)?.into())))
        }
        PATH_AND_NODE => Ok((take_path(input, &page.path)?, Some(take_node(input)?))),
        EMPTIED_PATH => Ok((take_path(input, &page.path)?, None)),
        WHOLE_PAGE => Ok((page.path, Some(page.node))),
        _ => Err(Malformed),
    }
}

/// Appends the body of a base. `pack` appends the leaves of the section with an index, and is asked in order.
pub(super) fn put_base_body(
    heading: &Heading,
    sections: &[Subtree],
    out: &mut Vec<u8>,
    mut pack: impl FnMut(usize, &mut Vec<u8>),
) {
    let start = out.len();
    heading.put(out);
    if sections.len() == 1 {
        put_number(0, out);
        return pack(0, out);
    }
    let mut after_places = 0;
    put_bytes_with(out, |out| {
        put_number(sections.len(), out);
        let places = out.len();
        out.resize(places + sections.len() * size_of::<Place>(), 0);
        for Subtree { path, node } in sections {
            put_row(path, Some(node), &heading.path, out);
        }
        after_places = out.len() - places;
    });
    let table_end = out.len();
    out.extend(Checksum::default());
    let first_leaf = out.len();
    for index in 0..sections.len() {
        let section = out.len();
        pack(index, out);
        let [low, middle, high, ..] = (out.len() - first_leaf).to_le_bytes();
        let [a, b, c, d] = checksum(&out[section..]);
        let place: Place = [low, middle, high, a, b, c, d];
        out[table_end - after_places..].as_chunks_mut().0[index] = place;
    }
    let sum = checksum(&out[start..table_end]);
    out[table_end..first_leaf].copy_from_slice(&sum);
}

/// The start of a base.
pub(super) struct Table<'a> {
    pub heading: Heading,
    /// Its size, after which the leaves start.
    pub bytes: usize,
    /// The count, the places and the rows. `None` if they go on past what has been read.
    contents: Option<&'a [u8]>,
}

impl<'a> Table<'a> {
    /// That of the base whose body, without any holes, starts with `front`.
    #[inline]
    pub(super) fn of(front: &'a [u8]) -> Result<Self, Malformed> {
        let mut rest = front;
        let heading = Heading::take(&mut rest)?;
        let len = take_number(&mut rest)? as usize;
        let checksum_bytes = if len == 0 { 0 } else { size_of::<Checksum>() };
        let bytes = front.len() - rest.len() + len + checksum_bytes;
        Ok(Self { heading, bytes, contents: rest.get(..len) })
    }

    /// Whether the base has several sections, and so checksums of its parts.
    pub(super) fn has_checksums(&self) -> bool {
        self.contents.is_none_or(|contents| !contents.is_empty())
    }

    /// Whether all of it is in the `front` that it was taken from, and has its checksum.
    pub(super) fn is_intact(&self, front: &[u8]) -> bool {
        let parts = front.get(..self.bytes).and_then(|table| table.split_last_chunk());
        self.has_checksums() && parts.is_some_and(|(table, sum)| checksum(table) == *sum)
    }

    /// The sections of the page, ascending, given its `delta` and that the base has `leaf_bytes` after this table.
    pub(super) fn rows(&self, leaf_bytes: usize, delta: &Delta<'_>) -> Result<Vec<Row>, Malformed> {
        let mut contents = self.contents.ok_or(Malformed)?;
        let mut places: &[Place] = &[];
        if contents.is_empty() {
            contents = &[WHOLE_PAGE];
        } else {
            let count = take_number(&mut contents)? as usize;
            places = take(&mut contents, count * size_of::<Place>())?.as_chunks().0;
        }
        let count = places.len();
        let sections = std::iter::from_fn(|| {
            (!contents.is_empty()).then(|| {
                let (path, node) = take_row(&mut contents, &self.heading)?;
                let subtree = Subtree { path, node: node.ok_or(Malformed)? };
                Ok(match places.split_off_first() {
                    Some(&[low, middle, high, a, b, c, d]) => {
                        (subtree, u32::from_le_bytes([low, middle, high, 0]), Some([a, b, c, d]))
                    }
                    None => (subtree, leaf_bytes as u32, None),
                })
            })
        });
        let rows = delta.rows_over(sections, count)?;
        let end = rows.last().map_or(0, |row| row.leaves.end);
        require(end as usize == leaf_bytes && places.is_empty())?;
        Ok(rows)
    }
}

/// A section of a page as it is now.
#[derive(Clone, Debug)]
pub(super) struct Row {
    pub path: Path,
    /// `None` if it has lost all its leaves.
    pub node: Option<NodeRef>,
    /// Where the base's leaves under its path are among all of them.
    pub leaves: Range<u32>,
    /// The checksum of those, if they are one section of a base that has several.
    pub checksum: Option<Checksum>,
    /// Whether those have been read and checked.
    pub is_read: bool,
    pub state: State,
}

/// Where a section's node is from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// The base.
    Stored,
    /// The delta.
    Listed,
    /// It is still to be computed, for the next delta.
    Changed,
}

impl Row {
    /// One of a delta, which has no leaves of the base. Any would be `at` this place.
    pub(super) fn without_base(path: Path, node: Option<NodeRef>, at: u32) -> Self {
        Self { path, node, leaves: at..at, checksum: None, is_read: true, state: State::Listed }
    }

    #[inline]
    pub(super) fn subtree(&self) -> Option<Subtree> {
        Some(Subtree { path: self.path, node: self.node? })
    }
}

/// The parts of a delta.
pub(super) struct Delta<'a> {
    pub heading: Heading,
    pub base_tag: Tag,
    /// By how much the leaves, with their inline storage, have grown since the base.
    pub grown_bytes: i32,
    rows: &'a [u8],
    pub changes: &'a [u8],
}

impl<'a> Delta<'a> {
    /// One that leaves the base with this `heading` as it is.
    pub(super) fn empty(heading: Heading) -> Self {
        Self { heading, base_tag: tag(&heading.node), grown_bytes: 0, rows: &[], changes: &[] }
    }

    /// One of these parts, whose rows are given when it is [put](Self::put).
    pub(super) fn new(
        heading: Heading,
        base_tag: Tag,
        grown_bytes: i32,
        changes: &'a [u8],
    ) -> Self {
        Self { heading, base_tag, grown_bytes, rows: &[], changes }
    }

    #[inline]
    pub(super) fn of(mut body: &'a [u8]) -> Result<Self, Malformed> {
        let heading = Heading::take(&mut body)?;
        let base_tag = take_tag(&mut body)?;
        let zigzag = take_number(&mut body)?;
        let grown_bytes = (zigzag >> 1) as i32 ^ -(zigzag as i32 & 1);
        let rows = take_bytes(&mut body)?;
        Ok(Self { heading, base_tag, grown_bytes, rows, changes: body })
    }

    /// The rows of its page, whose base has about `count` of these `sections`, each with its end and its checksum.
    #[inline]
    pub(super) fn rows_over(
        &self,
        sections: impl Iterator<Item = Result<(Subtree, u32, Option<Checksum>), Malformed>>,
        count: usize,
    ) -> Result<Vec<Row>, Malformed> {
        let mut rows = Vec::<Row>::with_capacity(count + 1);
        let mut listed = self.rows;
        let mut next_listed = || match listed.is_empty() {
            true => Ok(None),
            false => take_row(&mut listed, &self.heading).map(Some),
        };
        let mut newer = next_listed()?;
        let mut start = 0;
        for section in sections {
            let (Subtree { path, node }, end, checksum) = section?;
            require(start < end)?;
            while let Some((listed, node)) = newer.filter(|(listed, _)| *listed <= path) {
                rows.push(Row::without_base(listed, node, start));
                newer = next_listed()?;
            }
            match rows.last_mut() {
                Some(last) if last.state == State::Listed && last.path.leads_to(&path) => {
                    last.checksum = checksum.filter(|_| last.leaves.is_empty());
                    last.leaves.end = end;
                    last.is_read = false;
                }
                _ => rows.push(Row {
                    path,
                    node: Some(node),
                    leaves: start..end,
                    checksum,
                    state: State::Stored,
                    is_read: false,
                }),
            }
            start = end;
        }
        while let Some((listed, node)) = newer {
            rows.push(Row::without_base(listed, node, start));
            newer = next_listed()?;
        }
        require(rows.is_sorted_by(|a, b| a.path.lies_before(&b.path)))?;
        Ok(rows)
    }

    /// Whether the rows of its page have the nodes that its changes give.
    pub(super) fn is_hashed(&self) -> bool {
        !self.rows.is_empty() || self.changes.is_empty()
    }

    /// Appends its body, with those of the page's `rows` that differ from the base.
    pub(super) fn put(&self, rows: &[Row], out: &mut Vec<u8>) {
        self.heading.put(out);
        out.extend(self.base_tag);
        put_number((self.grown_bytes << 1 ^ self.grown_bytes >> 31) as u32 as usize, out);
        put_bytes_with(out, |out| {
            let differs = |row: &&Row| {
                row.state != State::Stored && (row.node.is_some() || !row.leaves.is_empty())
            };
            for row in rows.iter().filter(differs) {
                put_row(&row.path, row.node.as_ref(), &self.heading.path, out);
            }
        });
        out.extend_from_slice(self.changes);
    }
}

pub(super) fn take_tag(input: &mut &[u8]) -> Result<Tag, Malformed> {
    take(input, size_of::<Tag>())?.try_into().map_err(|_| Malformed)
}
