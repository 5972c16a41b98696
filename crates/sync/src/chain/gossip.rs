//! Telling peers which headers exist, and which roots and blocks we hold.
//!
//! Blocks are only announced, and then fetched on request. A peer is told at once of anything that
//! it is waiting for. Other news goes along with that, or after a delay. So a link between two
//! followers carries about one announcement for each root, from the end that had the block first.
//!
//! Chunks of the least size are told to peers in turn, and to more of them the more have come. A node passes on about one
//! copy of each chunk, so if all heard of every few kilobytes, each of them would ask for a tiny part.
//!
//! All that is announced is true, and is served to whoever asks. How the uplink is shared is up to the sending queue.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use larkspur_chain::{Chunking, Equivocation, MIN_CHUNK_BYTES};
use larkspur_wire::{Allowance, Baseline, ChunkSet, Gossip, MAX_HEADERS, PeerId, Raw};

use super::headers::Headers;
use crate::config::Config;

/// A peer that is behind is sent this many of the newest headers. Each costs it a check of the
/// signatures, and the rest come with their blocks.
const HEADERS_ANNOUNCED: usize = MAX_HEADERS / 4;

/// A header is passed on with the first of its block. Without that it is passed on after half a root interval, or this
/// long if that is less. By then most peers have sent it to us, and need not be sent it.
const MAX_HEADER_DELAY: Duration = Duration::from_secs(1);

/// What a peer is not waiting for reaches it within this many root intervals.
const LAZY_ROOTS: u32 = 2;

/// A peer counts as following by blocks while its newest is at most this far behind ours. That allows
/// for its own lazy announcements.
const FOLLOWING_LAG: u64 = LAZY_ROOTS as u64 + 2;

/// A peer hears of new chunks no more often than this.
const CHUNK_NEWS_INTERVAL: Duration = Duration::from_millis(100);

/// One peer has its turn for each so many chunks that have come. See journal/the-cost-of-messages.md.
const CHUNKS_PER_TURN: usize = 2;

/// A peer whose turn has not come hears of chunks after this long, since the rest of their block may be stuck.
const MAX_CHUNK_NEWS_DELAY: Duration = Duration::from_secs(1);

/// What those messages may come to, well within what a peer allows. Each counts for this much more than its size.
const CHUNK_NEWS: Baseline = Baseline { burst_bytes: 8 << 10, bytes_per_second: 1536 };
const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// A peer is sent `Stored` no more often than this, and a node that has no root to serve waits as long before its
/// first. Most nodes that restart are ready by then.
const STORED_INTERVAL: Duration = Duration::from_secs(1);

/// What a node offers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Offer {
    pub roots: Option<RangeInclusive<u64>>,
    pub blocks: Option<RangeInclusive<u64>>,
    pub state_bytes: Option<u64>,
}

impl Offer {
    pub(super) fn newest_root(&self) -> Option<u64> {
        self.roots.as_ref().map(|roots| *roots.end())
    }

    fn newest_block(&self) -> Option<u64> {
        self.blocks.as_ref().map(|blocks| *blocks.end())
    }

    /// Whether its sender has no more need of block `number`.
    fn covers(&self, number: u64) -> bool {
        self.newest_root() >= Some(number)
            || self.blocks.as_ref().is_some_and(|blocks| blocks.contains(&number))
    }

    fn encode(&self) -> Raw {
        let Self { roots, blocks, state_bytes } = self.clone();
        Gossip::Holding { roots, blocks, state_bytes }.encode()
    }
}

/// What each peer that speaks lark/1 has been told.
#[derive(Debug)]
pub(crate) struct Announcer {
    listeners: BTreeMap<PeerId, Listener>,
    root_interval: Duration,
    /// Our chunks at the last call, and the number of them for which no peer has had its turn yet.
    chunks: Vec<(u64, ChunkSet)>,
    untold_chunks: usize,
    /// Since when every peer is to be sent `Stored`.
    stored_for_all_since: Option<Duration>,
}

#[derive(Debug, Default)]
struct Listener {
    /// The number of the newest header that it has sent us or been sent.
    newest_header: Option<u64>,
    /// What it has last told us, and what we have last told it.
    theirs: Offer,
    told: Option<Offer>,
    /// The same for chunks. A lark/1 peer says nothing of those.
    their_chunks: Option<Vec<(u64, ChunkSet)>>,
    told_chunks: Vec<(u64, ChunkSet)>,
    told_chunks_at: Duration,
    chunk_news: Allowance,
    /// Since when it has [awaited chunks](Self::awaits_chunks).
    awaits_chunks_since: Option<Duration>,
    /// Since when it has lacked a header, and `told` has been out of date.
    lacks_header_since: Option<Duration>,
    outdated_since: Option<Duration>,
    /// Whether it has sent `Stored`, and the last that it was sent, with the time.
    has_sent_stored: bool,
    told_stored: Option<(Option<RangeInclusive<u64>>, Duration)>,
}

impl Listener {
    /// Whether it has yet to hear of chunks of `ours` that it lacks, and may be told now.
    fn awaits_chunks(&self, ours: &[(u64, ChunkSet)], now: Duration) -> bool {
        let Some(theirs) = &self.their_chunks else { return false };
        let is_news = |&(number, chunks): &(u64, ChunkSet)| {
            let known =
                ChunkSet::of_block(number, theirs) | ChunkSet::of_block(number, &self.told_chunks);
            !self.theirs.covers(number) && !(chunks - known).is_empty()
        };
        now >= self.told_chunks_at + CHUNK_NEWS_INTERVAL
            && ours.iter().any(is_news)
            && !self.chunk_news.is_overdrawn(CHUNK_NEWS, now)
    }

    fn tell_chunks(&mut self, ours: &[(u64, ChunkSet)], now: Duration) -> Raw {
        self.told_chunks = ours.to_vec();
        self.told_chunks_at = now;
        self.awaits_chunks_since = None;
        let raw = Gossip::HaveChunks(ours.to_vec()).encode();
        self.chunk_news.spend(raw.payload.len() + MESSAGE_OVERHEAD_BYTES, CHUNK_NEWS, now);
        raw
    }

    /// Whether it speaks only lark/1, and has yet to hear of our newest block. On a slow uplink such a peer
    /// keeps the next one back until then.
    fn awaits_our_block(&self, ours: &Offer) -> bool {
        self.their_chunks.is_none()
            && ours.newest_block() > self.told.as_ref().and_then(Offer::newest_block)
    }

    /// Whether it may ask for our newest block as soon as it hears of that.
    fn lacks_block(&self, ours: &Offer) -> bool {
        let told = self.told.as_ref().and_then(Offer::newest_block);
        ours.newest_block() > told.max(self.theirs.newest_block()).max(self.theirs.newest_root())
    }

    /// Whether it holds roots, and gets the next ones by applying blocks.
    fn is_follower(&self, ours: &Offer) -> bool {
        let newest = self.theirs.newest_block().zip(ours.newest_block());
        self.theirs.roots.is_some()
            && newest.is_some_and(|(theirs, ours)| theirs.saturating_add(FOLLOWING_LAG) >= ours)
    }

    /// Whether it needs to know now which roots we hold.
    fn awaits_roots(&self, ours: &Offer) -> bool {
        let Some(told) = &self.told else { return true };
        let lacks_root = ours.roots != told.roots && ours.newest_root() > self.theirs.newest_root();
        let gets_it_by_block = self.is_follower(ours) && ours.newest_block() >= ours.newest_root();
        told.roots.is_some() != ours.roots.is_some() || (lacks_root && !gets_it_by_block)
    }

    /// Sends it the headers that it lacks and an `offer`, as far as it does not know them.
    fn tell(&mut self, headers: &Headers, offer: &Offer, mut send: impl FnMut(Raw)) {
        let newest = newest_signed(headers);
        if self.newest_header < newest {
            send(newest_after(self.newest_header, headers).encode());
            self.newest_header = newest;
            self.lacks_header_since = None;
        }
        if self.told.is_none() {
            send(Gossip::NO_CHUNKS.encode());
        }
        if self.told.as_ref() != Some(offer) {
            send(offer.encode());
            self.told = Some(offer.clone());
            self.outdated_since = None;
        }
    }
}

impl Announcer {
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            listeners: BTreeMap::new(),
            root_interval: config.network.root_interval,
            chunks: Vec::new(),
            untold_chunks: 0,
            stored_for_all_since: None,
        }
    }

    pub(crate) fn add_peer(&mut self, peer: PeerId) {
        self.listeners.insert(peer, Listener::default());
    }

    pub(crate) fn remove_peer(&mut self, peer: PeerId) {
        self.listeners.remove(&peer);
    }

    /// Notes that `peer` has the header `number`, and so need not be sent those up to it. That holds
    /// only as far as our own newest: we may have refused what it sent, and it may need better.
    ///
    /// A peer that serves no roots is sent the header all the same. It may have just restarted with the
    /// newest root of all, and serves that only once it has heard of a fresh one from somebody else.
    pub(crate) fn on_header(&mut self, peer: PeerId, number: Option<u64>, headers: &Headers) {
        if let Some(listener) = self.listeners.get_mut(&peer)
            && listener.theirs.roots.is_some()
        {
            let shared = number.min(headers.newest().map(|newest| newest.number));
            listener.newest_header = listener.newest_header.max(shared);
        }
    }

    /// Has every peer be sent the newest header again.
    pub(crate) fn repeat_headers(&mut self) {
        for listener in self.listeners.values_mut() {
            listener.newest_header = listener.newest_header.and_then(|it| it.checked_sub(1));
        }
    }

    pub(crate) fn on_offer(&mut self, peer: PeerId, offer: Offer) {
        if let Some(listener) = self.listeners.get_mut(&peer) {
            listener.theirs = offer;
        }
    }

    /// Whether some peer has a complete state, and none has said that it has block `number`.
    pub(crate) fn do_all_lack(&self, number: u64) -> bool {
        let offers = || self.listeners.values().map(|listener| &listener.theirs);
        offers().any(|offer| offer.roots.is_some() || offer.state_bytes.is_some())
            && !offers().any(|offer| offer.covers(number))
    }

    pub(crate) fn on_chunks(&mut self, peer: PeerId, chunks: Vec<(u64, ChunkSet)>) {
        if let Some(listener) = self.listeners.get_mut(&peer) {
            listener.their_chunks = Some(chunks);
        }
    }

    pub(crate) fn on_stored(&mut self, peer: PeerId) {
        if let Some(listener) = self.listeners.get_mut(&peer) {
            listener.has_sent_stored = true;
        }
    }

    /// The `Stored` messages that are due. Unless it `is_for_all`, only a peer that has sent or been sent one gets it.
    pub(crate) fn announce_stored(
        &mut self,
        roots: Option<RangeInclusive<u64>>,
        is_for_all: bool,
        now: Duration,
    ) -> Vec<(PeerId, Raw)> {
        let is_for_all =
            lasted(&mut self.stored_for_all_since, is_for_all, now) >= Some(STORED_INTERVAL);
        let mut messages = Vec::new();
        for (&peer, listener) in &mut self.listeners {
            let is_due = match &listener.told_stored {
                Some((told, at)) => *told != roots && now >= *at + STORED_INTERVAL,
                // Only a lark/2 peer says which chunks it has.
                None => listener.has_sent_stored || (is_for_all && listener.their_chunks.is_some()),
            };
            if is_due {
                listener.told_stored = Some((roots.clone(), now));
                messages.push((peer, Gossip::Stored(roots.clone()).encode()));
            }
        }
        messages
    }

    /// The messages that show every peer that the validators have equivocated.
    pub(crate) fn announce_equivocation(
        &self,
        equivocation: &Equivocation,
    ) -> impl Iterator<Item = (PeerId, Raw)> {
        let raw = proof_message(equivocation);
        self.listeners.keys().map(move |peer| (*peer, raw.clone()))
    }

    /// The messages that are due, given the `headers` that we know, what we offer, and our `chunks` of other blocks.
    pub(crate) fn announce(
        &mut self,
        headers: &Headers,
        ours: &Offer,
        chunks: &[(u64, ChunkSet)],
        now: Duration,
    ) -> Vec<(PeerId, Raw)> {
        let newest = newest_signed(headers);
        let interval = self.root_interval;
        let in_turn = self.take_turns(headers, chunks, now);
        let mut messages = Vec::new();
        for (&peer, listener) in &mut self.listeners {
            // The head goes down when a fresh header displaces one with an impossible time.
            if listener.newest_header > newest {
                listener.newest_header = None;
            }
            let lacks_header = listener.newest_header < newest;
            let is_outdated = listener.told.as_ref() != Some(ours);
            let lacked_for = lasted(&mut listener.lacks_header_since, lacks_header, now);
            let outdated_for = lasted(&mut listener.outdated_since, is_outdated, now);
            let is_overdue = lacked_for >= Some(MAX_HEADER_DELAY.min(interval / 2))
                || outdated_for >= Some(interval * LAZY_ROOTS);
            let gets_chunks = in_turn.contains(&peer);
            let is_awaited = listener.lacks_block(ours)
                || listener.awaits_roots(ours)
                || listener.awaits_our_block(ours);
            if is_awaited || is_overdue || (gets_chunks && lacks_header) {
                listener.tell(headers, ours, |raw| messages.push((peer, raw)));
            }
            if gets_chunks {
                messages.push((peer, listener.tell_chunks(chunks, now)));
            }
        }
        messages
    }

    /// The peers that are to hear of our `chunks` now: first those that have gone longest without such news.
    fn take_turns(
        &mut self,
        headers: &Headers,
        chunks: &[(u64, ChunkSet)],
        now: Duration,
    ) -> Vec<PeerId> {
        let mut are_large = false;
        for &(number, ours) in chunks {
            self.untold_chunks += (ours - ChunkSet::of_block(number, &self.chunks)).len();
            let header = headers.get(number);
            are_large |= header.is_some_and(|it| Chunking::of(it).chunk_bytes() > MIN_CHUNK_BYTES);
        }
        if chunks.is_empty() {
            self.untold_chunks = 0;
        }
        self.chunks = chunks.to_vec();

        let mut waiting = Vec::new();
        for (&peer, listener) in &mut self.listeners {
            let awaits = listener.awaits_chunks(chunks, now);
            if let Some(waited) = lasted(&mut listener.awaits_chunks_since, awaits, now) {
                waiting.push((listener.told_chunks_at, peer, waited));
            }
        }
        waiting.sort();
        let mut in_turn = Vec::new();
        for (_, peer, waited) in waiting {
            if are_large || self.untold_chunks > 0 || waited >= MAX_CHUNK_NEWS_DELAY {
                self.untold_chunks = self.untold_chunks.saturating_sub(CHUNKS_PER_TURN);
                in_turn.push(peer);
            }
        }
        in_turn
    }
}

/// The message that shows a peer both headers of an equivocation.
pub(crate) fn proof_message(equivocation: &Equivocation) -> Raw {
    // Block 0 has no signatures, and a peer would take it for a lie.
    let headers =
        [&equivocation.first, &equivocation.second].into_iter().filter(|it| it.is_signed());
    Gossip::Headers(headers.map(|header| header.signed().clone()).collect()).encode()
}

fn newest_signed(headers: &Headers) -> Option<u64> {
    headers.newest().filter(|newest| newest.is_signed()).map(|newest| newest.number)
}

/// For how long a condition has held, if it `holds`. `since` keeps track between calls.
fn lasted(since: &mut Option<Duration>, holds: bool, now: Duration) -> Option<Duration> {
    if holds {
        Some(now - *since.get_or_insert(now))
    } else {
        *since = None;
        None
    }
}

/// The newest signed headers whose numbers are above `known`.
fn newest_after(known: Option<u64>, headers: &Headers) -> Gossip {
    let lacked = headers.window().rev().take_while(|header| Some(header.number) > known);
    let told = lacked.filter(|header| header.is_signed()).take(HEADERS_ANNOUNCED);
    Gossip::Headers(told.map(|header| header.signed().clone()).collect())
}

#[cfg(test)]
mod tests {
    use larkspur_chain::Network;

    use super::*;
    use crate::chain::Freshness;

    const INTERVAL_MS: u64 = 2_000;

    fn offer(root: u64, block: u64) -> Offer {
        Offer { roots: Some(0..=root), blocks: Some(0..=block), state_bytes: None }
    }

    /// A follower and its lark/2 peers, which are all at block 10 and have told each other so.
    fn follower(peers: u64) -> Announcer {
        let network = Network::parse("id = 1\nroot_interval = '2s'\nretained_roots = 128");
        let mut announcer = Announcer::new(&Config::new(network.unwrap()));
        for peer in 0..peers {
            announcer.add_peer(peer);
            announcer.on_offer(peer, offer(10, 10));
            announcer.on_chunks(peer, Vec::new());
        }
        assert_eq!(told(&mut announcer, &offer(10, 10), 0, 0).len() as u64, peers);
        announcer
    }

    /// The peers that are sent anything at this time, if we also have so many `chunks` of block 11.
    fn told(announcer: &mut Announcer, ours: &Offer, chunks: usize, ms: u64) -> Vec<PeerId> {
        let headers = Headers::new(128, Freshness(Duration::MAX));
        let chunks = [(11, (0..chunks).collect())];
        let messages = announcer.announce(&headers, ours, &chunks, Duration::from_millis(ms));
        let mut peers = Vec::from_iter(messages.into_iter().map(|(peer, _)| peer));
        peers.dedup();
        peers
    }

    #[test]
    fn a_follower_that_has_the_block_is_told_later_and_a_joiner_as_soon_as_the_root_is_held() {
        let node = &mut follower(3);
        node.on_offer(0, offer(10, 11));
        node.on_offer(1, Offer::default());
        assert_eq!(told(node, &offer(10, 11), 0, 0), [1, 2]);
        assert_eq!(told(node, &offer(11, 11), 0, 60), [1]);
        assert_eq!(told(node, &offer(11, 11), 0, INTERVAL_MS * u64::from(LAZY_ROOTS)), [0]);
    }

    #[test]
    fn a_lark_1_peer_hears_at_once_that_its_block_has_come() {
        let node = &mut follower(0);
        node.add_peer(0);
        node.on_offer(0, offer(11, 11));
        told(node, &offer(10, 10), 0, 0);
        assert_eq!(told(node, &offer(10, 11), 0, 1), [0]);
    }

    #[test]
    fn chunks_are_announced_in_batches_and_only_to_those_who_lack_them() {
        let node = &mut follower(3);
        node.on_offer(0, offer(10, 11));
        node.on_chunks(1, vec![(11, (0..2).collect())]);
        let news = [(1, 100), (2, 110), (2, 200), (2, 300), (5, 350)];
        let heard = news.map(|(chunks, ms)| told(node, &offer(10, 10), chunks, ms));
        assert_eq!(heard, [vec![2], vec![], vec![2], vec![], vec![1, 2]]);
    }

    #[test]
    fn a_few_chunks_are_announced_to_a_few_peers_in_turn_and_in_the_end_to_all() {
        let node = &mut follower(6);
        let news = [(4, 100), (4, 300), (6, 500), (6, 1_100), (6, 1_500)];
        let heard = news.map(|(chunks, ms)| told(node, &offer(10, 10), chunks, ms));
        assert_eq!(heard, [vec![0, 1], vec![], vec![2], vec![3, 4, 5], vec![0, 1]]);
    }

    #[test]
    fn all_hear_at_once_that_no_root_is_held_any_more() {
        let withdrawn = Offer { roots: None, ..offer(10, 10) };
        assert_eq!(told(&mut follower(3), &withdrawn, 0, 0).len(), 3);
    }
}
