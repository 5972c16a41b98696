//! Where the nodes of one run are: a block of loopback addresses and three ports.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

/// Addresses end in 1 to 250, so that none looks like a network's or a broadcast address.
const PER_SUBNET: usize = 250;
/// The ports lie below the kernel's ephemeral range and clear of Ethereum's usual ones.
const FIRST_PORT: u16 = 17_000;
/// With 254 blocks, two runs draw the same addresses once in 250,000 times.
const PORT_CHOICES: u64 = 1_000;

/// The addresses of one run. Every machine of a run derives the same ones from the same token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Addresses {
    token: u64,
}

impl Addresses {
    /// How many nodes a block has room for.
    pub const CAPACITY: usize = 256 * PER_SUBNET;

    /// The addresses of the run that `token` stands for.
    pub fn new(token: u64) -> Self {
        Self { token }
    }

    /// What tells this run's tunnels from a stranger's.
    pub fn token(self) -> u64 {
        self.token
    }

    /// The node's own address, which is also the source of all that it sends.
    pub fn ip(self, node: usize) -> IpAddr {
        Ipv4Addr::new(127, self.block(), (node / PER_SUBNET) as u8, (node % PER_SUBNET + 1) as u8)
            .into()
    }

    /// The node that would have this address.
    pub fn node(self, ip: IpAddr) -> Option<usize> {
        let IpAddr::V4(ip) = ip else { return None };
        let [net, block, high, low] = ip.octets().map(usize::from);
        let ours =
            net == 127 && block == usize::from(self.block()) && (1..=PER_SUBNET).contains(&low);
        ours.then(|| high * PER_SUBNET + low - 1)
    }

    /// Where others reach the node, through its link.
    pub fn door(self, node: usize) -> SocketAddr {
        self.port(node, 0)
    }

    /// Where the node itself listens.
    pub fn listen(self, node: usize) -> SocketAddr {
        self.port(node, 1)
    }

    /// Where the node answers HTTP.
    pub fn http(self, node: usize) -> SocketAddr {
        self.port(node, 2)
    }

    /// Never 0: 127.0.0.0/16 is left to everybody else.
    fn block(self) -> u8 {
        (self.token % 254) as u8 + 1
    }

    fn port(self, node: usize, offset: u16) -> SocketAddr {
        let choice = (self.token / 254 % PORT_CHOICES) as u16;
        SocketAddr::new(self.ip(node), FIRST_PORT + 3 * choice + offset)
    }
}
