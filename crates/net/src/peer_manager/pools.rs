//! The pools that the slots are divided into, and the size of each.
//!
//! A pool has some slots *kept* for it, which no other can take. Beyond those it may borrow empty ones, up to
//! its *most*. Whether the node is joining, behind or synced changes only these numbers.

use std::time::Duration;

/// How many servers a synced node dials. With a third of the network bad, all of them are bad for one
/// node in half a million. That node falls behind, and then swaps them quickly.
const SYNCED_SERVERS: usize = 12;

/// A node that has fallen behind, or starts on an old root, dials this many more. If it took every slot, an outage would load the
/// nodes that it has spared.
pub(super) const EXTRA_SERVERS: usize = 5;

/// With this many dials each, a thousand joiners are within five hops of each other, even
/// if a third are bad and half cannot be dialled.
const KEPT_FELLOWS: usize = 12;

/// A joiner dials so many fellows at once, and then one more each second. If it dialled them all at once, it would
/// know only those that started before it. The first would then have too many askers, and the last too few.
const FIRST_FELLOWS: usize = 10;
const MAX_FELLOWS: usize = 16;

/// How many nodes of its own subnet a joiner dials, and a node that has synced. Three each connect a site.
const JOINER_NEAR: usize = 8;
const SYNCED_NEAR: usize = 3;

/// Each of the small pools has at most one slot in this many kept for it, so a node with fewer has none.
const SMALL_POOL_DIVISOR: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pool {
    /// Peers that the operator named. They have a slot even if there is none.
    Static,
    /// Nodes that we dialled for their state and blocks.
    Servers,
    /// Joiners that we dialled while we were joining.
    Fellows,
    /// Nodes of our own subnet that we dialled.
    Near,
    /// Nodes of our own subnet that dialled us.
    NearCallers,
    /// Servers that dialled us. They carry the blocks, so they do not wait behind a crowd of joiners.
    ServerCallers,
    /// Any other node that dialled us.
    Callers,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Size {
    pub(super) kept: usize,
    pub(super) most: usize,
}

/// All that the pools' sizes follow from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    pub(super) max_peers: usize,
    /// Whether we are syncing or have fallen behind.
    pub(super) needs_peers: bool,
    /// Whether we have been synced at any time since we started.
    pub(super) has_synced: bool,
    /// Whether we have had a complete root that was too old at any time since we started.
    pub(super) was_stale: bool,
    /// Whether we have seen the record of another joiner.
    pub(super) knows_joiner: bool,
    /// For how long we have been joining with fellows.
    pub(super) joining_for: Duration,
}

impl Demand {
    /// Whether the peers that we have, however useful, have not brought us to the head or kept us there.
    pub(super) fn is_behind(self) -> bool {
        self.needs_peers && (self.has_synced || self.was_stale)
    }

    /// The pool that has the slots which are kept for no other, and the first claim on those that are unused.
    pub(super) fn main_pool(self) -> Pool {
        if self.has_synced { Pool::Callers } else { Pool::Servers }
    }

    pub(super) fn size(self, pool: Pool) -> Size {
        if self.has_synced { self.follower_size(pool) } else { self.joiner_size(pool) }
    }

    /// How many of the fastest peers stay while we need peers. That always leaves a server to swap.
    pub(super) fn proven(self) -> usize {
        let kept = |pool| self.joiner_size(pool).kept;
        let for_crowd = if self.has_synced { 0 } else { kept(Pool::Fellows) + kept(Pool::Callers) };
        self.size(Pool::Servers).most.min(self.max_peers - for_crowd).div_ceil(2)
    }

    /// Anyone can dial us or call itself a joiner, so those two have a quarter of the slots kept between them.
    fn joiner_size(self, pool: Pool) -> Size {
        let all = self.max_peers;
        let small = all / SMALL_POOL_DIVISOR;
        let near = small.min(JOINER_NEAR);
        let crowd = if self.knows_joiner { small.min(KEPT_FELLOWS) } else { 0 };
        let (kept, most) = match pool {
            Pool::Servers => {
                let most =
                    if self.was_stale { all.min(SYNCED_SERVERS + EXTRA_SERVERS) } else { all };
                (most.min(all - 2 * crowd - 3 * near), most)
            }
            Pool::Fellows => {
                let so_far = MAX_FELLOWS.min(FIRST_FELLOWS + self.joining_for.as_secs() as usize);
                (crowd, all.div_ceil(3).clamp(2, so_far))
            }
            Pool::Near => (near, near),
            // With room for twice the dials that a site makes, its first nodes cannot fill each other up.
            Pool::NearCallers => (2 * near, 2 * near),
            // That is room for the fellows of three joiners, since two may be behind NAT.
            Pool::Callers if self.knows_joiner => (crowd, (3 * all).div_ceil(5)),
            Pool::Callers => (0, all.div_ceil(4)),
            Pool::Static | Pool::ServerCallers => (0, 0),
        };
        Size { kept, most }
    }

    fn follower_size(self, pool: Pool) -> Size {
        let all = self.max_peers;
        let small = all / SMALL_POOL_DIVISOR;
        let near = small.min(SYNCED_NEAR);
        let mesh = small.min(SYNCED_SERVERS);
        let usual = SYNCED_SERVERS.min(all.div_ceil(3));
        let servers = if self.needs_peers { all.min(usual + EXTRA_SERVERS) } else { usual };
        let kept_servers = servers.min(all - all / 4);
        let (kept, most) = match pool {
            Pool::Servers => (kept_servers, servers),
            Pool::Near => (near, near),
            Pool::NearCallers => (2 * near, 2 * near),
            Pool::ServerCallers => (mesh, mesh),
            Pool::Callers => {
                let most = if self.needs_peers { all.div_ceil(2) } else { all - usual };
                (all.saturating_sub(kept_servers + mesh + 3 * near).min(most), most)
            }
            Pool::Static | Pool::Fellows => (0, 0),
        };
        Size { kept, most }
    }
}
