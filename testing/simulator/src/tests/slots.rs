//! Nodes that have fewer slots than there are peers.

use super::*;

#[test]
fn a_follower_with_two_slots_does_not_lose_its_only_server_to_a_redraw() {
    assert_eq!(failures(&[620_007_290], 36, 0), Vec::<String>::new());
}

#[test]
fn a_joiner_with_four_slots_finds_the_one_peer_that_does_not_lag() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 34_001_306, &[]), false).unwrap();
}

#[test]
fn a_node_with_three_slots_leaves_laggards_that_have_blocks_for_a_far_peer_that_has_none() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 60_012_358, &[]), false).unwrap();
}

#[test]
fn a_joiner_with_two_slots_gets_its_one_prompt_peer_though_a_gang_keeps_dialling_it() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 52_000_283, &[]), false).unwrap();
}

#[test]
fn a_joiner_with_two_slots_keeps_its_far_peers_long_enough_to_heal() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 40_002_322, &[]), false).unwrap();
}

#[test]
fn two_nodes_with_two_slots_find_and_keep_the_one_honest_peer_of_44() {
    for left_out in [&[][..], &[Feature::Handovers]] {
        simulate(Setup::draw(FIRST_DISTANT_SEED + 100_000_871, left_out), false).unwrap();
    }
}

/// The same network, with other blocks and other draws.
#[test]
fn two_nodes_with_two_slots_always_have_the_one_honest_peer_within_ten_minutes() {
    let drawn = Setup::draw(FIRST_DISTANT_SEED + 100_000_871, &[Feature::Handovers]);
    simulate(Setup { seed: drawn.seed + 1, ..drawn }, false).unwrap();
}

/// A state of 21 accounts, two slots and a gang. The honest peer is 400 ms away, which no seed draws.
#[test]
fn a_joiner_with_two_slots_keeps_a_far_honest_peer_whose_first_range_is_nearly_empty() {
    let mut setup = Setup::draw(9_017_603, &[Feature::NoBlocks, Feature::RootSource]);
    setup.peers[0].round_trip = Duration::from_nanos(401_086_728);
    setup.peers[0].lag = Duration::from_nanos(19_642_781);
    let control = Setup { max_peers: 50, ..setup.clone() };
    assert_eq!(simulate(control, false).err(), None, "the control");
    let failure = simulate(setup, false).err();
    assert_eq!(failure.as_ref().map(|why| why.split(';').next()), None);
}

/// It has three slots, and its only honest peer takes over a second to answer a dial.
#[test]
fn a_follower_that_has_fallen_behind_gets_its_far_honest_peer_back() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 36_000_394, &[]), false).unwrap();
}
