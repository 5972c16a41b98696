//! Simulated connections: in order, at the peer's rate and round trip, and lost whole.

use std::hash::Hash;
use std::time::Duration;

use larkspur_adversary::lies::{Act, Asked};
use larkspur_sync::{Connection, Event, PeerId, Reputation, Subnet};
use larkspur_wire::{Class, Gossip, Protocol, Raw, Request};
use rand::Rng;

use super::millis;
use super::promises::{Verdict, Violation};
use super::world::{SimEvent, World};

/// The link between two joiners.
const JOINER_ROUND_TRIP: Duration = Duration::from_millis(20);
const JOINER_BYTES_PER_SECOND: u32 = 500_000;

/// A real connection is closed as soon as a message says that it is too long, not after it.
const LONGEST_SENDING: Duration = Duration::from_secs(10);

/// Who is at one end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum End {
    Joiner(usize),
    Peer(usize),
}

impl End {
    /// Every machine has a subnet of its own.
    fn subnet(self) -> Subnet {
        let (kind, index) = match self {
            Self::Joiner(index) => (0, index),
            Self::Peer(index) => (1, index),
        };
        Subnet::of([10, kind, index as u8, 1].into())
    }
}

pub(super) struct Link {
    /// The joiner that dialled, and whom.
    pub(super) ends: (usize, End),
    /// When all that each of the two has sent will have left it.
    sent_by: [Duration; 2],
    lark: bool,
    /// Whether the joiner has begun to heal, which a hoarder takes for its end.
    heals: bool,
}

impl Link {
    pub(super) fn touches(&self, end: End) -> bool {
        End::Joiner(self.ends.0) == end || self.ends.1 == end
    }

    fn other(&self, end: End) -> End {
        if self.ends.1 == end { End::Joiner(self.ends.0) } else { self.ends.1 }
    }
}

impl World {
    pub(super) fn links_of(&self, end: End) -> Vec<PeerId> {
        self.links.iter().filter(|(_, link)| link.touches(end)).map(|(id, _)| *id).collect()
    }

    /// Has a joiner that has started look for every peer, and every joiner before it.
    pub(super) fn dial_all(&mut self, joiner: usize) {
        let others = (0..self.joiners.len()).filter(|other| *other != joiner).map(End::Joiner);
        for end in (0..self.peers.len()).map(End::Peer).chain(others) {
            let delay = millis(1..1_500, &mut self.rng);
            self.after(
                self.gang_dials_in(joiner, end).unwrap_or(delay),
                SimEvent::Connect(joiner, end),
            );
        }
    }

    pub(super) fn connect(&mut self, joiner: usize, end: End) {
        let is_up = |joiner: usize| self.joiners[joiner].process.is_some();
        let linked = |link: &Link| link.touches(End::Joiner(joiner)) && link.touches(end);
        let (reachable, lark) = match end {
            End::Joiner(other) => (is_up(other), true),
            End::Peer(peer) => (true, self.peers[peer].setup.lark),
        };
        if !is_up(joiner) || !reachable || self.links.values().any(linked) {
            return;
        }
        self.links_made += 1;
        let id = self.links_made;
        self.trace(format_args!("link {id} joins joiner {joiner} and {end:?}"));
        let sent_by = [self.now; 2];
        self.links.insert(id, Link { ends: (joiner, end), sent_by, lark, heals: false });
        let dialled = !self.gangs.dials(joiner, end);
        let connection = Connection { lark, subnet: end.subnet(), dialled };
        self.tell(joiner, Event::Connected(id, connection));
        match end {
            End::Joiner(other) => {
                let subnet = End::Joiner(joiner).subnet();
                self.tell(other, Event::Connected(id, Connection { lark, subnet, dialled: false }));
            }
            End::Peer(peer) => self.announce(peer, id),
        }
    }

    /// Ends a link. Whoever is left tries again after a while.
    pub(super) fn close(&mut self, id: PeerId) {
        let Some(Link { ends: (joiner, end), .. }) = self.links.remove(&id) else { return };
        self.trace(format_args!("link {id} closes"));
        self.tell(joiner, Event::Disconnected(id));
        if let End::Joiner(other) = end {
            self.tell(other, Event::Disconnected(id));
        }
        if let Some(downlink) = &mut self.downlink {
            downlink.close(id, self.now);
            self.drain();
        }
        self.gang_disconnected(joiner, end);
        let delay = millis(200..4_000, &mut self.rng);
        self.after(
            self.gang_dials_in(joiner, end).unwrap_or(delay),
            SimEvent::Connect(joiner, end),
        );
    }

    /// Puts `bytes` on a link, and says how long the first and the last of them take to arrive.
    fn carry(&mut self, id: PeerId, from: End, bytes: usize) -> Option<(Duration, Duration)> {
        let link = self.links.get_mut(&id)?;
        let (round_trip, rate) = match link.ends.1 {
            End::Joiner(_) => (JOINER_ROUND_TRIP, JOINER_BYTES_PER_SECOND),
            End::Peer(peer) => {
                (self.peers[peer].setup.round_trip, self.peers[peer].setup.bytes_per_second)
            }
        };
        let sent_by = &mut link.sent_by[usize::from(link.ends.1 == from)];
        let sending = (Duration::from_secs(bytes as u64) / rate).min(LONGEST_SENDING);
        *sent_by = (*sent_by).max(self.now) + sending;
        let last = *sent_by + round_trip / 2 - self.now;
        Some((last - sending, last))
    }

    pub(super) fn send(&mut self, id: PeerId, from: End, raw: Raw) {
        let spoken = |link: &&Link| link.lark || raw.protocol != Protocol::Lark;
        let Some(to) = self.links.get(&id).filter(spoken).map(|link| link.other(from)) else {
            return;
        };
        let Some((first, last)) = self.carry(id, from, raw.payload.len()) else { return };
        if to == End::Joiner(0) && self.downlink.is_some() {
            self.after(first, SimEvent::Enter(id, raw, self.now + last));
        } else {
            self.after(last, SimEvent::Arrive(id, to, raw));
        }
    }

    pub(super) fn enter(&mut self, id: PeerId, raw: Raw, arrival: Duration) {
        if let Some(downlink) = self.downlink.as_mut().filter(|_| self.links.contains_key(&id)) {
            downlink.push(id, raw.payload.len(), (raw, arrival), self.now);
            self.drain();
        }
    }

    /// Delivers what is through the downlink, and plans to look again.
    pub(super) fn drain(&mut self) {
        let now = self.now;
        while let Some((id, (raw, arrival))) = self.downlink.as_mut().and_then(|it| it.pop(now)) {
            self.after(arrival.saturating_sub(now), SimEvent::Arrive(id, End::Joiner(0), raw));
        }
        if let Some(at) = self.downlink.as_mut().and_then(|downlink| downlink.alarm(now)) {
            self.after(at - now, SimEvent::Drain);
        }
    }

    pub(super) fn arrive(&mut self, id: PeerId, at: End, raw: Raw) -> Verdict {
        let Some(link) = self.links.get_mut(&id) else { return Ok(()) };
        (id, raw.code, raw.payload.len(), raw.payload.get(..64)).hash(&mut self.digest);
        let dialler = link.ends.0;
        let request = (raw.class() == Ok(Class::Request)).then(|| Request::decode(&raw).ok());
        let Some((number, encoding, request)) = request.flatten() else {
            if let End::Joiner(joiner) = at {
                if self.tracing {
                    self.trace(format_args!("link {id} brings {}", describe(&raw)));
                }
                self.tell(joiner, Event::Message(id, raw));
            } else {
                self.gang_hears(dialler, at, &raw);
            }
            return Ok(());
        };
        link.heals |=
            matches!(request, Request::GetTrieNodes { .. } | Request::GetTrieDiffs { .. });
        let (heals, asked) = (link.heals, Asked { id: number, encoding, request });
        self.trace(format_args!("link {id} asks {at:?} for {number}: {:?}", asked.request));
        match at {
            End::Peer(_) if self.gang_sees(dialler, at, &asked) => {}
            End::Peer(peer) => {
                let plan = self.peers[peer].answer(&asked, heals, &self.chain);
                self.after(plan.after, SimEvent::Perform(id, plan.acts));
            }
            End::Joiner(joiner) => {
                let Some(process) = &self.joiners[joiner].process else { return Ok(()) };
                match process.serve(&asked.request, encoding) {
                    Ok(response) => self.send(id, at, response.encode(number, encoding)),
                    Err(failure) => self.excuse(joiner, Err(failure))?,
                }
            }
        }
        Ok(())
    }

    pub(super) fn perform(&mut self, id: PeerId, acts: Vec<Act>) {
        let Some(from) = self.links.get(&id).map(|link| link.ends.1) else { return };
        for act in acts {
            match act {
                Act::Send(raw) => self.send(id, from, raw),
                Act::HangUp | Act::BreakOff(_) | Act::BadFrame(_) => {
                    let (_, delay) = self.carry(id, from, 0).unwrap_or_default();
                    self.after(delay, SimEvent::Close(id));
                }
            }
        }
    }

    /// A liar loses its place, as does a useless peer now and then.
    pub(super) fn judge(&mut self, id: PeerId, joiner: usize, reputation: Reputation) -> Verdict {
        let Some(link) = self.links.get(&id) else { return Ok(()) };
        self.trace(format_args!("link {id} is judged {reputation:?}"));
        let is_bad = matches!(link.other(End::Joiner(joiner)), End::Peer(peer) if !self.peers[peer].is_honest());
        match reputation {
            Reputation::Liar if !is_bad => return Err(Violation::Slander),
            Reputation::Liar => {
                self.gang_caught(joiner, link.ends.1);
                self.tally.add("liars dropped", 1);
                let delay = millis(1..50, &mut self.rng);
                self.after(delay, SimEvent::Close(id));
            }
            Reputation::Useless if self.rng.random_ratio(1, 4) => self.close(id),
            _ => {}
        }
        Ok(())
    }

    fn announce(&mut self, peer: usize, link: PeerId) {
        if let Some(member) = self.gangs.member(End::Peer(peer)) {
            return self.gang_announce(member, link);
        }
        for gossip in self.peers[peer].announce(&self.chain) {
            self.send(link, End::Peer(peer), gossip.encode());
        }
    }

    pub(super) fn hear(&mut self, peer: usize, number: u64) {
        self.peers[peer].head = number;
        self.links_of(End::Peer(peer)).into_iter().for_each(|link| self.announce(peer, link));
    }

    pub(super) fn pester(&mut self) {
        self.after(Duration::from_secs(1), SimEvent::Pester);
        for peer in 0..self.peers.len() {
            self.peers[peer].turn(self.now);
            for link in self.links_of(End::Peer(peer)) {
                let acts = self.peers[peer].liar.pester().acts;
                self.perform(link, acts);
            }
        }
    }
}

/// A message in a line of the trace.
fn describe(raw: &Raw) -> String {
    match Gossip::decode(raw) {
        Ok(holding @ Gossip::Holding { .. }) => format!("{holding:?}"),
        _ => format!("{:?} in {} bytes", raw.class(), raw.payload.len()),
    }
}
