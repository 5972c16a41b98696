//! The course of a run: the network comes up, the clock starts, the joiners join, and they are
//! audited.

use std::time::Duration;

use super::folder::publish;
use super::node::Node;
use super::stage::Stage;
use super::topology::{Role, wire_rate};
use super::{Error, Result, audit, copy, now_ms, strikes};
use crate::report::count;
use crate::report::following;
use crate::scenario::Expect;

/// How long the peers get to come up, and again to follow the chain. Hundreds may share two cores.
const STARTUP_MS: u64 = 180_000;
/// On many machines, the time from the chain's start to the clock's: the first root crosses the
/// network.
const LEAD_MS: u64 = 3_000;
/// How often figures are taken, for the view and for faults and hoarders that go by progress.
const MEASURE_MS: u64 = 250;
/// How often the part is saved. It is what a power cut of this machine takes from the figures.
const SAVE_MS: u64 = 1_000;
/// How long, even past the timeout, joiners get to recover from the last faults before the audit.
const RECOVERY_MS: u64 = 60_000;

/// Runs the scenario to its end, and leaves what happened in the stage's part.
pub(super) fn perform(stage: &mut Stage, plain_copy: Duration) -> Result<()> {
    let clock_ms = match stage.part.run.start_ms {
        Some(start_ms) => raise_share(stage, start_ms, plain_copy)?,
        None => raise(stage, plain_copy)?,
    };
    stage.part.clock_ms = clock_ms;
    stage.publish()?;
    stage.view.start_clock(clock_ms);

    let deadline_ms = clock_ms + stage.scenario().timeout.as_millis() as u64;
    let mut rounds = Rounds::default();
    while !is_over(stage, deadline_ms) {
        start_joiners(stage)?;
        strikes::advance(stage, estimated_progress(stage))?;
        rounds.next(stage)?;
    }
    strikes::lift_all(stage)?;
    let deadline_ms = deadline_ms.max(now_ms() + RECOVERY_MS);
    let is_busy = |node: &Node| is_recovering(node) || node.backup.is_some();
    while stage.nodes.iter().any(is_busy) && now_ms() < deadline_ms {
        rounds.next(stage)?;
    }

    measure(stage)?;
    measure_folders(stage);
    stage.view.clear();
    audit::audit(stage)?;
    stage.part.finished = true;
    stage.save()
}

/// Brings the network up, and keeps it until a signal comes.
pub(super) fn stand_by(stage: &mut Stage) -> Result<()> {
    let clock_ms = raise(stage, Duration::ZERO)?;
    stage.publish()?;
    stage.view.start_clock(clock_ms);
    let network = stage.crew.launcher.folder.public("network.toml");
    println!("The network is up until Ctrl-C. To join it:");
    println!("  larkspur run --network {} --datadir DIR", network.display());
    loop {
        stage.signal.tick()?;
        notice_crashes(stage)?;
    }
}

/// Starts the peers and then the chain, so that no peer misses a block. Returns once all follow.
fn raise(stage: &mut Stage, plain_copy: Duration) -> Result<u64> {
    copy::offer(stage, plain_copy)?;
    copy::take(stage, plain_copy);
    start_where(stage, |node| matches!(node.member.role, Role::Peer(_)))?;
    await_peers(stage, "did not come up", |stage, node| {
        node.sight().is_some() || stage.crew.launcher.tally(&node.member).exists()
    })?;
    start_where(stage, |node| matches!(node.member.role, Role::Chain))?;
    await_peers(stage, "does not follow the chain", |stage, node| match node.member.role {
        Role::Chain => stage.chain().iter().any(|entry| entry.number > 0),
        _ => !node.member.is_honest_peer() || node.sight().is_some_and(|sight| sight.synced()),
    })?;
    let peers = stage.nodes.iter().filter(|node| matches!(node.member.role, Role::Peer(_)));
    stage.view.say(&format!("Up: the chain and {}", count(peers.count() as u64, "peer")));
    Ok(now_ms())
}

/// As [`raise`], but by the clock, since machines cannot wait for each other.
fn raise_share(stage: &mut Stage, start_ms: u64, plain_copy: Duration) -> Result<u64> {
    let chain_ms = start_ms + plain_copy.as_millis() as u64;
    let clock_ms = chain_ms + LEAD_MS;
    stage.part.clock_ms = clock_ms;
    strikes::note_outage(stage);
    stage.save()?;
    copy::offer(stage, plain_copy)?;
    start_where(stage, |node| matches!(node.member.role, Role::Peer(_)) || node.record.starts > 0)?;
    strikes::restore(stage)?;
    let early = start_ms as f64 / 1e3 - now_ms() as f64 / 1e3;
    let when = if early < 0.0 { "ago" } else { "from now" };
    let (nodes, off) = (count(stage.nodes.len() as u64, "node"), early.abs());
    stage.view.say(&format!("{nodes} here; the start time is {off:.0} s {when}"));

    wait_until(stage, start_ms)?;
    copy::take(stage, Duration::from_millis(chain_ms.saturating_sub(now_ms())));
    wait_until(stage, chain_ms)?;
    start_where(stage, |node| matches!(node.member.role, Role::Chain) && node.record.starts == 0)?;
    wait_until(stage, clock_ms)?;
    Ok(clock_ms)
}

fn wait_until(stage: &Stage, time_ms: u64) -> Result<()> {
    while now_ms() < time_ms {
        stage.signal.tick()?;
    }
    Ok(())
}

fn start_where(stage: &mut Stage, due: impl Fn(&Node) -> bool) -> Result<()> {
    let mut started = false;
    for node in stage.nodes.iter_mut().filter(|node| due(node)) {
        node.start(&stage.crew)?;
        started = true;
    }
    if started && stage.view.has_clock() { stage.publish_nodes() } else { Ok(()) }
}

/// Waits until every running node is `ready`.
fn await_peers(
    stage: &mut Stage,
    or_else: &str,
    ready: impl Fn(&Stage, &Node) -> bool,
) -> Result<()> {
    let deadline_ms = now_ms() + STARTUP_MS;
    loop {
        stage.signal.tick()?;
        if let Some(crash) = stage.nodes.iter_mut().find_map(|node| node.crash(&stage.crew)) {
            return Err(Error::NotUp(crash));
        }
        match stage.nodes.iter().find(|node| node.running.is_some() && !ready(stage, node)) {
            None => return Ok(()),
            Some(node) if now_ms() > deadline_ms => {
                let reason = node.sight().map_or("no answer".into(), |sight| sight.reason);
                return Err(Error::NotUp(format!("{} {or_else}: {reason}", node.member.name)));
            }
            Some(_) => {}
        }
    }
}

fn joiners(stage: &Stage) -> impl Iterator<Item = &Node> {
    stage.nodes.iter().filter(|node| node.member.is_joiner())
}

fn start_joiners(stage: &mut Stage) -> Result<()> {
    let elapsed = Duration::from_millis(now_ms().saturating_sub(stage.part.clock_ms));
    start_where(stage, |node| {
        node.record.starts == 0
            && matches!(node.member.role, Role::Joiner(_, start) if start <= elapsed)
    })
}

/// How far the first joiner would be at the speed of its link. A machine without joiners goes by
/// this.
fn estimated_progress(stage: &Stage) -> f64 {
    let elapsed = now_ms().saturating_sub(stage.part.clock_ms) as f64 / 1e3;
    let bytes = stage.scenario().joiners.iter().filter_map(|group| {
        Some((elapsed - group.start.as_secs_f64()) * wire_rate(stage.scenario(), group)?)
    });
    bytes.fold(f64::MIN, f64::max) / stage.flat_bytes.max(1) as f64
}

fn is_over(stage: &Stage, deadline_ms: u64) -> bool {
    let linger_ms = stage.scenario().linger.as_millis() as u64;
    if stage.scenario().expect == Expect::Syncing {
        return now_ms() >= deadline_ms;
    }
    // It cannot know when the joiners of other machines are done.
    if stage.part.run.machines > 1 && joiners(stage).next().is_none() {
        return now_ms() >= deadline_ms + linger_ms;
    }
    let ends = joiners(stage).filter(|node| !has_crashed(node));
    let ends: Option<Vec<_>> = ends.map(|node| Some(node.record.joined.as_ref()?.at_ms)).collect();
    let last_ms = ends.map(|ends| ends.into_iter().fold(stage.part.clock_ms, u64::max));
    now_ms() >= last_ms.map_or(deadline_ms, |last_ms| last_ms + linger_ms)
}

fn has_crashed(node: &Node) -> bool {
    node.record.starts > 0 && node.running.is_none() && !node.faults.iter().any(|f| f.kills())
}

fn is_recovering(node: &Node) -> bool {
    node.record.joined.is_some()
        && node.running.is_some()
        && node.faults.is_empty()
        && node.lifted_ms.is_some()
}

/// When the things that are not done every tick are next due.
#[derive(Default)]
struct Rounds {
    measure_ms: u64,
    save_ms: u64,
}

impl Rounds {
    /// Waits a tick, and takes note of what has happened.
    fn next(&mut self, stage: &mut Stage) -> Result<()> {
        stage.signal.tick()?;
        notice_crashes(stage)?;
        strikes::advance_backups(stage)?;
        for node in &mut stage.nodes {
            if node.take_arrival(&stage.crew) {
                stage.view.arrived(&node.record);
                self.measure_ms = 0;
            }
        }
        let now_ms = now_ms();
        if now_ms >= self.measure_ms {
            self.measure_ms = now_ms + MEASURE_MS;
            measure(stage)?;
            measure_folders(stage);
        }
        if now_ms >= self.save_ms && stage.part.run.machines > 1 {
            self.save_ms = now_ms + SAVE_MS;
            stage.save()?;
        }
        Ok(())
    }
}

fn notice_crashes(stage: &mut Stage) -> Result<()> {
    while let Some(crash) = stage.nodes.iter_mut().find_map(|node| node.crash(&stage.crew)) {
        stage.view.say(&crash);
        stage.part.failures.push(crash);
        stage.publish_nodes()?;
    }
    Ok(())
}

/// This asks the kernel about every file of every node.
fn measure_folders(stage: &mut Stage) {
    let now_ms = now_ms();
    let honest = stage.nodes.iter().filter(|node| node.member.is_larkspur());
    let disk_bytes = honest.map(Node::disk_bytes).max().unwrap_or(0);
    stage.part.largest_folder.push((now_ms, disk_bytes));
}

fn measure(stage: &mut Stage) -> Result<()> {
    let Stage { nodes, part, crew, flat_bytes, .. } = stage;
    let (now_ms, mut cpu_seconds, mut progress) = (now_ms(), 0.0, serde_json::Map::new());
    let minute = now_ms.saturating_sub(part.clock_ms) / 60_000;
    let mut peer_is_ready = false;
    for node in nodes.iter_mut().filter(|node| node.member.is_larkspur()) {
        node.measure(crew);
        node.sample_memory(minute as usize);
        node.sample(now_ms);
        if node.member.is_joiner() {
            node.note_standing(now_ms);
            let id = larkspur_net::node_id(&node.member.key.public_key()).to_string();
            progress.insert(id, node.progress(crew, *flat_bytes).min(1.0).into());
            continue;
        }
        cpu_seconds += node.record.figures.cpu_seconds;
        let untouched = !part.strikes.iter().any(|strike| strike.node == node.member.name);
        peer_is_ready |= untouched && node.is_ready(now_ms);
        if let Some(sight) = node.sight().filter(|_| untouched) {
            let last_ms = part.last_seen_at.entry(sight.number.unwrap_or_default()).or_default();
            *last_ms = sight.at_ms.max(*last_ms);
            if let Some(number) = sight.number {
                node.record.first_seen_at.entry(number).or_insert(sight.number_since_ms);
            }
        }
    }
    following::extend(&mut part.peer_was_ready, now_ms, peer_is_ready);
    part.serving_cpu.push((now_ms, cpu_seconds));
    if !progress.is_empty() {
        publish(&crew.launcher.progress(), &serde_json::Value::Object(progress).to_string())?;
    }
    stage.view.show(&stage.nodes);
    Ok(())
}
