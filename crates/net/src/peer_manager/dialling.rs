//! Whom to dial, and how often. A node is dialled when it would get a slot. Any peer that has to make way
//! stays until the new one has answered, so a failed dial costs nothing.
//!
//! Subnets take turns. Those that have had the fewest of our slots go first, then the one that we dialled longest
//! ago, and then a secret order decides. A peer that disappointed us still counts against its subnet once it is
//! gone, and a node that we know only by hearsay counts for the subnet that told us of it.
//!
//! In a large network the turns go round the first few in our [order](crate::order). A gang may have most of the
//! nodes that we know, but only its share of those.

use std::net::Ipv4Addr;
use std::time::Duration;

use larkspur_wire::Host;

use super::FEW_ROUND_TRIPS;
use super::bans::Banned;
use super::dial_rate::DialRate;
use super::draw::Draw;
use super::node::Node;
use super::pools::{Demand, Pool};
use super::slots::{Newcomer, PeerSlots};
use super::table::Table;
use super::waits::Waits;
use crate::census::{Census, Share};
use crate::descriptors::SocketLimits;
use crate::identity::Contact;
use crate::order::FIRST_FEW;

/// A dial to a joiner keeps its slot for this long. Handshakes are slow while a crowd starts, and more dials
/// make them slower.
const FELLOW_PATIENCE: Duration = Duration::from_secs(2);

/// Enough for a joiner to dial all its peers at once.
const MIN_BURST: usize = 64;

/// One in this many of the sockets for dials is kept for the first node of each subnet, so that
/// records of nodes that never answer cannot make those wait.
const RESERVED_DIVISOR: usize = 5;

/// While we need peers, one dial in this many goes to the node that has waited longest among those that have failed
/// us or been passed over. Otherwise new strangers, or a gang that is all the first few, could get every dial.
const FAIR_TURN: u64 = 4;

/// A server has been passed over when it could have been dialled for this long.
const PASSED_OVER: Duration = Duration::from_secs(600);

/// The same for a bootnode while no peer is useful. To dial a table of dead records takes minutes.
const STARVING_PASSED_OVER: Duration = Duration::from_secs(10);

/// A node whose back-off has ended.
struct Candidate<'a> {
    contact: Contact,
    newcomer: Newcomer<'a>,
    sponsor: Host,
    /// When its back-off ended.
    due: Duration,
    /// How many nodes of its sponsor's subnet and host have been dialled, or will be before it.
    turn: Share,
}

/// What a round of dialling is decided from.
pub(super) struct Round<'a> {
    pub(super) now: Duration,
    pub(super) demand: Demand,
    pub(super) table: &'a Table,
    pub(super) slots: PeerSlots<'a>,
    pub(super) banned: Banned,
    pub(super) draw: &'a Draw,
    pub(super) waits: &'a Waits,
    pub(super) starving: bool,
}

pub(super) struct DialScheduler {
    /// How many sockets dials may hold. A static peer has its own.
    pub(super) max_dials: usize,
    dials: u64,
    rate: DialRate,
}

impl DialScheduler {
    pub(super) fn new() -> Self {
        Self { max_dials: SocketLimits::AMPLE.dials, dials: 0, rate: DialRate::default() }
    }

    /// The nodes to dial now.
    pub(super) fn choose(&mut self, mut round: Round) -> Vec<Contact> {
        self.rate.advance(round.now);
        let static_burst =
            MIN_BURST + round.table.nodes().filter(|(_, node)| node.is_static()).count();
        let mut under_way = round.reserve_for_dials_under_way();
        let mut candidates = round.candidates(self.may_dial(&round));
        let mut chosen = Vec::new();
        self.promote_longest_waiting(&round, &mut candidates);
        while let Some(Candidate { contact, newcomer, turn, .. }) = candidates.pop() {
            let reserved = if turn.subnet == 0 { 0 } else { self.max_dials / RESERVED_DIVISOR };
            let has_socket = under_way + reserved < self.max_dials;
            let is_static = newcomer.node.is_static();
            let is_allowed = if is_static {
                self.rate.allows(true, static_burst)
            } else {
                has_socket && self.may_dial(&round)
            };
            if is_allowed && let Some(room) = round.slots.room(newcomer) {
                round.slots.reserve(newcomer.host, room);
                chosen.push(contact);
                self.rate.pay(is_static);
                if !is_static {
                    under_way += 1;
                    self.dials += 1;
                    self.promote_longest_waiting(&round, &mut candidates);
                }
            }
        }
        chosen
    }

    /// A joiner's burst fills its slots at once even if half of its dials fail.
    fn may_dial(&self, Round { demand, .. }: &Round) -> bool {
        let servers = demand.size(Pool::Servers).most;
        let burst = if demand.has_synced { servers } else { MIN_BURST.max(2 * servers) };
        self.rate.allows(false, burst)
    }

    /// If the next dial is the [`FAIR_TURN`], puts the node that gets it first. A bootnode that was passed over
    /// has waited longest.
    fn promote_longest_waiting(&self, round: &Round, candidates: &mut [Candidate]) {
        if !round.demand.needs_peers || self.dials % FAIR_TURN != FAIR_TURN - 1 {
            return;
        }
        let is_passed_over =
            |it: &Candidate| round.now >= it.due + PASSED_OVER && it.newcomer.node.holds_state();
        let waiting = candidates.iter().enumerate().filter(|(_, it)| {
            (it.newcomer.node.failures() > 0 || is_passed_over(it))
                && !it.newcomer.node.is_static()
                && round.slots.room(it.newcomer).is_some()
        });
        let patience = if round.starving { STARVING_PASSED_OVER } else { PASSED_OVER };
        let is_first =
            |it: &Candidate| it.newcomer.node.is_bootnode() && round.now >= it.due + patience;
        if let Some((at, _)) = waiting.min_by_key(|(_, it)| (!is_first(it), it.due)) {
            candidates[at..].rotate_left(1);
        }
    }
}

impl<'a> Round<'a> {
    /// The nodes that may be dialled, the best last. Unless we `may_dial`, those are only static peers.
    fn candidates(&self, may_dial: bool) -> Vec<Candidate<'a>> {
        let is_wanted = self.wanted();
        let idle =
            self.table.nodes().filter(|(_, node)| node.is_idle() && (may_dial || node.is_static()));
        let mut candidates: Vec<_> = idle
            .filter_map(|(id, node)| {
                let newcomer = planned(node, node.host()?);
                let due = node.due(self.starving);
                let contact = node.contact().filter(|_| due <= self.now && is_wanted(newcomer))?;
                let promise = (node.has_disappointed(), !node.holds_state(), node.failures());
                let order = (!node.is_static(), promise, node.relay().is_some(), node.tried_at());
                let sponsor = node.sponsor()?;
                let turn = Share::default();
                Some((
                    (order, self.draw.ticket(id)),
                    Candidate { contact, newcomer, sponsor, due, turn },
                ))
            })
            .collect();
        candidates.sort_by_key(|(order, _)| *order);
        let mut candidates: Vec<_> = candidates.into_iter().map(|(_, it)| it).collect();
        if !candidates.is_empty() {
            self.take_turns(&mut candidates);
        }
        // Static peers come first.
        let statics = candidates.partition_point(|it| it.newcomer.node.is_static());
        let urgency = |it: &Candidate| it.newcomer.node.urgency(self.now);
        candidates[..statics].sort_by(|a, b| urgency(b).total_cmp(&urgency(a)));
        candidates.reverse();
        candidates
    }

    /// Tells which nodes are of a kind that there is room for. Most rounds find none, and should not cost more
    /// in a large network.
    fn wanted(&self) -> impl Fn(Newcomer) -> bool {
        let has_room = |holds_state, host| {
            self.slots.room(planned(&Node::stranger(holds_state), host)).is_some()
        };
        let elsewhere = Host::of(Ipv4Addr::BROADCAST.into());
        // A record may be out of date, so a node that is short of peers tries joiners too.
        let is_short = self.table.connections().count() < self.demand.size(Pool::Servers).most;
        let wants_joiners = !self.demand.has_synced || self.starving || is_short;
        let for_server = has_room(true, elsewhere);
        let for_joiner = has_room(false, elsewhere);
        let for_near = self.table.own_hosts().iter().any(|host| has_room(true, *host));
        move |Newcomer { node, host, .. }| {
            let has_room = (for_near && self.table.is_near(host))
                || node.useful_peers_when_lost(self.now).is_some()
                || if node.holds_state() { for_server } else { for_joiner };
            node.is_static()
                || (has_room
                    && (node.holds_state() || wants_joiners)
                    && !self.banned.contains(host))
        }
    }

    /// Orders the subnets' `candidates`, the best first. Those of one subnet must be in order already.
    fn take_turns(&self, candidates: &mut [Candidate]) {
        // Failed dials count only against a relay, because anyone can sign a record that names any address.
        let tried = self.table.nodes().filter_map(|(_, node)| match node.is_idle() {
            true if node.has_disappointed() => node.proven_host(),
            true => node.relay().filter(|_| node.failures() > 0),
            false => node.sponsor(),
        });
        let mut census = Census::count(tried);
        for candidate in candidates.iter_mut() {
            candidate.turn = census.share(candidate.sponsor);
            census.add(candidate.sponsor, 1);
        }
        let merit = |Candidate { newcomer: Newcomer { node, .. }, turn, .. }: &Candidate| {
            let doubt = (node.failures(), !node.holds_state(), node.relay().is_some());
            (!node.is_static(), node.has_disappointed(), *turn, doubt)
        };
        candidates.sort_by_cached_key(|it| (merit(it), self.table.order().place(it.sponsor)));
        let waits = self.waits.by_subnet(self.table);
        for few in candidates.chunks_mut(FIRST_FEW) {
            // The ticket is the subnet's, or the best of its many would put a crowded one first in every turn.
            few.sort_by_cached_key(|it| {
                let subnet = it.sponsor.subnet();
                (
                    merit(it),
                    waits.get(&subnet).copied().unwrap_or_default(),
                    self.draw.ticket(subnet),
                )
            });
        }
    }

    /// Reserves a slot for each dial that should succeed soon, and returns the number of all but those to static peers.
    /// A slow one keeps no slot from other candidates.
    fn reserve_for_dials_under_way(&mut self) -> usize {
        let mut under_way = 0;
        for (_, node) in self.table.nodes() {
            let Some(since) = node.dialling_since() else { continue };
            under_way += usize::from(!node.is_static());
            let patience = if node.holds_state() { FEW_ROUND_TRIPS } else { FELLOW_PATIENCE };
            if self.now < since + patience
                && node.connection().is_none()
                && let Some(host) = node.host()
                && let Some(room) = self.slots.room(planned(node, host))
            {
                self.slots.reserve(host, room);
            }
        }
        under_way
    }
}

fn planned(node: &Node, host: Host) -> Newcomer<'_> {
    Newcomer { node, host, call: None, dialled_at: None }
}
