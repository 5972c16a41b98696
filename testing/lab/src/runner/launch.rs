//! The command line of each kind of process, and the files that those name.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use larkspur_adversary::gang::Strategy;
use larkspur_chain::Network;
use larkspur_net::Contact;

use super::folder::{self, Folder, publish};
use super::program::{Program, Programs};
use super::topology::{Member, Role};
use super::{Context, Result};
use crate::disk::{EXIT_VARIABLE, SHIM};
use crate::link::Addresses;
use crate::peer::Identity;
use crate::scenario::{Behaviour, Chain, Peers, Scenario};

/// The ending of a request log's name.
pub(super) const REQUEST_LOG: &str = "requests";

/// A few bootnodes will do, and one more for so many nodes, so that a large network can start at
/// once.
const BOOTNODES: usize = 4;
const NODES_PER_BOOTNODE: usize = 200;

/// Knows how each member of the topology is started.
pub(super) struct Launcher {
    pub(super) lab: PathBuf,
    pub(super) programs: Programs,
    pub(super) addresses: Addresses,
    pub(super) scenario: Scenario,
    pub(super) folder: Folder,
    /// The store that each member of this machine begins with, by its place, if it begins with one.
    pub(super) first_states: BTreeMap<usize, PathBuf>,
    /// The log of the roots that were worked out before the run.
    pub(super) known_roots: Option<PathBuf>,
    pub(super) log_requests: bool,
}

impl Launcher {
    pub(super) fn datadir(&self, member: &Member) -> PathBuf {
        match member.hardware().volume() {
            Some(_) => self.home(member).join("data"),
            None => self.folder.own("nodes").join(&member.name),
        }
    }

    /// A folder of the member's own, on the file system of its data folder. If it has a volume, that is mounted here.
    pub(super) fn home(&self, member: &Member) -> PathBuf {
        self.folder.own("homes").join(&member.name)
    }

    /// The data folder as other programs find it, which do not share the lab's mounts.
    pub(super) fn public_datadir(&self, member: &Member) -> String {
        let root = member.hardware().volume().map(|_| format!("/proc/{}/root", std::process::id()));
        format!("{}{}", root.unwrap_or_default(), self.datadir(member).display())
    }

    pub(super) fn program(&self, member: &Member) -> &Program {
        self.programs.get(member.program())
    }

    /// One of the member's logs.
    pub(super) fn log(&self, member: &Member, ending: &str) -> PathBuf {
        self.folder.logs().join(format!("{}.{ending}", member.name))
    }

    pub(super) fn chain_log(&self) -> PathBuf {
        self.folder.own("chain.jsonl")
    }

    /// Where a bad peer counts its misbehaviours.
    pub(super) fn tally(&self, member: &Member) -> PathBuf {
        self.folder.own(&format!("{}.tally", member.name))
    }

    /// Where the hoarders read how far each joiner is.
    pub(super) fn progress(&self) -> PathBuf {
        self.folder.own("progress.json")
    }

    /// The member's enode URL, through its link.
    pub(super) fn enode(&self, member: &Member) -> String {
        enode(member, self.addresses.door(member.place))
    }

    fn record(&self, member: &Member) -> String {
        larkspur_net::record(&member.key, self.addresses.door(member.place)).to_base64()
    }

    fn identity(&self, Member { key, place, .. }: &Member) -> Identity {
        Identity {
            key: *key,
            listen: self.addresses.listen(*place),
            door: self.addresses.door(*place),
        }
    }

    /// Where a sybil group's process reads whom it plays.
    fn identities(&self, player: &Member) -> PathBuf {
        self.folder.own(&format!("{}.identities", player.name))
    }

    /// One of the files that a gang's members read.
    fn gang_file(&self, group: &Peers, ending: &str) -> PathBuf {
        self.folder.own(&format!("{}.{ending}", group.name))
    }

    /// The network file. Its bootnodes are honest and bad peers by turns.
    pub(super) fn network(&self, topology: &[Member]) -> Network {
        let reachable = topology.iter().filter(|member| member.is_reachable());
        let mut honest = reachable.clone().filter(|member| member.is_honest_peer());
        let mut bad = reachable.filter(|member| member.is_bad_peer());
        let usual = BOOTNODES + topology.len() / NODES_PER_BOOTNODE;
        let count = self.scenario.bootnodes.map_or(usual, |count| count as usize);
        let turns = (0..count).flat_map(|_| [honest.next(), bad.next()]).flatten();
        let bootnodes = turns.take(count).map(|member| self.record(member)).collect();
        Network { bootnodes, ..crate::chain::network(&self.scenario) }
    }

    /// Writes the files that tell the lab's own processes who is who.
    pub(super) fn write_lists(&self, topology: &[Member]) -> Result<()> {
        let write = |name, who: fn(&Member) -> bool, line: fn(&Self, &Member) -> String| {
            let lines = topology.iter().filter(|member| who(member)).map(|m| line(self, m) + "\n");
            publish(&self.folder.own(name), &lines.collect::<String>())
        };
        // The nodes of a run that is being resumed may still have the old file mapped.
        let shim = self.folder.own("shim.so");
        folder::remove(&shim).and_then(|()| std::fs::write(&shim, SHIM)).at("write", &shim)?;
        write("honest", Member::is_honest_peer, Self::enode)?;
        write("sources", |it| it.is_honest_peer() && it.is_reachable(), Self::enode)?;
        write("bad", |it| it.is_bad_peer() && it.has_process() && it.is_reachable(), Self::enode)?;
        write("joiners", |it| it.is_joiner() && it.is_reachable(), Self::enode)?;
        write("allies", |it| it.is_bad_peer() || it.is_bad_joiner(), Self::record)?;
        write("victims", Member::is_larkspur, Self::record)?;
        for player in topology.iter().filter(|member| member.is_sybil() && member.has_process()) {
            let played = topology.iter().filter(|member| member.played_by == player.place);
            let lines = played.map(|member| format!("{}\n", self.identity(member)));
            publish(&self.identities(player), &lines.collect::<String>())?;
        }
        for group in self.scenario.peers.iter().filter(|group| group.behaviour == Behaviour::Gang) {
            let members = topology.iter().filter(|member| member.group() == group.name);
            let lines = members.map(|member| self.record(member) + "\n");
            publish(&self.gang_file(group, "members"), &lines.collect::<String>())?;
            let strategy = group.strategy.clone().unwrap_or_else(Strategy::of_the_lab);
            publish(&self.gang_file(group, "strategy"), &strategy.to_string())?;
        }
        publish(&self.folder.own("network.toml"), &self.network(topology).to_toml())
    }

    pub(super) fn command(&self, member: &Member) -> Command {
        // On a real address a node needs to be told neither that address nor how many slots to have.
        let is_on_its_own = self.addresses.is_direct() && member.is_larkspur();
        let advertise = (!is_on_its_own).then(|| self.addresses.door(member.place).to_string());
        let line = match &member.role {
            Role::Chain => self.chain(member),
            Role::Peer(group) if member.is_bad_peer() => self.bad_peer(member, group),
            Role::BadJoiner(group, _) => self
                .bad_node(member, group.behaviour)
                .flag("--max-peers", group.max_peers.to_string())
                .flag("--retained-roots", self.scenario.chain.retained_roots.to_string()),
            Role::Peer(group) => {
                let line = self.node(member, self.scenario.node.checkpoint_bytes);
                if is_on_its_own {
                    line.maybe("--retained-roots", group.retained_roots.map(|n| n.to_string()))
                } else {
                    self.serving(line, group)
                }
            }
            Role::Joiner(group, _) => self
                .node(member, self.scenario.checkpoint_bytes(group))
                .flag("--max-peers", group.max_peers.to_string()),
        };
        let line = line
            .flag("--network", self.folder.own("network.toml"))
            .flag("--datadir", self.datadir(member))
            .flag("--listen", self.addresses.listen(member.place).to_string())
            .maybe("--advertise", advertise);
        let mut command = match &member.role {
            Role::Peer(group) if member.is_honest_peer() => {
                line.run(self.program(member), &group.args)
            }
            Role::Joiner(group, _) => line.run(self.program(member), &group.args),
            _ => line.command(&self.lab),
        };
        if !self.addresses.is_direct() {
            let (exit, (first, last)) =
                (self.addresses.exit(), self.addresses.door_ports().into_inner());
            command.env("LD_PRELOAD", self.folder.own("shim.so"));
            command.env(EXIT_VARIABLE, format!("{exit} {first} {last}"));
        }
        command
    }

    /// The command that audits a data folder that `member` wrote.
    pub(super) fn verify(&self, member: &Member, datadir: &Path) -> Command {
        Line::new("verify").flag("--datadir", datadir).command(&self.program(member).path)
    }

    pub(super) fn backup(&self, member: &Member, to: &Path) -> Command {
        Line::new("backup")
            .flag("--datadir", self.datadir(member))
            .flag("--to", to)
            .command(&self.program(member).path)
    }

    fn node(&self, member: &Member, checkpoint_bytes: Option<u64>) -> Line {
        let settings = &self.scenario.node;
        let retained_blocks = match &member.role {
            Role::Peer(group) => self.scenario.retained_roots(group),
            _ => u32::MAX,
        };
        let Chain { retained_roots, missed_blocks, .. } = self.scenario.chain;
        let retained_blocks = retained_blocks.min(retained_roots).saturating_add(missed_blocks);
        Line::new("run")
            .maybe(
                "--retained-blocks",
                (!settings.keeps_old_blocks).then(|| retained_blocks.to_string()),
            )
            .flag("--http", self.addresses.http(member.place).to_string())
            .maybe("--checkpoint-bytes", checkpoint_bytes.map(|bytes| format!("{bytes}B")))
            .maybe("--checkpoint-interval", settings.checkpoint_interval.map(time))
            .maybe("--fresh-intervals", settings.fresh_intervals.map(|count| count.to_string()))
            .maybe("--request-log", self.request_log(member))
    }

    fn bad_peer(&self, member: &Member, group: &Peers) -> Line {
        let of_gang = |it| (group.behaviour == Behaviour::Gang).then(|| self.gang_file(group, it));
        self.serving(self.bad_node(member, group.behaviour), group)
            .flag("--turns-after-ms", group.turns_after.as_millis().to_string())
            .maybe("--identities", member.is_sybil().then(|| self.identities(member)))
            .maybe("--members", of_gang("members"))
            .maybe("--strategy", of_gang("strategy"))
    }

    fn bad_node(&self, member: &Member, behaviour: Behaviour) -> Line {
        Line::new("peer")
            .flag("--scenario", self.folder.scenario())
            .flag("--behaviour", behaviour.to_string())
            .flag("--first-state", &self.first_states[&member.place])
            .flag("--allies", self.folder.own("allies"))
            .flag("--honest", self.folder.own("honest"))
            .flag("--sources", self.folder.own("sources"))
            .flag("--victims", self.folder.own("victims"))
            .flag("--tally", self.tally(member))
            .flag("--progress", self.progress())
            .maybe("--request-log", self.request_log(member))
    }

    fn chain(&self, member: &Member) -> Line {
        Line::new("chain")
            .flag("--scenario", self.folder.scenario())
            .flag("--log", self.chain_log())
            .maybe("--known-roots", self.known_roots.as_ref())
            .flag("--first-state", &self.first_states[&member.place])
            .flag("--honest", self.folder.own("sources"))
            .flag("--bad", self.folder.own("bad"))
            .flag("--joiners", self.folder.own("joiners"))
    }

    fn request_log(&self, member: &Member) -> Option<PathBuf> {
        self.log_requests.then(|| self.log(member, REQUEST_LOG))
    }

    /// Adds what every peer is told.
    fn serving(&self, line: Line, group: &Peers) -> Line {
        line.flag("--max-peers", self.scenario.serving_slots().to_string())
            .flag("--retained-roots", self.scenario.retained_roots(group).to_string())
    }
}

/// The enode URL of a member at one of its addresses.
pub(super) fn enode(member: &Member, address: SocketAddr) -> String {
    Contact::new(member.key.public_key(), address).to_string()
}

fn time(time: Duration) -> String {
    format!("{}ms", time.as_millis())
}

/// A command line in the making.
struct Line {
    subcommand: &'static str,
    flags: Vec<(&'static str, OsString)>,
}

impl Line {
    fn new(subcommand: &'static str) -> Self {
        Self { subcommand, flags: Vec::new() }
    }

    fn flag(mut self, flag: &'static str, value: impl AsRef<OsStr>) -> Self {
        self.flags.push((flag, value.as_ref().into()));
        self
    }

    fn maybe(self, flag: &'static str, value: Option<impl AsRef<OsStr>>) -> Self {
        match value {
            Some(value) => self.flag(flag, value),
            None => self,
        }
    }

    fn command(self, program: &Path) -> Command {
        let mut command = Command::new(program);
        command.arg(self.subcommand);
        for (flag, value) in self.flags {
            command.arg(flag).arg(value);
        }
        command
    }

    /// The command of a real node. It gets the scenario's `args`, and those of the lab's flags that
    /// it knows and that `args` does not set.
    fn run(mut self, program: &Program, args: &[String]) -> Command {
        let is_set = |flag| args.iter().any(|arg| arg.split('=').next() == Some(flag));
        self.flags.retain(|(flag, _)| program.knows(flag) && !is_set(*flag));
        let mut command = self.command(&program.path);
        command.args(args);
        command
    }
}
