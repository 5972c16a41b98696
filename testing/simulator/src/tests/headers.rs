//! Rival, misdated and late headers, and root sources.

use super::*;

#[test]
fn a_node_does_not_go_from_the_winner_of_two_stale_headers_to_a_loser_of_the_same_root() {
    simulate(Setup::draw(FIRST_DISTANT_SEED + 105_118_287, &[]), false).unwrap();
}

#[test]
fn a_follower_that_hears_late_of_two_fresh_headers_refuses_reads_and_keeps_up() {
    simulate(Setup::draw(105_132_828, &[]), false).unwrap();
}

#[test]
fn blocks_before_a_misdated_handover_are_fetched_once_beside_a_lagging_peer() {
    simulate(Setup::draw(FIRST_LONELY_SEED + 107_114_469, &[]), false).unwrap();
}

#[test]
fn trust_lasts_a_whole_period_from_the_last_root_beside_lagging_peers_and_misdated_headers() {
    simulate(Setup::draw(FIRST_LONELY_SEED + 104_105_331, &[]), false).unwrap();
}

#[test]
fn a_node_with_a_root_source_calls_no_peer_a_liar_for_its_blocks() {
    passes_with(|setup| setup.root_source = true);
}

#[test]
fn a_node_that_syncs_while_the_chain_is_late_drops_nobody_for_asking_it() {
    passes_with(|setup| {
        (setup.shape.accounts, setup.max_request_bytes) = (600, 400);
        (setup.peers[0].round_trip, setup.peers[0].bytes_per_second) = (Duration::ZERO, 1 << 22);
        (setup.root_interval, setup.calm) = (Duration::from_secs(2), Duration::from_secs(17));
        setup.joiners = vec![Duration::from_secs(7), Duration::from_secs(11)];
        let fault = |kind, at| Fault { at, lasts: setup.calm - at, joiner: 0, kind };
        // The second joiner has only the first to ask.
        let (pause, down) = (Duration::from_millis(1), Duration::from_millis(10_900));
        setup.faults = vec![fault(Kind::ChainPause, pause), fault(Kind::HonestDown, down)];
    });
}

/// One joiner's disk is full, and the validators wait for its refusal of a block while the other follows.
#[test]
fn a_follower_is_synced_again_after_the_validators_have_waited_until_no_root_is_fresh() {
    simulate(Setup::draw(FIRST_LONELY_SEED + 31_003_629, &[]), false).unwrap();
}

/// The validators sign a second header for a number, and hand that in with a wrong root too.
#[test]
fn a_node_goes_on_after_three_headers_for_one_number() {
    for seed in [33_001_511, 30_007_039] {
        simulate(Setup::draw(FIRST_LONELY_SEED + seed, &[]), false).unwrap();
    }
}

#[test]
fn a_halted_node_that_has_saved_its_proof_goes_on_once_its_block_is_given_up() {
    simulate(Setup::draw(840_001_505, &[]), false).unwrap();
}
