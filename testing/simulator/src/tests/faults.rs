//! What stops, crashes and damage may cost.

use super::*;

#[test]
fn a_block_of_which_only_the_header_had_come_may_be_fetched_after_a_kill() {
    simulate(Setup::draw(FIRST_LONELY_SEED + 711_000_516, &[]), false).unwrap();
}

#[test]
fn a_block_that_came_during_a_heal_is_saved_if_that_heal_ends_just_before_it() {
    simulate(Setup::draw(403_795_071, &[]), false).unwrap();
}

#[test]
fn a_damaged_store_does_not_heal_back_to_a_stale_root_from_before_its_blocks() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 108_003_332, &[]), false).unwrap();
}

#[test]
fn saved_blocks_that_have_the_whole_state_are_applied_to_a_store_that_has_lost_all_of_it() {
    run_seed(3_592).unwrap();
    simulate(Setup::draw(3_698, &[]), false).unwrap();
}

#[test]
fn several_faults_in_a_row_cost_no_block() {
    for seed in [FIRST_LONELY_SEED + 110_057_615, FIRST_DISTANT_SEED + 110_022_864] {
        simulate(Setup::draw(seed, &[]), false).unwrap();
    }
}

#[test]
fn a_clean_stop_on_a_nearly_full_disk_with_bad_sectors_costs_no_block() {
    for seed in [510_007_326, 510_007_338] {
        simulate(Setup::draw(seed, &[]), false).unwrap();
    }
}

#[test]
fn an_empty_block_that_was_replayed_after_a_repair_is_not_fetched_again() {
    simulate(Setup::draw(104_100_014, &[]), false).unwrap();
}

#[test]
fn a_stop_costs_no_block_that_has_left_the_window_while_it_waited_for_an_earlier_one() {
    simulate(Setup::draw(FIRST_LONELY_SEED + 2_535, &[]), false).unwrap();
}

#[test]
fn a_sync_resumes_rightly_after_a_crash_at_any_write() {
    let Tally(plain) = simulate(small_sync(), false).unwrap().tally;
    assert!(plain["pivots"] >= 2 && plain["heal passes"] >= 2, "{plain:?}");
    assert!(plain["roots reached by ranges and healing"] >= 2, "{plain:?}");
    assert!(plain["roots reached by blocks"] >= 10, "{plain:?}");

    let outcomes = [Survives::None, Survives::Some, Survives::All];
    let crashes = plain["writes"] * outcomes.len() as u64;
    let summary = sweep(0..crashes, None, |crash| {
        let kind = Kind::CrashInWrite(crash / 3, outcomes[crash as usize % 3]);
        let mut setup = small_sync();
        setup.faults.push(Fault { at: Duration::ZERO, lasts: Duration::ZERO, joiner: 0, kind });
        simulate(setup, false)
    });
    assert_passed(&summary);
    assert_eq!(summary.tally.0["writes cut short"], crashes);
}

#[test]
fn a_write_meant_for_a_store_that_failed_never_reaches_the_next() {
    passes_with(|setup| {
        (setup.peers[0].round_trip, setup.peers[0].bytes_per_second) = (Duration::ZERO, 1 << 20);
        setup.peers = vec![setup.peers[0].clone(); 8];
        (setup.job_time, setup.calm) = (Duration::from_millis(20), Duration::from_secs(2));
        let at = Duration::from_millis(50);
        setup.faults = vec![Fault { at, lasts: setup.calm - at, joiner: 0, kind: Kind::DiskFull }];
    });
}

/// A block replaces a rotten page before the scrub gets to it, and the root before is still held.
#[test]
fn the_scrub_finds_rot_that_only_an_earlier_root_would_read() {
    for seed in [1_041_660, 1_093_464] {
        run_seed(seed).unwrap();
    }
}

#[test]
fn a_first_peer_with_an_older_fresh_header_costs_a_restarted_download_no_blocks() {
    simulate(Setup::draw(5_480_018_866, &[]), false).unwrap();
}

/// Bad peers send each block at once, and the only peer with the lost pages is two roots behind.
#[test]
fn blocks_do_not_keep_a_damaged_store_ahead_of_the_peer_that_can_heal_it() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 190, &[]), false).unwrap();
}

/// The node is restarted after its operator has given up its chain, and before it is complete on the new one.
#[test]
fn saved_blocks_of_the_new_chain_outlast_a_restart_beside_a_base_that_is_given_up() {
    simulate(Setup::draw(2_240, &[]), false).unwrap();
}

/// Both seeds have validators who sign a second chain, and a node that crashes meanwhile.
#[test]
fn no_promise_breaks_in_four_draws_of_two_networks_with_a_second_chain() {
    let failures = failures(&[840_010_837, 840_010_875], 4, 0);
    assert!(failures.is_empty(), "{failures:#?}");
}
