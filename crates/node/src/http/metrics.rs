//! A report in Prometheus's format.
//!
//! Every scrape is made afresh from one [`Report`], so metrics cannot disagree with `/status`.
//! Only JSON-RPC calls and mended sectors are counted elsewhere. What is unknown is left out, not zero.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use prometheus::{Counter, Gauge, Opts, Registry, Result, TEXT_FORMAT, TextEncoder};

use super::rpc::RpcMetrics;
use crate::{Reason, Report, Reputation, State};

/// Without a report there is no node. If one is to come, `why_not` says what keeps it.
pub(super) fn respond(
    commit: &str,
    report: Option<&Report>,
    why_not: Option<&Reason>,
    rpc: &RpcMetrics,
) -> Response {
    match encode(commit, report, why_not, rpc) {
        Ok(text) => ([(header::CONTENT_TYPE, TEXT_FORMAT)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

fn encode(
    commit: &str,
    report: Option<&Report>,
    why_not: Option<&Reason>,
    rpc: &RpcMetrics,
) -> Result<String> {
    let registry = Registry::new();
    rpc.register(&registry)?;
    registry.register(Box::new(crate::root_sources::CALLS.clone()))?;
    let build = named("build_info", "1, with the program's version and commit.")
        .const_label("version", env!("CARGO_PKG_VERSION"))
        .const_label("commit", commit);
    let build = Gauge::with_opts(build)?;
    build.set(1.0);
    registry.register(Box::new(build))?;
    #[cfg(target_os = "linux")]
    registry.register(Box::new(prometheus::process_collector::ProcessCollector::for_self()))?;
    let known = report.into_iter().flat_map(|report| [gauges(report), labelled(report)].concat());
    for (opts, value) in state(report, why_not).into_iter().chain(known) {
        if let Some(value) = value {
            let gauge = Gauge::with_opts(opts)?;
            gauge.set(value);
            registry.register(Box::new(gauge))?;
        }
    }
    for (opts, value) in report.into_iter().flat_map(counters) {
        let counter = Counter::with_opts(opts)?;
        counter.inc_by(value);
        registry.register(Box::new(counter))?;
    }
    TextEncoder::new().encode_to_string(&registry.gather())
}

fn named(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("larkspur")
}

fn state(report: Option<&Report>, why_not: Option<&Reason>) -> Vec<(Opts, Option<f64>)> {
    let is_synced = report.is_some_and(|report| report.state == State::Synced);
    let code = report.map(|report| report.reason_code.as_str()).or(why_not.map(Reason::code));
    let Some(code) = code else { return Vec::new() };
    let is_stuck = match report {
        Some(report) => report.advice.is_some(),
        None => why_not.and_then(Reason::advice).is_some(),
    };
    let stuck = named("stuck", "1 if the node cannot go on. /status says why.");
    let reason = named("reason", "1 for what the node is doing or waiting for.");
    vec![
        (named("synced", "1 if the node answers reads."), Some(f64::from(is_synced))),
        (stuck, Some(f64::from(is_stuck))),
        (reason.const_label("reason", code), Some(1.0)),
    ]
}

fn gauges(report: &Report) -> Vec<(Opts, Option<f64>)> {
    let status = &report.status;
    let progress = &report.status.progress;
    let flag = |flag: bool| Some(f64::from(flag));
    let count = |count: u64| Some(count as f64);
    let room_bytes = report.disk_room_bytes.map(|bytes| bytes as f64);
    [
        ("reachable", "1 if other nodes can connect to it.", status.reachable.and_then(flag)),
        ("progress_ratio", "How much of the join is done.", Some(report.progress)),
        ("time_left_seconds", "Estimated time until synced.", report.seconds_left),
        ("root_number", "The newest block whose state is complete.", status.number.and_then(count)),
        (
            "roots_given_up",
            "Recent roots dropped to save space or time.",
            count(status.roots_given_up),
        ),
        (
            "roots_skipped_after_absence",
            "Those of them that were skipped to catch up after an absence.",
            count(status.roots_skipped_after_absence),
        ),
        ("root_age_seconds", "The age of the newest complete root.", status.root_age_seconds),
        (
            "root_max_age_seconds",
            "The age beyond which a root is not fresh, and reads are refused.",
            Some(status.root_max_age_seconds),
        ),
        (
            "trust_left_seconds",
            "Time until the validators are no longer trusted, unless they sign again.",
            status.trust_left_seconds,
        ),
        ("trust_period_seconds", "The network's trust period.", status.trust_period_seconds),
        (
            "root_source",
            "Which root source is in use, from 1 on.",
            status.root_source.and_then(count),
        ),
        ("head_number", "The newest trusted header heard of.", status.head.and_then(count)),
        ("epoch", "How often the set of validators has changed.", count(status.epoch)),
        (
            "stored_bytes",
            "Accounts, storage and code in the store.",
            progress.stored_bytes.and_then(count),
        ),
        ("remaining_bytes", "Estimated bytes to come.", progress.remaining_bytes.and_then(count)),
        ("undurable_bytes", "Verified data not yet synced to disk.", count(status.undurable_bytes)),
        ("debts", "Accounts whose storage or code is still to be fetched.", count(progress.debts)),
        ("heal_pending_nodes", "Trie nodes that healing has queued.", count(progress.heal_pending)),
        ("heal_gaining", "1 if healing outruns the chain.", report.heal_gaining.and_then(flag)),
        ("disk_free_bytes", "Free space on the disk.", report.disk_free_bytes.and_then(count)),
        ("disk_room_bytes", "Free space if the store grew to its size limit.", room_bytes),
        ("store_bytes", "The size of the store's files.", report.store_bytes.and_then(count)),
        ("store_limit_bytes", "The store's size limit.", report.store_limit_bytes.and_then(count)),
        (
            "kept_root_number",
            "The block whose state stays on the disk beside a heal.",
            report.kept_root_number.and_then(count),
        ),
        (
            "lost_root_number",
            "The block that damage has cost, while its files are kept.",
            report.lost_root_number.and_then(count),
        ),
    ]
    .map(|(name, help, value)| (named(name, help), value))
    .into()
}

fn labelled(report: &Report) -> Vec<(Opts, Option<f64>)> {
    let mut gauges = Vec::new();
    if let Some(limit) = report.limit {
        let opts = named("limit", "1 for what holds the join back.");
        gauges.push((opts.const_label("limit", limit.to_string()), Some(1.0)));
    }
    for (reputation, label) in [
        (Reputation::Unknown, "unknown"),
        (Reputation::Useful, "useful"),
        (Reputation::Useless, "useless"),
        (Reputation::Liar, "liar"),
    ] {
        let peers = report.status.peers.iter().filter(|peer| peer.reputation == reputation).count();
        let opts = named("peers", "Connected peers.").const_label("reputation", label);
        gauges.push((opts, Some(peers as f64)));
    }
    gauges
}

fn counters(report: &Report) -> Vec<(Opts, f64)> {
    let status = &report.status;
    let progress = &report.status.progress;
    [
        ("verified_bytes_total", "State data verified.", progress.verified_bytes as f64),
        ("verified_accounts_total", "Accounts downloaded.", progress.verified_accounts as f64),
        ("verified_slots_total", "Storage slots downloaded.", progress.verified_slots as f64),
        ("verified_codes_total", "Contracts' codes downloaded.", progress.verified_codes as f64),
        ("heal_bytes_total", "Bytes fetched by healing.", progress.heal_bytes as f64),
        ("heal_seconds_total", "Time spent healing.", progress.heal_seconds),
        ("heal_passes_total", "Walks of the trie begun by healing.", progress.heal_passes as f64),
        ("pivots_total", "Roots that ranges were verified against.", progress.pivots as f64),
        ("checkpoints_total", "Times that progress was synced to disk.", status.checkpoints as f64),
        ("disk_wait_seconds_total", "Time requests waited for the disk.", status.disk_wait_seconds),
        (
            "mended_sectors_total",
            "Bad sectors of the store that parity has mended.",
            larkspur_store::mended_sectors() as f64,
        ),
        ("served_bytes_total", "State and blocks sent to peers.", status.served_bytes as f64),
        (
            "from_joiners_bytes_total",
            "State received from joiners.",
            progress.from_joiners_bytes as f64,
        ),
        ("to_joiners_bytes_total", "Pieces sent to joiners.", status.to_joiners_bytes as f64),
        ("equivocations_total", "Conflicting signed headers.", status.equivocations as f64),
        ("lies_total", "False or malformed messages from peers.", status.lies as f64),
    ]
    .map(|(name, help, value)| (named(name, help), value))
    .into()
}
