//! The one queue for all that a node sends.
//!
//! A connection says how many bytes its next message has, and is granted them in slices. Two limits apply. The
//! operator's *cap* holds for every byte. The rate that was *found* holds only for answers, and only on a
//! connection that has itself met the link's end at about that rate. So peers that read slowly while nobody
//! else asks for anything slow only themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_wire::{Host, PeerId, Response, Subnet};

use crate::class::{Class, SentBlocks};
use crate::crowd::is_crowded_out;
use crate::flight::{Ack, Flight};
use crate::lanes::{CLASS_WEIGHTS, Lane, Lanes, Rank};
use crate::pacer::Pacer;
use crate::rate::{Demand, MIN_ROUND, RateFinder, Round};

/// What a limit saves up while it is not used. A burst at the found rate must not look like a queue.
const CAP_BURST: Duration = Duration::from_millis(50);
const FOUND_BURST: Duration = Duration::from_millis(10);

/// How often acknowledgements are read while bytes move, and at least while any are outstanding.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(8);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// After a pause of this length a round starts afresh.
const IDLE_TIME: Duration = Duration::from_millis(100);

/// For this long a peer ranks first after it has sent verified data. Each block comes from only one of a dozen
/// peers, so this spans ten blocks of a slow chain.
const GIVER_TIME: Duration = Duration::from_secs(120);

/// A connection is exempt from the found rate if it has seen the link carry this many times as much.
const EXEMPT_FACTOR: f64 = 1.25;

/// Blocks are reserved no more of the link than this at a time.
const MAX_RESERVED_TIME: Duration = Duration::from_secs(2);

/// An answer has at most what the link carries in this time. Shorter ones cost more processor time for each byte.
const REPLY_TIME: Duration = Duration::from_secs(1);

/// A shorter answer than this would be too much proof and too few leaves.
const MIN_REPLY_BYTES: u64 = 64 << 10;

/// Leave for a connection to write the next `bytes` of its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The connection.
    pub peer: PeerId,
    /// How many.
    pub bytes: usize,
}

/// Decides which connection writes next, and when. Times count from any fixed start.
///
/// After any `handle_*`, call [`poll_grant`](Self::poll_grant) until it gives nothing, and then
/// [`poll_timeout`](Self::poll_timeout). A call about a peer that is not connected does nothing.
#[derive(Debug)]
pub struct SendQueue {
    connections: BTreeMap<PeerId, Connection>,
    /// How many connections each subnet has.
    subnets: BTreeMap<Subnet, usize>,
    lanes: Lanes,
    /// Those in the lanes that need not wait for the found rate.
    exempt: BTreeSet<PeerId>,
    /// Those with answers that wait or are on their way. Only their bytes are timed.
    busy: BTreeSet<PeerId>,
    cap: Pacer,
    found: Pacer,
    finder: RateFinder,
    /// The bytes of blocks that have been begun, and not yet paid for at the found rate.
    reserved_bytes: usize,
    /// Whether the found rate has kept anyone waiting in this round.
    was_limited: bool,
    round_began: Duration,
    next_poll: Duration,
    /// When an answer's bytes were last granted or acknowledged.
    moved_at: Duration,
    head: u64,
}

#[derive(Debug)]
struct Connection {
    host: Host,
    dialled: bool,
    gave_at: Option<Duration>,
    blocks: SentBlocks,
    /// The offset in `flight` at which its latest new block ends.
    block_end: u64,
    /// The lane of its latest message, and how much of that has yet to be granted.
    lane: Lane,
    wanted_bytes: usize,
    /// Whether its latest grant was paid for at the found rate.
    was_paced: bool,
    /// Whether its socket is full.
    is_blocked: bool,
    flight: Flight,
    /// The link's capacity as this connection has seen it.
    seen_capacity: Option<f64>,
}

impl Connection {
    fn is_bound_by(&self, capacity: Option<f64>) -> bool {
        self.seen_capacity.zip(capacity).is_some_and(|(seen, now)| seen <= EXEMPT_FACTOR * now)
    }

    fn is_exempt(&self, capacity: Option<f64>) -> bool {
        self.wanted_bytes > 0 && (self.lane.class == Class::Control || !self.is_bound_by(capacity))
    }

    fn has_more(&self) -> bool {
        self.wanted_bytes > 0 || self.flight.has_unacked()
    }
}

impl SendQueue {
    /// A queue that never grants more than `cap` bytes a second.
    pub fn new(cap: Option<u64>) -> Self {
        Self {
            connections: BTreeMap::new(),
            subnets: BTreeMap::new(),
            lanes: Lanes::new(),
            exempt: BTreeSet::new(),
            busy: BTreeSet::new(),
            cap: Pacer::new(cap.map(|cap| cap.max(1) as f64), CAP_BURST),
            found: Pacer::new(None, FOUND_BURST),
            finder: RateFinder::new(),
            reserved_bytes: 0,
            was_limited: false,
            round_began: Duration::ZERO,
            next_poll: Duration::ZERO,
            moved_at: Duration::ZERO,
            head: 0,
        }
    }

    /// Adds a connection with `host`, which we have `dialled` or accepted.
    pub fn handle_connected(&mut self, peer: PeerId, host: Host, dialled: bool) {
        let connection = Connection {
            host,
            dialled,
            gave_at: None,
            blocks: SentBlocks::default(),
            block_end: 0,
            lane: Lane { class: Class::Control, rank: Rank::Other },
            wanted_bytes: 0,
            was_paced: false,
            is_blocked: false,
            flight: Flight::default(),
            seen_capacity: None,
        };
        self.connections.insert(peer, connection);
        *self.subnets.entry(host.subnet()).or_default() += 1;
    }

    /// Forgets a connection. What its address has been charged stays.
    pub fn handle_disconnected(&mut self, peer: PeerId) {
        let Some(connection) = self.connections.remove(&peer) else { return };
        let subnet = connection.host.subnet();
        if let Some(count @ 2..) = self.subnets.remove(&subnet) {
            self.subnets.insert(subnet, count - 1);
        }
        self.lanes.remove(peer);
        self.exempt.remove(&peer);
        self.busy.remove(&peer);
    }

    /// Notes that data from `peer` has verified.
    pub fn handle_verified(&mut self, peer: PeerId, now: Duration) {
        if let Some(connection) = self.connections.get_mut(&peer) {
            connection.gave_at = Some(now);
        }
    }

    /// Notes the `number` of the newest header, which decides which blocks are new.
    pub fn handle_head(&mut self, number: u64) {
        self.head = number;
    }

    /// Notes that `peer` is being sent `response`, and returns its class.
    pub fn classify(&mut self, peer: PeerId, response: &Response) -> Class {
        if let Response::Chunks(chunks) = response
            && let Some(connection) = self.connections.get_mut(&peer)
        {
            return connection.blocks.add_chunks(chunks.number, chunks.indices, self.head);
        }
        let Response::Blocks(blocks) = response else { return Class::State };
        let whole = blocks.iter().filter(|(_, block)| !block.is_empty());
        self.classify_blocks(peer, whole.map(|(signed, _)| signed.header.number))
    }

    /// The same for an answer with the blocks of these `numbers`.
    pub fn classify_blocks(
        &mut self,
        peer: PeerId,
        numbers: impl IntoIterator<Item = u64>,
    ) -> Class {
        self.connections.get_mut(&peer).map_or(Class::State, |it| it.blocks.add(numbers, self.head))
    }

    /// Notes that `peer` has a message of `bytes` to write, and room in its socket. It gets grants until they
    /// add up to that, or it is [blocked](Self::handle_blocked). Only then may it be ready again.
    pub fn handle_ready(&mut self, peer: PeerId, class: Class, bytes: usize, now: Duration) {
        let Some(connection) = self.connections.get_mut(&peer) else { return };
        assert!(bytes > 0 && connection.wanted_bytes == 0, "one message is written at a time");
        let rank = match connection.gave_at {
            Some(at) if now < at + GIVER_TIME => Rank::Giver,
            _ if connection.dialled && self.subnets[&connection.host.subnet()] == 1 => {
                Rank::Dialled
            }
            _ => Rank::Other,
        };
        connection.lane = Lane { class, rank };
        connection.wanted_bytes = bytes;
        connection.is_blocked = false;
        self.lanes.push(connection.lane, peer, connection.host);
        if connection.is_exempt(self.finder.capacity()) {
            self.exempt.insert(peer);
        }
        if class == Class::Block {
            let start = connection.flight.granted();
            let end = start + bytes as u64;
            self.reserved_bytes += end.saturating_sub(start.max(connection.block_end)) as usize;
            connection.block_end = end;
        }
        if class == Class::Control {
            return;
        }
        if self.busy.is_empty() && now > self.moved_at + IDLE_TIME {
            self.finder.on_idle();
            self.begin_round(now);
        }
        self.busy.insert(peer);
    }

    /// Notes that the socket of `peer` is full, and has not taken the last `unused_bytes` that were granted.
    /// They go to others. When it has room, it is [ready](Self::handle_ready) with the rest of its message.
    pub fn handle_blocked(&mut self, peer: PeerId, unused_bytes: usize) {
        let Some(connection) = self.connections.get_mut(&peer) else { return };
        connection.wanted_bytes = 0;
        connection.is_blocked = true;
        connection.flight.on_unused(unused_bytes);
        self.exempt.remove(&peer);
        self.cap.refund(unused_bytes);
        if connection.was_paced {
            self.found.refund(unused_bytes);
            if connection.lane.class == Class::Block {
                self.reserved_bytes += unused_bytes;
            }
        }
        let was_charged = connection.was_paced || self.cap.rate().is_some();
        let refund = if was_charged { unused_bytes as u64 } else { 0 };
        self.lanes.withdraw(connection.lane, peer, refund);
    }

    /// Reads what TCP knows of each connection with answers on their way, if that is due, and adjusts the rate.
    pub fn handle_timeout(&mut self, now: Duration, mut ack_of: impl FnMut(PeerId) -> Ack) {
        if self.busy.is_empty() || now < self.next_poll {
            return;
        }
        self.busy.retain(|peer| {
            let connection = self.connections.get_mut(peer).expect("a busy peer is connected");
            if connection.flight.has_unacked() && connection.flight.on_ack(ack_of(*peer), now) {
                self.moved_at = now;
            }
            connection.has_more()
        });
        // A peer that has stopped reading must not keep the node awake.
        let quiet_for = now.saturating_sub(self.moved_at);
        self.next_poll = now + (quiet_for / 8).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);

        let time = now.saturating_sub(self.round_began);
        if time >= MIN_ROUND {
            self.try_to_end_round(time, now);
        }
    }

    /// The next bytes that may be written.
    pub fn poll_grant(&mut self, now: Duration) -> Option<Grant> {
        if self.lanes.is_empty() || now < self.cap.ready_at() {
            return None;
        }
        let is_due = now >= self.found.ready_at();
        if !is_due && self.exempt.is_empty() {
            self.was_limited = true;
            return None;
        }
        let paced_slice = self.found.slice_bytes().filter(|_| is_due);
        let slice = paced_slice.into_iter().chain(self.cap.slice_bytes()).min();
        // Bytes that no limit counts are taken from nobody, and so cost nothing.
        let cost = |peer| self.connections[&peer].wanted_bytes.min(slice.unwrap_or(0)) as u64;
        let peer = self.lanes.pop(|peer| is_due || self.exempt.contains(&peer), cost)?;

        let connection = self.connections.get_mut(&peer).expect("a waiting peer is connected");
        let bytes = connection.wanted_bytes.min(slice.unwrap_or(usize::MAX));
        connection.wanted_bytes -= bytes;
        connection.was_paced = paced_slice.is_some();
        if connection.wanted_bytes > 0 {
            self.lanes.push(connection.lane, peer, connection.host);
        } else {
            self.exempt.remove(&peer);
        }
        if self.busy.contains(&peer) {
            connection.flight.on_granted(bytes, now);
            self.moved_at = now;
            self.next_poll = self.next_poll.min(now + MIN_POLL_INTERVAL);
        }
        let class = connection.lane.class;
        self.pay(class, bytes, is_due, now);
        Some(Grant { peer, bytes })
    }

    /// When to call [`handle_timeout`](Self::handle_timeout) next.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let next_poll = (!self.busy.is_empty()).then_some(self.next_poll);
        if self.lanes.is_empty() {
            return next_poll;
        }
        let found_at = if self.exempt.is_empty() { self.found.ready_at() } else { Duration::ZERO };
        // If a slice is due soon after, one wake-up serves both.
        let latest_poll = next_poll.map_or(Duration::MAX, |at| at + MIN_POLL_INTERVAL);
        Some(found_at.max(self.cap.ready_at()).min(latest_poll))
    }

    /// The bytes a second that the uplink was found to carry, if it has been full lately.
    pub fn rate(&self) -> Option<u64> {
        self.finder.capacity().map(|rate| rate as u64)
    }

    /// How large an answer to `peer` should be at most, since nothing overtakes it on its connection.
    pub fn max_reply_bytes(&self, peer: PeerId) -> u64 {
        let capacity = self.finder.capacity();
        let is_bound = self.connections.get(&peer).is_some_and(|it| it.is_bound_by(capacity));
        let rates = capacity.filter(|_| is_bound).into_iter().chain(self.cap.rate());
        let rate = rates.fold(f64::INFINITY, f64::min);
        ((rate * REPLY_TIME.as_secs_f64()) as u64).max(MIN_REPLY_BYTES)
    }

    /// A block that is exempt, or whose socket is full, uses the link without taking its turns. If state had
    /// those turns, the block would be left with one connection's share. So state pays for them and leaves them.
    /// Each block is paid for once, so a peer that does not read it costs no more than one that does.
    fn pay(&mut self, class: Class, bytes: usize, is_due: bool, now: Duration) {
        self.cap.pay(bytes, now);
        if !is_due {
            return;
        }
        let [_, blocks, state] = CLASS_WEIGHTS;
        let (own_bytes, block_bytes) = match class {
            Class::Block => (0, bytes),
            Class::State if !self.lanes.has_waiting(Class::Block) => {
                (bytes, bytes * (blocks / state) as usize)
            }
            Class::State | Class::Control => (bytes, 0),
        };
        let block_bytes = block_bytes.min(self.reserved_bytes);
        self.reserved_bytes -= block_bytes;
        self.found.pay(own_bytes + block_bytes, now);
    }

    fn try_to_end_round(&mut self, time: Duration, now: Duration) {
        let busy = self.busy.iter().map(|peer| &self.connections[peer]);
        let demand = Demand {
            was_limited: self.was_limited,
            has_reserved: self.reserved_bytes > 0 && !self.lanes.has_waiting(Class::Block),
            is_crowded_out: is_crowded_out(busy.map(|it| (it.host, it.flight.delivery))),
        };
        // A fast link can be full with hardly any delay. That needs no limit, unless a crowd is taking it.
        if demand.is_crowded_out {
            for connection in self.connections.values_mut().filter(|it| it.is_blocked) {
                connection.flight.delivery.raise_delay(2 * self.finder.target());
            }
        }
        let deliveries = self.connections.values().map(|it| (it.flight.delivery, it.has_more()));
        if let Some(round) = Round::complete(time, deliveries) {
            self.finder.on_round(&round, demand, now);
            self.note_who_saw_the_capacity(time);
            self.begin_round(now);
        }
    }

    /// A connection has seen the capacity if its own bytes queued. Any other can only have seen that the link
    /// carries more than it knew. Each knows that it carries what that connection alone has just had.
    fn note_who_saw_the_capacity(&mut self, time: Duration) {
        let Some(capacity) = self.finder.capacity() else { return };
        for connection in self.connections.values_mut() {
            let delivery = connection.flight.delivery;
            let capacity = capacity.max(delivery.bytes as f64 / time.as_secs_f64());
            if delivery.delay() > self.finder.target() {
                connection.seen_capacity = Some(capacity);
            } else if delivery.bytes > 0 {
                connection.seen_capacity = connection.seen_capacity.map(|seen| seen.max(capacity));
            }
        }
    }

    fn begin_round(&mut self, now: Duration) {
        self.found.set_rate(self.finder.limit());
        self.round_began = now;
        self.was_limited = false;
        let unread = |it: &Connection| it.block_end.saturating_sub(it.flight.read()) as usize;
        let unread_bytes = self.connections.values().map(unread).sum();
        let most_bytes = self.finder.capacity().unwrap_or(0.0) * MAX_RESERVED_TIME.as_secs_f64();
        self.reserved_bytes = self.reserved_bytes.min(unread_bytes).min(most_bytes as usize);
        self.exempt.clear();
        for (peer, connection) in &mut self.connections {
            connection.flight.delivery = Default::default();
            if connection.is_exempt(self.finder.capacity()) {
                self.exempt.insert(*peer);
            }
        }
    }
}
