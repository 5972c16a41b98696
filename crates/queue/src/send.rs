//! The one queue for all that a node sends.
//!
//! A connection says how many bytes its next message has, and is granted them in slices. Four limits apply.
//!
//! - The operator's *cap* applies to every byte.
//! - The [*estimated* rate](crate::rate) of the uplink keeps the modem's buffer empty. It applies only to answers, and
//!   only on a connection whose own bytes have queued at about that rate. So peers that read slowly while nobody
//!   else asks for anything slow only themselves.
//! - A group that takes another connection's share is [*throttled*](crate::throttle) to a rate of its own.
//! - A connection's first blocks wait for a *window*, which keeps them out of its socket until the link has been measured.
//!
//! A block without a signed list of chunks is passed on only whole. If its askers shared the link equally they would
//! finish together, with all their uplinks idle until then. So within a rank the one that has most of it goes first.

mod rounds;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_wire::{Host, PeerId, Response, Subnet};

use crate::class::{Class, is_new};
use crate::connection::{Connection, Limits};
use crate::flight::Ack;
use crate::lanes::{CLASS_WEIGHTS, Lane, Lanes, Rank};
use crate::pacer::{MIN_SLICE_BYTES, Pacer};
use crate::rate::{MIN_ROUND, RateEstimator};
use crate::requests::Service;
use crate::room::Room;
use crate::throttle::Throttler;
use crate::underway::Underway;

/// What a limit saves up while it is not used. A burst at the estimated rate must not look like a queue.
const CAP_BURST: Duration = Duration::from_millis(50);
const ESTIMATED_BURST: Duration = Duration::from_millis(10);

/// How often acknowledgements are read while bytes move, and at least while any are outstanding.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(8);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// After a pause of this length a round starts afresh.
const IDLE_TIME: Duration = Duration::from_millis(100);

/// For this long a peer ranks first after it has sent verified data. Each block comes from only one of a dozen
/// peers, so this spans ten blocks of a slow chain.
const GIVER_TIME: Duration = Duration::from_secs(120);

/// At most this much of the link's time is reserved for blocks at once.
const MAX_RESERVED_TIME: Duration = Duration::from_secs(2);

/// To finish a block, a peer may get ahead of its share by what the link carries in this time. One peer is often
/// the first to finish several in a row.
const MAX_LEAD_TIME: Duration = Duration::from_secs(8);

/// An answer has at most what the link carries in this time. Shorter ones cost more processor time for each byte.
const REPLY_TIME: Duration = Duration::from_secs(1);

/// A shorter answer than this would be too much proof and too few leaves.
const MIN_REPLY_BYTES: u64 = 64 << 10;

/// Permission for a connection to write the next `bytes` of its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The connection.
    pub peer: PeerId,
    /// How much it may write.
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
    /// A connection whose message counts toward no limit. It needs no turn, and most messages are such.
    unlimited: Option<PeerId>,
    /// How many connections wait for each set of limits.
    waiting: BTreeMap<Limits, usize>,
    /// The connections with answers that wait or are on their way. Only their bytes are timed.
    busy: BTreeSet<PeerId>,
    cap: Pacer,
    estimated: Pacer,
    estimator: RateEstimator,
    throttled: Pacer,
    throttler: Throttler,
    underway: Underway,
    reviewed_at: Duration,
    /// The bytes of blocks that have been begun, and not yet paid for at the estimated rate.
    reserved_bytes: usize,
    /// The bytes of blocks that answers with state have paid for, and that have yet to be granted.
    prepaid_bytes: usize,
    /// Whether the estimated rate has kept anyone waiting in this round.
    was_limited: bool,
    round_began: Duration,
    next_poll: Duration,
    /// When an answer's bytes were last granted or acknowledged.
    moved_at: Duration,
    head: u64,
    has_synced: bool,
    /// The newest block whose list of chunks has been sent.
    listed: Option<u64>,
}

impl SendQueue {
    /// A queue that never grants more than `cap` bytes a second.
    pub fn new(cap: Option<u64>) -> Self {
        Self {
            connections: BTreeMap::new(),
            subnets: BTreeMap::new(),
            lanes: Lanes::new(),
            unlimited: None,
            waiting: BTreeMap::new(),
            busy: BTreeSet::new(),
            cap: Pacer::new(cap.map(|cap| cap.max(1) as f64), CAP_BURST),
            estimated: Pacer::new(None, ESTIMATED_BURST),
            estimator: RateEstimator::new(),
            throttled: Pacer::new(None, CAP_BURST),
            throttler: Throttler::default(),
            underway: Underway::default(),
            reviewed_at: Duration::ZERO,
            reserved_bytes: 0,
            prepaid_bytes: 0,
            was_limited: false,
            round_began: Duration::ZERO,
            next_poll: Duration::ZERO,
            moved_at: Duration::ZERO,
            head: 0,
            has_synced: false,
            listed: None,
        }
    }

    /// Adds a connection with `host`, which we have `dialled` or accepted.
    pub fn handle_connected(&mut self, peer: PeerId, host: Host, dialled: bool) {
        self.connections.insert(peer, Connection::new(host, dialled));
        *self.subnets.entry(host.subnet()).or_default() += 1;
    }

    /// Forgets a connection. What its address has been charged stays.
    pub fn handle_disconnected(&mut self, peer: PeerId) {
        self.end_waiting(peer);
        let Some(connection) = self.connections.remove(&peer) else { return };
        let subnet = connection.host.subnet();
        if let Some(count @ 2..) = self.subnets.remove(&subnet) {
            self.subnets.insert(subnet, count - 1);
        }
        self.lanes.remove(peer);
        self.underway.forget(peer);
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

    /// Notes that the node has been synced, and so has no download that its uplink could hold up.
    pub fn handle_synced(&mut self) {
        self.has_synced = true;
    }

    /// Notes that a piece of `bytes` has been made for `peer`.
    pub fn handle_piece(&mut self, peer: PeerId, bytes: usize) {
        if self.connections.contains_key(&peer) {
            self.underway.on_made(peer, bytes);
        }
    }

    /// Notes that `peer` is being sent `response`, and returns its class.
    pub fn classify(&mut self, peer: PeerId, response: &Response) -> Class {
        if let Response::Chunks(chunks) = response
            && let Some(connection) = self.connections.get_mut(&peer)
        {
            self.listed = self.listed.max(chunks.list.as_ref().map(|_| chunks.number));
            let class = connection.blocks.add_chunks(chunks.number, chunks.indices, self.head);
            let has_lists = self.listed.is_some_and(|number| is_new(number, self.head));
            connection.progress =
                if has_lists { 0 } else { connection.blocks.count(chunks.number) };
            return class;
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
        let Some(connection) = self.connections.get_mut(&peer) else { return Class::State };
        connection.progress = 0;
        connection.blocks.add(numbers, self.head)
    }

    /// Notes that `peer` has a message of `bytes` to write, and room in its socket. It gets grants until they
    /// add up to that, or it is [blocked](Self::handle_blocked). Only then may it be ready again.
    pub fn handle_ready(&mut self, peer: PeerId, class: Class, bytes: usize, now: Duration) {
        let Some(connection) = self.connections.get_mut(&peer) else { return };
        assert!(bytes > 0 && connection.wanted_bytes == 0, "one message is written at a time");
        let rank = match connection.gave_at {
            Some(at) if now < at + GIVER_TIME => Rank::Giver,
            _ if class == Class::Block
                && connection.dialled
                && self.subnets[&connection.host.subnet()] == 1 =>
            {
                Rank::Dialled
            }
            _ => Rank::Other,
        };
        connection.lane = Lane { class, rank };
        connection.is_blocked = false;
        if class != Class::Control {
            connection.answer_lane = connection.lane;
        }
        if class == Class::State {
            self.underway.on_writing(peer, now);
        }
        if class == Class::Block && !connection.is_near() {
            let start = connection.flight.granted();
            let end = start + bytes as u64;
            self.reserved_bytes += end.saturating_sub(start.max(connection.block_end)) as usize;
            connection.block_end = end;
        }
        self.begin_waiting(peer, bytes);
        let connection = &self.connections[&peer];
        let is_counted = self.cap.rate().is_some()
            || connection.limits != Limits::default()
            || (self.estimated.rate().is_some() && !connection.is_near());
        if is_counted || self.unlimited.is_some() {
            self.lanes.push(connection.lane, peer, connection.host);
        } else {
            self.unlimited = Some(peer);
        }
        if class == Class::Control {
            return;
        }
        if self.busy.is_empty() && now > self.moved_at + IDLE_TIME {
            self.estimator.on_idle();
            self.throttler = Throttler::default();
            self.reviewed_at = now;
            self.begin_round(now);
            self.apply_limits();
        }
        if self.busy.is_empty() {
            self.next_poll = now + self.poll_interval(peer);
        }
        self.busy.insert(peer);
    }

    /// Notes that the socket of `peer` is full, and has not taken the last `unused_bytes` that were granted.
    /// They go to others. When it has room, it is [ready](Self::handle_ready) with the rest of its message.
    pub fn handle_blocked(&mut self, peer: PeerId, unused_bytes: usize) {
        self.end_waiting(peer);
        let Some(connection) = self.connections.get_mut(&peer) else { return };
        connection.is_blocked = true;
        connection.was_blocked = true;
        connection.flight.on_unused(unused_bytes);
        self.cap.refund(unused_bytes);
        if connection.paid.estimated {
            self.estimated.refund(unused_bytes);
            if connection.lane.class == Class::Block {
                self.reserved_bytes += unused_bytes;
            }
        }
        if connection.paid.throttled {
            self.throttled.refund(unused_bytes);
        }
        let was_charged = connection.paid != Limits::default() || self.cap.rate().is_some();
        let refund = if was_charged { unused_bytes as u64 } else { 0 };
        self.lanes.withdraw(connection.lane, peer, refund);
    }

    /// Reads what TCP knows of each connection with answers on their way, if that is due, and adjusts the rate.
    pub fn handle_timeout(&mut self, now: Duration, mut ack_of: impl FnMut(PeerId) -> Ack) {
        if self.busy.is_empty() || now < self.next_poll {
            return;
        }
        let mut has_new_room = false;
        self.busy.retain(|peer| {
            let connection = self.connections.get_mut(peer).expect("a busy peer is connected");
            if connection.flight.has_unacked() && connection.flight.on_ack(ack_of(*peer), now) {
                self.moved_at = now;
                has_new_room |= connection.limits.window;
            }
            if !connection.has_more() {
                self.underway.on_drained(*peer, connection.flight.min_rtt(), now);
            }
            connection.has_more()
        });
        // A peer that has stopped reading must not keep the node awake.
        let quiet_for = now.saturating_sub(self.moved_at);
        let interval = self.busy.iter().map(|peer| self.poll_interval(*peer)).min();
        self.next_poll =
            now + (quiet_for / 8).clamp(interval.unwrap_or_default(), MAX_POLL_INTERVAL);

        let has_ended_round = self.try_to_end_round(now);
        if self.try_to_review(now) || has_ended_round || has_new_room {
            self.apply_limits();
        }
    }

    /// The next bytes that may be written.
    pub fn poll_grant(&mut self, now: Duration) -> Option<Grant> {
        if let Some(peer) = self.unlimited {
            return Some(self.grant(peer, usize::MAX, Limits::default(), now));
        }
        if now < self.cap.ready_at() {
            return None;
        }
        let is_estimated_due = now >= self.estimated.ready_at();
        if now < self.next_grant_at()? {
            self.was_limited |=
                !is_estimated_due && self.waiting.keys().any(|limits| limits.estimated);
            return None;
        }
        let is_throttled_due = now >= self.throttled.ready_at();
        let is_due = |peer| {
            let Limits { estimated, throttled, window } = self.connections[&peer].limits;
            (is_estimated_due || !estimated) && (is_throttled_due || !throttled) && !window
        };
        // An exempt connection takes its turns at the estimated rate too, and only what it sends beyond them is free.
        let paid = |it: &Connection| Limits {
            estimated: is_estimated_due && self.estimated.rate().is_some() && !it.is_near(),
            throttled: it.limits.throttled,
            window: false,
        };
        let slice = |Limits { estimated, throttled, .. }| {
            let pacers =
                [(&self.cap, true), (&self.estimated, estimated), (&self.throttled, throttled)];
            pacers
                .into_iter()
                .filter(|(_, is_paid)| *is_paid)
                .filter_map(|(it, _)| it.slice_bytes())
                .min()
        };
        // Bytes that no limit counts are taken from nobody, and so cost nothing.
        let cost = |peer| {
            let connection = &self.connections[&peer];
            connection.wanted_bytes.min(slice(paid(connection)).unwrap_or(0)) as u64
        };
        let progress = |peer| self.connections[&peer].progress;
        let rate = self.cap.rate().into_iter().chain(self.estimator.capacity()).reduce(f64::min);
        let most_lead = (rate.unwrap_or(0.0) * MAX_LEAD_TIME.as_secs_f64()) as u64;
        let peer = self.lanes.pop(is_due, cost, progress, most_lead)?;
        let paid = paid(&self.connections[&peer]);
        Some(self.grant(peer, slice(paid).unwrap_or(usize::MAX), paid, now))
    }

    /// When to call [`handle_timeout`](Self::handle_timeout) next.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let next_poll = (!self.busy.is_empty()).then_some(self.next_poll);
        let Some(grant_at) = self.next_grant_at() else { return next_poll };
        // If a slice is due soon after, one wake-up serves both.
        let latest_poll = next_poll.map_or(Duration::MAX, |at| at + MIN_POLL_INTERVAL);
        Some(grant_at.max(self.cap.ready_at()).min(latest_poll))
    }

    /// The bytes a second that the uplink is estimated to carry, if it has been full lately.
    pub fn rate(&self) -> Option<u64> {
        self.estimator.capacity().map(|rate| rate as u64)
    }

    /// How large an answer to `peer` should be at most, since nothing overtakes it on its connection.
    pub fn max_reply_bytes(&self, peer: PeerId) -> u64 {
        let capacity = self.estimator.capacity();
        let is_bound = self.connections.get(&peer).is_some_and(|it| it.is_bound_by(capacity));
        let rates = capacity.filter(|_| is_bound).into_iter().chain(self.cap.rate());
        let rate = rates.fold(f64::INFINITY, f64::min);
        ((rate * REPLY_TIME.as_secs_f64()) as u64).max(MIN_REPLY_BYTES)
    }

    /// The same for a piece, of which the asker can get the rest elsewhere.
    pub fn max_piece_bytes(&self, peer: PeerId) -> u64 {
        if self.limits_pieces() { self.underway.max_piece_bytes(peer) as u64 } else { u64::MAX }
    }

    /// The bytes a second that `peer` has lately been sent.
    pub fn peer_rate(&self, peer: PeerId) -> f64 {
        self.connections.get(&peer).map_or(0.0, |it| it.average.rate)
    }

    /// How much may be unsent to `peer` if it is to get another answer from `service`.
    pub fn room(&self, peer: PeerId, service: Service, allows_busy: bool) -> Room {
        let is_piece = service == Service::State && allows_busy;
        if is_piece && self.limits_pieces() && !self.underway.has_room_for(peer) {
            return Room::NONE;
        }
        Room::new(service, allows_busy, self.peer_rate(peer))
    }

    /// Whether only a few pieces may be under way. They are slow on the askers' full links too, so a server limits
    /// them only once its own is known to be full. A joiner cannot wait for that.
    fn limits_pieces(&self) -> bool {
        !self.has_synced || self.estimator.capacity().is_some()
    }

    /// How often to read the acknowledgements of `peer`. Unless its bytes are timed, only reviews need them.
    fn poll_interval(&self, peer: PeerId) -> Duration {
        let is_timed = !self.connections[&peer].flight.is_near() || self.underway.contains(peer);
        if is_timed { MIN_POLL_INTERVAL } else { MIN_ROUND }
    }

    /// When the first waiting connection may send, if the operator's cap is ignored.
    fn next_grant_at(&self) -> Option<Duration> {
        let ready_at =
            |pacer: &Pacer, applies| if applies { pacer.ready_at() } else { Duration::ZERO };
        let limits = self.waiting.keys().filter(|it| !it.window);
        limits
            .map(|it| {
                ready_at(&self.estimated, it.estimated).max(ready_at(&self.throttled, it.throttled))
            })
            .min()
    }

    fn grant(&mut self, peer: PeerId, most_bytes: usize, paid: Limits, now: Duration) -> Grant {
        let connection = self.connections.get_mut(&peer).expect("a waiting peer is connected");
        let mut bytes = connection.wanted_bytes.min(most_bytes);
        connection.paid = paid;
        let class = connection.lane.class;
        if class == Class::Block {
            bytes = bytes.min(connection.room_bytes().max(MIN_SLICE_BYTES));
            connection.block_run_bytes += bytes as u64;
        } else if class == Class::State {
            connection.block_run_bytes = 0;
        }
        if class != Class::Control {
            connection.on_answer_granted(now);
        }
        self.cap.pay(bytes, now);
        if paid.throttled {
            self.throttled.pay(bytes, now);
        }
        if self.busy.contains(&peer) {
            connection.flight.on_granted(bytes, now);
            self.moved_at = now;
        }
        let left_bytes = connection.wanted_bytes - bytes;
        let lane = connection.lane;
        let host = connection.host;
        self.end_waiting(peer);
        if self.busy.contains(&peer) {
            self.next_poll = self.next_poll.min(now + self.poll_interval(peer));
        }
        if left_bytes > 0 {
            self.lanes.push(lane, peer, host);
            self.begin_waiting(peer, left_bytes);
        }
        if paid.estimated {
            self.pay_at_estimated_rate(class, bytes, now);
        }
        Grant { peer, bytes }
    }

    /// A block misses its turns while its connection is exempt, or its socket or window is full, but still uses the
    /// link. If answers with state took those turns, the block would be left with one connection's share. So they
    /// are charged for the block's bytes too, which leaves that much of the link free.
    /// Each block is paid for once, so a peer that does not read it costs no more than one that does.
    fn pay_at_estimated_rate(&mut self, class: Class, bytes: usize, now: Duration) {
        let [_, blocks, state] = CLASS_WEIGHTS;
        let due_bytes = match class {
            Class::Block => {
                let unpaid_bytes = bytes.saturating_sub(self.prepaid_bytes);
                self.prepaid_bytes = self.prepaid_bytes.saturating_sub(bytes);
                self.reserved_bytes = self.reserved_bytes.saturating_sub(unpaid_bytes);
                unpaid_bytes
            }
            Class::State if !self.blocks_take_their_turns() => {
                let block_bytes = self.reserved_bytes.min(bytes * (blocks / state) as usize);
                self.reserved_bytes -= block_bytes;
                self.prepaid_bytes += block_bytes;
                bytes + block_bytes
            }
            Class::State | Class::Control => bytes,
        };
        self.estimated.pay(due_bytes, now);
    }

    fn blocks_take_their_turns(&self) -> bool {
        self.lanes.waiting(Class::Block).any(|peer| !self.connections[&peer].limits.window)
    }

    /// Decides what the remaining `bytes` of the message of `peer` wait for.
    fn begin_waiting(&mut self, peer: PeerId, bytes: usize) {
        let connection = self.connections.get_mut(&peer).expect("a waiting peer is connected");
        connection.wanted_bytes = bytes;
        let is_answer = connection.lane.class != Class::Control;
        let estimated = is_answer && connection.is_bound_by(self.estimator.capacity());
        let throttled = is_answer && !estimated && self.throttler.is_throttled(peer);
        let window = connection.lane.class == Class::Block && connection.room_bytes() == 0;
        connection.limits = Limits { estimated, throttled, window };
        *self.waiting.entry(connection.limits).or_default() += 1;
    }

    fn end_waiting(&mut self, peer: PeerId) {
        self.unlimited.take_if(|it| *it == peer);
        if let Some(connection) = self.connections.get_mut(&peer)
            && std::mem::take(&mut connection.wanted_bytes) > 0
            && let Some(count @ 2..) = self.waiting.remove(&connection.limits)
        {
            self.waiting.insert(connection.limits, count - 1);
        }
    }
}
