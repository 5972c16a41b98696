//! What one heal pass keeps: its open nodes, and its healed leaves until the store has them.

use larkspur_store::Gaps;
use larkspur_trie::{HealedSpan, Span, Tree};

use super::fellows::Fellows;
use super::pages::Pages;
use super::{MAX_HURRIED_NODES, Scope};
use crate::snap::frontier::Frontier;
use crate::snap::picker::without;
use crate::task::Pivot;

/// One walk from the top of the account tree.
#[derive(Debug)]
pub(super) struct Pass {
    pub pivot: Pivot,
    pub scope: Scope,
    /// Which byte of a hash is its fingerprint. It changes with the pass, and nobody can know it
    /// before the pivot's root exists.
    pub salt: u8,
    pub frontier: Frontier,
    pub pages: Pages,
    /// Healed leaves that gather while the last ones are being written, their count and their size.
    pub unwritten: Vec<HealedSpan>,
    pub unwritten_leaves: usize,
    pub unwritten_bytes: usize,
    /// A write that must be done before the store is read.
    pub awaited_write: Option<u64>,
    /// What the store will have once a write is done.
    pub progress: Option<PassProgress>,
    pub fellows: Fellows,
}

/// Where a pass had got to when it last handed out its healed leaves.
#[derive(Debug)]
pub(super) struct PassProgress {
    /// The last write that had been handed out. Every write that a sketch may have seen is at most
    /// this one, so by the time that it is reported the debts are up to date with those sketches.
    pub write: u64,
    /// Keys among which the pass had no account left to change that is being confirmed.
    pub passed: Gaps,
    /// Where its own write puts leaves, and how many.
    pub written: Vec<(Tree, Span)>,
    pub written_leaves: usize,
    pub is_finished: bool,
}

/// Healed leaves that are ready to be written.
#[derive(Debug)]
pub(in crate::snap) struct Healed {
    pub spans: Vec<HealedSpan>,
    pub bytes: usize,
    pub pivot: Pivot,
}

impl Pass {
    /// Keys among which it has no account left to change that is being confirmed. Fellows answer in no order, and one
    /// node that none of them has yet must not hold up all accounts after it.
    pub(super) fn accounts_passed(&self) -> Gaps {
        let mut open = self.frontier.confirming_spans();
        let is_unordered = self.scope == Scope::Held || self.frontier.is_shuffled();
        if is_unordered && open.len() <= MAX_HURRIED_NODES {
            return without(Gaps::all(), open);
        }
        without(Gaps::all(), open.next().map(|it| Span { first: it.first, ..Span::ALL }))
    }

    /// How many healed leaves wait for their write, or are in it.
    pub(super) fn pending_leaves(&self) -> usize {
        self.unwritten_leaves + self.progress.as_ref().map_or(0, |it| it.written_leaves)
    }

    pub(super) fn add_healed(&mut self, spans: impl IntoIterator<Item = HealedSpan>) {
        for span in spans {
            // A span without leaves is counted as one key, since it takes memory too.
            self.unwritten_bytes += span.leaves().bytes().max(32);
            self.unwritten_leaves += leaves_of(&span);
            self.unwritten.push(span);
        }
    }

    pub(super) fn take_healed(&mut self) -> Option<Healed> {
        let spans = std::mem::take(&mut self.unwritten);
        self.unwritten_leaves = 0;
        let bytes = std::mem::take(&mut self.unwritten_bytes);
        (!spans.is_empty()).then_some(Healed { spans, bytes, pivot: self.pivot })
    }
}

/// A span without leaves counts as one, since it takes memory too.
pub(super) fn leaves_of(span: &HealedSpan) -> usize {
    span.leaves().len().max(1)
}
