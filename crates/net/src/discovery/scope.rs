//! From how far away an IP address can be reached, and so who may tell us of it.

use std::net::{IpAddr, Ipv4Addr};

/// Ordered from the narrowest to the widest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    /// No node can have this address: it is unspecified, multicast or reserved.
    Invalid,
    Loopback,
    Private,
    Public,
}

impl Scope {
    pub(super) fn of(ip: IpAddr) -> Self {
        match ip {
            _ if ip.is_unspecified() || ip.is_multicast() => Self::Invalid,
            _ if ip.is_loopback() => Self::Loopback,
            IpAddr::V4(ip) if matches!(ip.octets()[0], 0 | 240..) => Self::Invalid,
            IpAddr::V4(ip) if ip.is_private() || ip.is_link_local() || is_shared(ip) => {
                Self::Private
            }
            // An IPv4 address has its own entry in a record, and must not hide in the IPv6 one.
            IpAddr::V6(ip) if ip.to_ipv4().is_some() => Self::Invalid,
            // All but 2000::/3 is for local use, or translates to an IPv4 address that may be.
            IpAddr::V6(ip) if ip.segments()[0] >> 13 != 1 => Self::Private,
            _ => Self::Public,
        }
    }
}

/// 100.64.0.0/10, which carriers and overlay networks use behind NAT (RFC 6598).
fn is_shared(ip: Ipv4Addr) -> bool {
    matches!(ip.octets(), [100, 64..128, ..])
}

/// Whether a node at `sender` may point us to `target`. A distant node must not aim us at our own
/// machine or our private network. This is go-ethereum's `CheckRelayIP`.
pub(super) fn may_relay(sender: IpAddr, target: IpAddr) -> bool {
    Scope::of(target) >= Scope::of(sender).max(Scope::Loopback)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_may_point_us_only_to_addresses_that_reach_as_far_as_its_own() {
        let invalid = "0.0.0.0 0.1.2.3 224.0.0.1 255.255.255.255 :: ff02::1 ::ffff:127.0.0.1";
        let loopback = "127.0.0.1 127.9.9.9 ::1";
        let private =
            "10.0.0.1 192.168.1.1 169.254.169.254 100.100.100.200 fd00::1 fe80::1 64:ff9b::a00:1";
        let public = "192.0.2.1 100.128.0.1 2001:db8::1";
        let groups = [invalid, loopback, private, public].into_iter().enumerate();
        let all: Vec<(usize, IpAddr)> = groups
            .flat_map(|(rank, ips)| ips.split(' ').map(move |ip| (rank, ip.parse().unwrap())))
            .collect();
        for &(sender_rank, sender) in &all {
            for &(rank, target) in &all {
                let expected = rank >= sender_rank && rank > 0;
                assert_eq!(may_relay(sender, target), expected, "{sender} names {target}");
            }
        }
    }
}
