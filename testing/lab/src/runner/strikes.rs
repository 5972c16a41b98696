//! Carries out the faults that the schedule says are due, on the nodes of this machine.

use std::time::Duration;

use super::comeback::Comeback;
use super::local_run::LocalRun;
use super::node::Node;
use super::schedule::Due;
use super::{Context, Result, now_ms};
use crate::report::InjectedFault;
use crate::scenario::Action;

/// Strikes and lifts what is due. `estimate` is the joiners' progress, for a machine that has none.
pub(super) fn advance(local_run: &mut LocalRun, estimate: f64) -> Result<()> {
    let all = due(local_run, estimate);
    for due in &all {
        let (Due::Copy { fault, node } | Due::InjectedFault { fault, node }) = *due;
        let Some(node) = local_run.nodes.iter_mut().find(|here| here.member.place == node) else {
            continue;
        };
        let name = node.member.name.clone();
        if let Due::Copy { .. } = due {
            node.take_copy(fault, &local_run.env).trying(format!("copy the disk of {name}"))?;
        } else {
            let action = local_run.part.run.scenario.faults[fault].action;
            let mut strike = InjectedFault::new(Some(fault), name, action);
            if action == Action::Partition {
                strike.side = all.iter().filter_map(|due| due.victim_of(fault)).collect();
            }
            local_run.part.strikes.push(strike);
        }
    }
    for number in 0..local_run.part.strikes.len() {
        let strike = &local_run.part.strikes[number];
        if end_of(local_run, strike).is_some_and(|end_ms| now_ms() >= end_ms) {
            lift(local_run, number)?;
        } else if strike.struck_ms.is_none()
            && victim(&mut local_run.nodes, strike).is_open_to(strike.action)
        {
            apply(local_run, number)?;
        }
    }
    Ok(())
}

/// Goes on with the backups that are under way. A backup lasts until it has been verified.
pub(super) fn advance_backups(local_run: &mut LocalRun) -> Result<()> {
    let strikes = local_run.part.strikes.iter_mut();
    for strike in strikes.filter(|it| it.action == Action::Backup && it.is_in_force()) {
        let what = format!("backup of {}", strike.node);
        let node = victim(&mut local_run.nodes, strike);
        if let Some(effect) =
            node.advance_backup(&local_run.env).trying(format!("make a {what}"))?
        {
            local_run.view.fault(&what, Some(effect));
            (strike.effect, strike.lifted_ms) = (Some(effect.into()), Some(now_ms()));
        }
    }
    Ok(())
}

/// Writes down which nodes have answered again after their faults.
pub(super) fn note_comebacks(local_run: &mut LocalRun) {
    for node in &mut local_run.nodes {
        node.comebacks.retain(|comeback| {
            let answered_ms = comeback.answered_ms();
            local_run.part.strikes[comeback.strike].answered_ms = answered_ms;
            answered_ms.is_none()
        });
    }
}

/// Lifts at once every fault that was going to be lifted.
pub(super) fn lift_all(local_run: &mut LocalRun) -> Result<()> {
    for number in 0..local_run.part.strikes.len() {
        if end_of(local_run, &local_run.part.strikes[number]).is_some() {
            lift(local_run, number)?;
        }
    }
    Ok(())
}

/// If the run is being resumed, writes down that every node was down since the part was saved.
pub(super) fn note_outage(local_run: &mut LocalRun) {
    let saved_ms = local_run.part.saved_ms;
    for node in local_run.nodes.iter_mut().filter(|node| node.record.starts > 0) {
        node.lifted_ms = Some(now_ms());
        local_run.part.strikes.push(InjectedFault {
            struck_ms: saved_ms,
            lifted_ms: node.lifted_ms,
            effect: Some("its machine or its lab was down".into()),
            ..InjectedFault::new(None, node.member.name.clone(), Action::PowerLoss)
        });
    }
}

/// Applies again the faults that were in force when a resumed run was saved.
pub(super) fn restore(local_run: &mut LocalRun) -> Result<()> {
    for number in 0..local_run.part.strikes.len() {
        if local_run.part.strikes[number].is_in_force() {
            apply(local_run, number)?;
        }
    }
    Ok(())
}

fn due(local_run: &mut LocalRun, estimate: f64) -> Vec<Due> {
    let LocalRun { nodes, part, env, topology, flat_bytes, .. } = local_run;
    let furthest = |among: &dyn Fn(usize) -> bool| {
        let joiners =
            nodes.iter().filter(|node| node.member.is_joiner() && among(node.member.place));
        // One that has not started has not reached even 0%.
        let share = |node: &Node| {
            if node.record.starts > 0 { node.progress(env, *flat_bytes) } else { -1.0 }
        };
        joiners.map(share).reduce(f64::max)
    };
    let progress = |victims: &[usize]| {
        furthest(&|place| victims.contains(&place))
            .or_else(|| furthest(&|_| true))
            .unwrap_or(estimate)
    };
    let elapsed = Duration::from_millis(now_ms().saturating_sub(part.clock_ms));
    part.schedule.advance(&part.run.scenario, topology, elapsed, progress)
}

/// When a strike that is in force is to be lifted.
fn end_of(local_run: &LocalRun, strike: &InjectedFault) -> Option<u64> {
    if !strike.is_in_force() || strike.action == Action::Backup {
        return None;
    }
    let lasts = local_run.scenario().faults[strike.fault?].lasts?;
    Some(strike.struck_ms? + lasts.as_millis() as u64)
}

fn victim<'a>(nodes: &'a mut [Node], strike: &InjectedFault) -> &'a mut Node {
    let node = nodes.iter_mut().find(|node| node.member.name == strike.node);
    node.expect("a part has strikes only on its own nodes")
}

fn apply(local_run: &mut LocalRun, number: usize) -> Result<()> {
    let strike = &mut local_run.part.strikes[number];
    strike.struck_ms.get_or_insert_with(now_ms);
    let what = format!("{} {}", strike.action, strike.node);
    let node = victim(&mut local_run.nodes, strike);
    if strike.action == Action::Backup {
        return node.begin_backup(number, &local_run.env).trying(&what);
    }
    let effect = node.strike(strike, &local_run.env);
    strike.effect = effect.trying(&what)?;
    local_run.view.fault(&what, strike.effect.as_deref());
    if strike.action.kills() { local_run.publish_nodes() } else { Ok(()) }
}

fn lift(local_run: &mut LocalRun, number: usize) -> Result<()> {
    let strike = &mut local_run.part.strikes[number];
    let what = format!("undo {} {}", strike.action, strike.node);
    let node = victim(&mut local_run.nodes, strike);
    let effect =
        node.lift(strike.action, strike.fault.unwrap_or_default(), &local_run.env).trying(&what)?;
    local_run.view.fault(&what, effect.as_deref());
    strike.effect = effect.or(strike.effect.take());
    strike.lifted_ms = Some(now_ms());
    if node.member.is_honest_peer()
        || node.record.joined.as_ref().is_some_and(|it| Some(it.at_ms) <= strike.struck_ms)
    {
        strike.was_synced = true;
        let http = local_run.env.launcher.addresses.http(node.member.place);
        node.comebacks.push(Comeback::watch(number, http, local_run.env.checker.reads()));
    }
    if strike.action.kills() {
        node.start(&local_run.env)?;
        local_run.publish_nodes()?;
    }
    Ok(())
}
