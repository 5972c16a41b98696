//! The connected peers: what each holds, how fast it is, and how it has behaved.

mod conduct;
mod holdings;
mod pace;
mod peer;

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut, RangeInclusive};
use std::time::Duration;

use larkspur_wire::{PeerId, Subnet};

pub(crate) use self::pace::Timing;
pub use self::peer::Connection;
pub(crate) use self::peer::Peer;

/// Every connected peer.
#[derive(Debug)]
pub(crate) struct Peers {
    by_id: BTreeMap<PeerId, Peer>,
    /// How many of them are in each subnet.
    subnets: BTreeMap<Subnet, u32>,
    /// The cap that the settings put on a request.
    request_limit_bytes: usize,
}

impl Peers {
    pub(crate) fn new(request_limit_bytes: usize) -> Self {
        Self { by_id: BTreeMap::new(), subnets: BTreeMap::new(), request_limit_bytes }
    }

    pub(crate) fn add(&mut self, id: PeerId, connection: Connection, now: Duration) {
        self.remove(id);
        self.by_id.insert(id, Peer::new(connection, self.request_limit_bytes, now));
        *self.subnets.entry(connection.subnet).or_default() += 1;
    }

    pub(crate) fn remove(&mut self, id: PeerId) {
        if let Some(peer) = self.by_id.remove(&id) {
            self.subnets.entry(peer.connection().subnet).and_modify(|count| *count -= 1);
            self.subnets.retain(|_, count| *count > 0);
        }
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

    /// What `peer` counts for in a vote or a draw. Each subnet counts for one, however many
    /// identities it has.
    pub(crate) fn weight(&self, peer: &Peer) -> f64 {
        1.0 / f64::from(self.subnets[&peer.connection().subnet])
    }

    /// The median of what the peers say that the state's size is.
    pub(crate) fn state_bytes(&self) -> Option<u64> {
        let said =
            self.all().filter_map(|peer| Some((peer.holdings().state_bytes()?, self.weight(peer))));
        quantile(said.collect(), 0.5)
    }

    /// The combined rate of the peers that are delivering, in bytes a second.
    pub(crate) fn total_rate(&self) -> f64 {
        let delivering =
            self.all().filter(|peer| !peer.pace().is_idle() && peer.conduct().is_good());
        delivering.map(|peer| peer.pace().rate()).sum()
    }

    /// Takes every peer that cannot announce its roots to hold this `window`.
    pub(crate) fn assume_window(&mut self, window: &RangeInclusive<u64>) {
        self.by_id.values_mut().for_each(|peer| peer.assume_window(window.clone()));
    }
}

/// The least of the weighted `values` that is left once `share` of the weight is skipped.
pub(crate) fn quantile<T: Ord + Copy>(mut values: Vec<(T, f64)>, share: f64) -> Option<T> {
    values.sort_by_key(|(value, _)| *value);
    // Exactly that share must be skipped whole, whatever the rounding.
    let mut to_skip = values.iter().map(|(_, weight)| weight).sum::<f64>() * share + 1e-9;
    let found = values.iter().find(|(_, weight)| {
        to_skip -= weight;
        to_skip < 0.0
    });
    found.map(|(value, _)| *value)
}

/// For a peer that is known to be connected.
impl Index<PeerId> for Peers {
    type Output = Peer;

    fn index(&self, id: PeerId) -> &Peer {
        &self.by_id[&id]
    }
}

impl IndexMut<PeerId> for Peers {
    fn index_mut(&mut self, id: PeerId) -> &mut Peer {
        self.get_mut(id).expect("the peer is connected")
    }
}
