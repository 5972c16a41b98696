//! How an operator names a bootnode or a static peer, and the lookup of the host names in that.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use secp256k1::PublicKey;
use tokio::net::lookup_host;
use tracing::warn;

use crate::backoff::Backoff;
use crate::bind::source_toward;
use crate::config::Error;
use crate::identity::{Contact, Enr, NodeId, key_from_bytes, key_to_bytes, node_id};

/// A signed record, `enr:...`, or an enode URL, `enode://KEY@HOST:PORT`.
#[derive(Clone, Debug)]
pub enum NodeUrl {
    /// A record, which names an IP address.
    Record(Enr),
    /// An enode URL.
    Enode(Enode),
}

impl NodeUrl {
    /// The node that it names.
    pub fn node_id(&self) -> NodeId {
        match self {
            Self::Record(record) => record.node_id().raw().into(),
            Self::Enode(enode) => node_id(&enode.key),
        }
    }

    /// Those of its addresses that are known without a lookup.
    pub(crate) fn ips(&self) -> Vec<IpAddr> {
        match self {
            Self::Record(record) => record
                .ip4()
                .map(IpAddr::V4)
                .into_iter()
                .chain(record.ip6().map(IpAddr::V6))
                .collect(),
            Self::Enode(enode) => enode.host.parse().into_iter().collect(),
        }
    }
}

impl FromStr for NodeUrl {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        if !text.starts_with("enr:") {
            return text.parse().map(Self::Enode);
        }
        let record: Enr = text.parse().map_err(|_| Error::Record(text.to_owned()))?;
        if record.ip4().is_none() && record.ip6().is_none() {
            return Err(Error::RecordWithoutAddress(text.to_owned()));
        }
        Ok(Self::Record(record))
    }
}

/// An enode URL, whose host is an IP address or a name.
#[derive(Clone, Debug)]
pub struct Enode {
    pub(crate) key: PublicKey,
    host: String,
    port: u16,
    /// The UDP port. Zero means that the node takes no part in discovery.
    pub(crate) discovery_port: u16,
}

impl Enode {
    pub(crate) fn new(Contact { key, addr }: Contact, discovery_port: u16) -> Self {
        Self { key, host: addr.ip().to_string(), port: addr.port(), discovery_port }
    }

    /// Where to dial it, if its host needs no lookup.
    pub(crate) fn contact(&self) -> Option<Contact> {
        Some(self.at(self.host.parse().ok()?))
    }

    /// Calls `found` with its address, again and again for ever. While its name cannot be looked up
    /// there are no calls.
    pub(crate) async fn watch(&self, listen: SocketAddr, mut found: impl FnMut(Contact)) {
        let mut is_failing = false;
        // Each lookup takes the next of the name's addresses, so that a dead one is not final.
        for turn in 0.. {
            match lookup_host((self.host.as_str(), self.port)).await {
                Ok(addresses) => {
                    let choices = best_of(addresses, listen, |ip| source_toward(ip).is_some());
                    if let Some(addr) = choices.get(turn as usize % choices.len().max(1)) {
                        found(self.at(addr.ip()));
                    }
                    is_failing = false;
                }
                Err(_) if is_failing => {}
                Err(error) => {
                    warn!("cannot look up the host {}, and will keep trying: {error}", self.host);
                    is_failing = true;
                }
            }
            // A service that starts together with us may not have its name yet, and may later move.
            tokio::time::sleep(Backoff::USUAL.after(turn + 1)).await;
        }
    }

    fn at(&self, ip: IpAddr) -> Contact {
        Contact::new(self.key, SocketAddr::new(ip, self.port))
    }

    fn parse(url: &str) -> Option<Self> {
        let (key, rest) = url.strip_prefix("enode://")?.split_once('@')?;
        let (authority, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (host, port) = match authority.parse::<SocketAddr>() {
            Ok(addr) => (addr.ip().to_string(), addr.port()),
            Err(_) => {
                let (name, port) =
                    authority.split_once(':').filter(|(name, _)| is_host_name(name))?;
                (name.to_owned(), port.parse().ok()?)
            }
        };
        let discovery_port = query.split('&').find_map(|pair| pair.strip_prefix("discport="));
        let discovery_port = discovery_port.map_or(Ok(port), str::parse).ok()?;
        Some(Self { key: key_from_bytes(key.parse().ok()?).ok()?, host, port, discovery_port })
    }
}

/// Those of a name's `addresses` that are worth a try. Having a route counts most, and then being in the family that we listen on.
fn best_of(
    addresses: impl Iterator<Item = SocketAddr>,
    listen: SocketAddr,
    has_route: impl Fn(IpAddr) -> bool,
) -> Vec<SocketAddr> {
    let prefers_ipv6 = listen.is_ipv6() && !listen.ip().is_unspecified();
    let rank = |addr: SocketAddr| (has_route(addr.ip()), addr.is_ipv6() == prefers_ipv6);
    let ranked = Vec::from_iter(addresses.map(|addr| (rank(addr), addr)));
    let best = ranked.iter().map(|(rank, _)| *rank).max();
    ranked.into_iter().filter(|(rank, _)| Some(*rank) == best).map(|(_, addr)| addr).collect()
}

/// Whether `name` could be a host's. A mistyped IP address is not taken for one.
pub fn is_host_name(name: &str) -> bool {
    name.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
        && name.chars().any(|it| it.is_ascii_alphabetic())
}

impl FromStr for Enode {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self, Error> {
        Self::parse(url).ok_or_else(|| Error::Enode(url.to_owned()))
    }
}

impl FromStr for Contact {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self, Error> {
        url.parse::<Enode>()?.contact().ok_or_else(|| Error::Enode(url.to_owned()))
    }
}

impl fmt::Display for Contact {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "enode://{:x}@{}", key_to_bytes(&self.key), self.addr)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::random_key;

    #[test]
    fn a_name_with_both_families_leads_to_ipv6_on_a_machine_that_has_no_other() {
        let both: [SocketAddr; 2] =
            ["192.0.2.1:7", "[2001:db8::1]:7"].map(|it| it.parse().unwrap());
        for listen in ["0.0.0.0:7", "[::]:7"].map(|it| it.parse().unwrap()) {
            assert_eq!(best_of(both.into_iter(), listen, |ip| ip.is_ipv6()), [both[1]]);
            assert_eq!(best_of(both.into_iter(), listen, |_| true), [both[0]]);
        }
    }

    fn url(place: &str) -> String {
        format!("enode://{:x}@{place}", key_to_bytes(&random_key().public_key()))
    }

    #[test]
    fn an_enode_url_reads_back_with_or_without_a_discovery_port() {
        for text in ["127.0.0.1:30303", "[::1]:1"].map(url) {
            assert_eq!(text.parse::<Contact>().unwrap().to_string(), text);
            assert_eq!(format!("{text}?discport=0").parse::<Contact>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn an_enode_url_may_have_a_host_name_and_a_discovery_port() {
        let enode: Enode = url("boot-1.example.org:30303?discport=30301").parse().unwrap();
        assert_eq!((&*enode.host, enode.port), ("boot-1.example.org", 30303));
        assert_eq!((enode.discovery_port, enode.contact()), (30301, None));
    }

    #[test]
    fn a_broken_url_is_an_error() {
        let off_the_curve = format!("enode://{}@127.0.0.1:1", "00".repeat(64));
        let texts = ["", "enode://", "enode://ab@127.0.0.1:1", &off_the_curve, "enr:no", "host:1"];
        let places =
            ["host", ":1", "host:65536", "a b:1", "10.0.0.256:1", "::1:1", "a:1?discport=x"];
        for text in texts.map(str::to_owned).into_iter().chain(places.map(url)) {
            assert!(text.parse::<NodeUrl>().is_err(), "{text}");
        }
    }
}
