//! The simulated peers that are a gang. It has one [`Gang`] for each joiner, and is stronger than a
//! real one: it also sees what the joiner asks of honest peers.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::gang::{Asking, Gang, Member};
use larkspur_adversary::lies::{Act, Asked};
use larkspur_sync::PeerId;
use larkspur_wire::{Gossip, Raw, wait_after_lies};

use super::links::End;
use super::setup::Setup;
use super::world::{SimEvent, World};

/// How often members think again about what to announce, besides at each block.
const CLAIM_INTERVAL: Duration = Duration::from_millis(100);

/// A connection takes this many round trips to set up: TCP, RLPx and the hellos.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

/// A joiner's network layer reads any message of this size. It cuts off unread, as a lie, a larger one
/// that is too large for its request.
const ALWAYS_READ_BYTES: usize = 96 << 10;

/// The gang's dealings with every joiner.
pub(super) struct Gangs {
    /// Each member's index among the peers.
    peers: Vec<usize>,
    victims: Vec<Victim>,
}

struct Victim {
    gang: Gang,
    /// Each connected member's link.
    links: BTreeMap<Member, PeerId>,
    /// The members that have lost a connection to it, and so dial it from now on.
    returning: Vec<bool>,
    /// For each member that has sent too much: how often, and until when it is turned away.
    turned_away: BTreeMap<Member, (u32, Duration)>,
    /// When the gang is next to act.
    wake_at: Duration,
}

impl Gangs {
    pub(super) fn new(setup: &Setup) -> Self {
        let is_member = |peer: &usize| setup.peers[*peer].is_in_gang();
        let peers: Vec<_> = (0..setup.peers.len()).filter(is_member).collect();
        let victim = |joiner| Victim {
            gang: Gang::new(setup.gang.clone(), peers.len(), setup.seed ^ joiner as u64),
            links: BTreeMap::new(),
            returning: vec![false; peers.len()],
            turned_away: BTreeMap::new(),
            wake_at: Duration::MAX,
        };
        Self { victims: (0..setup.joiners.len()).map(victim).collect(), peers }
    }

    /// Whether it is `end` that dials the joiner, and not the joiner that dials.
    pub(super) fn dials(&self, joiner: usize, end: End) -> bool {
        let Victim { gang, returning, .. } = &self.victims[joiner];
        self.member(end).is_some_and(|member| gang.dials(member) || returning[member])
    }

    pub(super) fn member(&self, end: End) -> Option<Member> {
        let End::Peer(peer) = end else { return None };
        self.peers.binary_search(&peer).ok()
    }
}

impl World {
    /// How long `end` takes to connect to a joiner, if it is a member that dials.
    pub(super) fn gang_dials_in(&self, joiner: usize, end: End) -> Option<Duration> {
        let End::Peer(peer) = end else { return None };
        let handshake = self.peers[peer].setup.round_trip * HANDSHAKE_ROUND_TRIPS;
        let turned_away = self.gangs.victims[joiner].turned_away.get(&self.gangs.member(end)?);
        let first = self.setup.timed.map(|timed| self.setup.joiners[0] + timed.gang_dials_after);
        let allowed = turned_away.map(|(_, until)| *until).max(first);
        let wait = allowed.unwrap_or_default().saturating_sub(self.now);
        self.gangs.dials(joiner, end).then_some(wait + handshake)
    }

    /// Notes that a joiner has called `end` a liar, as it does one that sends more than was asked.
    /// A real node's network layer then turns its address away for a while.
    pub(super) fn gang_caught(&mut self, joiner: usize, end: End) {
        let Some(member) = self.gangs.member(end) else { return };
        let (lies, until) = self.gangs.victims[joiner].turned_away.entry(member).or_default();
        *lies += 1;
        *until = self.now + wait_after_lies(*lies);
    }

    /// Has a member announce itself, as a new connection or a new block calls for.
    pub(super) fn gang_announce(&mut self, member: Member, link: PeerId) {
        let (joiner, _) = self.links[&link].ends;
        self.gangs.victims[joiner].links.insert(member, link);
        self.wake_gang(joiner, self.now);
    }

    pub(super) fn gang_disconnected(&mut self, joiner: usize, end: End) {
        let Some(member) = self.gangs.member(end) else { return };
        let victim = &mut self.gangs.victims[joiner];
        victim.gang.on_disconnect(member);
        victim.links.remove(&member);
        victim.returning[member] = true;
    }

    /// Shows the gang a message from a joiner that is not a request.
    pub(super) fn gang_hears(&mut self, joiner: usize, end: End, raw: &Raw) {
        if self.gangs.member(end).is_some()
            && let Ok(gossip) = Gossip::decode(raw)
        {
            self.gangs.victims[joiner].gang.on_gossip(&gossip);
        }
    }

    /// Shows the gang a joiner's request to `end`. Returns whether it is the gang's to answer.
    pub(super) fn gang_sees(&mut self, joiner: usize, end: End, asked: &Asked) -> bool {
        if self.gangs.peers.is_empty() {
            return false;
        }
        let (member, replica) = (self.gangs.member(end), self.chain.replica(Behaviour::Gang));
        let gang = &mut self.gangs.victims[joiner].gang;
        match member {
            Some(member) => drop(gang.ask(member, asked, replica, self.now)),
            None => gang.overhear(&asked.request, Asking::Honest, replica, self.now),
        }
        if let Some(due) = gang.next_due() {
            self.wake_gang(joiner, due.max(self.now));
        }
        member.is_some()
    }

    /// Sends the announcements that have changed, and the answers that are due.
    pub(super) fn gang_acts(&mut self, joiner: usize) {
        let victim = &mut self.gangs.victims[joiner];
        if self.now < victim.wake_at {
            return;
        }
        victim.wake_at = Duration::MAX;
        let stored = self.joiners[joiner].store().map_or(0, |store| store.stored_bytes());
        victim.gang.on_progress(stored as f64 / self.chain.first_bytes.max(1) as f64);
        self.update_claims(joiner);
        for (member, request, act) in self.gangs.victims[joiner].gang.due(self.now) {
            let Some(&link) = self.gangs.victims[joiner].links.get(&member) else { continue };
            let readable = request.max_reply_bytes().max(ALWAYS_READ_BYTES);
            if matches!(&act, Act::Send(raw) if raw.payload.len() > readable) {
                self.gang_caught(joiner, End::Peer(self.gangs.peers[member]));
                self.perform(link, vec![Act::HangUp]);
            } else {
                self.perform(link, vec![act]);
            }
        }
        let due = self.gangs.victims[joiner].gang.next_due().unwrap_or(Duration::MAX);
        self.wake_gang(joiner, due.min(self.now + CLAIM_INTERVAL));
    }

    fn update_claims(&mut self, joiner: usize) {
        let newest = self.chain.head().number;
        let window = (newest + 1).saturating_sub(self.setup.store.retained_roots.into())..=newest;
        let Victim { gang, links, .. } = &mut self.gangs.victims[joiner];
        let (replica, mut news) = (self.chain.replica(Behaviour::Gang), Vec::new());
        for (member, link) in links {
            let gossip = gang.announce(*member, &window, replica, self.now);
            news.extend(gossip.iter().map(|gossip| (*link, Act::Send(gossip.encode()))));
        }
        news.into_iter().for_each(|(link, act)| self.perform(link, vec![act]));
    }

    fn wake_gang(&mut self, joiner: usize, at: Duration) {
        let wake_at = &mut self.gangs.victims[joiner].wake_at;
        if at < *wake_at {
            *wake_at = at;
            self.after(at - self.now, SimEvent::Gang(joiner));
        }
    }
}
