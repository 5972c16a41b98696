//! The address that an operator tells peers to use: an IP address or a name, with or without a port.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;

/// The value of `--advertise`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Advertised {
    host: String,
    /// Zero stands for the port that the node listens on.
    port: u16,
}

impl Advertised {
    /// Looks it up. Of a name's addresses, one in the family that we `listen` on is preferred.
    pub fn resolve(&self, listen: SocketAddr) -> io::Result<SocketAddr> {
        let prefers_ipv6 = listen.is_ipv6() && !listen.ip().is_unspecified();
        let found = (self.host.as_str(), self.port).to_socket_addrs();
        let found = found.map_err(|why| io::Error::other(format!("{}: {why}", self.host)))?;
        found
            .min_by_key(|addr| addr.is_ipv6() != prefers_ipv6)
            .ok_or_else(|| io::Error::other(format!("{} has no address", self.host)))
    }
}

impl From<SocketAddr> for Advertised {
    fn from(addr: SocketAddr) -> Self {
        Self { host: addr.ip().to_string(), port: addr.port() }
    }
}

impl FromStr for Advertised {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Ok(addr) = text.parse::<SocketAddr>() {
            return Ok(addr.into());
        }
        if let Ok(ip) = text.trim_matches(['[', ']']).parse::<IpAddr>() {
            return Ok(SocketAddr::new(ip, 0).into());
        }
        let (host, port) = text.split_once(':').unwrap_or((text, "0"));
        match port.parse() {
            Ok(port) if larkspur_net::is_host_name(host) => Ok(Self { host: host.into(), port }),
            _ => Err("expected an IP address or a host name, with or without a port"),
        }
    }
}
