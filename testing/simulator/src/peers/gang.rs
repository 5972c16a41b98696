//! The simulated peers that are a gang. It has one [`Gang`] for each joiner, and is stronger than a
//! real one: it also sees what the joiner asks of honest peers.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::gang::{Asking, Gang, Member, Strategy};
use larkspur_adversary::lies::{Act, Asked};
use larkspur_sync::PeerId;
use larkspur_wire::Gossip;

use crate::chain::Chain;
use crate::links::End;
use crate::setup::Setup;
use crate::timeline::{Alarm, Event, Timeline};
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
    siege: Siege,
    /// The members that have lost a connection to it, and so dial it from now on.
    returning: Vec<bool>,
    /// For when the gang is next to act.
    alarm: Alarm,
}

/// The gang's dealings with one node.
pub(crate) struct Siege {
    pub(crate) gang: Gang,
    /// Each connected member's link.
    links: BTreeMap<Member, PeerId>,
}

impl Gangs {
    pub(super) fn new(setup: &Setup) -> Self {
        let is_member = |peer: &usize| setup.peers[*peer].is_in_gang();
        let peers: Vec<_> = (0..setup.peers.len()).filter(is_member).collect();
        let victim = |joiner| Victim {
            siege: Siege::new(&setup.gang, peers.len(), setup.seed ^ joiner as u64),
            returning: vec![false; peers.len()],
            alarm: Alarm::default(),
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
        (victim.siege.gang.dials(member) || victim.returning[member]).then_some(first)
    }

    /// Has `peer` announce itself, as a new connection or a new block calls for. Returns whether it
    /// is a member.
    pub(super) fn announce(&mut self, peer: usize, link: PeerId, env: &mut Env<'_>) -> bool {
        let Some(member) = self.member(peer) else { return false };
        if let Some(End::Joiner(joiner)) = env.links.opposite(link, End::Peer(peer)) {
            self.victims[joiner].siege.on_connected(member, link);
            self.wake(joiner, env.time.now(), env.time);
        }
        true
    }

    pub(super) fn on_closed(&mut self, joiner: usize, peer: usize) {
        let Some(member) = self.member(peer) else { return };
        let victim = &mut self.victims[joiner];
        victim.siege.on_closed(member);
        victim.returning[member] = true;
    }

    pub(super) fn on_gossip(&mut self, joiner: usize, peer: usize, gossip: &Gossip) {
        if self.member(peer).is_some() {
            self.victims[joiner].siege.gang.on_gossip(gossip);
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
        let (gang, now) = (&mut self.victims[joiner].siege.gang, env.time.now());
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
        if !victim.alarm.rings(now) {
            return;
        }
        let progress = stored_bytes as f64 / env.chain.first_bytes.max(1) as f64;
        let retained_roots = env.setup.store.retained_roots;
        for (_, link, act) in victim.siege.act(progress, retained_roots, env.chain, now) {
            env.links.perform(link, vec![act], env.time);
        }
        let at = victim.siege.next_act_at(now);
        self.wake(joiner, at, env.time);
    }

    fn wake(&mut self, joiner: usize, at: Duration, time: &mut Timeline) {
        self.victims[joiner].alarm.set(at, Event::Gang(joiner), time);
    }
}

impl Siege {
    pub(crate) fn new(strategy: &Strategy, members: usize, seed: u64) -> Self {
        Self { gang: Gang::new(strategy.clone(), members, seed), links: BTreeMap::new() }
    }

    pub(crate) fn on_connected(&mut self, member: Member, link: PeerId) {
        self.links.insert(member, link);
    }

    pub(crate) fn on_closed(&mut self, member: Member) {
        self.gang.on_disconnect(member);
        self.links.remove(&member);
    }

    /// What members are to do now to a node that has this share of the state as its `progress`.
    pub(crate) fn act(
        &mut self,
        progress: f64,
        retained_roots: u32,
        chain: &Chain,
        now: Duration,
    ) -> Vec<(Member, PeerId, Act)> {
        self.gang.on_progress(progress);
        let (newest, replica) = (chain.head().number, chain.replica(Behaviour::Gang));
        let window = (newest + 1).saturating_sub(retained_roots.into())..=newest;
        let mut acts = Vec::new();
        for (member, link) in &self.links {
            for gossip in self.gang.announce(*member, &window, replica, now) {
                acts.push((*member, *link, Act::Send(gossip.encode())));
            }
        }
        for (member, _, act) in self.gang.due(now) {
            if let Some(link) = self.links.get(&member) {
                acts.push((member, *link, act));
            }
        }
        acts
    }

    /// When it should [act](Self::act) next, if it has done so `now`.
    pub(crate) fn next_act_at(&self, now: Duration) -> Duration {
        self.gang.next_due().unwrap_or(Duration::MAX).min(now + CLAIM_INTERVAL)
    }
}
