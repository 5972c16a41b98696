//! Deltas that add, split, join or empty small subtrees.
//!
//! Whoever chooses the keys can make every change of a block do that, so it must not cost a new base.
//! Such a page is decoded whole for each change, but only its subtrees that change are hashed.

use std::ops::Range;

use larkspur_trie::{Malformed, SMALL_SUBTREE, Subtree};

use super::changes::encode_changes;
use super::entry::{Entry, count_before, lost_bytes};
use super::page::Page;
use super::record::{Heading, Tag, put_delta};
use crate::codec::require;
use crate::files::Records;

/// The base of a page that is decoded whole. The values of its entries are in that page's buffer.
#[derive(Debug)]
pub(crate) struct Base {
    pub(super) tag: Tag,
    pub(super) subtrees: Vec<Subtree>,
    pub(super) entries: Vec<Entry>,
}

impl Base {
    /// By how much the leaves have shrunk from it to `page`.
    pub(crate) fn lost_bytes(&self, page: &Page) -> usize {
        lost_bytes(&self.entries, page.entries())
    }

    /// Adds the delta that leads from it to `page`, whose small subtrees are `subtrees`.
    pub(crate) fn put_delta(
        &self,
        heading: &Heading,
        page: &Page,
        subtrees: &[Subtree],
        records: &mut Records,
    ) -> Result<Range<usize>, Malformed> {
        let whole = [Subtree { path: heading.path, node: heading.node }];
        let keeps_no_hashes = self.subtrees.len() == 1 && self.entries.len() > SMALL_SUBTREE;
        let subtrees = if keeps_no_hashes { &whole } else { subtrees };
        self.put_delta_with(heading, subtrees, records, |out| {
            let entries = (&self.entries[..], page.entries());
            encode_changes(page.kind(), page.buffer(), entries, out)
        })
    }

    /// Adds a delta that leads from it to a page of `subtrees`, by the changes that `fill` appends.
    pub(super) fn put_delta_with(
        &self,
        heading: &Heading,
        subtrees: &[Subtree],
        records: &mut Records,
        fill: impl FnOnce(&mut Vec<u8>) -> Result<(), Malformed>,
    ) -> Result<Range<usize>, Malformed> {
        let is_in_base = |subtree: &Subtree| {
            let at = self.subtrees.binary_search_by_key(&subtree.path, |it| it.path);
            at.is_ok_and(|at| self.subtrees[at] == *subtree)
        };
        let listed = subtrees.iter().filter(|subtree| !is_in_base(subtree));
        let reshapes =
            !subtrees.iter().map(|it| it.path).eq(self.subtrees.iter().map(|it| it.path));
        let mut encoded = Ok(());
        let record = put_delta(heading, self.tag, reshapes, listed, records, |out| {
            encoded = fill(out);
        });
        encoded.map(|()| record)
    }
}

/// The small subtrees of a page, from those of its `base` and those that its delta has `listed`.
/// If that reshapes the page, `reshaped` has the leaves that it leaves.
pub(super) fn overlay(
    base: &[Subtree],
    mut listed: &[Subtree],
    reshaped: Option<&[Entry]>,
) -> Result<Vec<Subtree>, Malformed> {
    require(listed.is_sorted_by(|a, b| a.path.lies_before(&b.path)))?;
    let mut all = Vec::with_capacity(base.len() + listed.len());
    all.extend_from_slice(listed);
    for subtree @ Subtree { path, .. } in base {
        while listed.first().is_some_and(|it| it.path.lies_before(path)) {
            listed = &listed[1..];
        }
        let is_replaced = listed.first().is_some_and(|it| !path.lies_before(&it.path));
        let is_emptied = reshaped.is_some_and(|entries| {
            let first = entries.get(count_before(entries, path.first_key()));
            first.is_none_or(|first| !path.covers(&first.key))
        });
        if !is_replaced && !is_emptied {
            all.push(*subtree);
        }
    }
    all.sort_by_key(|subtree| subtree.path);
    let has_shape_of_base = all.iter().map(|it| it.path).eq(base.iter().map(|it| it.path));
    require(!all.is_empty() && has_shape_of_base == reshaped.is_none())?;
    Ok(all)
}
