//! Blocks come late or slowly, and the node must choose between waiting for them and healing.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_wire::{Gossip, Request};

use super::{Live, SECOND, WINDOW, back_after, bury, honest, is_synced, last, touch_small};
use crate::blocks::submit_real;
use crate::chain::{Chain, Contents, GIANT, SMALL, State, hashed};
use crate::joiner::{Exchange, Joiner, TURN};
use crate::losses::{files_of_both_logs, lose_the_end_of_the_log};

/// A node comes back after 40 roots. Its eight honest peers hold all 128 roots, and no blocks.
/// Returns how long it takes to be synced.
fn return_beside(trickler: bool) -> Option<Duration> {
    let chain = Chain::with(|state| bury(state, SMALL));
    let mut live = Live::new(chain, 300, |state| {
        let small = state.get_mut(&SMALL).unwrap();
        small.nonce += 1;
        small.slots.insert(hashed(1), small.nonce);
    });
    live.connect(0, honest());
    live.run(60, is_synced).unwrap();
    live.wait(5);
    live.disconnect_all();
    live.wait(40);
    for peer in 1..=8 {
        live.connect(peer, Box::new(|head| (last(WINDOW, head), None)));
    }
    if trickler {
        // With each new root it offers one more of the old blocks. All that it sends is true.
        live.connect(9, Box::new(|head| (None, Some(0..=head - 39))));
    }
    let took = live.run(600, is_synced);
    let (base, head) = (live.joiner.store().base().unwrap().number, live.chain.head().number);
    println!("{took:?}: it is at block {base} of {head}");
    took
}

#[test]
fn one_peer_that_offers_one_old_block_for_each_root_cannot_keep_a_node_from_healing() {
    assert!(return_beside(false).is_some(), "the control");
    assert!(return_beside(true).is_some(), "not synced after ten minutes");
}

/// Two peers hand out blocks, and are 20 roots behind. The one peer with fresh roots has no blocks. It has
/// a slot for only 4 s at a time, as when a node with few slots tries one peer after another.
#[test]
fn a_node_that_trails_laggards_by_their_blocks_heals_as_soon_as_a_peer_has_fresh_roots() {
    let mut live = Live::new(Chain::new(), 100, touch_small);
    live.connect(0, honest());
    live.run(60, is_synced).unwrap();
    live.disconnect_all();
    live.wait(30);
    for peer in [1, 2] {
        let held = |head| last(WINDOW - 20, head - 20);
        live.connect(peer, Box::new(move |head| (held(head), held(head))));
    }
    live.wait(10);
    assert!(live.joiner.store().base().unwrap().number + 21 >= live.chain.head().number);

    live.connect(3, Box::new(|head| (last(WINDOW, head), None)));
    assert!(live.run(4, is_synced).is_some());
}

#[test]
fn a_peer_that_claims_the_head_and_never_answers_costs_a_node_on_late_blocks_at_most_a_root() {
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 100, touch_small);
    live.wait(5);
    for peer in 0..3 {
        live.connect(peer, Box::new(|head| (last(100, head - 3), last(100, head - 3))));
    }
    live.run(60, is_synced).unwrap();
    live.wait(10);
    live.connect(3, Box::new(|head| (last(2, head), None)));
    for _ in 0..90_000 / TURN.as_millis() {
        live.turn();
        live.on_the_way.retain(|(_, exchange)| exchange.peer != 3);
        let lag = live.chain.head().number - live.joiner.store().base().unwrap().number;
        assert!(lag <= 5, "it is {lag} roots behind");
    }
}

/// The honest peers are `lag` roots late. One more claims the head, answers two requests and falls silent.
fn assert_stays_synced_beside_a_false_heal(lag: u64) {
    let edit = |state: &mut State| {
        touch_small(state);
        state.values_mut().step_by(40).for_each(|it| it.nonce += 1);
    };
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 100, edit);
    live.wait(5);
    for peer in 0..3 {
        live.connect(peer, Box::new(move |head| (last(100, head - lag), last(100, head - lag))));
    }
    live.run(60, is_synced).unwrap();
    live.wait(10);
    live.connect(3, Box::new(|head| (last(2, head), None)));
    let mut answered = Vec::new();
    for _ in 0..30_000 / TURN.as_millis() {
        live.turn();
        live.on_the_way.retain(|(_, it)| {
            if it.peer == 3 && answered.len() < 2 && !answered.contains(&it.id) {
                answered.push(it.id);
            }
            it.peer != 3 || answered.contains(&it.id)
        });
        assert!(is_synced(&live.joiner), "it is stale at root {}", live.chain.head().number);
    }
    assert_eq!(answered.len(), 2);
}

#[test]
fn a_peer_that_begins_a_heal_to_the_head_and_falls_silent_does_not_make_a_node_on_late_blocks_stale()
 {
    assert_stays_synced_beside_a_false_heal(3);
}

#[test]
fn a_false_heal_does_not_make_a_node_stale_whose_blocks_are_four_roots_late() {
    assert_stays_synced_beside_a_false_heal(4);
}

#[test]
fn a_false_heal_does_not_make_a_node_stale_whose_blocks_are_five_roots_late() {
    assert_stays_synced_beside_a_false_heal(5);
}

/// Peers with blocks are `lag` roots late, and take `block_ms` more over each answer. One has the head, and takes
/// `heal_ms` more. Returns for how long the node is stale in 90 s.
fn stale_beside_a_slow_heal(lag: u64, block_ms: u64, heal_ms: u64) -> Duration {
    let edit = |state: &mut State| {
        touch_small(state);
        state.values_mut().step_by(40).for_each(|it| it.nonce += 1);
    };
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 60, edit);
    live.wait(8);
    for peer in 0..3 {
        live.connect(peer, Box::new(move |head| (last(100, head - lag), last(100, head - lag))));
    }
    live.run(60, is_synced).unwrap();
    live.wait(10);
    live.connect(3, Box::new(|head| (last(WINDOW, head), None)));
    let (mut delayed, mut stale) = (BTreeSet::new(), Duration::ZERO);
    for _ in 0..90_000 / TURN.as_millis() {
        live.turn();
        for (due, exchange) in live.on_the_way.iter_mut().filter(|(_, it)| delayed.insert(it.id)) {
            *due += Duration::from_millis(if exchange.peer == 3 { heal_ms } else { block_ms });
        }
        if !is_synced(&live.joiner) {
            stale += TURN;
        }
    }
    stale
}

#[test]
fn a_heal_that_is_served_just_fast_enough_not_to_stall_does_not_make_a_node_on_late_blocks_stale() {
    let stale = [3, 4, 5, 6].map(|lag| stale_beside_a_slow_heal(lag, 0, 800));
    assert_eq!(stale, [Duration::ZERO; 4]);
}

/// Each of their blocks is fresh for a fifth of a second after it has come.
#[test]
fn blocks_that_are_too_late_to_keep_a_node_fresh_do_not_undo_its_heals() {
    let stale = stale_beside_a_slow_heal(7, 700, 200);
    assert!(stale < SECOND * 10, "{stale:?}");
}

/// Each of their blocks comes a moment after the root before it has gone stale. The times are virtual.
#[test]
#[should_panic = "the heal keeps the blocks out"]
fn known_issue_a_slow_heal_does_not_keep_a_node_stale_whose_blocks_are_only_just_too_late() {
    let never_ms = 1_000_000;
    let [alone, beside] = [never_ms, 800].map(|heal_ms| stale_beside_a_slow_heal(7, 0, heal_ms));
    assert!(beside < SECOND * 30, "it has become worse: {beside:?}");
    assert!(beside <= alone, "the heal keeps the blocks out: {beside:?} against {alone:?}");
}

/// Each block changes accounts and slots, deletes a contract, and makes one.
#[test]
fn a_heal_is_undone_wherever_its_peer_stops() {
    let edit = |state: &mut State| {
        touch_small(state);
        let nonce = state[&SMALL].nonce;
        state.get_mut(&GIANT).unwrap().slots.insert(hashed(nonce), nonce + 1);
        state.remove(&hashed(400 + nonce));
        state.insert(hashed(5_000 + nonce), Contents { code: Some(2), ..Contents::contract(30) });
    };
    for (answers, late) in [(3, 5), (5, 2), (5, 5), (8, 5), (12, 5)] {
        let mut live = Live::new(Chain::new(), 60, edit);
        live.wait(5);
        live.connect(0, Box::new(move |head| (last(100, head - late), last(100, head - late))));
        live.run(60, is_synced).unwrap();
        live.wait(2);
        live.connect(3, Box::new(|head| (last(WINDOW, head), None)));
        let mut answered = BTreeSet::new();
        for _ in 0..16_000 / TURN.as_millis() {
            live.turn();
            live.on_the_way.retain(|(_, it)| {
                if it.peer == 3 && answered.len() < answers {
                    answered.insert(it.id);
                }
                it.peer != 3 || answered.contains(&it.id)
            });
            assert!(is_synced(&live.joiner), "stale after {answers} answers");
            let lag = live.chain.head().number - live.joiner.synced_at().unwrap().number;
            assert!(lag <= late + 3, "{lag} roots behind after {answers} answers");
        }
        assert_eq!(answered.len(), answers);
        let (header, view) = live.joiner.store().reader().latest().unwrap();
        live.chain.assert_is(header.number, &view);
    }
}

/// Every write takes two root intervals, however many blocks it has.
#[test]
fn a_follower_whose_writer_is_slower_than_the_chain_merges_blocks_stays_synced_and_says_so() {
    let mut live = back_after(4, 100);
    live.wait(2);
    for _ in 0..30 {
        live.joiner.disk_stalled = true;
        assert_eq!(live.run(2, |joiner| !is_synced(joiner)), None);
        let head = live.chain.head().number;
        assert!(live.blocks_delivered().contains(&(head - 1)), "it fetches while it writes");
        live.joiner.do_disk_jobs(&live.chain);
    }
    let reader = live.joiner.store().reader();
    assert!(reader.roots_given_up() > reader.roots_skipped_after_absence());
    assert!(!live.joiner.answered.iter().any(Exchange::is_nodes));
}

/// The peers with blocks fall 17 roots behind, and then make up four of those at once. One other has the head.
#[test]
fn blocks_whose_lag_swings_do_not_put_off_a_heal_again_and_again() {
    let mut live = back_after(17, 100);
    live.disconnect_all();
    for peer in 0..3 {
        let newest = |head: u64| (head - 13) / 4 * 4;
        live.connect(
            peer,
            Box::new(move |head| (last(100, newest(head)), last(100, newest(head)))),
        );
    }
    assert_eq!(live.run(20, is_synced), None);
    live.connect(3, Box::new(|head| (last(WINDOW, head), None)));
    live.run(10, is_synced).unwrap();
    assert_eq!(live.run(40, |joiner| !is_synced(joiner)), None);
}

/// Three peers offer each block at once, and take `seconds` over every answer. A fourth is prompt, and has no blocks.
/// Returns the node's greatest lag in 100 s, after it has had 20 s to find that out.
fn worst_lag_beside_slow_senders(seconds: u32) -> u64 {
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 60, touch_small);
    live.wait(5);
    live.connect(3, Box::new(|head| (last(WINDOW, head), None)));
    live.run(60, is_synced).unwrap();
    (0..3).for_each(|peer| live.connect(peer, honest()));
    let (start, mut delayed, mut worst) = (live.joiner.now, BTreeSet::new(), 0);
    while live.joiner.now < start + SECOND * 120 {
        live.turn();
        for (due, exchange) in &mut live.on_the_way {
            if exchange.peer != 3 && delayed.insert(exchange.id) {
                *due += SECOND * seconds;
            }
        }
        if live.joiner.now > start + SECOND * 20 {
            let lag = live.chain.head().number - live.joiner.store().base().unwrap().number;
            worst = worst.max(lag);
        }
    }
    worst
}

#[test]
fn peers_that_send_their_blocks_slowly_do_not_keep_a_node_from_one_that_has_the_head() {
    let lags = [3, 7].map(worst_lag_beside_slow_senders);
    assert!(lags.iter().all(|lag| *lag <= 3), "{lags:?}");
}

/// A node has lost the last 40 blocks that it had, and had confirmed the newest. Its peers with blocks offer two
/// for each root at first, and then one. It could not declare a root before that block, so it must not heal to one.
#[test]
fn a_try_to_get_ahead_of_slow_blocks_does_not_end_before_a_confirmed_block() {
    let mut live = Live::new(Chain::new(), 60, touch_small);
    live.connect(0, honest());
    live.run(60, is_synced).unwrap();
    live.wait(2);
    live.disconnect_all();
    live.joiner.crash();
    let (kept, base) =
        (files_of_both_logs(&live.joiner.disk), live.joiner.store().base().unwrap().number);
    live.connect(0, honest());
    live.wait(41);
    live.disconnect_all();
    let confirmed = base + 40;
    assert_eq!(submit_real(&mut live.joiner, &live.chain, confirmed as _), Ok(()));
    lose_the_end_of_the_log(&mut live.joiner, &kept);

    let start = live.chain.head().number;
    for peer in 0..3 {
        let offered = move |head: u64| base + 1 + (head - start) + (head - start).min(4);
        live.connect(peer, Box::new(move |head| (last(WINDOW, head), Some(0..=offered(head)))));
    }
    live.connect(3, Box::new(|head| (last(WINDOW, head), None)));
    for header in &live.chain.headers {
        live.joiner.gossip(3, &Gossip::Headers(vec![header.signed().clone()]));
    }
    let early = Vec::from_iter(live.chain.headers[..confirmed as usize].iter().map(|it| it.root));
    live.joiner.answered.clear();
    live.run(30, is_synced).unwrap();
    let roots = live.joiner.answered.iter().filter_map(|it| it.request.root());
    assert_eq!(roots.filter(|root| early.contains(root)).count(), 0);
}

#[test]
fn a_large_block_that_a_slow_peer_holds_is_asked_of_an_idle_fast_one_within_two_roots() {
    let mut live = Live::new(Chain::new(), 100, touch_small);
    live.joiner.config.max_request_bytes = usize::MAX;
    live.joiner.crash();
    (0..2).for_each(|peer| live.connect(peer, honest()));
    live.run(60, is_synced).unwrap();
    live.wait(30);

    // The next block has 600 kB. The first peer that is asked for it needs a minute, the other 100 ms.
    live.edit = |state| state.get_mut(&SMALL).unwrap().code = Some(200);
    let large = live.chain.head().number + 1;
    let asks_for_large =
        |it: &Exchange| matches!(it.request, Request::GetBlocks { first, .. } if first == large);
    while !live.on_the_way.iter().any(|(_, it)| asks_for_large(it)) {
        live.turn();
    }
    live.on_the_way.iter_mut().for_each(|(at, _)| *at += SECOND * 60);
    live.edit = |state| state.get_mut(&SMALL).unwrap().code = None;
    let has_it = |joiner: &Joiner| joiner.store().head().is_some_and(|head| head.number >= large);
    let took = live.run(60, has_it).unwrap();
    assert!(took < SECOND * 2, "it took {took:?}");
}
