//! Node records (ENRs): making ours, and reading those of others.

use std::net::SocketAddr;

use discv5::Enr;
use enr::{CombinedKey, EnrPublicKey};
use secp256k1::{PublicKey, SecretKey};

use crate::peer_manager::Discovered;
use crate::{Contact, Error};

/// The entry by which a node says that it holds state. It is a hint for whom to dial first.
pub(super) const HOLDS_STATE: &str = "lark";

/// The first record of the node with `key`, which others reach at `addr` by both TCP and UDP.
pub fn record(key: &SecretKey, addr: SocketAddr) -> Enr {
    build(key, addr, 1, false)
}

/// A record that names no IP address if `addr` has none.
pub(super) fn build(key: &SecretKey, addr: SocketAddr, sequence: u64, holds_state: bool) -> Enr {
    let mut builder = Enr::builder();
    builder.seq(sequence);
    match addr {
        SocketAddr::V4(_) => builder.tcp4(addr.port()).udp4(addr.port()),
        SocketAddr::V6(_) => builder.tcp6(addr.port()).udp6(addr.port()),
    };
    if !addr.ip().is_unspecified() {
        builder.ip(addr.ip());
    }
    if holds_state {
        builder.add_value(HOLDS_STATE, &true);
    }
    builder.build(&signing_key(key)).expect("the record is half the size allowed")
}

pub(super) fn signing_key(key: &SecretKey) -> CombinedKey {
    CombinedKey::secp256k1_from_bytes(&mut key.to_secret_bytes()).expect("it is a valid key")
}

pub(super) fn parse_all(texts: &[String]) -> Result<Vec<Enr>, Error> {
    texts.iter().map(|text| text.parse().map_err(|_| Error::Record(text.clone()))).collect()
}

/// What the peer manager wants to know of a node, if it can be dialled.
pub(super) fn sighting(record: &Enr) -> Option<Discovered> {
    let key = PublicKey::from_slice(&record.public_key().encode()).ok()?;
    let addr = record.tcp4_socket().map(SocketAddr::V4);
    let addr = addr.or_else(|| record.tcp6_socket().map(SocketAddr::V6))?;
    let holds_state = record.get_decodable(HOLDS_STATE) == Some(Ok(true));
    let (contact, sequence) = (Contact::new(key, addr), record.seq());
    Some(Discovered { record: record.to_base64(), contact, sequence, holds_state })
}

/// Whether a node at `teller` may send us to the node of `record`. A far node must not aim us at
/// our own machine or our private network.
pub(super) fn may_relay(teller: &Enr, record: &Enr) -> bool {
    reach(record) >= reach(teller)
}

/// From how far an address can be reached.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    Machine,
    Site,
    World,
}

fn reach(record: &Enr) -> Reach {
    let of = |machine, site| match (machine, site) {
        (true, _) => Reach::Machine,
        (_, true) => Reach::Site,
        _ => Reach::World,
    };
    let v4 = record.ip4().map(|ip| {
        of(ip.is_loopback() || ip.is_unspecified(), ip.is_private() || ip.is_link_local())
    });
    let v6 = record.ip6().map(|ip| {
        let machine = ip.is_loopback() || ip.is_unspecified() || ip.to_ipv4_mapped().is_some();
        of(machine, ip.is_unique_local() || ip.is_unicast_link_local())
    });
    v4.into_iter().chain(v6).min().unwrap_or(Reach::World)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random_key;

    fn at(addr: &str) -> Enr {
        record(&random_key(), addr.parse().unwrap())
    }

    #[test]
    fn a_record_gives_the_contact_and_the_hint_under_the_same_id() {
        let (key, addr) = (random_key(), "127.0.0.9:7".parse().unwrap());
        let text = build(&key, addr, 5, true).to_base64();
        let record = parse_all(&[text]).unwrap().remove(0);
        let Discovered { contact, sequence, holds_state, .. } = sighting(&record).unwrap();
        assert_eq!(
            (contact, sequence, holds_state),
            (Contact::new(key.public_key(), addr), 5, true)
        );
        assert_eq!(contact.id(), record.node_id().raw());
    }

    #[test]
    fn a_node_that_does_not_know_its_address_cannot_be_dialled() {
        assert!(sighting(&at("0.0.0.0:7")).is_none());
    }

    #[test]
    fn a_far_node_cannot_send_us_to_a_near_address() {
        let [machine, site, world] = ["127.0.0.1:1", "10.0.0.1:1", "192.0.2.1:1"].map(at);
        assert!(may_relay(&machine, &machine) && may_relay(&site, &world));
        assert!(!may_relay(&world, &site) && !may_relay(&site, &machine));
    }
}
