//! Whom to dial. A node is dialled when a slot is free, or when a peer would give way to it. That
//! peer stays until the new one has answered, so a failed dial costs nothing.
//!
//! Nodes of one rank are dialled a subnet at a time, starting with the subnets that have had the
//! fewest of our slots. A peer that disappointed us still counts against its subnet once it is gone.

use std::cmp::Reverse;
use std::time::Duration;

use super::demand::Demand;
use super::liars::Barred;
use super::node::Rank;
use super::slots::{Newcomer, Room, Slot, Slots};
use super::table::Table;
use crate::census::{Census, Share};
use crate::identity::{Contact, NodeId};

/// Enough for a joiner to dial all its peers at once. It bounds the sockets that dials hold.
const MAX_DIALS: usize = 64;

/// This many more are for nodes that have been useful, and for the first of each subnet, so that
/// records of nodes that never answer cannot make those wait.
const RESERVED_DIALS: usize = 16;

/// A dial that takes longer than this no longer keeps a slot from other candidates.
const SLOW_DIAL: Duration = Duration::from_secs(1);

/// While we need peers, one dial in this many goes to the node that has waited longest, whatever its
/// rank. Otherwise a stream of new strangers could keep a misjudged node out for ever.
const FAIR_TURN: u64 = 4;

/// Nodes that are discovered within one such period have waited equally long for their first dial.
/// Every joiner hears first of the same few nodes in the bootnodes' tables, so the order of
/// discovery must not decide.
const DISCOVERY_PERIOD_SECONDS: u64 = 30;

/// A joiner that has servers in a quarter of its slots dials a node that is not known to hold state
/// only this often. In a crowd those are other joiners, and each try costs both sides a handshake.
const STRANGER_INTERVAL: Duration = Duration::from_secs(2);

/// While some peer is useful, a peer is swapped for one of a suspect subnet only this often. Each new
/// peer is given work before it is found out, and new identities would never run out.
const SUSPECT_INTERVAL: Duration = Duration::from_secs(5);

/// A node whose back-off has ended.
struct Candidate {
    id: NodeId,
    contact: Contact,
    newcomer: Newcomer,
    /// When its back-off ended, or else the end of the period in which it was discovered.
    due: Duration,
    is_untried: bool,
    /// How many nodes of its subnet and of its host have been dialled, or will be before it.
    turn: Share,
}

/// What a round of dialling is decided from.
pub(super) struct Round<'a> {
    pub(super) now: Duration,
    pub(super) demand: Demand,
    pub(super) table: &'a Table,
    pub(super) slots: Slots,
    pub(super) barred: Barred,
    pub(super) starving: bool,
    /// Whether nodes that are not known to hold state are worth dialling at all.
    pub(super) wants_strangers: bool,
}

pub(super) struct DialScheduler {
    local: NodeId,
    dials: u64,
    /// When a node that is not known to hold state may next be dialled, if we have servers enough.
    next_stranger: Duration,
    next_suspect: Duration,
}

impl DialScheduler {
    pub(super) fn new(local: NodeId) -> Self {
        Self { local, dials: 0, next_stranger: Duration::ZERO, next_suspect: Duration::ZERO }
    }

    /// The nodes to dial now.
    pub(super) fn choose(&mut self, mut round: Round) -> Vec<Contact> {
        let Round { now, demand, starving, .. } = round;
        let has_servers = demand.needs_peers && round.slots.servers() > demand.max_peers / 4;
        let under_way = reserve_for_dials_under_way(&mut round);
        let (mut candidates, mut chosen) = (self.candidates(&round), Vec::new());
        while under_way + chosen.len() < MAX_DIALS + RESERVED_DIALS
            && let Some(Candidate { contact, newcomer, turn, .. }) =
                self.pick(demand, &mut candidates)
        {
            let is_paced = has_servers && !newcomer.holds_state;
            let may_use_reserve = newcomer.rank >= Rank::Useful || turn.subnet == 0;
            let lacks_dial = under_way + chosen.len() >= MAX_DIALS && !may_use_reserve;
            if lacks_dial || (is_paced && now < self.next_stranger) {
                continue;
            }
            let is_suspect = round.slots.is_suspect(newcomer.host);
            let is_time = !is_suspect || now >= self.next_suspect;
            let may_swap = |slot: &Slot| starving || (is_time && is_worth_a_swap(newcomer, slot));
            let Some(room) = round.slots.for_dialled(newcomer, may_swap) else { continue };
            round.slots.reserve(newcomer.host, room);
            if is_paced {
                self.next_stranger = now + STRANGER_INTERVAL;
            }
            if is_suspect && matches!(room, Room::Displace(_)) {
                self.next_suspect = now + SUSPECT_INTERVAL;
            }
            self.dials += 1;
            chosen.push(contact);
        }
        chosen
    }

    /// The nodes that may be dialled, the best last.
    fn candidates(&self, round: &Round) -> Vec<Candidate> {
        let idle = round.table.nodes().filter(|(_, node)| node.is_idle());
        let mut candidates: Vec<_> = idle
            .filter_map(|(id, node)| {
                let (due, is_untried) = (node.due(round.starving), node.is_untried());
                let contact = node.contact().filter(|_| due <= round.now)?;
                let newcomer = Newcomer::new(node, node.host()?);
                if newcomer.rank != Rank::Static && round.barred.contains(newcomer.host) {
                    return None;
                }
                let period_end = (due.as_secs() + 1).next_multiple_of(DISCOVERY_PERIOD_SECONDS);
                let due = if is_untried { Duration::from_secs(period_end) } else { due };
                Some(Candidate { id, contact, newcomer, due, is_untried, turn: Share::default() })
            })
            .filter(|candidate| round.wants_strangers || candidate.newcomer.rank >= Rank::Server)
            .collect();
        // Ties go by the distance from our own id, so that different nodes choose differently.
        // The nearest go first: discovery knows those best, and nobody else has the same ones.
        candidates.sort_by_cached_key(|it| {
            (it.newcomer.rank, it.is_untried, Reverse(it.due), Reverse(it.id ^ self.local))
        });
        // Failed dials are not counted, because anyone can sign a record that names any address.
        let tried = round.table.nodes().filter_map(|(_, node)| match node.is_idle() {
            true => node.proven_host().filter(|_| node.has_disappointed()),
            false => node.host(),
        });
        let mut census = Census::count(tried);
        for candidate in candidates.iter_mut().rev() {
            candidate.turn = census.share(candidate.newcomer.host);
            census.add(candidate.newcomer.host, 1);
        }
        candidates.sort_by_key(|candidate| (candidate.newcomer.rank, Reverse(candidate.turn)));
        candidates
    }

    fn pick(&self, demand: Demand, candidates: &mut Vec<Candidate>) -> Option<Candidate> {
        if demand.needs_peers && self.dials % FAIR_TURN == FAIR_TURN - 1 {
            let longest = (0..candidates.len()).rev().min_by_key(|&at| candidates[at].due)?;
            return Some(candidates.remove(longest));
        }
        candidates.pop()
    }
}

/// Reserves a slot for each dial that should succeed soon, and returns the number of all dials.
fn reserve_for_dials_under_way(round: &mut Round) -> usize {
    let mut under_way = 0;
    for (_, node) in round.table.nodes() {
        let Some(since) = node.dialling_since() else { continue };
        under_way += 1;
        if round.now < since + SLOW_DIAL
            && node.connection().is_none()
            && let Some(host) = node.host()
            && let Some(room) = round.slots.for_dialled(Newcomer::new(node, host), |_| true)
        {
            round.slots.reserve(host, room);
        }
    }
    under_way
}

/// Whether `newcomer` is worth the slot of another while some peer is useful. A liar is not. Nor is
/// a joiner worth a server that was found useless, which in a crowd is often only busy.
fn is_worth_a_swap(newcomer: Newcomer, slot: &Slot) -> bool {
    newcomer.rank > Rank::Liar && (newcomer.holds_state || slot.initial_rank < Rank::Server)
}
