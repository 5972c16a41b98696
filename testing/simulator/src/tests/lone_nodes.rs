//! A validator's node that is alone, or ahead of its peers.

use super::*;

/// Sweeps the cheaper seeds from `first` on, in which each of `events` must come about.
fn sweep_lonely(first: u64, events: &[&str]) {
    let count = if std::env::var_os("CI").is_some() { 400 } else { 150 };
    let seeds = (first..).filter(|seed| Setup::draw(*seed, &[]).is_kept_for_its_cost());
    let summary = sweep(seeds.take(count), None, |seed| simulate(Setup::draw(seed, &[]), false));
    assert_passed(&summary);
    for what in events {
        assert!(summary.tally.0.get(*what) > Some(&0), "no run had any {what}");
    }
}

#[test]
fn a_validators_node_that_is_alone_or_ahead_of_its_peers_stands_by_its_answers() {
    let events = [
        "blocks confirmed with no peer",
        "blocks refused for their root",
        "wrong roots for a half-healed store",
        "blocks left undecided",
        "writes rolled back",
        "nodes left alone in a heal",
        "faults: honest peers lag",
    ];
    sweep_lonely(FIRST_LONELY_SEED, &events);
}

#[test]
fn a_node_that_has_given_up_its_root_for_a_heal_stands_by_its_answers_too() {
    sweep_lonely(FIRST_CRAMPED_SEED, &["unchecked blocks", "wrong roots for a half-healed store"]);
}

#[test]
fn a_trial_that_is_rolled_back_on_a_full_disk_is_not_taken_for_damage() {
    for seed in [30_000_028, 30_003_314, 30_015_302] {
        simulate(Setup::draw(FIRST_LONELY_SEED + seed, &[]), false).unwrap();
    }
}

/// The node has given up a block, and damage then sets its store back to that block's chain.
#[test]
fn a_node_that_damage_has_set_back_goes_on_once_its_highest_block_is_given_up() {
    simulate(Setup::draw(1_561, &[]), false).unwrap();
}

#[test]
fn a_store_that_can_read_no_record_of_its_floor_goes_on_once_its_operator_takes_its_advice() {
    simulate(Setup::draw(2_500_000_002_292, &[]), false).unwrap();
}

/// A bad sector is under a confirmed block, and the power goes in the repair that drops it.
#[test]
fn a_node_whose_repair_is_cut_short_stands_by_all_that_was_not_damaged() {
    simulate(Setup::draw(FIRST_LONELY_SEED + 30_012_389, &[]), false).unwrap();
}
