//! A network of followers that get their blocks from each other, over uplinks with little to spare.
//!
//! Unless a test says otherwise, the validator signs no lists of chunks, which is the harder case.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use larkspur_queue::Class;
use larkspur_sync::{Connection, Event, PeerId, TICK};
use larkspur_wire::{Encoding, Gossip, Host, Raw, Request, Response};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::chain::{Chain, GIANT};
use crate::joiner::{Exchange, Joiner, TURN};
use crate::uplink::Uplink;

const INTERVAL: Duration = Duration::from_secs(2);
const ONE_WAY: Duration = Duration::from_millis(30);
const STALL: Duration = Duration::from_millis(200);
const FOLLOWERS: PeerId = 24;

/// The first few followers get each block from this peer, whose uplink has no limit.
const VALIDATOR: PeerId = 100;
const FED: PeerId = 4;

/// The peer from which each follower joins.
const SERVER: PeerId = 101;

/// A peer that has no blocks, and claims every root at once.
const CLAIMER: PeerId = 102;

/// A gang's members come from here on. Each follower has dialled the first few, and the rest have dialled it.
const FIRST_POSER: PeerId = 200;
const DIALLED_POSERS: PeerId = 4;

/// The sending queue works in shorter steps than a turn.
const STEPS_IN_TURN: u32 = 4;

struct Follower {
    node: Joiner,
    uplink: Uplink,
    dialled: BTreeSet<PeerId>,
    /// The newest root that it has been complete at.
    reached: u64,
    /// What each peer had delivered at the last report.
    delivered_bytes: BTreeMap<PeerId, u64>,
}

impl Follower {
    /// Tells the sending queue what a node's driver does, and as often.
    fn report(&mut self, now: Duration) {
        if !now.as_millis().is_multiple_of(TICK.as_millis()) {
            return;
        }
        let report = self.node.engine.report();
        self.uplink.queue.handle_head(report.head.map_or(0, |head| head.number));
        for peer in report.peers {
            let before = self.delivered_bytes.insert(peer.id, peer.delivered_bytes);
            if peer.delivered_bytes > before.unwrap_or(0) {
                self.uplink.queue.handle_verified(peer.id, now);
            }
        }
    }
}

struct Network {
    chain: Chain,
    followers: Vec<Follower>,
    /// How much of every uplink the blocks need.
    load_percent: usize,
    /// Peers that tell each follower that they lack only its newest root, and pass nothing on.
    posers: Vec<PeerId>,
    /// Whether they also ask for each block that they are offered, and never read it.
    posers_ask: bool,
    /// Whether they then say at once that it has come.
    posers_fake_receipts: bool,
    /// Whether they read it after all, one block at a time, and how long they then take to answer a request.
    posers_answer_after: Option<Duration>,
    /// Whether they also ask without being offered anything, as soon as they have read the last block.
    posers_ask_unoffered: bool,
    /// By how many roots the block that they ask for is older than the newest.
    posers_lag: u64,
    /// The followers that have dialled the claimer, and how many more requests of each it answers.
    claimer_answers: BTreeMap<PeerId, usize>,
    /// Of so many blocks only one is large.
    large_block_every: usize,
    /// If there is one, it draws the moments at which a sender stalls, as it does on a starved processor.
    jitter: Option<StdRng>,
    /// When each message arrives, its sender and its recipient.
    on_the_way: VecDeque<(Duration, PeerId, PeerId, Raw)>,
    now: Duration,
}

fn change(chain: &mut Chain) {
    chain.change_slots(GIANT, |slots| slots.values_mut().for_each(|value| *value += 1));
    chain.window = 0..=chain.head().number;
}

impl Network {
    /// All are synced, and each has dialled about half of the others.
    fn new(load_percent: usize) -> Self {
        Self::drawn(load_percent, 0)
    }

    /// The same, with a `seed` for who has dialled whom.
    fn drawn(load_percent: usize, seed: u64) -> Self {
        let mut chain = Chain::new();
        (chain.network.root_interval, chain.offers_blocks) = (INTERVAL, true);
        chain.signs_chunks = false;
        change(&mut chain);
        let follower = |seed| {
            let mut node = Joiner::with(&chain, 0, |config| {
                (config.max_request_bytes, config.seed) = (1 << 20, seed)
            });
            node.connect(SERVER);
            node.finish(&chain);
            node.disconnect(SERVER);
            node.sent = Some(Vec::new());
            Follower {
                node,
                uplink: Uplink::new(2 * ONE_WAY),
                dialled: BTreeSet::new(),
                reached: 1,
                delivered_bytes: BTreeMap::new(),
            }
        };
        let followers = (0..FOLLOWERS).map(follower).collect();
        let mut network = Self {
            chain,
            followers,
            load_percent,
            posers: Vec::new(),
            posers_ask: false,
            posers_fake_receipts: false,
            posers_answer_after: None,
            posers_ask_unoffered: false,
            posers_lag: 0,
            claimer_answers: BTreeMap::new(),
            large_block_every: 1,
            jitter: None,
            on_the_way: VecDeque::new(),
            now: Duration::ZERO,
        };
        let mut rng = StdRng::seed_from_u64(seed);
        for from in (0..FOLLOWERS / 2).flat_map(|_| 0..FOLLOWERS) {
            let known = BTreeSet::from_iter(network.followers[from as usize].uplink.peers());
            let strangers = (0..FOLLOWERS).filter(|to| *to != from && !known.contains(to));
            if let Some(to) = strangers.choose(&mut rng) {
                network.connect(from, to, true);
                network.connect(to, from, false);
            }
        }
        (0..FED).for_each(|follower| network.connect(follower, VALIDATOR, false));
        network
    }

    fn add_posers(&mut self, count: PeerId) {
        self.posers = Vec::from_iter(FIRST_POSER..FIRST_POSER + count);
        for follower in 0..FOLLOWERS {
            for poser in self.posers.clone() {
                self.connect(follower, poser, poser < FIRST_POSER + DIALLED_POSERS);
            }
        }
    }

    fn add_claimer(&mut self, followers: impl Iterator<Item = PeerId>, answers: usize) {
        for follower in followers {
            self.connect(follower, CLAIMER, true);
            self.claimer_answers.insert(follower, answers);
        }
    }

    fn connect(&mut self, follower: PeerId, peer: PeerId, dialled: bool) {
        let host = Host::of([10, 1, peer as u8, 1].into());
        let subnet = host.subnet();
        let follower = &mut self.followers[follower as usize];
        follower.node.handle(Event::Connected(peer, Connection { lark: true, subnet, dialled }));
        follower.uplink.connect(peer, host, dialled);
        if dialled {
            follower.dialled.insert(peer);
        }
    }

    /// Cuts the power of all for so many `roots`. Each then has the same peers again.
    fn restart_after(&mut self, roots: u32) {
        for _ in 0..roots {
            self.make_block();
            self.now += INTERVAL;
        }
        self.on_the_way.clear();
        for id in 0..FOLLOWERS {
            let Follower { node, uplink, dialled, .. } = &mut self.followers[id as usize];
            node.crash();
            let peers = Vec::from_iter(uplink.peers().map(|peer| (peer, dialled.contains(&peer))));
            *uplink = Uplink::new(2 * ONE_WAY);
            peers.into_iter().for_each(|(peer, dialled)| self.connect(id, peer, dialled));
        }
    }

    fn send(&mut self, from: PeerId, to: PeerId, raw: Raw) {
        self.send_after(Duration::ZERO, from, to, raw);
    }

    fn send_after(&mut self, delay: Duration, from: PeerId, to: PeerId, raw: Raw) {
        let mut arrives = self.now + delay + ONE_WAY;
        if let Some(rng) = &mut self.jitter {
            if rng.random_ratio(1, 5) {
                arrives += STALL;
            }
            let before = self.on_the_way.iter().rfind(|it| (it.1, it.2) == (from, to));
            arrives = before.map_or(arrives, |it| it.0.max(arrives));
        }
        let at = self.on_the_way.partition_point(|it| it.0 <= arrives);
        self.on_the_way.insert(at, (arrives, from, to, raw));
    }

    fn make_block(&mut self) {
        self.chain.unix_ms = self.now.as_millis() as u64;
        if self.chain.blocks.len().is_multiple_of(self.large_block_every) {
            change(&mut self.chain);
        } else {
            self.chain.change_every(100);
            self.chain.window = 0..=self.chain.head().number;
        }
        let headers = Gossip::Headers(vec![self.chain.head().signed().clone()]);
        let blocks = Some(self.chain.window.clone());
        let holding = Gossip::Holding { roots: None, blocks, state_bytes: None };
        for to in 0..FED {
            self.send(VALIDATOR, to, Gossip::NO_CHUNKS.encode());
            self.send(VALIDATOR, to, headers.encode());
            self.send(VALIDATOR, to, holding.encode());
        }
        let roots = Some(self.chain.window.clone());
        let claim = Gossip::Holding { roots, blocks: None, state_bytes: None };
        for to in Vec::from_iter(self.claimer_answers.keys().copied()) {
            self.send(CLAIMER, to, claim.encode());
        }
    }

    fn deliver(&mut self, from: PeerId, to: PeerId, raw: Raw) {
        if to >= FIRST_POSER {
            return self.tell_poser(from, to, &raw);
        }
        if raw.class() != Ok(larkspur_wire::Class::Request) {
            if let Some(follower) = self.followers.get_mut(to as usize) {
                follower.node.handle(Event::Message(from, raw));
            }
            return;
        }
        if to == CLAIMER {
            let answers = self.claimer_answers.get_mut(&from).unwrap();
            let Some(left) = answers.checked_sub(1) else { return };
            *answers = left;
        }
        let (id, encoding, request) = Request::decode(&raw).unwrap();
        let Some(Follower { node, uplink, .. }) = self.followers.get_mut(to as usize) else {
            return self.send(to, from, self.chain.answer(&request, encoding).encode(id, encoding));
        };
        let response = node.engine.chain().answer(&request).unwrap_or_else(|| {
            larkspur_serve::answer(&node.store().reader(), &request, encoding).unwrap()
        });
        let class = uplink.queue.classify(from, &response);
        uplink.push(from, class, response.encode(id, encoding), self.now);
    }

    fn tell_poser(&mut self, follower: PeerId, poser: PeerId, raw: &Raw) {
        if let Some(delay) = self.posers_answer_after
            && let Ok((id, encoding, request)) = Request::decode(raw)
        {
            let refusal = Response::refusal(&request).encode(id, encoding);
            self.send_after(delay, poser, follower, refusal);
        }
        let Follower { node, reached, uplink, .. } = &mut self.followers[follower as usize];
        let is_offered = match Gossip::decode(raw) {
            Ok(Gossip::Holding { blocks: Some(blocks), .. }) => blocks.contains(reached),
            _ => false,
        };
        let reads = self.posers_answer_after.is_some();
        let is_reading = reads && uplink.has_more_for(poser);
        if self.posers_ask && (is_offered || self.posers_ask_unoffered) && !is_reading {
            let first = reached.saturating_sub(self.posers_lag);
            let request = Request::GetBlocks { first, count: 1, bytes: u64::MAX };
            let chain = node.engine.chain();
            let response = chain.answer(&request).unwrap();
            if reads {
                let class = uplink.queue.classify(poser, &response);
                uplink.push(poser, class, response.encode(0, Encoding::Packed), self.now);
            }
            if self.posers_fake_receipts {
                let (roots, blocks) = (Some(0..=*reached), Some(0..=*reached));
                let receipt = Gossip::Holding { roots, blocks, state_bytes: None };
                self.send(poser, follower, receipt.encode());
            }
        }
    }

    fn turn(&mut self) {
        self.now += TURN;
        while let Some((_, from, to, raw)) = self.on_the_way.pop_front_if(|it| it.0 <= self.now) {
            self.deliver(from, to, raw);
        }
        let turns = INTERVAL.div_duration_f64(TURN) as usize;
        let uplink_bytes = self.chain.blocks[1].len() * 100 / self.load_percent / turns;
        for from in 0..FOLLOWERS {
            let Follower { node, uplink, reached, .. } = &mut self.followers[from as usize];
            node.unix_ms = self.now.as_millis() as u64;
            node.turn(&self.chain, |_| true);
            if let Some(number) = node.store().head().map(|head| head.number)
                && number > std::mem::replace(reached, number)
            {
                let (roots, blocks) = (Some(0..=number - 1), Some(0..=number - 1));
                let claim = Gossip::Holding { roots, blocks, state_bytes: None };
                self.posers.iter().for_each(|poser| node.gossip(*poser, &claim));
            }
            for (to, raw) in node.sent.replace(Vec::new()).unwrap() {
                uplink.push(to, Class::of(&raw), raw, self.now);
            }
            self.followers[from as usize].report(self.now);
            let uplink = &mut self.followers[from as usize].uplink;
            let step = |step| {
                uplink.send(
                    uplink_bytes / STEPS_IN_TURN as usize,
                    self.now + TURN * step / STEPS_IN_TURN,
                )
            };
            for (to, raw) in Vec::from_iter((0..STEPS_IN_TURN).flat_map(step)) {
                self.send(from, to, raw);
            }
        }
    }

    /// Runs for so many `roots`, and returns the most that any follower was behind as the next one came.
    fn worst_lag(&mut self, roots: u32) -> u64 {
        let mut worst = 0;
        for _ in 0..roots {
            self.make_block();
            let end = self.now + INTERVAL;
            while self.now < end {
                self.turn();
            }
            let last = self.followers.iter().map(|follower| follower.reached).min().unwrap();
            worst = worst.max(self.chain.head().number - last);
        }
        worst
    }

    fn assert_lag(&mut self, roots: u32, most: u64) {
        let lag = self.worst_lag(roots);
        assert!(lag <= most, "a follower was {lag} behind by root {}", self.chain.head().number);
    }
}

#[test]
fn followers_whose_uplinks_are_a_third_full_keep_up_and_make_up_for_ten_blocks_at_once() {
    let mut network = Network::new(33);
    network.assert_lag(12, 7);
    network.assert_lag(8, 3);
    (0..10).for_each(|_| network.make_block());
    network.worst_lag(30);
    network.assert_lag(5, 3);
}

#[test]
fn followers_keep_up_though_a_fifth_of_all_messages_stall() {
    for seed in 0..2 {
        let mut network = Network::drawn(5, seed);
        network.jitter = Some(StdRng::seed_from_u64(seed));
        network.assert_lag(20, 3);
    }
}

#[test]
fn followers_whose_uplinks_suddenly_become_thin_catch_up_again() {
    let mut network = Network::new(1);
    network.assert_lag(10, 0);
    network.load_percent = 33;
    network.worst_lag(40);
    network.assert_lag(5, 3);
}

#[test]
fn offers_that_trail_in_a_jam_do_not_turn_a_network_to_healing() {
    let mut network = Network::drawn(1, 4);
    network.assert_lag(10, 0);
    network.load_percent = 33;
    network.worst_lag(40);
    network.assert_lag(5, 3);
}

#[test]
fn peers_that_pose_as_the_nearest_followers_do_not_jam_thin_uplinks() {
    let mut network = Network::new(33);
    network.add_posers(10);
    network.assert_lag(15, 7);
    network.assert_lag(15, 3);
}

#[test]
fn posers_that_outnumber_the_followers_do_not_hold_up_every_run() {
    let mut network = Network::new(33);
    network.add_posers(30);
    network.assert_lag(40, 7);
}

#[test]
fn a_hundred_posers_at_each_follower_do_not_jam_thin_uplinks() {
    let mut network = Network::new(33);
    network.add_posers(100);
    network.assert_lag(20, 7);
}

#[test]
fn a_gang_that_asks_for_blocks_and_never_gets_them_does_not_make_quick_uplinks_seem_thin() {
    let mut network = Network::new(2);
    network.add_posers(30);
    network.posers_ask = true;
    network.assert_lag(5, 1);
    network.assert_lag(10, 0);
    // For a moment the uplinks really are crowded.
    (0..6).for_each(|_| network.make_block());
    network.worst_lag(4);
    network.assert_lag(10, 0);
}

#[test]
fn followers_on_thin_uplinks_come_back_from_an_outage_of_them_all() {
    let mut network = Network::new(33);
    network.worst_lag(5);
    while network.followers.iter().any(|it| it.reached < network.chain.head().number) {
        network.turn();
    }
    network.restart_after(10);
    network.worst_lag(75);
    network.assert_lag(5, 3);
}

#[test]
fn small_blocks_between_large_ones_do_not_make_thin_uplinks_seem_quick() {
    let mut network = Network::new(33);
    network.worst_lag(5);
    network.load_percent = 50;
    network.large_block_every = 2;
    network.assert_lag(25, 7);
}

#[test]
fn one_peer_that_fakes_its_receipts_does_not_make_thin_uplinks_seem_quick() {
    let mut network = Network::new(33);
    network.add_posers(1);
    (network.posers_ask, network.posers_fake_receipts) = (true, true);
    network.worst_lag(40);
    network.assert_lag(5, 3);
}

#[test]
fn one_peer_that_is_slow_with_blocks_does_not_keep_a_node_from_healing_while_it_is_fresh() {
    const SLOW: PeerId = 9;
    let mut chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 3, |_| {});
    joiner.finish(&chain);
    joiner.connect_quietly(SLOW);
    // The others hold every root, and have no blocks.
    let next_root = |chain: &mut Chain, joiner: &mut Joiner| {
        (chain.unix_ms, joiner.unix_ms) = (joiner.unix_ms + 1_000, joiner.unix_ms + 1_000);
        chain.change_every(100);
        chain.window = 0..=chain.head().number;
        let (roots, blocks) = (Some(chain.window.clone()), Some(chain.window.clone()));
        joiner.gossip(SLOW, &Gossip::Holding { roots, blocks, state_bytes: None });
    };
    let from_others = |exchange: &mut Exchange| exchange.peer != SLOW;
    next_root(&mut chain, &mut joiner);
    joiner.run_for(&chain, Duration::from_millis(600), from_others);
    let mut late = joiner.withheld.pop().unwrap();
    let block = (chain.head().signed().clone(), chain.blocks[1].clone());
    late.response = Response::Blocks(vec![block]);
    joiner.deliver(late);
    joiner.run_for(&chain, Duration::from_millis(400), from_others);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));

    for _ in 0..40 {
        next_root(&mut chain, &mut joiner);
        joiner.run_for(&chain, Duration::from_secs(1), from_others);
        assert!(joiner.synced_at().is_some(), "it is stale at root {}", chain.head().number);
    }
}

#[test]
fn a_gang_that_asks_for_every_block_does_not_jam_thin_uplinks() {
    let mut network = Network::new(33);
    network.add_posers(10);
    network.posers_ask = true;
    network.assert_lag(30, 7);
}

#[test]
fn a_gang_that_fakes_its_receipts_does_not_jam_thin_uplinks() {
    let mut network = Network::new(33);
    network.add_posers(6);
    (network.posers_ask, network.posers_fake_receipts) = (true, true);
    network.assert_lag(20, 7);
}

#[test]
fn a_gang_that_really_fetches_every_block_from_every_follower_does_not_jam_thin_uplinks() {
    let mut network = Network::new(33);
    network.chain.signs_chunks = true;
    network.add_posers(10);
    (network.posers_ask, network.posers_answer_after) = (true, Some(Duration::ZERO));
    network.assert_lag(30, 7);
}

#[test]
fn peers_that_fetch_without_a_turn_do_not_jam_thin_uplinks() {
    let mut network = Network::new(33);
    network.add_posers(3);
    (network.posers_ask, network.posers_answer_after) = (true, Some(Duration::ZERO));
    network.posers_ask_unoffered = true;
    network.assert_lag(20, 7);
}

#[test]
fn a_gang_that_keeps_fetching_old_blocks_does_not_jam_thin_uplinks() {
    let mut network = Network::new(33);
    network.chain.signs_chunks = true;
    network.add_posers(10);
    (network.posers_ask, network.posers_answer_after) = (true, Some(Duration::ZERO));
    (network.posers_ask_unoffered, network.posers_lag) = (true, 3);
    network.assert_lag(20, 7);
}

#[test]
fn followers_that_were_a_block_behind_at_an_outage_of_all_go_on() {
    let mut network = Network::new(33);
    network.worst_lag(5);
    let head = network.chain.head().number;
    assert!(network.followers.iter().any(|it| it.reached < head));
    network.restart_after(10);
    network.worst_lag(20);
    assert!(network.followers.iter().all(|it| it.reached > head), "a follower has not moved");
}

/// The uplinks become thin, and every third follower has a peer that claims the head and gives so many `answers`.
fn assert_jam_clears_beside_a_claimer(answers: usize) {
    let mut network = Network::drawn(1, 3);
    network.add_claimer((0..FOLLOWERS).step_by(3), answers);
    network.assert_lag(10, 0);
    network.load_percent = 33;
    network.worst_lag(40);
    network.assert_lag(5, 3);
}

#[test]
fn a_peer_that_claims_the_head_and_begins_heals_does_not_turn_a_jam_to_healing() {
    assert_jam_clears_beside_a_claimer(2);
}

#[test]
fn a_peer_that_serves_a_few_heals_and_stops_does_not_prolong_a_jam() {
    assert_jam_clears_beside_a_claimer(12);
}

#[test]
fn blocks_whose_chunks_are_signed_do_not_jam_thin_uplinks() {
    let mut network = Network::new(33);
    network.chain.signs_chunks = true;
    network.add_posers(10);
    network.posers_ask = true;
    network.assert_lag(30, 7);
}

#[test]
fn a_gang_that_fetches_every_block_does_not_jam_thin_uplinks_if_chunks_are_not_signed() {
    let mut network = Network::new(33);
    network.add_posers(10);
    (network.posers_ask, network.posers_answer_after) = (true, Some(Duration::ZERO));
    let lag = network.worst_lag(30);
    assert!(lag <= 14, "it has become worse: {lag} roots");
    assert!(lag <= 7, "a follower was {lag} behind");
}

#[test]
fn a_gang_that_fetches_old_blocks_does_not_jam_thin_uplinks_if_chunks_are_not_signed() {
    let mut network = Network::new(33);
    network.add_posers(10);
    (network.posers_ask, network.posers_answer_after) = (true, Some(Duration::ZERO));
    (network.posers_ask_unoffered, network.posers_lag) = (true, 3);
    let lag = network.worst_lag(30);
    assert!(lag <= 10, "it has become worse: {lag} roots");
    assert!(lag <= 7, "a follower was {lag} behind");
}
