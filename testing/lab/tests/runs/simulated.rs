//! A scenario file, run in virtual time.

use std::fs;

use crate::lab::{json, lab};

const SCENARIO: &str = "
    linger = '10s'
    state = { accounts = 4_000, contracts = 500, slots = 16_000, codes = 5 }
    chain = { changes_per_root = 10 }
    sites = [{ name = 'office', downlink = '1Mbit' }]
    peers = [{ name = 'good', count = 4, uplink = '10Mbit', rtt = '40ms' }]
    joiners = [{ name = 'new', site = 'office', reachable = false }]
    faults = [{ at = '50%', target = 'good', share = 0.5, do = 'kill', for = '1s' }]
";

#[test]
fn a_simulated_join_takes_the_time_of_its_sites_link_and_fails_if_that_is_past_the_timeout() {
    let folder = tempfile::tempdir().unwrap();
    let simulate = |timeout: &str| {
        let text = format!("timeout = '{timeout}'{SCENARIO}");
        fs::write(folder.path().join("scenario.toml"), text).unwrap();
        let output =
            lab(folder.path(), "simulate", "scenario.toml", "--report r").output().unwrap();
        (output.status.code(), json(folder.path().join("r")).unwrap())
    };
    let (code, report) = simulate("1m");
    assert_eq!((code, report["recovered"].as_u64()), (Some(0), Some(2)), "{report}");
    assert!((0.8..2.0).contains(&report["bound_ratio"]["max"].as_f64().unwrap()), "{report}");
    let (code, report) = simulate("3s");
    assert_eq!((code, report["joined"].as_u64()), (Some(1), Some(0)), "{report}");
}

/// These joiners start at different roots, and some lose power before they have all come to one pivot.
const RESTART_IN_A_CROWD: &str = r#"
seed = 115
timeout = "5m"

[state]
accounts = 100000
contracts = 1
slots = 300
giants = [300]
min_slots = 3
storage_skew = 1.0
values = "mixed"
codes = 1
code_bytes = 1
twins = 0.0
clustered = 0.5

[chain]
root_interval = "250ms"
retained_roots = 128
changes_per_root = 40
hot_skew = 0.0
inserts = 0.9
deletes = 0.0
wipes_per_root = 1.0
validators = 4
handover_every = 25

[[sites]]
name = "dc"
downlink = "8Mbit"
uplink = "4Mbit"

[[peers]]
name = "good"
count = 2
behaviour = "honest"
rtt = "250ms"
uplink = "4Mbit"

[[peers]]
name = "garbage"
count = 1
behaviour = "garbage"
uplink = "4Mbit"
turns_after = "0s"

[[peers]]
name = "trickle"
count = 2
behaviour = "trickle"
uplink = "4Mbit"
turns_after = "4s"

[[joiners]]
name = "new"
count = 6
spread = "6s"
start = "0s"
max_peers = 50
downlink = "4Mbit"
uplink = "4Mbit"
site = "dc"

[[faults]]
at = "9s"
target = "new"
share = 0.5
do = "power-loss"
for = "1s"
every = "11s"
times = 2

[[faults]]
at = "90%"
target = "good"
share = 0.5
do = "power-loss"
for = "1s"
every = "11s"
times = 2
"#;

#[test]
fn a_restarted_joiner_fetches_no_block_again_for_fellows_at_an_older_pivot() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("scenario.toml"), RESTART_IN_A_CROWD).unwrap();
    for flags in ["", "--seed 1"] {
        let output = lab(folder.path(), "simulate", "scenario.toml", flags).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}
