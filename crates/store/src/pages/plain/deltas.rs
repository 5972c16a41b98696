//! The next deltas of a chunk of plain pages, whose sections are hashed together.

use std::ops::Range;

use larkspur_trie::{Branches, Hasher, Leaves, NodeRef, Parts, SMALL_SUBTREE};

use super::edit::{LeafEdit, put_edits};
use super::{Nibbles, PlainPage};
use crate::files::{RecordKind, Records};
use crate::pages::changes::{Change, take_changes_under};
use crate::pages::delta::lost_bytes;
use crate::pages::record::Heading;
use crate::pages::scan::PageLeaves;
use crate::pages::stored::IndexedPage;
use crate::pages::table::Delta;

/// A page that has been edited.
struct Edited<'a> {
    page: &'a PlainPage,
    changed: Nibbles,
    /// Places in [`PlainDeltas::changes`], and in the reverts of the write.
    changes: Range<usize>,
    revert: Range<usize>,
    grown_bytes: i32,
}

/// See the [module](self).
pub(crate) struct PlainDeltas<'a> {
    /// The buffer that the pages have been read into.
    buffer: &'a [u8],
    edited: Vec<Edited<'a>>,
    changes: Vec<u8>,
    hasher: Hasher,
    leaves: Leaves,
}

impl<'a> PlainDeltas<'a> {
    /// With room for so many `pages`.
    pub(crate) fn new(buffer: &'a [u8], pages: usize) -> Self {
        Self {
            buffer,
            edited: Vec::with_capacity(pages),
            changes: Vec::with_capacity(buffer.len() / 2),
            hasher: Hasher::with_capacity(pages * SMALL_SUBTREE),
            leaves: Leaves::with_capacity(4 << 10),
        }
    }

    /// Applies the ascending `edits` to `page`, appends their revert to `reverts`, and returns by how much its leaves
    /// have grown. `may_have` is told by how much the delta grows, and how much the page has lost since its base.
    ///
    /// It returns `None`, and does nothing, if that refuses or a section would be left empty.
    #[inline]
    pub(crate) fn add<'e>(
        &mut self,
        page: &'a PlainPage,
        edits: impl Iterator<Item = LeafEdit<'e>>,
        reverts: &mut Vec<u8>,
        may_have: impl FnOnce(usize, u64) -> bool,
    ) -> Option<i64> {
        let (first_change, first_revert) = (self.changes.len(), reverts.len());
        let growth = put_edits(page.indexed.tree.kind(), edits, &mut self.changes, reverts);
        let (changes, revert) = (first_change..self.changes.len(), first_revert..reverts.len());
        if revert.is_empty() {
            return Some(0);
        }
        let grown = i64::from(page.grown_bytes) + growth.leaf_bytes + growth.inline_bytes;
        if let Ok(grown_bytes) = i32::try_from(grown)
            && may_have(changes.len().saturating_sub(page.changes.len()), lost_bytes(grown_bytes))
            && let Some(changed) = self.hash(page, changes.clone(), &reverts[revert.clone()])
        {
            self.edited.push(Edited { page, changed, changes, revert, grown_bytes });
            return Some(growth.leaf_bytes);
        }
        reverts.truncate(first_revert);
        None
    }

    /// Gives the hasher the sections that `revert` has changes in, and returns which those are.
    fn hash(
        &mut self,
        page: &PlainPage,
        changes: Range<usize>,
        mut revert: &[u8],
    ) -> Option<Nibbles> {
        let kind = page.indexed.tree.kind();
        let mut changed = Nibbles::default();
        while !revert.is_empty() {
            changed.add(page.section_of(Change::take(kind, &mut revert).ok()?.key));
        }
        let mut changes = &self.changes[changes];
        let mut ends = [0; 16];
        self.leaves.truncate(0);
        for section in changed.iter() {
            let (path, first) = (page.path_of(section), self.leaves.len());
            let own = take_changes_under(kind, &mut changes, &path).ok()?;
            let run = page.run(section, self.buffer);
            PageLeaves::copy_section((kind, path), run, own, &mut self.leaves).ok()?;
            ends[section] = Some(self.leaves.len()).filter(|end| *end > first)?;
        }
        #[cfg(test)]
        crate::pages::work::count_hashed(self.leaves.len());
        let depth = page.indexed.path.depth() + usize::from(!page.sections.is_one);
        let mut start = 0;
        for section in changed.iter() {
            let at = start..ends[section];
            start = at.end;
            self.hasher.add(Parts { at, ..Parts::of(kind, &self.leaves) }, depth);
        }
        Some(changed)
    }

    /// Adds the deltas to `records`. `note` is shown each page with its new node, its record and its revert.
    pub(crate) fn finish(
        self,
        records: &mut Records,
        mut note: impl FnMut(&IndexedPage, NodeRef, Range<usize>, Range<usize>),
    ) {
        let hashed = self.hasher.finish();
        let mut branches = Branches::with_capacity(self.edited.len());
        let mut tops = hashed.tops().iter();
        for edited in &self.edited {
            let nodes = edited.nodes(&mut tops);
            let sections = &edited.page.sections;
            if !sections.is_one {
                let children = sections.present.and(edited.changed).iter();
                branches.add(children.map(|child| (child as u8, nodes[child])));
            }
        }

        let mut branches = branches.nodes().iter();
        let mut tops = hashed.tops().iter();
        for edited in &self.edited {
            let nodes = edited.nodes(&mut tops);
            let Edited { page, changed, changes, revert, grown_bytes } = edited;
            let node = match page.sections.is_one {
                true => *nodes[0],
                false => *branches.next().expect("each branch has been added"),
            };
            let IndexedPage { tree, path, stored, .. } = page.indexed;
            let heading = Heading { tree, path, node, base: Some(stored.base()) };
            let changes = &self.changes[changes.clone()];
            let delta = Delta::new(heading, page.base_tag, *grown_bytes, changes);
            let listed = page.sections.listed.and(*changed).iter();
            let rows = listed.map(|section| (page.path_of(section), Some(nodes[section])));
            let record = records.push(RecordKind::Delta, |out| delta.put_with(rows, out));
            note(&page.indexed, node, record, revert.clone());
        }
    }
}

impl<'a> Edited<'a> {
    /// The node of each of its sections. Those that have changed take the next of `tops`.
    #[inline]
    fn nodes(&self, tops: &mut impl Iterator<Item = &'a NodeRef>) -> [&'a NodeRef; 16] {
        let mut nodes = self.page.sections.nodes.each_ref();
        for section in self.changed.iter() {
            nodes[section] = tops.next().expect("each changed section has been added");
        }
        nodes
    }
}
