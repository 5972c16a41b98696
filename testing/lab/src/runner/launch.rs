//! The command line of each kind of process, and the files that those name.

use std::ffi::OsStr;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use larkspur_adversary::gang::Strategy;
use larkspur_chain::Network;
use larkspur_net::Contact;

use super::Result;
use super::folder::{Folder, publish};
use super::topology::{Member, Role};
use crate::link::Addresses;
use crate::peer::Identity;
use crate::scenario::{Behaviour, Peers, Scenario};

/// The ending of a request log's name.
pub(super) const REQUEST_LOG: &str = "requests";

/// A few bootnodes will do, and one more for so many nodes, so that a large network can start at
/// once.
const BOOTNODES: usize = 4;
const NODES_PER_BOOTNODE: usize = 200;
/// The slots that a serving node has besides those for joiners: for other peers, the chain, the
/// checker and nodes started by hand.
const SPARE_SLOTS: u32 = 80;

/// Knows how each member of the topology is started.
pub(super) struct Launcher {
    pub(super) lab: PathBuf,
    pub(super) larkspur: PathBuf,
    pub(super) addresses: Addresses,
    pub(super) scenario: Scenario,
    pub(super) folder: Folder,
    /// The store that holds the first state.
    pub(super) first_state: PathBuf,
    pub(super) log_requests: bool,
}

impl Launcher {
    pub(super) fn datadir(&self, member: &Member) -> PathBuf {
        self.folder.own("nodes").join(&member.name)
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
        let mut honest = topology.iter().filter(|member| member.is_honest_peer());
        let mut bad = topology.iter().filter(|member| member.is_bad_peer());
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
        write("honest", Member::is_honest_peer, Self::enode)?;
        write("bad", |member| member.is_bad_peer() && member.has_process(), Self::enode)?;
        write("joiners", Member::is_joiner, Self::enode)?;
        write("allies", Member::is_bad_peer, Self::record)?;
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
        let mut line = match &member.role {
            Role::Chain => self.chain(),
            Role::Peer(group) if member.is_bad_peer() => self.bad_peer(member, group),
            Role::Peer(group) => {
                let line = self.node(member, self.scenario.node.checkpoint_bytes);
                let line = if is_on_its_own {
                    line.maybe("--retained-roots", group.retained_roots.map(|n| n.to_string()))
                } else {
                    self.serving(line, group)
                };
                line.words(&group.args)
            }
            Role::Joiner(group, _) => self
                .node(member, self.scenario.checkpoint_bytes(group))
                .flag("--max-peers", group.max_peers.to_string())
                .words(&group.args),
        };
        line = line
            .flag("--network", self.folder.own("network.toml"))
            .flag("--datadir", self.datadir(member))
            .flag("--listen", self.addresses.listen(member.place).to_string())
            .maybe("--advertise", advertise);
        line.0
    }

    /// The command that audits a data folder.
    pub(super) fn verify(&self, datadir: &Path) -> Command {
        Line::new(&self.larkspur, "verify").flag("--datadir", datadir).0
    }

    pub(super) fn backup(&self, member: &Member, to: &Path) -> Command {
        Line::new(&self.larkspur, "backup")
            .flag("--datadir", self.datadir(member))
            .flag("--to", to)
            .0
    }

    fn node(&self, member: &Member, checkpoint_bytes: Option<u64>) -> Line {
        let settings = &self.scenario.node;
        Line::new(&self.larkspur, "run")
            .flag("--http", self.addresses.http(member.place).to_string())
            .maybe("--checkpoint-bytes", checkpoint_bytes.map(|bytes| format!("{bytes}B")))
            .maybe("--checkpoint-interval", settings.checkpoint_interval.map(time))
            .maybe("--fresh-intervals", settings.fresh_intervals.map(|count| count.to_string()))
            .maybe("--request-log", self.request_log(member))
    }

    fn bad_peer(&self, member: &Member, group: &Peers) -> Line {
        let of_gang = |it| (group.behaviour == Behaviour::Gang).then(|| self.gang_file(group, it));
        self.serving(Line::new(&self.lab, "peer"), group)
            .flag("--scenario", self.folder.scenario())
            .flag("--behaviour", group.behaviour.to_string())
            .flag("--turns-after-ms", group.turns_after.as_millis().to_string())
            .flag("--first-state", &self.first_state)
            .flag("--allies", self.folder.own("allies"))
            .flag("--honest", self.folder.own("honest"))
            .flag("--victims", self.folder.own("victims"))
            .maybe("--identities", member.is_sybil().then(|| self.identities(member)))
            .maybe("--members", of_gang("members"))
            .maybe("--strategy", of_gang("strategy"))
            .flag("--tally", self.tally(member))
            .flag("--progress", self.progress())
            .maybe("--request-log", self.request_log(member))
    }

    fn chain(&self) -> Line {
        Line::new(&self.lab, "chain")
            .flag("--scenario", self.folder.scenario())
            .flag("--log", self.chain_log())
            .flag("--first-state", &self.first_state)
            .flag("--honest", self.folder.own("honest"))
            .flag("--bad", self.folder.own("bad"))
            .flag("--joiners", self.folder.own("joiners"))
    }

    fn request_log(&self, member: &Member) -> Option<PathBuf> {
        self.log_requests.then(|| self.log(member, REQUEST_LOG))
    }

    /// Adds what every peer is told. It gets room for all joiners, or, in a network too large for
    /// that, for four times its even share of their connections.
    fn serving(&self, line: Line, group: &Peers) -> Line {
        let groups = self.scenario.joiners.iter();
        let joiners: u64 = groups.clone().map(|group| u64::from(group.count)).sum();
        let dials: u64 = groups.map(|g| u64::from(g.count) * u64::from(g.max_peers)).sum();
        let peers: u64 = self.scenario.peers.iter().map(|group| u64::from(group.count)).sum();
        let slots = u64::from(SPARE_SLOTS) + joiners.min(4 * dials.div_ceil(peers));
        line.flag("--max-peers", slots.to_string())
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
struct Line(Command);

impl Line {
    fn new(program: impl AsRef<OsStr>, subcommand: &str) -> Self {
        Self(Command::new(program)).words(&[subcommand])
    }

    fn words(mut self, words: &[impl AsRef<OsStr>]) -> Self {
        self.0.args(words);
        self
    }

    fn flag(self, flag: &str, value: impl AsRef<OsStr>) -> Self {
        self.words(&[flag.as_ref(), value.as_ref()])
    }

    fn maybe(self, flag: &str, value: Option<impl AsRef<OsStr>>) -> Self {
        value.into_iter().fold(self, |line, value| line.flag(flag, value))
    }
}
