//! A follower that fetches large blocks in chunks, from peers of which some forge, repeat or withhold them.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::{ChunkList, Chunking, Header};
use larkspur_sync::{Event, PeerId, Reputation};
use larkspur_wire::{ChunkSet, Chunks, Gossip, Raw, Request, Response, WantedChunks};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::chain::{Chain, GIANT, hashed};
use crate::joiner::{Exchange, Joiner};

const PEERS: PeerId = 6;
const BAD: PeerId = 0;

/// A synced node, of whose peers the first `with_chunks` speak lark/2, and a chain that has made one more block.
fn one_block_behind(with_chunks: PeerId) -> (Chain, Joiner) {
    let mut chain = Chain::new();
    chain.offers_blocks = true;
    let mut node = Joiner::with(&chain, PEERS, |config| config.max_request_bytes = 1 << 20);
    node.finish(&chain);
    (0..with_chunks).for_each(|peer| node.gossip(peer, &Gossip::NO_CHUNKS));
    node.answered.clear();
    add_large_block(&mut chain);
    (chain, node)
}

fn add_large_block(chain: &mut Chain) {
    chain.change_slots(GIANT, |slots| slots.values_mut().for_each(|value| *value += 1));
}

/// Sends every answer, with `edit` made to those with chunks.
fn editing(mut edit: impl FnMut(PeerId, &mut Chunks)) -> impl FnMut(&mut Exchange) -> bool {
    move |exchange| {
        if let Response::Chunks(reply) = &mut exchange.response {
            edit(exchange.peer, reply);
        }
        true
    }
}

fn forge(reply: &mut Chunks) {
    reply.chunks[0] = vec![0x66; reply.chunks[0].len()].into();
}

/// How many chunks of the chain's newest block the node passes on. All must be true.
fn passed_on(node: &Joiner, chain: &Chain) -> usize {
    let (head, block) = (chain.head(), chain.blocks.last().unwrap());
    let indices = ChunkSet::all(Chunking::of(head));
    let wanted = WantedChunks {
        number: head.number,
        block_hash: head.block_hash,
        indices,
        with_list: false,
    };
    let answer = node.engine.chain().answer(&Request::GetChunks { wanted, bytes: u64::MAX });
    let Some(Response::Chunks(reply)) = answer else { panic!("{answer:?}") };
    for (index, chunk) in reply.indices.iter().zip(&reply.chunks) {
        assert!(chunk[..] == block[Chunking::of(head).range(index)], "it passes on a false chunk");
    }
    reply.chunks.len()
}

/// Runs until the node has applied the newest block, without a heal. Returns how many chunks it passed on at each turn.
fn follow(
    node: &mut Joiner,
    chain: &Chain,
    mut send: impl FnMut(&mut Exchange) -> bool,
) -> BTreeSet<usize> {
    let (mut counts, deadline) = (BTreeSet::new(), node.now + chain.network.root_interval * 2);
    while node.store().head().as_ref() != Some(chain.head()) {
        assert!(node.now < deadline, "the block took over two intervals");
        node.turn(chain, &mut send);
        counts.insert(passed_on(node, chain));
    }
    assert!(node.answered.iter().all(|exchange| exchange.request.root().is_none()), "it healed");
    counts
}

fn liars(node: &Joiner) -> BTreeSet<PeerId> {
    node.judged.iter().filter(|it| it.1 == Reputation::Liar).map(|it| it.0).collect()
}

fn copies(node: &Joiner, chain: &Chain) -> f64 {
    node.received() as f64 / chain.head().block_bytes as f64
}

#[test]
fn chunks_come_once_from_several_peers_and_are_passed_on_early_only_with_a_signed_list() {
    for is_signed in [true, false] {
        let (chain, mut node) = one_block_behind(PEERS);
        let counts =
            follow(&mut node, &chain, editing(|_, reply| _ = reply.list.take_if(|_| !is_signed)));
        assert_eq!(counts.len() > 2, is_signed, "{counts:?}");
        let senders = BTreeSet::from_iter(node.answered.iter().map(|exchange| exchange.peer));
        assert_eq!(senders.len() as u64, PEERS);
        assert!(copies(&node, &chain) < 1.05 && liars(&node).is_empty());
    }
}

#[test]
fn a_signed_block_that_many_peers_have_is_not_asked_for_a_chunk_at_a_time() {
    let (chain, mut node) = one_block_behind(PEERS);
    let mut requests = 0;
    // Each reply takes longer than the last, as when processors fill up.
    for delay_ms in (40..2_000).step_by(40) {
        node.run_for(&chain, Duration::from_millis(delay_ms), |_| false);
        if node.store().head().as_ref() == Some(chain.head()) {
            break;
        }
        for exchange in std::mem::take(&mut node.withheld) {
            requests += 1;
            node.deliver(exchange);
        }
    }
    assert!((6..Chunking::of(chain.head()).count() / 2).contains(&requests), "{requests}");
}

#[test]
fn a_forged_chunk_is_never_passed_on_and_costs_only_its_sender_with_or_without_a_list() {
    for is_signed in [true, false] {
        let (chain, mut node) = one_block_behind(PEERS);
        let edit = |peer, reply: &mut Chunks| {
            reply.list.take_if(|_| !is_signed);
            if peer == BAD {
                forge(reply);
            }
        };
        follow(&mut node, &chain, editing(edit));
        assert_eq!(liars(&node), [BAD].into());
        assert!(copies(&node, &chain) < if is_signed { 1.2 } else { 2.1 });
    }
}

#[test]
fn a_forged_list_costs_only_its_sender() {
    let (chain, mut node) = one_block_behind(PEERS);
    let mut forger = None;
    let edit = |peer, reply: &mut Chunks| {
        if let Some(list) = &mut reply.list
            && *forger.get_or_insert(peer) == peer
        {
            list.hashes.reverse();
        }
    };
    follow(&mut node, &chain, editing(edit));
    assert_eq!(liars(&node), [forger.unwrap()].into());
}

#[test]
fn chunks_of_another_block_of_another_size_or_not_asked_for_are_lies() {
    let edits: [fn(&mut Chunks); 3] = [
        |reply| reply.number += 1,
        |reply| reply.chunks[0] = Bytes::new(),
        |reply| reply.indices = reply.indices.iter().map(|index| index ^ 1).collect(),
    ];
    for edit in edits {
        let (chain, mut node) = one_block_behind(PEERS);
        follow(
            &mut node,
            &chain,
            editing(|peer, reply| {
                if peer == BAD {
                    edit(reply)
                }
            }),
        );
        assert_eq!(liars(&node), [BAD].into());
    }
}

#[test]
fn true_chunks_that_are_sent_again_are_a_lie() {
    let (chain, mut node) = one_block_behind(PEERS);
    node.run(&chain, |_| true, |node| !node.answered.is_empty());
    let repeated = node.answered[0].clone();
    node.deliver(repeated.clone());
    follow(&mut node, &chain, |_| true);
    assert_eq!(liars(&node), [repeated.peer].into());
}

#[test]
fn one_honest_peer_of_either_version_is_enough_beside_five_that_earn_trust_and_then_withhold() {
    for with_chunks in [PEERS, PEERS - 1] {
        let (mut chain, mut node) = one_block_behind(with_chunks);
        for is_withheld in [false, false, true, true, true] {
            follow(&mut node, &chain, |exchange| !is_withheld || exchange.peer == PEERS - 1);
            add_large_block(&mut chain);
        }
        assert!(node.withheld.len() <= 10, "they were asked {} times", node.withheld.len());
        assert!(liars(&node).is_empty());
    }
}

#[test]
fn the_answer_of_a_node_that_has_dropped_its_chunks_is_no_lie() {
    let (chain, mut node) = one_block_behind(PEERS);
    let empty = Joiner::with(&chain, 0, |_| {});
    follow(&mut node, &chain, |exchange| {
        if exchange.peer == 0 {
            exchange.response = empty.engine.chain().answer(&exchange.request).unwrap();
        }
        true
    });
    assert!(node.answered.iter().any(|exchange| exchange.response.is_refusal()));
    assert!(liars(&node).is_empty());
}

#[test]
fn a_node_keeps_up_from_one_peer_when_other_traffic_has_filled_the_queues_between_them() {
    let (mut chain, mut node) = one_block_behind(1);
    (1..PEERS).for_each(|peer| node.disconnect(peer));
    follow(&mut node, &chain, |_| true);
    for _ in 0..30 {
        add_large_block(&mut chain);
        chain.window = 0..=chain.head().number;
        for _ in 0..2 {
            node.run_for(&chain, chain.network.root_interval / 2, |_| false);
            std::mem::take(&mut node.withheld).into_iter().for_each(|late| node.deliver(late));
        }
        let lag = chain.head().number - node.store().head().expect("it does not heal").number;
        assert!(lag <= 3, "it is {lag} behind at root {}", chain.head().number);
    }
}

#[test]
fn peers_that_were_all_busy_are_asked_again_and_not_blamed() {
    let (chain, mut node) = one_block_behind(PEERS);
    node.run_for(&chain, Duration::from_millis(100), |_| false);
    node.judged.clear();
    for Exchange { peer, id, .. } in std::mem::take(&mut node.withheld) {
        node.handle(Event::Message(peer, Raw::busy(id)));
    }
    follow(&mut node, &chain, |_| true);
    assert!(node.judged.iter().all(|(_, judged)| *judged == Reputation::Useful));
}

#[test]
fn a_small_block_takes_one_request_and_so_does_a_large_one_from_peers_that_have_been_fast() {
    let (mut chain, mut node) = one_block_behind(PEERS);
    for _ in 0..4 {
        follow(&mut node, &chain, |_| true);
        add_large_block(&mut chain);
    }
    node.answered.clear();
    follow(&mut node, &chain, |_| true);
    chain.change_every(100);
    follow(&mut node, &chain, |_| true);
    let requests = Vec::from_iter(node.answered.iter().map(|exchange| &exchange.request));
    assert!(
        matches!(requests[..], [Request::GetChunks { .. }, Request::GetBlocks { .. }]),
        "{requests:?}"
    );
}

#[test]
fn a_follower_that_was_away_for_longer_than_a_short_window_catches_up_by_large_blocks() {
    let mut chain = Chain::new();
    chain.offers_blocks = true;
    chain.network.retained_roots = 4;
    let mut node = Joiner::with(&chain, 1, |config| config.max_request_bytes = 1 << 20);
    node.finish(&chain);
    node.disconnect(0);
    (0..8).for_each(|_| add_large_block(&mut chain));
    assert!(chain.head().block_bytes as usize > larkspur_wire::LARGE_ITEM_BYTES);

    node.connect_quietly(1);
    node.gossip(1, &Gossip::NO_CHUNKS);
    node.gossip(1, &Gossip::Headers(vec![chain.head().signed().clone()]));
    node.gossip(1, &Gossip::Holding { roots: Some(8..=8), blocks: Some(0..=8), state_bytes: None });
    node.finish(&chain);
}

#[test]
fn a_list_that_was_signed_for_another_header_of_the_same_block_is_no_lie() {
    let (chain, mut node) = one_block_behind(PEERS);
    let other = Header { timestamp_ms: 1, ..**chain.head() };
    let list = ChunkList::sign(&other, chain.blocks.last().unwrap(), &[chain.validator]);
    let edit = |_, reply: &mut Chunks| {
        if reply.list.is_some() {
            reply.list = Some(list.clone());
        }
    };
    let counts = follow(&mut node, &chain, editing(edit));
    assert_eq!(liars(&node), [].into());
    assert!(counts.len() <= 2, "it passed chunks on by a list that it could not check");
}

#[test]
fn a_node_that_gets_chunks_counts_as_being_served() {
    let (chain, mut node) = one_block_behind(PEERS);
    node.run(&chain, |_| true, |node| !node.answered.is_empty());
    assert_eq!(node.engine.report().served_ago, Duration::ZERO);
}

#[test]
fn a_peer_that_forges_a_chunk_and_hangs_up_is_reported_once_the_block_shows_it() {
    let (mut chain, mut node) = one_block_behind(PEERS);
    chain.signs_chunks = false;
    let edit = |peer, reply: &mut Chunks| {
        if peer == BAD {
            forge(reply);
        }
    };
    node.run(&chain, editing(edit), |node| node.answered.iter().any(|it| it.peer == BAD));
    node.disconnect(BAD);
    follow(&mut node, &chain, |_| true);
    assert_eq!(liars(&node), [BAD].into());
}

/// How many roots a node falls behind at worst, if only one of its peers has the blocks of 600 kB that come every 4 s.
/// That one sends 2 MB a second, and stalls for up to 400 ms before most replies, as it does on a starved processor.
fn worst_lag_beside_a_stalling_holder(signs_chunks: bool, seed: u64) -> u64 {
    let mut chain = Chain::new();
    chain.offers_blocks = true;
    chain.signs_chunks = signs_chunks;
    chain.network.root_interval = Duration::from_secs(4);
    let mut node = Joiner::with(&chain, PEERS, |config| config.seed = seed);
    node.finish(&chain);
    (0..PEERS).for_each(|peer| node.gossip(peer, &Gossip::NO_CHUNKS));
    node.claims.extend((1..PEERS).map(|peer| (peer, 0..=0)));
    let mut rng = StdRng::seed_from_u64(seed);
    let mut on_the_way = VecDeque::new();
    let mut last_at = node.now;
    let mut worst_lag = 0;
    for number in 1..=20 {
        chain.change(|state| {
            let account = state.get_mut(&hashed(0)).unwrap();
            account.code = Some(200);
            account.nonce += 1;
        });
        chain.window = 0..=number;
        let next_at = node.now + chain.network.root_interval;
        while node.now < next_at {
            node.turn(&chain, |_| false);
            for exchange in std::mem::take(&mut node.withheld) {
                let stall = Duration::from_millis(rng.random_range(0..500u64).saturating_sub(100));
                let sending = Duration::from_micros(exchange.response.bytes() as u64 / 2);
                last_at = last_at.max(node.now + stall) + sending;
                on_the_way.push_back((last_at, exchange));
            }
            while let Some((_, exchange)) = on_the_way.pop_front_if(|(at, _)| *at <= node.now) {
                node.deliver(exchange);
            }
        }
        worst_lag = worst_lag.max(number - node.store().head().map_or(0, |head| head.number));
    }
    worst_lag
}

/// Its other peers get blocks only through it, so nobody gains if it leaves the holder to them.
#[test]
fn a_node_keeps_up_with_one_holder_whose_replies_jitter_whether_or_not_chunks_are_signed() {
    let lags = [true, false].map(|signs_chunks| {
        [0, 1, 2, 3].map(|seed| worst_lag_beside_a_stalling_holder(signs_chunks, seed))
    });
    assert!(lags.as_flattened().iter().all(|lag| *lag <= 7), "a root went stale: {lags:?}");
}
