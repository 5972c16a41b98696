//! The course of a run: the network comes up, the clock starts, the joiners join, and they are
//! audited.

use std::time::Duration;

use super::copy::PlainCopy;
use super::folder::publish;
use super::local_run::LocalRun;
use super::node::Node;
use super::startup::await_nodes;
use super::topology::{Role, wire_rate};
use super::{Result, audit, copy, now_ms, processors, strikes};
use crate::report::count;
use crate::report::following;
use crate::scenario::Expect;

/// On many machines, the time from the chain's start to the clock's: the first root crosses the
/// network.
const LEAD_MS: u64 = 3_000;
/// How often figures are taken, for the view and for faults and hoarders that go by progress.
const MEASURE_MS: u64 = 250;
/// How often the part is saved. It is what a power cut of this machine takes from the figures.
const SAVE_MS: u64 = 1_000;
/// How often the machine's cores are looked at. The kernel counts in hundredths of a second.
const PROCESSORS_MS: u64 = 1_000;
/// How long, even past the timeout, nodes get to recover from the last faults before the audit.
const RECOVERY_MS: u64 = 60_000;

/// Runs the scenario to its end, and leaves what happened in the local run's part.
pub(super) fn perform(local_run: &mut LocalRun, plain_copy: PlainCopy) -> Result<()> {
    let clock_ms = match local_run.part.run.start_ms {
        Some(start_ms) => raise_share(local_run, start_ms, plain_copy.length_on_many_machines())?,
        None => raise(local_run, plain_copy)?,
    };
    local_run.part.clock_ms = clock_ms;
    local_run.publish()?;
    local_run.view.start_clock(clock_ms);
    // What crossed a site's link before the clock, the plain copy above all, does not count.
    for site in 0..local_run.part.site_bytes.len() {
        local_run.env.links.take_site_bytes(site);
    }

    let deadline_ms = clock_ms + local_run.scenario().timeout.as_millis() as u64;
    let mut rounds = Rounds::default();
    while !is_over(local_run, deadline_ms) {
        start_joiners(local_run)?;
        strikes::advance(local_run, estimated_progress(local_run))?;
        rounds.next(local_run)?;
    }
    strikes::lift_all(local_run)?;
    let deadline_ms = deadline_ms.max(now_ms() + RECOVERY_MS);
    let expect = local_run.scenario().expect;
    let is_busy = |node: &Node| {
        let is_about_to_answer = !node.comebacks.is_empty() && node.is_ready(now_ms());
        is_recovering(node, expect) || is_about_to_answer || node.backup.is_some()
    };
    while local_run.nodes.iter().any(is_busy) && now_ms() < deadline_ms {
        rounds.next(local_run)?;
    }

    measure(local_run)?;
    for node in local_run.nodes.iter_mut().filter(|node| is_recovering(node, expect)) {
        node.record.unsynced_since_ms = node.lifted_ms;
    }
    measure_folders(local_run);
    local_run.part.relay_cpu_seconds = local_run.relays.cpu_seconds();
    if let Some(complaints) = local_run.relays.complaints() {
        local_run.part.failures.push(format!("the lab's relay lost connections: {complaints}"));
    }
    local_run.view.clear();
    audit::audit(local_run)?;
    local_run.part.finished = true;
    local_run.save()
}

/// Brings the network up, and keeps it until a signal comes.
pub(super) fn stand_by(local_run: &mut LocalRun) -> Result<()> {
    let clock_ms = raise(local_run, PlainCopy::Unasked)?;
    local_run.publish()?;
    local_run.view.start_clock(clock_ms);
    let network = local_run.env.launcher.folder.public("network.toml");
    println!("The network is up until Ctrl-C. To join it:");
    println!("  larkspur run --network {} --datadir DIR", network.display());
    loop {
        local_run.signal.tick()?;
        notice_crashes(local_run)?;
    }
}

/// Starts the peers and then the chain, so that no peer misses a block. Returns once all follow.
fn raise(local_run: &mut LocalRun, plain_copy: PlainCopy) -> Result<u64> {
    copy::take_from_peers(local_run, plain_copy)?;
    start_where(local_run, |node| matches!(node.member.role, Role::Peer(_)))?;
    await_nodes(local_run, "come up", |local_run, node| {
        node.observation().is_some() || local_run.env.launcher.tally(&node.member).exists()
    })?;
    start_where(local_run, |node| matches!(node.member.role, Role::Chain))?;
    await_nodes(local_run, "follow the chain", |local_run, node| match node.member.role {
        Role::Chain => {
            local_run.chain().iter().any(|entry| entry.number > local_run.scenario().past_blocks())
        }
        _ => {
            !node.member.is_honest_peer()
                || node.observation().is_some_and(|observation| observation.synced())
        }
    })?;
    let peers = local_run.nodes.iter().filter(|node| matches!(node.member.role, Role::Peer(_)));
    local_run.view.say(&format!("Up: the chain and {}", count(peers.count() as u64, "peer")));
    ask_for_missed_blocks(local_run);
    Ok(now_ms())
}

/// A node gives up old blocks to stay within its size limit, so the report says whether the peers have them.
fn ask_for_missed_blocks(local_run: &mut LocalRun) {
    let scenario = local_run.scenario();
    if scenario.chain.missed_blocks == 0 {
        return;
    }
    let oldest = u64::from(scenario.state.ageing_blocks()) + 1;
    let mut peers = local_run.nodes.iter().filter(|node| node.member.is_honest_peer());
    let is_served = peers.any(|peer| local_run.env.checker.sends_block(&peer.member.name, oldest));
    local_run.part.missed_blocks_served = Some(is_served);
}

/// As [`raise`], but by the clock, since machines cannot wait for each other.
fn raise_share(local_run: &mut LocalRun, start_ms: u64, plain_copy: Duration) -> Result<u64> {
    let chain_ms = start_ms + plain_copy.as_millis() as u64;
    let clock_ms = chain_ms + LEAD_MS;
    local_run.part.clock_ms = clock_ms;
    strikes::note_outage(local_run);
    local_run.save()?;
    copy::offer(local_run, plain_copy)?;
    start_where(local_run, |node| {
        matches!(node.member.role, Role::Peer(_)) || node.record.starts > 0
    })?;
    strikes::restore(local_run)?;
    let early = start_ms as f64 / 1e3 - now_ms() as f64 / 1e3;
    let when = if early < 0.0 { "ago" } else { "from now" };
    let (nodes, off) = (count(local_run.nodes.len() as u64, "node"), early.abs());
    local_run.view.say(&format!("{nodes} here; the start time is {off:.0} s {when}"));

    wait_until(local_run, start_ms)?;
    copy::take(local_run, Duration::from_millis(chain_ms.saturating_sub(now_ms())));
    wait_until(local_run, chain_ms)?;
    start_where(local_run, |node| {
        matches!(node.member.role, Role::Chain) && node.record.starts == 0
    })?;
    wait_until(local_run, clock_ms)?;
    Ok(clock_ms)
}

fn wait_until(local_run: &LocalRun, time_ms: u64) -> Result<()> {
    while now_ms() < time_ms {
        local_run.signal.tick()?;
    }
    Ok(())
}

fn start_where(local_run: &mut LocalRun, due: impl Fn(&Node) -> bool) -> Result<()> {
    let mut started = false;
    for node in local_run.nodes.iter_mut().filter(|node| due(node)) {
        node.start(&local_run.env)?;
        started = true;
    }
    if started && local_run.view.has_clock() { local_run.publish_nodes() } else { Ok(()) }
}

fn joiners(local_run: &LocalRun) -> impl Iterator<Item = &Node> {
    local_run.nodes.iter().filter(|node| node.member.is_joiner())
}

fn start_joiners(local_run: &mut LocalRun) -> Result<()> {
    let elapsed = Duration::from_millis(now_ms().saturating_sub(local_run.part.clock_ms));
    start_where(local_run, |node| {
        node.record.starts == 0 && node.member.start().is_some_and(|start| start <= elapsed)
    })
}

/// How far the first joiner would be at the speed of its link. A machine without joiners goes by
/// this.
fn estimated_progress(local_run: &LocalRun) -> f64 {
    let elapsed = now_ms().saturating_sub(local_run.part.clock_ms) as f64 / 1e3;
    let bytes = local_run.scenario().joiners.iter().filter_map(|group| {
        Some((elapsed - group.start.as_secs_f64()) * wire_rate(local_run.scenario(), group)?)
    });
    bytes.fold(f64::MIN, f64::max) / local_run.flat_bytes.max(1) as f64
}

fn is_over(local_run: &LocalRun, deadline_ms: u64) -> bool {
    let linger_ms = local_run.scenario().linger.as_millis() as u64;
    if local_run.scenario().expect == Expect::Syncing {
        return now_ms() >= deadline_ms;
    }
    // It cannot know when the joiners of other machines are done.
    if local_run.part.run.machines > 1 && joiners(local_run).next().is_none() {
        return now_ms() >= deadline_ms + linger_ms;
    }
    let ends = joiners(local_run).filter(|node| !has_crashed(node));
    let ends: Option<Vec<_>> = ends.map(|node| Some(node.record.joined.as_ref()?.at_ms)).collect();
    let last_ms = ends.map(|ends| ends.into_iter().fold(local_run.part.clock_ms, u64::max));
    now_ms() >= last_ms.map_or(deadline_ms, |last_ms| last_ms + linger_ms)
}

fn has_crashed(node: &Node) -> bool {
    node.record.starts > 0
        && node.record.left_ms.is_none()
        && node.running.is_none()
        && !node.faults.iter().any(|f| f.kills())
}

/// Whether it should be synced, and has not been since its last fault.
fn is_recovering(node: &Node, expect: Expect) -> bool {
    let is_peer = node.member.is_larkspur() && !node.member.is_joiner();
    (node.record.joined.is_some() || (is_peer && expect == Expect::Synced))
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
    fn next(&mut self, local_run: &mut LocalRun) -> Result<()> {
        local_run.signal.tick()?;
        notice_crashes(local_run)?;
        strikes::advance_backups(local_run)?;
        strikes::note_comebacks(local_run);
        let mut has_one_left = false;
        for node in &mut local_run.nodes {
            if node.take_arrival(&local_run.env) {
                local_run.view.arrived(&node.record);
                has_one_left |= node.record.left_ms.is_some();
                self.measure_ms = 0;
            }
        }
        if has_one_left {
            local_run.publish_nodes()?;
        }
        let now_ms = now_ms();
        if now_ms >= self.measure_ms {
            self.measure_ms = now_ms + MEASURE_MS;
            measure(local_run)?;
            measure_folders(local_run);
        }
        if now_ms >= self.save_ms && local_run.part.run.machines > 1 {
            self.save_ms = now_ms + SAVE_MS;
            local_run.save()?;
        }
        Ok(())
    }
}

fn notice_crashes(local_run: &mut LocalRun) -> Result<()> {
    local_run.check_hardware()?;
    while let Some(crash) = local_run.nodes.iter_mut().find_map(|node| node.crash(&local_run.env)) {
        local_run.view.say(&crash);
        local_run.part.failures.push(crash);
        local_run.publish_nodes()?;
    }
    Ok(())
}

/// This asks the kernel about every file of every node. Four times a second, that takes 2.5% of a small
/// machine with eight nodes.
fn measure_folders(local_run: &mut LocalRun) {
    let now_ms = now_ms();
    let honest = local_run.nodes.iter().filter(|node| node.member.is_larkspur());
    let disk_bytes = honest.map(Node::disk_bytes).max().unwrap_or(0);
    local_run.part.largest_folder.push((now_ms, disk_bytes));
}

/// No fault is a reason for one honest node to drop another as a liar.
fn notice_slander(local_run: &mut LocalRun) {
    let LocalRun { nodes, part, env, .. } = local_run;
    for node in nodes.iter() {
        let liars = node.observation().map(|it| it.liars).unwrap_or_default();
        for name in liars.iter().filter_map(|liar| env.honest_names.get(&liar.id)) {
            let failure = format!("{} has called {name} a liar, which is honest", node.member.name);
            if !part.failures.contains(&failure) {
                part.failures.push(failure);
            }
        }
    }
}

fn measure(local_run: &mut LocalRun) -> Result<()> {
    notice_slander(local_run);
    let LocalRun { nodes, part, env, flat_bytes, .. } = local_run;
    let (now_ms, mut cpu_seconds, mut progress) = (now_ms(), 0.0, serde_json::Map::new());
    let minute = now_ms.saturating_sub(part.clock_ms) / 60_000;
    let (mut peer_is_ready, mut bytes_out) = (false, 0);
    let mut device_reads = 0;
    for node in nodes.iter_mut().filter(|node| node.member.is_larkspur()) {
        node.measure(env);
        node.sample_memory(minute as usize);
        node.sample(now_ms);
        if node.member.is_joiner() {
            node.note_standing(now_ms);
            let id = larkspur_net::node_id(&node.member.key.public_key()).to_string();
            progress.insert(id, node.progress(env, *flat_bytes).min(1.0).into());
            continue;
        }
        cpu_seconds += node.record.figures.cpu_seconds;
        bytes_out += node.record.figures.bytes_out;
        device_reads += node.record.figures.device_reads.unwrap_or(0);
        let untouched = !part.strikes.iter().any(|strike| strike.node == node.member.name);
        peer_is_ready |= untouched && node.is_ready(now_ms);
        if let Some(observation) = node.observation().filter(|_| untouched) {
            let last_ms =
                part.last_seen_at.entry(observation.number.unwrap_or_default()).or_default();
            *last_ms = observation.at_ms.max(*last_ms);
        }
        node.note_heads();
    }
    following::extend(&mut part.peer_was_ready, now_ms, peer_is_ready);
    if part.processors.last().is_none_or(|(at_ms, _)| now_ms >= at_ms + PROCESSORS_MS) {
        part.processors.push((now_ms, processors::of_machine()));
    }
    part.serving_cpu.push((now_ms, cpu_seconds));
    part.serving_bytes_out.push((now_ms, bytes_out));
    part.serving_device_reads.push((now_ms, device_reads));
    part.watched_until_ms = now_ms;
    for (site, [bytes_in, bytes_out]) in part.site_bytes.iter_mut().enumerate() {
        let [entered, left] = env.links.take_site_bytes(site);
        *bytes_in += entered;
        *bytes_out += left;
    }
    if !progress.is_empty() {
        publish(&env.launcher.progress(), &serde_json::Value::Object(progress).to_string())?;
    }
    local_run.view.show(&local_run.nodes);
    Ok(())
}
