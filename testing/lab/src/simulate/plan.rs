//! A scenario as a plan for the simulator. What that cannot do is refused, with the name of the key.

use larkspur_simulator::many::{Access, Fault, MAX_MACHINES, Machine, Plan};
use larkspur_sync::RollForward;

use super::Options;
use crate::link::Addresses;
use crate::runner::topology::{Member, Role};
use crate::scenario::{Action, Error, Rate, Scenario};

/// The mean size of a change in a block, with mixed values.
const CHANGE_BYTES: usize = 67;

fn unsupported(key: impl Into<String>) -> Error {
    Error::Key { key: key.into(), why: "is not simulated; `larkspur-lab run` has it".into() }
}

pub(super) fn plan(
    scenario: &Scenario,
    members: &[Member],
    options: &Options,
) -> Result<Plan, Error> {
    if members.len() > MAX_MACHINES {
        let why = format!("at most {MAX_MACHINES} nodes are simulated");
        return Err(Error::Key { key: "count".into(), why });
    }
    scenario.refuse_real_machines()?;
    if scenario.node.fresh_intervals.is_some() {
        return Err(unsupported("node.fresh_intervals"));
    }
    let addresses = Addresses::new(0).with_public(members.iter().map(|member| member.public));
    let mut plan =
        Plan::new(scenario.seed, scenario.state.clone(), scenario.chain.clone(), Vec::new());
    for member in members {
        let Some(mut machine) = machine(scenario, member, options)? else { continue };
        machine.ip = Some(addresses.public_ip(member.place));
        plan.machines.push(machine);
    }
    let rate = |rate: Option<Rate>| rate.map(Rate::bytes_per_second);
    let sites = scenario.sites.iter();
    plan.sites =
        sites.map(|it| Access { uplink: rate(it.uplink), downlink: rate(it.downlink) }).collect();
    if let Some(strategy) = scenario.peers.iter().find_map(|group| group.strategy.clone()) {
        plan.gang = strategy;
    }
    let left_out = plan.chain.changes_per_root.saturating_sub(options.changes.unwrap_or(u32::MAX));
    plan.chain.changes_per_root -= left_out;
    plan.padding_bytes = left_out as usize * CHANGE_BYTES;
    plan.buffer = options.buffer;
    plan.shared_cores = options.shared_cores;
    plan.is_paced = !options.unpaced;
    plan.shrink(options.shrink);
    Ok(plan)
}

/// The chain is no machine of the plan.
fn machine(
    scenario: &Scenario,
    member: &Member,
    options: &Options,
) -> Result<Option<Machine>, Error> {
    if member.program().is_some() {
        return Err(unsupported("program"));
    }
    let shape = member.shape();
    let common = Machine {
        joins_at: member.start(),
        has_first_state: member.has_first_state(),
        is_reachable: member.is_reachable(),
        access: Access { uplink: shape.uplink, downlink: shape.downlink },
        site: shape.site,
        round_trip: shape.rtt,
        cores: member.hardware().cores.map_or(options.cores, f64::from),
        checkpoint_bytes: scenario.node.checkpoint_bytes,
        checkpoint_interval: scenario.node.checkpoint_interval,
        ..Machine::default()
    };
    Ok(Some(match &member.role {
        Role::Chain => return Ok(None),
        Role::Peer(group) => Machine {
            behaviour: group.behaviour,
            turns_after: group.turns_after,
            max_peers: scenario.serving_slots() as usize,
            retained_roots: group.retained_roots,
            roll_forward: roll_forward(&group.args)?,
            ..common
        },
        Role::Joiner(group, _) if group.disk_rate.is_some() => {
            return Err(unsupported("disk_rate"));
        }
        Role::Joiner(group, _) | Role::BadJoiner(group, _) => Machine {
            behaviour: group.behaviour,
            stays: group.stays,
            cores: group.cores.map_or(options.cores, f64::from),
            max_peers: group.max_peers as usize,
            checkpoint_bytes: scenario.checkpoint_bytes(group),
            roll_forward: roll_forward(&group.args)?,
            ..common
        },
    }))
}

fn roll_forward(args: &[String]) -> Result<RollForward, Error> {
    match args.join("=").as_str() {
        "" | "--roll-forward=always" => Ok(RollForward::Always),
        "--roll-forward=never" => Ok(RollForward::Never),
        _ => Err(unsupported(format!("args = {args:?}"))),
    }
}

pub(super) fn faults(scenario: &Scenario) -> Result<Vec<Fault>, Error> {
    let faults = (0..).zip(&scenario.faults).map(|(number, fault)| match fault.action {
        Action::Kill => Ok(Fault::Kill),
        Action::PowerLoss => Ok(Fault::PowerLoss),
        Action::Wipe => Ok(Fault::Wipe),
        Action::Pause => Ok(Fault::Pause),
        Action::Cut => Ok(Fault::Cut),
        Action::Partition => Ok(Fault::Partition(number)),
        action => Err(unsupported(format!("faults[{number}].do = \"{action}\""))),
    });
    faults.collect()
}
