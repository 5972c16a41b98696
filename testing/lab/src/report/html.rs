//! The report as one page, with no script and nothing loaded from elsewhere.

use larkspur::units::size;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::text::{HEADINGS, count, figure};
use super::{Report, plot};

const STYLE: &str = include_str!("page.css");

const PROMISES: [&str; 5] = [
    "A synced node holds its whole root, and its reads are the network's values",
    "Nothing from a lying peer is reachable from a declared root",
    "After a crash, pause or cut, at most one checkpoint interval is fetched again",
    "Without a fresh root, a node stays visibly syncing",
    "Serving nodes refuse roots that they do not hold, and never mismatch",
];

pub(super) fn page(report: &Report) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (report.title) " · Larkspur lab" }
                style { (PreEscaped(STYLE)) }
            }
            body {
                h1 { (report.title) " " (badge(report.ok, "passed", "failed")) }
                p.quiet { (report.headline()) }
                @if !report.failures.is_empty() {
                    ul.wrong { @for failure in &report.failures { li { (failure) } } }
                }
                (tiles(report))
                (promises(report))
                (joiners(report))
                (mischief(report))
                h2 { "The run" }
                details {
                    summary { "What the checker asked, and got" }
                    table { @for (what, count) in &report.checks { tr { td { (what) } td.n { (count) } } } }
                }
                details { summary { "The scenario" } pre { (report.scenario.to_toml()) } }
            }
        }
    };
    page.into_string()
}

fn badge(good: bool, yes: &str, no: &str) -> Markup {
    html! { @if good { span.badge.good { (yes) } } @else { span.badge.bad { (no) } } }
}

fn tiles(report: &Report) -> Markup {
    let seconds = |value| figure(value, 1) + " s";
    let copy =
        report.plain_copy.as_ref().map(|copy| ("slowest over a real copy", figure(copy.ratio, 3)));
    let tiles = [
        ("seconds over bound, median", figure(report.bound_ratio.p50, 3)),
        ("seconds over bound, worst", figure(report.bound_ratio.max, 3)),
        ("wire ratio, p99", figure(report.wire_ratio.p99, 3)),
        ("median join", seconds(report.join_seconds.p50)),
        ("slowest join", seconds(report.join_seconds.max)),
        ("serving CPU", seconds(Some(report.serving_cpu_seconds))),
        ("serving lag, roots", report.serving_max_lag_roots.to_string()),
    ];
    html! {
        .tiles { @for (label, value) in tiles.into_iter().chain(copy) { div { b { (value) } (label) } } }
        p.quiet {
            "The honest peers sent " (report.copies(report.serving_bytes_out)) " during the joins."
            @for site in &report.sites {
                " Site " (site.name) " took in " (report.copies(site.bytes_in)) "."
            }
        }
    }
}

/// What each verdict rests on. None if the run did not put the promise to the test.
fn evidence(report: &Report) -> [Option<String>; 5] {
    let audited = report.joiners.iter().filter(|joiner| joiner.audited).count();
    let bad = report.peers.iter().filter(|peer| !peer.misbehaviours.is_empty()).count();
    let costs = report.joiners.iter().flat_map(|joiner| &joiner.refetched_by_fault).flatten();
    let calls = |word: &str| {
        let counts = report.checks.iter().filter(|(what, _)| what.contains(word));
        Some(counts.map(|(_, count)| count).sum::<u64>()).filter(|sum| *sum > 0)
    };
    let (reads, audited) = (count(report.reads_checked, "read"), count(audited as u64, "disk"));
    let faults = count(costs.clone().count() as u64, "fault");
    [
        (report.reads_checked > 0).then(|| format!("{reads} checked, {audited} audited")),
        (bad > 0).then(|| format!("{} at work", count(bad as u64, "bad peer"))),
        costs.max().map(|most| format!("{faults} on joiners; the worst cost {}", size(*most))),
        calls("status").map(|calls| format!("{} checked", count(calls, "status call"))),
        calls("probes").map(|calls| format!("{} checked", count(calls, "request"))),
    ]
}

fn promises(report: &Report) -> Markup {
    html! {
        h2 { "Promises" }
        table {
            @for ((number, promise), evidence) in (1..).zip(PROMISES).zip(evidence(report)) {
                @let broken: Vec<_> = report.violations.iter().filter(|v| v.promise == number).collect();
                tr {
                    td { (number) }
                    td {
                        (promise)
                        @if let Some(evidence) = &evidence { .quiet { (evidence) } }
                        @for violation in &broken { .wrong { (violation.node) " " (violation.what) } }
                    }
                    td.n {
                        @if broken.is_empty() && evidence.is_none() { span.badge { "not tested" } }
                        @else { (badge(broken.is_empty(), "kept", "broken")) }
                    }
                }
            }
        }
    }
}

fn joiners(report: &Report) -> Markup {
    let slowest = report.slowest();
    html! {
        @if report.joiners.len() > 1 {
            h2 { "Join times" }
            (plot::spread(report))
        }
        h2 { "Each join, slowest first" }
        p.legend {
            span.key.received { "share of the state received" } span.key.wire { "plain copy" }
            span.key.pivot { "new pivot" } span.key.heal { "healing" }
            span.key.fault { "fault on it" } span.key.other { "fault on a peer or the chain" }
        }
        .plots.one[slowest.len() == 1] {
            @for joiner in &slowest {
                figure {
                    figcaption {
                        b { (joiner.name) } " "
                        @match joiner.seconds {
                            Some(seconds) => { (format!("{seconds:.1} s")) }
                            None => { "not synced: " (joiner.reason.as_deref().unwrap_or("no answer")) }
                        }
                    }
                    (plot::course(report, joiner))
                }
            }
        }
        details open[slowest.len() <= 12] {
            summary { "Figures" }
            .scroll { table.figures {
                tr { @for heading in HEADINGS { th { (heading) } } }
                @for joiner in &slowest { tr { @for cell in joiner.cells() { td { (cell) } } } }
            } }
        }
    }
}

fn mischief(report: &Report) -> Markup {
    let misbehaviours = report.misbehaviours();
    html! {
        @if !report.faults.is_empty() { h2 { "Faults" } }
        @for fault in &report.faults {
            details {
                summary { b { (fault.action) } " on " (fault.target) ": " (fault.outcome()) }
                table { @for blow in &fault.strikes { tr {
                    td { (blow.node) }
                    td { (figure(Some(blow.at), 1)) " s to " (blow.until.map_or("the end".into(), |until| format!("{until:.1} s"))) }
                    td.quiet { (blow.effect.as_deref().unwrap_or_default()) }
                } } }
            }
        }
        @if !misbehaviours.is_empty() {
            h2 { "What the bad peers did" }
            table { @for (behaviour, misbehaviours) in misbehaviours { tr { td { b { (behaviour) } } td { (misbehaviours) } } } }
        }
    }
}
