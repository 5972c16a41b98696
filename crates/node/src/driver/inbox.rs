//! What waits for the engine's thread.
//!
//! Our own events go first. Peers' messages follow in the order of a fair queue, in which each subnet
//! is charged the time that its messages took to handle, signature checks included. So a header or a
//! block waits for at most one message of each subnet that floods us. That time is also charged to
//! the network's budget for the sender's address, which then stops reading from it. When a peer
//! disconnects, what it had waiting is dropped, unless that is little: its last message may be the
//! only proof that we get of an equivocation.
//!
//! [`OldNews`] does not wake the engine, unless one peer sends much of it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use larkspur_net::{PeerInfo, Permit};
use larkspur_queue::{FairQueue, Turn};
use larkspur_sync::{Checkpoint, Connection, Event, OldNews, Ready, Resume, Write};
use larkspur_wire::{Class, Host, PeerId, Raw};
use parking_lot::{Condvar, Mutex};

/// The engine acts only between batches, so a batch ends after this long however much waits.
const BATCH_TIME: Duration = Duration::from_millis(5);

/// The most that is still handled of a peer that has disconnected. It is room for two of the largest
/// headers and the gossip around them, and too little for a flood to gain by reconnecting. The size of a reply does
/// not count: only one that was asked for is verified, and a false one must get its sender banned.
const LAST_MESSAGES: usize = 4;
const LAST_BYTES: usize = 64 << 10;

/// Something for the engine's thread.
pub(super) enum Input {
    Event(Event),
    Opened(Resume, StoreChannels),
}

/// The queues of the store's threads, valid until the store is closed. Anything sent later is
/// dropped.
pub(super) struct StoreChannels {
    pub writes: Sender<Write>,
    pub checkpoints: Sender<Checkpoint>,
    pub ready: Arc<OnceLock<Ready>>,
}

pub(super) struct Inbox {
    waiting: Mutex<Waiting>,
    filled: Condvar,
}

struct Waiting {
    /// Bounded by the jobs that the engine hands out, and by the budget for handshakes.
    own: VecDeque<Input>,
    /// Bounded by their permits.
    messages: FairQueue<(Raw, Permit)>,
    /// Peers that have disconnected, and whose last messages wait.
    leaving: BTreeSet<PeerId>,
    is_closed: bool,
    /// As of the engine's last step.
    old_news: Option<OldNews>,
}

impl Waiting {
    fn remove(&mut self, peer: PeerId) {
        self.messages.remove(peer);
        self.own.push_back(Input::Event(Event::Disconnected(peer)));
    }
}

impl Inbox {
    pub(super) fn new() -> Self {
        let waiting = Waiting {
            own: VecDeque::new(),
            messages: FairQueue::unbounded(),
            leaving: BTreeSet::new(),
            is_closed: false,
            old_news: None,
        };
        Self { waiting: Mutex::new(waiting), filled: Condvar::new() }
    }

    pub(super) fn send(&self, input: Input) {
        self.waiting.lock().own.push_back(input);
        self.filled.notify_one();
    }

    /// Ends the engine's wait for input, now and from now on.
    pub(super) fn close(&self) {
        self.waiting.lock().is_closed = true;
        self.filled.notify_one();
    }

    pub(super) fn on_connected(&self, peer: PeerId, info: &PeerInfo) {
        let host = Host::of(info.addr.ip());
        self.waiting.lock().messages.add(peer, host);
        let connection =
            Connection { lark: info.lark, subnet: host.subnet(), dialled: !info.inbound };
        let connected = if info.snap_2 { Event::ConnectedBySnap2 } else { Event::Connected };
        self.send(Input::Event(connected(peer, connection)));
        self.send(Input::Event(Event::HandshakeTime(peer, info.handshake_time)));
        if info.lark_3 {
            self.send(Input::Event(Event::SpeaksLark3(peer)));
        }
        if info.access_lists {
            self.send(Input::Event(Event::ServesAccessLists(peer)));
        }
    }

    pub(super) fn on_disconnected(&self, peer: PeerId) {
        let mut waiting = self.waiting.lock();
        let (count, bytes) = waiting.messages.waiting(peer);
        if (1..=LAST_MESSAGES).contains(&count) && bytes <= LAST_BYTES {
            waiting.leaving.insert(peer);
        } else {
            waiting.remove(peer);
        }
        self.filled.notify_one();
    }

    pub(super) fn on_message(&self, peer: PeerId, raw: Raw, permit: Permit) {
        if self.push_message(peer, raw, permit) {
            self.filled.notify_one();
        }
    }

    /// Returns whether the engine must be woken.
    fn push_message(&self, peer: PeerId, raw: Raw, permit: Permit) -> bool {
        let is_reply = matches!(raw.class(), Ok(Class::Response { .. }));
        let gossip_bytes = if is_reply { 0 } else { raw.payload.len() };
        let mut waiting = self.waiting.lock();
        if waiting.messages.push(peer, gossip_bytes, (raw.clone(), permit)).is_err() {
            return false;
        }
        let (count, bytes) = waiting.messages.waiting(peer);
        let old_news = waiting.old_news.filter(|_| count < LAST_MESSAGES && bytes < LAST_BYTES / 2);
        drop(waiting);
        !old_news.is_some_and(|it| it.includes(&raw))
    }

    /// Waits up to `timeout` for input, and returns the next batch. Each item must be handled before
    /// the next is taken, because the time in between is what its sender is charged.
    pub(super) fn batch(&self, timeout: Duration, old_news: Option<OldNews>) -> Batch<'_> {
        let is_empty = |waiting: &mut Waiting| {
            waiting.own.is_empty() && waiting.messages.is_empty() && !waiting.is_closed
        };
        let mut waiting = self.waiting.lock();
        waiting.old_news = old_news;
        self.filled.wait_while_for(&mut waiting, is_empty, timeout);
        Batch { inbox: self, deadline: None, current: None }
    }
}

/// The inputs of one step of the engine.
pub(super) struct Batch<'a> {
    inbox: &'a Inbox,
    /// Set when the first input is taken, so that every batch has one if any waits.
    deadline: Option<Instant>,
    /// The message that is being handled, and since when.
    current: Option<(Turn, Permit, Instant)>,
}

impl Batch<'_> {
    fn charge_current(&mut self) {
        if let Some((turn, permit, since)) = self.current.take() {
            let took = since.elapsed();
            permit.handled(took);
            self.inbox.waiting.lock().messages.charge(turn, took.as_nanos() as u64);
        }
    }
}

impl Iterator for Batch<'_> {
    type Item = Input;

    fn next(&mut self) -> Option<Input> {
        self.charge_current();
        let now = Instant::now();
        if now > *self.deadline.get_or_insert(now + BATCH_TIME) {
            return None;
        }
        let mut waiting = self.inbox.waiting.lock();
        if let Some(input) = waiting.own.pop_front() {
            return Some(input);
        }
        let (turn, (raw, permit)) = waiting.messages.pop(|_| true)?;
        let peer = turn.peer();
        if waiting.messages.waiting(peer).0 == 0 && waiting.leaving.remove(&peer) {
            waiting.remove(peer);
        }
        let event = Event::Message(peer, raw);
        self.current = Some((turn, permit, Instant::now()));
        Some(Input::Event(event))
    }
}

impl Drop for Batch<'_> {
    fn drop(&mut self) {
        self.charge_current();
    }
}

#[cfg(test)]
mod tests {
    use larkspur_chain::{Header, TrustedHeader};
    use larkspur_net::{Config, Event as NetEvent, NetworkHandle, random_key};
    use larkspur_wire::{Encoding, Gossip, Response};

    use super::*;

    /// Gives `inbox` a peer that sends `raw` so many times. Returns it, and whether each message wakes the engine.
    fn receive(inbox: &Inbox, raw: &Raw, count: usize) -> (PeerId, Vec<bool>) {
        let start = |static_peers| {
            let (sender, events) = crossbeam_channel::unbounded();
            let config = Config::new(random_key(), 1, ([127, 0, 0, 1], 0).into());
            let on_event = move |event| _ = sender.send(event);
            (NetworkHandle::start(Config { static_peers, ..config }, on_event).unwrap(), events)
        };
        let (ours, events) = start(Vec::new());
        let (theirs, their_events) = start(vec![ours.enode()]);
        let Ok(NetEvent::Connected { peer: us, .. }) = their_events.recv() else { panic!() };
        (0..count).for_each(|_| theirs.send(us, raw.clone()));

        let Ok(NetEvent::Connected { peer, info }) = events.recv() else { panic!() };
        inbox.on_connected(peer, &info);
        let mut wakes = Vec::new();
        for event in events.iter().take(count) {
            let NetEvent::Message { raw, permit, .. } = event else { panic!() };
            wakes.push(inbox.push_message(peer, raw, permit));
        }
        (peer, wakes)
    }

    #[test]
    fn old_news_waits_for_the_next_step_unless_a_peer_sends_much_of_it() {
        let head = Header { number: 5, ..Header::default() };
        let old_news = OldNews::up_to(&TrustedHeader::vouched(head, head.hash()));
        let inbox = Inbox::new();
        drop(inbox.batch(Duration::ZERO, Some(old_news)));
        let holding =
            Gossip::Holding { roots: Some(0..=5), blocks: Some(0..=5), state_bytes: None };
        assert_eq!(
            receive(&inbox, &holding.encode(), LAST_MESSAGES).1,
            [false, false, false, true]
        );
    }

    /// How many messages the engine gets of a peer that sent `raw` so many times, and left while it was busy.
    fn handled_of(raw: &Raw, count: usize) -> usize {
        let inbox = Inbox::new();
        let (peer, _) = receive(&inbox, raw, count);
        inbox.on_disconnected(peer);

        let inputs = std::iter::repeat_with(|| inbox.batch(BATCH_TIME, None)).flatten();
        let before_end = |input: &Input| !matches!(input, Input::Event(Event::Disconnected(_)));
        let is_message = |input: &Input| matches!(input, Input::Event(Event::Message(..)));
        inputs.take_while(before_end).filter(is_message).count()
    }

    #[test]
    fn the_last_messages_of_a_peer_that_hangs_up_are_handled_unless_they_are_a_flood() {
        let holding = Gossip::Holding { roots: None, blocks: None, state_bytes: None }.encode();
        assert_eq!(
            [0, 1, LAST_MESSAGES, LAST_MESSAGES + 1].map(|count| handled_of(&holding, count)),
            [0, 1, LAST_MESSAGES, 0]
        );
    }

    #[test]
    fn its_last_reply_is_handled_even_if_that_much_gossip_would_not_be() {
        // It must not be made smaller by packing.
        let words = 0..LAST_BYTES / 32 + 1;
        let code =
            Vec::from_iter(words.flat_map(|it| alloy_primitives::keccak256(it.to_be_bytes())));
        let reply = Response::ByteCodes(vec![code.into()]).encode(1, Encoding::Packed);
        let gossip = Raw { payload: reply.payload.clone(), ..Gossip::Headers(Vec::new()).encode() };
        assert_eq!([reply, gossip].map(|raw| handled_of(&raw, 1)), [1, 0]);
    }
}
