//! Choosing the root that new requests name.
//!
//! Every move of the pivot leaves something to heal, so it stays for as long as most of the
//! capacity that could serve us still holds it, and then jumps as far ahead as it can. A download
//! that fits in the window needs no healing at all.

use std::time::Duration;

use larkspur_chain::TrustedHeader;

use crate::chain::Headers;
use crate::peers::{Peer, Peers};
use crate::snap::SnapSync;
use crate::task::Pivot;

/// The pivot stays while it has this share of the capacity that the best root has.
const ENOUGH: f64 = 0.85;

/// A root this near the old end of a window may be gone before a request arrives.
const MARGIN_ROOTS: u64 = 2;

/// Each heal pass that a move has cut short makes the pivot stay on this share of the capacity
/// that it needed before. So fast peers that keep few roots cannot restart healing for ever.
const PERSISTENCE: f64 = 0.25;

/// After this many lost passes any support at all is enough.
const MAX_PASSES_COUNTED: u32 = 8;

/// Peers that have yet to reach the pivot are mostly just a moment behind, so an older root's
/// support counts only this much against it.
const BACKWARD: f64 = 0.5;

/// The first move costs a heal, and gains only on what is left. So until then the pivot stays on
/// less support the further the download is, down to this share of [`ENOUGH`].
const MIN_UNMIXED: f64 = 0.3;

/// Decides when the pivot is reconsidered.
#[derive(Debug)]
pub(super) struct PivotSelector {
    root_interval: Duration,
    /// Whether anything that the choice rests on has changed.
    in_doubt: bool,
    /// Until when peers that have yet to reach the pivot are waited for.
    new_until: Option<Duration>,
}

impl PivotSelector {
    pub(super) fn new(root_interval: Duration) -> Self {
        Self { root_interval, in_doubt: true, new_until: None }
    }

    /// Notes that the headers or the peers' holdings have changed.
    pub(super) fn reconsider(&mut self) {
        self.in_doubt = true;
    }

    /// The pivot for `snap` to use from now on. It is past `head`, if the store is complete at one.
    pub(super) fn select(
        &mut self,
        snap: &SnapSync,
        head: Option<&TrustedHeader>,
        headers: &Headers,
        peers: &Peers,
        now: Duration,
    ) -> Option<Pivot> {
        let grew_old = self.new_until.take_if(|end| now >= *end).is_some();
        if !(std::mem::take(&mut self.in_doubt) || grew_old || snap.pivot().is_none()) {
            return snap.pivot();
        }
        let wanted = |header: &TrustedHeader| {
            let is_source_head = !header.is_signed() && headers.newest() == Some(header);
            is_source_head || head.is_none_or(|head| header.number > head.number)
        };
        let current = Current {
            pivot: snap.pivot(),
            is_new: self.new_until.is_some(),
            passes_lost: snap.passes_lost(),
            unmixed_left: snap.unmixed_left(),
        };
        let pivot = choose(current, headers, wanted, peers.all());
        if pivot != snap.pivot() {
            self.new_until = Some(now + self.root_interval);
        }
        pivot
    }
}

/// The pivot that we have, and what speaks for keeping it.
#[derive(Clone, Copy, Debug)]
struct Current {
    pivot: Option<Pivot>,
    /// While it is new, peers that are one root short of it count as about to have it.
    is_new: bool,
    /// How many heal passes have been cut short by a move.
    passes_lost: u32,
    /// The share of the download that is left, if all so far is of this one pivot.
    unmixed_left: Option<f64>,
}

/// A root that could be the pivot, and the capacity of the peers that would serve it.
struct Candidate {
    pivot: Pivot,
    support: f64,
}

/// The pivot to use next. `wanted` says which headers would be progress.
fn choose<'a>(
    current: Current,
    headers: &Headers,
    wanted: impl Fn(&TrustedHeader) -> bool,
    peers: impl Iterator<Item = &'a Peer> + Clone,
) -> Option<Pivot> {
    let candidates: Vec<_> = headers
        .window()
        .filter(|header| wanted(header))
        .map(|header| Candidate {
            pivot: Pivot::of(header),
            support: support(peers.clone(), header.number, MARGIN_ROOTS, 0),
        })
        .collect();

    if let Some(pivot) = current.pivot
        && candidates.iter().any(|candidate| candidate.pivot == pivot)
    {
        let margin = if current.passes_lost == 0 { MARGIN_ROOTS } else { 0 };
        let grace = u64::from(current.is_new);
        if support(peers, pivot.number, margin, grace) >= current.needs(pivot, &candidates) {
            return Some(pivot);
        }
    }
    let best = candidates.iter().map(|candidate| candidate.support).fold(0.0, f64::max);
    let newest_good =
        candidates.iter().rfind(|candidate| best > 0.0 && candidate.support >= best * ENOUGH);
    newest_good.map(|candidate| candidate.pivot)
}

impl Current {
    /// The support that `pivot` needs in order to stay.
    fn needs(&self, pivot: Pivot, candidates: &[Candidate]) -> f64 {
        let against = candidates.iter().map(|other| {
            if other.pivot.number < pivot.number { other.support * BACKWARD } else { other.support }
        });
        let persistence = PERSISTENCE.powi(self.passes_lost.min(MAX_PASSES_COUNTED) as i32);
        let unmixed = self.unmixed_left.map_or(1.0, |left| left.sqrt().max(MIN_UNMIXED));
        against.fold(0.0, f64::max) * ENOUGH * persistence * unmixed
    }
}

/// The capacity of the peers that will serve root `number`.
fn support<'a>(peers: impl Iterator<Item = &'a Peer>, number: u64, margin: u64, grace: u64) -> f64 {
    peers.filter(|peer| will_serve(peer, number, margin, grace)).map(Peer::weight).sum()
}

/// Whether `number` is in the peer's window, less `margin` roots at its old end and with `grace`
/// more at its new end.
fn will_serve(peer: &Peer, number: u64, margin: u64, grace: u64) -> bool {
    let Some((oldest, newest)) = peer.holdings().roots().map(|roots| roots.into_inner()) else {
        return false;
    };
    let margin = if peer.holdings().is_sliding() {
        margin.min(newest.saturating_sub(oldest) / 2)
    } else {
        0
    };
    (oldest + margin..=newest.saturating_add(grace)).contains(&number)
}
