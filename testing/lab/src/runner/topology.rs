//! Who the nodes of a run are. Every machine works out the same list from the scenario.

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use alloy_primitives::keccak256;
use larkspur_chain::SecretKey;

use crate::link::{Public, Shape};
use crate::scenario::{Addressing, Behaviour, CHAIN, Hardware, Joiners, Peers, Rate, Scenario};

/// With this many serving machines, one can be spared for the chain. Among overloaded peers it would
/// make its roots late, and so make the run easier for all.
const CHAIN_ALONE_FROM: usize = 10;

/// What a node is there for.
#[derive(Clone, Debug)]
pub(crate) enum Role {
    Peer(Peers),
    /// An honest one, with the time at which it starts.
    Joiner(Joiners, Duration),
    /// One that the lab plays, as it does a bad peer.
    BadJoiner(Joiners, Duration),
    Chain,
}

/// One node.
#[derive(Clone, Debug)]
pub(crate) struct Member {
    /// Its place in the topology, by which its addresses and link are known.
    pub(crate) place: usize,
    pub(crate) name: String,
    pub(crate) role: Role,
    pub(crate) key: SecretKey,
    pub(crate) machine: usize,
    /// Its site's place in the scenario.
    pub(crate) site: Option<usize>,
    pub(crate) public: Public,
    /// The place of the member whose process plays it, which is its own unless it is a sybil.
    pub(crate) played_by: usize,
}

impl Member {
    /// The name by which faults aim at it.
    pub(crate) fn group(&self) -> &str {
        match &self.role {
            Role::Peer(group) => &group.name,
            Role::Joiner(group, _) | Role::BadJoiner(group, _) => &group.name,
            Role::Chain => CHAIN,
        }
    }

    /// A peer's or a bad joiner's behaviour, or else its role.
    pub(crate) fn behaviour(&self) -> String {
        match &self.role {
            Role::Peer(group) => group.behaviour.to_string(),
            Role::BadJoiner(group, _) => group.behaviour.to_string(),
            Role::Joiner(..) => "joiner".into(),
            Role::Chain => CHAIN.into(),
        }
    }

    /// Whether it is an honest joiner.
    pub(crate) fn is_joiner(&self) -> bool {
        matches!(self.role, Role::Joiner(..))
    }

    pub(crate) fn is_bad_joiner(&self) -> bool {
        matches!(self.role, Role::BadJoiner(..))
    }

    /// When it starts by the scenario's clock, unless it is up before that.
    pub(crate) fn start(&self) -> Option<Duration> {
        match self.role {
            Role::Joiner(_, start) | Role::BadJoiner(_, start) => Some(start),
            Role::Peer(_) | Role::Chain => None,
        }
    }

    pub(crate) fn is_reachable(&self) -> bool {
        !self.shape().is_behind_nat
    }

    /// Its `program`, as the scenario writes it.
    pub(crate) fn program(&self) -> Option<&Path> {
        match &self.role {
            Role::Peer(group) => group.program.as_deref(),
            Role::Joiner(group, _) => group.program.as_deref(),
            Role::BadJoiner(..) | Role::Chain => None,
        }
    }

    /// Its machine. The nodes that the lab plays have no limits.
    pub(crate) fn hardware(&self) -> Hardware {
        match &self.role {
            Role::Peer(group) => group.hardware(),
            Role::Joiner(group, _) => group.hardware(),
            Role::BadJoiner(..) | Role::Chain => Hardware::default(),
        }
    }

    /// The number of the block at which its store is at the start, if it begins with one.
    pub(crate) fn first_block(&self, scenario: &Scenario) -> Option<u64> {
        let missed = match &self.role {
            Role::Joiner(group, _) => scenario.missed_blocks(group),
            _ => 0,
        };
        self.has_first_state().then(|| scenario.past_blocks() - u64::from(missed))
    }

    pub(crate) fn is_honest_peer(&self) -> bool {
        matches!(&self.role, Role::Peer(group) if group.behaviour == Behaviour::Honest)
    }

    pub(crate) fn is_bad_peer(&self) -> bool {
        matches!(&self.role, Role::Peer(group) if group.behaviour != Behaviour::Honest)
    }

    /// Whether it is only an identity, which a process plays together with the rest of its group.
    pub(crate) fn is_sybil(&self) -> bool {
        matches!(&self.role, Role::Peer(group) if matches!(group.behaviour, Behaviour::Sybil | Behaviour::Noisy))
    }

    /// Whether it has a process and a disk. Of a sybil group, the first on each machine has.
    pub(crate) fn has_process(&self) -> bool {
        self.played_by == self.place
    }

    /// Whether it begins with the first state on its disk.
    pub(crate) fn has_first_state(&self) -> bool {
        self.has_process() && !matches!(&self.role, Role::Joiner(group, _) if !group.from_backup)
    }

    /// Whether its process is the real node.
    pub(crate) fn is_larkspur(&self) -> bool {
        self.is_joiner() || self.is_honest_peer()
    }

    pub(crate) fn shape(&self) -> Shape {
        let rate = |rate: Option<Rate>| rate.map(Rate::bytes_per_second);
        let (uplink, downlink, rtt, reachable) = match &self.role {
            Role::Peer(group) => (group.uplink, group.downlink, group.rtt, group.reachable),
            Role::Joiner(group, _) | Role::BadJoiner(group, _) => {
                (group.uplink, group.downlink, group.rtt, group.reachable)
            }
            Role::Chain => (None, None, Duration::ZERO, true),
        };
        Shape {
            uplink: rate(uplink),
            downlink: rate(downlink),
            rtt,
            loss: self.hardware().loss,
            machine: self.machine,
            site: self.site,
            is_behind_nat: !reachable,
        }
    }
}

/// The peers, the joiners and the chain, in that order.
///
/// Peers are dealt in turn to the machines at the start of the list, and joiners to the last
/// `joiner_machines`. The chain is on the first, which is dealt to last, or in a large run not at all.
pub(crate) fn topology(
    scenario: &Scenario,
    machines: usize,
    joiner_machines: Option<usize>,
) -> Vec<Member> {
    let peers = scenario.peers.iter().flat_map(|group| {
        (0..group.count).map(move |n| (format!("{}-{n}", group.name), Role::Peer(group.clone())))
    });
    let joiners = scenario.joiners.iter().flat_map(|group| {
        let role = |n| match group.behaviour {
            Behaviour::Honest => Role::Joiner(group.clone(), group.start_of(n)),
            _ => Role::BadJoiner(group.clone(), group.start_of(n)),
        };
        (0..group.count).map(move |n| (format!("{}-{n}", group.name), role(n)))
    });
    let joining = joiner_machines.unwrap_or(joiners.clone().count().min(machines / 2));
    let serving = machines - joining;
    let joiner_machine = |n: usize| if joining == 0 { 0 } else { serving + n % joining };
    let peer_machine = |n: usize| {
        if serving < CHAIN_ALONE_FROM { (n + 1) % serving } else { 1 + n % (serving - 1) }
    };

    let peers = peers.enumerate().map(|(n, node)| (node, peer_machine(n)));
    let joiners = joiners.enumerate().map(|(n, node)| (node, joiner_machine(n)));
    let all = peers.chain(joiners).chain([((CHAIN.to_string(), Role::Chain), 0)]).enumerate();
    let all = all.map(|(place, ((name, role), machine))| Member {
        place,
        key: key(scenario.seed, &name),
        site: site_of(scenario, &role),
        name,
        role,
        machine,
        public: public_address(scenario, place),
        played_by: place,
    });
    let mut topology: Vec<_> = all.collect();
    for site in 0..scenario.sites.len() {
        gather(topology.iter_mut().filter(|member| member.site == Some(site)), scenario.addressing);
    }
    let mut players = HashMap::new();
    for sybil in topology.iter_mut().filter(|member| member.is_sybil()) {
        let group_here = (sybil.group().to_owned(), sybil.machine);
        sybil.played_by = *players.entry(group_here).or_insert(sybil.place);
    }
    topology
}

fn site_of(scenario: &Scenario, role: &Role) -> Option<usize> {
    let name = match role {
        Role::Peer(group) => group.site.as_ref()?,
        Role::Joiner(group, _) | Role::BadJoiner(group, _) => group.site.as_ref()?,
        Role::Chain => return None,
    };
    scenario.sites.iter().position(|site| site.name == *name)
}

/// Moves the members of a site to the machine and the subnet of the first. Those that shared an
/// address still do.
fn gather<'a>(members: impl Iterator<Item = &'a mut Member>, addressing: Addressing) {
    let (mut home, mut addresses) = (None, Vec::new());
    for member in members {
        let (first, machine) = *home.get_or_insert((member.place, member.machine));
        member.machine = machine;
        let nth = addresses.iter().position(|known| *known == member.public).unwrap_or_else(|| {
            addresses.push(member.public);
            addresses.len() - 1
        });
        if addressing == Addressing::Subnets {
            member.public = Public::InSite { first, nth };
        }
    }
}

/// The public address of the node at `place`. A group's addresses are dealt to its nodes in turn.
fn public_address(scenario: &Scenario, place: usize) -> Public {
    let mut first = 0;
    let owner = scenario.peers.iter().find_map(|group| {
        let places = first..first + group.count as usize;
        first = places.end;
        let addresses = group.addresses.filter(|_| places.contains(&place))?;
        Some(places.start + (place - places.start) % addresses as usize)
    });
    match scenario.addressing {
        Addressing::Subnets | Addressing::Direct => Public::Of(owner.unwrap_or(place)),
        Addressing::OneSubnet => Public::InOneSubnet(owner.unwrap_or(place)),
        Addressing::OneAddress => Public::Of(0),
    }
}

fn key(seed: u64, name: &str) -> SecretKey {
    let hash = keccak256(format!("node {name} of seed {seed}"));
    SecretKey::from_secret_bytes(hash.0).expect("all but one hash in 2^128 is a key")
}

/// The rate of a plain copy to a joiner of `group`: the least of its downlink, its disk, and its
/// equal share of the honest peers' uplinks. None where nothing is limited.
pub(crate) fn wire_rate(scenario: &Scenario, group: &Joiners) -> Option<f64> {
    let rate = |rate: Rate| rate.bytes_per_second() as f64;
    let honest = scenario.peers.iter().filter(|peers| peers.behaviour == Behaviour::Honest);
    let uplinks: Option<f64> = honest
        .filter(|peers| peers.count > 0)
        .map(|peers| Some(rate(peers.serving_rate()?) * f64::from(peers.count)))
        .sum();
    let joiners: u32 = scenario.joiners.iter().map(|joiners| joiners.count).sum();
    let share = uplinks.filter(|sum| *sum > 0.0).map(|sum| sum / f64::from(joiners));
    [group.intake().map(rate), share].into_iter().flatten().reduce(f64::min)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use larkspur_wire::Subnet;

    use super::*;
    use crate::link::Addresses;

    fn scenario(nodes: &str) -> Scenario {
        Scenario::parse(&format!("state = {{ accounts = 10 }}\n{nodes}"), 1.0).unwrap()
    }

    #[test]
    fn joiners_get_machines_of_their_own_at_the_end_of_the_list() {
        let scenario = scenario("peers = [{ count = 5 }]\njoiners = [{ count = 3 }]");
        let machines = |all, joining| -> Vec<_> {
            topology(&scenario, all, joining).iter().map(|member| member.machine).collect()
        };
        assert_eq!(machines(1, None), [0; 9]);
        assert_eq!(machines(4, None), [1, 0, 1, 0, 1, 2, 3, 2, 0]);
        assert_eq!(machines(7, None), [1, 2, 3, 0, 1, 4, 5, 6, 0]);
        assert_eq!(machines(4, Some(3)), [0, 0, 0, 0, 0, 1, 2, 3, 0]);
    }

    #[test]
    fn in_a_large_run_the_chain_has_a_machine_to_itself() {
        let all = topology(&scenario("peers = [{ count = 10 }]"), 10, None);
        let machines: Vec<_> = all.iter().map(|member| member.machine).collect();
        assert_eq!(machines, [1, 2, 3, 4, 5, 6, 7, 8, 9, 1, 0]);
    }

    #[test]
    fn a_group_shares_its_addresses_evenly_and_with_nobody_else() {
        let nodes = "peers = [{ count = 2 }, { name = 'few', count = 5, addresses = 2 }]\n\
                     joiners = [{ count = 1 }]";
        let public: Vec<_> = topology(&scenario(nodes), 1, None).iter().map(|m| m.public).collect();
        assert_eq!(public, [0, 1, 2, 3, 2, 3, 2, 7, 8].map(Public::Of));
    }

    #[test]
    fn a_site_has_one_machine_and_a_subnet_that_nobody_else_is_in() {
        let nodes = "sites = [{ name = 'dc' }]\njoiners = [{ count = 2, site = 'dc' }]\n\
                     peers = [{}, { name = 'few', count = 2, addresses = 1, site = 'dc' }]";
        let all = topology(&scenario(nodes), 4, None);
        assert!(all[1..5].iter().all(|member| member.machine == all[1].machine));
        let addresses = Addresses::new(rand::random()).with_public(all.iter().map(|m| m.public));
        let ips = [0, 1, 2, 3, 4, 5].map(|place| addresses.public_ip(place));
        let is_inside = ips.map(|ip| Subnet::of(ip) == Subnet::of(ips[1]));
        assert_eq!(is_inside, [false, true, true, true, true, false]);
        assert_eq!(ips[1], ips[2]);
        assert_eq!(HashSet::from(ips).len(), 5);
    }

    #[test]
    fn the_wire_rate_is_the_least_of_downlink_disk_and_a_share_of_honest_uplinks() {
        let rate = |peers: &str, joiner: &str| {
            let scenario = scenario(&format!("peers = [{peers}]\njoiners = [{{ {joiner} }}]"));
            wire_rate(&scenario, &scenario.joiners[0])
        };
        let honest = r#"{ name = "a", count = 3, uplink = "4MB" }"#;
        let bad = r#"{ name = "b", behaviour = "sly" }"#;
        assert_eq!(rate(&format!("{honest}, {bad}"), "count = 2"), Some(6e6));
        assert_eq!(rate(honest, r#"downlink = "8Mbit""#), Some(1e6));
        assert_eq!(rate(honest, r#"downlink = "9MB", disk_rate = "2MB""#), Some(2e6));
        assert_eq!(rate(&format!(r#"{honest}, {{ name = "c" }}"#), ""), None);
        assert_eq!(rate(bad, ""), None);
        assert_eq!(rate(honest, r#"disk = { rate = "3MB" }"#), Some(3e6));
        assert_eq!(rate(r#"{ uplink = "4MB", disk = { rate = "1MB" } }"#, ""), Some(1e6));
    }
}
