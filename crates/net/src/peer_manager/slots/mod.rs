//! Who gets a slot, and who is disconnected to free one. Dials are planned by the same rule that admits them:
//!
//! 1. If a [pool](super::pools) that the newcomer belongs in is not at its most, it gets an empty slot, or one
//!    that another pool has borrowed from that one.
//! 2. Otherwise it can only replace a peer of its own pool (`replacing`).
//!
//! A *proven* peer goes only in a [redraw](super::draw). While we need peers those are the fastest half. A synced node takes no notice of
//! speed, and spares only the peer of each pool that delivered last, which may be the only one with new blocks.

mod replacing;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_wire::{Host, PeerId, Reputation};

use super::FEW_ROUND_TRIPS;
use super::callers::Turn;
use super::draw::Draw;
use super::node::{Connection, Node};
use super::pools::{Demand, EXTRA_SERVERS, Pool};
use super::table::Table;
use crate::census::{Census, Share};

/// How long even a useless or idle peer stays when another wants its slot. While no peer is useful, a useless
/// one has only a few round trips.
const MIN_STAY: Duration = Duration::from_secs(5);

/// A peer that has sent no request for this long is idle. A follower asks each of its peers for a block
/// only now and then.
const IDLE_TIME: Duration = Duration::from_secs(30);

/// A node that wants a slot.
#[derive(Clone, Copy, Debug)]
pub(super) struct Newcomer<'a> {
    pub(super) node: &'a Node,
    pub(super) host: Host,
    /// Its subnet's turn, if it has dialled us.
    pub(super) call: Option<Turn>,
    /// When our dial began, if it has answered one.
    pub(super) dialled_at: Option<Duration>,
}

/// Where a newcomer can go.
#[derive(Clone, Copy, Debug)]
pub(super) struct Room {
    pub(super) pool: Pool,
    /// The peer that must be disconnected first.
    pub(super) leaver: Option<PeerId>,
    /// Whether this is the swap that the pool makes now and then.
    pub(super) is_swap: bool,
}

impl Room {
    fn empty(pool: Pool) -> Self {
        Self { pool, leaver: None, is_swap: false }
    }
}

/// An occupied slot.
struct Slot<'a> {
    node: &'a Node,
    connection: Connection,
    is_proven: bool,
}

impl Slot<'_> {
    fn is(&self, reputation: Reputation) -> bool {
        self.connection.reputation == reputation
    }

    fn worth(&self) -> (bool, bool) {
        (!self.is(Reputation::Useless), self.is(Reputation::Useful))
    }

    fn given_to(&self, pool: Pool) -> Room {
        Room { pool, leaver: Some(self.connection.peer), is_swap: false }
    }

    fn swapped(&self) -> Room {
        Room { is_swap: true, ..self.given_to(self.connection.pool) }
    }
}

/// The slots at one moment. Changing it changes no connection, so dials can be planned on it.
pub(super) struct PeerSlots<'a> {
    now: Duration,
    demand: Demand,
    table: &'a Table,
    draw: &'a Draw,
    /// Whether we need peers and none is useful.
    starving: bool,
    /// The oldest is the first.
    occupied: Vec<Slot<'a>>,
    /// How many slots each pool has and at which addresses, with those that are [reserved](Self::reserve).
    pools: BTreeMap<Pool, (usize, Census)>,
    /// The pools whose next swap has been reserved.
    swapping: Vec<Pool>,
}

impl<'a> PeerSlots<'a> {
    pub(super) fn new(now: Duration, demand: Demand, table: &'a Table, draw: &'a Draw) -> Self {
        let slot = |(node, connection)| Slot { node, connection, is_proven: false };
        let occupied = table.connections().map(slot).collect();
        let starving = demand.needs_peers && !table.has_useful_peer();
        let mut slots = Self {
            now,
            demand,
            table,
            draw,
            starving,
            occupied,
            pools: BTreeMap::new(),
            swapping: Vec::new(),
        };
        table.connections().for_each(|(_, it)| slots.count_in(it.pool, it.host));
        slots.mark_proven();
        slots
    }

    pub(super) fn room(&self, newcomer: Newcomer) -> Option<Room> {
        if newcomer.node.is_static() {
            return Some(Room::empty(Pool::Static));
        }
        let mut pools = self.pools_of(newcomer);
        let vacancy = pools.clone().find_map(|pool| self.vacancy(pool, newcomer));
        vacancy.or_else(|| pools.find_map(|pool| self.replace(pool, newcomer)))
    }

    /// Any empty slot, for a server that answers after its pool has filled or shrunk. The [surplus](Self::surplus)
    /// is dropped at random, where refusing it would leave us the peers that answered first.
    pub(super) fn spare_room(&self, newcomer: Newcomer) -> Option<Room> {
        let pool = self.pools_of(newcomer).last()?;
        (pool == Pool::Servers && !self.is_full()).then_some(Room::empty(pool))
    }

    /// Counts `room` as taken by a dial to `host`.
    pub(super) fn reserve(&mut self, host: Host, room: Room) {
        if let Some(at) =
            self.occupied.iter().position(|it| Some(it.connection.peer) == room.leaver)
        {
            let leaver = self.occupied.remove(at).connection;
            let (count, census) = self.pools.entry(leaver.pool).or_default();
            *count -= 1;
            census.remove_one(leaver.host);
        }
        if room.is_swap {
            self.swapping.push(room.pool);
        }
        self.count_in(room.pool, host);
    }

    /// The dialled peers that we have too many of. Those with which we joined stay while they ask for something,
    /// if we `have_just_synced`.
    pub(super) fn surplus(&self, have_just_synced: bool) -> Vec<PeerId> {
        let mut surplus = Vec::new();
        for pool in [Pool::Servers, Pool::Fellows, Pool::Near] {
            let is_served =
                |slot: &Slot| pool != Pool::Servers && have_just_synced && !self.is_idle(slot);
            let mut may_go: Vec<_> = self.unproven(pool).filter(|slot| !is_served(slot)).collect();
            // One peer of each subnet is as likely to stay as a peer that is alone in its own.
            let mut before = Census::default();
            may_go.sort_by_cached_key(|slot| {
                let Connection { host, peer, .. } = slot.connection;
                before.add(host, 1);
                (!slot.is(Reputation::Useless), Reverse(before.share(host)), self.draw.ticket(peer))
            });
            let most = self.demand.size(pool).most;
            let staying = match pool {
                Pool::Servers if self.is_probation_running() => most + EXTRA_SERVERS,
                // A lone server could withhold a block. So a second stays until a caller claims its slot.
                Pool::Servers if may_go.iter().all(|it| it.is(Reputation::Useful)) => most.max(2),
                _ => most,
            };
            may_go.truncate(self.count(pool).saturating_sub(staying));
            surplus.extend(may_go.iter().map(|slot| slot.connection.peer));
        }
        surplus
    }

    /// The pools that `newcomer` belongs in. Its address is that of its connection, so it cannot claim to be near.
    fn pools_of(&self, newcomer: Newcomer) -> impl Iterator<Item = Pool> + Clone {
        let is_near = self.table.is_near(newcomer.host);
        let is_server = newcomer.node.holds_state();
        // A joiner that could turn into a server during our dial would get a server's slot out of turn.
        let is_fellow =
            (!is_server || newcomer.node.is_dialled_as_joiner()) && !self.demand.has_synced;
        let pools = match newcomer.call {
            Some(_) => [
                (Pool::NearCallers, is_near),
                (Pool::ServerCallers, is_server),
                (Pool::Callers, true),
            ],
            None => {
                [(Pool::Near, is_near), (Pool::Servers, !is_fellow), (Pool::Fellows, is_fellow)]
            }
        };
        pools.into_iter().filter(|(_, belongs)| *belongs).map(|(pool, _)| pool)
    }

    /// A slot by which `pool` may grow. While no peer is useful, that of a useless one is as good as empty.
    fn vacancy(&self, pool: Pool, newcomer: Newcomer) -> Option<Room> {
        if self.count(pool) >= self.demand.size(pool).most {
            return None;
        }
        if !self.is_full() {
            return Some(Room::empty(pool));
        }
        let has_claim = self.count(pool) < self.kept(pool)
            || (pool == self.demand.main_pool() && !newcomer.node.has_disappointed());
        // Servers replace their own useless peers first.
        let has_claim = has_claim
            && !(pool == Pool::Servers && self.members(pool).any(|slot| self.is_spent(slot)));
        let others = self.pools.keys().filter(|other| ![pool, Pool::Static].contains(other));
        let may_go = others.flat_map(|&other| {
            let is_borrowed = has_claim && self.count(other) > self.kept(other);
            self.unproven(other)
                .filter(move |slot| is_borrowed || (self.starving && self.is_spent(slot)))
        });
        let leaver = may_go.min_by_key(|slot| {
            (slot.worth(), Reverse(self.share_of(slot)), self.draw.ticket(slot.connection.peer))
        });
        Some(leaver?.given_to(pool))
    }

    fn mark_proven(&mut self) {
        let Self { now, demand, .. } = *self;
        let is_useful = |slot: &&mut Slot| slot.is(Reputation::Useful) && !slot.node.is_static();
        let mut useful: Vec<_> = self.occupied.iter_mut().filter(is_useful).collect();
        if demand.needs_peers {
            useful
                .sort_by_key(|slot| (Reverse(slot.connection.rate(now)), slot.connection.inbound));
            useful.into_iter().take(demand.proven()).for_each(|slot| slot.is_proven = true);
            return;
        }
        useful.sort_by_key(|slot| (slot.connection.pool, Reverse(slot.connection.delivered_at)));
        for peers in useful.chunk_by_mut(|a, b| a.connection.pool == b.connection.pool) {
            let Connection { pool, delivered_at, .. } = peers[0].connection;
            let is_last =
                peers.get(1).is_none_or(|next| next.connection.delivered_at < delivered_at);
            // It must not shut all other callers out.
            peers[0].is_proven = is_last && (pool != Pool::Callers || demand.size(pool).most > 1);
        }
    }

    /// Whether a node that no longer needs peers still keeps its extra servers. One reply must not win the newest
    /// a slot from a peer that may be hard to find again, so that has time to deliver, and twice that if it does.
    fn is_probation_running(&self) -> bool {
        let Some(newest) = self.members(Pool::Servers).last() else { return false };
        let Connection { peer, since, .. } = newest.connection;
        let mut older = self.members(Pool::Servers).filter(|slot| slot.connection.peer != peer);
        let is_contested = older.any(|slot| slot.connection.delivered_at > Some(since));
        !self.demand.needs_peers
            && self.now < since + if is_contested { 2 * MIN_STAY } else { MIN_STAY }
    }

    fn kept(&self, pool: Pool) -> usize {
        let needs_peers =
            self.demand.needs_peers || (pool == Pool::Servers && self.is_probation_running());
        Demand { needs_peers, ..self.demand }.size(pool).kept
    }

    /// Whether it has had its chance, and is useless.
    fn is_spent(&self, slot: &Slot) -> bool {
        let stay = if self.starving { FEW_ROUND_TRIPS } else { MIN_STAY };
        slot.is(Reputation::Useless) && self.now >= slot.connection.since + stay
    }

    fn is_idle(&self, slot: &Slot) -> bool {
        slot.connection.asked_at.is_none_or(|at| self.now >= at + IDLE_TIME)
    }

    fn members(&self, pool: Pool) -> impl Iterator<Item = &Slot<'a>> {
        self.occupied.iter().filter(move |slot| slot.connection.pool == pool)
    }

    fn unproven(&self, pool: Pool) -> impl Iterator<Item = &Slot<'a>> {
        self.members(pool).filter(|slot| !slot.is_proven)
    }

    fn is_full(&self) -> bool {
        self.pools.values().map(|(count, _)| count).sum::<usize>() >= self.demand.max_peers
    }

    pub(super) fn count(&self, pool: Pool) -> usize {
        self.pools.get(&pool).map_or(0, |(count, _)| *count)
    }

    fn share(&self, pool: Pool, host: Host) -> Share {
        self.pools.get(&pool).map(|(_, census)| census.share(host)).unwrap_or_default()
    }

    fn share_of(&self, slot: &Slot) -> Share {
        self.share(slot.connection.pool, slot.connection.host)
    }

    fn count_in(&mut self, pool: Pool, host: Host) {
        let (count, census) = self.pools.entry(pool).or_default();
        *count += 1;
        census.add(host, 1);
    }
}
