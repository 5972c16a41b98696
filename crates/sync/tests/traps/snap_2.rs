//! Healing from peers that speak only snap/2, and so send no trie nodes but those that prove a range.

use alloy_primitives::{B256, Bytes};
use larkspur_sync::{Event, PeerId, REPLY_TIMEOUT, Reputation};
use larkspur_trie::Leaves;
use larkspur_wire::{Request, Response};

use crate::chain::{Chain, Contents, GIANT, SMALL, hashed};
use crate::damage::{PLACES, rot};
use crate::joiner::{Exchange, Joiner};

fn joiner(chain: &Chain, peers: PeerId) -> Joiner {
    let mut joiner = Joiner::with(chain, 0, |_| {});
    (0..peers).for_each(|peer| joiner.connect_snap_2(peer));
    joiner
}

fn by_snap_2(exchange: &mut Exchange) -> bool {
    assert!(!exchange.is_nodes(), "{:?}", exchange.request);
    true
}

/// Takes it to the head with honest peers, none of whom it may think ill of.
fn finish(joiner: &mut Joiner, chain: &Chain) {
    joiner.handle(Event::Header(chain.head().clone()));
    joiner.judged.clear();
    joiner.finish_with(chain, by_snap_2);
    assert!(!joiner.has_judged(Reputation::Liar) && !joiner.has_judged(Reputation::Useless));
}

fn synced(chain: &Chain, peers: PeerId) -> Joiner {
    let mut joiner = joiner(chain, peers);
    finish(&mut joiner, chain);
    joiner.answered.clear();
    joiner
}

#[test]
fn a_join_that_loses_its_pivot_at_any_point_ends_rightly() {
    for turns in [2, 5, 10, 20, 40] {
        let mut chain = Chain::new();
        let mut joiner = joiner(&chain, 2);
        joiner.answers_per_turn = 1;
        for step in [3, 5, 7] {
            joiner.handle(Event::Header(chain.head().clone()));
            (0..turns).for_each(|_| joiner.turn(&chain, by_snap_2));
            chain.unix_ms += 100_000;
            joiner.unix_ms = chain.unix_ms;
            chain.change_every(step);
        }
        joiner.handle(Event::Header(chain.head().clone()));
        joiner.finish_with(&chain, by_snap_2);
        assert!(!joiner.has_judged(Reputation::Liar));
    }
}

#[test]
fn leaves_come_and_go_at_both_ends_of_a_tree_and_under_long_shared_prefixes() {
    let near = (0..200).map(B256::with_last_byte);
    let keys = Vec::from_iter(near.clone().chain(near.map(|key| !key)));
    let mut chain = Chain::new();
    let mut joiner = synced(&chain, 1);
    for step in [1, 2, 199, 400] {
        chain.change(|state| {
            for (at, key) in keys.iter().enumerate() {
                state.remove(key);
                state.get_mut(&GIANT).unwrap().slots.remove(key);
                if at % step == step - 1 {
                    state.insert(*key, Contents { nonce: step as u64, ..Contents::default() });
                    state.get_mut(&GIANT).unwrap().slots.insert(*key, step as u64);
                }
            }
        });
        finish(&mut joiner, &chain);
    }
    chain.change(|state| {
        state.remove(&SMALL);
        state.insert(GIANT, Contents::contract(1));
    });
    finish(&mut joiner, &chain);
}

#[test]
fn one_changed_slot_takes_a_range_for_each_upper_level_of_its_two_trees() {
    let mut chain = Chain::new();
    let mut joiner = synced(&chain, 1);
    chain.change_slots(GIANT, |slots| _ = slots.insert(hashed(5), 99));
    finish(&mut joiner, &chain);
    assert!(joiner.answered.len() <= 6, "{}", joiner.answered.len());
}

#[test]
fn damage_is_repaired_and_only_about_what_was_lost_is_fetched_again() {
    let chain = Chain::new();
    let mut cheap_repairs = 0;
    for place in 0..PLACES {
        let mut joiner = synced(&chain, 2);
        let whole = joiner.store().stored_bytes() as usize;
        joiner.repair_after(|disk| rot(disk, place));
        finish(&mut joiner, &chain);
        cheap_repairs += usize::from((1..whole / 4).contains(&joiner.received()));
    }
    assert!(cheap_repairs >= PLACES / 2, "{cheap_repairs}");
}

#[test]
fn a_range_that_shows_its_node_neither_by_leaves_nor_by_proof_is_a_lie() {
    let mut chain = Chain::new();
    let mut joiner = synced(&chain, 2);
    chain.change_every(3);
    joiner.handle(Event::Header(chain.head().clone()));
    joiner.finish_with(&chain, |exchange| {
        if exchange.peer == 0
            && let Response::AccountRange { accounts: leaves, proof, .. } = &mut exchange.response
        {
            *leaves = Leaves::from_iter(leaves.iter().skip(1).map(|(key, value)| (*key, value)));
            *proof = vec![Bytes::from([0xc0])];
        }
        by_snap_2(exchange)
    });
    assert!(joiner.judged.contains(&(0, Reputation::Liar)));
    assert!(!joiner.judged.contains(&(1, Reputation::Liar)));
}

#[test]
fn leaves_that_are_left_out_beside_a_true_proof_are_not_deleted() {
    let mut chain = Chain::new();
    let mut joiner = synced(&chain, 1);
    chain.change_every(3);
    joiner.handle(Event::Header(chain.head().clone()));
    joiner.finish_with(&chain, |exchange| {
        if let Response::AccountRange { accounts, .. } = &mut exchange.response {
            *accounts =
                Leaves::from_iter(accounts.iter().skip(1).map(|(key, value)| (*key, value)));
        }
        by_snap_2(exchange)
    });
}

#[test]
fn nodes_that_a_snap_1_peer_sits_on_come_as_ranges_from_the_others() {
    let mut chain = Chain::new();
    let mut joiner = synced(&chain, 1);
    joiner.disconnect(0);
    joiner.connect_snap(9);
    chain.change_every(3);
    joiner.handle(Event::Header(chain.head().clone()));
    let is_batch = |it: &Exchange| matches!(&it.request, Request::GetTrieNodes { paths, .. } if paths.len() > 1);
    joiner.run(&chain, |exchange| !is_batch(exchange), |joiner| !joiner.withheld.is_empty());
    (1..4).for_each(|peer| joiner.connect_snap_2(peer));
    let began = joiner.now;
    finish(&mut joiner, &chain);
    assert!(joiner.now - began < REPLY_TIMEOUT);
}

/// Heals a wide level from one peer. If that `is_busy`, it answers only one of the first requests that come
/// together. Returns the most that it had in a later round trip.
fn most_ranges_in_a_round_trip(mut is_busy: bool) -> usize {
    let mut chain = Chain::with(|state| _ = state.insert(GIANT, Contents::contract(5000)));
    let mut joiner = synced(&chain, 1);
    chain.change_slots(GIANT, |slots| slots.values_mut().step_by(10).for_each(|it| *it += 1));
    joiner.handle(Event::Header(chain.head().clone()));
    let mut most = 0;
    for _ in 0..1000 {
        let mut open = 0;
        joiner.turn(&chain, |exchange| {
            open += 1;
            if is_busy && open > 1 {
                exchange.response = Response::refusal(&exchange.request);
            }
            by_snap_2(exchange)
        });
        if !is_busy {
            most = most.max(open);
        }
        is_busy &= open <= 1;
    }
    finish(&mut joiner, &chain);
    most
}

#[test]
fn the_ranges_of_a_wide_level_are_asked_for_together() {
    let most = most_ranges_in_a_round_trip(false);
    assert!(most >= 24, "{most}");
}

#[test]
fn a_peer_that_was_busy_for_a_moment_is_asked_for_many_ranges_together_again() {
    let most = most_ranges_in_a_round_trip(true);
    assert!(most >= 16, "{most}");
}
