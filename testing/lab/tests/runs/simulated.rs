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
