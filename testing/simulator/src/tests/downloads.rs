//! Ranges and codes of unusual sizes, and codes that have gone.

use super::*;

#[test]
#[should_panic = "four networks have passed the limit"]
fn known_issue_a_code_that_is_larger_than_the_limit_on_what_is_not_durable_keeps_within_it() {
    let passes_the_limit = |mut setup: Setup| {
        let with_a_code = setup.checkpoint_bytes;
        setup.checkpoint_bytes -= setup.shape.code_bytes as usize;
        let Err(failure) = simulate(setup, false) else { return false };
        let (before, _) = failure.split_once(" bytes are not durable").expect(&failure);
        let bytes: usize = before.rsplit(' ').next().unwrap().parse().unwrap();
        assert!(bytes <= with_a_code, "it has become worse: {failure}");
        true
    };
    let drawn = |nth| Setup::draw(FIRST_WIDE_SEED + nth, &[]);
    // Its joiner has to download about nine codes that are larger than the limit.
    let mut staged = Setup { faults: Vec::new(), calm: Duration::ZERO, ..small_sync() };
    (staged.shape.contracts, staged.shape.code_bytes) = (1.0, 1_000_000);
    staged.checkpoint_bytes += 1_000_000;
    staged.peers[0].bytes_per_second = 10_000_000;
    // Seed 23 has no first accounts, and meets the issue only by chance. It must keep the bound all the same.
    let setups = [drawn(16), drawn(24), drawn(25), staged, drawn(23)];
    let passed = std::thread::scope(|scope| {
        let runs = setups.map(|setup| scope.spawn(move || passes_the_limit(setup)));
        runs.map(|run| run.join().unwrap())
    });
    assert_eq!(passed[..4], [true; 4], "it is fixed for some");
    panic!("four networks have passed the limit");
}

#[test]
fn a_resumed_join_does_not_wait_for_code_that_every_peer_has_forgotten() {
    passes_with(|setup| {
        (setup.shape.giants, setup.shape.contracts, setup.shape.changes) = (0, 1.0, 15);
        (setup.peers_forget_code, setup.peers[0].bytes_per_second) = (true, 300_000);
        (setup.checkpoint_bytes, setup.calm) = (999_999, Duration::from_secs(60));
        // The stall has all accounts written at once, so that all of their code is owed.
        let fault = |kind, from_ms, to_ms: u64| Fault {
            at: Duration::from_millis(from_ms),
            lasts: Duration::from_millis(to_ms - from_ms),
            joiner: 0,
            kind,
        };
        setup.faults = vec![
            fault(Kind::DiskStall, 1, 4_000),
            fault(Kind::Cut, 3_900, 10_000),
            fault(Kind::PowerLoss, 9_000, 60_000),
        ];
    });
}

/// A peer sends more leaves in one reply than the whole checkpoint limit.
#[test]
fn a_reply_that_is_larger_than_a_crash_may_cost_is_not_written() {
    for seed in [1_006_469, 1_042_723] {
        run_seed(seed).unwrap();
    }
}

/// Its one peer sends 32 KB a second, in ranges of 500 bytes. With 2 KB of proof for each, the
/// download does not end in time.
#[test]
fn a_large_state_arrives_in_tiny_ranges_over_a_thin_link() {
    let setup = Setup::plain(144_391);
    assert_eq!((setup.max_request_bytes, setup.peers[0].bytes_per_second), (492, 32_584));
    run_seed(144_391).unwrap();
}
