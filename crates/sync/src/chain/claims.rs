//! Headers that peers have sent and that we cannot check yet, for lack of a handover.
//!
//! Such a header is only a claim: anybody can make one up. So its sender is asked for the handovers
//! that lead to it. Usually those follow on from our newest. If they do not, we look by bisection
//! for the epoch at which the sender's chain diverges from ours. The handover that it shows there
//! is either a forgery or proof of an equivocation.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use larkspur_chain::{Header, SignedHeader};
use larkspur_wire::PeerId;

use super::Handovers;

/// At most one header for each peer, and two that may prove an equivocation.
#[derive(Debug, Default)]
pub(super) struct Claims(BTreeMap<PeerId, Claim>);

#[derive(Debug)]
struct Claim {
    header: SignedHeader,
    /// The last two that it sent one after the other and that cannot be in one chain, or none.
    proof: Vec<SignedHeader>,
    search: Search,
}

#[derive(Clone, Debug)]
enum Search {
    /// The peer is asked from the newest epoch that comes before its header and that we know.
    Forward,
    /// Its chain diverges from ours at the end of one of these epochs. Once there are none left, it
    /// is asked nothing until it sends another header.
    Bisecting(Range<u64>),
}

impl Claims {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn peers(&self) -> Vec<PeerId> {
        self.0.keys().copied().collect()
    }

    pub(super) fn header(&self, peer: PeerId) -> Option<&SignedHeader> {
        self.0.get(&peer).map(|claim| &claim.header)
    }

    /// Takes in a newer header from `peer`. A search that is under way goes on.
    pub(super) fn insert(&mut self, peer: PeerId, header: SignedHeader) {
        let Some(claim) = self.0.get_mut(&peer) else {
            self.0.insert(peer, Claim { header, proof: Vec::new(), search: Search::Forward });
            return;
        };
        let earlier = std::mem::replace(&mut claim.header, header);
        if are_in_conflict(&earlier.header, &claim.header.header) {
            claim.proof = vec![earlier, claim.header.clone()];
        }
        if matches!(&claim.search, Search::Bisecting(epochs) if epochs.is_empty()) {
            claim.search = Search::Forward;
        }
    }

    pub(super) fn take_proof(&mut self, peer: PeerId) -> Vec<SignedHeader> {
        self.0.get_mut(&peer).map(|claim| std::mem::take(&mut claim.proof)).unwrap_or_default()
    }

    pub(super) fn remove(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }

    /// The epoch from which to ask `peer` for handovers, given the epochs that are `trusted`.
    pub(super) fn first_wanted(&self, peer: PeerId, trusted: &RangeInclusive<u64>) -> Option<u64> {
        let Claim { header, search, .. } = self.0.get(&peer)?;
        let first = match search {
            Search::Forward => header.header.epoch.checked_sub(1)?.min(*trusted.end()),
            Search::Bisecting(epochs) => {
                let start = epochs.start.max(*trusted.start());
                (start < epochs.end).then(|| start.midpoint(epochs.end))?
            }
        };
        trusted.contains(&first).then_some(first)
    }

    /// Narrows the search by what `peer` answered when asked from epoch `first`. Call it only if the
    /// peer would otherwise be asked the same again.
    pub(super) fn narrow(&mut self, peer: PeerId, first: u64, answer: &Handovers) {
        let Some(Claim { search, .. }) = self.0.get_mut(&peer) else { return };
        let Range { start, end } = match search {
            Search::Forward => 0..first,
            Search::Bisecting(epochs) => epochs.clone(),
        };
        *search = Search::Bisecting(match answer {
            Handovers::Diverged => start..first,
            Handovers::Verified(same) => first + same.len().max(1) as u64..end,
        });
    }
}

/// Whether `second` takes the place of `first`, follows another header of that number, or is of the
/// epoch that `first` ends. The headers of one message are taken in from the lowest up.
fn are_in_conflict(first: &Header, second: &Header) -> bool {
    match second.number.checked_sub(first.number) {
        None => false,
        Some(0) => first != second,
        Some(1) if second.parent != first.hash() => true,
        Some(_) => first.is_handover() && first.epoch == second.epoch,
    }
}
