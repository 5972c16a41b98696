//! The peers that hold the state from the start: honest ones, liars, and a gang.

mod gang;
mod peer;

use std::time::Duration;

use larkspur_adversary::lies::{Act, Asked};
use larkspur_sync::PeerId;
use larkspur_wire::{Gossip, Raw};
use rand::Rng;
use rand::seq::IteratorRandom;

use self::gang::Gangs;
pub(crate) use self::gang::Siege;
pub(crate) use self::peer::Peer;
use crate::links::{End, LinkEvent};
use crate::setup::Setup;
use crate::timeline::{Event, Timeline};
use crate::world::Env;

/// How long a peer waits before it dials a joiner again that has not taken it.
pub(crate) const REDIAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) enum PeerEvent {
    /// A peer has the block of this number.
    Heard(usize, u64),
    /// The bad peers do what nobody asked for.
    Pester,
}

pub(crate) struct Peers {
    peers: Vec<Peer>,
    gangs: Gangs,
    /// Until then every honest peer is out of reach.
    honest_down: Duration,
    /// How much later than usual the honest peers get each block, and until when.
    honest_lag: (Duration, Duration),
}

impl Peers {
    pub(crate) fn new(setup: &Setup, time: &mut Timeline) -> Self {
        time.after(Duration::ZERO, Event::Peers(PeerEvent::Pester));
        let peers = setup.peers.iter().map(|peer| Peer::new(peer.clone(), time.rng().random()));
        let (honest_down, honest_lag) = Default::default();
        Self { peers: peers.collect(), gangs: Gangs::new(setup), honest_down, honest_lag }
    }

    /// The time from which a peer can be reached.
    pub(crate) fn reachable_from(&self, peer: usize) -> Duration {
        if self.peers[peer].is_honest() { self.honest_down } else { Duration::ZERO }
    }

    pub(crate) fn take_honest_down(&mut self, until: Duration, env: &mut Env<'_>) {
        self.honest_down = self.honest_down.max(until);
        for peer in (0..self.peers.len()).filter(|peer| self.peers[*peer].is_honest()) {
            env.links.close_all(End::Peer(peer), env.time);
        }
    }

    pub(crate) fn let_honest_lag(&mut self, lag: Duration, until: Duration) {
        self.honest_lag = (lag, until);
    }

    /// The time from which the first peer can be reached, and has each block as soon as usual.
    pub(crate) fn prompt_from(&self) -> Duration {
        self.reachable_from(0).max(self.honest_lag.1)
    }

    /// Has `peer` dial a joiner after `pause`, if it is one that does.
    pub(crate) fn plan_dial(&self, peer: usize, joiner: usize, pause: Duration, env: &mut Env<'_>) {
        let from = if self.peers[peer].dials() && env.setup.freeloaders_dial {
            Some(Duration::ZERO)
        } else {
            self.gangs.dials_from(joiner, peer, env.setup)
        };
        if let Some(from) = from {
            let at = from.max(env.time.now() + pause) + End::Peer(peer).handshake_time(env.setup);
            env.time.at(at, Event::Dial { from: End::Peer(peer), to: End::Joiner(joiner) });
        }
    }

    pub(crate) fn on_connected(&mut self, peer: usize, link: PeerId, env: &mut Env<'_>) {
        self.peers[peer].on_connected(link);
        self.announce(peer, link, env);
    }

    /// One that had a place comes back at once, and one that was refused after a while.
    pub(crate) fn on_closed(
        &mut self,
        peer: usize,
        link: PeerId,
        joiner: usize,
        env: &mut Env<'_>,
    ) {
        let had_place = self.peers[peer].on_closed(link);
        if had_place {
            self.gangs.on_closed(joiner, peer);
        }
        self.plan_dial(peer, joiner, if had_place { Duration::ZERO } else { REDIAL }, env);
    }

    /// Lets each peer hear of the chain's newest block, when its time comes.
    pub(crate) fn on_block(&self, env: &mut Env<'_>) {
        let (lag, until) = self.honest_lag;
        let lag = lag.min(until.saturating_sub(env.time.now()));
        for (index, peer) in self.peers.iter().enumerate() {
            let lag = if peer.is_honest() { peer.lag() + lag } else { peer.lag() };
            let heard = PeerEvent::Heard(index, env.chain.head().number);
            env.time.after(lag, Event::Peers(heard));
        }
    }

    /// Has a bad peer, if there is one, tell all that it is connected to. Returns whether it did.
    pub(crate) fn spread(&self, gossip: &Gossip, env: &mut Env<'_>) -> bool {
        let bad = (0..self.peers.len()).filter(|peer| !self.peers[*peer].is_honest());
        let Some(peer) = bad.choose(env.time.rng()).map(End::Peer) else { return false };
        for link in env.links.of(peer) {
            env.links.send(link, peer, gossip.encode(), env.time);
        }
        true
    }

    pub(crate) fn on_request(
        &mut self,
        peer: usize,
        link: PeerId,
        asked: &Asked,
        env: &mut Env<'_>,
    ) {
        let Some(End::Joiner(joiner)) = env.links.opposite(link, End::Peer(peer)) else { return };
        if !self.gangs.on_request(joiner, peer, asked, env) {
            let plan = self.peers[peer].answer(link, asked, env.chain);
            env.time.after(plan.after, Event::Links(LinkEvent::Perform(link, plan.acts)));
        }
    }

    pub(crate) fn on_message(&mut self, peer: usize, link: PeerId, raw: &Raw, env: &mut Env<'_>) {
        if let Some(End::Joiner(joiner)) = env.links.opposite(link, End::Peer(peer))
            && let Ok(gossip) = Gossip::decode(raw)
        {
            if let Some(answer) = self.peers[peer].on_gossip(link, &gossip) {
                env.links.perform(link, vec![answer], env.time);
            }
            self.gangs.on_gossip(joiner, peer, &gossip);
        }
    }

    /// Lets the gang do what is due to a joiner that has stored so many bytes.
    pub(crate) fn let_gang_act(&mut self, joiner: usize, stored_bytes: u64, env: &mut Env<'_>) {
        self.gangs.act(joiner, stored_bytes, env);
    }

    pub(crate) fn handle(&mut self, event: PeerEvent, env: &mut Env<'_>) {
        match event {
            PeerEvent::Heard(peer, number) => {
                self.peers[peer].hear(number);
                for link in env.links.of(End::Peer(peer)) {
                    self.announce(peer, link, env);
                }
            }
            PeerEvent::Pester => self.pester(env),
        }
    }

    pub(crate) fn count_misbehaviour(&self, time: &mut Timeline) {
        for (misbehaviour, count) in self.peers.iter().flat_map(Peer::tally) {
            time.count(misbehaviour, *count);
        }
    }

    fn announce(&mut self, peer: usize, link: PeerId, env: &mut Env<'_>) {
        if !self.gangs.announce(peer, link, env) {
            let gossip = self.peers[peer].announce(link, env.chain);
            let acts = gossip.iter().map(|gossip| Act::Send(gossip.encode())).collect();
            env.links.perform(link, acts, env.time);
        }
    }

    fn pester(&mut self, env: &mut Env<'_>) {
        env.time.after(Duration::from_secs(1), Event::Peers(PeerEvent::Pester));
        for (index, peer) in self.peers.iter_mut().enumerate() {
            peer.turn(env.time.now());
            for link in env.links.of(End::Peer(index)) {
                env.links.perform(link, peer.pester(link, env.chain, env.time), env.time);
                let share = env.setup.unfinished_share;
                if share > 0.0 && !peer.is_honest() && env.time.rng().random_bool(share) {
                    env.links.leave_unfinished(link, env.time);
                }
            }
        }
    }
}
