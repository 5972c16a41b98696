//! Where the nodes of one run are: loopback addresses and ports.
//!
//! A node has a *private* address, on which it listens and from which it sends, and by which the
//! lab knows it. Other nodes see only its *public* address, as if it were behind NAT. The two are
//! the same unless the scenario makes nodes share an address or a subnet. No two private addresses
//! are in one /24, and as few as possible are in one /16.
//!
//! In a *direct* run a node's door is a port of its machine's real address, and it listens there itself.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// An octet that the lab chooses runs from 1 to this. That leaves 127.0.0.0/16 to other programs,
/// and no address looks like a network's or a broadcast address.
const OCTETS: usize = 254;
/// The second octet of a run that has only one subnet. No private address has it.
const ONE_SUBNET_OCTET: u8 = 255;
/// The ports lie below the kernel's ephemeral range and clear of Ethereum's usual ones.
const FIRST_PORT: u16 = 17_000;
/// Runs differ in their last octet and their ports, so two draw the same once in 250,000 times.
const PORT_CHOICES: u64 = 1_000;

/// The addresses of one run. Every machine of a run derives the same ones from the same token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    token: u64,
    /// The doors of the first nodes. Any later node has its door at its private address.
    doors: Vec<SocketAddr>,
    is_direct: bool,
}

/// Which public address a node has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Public {
    /// The private address of this node, which may be the node itself.
    Of(usize),
    /// The address that this node has in the one subnet of the whole run.
    InOneSubnet(usize),
    /// An address of a site, whose subnet is that of its first node's private address.
    InSite {
        /// That node.
        first: usize,
        /// Which of the site's addresses it is.
        nth: usize,
    },
}

impl Addresses {
    /// How many nodes a run has room for.
    pub const CAPACITY: usize = 256 * OCTETS;
    /// How many nodes can share a subnet, each with an address of its own.
    pub const PER_SUBNET: usize = OCTETS;
    /// How many nodes can share an address. Their doors must stay below the ephemeral ports.
    pub const PER_ADDRESS: usize = 10_000;

    /// The addresses of the run that `token` stands for, if every node has a subnet to itself.
    pub fn new(token: u64) -> Self {
        Self { token, doors: Vec::new(), is_direct: false }
    }

    /// The addresses of a run whose nodes listen at these `doors` themselves.
    pub fn direct(token: u64, doors: Vec<SocketAddr>) -> Self {
        Self { token, doors, is_direct: true }
    }

    /// Whether nodes reach each other without the lab.
    pub fn is_direct(&self) -> bool {
        self.is_direct
    }

    /// The same, with the given public address for each node in turn.
    pub fn with_public(self, nodes: impl Iterator<Item = Public>) -> Self {
        let mut sharers = HashMap::<IpAddr, u16>::new();
        let door = |public| {
            let ip = match public {
                Public::Of(owner) => self.private_ip(owner),
                Public::InSite { first, nth } => {
                    let host = (usize::from(self.host()) - 1 + nth) % OCTETS + 1;
                    in_subnet_of(first, host as u8)
                }
                Public::InOneSubnet(owner) => {
                    [127, ONE_SUBNET_OCTET, self.host(), owner as u8 + 1].into()
                }
            };
            let earlier = *sharers.entry(ip).and_modify(|count| *count += 1).or_default();
            SocketAddr::new(ip, self.port(2) + earlier)
        };
        Self { doors: nodes.map(door).collect(), ..self }
    }

    /// What tells this run's tunnels from a stranger's.
    pub fn token(&self) -> u64 {
        self.token
    }

    /// The source of all that the node sends. Only the lab sees it.
    pub fn private_ip(&self, node: usize) -> IpAddr {
        in_subnet_of(node, self.host())
    }

    /// The address that other nodes see, on its connections in both directions and in discovery.
    pub fn public_ip(&self, node: usize) -> IpAddr {
        self.door(node).ip()
    }

    /// The node that would have this private address.
    pub fn node(&self, ip: IpAddr) -> Option<usize> {
        let IpAddr::V4(ip) = ip else { return None };
        let [net, low, high, host] = ip.octets().map(usize::from);
        let ours = net == 127 && host == usize::from(self.host()) && (1..=OCTETS).contains(&low);
        ours.then(|| high * OCTETS + low - 1)
    }

    /// Where others reach the node, through its link.
    pub fn door(&self, node: usize) -> SocketAddr {
        let own = || SocketAddr::new(self.private_ip(node), self.port(2));
        self.doors.get(node).copied().unwrap_or_else(own)
    }

    /// Where the node itself listens.
    pub fn listen(&self, node: usize) -> SocketAddr {
        let door = self.door(node);
        if !self.is_direct {
            SocketAddr::new(self.private_ip(node), self.port(0))
        } else if door.ip().is_loopback() {
            // Several labs play the machines on one host.
            door
        } else {
            SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), door.port())
        }
    }

    /// Where the lab reaches the node past its link.
    pub fn back_door(&self, node: usize) -> SocketAddr {
        if self.is_direct { self.door(node) } else { self.listen(node) }
    }

    /// Where the node answers HTTP.
    pub fn http(&self, node: usize) -> SocketAddr {
        SocketAddr::new(self.private_ip(node), self.port(1))
    }

    /// The ports that doors have.
    pub fn door_ports(&self) -> RangeInclusive<u16> {
        self.port(2)..=self.doors.iter().map(SocketAddr::port).fold(self.port(2), u16::max)
    }

    /// Where the lab's nodes are sent when they dial a program that the lab did not start.
    pub fn exit(&self) -> SocketAddr {
        SocketAddr::new([127, ONE_SUBNET_OCTET, self.host(), u8::MAX].into(), self.port(0))
    }

    /// The last octet of all the run's private addresses.
    fn host(&self) -> u8 {
        (self.token % OCTETS as u64) as u8 + 1
    }

    fn port(&self, offset: u16) -> u16 {
        let choice = (self.token / OCTETS as u64 % PORT_CHOICES) as u16;
        FIRST_PORT + 3 * choice + offset
    }
}

fn in_subnet_of(node: usize, host: u8) -> IpAddr {
    Ipv4Addr::new(127, (node % OCTETS + 1) as u8, (node / OCTETS) as u8, host).into()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use larkspur_wire::Subnet;

    use super::*;

    #[test]
    fn no_two_addresses_of_a_run_share_a_subnet() {
        let addresses = Addresses::new(rand::random());
        let nodes = 0..Addresses::CAPACITY;
        let subnets = nodes.clone().map(|node| Subnet::of(addresses.public_ip(node)));
        assert_eq!(subnets.collect::<HashSet<_>>().len(), Addresses::CAPACITY);
        for node in nodes {
            assert_eq!(addresses.node(addresses.private_ip(node)), Some(node));
        }
    }

    #[test]
    fn nodes_in_one_subnet_have_addresses_of_their_own() {
        let nodes = (0..Addresses::PER_SUBNET).map(Public::InOneSubnet);
        let addresses = Addresses::new(rand::random()).with_public(nodes);
        let ips: HashSet<_> = (0..Addresses::PER_SUBNET).map(|n| addresses.public_ip(n)).collect();
        assert_eq!(ips.len(), Addresses::PER_SUBNET);
        assert_eq!(ips.into_iter().map(Subnet::of).collect::<HashSet<_>>().len(), 1);
    }
}
