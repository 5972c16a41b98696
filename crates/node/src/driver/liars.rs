//! Who has lied. A liar is dropped at once, so without this record its lies would leave with it.

use std::collections::VecDeque;

use larkspur_net::PeerInfo;

use crate::Liar;

/// Identities are free, so only the latest are kept: as many as a node has bad peers at once.
const MAX_LIARS: usize = 64;

/// The latest liars, newest first.
#[derive(Default)]
pub(super) struct Liars(VecDeque<Liar>);

impl Liars {
    pub(super) fn caught(&mut self, peer: &PeerInfo) {
        let known = self.0.iter().position(|liar| liar.id == peer.node);
        let before = known.and_then(|at| self.0.remove(at)).map_or(0, |liar| liar.lies);
        self.0.push_front(Liar { id: peer.node, addr: peer.addr, lies: before + 1 });
        self.0.truncate(MAX_LIARS);
    }

    pub(super) fn to_vec(&self) -> Vec<Liar> {
        self.0.iter().copied().collect()
    }
}
