use super::setup::{Fault, Kind, Survives};
use super::state::Shape;
use super::*;

/// Seeds that once failed. `journal/simulator.md` says what each found.
const REGRESSIONS: [u64; 6] = [182, 1894, 2155, 2587, 3518, 4793];

fn assert_passed(summary: &Summary) {
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

fn run_seed(seed: u64) -> Result<Passed, String> {
    simulate(Setup::draw(seed), false)
}

#[test]
fn random_networks_keep_every_promise_and_converge() {
    let seeds = if std::env::var_os("CI").is_some() { 0..4_000 } else { 0..400 };
    let summary = sweep(seeds, None, run_seed);
    assert_passed(&summary);
    let work =
        ["salvages", "writes cut short", "liars dropped", "heal passes", "altered trie nodes"];
    for what in work.into_iter().chain(["roots reached by blocks", "requests hoarded"]) {
        assert!(summary.tally.0.get(what) > Some(&0), "no run had any {what}");
    }
}

#[test]
fn seeds_that_once_failed_pass() {
    let run = |index| run_seed(REGRESSIONS[index as usize]);
    assert_passed(&sweep(0..REGRESSIONS.len() as u64, None, run));
}

#[test]
fn a_seed_replays_exactly() {
    let mut digests = std::collections::BTreeSet::new();
    for seed in 0..20 {
        let first = run_seed(seed).unwrap();
        assert_eq!(first, run_seed(seed).unwrap(), "seed {seed}");
        assert!(digests.insert(first.digest));
    }
}

/// One joiner and one honest peer. The joiner is cut off during its download and paused while it
/// follows, each time for longer than the window, so that it heals a part and then a whole.
fn small_sync() -> Setup {
    let mut setup = Setup::draw(0);
    let fault = |kind, at_ms| Fault {
        at: Duration::from_millis(at_ms),
        lasts: Duration::from_secs(7),
        joiner: 0,
        kind,
    };
    setup.shape = Shape {
        accounts: 150,
        giants: 1,
        giant_slots: 300,
        contracts: 0.2,
        clustered: 0.05,
        changes: 8,
        upheavals: 0.05,
    };
    setup.root_interval = Duration::from_secs(1);
    (setup.root_source, setup.reorganises) = (false, false);
    (setup.store.retained_roots, setup.store.page_bytes) = (5, 600);
    (setup.store.fold_after, setup.store.fold_bytes) = (4, 1 << 20);
    (setup.checkpoint_bytes, setup.most_request_bytes) = (32_000, 1_000);
    setup.peers.truncate(1);
    let peer = &mut setup.peers[0];
    (peer.lark, peer.has_blocks, peer.window) = (true, true, 5);
    (peer.round_trip, peer.bytes_per_second) = (Duration::from_millis(50), 10_000);
    setup.joiners = vec![Duration::ZERO];
    setup.faults = vec![fault(Kind::Cut, 2_500), fault(Kind::Pause, 25_000)];
    setup.calm = Duration::from_secs(44);
    setup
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
    println!("{} write points", plain["writes"]);
}

#[test]
fn a_joiner_that_no_honest_peer_serves_fails_its_run() {
    let mut setup = small_sync();
    setup.peers[0].behaviour = crate::scenario::Behaviour::Gappy;
    setup.peers[0].turns_after = Duration::ZERO;
    assert!(simulate(setup, false).unwrap_err().contains("no convergence"));
}
