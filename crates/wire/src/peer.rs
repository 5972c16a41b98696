//! How a peer is named and judged: all that the network and the engine have to agree on.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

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
        Self(prefix(ip, Self::IPV4_BITS, Self::IPV6_BITS))
    }

    /// Its first address, and how many leading bits all its addresses share.
    pub fn prefix(self) -> (IpAddr, u32) {
        (self.0, if self.0.is_ipv4() { Self::IPV4_BITS } else { Self::IPV6_BITS })
    }
}

impl fmt::Display for Subnet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (first, bits) = self.prefix();
        write!(f, "{first}/{bits}")
    }
}

/// The address of one machine: all of an IPv4 address, or an IPv6 /64, in which a machine may pick
/// any address that it likes. Within a [`Subnet`], resources are shared out by host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Host(IpAddr);

impl Host {
    const IPV6_BITS: u32 = 64;

    /// The host of `ip`.
    pub fn of(ip: IpAddr) -> Self {
        Self(prefix(ip, Ipv4Addr::BITS, Self::IPV6_BITS))
    }

    /// Its first address, and how many leading bits all its addresses share.
    pub fn prefix(self) -> (IpAddr, u32) {
        (self.0, if self.0.is_ipv4() { Ipv4Addr::BITS } else { Self::IPV6_BITS })
    }

    /// The subnet that it lies in.
    pub fn subnet(self) -> Subnet {
        Subnet::of(self.0)
    }
}

/// The leading bits of `ip`, followed by zeros.
fn prefix(ip: IpAddr, ipv4_bits: u32, ipv6_bits: u32) -> IpAddr {
    match ip.to_canonical() {
        IpAddr::V4(ip) => (ip & Ipv4Addr::from(u32::MAX << (Ipv4Addr::BITS - ipv4_bits))).into(),
        IpAddr::V6(ip) => (ip & Ipv6Addr::from(u128::MAX << (Ipv6Addr::BITS - ipv6_bits))).into(),
    }
}

/// What we think of a peer. The engine decides it, and the network acts on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reputation {
    /// It has not been tried. Every connection starts so.
    #[default]
    Unknown,
    /// Its answers verify. It is soon dialled again if it is lost.
    Useful,
    /// It refuses, or is too slow. It keeps its place only until another node wants it.
    Useless,
    /// It was caught lying. It is dropped now, and tried again later.
    Liar,
}

/// How long an address waits for another connection after its `lies`th lie. One lie can cost a slow
/// link a megabyte, so the first wait is half a minute. It doubles up to ten minutes.
pub fn wait_after_lies(lies: u32) -> Duration {
    let doublings = 2u32.saturating_pow(lies.saturating_sub(1));
    Duration::from_secs(30).saturating_mul(doublings).min(Duration::from_secs(600))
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

    #[test]
    fn a_host_is_an_ipv4_address_or_a_64() {
        let host = |ip: &str| Host::of(ip.parse().unwrap());
        assert_eq!(host("::ffff:192.0.2.7"), host("192.0.2.7"));
        assert_ne!(host("192.0.2.6"), host("192.0.2.7"));
        assert_eq!(host("2001:db8:1:2::1"), host("2001:db8:1:2:ffff::"));
        assert_ne!(host("2001:db8:1:2::1"), host("2001:db8:1:3::1"));
        assert_eq!(host("2001:db8:1:2::1").subnet(), host("2001:db8:1:3::1").subnet());
    }
}
