//! Telling peers which headers exist, and which roots and blocks we hold.
//!
//! Blocks are only announced, and then fetched on request. A peer is told at once of anything that
//! it is waiting for. Other news goes along with that, or after a delay. So a link between two
//! followers carries about one announcement for each root, from the end that had the block first.
//!
//! Peers that lack our newest block hear of it one at a time, followers first, about as fast as we could
//! send it. Told at once, they would all ask at once, every reply would be late, and each would be asked
//! for again elsewhere. Nothing that a peer does keeps another waiting for more than a root interval, and
//! every other turn is for a peer that we dialled, since anyone can dial us and pose as a follower.
//!
//! That is still too many for a [thin](super::uplink) uplink, on which peers take [turns](super::turns) with
//! the uplink itself. A peer then knows of our later blocks only by our roots.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use larkspur_chain::Equivocation;
use larkspur_wire::{Encoding, Gossip, MAX_HEADERS, PeerId, Raw, Request};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::headers::Headers;
use super::turns::{Turns, Waiting};
use super::uplink::{Sending, Uplink};
use crate::config::Config;
use crate::peers::Connection;

/// A peer that is behind is sent this many of the newest headers. Each costs it a check of the
/// signatures, and the rest come with their blocks.
const HEADERS_ANNOUNCED: usize = MAX_HEADERS / 4;

/// A header is passed on with its block. Without that it is passed on after half a root interval, or this
/// long if that is less. By then most peers have sent it to us, and need not be sent it.
const MAX_HEADER_DELAY: Duration = Duration::from_secs(1);

/// What a peer is not waiting for reaches it within this many root intervals.
const LAZY_ROOTS: u32 = 2;

/// A peer counts as following by blocks while its newest is at most this far behind ours. That allows
/// for its own lazy announcements.
const FOLLOWING_LAG: u64 = LAZY_ROOTS as u64 + 2;

/// We are not told our uplink's rate. It is taken to be this many times the rate at which our peers deliver,
/// since about half of the time that a block takes is the round trip.
const UPLINK_FACTOR: f64 = 2.0;

/// That estimate is at least this, in bytes a second, because rates measured on small blocks are
/// far too low.
const MIN_UPLINK_RATE: f64 = 500_000.0;

/// However slow that is, a root interval has this many turns, once our uplink has been quick.
const MIN_TURNS: u32 = 8;

/// A block's size is compared with those of this many of the newest.
const RECENT_BLOCKS: usize = 8;

/// What a node offers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Offer {
    pub roots: Option<RangeInclusive<u64>>,
    pub blocks: Option<RangeInclusive<u64>>,
    pub state_bytes: Option<u64>,
}

impl Offer {
    fn newest_root(&self) -> Option<u64> {
        self.roots.as_ref().map(|roots| *roots.end())
    }

    fn newest_block(&self) -> Option<u64> {
        self.blocks.as_ref().map(|blocks| *blocks.end())
    }

    /// Whether its sender has a whole state. After a restart it serves no root until it has caught up.
    fn has_state(&self) -> bool {
        self.roots.is_some() || self.state_bytes.is_some()
    }

    /// Whether its sender has no more need of block `number`.
    fn covers(&self, number: u64) -> bool {
        self.newest_root() >= Some(number)
            || self.blocks.as_ref().is_some_and(|blocks| blocks.contains(&number))
    }

    fn without_newest_block(&self) -> Self {
        self.with_blocks_before(self.newest_block().unwrap_or(0))
    }

    fn with_blocks_before(&self, number: u64) -> Self {
        let earlier = self.blocks.clone().filter(|blocks| *blocks.start() < number);
        let blocks = earlier.map(|blocks| *blocks.start()..=(number - 1).min(*blocks.end()));
        Self { blocks, ..self.clone() }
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
    /// When the next peer may be told of our newest block, and whether any is waiting for that.
    next_turn: Duration,
    has_line: bool,
    /// Whether that turn is for a peer that we dialled.
    is_dialled_turn: bool,
    uplink: Uplink,
    turns: Turns,
    rng: ChaCha8Rng,
}

#[derive(Debug, Default)]
struct Listener {
    dialled: bool,
    /// The number of the newest header that it has sent us or been sent.
    newest_header: Option<u64>,
    /// What it has last told us, and what we have last told it.
    theirs: Offer,
    told: Option<Offer>,
    /// Since when it has lacked a header, `told` has been out of date, and it has waited for its turn.
    lacks_header_since: Option<Duration>,
    outdated_since: Option<Duration>,
    in_line_since: Option<Duration>,
    /// Whether it has sent us a block, and has not been told that it came.
    awaits_receipt: bool,
}

impl Listener {
    /// The first of our `blocks` that it must wait for on a thin uplink. A joiner waits only for the newest,
    /// and so does a restarted peer until its blocks show how far it has come.
    fn next_block(&self, blocks: &RangeInclusive<u64>) -> u64 {
        let first = match (self.theirs.newest_root(), self.theirs.newest_block()) {
            (Some(root), _) => root.saturating_add(1).max(*blocks.start()),
            (None, Some(block)) if self.theirs.has_state() => block.max(*blocks.start()),
            (None, _) => *blocks.end(),
        };
        let has_first = self.theirs.blocks.as_ref().filter(|theirs| theirs.contains(&first));
        has_first.map_or(first, |theirs| theirs.end().saturating_add(1))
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
    fn tell(&mut self, headers: &Headers, offer: Offer, mut send: impl FnMut(Raw)) {
        let newest = newest_signed(headers);
        if self.newest_header < newest {
            send(newest_after(self.newest_header, headers).encode());
            self.newest_header = newest;
            self.lacks_header_since = None;
        }
        self.awaits_receipt = false;
        if self.told.as_ref() != Some(&offer) {
            send(offer.encode());
            self.told = Some(offer);
            self.outdated_since = None;
        }
    }
}

impl Announcer {
    pub(crate) fn new(config: &Config) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        rng.set_stream(1);
        let root_interval = config.network.root_interval;
        Self {
            listeners: BTreeMap::new(),
            root_interval,
            next_turn: Duration::ZERO,
            has_line: false,
            is_dialled_turn: true,
            uplink: Uplink::new(root_interval),
            turns: Turns::new(root_interval),
            rng,
        }
    }

    pub(crate) fn add_peer(&mut self, peer: PeerId, connection: Connection) {
        self.listeners
            .insert(peer, Listener { dialled: connection.dialled, ..Listener::default() });
        self.uplink.add_peer(peer, connection);
        self.turns.add_peer(peer, connection.dialled);
    }

    pub(crate) fn remove_peer(&mut self, peer: PeerId) {
        self.listeners.remove(&peer);
        self.uplink.remove_peer(peer);
        self.turns.remove_peer(peer);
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

    pub(crate) fn on_offer(&mut self, peer: PeerId, offer: Offer) {
        if let Some(listener) = self.listeners.get_mut(&peer) {
            listener.theirs = offer;
        }
    }

    /// Notes that `peer` is being sent the block `number`. Returns the probe that must follow it, if one must.
    pub(crate) fn on_block_sent(
        &mut self,
        peer: PeerId,
        number: u64,
        headers: &Headers,
        now: Duration,
    ) -> Option<Raw> {
        // A joiner's own link is full, so it shows nothing about ours. But its turn must last as long as its block.
        let theirs = &self.listeners.get(&peer)?.theirs;
        let is_timed = theirs.has_state() && !theirs.covers(number);
        if self.uplink.is_sending_to(peer) || !(is_timed || self.uplink.is_thin()) {
            return None;
        }
        let bytes = headers.get(number).map(|header| header.block_bytes);
        let is_small = bytes.is_some_and(|bytes| is_small(bytes, headers));
        let probe = self.rng.random();
        self.uplink.on_sending(peer, Sending { probe, is_timed, is_small, since: now });
        Some(Request::PROBE.encode(probe, Encoding::Packed))
    }

    /// Whether a reply of `peer` with this `id` answers our probe.
    pub(crate) fn is_probe(&self, peer: PeerId, id: u64) -> bool {
        self.uplink.is_probe(peer, id)
    }

    /// Notes that `peer` has answered our probe, and so has the block before it.
    pub(crate) fn on_block_arrived(&mut self, peer: PeerId, now: Duration) {
        self.uplink.on_arrived(peer, now);
    }

    /// Notes that `peer` has sent us blocks, how long each `took` and how many `bytes` it had, and how far
    /// we were `behind` without them.
    pub(crate) fn on_blocks_received(
        &mut self,
        peer: PeerId,
        took: Duration,
        bytes: u64,
        behind: u64,
        headers: &Headers,
        now: Duration,
    ) {
        if behind > 0 {
            self.turns.on_passed_on(peer);
        }
        self.uplink.on_fetched(peer, took, is_small(bytes, headers), behind, now);
        if let Some(listener) = self.listeners.get_mut(&peer) {
            listener.awaits_receipt = true;
        }
    }

    /// The messages that show every peer that the validators have equivocated.
    pub(crate) fn announce_equivocation(
        &self,
        equivocation: &Equivocation,
    ) -> impl Iterator<Item = (PeerId, Raw)> {
        let raw = proof_message(equivocation);
        self.listeners.keys().map(move |peer| (*peer, raw.clone()))
    }

    /// The messages that are due, given the `headers` that we know and what we offer. `peer_rate` is
    /// how fast our peers usually deliver.
    pub(crate) fn announce(
        &mut self,
        headers: &Headers,
        ours: &Offer,
        peer_rate: impl FnOnce() -> Option<u64>,
        now: Duration,
    ) -> Vec<(PeerId, Raw)> {
        // The head goes down when a fresh header displaces one with an impossible time.
        let newest = newest_signed(headers);
        for listener in self.listeners.values_mut().filter(|it| it.newest_header > newest) {
            listener.newest_header = None;
        }
        let newest_block = ours.newest_block().and_then(|number| headers.get(number));
        let block_bytes = newest_block.map_or(0, |header| header.block_bytes);
        match (self.uplink.review(now), &ours.blocks) {
            (Some(time), Some(blocks)) => self.announce_thinly(headers, ours, blocks, time, now),
            _ => {
                let (most, least) =
                    (self.root_interval / MIN_TURNS, self.uplink.least_turn(block_bytes));
                let time = || turn_time(block_bytes, peer_rate()).min(most).max(least);
                self.announce_widely(headers, ours, time, now)
            }
        }
    }

    /// Offers each peer only those of our `blocks` that it has, and one more while it is its turn. All
    /// hear of every change at once, so that they waste no turn on us.
    fn announce_thinly(
        &mut self,
        headers: &Headers,
        ours: &Offer,
        blocks: &RangeInclusive<u64>,
        block_time: Duration,
        now: Duration,
    ) -> Vec<(PeerId, Raw)> {
        let waiting =
            |(&peer, it): (&PeerId, &Listener)| Waiting { peer, next: it.next_block(blocks) };
        let mut line: Vec<_> = self.listeners.iter().map(waiting).collect();
        line.retain(|it| blocks.contains(&it.next));
        self.has_line = !line.is_empty();
        let turn = self.turns.review(line, &self.uplink, block_time, now, &mut self.rng);
        self.next_turn = now;

        let mut messages = Vec::new();
        for (peer, listener) in &mut self.listeners {
            let end = listener.next_block(blocks).saturating_add((turn == Some(*peer)).into());
            listener.tell(headers, ours.with_blocks_before(end), |raw| messages.push((*peer, raw)));
        }
        messages
    }

    /// Offers each peer all that we have, as soon as it has had its turn for the newest block.
    fn announce_widely(
        &mut self,
        headers: &Headers,
        ours: &Offer,
        turn_time: impl FnOnce() -> Duration,
        now: Duration,
    ) -> Vec<(PeerId, Raw)> {
        let (newest, interval) = (newest_signed(headers), self.root_interval);
        let without_newest = ours.without_newest_block();
        let (mut due, mut line) = (BTreeSet::new(), Vec::new());
        for (peer, listener) in &mut self.listeners {
            let lacks_block = listener.lacks_block(ours);
            let (lacks_header, is_outdated) =
                (listener.newest_header < newest, listener.told.as_ref() != Some(ours));
            let lacked_for = lasted(&mut listener.lacks_header_since, lacks_header, now);
            let outdated_for = lasted(&mut listener.outdated_since, is_outdated, now);
            // It is told of the older block now, and its wait for the newest starts afresh.
            let lacks_older_block = listener.lacks_block(&without_newest);
            if lacks_older_block {
                listener.in_line_since = None;
            }
            if let Some(waited) = lasted(&mut listener.in_line_since, lacks_block, now) {
                let is_follower = listener.is_follower(ours);
                line.push(InLine {
                    peer: *peer,
                    is_follower,
                    dialled: listener.dialled,
                    is_overdue: waited >= interval,
                });
            }
            let is_overdue = lacked_for >= Some(MAX_HEADER_DELAY.min(interval / 2))
                || outdated_for >= Some(interval * LAZY_ROOTS);
            let is_awaited = listener.awaits_roots(ours) || listener.awaits_receipt;
            if is_awaited || lacks_older_block || (is_overdue && !lacks_block) {
                due.insert(*peer);
            }
        }
        let turns = self.take_turns(line, turn_time, now);

        let mut messages = Vec::new();
        for &peer in due.union(&turns) {
            let listener = self.listeners.get_mut(&peer).expect("it was listed above");
            let offer = if listener.lacks_block(ours) && !turns.contains(&peer) {
                without_newest.clone()
            } else {
                listener.in_line_since = None;
                ours.clone()
            };
            listener.tell(headers, offer, |raw| messages.push((peer, raw)));
        }
        messages
    }

    /// See [`Uplink::forget_times`].
    pub(crate) fn forget_times(&mut self) {
        self.uplink.forget_times();
    }

    /// Whether our uplink was thin at the last announcement.
    pub(crate) fn is_uplink_thin(&self) -> bool {
        self.uplink.is_thin()
    }

    /// Whether any peer is waiting for its turn.
    pub(crate) fn has_line(&self) -> bool {
        self.has_line
    }

    /// Those in `line` whose turn has come.
    fn take_turns(
        &mut self,
        mut line: Vec<InLine>,
        turn_time: impl FnOnce() -> Duration,
        now: Duration,
    ) -> BTreeSet<PeerId> {
        let overdue = line.extract_if(.., |it| it.is_overdue);
        let mut chosen: BTreeSet<_> = overdue.map(|it| it.peer).collect();
        // Turns that nobody waited for are not saved up.
        if !self.has_line {
            self.next_turn = self.next_turn.max(now);
        }
        if !line.is_empty() && self.next_turn <= now {
            let turn_time = turn_time();
            line.shuffle(&mut self.rng);
            while self.next_turn <= now && !line.is_empty() {
                line.sort_by_key(|it| (it.is_follower, it.dialled == self.is_dialled_turn));
                let next = line.pop().expect("the line is not empty");
                self.is_dialled_turn = !next.dialled;
                chosen.insert(next.peer);
                self.next_turn += turn_time;
            }
        }
        self.has_line = !line.is_empty();
        chosen
    }
}

/// A peer that is waiting to hear of our newest block.
struct InLine {
    peer: PeerId,
    is_follower: bool,
    dialled: bool,
    is_overdue: bool,
}

/// The message that shows a peer both headers of an equivocation.
pub(crate) fn proof_message(equivocation: &Equivocation) -> Raw {
    let headers = [&equivocation.first, &equivocation.second].map(|header| header.signed().clone());
    Gossip::Headers(headers.into()).encode()
}

/// About how long we take to send a block of `bytes`.
fn turn_time(bytes: u64, peer_rate: Option<u64>) -> Duration {
    let rate = peer_rate.map_or(0.0, |rate| rate as f64 * UPLINK_FACTOR);
    Duration::from_secs_f64(bytes as f64 / rate.max(MIN_UPLINK_RATE))
}

/// Whether two recent blocks are over twice as large as `bytes`. One alone is soon over, and jams nothing.
fn is_small(bytes: u64, headers: &Headers) -> bool {
    let recent = headers.window().rev().take(RECENT_BLOCKS);
    recent.filter(|header| header.block_bytes / 2 > bytes).count() >= 2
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
    use alloy_primitives::B256;
    use larkspur_chain::{Header, Network, TrustedHeader};
    use larkspur_wire::Subnet;

    use super::*;
    use crate::chain::Freshness;

    const INTERVAL_MS: u64 = 2_000;

    /// A follower whose blocks each take 100 ms to send.
    struct Node {
        announcer: Announcer,
        headers: Headers,
    }

    fn offer(root: u64, block: u64) -> Offer {
        Offer { roots: Some(0..=root), blocks: Some(0..=block), state_bytes: None }
    }

    fn dialled(peer: PeerId) -> Connection {
        Connection { lark: true, subnet: Subnet::of([10, 0, peer as u8, 1].into()), dialled: true }
    }

    impl Node {
        /// It and its peers are at block 10, and have told each other so. An earlier peer got that quickly.
        fn new(peers: u64) -> Self {
            let mut node = Self::untimed(peers);
            node.announcer.add_peer(peers, dialled(peers));
            node.announcer.on_offer(peers, offer(9, 9));
            node.announcer.on_block_sent(peers, 10, &node.headers, Duration::ZERO);
            node.announcer.on_block_arrived(peers, Duration::ZERO);
            node.announcer.remove_peer(peers);
            node
        }

        /// The same, but it has never sent a block.
        fn untimed(peers: u64) -> Self {
            let network = Network::parse("id = 1\nroot_interval = '2s'\nretained_roots = 128");
            let mut announcer = Announcer::new(&Config::new(network.unwrap()));
            let mut headers = Headers::new(128, Freshness(Duration::MAX));
            let header = Header { number: 11, block_bytes: 100_000, ..Header::default() };
            headers.insert_vouched(TrustedHeader::vouched(header, B256::ZERO));
            for peer in 0..peers {
                announcer.add_peer(peer, dialled(peer));
                announcer.on_offer(peer, offer(10, 10));
            }
            let mut node = Self { announcer, headers };
            assert_eq!(node.told(&offer(10, 10), 0).len() as u64, peers);
            node
        }

        /// The peers that are sent anything at this time.
        fn told(&mut self, ours: &Offer, ms: u64) -> Vec<PeerId> {
            let now = Duration::from_millis(ms);
            let messages = self.announcer.announce(&self.headers, ours, || Some(500_000), now);
            messages.into_iter().map(|(peer, _)| peer).collect()
        }
    }

    #[test]
    fn followers_hear_of_a_block_one_at_a_time_and_all_within_a_root_interval() {
        let mut node = Node::new(50);
        let counts = [0, 99, 100, 300, INTERVAL_MS].map(|ms| node.told(&offer(10, 11), ms).len());
        assert_eq!(counts, [1, 0, 1, 2, 46]);
    }

    #[test]
    fn before_any_block_has_been_quick_turns_are_longer_and_still_all_hear_within_an_interval() {
        let mut node = Node::untimed(50);
        let counts = [0, 499, 500, INTERVAL_MS].map(|ms| node.told(&offer(10, 11), ms).len());
        assert_eq!(counts, [1, 0, 1, 48]);
    }

    #[test]
    fn those_who_still_wait_when_the_next_block_comes_hear_only_of_the_one_before() {
        let mut node = Node::new(50);
        node.told(&offer(10, 11), 0);
        node.announcer.next_turn = Duration::MAX;
        assert_eq!(node.told(&offer(11, 12), INTERVAL_MS).len(), 49);
        let mut listeners = node.announcer.listeners.values();
        assert!(listeners.all(|it| it.told.as_ref().and_then(Offer::newest_block) == Some(11)));
    }

    #[test]
    fn a_follower_that_has_the_block_is_told_later_and_a_joiner_as_soon_as_the_root_is_held() {
        let mut node = Node::new(3);
        node.announcer.on_offer(0, offer(10, 11));
        node.announcer.on_offer(1, Offer::default());
        assert_eq!(node.told(&offer(10, 11), 0), [2]);
        assert_eq!(node.told(&offer(11, 11), 60), [1]);
        assert_eq!(node.told(&offer(11, 11), 100), [1]);
        assert_eq!(node.told(&offer(11, 11), INTERVAL_MS * u64::from(LAZY_ROOTS)), [0]);
    }

    #[test]
    fn peers_that_connect_together_hear_of_our_roots_at_once_and_of_our_newest_block_in_turn() {
        let mut node = Node::new(0);
        let offered = [0, 1, 2].map(|peer| {
            node.announcer.add_peer(peer, dialled(peer));
            assert_eq!(node.told(&offer(11, 11), peer * 10), [peer]);
            node.announcer.listeners[&peer].told.clone()
        });
        assert_eq!(offered, [offer(11, 11), offer(11, 10), offer(11, 10)].map(Some));
    }

    #[test]
    fn peers_that_dialled_us_take_only_every_other_turn_however_many_they_are() {
        let mut node = Node::new(40);
        for (peer, listener) in &mut node.announcer.listeners {
            listener.dialled = *peer < 4;
        }
        let told = node.told(&offer(10, 11), 0).into_iter().chain(node.told(&offer(10, 11), 700));
        assert_eq!(told.filter(|peer| *peer < 4).count(), 4);
    }

    #[test]
    fn all_hear_at_once_that_no_root_is_held_any_more() {
        let withdrawn = Offer { roots: None, ..offer(10, 10) };
        assert_eq!(Node::new(3).told(&withdrawn, 0).len(), 3);
    }
}
