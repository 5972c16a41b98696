//! The chain's end of lark/1: it announces headers, serves handovers and recent blocks, and refuses
//! all state.

use std::collections::{HashMap, VecDeque};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use larkspur_adversary::lies::answer_with_chunks;
use larkspur_chain::{BlockRef, Header, TrustedHeader, ancestors};
use larkspur_net::{Contact, Event, NetworkHandle, PeerId};
use larkspur_state::recipients::{Recipients, Role, Step};
use larkspur_wire::{Encoding, Gossip, MAX_HEADERS, Request, Response, WantedChunks};

use super::Validators;
use super::producer::Made;
use crate::scenario;

/// How often the recipients are looked at: soon enough after a kill that no root is late.
const TICK: Duration = Duration::from_millis(100);

/// The requests of a peer with this much unread wait until it has read more.
const MAX_UNSENT_BYTES: u64 = 2 << 20;
/// How often those are looked at. Sending so much takes 3 ms at 5 Gbit/s.
const ROOM_POLL: Duration = Duration::from_millis(2);
/// No node has so many requests open. One that sends more loses those.
const MAX_WAITING_REQUESTS: usize = 1_024;

/// What the announcer hears of.
pub(super) enum News {
    Made(Made),
    /// A handover from before the producer was started.
    Handover(TrustedHeader),
    Net(Event),
}

pub(super) struct Announcer {
    network: NetworkHandle,
    contacts: Vec<Contact>,
    recipients: Recipients,
    /// The index of the node at each connection.
    peers: HashMap<PeerId, usize>,
    /// The requests that each has sent and that are not answered yet, oldest first. No list is empty.
    waiting: HashMap<PeerId, VecDeque<(u64, Encoding, Request)>>,
    /// Consecutive blocks, oldest first.
    recent: VecDeque<Made>,
    retained: usize,
    validators: Validators,
    /// The handover that ended each epoch.
    handovers: Vec<TrustedHeader>,
    /// Every header that it has announced.
    headers: HashMap<BlockRef, Header>,
}

impl Announcer {
    pub(super) fn new(
        network: NetworkHandle,
        guests: Vec<(Role, Contact)>,
        chain: &scenario::Chain,
        validators: Validators,
    ) -> Self {
        let roles = guests.iter().map(|(role, _)| *role);
        Self {
            network,
            recipients: Recipients::new(roles, chain.root_interval, Instant::now()),
            contacts: guests.into_iter().map(|(_, contact)| contact).collect(),
            peers: HashMap::new(),
            waiting: HashMap::new(),
            recent: VecDeque::new(),
            handovers: Vec::new(),
            headers: HashMap::new(),
            retained: chain.retained_roots as usize,
            validators,
        }
    }

    pub(super) fn run(mut self, news: &Receiver<News>) {
        let mut tick = Instant::now();
        loop {
            let until_tick = tick.saturating_duration_since(Instant::now());
            match news.recv_timeout(if self.waiting.is_empty() { until_tick } else { ROOM_POLL }) {
                Ok(News::Made(made)) => self.add(made),
                Ok(News::Handover(header)) => self.keep_if_handover(&header),
                Ok(News::Net(event)) => self.hear(event),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            self.answer_waiting();
            if Instant::now() >= tick {
                self.seat();
                tick = Instant::now() + TICK;
            }
        }
    }

    fn seat(&mut self) {
        for step in self.recipients.steps(Instant::now()) {
            match step {
                Step::Dial(node) => self.network.dial(self.contacts[node]),
                Step::Drop(node) => {
                    let peers = self.peers.iter().filter(|(_, at)| **at == node);
                    peers.for_each(|(peer, _)| self.network.disconnect(*peer));
                }
            }
        }
    }

    fn head(&self) -> u64 {
        self.recent.back().map_or(0, |(header, _)| header.number)
    }

    /// A producer that has started again tells of blocks that are known already.
    fn add(&mut self, made: Made) {
        self.keep_if_handover(&made.0);
        self.headers.insert(made.0.block_ref(), *made.0);
        if made.0.number > self.head() {
            self.recent.push_back(made);
            self.recent.drain(..self.recent.len().saturating_sub(self.retained));
            self.peers.keys().for_each(|peer| self.announce(*peer, 1));
        }
    }

    fn keep_if_handover(&mut self, header: &TrustedHeader) {
        if header.is_handover() && header.epoch == self.handovers.len() as u64 {
            self.handovers.push(header.clone());
        }
    }

    /// Tells `peer` of the newest `count` headers, and which blocks can be had.
    fn announce(&self, peer: PeerId, count: usize) {
        let Some((oldest, _)) = self.recent.front() else { return };
        let newest = self.recent.range(self.recent.len().saturating_sub(count)..);
        let headers = Gossip::Headers(newest.map(|(header, _)| header.signed().clone()).collect());
        let holding = Gossip::Holding {
            roots: None,
            blocks: Some(oldest.number..=self.head()),
            state_bytes: None,
        };
        self.network.send(peer, headers.encode());
        self.network.send(peer, holding.encode());
    }

    fn hear(&mut self, event: Event) {
        match event {
            Event::Connected { peer, info } => {
                let Some(node) = self.contacts.iter().position(|known| known.id() == info.node)
                else {
                    return self.network.disconnect(peer);
                };
                self.peers.insert(peer, node);
                self.recipients.seen(node, Instant::now());
                self.network.send(peer, Gossip::NO_CHUNKS.encode());
                self.announce(peer, MAX_HEADERS);
            }
            Event::Message { peer, raw, .. } => {
                if let Ok(Gossip::Holding { blocks: Some(blocks), .. }) = Gossip::decode(&raw) {
                    self.note_block(peer, *blocks.end());
                } else if let Ok(request) = Request::decode(&raw) {
                    let waiting = self.waiting.entry(peer).or_default();
                    if waiting.len() < MAX_WAITING_REQUESTS {
                        waiting.push_back(request);
                    }
                }
            }
            Event::Disconnected { peer, .. } => {
                self.waiting.remove(&peer);
                let left = self.peers.remove(&peer);
                if let Some(node) = left.filter(|node| !self.peers.values().any(|at| at == node)) {
                    self.recipients.gone(node);
                }
            }
        }
    }

    fn chunks(&self, wanted: &WantedChunks, bytes: u64) -> Response {
        let recent = self.recent.iter().map(|(header, block)| (&**header, block));
        answer_with_chunks(wanted, bytes, recent, &self.validators)
    }

    /// Notes that `peer` has the block with this `number`, or has been sent it.
    fn note_block(&mut self, peer: PeerId, number: u64) {
        if number.saturating_add(1) >= self.head()
            && let Some(node) = self.peers.get(&peer)
        {
            self.recipients.seen(*node, Instant::now());
        }
    }

    /// Answers each peer for as long as it has room.
    fn answer_waiting(&mut self) {
        for (peer, mut requests) in std::mem::take(&mut self.waiting) {
            while self.network.unsent(peer) <= MAX_UNSENT_BYTES
                && let Some(request) = requests.pop_front()
            {
                if let Some(number) = self.answer(peer, request) {
                    self.note_block(peer, number);
                }
            }
            if !requests.is_empty() {
                self.waiting.insert(peer, requests);
            }
        }
    }

    /// Answers a request. Returns the number of the newest block that it has sent.
    fn answer(
        &self,
        peer: PeerId,
        (id, encoding, request): (u64, Encoding, Request),
    ) -> Option<u64> {
        let Request::GetBlocks { first, count, bytes } = request else {
            let answer = match request {
                Request::GetHandovers { first, bytes } => {
                    Response::handovers(self.handovers.iter().skip(first as usize), bytes)
                }
                Request::GetAncestors { block, bytes } => {
                    let find = |block| self.headers.get(&block).copied();
                    Response::Ancestors(ancestors(block, Request::ancestor_count(bytes), find))
                }
                Request::GetChunks { wanted, bytes } => self.chunks(&wanted, bytes),
                _ => Response::refusal(&request),
            };
            self.network.send(peer, answer.encode(id, encoding));
            return None;
        };
        let wanted = self.recent.iter().skip_while(|(header, _)| header.number != first);
        let wanted = wanted.map(|(header, block)| (header.signed().clone(), block.clone()));
        let answer = Response::blocks(wanted, count, bytes);
        self.network.send(peer, answer.encode(id, encoding));
        let Response::Blocks(blocks) = answer else { return None };
        blocks.last().map(|(signed, _)| signed.header.number)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddr};
    use std::sync::mpsc::channel;

    use alloy_primitives::{B256, Bytes};
    use larkspur_net::{Config, random_key};
    use larkspur_trie::Span;

    use super::*;
    use crate::chain::NETWORK_ID;
    use crate::link::{Layout, Links, Shape};

    fn start(
        listen: SocketAddr,
        on_event: impl Fn(Event) + Send + Sync + 'static,
    ) -> NetworkHandle {
        let config = Config::new(random_key(), NETWORK_ID, listen);
        NetworkHandle::start(config, on_event).unwrap()
    }

    /// A chain that keeps three of these blocks, and a peer that it has called. The peer's link is slower than the chain,
    /// so that answers are unsent for a while.
    struct Pair {
        network: NetworkHandle,
        head: TrustedHeader,
        follower: NetworkHandle,
        peer: PeerId,
        inbox: Receiver<Event>,
        _links: Links,
    }

    fn pair(blocks: [Vec<u8>; 5]) -> Pair {
        let chain = scenario::Chain { retained_roots: 3, ..scenario::Chain::default() };
        let (validators, (news, heard)) = (Validators::new(1, &chain), channel());
        let mut head = validators.first(B256::ZERO);
        for block in blocks {
            head = validators.next(&head, 0, B256::ZERO, &block);
            news.send(News::Made((head.clone(), block.into()))).unwrap();
        }
        let (events, inbox) = channel();
        let layout = Layout::of(&[Shape { downlink: Some(10_000_000), ..Shape::default() }]);
        let (addresses, _links) = (layout.addresses.clone(), Links::start(layout).unwrap());
        let follower = start(addresses.listen(0), move |event| {
            events.send(event).ok();
        });
        let key = follower.enode().parse::<Contact>().unwrap().key;
        let guests = vec![(Role::Honest, Contact::new(key, addresses.door(0)))];
        let network = start((Ipv4Addr::LOCALHOST, 0).into(), move |event| {
            news.send(News::Net(event)).ok();
        });
        let announcer = Announcer::new(network.clone(), guests, &chain, validators);
        std::thread::spawn(move || announcer.run(&heard));

        let Ok(Event::Connected { peer, .. }) = inbox.recv() else { panic!("nobody called") };
        Pair { network, head, follower, peer, inbox, _links }
    }

    #[test]
    fn every_request_is_answered_though_each_block_is_more_than_may_be_unsent() {
        let block = || rand::random_iter().take(1 + MAX_UNSENT_BYTES as usize).collect();
        let Pair { network, follower, peer, inbox, _links, .. } = pair([(); 5].map(|()| block()));
        for id in 0..9 {
            let request = Request::GetBlocks { first: 3 + id % 3, count: 1, bytes: 1 << 22 };
            follower.send(peer, request.encode(id, Encoding::Packed));
        }
        let mut numbers = Vec::new();
        while numbers.len() < 9 {
            let event = inbox.recv_timeout(Duration::from_secs(60)).expect("a request was dropped");
            if let Event::Message { raw, .. } = event
                && let Ok(Response::Blocks(blocks)) = Response::decode(&raw)
            {
                assert!(blocks[0].1.len() as u64 > MAX_UNSENT_BYTES);
                numbers.push(blocks[0].0.header.number);
            }
        }
        assert_eq!(numbers, [3, 4, 5].repeat(3));
        network.stop();
    }

    #[test]
    fn a_peer_gets_the_blocks_in_the_window_and_no_older_ones_and_no_state() {
        let Pair { network, head, follower, peer, inbox, _links } =
            pair([1, 2, 3, 4, 5].map(|byte| vec![byte]));
        let mut messages = inbox.iter().filter_map(|event| match event {
            Event::Message { raw, .. } => Some(raw),
            _ => None,
        });
        let holding =
            Gossip::Holding { roots: None, blocks: Some(3..=5), state_bytes: None }.encode();
        assert!(messages.any(|raw| raw == holding));
        let mut ask = |request: Request| {
            follower.send(peer, request.encode(1, Encoding::Packed));
            Response::decode(&messages.next().unwrap()).unwrap()
        };
        let newest = Response::Blocks(vec![(head.signed().clone(), Bytes::from_static(&[5]))]);
        assert_eq!(ask(Request::GetBlocks { first: 5, count: 9, bytes: 999 }), newest);
        assert_eq!(
            ask(Request::GetBlocks { first: 3, count: 2, bytes: 999 }).bytes(),
            2 * newest.bytes()
        );
        assert!(ask(Request::GetBlocks { first: 2, count: 9, bytes: 999 }).is_refusal());
        assert!(
            ask(Request::GetAccountRange {
                root: head.root,
                span: Span::ALL,
                bytes: 999,
                known: 0
            })
            .is_refusal()
        );
        network.stop();
    }
}
