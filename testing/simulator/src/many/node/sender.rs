//! All that a node sends: an outbox for each connection, and the real sending queue between those
//! and the sockets.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkspur_queue::{Ack, Class, Grant, SendQueue, Service, Unsent};
use larkspur_wire::{Host, PeerId};

use super::NodeEvent;
use crate::many::wires::{Message, Socket};
use crate::many::{Env, Event};
use crate::timeline::Alarm;

/// The resolution of the node's timers.
const TIMER_STEP: Duration = Duration::from_millis(1);

pub(super) struct Sender {
    place: usize,
    pub(super) queue: SendQueue,
    outboxes: BTreeMap<PeerId, Outbox>,
    alarm: Alarm,
}

struct Outbox {
    socket: Socket,
    waiting: BTreeMap<Class, VecDeque<Message>>,
    unsent: Unsent,
    /// The class of the message that is being written, and how much is left of it.
    writing: Option<(Class, usize)>,
    /// Whether the queue knows of that.
    is_ready: bool,
}

impl Sender {
    pub(super) fn new(place: usize) -> Self {
        let (outboxes, alarm) = Default::default();
        Self { place, queue: SendQueue::new(None), outboxes, alarm }
    }

    pub(super) fn on_connected(&mut self, socket: Socket, host: Host, dialled: bool) {
        self.queue.handle_connected(socket.id, host, dialled);
        let (waiting, unsent, writing, is_ready) = Default::default();
        let outbox = Outbox { socket, waiting, unsent, writing, is_ready };
        self.outboxes.insert(socket.id, outbox);
    }

    pub(super) fn on_disconnected(&mut self, peer: PeerId) {
        self.queue.handle_disconnected(peer);
        self.outboxes.remove(&peer);
    }

    pub(super) fn peers(&self) -> usize {
        self.outboxes.len()
    }

    pub(super) fn socket(&self, peer: PeerId) -> Option<Socket> {
        self.outboxes.get(&peer).map(|outbox| outbox.socket)
    }

    pub(super) fn has_room(&self, peer: PeerId, service: Service, allows_busy: bool) -> bool {
        let room = self.queue.room(peer, service, allows_busy);
        self.outboxes.get(&peer).is_some_and(|outbox| room.admits(&outbox.unsent, true))
    }

    pub(super) fn send(&mut self, peer: PeerId, class: Class, message: Message, env: &mut Env) {
        if let Some(outbox) = self.outboxes.get_mut(&peer) {
            outbox.unsent.queued_bytes[class as usize] += message.bytes();
            outbox.waiting.entry(class).or_default().push_back(message);
            self.on_writable(peer, env);
        }
    }

    pub(super) fn on_writable(&mut self, peer: PeerId, env: &mut Env) {
        self.offer(peer, env);
        self.write_granted(env);
    }

    pub(super) fn on_alarm(&mut self, env: &mut Env) {
        if self.alarm.rings(env.time.now()) {
            self.queue.handle_timeout(env.time.now(), |peer| match env.plan.is_paced {
                true => env.wires.ack(self.outboxes[&peer].socket),
                false => Ack::default(),
            });
            self.write_granted(env);
        }
    }

    /// Tells the queue of the next bytes for `peer`, if it has any and its socket has room.
    fn offer(&mut self, peer: PeerId, env: &mut Env) {
        let Some(outbox) = self.outboxes.get_mut(&peer).filter(|it| !it.is_ready) else { return };
        if env.wires.room(outbox.socket) == 0 {
            return;
        }
        let next = |(class, waiting): (&Class, &mut VecDeque<Message>)| {
            waiting.pop_front().map(|message| (*class, message))
        };
        if outbox.writing.is_none()
            && let Some((class, message)) = outbox.waiting.iter_mut().find_map(next)
        {
            outbox.unsent.queued_bytes[class as usize] -= message.bytes();
            outbox.unsent.writing = Some((class, message.bytes()));
            outbox.writing = Some((class, message.bytes()));
            env.wires.begin(outbox.socket, message);
        }
        if let Some((class, bytes)) = outbox.writing {
            outbox.is_ready = true;
            self.queue.handle_ready(peer, class, bytes, env.time.now());
        }
    }

    fn write_granted(&mut self, env: &mut Env) {
        let now = env.time.now();
        while let Some(Grant { peer, bytes }) = self.queue.poll_grant(now) {
            let outbox = self.outboxes.get_mut(&peer).expect("only a connection gets a grant");
            let (class, left) = outbox.writing.expect("a grant is for a message");
            let taken = bytes.min(env.wires.room(outbox.socket));
            env.wires.write(outbox.socket, taken, &mut env.time);
            outbox.writing = (taken < left).then_some((class, left - taken));
            if taken == left {
                outbox.unsent.writing = None;
            }
            if taken < bytes {
                self.queue.handle_blocked(peer, bytes - taken);
            }
            if taken < bytes || taken == left {
                outbox.is_ready = false;
                self.offer(peer, env);
            }
        }
        if let Some(at) = self.queue.poll_timeout() {
            let event = Event::Node(self.place, NodeEvent::Send);
            self.alarm.set(at.max(now + TIMER_STEP), event, &mut env.time);
        }
    }
}
