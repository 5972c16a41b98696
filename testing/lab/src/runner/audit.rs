//! Stops the nodes, and has `larkspur verify` rehash what each one that joined has on its disk.

use std::fs;
use std::path::Path;
use std::process::ExitStatus;

use alloy_primitives::B256;
use rustix::process::Signal;

use super::local_run::LocalRun;
use super::node::{Node, last_lines};
use super::process::Process;
use super::{Context, Result, folder, now_ms};
use crate::report::Audit;

/// A node stops within 5 s. One that is paused or stalled for good is killed after this long.
const STOP_MS: u64 = 10_000;
/// An audit uses several cores, so a few at a time keep a machine busy.
const CORES_PER_AUDIT: usize = 4;

pub(super) fn audit(local_run: &mut LocalRun) -> Result<()> {
    stop(local_run)?;
    let LocalRun { nodes, env, signal, view, .. } = local_run;
    let mut waiting: Vec<&mut Node> =
        nodes.iter_mut().filter(|n| n.record.joined.is_some()).collect();
    if !waiting.is_empty() {
        view.say("Auditing the joiners' disks");
    }
    let at_once =
        std::thread::available_parallelism().map_or(1, |n| n.get().div_ceil(CORES_PER_AUDIT));
    let mut running = Vec::new();
    while !(waiting.is_empty() && running.is_empty()) {
        signal.tick()?;
        if let Some(node) = waiting.pop_if(|_| running.len() < at_once) {
            let log = env.launcher.log(&node.member, "audit");
            folder::remove(&log).at("remove", &log)?;
            let command = env.launcher.verify(&node.member, &env.launcher.datadir(&node.member));
            let process = Process::spawn(command, Some(&log));
            running.push((node, process.trying("start an audit")?, log));
        }
        running.retain_mut(|(node, process, log)| {
            let Some(status) = process.ended() else { return true };
            node.record.audit = Some(outcome(status, log));
            false
        });
    }
    verify_backups(local_run)
}

fn verify_backups(local_run: &mut LocalRun) -> Result<()> {
    let LocalRun { nodes, env, signal, part, .. } = local_run;
    for node in nodes {
        for (strike, dir) in std::mem::take(&mut node.unverified_backups) {
            let log = env.launcher.log(&node.member, "backup");
            folder::remove(&log).at("remove", &log)?;
            let process = Process::spawn(env.launcher.verify(&node.member, &dir), Some(&log));
            let status = process.trying("start an audit")?.wait(signal)?;
            part.strikes[strike].effect = Some(node.note_backup(outcome(status, &log)).into());
        }
    }
    Ok(())
}

fn stop(local_run: &mut LocalRun) -> Result<()> {
    local_run.nodes.iter().for_each(Node::lift_limits);
    let joiners = local_run.nodes.iter_mut().filter(|node| node.member.is_joiner());
    let mut stopping: Vec<_> = joiners.filter_map(|node| node.retire(&local_run.env)).collect();
    stopping.iter_mut().for_each(|process| process.signal(Signal::TERM));
    local_run.halt();
    let deadline_ms = now_ms() + STOP_MS;
    while !stopping.is_empty() && now_ms() < deadline_ms {
        local_run.signal.tick()?;
        stopping.retain_mut(|process| process.ended().is_none());
    }
    Ok(())
}

/// What `larkspur verify` found, if it ended with `status` and wrote `log`.
pub(super) fn outcome(status: ExitStatus, log: &Path) -> Audit {
    match root_in(&fs::read_to_string(log).unwrap_or_default()) {
        Some(root) if status.success() => Audit::Whole(root),
        _ => Audit::Failed(format!("{status}: {}", last_lines(log))),
    }
}

/// The last hash that the audit printed: the root that it found whole.
fn root_in(output: &str) -> Option<B256> {
    output.rsplit("0x").find_map(|rest| rest.get(..64)?.parse().ok())
}
