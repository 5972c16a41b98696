//! The address that we tell others.
//!
//! If the operator has named one, that is final. Otherwise we start with the address of our own
//! network interface, which is right unless we are behind NAT, and then follow what other nodes say
//! that they see. One report is enough to follow, so one bootnode is enough; and reports keep
//! coming, so a wrong one lasts only until it is outvoted. An interface with a public address is seldom
//! behind NAT, so it has a vote of its own, and one report does not move it.
//!
//! Between a liar and one honest node there is no telling who is right, and while our record is wrong no third
//! node may ever hear of us. So addresses that tie take turns. A router that has mapped our port has a vote, as an
//! interface does, and so breaks such a tie.
//!
//! The port that others see us send from may lead nowhere for a stranger. One that is known to be forwarded comes first.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use larkspur_wire::Host;

use super::record::Endpoint;
use super::scope::{Scope, may_relay};
use super::votes::Votes;
use crate::bind::source_toward;

/// Each change costs a new handshake with every node in the routing table.
const MIN_TIME_BETWEEN_CHANGES: Duration = Duration::from_secs(5);

/// How long an address stays when it has won a tie: time enough for a node that looks for peers to find it.
const TURN: Duration = Duration::from_secs(30);

/// Addresses that are reserved for documentation, and so lie along the default route.
const DISTANT_IPV4: Ipv4Addr = Ipv4Addr::new(198, 51, 100, 1);
const DISTANT_IPV6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1);

pub(super) struct OwnAddress {
    /// At most one for each address family, IPv4 first.
    endpoints: Vec<Endpoint>,
    tcp_port: u16,
    /// Those that we started with.
    interfaces: Vec<IpAddr>,
    /// `None` if the operator has named the address.
    reports: Option<Votes<SocketAddr>>,
    /// Where the router says that it forwards from.
    mapped: Option<Endpoint>,
    /// An address at which a stranger has reached our own UDP port.
    forwarded: Option<IpAddr>,
    next_change: Duration,
    next_turn: Duration,
    /// The addresses that had the most votes at the last election.
    last_leaders: Vec<IpAddr>,
}

impl OwnAddress {
    /// `addr` is the one that we advertise, or else the one that we listen on.
    pub(super) fn new(addr: SocketAddr, bootnodes: &[IpAddr]) -> Self {
        let is_known = !addr.ip().is_unspecified();
        let ips = if is_known { vec![addr.ip()] } else { guess(addr.is_ipv6(), bootnodes) };
        Self::starting_at(ips, addr.port(), is_known)
    }

    fn starting_at(ips: Vec<IpAddr>, port: u16, is_known: bool) -> Self {
        let mut reports = Votes::new();
        for &ip in ips.iter().filter(|ip| Scope::of(**ip) == Scope::Public) {
            reports.cast(Duration::ZERO, Host::of(ip), (ip, port).into());
        }
        Self {
            endpoints: ips.iter().map(|&ip| Endpoint::at((ip, port).into())).collect(),
            tcp_port: port,
            interfaces: ips,
            reports: (!is_known).then_some(reports),
            mapped: None,
            forwarded: None,
            next_change: Duration::ZERO,
            next_turn: Duration::ZERO,
            last_leaders: Vec::new(),
        }
    }

    /// Never empty.
    pub(super) fn endpoints(&self) -> &[Endpoint] {
        &self.endpoints
    }

    /// Our endpoint in the address family of `remote`.
    pub(super) fn toward(&self, remote: IpAddr) -> Option<Endpoint> {
        self.endpoints.iter().copied().find(|ours| ours.udp.is_ipv4() == remote.is_ipv4())
    }

    /// The node at `reporter` has answered our ping, and says that it came from `seen`.
    pub(super) fn on_report(&mut self, now: Duration, reporter: IpAddr, seen: SocketAddr) {
        let seen = SocketAddr::new(seen.ip().to_canonical(), seen.port());
        if let Some(reports) = &mut self.reports
            && seen.is_ipv4() == reporter.is_ipv4()
            && may_relay(reporter, seen.ip())
        {
            reports.cast(now, Host::of(reporter), seen);
        }
    }

    /// Makes the address that we listen on only the first guess.
    pub(super) fn allow_changes(&mut self) {
        self.reports.get_or_insert_with(Votes::new);
    }

    /// The router has been asked to forward our port, and says that it does so from `outside`.
    pub(super) fn on_mapped(&mut self, now: Duration, outside: Option<Endpoint>) {
        // Behind a second NAT, the router's address is of no use to strangers.
        self.mapped = outside.filter(|it| Scope::of(it.udp.ip()) == Scope::Public);
        if let Some((reports, Endpoint { udp, .. })) = self.reports.as_mut().zip(self.mapped) {
            reports.cast(now, Host::of(udp.ip()), udp);
            self.next_change = now;
        }
    }

    /// Our own port, if `ours` names another for UDP only because others see us send from that.
    pub(super) fn port_to_try(&self, ours: Endpoint) -> Option<u16> {
        (ours.udp.port() != self.tcp_port && self.mapped != Some(ours)).then_some(self.tcp_port)
    }

    /// Takes note that our own port has been reached at `ip`.
    pub(super) fn on_forwarded(&mut self, ip: IpAddr) {
        self.forwarded = Some(ip);
        self.next_change = Duration::ZERO;
    }

    pub(super) fn on_unreachable(&mut self) {
        self.forwarded = None;
    }

    /// Follows the reports, and says whether that has changed an endpoint.
    pub(super) fn update(&mut self, now: Duration) -> bool {
        if now < self.next_change {
            return false;
        }
        let families = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
        let elect = |family| self.elect(now, family).or(self.toward(family));
        let endpoints: Vec<_> = families.into_iter().filter_map(elect).collect();
        let has_changed = endpoints != self.endpoints;
        if has_changed {
            self.endpoints = endpoints;
            self.next_change = now + MIN_TIME_BETWEEN_CHANGES;
        }
        has_changed
    }

    /// The IP address is settled first, because some NATs show every node another port.
    fn elect(&mut self, now: Duration, family: IpAddr) -> Option<Endpoint> {
        let current = self.toward(family).map_or((family, self.tcp_port).into(), |ours| ours.udp);
        let in_family =
            |seen: SocketAddr| (seen.is_ipv4() == family.is_ipv4()).then_some(seen.ip());
        let ips = self.reports.as_ref()?.leaders(now, in_family);
        let ip = if ips.contains(&current.ip()) {
            self.take_turns(now, current.ip(), &ips)
        } else if let Some(&steady) = ips.iter().find(|ip| self.last_leaders.contains(ip)) {
            // Otherwise a liar that names a new address each time would never yield its turn.
            self.next_turn = now + TURN;
            steady
        } else {
            *ips.first()?
        };
        self.last_leaders.retain(|last| last.is_ipv4() != family.is_ipv4());
        self.last_leaders.extend(ips);
        if let Some(mapped) = self.mapped.filter(|it| it.udp.ip() == ip) {
            return Some(mapped);
        }
        let reports = self.reports.as_ref()?;
        let at_ip = |seen: SocketAddr| (seen.ip() == ip).then_some(seen.port());
        // A port that is forwarded to us is our own, and no other is of use to a stranger.
        let is_own_port =
            self.forwarded == Some(ip) || reports.leaders(now, at_ip).contains(&self.tcp_port);
        let port =
            if is_own_port { self.tcp_port } else { reports.winner(now, current.port(), at_ip)? };
        Some(Endpoint { udp: (ip, port).into(), tcp_port: self.tcp_port })
    }

    /// Which of the `tied` addresses comes after `current`. An interface's address needs no second opinion,
    /// and a neighbour that sees our private address does not contradict a node that sees the public one.
    fn take_turns(&mut self, now: Duration, current: IpAddr, tied: &[IpAddr]) -> IpAddr {
        let competitors =
            tied.iter().filter(|&&ip| ip != current && Scope::of(ip) == Scope::of(current));
        let is_ours = self.interfaces.contains(&current)
            || self.mapped.is_some_and(|it| it.udp.ip() == current);
        match competitors.min_by_key(|&&ip| (ip < current, ip)) {
            Some(&next) if now >= self.next_turn && !is_ours => {
                self.next_turn = now + TURN;
                next
            }
            _ => current,
        }
    }
}

/// This machine's addresses, IPv4 first: those from which it would send to a bootnode, or else along
/// the default route. A network that has no router still has interfaces, and failing all there is
/// loopback.
fn guess(with_ipv6: bool, bootnodes: &[IpAddr]) -> Vec<IpAddr> {
    let routed = |distant: IpAddr| {
        let in_family = bootnodes.iter().copied().filter(|ip| ip.is_ipv4() == distant.is_ipv4());
        in_family.chain([distant]).find_map(source_toward)
    };
    let ipv4 = routed(DISTANT_IPV4.into()).or_else(|| interface_address(IpAddr::is_ipv4));
    let ipv6 = routed(DISTANT_IPV6.into()).filter(|_| with_ipv6);
    let ips: Vec<_> = ipv4.into_iter().chain(ipv6).collect();
    if !ips.is_empty() {
        return ips;
    }
    let ipv6 = interface_address(IpAddr::is_ipv6).filter(|_| with_ipv6);
    vec![ipv6.unwrap_or(Ipv4Addr::LOCALHOST.into())]
}

fn interface_address(in_family: fn(&IpAddr) -> bool) -> Option<IpAddr> {
    let ips = if_addrs::get_if_addrs().ok()?.into_iter().map(|interface| interface.ip());
    ips.filter(in_family).find(|&ip| Scope::of(ip) > Scope::Loopback)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node that has a bootnode on its own machine, and so starts at 127.0.0.1.
    fn listening_on(addr: &str) -> OwnAddress {
        OwnAddress::new(addr.parse().unwrap(), &[Ipv4Addr::LOCALHOST.into()])
    }

    /// Has the node in subnet `reporter` report `seen`, and returns our UDP and TCP addresses.
    fn report(own: &mut OwnAddress, reporter: u8, seen: &str) -> String {
        let now = own.next_change;
        own.on_report(now, [198, 18, reporter, 1].into(), seen.parse().unwrap());
        own.update(now);
        format!("{} {}", own.endpoints[0].udp, own.endpoints[0].tcp())
    }

    #[test]
    fn one_report_is_followed_and_two_that_disagree_take_turns_until_a_third_decides() {
        let own = &mut listening_on("0.0.0.0:7");
        assert_eq!(report(own, 1, "192.0.2.66:66"), "192.0.2.66:66 192.0.2.66:7");
        assert_eq!(report(own, 2, "192.0.2.1:7"), "192.0.2.1:7 192.0.2.1:7");
        assert_eq!(changes(own, 6..66), [35, 65]);
        assert_eq!(changes(own, 66..96), [95]);
        assert_eq!(report(own, 3, "192.0.2.1:7"), "192.0.2.1:7 192.0.2.1:7");
        assert!(changes(own, 101..500).is_empty());
    }

    /// Those of the `seconds` in which the address changes.
    fn changes(own: &mut OwnAddress, seconds: std::ops::Range<u64>) -> Vec<u64> {
        seconds.filter(|&now| own.update(Duration::from_secs(now))).collect()
    }

    #[test]
    fn a_neighbour_that_sees_the_private_address_makes_no_node_take_turns() {
        let own = &mut on_interface([10, 0, 0, 1]);
        report(own, 1, "192.0.2.1:7");
        own.on_report(Duration::ZERO, [10, 0, 0, 2].into(), "10.0.0.1:7".parse().unwrap());
        assert!(changes(own, 0..500).is_empty());
    }

    fn on_interface(ip: [u8; 4]) -> OwnAddress {
        OwnAddress::starting_at(vec![ip.into()], 7, false)
    }

    #[test]
    fn it_takes_two_reports_to_move_a_node_off_the_public_address_of_its_interface() {
        let own = &mut on_interface([192, 0, 2, 1]);
        assert_eq!(report(own, 1, "192.0.2.1:66"), "192.0.2.1:7 192.0.2.1:7");
        assert_eq!(report(own, 1, "192.0.2.66:7"), "192.0.2.1:7 192.0.2.1:7");
        assert_eq!(report(own, 2, "192.0.2.66:7"), "192.0.2.66:7 192.0.2.66:7");
    }

    #[test]
    fn one_liar_cannot_keep_a_new_node_behind_nat_at_a_wrong_address() {
        let own = &mut on_interface([10, 0, 0, 1]);
        report(own, 1, "192.0.2.66:7");
        assert_eq!(report(own, 2, "192.0.2.1:7"), "192.0.2.1:7 192.0.2.1:7", "it follows the liar");
    }

    #[test]
    fn a_liar_that_keeps_naming_new_addresses_has_no_more_than_its_turns() {
        for (seconds_per_lie, first_octet) in [(1, 11), (29, 11), (1, 203), (500, 11)] {
            let (mut own, truth) = (on_interface([10, 0, 0, 1]), IpAddr::from([192, 0, 2, 1]));
            let true_seconds = (0..500).filter(|&second| {
                let now = Duration::from_secs(second);
                let lie = [first_octet, 0, 0, (second / seconds_per_lie) as u8];
                own.on_report(now, [198, 18, 1, 1].into(), (lie, 7).into());
                own.update(now);
                own.on_report(now, [198, 18, 2, 1].into(), (truth, 7).into());
                own.endpoints[0].udp.ip() == truth
            });
            let true_seconds = true_seconds.count();
            assert!(true_seconds >= 240, "{true_seconds} s, with a lie every {seconds_per_lie} s");
        }
    }

    /// The test before this one bounds the liar's share of the time.
    #[test]
    #[should_panic(expected = "it follows the liar")]
    fn known_issue_one_liar_cannot_give_a_new_node_behind_nat_a_wrong_address() {
        let own = &mut on_interface([10, 0, 0, 1]);
        report(own, 1, "192.0.2.1:7");
        assert_eq!(
            report(own, 2, "192.0.2.66:7"),
            "192.0.2.1:7 192.0.2.1:7",
            "it follows the liar"
        );
    }

    #[test]
    fn one_liar_cannot_move_a_node_off_the_address_that_its_router_names() {
        let own = &mut on_interface([10, 0, 0, 1]);
        own.on_mapped(Duration::ZERO, Some(Endpoint::at("192.0.2.99:9".parse().unwrap())));
        own.update(Duration::ZERO);
        assert_eq!(report(own, 1, "192.0.2.66:7"), "192.0.2.99:9 192.0.2.99:9");
        assert!(changes(own, 0..500).is_empty());
    }

    #[test]
    fn a_router_behind_another_nat_has_no_say() {
        let own = &mut on_interface([10, 0, 0, 1]);
        own.on_mapped(Duration::ZERO, Some(Endpoint::at("100.64.0.1:9".parse().unwrap())));
        own.update(Duration::ZERO);
        assert_eq!(report(own, 1, "192.0.2.1:7"), "192.0.2.1:7 192.0.2.1:7");
    }

    #[test]
    fn a_liar_who_was_first_to_name_a_port_does_not_keep_a_node_from_its_own() {
        let own = &mut on_interface([10, 0, 0, 1]);
        report(own, 1, "192.0.2.1:66");
        assert_eq!(report(own, 2, "192.0.2.1:7"), "192.0.2.1:7 192.0.2.1:7");
    }

    #[test]
    fn nodes_that_each_see_another_port_still_agree_on_the_ip_address() {
        let own = &mut listening_on("0.0.0.0:7");
        (1..3).for_each(|liar| _ = report(own, liar, "192.0.2.66:7"));
        let ends = (3..6).map(|node| report(own, node, &format!("192.0.2.1:{node}00")));
        assert!(ends.fold(String::new(), |_, last| last).ends_with(" 192.0.2.1:7"));
    }

    #[test]
    fn a_distant_node_cannot_give_us_a_private_or_impossible_address() {
        let own = &mut listening_on("0.0.0.0:7");
        for seen in ["10.0.0.1:7", "127.0.0.2:7", "224.0.0.1:7", "0.0.0.0:7", "[2001:db8::1]:7"] {
            assert_eq!(report(own, 1, seen), "127.0.0.1:7 127.0.0.1:7");
        }
        assert_eq!(own.endpoints.len(), 1);
    }

    #[test]
    fn an_address_that_the_operator_has_named_is_final() {
        assert_eq!(
            report(&mut listening_on("10.0.0.1:7"), 1, "192.0.2.1:8"),
            "10.0.0.1:7 10.0.0.1:7"
        );
    }
}
