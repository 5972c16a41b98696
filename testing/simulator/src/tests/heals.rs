//! Nodes that get no blocks, or whose heals are slow.

use super::*;

#[test]
fn a_node_whose_heals_would_outlast_what_is_fresh_hurries_and_becomes_synced() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 437, &[]), false).unwrap();
}

/// Each of its two joiners needs most of its link to the only prompt peer, just for what changes.
#[test]
#[should_panic = "they heal for ever"]
fn known_issue_two_nodes_that_heal_through_one_thin_link_become_synced() {
    let failures = failures(&[FIRST_DISTANT_SEED + 1074], 1, 0);
    let is_known = |why: &String| why.contains("no convergence") && why.contains("phase: Heal");
    assert!(failures.iter().all(is_known), "it is worse: {failures:#?}");
    assert!(failures.is_empty(), "they heal for ever");
}

/// Its only peer that keeps roots is two roots late, and has refused some requests at the start.
#[test]
fn a_late_peer_that_has_failed_is_asked_for_the_pivot_that_was_kept_for_it() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 105_040_603, &[]), false).unwrap();
}

/// A heal may write only a few kilobytes while the last root stays readable.
#[test]
fn a_node_whose_every_heal_is_too_large_to_keep_its_last_root_becomes_synced() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 60_022_357, &[]), false).unwrap();
}

#[test]
fn nodes_that_get_no_blocks_settle_near_the_head() {
    for seed in [110_115_552, 110_129_542, 110_147_987] {
        simulate(Setup::draw(seed, &[]), false).unwrap();
    }
}

#[test]
fn a_node_that_heals_from_many_far_peers_on_thin_links_becomes_synced() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 33_010_350, &[]), false).unwrap();
}

#[test]
fn a_node_whose_peers_have_no_blocks_stays_within_three_roots_of_the_head() {
    for seed in [1061, 1338] {
        simulate(Setup::draw(seed, &[]), false).unwrap();
    }
}

#[test]
fn a_fast_peer_that_keeps_one_root_cannot_restart_healing_for_ever() {
    passes_with(|setup| {
        (setup.shape.clustered, setup.shape.changes, setup.shape.upheavals) = (0.5, 15, 0.0);
        (setup.root_interval, setup.store.retained_roots) = (Duration::from_millis(500), 16);
        let round_trip = Duration::from_millis(100);
        let steady = PeerSetup { window: 16, round_trip, ..setup.peers[0].clone() };
        let fast = PeerSetup { window: 1, bytes_per_second: 1 << 20, ..steady.clone() };
        setup.peers = vec![steady, fast];
        setup.max_request_bytes = 10_000;
        setup.checkpoint_bytes = 1 << 20;
    });
}

/// Half of its keys share long prefixes, and a root lasts about fifteen round trips. It is run as
/// it is drawn; as it was found, with larger requests and checkpoints and no code lost; and over
/// snap/1 alone.
#[test]
fn a_heal_of_deep_trees_converges_in_a_window_of_two_seconds() {
    let drawn = Setup::plain(128_407);
    let Shape { accounts, giant_slots, clustered, .. } = drawn.shape;
    assert_eq!((accounts, giant_slots, clustered), (3076, 2764, 0.5));
    assert_eq!((drawn.root_interval.as_millis(), drawn.store.retained_roots), (507, 4));
    assert_eq!((drawn.peers.len(), drawn.roll_forward()), (3, RollForward::Never));
    let (max_request_bytes, checkpoint_bytes) = (23_582, 1_687_797);
    let found =
        Setup { max_request_bytes, checkpoint_bytes, peers_forget_code: false, ..drawn.clone() };
    let plain = Setup { packed: false, ..drawn.clone() };
    let setups = [drawn, found, plain];
    assert_passed(&sweep(0..3, None, |at| simulate(setups[at as usize].clone(), false)));
}

/// In both, a heal needs most of a short window, and converges if the honest peer is alone. These
/// two are kept as seeds: it takes that whole crowd of bad peers to stall it.
#[test]
fn bad_peers_cannot_hold_a_heal_up_until_its_root_is_gone() {
    for seed in [23_360, 24_739] {
        run_seed(seed).unwrap();
    }
}

#[test]
fn a_heal_that_loses_pass_after_pass_takes_no_more_memory_with_each() {
    simulate(Setup::draw(740_000_291, &[]), false).unwrap();
}
