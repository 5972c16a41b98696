//! The open HTTP connections, and which of them to close. It has no I/O and no clock.
//!
//! Connections and the bytes buffered for them are bounded. When either runs out, a new client is
//! not turned away. Instead the client that holds the most loses the connection that has been
//! waiting longest. So stalled connections cannot shut anyone out, even when they share an address
//! with honest ones, as on loopback or behind a reverse proxy.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use larkspur_wire::Host;

use crate::allocator::NoSpareMemory;

/// Many times what a pool of RPC clients keeps open. WebSockets come on top.
const MAX_CONNECTIONS: usize = 512;

/// WebSockets have a second budget of the size of that for bodies. Each counts as this much, which is what an
/// idle one takes, and as its largest message and its subscriptions.
const WEBSOCKET_BYTES: usize = 8 << 10;

/// The largest message that a WebSocket may receive.
pub(super) fn max_message_bytes(max_buffered_bytes: usize) -> usize {
    max_buffered_bytes / MAX_CONNECTIONS
}

/// How long a client may take to send a small request, or to read a small response.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);

/// A larger body gets as much more time as it takes at 1 Mbit/s.
const SLOWEST_BYTES_PER_SECOND: u64 = 125_000;

/// How long a connection is kept between requests. This is go-ethereum's value. Clients give up
/// idle connections sooner, so they never send a request on one that we are closing.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// A body grows by doubling and is then copied, so it leaves several times its size in free memory.
/// The allocator keeps none of that while all bodies together have more than their budget divided by this.
const LARGE_BODIES_DIVISOR: usize = 16;

pub(super) type ConnectionId = u64;

/// What a connection is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// The first byte of its next request.
    Idle,
    /// The rest of a request.
    Receiving,
    /// Its turn to be answered.
    Queued,
    /// Our answer.
    Answering,
    /// The client to read the response.
    Sending,
    /// Nothing: it has become a WebSocket, and may stay open for as long as there is room.
    Upgraded,
}

/// A message that WebSockets are sending, known by where it is in memory. It counts once, however many they are.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SharedText {
    address: usize,
    bytes: usize,
}

impl SharedText {
    pub(super) fn of(text: &str) -> Self {
        Self { address: text.as_ptr().addr(), bytes: text.len() }
    }
}

struct Entry<S> {
    _socket: S,
    client: Host,
    state: State,
    since: Instant,
    buffered_bytes: usize,
    unsent: Option<SharedText>,
    /// What a WebSocket has received since its last message, and the most that this has been. Its buffer never shrinks.
    arriving_bytes: usize,
    largest_message_bytes: usize,
    subscription_bytes: usize,
}

/// What connections take of each thing that is bounded.
#[derive(Clone, Copy, Default)]
struct Use {
    http_connections: usize,
    buffered_bytes: usize,
    websocket_bytes: usize,
}

impl Use {
    fn replace(&mut self, old: Self, new: Self) {
        self.http_connections = self.http_connections + new.http_connections - old.http_connections;
        self.buffered_bytes = self.buffered_bytes + new.buffered_bytes - old.buffered_bytes;
        self.websocket_bytes = self.websocket_bytes + new.websocket_bytes - old.websocket_bytes;
    }
}

impl<S> Entry<S> {
    fn used(&self) -> Use {
        let buffered_bytes = self.buffered_bytes;
        if self.state != State::Upgraded {
            return Use { http_connections: 1, buffered_bytes, websocket_bytes: 0 };
        }
        let websocket_bytes =
            WEBSOCKET_BYTES + self.largest_message_bytes + self.subscription_bytes;
        Use { http_connections: 0, buffered_bytes, websocket_bytes }
    }

    fn deadline(&self) -> Option<Instant> {
        let extra = Duration::from_secs(self.buffered_bytes as u64 / SLOWEST_BYTES_PER_SECOND);
        match self.state {
            State::Idle => Some(self.since + IDLE_TIMEOUT),
            State::Receiving | State::Sending => Some(self.since + TRANSFER_TIMEOUT + extra),
            State::Queued | State::Answering | State::Upgraded => None,
        }
    }

    /// A client's WebSockets are counted apart from its other connections, so that a flood of one
    /// kind does not close those of the other.
    fn group(&self) -> (Host, bool) {
        (self.client, self.state == State::Upgraded)
    }
}

/// The open connections. Removing one drops its `S`, which is what closes it.
pub(super) struct Table<S> {
    entries: BTreeMap<ConnectionId, Entry<S>>,
    next_id: ConnectionId,
    /// For request and response bodies in memory, over all connections.
    max_buffered_bytes: usize,
    /// For connections of both kinds.
    descriptors: usize,
    used: Use,
    /// How many connections are sending each.
    senders: HashMap<SharedText, usize>,
    no_spare_memory: Option<NoSpareMemory>,
}

impl<S> Table<S> {
    pub(super) fn new(max_buffered_bytes: usize, descriptors: usize) -> Self {
        Self {
            entries: BTreeMap::new(),
            next_id: 0,
            max_buffered_bytes,
            descriptors,
            used: Use::default(),
            senders: HashMap::new(),
            no_spare_memory: None,
        }
    }

    /// Whether [`expire`](Self::expire) can have anything to do before the next connection is opened.
    pub(super) fn may_expire(&self) -> bool {
        !self.entries.is_empty() || self.no_spare_memory.is_some()
    }

    /// Adds a connection, and closes another if there is no room for it.
    pub(super) fn open(&mut self, now: Instant, client: Host, socket: S) -> ConnectionId {
        if self.used.http_connections >= MAX_CONNECTIONS {
            self.evict(|_, entry| entry.used().http_connections);
        } else if self.entries.len() >= self.descriptors {
            self.evict(|_, _| 1);
        }
        self.next_id += 1;
        let entry = Entry {
            _socket: socket,
            client,
            state: State::Receiving,
            since: now,
            buffered_bytes: 0,
            unsent: None,
            arriving_bytes: 0,
            largest_message_bytes: 0,
            subscription_bytes: 0,
        };
        self.used.replace(Use::default(), entry.used());
        self.entries.insert(self.next_id, entry);
        self.next_id
    }

    pub(super) fn close(&mut self, id: ConnectionId) {
        if let Some(entry) = self.entries.remove(&id) {
            self.used.replace(entry.used(), Use::default());
            self.release(entry.unsent);
        }
    }

    /// Notes the message that a WebSocket is sending, which takes the place of any answer that was being built.
    pub(super) fn set_unsent(&mut self, id: ConnectionId, text: Option<SharedText>) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let before = std::mem::replace(&mut entry.unsent, text);
        self.release(before);
        if let Some(text) = text {
            let senders = self.senders.entry(text).or_default();
            if *senders == 0 {
                self.used.buffered_bytes += text.bytes;
            }
            *senders += 1;
        }
        self.change(id, |entry| entry.buffered_bytes = 0);
    }

    fn release(&mut self, text: Option<SharedText>) {
        let Some(text) = text else { return };
        let senders = self.senders.get_mut(&text).expect("it is kept while it has a sender");
        *senders -= 1;
        if *senders == 0 {
            self.senders.remove(&text);
            self.used.buffered_bytes -= text.bytes;
        }
    }

    /// A connection's own bytes, and its share of the message that it is sending.
    fn buffered_for(&self, entry: &Entry<S>) -> usize {
        entry.buffered_bytes
            + entry.unsent.map_or(0, |text| text.bytes.div_ceil(self.senders[&text]))
    }

    /// `None` if the connection has been closed.
    pub(super) fn state(&self, id: ConnectionId) -> Option<State> {
        self.entries.get(&id).map(|entry| entry.state)
    }

    /// Notes a connection's state and the size of the body that is in memory for it. Its deadline
    /// starts again only if the state is a new one.
    pub(super) fn set(&mut self, now: Instant, id: ConnectionId, state: State, bytes: usize) {
        self.change(id, |entry| {
            if entry.state != state {
                entry.state = state;
                entry.since = now;
            }
            entry.buffered_bytes = bytes;
        });
    }

    /// Notes that `bytes` more are in memory for a connection.
    pub(super) fn grow(&mut self, id: ConnectionId, bytes: usize) {
        self.change(id, |entry| entry.buffered_bytes += bytes);
    }

    /// Notes that `bytes` have been read from a connection.
    pub(super) fn receive(&mut self, id: ConnectionId, bytes: usize) {
        self.change(id, |entry| {
            if entry.state == State::Upgraded {
                entry.arriving_bytes += bytes;
                entry.largest_message_bytes = entry.largest_message_bytes.max(entry.arriving_bytes);
            }
        });
    }

    /// Notes that `bytes` of those were a ping or a pong, which is not kept.
    pub(super) fn discard(&mut self, id: ConnectionId, bytes: usize) {
        self.change(id, |entry| entry.arriving_bytes = entry.arriving_bytes.saturating_sub(bytes));
    }

    pub(super) fn end_message(&mut self, id: ConnectionId, subscription_bytes: usize) {
        self.change(id, |entry| {
            entry.arriving_bytes = 0;
            entry.subscription_bytes = subscription_bytes;
        });
    }

    /// Changes a connection, and closes others, or that one, until all are within the budgets.
    fn change(&mut self, id: ConnectionId, change: impl FnOnce(&mut Entry<S>)) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let before = entry.used();
        change(entry);
        self.used.replace(before, entry.used());
        if self.no_spare_memory.is_none()
            && self.used.buffered_bytes > self.max_buffered_bytes / LARGE_BODIES_DIVISOR
        {
            self.no_spare_memory = Some(NoSpareMemory::begin());
        }
        while self.used.buffered_bytes > self.max_buffered_bytes {
            self.evict(Self::buffered_for);
        }
        while self.used.websocket_bytes > self.max_buffered_bytes {
            self.evict(|_, entry| entry.used().websocket_bytes);
        }
    }

    /// Closes the connections that have waited too long for their clients.
    pub(super) fn expire(&mut self, now: Instant) {
        let is_late =
            |_: &_, entry: &mut Entry<S>| entry.deadline().is_some_and(|deadline| now >= deadline);
        for (_, entry) in self.entries.extract_if(.., is_late) {
            self.used.replace(entry.used(), Use::default());
        }
        if self.used.buffered_bytes <= self.max_buffered_bytes / LARGE_BODIES_DIVISOR {
            self.no_spare_memory = None;
        }
    }

    /// Closes one connection of the group that has the greatest total `cost`.
    fn evict(&mut self, cost: impl Fn(&Self, &Entry<S>) -> usize) {
        let mut totals = HashMap::new();
        for entry in self.entries.values() {
            *totals.entry(entry.group()).or_insert(0) += cost(self, entry);
        }
        let costly = self.entries.iter().filter(|(_, entry)| cost(self, entry) > 0);
        let victim = costly.min_by_key(|(_, entry)| {
            (Reverse(totals[&entry.group()]), entry.state == State::Answering, entry.since)
        });
        if let Some((&id, _)) = victim {
            self.close(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_BUFFERED_BYTES: usize = 128 << 20;

    fn honest() -> Host {
        Host::of([192, 0, 2, 1].into())
    }

    fn greedy() -> Host {
        Host::of([192, 0, 2, 2].into())
    }

    fn open(table: &mut Table<()>, client: Host, state: State, bytes: usize) -> ConnectionId {
        let id = table.open(Instant::now(), client, ());
        table.set(Instant::now(), id, state, bytes);
        id
    }

    #[test]
    fn a_flood_of_connections_closes_only_its_own_kind_from_its_own_address() {
        for (flood, other) in [(State::Idle, State::Upgraded), (State::Upgraded, State::Idle)] {
            let table = &mut Table::new(MAX_BUFFERED_BYTES, MAX_CONNECTIONS);
            let kept = [(honest(), flood), (greedy(), other), (greedy(), State::Answering)]
                .map(|(client, state)| open(table, client, state, 0));
            (0..2 * MAX_CONNECTIONS).for_each(|_| _ = open(table, greedy(), flood, 0));
            assert_eq!(table.entries.len(), MAX_CONNECTIONS);
            assert!(kept.iter().all(|&id| table.state(id).is_some()));
        }
    }

    #[test]
    fn with_descriptors_to_spare_a_flood_still_closes_only_its_own_connections() {
        let table = &mut Table::new(MAX_BUFFERED_BYTES, usize::MAX);
        let kept =
            [(honest(), State::Idle), (greedy(), State::Upgraded), (greedy(), State::Answering)]
                .map(|(client, state)| open(table, client, state, 0));
        (0..2 * MAX_CONNECTIONS).for_each(|_| _ = open(table, greedy(), State::Idle, 0));
        assert_eq!(table.entries.len(), MAX_CONNECTIONS + 1);
        assert!(kept.iter().all(|&id| table.state(id).is_some()));
    }

    #[test]
    fn ten_thousand_websockets_fit_and_one_clients_large_messages_close_only_its_own() {
        let table = &mut Table::new(MAX_BUFFERED_BYTES, usize::MAX);
        let kept = Vec::from_iter(
            (0..10_000_u32)
                .map(|n| open(table, Host::of(n.to_be_bytes().into()), State::Upgraded, 0)),
        );
        for _ in 0..600 {
            let id = open(table, greedy(), State::Upgraded, 0);
            table.receive(id, 200_000);
            open(table, greedy(), State::Idle, 0);
        }
        assert!(
            table.used.websocket_bytes <= MAX_BUFFERED_BYTES
                && table.used.http_connections <= MAX_CONNECTIONS
        );
        assert!(table.entries.len() < 10_000 + MAX_CONNECTIONS + 300);
        assert!(kept.iter().all(|&id| table.state(id).is_some()));
    }

    #[test]
    fn unfinished_bodies_and_unread_responses_share_one_budget() {
        let table = &mut Table::new(MAX_BUFFERED_BYTES, usize::MAX);
        let kept = [
            open(table, honest(), State::Sending, 16 << 20),
            open(table, greedy(), State::Idle, 0),
        ];
        for state in [State::Receiving, State::Sending].repeat(50) {
            open(table, greedy(), state, 8 << 20);
            assert!(table.used.buffered_bytes <= MAX_BUFFERED_BYTES);
        }
        assert!(kept.iter().all(|&id| table.state(id).is_some()));
    }

    #[test]
    fn a_trickle_of_bytes_does_not_move_the_deadline_but_a_steady_upload_does() {
        let (mut table, start) = (Table::new(MAX_BUFFERED_BYTES, usize::MAX), Instant::now());
        let [trickle, steady] = [(); 2].map(|()| table.open(start, honest(), ()));
        for second in 1..=60 {
            let now = start + Duration::from_secs(second as u64);
            table.set(now, trickle, State::Receiving, second);
            table.set(now, steady, State::Receiving, second * SLOWEST_BYTES_PER_SECOND as usize);
            table.expire(now);
            assert_eq!(table.state(trickle).is_some(), now < start + TRANSFER_TIMEOUT);
            assert!(table.state(steady).is_some());
        }
    }

    #[test]
    fn idle_connections_and_unread_responses_expire_and_websockets_do_not() {
        let table = &mut Table::new(MAX_BUFFERED_BYTES, usize::MAX);
        let ids =
            [State::Sending, State::Idle, State::Upgraded].map(|it| open(table, honest(), it, 0));
        let mut open_after = |time| {
            table.expire(Instant::now() + time);
            ids.map(|id| table.state(id).is_some())
        };
        assert_eq!(open_after(TRANSFER_TIMEOUT), [false, true, true]);
        assert_eq!(open_after(IDLE_TIMEOUT), [false, false, true]);
    }
}
