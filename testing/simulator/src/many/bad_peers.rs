//! The bad peers. What each says is the [`Peer`] of the seeds; here they dial and send as the lab's do.
//!
//! They have every block at once, take every connection, and have processors without limit.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::lies::{Act, Asked};
use larkspur_wire::{Class, Gossip, Raw, Request, Response};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::greed::Greed;
use super::node::block_bytes;
use super::wires::{Message, Socket};
use super::{Env, Event, Plan, Time};
use crate::peers::{Peer, Siege};
use crate::timeline::Alarm;

/// How often each dials, and does what nobody asked for.
const PESTER_INTERVAL: Duration = Duration::from_secs(1);

/// One that does not dial every node dials one at a time, while it has fewer peers than this.
const USUAL_PEERS: usize = 12;

/// How many requests a leech keeps open at each node. It adds one at each interval, so that it overruns
/// any queue in the end.
const LEECH_REQUESTS: usize = 32;

#[derive(Debug)]
pub(super) enum BadEvent {
    Pester(usize),
    /// A plan comes due.
    Perform(Socket, Vec<Act>),
    /// The gang may have something to do to the node at this place.
    Gang(usize),
}

pub(super) struct BadPeers {
    /// By place.
    peers: BTreeMap<usize, BadPeer>,
    /// The places of the gang's members.
    members: Vec<usize>,
    /// Its dealings with each real node.
    sieges: BTreeMap<usize, (Siege, Alarm)>,
    greed: Greed,
}

struct BadPeer {
    peer: Peer,
    has_started: bool,
    is_down: bool,
    /// By the place of the other end, each with whether its handshake is over.
    sockets: BTreeMap<usize, (Socket, bool)>,
}

impl BadPeer {
    fn connected(&self) -> Vec<Socket> {
        self.sockets.values().filter(|(_, is_open)| *is_open).map(|(socket, _)| *socket).collect()
    }
}

impl BadPeers {
    pub(super) fn new(plan: &Plan, time: &mut Time) -> Self {
        let places = (0..plan.feed()).filter(|place| !plan.is_real(*place));
        let peers = plan.setup().peers.into_iter().map(|setup| BadPeer {
            peer: Peer::new(setup, time.rng().random()),
            has_started: false,
            is_down: false,
            sockets: BTreeMap::new(),
        });
        let is_member = |place: &usize| plan.machines[*place].behaviour == Behaviour::Gang;
        let members = places.clone().filter(is_member).collect();
        Self {
            peers: places.zip(peers).collect(),
            members,
            sieges: BTreeMap::new(),
            greed: Greed::default(),
        }
    }

    fn at(&mut self, place: usize) -> &mut BadPeer {
        self.peers.get_mut(&place).expect("the place is a bad peer's")
    }

    pub(super) fn set_down(&mut self, place: usize, is_down: bool) {
        self.at(place).is_down = is_down;
    }

    pub(super) fn handle(&mut self, event: BadEvent, env: &mut Env) {
        match event {
            BadEvent::Pester(place) => {
                env.time.after(PESTER_INTERVAL, Event::Bad(event));
                self.pester(place, env);
            }
            BadEvent::Perform(socket, acts) => perform(socket, acts, env),
            BadEvent::Gang(victim) => self.let_gang_act(victim, env),
        }
    }

    pub(super) fn on_block(&mut self, env: &mut Env) {
        self.greed.on_block(env);
        self.peers.values_mut().for_each(|bad| bad.peer.hear(env.chain.head().number));
        let sockets = Vec::from_iter(self.peers.values().flat_map(BadPeer::connected));
        sockets.into_iter().for_each(|socket| self.announce(socket, env));
    }

    /// Takes in a message, or that a connection has ended.
    pub(super) fn read(&mut self, socket: Socket, message: Option<Message>, env: &mut Env) {
        let bad = self.at(socket.own);
        let known = bad.sockets.get(&socket.other).copied();
        let is_connected = known.is_some_and(|(_, is_open)| is_open);
        match message {
            Some(Message::Data(raw, _)) => self.on_data(socket, &raw, env),
            Some(_) if bad.is_down || !bad.has_started || is_connected => {
                env.wires.close(socket, &mut env.time);
            }
            Some(handshake) => {
                if let Message::Hello = handshake {
                    env.wires.send(socket, Message::Welcome, &mut env.time);
                }
                bad.sockets.insert(socket.other, (socket, true));
                bad.peer.on_connected(socket.id);
                perform(socket, [Act::Send(Gossip::NO_CHUNKS.encode())], env);
                self.announce(socket, env);
                self.take(socket, LEECH_REQUESTS, env);
            }
            None if known.is_some_and(|(known, _)| known == socket) => {
                bad.sockets.remove(&socket.other);
                bad.peer.on_closed(socket.id);
                self.greed.on_closed(socket);
                if let Some((member, siege)) = self.siege(socket, env) {
                    siege.on_closed(member);
                }
            }
            None => {}
        }
    }

    fn on_data(&mut self, socket: Socket, raw: &Raw, env: &mut Env) {
        if let Ok(Class::Response { id }) = raw.class() {
            self.greed.appetite(socket).on_reply(id);
            self.take(socket, 1, env);
        } else if let Ok((id, encoding, request)) = Request::decode(raw) {
            self.on_request(socket, &Asked { id, encoding, request }, env);
        } else if let Ok(gossip) = Gossip::decode(raw) {
            perform(socket, self.at(socket.own).peer.on_gossip(socket.id, &gossip), env);
            self.greed.appetite(socket).on_gossip(&gossip);
            if let Some((_, siege)) = self.siege(socket, env) {
                siege.gang.on_gossip(&gossip);
            }
        }
    }

    fn on_request(&mut self, socket: Socket, asked: &Asked, env: &mut Env) {
        if let Some((member, siege)) = self.siege(socket, env) {
            siege.gang.ask(member, asked, env.chain.replica(Behaviour::Gang), env.time.now());
            self.wake_gang(socket.other, env.time.now(), env);
        } else {
            let plan = self.at(socket.own).peer.answer(socket.id, asked, &env.chain);
            env.time.after(plan.after, Event::Bad(BadEvent::Perform(socket, plan.acts)));
        }
    }

    fn announce(&mut self, socket: Socket, env: &mut Env) {
        if let Some((member, siege)) = self.siege(socket, env) {
            siege.on_connected(member, socket.id);
            self.wake_gang(socket.other, env.time.now(), env);
        } else {
            let gossip = self.at(socket.own).peer.announce(socket.id, &env.chain);
            perform(socket, gossip.iter().map(|gossip| Act::Send(gossip.encode())), env);
        }
    }

    fn pester(&mut self, place: usize, env: &mut Env) {
        let bad = self.at(place);
        if bad.is_down {
            return;
        }
        bad.has_started = true;
        bad.peer.turn(env.clock());
        env.publish(place, !env.plan.machines[place].behaviour.is_of_bad_joiner());
        self.dial(place, env);
        for socket in self.at(place).connected() {
            let acts = self.at(place).peer.pester(socket.id, &env.chain, &mut env.time);
            perform(socket, acts, env);
            self.take(socket, 1, env);
        }
    }

    fn dial(&mut self, place: usize, env: &mut Env) {
        use Behaviour::{Flood, Gang, Laggard, Leech, Noisy, Sybil};
        let sockets = &mut self.at(place).sockets;
        let is_lacked = |other: &usize| {
            env.plan.is_real(*other)
                && env.records[*other].is_some()
                && !sockets.contains_key(other)
        };
        let lacked = (0..env.plan.feed()).filter(is_lacked);
        let chosen = match env.plan.machines[place].behaviour {
            Flood | Gang | Laggard | Leech | Noisy | Sybil => lacked.collect(),
            _ if sockets.len() < USUAL_PEERS => lacked.choose_multiple(env.time.rng(), 1),
            _ => Vec::new(),
        };
        for other in chosen {
            sockets.insert(other, (env.wires.dial(place, other, &mut env.time), false));
        }
    }

    /// If it only takes, asks for more: a freeloader for all that it can use, and a leech `count` times.
    fn take(&mut self, socket: Socket, count: usize, env: &mut Env) {
        let bad = self.peers.get_mut(&socket.own).expect("it is a bad peer's");
        match bad.peer.liar().behaviour() {
            Behaviour::Leech => self.greed.leech(bad.peer.liar(), socket, count, env),
            Behaviour::Freeloader => self.greed.freeload(socket, env),
            _ => {}
        }
    }

    /// If `socket` is a member's and the gang has turned: which member's, and the gang's dealings with its other end.
    fn siege(&mut self, socket: Socket, env: &Env) -> Option<(usize, &mut Siege)> {
        let member = self.members.binary_search(&socket.own).ok()?;
        if self.at(socket.own).peer.liar().behaviour() != Behaviour::Gang {
            return None;
        }
        let seed = env.plan.seed ^ socket.other as u64;
        let new = || (Siege::new(&env.plan.gang, self.members.len(), seed), Alarm::default());
        Some((member, &mut self.sieges.entry(socket.other).or_insert_with(new).0))
    }

    fn wake_gang(&mut self, victim: usize, at: Duration, env: &mut Env) {
        if let Some((_, alarm)) = self.sieges.get_mut(&victim) {
            alarm.set(at, Event::Bad(BadEvent::Gang(victim)), &mut env.time);
        }
    }

    fn let_gang_act(&mut self, victim: usize, env: &mut Env) {
        let now = env.time.now();
        let Some((siege, alarm)) = self.sieges.get_mut(&victim) else { return };
        if !alarm.rings(now) {
            return;
        }
        let progress =
            env.plan.machines[victim].joins_at.map_or(1.0, |_| env.figures.progress(victim));
        let acts = siege.act(progress, env.plan.chain.retained_roots, &env.chain, now);
        let next_at = siege.next_act_at(now);
        for (member, id, act) in acts {
            perform(Socket { id, own: self.members[member], other: victim }, [act], env);
        }
        self.wake_gang(victim, next_at, env);
    }
}

fn perform(socket: Socket, acts: impl IntoIterator<Item = Act>, env: &mut Env) {
    for act in acts {
        match act {
            Act::Send(raw) => {
                let bytes = Response::decode(&raw).map_or(0, |response| block_bytes(&response));
                env.wires.send(socket, Message::Data(raw, bytes), &mut env.time);
            }
            Act::HangUp | Act::BreakOff(_) | Act::BadFrame(_) => {
                env.wires.close(socket, &mut env.time);
            }
        }
    }
}
