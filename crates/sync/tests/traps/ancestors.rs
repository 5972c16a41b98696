//! The headers between a node's block and a later one: how they are fetched, kept and served, and what bad peers cost.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_chain::TrustedHeader;
use larkspur_sync::{PeerId, Reputation};
use larkspur_wire::{Encoding, MAX_ANCESTORS, Request, Response};

use crate::chain::Chain;
use crate::joiner::{Exchange, Joiner, TURN, options};

/// A node at block 1 that has no peer, and a chain that has gone on by `gap` blocks.
fn away_for(gap: u64) -> (Joiner, Chain) {
    let mut chain = Chain::new();
    chain.change_every(2);
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
    chain.add_empty_blocks(gap - 1);
    chain.change_every(3);
    (joiner, chain)
}

/// How many headers up to `last` the node serves.
fn served(joiner: &Joiner, chain: &Chain, last: &TrustedHeader) -> u64 {
    let mut block = last.block_ref();
    loop {
        let request = Request::GetAncestors { block, bytes: u64::MAX };
        let Some(Response::Ancestors(run)) = joiner.engine.chain().answer(&request) else {
            panic!()
        };
        let Some(first) = run.first() else { return last.number - block.number };
        let real = &chain.headers[first.number as usize..=block.number as usize];
        assert!(run.iter().eq(real.iter().map(|it| &**it)));
        let Some(parent) = first.parent_ref() else { return last.number + 1 };
        block = parent;
    }
}

fn is_for_headers(exchange: &Exchange) -> bool {
    matches!(exchange.request, Request::GetAncestors { .. } | Request::GetBlocks { bytes: 0, .. })
}

/// Runs until honest answers, and those that `bad` lets through, have reached block 2. Returns how long that took from
/// the first request.
fn time_to_link(
    joiner: &mut Joiner,
    chain: &Chain,
    mut each_turn: impl FnMut(&mut Joiner),
    mut bad: impl FnMut(&mut Exchange) -> bool,
) -> Duration {
    let mut turns = 0;
    let mut is_linked = false;
    while !is_linked {
        assert!(joiner.now < Duration::from_secs(300), "the gap is still open");
        each_turn(joiner);
        turns += u32::from(turns > 0);
        joiner.turn(chain, |exchange| {
            if !is_for_headers(exchange) {
                return true;
            }
            turns = turns.max(1);
            let is_sent = bad(exchange);
            let second = &*chain.headers[2];
            is_linked |= is_sent
                && match &exchange.response {
                    Response::Ancestors(run) => run.first() == Some(second),
                    Response::Blocks(blocks) => blocks.iter().any(|it| it.0.header == *second),
                    _ => false,
                };
            is_sent
        });
    }
    TURN * turns
}

#[test]
fn a_gap_takes_one_round_trip_for_each_ten_thousand_headers_which_are_then_served_after_a_crash() {
    let (mut joiner, chain) = away_for(25_000);
    [0, 1, 2].into_iter().for_each(|peer| joiner.connect(peer));
    assert_eq!(time_to_link(&mut joiner, &chain, |_| {}, |_| true), 3 * TURN);
    joiner.finish(&chain);
    let asked = joiner.answered.iter().filter(|it| is_for_headers(it));
    assert_eq!(asked.count(), 25_000usize.div_ceil(MAX_ANCESTORS));

    [0, 1, 2].into_iter().for_each(|peer| joiner.disconnect(peer));
    joiner.crash();
    joiner.turn(&chain, |_| true);
    assert_eq!(served(&joiner, &chain, chain.head()), 25_001);
}

/// A node that has just joined a chain of so many blocks, beside two peers.
fn joined_after(blocks: u64) -> (Joiner, Chain) {
    let mut chain = Chain::new();
    chain.add_empty_blocks(blocks - 1);
    chain.change_every(2);
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    joiner.run(&chain, |it| !is_for_headers(it), |it| it.store().head().is_some());
    (joiner, chain)
}

#[test]
fn a_join_waits_for_no_header_and_the_node_then_fetches_the_past_at_a_bounded_rate() {
    let (mut joiner, chain) = joined_after(5_500);
    let began = joiner.now;
    joiner.run(&chain, |_| true, |it| served(it, &chain, chain.head()) == 5_500);
    assert!(joiner.now >= began + Duration::from_secs(4));
    joiner.run_for(&chain, Duration::from_secs(100), |_| true);
    let asked = Vec::from_iter(joiner.answered.iter().filter(|it| is_for_headers(it)));
    assert!(asked.len() <= 6 && [0, 1].iter().all(|peer| asked.iter().any(|it| it.peer == *peer)));

    [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
    joiner.crash();
    joiner.turn(&chain, |_| true);
    assert_eq!(served(&joiner, &chain, chain.head()), 5_500);
}

#[test]
fn the_past_is_fetched_beside_peers_that_keep_silent_lack_it_or_lie() {
    let (mut joiner, chain) = joined_after(2_500);
    (2..4).for_each(|peer| joiner.connect(peer));
    let send = |exchange: &mut Exchange| {
        let Response::Ancestors(run) = &mut exchange.response else { return true };
        match exchange.peer {
            1 => run.clear(),
            2 => run[0].timestamp_ms += 1,
            _ => {}
        }
        exchange.peer != 0
    };
    joiner.run(&chain, send, |it| served(it, &chain, chain.head()) == 2_500);
    let liars = joiner.judged.iter().filter(|(_, judged)| *judged == Reputation::Liar);
    assert_eq!(BTreeSet::from_iter(liars.map(|(peer, _)| *peer)), [2].into());
}

#[test]
fn a_hole_that_damage_has_made_in_the_header_log_is_found_and_filled() {
    let (mut joiner, chain) = joined_after(4_000);
    joiner.run(&chain, |_| true, |it| served(it, &chain, chain.head()) == 4_000);
    joiner.run_for(&chain, Duration::from_secs(1), |_| true);
    joiner.restart(|disk| {
        disk.flip_bit("/state/headers.00000000".as_ref(), 5_000);
        disk.open_store(options()).unwrap()
    });
    joiner.run_for(&chain, Duration::from_secs(1), |it| !is_for_headers(it));
    assert_eq!(served(&joiner, &chain, chain.head()), 3_901);
    joiner.run(&chain, |_| true, |it| served(it, &chain, chain.head()) == 4_000);
}

#[test]
fn a_header_that_does_not_hash_is_a_lie_and_a_short_or_empty_answer_is_not() {
    let (mut joiner, chain) = away_for(300);
    (0..4).for_each(|peer| joiner.connect(peer));
    let mut asked = Vec::new();
    let bad = |exchange: &mut Exchange| {
        let Response::Ancestors(run) = &mut exchange.response else { panic!() };
        asked.push(exchange.peer);
        match exchange.peer {
            0 => run.clear(),
            1 => drop(run.drain(..run.len() - 1)),
            2 => run[0].timestamp_ms += 1,
            _ => {}
        }
        true
    };
    time_to_link(&mut joiner, &chain, |_| {}, bad);
    joiner.finish_with(&chain, |_| true);
    assert_eq!(asked[..4], [0, 1, 2, 3]);
    let liars = joiner.judged.iter().filter(|(_, judged)| *judged == Reputation::Liar);
    assert_eq!(BTreeSet::from_iter(liars.map(|(peer, _)| *peer)), [2].into());
}

/// The virtual time that is bounded here is the promise that bad peers only slow a node by a bounded amount.
#[test]
fn thirty_peers_that_stall_refuse_or_trickle_cost_at_most_two_seconds_beside_one_honest_peer() {
    const HONEST: PeerId = 30;
    fn keep_newest(exchange: &mut Exchange, count: usize) -> bool {
        let Response::Ancestors(run) = &mut exchange.response else { panic!() };
        run.drain(..run.len().saturating_sub(count));
        true
    }
    let tricks: [fn(&mut Exchange) -> bool; 4] =
        [|_| false, |it| keep_newest(it, 0), |it| keep_newest(it, 1), |it| keep_newest(it, 200)];
    for (number, trick) in tricks.into_iter().enumerate() {
        for reconnects in [false, true] {
            let (mut joiner, chain) = away_for(30_000);
            (0..=HONEST).for_each(|peer| joiner.connect(peer));
            let mut bad = Vec::from_iter(0..HONEST);
            let mut new_ids = HONEST + 1..;
            let reconnect = |joiner: &mut Joiner| {
                let was_asked = |peer: &PeerId| {
                    let mut exchanges = joiner.answered.iter().chain(&joiner.withheld);
                    reconnects && exchanges.any(|it| it.peer == *peer && is_for_headers(it))
                };
                if let Some(at) = bad.iter().position(was_asked) {
                    joiner.disconnect(bad[at]);
                    bad[at] = new_ids.next().unwrap();
                    joiner.connect(bad[at]);
                }
            };
            let took =
                time_to_link(&mut joiner, &chain, reconnect, |it| it.peer == HONEST || trick(it));
            assert!(took <= Duration::from_secs(2), "trick {number}, {reconnects}: {took:?}");
        }
    }
}

#[test]
fn peers_that_trickle_headers_and_keep_reconnecting_leave_a_node_unlinked_until_an_honest_one_comes()
 {
    let (mut joiner, chain) = away_for(30_000);
    joiner.connect(0);
    let began = joiner.now;
    for peer in 1.. {
        joiner.connect(peer);
        joiner.run_for(&chain, Duration::from_millis(500), |exchange| {
            if let Response::Ancestors(run) = &mut exchange.response {
                run.drain(..run.len() - 1);
            }
            true
        });
        joiner.disconnect(peer);
        if joiner.engine.report().unlinked_anchor.is_some() {
            break;
        }
        assert!(joiner.now < began + Duration::from_secs(20));
    }
    assert!(joiner.needs_peers && joiner.store().head().as_ref() == Some(&chain.headers[1]));
    joiner.finish(&chain);
}

#[test]
fn a_released_peer_is_asked_by_number_as_far_as_its_blocks_reach_and_never_by_hash() {
    let (mut joiner, mut chain) = away_for(400);
    joiner.released = vec![0, 1];
    let head = chain.head().number;
    joiner.claims.extend([(0, 300..=head), (1, 2..=head)]);
    chain.offers_blocks = true;
    [0, 1].into_iter().for_each(|peer| joiner.connect(peer));
    // No block comes, so the node heals.
    let send = |exchange: &mut Exchange| {
        assert!(!matches!(exchange.request, Request::GetAncestors { .. }));
        assert!(!is_for_headers(exchange) || exchange.peer == 1);
        is_for_headers(exchange) || !matches!(exchange.request, Request::GetBlocks { .. })
    };
    joiner.finish_with(&chain, send);
    joiner.run_for(&chain, Duration::from_secs(2), send);
    assert!(!joiner.has_judged(Reputation::Liar));
    assert_eq!(served(&joiner, &chain, chain.head()), 401);
}

#[test]
fn a_header_of_another_chain_from_a_released_peer_is_no_lie_and_no_link() {
    let (mut joiner, chain) = away_for(40);
    joiner.released = vec![0];
    joiner.connect(0);
    let other = Vec::from_iter(
        chain
            .headers
            .iter()
            .map(|it| chain.sign(larkspur_chain::Header { timestamp_ms: 1, ..**it })),
    );
    joiner.run_for(&chain, Duration::from_secs(10), |it| {
        it.show_header(&other) || !is_for_headers(it)
    });
    assert!(joiner.answered.iter().any(is_for_headers) && !joiner.has_judged(Reputation::Liar));
    assert!(served(&joiner, &chain, chain.head()) < 40);
}

/// The links of so many blocks do not all stay in memory.
#[test]
fn a_node_comes_back_by_twenty_thousand_blocks_and_asks_peers_for_each_header_once() {
    let (mut joiner, mut chain) = away_for(1);
    chain.offers_blocks = true;
    chain.add_empty_blocks(20_000);
    joiner.claims.insert(0, 2..=chain.head().number);
    chain.window = 2..=2;
    joiner.config.max_request_bytes = usize::MAX;
    joiner.crash();
    joiner.connect(0);
    let is_back = |joiner: &Joiner| joiner.store().head().as_ref() == Some(chain.head());
    joiner.run(&chain, |exchange| exchange.request.root().is_none(), is_back);
    let asked =
        joiner.answered.iter().filter(|it| matches!(it.request, Request::GetAncestors { .. }));
    assert!(asked.count() <= 2);
    assert_eq!(served(&joiner, &chain, chain.head()), 20_002);
}
