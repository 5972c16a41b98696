//! Sets up this machine's share of a run: its folder, first state, links and nodes. None is started
//! yet.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use alloy_primitives::keccak256;
use larkspur_state::{FirstState, Genesis};
use rustix::process::Signal;
use serde_json::json;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::cores::Cores;
use super::first_state::CacheEntry;
use super::folder::{Folder, publish, publish_durably};
use super::launch::{self, Launcher};
use super::machines;
use super::node::{Node, NodeEnv};
use super::process::Process;
use super::program::Programs;
use super::relays::Relays;
use super::topology::{Member, Role, topology};
use super::view::View;
use super::{Context, Error, Fleet, Result, Setting, now_ms};
use crate::checker::{Checker, Target};
use crate::link::{Addresses, Layout, Links, Machines, Porter, Shape, SiteLink};
use crate::report::{Identity, Part};
use crate::scenario::{Addressing, Rate, Scenario, Site};
use crate::{chain, machine};

/// How often the lab looks at its nodes and faults. This is the error of a fault's time.
const TICK: Duration = Duration::from_millis(10);
/// Addresses are drawn at random, and two labs almost never draw the same twice.
const ADDRESS_TRIES: usize = 5;

/// Whether the scenario's joiners take part.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Joiners {
    Started,
    LeftOut,
}

/// This machine's share of a run. The fields are dropped in order: processes first, files last.
pub(super) struct LocalRun {
    pub(super) nodes: Vec<Node>,
    pub(super) relays: Relays,
    pub(super) topology: Vec<Member>,
    pub(super) part: Part,
    pub(super) view: View,
    /// Exact on a machine that has the first state, and else estimated.
    pub(super) flat_bytes: u64,
    pub(super) signal: Interrupt,
    _porter: Option<Porter>,
    pub(super) env: NodeEnv,
}

/// Notices the signals that ask the lab to stop.
pub(super) struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    fn install() -> Result<Self> {
        let flag = Arc::default();
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, Arc::clone(&flag)).trying("handle signals")?;
        }
        Ok(Self(flag))
    }

    /// Sleeps for a tick. All the lab's waiting goes through here, so all of it can be interrupted.
    pub(super) fn tick(&self) -> Result<()> {
        std::thread::sleep(TICK);
        if self.0.load(Relaxed) { Err(Error::Interrupted) } else { Ok(()) }
    }
}

/// What all machines of a run have in common.
pub(super) fn identity(setting: &Setting, fleet: Option<&Fleet>) -> Result<Identity> {
    Ok(Identity {
        title: setting.source.title(),
        scenario: setting.source.load()?,
        machines: fleet.map_or(1, |fleet| fleet.hosts.len()),
        joiner_machines: fleet.and_then(|fleet| fleet.joiner_machines),
        start_ms: fleet.map(|fleet| u64::from(fleet.start) * 1000),
    })
}

impl LocalRun {
    pub(super) fn set(setting: &Setting, fleet: Option<&Fleet>, joiners: Joiners) -> Result<Self> {
        let run = identity(setting, fleet)?;
        let scenario = run.scenario.clone();
        let tunnels = fleet.map(Fleet::tunnels).transpose()?.unwrap_or_default();
        let machines = Machines { tunnels, here: fleet.map_or(0, |fleet| fleet.index) };
        let mut topology = topology(&scenario, run.machines, run.joiner_machines);
        machine::check(&scenario)?;
        let lab = std::env::current_exe().trying("find the lab's own program")?;
        let programs = Programs::find(setting, &lab, &scenario)?;
        let lossy = scenario.hardware().find(|(_, hardware, _)| hardware.loss.is_some());
        if let Some((table, ..)) = lossy.as_ref().filter(|_| run.machines > 1) {
            return Err(Error::Input(format!("{table}.loss: is only for a run on one machine")));
        }
        let signal = Interrupt::install()?;

        let folder = Folder::take(setting, fleet.is_some())?;
        let path = folder.own("part.json");
        let saved =
            path.exists().then(|| Part::load(&path)).transpose().at("resume from", &path)?;
        let saved = saved.filter(|part| part.run == run && part.machine == machines.here);
        if saved.is_none() {
            folder.begin(&scenario.to_toml())?;
        }
        let is_resumed = saved.is_some();
        let mut part = saved.unwrap_or_else(|| Part::new(run, machines.here));
        let everyone = topology.clone();
        topology.retain(|member| joiners == Joiners::Started || !member.is_joiner());
        let local: Vec<_> =
            topology.iter().filter(|member| member.machine == part.machine).collect();

        if let Some(member) = local.iter().find(|it| is_resumed && it.hardware().volume().is_some())
        {
            let name = &member.name;
            return Err(Error::NotUp(format!(
                "cannot resume: the volume of {name} ended with the lab"
            )));
        }

        let cache = setting.cache.clone().unwrap_or_else(|| folder.own("first-state"));
        let cache_entry =
            CacheEntry::new(&std::path::absolute(&cache).at("find", &cache)?, &scenario);
        if local.iter().any(|member| member.has_first_state()) {
            part.first_state = Some(generate(&cache_entry, &cache, &lab, &folder, &signal)?);
        }
        let first_states = first_states(&local, &cache_entry, &programs, &scenario, &signal)?;
        let estimate = || Genesis::new(scenario.seed, &scenario.state).flat_bytes_estimate();
        let flat_bytes =
            part.first_state.as_ref().map_or_else(estimate, |first_state| first_state.flat_bytes);

        let cores = Cores::deal(&core_wants(&local)).trying("choose cores")?;
        let porter = lossy.map(|_| enter_own_network(&mut part)).transpose()?;
        let (addresses, links) = open_links(&part.run, &everyone, &machines, porter.as_ref())?;
        let aimed_at_joiners = |group: &str| scenario.joiners.iter().any(|j| j.name == group);
        let log_requests = setting.log_requests
            || joiners == Joiners::Started
                && scenario.faults.iter().any(|f| aimed_at_joiners(&f.target));
        let known_roots = cache_entry.ahead().map(|ahead| ahead.join("log"));
        let launcher = Launcher {
            lab,
            programs,
            addresses,
            scenario,
            folder,
            first_states,
            known_roots,
            log_requests,
        };
        launcher.write_lists(&topology)?;
        let has_chain = local.iter().any(|member| matches!(member.role, Role::Chain));
        if let Some(log) = cache_entry.past_log().filter(|_| has_chain && !is_resumed) {
            std::fs::copy(&log, launcher.chain_log()).at("copy", &log)?;
        }
        let relays = Relays::start(&links, &launcher, &signal)?;
        let mut real_machines =
            machines::build(&local, &cache_entry, flat_bytes, &launcher, &signal)?;
        let checker = Arc::new(start_checker(&launcher, &local)?);
        let count = |who: fn(&Member) -> bool| local.iter().filter(|member| who(member)).count();
        let (joiners, honest_peers) = (count(Member::is_joiner), count(Member::is_honest_peer));
        let honest_names = (topology.iter().filter(|member| member.is_larkspur()))
            .map(|member| (larkspur_net::node_id(&member.key.public_key()), member.name.clone()))
            .collect();
        let env = NodeEnv { joiners, honest_peers, honest_names, links, cores, checker, launcher };

        let node = |member: &&Member| match part.nodes.iter().find(|n| n.name == member.name) {
            Some(record) => Node::resume(member, record.clone(), None, &env),
            None => Node::new(member, real_machines.remove(&member.place), &env),
        };
        let nodes = local.iter().map(node).collect::<Result<_>>()?;
        part.findings.push(env.checker.findings());
        Ok(Self {
            nodes,
            relays,
            topology,
            part,
            view: View::new(),
            flat_bytes,
            signal,
            _porter: porter,
            env,
        })
    }

    pub(super) fn scenario(&self) -> &Scenario {
        &self.part.run.scenario
    }

    /// Fails if a relay or a volume's device has ended.
    pub(super) fn check_hardware(&mut self) -> Result<()> {
        self.relays.check()?;
        self.nodes.iter_mut().filter_map(|node| node.machine.as_mut()).try_for_each(|it| it.check())
    }

    /// Writes `nodes.json`. A node that is not running has no pid.
    pub(super) fn publish_nodes(&self) -> Result<()> {
        let launcher = &self.env.launcher;
        let pid = |node: &Node| Some((node.member.place, node.running.as_ref()?.process.id()));
        let pids: HashMap<_, _> = self.nodes.iter().filter_map(pid).collect();
        let nodes = self.nodes.iter().map(|Node { member, .. }| {
            let http = launcher.addresses.http(member.place);
            json!({
                "name": member.name,
                "behaviour": member.behaviour(),
                "pid": pids.get(&member.played_by),
                "enode": launcher.enode(member),
                "rpc": member.is_larkspur().then(|| format!("http://{http}")),
                "datadir": launcher.public_datadir(member),
            })
        });
        let nodes = serde_json::Value::Array(nodes.collect());
        publish(&launcher.folder.public("nodes.json"), &format!("{nodes:#}\n"))
    }

    /// Writes `nodes.json` and then `network.toml`, which tells others that all is ready.
    pub(super) fn publish(&self) -> Result<()> {
        self.publish_nodes()?;
        let launcher = &self.env.launcher;
        publish(
            &launcher.folder.public("network.toml"),
            &launcher.network(&self.topology).to_toml(),
        )
    }

    /// The roots that the chain has made, if it is on this machine.
    pub(super) fn chain(&self) -> Vec<chain::Entry> {
        let log = chain::Log::open(self.env.launcher.chain_log());
        log.map(|log| log.entries().to_vec()).unwrap_or_default()
    }

    /// Kills every node that is running. Hundreds die faster together than one after another.
    pub(super) fn halt(&mut self) {
        self.nodes.iter().for_each(Node::lift_limits);
        let running = self.nodes.iter_mut().filter(|node| node.running.is_some());
        let mut dying: Vec<_> = running.filter_map(|node| node.retire(&self.env)).collect();
        dying.iter_mut().for_each(|process| process.signal(Signal::KILL));
    }

    /// Brings the part up to date. On many machines it is also made durable, to be resumed from.
    pub(super) fn save(&mut self) -> Result<()> {
        self.nodes.iter_mut().for_each(|node| node.count_deeds(&self.env));
        self.part.nodes = self.nodes.iter().map(|node| node.record.clone()).collect();
        self.part.findings.pop();
        self.part.findings.push(self.env.checker.findings());
        self.part.chain = self.chain();
        let first = self.part.saved_ms.replace(now_ms()).is_none();
        if self.part.run.machines == 1 {
            return Ok(());
        }
        let folder = &self.env.launcher.folder;
        if first {
            // A saved part says that the nodes' folders are there.
            let file = std::fs::File::open(folder.scenario());
            file.and_then(|file| Ok(rustix::fs::syncfs(file)?))
                .trying("sync the nodes' folders")?;
        }
        let text = serde_json::to_string(&self.part).trying("describe the run")?;
        publish_durably(&folder.own("part.json"), &text)
    }
}

impl Drop for LocalRun {
    fn drop(&mut self) {
        self.halt();
    }
}

/// The topology's links, and then those of the plain copy: from the first machine to the first
/// joiner's.
fn shapes(topology: &[Member]) -> Vec<Shape> {
    let sink = topology.iter().find(|member| member.is_joiner()).map(Member::shape);
    let sink = Shape { is_behind_nat: false, ..sink.unwrap_or_default() };
    topology.iter().map(Member::shape).chain([Shape::default(), sink]).collect()
}

fn site_link(site: &Site) -> SiteLink {
    let [uplink, downlink] = [site.uplink, site.downlink].map(|it| it.map(Rate::bytes_per_second));
    SiteLink { uplink, downlink }
}

fn core_wants(local: &[&Member]) -> Vec<(usize, usize)> {
    local.iter().filter_map(|it| Some((it.place, it.hardware().cores? as usize))).collect()
}

/// The store that each member begins with, by its place.
fn first_states(
    local: &[&Member],
    cache_entry: &CacheEntry,
    programs: &Programs,
    scenario: &Scenario,
    signal: &Interrupt,
) -> Result<BTreeMap<usize, PathBuf>> {
    let mut first_states = BTreeMap::new();
    let holders = local.iter().filter(|member| member.has_first_state());
    for name in holders.clone().map(|member| member.program()).collect::<BTreeSet<_>>() {
        let members = holders.clone().filter(|member| member.program() == name);
        let numbers = members.clone().filter_map(|member| member.first_block(scenario)).collect();
        for (number, store) in cache_entry.stores_at(name, &numbers, programs, signal)? {
            let at_it = members.clone().filter(|it| it.first_block(scenario) == Some(number));
            first_states.extend(at_it.map(|member| (member.place, store.clone())));
        }
    }
    let chain = local.iter().find(|member| matches!(member.role, Role::Chain));
    if let Some((chain, ahead)) = chain.zip(cache_entry.ahead()) {
        first_states.insert(chain.place, ahead.join("state"));
    }
    Ok(first_states)
}

/// Moves the lab, and all that it starts from now on, to a network whose routes it may change.
fn enter_own_network(part: &mut Part) -> Result<Porter> {
    let porter = Porter::new().trying("start a thread")?;
    machine::enter_own_network(part.run.scenario.congestion_control.as_deref())
        .trying("make a network namespace")?;
    part.congestion_control = machine::congestion_control().ok();
    Ok(porter)
}

/// Has the state generated if need be: by a process, whose memory is all free again afterwards.
fn generate(
    cache_entry: &CacheEntry,
    cache: &Path,
    lab: &Path,
    folder: &Folder,
    signal: &Interrupt,
) -> Result<FirstState> {
    if !cache_entry.is_filled() {
        let mut command = Command::new(lab);
        command.arg("prepare").arg(folder.scenario()).arg("--cache").arg(cache);
        Process::spawn(command, None).trying("generate the state")?.wait(signal)?;
    }
    let first_state = cache_entry.first_state().filter(|_| cache_entry.is_filled());
    first_state.ok_or_else(|| Error::NotUp("the state could not be generated".into()))
}

/// The machines of a run derive their addresses from what they have in common. One alone draws its
/// own.
fn open_links(
    run: &Identity,
    topology: &[Member],
    machines: &Machines,
    porter: Option<&Porter>,
) -> Result<(Addresses, Links)> {
    let common = run.start_ms.map(|start| {
        let hash = keccak256(format!("{start} {} {}", run.machines, run.scenario.to_toml()));
        hash.iter().fold(0, |token, byte| token << 8 | u64::from(*byte))
    });
    let mut tries = 1;
    loop {
        let token = common.unwrap_or_else(rand::random);
        let addresses = if run.scenario.addressing == Addressing::Direct {
            Addresses::direct(token, real_doors(topology, &machines.tunnels)?)
        } else {
            Addresses::new(token).with_public(topology.iter().map(|member| member.public))
        };
        let layout = Layout {
            addresses: addresses.clone(),
            shapes: shapes(topology),
            sites: run.scenario.sites.iter().map(site_link).collect(),
            machines: machines.clone(),
        };
        let opened = Links::open(layout).and_then(|links| {
            if let Some(porter) = porter {
                porter.open(&links)?;
                links.carry_packets()?;
            }
            Ok(links)
        });
        match opened {
            Err(error) if error.kind() == ErrorKind::AddrInUse && tries < ADDRESS_TRIES => {
                tries += 1
            }
            opened => return Ok((addresses, opened.trying("listen for the nodes' traffic")?)),
        }
    }
}

/// Each node of a machine has one of the ports after its lab's. The labs come last, as the ends of
/// the plain copy.
fn real_doors(topology: &[Member], labs: &[SocketAddr]) -> Result<Vec<SocketAddr>> {
    let (mut last, mut doors) = (labs.to_vec(), Vec::new());
    for member in topology {
        let door = last.get_mut(member.machine).filter(|door| door.port() < u16::MAX);
        let why =
            "addressing = \"direct\" needs --hosts, and a port after each host's for each node";
        let door = door.ok_or_else(|| Error::Input(why.into()))?;
        door.set_port(door.port() + 1);
        doors.push(*door);
    }
    doors.extend(labs);
    Ok(doors)
}

fn start_checker(launcher: &Launcher, local: &[&Member]) -> Result<Checker> {
    let targets = local.iter().filter(|member| member.is_larkspur()).map(|member| Target {
        name: member.name.clone(),
        http: launcher.addresses.http(member.place),
        enode: launch::enode(member, launcher.addresses.back_door(member.place)),
        joiner: member.is_joiner(),
    });
    Checker::start(&launcher.scenario, targets.collect()).trying("start the checker")
}
