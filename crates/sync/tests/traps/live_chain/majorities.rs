//! A majority of the peers tries to keep the pivot where no join can end.

use std::time::Duration;

use larkspur_trie::Tree;

use super::{Live, WINDOW, bury, is_synced, last, touch_small};
use crate::chain::{Chain, GIANT, SMALL};

/// A joiner is cut off for a window in the middle of a giant tree. Of its three peers, one is honest. Two
/// give true answers too, but announce only the newest `claimed_roots`. Returns the time for the rest of the join.
fn join_beside_a_majority(claimed_roots: u64, honest_lag: u64) -> Option<Duration> {
    let chain = Chain::with(|state| bury(state, GIANT));
    let mut live = Live::new(chain, 400, |state| state.get_mut(&GIANT).unwrap().nonce += 1);
    let connect = |live: &mut Live| {
        live.connect(
            0,
            Box::new(move |head| {
                (last(WINDOW - honest_lag, head.saturating_sub(honest_lag)), None)
            }),
        );
        for peer in [1, 2] {
            live.connect(peer, Box::new(move |head| (last(claimed_roots, head), None)));
        }
    };
    connect(&mut live);
    live.run(60, |joiner| joiner.stored(Tree::Storage(GIANT)) > 0).unwrap();
    live.disconnect_all();
    live.wait(WINDOW as u32 + 2);
    connect(&mut live);
    let took = live.run(600, is_synced);
    let (slots, progress) =
        (live.joiner.stored(Tree::Storage(GIANT)), live.joiner.engine.report().progress);
    println!("{took:?}: {slots} of 2000 slots, {} pivots", progress.pivots);
    took
}

#[test]
fn a_majority_that_announces_only_the_newest_root_cannot_keep_a_giant_tree_unconfirmed_for_ever() {
    assert!(join_beside_a_majority(WINDOW, 0).is_some(), "the control");
    assert!(join_beside_a_majority(1, 0).is_some(), "not synced after ten minutes");
}

#[test]
fn a_majority_cannot_keep_the_pivot_ahead_of_an_honest_peer_that_is_two_roots_behind() {
    assert!(join_beside_a_majority(1, 2).is_some(), "not synced after ten minutes");
}

/// No peer has blocks. One is honest. Two give true answers, and are `lag` roots behind. Returns how long the
/// join takes.
fn join_beside_a_majority_that_lags(lag: u64) -> Option<Duration> {
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 200, touch_small);
    live.wait(40);
    live.connect(0, Box::new(|head| (last(WINDOW, head), None)));
    for peer in [1, 2] {
        live.connect(peer, Box::new(move |head| (last(WINDOW - lag, head - lag), None)));
    }
    let took = live.run(600, is_synced);
    let (base, head) = (live.joiner.store().base().unwrap().number, live.chain.head().number);
    println!("{took:?}: its last complete root is {base} of {head}");
    took
}

#[test]
fn a_majority_that_lags_cannot_keep_a_node_that_heals_on_stale_roots_for_ever() {
    assert!(join_beside_a_majority_that_lags(0).is_some(), "the control");
    assert!(join_beside_a_majority_that_lags(20).is_some(), "not synced after ten minutes");
}
