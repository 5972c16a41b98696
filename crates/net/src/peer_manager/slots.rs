//! Who gets a slot, and who is disconnected to free one. Dials are planned by the same rule that admits them:
//!
//! 1. If a [pool](super::pools) that the newcomer belongs in is not at its most, it gets an empty slot, or one
//!    that another pool has borrowed from that one.
//! 2. Otherwise it can only replace a peer of its own pool: one whose subnet has two slots more than its
//!    own, one that is of no use, or one whose time is up.
//!
//! A *proven* peer goes only in a [redraw](super::draw). While we need peers those are the fastest half. A synced node takes no notice of
//! speed, and spares only the peer of each pool that delivered last, which may be the only one with new blocks.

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

/// A caller that has waited for its slot, and uses it, is the last to go for this long, and then only for
/// another that has waited.
const AWAITED_STAY: Duration = Duration::from_secs(60);

/// One in this many of a synced node's callers stay because they came first, and so before any attack.
const SENIOR_DIVISOR: usize = 4;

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
            return Some(Room { pool: Pool::Static, leaver: None, is_swap: false });
        }
        let mut pools = self.pools_of(newcomer);
        pools.clone().find_map(|pool| self.vacancy(pool, newcomer)).or_else(|| {
            pools.find_map(|pool| match pool {
                Pool::Servers => self.replace_server(newcomer),
                Pool::Fellows | Pool::Near => self.replace_fellow(pool, newcomer),
                Pool::Callers => self.replace_caller(newcomer),
                Pool::ServerCallers => self.most_crowded(pool, newcomer),
                Pool::Static | Pool::NearCallers => None,
            })
        })
    }

    /// Any empty slot, for a dial that is answered after its pool has filled or shrunk. The [surplus](Self::surplus)
    /// is dropped at random, where refusing it would leave us the peers that answered first.
    pub(super) fn spare_room(&self, newcomer: Newcomer) -> Option<Room> {
        let pool = self.pools_of(newcomer).last()?;
        (newcomer.call.is_none() && !self.is_full()).then_some(Room {
            pool,
            leaver: None,
            is_swap: false,
        })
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
            let extra = if pool == Pool::Servers && self.is_trial() { EXTRA_SERVERS } else { 0 };
            may_go.truncate(self.count(pool).saturating_sub(self.demand.size(pool).most + extra));
            surplus.extend(may_go.iter().map(|slot| slot.connection.peer));
        }
        surplus
    }

    /// The pools that `newcomer` belongs in. Its address is that of its connection, so it cannot claim to be near.
    fn pools_of(&self, newcomer: Newcomer) -> impl Iterator<Item = Pool> + Clone {
        let (is_near, is_server) = (self.table.is_near(newcomer.host), newcomer.node.holds_state());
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
            return Some(Room { pool, leaver: None, is_swap: false });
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

    fn replace_server(&self, newcomer: Newcomer) -> Option<Room> {
        let (pool, node) = (Pool::Servers, newcomer.node);
        let is_on_trial = self.count(pool) > self.demand.size(pool).most && self.is_trial();
        if is_on_trial || !(node.holds_state() || self.starving) {
            return None;
        }
        // Coming back restores what was lost and no more, so a gang gains no slot by leaving.
        let is_back = self.demand.needs_peers
            && node
                .useful_peers_when_lost(self.now)
                .is_some_and(|then| self.table.useful_peers() < then);
        let is_promising = self.starving || self.is_promising(newcomer);
        let is_of_no_use = |slot: &&Slot| {
            (is_back && !slot.node.has_served())
                || (is_promising && self.is_spent(slot) && self.may_take(newcomer, slot))
                || (node.holds_state() && !slot.node.holds_state())
        };
        let of_no_use = self.unproven(pool).filter(is_of_no_use);
        (of_no_use.min_by_key(|slot| (!slot.is(Reputation::Useless), Reverse(self.share_of(slot)))))
            .map(|slot| slot.given_to(pool))
            .or_else(|| self.most_crowded(pool, newcomer))
            .or_else(|| self.swap_server(newcomer))
    }

    /// Swaps a useless server, or else the oldest, if that leaves the subnets' shares no less even.
    fn swap_server(&self, newcomer: Newcomer) -> Option<Room> {
        let (pool, now) = (Pool::Servers, self.now);
        // A slow dial holds up no other, so a far node would lose every swap to one that was dialled after it.
        let overtaken = (newcomer.dialled_at)
            .filter(|at| self.demand.needs_peers && self.draw.swapped_at(pool) > *at);
        let is_due = self.is_swap_due(pool) || overtaken.is_some();
        let is_redraw_due =
            (self.draw.is_redraw_due(now) && !self.swapping.contains(&pool)) || overtaken.is_some();
        // The one node that could bring us up to date may once have been found useless.
        let is_welcome = !newcomer.node.has_disappointed() || self.demand.is_behind();
        let may_go = self.members(pool).filter(|slot| {
            let has_overtaken = overtaken.is_some() && slot.connection.dialled_at > overtaken;
            let is_redrawn =
                self.draw.is_provisional(slot.connection) && self.share_of(slot).subnet == 1;
            let is_time = has_overtaken || ((is_due || self.starving) && self.has_stayed(slot));
            ((is_time && !slot.is_proven) || (is_redraw_due && is_redrawn))
                && (is_welcome || slot.is(Reputation::Useless))
                && self.is_as_crowded(slot, newcomer.host)
        });
        may_go.min_by_key(|slot| !slot.is(Reputation::Useless)).map(Slot::swapped)
    }

    /// In a crowd every joiner is useless at first, so even those go only one at a time.
    fn replace_fellow(&self, pool: Pool, newcomer: Newcomer) -> Option<Room> {
        let is_due = self.demand.needs_peers && self.is_swap_due(pool);
        let may_go = self.unproven(pool).filter(|slot| {
            is_due
                && !slot.is(Reputation::Useful)
                && self.has_stayed(slot)
                && self.is_as_crowded(slot, newcomer.host)
        });
        self.most_crowded(pool, newcomer)
            .or_else(|| may_go.min_by_key(|slot| !slot.is(Reputation::Useless)).map(Slot::swapped))
    }

    /// A new subnet takes the slot of an idle caller at once. Any other gets the next swap, or waits its turn.
    fn replace_caller(&self, newcomer: Newcomer) -> Option<Room> {
        let (pool, needs_peers) = (Pool::Callers, self.demand.needs_peers);
        if let Some(room) = self.most_crowded(pool, newcomer) {
            return Some(room);
        }
        let seniors = if needs_peers { 0 } else { self.demand.size(pool).most / SENIOR_DIVISOR };
        let may_go = self.members(pool).skip(seniors).filter(|slot| {
            // A synced node needs none of its callers, and in time all have been useful to it.
            let is_needed = slot.is_proven || (needs_peers && slot.is(Reputation::Useful));
            !is_needed && self.has_stayed(slot) && self.is_as_crowded(slot, newcomer.host)
        });
        let owed_since = |slot: &Slot| {
            let Connection { has_waited, since, .. } = slot.connection;
            (has_waited && !self.is_idle(slot) && self.now < since + AWAITED_STAY).then_some(since)
        };
        let slot = may_go.min_by_key(|slot| {
            let worth = (slot.is(Reputation::Useful), !self.is_idle(slot), slot.node.holds_state());
            (owed_since(slot), worth, Reverse(self.share_of(slot)))
        })?;
        let is_spare = !needs_peers && self.is_idle(slot) && !slot.is(Reputation::Useful);
        match newcomer.call? {
            Turn::First if is_spare && self.share(pool, newcomer.host).subnet == 0 => {
                Some(slot.given_to(pool))
            }
            Turn::Due => Some(slot.swapped()),
            _ => (self.is_swap_due(pool) && owed_since(slot).is_none()).then(|| slot.swapped()),
        }
    }

    /// A peer of the most crowded subnet, if `newcomer` makes the shares more even.
    fn most_crowded(&self, pool: Pool, newcomer: Newcomer) -> Option<Room> {
        let crowded = self.unproven(pool).filter(|slot| self.has_more(slot, newcomer.host, 2));
        let leaver =
            crowded.min_by_key(|slot| (Reverse(self.share_of(slot)), slot.is(Reputation::Useful)));
        Some(leaver?.given_to(pool))
    }

    /// A new peer is given work before it is found out, and keys never run out. So a server is judged by the
    /// peers that its subnet has.
    fn is_promising(&self, newcomer: Newcomer) -> bool {
        let count =
            |reputation| self.servers_beside(newcomer).filter(|it| it.is(reputation)).count();
        !newcomer.node.has_disappointed() && count(Reputation::Useless) <= count(Reputation::Useful)
    }

    /// To take a useless server's slot from a less crowded subnet, half of the newcomer's must be useful.
    fn may_take(&self, newcomer: Newcomer, slot: &Slot) -> bool {
        let useful =
            || self.servers_beside(newcomer).filter(|it| it.is(Reputation::Useful)).count();
        self.starving
            || self.is_as_crowded(slot, newcomer.host)
            || 2 * useful() >= self.servers_beside(newcomer).count()
    }

    fn servers_beside(&self, newcomer: Newcomer) -> impl Iterator<Item = &Slot<'a>> {
        let subnet = newcomer.host.subnet();
        self.members(Pool::Servers).filter(move |slot| slot.connection.host.subnet() == subnet)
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
    fn is_trial(&self) -> bool {
        let Some(newest) = self.members(Pool::Servers).last() else { return false };
        let Connection { peer, since, .. } = newest.connection;
        let mut older = self.members(Pool::Servers).filter(|slot| slot.connection.peer != peer);
        let is_contested = older.any(|slot| slot.connection.delivered_at > Some(since));
        !self.demand.needs_peers
            && self.now < since + if is_contested { 2 * MIN_STAY } else { MIN_STAY }
    }

    fn kept(&self, pool: Pool) -> usize {
        let needs_peers = self.demand.needs_peers || (pool == Pool::Servers && self.is_trial());
        Demand { needs_peers, ..self.demand }.size(pool).kept
    }

    fn is_swap_due(&self, pool: Pool) -> bool {
        self.draw.is_swap_due(self.now, pool, self.demand) && !self.swapping.contains(&pool)
    }

    fn has_stayed(&self, slot: &Slot) -> bool {
        self.now >= slot.connection.since + MIN_STAY
    }

    /// Whether it has had its chance, and is useless.
    fn is_spent(&self, slot: &Slot) -> bool {
        let stay = if self.starving { FEW_ROUND_TRIPS } else { MIN_STAY };
        slot.is(Reputation::Useless) && self.now >= slot.connection.since + stay
    }

    fn is_idle(&self, slot: &Slot) -> bool {
        slot.connection.asked_at.is_none_or(|at| self.now >= at + IDLE_TIME)
    }

    /// Whether its subnet has `margin` more of its pool than that of `host`. Within one subnet, hosts are compared.
    fn has_more(&self, slot: &Slot, host: Host, margin: u64) -> bool {
        let (its, other) = (self.share_of(slot), self.share(slot.connection.pool, host));
        if slot.connection.host.subnet() == host.subnet() {
            its.host >= other.host + margin
        } else {
            its.subnet >= other.subnet + margin
        }
    }

    /// Whether giving `slot` to `host` would leave the shares no less even.
    fn is_as_crowded(&self, slot: &Slot, host: Host) -> bool {
        slot.connection.host == host || self.has_more(slot, host, 1)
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
