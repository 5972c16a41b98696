//! Headers that peers have sent and that we cannot check yet, for lack of a handover.
//!
//! Such a header is only a claim: anybody can make one up. It earns its sender one question, for the
//! handovers that lead to it. Usually those follow on from our newest. If they do not, the sender is
//! asked for one epoch earlier each time, until its history meets ours. The handover that it shows
//! there is either a forgery or proof of two histories.

use std::collections::BTreeMap;

use larkspur_chain::SignedHeader;
use larkspur_wire::PeerId;

/// At most one header for each peer.
#[derive(Debug, Default)]
pub(super) struct Claims(BTreeMap<PeerId, Claim>);

#[derive(Debug)]
struct Claim {
    header: SignedHeader,
    next: Question,
}

/// What a peer is asked next.
#[derive(Clone, Copy, Debug)]
enum Question {
    /// The handovers from the newest epoch that both we and its header know of.
    Forward,
    /// Those from this epoch, because its later ones did not follow on from ours.
    Back(u64),
    /// Nothing until it sends another header, because its last answer led nowhere.
    None,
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

    /// Takes in a newer header from `peer`, without starting a search in its history again.
    pub(super) fn insert(&mut self, peer: PeerId, header: SignedHeader) {
        let next = match self.0.get(&peer).map(|claim| claim.next) {
            Some(Question::Back(epoch)) => Question::Back(epoch),
            _ => Question::Forward,
        };
        self.0.insert(peer, Claim { header, next });
    }

    pub(super) fn remove(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }

    /// The epoch from which to ask `peer` for handovers, when `newest` is the last that we know.
    pub(super) fn first_wanted(&self, peer: PeerId, newest: u64) -> Option<u64> {
        let claim = self.0.get(&peer)?;
        match claim.next {
            Question::Forward => Some(claim.header.header.epoch.checked_sub(1)?.min(newest)),
            Question::Back(epoch) => Some(epoch),
            Question::None => None,
        }
    }

    /// Asks `peer` from the epoch `earlier` next, or stops asking it.
    pub(super) fn go_back(&mut self, peer: PeerId, earlier: Option<u64>) {
        if let Some(claim) = self.0.get_mut(&peer) {
            claim.next = earlier.map_or(Question::None, Question::Back);
        }
    }
}
