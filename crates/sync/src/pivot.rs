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

/// The pivot to use next. `wanted` says which headers would be progress. While the current one
/// `is_new`, peers that are one root short of it count as about to have it.
pub(crate) fn choose<'a>(
    current: Option<Pivot>,
    is_new: bool,
    headers: &Headers,
    wanted: impl Fn(&TrustedHeader) -> bool,
    peers: impl Iterator<Item = &'a Peer> + Clone,
) -> Option<Pivot> {
    let support = |number: u64, grace: u64| -> f64 {
        peers.clone().filter(|peer| will_serve(peer, number, grace)).map(Peer::weight).sum()
    };
    let candidates = headers.window().filter(|header| wanted(header));
    let candidates: Vec<_> =
        candidates.map(|header| (Pivot::of(header), support(header.number, 0))).collect();
    let best = candidates.iter().map(|(_, support)| *support).fold(0.0, f64::max);
    let current =
        current.filter(|pivot| candidates.iter().any(|(candidate, _)| candidate == pivot));
    current.filter(|pivot| support(pivot.number, is_new.into()) >= best * ENOUGH).or_else(|| {
        let good = candidates.iter().rfind(|(_, support)| best > 0.0 && *support >= best * ENOUGH);
        good.map(|(pivot, _)| *pivot)
    })
}

fn will_serve(peer: &Peer, number: u64, grace: u64) -> bool {
    let Some((oldest, newest)) = peer.roots.clone().map(|roots| roots.into_inner()) else {
        return false;
    };
    let margin = if peer.sliding { MARGIN_ROOTS.min(newest.saturating_sub(oldest) / 2) } else { 0 };
    (oldest + margin..=newest.saturating_add(grace)).contains(&number)
}

impl Pivot {
    pub(crate) fn of(header: &TrustedHeader) -> Self {
        Self { number: header.number, root: header.root }
    }
}
