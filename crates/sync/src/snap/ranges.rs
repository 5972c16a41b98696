//! The keys of one tree that are still to be downloaded, cut to size as peers ask for work.
//!
//! Keys are hashes, so the bytes in a span follow from its width. Each peer gets the next span
//! that should fill its reply; no tree is divided in advance, and any tree can occupy every peer.

use alloy_primitives::B256;
use larkspur_store::Gaps;
use larkspur_trie::Span;

use super::lanes::Lane;
use super::picker::{Picker, complement, within, without};
use crate::crowd::Item;
use crate::ewma::Ewma;
use crate::task::Pivot;

/// The share of the keys that a request covers while nothing is known of their density: enough
/// first requests for a full set of peers.
const FIRST_CUT: f64 = 1.0 / 64.0;

/// What is missing of a tree.
#[derive(Debug, Default)]
pub(crate) struct Ranges {
    /// Not yet accepted.
    open: Gaps,
    /// The part of that which nobody is counted on to send.
    free: Gaps,
    /// The stored keys that are known to be as at the pivot, and those that a pass is comparing with it.
    current: Gaps,
    comparing: Gaps,
    /// Bytes to share of the keys.
    density: Ewma,
    /// The keys before this one are taken last.
    start: B256,
}

impl Ranges {
    pub(crate) fn open(&self) -> &Gaps {
        &self.open
    }

    pub(crate) fn open_within(&self, span: Span) -> impl Iterator<Item = Span> {
        within(&self.open, span)
    }

    pub(crate) fn free(&self) -> &Gaps {
        &self.free
    }

    /// The size of the whole tree, going by recent replies.
    pub(crate) fn total_bytes(&self) -> Option<f64> {
        self.density.get()
    }

    /// About how many bytes have yet to be asked for.
    pub(crate) fn free_bytes(&self) -> f64 {
        self.total_bytes().unwrap_or(0.0) * self.free.share()
    }

    pub(crate) fn add(&mut self, span: Span) {
        self.open.insert(span);
        self.free.insert(span);
    }

    /// Leaves `span` to healing.
    pub(super) fn close(&mut self, span: Span) {
        self.open.remove(span);
        self.free.remove(span);
    }

    /// Takes a span of about `size` bytes, and says what is expected of it.
    pub(crate) fn take(&mut self, size: usize) -> Option<(Span, usize)> {
        self.take_within(Span { first: self.next_key()?, ..Span::ALL }, size)
    }

    /// The same within a `lane`, if one is given. These are the ranges of the tree of `account`.
    pub(super) fn take_in(
        &mut self,
        lane: Option<Lane<'_>>,
        account: B256,
        size: usize,
    ) -> Option<(Span, usize)> {
        let Some((lane, bytes)) = lane.zip(self.total_bytes()) else { return self.take(size) };
        let first = self.next_key()?;
        let mut regions = lane.regions(account, bytes, first);
        regions.find_map(|region| {
            self.take_within(Span { first: first.max(region.first), ..region }, size)
        })
    }

    /// The first key of the span that is taken next.
    pub(crate) fn next_key(&self) -> Option<B256> {
        let ahead = within(&self.free, Span { first: self.start, ..Span::ALL }).next();
        Some(ahead.or(self.free.spans().first().copied())?.first)
    }

    /// Goes on from the last of these `keys` that is free, if over `slack_bytes` lie between the next key and that.
    pub(super) fn skip_to(&mut self, keys: impl Iterator<Item = B256>, slack_bytes: f64) {
        let Some((first, bytes)) = self.next_key().zip(self.total_bytes()) else { return };
        let furthest = keys.filter(|key| *key > first && self.free.contains(key)).max();
        if let Some(last) = furthest
            && (Span { first, last }).share() * bytes > slack_bytes
        {
            self.start = last;
        }
    }

    /// The same, of the keys within `bounds`.
    pub(super) fn take_within(&mut self, bounds: Span, size: usize) -> Option<(Span, usize)> {
        let gap = within(&self.free, bounds).next()?;
        let share = self.share_for(size);
        let span = if gap.share() < share { gap } else { gap.cut(share) };
        Some(self.take_span(span, size))
    }

    /// The same for a span that `picker` chooses, with at most `max_share` of the keys.
    pub(super) fn pick(
        &mut self,
        picker: &mut Picker<'_>,
        item: Item,
        pivot: Pivot,
        max_share: f64,
    ) -> Option<(Span, usize)> {
        let size = picker.peer.bytes;
        // Most trees that fellows have begun need only a few replies, and the first shows the size.
        let is_new_tree = item.owner.is_some() && self.total_bytes().is_none();
        let share = if is_new_tree { 1.0 } else { self.share_for(size) };
        let span = picker.span(item, pivot, &self.free, share.min(max_share))?;
        Some(self.take_span(span, size))
    }

    fn share_for(&self, size: usize) -> f64 {
        self.total_bytes().map_or(FIRST_CUT, |total| size as f64 / total.max(1.0))
    }

    pub(super) fn take_span(&mut self, span: Span, size: usize) -> (Span, usize) {
        self.free.remove(span);
        (span, self.total_bytes().map_or(size, |total| (total * span.share()) as usize))
    }

    pub(crate) fn take_all(&mut self) {
        self.free = Gaps::default();
    }

    /// Frees what is still open of `span`.
    pub(crate) fn release(&mut self, span: Span) {
        for open in within(&self.open, span) {
            self.free.insert(open);
        }
    }

    /// Closes a span that was proven to hold `bytes`. False if none of it was open, or if it is of
    /// an `old` pivot and would be written over newer leaves.
    pub(crate) fn accept(&mut self, span: Span, bytes: usize, old: bool) -> bool {
        let wanted = within(&self.open, span).next().is_some_and(|open| !old || open == span);
        if wanted {
            self.close(span);
            self.density.add(bytes as f64, span.share());
        }
        wanted
    }

    /// Notes that `span` has been accepted, and whether it `is_of_pivot`.
    pub(super) fn note_origin(&mut self, span: Span, is_of_pivot: bool) {
        if is_of_pivot {
            self.current.insert(span);
        } else {
            self.current.remove(span);
            self.comparing.remove(span);
        }
    }

    pub(super) fn on_pivot_moved(&mut self) {
        self.current = Gaps::default();
    }

    /// The stored keys that are not known to be as at the pivot.
    pub(super) fn uncompared(&self) -> Gaps {
        without(complement(&self.open), self.current.spans().iter().copied())
    }

    /// Those that are, if the pass has yet to visit the `open` spans.
    pub(super) fn at_pivot(&self, open: Vec<Span>) -> Gaps {
        let mut keys = without(self.comparing.clone(), open);
        self.current.spans().iter().for_each(|span| keys.insert(*span));
        without(keys, self.open.spans().iter().copied())
    }

    pub(super) fn comparing(&self) -> &Gaps {
        &self.comparing
    }

    pub(super) fn begin_comparing(&mut self) {
        self.comparing = self.uncompared();
    }

    pub(super) fn end_comparing(&mut self, is_finished: bool) {
        if is_finished {
            self.current = self.at_pivot(Vec::new());
        }
        self.comparing = Gaps::default();
    }
}
