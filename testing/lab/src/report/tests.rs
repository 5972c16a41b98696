use alloy_primitives::B256;
use larkspur_state::FirstState;

use super::following::{Standing, Stretch};
use super::*;
use crate::chain::Entry;

const CLOCK_MS: u64 = 1_000_000;
const ROOT: B256 = B256::repeat_byte(7);

/// A run that passes: the chain and a peer on one machine, and on another a joiner that takes 12 s.
fn parts() -> [Part; 2] {
    let scenario = "timeout = '1m'\nstate = { accounts = 10 }\npeers = [{ name = 'good' }]\n\
                    joiners = [{ name = 'new', downlink = '1MB' }]";
    let scenario = Scenario::parse(scenario, 1.0).unwrap();
    let run = Identity {
        title: "<b>".into(),
        scenario,
        machines: 2,
        joiner_machines: None,
        start_ms: Some(0),
    };
    let mut parts = [0, 1].map(|machine| Part {
        clock_ms: CLOCK_MS,
        saved_ms: Some(CLOCK_MS + 20_000),
        watched_until_ms: CLOCK_MS + 20_000,
        finished: true,
        ..Part::new(run.clone(), machine)
    });
    let entry = |number| Entry {
        number,
        root: ROOT,
        hash: ROOT,
        timestamp_ms: CLOCK_MS + number * 2_000,
        growth_bytes: 0,
    };
    parts[0].chain = (0..10).map(entry).collect();
    parts[0].first_state = Some(FirstState { root: ROOT, leaves: 10, flat_bytes: 10_000_000 });
    parts[0].serving_cpu = (0..20).map(|n| (CLOCK_MS + n * 1_000, n as f64)).collect();
    parts[0].serving_bytes_out = (0..20).map(|n| (CLOCK_MS + n * 1_000, 10 * n)).collect();
    parts[0].last_seen_at = [(1, CLOCK_MS + 3_900), (2, CLOCK_MS + 10_100)].into();
    let (read, figures) = ("a read".into(), Figures::default());
    parts[1].nodes = vec![Record {
        name: "new-0".into(),
        joiner: true,
        started_ms: Some(CLOCK_MS + 1_000),
        joined: Some(Joined {
            at_ms: CLOCK_MS + 13_000,
            number: 6,
            root: ROOT,
            read,
            figures,
            disk_bytes: 1,
        }),
        audit: Some(Audit::Whole(ROOT)),
        ..Record::default()
    }];
    parts
}

fn merged(change: impl FnOnce(&mut [Part; 2])) -> Report {
    let mut parts = parts();
    change(&mut parts);
    let read_back = |part| serde_json::from_slice(&serde_json::to_vec(&part).unwrap()).unwrap();
    Report::merge(&parts.map(read_back), &[]).unwrap()
}

#[test]
fn a_links_idle_time_is_named_by_what_it_waited_for() {
    let report = merged(|parts| {
        // Two seconds to start. Then the link is full for four, and half full for four, of which the cores are full for two.
        let megabytes = [0.0, 0.0, 0.1, 1.1, 2.1, 3.1, 4.1, 4.6, 5.1, 5.6, 6.1, 6.1, 6.1];
        let mut processors = Processors::default();
        for (second, megabytes) in (0..).zip(megabytes) {
            let (at_ms, bytes) = (CLOCK_MS + 1_000 * (1 + second), (megabytes * 1e6) as u64);
            parts[1].nodes[0].samples.push(Sample {
                at_ms,
                bytes_in: bytes,
                verified_bytes: bytes,
                pivots: 1,
                heal_bytes: 0,
                stage: if second > 10 { Stage::Heal } else { Stage::Download },
                disk_wait_seconds: 0.0,
                is_short_of_cpu: false,
            });
            match second {
                7 | 8 => processors.programs += 1.0,
                _ => processors.idle += 1.0,
            }
            parts[1].processors.push((at_ms, processors));
        }
    });
    let time = &report.time;
    let phases = [&time.first_state_seconds, &time.downloaded_seconds, &time.synced_seconds];
    assert_eq!(phases.map(|phase| phase.last), [2.0, 11.0, 12.0].map(Some));
    let links = "receiving 51%, healing 17%, starting 16%, peers 8%, processor 8%";
    assert_eq!(time.links.to_string(), links);
    assert_eq!(time.joining_processors.to_string(), "idle 83%, programs 17%");
}

#[test]
fn figures_are_put_together_from_the_machines_that_saw_them() {
    let report = merged(|_| {});
    assert!(report.ok, "{report}");
    assert_eq!(report.join_seconds.max, Some(12.0));
    assert_eq!(report.joiners[0].wire_seconds, Some(10.0));
    assert_eq!((report.joiners[0].bound_seconds, report.serving_bytes_out), (Some(10.0), 120));
    assert_eq!(report.wire_ratio.p99, Some(1.2));
    assert_eq!((report.serving_cpu_seconds, report.serving_max_lag_roots), (12.0, 3));
}

#[test]
fn a_root_is_late_until_it_is_seen_and_a_peer_counts_only_until_a_fault() {
    // Roots 1 to 9 are made during the run, two seconds apart. The peer skips 2, and stays at 4.
    let delays = |struck_ms: Option<u64>| {
        let report = merged(|[serving, _]| {
            let seen = [(1, 2_500), (3, 6_500), (4, 9_000)].map(|(n, ms)| (n, CLOCK_MS + ms));
            let (name, first_seen_at) = ("good-0".to_string(), seen.into());
            serving.strikes = vec![InjectedFault {
                struck_ms,
                ..InjectedFault::new(None, name.clone(), Action::Kill)
            }];
            serving.nodes = vec![Record { name, first_seen_at, ..Record::default() }];
        });
        (report.serving_timely_share, report.serving_root_seconds.max)
    };
    assert_eq!(delays(None), (Some(3.0 / 8.0), Some(10.0)));
    assert_eq!(delays(Some(CLOCK_MS + 11_000)), (Some(0.75), Some(2.5)));
}

#[test]
fn a_peer_is_back_from_a_fault_once_it_is_near_the_head_and_else_counts_to_the_end() {
    let seconds = |seen: &[(u64, u64)]| {
        let report = merged(|[serving, _]| {
            let first_seen_at = seen.iter().map(|(number, ms)| (*number, CLOCK_MS + ms)).collect();
            serving.strikes = vec![strike("good-0", Action::Cut, 3, 11)];
            serving.nodes =
                vec![Record { name: "good-0".into(), first_seen_at, ..Record::default() }];
        });
        assert_eq!(report.serving_root_seconds.max, Some(0.5));
        report.serving_return_seconds.max
    };
    let seen = [(1, 2_500), (2, 12_500), (6, 15_000), (8, 16_100)];
    assert_eq!([seconds(&seen), seconds(&seen[..2])], [Some(4.0), Some(9.0)]);
}

#[test]
fn the_bound_leaves_out_the_time_for_which_a_joiner_was_down() {
    let ratio = |action| {
        let report = merged(|[_, joining]| joining.strikes = vec![strike("new-0", action, 3, 5)]);
        report.bound_ratio.max.unwrap()
    };
    assert_eq!([Action::Kill, Action::Cut, Action::DiskFull].map(ratio), [1.0, 1.0, 1.2]);
}

fn strike(node: &str, action: Action, from: u64, until: u64) -> InjectedFault {
    let [struck_ms, lifted_ms] = [from, until].map(|second| Some(CLOCK_MS + second * 1_000));
    InjectedFault { struck_ms, lifted_ms, ..InjectedFault::new(None, node.into(), action) }
}

#[test]
fn a_chain_that_made_under_95_percent_of_its_roots_fails_the_run_unless_a_fault_stopped_it() {
    let is_ok = |made: u64, fault: Option<Action>| {
        let report = merged(|[serving, _]| {
            let first = serving.chain[0];
            let entry = |number| Entry { number, timestamp_ms: CLOCK_MS + number * 2_000, ..first };
            serving.chain = (0..=made).map(entry).collect();
            serving.watched_until_ms = CLOCK_MS + 202_000;
            serving.strikes = Vec::from_iter(fault.map(|action| strike("chain", action, 100, 202)));
        });
        report.ok
    };
    assert!(is_ok(95, None) && !is_ok(94, None));
    assert!(is_ok(49, Some(Action::Pause)) && !is_ok(45, Some(Action::Pause)));
    assert!(!is_ok(49, Some(Action::Cut)));
}

#[test]
fn the_busiest_tenth_is_of_the_honest_peers() {
    let report = merged(|parts| {
        parts.iter_mut().for_each(|part| part.run.scenario.peers[0].count = 20);
        let record = |n| Record {
            name: format!("good-{n}"),
            figures: Figures { bytes_out: if n % 10 == 3 { 9 } else { 1 }, ..Figures::default() },
            ..Record::default()
        };
        parts[0].nodes = (0..20).map(record).collect();
    });
    assert_eq!(report.serving_busiest_tenth_share, Some(0.5));
}

#[test]
fn a_data_folder_is_held_against_the_largest_state_of_the_thousand_roots_before() {
    let ratio_at = |number: u64| {
        let report = merged(|parts| {
            let first = parts[0].chain[0];
            let entry = |number| Entry {
                number,
                timestamp_ms: CLOCK_MS + number,
                growth_bytes: if number == 100 { 30_000_000 } else { 0 },
                ..first
            };
            parts[0].chain = (0..2_000).map(entry).collect();
            parts[1].largest_folder = vec![(CLOCK_MS + number, (128 << 20) + 20_000_000)];
        });
        report.peak_disk_ratio.unwrap()
    };
    assert_eq!([99, 100, 1_099, 1_100].map(ratio_at), [2.0, 0.5, 0.5, 2.0]);
}

#[test]
fn a_backup_that_must_verify_and_does_not_fails_the_run() {
    for audit in [Audit::Failed("no root".into()), Audit::Whole(B256::ZERO)] {
        let report = merged(|parts| parts[1].nodes[0].backups = vec![Audit::Whole(ROOT), audit]);
        assert!(!report.ok && report.violations[0].what.starts_with("has a backup"), "{report}");
    }
}

#[test]
fn a_missing_or_short_part_is_never_a_pass() {
    for (kept, missing) in [(0, 1), (1, 0)] {
        let report = Report::merge(&parts()[kept..=kept], &[]).unwrap();
        assert_eq!((report.ok, report.missing_machines), (false, vec![missing]));
        assert_eq!(report.joiners.len(), 1);
    }
    let stopped_at = |ms| {
        merged(|[serving, _]| (serving.finished, serving.saved_ms) = (false, Some(CLOCK_MS + ms)))
    };
    assert!(!stopped_at(12_000).ok);
    assert!(stopped_at(14_000).ok);
}

#[test]
fn a_joiner_passes_only_with_an_audit_of_a_root_of_the_chain() {
    for audit in [None, Some(Audit::Failed("rot".into())), Some(Audit::Whole(B256::ZERO))] {
        let promises: &[u8] = if audit.is_some() { &[1] } else { &[] };
        let report = merged(|[_, joining]| joining.nodes[0].audit = audit);
        assert!(!report.ok && !report.joiners[0].audited);
        assert_eq!(report.violations.iter().map(|v| v.promise).collect::<Vec<_>>(), promises);
    }
}

/// The run with a joiner that stays at block 6, and is unready from second 20 until `until`. A peer
/// is ready until `peer_until`. `fault` is on whom, from when and until when.
fn stuck(until: u64, peer_until: u64, fault: Option<(&str, u64, u64)>) -> Report {
    let ms = |second: u64| CLOCK_MS + second * 1_000;
    let stretch = |from, until, is_ready| Stretch {
        from_ms: ms(from),
        until_ms: ms(until),
        seen: Standing { is_ready, number: Some(6) },
    };
    merged(|[serving, joining]| {
        serving.peer_was_ready = vec![Stretch { from_ms: 0, until_ms: ms(peer_until), seen: true }];
        joining.nodes[0].following = vec![stretch(13, 19, true), stretch(20, until, false)];
        joining.strikes.extend(fault.map(|(node, from, until)| InjectedFault {
            struck_ms: Some(ms(from)),
            lifted_ms: Some(ms(until)),
            ..InjectedFault::new(None, node.into(), Action::Pause)
        }));
    })
}

#[test]
fn a_joiner_that_is_unready_for_thirty_seconds_beside_a_ready_peer_fails_unless_a_fault_excuses_it()
{
    assert!(!stuck(50, 99, None).ok);
    assert!(stuck(49, 99, None).ok && stuck(99, 49, None).ok);
    for node in ["new-0", "chain"] {
        assert!(stuck(99, 99, Some((node, 17, 21))).ok, "it has not synced since");
        assert!(stuck(99, 99, Some((node, 40, 41))).ok);
        assert!(!stuck(99, 99, Some((node, 15, 16))).ok, "it has synced since");
        assert!(!stuck(99, 99, Some((node, 60, 61))).ok, "it had failed before");
    }
    assert!(!stuck(99, 99, Some(("good-1", 17, 21))).ok);
}

#[test]
fn an_honest_peer_that_never_comes_back_from_a_fault_fails_the_run_unless_the_chain_stopped() {
    let is_ok = |unsynced_since_ms, last_block_second: u64| {
        let report = merged(|[serving, _]| {
            let timestamp_ms = CLOCK_MS + last_block_second * 1_000;
            serving.chain.push(Entry { number: 10, timestamp_ms, ..serving.chain[9] });
            let name = "good-0".into();
            serving.nodes = vec![Record { name, unsynced_since_ms, ..Record::default() }];
        });
        report.ok
    };
    assert!(!is_ok(Some(CLOCK_MS + 10_000), 70));
    assert!(is_ok(None, 70) && is_ok(Some(CLOCK_MS + 10_000), 18));
}

#[test]
fn a_joiners_lag_counts_from_when_it_was_synced_and_not_under_a_fault() {
    assert_eq!(stuck(21, 99, None).joiners[0].max_lag_roots, 3);
    assert_eq!(stuck(21, 99, Some(("new-0", 15, 20))).joiners[0].max_lag_roots, 1);

    let lag_after_arriving_at_block_3 = |left_at_ms: u64| {
        let stretch = |from_ms, until_ms, number| Stretch {
            from_ms: CLOCK_MS + from_ms,
            until_ms: CLOCK_MS + until_ms,
            seen: Standing { is_ready: true, number: Some(number) },
        };
        let following = vec![stretch(13_000, left_at_ms, 3), stretch(left_at_ms, 19_000, 9)];
        merged(|[_, joining]| joining.nodes[0].following = following).joiners[0].max_lag_roots
    };
    assert_eq!([13_500, 17_000].map(lag_after_arriving_at_block_3), [3, 5]);
}

#[test]
fn parts_of_other_runs_and_repeated_parts_are_refused() {
    let [serving, mut joining] = parts();
    assert!(Report::merge(&[serving.clone(), serving.clone()], &[]).is_err());
    joining.run.start_ms = Some(1);
    assert!(Report::merge(&[serving, joining], &[]).is_err());
}

#[test]
fn percentiles_go_by_nearest_rank() {
    let spread = Spread::of((1..=200).rev().map(f64::from));
    assert_eq!(spread, Spread { p50: Some(100.0), p99: Some(198.0), max: Some(200.0) });
    assert_eq!(Spread::of([].into_iter()), Spread::default());
}

#[test]
fn the_page_loads_nothing_and_escapes_what_it_quotes() {
    let page = html::page(&merged(|_| {}));
    assert!(page.contains("<title>&lt;b&gt;"));
    assert!(["src=", "href=", "url(", "<script"].iter().all(|outside| !page.contains(outside)));
}
