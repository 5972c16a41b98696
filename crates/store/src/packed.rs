//! Verified ranges, packed into pages before they reach the writer.
//!
//! The job that has verified a reply packs it while its leaves are in the processor's cache, and
//! then drops them. Only a [`Proven`] can be packed, so a [`Packed`] says just what that said.
//!
//! The job cannot see the store. It packs the pages that the range alone decides (`pages/cut.rs`), and leaves
//! the rest *loose*: the leaves at its edges, and trees that will lie inline in a page that it lacks.
//! Where the store turns out to have something in a page's place, the writer unpacks that page again (`pages/packed.rs`).

use std::ops::Range;

use alloy_primitives::{B256, Bytes};
use larkspur_trie::{EMPTY_CODE, Leaves, Proven, ProvenRange, ProvenSubtree, Span, Tree};

use crate::Options;
use crate::code::{NewCode, PackedCodes};
use crate::pages::{Cut, Edit, Links, PackedPages};

/// Verified leaves and code, as the writer takes them.
#[derive(Debug, Default)]
pub struct Packed {
    ranges: Vec<PackedRange>,
    loose_accounts: Leaves,
    loose_slots: Leaves,
    codes: PackedCodes,
    bytes: usize,
    /// How many of its accounts name storage that did not come with them.
    absent_trees: usize,
    /// The code that each of the others names, unless the store is known to have it.
    named_codes: Vec<B256>,
}

/// All the leaves that a span has. A range of accounts includes the storage that lies inline in its pages.
#[derive(Debug)]
pub struct PackedRange {
    /// The tree.
    pub tree: Tree,
    /// The keys spoken for.
    pub span: Span,
    /// How many accounts it has.
    pub accounts: usize,
    /// How many slots it has.
    pub slots: usize,
    bytes: usize,
    root: Option<B256>,
    /// Their spans ascend, and add up to its own.
    segments: Vec<(Span, Segment)>,
}

#[derive(Debug)]
enum Segment {
    /// Indexes of the loose leaves, and the hashes that are known of them.
    Loose(Range<usize>, Vec<ProvenSubtree>),
    Pages(PackedPages),
}

impl Packed {
    /// Packs `proven` for a store that has these options. Any other store takes it too.
    pub fn new(proven: &Proven, options: &Options) -> Self {
        let mut packed = Self { codes: PackedCodes::new(proven.codes()), ..Self::default() };
        packed.bytes = packed.codes().iter().map(|(_, code)| code.len()).sum();
        let mut is_in_page = vec![false; proven.ranges().len()];
        for (index, range) in proven.ranges().iter().enumerate() {
            if !is_in_page[index] {
                packed.add(proven, range, options, &mut is_in_page);
            }
        }
        packed
    }

    /// Adds `range`, and notes which later ranges lie inline in its pages.
    fn add(
        &mut self,
        proven: &Proven,
        range: &ProvenRange,
        options: &Options,
        is_in_page: &mut [bool],
    ) {
        let ProvenRange { tree, span, root, .. } = *range;
        let leaves = proven.leaves(tree);
        let links = Links::of(proven, range, options);
        for link in &links {
            if link.lacks_storage() {
                self.absent_trees += 1;
            } else if link.code != EMPTY_CODE {
                self.named_codes.push(link.code);
            }
        }

        let mut segments = Vec::with_capacity(1);
        let mut bytes = leaves.bytes_at(range.at.clone());
        let accounts = if tree == Tree::Accounts { range.at.len() } else { 0 };
        let mut slots = range.at.len() - accounts;
        let mut rest = Some(span);
        let mut next_leaf = range.at.start;
        let cuts = Cut::all(range, leaves, &links, options);
        for cuts in cuts.chunk_by(|a, b| a.leaves().end == b.leaves().start) {
            let first = &cuts[0];
            let last = &cuts[cuts.len() - 1];
            let mut covered = rest.expect("these pages lie in the span");
            if next_leaf < first.leaves().start {
                let before = covered.before(first.path().first_key()).expect("a leaf is there");
                segments.push(self.keep_loose(
                    range,
                    before,
                    leaves,
                    next_leaf..first.leaves().start,
                ));
                covered.first = *first.path().first_key();
            }
            next_leaf = last.leaves().end;
            if next_leaf < range.at.end {
                covered.last = last.path().span().last;
            }
            rest = span.after(&covered.last);
            segments.push((covered, Segment::Pages(PackedPages::new(proven, tree, cuts))));
            for inline in cuts.iter().flat_map(|cut| cut.links).filter_map(Links::inline) {
                is_in_page[inline.range] = true;
                slots += inline.at.len();
                bytes += inline.bytes;
            }
        }
        if let Some(rest) = rest {
            segments.push(self.keep_loose(range, rest, leaves, next_leaf..range.at.end));
        }
        self.bytes += bytes;
        self.ranges.push(PackedRange { tree, span, accounts, slots, bytes, root, segments });
    }

    /// Copies the `leaves` that `range` has in `span`, which are `at` these indexes.
    fn keep_loose(
        &mut self,
        range: &ProvenRange,
        span: Span,
        leaves: &Leaves,
        at: Range<usize>,
    ) -> (Span, Segment) {
        let loose = match range.tree {
            Tree::Accounts => &mut self.loose_accounts,
            Tree::Storage(_) => &mut self.loose_slots,
        };
        let start = loose.len();
        loose.extend_from(leaves, at.clone());
        let before = |leaf| range.subtrees.partition_point(|it| it.leaves().start < leaf);
        let subtrees = range.subtrees[before(at.start)..before(at.end)].iter().copied();
        let inside = subtrees.filter(|it| it.leaves().end <= at.end);
        (span, Segment::Loose(start..loose.len(), inside.collect()))
    }

    /// Its ranges, ascending.
    pub fn ranges(&self) -> &[PackedRange] {
        &self.ranges
    }

    /// Its code, by hash.
    pub fn codes(&self) -> &[(B256, Bytes)] {
        self.codes.as_slice()
    }

    /// The same, with the record of each.
    pub(crate) fn new_codes(&self) -> impl Iterator<Item = NewCode<'_>> {
        self.codes.iter()
    }

    /// The size of its code, keys and values.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many of its accounts name code that the store may lack, or storage that did not come with them.
    pub fn possible_debts(&self) -> usize {
        self.absent_trees + self.named_codes.len()
    }

    /// Notes that no account will owe a code that `is_stored`.
    pub(crate) fn note_stored_codes(&mut self, is_stored: impl Fn(&B256) -> bool) {
        self.named_codes.retain(|code| !is_stored(code));
    }

    /// Forgets the ranges that are no longer wanted. `wanted` is shown each, and its size.
    pub fn retain(&mut self, mut wanted: impl FnMut(&PackedRange, usize) -> bool) {
        for range in self.ranges.extract_if(.., |range| !wanted(range, range.bytes)) {
            self.bytes -= range.bytes;
        }
    }

    /// All that it says of leaves.
    pub(crate) fn edits(&self) -> impl Iterator<Item = Edit<'_>> {
        self.ranges.iter().flat_map(move |range| {
            let leaves = match range.tree {
                Tree::Accounts => &self.loose_accounts,
                Tree::Storage(_) => &self.loose_slots,
            };
            range.segments.iter().map(move |(span, segment)| {
                let edit = Edit { root: range.root, ..Edit::new(range.tree, *span, leaves, 0..0) };
                match segment {
                    Segment::Loose(at, subtrees) => Edit { at: at.clone(), subtrees, ..edit },
                    Segment::Pages(pages) => Edit { packed: Some(pages), ..edit },
                }
            })
        })
    }
}
