//! One node's uplink: the real sending queue, and behind it a link that the sockets share equally, as TCP does.
//!
//! The queue is not told the link's rate. It has only what TCP would know.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use larkspur_queue::{Ack, Class, Grant, SendQueue};
use larkspur_wire::{Host, PeerId, Raw};

/// What a socket takes beyond what it has sent.
const SOCKET_BYTES: usize = 128 << 10;

pub(crate) struct Uplink {
    pub queue: SendQueue,
    round_trip: Duration,
    connections: BTreeMap<PeerId, Connection>,
    /// Those whose sockets have bytes to send.
    sending: BTreeSet<PeerId>,
}

#[derive(Default)]
struct Connection {
    waiting: BTreeMap<Class, VecDeque<Raw>>,
    /// The class of the message that is being written to the socket, and how much is left of it.
    writing: Option<(Class, usize)>,
    /// Whether the queue knows of that.
    is_ready: bool,
    /// The messages that have been begun, each with how many of its bytes are left to send.
    begun: VecDeque<(usize, Raw)>,
    socket_bytes: usize,
    /// When each run of sent bytes is acknowledged.
    unacked: VecDeque<(Duration, usize)>,
}

impl Uplink {
    pub(crate) fn new(round_trip: Duration) -> Self {
        let (connections, sending) = Default::default();
        Self { queue: SendQueue::new(None), round_trip, connections, sending }
    }

    pub(crate) fn connect(&mut self, peer: PeerId, host: Host, dialled: bool) {
        self.queue.handle_connected(peer, host, dialled);
        self.connections.insert(peer, Connection::default());
    }

    pub(crate) fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.connections.keys().copied()
    }

    /// Whether anything for `peer` has yet to be sent.
    pub(crate) fn has_more_for(&self, peer: PeerId) -> bool {
        let Connection { waiting, begun, .. } = &self.connections[&peer];
        !begun.is_empty() || waiting.values().any(|messages| !messages.is_empty())
    }

    pub(crate) fn push(&mut self, peer: PeerId, class: Class, raw: Raw, now: Duration) {
        self.connections.get_mut(&peer).unwrap().waiting.entry(class).or_default().push_back(raw);
        self.offer(peer, now);
    }

    /// Tells the queue of the next bytes for `peer`, if it has any and its socket has room.
    fn offer(&mut self, peer: PeerId, now: Duration) {
        let it = self.connections.get_mut(&peer).unwrap();
        if it.is_ready || it.socket_bytes == SOCKET_BYTES {
            return;
        }
        if it.writing.is_none()
            && let Some((class, raw)) =
                it.waiting.iter_mut().find_map(|(class, all)| Some((*class, all.pop_front()?)))
        {
            it.writing = Some((class, raw.payload.len()));
            it.begun.push_back((raw.payload.len(), raw));
        }
        if let Some((class, bytes)) = it.writing {
            it.is_ready = true;
            self.queue.handle_ready(peer, class, bytes, now);
        }
    }

    fn fill_sockets(&mut self, now: Duration) {
        self.queue.handle_timeout(now, |peer| {
            let it = &self.connections[&peer];
            let on_the_way: usize =
                it.unacked.iter().filter(|run| run.0 > now).map(|run| run.1).sum();
            let unacked_bytes = (it.socket_bytes + on_the_way) as u64;
            Ack { unacked_bytes, min_rtt: self.round_trip }
        });
        while let Some(Grant { peer, bytes }) = self.queue.poll_grant(now) {
            let it = self.connections.get_mut(&peer).unwrap();
            let (class, left) = it.writing.unwrap();
            let taken = bytes.min(SOCKET_BYTES - it.socket_bytes);
            it.socket_bytes += taken;
            it.writing = (taken < left).then_some((class, left - taken));
            it.is_ready = taken == bytes && taken < left;
            self.sending.insert(peer);
            if taken < bytes {
                self.queue.handle_blocked(peer, bytes - taken);
            }
            self.offer(peer, now);
        }
    }

    /// Sends `bytes`, in equal shares for the busy sockets. Returns the messages that this finishes.
    pub(crate) fn send(&mut self, mut bytes: usize, now: Duration) -> Vec<(PeerId, Raw)> {
        self.fill_sockets(now);
        let mut finished = Vec::new();
        while let Some(share @ 1..) = bytes.checked_div(self.sending.len()) {
            for peer in self.sending.clone() {
                let it = self.connections.get_mut(&peer).unwrap();
                let sent = share.min(it.socket_bytes).min(it.begun[0].0);
                it.begun[0].0 -= sent;
                it.socket_bytes -= sent;
                bytes -= sent;
                while it.unacked.pop_front_if(|run| run.0 <= now).is_some() {}
                it.unacked.push_back((now + self.round_trip, sent));
                if let Some((_, raw)) = it.begun.pop_front_if(|(left, _)| *left == 0) {
                    finished.push((peer, raw));
                }
                if it.socket_bytes == 0 {
                    self.sending.remove(&peer);
                }
                self.offer(peer, now);
            }
        }
        finished
    }
}
