//! Followers beside peers whose blocks are late or slow.

use super::*;

#[test]
fn peers_that_send_their_blocks_slowly_do_not_keep_a_node_behind() {
    for seed in [105_271_678, 106_055_929, 106_020_000, 106_047_545] {
        simulate(Setup::draw(seed, &[]), false).unwrap();
    }
}

#[test]
fn laggards_with_blocks_do_not_keep_a_node_a_short_window_behind() {
    for seed in [104_054_095, 300_752] {
        simulate(Setup::draw(seed, &[]), false).unwrap();
    }
}

#[test]
fn peers_whose_blocks_are_three_roots_late_do_not_keep_a_node_from_one_that_has_the_head() {
    for seed in [100_019_621, 100_079_580] {
        simulate(Setup::draw(seed, &[]), false).unwrap();
    }
}

#[test]
fn a_peer_that_offers_blocks_and_sends_none_does_not_keep_a_node_trailing_far_laggards() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 100_110_864, &[]), false).unwrap();
}

#[test]
fn a_silent_peer_that_is_asked_for_a_block_holds_up_nothing_else() {
    let slowest = passes_with(|setup| {
        (setup.shape.accounts, setup.shape.giants) = (3, 0);
        setup.peers[0].has_blocks = false;
        let silent = PeerSetup { behaviour: Behaviour::Silent, ..setup.peers[0].clone() };
        setup.peers.push(PeerSetup { turns_after: Duration::ZERO, ..silent });
    });
    // In virtual time: four heals, each after waiting five seconds for the block.
    assert!(slowest < Duration::from_secs(23), "{slowest:?}");
}

/// The honest peers have no blocks, and a gang hands out each one nine roots late.
#[test]
fn a_follower_that_blocks_keep_far_behind_heals_instead() {
    run_seed(1_031_076).unwrap();
}

#[test]
fn a_follower_keeps_up_when_a_slow_peer_is_asked_for_a_very_large_block() {
    simulate(Setup::draw(20_902_706, &[]), false).unwrap();
}
