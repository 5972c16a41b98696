//! Random networks by the hundred, and that the simulator itself can be trusted.

use super::*;

#[test]
fn random_networks_keep_every_promise_and_converge() {
    let seeds = if std::env::var_os("CI").is_some() { 0..4_000 } else { 0..400 };
    let summary = sweep(seeds, None, run_seed);
    assert_passed(&summary);
    let work = [
        "repairs",
        "writes cut short",
        "liars dropped",
        "heal passes",
        "altered trie nodes",
        "altered diffs",
        "altered handovers",
        "forged handovers",
        "histories by retired validators",
        "headers with impossible times",
        "expired network files replaced",
    ];
    for what in work.into_iter().chain(["roots reached by blocks", "requests hoarded"]) {
        assert!(summary.tally.0.get(what) > Some(&0), "no run had any {what}");
    }
}

/// Random networks have this lie only about once in some hundreds.
#[test]
fn diffs_that_hide_a_change_do_not_mislead_a_follower_without_blocks() {
    let summary = sweep(0..40, None, |seed| {
        let calm = Duration::from_secs(20);
        let mut setup = Setup { seed, faults: Vec::new(), calm, packed: true, ..small_sync() };
        setup.root_source = true;
        setup.peers[0].has_blocks = false;
        for seconds in [10, 12, 14, 16] {
            let turns_after = Duration::from_secs(seconds);
            let quick = PeerSetup {
                round_trip: Duration::from_millis(5),
                bytes_per_second: 1_000_000,
                ..setup.peers[0].clone()
            };
            setup.peers.push(PeerSetup { behaviour: Behaviour::Gappy, turns_after, ..quick });
        }
        simulate(setup, false)
    });
    assert_passed(&summary);
    assert!(
        summary.tally.0.get("changes hidden") > Some(&0),
        "no run had any: {:?}",
        summary.tally.0
    );
}

#[test]
fn networks_with_random_features_keep_every_promise_and_converge() {
    let seeds = if std::env::var_os("CI").is_some() { 0..1_000 } else { 0..400 };
    // These two would double its time, and are left to the next test.
    let left_out = [Feature::BusyBlocks, Feature::Growth];
    let summary = sweep(seeds, None, |seed| simulate(Setup::draw(seed, &left_out), false));
    assert_passed(&summary);
    for what in [
        "leaves passed off as hashes",
        "answers for which no lie was found",
        "faults: backup",
        "processes weighed",
        "connections evicted for their memory",
        "messages held up by an overdrawn budget",
        "roots at which a follower kept up",
    ] {
        assert!(summary.tally.0.get(what) > Some(&0), "no run had any {what}");
    }
}

#[test]
fn cheap_networks_with_any_features_keep_every_promise_and_converge() {
    let count = if std::env::var_os("CI").is_some() { 1_000 } else { 400 };
    let seeds = (1_000..).filter(|seed| Setup::draw(*seed, &[]).is_kept_for_its_cost()).take(count);
    assert_passed(&sweep(seeds, None, |seed| simulate(Setup::draw(seed, &[]), false)));
}

#[test]
fn random_networks_with_gangs_keep_every_promise_and_converge() {
    let count = if std::env::var_os("CI").is_some() { 1_000 } else { 100 };
    let has_gang = |seed: &u64| Setup::plain(*seed).peers.iter().any(PeerSetup::is_in_gang);
    let seeds: Vec<_> = (FIRST_SEED_WITH_GANGS..).filter(has_gang).take(count).collect();
    let summary = sweep(0..seeds.len() as u64, None, |index| {
        let seed = seeds[index as usize];
        run_seed(seed).map_err(|why| format!("seed {seed}: {why}"))
    });
    assert_passed(&summary);
}

#[test]
fn networks_whose_honest_peer_is_far_and_late_keep_every_promise_and_converge() {
    let count = if std::env::var_os("CI").is_some() { 200 } else { 100 };
    let seeds = FIRST_DISTANT_SEED..FIRST_DISTANT_SEED + count;
    assert_passed(&sweep(seeds, None, |seed| simulate(Setup::draw(seed, &[]), false)));
}

#[test]
fn a_follower_keeps_up_when_the_peers_that_served_its_join_best_begin_to_lag() {
    let count = if std::env::var_os("CI").is_some() { 40 } else { 20 };
    let seeds = FIRST_COURTED_SEED..FIRST_COURTED_SEED + count;
    let summary = sweep(seeds, None, |seed| simulate(Setup::draw(seed, &[]), false));
    assert_passed(&summary);
    assert!(summary.tally.0.get("roots at which a follower kept up") > Some(&0));
}

#[test]
fn networks_with_any_window_large_codes_and_links_that_slow_down_keep_every_promise_and_converge() {
    let seeds = FIRST_WIDE_SEED..FIRST_WIDE_SEED + 20;
    assert_passed(&sweep(seeds, None, |seed| simulate(Setup::draw(seed, &[]), false)));
}

#[test]
fn a_seed_replays_exactly() {
    let mut digests = std::collections::BTreeSet::new();
    for seed in 0..20 {
        for setup in [Setup::plain(seed), Setup::draw(seed + 20, &[])] {
            let first = simulate(setup.clone(), false).unwrap();
            assert_eq!(first, simulate(setup, false).unwrap(), "seed {seed}");
            assert!(digests.insert(first.digest));
        }
    }
}

#[test]
fn a_joiner_that_no_honest_peer_serves_fails_its_run() {
    let mut setup = small_sync();
    setup.peers[0].behaviour = Behaviour::Gappy;
    setup.peers[0].turns_after = Duration::ZERO;
    assert!(simulate(setup, false).unwrap_err().contains("no convergence"));
}

// Bugs that seeds have found. What a seed does shifts with every change to the engine, so each test
// keeps the conditions of its bug instead, and runs them in many orders.

#[test]
fn a_node_that_names_peers_confirms_a_new_block_only_on_an_answer_and_still_converges() {
    let seeds = (crate::lonely::FIRST_WITNESSED_SEED..).take(150);
    let summary = sweep(seeds, None, |seed| simulate(Setup::draw(seed, &[]), false));
    assert_passed(&summary);
    assert!(summary.tally.0.get("blocks confirmed on an answer") > Some(&0));
}
