//! How many peers we want, and how the slots are divided between dialled and inbound peers.

/// How many peers a synced node dials. With a third of the network bad, all of them are bad for one
/// node in half a million. That node falls behind, needs peers again, and dials more.
const SYNCED_DIALS: usize = 12;

#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    pub(super) max_peers: usize,
    /// Whether we are syncing or have fallen behind, and so want every slot for servers.
    pub(super) needs_peers: bool,
    /// Whether we have been synced at any time since we started.
    pub(super) has_synced: bool,
    /// Whether we have had a complete root that was too old at any time since we started.
    pub(super) was_stale: bool,
}

impl Demand {
    /// Whether the peers that we have, however useful, have not brought us to the head or kept us there.
    pub(super) fn is_behind(self) -> bool {
        self.needs_peers && (self.has_synced || self.was_stale)
    }

    /// How many peers we dial, if that many answer.
    pub(super) fn dials(self) -> usize {
        if self.needs_peers { self.max_peers } else { SYNCED_DIALS.min(self.max_peers.div_ceil(3)) }
    }

    /// How many slots inbound peers may have. Anyone can dial us, so the rest are kept for peers
    /// that we chose. A joiner has nothing to serve, and those who dial it most are a gang.
    pub(super) fn max_inbound(self) -> usize {
        match (self.has_synced, self.needs_peers) {
            (false, _) => self.max_peers.div_ceil(4),
            (true, true) => self.max_peers.div_ceil(2),
            (true, false) => self.max_peers - self.dials(),
        }
    }
}
