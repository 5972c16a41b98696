//! The simulated peers that are a gang. It has one [`Gang`] for each joiner, and is stronger than a
//! real one: it also sees what the joiner asks of honest peers.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::gang::{Asking, Gang, Member};
use larkspur_adversary::lies::{Act, Asked};
use larkspur_sync::PeerId;
use larkspur_wire::Gossip;

use crate::links::End;
use crate::setup::Setup;
use crate::timeline::{Event, Timeline};
use crate::world::Env;

/// How often members think again about what to announce, besides at each block.
const CLAIM_INTERVAL: Duration = Duration::from_millis(100);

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
            wake_at: Duration::MAX,
        };
        Self { victims: (0..setup.joiners.len()).map(victim).collect(), peers }
    }

    fn member(&self, peer: usize) -> Option<Member> {
        self.peers.binary_search(&peer).ok()
    }

    /// From when on `peer` dials a joiner, if it is a member that does.
    pub(super) fn dials_from(&self, joiner: usize, peer: usize, setup: &Setup) -> Option<Duration> {
        let (member, victim) = (self.member(peer)?, &self.victims[joiner]);
        let first =
            setup.timed.map_or(Duration::ZERO, |timed| setup.joiners[0] + timed.gang_dials_after);
        (victim.gang.dials(member) || victim.returning[member]).then_some(first)
    }

    /// Has `peer` announce itself, as a new connection or a new block calls for. Returns whether it
    /// is a member.
    pub(super) fn announce(&mut self, peer: usize, link: PeerId, env: &mut Env<'_>) -> bool {
        let Some(member) = self.member(peer) else { return false };
        if let Some(End::Joiner(joiner)) = env.links.opposite(link, End::Peer(peer)) {
            self.victims[joiner].links.insert(member, link);
            self.wake(joiner, env.time.now(), env.time);
        }
        true
    }

    pub(super) fn on_closed(&mut self, joiner: usize, peer: usize) {
        let Some(member) = self.member(peer) else { return };
        let victim = &mut self.victims[joiner];
        victim.gang.on_disconnect(member);
        victim.links.remove(&member);
        victim.returning[member] = true;
    }

    pub(super) fn on_gossip(&mut self, joiner: usize, peer: usize, gossip: &Gossip) {
        if self.member(peer).is_some() {
            self.victims[joiner].gang.on_gossip(gossip);
        }
    }

    /// Shows the gang a joiner's request to `peer`. Returns whether it is the gang's to answer.
    pub(super) fn on_request(
        &mut self,
        joiner: usize,
        peer: usize,
        asked: &Asked,
        env: &mut Env<'_>,
    ) -> bool {
        if self.peers.is_empty() {
            return false;
        }
        let (member, replica) = (self.member(peer), env.chain.replica(Behaviour::Gang));
        let (gang, now) = (&mut self.victims[joiner].gang, env.time.now());
        match member {
            Some(member) => drop(gang.ask(member, asked, replica, now)),
            None => gang.overhear(&asked.request, Asking::Honest, replica, now),
        }
        if let Some(due) = gang.next_due() {
            self.wake(joiner, due.max(now), env.time);
        }
        member.is_some()
    }

    /// Sends the announcements that have changed, and the answers that are due.
    pub(super) fn act(&mut self, joiner: usize, stored_bytes: u64, env: &mut Env<'_>) {
        let (victim, now) = (&mut self.victims[joiner], env.time.now());
        if now < victim.wake_at {
            return;
        }
        victim.wake_at = Duration::MAX;
        victim.gang.on_progress(stored_bytes as f64 / env.chain.first_bytes.max(1) as f64);
        victim.update_claims(env);
        for (member, _, act) in victim.gang.due(now) {
            if let Some(link) = victim.links.get(&member) {
                env.links.perform(*link, vec![act], env.time);
            }
        }
        let due = self.victims[joiner].gang.next_due().unwrap_or(Duration::MAX);
        self.wake(joiner, due.min(now + CLAIM_INTERVAL), env.time);
    }

    fn wake(&mut self, joiner: usize, at: Duration, time: &mut Timeline) {
        let wake_at = &mut self.victims[joiner].wake_at;
        if at < *wake_at {
            *wake_at = at;
            time.at(at, Event::Gang(joiner));
        }
    }
}

impl Victim {
    fn update_claims(&mut self, env: &mut Env<'_>) {
        let newest = env.chain.head().number;
        let window = (newest + 1).saturating_sub(env.setup.store.retained_roots.into())..=newest;
        let replica = env.chain.replica(Behaviour::Gang);
        for (member, link) in &self.links {
            for gossip in self.gang.announce(*member, &window, replica, env.time.now()) {
                env.links.perform(*link, vec![Act::Send(gossip.encode())], env.time);
            }
        }
    }
}
