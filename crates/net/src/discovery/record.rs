//! Node records (ENRs): signing ours, and deciding which addresses in those of others we may use.
//!
//! Anyone can sign a record that names any address. So a record's addresses are used only through
//! [`Node`], which can be made only by saying where the record came from.

use std::net::{IpAddr, SocketAddr};

use alloy_rlp::{Encodable, RlpDecodable, RlpEncodable};
use enr::{CombinedKey, NodeId};
use larkspur_wire::{Host, eth};
use secp256k1::{PublicKey, SecretKey};

use super::scope::{Scope, may_relay};
use super::table::RECORDS_PER_ANSWER;
use crate::Enr;
use crate::discv5::{MAX_RECORDS_BYTES, Recipient};
use crate::identity::{Contact, key_of_record};
use crate::peer_manager::Discovered;

/// Every Larkspur node has this entry. It is 1 if the node holds state, and otherwise 0.
const LARK_ENTRY: &str = "lark";

/// The entries by which Ethereum clients name their chain, and say that they serve snap/1.
const ETH_ENTRY: &str = "eth";
const SNAP_ENTRY: &str = "snap";

/// Identifies an Ethereum chain and the forks that it has passed (EIP-2124).
#[derive(Clone, Copy, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub(super) struct ForkId {
    hash: [u8; 4],
    next: u64,
}

impl From<eth::Status> for ForkId {
    fn from(status: eth::Status) -> Self {
        Self { hash: status.fork_hash, next: status.fork_next }
    }
}

/// Where a node is, in one address family.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Endpoint {
    pub(super) udp: SocketAddr,
    pub(super) tcp_port: u16,
}

impl Endpoint {
    pub(super) fn at(addr: SocketAddr) -> Self {
        Self { udp: addr, tcp_port: addr.port() }
    }

    pub(super) fn tcp(&self) -> SocketAddr {
        SocketAddr::new(self.udp.ip(), self.tcp_port)
    }
}

/// What our own record says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Content {
    /// At most one for each address family.
    pub(super) endpoints: Vec<Endpoint>,
    pub(super) holds_state: bool,
    pub(super) fork_id: Option<ForkId>,
}

impl Content {
    pub(super) fn sign(&self, key: &SecretKey, sequence: u64) -> Enr {
        let mut builder = Enr::builder();
        builder.seq(sequence).add_value(LARK_ENTRY, &self.holds_state);
        for &Endpoint { udp, tcp_port } in &self.endpoints {
            match udp {
                SocketAddr::V4(udp) => builder.ip4(*udp.ip()).udp4(udp.port()).tcp4(tcp_port),
                SocketAddr::V6(udp) => builder.ip6(*udp.ip()).udp6(udp.port()).tcp6(tcp_port),
            };
        }
        if let Some(fork_id) = self.fork_id {
            builder.add_value(ETH_ENTRY, &vec![fork_id]);
        }
        builder.build(&signing_key(key)).expect("the record is two thirds of the size allowed")
    }
}

/// The first record of the node with `key`, which others reach at `addr` by both TCP and UDP.
pub fn record(key: &SecretKey, addr: SocketAddr) -> Enr {
    Content { endpoints: vec![Endpoint::at(addr)], holds_state: false, fork_id: None }.sign(key, 1)
}

fn signing_key(key: &SecretKey) -> CombinedKey {
    CombinedKey::secp256k1_from_bytes(&mut key.to_secret_bytes()).expect("it is a valid key")
}

/// As many of the first `records` as make one answer.
pub(super) fn one_answer<'a>(records: impl Iterator<Item = &'a Enr>) -> Vec<Enr> {
    let mut records: Vec<_> = records.take(RECORDS_PER_ANSWER).cloned().collect();
    while records.length() > MAX_RECORDS_BYTES {
        records.pop();
    }
    records
}

/// The record that is `encoded` so, if its signature is right.
pub(super) fn decode(encoded: impl AsRef<[u8]>) -> Option<Enr> {
    alloy_rlp::decode_exact(encoded).ok()
}

/// The address families in which we have a socket.
#[derive(Clone, Copy, Debug)]
pub(super) enum Families {
    Ipv4,
    Ipv6,
    Both,
}

impl Families {
    fn include(self, ip: IpAddr) -> bool {
        match self {
            Self::Ipv4 => ip.is_ipv4(),
            Self::Ipv6 => ip.is_ipv6(),
            Self::Both => true,
        }
    }
}

/// How a record reached us.
#[derive(Clone, Copy, Debug)]
pub(super) enum Source {
    /// The operator gave it.
    Operator,
    /// We saved it in an earlier run, because one of its addresses led to a good peer.
    Saved,
    /// The node at this address listed it in an answer.
    Relayed(IpAddr),
    /// Its owner sent it from this address.
    Owner(IpAddr),
}

/// Another node's record, with those of its addresses that we may send to.
#[derive(Clone, Debug)]
pub(super) struct Node {
    record: Enr,
    /// `None` if it is of a kind that neither discovery nor RLPx can use.
    key: Option<PublicKey>,
    /// At most one for each address family. The first is tried first.
    udp: Vec<SocketAddr>,
    tcp: Option<SocketAddr>,
    relay: Option<Host>,
    holds_state: bool,
}

impl Node {
    pub(super) fn new(record: Enr, source: Source, families: Families) -> Self {
        Self::with_key(key_of_record(&record), record, source, families)
    }

    /// The same record, as it has come from `source`. This spares working out its key again.
    pub(super) fn heard_from(&self, source: Source, families: Families) -> Self {
        Self::with_key(self.key, self.record.clone(), source, families)
    }

    fn with_key(key: Option<PublicKey>, record: Enr, source: Source, families: Families) -> Self {
        let ipv4 = (record.ip4().map(IpAddr::V4), record.udp4(), record.tcp4());
        // A record names ports for IPv6 only if they differ.
        let ipv6 = (
            record.ip6().map(IpAddr::V6),
            record.udp6().or(record.udp4()),
            record.tcp6().or(record.tcp4()),
        );
        let entries = match (families, source) {
            (Families::Ipv6, Source::Operator) => vec![ipv6, ipv4],
            // The address that it has proved comes first.
            (Families::Both, Source::Owner(IpAddr::V6(_))) => vec![ipv6, ipv4],
            (Families::Both, _) | (_, Source::Operator) => vec![ipv4, ipv6],
            (Families::Ipv4, _) => vec![ipv4],
            (Families::Ipv6, _) => vec![ipv6],
        };
        let widest = entries.iter().filter_map(|(ip, ..)| ip.map(Scope::of)).max();
        let allows = |ip: IpAddr| match source {
            Source::Operator => true,
            // We do not know who told us then, but anyone may have told us the widest address.
            Source::Saved => Some(Scope::of(ip)) == widest && widest > Some(Scope::Invalid),
            Source::Owner(sender) if sender.is_ipv4() == ip.is_ipv4() => ip == sender,
            Source::Owner(sender) | Source::Relayed(sender) => may_relay(sender, ip),
        };
        let tcp = entries.iter().find_map(|&(ip, udp_port, tcp_port)| {
            // Without a UDP port a node takes no part in discovery, and nobody has seen it there.
            let is_complete = udp_port.is_some() || matches!(source, Source::Operator);
            Some(SocketAddr::new(ip.filter(|&ip| is_complete && allows(ip))?, tcp_port?))
        });
        let udp: Vec<_> = (entries.iter())
            .filter_map(|&(ip, udp_port, _)| Some(SocketAddr::new(ip?, udp_port?)))
            .filter(|addr| families.include(addr.ip()) && allows(addr.ip()))
            .collect();
        let relay = match source {
            Source::Relayed(sender) => Some(Host::of(sender)),
            // A handshake proves one address. For any other we have only the sender's word.
            Source::Owner(sender) if tcp.iter().chain(udp.first()).any(|it| it.ip() != sender) => {
                Some(Host::of(sender))
            }
            _ => None,
        };
        let holds_state = record.get_decodable(LARK_ENTRY) == Some(Ok(true))
            || record.get_raw_rlp(SNAP_ENTRY).is_some();
        Self { key, record, udp, tcp, relay, holds_state }
    }

    /// The host whose word we have for the address, if the node was not heard from there.
    pub(super) fn relay(&self) -> Option<Host> {
        self.relay
    }

    pub(super) fn id(&self) -> NodeId {
        self.record.node_id()
    }

    pub(super) fn sequence(&self) -> u64 {
        self.record.seq()
    }

    /// The node as one that discovery can send requests to.
    pub(super) fn queryable(&self) -> Option<Queryable> {
        Some(Queryable { node: self.clone(), key: self.key?, addr: *self.udp.first()? })
    }

    pub(super) fn contact(&self) -> Option<Contact> {
        Some(Contact::new(self.key?, self.tcp?))
    }

    /// What the peer manager needs to dial it.
    pub(super) fn discovered(&self) -> Option<Discovered> {
        let record = self.record.to_base64();
        let sequence = self.sequence();
        Some(Discovered {
            record,
            contact: self.contact()?,
            sequence,
            holds_state: self.holds_state(),
            relay: self.relay,
        })
    }

    /// Whether it says that it has state to serve.
    pub(super) fn holds_state(&self) -> bool {
        self.holds_state
    }

    pub(super) fn is_larkspur(&self) -> bool {
        self.record.get_raw_rlp(LARK_ENTRY).is_some()
    }

    /// Whether it is an Ethereum client, which drops a peer that does not speak eth.
    pub(super) fn needs_eth(&self) -> bool {
        self.record.get_raw_rlp(ETH_ENTRY).is_some() && !self.is_larkspur()
    }

    /// Whether it may be a peer on the Ethereum chain `ours`. Only the hash is compared: a node that
    /// has not passed the same forks does not have the state of our roots.
    pub(super) fn may_be_on(&self, ours: ForkId) -> bool {
        let Some(mut entry) = self.record.get_raw_rlp(ETH_ENTRY) else {
            // Its root source may not have answered yet.
            return self.is_larkspur();
        };
        // Later versions may add to the list.
        let fields = alloy_rlp::Header::decode_bytes(&mut entry, true);
        let theirs = fields.and_then(|mut fields| alloy_rlp::Decodable::decode(&mut fields));
        theirs.is_ok_and(|theirs: ForkId| theirs.hash == ours.hash)
    }
}

/// A [`Node`] with a UDP address that we may send to.
#[derive(Clone, Debug)]
pub(super) struct Queryable {
    node: Node,
    key: PublicKey,
    addr: SocketAddr,
}

impl Queryable {
    pub(super) fn record(&self) -> &Enr {
        &self.node.record
    }

    pub(super) fn addr(&self) -> SocketAddr {
        self.addr
    }

    pub(super) fn host(&self) -> Host {
        Host::of(self.addr.ip())
    }

    pub(super) fn target(&self) -> Recipient {
        Recipient { key: self.key, addr: self.addr, sequence: self.sequence() }
    }

    /// Goes over to its address in the other family, if it has one. Our route in either may lead nowhere.
    pub(super) fn switch_family(&mut self) {
        if let Some(other) = self.node.udp.iter().find(|addr| **addr != self.addr) {
            self.addr = *other;
        }
    }
}

impl std::ops::Deref for Queryable {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::identity::random_key;

    const PUBLIC: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));

    /// A node with a new key.
    pub(in crate::discovery) fn node_at(ip: &str) -> Queryable {
        let record = record(&random_key(), SocketAddr::new(ip.parse().unwrap(), 1));
        Node::new(record, Source::Operator, Families::Ipv4).queryable().unwrap()
    }

    pub(in crate::discovery) fn signed(addresses: &[&str], fork_id: Option<ForkId>) -> Enr {
        let endpoints = addresses.iter().map(|it| Endpoint::at(it.parse().unwrap())).collect();
        Content { endpoints, holds_state: true, fork_id }.sign(&random_key(), 5)
    }

    /// The TCP and the UDP address that a dual-stack node would use.
    fn used(record: &Enr, source: Source) -> [Option<String>; 2] {
        let node = Node::new(record.clone(), source, Families::Both);
        [node.tcp, node.udp.first().copied()].map(|addr| addr.map(|addr| addr.to_string()))
    }

    #[test]
    fn a_record_gives_the_contact_and_the_hint_under_the_same_id() {
        let record = signed(&["192.0.2.1:7"], None);
        let node = Node::new(record.clone(), Source::Owner(PUBLIC), Families::Ipv4);
        let Discovered { contact, sequence, holds_state, .. } = node.discovered().unwrap();
        assert_eq!((contact.addr, sequence, holds_state), ((PUBLIC, 7).into(), 5, true));
        assert_eq!(contact.id(), record.node_id().raw());
    }

    #[test]
    fn a_record_without_a_udp_port_is_dialled_only_if_the_operator_gave_it() {
        let record = Enr::builder().ip(PUBLIC).tcp4(22).build(&signing_key(&random_key())).unwrap();
        for source in [Source::Owner(PUBLIC), Source::Relayed(PUBLIC), Source::Saved] {
            assert_eq!(used(&record, source), [None, None]);
        }
        assert_eq!(used(&record, Source::Operator), [Some("192.0.2.1:22".into()), None]);
    }

    #[test]
    fn the_ports_of_a_record_count_for_ipv6_too_unless_it_names_others() {
        let ip: IpAddr = "2001:db8::1".parse().unwrap();
        let key = signing_key(&random_key());
        for (record, ports) in [
            (Enr::builder().ip(ip).tcp4(1).udp4(2).build(&key), [1, 2]),
            (Enr::builder().ip(ip).tcp4(1).udp4(2).tcp6(3).build(&key), [3, 2]),
            (Enr::builder().ip(ip).tcp4(1).udp4(2).udp6(4).build(&key), [1, 4]),
            (Enr::builder().ip(ip).tcp6(3).udp6(4).build(&key), [3, 4]),
        ] {
            let expected = ports.map(|port| Some(SocketAddr::new(ip, port).to_string()));
            for source in [Source::Operator, Source::Owner(ip), Source::Relayed(PUBLIC)] {
                assert_eq!(used(record.as_ref().unwrap(), source), expected);
            }
        }
    }

    #[test]
    fn a_public_address_in_one_family_does_not_vouch_for_a_private_one_in_the_other() {
        let sender = "2001:db8::1".parse().unwrap();
        let ipv6 = Some("[2001:db8::1]:7".to_owned());
        let ipv4 = Some("192.0.2.1:7".to_owned());
        for source in [Source::Owner(sender), Source::Relayed(sender), Source::Saved] {
            let record = signed(&["10.0.0.1:7", "[2001:db8::1]:7"], None);
            assert_eq!(used(&record, source), [ipv6.clone(), ipv6.clone()]);
            assert_eq!(Node::new(record, source, Families::Both).udp.len(), 1);
        }
        for source in [Source::Owner(PUBLIC), Source::Relayed(PUBLIC), Source::Saved] {
            let record = signed(&["192.0.2.1:7", "[::1]:7"], None);
            assert_eq!(used(&record, source), [ipv4.clone(), ipv4.clone()]);
            assert_eq!(Node::new(record, source, Families::Both).udp.len(), 1);
        }
    }

    #[test]
    fn an_address_in_the_other_family_counts_for_the_host_that_named_it() {
        let sender: IpAddr = "2001:db8::1".parse().unwrap();
        let counts_for = |addresses| {
            let node = Node::new(signed(addresses, None), Source::Owner(sender), Families::Both);
            let Discovered { contact, relay, .. } = node.discovered().unwrap();
            let queried = node.relay().unwrap_or(node.queryable().unwrap().host());
            [queried, relay.unwrap_or(Host::of(contact.addr.ip()))]
        };
        assert_eq!(counts_for(&["192.0.2.1:7"]), [Host::of(sender); 2]);
        assert_eq!(counts_for(&["192.0.2.1:7", "[2001:db8::1]:7"]), [Host::of(sender); 2]);
    }

    #[test]
    fn a_node_cannot_claim_an_address_other_than_the_one_that_it_sends_from() {
        assert_eq!(used(&signed(&["192.0.2.2:7"], None), Source::Owner(PUBLIC)), [None, None]);
    }

    #[test]
    fn nodes_of_other_chains_and_of_other_protocols_are_told_apart_from_ours() {
        let ours = ForkId { hash: [1; 4], next: 0 };
        let key = signing_key(&random_key());
        let with_more_fields = Enr::builder().add_value(ETH_ENTRY, &vec![ours; 2]).build(&key);
        for (record, expected) in [
            (signed(&[], Some(ForkId { next: 9, ..ours })), true),
            (with_more_fields.unwrap(), true),
            (signed(&[], None), true),
            (signed(&[], Some(ForkId { hash: [2; 4], ..ours })), false),
            (Enr::builder().add_value(ETH_ENTRY, &7u8).build(&key).unwrap(), false),
            (Enr::builder().add_value("eth2", &7u8).build(&key).unwrap(), false),
        ] {
            assert_eq!(Node::new(record, Source::Saved, Families::Ipv4).may_be_on(ours), expected);
        }
    }
}
