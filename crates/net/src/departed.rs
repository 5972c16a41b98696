//! The connections that have lately ended. A lie may be found only after its sender has hung up.

use std::collections::VecDeque;

use larkspur_wire::PeerId;

use crate::event::PeerInfo;

/// What the budget for handshakes lets in over a few seconds.
const MAX_DEPARTED: usize = 1024;

/// Oldest first.
#[derive(Default)]
pub(crate) struct Departed(VecDeque<(PeerId, PeerInfo)>);

impl Departed {
    pub(crate) fn insert(&mut self, peer: PeerId, info: PeerInfo) {
        if self.0.len() == MAX_DEPARTED {
            self.0.pop_front();
        }
        self.0.push_back((peer, info));
    }

    pub(crate) fn get(&self, peer: PeerId) -> Option<PeerInfo> {
        self.0.iter().rev().find(|(id, _)| *id == peer).map(|(_, info)| info.clone())
    }
}
