//! Carries out the faults that the schedule says are due, on the nodes of this machine.

use std::time::Duration;

use super::node::Node;
use super::schedule::Due;
use super::stage::Stage;
use super::{Result, Trying, now_ms};
use crate::report::Strike;
use crate::scenario::Action;

/// Strikes and lifts what is due. `estimate` is the joiners' progress, for a machine that has none.
pub(super) fn advance(stage: &mut Stage, estimate: f64) -> Result<()> {
    for due in due(stage, estimate) {
        let (Due::Copy { fault, node } | Due::Strike { fault, node }) = due;
        let Some(node) = stage.nodes.iter_mut().find(|here| here.member.place == node) else {
            continue;
        };
        let name = node.member.name.clone();
        if let Due::Copy { .. } = due {
            node.take_copy(fault, &stage.crew).trying(format!("copy the disk of {name}"))?;
        } else {
            let action = stage.part.run.scenario.faults[fault].action;
            stage.part.strikes.push(Strike::new(Some(fault), name, action));
        }
    }
    for number in 0..stage.part.strikes.len() {
        let strike = &stage.part.strikes[number];
        if end_of(stage, strike).is_some_and(|end_ms| now_ms() >= end_ms) {
            lift(stage, number)?;
        } else if strike.struck_ms.is_none()
            && victim(&mut stage.nodes, strike).is_open_to(strike.action)
        {
            apply(stage, number)?;
        }
    }
    Ok(())
}

/// Goes on with the backups that are under way. A backup lasts until it has been verified.
pub(super) fn advance_backups(stage: &mut Stage) -> Result<()> {
    let strikes = stage.part.strikes.iter_mut();
    for strike in strikes.filter(|it| it.action == Action::Backup && it.is_in_force()) {
        let what = format!("backup of {}", strike.node);
        let node = victim(&mut stage.nodes, strike);
        if let Some(effect) = node.advance_backup(&stage.crew).trying(format!("make a {what}"))? {
            stage.view.fault(&what, Some(effect));
            (strike.effect, strike.lifted_ms) = (Some(effect.into()), Some(now_ms()));
        }
    }
    Ok(())
}

/// Lifts at once every fault that was going to be lifted.
pub(super) fn lift_all(stage: &mut Stage) -> Result<()> {
    for number in 0..stage.part.strikes.len() {
        if end_of(stage, &stage.part.strikes[number]).is_some() {
            lift(stage, number)?;
        }
    }
    Ok(())
}

/// If the run is being resumed, writes down that every node was down since the part was saved.
pub(super) fn note_outage(stage: &mut Stage) {
    let saved_ms = stage.part.saved_ms;
    for node in stage.nodes.iter_mut().filter(|node| node.record.starts > 0) {
        node.lifted_ms = Some(now_ms());
        stage.part.strikes.push(Strike {
            struck_ms: saved_ms,
            lifted_ms: node.lifted_ms,
            effect: Some("its machine or its lab was down".into()),
            ..Strike::new(None, node.member.name.clone(), Action::PowerLoss)
        });
    }
}

/// Applies again the faults that were in force when a resumed run was saved.
pub(super) fn restore(stage: &mut Stage) -> Result<()> {
    for number in 0..stage.part.strikes.len() {
        if stage.part.strikes[number].is_in_force() {
            apply(stage, number)?;
        }
    }
    Ok(())
}

fn due(stage: &mut Stage, estimate: f64) -> Vec<Due> {
    let Stage { nodes, part, crew, topology, flat_bytes, .. } = stage;
    let furthest = |among: &dyn Fn(usize) -> bool| {
        let joiners =
            nodes.iter().filter(|node| node.member.is_joiner() && among(node.member.place));
        // One that has not started has not reached even 0%.
        let share = |node: &Node| {
            if node.record.starts > 0 { node.progress(crew, *flat_bytes) } else { -1.0 }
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
fn end_of(stage: &Stage, strike: &Strike) -> Option<u64> {
    if !strike.is_in_force() || strike.action == Action::Backup {
        return None;
    }
    let lasts = stage.scenario().faults[strike.fault?].lasts?;
    Some(strike.struck_ms? + lasts.as_millis() as u64)
}

fn victim<'a>(nodes: &'a mut [Node], strike: &Strike) -> &'a mut Node {
    let node = nodes.iter_mut().find(|node| node.member.name == strike.node);
    node.expect("a part has strikes only on its own nodes")
}

fn apply(stage: &mut Stage, number: usize) -> Result<()> {
    let strike = &mut stage.part.strikes[number];
    strike.struck_ms.get_or_insert_with(now_ms);
    let what = format!("{} {}", strike.action, strike.node);
    let node = victim(&mut stage.nodes, strike);
    if strike.action == Action::Backup {
        return node.begin_backup(number, &stage.crew).trying(&what);
    }
    let effect = node.strike(strike.action, &stage.crew);
    strike.effect = effect.trying(&what)?;
    stage.view.fault(&what, strike.effect.as_deref());
    if strike.action.kills() { stage.publish_nodes() } else { Ok(()) }
}

fn lift(stage: &mut Stage, number: usize) -> Result<()> {
    let strike = &mut stage.part.strikes[number];
    let what = format!("undo {} {}", strike.action, strike.node);
    let node = victim(&mut stage.nodes, strike);
    let effect =
        node.lift(strike.action, strike.fault.unwrap_or_default(), &stage.crew).trying(&what)?;
    stage.view.fault(&what, effect.as_deref());
    strike.effect = effect.or(strike.effect.take());
    strike.lifted_ms = Some(now_ms());
    if strike.action.kills() {
        node.start(&stage.crew)?;
        stage.publish_nodes()?;
    }
    Ok(())
}
