//! Traps in which the chain goes on at one root a second, the clock runs, and peers are a round trip away.

mod catching_up;
mod conflicts;
mod far_peers;
mod late_blocks;
mod majorities;
mod replays;
mod snap_peers;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_sync::PeerId;
use larkspur_wire::{Gossip, Response};

use crate::chain::{Chain, Contents, SMALL, State, hashed};
use crate::joiner::{Exchange, Joiner, TURN};

const WINDOW: u64 = 128;
const SECOND: Duration = Duration::from_secs(1);

type Numbers = Option<RangeInclusive<u64>>;

/// The roots and the blocks that a peer offers, given the number of the head.
type Offer = Box<dyn Fn(u64) -> (Numbers, Numbers)>;

/// The newest `count` numbers.
fn last(count: u64, head: u64) -> Numbers {
    Some((head + 1).saturating_sub(count)..=head)
}

fn honest() -> Offer {
    Box::new(|head| (last(WINDOW, head), last(WINDOW, head)))
}

struct Live {
    chain: Chain,
    joiner: Joiner,
    /// What each block does.
    edit: fn(&mut State),
    /// How many of the newest roots the peers refuse, given the number of the head.
    state_lag: Box<dyn Fn(u64) -> u64>,
    round_trip: Duration,
    offers: BTreeMap<PeerId, Offer>,
    on_the_way: VecDeque<(Duration, Exchange)>,
}

impl Live {
    /// An empty node without peers.
    fn new(mut chain: Chain, round_trip_ms: u64, edit: fn(&mut State)) -> Self {
        chain.offers_blocks = true;
        let joiner = Joiner::with(&chain, 0, |_| {});
        let (offers, on_the_way) = Default::default();
        let round_trip = Duration::from_millis(round_trip_ms);
        Self { chain, joiner, edit, state_lag: Box::new(|_| 0), round_trip, offers, on_the_way }
    }

    fn connect(&mut self, peer: PeerId, offer: Offer) {
        self.joiner.connect_quietly(peer);
        self.offers.insert(peer, offer);
        self.announce(peer);
    }

    fn disconnect_all(&mut self) {
        std::mem::take(&mut self.offers).into_keys().for_each(|peer| self.joiner.disconnect(peer));
        self.on_the_way.clear();
    }

    /// A peer sends the newest header that it has, and says what it holds.
    fn announce(&mut self, peer: PeerId) {
        let (roots, blocks) = self.offers[&peer](self.chain.head().number);
        let newest = roots.as_ref().map_or(self.chain.head().number, |roots| *roots.end());
        let header = self.chain.headers[newest as usize].signed().clone();
        self.joiner.gossip(peer, &Gossip::Headers(vec![header]));
        self.joiner.gossip(peer, &Gossip::Holding { roots, blocks, state_bytes: None });
    }

    fn turn(&mut self) {
        self.joiner.unix_ms += TURN.as_millis() as u64;
        if self.joiner.unix_ms.is_multiple_of(1000) {
            self.chain.unix_ms = self.joiner.unix_ms;
            self.chain.change(self.edit);
            let head = self.chain.head().number;
            let lag = (self.state_lag)(head).min(head);
            self.chain.window = last(WINDOW - lag, head - lag).unwrap();
            Vec::from_iter(self.offers.keys().copied())
                .into_iter()
                .for_each(|it| self.announce(it));
        }
        let now = self.joiner.now;
        let (due, later) = self.on_the_way.drain(..).partition(|(at, _)| *at <= now);
        self.on_the_way = later;
        due.into_iter().for_each(|(_, exchange)| self.joiner.deliver(exchange));
        self.joiner.turn(&self.chain, |_| false);
        for exchange in std::mem::take(&mut self.joiner.withheld) {
            self.on_the_way.push_back((now + self.round_trip - TURN, exchange));
        }
    }

    /// How long it takes until `is_done`, if that is at most `seconds`.
    fn run(&mut self, seconds: u32, is_done: impl Fn(&Joiner) -> bool) -> Option<Duration> {
        let start = self.joiner.now;
        while !is_done(&self.joiner) {
            if self.joiner.now >= start + SECOND * seconds {
                return None;
            }
            self.turn();
        }
        Some(self.joiner.now - start)
    }

    fn wait(&mut self, seconds: u32) {
        self.run(seconds, |_| false);
    }

    /// The numbers of the blocks that have been delivered, in order.
    fn blocks_delivered(&self) -> Vec<u64> {
        let sent = self.joiner.answered.iter().flat_map(|exchange| match &exchange.response {
            Response::Blocks(blocks) => blocks.as_slice(),
            _ => &[],
        });
        sent.map(|(signed, _)| signed.header.number).collect()
    }
}

fn is_synced(joiner: &Joiner) -> bool {
    joiner.synced_at().is_some()
}

fn touch_small(state: &mut State) {
    state.get_mut(&SMALL).unwrap().nonce += 1;
}

/// Puts `account` seven levels deep, where the accounts of a state of real size are.
fn bury(state: &mut State, account: B256) {
    for (depth, nibble) in (0..7).flat_map(|depth| (0..16).map(move |nibble| (depth, nibble))) {
        for twin in 0..2 {
            let mut key = hashed(1_000_000 + depth as u64 * 100 + u64::from(nibble) * 2 + twin);
            key[..=depth / 2].copy_from_slice(&account[..=depth / 2]);
            let (byte, low) = (key[depth / 2], key[31] & 0xf);
            key[depth / 2] = if depth % 2 == 0 { nibble << 4 | low } else { byte & 0xf0 | nibble };
            state.entry(key).or_default();
        }
    }
}

/// A follower that has been cut off for so many `seconds`, and now has a peer again.
fn back_after(seconds: u32, round_trip_ms: u64) -> Live {
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), round_trip_ms, touch_small);
    live.connect(0, honest());
    live.run(60, is_synced).unwrap();
    live.disconnect_all();
    live.wait(seconds);
    assert!(live.joiner.needs_peers);
    live.joiner.answered.clear();
    live.connect(0, honest());
    live
}

/// A long download that has been rolled forward for 100 roots, and has then lost its power.
fn stopped_download() -> Live {
    let chain = Chain::with(|state| {
        state.extend((1_000..11_000).map(|number| (hashed(number), Contents::default())));
    });
    let mut live = Live::new(chain, 600, touch_small);
    live.joiner.config.max_request_bytes = 200;
    live.joiner.crash();
    live.connect(0, honest());
    live.wait(100);
    live.disconnect_all();
    live.wait(3);
    live.joiner.crash();
    live
}
