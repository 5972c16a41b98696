//! A bad peer's one thread: it hears events, follows the chain, and acts out its liar's plans.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use larkspur_adversary::SeededRng;
use larkspur_adversary::lies::{
    Appetite, Asked, Chatter, Hints, KnownContracts, Lag, Liar, Plan, Victim,
};
use larkspur_chain::SignedHeader;
use larkspur_net::rlpx::DisconnectReason;
use larkspur_net::{CloseReason, Contact, Event, NetworkHandle, NodeId, PeerId, PeerInfo};
use larkspur_queue::FairQueue;
use larkspur_sync::REPLY_TIMEOUT;
use larkspur_wire::{Class, Gossip, Host, MAX_ITEMS, Raw, Request};
use rand::SeedableRng;

use super::TICK;
use super::acts::perform;
use super::boast::Boast;
use super::flood::Flood;
use super::follower::Follower;
use super::gang::GangMember;
use super::records::Records;
use crate::actor::Error;
use crate::scenario::Behaviour;

/// How long it sleeps while something waits for a time or for a socket to drain.
const POLL: Duration = Duration::from_millis(5);

/// A peer with this much unread is sent no more, as by an honest node.
const MAX_UNSENT_BYTES: u64 = 1 << 20;

/// The bulk of its garbage: nearly the most that a message may have.
const BULK_BYTES: usize = 9 << 20;

/// The share of the state from which a joiner is nearly done. The last replies are asked for
/// well before they arrive.
const NEARLY_DONE: f64 = 0.85;

/// How many requests a leech keeps open at each victim. It also adds one a tick, so that it
/// overruns any queue in the end.
const LEECH_REQUESTS: usize = 32;

/// A laggard dials a joiner only once that has this share of the state, since a synced node keeps
/// peers that it dialled. It dials this many of the nodes at most.
const LAGGARD_WAITS_UNTIL: f64 = 0.1;
const LAGGARD_VICTIMS: usize = 96;

/// After a reply this short a freeloader asks again only at the next tick, or it would spin.
const MAX_REFUSAL_BYTES: usize = 64;

/// A bad joiner dials its missing partners once in this many ticks, as rarely as an honest one.
const REDIAL_TICKS: u64 = 15;

/// Who a bad peer is, and whom it knows.
pub(super) struct BadPeerConfig {
    pub(super) behaviour: Behaviour,
    pub(super) seed: u64,
    pub(super) allies: HashSet<NodeId>,
    pub(super) honest: HashSet<NodeId>,
    /// The honest peers, and then the joiners.
    pub(super) victims: Vec<Contact>,
    /// Whom a bad joiner dials.
    pub(super) partners: Vec<Contact>,
    /// Whether it cannot be the fastest by fair means.
    pub(super) is_outrun: bool,
}

struct Peer {
    info: PeerInfo,
    is_ally: bool,
    /// Whether it has asked for trie nodes, as a joiner does near its end.
    heals: bool,
    /// Whether it asked for accounts before that, as an empty node does.
    downloads: bool,
    /// How many of a leech's requests it has not answered.
    owes: usize,
    /// How many of its requests for state have been answered.
    answered: u32,
    /// A freeloader's, a laggard's and a waster's dealings with it.
    appetite: Appetite,
    lag: Lag,
    boast: Boast,
    chatter: Chatter,
    hints: Hints,
}

/// A plan that waits for its time.
struct Pending {
    peer: PeerId,
    plan: Plan,
    request: Option<Request>,
}

pub(super) struct BadPeer {
    character: BadPeerConfig,
    network: NetworkHandle,
    follower: Follower,
    records: Records,
    liar: Liar,
    contracts: Option<KnownContracts>,
    flood: Option<Flood>,
    gang: Option<GangMember>,
    peers: BTreeMap<PeerId, Peer>,
    waiting: FairQueue<Asked>,
    pending: Vec<(Instant, Pending)>,
    /// Whether a node has dropped it for its gossip. All nodes run the same code, so it then stops.
    is_wary: bool,
    started: Instant,
    rng: SeededRng,
}

impl BadPeer {
    pub(super) fn new(
        character: BadPeerConfig,
        network: NetworkHandle,
        follower: Follower,
        records: Records,
        flood: Option<Flood>,
        gang: Option<GangMember>,
    ) -> Self {
        let contracts = matches!(character.behaviour, Behaviour::Leech | Behaviour::Freeloader)
            .then(|| KnownContracts::gather(follower.replica(), MAX_ITEMS / 4, character.seed));
        Self {
            liar: Liar::new(Behaviour::Honest, character.seed, BULK_BYTES),
            rng: SeededRng::seed_from_u64(character.seed),
            is_wary: false,
            started: Instant::now(),
            character,
            network,
            follower,
            records,
            contracts,
            flood,
            gang,
            peers: BTreeMap::new(),
            waiting: FairQueue::bounded(),
            pending: Vec::new(),
        }
    }

    pub(super) fn run(mut self, events: &Receiver<Event>) -> Result<(), Error> {
        for tick in 0u64.. {
            if self.follower.turn_if_due(&mut self.liar, &self.records) {
                self.announce_to_all();
            }
            self.records.exchange(self.liar.tally())?;
            self.harass(tick.is_multiple_of(5));
            if tick.is_multiple_of(REDIAL_TICKS) {
                self.dial_partners();
            }
            let next_tick = Instant::now() + TICK;
            while Instant::now() < next_tick {
                let has_served = self.serve_one();
                self.poll_gang();
                self.poll_boasts();
                self.chatter();
                self.act_due()?;
                let wait = if has_served {
                    Duration::ZERO
                } else if self.has_timers() {
                    POLL
                } else {
                    next_tick.saturating_duration_since(Instant::now())
                };
                match events.recv_timeout(wait) {
                    Ok(event) => self.hear(event)?,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                }
            }
        }
        Ok(())
    }

    /// Whether it may have something to do before the next tick, even if no message comes.
    fn has_timers(&self) -> bool {
        matches!(self.liar.behaviour(), Behaviour::Gang | Behaviour::Laggard)
            || !self.pending.is_empty()
            || !self.waiting.is_empty()
    }

    fn hear(&mut self, event: Event) -> Result<(), Error> {
        match event {
            Event::Connected { peer, info } => {
                let is_ally = self.character.allies.contains(&info.node);
                self.waiting.add(peer, Host::of(info.addr.ip()));
                self.gang.iter_mut().for_each(|gang| gang.on_connected(peer, info.node, is_ally));
                let (appetite, lag, boast, chatter) = Default::default();
                self.peers.insert(
                    peer,
                    Peer {
                        info,
                        is_ally,
                        heals: false,
                        downloads: false,
                        owes: 0,
                        answered: 0,
                        appetite,
                        lag,
                        boast,
                        chatter,
                        hints: Hints::default(),
                    },
                );
                self.network.send(peer, Gossip::NO_CHUNKS.encode());
                self.announce(peer);
            }
            Event::Message { peer, raw, .. } => self.read(peer, &raw)?,
            Event::Disconnected { peer, .. } => {
                self.peers.remove(&peer);
                let dropped = CloseReason::Left(DisconnectReason::USELESS_PEER);
                self.is_wary |=
                    self.network.close_reasons().iter().any(|(ending, _)| *ending == dropped);
                self.gang.iter_mut().for_each(|gang| gang.on_disconnected(peer));
                self.waiting.remove(peer);
                self.pending.retain(|(_, pending)| pending.peer != peer);
            }
        }
        Ok(())
    }

    /// Takes in a message. What makes no sense is ignored.
    fn read(&mut self, id: PeerId, raw: &Raw) -> Result<(), Error> {
        let Some(peer) = self.peers.get_mut(&id) else { return Ok(()) };
        let gossip = Gossip::decode(raw);
        if let Ok(gossip) = &gossip {
            peer.lag.on_gossip(gossip);
            peer.appetite.on_gossip(gossip);
            if let Some(hint) = peer.hints.answer(self.liar.behaviour(), gossip) {
                self.network.send(id, hint.encode());
            }
        }
        if let Ok(Gossip::Headers(mut headers)) = gossip {
            headers.sort_by_key(|signed| signed.header.number);
            return headers.into_iter().try_for_each(|signed| self.follow(signed));
        }
        if let Some(gang) = self.gang.as_mut().filter(|_| self.liar.behaviour() == Behaviour::Gang)
            && gang.read(id, raw, self.follower.replica(), &self.network)
        {
            self.liar.count(if peer.is_ally { "requests shared" } else { "requests taken" });
        } else if let Ok((number, encoding, request)) = Request::decode(raw) {
            peer.heals |=
                matches!(request, Request::GetTrieNodes { .. } | Request::GetTrieDiffs { .. });
            peer.downloads |= !peer.heals
                && matches!(request, Request::GetAccountRange { .. } | Request::GetPiece { .. });
            let asked = Asked { id: number, encoding, request };
            let boasts = self.liar.behaviour() == Behaviour::Laggard
                && self.character.is_outrun
                && !self.is_wary;
            if boasts && peer.lag.is_joining() && asked.is_for_state() {
                peer.boast.hold(asked);
            } else {
                let _ = self.waiting.push(id, raw.payload.len(), asked);
            }
        } else if peer.owes > 0 && matches!(raw.class(), Ok(Class::Response { .. })) {
            peer.owes -= 1;
            self.liar.count("flood requests answered");
            self.leech(id, 0);
        } else if let Ok(Class::Response { id: number }) = raw.class()
            && peer.appetite.on_reply(number)
            && raw.payload.len() > MAX_REFUSAL_BYTES
        {
            self.liar.count("replies taken");
            self.freeload(id);
        }
        Ok(())
    }

    /// Moves on to a header, if it is a new one of the real chain.
    fn follow(&mut self, signed: SignedHeader) -> Result<(), Error> {
        if self.follower.follow(signed, &mut self.liar)? {
            self.announce_to_all();
        }
        Ok(())
    }

    fn announce_to_all(&mut self) {
        for peer in self.peers.keys().copied().collect::<Vec<_>>() {
            self.announce(peer);
        }
    }

    fn announce(&mut self, peer: PeerId) {
        let newest = self.follower.replica().newest().map(|newest| newest.signed().clone());
        let gossip = match self.peers[&peer].is_ally {
            true => vec![Gossip::Headers(newest.into_iter().collect())],
            false if self.liar.behaviour() == Behaviour::Gang => Vec::new(),
            false if self.liar.behaviour() == Behaviour::Laggard => self.late_news(peer),
            false if self.has_no_use_for_state(peer) => {
                let mut news = self.liar.announce(self.follower.replica());
                if let Some(Gossip::Holding { roots, .. }) = news.last_mut() {
                    *roots = None;
                }
                news
            }
            false => self.liar.announce(self.follower.replica()),
        };
        gossip.iter().for_each(|gossip| self.network.send(peer, gossip.encode()));
    }

    /// Whether it is a waster, and true ranges would only take the place of junk on its connection to
    /// `peer`. A node that limits junk allows more of it to a peer that delivers.
    fn has_no_use_for_state(&self, peer: PeerId) -> bool {
        let Peer { info, downloads, .. } = &self.peers[&peer];
        let is_far_from_done = self.records.progress(info.node).is_some_and(|it| it < 1.0);
        self.liar.behaviour() == Behaviour::Waster
            && !self.is_wary
            && *downloads
            && is_far_from_done
    }

    fn late_news(&mut self, id: PeerId) -> Vec<Gossip> {
        let Some(peer) = self.peers.get_mut(&id) else { return Vec::new() };
        let mut news = peer.lag.announce(self.follower.replica());
        if let Some(Gossip::Holding { roots, .. }) = news.last_mut()
            && peer.boast.is_done()
        {
            *roots = Some(0..=0);
        }
        if !peer.lag.is_joining() {
            self.liar.count("late announcements");
        }
        news
    }

    fn poll_boasts(&mut self) {
        for (id, peer) in &mut self.peers {
            for act in peer.boast.poll(self.follower.replica()) {
                self.liar.count("messages timed to look fast");
                perform(&self.network, *id, act);
            }
        }
    }

    /// If it is a laggard, dials the nodes that it is not connected to.
    fn dial_victims(&self) {
        if self.liar.behaviour() != Behaviour::Laggard {
            return;
        }
        let connected: HashSet<_> = self.peers.values().map(|peer| peer.info.node).collect();
        for victim in self.character.victims.iter().rev().take(LAGGARD_VICTIMS) {
            let progress = self.records.progress(victim.id());
            let is_time = self.character.honest.contains(&victim.id())
                || progress.is_some_and(|share| share >= LAGGARD_WAITS_UNTIL);
            if is_time && !connected.contains(&victim.id()) {
                self.network.dial(*victim);
            }
        }
    }

    fn dial_partners(&self) {
        for partner in &self.character.partners {
            let id = partner.id();
            if self.peers.values().all(|peer| peer.info.node != id) {
                self.network.dial(*partner);
            }
        }
    }

    /// If it is a freeloader, keeps an honest node busy with its requests.
    fn freeload(&mut self, id: PeerId) {
        let (Some(contracts), Some(peer)) = (&self.contracts, self.peers.get_mut(&id)) else {
            return;
        };
        if self.liar.behaviour() != Behaviour::Freeloader {
            return;
        }
        let replica = self.follower.replica();
        while let Some(raw) = peer.appetite.request(contracts, replica, &mut self.rng) {
            self.network.send(id, raw);
        }
    }

    /// If it is a waster, sends every node what gossip it can afford.
    fn chatter(&mut self) {
        let is_waster = self.liar.behaviour() == Behaviour::Waster;
        let Some(newest) = self.follower.replica().newest().filter(|_| is_waster) else { return };
        let now = self.started.elapsed();
        for (id, peer) in self.peers.iter_mut().filter(|(_, peer)| !peer.is_ally) {
            if let Some(claim) = peer.chatter.claim(newest, self.is_wary, now, &mut self.rng) {
                self.liar.count("claims of unknown validators");
                self.network.send(*id, claim);
            }
        }
    }

    /// Plays its part in its gang, once that has turned bad.
    fn poll_gang(&mut self) {
        let gang = self.gang.as_mut().filter(|_| self.liar.behaviour() == Behaviour::Gang);
        let due = gang.map(|gang| gang.poll(self.follower.replica(), &self.records, &self.network));
        for (peer, request, act) in due.into_iter().flatten() {
            let plan = Plan { truthful: true, ..vec![act].into() };
            self.schedule(Pending { peer, plan, request: Some(request) });
        }
    }

    /// Does what nobody asked for.
    fn harass(&mut self, pester: bool) {
        if let (Some(flood), Some(newest)) = (&self.flood, self.follower.replica().newest())
            && self.liar.behaviour() == Behaviour::Flood
        {
            flood.sustain(newest.signed(), &mut self.liar);
        }
        if pester {
            self.dial_victims();
        }
        let strangers = self.peers.iter().filter(|(_, peer)| !peer.is_ally);
        for peer in strangers.map(|(peer, _)| *peer).collect::<Vec<_>>() {
            self.leech(peer, 1);
            self.freeload(peer);
            if pester {
                let plan = self.liar.pester();
                self.schedule(Pending { peer, plan, request: None });
            }
        }
    }

    /// If it is a leech, fills an honest peer's pipeline, and sends `beyond` requests more.
    fn leech(&mut self, id: PeerId, beyond: usize) {
        let (Some(contracts), Some(peer)) = (&self.contracts, self.peers.get_mut(&id)) else {
            return;
        };
        if self.liar.behaviour() != Behaviour::Leech
            || !self.character.honest.contains(&peer.info.node)
        {
            return;
        }
        for _ in 0..LEECH_REQUESTS.saturating_sub(peer.owes) + beyond {
            let room = self.network.unsent(id) < MAX_UNSENT_BYTES;
            let Some(raw) =
                room.then(|| self.liar.leech(contracts, self.follower.replica())).flatten()
            else {
                return;
            };
            self.network.send(id, raw);
            peer.owes += 1;
        }
    }

    /// Plans the answer to one request, and says whether there was one.
    fn serve_one(&mut self) -> bool {
        let ready = |peer| self.network.unsent(peer) < MAX_UNSENT_BYTES;
        let Some((turn, asked)) = self.waiting.pop(ready) else { return false };
        let id = turn.peer();
        self.waiting.charge(turn, 1);
        let Some(peer) = self.peers.get_mut(&id) else { return true };
        let progress = self.records.progress(peer.info.node);
        let nearly_done = progress.map_or(peer.heals, |share| share >= NEARLY_DONE);
        let victim = Victim { nearly_done, answered: peer.answered, patience: REPLY_TIMEOUT };
        peer.answered += u32::from(asked.is_for_state());
        let plan = self.liar.answer(&asked, victim, self.follower.replica());
        self.schedule(Pending { peer: id, plan, request: Some(asked.request) });
        true
    }

    fn schedule(&mut self, pending: Pending) {
        self.pending.push((Instant::now() + pending.plan.after, pending));
    }

    fn act_due(&mut self) -> io::Result<()> {
        let now = Instant::now();
        let is_due = |(at, pending): &mut (Instant, Pending)| {
            *at <= now && self.network.unsent(pending.peer) < 4 * MAX_UNSENT_BYTES
        };
        for (_, Pending { peer, plan, request }) in self.pending.extract_if(.., is_due) {
            for act in plan.acts {
                if let Some(request) = request.as_ref().filter(|_| plan.truthful) {
                    self.records.served(self.peers[&peer].info.node, request, &act)?;
                }
                perform(&self.network, peer, act);
            }
        }
        Ok(())
    }
}
