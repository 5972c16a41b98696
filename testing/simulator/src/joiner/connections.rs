//! A joiner's connections: what its peer manager is told, and how its decisions are carried out.

use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::lies::Asked;
use larkspur_net::peer_manager::{Action, Arrival};
use larkspur_sync::{Connection, Event as EngineEvent, PeerId, Reputation};
use larkspur_wire::Raw;

use super::waste::Waste;
use super::{Joiner, JoinerEvent};
use crate::links::End;
use crate::node::record_of;
use crate::promises::{Verdict, Violation};
use crate::timeline::Event;
use crate::world::Env;

/// The peer manager is asked this soon after any change, and otherwise at the longer interval.
const POLL_AFTER_CHANGE: Duration = Duration::from_millis(20);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A connection that is paused looks again after this long.
const PAUSE_RECHECK: Duration = Duration::from_millis(250);

/// The documented time that peers have to link a node's block to the head.
const TIME_FOR_LINKS: Duration = Duration::from_secs(10);

impl Joiner {
    /// Charges `other` for a handshake. Returns false if it has to wait.
    pub(crate) fn takes_handshake(&mut self, other: End, env: &mut Env<'_>) -> bool {
        let Some(process) = &mut self.process else { return false };
        let is_paid = process
            .network_mut()
            .budgets()
            .pay_for_handshake(other.host(env.setup), env.time.now());
        if !is_paid {
            env.time.count("handshakes held up by an overdrawn budget", 1);
        }
        is_paid
    }

    /// Offers a new link to its peer manager. Returns whether the link gets a place.
    pub(crate) fn admit(
        &mut self,
        link: PeerId,
        other: End,
        inbound: bool,
        env: &mut Env<'_>,
    ) -> bool {
        let Some(process) = &mut self.process else { return false };
        let host = other.host(env.setup);
        let arrival = Arrival { peer: link, node: other.id(), host, inbound };
        let is_admitted = process.network_mut().admit(arrival, env.time.now());
        if is_admitted {
            let (own, how) = (self.index, if inbound { "from" } else { "to" });
            env.time.trace(format_args!("joiner {own} admits link {link} {how} {other:?}"));
            if env.setup.timed.is_none() && !self.is_honest(link, env) {
                self.waste.insert(link, Waste::default());
            }
            self.admitted_at.insert(link, env.time.now());
            let (lark, subnet) = (env.links.speaks_lark(link), host.subnet());
            self.tell(
                EngineEvent::Connected(link, Connection { lark, subnet, dialled: !inbound }),
                env,
            );
            if lark {
                self.tell(EngineEvent::SpeaksLark3(link), env);
            }
            if self.is_witness(link, env) {
                let node = other.id();
                self.tell(EngineEvent::Witness { peer: link, node, speaks_lark_4: true }, env);
            }
            self.poll_within(POLL_AFTER_CHANGE, env);
        }
        is_admitted
    }

    pub(crate) fn on_dial_ended(&mut self, other: End, env: &mut Env<'_>) {
        if let Some(process) = &mut self.process {
            process.network_mut().on_dial_ended(other.id(), env.time.now());
            self.poll_within(POLL_AFTER_CHANGE, env);
        }
    }

    pub(crate) fn on_closed(&mut self, link: PeerId, env: &mut Env<'_>) {
        self.waste.remove(&link);
        self.admitted_at.remove(&link);
        if let Some(process) = &mut self.process
            && process.network_mut().has(link)
        {
            process.network_mut().on_closed(link, env.time.now());
            self.tell(EngineEvent::Disconnected(link), env);
            self.poll_within(POLL_AFTER_CHANGE, env);
        }
    }

    /// Charges a message's memory, and closes the connections that are evicted for it. The rest must
    /// be within the limit, and no honest one goes while a bad one has held more for longer.
    pub(super) fn on_first_byte(
        &mut self,
        link: PeerId,
        bytes: usize,
        env: &mut Env<'_>,
    ) -> Verdict {
        let Some(process) = &mut self.process else { return Ok(()) };
        let budgets = process.network_mut().budgets();
        budgets.on_first_byte(link, bytes, env.time.now());
        let (evicted, kept): (Vec<_>, Vec<_>) =
            budgets.arriving().partition(|(_, is_evicted)| *is_evicted);
        let kept_bytes: usize = kept.iter().map(|(message, _)| message.bytes).sum();
        if kept_bytes > env.setup.message_bytes {
            return Err(Violation::Bound(format!("messages take {kept_bytes} bytes")));
        }
        for (message, _) in evicted {
            let is_outweighed = kept
                .iter()
                .any(|(other, _)| other.bytes > message.bytes && other.since <= message.since);
            if is_outweighed && self.is_honest(message.link, env) {
                return Err(Violation::Slander("evicted before one that held more"));
            }
            env.time.count("connections evicted for their memory", 1);
            env.links.close(message.link, env.time);
        }
        Ok(())
    }

    /// Takes in a message, which is `asked` if it is a request. It waits if its sender's address is
    /// overdrawn, which no honest peer's may be.
    pub(crate) fn on_message(
        &mut self,
        link: PeerId,
        raw: Raw,
        asked: Option<Asked>,
        env: &mut Env<'_>,
    ) -> Verdict {
        let Some(process) = &mut self.process else { return Ok(()) };
        let budgets = process.network_mut().budgets();
        let is_paused = budgets.is_paused(link, env.time.now());
        let Some(unread) = budgets.unread(link).filter(|it| is_paused || !it.is_empty()) else {
            return self.read(link, raw, asked, env);
        };
        unread.push_back((raw, asked));
        if unread.len() == 1 {
            self.plan(PAUSE_RECHECK, JoinerEvent::Read(link), env);
        }
        env.time.count("messages held up by an overdrawn budget", 1);
        if self.is_honest(link, env) { Err(Violation::Slander("made to wait")) } else { Ok(()) }
    }

    /// Reads the messages that have waited, until the next pause.
    pub(super) fn read_on(&mut self, link: PeerId, env: &mut Env<'_>) -> Verdict {
        while let Some(process) = &mut self.process
            && env.links.opposite(link, End::Joiner(self.index)).is_some()
        {
            let budgets = process.network_mut().budgets();
            let is_paused = budgets.is_paused(link, env.time.now());
            let Some(unread) = budgets.unread(link).filter(|it| !it.is_empty()) else { break };
            let Some((raw, asked)) = unread.pop_front_if(|_| !is_paused) else {
                self.plan(PAUSE_RECHECK, JoinerEvent::Read(link), env);
                break;
            };
            self.read(link, raw, asked, env)?;
        }
        Ok(())
    }

    fn read(&mut self, link: PeerId, raw: Raw, asked: Option<Asked>, env: &mut Env<'_>) -> Verdict {
        let is_honest = self.is_honest(link, env);
        let Some(process) = &mut self.process else { return Ok(()) };
        let network = process.network_mut();
        let gossip_time = if is_honest { Duration::ZERO } else { env.setup.bad_gossip_time };
        if !network.on_received(link, &raw, gossip_time, env.time.now()) {
            if is_honest {
                return Err(Violation::Slander("dropped for what it sent unasked"));
            }
            env.time.count("peers dropped for what they sent unasked", 1);
            env.links.close(link, env.time);
            return Ok(());
        }
        env.links.set_read_limit(link, End::Joiner(self.index), network.read_limit(link));
        let Some(asked) = asked else {
            if env.setup.timed.is_none() {
                self.refetch.on_message((link, is_honest), &raw, env.chain, env.time.now())?;
            }
            self.check_waste(link, &raw, env)?;
            if self.names_peers(env.setup) {
                self.votes.on_message(link, self.is_witness(link, env), &raw);
            }
            self.tell(EngineEvent::Message(link, raw), env);
            return Ok(());
        };
        let is_ready = process.access().is_ready();
        let answer = process.answer(&asked);
        crate::promises::may_answer(&asked.request, &answer, is_ready)?;
        if asked.request.is_for_pieces() && !answer.is_refusal() && !is_ready {
            env.time.count("pieces passed on by a joiner", 1);
        }
        self.send(link, answer.encode(asked.id, asked.encoding), env);
        self.after_disk_work(env)
    }

    /// Waste counts while an honest peer is useful. A node goes on asking the last peer that it has.
    fn check_waste(&mut self, link: PeerId, raw: &Raw, env: &mut Env<'_>) -> Verdict {
        let (Some(waste), Some(process)) = (self.waste.get_mut(&link), &mut self.process) else {
            return Ok(());
        };
        if !waste.on_message(raw, env.chain, env.time.now())
            || process.network_mut().useful().all(|it| self.waste.contains_key(&it))
        {
            return Ok(());
        }
        env.time.count("wasteful answers beyond the allowance", 1);
        if self.waste.get_mut(&link).is_some_and(Waste::count_excess) {
            return Err(Violation::Bound(format!("link {link} is asked on, and wastes on")));
        }
        Ok(())
    }

    pub(super) fn send(&mut self, link: PeerId, raw: Raw, env: &mut Env<'_>) {
        if let Some(process) = &mut self.process {
            let (network, own) = (process.network_mut(), End::Joiner(self.index));
            network.on_sent(link, &raw);
            network.count_sent(link, raw.payload.len());
            self.refetch.on_sent(link, &raw, env.time.now());
            self.votes.on_sent(link, &raw);
            if let Some(waste) = self.waste.get_mut(&link) {
                waste.on_sent(&raw, env.time.now());
            }
            env.links.set_read_limit(link, own, network.read_limit(link));
            env.links.send(link, own, raw, env.time);
        }
    }

    pub(super) fn judge(
        &mut self,
        link: PeerId,
        reputation: Reputation,
        env: &mut Env<'_>,
    ) -> Verdict {
        env.time.trace(format_args!("link {link} is judged {reputation:?}"));
        if reputation == Reputation::Liar {
            if self.is_honest(link, env) {
                return Err(Violation::Slander("called a liar"));
            }
            env.time.count("liars dropped", 1);
        }
        if let Some(process) = &mut self.process {
            process.network_mut().report_peer(link, reputation, env.time.now());
            self.poll_within(POLL_AFTER_CHANGE, env);
        }
        Ok(())
    }

    /// Has discovery, which is not simulated, find every other machine within a moment.
    pub(super) fn look_for_peers(&mut self, env: &mut Env<'_>) {
        let joiners =
            (0..env.setup.joiners.len()).filter(|other| *other != self.index).map(End::Joiner);
        for other in (0..env.setup.peers.len()).map(End::Peer).chain(joiners) {
            let delay = env.time.some_millis(1..env.setup.discovery_ms);
            self.plan(delay, JoinerEvent::Discover(other), env);
        }
        self.poll_at = Duration::MAX;
    }

    pub(super) fn discover(&mut self, other: End, env: &mut Env<'_>) {
        if let Some(process) = &mut self.process {
            process
                .network_mut()
                .on_discovered(record_of(other.contact(env.setup)), env.time.now());
            self.poll_within(POLL_AFTER_CHANGE, env);
        }
    }

    /// Carries out what its peer manager wants done.
    pub(super) fn poll(&mut self, env: &mut Env<'_>) {
        let now = env.time.now();
        let Some(process) = self.process.as_mut().filter(|_| now >= self.poll_at) else { return };
        for action in process.network_mut().poll(now) {
            match action {
                Action::Dial(contact) => {
                    let (from, to) = (End::Joiner(self.index), End::at(contact));
                    env.time.after(to.handshake_time(env.setup), Event::Dial { from, to });
                }
                Action::Disconnect(link, reason) => {
                    env.time.trace(format_args!("link {link} loses its place: {reason:?}"));
                    env.time.count("peers disconnected by the peer manager", 1);
                    env.links.close(link, env.time);
                }
            }
        }
        self.poll_at = Duration::MAX;
        self.poll_within(POLL_INTERVAL, env);
    }

    fn poll_within(&mut self, delay: Duration, env: &mut Env<'_>) {
        if env.time.now() + delay < self.poll_at {
            self.poll_at = env.time.now() + delay;
            self.plan(delay, JoinerEvent::Poll, env);
        }
    }

    /// Whether an honest machine is at the other end. One that has gone is not judged.
    /// Whether an honest server that speaks lark has been connected, with no fault on this machine, for the time that
    /// peers get to send headers.
    pub(super) fn has_honest_server(&self, env: &Env<'_>) -> bool {
        self.admitted_at.iter().any(|(link, since)| {
            env.time.now() >= self.troubled_until().max(*since) + TIME_FOR_LINKS
                && matches!(env.links.opposite(*link, End::Joiner(self.index)), Some(End::Peer(_)))
                && self.is_honest(*link, env)
                && env.links.speaks_lark(*link)
        })
    }

    fn is_witness(&self, link: PeerId, env: &Env<'_>) -> bool {
        let other = env.links.opposite(link, End::Joiner(self.index));
        self.has_validator(env.setup) && other.is_some_and(|other| env.setup.is_named(other))
    }

    fn is_honest(&self, link: PeerId, env: &Env<'_>) -> bool {
        match env.links.opposite(link, End::Joiner(self.index)) {
            Some(End::Peer(peer)) => env.setup.peers[peer].behaviour == Behaviour::Honest,
            Some(End::Joiner(_)) => true,
            None => false,
        }
    }
}
