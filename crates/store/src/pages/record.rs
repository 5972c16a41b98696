//! Pages as records of the log: writing and reading them.
//!
//! | record | body |
//! |---|---|
//! | base | tree, path, node, no location, small subtrees, packed leaves |
//! | delta | tree, path, node, the base's location, the small subtrees that differ, changes |
//! | clear | tree, path |

use std::ops::Range;

use larkspur_trie::{Malformed, NodeRef, Path, Subtree, Tree};

use super::entry::Entry;
use super::hashes::Piece;
use super::page::Page;
use crate::Result;
use crate::codec::{
    put_location, put_node, put_number, put_path, put_tree, take_location, take_node, take_number,
    take_path, take_tree,
};
use crate::files::{Location, Log, RecordKind, Records};

/// Room in a page's buffer for the values that a block adds, so that it seldom has to grow.
const SPARE_BYTES: usize = 512;

/// Where a page is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stored {
    pub base: Location,
    pub delta: Option<Location>,
}

impl Stored {
    pub(crate) fn records(&self) -> impl Iterator<Item = Location> + Clone + use<> {
        [self.base].into_iter().chain(self.delta)
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.records().map(|record| record.bytes()).sum()
    }
}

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

fn put_subtrees(subtrees: &[Subtree], above: &Path, out: &mut Vec<u8>) {
    put_number(subtrees.len(), out);
    for Subtree { path, node } in subtrees {
        put_path(path, above, out);
        put_node(node, out);
    }
}

/// A record's heading and hashes, its own node first, and where in `buffer` the rest of it is.
fn take_hashes(
    buffer: &[u8],
    body: Range<usize>,
) -> Result<(Heading, Vec<Subtree>, Range<usize>), Malformed> {
    let mut rest = &buffer[body.clone()];
    let heading = Heading::take(&mut rest)?;
    let count = take_number(&mut rest)? as usize;
    let mut subtrees = Vec::with_capacity(count.min(rest.len()) + 1);
    subtrees.push(Subtree { path: heading.path, node: heading.node });
    for _ in 0..count {
        let path = take_path(&mut rest, &heading.path)?;
        subtrees.push(Subtree { path, node: take_node(&mut rest)? });
    }
    Ok((heading, subtrees, body.end - rest.len()..body.end))
}

/// Adds a base that has the leaves of `piece`.
pub(crate) fn put_base(
    heading: &Heading,
    subtrees: &[Subtree],
    piece: &Piece<'_>,
    records: &mut Records,
) -> Range<usize> {
    records.push(RecordKind::Page, |out| {
        heading.put(out);
        put_subtrees(subtrees, &heading.path, out);
        piece.page.pack(piece.at.clone(), out);
    })
}

/// Adds a delta that has the encoded `changes`.
pub(crate) fn put_delta(
    heading: &Heading,
    subtrees: &[Subtree],
    changes: &[u8],
    records: &mut Records,
) -> Range<usize> {
    records.push(RecordKind::Delta, |out| {
        heading.put(out);
        put_subtrees(subtrees, &heading.path, out);
        out.extend_from_slice(changes);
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
#[derive(Debug)]
pub(crate) struct RawPage {
    buffer: Vec<u8>,
    base: Range<usize>,
    delta: Option<Range<usize>>,
}

/// What a page's base holds, if a delta lies over it.
#[derive(Debug)]
pub(crate) struct Base {
    pub entries: Vec<Entry>,
    pub subtrees: Vec<Subtree>,
}

impl RawPage {
    pub(crate) fn read(log: &Log, stored: &Stored) -> Result<Self> {
        let (len, split) = (stored.bytes() as usize, stored.base.bytes() as usize);
        let mut buffer = Vec::with_capacity(len + SPARE_BYTES);
        buffer.resize(len, 0);
        let base = log.read(stored.base, RecordKind::Page, &mut buffer[..split])?;
        let delta = stored.delta.map(|at| log.read(at, RecordKind::Delta, &mut buffer[split..]));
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

    /// The page as it is now.
    pub(crate) fn decode(self) -> Result<Page, Malformed> {
        Ok(self.decode_with_base()?.0)
    }

    /// The page as it is now, and its base if that is not the same.
    pub(crate) fn decode_with_base(self) -> Result<(Page, Option<Base>), Malformed> {
        let (Heading { tree, path, .. }, subtrees, leaves) = take_hashes(&self.buffer, self.base)?;
        let mut page = Page::unpack(tree.kind(), path, self.buffer, leaves)?;
        page.learn(subtrees);
        let Some(delta) = self.delta else { return Ok((page, None)) };
        let subtrees = page.known().to_vec();
        let (_, newer, changes) = take_hashes(page.buffer(), delta)?;
        let entries = page.apply_at(changes)?;
        page.learn(newer);
        Ok((page, Some(Base { entries, subtrees })))
    }
}
