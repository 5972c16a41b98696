//! Whom to dial. A node is dialled when a slot is free, or when a peer would give way to it. That
//! peer stays until the new one has answered, so a failed dial costs nothing.
//!
//! Nodes of one rank are dialled a subnet at a time, starting with the subnets that have had the
//! fewest of our slots. A peer that disappointed us still counts against its subnet once it is gone,
//! and a node that we know only by hearsay counts for the subnet that told us of it. Ties are broken at
//! random among the first few in our [order](crate::order). A gang may have most of the nodes that we
//! know, but only its share of those. While a node with very few slots is behind in a small network, the
//! subnets take turns, so that chance cannot pass over the only one that is of use.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_wire::{Host, Subnet};

use super::FEW_ROUND_TRIPS;
use super::bans::Banned;
use super::demand::Demand;
use super::draw::Draw;
use super::node::{Node, Rank};
use super::slots::{Newcomer, PeerSlots};
use super::table::Table;
use crate::census::{Census, Share};
use crate::identity::Contact;
use crate::order::FIRST_FEW;

/// Enough for a joiner to dial all its peers at once. It bounds the sockets that dials hold.
const MAX_DIALS: usize = 64;

/// This many more are for static peers, and for the first of each subnet, so that
/// records of nodes that never answer cannot make those wait.
const RESERVED_DIALS: usize = 16;

/// While we need peers, one dial in this many goes to the node that has waited longest since it
/// last failed us. Otherwise a stream of new strangers could keep a misjudged node out for ever.
const FAIR_TURN: u64 = 4;

/// Another one in as many goes to a server that has been passed over for this long, bootnodes first. A gang
/// that is all the first few that we know, and is never found useless, would otherwise get every dial.
const PASSED_OVER: Duration = Duration::from_secs(600);

/// Subnets that began to wait in the same period of this length have waited equally long, and the draw
/// decides between them. So a gang cannot arrange its order.
const ROTA_PERIOD: Duration = Duration::from_secs(60);

/// Subnets take turns only at a node with at most this many slots, which knows no more than the first few.
/// A gang that is heard of first has a whole round to itself, and elsewhere the draw does better.
const ROTA_SLOTS: usize = 3;

/// A joiner that has servers in a quarter of its slots dials a node that is not known to hold state
/// only this often. In a crowd those are other joiners, and each try costs both sides a handshake.
const STRANGER_INTERVAL: Duration = Duration::from_secs(2);

/// A node whose back-off has ended.
struct Candidate {
    contact: Contact,
    newcomer: Newcomer,
    sponsor: Host,
    is_hearsay: bool,
    is_bootnode: bool,
    turned_away_at: Option<Duration>,
    failures: u32,
    /// When its back-off ended.
    due: Duration,
    ticket: u64,
    /// How many nodes of its sponsor's subnet and host have been dialled, or will be before it.
    turn: Share,
}

/// What a round of dialling is decided from.
pub(super) struct Round<'a> {
    pub(super) now: Duration,
    pub(super) demand: Demand,
    pub(super) table: &'a Table,
    pub(super) slots: PeerSlots,
    pub(super) banned: Banned,
    pub(super) draw: Draw,
    pub(super) starving: bool,
    /// Whether nodes that are not known to hold state are worth dialling at all.
    pub(super) wants_strangers: bool,
}

#[derive(Default)]
pub(super) struct DialScheduler {
    dials: u64,
    /// When a node that is not known to hold state may next be dialled, if we have servers enough.
    next_stranger: Duration,
    rota: Rota,
}

/// For each subnet, the [period](ROTA_PERIOD) since which it has waited for a dial. A new subnet goes to the back,
/// and a new key changes nothing. It is empty unless we are behind.
#[derive(Default)]
struct Rota(BTreeMap<Subnet, u64>);

impl Rota {
    fn update(&mut self, round: &Round, candidates: &[Candidate]) {
        if !round.demand.is_behind() || round.demand.max_peers > ROTA_SLOTS {
            return self.0.clear();
        }
        let hosts = round.table.nodes().filter_map(|(_, node)| node.host());
        let known: BTreeSet<_> = hosts.map(Host::subnet).collect();
        if known.len() > FIRST_FEW {
            return self.0.clear();
        }
        self.0.retain(|subnet, _| known.contains(subnet));
        for subnet in candidates.iter().filter_map(Self::subnet) {
            self.0.entry(subnet).or_insert(Self::period(round.now));
        }
    }

    /// The lowest is the first.
    fn place(&self, candidate: &Candidate) -> Option<u64> {
        self.0.get(&Self::subnet(candidate)?).copied()
    }

    fn on_dialled(&mut self, now: Duration, candidate: &Candidate) {
        if let Some(place) = Self::subnet(candidate).and_then(|it| self.0.get_mut(&it)) {
            *place = Self::period(now);
        }
    }

    /// Hearsay and nodes that have failed are left out, or others could use up a subnet's turns with them.
    fn subnet(candidate: &Candidate) -> Option<Subnet> {
        (!candidate.is_hearsay && candidate.failures == 0).then(|| candidate.sponsor.subnet())
    }

    fn period(now: Duration) -> u64 {
        now.as_secs() / ROTA_PERIOD.as_secs()
    }
}

impl DialScheduler {
    /// The nodes to dial now.
    pub(super) fn choose(&mut self, mut round: Round) -> Vec<Contact> {
        let Round { now, demand, .. } = round;
        let has_servers = demand.needs_peers && round.slots.servers() > demand.max_peers / 4;
        let under_way = reserve_for_dials_under_way(&mut round);
        let (mut candidates, mut chosen) = (candidates(&round, &mut self.rota), Vec::new());
        self.promote_passed_over(&round, &mut candidates);
        while under_way + chosen.len() < MAX_DIALS + RESERVED_DIALS
            && let Some(candidate) = self.pick(demand, &mut candidates)
        {
            let Candidate { contact, newcomer, turn, turned_away_at, .. } = candidate;
            let is_paced = has_servers && !newcomer.holds_state;
            let may_use_reserve = newcomer.rank == Rank::Static || turn.subnet == 0;
            let lacks_dial = under_way + chosen.len() >= MAX_DIALS && !may_use_reserve;
            if lacks_dial || (is_paced && now < self.next_stranger) {
                continue;
            }
            let Some(room) = round.slots.for_dialled(newcomer) else { continue };
            round.slots.reserve(newcomer.host, room);
            if is_paced {
                self.next_stranger = now + STRANGER_INTERVAL;
            }
            // It is the same turn as its last dial.
            if turned_away_at.is_none() {
                self.dials += 1;
            }
            self.rota.on_dialled(now, &candidate);
            chosen.push(contact);
            self.promote_passed_over(&round, &mut candidates);
        }
        chosen
    }

    /// If it is their turn, puts first the server that has been passed over for longest. Among few, the draw
    /// passes over nobody.
    fn promote_passed_over(&self, round: &Round, candidates: &mut [Candidate]) {
        let is_turn = round.demand.needs_peers && self.dials % FAIR_TURN == 1;
        if !is_turn || candidates.len() <= FIRST_FEW {
            return;
        }
        let passed_over = candidates.iter().enumerate().filter(|(_, it)| {
            round.now >= it.due + PASSED_OVER
                && it.newcomer.holds_state
                && round.slots.for_dialled(it.newcomer).is_some()
        });
        if let Some((at, _)) = passed_over.min_by_key(|(_, it)| (!it.is_bootnode, it.due)) {
            candidates[at..].rotate_left(1);
        }
    }

    fn pick(&self, demand: Demand, candidates: &mut Vec<Candidate>) -> Option<Candidate> {
        // Where all dials are slow, each swap has a second that comes too late, and that can be the
        // same turn every time.
        let owed = (0..candidates.len()).filter(|&at| candidates[at].turned_away_at.is_some());
        if demand.is_behind()
            && let Some(first) = owed.min_by_key(|&at| candidates[at].turned_away_at)
        {
            return Some(candidates.remove(first));
        }
        if demand.needs_peers && self.dials % FAIR_TURN == FAIR_TURN - 1 {
            let tried = (0..candidates.len()).filter(|&at| candidates[at].failures > 0);
            if let Some(longest) = tried.min_by_key(|&at| candidates[at].due) {
                return Some(candidates.remove(longest));
            }
        }
        candidates.pop()
    }
}

/// The nodes that may be dialled, the best last.
fn candidates(round: &Round, rota: &mut Rota) -> Vec<Candidate> {
    // Most rounds find no room, and should not cost more in a large network.
    let has_room = round.slots.has_room_for_any();
    let has_own_slot =
        |node: &Node| node.expected_rank() == Rank::Static || node.lost_peer(round.now).is_some();
    let idle =
        round.table.nodes().filter(|(_, node)| node.is_idle() && (has_room || has_own_slot(node)));
    let mut candidates: Vec<_> = idle
        .filter_map(|(id, node)| {
            let due = node.due(round.starving);
            Some(Candidate {
                contact: node.contact().filter(|_| due <= round.now)?,
                newcomer: Newcomer::new(round.now, node, node.host()?),
                sponsor: node.sponsor()?,
                is_hearsay: node.relay().is_some(),
                is_bootnode: node.is_bootnode(),
                turned_away_at: node.turned_away_at(),
                failures: node.failures(),
                due,
                ticket: round.draw.ticket(id),
                turn: Share::default(),
            })
        })
        .filter(|it| it.newcomer.rank == Rank::Static || !round.banned.contains(it.newcomer.host))
        .filter(|it| round.wants_strangers || it.newcomer.rank >= Rank::Server)
        .collect();
    if candidates.is_empty() {
        return candidates;
    }
    candidates
        .sort_by_key(|it| (it.newcomer.rank, Reverse(it.failures), !it.is_hearsay, it.ticket));
    // Failed dials count only against a relay, because anyone can sign a record that names any address.
    let tried = round.table.nodes().filter_map(|(_, node)| match node.is_idle() {
        true if node.has_disappointed() => node.proven_host(),
        true => node.relay().filter(|_| node.failures() > 0),
        false => node.sponsor(),
    });
    let mut census = Census::count(tried);
    for candidate in candidates.iter_mut().rev() {
        candidate.turn = census.share(candidate.sponsor);
        census.add(candidate.sponsor, 1);
    }
    let merit = |it: &Candidate| (it.newcomer.rank, Reverse((it.turn, it.failures, it.is_hearsay)));
    let order = round.table.order();
    candidates.sort_by_cached_key(|it| (merit(it), Reverse(order.place(it.sponsor))));
    rota.update(round, &candidates);
    for few in candidates.rchunks_mut(FIRST_FEW) {
        // The ticket is the subnet's, or the best of its many would put a crowded one first in every turn.
        few.sort_by_cached_key(|it| {
            (merit(it), Reverse(rota.place(it)), round.draw.ticket(it.sponsor.subnet()))
        });
    }
    candidates
}

/// Reserves a slot for each dial that should succeed soon, and returns the number of all dials. A slow
/// one keeps no slot from other candidates.
fn reserve_for_dials_under_way(round: &mut Round) -> usize {
    let mut under_way = 0;
    for (_, node) in round.table.nodes() {
        let Some(since) = node.dialling_since() else { continue };
        under_way += 1;
        if round.now < since + FEW_ROUND_TRIPS
            && node.connection().is_none()
            && let Some(host) = node.host()
            && let Some(room) = round.slots.for_dialled(Newcomer::new(round.now, node, host))
        {
            round.slots.reserve(host, room);
        }
    }
    under_way
}
