//! The connected peers: what each holds, how fast it is, and how it has behaved.

mod holdings;
mod peer;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use larkspur_wire::PeerId;

pub use self::peer::Connection;
pub(crate) use self::peer::Peer;

/// Every connected peer.
#[derive(Debug)]
pub(crate) struct Peers {
    by_id: BTreeMap<PeerId, Peer>,
    /// The cap that the settings put on a request.
    request_limit_bytes: usize,
}

impl Peers {
    pub(crate) fn new(request_limit_bytes: usize) -> Self {
        Self { by_id: BTreeMap::new(), request_limit_bytes }
    }

    pub(crate) fn add(&mut self, id: PeerId, connection: Connection, now: Duration) {
        self.by_id.insert(id, Peer::new(connection, self.request_limit_bytes, now));
    }

    pub(crate) fn remove(&mut self, id: PeerId) {
        self.by_id.remove(&id);
    }

    pub(crate) fn get(&self, id: PeerId) -> Option<&Peer> {
        self.by_id.get(&id)
    }

    pub(crate) fn get_mut(&mut self, id: PeerId) -> Option<&mut Peer> {
        self.by_id.get_mut(&id)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (PeerId, &Peer)> + Clone {
        self.by_id.iter().map(|(id, peer)| (*id, peer))
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (PeerId, &mut Peer)> {
        self.by_id.iter_mut().map(|(id, peer)| (*id, peer))
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.by_id.values()
    }

    /// The combined rate of the peers that are delivering, in bytes a second.
    pub(crate) fn total_rate(&self) -> f64 {
        self.all().filter(|peer| peer.is_delivering()).map(Peer::rate).sum()
    }

    /// Takes every peer that cannot announce its roots to hold this `window`.
    pub(crate) fn assume_window(&mut self, window: &RangeInclusive<u64>) {
        self.by_id.values_mut().for_each(|peer| peer.assume_window(window.clone()));
    }
}
