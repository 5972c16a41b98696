//! A node's connections: what its real peer manager is told, and how its decisions are carried out.

use std::time::Duration;

use larkspur_net::peer_manager::{Action, Arrival};
use larkspur_queue::Class;
use larkspur_sync::Event as EngineEvent;
use larkspur_wire::{PeerId, Raw, Reputation};
use rand::Rng;

use super::{NodeEvent, Running};
use crate::links::number_at;
use crate::many::wires::{Message, Socket};
use crate::many::{Env, Event};
use crate::promises::Violation;

/// The peer manager is asked this soon after any change.
const POLL_AFTER_CHANGE: Duration = Duration::from_millis(20);

/// Otherwise it is asked this often while it wants peers, and this often while it does not, as in the node.
const SEARCHING_INTERVAL: Duration = Duration::from_millis(250);
const RESTING_INTERVAL: Duration = Duration::from_secs(2);

/// Discovery is not simulated. At each of those intervals it finds this many machines, drawn fairly.
const FOUND_WHILE_SEARCHING: usize = 32;
const FOUND_WHILE_RESTING: usize = 1;

impl Running {
    /// Takes in what the network's thread has read, or that a connection has ended.
    pub(super) fn read(&mut self, socket: Socket, message: Option<Message>, env: &mut Env) {
        let (now, host) = (env.time.now(), || env.plan.host(socket.other));
        match message {
            Some(Message::Data(raw, _)) => return self.on_data(socket, raw, env),
            Some(Message::Hello) => {
                let is_paid = self.process.network_mut().budgets().pay_for_handshake(host(), now);
                if is_paid && self.admit(socket, true, env) {
                    env.wires.send(socket, Message::Welcome, &mut env.time);
                } else {
                    env.wires.close(socket, &mut env.time);
                }
            }
            Some(Message::Welcome) if self.admit(socket, false, env) => {}
            Some(Message::Welcome) => env.wires.close(socket, &mut env.time),
            None => self.on_closed(socket.id, now),
        }
        if self.dials.remove(&socket.id) {
            self.process.network_mut().on_dial_ended(env.ids[socket.other], now);
        }
        self.poll_soon(env);
    }

    fn admit(&mut self, socket: Socket, inbound: bool, env: &mut Env) -> bool {
        let (peer, host) = (socket.id, env.plan.host(socket.other));
        let arrival = Arrival { peer, node: env.ids[socket.other], host, inbound };
        if !self.process.network_mut().admit(arrival, env.time.now()) {
            return false;
        }
        self.sender.on_connected(socket, host, !inbound);
        self.requests.iter_mut().for_each(|requests| requests.add(peer, host));
        let connection =
            larkspur_sync::Connection { lark: true, subnet: host.subnet(), dialled: !inbound };
        self.process.tell(EngineEvent::Connected(peer, connection));
        self.process.tell(EngineEvent::SpeaksLark3(peer));
        self.process.tell(EngineEvent::HandshakeTime(peer, env.wires.ack(socket).min_rtt * 2));
        true
    }

    fn on_closed(&mut self, peer: PeerId, now: Duration) {
        if self.process.network_mut().has(peer) {
            self.process.network_mut().on_closed(peer, now);
            self.sender.on_disconnected(peer);
            self.requests.iter_mut().for_each(|requests| requests.remove(peer));
            self.delivered_bytes.remove(&peer);
            self.process.tell(EngineEvent::Disconnected(peer));
        }
    }

    fn on_data(&mut self, socket: Socket, raw: Raw, env: &mut Env) {
        let (peer, now, is_honest) = (socket.id, env.time.now(), env.plan.is_honest(socket.other));
        let network = self.process.network_mut();
        if !network.has(peer) {
            return;
        }
        if is_honest && raw.payload.len() > network.read_limit(peer) {
            self.check_is_bad(socket, "dropped for an oversized message", env);
        } else if !network.on_received(peer, &raw, Duration::ZERO, now) {
            self.check_is_bad(socket, "dropped for what it sent unasked", env);
            env.wires.close(socket, &mut env.time);
        } else if raw.class() == Ok(larkspur_wire::Class::Request) {
            self.enqueue(peer, raw, now);
        } else {
            let verdict = self.refetch.on_message((peer, is_honest), &raw, &env.chain, now);
            env.judge(self.place, verdict);
            self.process.tell(EngineEvent::Message(peer, raw));
        }
    }

    pub(super) fn send(&mut self, peer: PeerId, class: Class, message: Message, env: &mut Env) {
        self.unpaid.add_message(message.bytes());
        self.process.network_mut().count_sent(peer, message.bytes());
        self.sender.send(peer, class, message, env);
    }

    /// Sends a message of the engine.
    pub(super) fn send_own(&mut self, peer: PeerId, raw: Raw, env: &mut Env) {
        self.process.network_mut().on_sent(peer, &raw);
        self.refetch.on_sent(peer, &raw, env.time.now());
        self.send(peer, Class::of(&raw), Message::Data(raw, 0), env);
    }

    pub(super) fn judge(&mut self, peer: PeerId, reputation: Reputation, env: &mut Env) {
        if let Some(socket) = self.sender.socket(peer).filter(|_| reputation == Reputation::Liar) {
            self.check_is_bad(socket, "called a liar", env);
        }
        self.process.network_mut().report_peer(peer, reputation, env.time.now());
        self.poll_soon(env);
    }

    fn check_is_bad(&self, socket: Socket, treatment: &'static str, env: &mut Env) {
        if env.plan.is_honest(socket.other) {
            env.judge(self.place, Err(Violation::Slander(treatment)));
        }
    }

    /// Hands the peer manager some records and has it asked, if that is due.
    pub(super) fn discover(&mut self, env: &mut Env) {
        let (network, now) = (self.process.network_mut(), env.time.now());
        if now < self.discover_at {
            return;
        }
        let (interval, count) = match network.is_searching() {
            true => (SEARCHING_INTERVAL, FOUND_WHILE_SEARCHING),
            false => (RESTING_INTERVAL, FOUND_WHILE_RESTING),
        };
        self.discover_at = now + interval;
        env.publish(self.place, network.has_synced());
        for _ in 0..count {
            let other = env.time.rng().random_range(0..env.records.len());
            if let Some(record) = &env.records[other]
                && env.wires.are_joined(self.place, other)
            {
                network.on_discovered(record.clone(), now);
            }
        }
        self.poll_soon(env);
    }

    fn poll_soon(&mut self, env: &mut Env) {
        let event = Event::Node(self.place, NodeEvent::Poll);
        self.poll_alarm.set(env.time.now() + POLL_AFTER_CHANGE, event, &mut env.time);
    }

    /// Carries out what its peer manager wants done.
    pub(super) fn poll(&mut self, env: &mut Env) {
        if !self.poll_alarm.rings(env.time.now()) {
            return;
        }
        for action in self.process.network_mut().poll(env.time.now()) {
            match action {
                Action::Dial(contact) => {
                    let socket = env.wires.dial(self.place, number_at(contact), &mut env.time);
                    self.dials.insert(socket.id);
                    env.figures.nodes[self.place].dials += 1;
                }
                Action::Disconnect(peer, _) => {
                    if let Some(socket) = self.sender.socket(peer) {
                        env.wires.close(socket, &mut env.time);
                    }
                }
            }
        }
    }
}
