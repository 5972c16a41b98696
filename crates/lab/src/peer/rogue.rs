//! A bad peer's one thread: it hears events, follows the chain, and acts out its liar's plans.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use larkspur_chain::SignedHeader;
use larkspur_net::{Event, Network, NodeId, PeerId, PeerInfo, Standing};
use larkspur_serve::Queue;
use larkspur_sync::REPLY_TIMEOUT;
use larkspur_wire::{Class, Encoding, Gossip, MAX_ITEMS, Raw, Request, Response};

use super::Error;
use super::acts::perform;
use super::follower::Follower;
use super::records::Records;
use crate::lies::{Arsenal, Asked, Deed, Liar, Plan, Replica, ReplicaError, Victim};
use crate::scenario::Behaviour;

/// How long it sleeps while something waits for a time or for a socket to drain.
const POLL: Duration = Duration::from_millis(5);

/// How often it reads and writes its files. Every fifth time it also pesters its peers.
const TICK: Duration = Duration::from_millis(200);

/// A peer with this much unread is sent no more, as by an honest node.
const MAX_BACKLOG_BYTES: u64 = 1 << 20;

/// The bulk of its garbage: nearly the most that a message may have.
const BULK_BYTES: usize = 9 << 20;

/// The share of the state from which a joiner is nearly done. The last replies are asked for
/// well before they arrive.
const NEARLY_DONE: f64 = 0.85;

/// How many requests a leech keeps open at each victim. It also adds one a tick, so that it
/// overruns any queue in the end.
const FLOOD: usize = 32;

/// Counted once, when it stops being honest.
const TURNED: Deed = "turned bad";

/// Who a bad peer is, and whom it knows.
pub(super) struct Character {
    pub(super) behaviour: Behaviour,
    pub(super) turns_after: Duration,
    pub(super) seed: u64,
    pub(super) allies: HashSet<NodeId>,
    pub(super) honest: HashSet<NodeId>,
}

struct Peer {
    info: PeerInfo,
    is_ally: bool,
    /// Whether it has asked for trie nodes, as a joiner does near its end.
    heals: bool,
    /// How many of a leech's requests it has not answered.
    owes: usize,
}

/// A plan that waits for its time.
struct Pending {
    peer: PeerId,
    plan: Plan,
    request: Option<Request>,
}

pub(super) struct Rogue {
    character: Character,
    chain: larkspur_chain::Network,
    network: Network,
    replica: Replica,
    records: Records,
    liar: Liar,
    arsenal: Option<Arsenal>,
    follower: Follower,
    peers: BTreeMap<PeerId, Peer>,
    waiting: Queue<Asked>,
    pending: Vec<(Instant, Pending)>,
    /// When block one was made, in milliseconds since 1970, as far as the headers show.
    epoch_ms: Option<u64>,
    /// After a failed write the store must not be written again.
    failure: Option<larkspur_store::Error>,
}

impl Rogue {
    pub(super) fn new(
        character: Character,
        chain: larkspur_chain::Network,
        network: Network,
        replica: Replica,
        records: Records,
    ) -> Self {
        let arsenal = (character.behaviour == Behaviour::Leech)
            .then(|| Arsenal::gather(&replica, MAX_ITEMS / 4, character.seed));
        Self {
            liar: Liar::new(Behaviour::Honest, character.seed, BULK_BYTES),
            character,
            chain,
            network,
            replica,
            records,
            arsenal,
            follower: Follower::default(),
            peers: BTreeMap::new(),
            waiting: Queue::default(),
            pending: Vec::new(),
            epoch_ms: None,
            failure: None,
        }
    }

    pub(super) fn run(mut self, events: &Receiver<Event>) -> Result<(), Error> {
        for tick in 0u64.. {
            self.turn_if_due();
            self.records.exchange(self.liar.tally())?;
            self.failure.take().map_or(Ok(()), Err)?;
            self.harass(tick.is_multiple_of(5));
            let next_tick = Instant::now() + TICK;
            while Instant::now() < next_tick {
                let wait = if self.serve_one() { Duration::ZERO } else { POLL };
                self.act_due()?;
                match events.recv_timeout(wait) {
                    Ok(event) => self.hear(event),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                }
                self.ask_for_blocks();
            }
        }
        Ok(())
    }

    fn turn_if_due(&mut self) {
        let age = self.epoch_ms.map_or(0, |epoch| crate::now_ms().saturating_sub(epoch));
        let did_before = self.records.did_before(TURNED);
        let due = did_before || Duration::from_millis(age) >= self.character.turns_after;
        if due && self.liar.behaviour() != self.character.behaviour {
            self.liar.turn(self.character.behaviour);
            if !did_before {
                self.liar.count(TURNED);
            }
            self.announce_to_all();
        }
    }

    fn hear(&mut self, event: Event) {
        match event {
            Event::Connected { peer, info } => {
                let is_ally = self.character.allies.contains(&info.node);
                self.peers.insert(peer, Peer { info, is_ally, heals: false, owes: 0 });
                self.announce(peer);
            }
            Event::Message { peer, raw, .. } => drop(self.read(peer, &raw)),
            Event::Disconnected { peer } => {
                self.peers.remove(&peer);
                self.follower.offer(peer, None);
                self.waiting.remove(peer);
                self.pending.retain(|(_, pending)| pending.peer != peer);
            }
        }
    }

    /// Takes in a message. What makes no sense is ignored.
    fn read(&mut self, peer: PeerId, raw: &Raw) -> Option<()> {
        match raw.class().ok()? {
            Class::Request => {
                let (id, encoding, request) = Request::decode(raw).ok()?;
                self.peers.get_mut(&peer)?.heals |= matches!(request, Request::Nodes { .. });
                self.waiting.push(peer, raw.payload.len(), Asked { id, encoding, request }).ok()?;
            }
            // Its own requests for blocks have the id zero, and a leech's are random.
            Class::Response { id: 0 } => self.follow(peer, Response::decode(raw).ok()?)?,
            Class::Response { .. } => {
                let owes = &mut self.peers.get_mut(&peer)?.owes;
                *owes = owes.saturating_sub(1);
                self.liar.count("flood requests answered");
                self.flood(peer, 0);
            }
            Class::Gossip => match Gossip::decode(raw).ok()? {
                Gossip::Headers(headers) => self.hear_of(headers.into_iter().last()?)?,
                Gossip::Holding { blocks, .. } => self.follower.offer(peer, blocks),
                Gossip::Status { .. } => {}
            },
            Class::Eth => {}
        }
        Some(())
    }

    fn hear_of(&mut self, signed: SignedHeader) -> Option<()> {
        let known = self.replica.newest().map_or(0, |newest| newest.number);
        let header = (signed.header.number > known).then(|| self.chain.trust(signed))?.ok()?;
        let since_first = self.chain.root_interval.as_millis() as u64 * (header.number - 1);
        self.epoch_ms.get_or_insert(header.timestamp_ms.saturating_sub(since_first));
        self.replica.hear(&header);
        self.announce_to_all();
        Some(())
    }

    fn ask_for_blocks(&mut self) {
        let follows = self.liar.behaviour() != Behaviour::Stale && self.failure.is_none();
        let head = self.replica.number().filter(|_| follows);
        if let Some((peer, request)) = head.and_then(|n| self.follower.ask(n + 1, Instant::now())) {
            self.network.send(peer, request.encode(0, Encoding::Packed));
        }
    }

    fn follow(&mut self, peer: PeerId, response: Response) -> Option<()> {
        let Response::Blocks(blocks) = response else { return None };
        for (signed, block) in blocks {
            let header = self.chain.trust(signed).ok()?;
            let forging = self.liar.behaviour() == Behaviour::Forger;
            match self.replica.follow(&header, block, forging) {
                Ok(()) => {}
                Err(ReplicaError::Unfit) => return None,
                Err(ReplicaError::Store(error)) => {
                    self.failure = Some(error);
                    return None;
                }
            }
            self.liar.count("blocks followed");
            self.follower.advanced();
            self.network.judge(peer, Standing::Useful);
            self.announce_to_all();
        }
        Some(())
    }

    fn announce_to_all(&mut self) {
        for peer in self.peers.keys().copied().collect::<Vec<_>>() {
            self.announce(peer);
        }
    }

    fn announce(&mut self, peer: PeerId) {
        let gossip = match self.peers[&peer].is_ally {
            true => self.liar.confide(&self.replica),
            false => self.liar.announce(&self.replica),
        };
        gossip.iter().for_each(|gossip| self.network.send(peer, gossip.encode()));
    }

    /// Does what nobody asked for.
    fn harass(&mut self, pester: bool) {
        let strangers = self.peers.iter().filter(|(_, peer)| !peer.is_ally);
        for peer in strangers.map(|(peer, _)| *peer).collect::<Vec<_>>() {
            self.flood(peer, 1);
            if pester {
                let plan = self.liar.pester();
                self.schedule(Pending { peer, plan, request: None });
            }
        }
    }

    /// If it is a leech, fills an honest peer's pipeline, and sends `beyond` requests more.
    fn flood(&mut self, id: PeerId, beyond: usize) {
        let (Some(arsenal), Some(peer)) = (&self.arsenal, self.peers.get_mut(&id)) else { return };
        if self.liar.behaviour() != Behaviour::Leech
            || !self.character.honest.contains(&peer.info.node)
        {
            return;
        }
        for _ in 0..FLOOD.saturating_sub(peer.owes) + beyond {
            let room = self.network.backlog(id) < MAX_BACKLOG_BYTES;
            let Some(raw) = room.then(|| self.liar.leech(arsenal, &self.replica)).flatten() else {
                return;
            };
            self.network.send(id, raw);
            peer.owes += 1;
        }
    }

    /// Plans the answer to one request, and says whether there was one.
    fn serve_one(&mut self) -> bool {
        let ready = |peer| self.network.backlog(peer) < MAX_BACKLOG_BYTES;
        let Some((id, asked)) = self.waiting.pop(ready) else { return false };
        self.waiting.charge(id, 1);
        let peer = &self.peers[&id];
        let plan = if peer.is_ally {
            vec![asked.reply(&self.replica.answer(&asked.request, asked.encoding))].into()
        } else {
            let progress = self.records.progress(peer.info.addr.ip());
            let nearly_done = progress.map_or(peer.heals, |share| share >= NEARLY_DONE);
            self.liar.answer(&asked, Victim { nearly_done, patience: REPLY_TIMEOUT }, &self.replica)
        };
        self.schedule(Pending { peer: id, plan, request: Some(asked.request) });
        true
    }

    fn schedule(&mut self, pending: Pending) {
        self.pending.push((Instant::now() + pending.plan.after, pending));
    }

    fn act_due(&mut self) -> io::Result<()> {
        let now = Instant::now();
        let is_due = |(at, pending): &mut (Instant, Pending)| {
            *at <= now && self.network.backlog(pending.peer) < 4 * MAX_BACKLOG_BYTES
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
