//! Who takes the plain copy from whom.
//!
//! On one machine it goes over the first joiner's link, with a stream over the link of each honest peer.
//!
//! On many it goes to the first joiner's machine. Through the lab's links, one connection from the first
//! machine fills the joiner's downlink. On a real path with delay and loss it would not, so a direct
//! run copies from as many honest peers' machines at once as the joiner may have peers.

use std::collections::BTreeSet;
use std::time::Duration;

use super::local_run::LocalRun;
use super::topology::Role;
use super::{Context, Result};
use crate::link::Extent;

/// How long the machines of a run copy, unless they are told.
const FLEET_COPY: Duration = Duration::from_secs(10);

/// What `--plain-copy` asks for.
#[derive(Clone, Copy, Debug)]
pub(super) enum PlainCopy {
    Unasked,
    /// As many bytes as the flat state has.
    Whole,
    For(Duration),
}

impl PlainCopy {
    /// Machines cannot wait for each other, so their copy always has a fixed length.
    pub(super) fn length_on_many_machines(self) -> Duration {
        match self {
            Self::For(length) => length,
            Self::Unasked | Self::Whole => FLEET_COPY,
        }
    }
}

/// Measures the copy of a run on one machine, before its peers start.
pub(super) fn take_from_peers(local_run: &mut LocalRun, asked: PlainCopy) -> Result<()> {
    let extent = match asked {
        PlainCopy::Unasked | PlainCopy::For(Duration::ZERO) => return Ok(()),
        PlainCopy::Whole => Extent::Bytes(local_run.flat_bytes),
        PlainCopy::For(length) => Extent::Time(length),
    };
    let Some(Ends { mut sources, sink, .. }) = ends(local_run) else { return Ok(()) };
    let honest = local_run.topology.iter().filter(|member| member.is_honest_peer());
    if honest.clone().next().is_some() {
        sources = honest.map(|member| member.place).collect();
    }
    local_run.view.say("Timing a plain copy");
    let go_on = || local_run.signal.tick().is_ok();
    let copy = local_run.env.links.copy_from_each(&sources, sink, extent, go_on);
    local_run.signal.tick()?;
    local_run.part.plain_copy = Some(copy.trying("take a plain copy")?);
    Ok(())
}

/// The two ends, by their places, which come after the topology's.
struct Ends {
    sources: Vec<usize>,
    sink: usize,
    sink_machine: usize,
    /// The source that is on this machine.
    own_source: Option<usize>,
}

/// None if there is nobody to copy.
fn ends(local_run: &LocalRun) -> Option<Ends> {
    let joiner = local_run.topology.iter().find(|member| member.is_joiner())?;
    let Role::Joiner(group, _) = &joiner.role else { return None };
    let after = local_run.topology.last()?.place + 1;
    let (machines, sink) = if local_run.env.launcher.addresses.is_direct() {
        let honest = local_run.topology.iter().filter(|member| member.is_honest_peer());
        let machines = honest.take(group.max_peers as usize).map(|member| member.machine);
        (machines.collect(), after + joiner.machine)
    } else {
        (BTreeSet::from([0]), after + 1)
    };
    Some(Ends {
        sources: machines.iter().map(|machine| after + machine).collect(),
        sink,
        sink_machine: joiner.machine,
        own_source: machines.get(&local_run.part.machine).map(|machine| after + machine),
    })
}

/// Offers the copy, if this machine is one of its sources.
pub(super) fn offer(local_run: &LocalRun, length: Duration) -> Result<()> {
    match ends(local_run).and_then(|ends| ends.own_source) {
        Some(source) if !length.is_zero() => {
            local_run.env.links.offer_copies(source, 2 * length).trying("offer a plain copy")
        }
        _ => Ok(()),
    }
}

/// Measures the copy, if the first joiner is here. The report shows whether there was one.
pub(super) fn take(local_run: &mut LocalRun, length: Duration) {
    let Some(ends) = ends(local_run) else { return };
    if length.is_zero() || ends.sink_machine != local_run.part.machine || ends.sources.is_empty() {
        return;
    }
    match local_run.env.links.copy(&ends.sources, ends.sink, length) {
        Ok(copy) => local_run.part.plain_copy = Some(copy),
        Err(error) => local_run.view.say(&format!("The plain copy failed: {error}")),
    }
}
