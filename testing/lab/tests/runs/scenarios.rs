//! The shortened scenarios pass, and what they are meant to do did happen.

use std::fs;
use std::path::Path;

use serde_json::Value;

use crate::lab::{json, lab, room, scenario};

/// Runs a scenario, and returns its report if the lab exits with `code`.
pub(crate) fn run(name: &str, flags: &str, code: i32) -> Value {
    run_file(&scenario(name), flags, code)
}

fn run_file(file: &Path, flags: &str, code: i32) -> Value {
    let (_room, folder) = (room(), tempfile::tempdir().unwrap());
    let flags = format!("--report report.json --html report.html {flags}");
    let output = lab(folder.path(), "run", file, &flags).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    assert_eq!(output.status.code(), Some(code), "{said}");
    assert_eq!(folder.path().read_dir().unwrap().count(), 2, "more than the reports was left");
    println!("{said}");
    json(folder.path().join("report.json")).unwrap()
}

pub(crate) fn pass(name: &str) -> Value {
    pass_file(&scenario(name))
}

fn pass_file(file: &Path) -> Value {
    let report = run_file(file, "", 0);
    assert_eq!(report["ok"], true);
    assert_eq!(report["roots_given_up"], 0, "a node did not hold its full window");
    for fault in report["faults"].as_array().unwrap() {
        assert!(fault["strikes"][0].is_object(), "{fault} never struck");
    }
    // Promise 3 is judged where a fault strikes a joiner, and its limit must be able to bite.
    if report["joiners"].as_array().unwrap().iter().any(|joiner| joiner["restarts"] != 0) {
        let limit = report["scenario"]["node"]["checkpoint_bytes"].as_f64().unwrap_or(f64::MAX);
        assert!(limit < number(&report["flat_bytes"]) / 3.0, "starting over would pass");
    }
    report
}

pub(crate) fn number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

#[test]
fn a_joiner_that_is_killed_halfway_moves_its_pivot_heals_and_is_audited() {
    let report = pass("first-join");
    let joiner = &report["joiners"][0];
    assert_eq!((&joiner["audited"], &joiner["restarts"]), (&true.into(), &1.into()));
    assert!(number(&joiner["pivots"]) >= 3.0, "{joiner}");
    assert!(number(&report["reads_checked"]) > 0.0);
    assert!(number(&joiner["bytes_in"]) <= number(&joiner["seconds"]) * 6e6 / 8.0, "{joiner}");
    for figure in ["heal_bytes", "cpu_seconds", "peak_rss_bytes", "disk_bytes", "wire_seconds"] {
        assert!(number(&joiner[figure]) > 0.0, "{figure} of {joiner}");
    }
}

#[test]
fn one_honest_peer_among_every_kind_of_bad_one_is_enough() {
    pass("one-honest");
}

#[test]
fn a_joiner_with_few_slots_finds_and_keeps_the_only_honest_peer() {
    pass("needle");
}

#[test]
fn joiners_and_peers_come_through_every_fault() {
    pass("gauntlet");
}

#[test]
fn nodes_that_keep_old_blocks_as_by_default_come_through_every_fault() {
    let gauntlet = fs::read_to_string(scenario("gauntlet")).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("gauntlet.toml");
    fs::write(&file, gauntlet.replace("[node]", "[node]\nkeeps_old_blocks = true")).unwrap();
    assert_eq!(pass_file(&file)["scenario"]["node"]["keeps_old_blocks"], true);
}

#[test]
fn a_joiner_downloads_nothing_while_its_disk_refuses_writes() {
    pass("full-disk");
}

#[test]
fn a_joiner_that_writes_past_the_page_cache_outlasts_a_full_disk_a_stall_and_crashes() {
    pass("fast-link");
}

#[test]
fn a_server_that_is_backed_up_while_the_state_grows_and_shrinks_keeps_its_disk_within_the_bound() {
    let report = pass("aged");
    assert!(number(&report["peak_disk_ratio"]) <= 1.5, "{}", report["peak_disk_ratio"]);
    let backups = report["faults"][0]["strikes"].as_array().unwrap();
    assert!(backups.iter().any(|backup| backup["effect"] == "verified"), "{backups:?}");
    // Had it compacted nothing, it would have been over the bound.
    let bound = f64::from(128 << 20) + 2.0 * number(&report["flat_bytes"]);
    assert!(number(&report["peers"][0]["disk"]["written_bytes"]) > bound, "{}", report["peers"][0]);
}

#[test]
fn without_a_fresh_root_a_joiner_stays_syncing_and_says_why() {
    let joiner = &pass("no-fresh-root")["joiners"][0];
    assert_eq!(joiner["synced"], false);
    assert!(joiner["reason"].as_str().is_some_and(|reason| !reason.is_empty()));
}

#[test]
fn a_joiner_that_has_downloaded_all_of_a_stale_root_stays_syncing() {
    let report = pass("stale-root");
    let joiner = &report["joiners"][0];
    assert_eq!(joiner["synced"], false);
    assert!(number(&joiner["verified_bytes"]) > 0.9 * number(&report["flat_bytes"]), "{joiner}");
    assert!(joiner["reason"].as_str().unwrap().starts_with("no fresh root"), "{joiner}");
}

#[test]
fn a_node_that_returns_from_a_backup_after_the_window_fetches_only_what_changed() {
    let report = pass("returning");
    let joiner = &report["joiners"][0];
    assert!(number(&joiner["heal_bytes"]) > 0.0, "{joiner}");
    assert!(number(&joiner["bytes_in"]) < number(&report["flat_bytes"]) / 2.0, "{joiner}");
}

#[test]
fn a_joiner_that_knows_none_of_the_validators_in_office_follows_their_handovers() {
    pass("handover");
}

/// Passes a scenario in which the attackers did all of `misbehaviours`, and no honest node was harmed.
fn withstand(name: &str, misbehaviours: &[&str]) -> Value {
    let report = pass(name);
    assert!(number(&report["honest_peak_rss_bytes"]) <= f64::from(512 << 20));
    // Any further behind, and a server would have stopped being synced.
    assert!(number(&report["serving_max_lag_roots"]) < 8.0);
    let peers = report["peers"].as_array().unwrap();
    for misbehaviour in misbehaviours {
        assert!(
            peers.iter().any(|peer| peer["misbehaviours"][misbehaviour].is_u64()),
            "no {misbehaviour}"
        );
    }
    report
}

#[test]
fn many_identities_on_a_few_addresses_neither_shut_a_joiner_out_nor_surround_it() {
    withstand(
        "siege",
        &["places by dialling", "places by being dialled", "answers at 1 kB a second"],
    );
}

#[test]
fn a_flood_neither_fills_a_nodes_memory_nor_keeps_it_from_following() {
    withstand(
        "flood",
        &[
            "floods of forged headers",
            "floods of the largest messages",
            "floods of compressed ranges",
        ],
    );
}

#[test]
fn a_gang_that_never_lies_neither_stalls_a_join_nor_starves_a_server_of_blocks() {
    withstand("gang", &["requests taken", "requests shared"]);
}

#[test]
fn bytes_that_prove_nothing_get_little_of_a_thin_link_and_every_honest_peer_serves_on_it() {
    let report = withstand("waster", &["claims of unknown validators", "other histories"]);
    let (flat, received) =
        (number(&report["flat_bytes"]), number(&report["joiners"][0]["bytes_in"]));
    assert!(received < 1.35 * flat, "{received}");
    let sent =
        report["peers"].as_array().unwrap().iter().filter_map(|peer| peer["bytes_out"].as_f64());
    sent.for_each(|bytes| assert!(bytes > flat / 12.0 / 4.0, "{bytes}"));
}

#[test]
fn many_leeches_on_one_address_get_one_share_of_a_servers_uplink() {
    let report = pass("leeches");
    let peers = report["peers"].as_array().unwrap();
    let sent: f64 = peers.iter().filter_map(|peer| peer["bytes_out"].as_f64()).sum();
    // By the time that the joiner has the state, servers that share by address have sent it twice
    // over, and servers that share by connection seventeen times.
    assert!(sent < 7.0 * number(&report["flat_bytes"]), "{sent}");
}

#[test]
fn noise_that_breaks_no_rule_gets_little_of_a_joiners_downlink() {
    let report = withstand("noise", &["connections filled with noise"]);
    // A joiner that reads all connections alike receives the state's size seven times over.
    let received = number(&report["joiners"][0]["bytes_in"]);
    assert!(received < 3.0 * number(&report["flat_bytes"]), "{received}");
}

#[test]
fn a_network_on_one_address_joins_and_every_peer_serves() {
    let report = pass("one-address");
    // A node that rationed its places by address would be served by a few of them only.
    let share = number(&report["flat_bytes"]) / 12.0;
    for peer in report["peers"].as_array().unwrap() {
        assert!(number(&peer["bytes_out"]) > share / 4.0, "{peer}");
    }
}

#[test]
fn a_join_that_outlasts_the_timeout_fails_the_run() {
    let report = run("too-slow", "--scale 2", 1);
    assert_eq!((&report["ok"], &report["joiners"][0]["synced"]), (&false.into(), &false.into()));
    assert_eq!(report["leaves"], 20_000);
}

#[test]
fn without_client_reads_a_joiner_is_timed_and_audited_and_nothing_is_read() {
    let report = pass("no-reads");
    assert_eq!(
        (&report["reads_checked"], &report["joiners"][0]["synced"]),
        (&0.into(), &true.into())
    );
}

#[test]
fn followers_keep_up_when_blocks_need_a_third_of_their_uplinks() {
    let report = pass("thin-uplinks");
    assert!(number(&report["serving_max_lag_roots"]) <= 8.0, "{report}");
}

#[test]
fn joiners_behind_a_sites_link_or_behind_nat_come_through_a_partition() {
    let report = pass("site");
    let (flat, entered) = (number(&report["flat_bytes"]), number(&report["sites"][0]["bytes_in"]));
    assert!((flat / 2.0..=250e3 * number(&report["run_seconds"])).contains(&entered), "{entered}");
    for (joiner, rate) in [(&report["joiners"][0], 250e3), (&report["joiners"][3], 500e3)] {
        assert!((number(&joiner["bound_seconds"]) - flat / rate).abs() < 1e-6, "{joiner}");
    }
}

#[test]
fn bad_joiners_are_not_timed_and_stop_no_honest_one() {
    let deeds = ["replies taken", "claims to have everything"];
    let report = withstand("bad-joiners", &deeds);
    let audited = report["joiners"].as_array().unwrap().iter().map(|joiner| &joiner["audited"]);
    assert_eq!(audited.collect::<Vec<_>>(), [true, true]);
}
