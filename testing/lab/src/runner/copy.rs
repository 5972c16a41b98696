//! Who takes the plain copy from whom.
//!
//! It goes to the first joiner's machine. Through the lab's links, one connection from the first
//! machine fills the joiner's downlink. On a real path with delay and loss it would not, so a direct
//! run copies from as many honest peers' machines at once as the joiner may have peers.

use std::collections::BTreeSet;
use std::time::Duration;

use super::stage::Stage;
use super::topology::Role;
use super::{Result, Trying};

/// The two ends, by their places, which come after the topology's.
struct Ends {
    sources: Vec<usize>,
    sink: usize,
    sink_machine: usize,
    /// The source that is on this machine.
    own_source: Option<usize>,
}

/// None if there is nobody to copy.
fn ends(stage: &Stage) -> Option<Ends> {
    let joiner = stage.topology.iter().find(|member| member.is_joiner())?;
    let Role::Joiner(group, _) = &joiner.role else { return None };
    let after = stage.topology.last()?.place + 1;
    let (machines, sink) = if stage.crew.launcher.addresses.is_direct() {
        let honest = stage.topology.iter().filter(|member| member.is_honest_peer());
        let machines = honest.take(group.max_peers as usize).map(|member| member.machine);
        (machines.collect(), after + joiner.machine)
    } else {
        (BTreeSet::from([0]), after + 1)
    };
    Some(Ends {
        sources: machines.iter().map(|machine| after + machine).collect(),
        sink,
        sink_machine: joiner.machine,
        own_source: machines.get(&stage.part.machine).map(|machine| after + machine),
    })
}

/// Offers the copy, if this machine is one of its sources.
pub(super) fn offer(stage: &Stage, length: Duration) -> Result<()> {
    match ends(stage).and_then(|ends| ends.own_source) {
        Some(source) if !length.is_zero() => {
            stage.crew.links.offer_copies(source, 2 * length).trying("offer a plain copy")
        }
        _ => Ok(()),
    }
}

/// Measures the copy, if the first joiner is here. The report shows whether there was one.
pub(super) fn take(stage: &mut Stage, length: Duration) {
    let Some(ends) = ends(stage) else { return };
    if length.is_zero() || ends.sink_machine != stage.part.machine || ends.sources.is_empty() {
        return;
    }
    match stage.crew.links.copy(&ends.sources, ends.sink, length) {
        Ok(copy) => stage.part.plain_copy = Some(copy),
        Err(error) => stage.view.say(&format!("The plain copy failed: {error}")),
    }
}
