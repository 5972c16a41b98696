//! Choosing what one peer is asked for, when there are fellow joiners to trade with.
//!
//! If all took the lowest keys first, none would have anything that another lacks. So the choice is random,
//! among the cells that the fewest fellows have.

use std::collections::BTreeSet;
use std::f64::consts::SQRT_2;

use alloy_primitives::B256;
use larkspur_store::Gaps;
use larkspur_trie::Span;
use larkspur_wire::{CELLS, Cells};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::crowd::{Crowd, Item, Piece, Source};
use crate::task::{Capacity, Pivot};

/// A choice looks at this many more debts than it could take. There may be a hundred thousand.
const SAMPLE: usize = 96;

/// What a choice is among.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Need {
    /// The trees of the accounts that we brought from afar, if no fellow has begun them. All joiners learn of a
    /// tree at about the same time, and would all ask the servers for it.
    OwnDebts,
    /// What no fellow has or is fetching.
    NewToCrowd,
    /// What no near fellow has or is fetching.
    NewToSite,
    /// What no fellow has. Those that were fetching it may have been told `Busy`, or be lying.
    Lacked,
    /// All that a nearer peer could not send now. So a claim to be fetching something only puts that last.
    Any,
    /// The trees and codes that no fellow is known to have. Hints name only the last few thousand.
    Unnamed,
}

/// One choice for one peer.
pub(super) struct Picker<'a> {
    pub peer: &'a Capacity,
    pub crowd: &'a Crowd,
    pub need: Need,
    /// The cells of the accounts that we brought from afar.
    pub brought: Cells,
    pub rng: &'a mut ChaCha8Rng,
}

impl Picker<'_> {
    /// The cells of `item` that may be chosen, at `pivot`.
    pub(super) fn cells(&self, item: Item, pivot: Pivot) -> Cells {
        let offered = self.peer.offered(item, pivot);
        match self.need {
            Need::Unnamed if self.crowd.held(item).is_empty() => Cells::ALL,
            Need::Unnamed => Cells::NONE,
            _ if offered.is_empty() => offered,
            Need::OwnDebts => {
                let is_own = item.owner.is_some_and(|owner| self.brought.contains(owner));
                if is_own && self.crowd.covered(item).is_empty() { offered } else { Cells::NONE }
            }
            Need::NewToCrowd => offered & !self.crowd.covered(item),
            Need::Lacked => offered & !self.crowd.held(item),
            Need::NewToSite => offered & !self.crowd.covered_near(item),
            Need::Any if self.peer.source == Source::Near => offered,
            Need::Any => offered & !self.crowd.offered_near(item),
        }
    }

    /// Whether the trie node above `piece` may be chosen. Only a fellow that is at `pivot` has it.
    pub(super) fn allows_node(&self, piece: Piece, pivot: Pivot) -> bool {
        let is_in = |cells: Cells| !(cells & piece.cells).is_empty();
        let is_new = || !self.crowd.stocks.iter().any(|stock| is_in(stock.offered(piece.item)));
        is_in(self.peer.offered(piece.item, pivot)) && (self.need != Need::NewToCrowd || is_new())
    }

    /// Some of the `work` that is confirmed at `pivot`, from a random key on, of which to take `count`.
    pub(super) fn sample<'a>(
        &mut self,
        work: &'a BTreeSet<(Option<Pivot>, B256)>,
        pivot: Pivot,
        count: usize,
    ) -> impl Iterator<Item = B256> + Clone + use<'a> {
        sample_from(work, pivot, B256::from(self.rng.random::<[u8; 32]>()), count)
    }

    /// Whether joiners should not choose the same.
    pub(super) fn must_differ(&self) -> bool {
        matches!(self.need, Need::NewToCrowd | Need::NewToSite | Need::Lacked)
    }

    /// In that case, shuffles `accounts` so that each one's chance to come first goes by its `bytes`.
    pub(super) fn order(&mut self, accounts: &mut [B256], bytes: impl Fn(&B256) -> f64) {
        if self.must_differ() {
            let mut time = |bytes: f64| -libm::log(self.rng.random()) / bytes.max(1.0);
            accounts.sort_by_cached_key(|account| time(bytes(account)).to_bits());
        }
    }

    /// A span of the `free` keys of `item`, with at most `share` of all keys. It is aligned where it can
    /// be, so that it needs little proof and leaves few gaps.
    pub(super) fn span(
        &mut self,
        item: Item,
        pivot: Pivot,
        free: &Gaps,
        share: f64,
    ) -> Option<Span> {
        let offered = Some(self.cells(item, pivot)).filter(|cells| !cells.is_empty())?;
        let cells = offered & Cells::touching(free.spans());
        // The width is the nearest power of two.
        let count = (share.min(1.0) * SQRT_2 * f64::from(CELLS)) as u16;
        if count == 0 {
            // Only a whole cell can be offered to others, so one that is begun is finished first.
            let begun = cells & Cells::touching(complement(free).spans());
            let cell = self.draw(item, if begun.is_empty() { cells } else { begun })?;
            return Some(within(free, Cells::span(cell..cell + 1)).next()?.cut(share));
        }
        let cell = self.draw(item, cells)?;
        let width = 1 << count.ilog2();
        let block = cell - cell % width;
        let first = (block..=cell).rev().take_while(|at| cells.contains(*at)).last()?;
        let last = (cell..block + width).take_while(|at| cells.contains(*at)).last()?;
        within(free, Cells::span(first..last + 1)).next()
    }

    fn draw(&mut self, item: Item, cells: Cells) -> Option<u16> {
        if cells.is_empty() {
            return None;
        }
        // A giant can be fetched only by those who have its account.
        let stock = self.peer.stock.as_ref().filter(|_| item.owner.is_none());
        let owners = stock.map(|stock| stock.large_owners() & cells).filter(|it| !it.is_empty());
        let rarest = owners.unwrap_or_else(|| self.crowd.rarest(item, cells));
        rarest.numbers().nth(self.rng.random_range(0..rarest.len()))
    }
}

/// Some of the `work` that is confirmed at `pivot`, from the key `start` on, of which to take `count`.
pub(super) fn sample_from(
    work: &BTreeSet<(Option<Pivot>, B256)>,
    pivot: Pivot,
    start: B256,
    count: usize,
) -> impl Iterator<Item = B256> + Clone {
    let pivot = Some(pivot);
    let after = work.range((pivot, start)..=(pivot, Span::ALL.last));
    let before = work.range((pivot, B256::ZERO)..(pivot, start));
    after.chain(before).map(|key| key.1).take(count + SAMPLE)
}

/// The parts of `span` that are among `keys`.
pub(super) fn within(keys: &Gaps, span: Span) -> impl Iterator<Item = Span> {
    let at = keys.spans().partition_point(|it| it.last < span.first);
    keys.spans()[at..].iter().map_while(move |it| it.intersection(&span))
}

/// All other keys.
pub(super) fn complement(keys: &Gaps) -> Gaps {
    without(Gaps::all(), keys.spans().iter().copied())
}

pub(super) fn without(mut keys: Gaps, spans: impl IntoIterator<Item = Span>) -> Gaps {
    spans.into_iter().for_each(|span| keys.remove(span));
    keys
}
