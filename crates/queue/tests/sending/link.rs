//! A sending queue before a modem with an endless buffer, in virtual time.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_queue::{Ack, Class, Grant, SendQueue};
use larkspur_wire::Host;

const TICK: Duration = Duration::from_millis(1);
const PACKET_BYTES: usize = 1448;
const MESSAGE_BYTES: usize = 500_000;

/// A peer that takes messages of one class without end.
#[derive(Clone)]
pub(crate) struct Peer {
    pub class: Class,
    pub ip: [u8; 4],
    pub dialled: bool,
    /// Whether it is on our side of the modem.
    pub is_local: bool,
    pub rtt: Duration,
    /// By how much it delays its acknowledgements.
    pub ack_delay: Duration,
    /// The bytes a second that it acknowledges at most.
    pub read_rate: usize,
    /// The most that its socket holds unacknowledged.
    pub window_bytes: usize,
    pub message_bytes: usize,
}

pub(crate) fn peer(subnet: u8) -> Peer {
    Peer {
        class: Class::State,
        ip: [10, 0, subnet, 1],
        dialled: false,
        is_local: false,
        rtt: Duration::from_millis(20 + 30 * u64::from(subnet % 5)),
        ack_delay: Duration::ZERO,
        read_rate: usize::MAX,
        window_bytes: 400_000,
        message_bytes: MESSAGE_BYTES,
    }
}

struct Socket {
    peer: Peer,
    wanted_bytes: usize,
    unsent_bytes: usize,
    unacked_bytes: usize,
    /// Bytes that have left the modem, and when they may be acknowledged.
    acks: VecDeque<(Duration, usize)>,
    due_bytes: usize,
}

pub(crate) struct Link {
    pub queue: SendQueue,
    /// Bytes a second.
    pub rate: usize,
    pub now: Duration,
    sockets: Vec<Socket>,
    modem: VecDeque<(usize, usize)>,
    modem_bytes: usize,
}

/// What a stretch of time has shown.
#[derive(Debug)]
pub(crate) struct Outcome {
    /// The percent of the link that each peer got.
    pub shares: Vec<f64>,
    /// The mean time that a packet would have waited in the modem.
    pub delay: Duration,
}

impl Outcome {
    pub(crate) fn used(&self) -> f64 {
        self.shares.iter().sum()
    }
}

impl Link {
    pub(crate) fn new(
        rate: usize,
        cap: Option<u64>,
        peers: impl IntoIterator<Item = Peer>,
    ) -> Self {
        let (now, sockets, modem, modem_bytes) = Default::default();
        let mut link = Self { queue: SendQueue::new(cap), rate, now, sockets, modem, modem_bytes };
        peers.into_iter().for_each(|peer| link.add(peer));
        link
    }

    pub(crate) fn add(&mut self, peer: Peer) {
        let id = self.sockets.len() as u64;
        self.queue.handle_connected(id, Host::of(peer.ip.into()), peer.dialled);
        let (wanted_bytes, unsent_bytes, unacked_bytes, acks, due_bytes) = Default::default();
        self.sockets.push(Socket {
            peer,
            wanted_bytes,
            unsent_bytes,
            unacked_bytes,
            acks,
            due_bytes,
        });
    }

    pub(crate) fn run(&mut self, seconds: u32) -> Outcome {
        let (mut carried, mut queued) = (vec![0; self.sockets.len()], 0);
        for _ in 0..seconds * 1000 {
            self.now += TICK;
            self.acknowledge();
            while self.write() {}
            self.transmit(&mut carried);
            queued += self.modem_bytes;
        }
        let capacity = self.rate as f64 * f64::from(seconds);
        Outcome {
            shares: carried.iter().map(|bytes| 100.0 * *bytes as f64 / capacity).collect(),
            delay: TICK.mul_f64(queued as f64 / capacity),
        }
    }

    fn acknowledge(&mut self) {
        for socket in &mut self.sockets {
            while let Some((_, bytes)) = socket.acks.pop_front_if(|(at, _)| *at <= self.now) {
                socket.due_bytes += bytes;
            }
            let bytes = socket.due_bytes.min(socket.peer.read_rate / 1000);
            socket.due_bytes -= bytes;
            socket.unacked_bytes -= bytes;
        }
        if self.queue.poll_timeout().is_some_and(|at| at <= self.now) {
            self.queue.handle_timeout(self.now, |peer| {
                let Socket { unacked_bytes, peer, .. } = &self.sockets[peer as usize];
                Ack { unacked_bytes: *unacked_bytes as u64, min_rtt: peer.rtt }
            });
        }
    }

    /// Returns whether anything was granted.
    fn write(&mut self) -> bool {
        for (id, socket) in (0..).zip(&mut self.sockets) {
            if socket.wanted_bytes == 0 && socket.unacked_bytes < socket.peer.window_bytes {
                socket.wanted_bytes = socket.peer.message_bytes;
                self.queue.handle_ready(id, socket.peer.class, socket.wanted_bytes, self.now);
            }
        }
        let Some(Grant { peer, bytes }) = self.queue.poll_grant(self.now) else { return false };
        let socket = &mut self.sockets[peer as usize];
        let taken = bytes.min(socket.peer.window_bytes - socket.unacked_bytes);
        socket.wanted_bytes -= bytes;
        socket.unacked_bytes += taken;
        if socket.peer.is_local {
            socket.acks.push_back((self.now + socket.peer.rtt, taken));
        } else {
            socket.unsent_bytes += taken;
        }
        if taken < bytes {
            socket.wanted_bytes = 0;
            self.queue.handle_blocked(peer, bytes - taken);
        }
        true
    }

    fn transmit(&mut self, carried: &mut [usize]) {
        while self.sockets.iter().any(|socket| socket.unsent_bytes > 0) {
            for (id, socket) in self.sockets.iter_mut().enumerate() {
                let bytes = socket.unsent_bytes.min(PACKET_BYTES);
                if bytes > 0 {
                    socket.unsent_bytes -= bytes;
                    self.modem_bytes += bytes;
                    self.modem.push_back((id, bytes));
                }
            }
        }
        let mut room = self.rate / 1000;
        while room > 0
            && let Some((id, packet_bytes)) = self.modem.pop_front()
        {
            let bytes = packet_bytes.min(room);
            if bytes < packet_bytes {
                self.modem.push_front((id, packet_bytes - bytes));
            }
            room -= bytes;
            self.modem_bytes -= bytes;
            carried[id] += bytes;
            let Socket { acks, peer, .. } = &mut self.sockets[id];
            acks.push_back((self.now + peer.rtt + peer.ack_delay, bytes));
        }
    }
}
