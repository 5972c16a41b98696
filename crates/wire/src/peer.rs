//! How a peer is named and judged: all that the network and the engine have to agree on.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use serde::{Deserialize, Serialize};

/// Names one connection. A node that comes back gets a new one.
pub type PeerId = u64;

/// The block of addresses that one party can be assumed to control: an IPv4 /24 or an IPv6 /48.
///
/// Node keys cost nothing and subnets do, so whatever peers compete for is shared out by subnet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Subnet(IpAddr);

impl Subnet {
    const IPV4_BITS: u32 = 24;
    const IPV6_BITS: u32 = 48;

    /// The subnet of `ip`. An IPv4 address that a dual-stack socket reports as IPv6 counts as IPv4.
    pub fn of(ip: IpAddr) -> Self {
        Self(match ip.to_canonical() {
            IpAddr::V4(ip) => (ip & Ipv4Addr::from_bits(!(u32::MAX >> Self::IPV4_BITS))).into(),
            IpAddr::V6(ip) => (ip & Ipv6Addr::from_bits(!(u128::MAX >> Self::IPV6_BITS))).into(),
        })
    }
}

impl fmt::Display for Subnet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bits = if self.0.is_ipv4() { Self::IPV4_BITS } else { Self::IPV6_BITS };
        write!(f, "{}/{bits}", self.0)
    }
}

/// What we think of a peer. The engine decides it, and the network acts on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reputation {
    /// It has not been tried. Every connection starts so.
    #[default]
    Unknown,
    /// Its answers verify. While we are hungry it keeps its place, and is redialled if lost.
    Useful,
    /// It refuses, or is too slow. It keeps its place only until another node wants it.
    Useless,
    /// It was caught lying. It is dropped now, and tried again later.
    Liar,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subnet_is_a_24_or_a_48_however_the_socket_spells_the_address() {
        let subnet = |ip: &str| Subnet::of(ip.parse().unwrap()).to_string();
        assert_eq!(subnet("192.0.2.255"), "192.0.2.0/24");
        assert_eq!(subnet("::ffff:192.0.2.7"), "192.0.2.0/24");
        assert_eq!(subnet("2001:db8:1:ffff::9"), "2001:db8:1::/48");
    }
}
