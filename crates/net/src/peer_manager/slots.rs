//! Who gets a slot, and who is disconnected to free one.
//!
//! A free slot goes to anyone, so a network on one address loses nothing. When none is free, a peer
//! gives way for one of these reasons:
//!
//! - Its subnet has at least two slots more than the newcomer's, or within one subnet its host has.
//!   So however many identities a subnet has, it keeps only an equal share against others who want
//!   one. While we need peers the fastest half of those that we dialled are exempt, or else anyone
//!   with enough subnets could displace honest servers that happen to share one.
//! - It is useless, or the newcomer is more promising than it was when it came.
//! - It has the slot of a useful peer that was lost and is back, and has not been useful itself. That is the
//!   only slot which past service wins, so a gang gains none by leaving and coming back.
//! - We dialled it, a swap is due, and it has drawn the lowest ticket. The same fastest half are
//!   exempt. That is all that speed earns, and a synced node takes no notice of it. That exempts only the
//!   one that delivered last, which may be the only one with new blocks. If it dials only one, a newcomer must
//!   first stand a trial beside it.
//! - We dialled it before discovery had seen much of the network, and all such slots are drawn again.
//!   So is that of a peer that has delivered its quota. Peers that share a subnet are left to the first rule.
//! - It dialled us, and has had its turn. Peers that ask for nothing go first, and those that have been
//!   connected longest stay, since they were there before any attack. So does one that delivered last.

use std::cmp::Reverse;
use std::net::Ipv4Addr;
use std::time::Duration;

use larkspur_wire::{Host, PeerId, Reputation};

use super::FEW_ROUND_TRIPS;
use super::demand::Demand;
use super::draw::Draw;
use super::node::{Connection, Node, Rank};
use super::table::Table;
use crate::census::{Census, Share};

/// How long even a useless or idle peer stays when another wants its slot, which paces the swapping.
/// While no peer is useful, a useless one has only a few round trips.
const MIN_STAY: Duration = Duration::from_secs(5);

/// A peer that has sent no request for this long is idle. A follower asks each of its peers for a block
/// only now and then.
const IDLE_TIME: Duration = Duration::from_secs(30);

/// A peer that has waited for its slot, and uses it, is the last to be rotated out for this long, and then
/// only for another that has waited.
const AWAITED_STAY: Duration = Duration::from_secs(60);

/// A newcomer's trial lasts this long if the peer beside it still delivers, and otherwise until it has settled.
/// It is well under the time between swaps, so inbound peers get the slot back.
const LONG_TRIAL: Duration = Duration::from_secs(10);

/// One in this many of the inbound slots stays with the peers that have been connected longest.
const SENIOR_DIVISOR: usize = 4;

/// A node that wants a slot.
#[derive(Clone, Copy, Debug)]
pub(super) struct Newcomer {
    pub(super) host: Host,
    pub(super) rank: Rank,
    pub(super) holds_state: bool,
    /// The connection whose slot it may take back.
    pub(super) lost_peer: Option<PeerId>,
}

impl Newcomer {
    pub(super) fn new(now: Duration, node: &Node, host: Host) -> Self {
        let (rank, holds_state) = (node.expected_rank(), node.holds_state());
        Self { host, rank, holds_state, lost_peer: node.lost_peer(now) }
    }
}

/// An occupied slot.
#[derive(Clone, Copy, Debug)]
pub(super) struct PeerSlot {
    pub(super) connection: Connection,
    pub(super) rank: Rank,
    /// Its rank before any report on it. A newcomer that ranks higher need not wait for a report.
    pub(super) initial_rank: Rank,
    /// Whether it has stayed long enough to be dropped for being useless.
    is_settled: bool,
    /// Whether it is static, or one of the peers that we can least do without.
    is_protected: bool,
    /// Whether it is waiting to be swapped in a redraw.
    is_provisional: bool,
    /// How many slots its subnet and its host have.
    share: Share,
    /// Its subnet's, so that coming back under another key is no second chance.
    ticket: u64,
}

impl PeerSlot {
    fn is_outranked_by(&self, newcomer: Newcomer) -> bool {
        match self.rank {
            Rank::Useful | Rank::Static => false,
            Rank::Useless if self.is_settled => true,
            _ => newcomer.rank > self.initial_rank,
        }
    }

    /// Whether its subnet has `margin` slots more than the `share` of `host`. If the subnet is the
    /// same, the hosts are compared.
    fn has_more_than(&self, host: Host, share: Share, margin: u64) -> bool {
        if self.connection.host.subnet() == host.subnet() {
            self.share.host >= share.host + margin
        } else {
            self.share.subnet >= share.subnet + margin
        }
    }

    /// Whether giving it to `host`, which has `share`, would leave the shares no less even.
    fn is_as_crowded_as(&self, host: Host, share: Share) -> bool {
        self.connection.host == host || self.has_more_than(host, share, 1)
    }

    fn holds_state(&self) -> bool {
        self.rank.max(self.initial_rank) >= Rank::Server
    }
}

/// Where a newcomer can go.
#[derive(Clone, Copy, Debug)]
pub(super) enum Room {
    Free,
    /// This peer must be disconnected first.
    Displace(PeerSlot),
    /// The same, for the swap that is due.
    Swap(PeerSlot),
}

/// The slots at one moment. Changing it changes no connection, so dials can be planned on it.
pub(super) struct PeerSlots {
    now: Duration,
    demand: Demand,
    /// From the first to be given up to the last.
    occupied: Vec<PeerSlot>,
    /// The hosts of the dials for which a slot has been [reserved](Self::reserve).
    reserved: Vec<Host>,
    census: Census,
    starving: bool,
    is_swap_due: bool,
    is_redraw_due: bool,
}

impl PeerSlots {
    pub(super) fn new(
        now: Duration,
        demand: Demand,
        table: &Table,
        draw: Draw,
        starving: bool,
    ) -> Self {
        let min_stay = if starving { FEW_ROUND_TRIPS } else { MIN_STAY };
        let slot = |(node, connection): (&Node, Connection)| {
            let rank = node.rank(connection.reputation);
            PeerSlot {
                connection,
                rank,
                initial_rank: node.rank(Reputation::Unknown),
                is_settled: now >= connection.since + min_stay,
                is_protected: rank == Rank::Static,
                is_provisional: rank != Rank::Static && draw.is_provisional(connection),
                share: Share::default(),
                ticket: draw.ticket(connection.host.subnet()),
            }
        };
        let occupied = table.connections().map(slot).collect();
        let (reserved, census) = Default::default();
        let (is_swap_due, is_redraw_due) = (draw.is_swap_due(now, demand), draw.is_redraw_due(now));
        let mut slots =
            Self { now, demand, occupied, reserved, census, starving, is_swap_due, is_redraw_due };
        if demand.needs_peers {
            slots.protect_the_fastest();
        } else {
            slots.protect_the_last_to_deliver();
            slots.protect_those_beside_a_newcomer();
            slots.protect_the_inbound_source();
        }
        slots.recount();
        slots.occupied.sort_by_key(|slot| {
            (slot.rank, slot.initial_rank, Reverse(slot.share), slot.connection.since)
        });
        slots
    }

    pub(super) fn is_full(&self) -> bool {
        self.occupied.len() + self.reserved.len() >= self.demand.max_peers
    }

    /// How many peers hold state and have not disappointed us.
    pub(super) fn servers(&self) -> usize {
        self.occupied.iter().filter(|slot| slot.rank >= Rank::Server).count()
    }

    /// The room for a node that we dial.
    pub(super) fn for_dialled(&self, newcomer: Newcomer) -> Option<Room> {
        let has_all_dials = !self.demand.needs_peers && self.dialled() >= self.demand.dials();
        if newcomer.rank == Rank::Static || !(has_all_dials || self.is_full()) {
            return Some(Room::Free);
        }
        if let Some(room) = self.for_return(newcomer) {
            return Some(room);
        }
        // A joiner is not worth a server that was found useless, which in a crowd is often only busy.
        let eligible = |slot: &PeerSlot| {
            (self.starving || newcomer.holds_state || slot.initial_rank < Rank::Server)
                && !(has_all_dials && slot.connection.inbound)
        };
        let is_outranked = |slot: &PeerSlot| {
            slot.is_outranked_by(newcomer)
                && (self.starving || self.is_promising(newcomer, slot))
                && (!has_all_dials || slot.rank == Rank::Useless)
        };
        let has_excess = newcomer.holds_state && self.inbound() > self.demand.max_inbound();
        let is_excess =
            |slot: &PeerSlot| has_excess && slot.connection.inbound && !slot.is_protected;
        let outranked = self.first(|slot| eligible(slot) && is_outranked(slot));
        // When the chain has halted, every node finds all its peers useless. At a joiner's pace they would
        // spend their processors on each other's handshakes.
        if self.starving && self.demand.is_behind() {
            let room = outranked.or_else(|| self.for_swap(newcomer, eligible));
            if let Some(Room::Displace(slot) | Room::Swap(slot)) = room {
                return self.is_redraw_due.then_some(Room::Swap(slot));
            }
        }
        outranked
            .or_else(|| self.most_crowded(newcomer, eligible))
            .or_else(|| self.first(|slot| eligible(slot) && is_excess(slot)))
            .or_else(|| self.for_swap(newcomer, eligible))
    }

    /// The slot that `newcomer` had until it was lost.
    fn for_return(&self, newcomer: Newcomer) -> Option<Room> {
        let lost_peer = newcomer.lost_peer.filter(|_| self.demand.needs_peers)?;
        self.first(|slot| {
            slot.connection.stands_in_for == Some(lost_peer) && slot.rank < Rank::Useful
        })
    }

    /// Whether there is room for the best newcomer that is neither static nor lost: a server from a new subnet.
    pub(super) fn has_room_for_any(&self) -> bool {
        let host = Host::of(Ipv4Addr::BROADCAST.into());
        let best = Newcomer { host, rank: Rank::Server, holds_state: true, lost_peer: None };
        self.for_dialled(best).is_some()
    }

    /// Whether `newcomer` may have `slot` without waiting for a swap. A new peer is given work before it
    /// is found out, and identities never run out, so it is judged by the servers that its subnet has.
    /// To take from a less crowded subnet most of those must be useful.
    fn is_promising(&self, newcomer: Newcomer, slot: &PeerSlot) -> bool {
        let servers = self.occupied.iter().filter(|slot| {
            slot.connection.host.subnet() == newcomer.host.subnet() && slot.holds_state()
        });
        let count = |rank| servers.clone().filter(|slot| slot.rank == rank).count();
        let is_fair = slot.is_as_crowded_as(newcomer.host, self.census.share(newcomer.host));
        newcomer.rank > Rank::Useless
            && count(Rank::Useless) <= count(Rank::Useful)
            && (is_fair || 2 * count(Rank::Useful) >= servers.clone().count())
    }

    /// The peer that is swapped for `newcomer`, if a swap is due or no peer is useful. It leaves the
    /// subnets' shares no less even, and only a server takes the place of a peer that is not useless.
    /// An inbound peer goes if no other may, or else it could leave us none but protected ones.
    fn for_swap(&self, newcomer: Newcomer, eligible: impl Fn(&PeerSlot) -> bool) -> Option<Room> {
        let share = self.census.share(newcomer.host);
        // The one node that could bring us up to date may once have been found useless.
        let is_server =
            newcomer.rank == Rank::Server || (newcomer.holds_state && self.demand.is_behind());
        let may_go = |slot: &&PeerSlot| {
            let is_due =
                self.is_swap_due || (self.starving && self.now >= slot.connection.since + MIN_STAY);
            let is_redrawn = self.is_redraw_due && slot.is_provisional && slot.share.subnet == 1;
            // Those who dial us could hand a slot on whenever its stay is over, and so keep it from every swap.
            let has_stayed = slot.is_settled || slot.connection.inbound;
            (is_redrawn || (is_due && has_stayed && !slot.is_protected))
                && eligible(slot)
                && slot.is_as_crowded_as(newcomer.host, share)
                && (slot.rank == Rank::Useless || is_server)
        };
        let order = |slot: &&PeerSlot| {
            let Connection { inbound, since, .. } = slot.connection;
            // A redraw often begins again before it has ended, and those dialled first are everybody's.
            let ticket = if slot.is_provisional { None } else { Some(slot.ticket) };
            (inbound, slot.rank > Rank::Useless, ticket, since)
        };
        self.occupied.iter().filter(may_go).min_by_key(order).copied().map(Room::Swap)
    }

    /// The room that a node which dialled us is entitled to at once.
    pub(super) fn for_inbound(&self, newcomer: Newcomer) -> Option<Room> {
        let has_all_inbound = self.inbound() >= self.demand.max_inbound();
        if newcomer.rank == Rank::Static || !(has_all_inbound || self.is_full()) {
            return Some(Room::Free);
        }
        self.most_crowded(newcomer, |slot| slot.connection.inbound || !has_all_inbound)
    }

    /// The room that a synced node has for the first peer of a subnet that has not had a turn lately.
    pub(super) fn for_first_turn(&self, newcomer: Newcomer) -> Option<Room> {
        let is_first = !self.demand.needs_peers && self.census.share(newcomer.host).subnet == 0;
        let slot = self.next_to_rotate(newcomer).filter(|_| is_first)?;
        (slot.rank < Rank::Useful && self.is_idle(&slot) && self.has_had_turn(&slot))
            .then_some(Room::Displace(slot))
    }

    /// The room that a node which dialled us may have when slots are next rotated.
    pub(super) fn for_rotation(&self, newcomer: Newcomer, has_waited: bool) -> Option<Room> {
        let slot = self.next_to_rotate(newcomer)?;
        (has_waited || !self.is_owed_its_stay(&slot)).then_some(Room::Displace(slot))
    }

    /// Makes a swap due for a node that was dialled at `since`. The peers that have overtaken it may go too,
    /// but not those that were dialled before it, or each of a row of slow dials would throw out the last.
    pub(super) fn allow_swap(&mut self, since: Duration) {
        (self.is_swap_due, self.is_redraw_due) = (true, true);
        for slot in &mut self.occupied {
            slot.is_settled |= slot.connection.dialled_at > Some(since);
        }
    }

    /// Counts `room` as taken by a dial to `host`.
    pub(super) fn reserve(&mut self, host: Host, room: Room) {
        if matches!(room, Room::Swap(_)) {
            (self.is_swap_due, self.is_redraw_due) = (false, false);
        }
        if let Room::Displace(displaced) | Room::Swap(displaced) = room {
            self.occupied.retain(|slot| slot.connection.peer != displaced.connection.peer);
        }
        self.reserved.push(host);
        self.recount();
    }

    /// The dialled peers that we have too many of, the first to be dropped first. Useless peers go
    /// first, then those that share a subnet with another, and then the lowest tickets.
    pub(super) fn surplus(&self) -> Vec<PeerSlot> {
        let dialled = |slot: &&PeerSlot| !slot.connection.inbound && slot.rank != Rank::Static;
        let mut better = Census::default();
        let mut surplus: Vec<_> = (self.occupied.iter().rev().filter(dialled))
            .map(|&slot| {
                better.add(slot.connection.host, 1);
                (slot, better.share(slot.connection.host))
            })
            .collect();
        surplus.reverse();
        surplus.sort_by_key(|&(slot, nth)| {
            (slot.is_protected, slot.rank > Rank::Useless, Reverse(nth), slot.ticket)
        });
        surplus.truncate(surplus.len().saturating_sub(self.demand.dials()));
        surplus.into_iter().map(|(slot, _)| slot).filter(|slot| !slot.is_protected).collect()
    }

    /// The peer whose turn is over. It is never of a subnet with no more slots than the newcomer's.
    fn next_to_rotate(&self, newcomer: Newcomer) -> Option<PeerSlot> {
        let has_all_inbound = self.inbound() >= self.demand.max_inbound();
        let share = self.census.share(newcomer.host);
        // A synced node needs none of its inbound peers, and in time all have been useful to it.
        let kept = if self.demand.needs_peers { Rank::Useful } else { Rank::Static };
        let seniors = self.seniors();
        let may_go = |slot: &&PeerSlot| {
            slot.rank < kept
                && !(slot.connection.inbound && slot.is_protected)
                && (slot.connection.inbound || !has_all_inbound)
                && slot.is_as_crowded_as(newcomer.host, share)
                && (self.has_had_turn(slot) || slot.is_outranked_by(newcomer))
                && !seniors.contains(&slot.connection.peer)
        };
        let order = |slot: &&PeerSlot| {
            // Of those that are owed their stay, the one that came first goes first.
            let owed_since = self.is_owed_its_stay(slot).then_some(slot.connection.since);
            (owed_since, slot.rank >= Rank::Useful, !self.is_idle(slot), !self.has_had_turn(slot))
        };
        self.occupied.iter().filter(may_go).min_by_key(order).copied()
    }

    fn is_owed_its_stay(&self, slot: &PeerSlot) -> bool {
        let stay = if self.is_idle(slot) { MIN_STAY } else { AWAITED_STAY };
        slot.connection.has_waited && self.now < slot.connection.since + stay
    }

    fn has_had_turn(&self, slot: &PeerSlot) -> bool {
        slot.connection.inbound && self.now >= slot.connection.since + MIN_STAY
    }

    fn is_idle(&self, slot: &PeerSlot) -> bool {
        slot.connection.asked_at.is_none_or(|at| self.now >= at + IDLE_TIME)
    }

    /// The inbound peers that a synced node has had longest.
    fn seniors(&self) -> Vec<PeerId> {
        let inbound = self.occupied.iter().map(|slot| slot.connection).filter(|it| it.inbound);
        let mut inbound: Vec<_> = inbound.filter(|_| !self.demand.needs_peers).collect();
        inbound.sort_by_key(|connection| (connection.since, connection.peer));
        inbound.iter().take(self.demand.max_inbound() / SENIOR_DIVISOR).map(|it| it.peer).collect()
    }

    fn inbound(&self) -> usize {
        self.occupied.iter().filter(|slot| slot.connection.inbound).count()
    }

    fn dialled(&self) -> usize {
        self.occupied.len() - self.inbound() + self.reserved.len()
    }

    fn first(&self, gives_way: impl Fn(&PeerSlot) -> bool) -> Option<Room> {
        self.occupied.iter().copied().find(gives_way).map(Room::Displace)
    }

    /// The worst peer of the most crowded subnet, if `newcomer` makes the shares more even.
    fn most_crowded(
        &self,
        newcomer: Newcomer,
        eligible: impl Fn(&PeerSlot) -> bool,
    ) -> Option<Room> {
        let share = self.census.share(newcomer.host);
        let gives_way = |slot: &&PeerSlot| {
            // A peer that we may need state from is not exchanged for one that has none.
            let is_needed = self.demand.needs_peers || !slot.connection.inbound;
            slot.has_more_than(newcomer.host, share, 2)
                && !slot.is_protected
                && (newcomer.holds_state || !(is_needed && slot.holds_state()))
                && eligible(slot)
        };
        let slot = self.occupied.iter().filter(gives_way).min_by_key(|slot| Reverse(slot.share))?;
        Some(Room::Displace(*slot))
    }

    /// Protects useful peers in half of the slots that inbound peers leave us.
    fn protect_the_fastest(&mut self) {
        let protected =
            (self.demand.dials() - self.inbound().min(self.demand.max_inbound())).div_ceil(2);
        let mut dialled: Vec<_> = (self.occupied.iter_mut())
            .filter(|slot| !slot.connection.inbound && slot.rank == Rank::Useful)
            .collect();
        dialled
            .sort_by_key(|slot| (Reverse(slot.connection.rate(self.now)), slot.connection.since));
        for slot in dialled.into_iter().take(protected) {
            slot.is_protected = true;
        }
    }

    /// Protects the useful dialled peer that has delivered since any other did, or is the only one.
    fn protect_the_last_to_deliver(&mut self) {
        let mut dialled: Vec<_> = (self.occupied.iter_mut())
            .filter(|slot| !slot.connection.inbound && slot.rank >= Rank::Useful)
            .collect();
        dialled.sort_by_key(|slot| slot.connection.delivered_at);
        let Some(last) = dialled.pop() else { return };
        let delivered_at = last.connection.delivered_at;
        if dialled.last().is_none_or(|other| other.connection.delivered_at < delivered_at) {
            last.is_protected = true;
        }
    }

    /// Protects the useful dialled peers while a later one is on trial, if only one of them can stay. Otherwise one
    /// reply would win it that slot, and the peer that had it may be hard to find again.
    fn protect_those_beside_a_newcomer(&mut self) {
        let is_dialled = |slot: &PeerSlot| !slot.connection.inbound && slot.rank != Rank::Static;
        let dialled = self.occupied.iter().filter(|slot| is_dialled(slot));
        let newest = dialled.map(|slot| slot.connection.since).max();
        let Some(newest) = newest.filter(|_| self.demand.dials() == 1) else { return };
        for slot in self.occupied.iter_mut().filter(|slot| is_dialled(slot)) {
            let Connection { since, delivered_at, .. } = slot.connection;
            let Some(delivered_at) = delivered_at else { continue };
            let trial = if delivered_at > newest { LONG_TRIAL } else { MIN_STAY };
            slot.is_protected |=
                slot.rank == Rank::Useful && since < newest && self.now < newest + trial;
        }
    }

    /// Protects a useful inbound peer that has delivered since any other peer did. It may be our only source of
    /// blocks, and we cannot dial it back. That would shut out all others if there were only one inbound slot.
    fn protect_the_inbound_source(&mut self) {
        let last = self.occupied.iter_mut().max_by_key(|slot| slot.connection.delivered_at);
        if let Some(slot) = last
            && slot.connection.inbound
            && slot.connection.delivered_at.is_some()
            && slot.rank == Rank::Useful
            && self.demand.max_inbound() > 1
        {
            slot.is_protected = true;
        }
    }

    fn recount(&mut self) {
        let connected = self.occupied.iter().map(|slot| slot.connection.host);
        self.census = Census::count(connected.chain(self.reserved.iter().copied()));
        for slot in &mut self.occupied {
            slot.share = self.census.share(slot.connection.host);
        }
    }
}
