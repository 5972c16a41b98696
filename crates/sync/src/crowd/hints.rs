//! Telling fellow joiners what we can pass on.
//!
//! All of them hear the same changes, a few times a second, and a new one first hears their sum. The
//! traffic to each has a fixed bound, whatever the size of the state and the speed of the download.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_wire::{Allowance, Baseline, Cells, Gossip, Have, MAX_PARTS, Part, PeerId, Raw};

use super::parts::Parts;

/// A piece takes about twice this long to fetch, so hints add a quarter to the time of each hop.
pub(crate) const OFFER_INTERVAL: Duration = Duration::from_millis(250);

/// While fellows are busy with what they know of already, more is only told this often. Each hint wakes two
/// of a fellow's threads, and they would outnumber all other messages.
const BUSY_INTERVAL: Duration = Duration::from_millis(900);

/// What one fellow is sent at most: half of what it lets us send unasked.
const BUDGET: Baseline = Baseline { burst_bytes: 32 << 10, bytes_per_second: 2 << 10 };

/// What a message takes on a connection besides its payload.
const FRAME_BYTES: usize = 64;

/// The most finished trees and codes that one message names. The rest show once their cells are paid.
const MAX_FINISHED: usize = 256;

/// What the download can pass on.
#[derive(Debug, Default)]
pub(crate) struct Offer {
    pub pivot: u64,
    /// All that it has cells of.
    pub cells: Vec<(Part, Cells)>,
    /// What it has finished, and what it has begun to fetch, since the last offer.
    pub finished: Vec<Part>,
    pub fetching: Vec<(Part, Cells)>,
}

/// What our fellows have been told.
#[derive(Debug, Default)]
pub(crate) struct Hints {
    /// Whether they are of a heal, and not of a join.
    is_healing: bool,
    pivot: Option<u64>,
    told: Parts,
    listeners: BTreeSet<PeerId>,
    next_at: Duration,
    told_at: Duration,
    /// What has been finished or begun since then.
    untold: Offer,
    sent: Allowance,
}

impl Hints {
    pub(crate) fn of_a_heal() -> Self {
        Self { is_healing: true, ..Self::default() }
    }

    pub(crate) fn are_due(&self, now: Duration) -> bool {
        now >= self.next_at && !self.sent.is_overdrawn(BUDGET, now)
    }

    /// The messages that bring `fellows` up to date with `offer`.
    pub(crate) fn tell(
        &mut self,
        fellows: BTreeSet<PeerId>,
        offer: Option<Offer>,
        are_busy: bool,
        now: Duration,
    ) -> Vec<(PeerId, Raw)> {
        self.next_at = now + OFFER_INTERVAL;
        let Some(mut offer) = offer else { return Vec::new() };
        offer.finished.append(&mut self.untold.finished);
        offer.fetching.append(&mut self.untold.fetching);
        let can_wait = self.pivot == Some(offer.pivot) && fellows.is_subset(&self.listeners);
        if are_busy && can_wait && now < self.told_at + BUSY_INTERVAL {
            self.untold = offer;
            return Vec::new();
        }
        self.told_at = now;
        let mut messages = Vec::new();
        let changes = self.changes(offer);
        if changes != self.empty() {
            let raw = Gossip::Have(changes).encode();
            self.sent.spend(raw.payload.len() + FRAME_BYTES, BUDGET, now);
            messages.extend(fellows.intersection(&self.listeners).map(|it| (*it, raw.clone())));
        }
        if !fellows.is_subset(&self.listeners) {
            let raw = Gossip::Have(self.sum()).encode();
            messages.extend(fellows.difference(&self.listeners).map(|it| (*it, raw.clone())));
        }
        self.listeners = fellows;
        messages
    }

    /// The message that says which cell of accounts a joiner in a convoy asks for next, if it has a `place`.
    pub(crate) fn tell_place(&mut self, place: Option<u16>, now: Duration) -> Option<Raw> {
        self.next_at = now + OFFER_INTERVAL;
        let cell = place?;
        let fetching = vec![(Part::ACCOUNTS, Cells::touching(&[Cells::span(cell..cell + 1)]))];
        let raw = Gossip::Have(Have { fetching, ..self.empty() }).encode();
        self.sent.spend(raw.payload.len() + FRAME_BYTES, BUDGET, now);
        Some(raw)
    }

    /// The last message to each listener: the store is complete at root `number`.
    pub(crate) fn finish(&mut self, number: u64) -> Vec<(PeerId, Raw)> {
        if self.listeners.is_empty() {
            return Vec::new();
        }
        let cells = vec![(Part::ACCOUNTS, Cells::ALL), (Part::PAID, Cells::ALL)];
        let raw = Gossip::Have(Have { pivot: Some(number), cells, ..Have::default() }).encode();
        let told = std::mem::replace(self, Self { is_healing: self.is_healing, ..Self::default() });
        told.listeners.into_iter().map(|peer| (peer, raw.clone())).collect()
    }

    /// What a joiner says to each new peer, so that other joiners know it for one.
    pub(crate) fn greeting() -> Have {
        Have { is_joining: true, ..Have::default() }
    }

    fn empty(&self) -> Have {
        Have { is_joining: !self.is_healing, ..Have::default() }
    }

    fn changes(&mut self, Offer { pivot, cells, finished, fetching }: Offer) -> Have {
        let mut have = Have { whole: finished, fetching, ..self.empty() };
        have.whole.truncate(MAX_FINISHED);
        have.fetching.truncate(MAX_PARTS);
        if self.pivot.replace(pivot) != Some(pivot) {
            have.pivot = Some(pivot);
            self.told.take_cells();
        }
        have.whole.iter().for_each(|part| self.told.add_whole(*part));
        for (part, cells) in cells.into_iter().take(MAX_PARTS) {
            let told = self.told.get(part..=part);
            let new = cells & !told.unwrap_or_default();
            if told.is_none() || !new.is_empty() {
                self.told.add(part, new);
                have.cells.push((part, new));
            }
        }
        have
    }

    fn sum(&self) -> Have {
        Have {
            pivot: self.pivot,
            cells: self.told.partial().take(MAX_PARTS).collect(),
            whole: self.told.whole().collect(),
            ..self.empty()
        }
    }
}
