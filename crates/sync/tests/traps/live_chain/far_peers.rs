//! Peers are so far away that a heal must save round trips, and prefetches nodes.

use std::time::Duration;

use larkspur_sync::Reputation;
use larkspur_wire::{Request, Response};

use super::{Live, SECOND, WINDOW, bury, honest, is_synced, last, touch_small};
use crate::chain::{Chain, Contents, SMALL, hashed};
use crate::joiner::{Exchange, TURN};

#[test]
fn a_far_peer_whose_ranges_are_nearly_empty_is_not_useless() {
    let chain = Chain::with(|state| state.retain(|key, _| key[31] < 12));
    let mut live = Live::new(chain, 400, touch_small);
    live.joiner.config.max_request_bytes = usize::MAX;
    live.joiner.crash();
    live.connect(0, honest());
    live.run(600, is_synced).unwrap();
    assert!(!live.joiner.has_judged(Reputation::Useless));
}

#[test]
fn a_node_heals_from_a_far_peer_that_keeps_only_the_newest_root() {
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 400, touch_small);
    live.connect(0, Box::new(|head| (last(1, head), None)));
    live.wait(40);
    assert!(live.run(200, is_synced).is_some(), "not synced");
}

/// The peer speaks lark/1, so a request for several plain nodes is a prefetch.
#[test]
fn false_answers_to_prefetches_are_never_used_and_use_up_the_allowance() {
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 400, touch_small);
    live.connect(0, Box::new(|head| (last(1, head), None)));
    live.run(200, is_synced).unwrap();
    live.joiner.answered.clear();
    let forged = Response::TrieNodes(vec![vec![0xc0; 532].into(); 2]);
    for _ in 0..100_000 / TURN.as_millis() {
        live.turn();
        for (_, exchange) in &mut live.on_the_way {
            if matches!(&exchange.request, Request::GetTrieNodes { paths, .. } if paths.len() > 1) {
                exchange.response = forged.clone();
            }
        }
    }
    let wasted = live.joiner.answered.iter().filter(|it| it.response == forged).count() * 2 * 532;
    let allowed = 32_000 + 100 * 512 + live.joiner.received() / 32;
    assert!((1..=allowed).contains(&wasted), "{wasted} bytes of {allowed}");
    live.joiner.store().audit(|_| {}).unwrap();
}

/// The second peer is nearer, and so is first by rank. It has one root too, and refuses prefetches, forges
/// them, or answers them once the pass is over. All else it answers truly.
#[test]
fn a_peer_that_is_first_by_rank_cannot_void_all_prefetches() {
    for answer in [Some(Vec::new()), Some(vec![vec![0xc0].into()]), None] {
        let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 400, touch_small);
        for peer in 0..2 {
            live.connect(peer, Box::new(|head| (last(1, head), None)));
        }
        while live.joiner.now < SECOND * 100 {
            live.turn();
            let now = live.joiner.now;
            let just_sent = now + live.round_trip - TURN * 2;
            let of_nearer = |it: &&mut (Duration, Exchange)| it.0 == just_sent && it.1.peer == 1;
            for (due, exchange) in live.on_the_way.iter_mut().filter(of_nearer) {
                *due = now + TURN * 10;
                match (&exchange.request, &answer) {
                    (Request::GetTrieNodes { .. }, Some(nodes)) => {
                        exchange.response = Response::TrieNodes(nodes.clone());
                    }
                    (Request::GetTrieNodes { .. }, None) => *due += SECOND * 3 / 4,
                    _ => {}
                }
            }
            assert!(now < SECOND * 40 || is_synced(&live.joiner), "not synced at {now:?}");
        }
    }
}

/// The peer has no blocks, and is so far away that heals end late. Each block changes another tree, which no prefetch finds.
#[test]
fn a_heal_in_a_hurry_downloads_a_small_tree_whole_unless_it_can_have_diffs() {
    for packed in [false, true] {
        let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 700, |state| {
            touch_small(state);
            let nonce = state[&SMALL].nonce;
            state.get_mut(&hashed(400 + nonce % 40)).unwrap().slots.insert(hashed(1), nonce + 1);
        });
        live.joiner.config.packed = packed;
        live.joiner.crash();
        live.connect(0, Box::new(|head| (last(WINDOW, head), None)));
        live.wait(60);
        live.joiner.answered.clear();
        live.wait(20);
        let is_range = |it: &Exchange| matches!(it.request, Request::GetStorageRanges { .. });
        assert_eq!(live.joiner.answered.iter().any(is_range), !packed);
        assert!(live.run(20, is_synced).is_some());
    }
}

/// The peer refuses all that a pass asks at its start, as one does that has yet to get the root.
#[test]
fn prefetches_that_came_before_the_peer_had_their_root_are_made_again() {
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 700, touch_small);
    live.connect(0, Box::new(|head| (last(WINDOW, head), None)));
    live.wait(60);
    let is_prefetch = |it: &Exchange| matches!(it.request, Request::GetTrieNodes { .. });
    live.run(20, |joiner| joiner.answered.last().is_some_and(is_prefetch)).unwrap();
    let passes = live.joiner.engine.report().progress.heal_passes;
    while live.joiner.engine.report().progress.heal_passes == passes {
        live.turn();
    }
    live.turn();
    live.turn();
    let refused = live.on_the_way.iter().find(|(_, it)| is_prefetch(it)).unwrap().1.request.root();
    for (_, exchange) in &mut live.on_the_way {
        exchange.response = Response::refusal(&exchange.request);
    }
    live.joiner.answered.clear();
    let is_made_again = |it: &Exchange| {
        is_prefetch(it) && it.request.root() == refused && !it.response.is_refusal()
    };
    assert!(live.run(20, |joiner| joiner.answered.iter().any(is_made_again)).is_some());
}

/// Blocks are offered and never sent, and the only peer is so far away that heals end late.
#[test]
fn a_node_whose_heals_are_late_does_not_wait_in_vain_for_blocks_before_each() {
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 700, touch_small);
    live.connect(0, honest());
    let mut stale = Duration::ZERO;
    while live.joiner.now < SECOND * 200 {
        live.turn();
        live.on_the_way.retain(|(_, it)| !matches!(it.request, Request::GetBlocks { .. }));
        if live.joiner.now > SECOND * 100 && !is_synced(&live.joiner) {
            stale += TURN;
        }
    }
    assert!(stale < SECOND * 50, "stale for {stale:?} of 100 s");
}

/// Without the hurry a heal takes over half of what is fresh, so a root is stale before the next is healed.
#[test]
fn a_hurry_does_not_end_because_it_has_made_a_heal_quick() {
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 700, touch_small);
    live.connect(0, Box::new(|head| (last(WINDOW, head), None)));
    live.wait(60);
    assert_eq!(live.run(60, |joiner| !is_synced(joiner)), None, "it is stale again");
}

/// Every block changes all of 3,000 accounts, so each of 256 small subtrees would take a dozen paths.
#[test]
fn a_heal_in_a_hurry_asks_for_no_more_paths_than_a_server_looks_up() {
    let chain = Chain::with(|state| {
        state.extend((1_000..4_000).map(|number| (hashed(number), Contents::default())));
    });
    let mut live = Live::new(chain, 400, |state| state.values_mut().for_each(|it| it.nonce += 1));
    live.joiner.config.packed = false;
    live.joiner.config.max_request_bytes = 1 << 20;
    live.joiner.crash();
    live.connect(0, Box::new(|head| (last(2, head), None)));
    live.wait(30);
    let most = live.joiner.answered.iter().map(|it| it.nodes_asked().len()).max().unwrap();
    assert!(most <= 1024, "{most} paths");
}
