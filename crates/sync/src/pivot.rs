//! Choosing the root that new requests name.
//!
//! Every move of the pivot leaves something to heal, so it stays for as long as most of the capacity
//! that could serve us still holds it, and then jumps as far ahead as it can. A download that fits
//! in the window needs no healing at all.

use larkspur_chain::TrustedHeader;

use crate::headers::Headers;
use crate::peer::Peer;
use crate::task::Pivot;

/// The pivot stays while it has this share of the capacity that the best root has.
const ENOUGH: f64 = 0.85;

/// A root this near the old end of a window may be gone before a request arrives.
const MARGIN_ROOTS: u64 = 2;

/// Each heal pass that a move has cut short makes the pivot stay on this share of the capacity
/// that it needed before. So fast peers that keep few roots cannot restart healing for ever.
const PERSISTENCE: f64 = 0.25;

/// Peers that have yet to reach the pivot are mostly just a moment behind, so an older root's
/// support counts only this much against it.
const BACKWARD: f64 = 0.5;

/// The first move costs a heal, and gains only on what is left. So until then the pivot stays on
/// less support the further the download is, down to this share of [`ENOUGH`].
const LEAST_UNMIXED: f64 = 0.3;

/// The pivot that we have, and what speaks for keeping it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Current {
    pub pivot: Option<Pivot>,
    /// While it is new, peers that are one root short of it count as about to have it.
    pub is_new: bool,
    /// How many heal passes have been cut short by a move.
    pub passes_lost: u32,
    /// The share of the download that is left, if all so far is of this one pivot.
    pub unmixed_left: Option<f64>,
}

/// The pivot to use next. `wanted` says which headers would be progress.
pub(crate) fn choose<'a>(
    Current { pivot: current, is_new, passes_lost, unmixed_left }: Current,
    headers: &Headers,
    wanted: impl Fn(&TrustedHeader) -> bool,
    peers: impl Iterator<Item = &'a Peer> + Clone,
) -> Option<Pivot> {
    let support = |number: u64, margin: u64, grace: u64| -> f64 {
        let serving = peers.clone().filter(|peer| will_serve(peer, number, margin, grace));
        serving.map(Peer::weight).sum()
    };
    let candidates = headers.window().filter(|header| wanted(header));
    let candidates: Vec<_> = candidates
        .map(|header| (Pivot::of(header), support(header.number, MARGIN_ROOTS, 0)))
        .collect();
    let best = candidates.iter().map(|(_, support)| *support).fold(0.0, f64::max);
    let current =
        current.filter(|pivot| candidates.iter().any(|(candidate, _)| candidate == pivot));
    let margin = if passes_lost == 0 { MARGIN_ROOTS } else { 0 };
    let against = |(other, support): &(Pivot, f64)| match current {
        Some(pivot) if other.number < pivot.number => support * BACKWARD,
        _ => *support,
    };
    let enough = candidates.iter().map(against).fold(0.0, f64::max)
        * ENOUGH
        * PERSISTENCE.powi(passes_lost.min(8) as i32)
        * unmixed_left.map_or(1.0, |left| left.sqrt().max(LEAST_UNMIXED));
    current.filter(|pivot| support(pivot.number, margin, is_new.into()) >= enough).or_else(|| {
        let good = candidates.iter().rfind(|(_, support)| best > 0.0 && *support >= best * ENOUGH);
        good.map(|(pivot, _)| *pivot)
    })
}

fn will_serve(peer: &Peer, number: u64, margin: u64, grace: u64) -> bool {
    let Some((oldest, newest)) = peer.roots.clone().map(|roots| roots.into_inner()) else {
        return false;
    };
    let margin = if peer.sliding { margin.min(newest.saturating_sub(oldest) / 2) } else { 0 };
    (oldest + margin..=newest.saturating_add(grace)).contains(&number)
}

impl Pivot {
    pub(crate) fn of(header: &TrustedHeader) -> Self {
        Self { number: header.number, root: header.root }
    }
}
