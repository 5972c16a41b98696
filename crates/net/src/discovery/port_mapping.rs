//! Asking a home router to forward our port, by NAT-PMP or else by UPnP.
//!
//! A mapping is leased and asked for again and again. So it comes back after the router restarts, and
//! goes by itself when the node has stopped.

mod wan_services;

use std::error::Error;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::time::Duration;

use crab_nat::{GatewayAddress, InternetProtocol, PortMappingOptions, natpmp};
use igd_next::aio::Gateway;
use igd_next::aio::tokio::{Tokio, search_gateway};
use igd_next::{AddPortError, PortMappingProtocol, SearchOptions};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::record::Endpoint;
use crate::Config;
use crate::bind::source_toward;

/// Several renewals in a row may fail before it runs out.
const LEASE_SECONDS: u32 = 1200;

/// Within the time for which the router's word on our address counts as a vote.
const RENEWAL: Duration = Duration::from_secs(300);

/// The pause after a failure, and the least after a success.
const RETRY: Duration = Duration::from_secs(30);

/// A router that speaks NAT-PMP answers in milliseconds, and most speak only UPnP.
const NAT_PMP_TIMEOUT: Duration = Duration::from_secs(2);

type Failure = Box<dyn Error + Send + Sync>;

/// Where others reach us, and for how long.
struct Lease {
    outside: Endpoint,
    seconds: u32,
}

impl Lease {
    /// A router whose line is down reports success all the same.
    fn new(outside: Endpoint, seconds: u32) -> Result<Self, Failure> {
        if outside.udp.ip().is_unspecified() {
            return Err("the router has no outside address".into());
        }
        if seconds == 0 || outside.udp.port() == 0 || outside.tcp_port == 0 {
            return Err("the router has granted no port".into());
        }
        Ok(Self { outside, seconds })
    }
}

/// Keeps our port mapped, if the `config` says so. The receiver gets the outcome of each try.
pub(super) fn start(config: &Config) -> mpsc::Receiver<Option<Endpoint>> {
    let (sender, outcomes) = mpsc::channel(1);
    if config.map_port {
        let outside_port = config.advertise.unwrap_or(config.listen).port();
        tokio::spawn(keep_mapped(config.listen, outside_port, sender));
    }
    outcomes
}

async fn keep_mapped(
    listen: SocketAddr,
    outside_port: u16,
    outcomes: mpsc::Sender<Option<Endpoint>>,
) {
    let mut last = None;
    loop {
        let lease = match timeout(NAT_PMP_TIMEOUT, by_nat_pmp(listen, outside_port)).await {
            Ok(Ok(lease)) => Ok(lease),
            _ => by_upnp(listen, outside_port).await,
        };
        let outside = lease.as_ref().ok().map(|lease| lease.outside);
        if last.replace(outside) != Some(outside) {
            match &lease {
                Ok(lease) => info!("the router forwards {} to this node", lease.outside.tcp()),
                Err(error) => {
                    warn!("no router has opened port {outside_port} by NAT-PMP or by UPnP: {error}")
                }
            }
        }
        if outcomes.send(outside).await.is_err() {
            return;
        }
        let half_lease = lease.map(|lease| Duration::from_secs(u64::from(lease.seconds / 2)));
        sleep(half_lease.unwrap_or(RETRY).clamp(RETRY, RENEWAL)).await;
    }
}

async fn by_nat_pmp(listen: SocketAddr, outside_port: u16) -> Result<Lease, Failure> {
    let router = GatewayAddress::IpV4(router_address()?);
    let port = NonZeroU16::try_from(listen.port())?;
    let options = PortMappingOptions {
        external_port: NonZeroU16::new(outside_port),
        lifetime_seconds: Some(LEASE_SECONDS),
        timeout_config: None,
    };
    let ip = natpmp::external_address(router, None).await?;
    let tcp = natpmp::port_mapping(router, InternetProtocol::Tcp, port, options).await?;
    let udp = natpmp::port_mapping(router, InternetProtocol::Udp, port, options).await?;
    let outside = Endpoint {
        udp: (ip, udp.external_port().get()).into(),
        tcp_port: tcp.external_port().get(),
    };
    Lease::new(outside, tcp.lifetime().min(udp.lifetime()))
}

/// A search of all devices waits for the first that replies, which may hang. Not every router
/// answers one that is sent to it alone. So both are made.
async fn find_upnp_router() -> Result<Gateway<Tokio>, Failure> {
    let of_the_router = async {
        let mut options = SearchOptions::default();
        options.broadcast_address.set_ip(router_address()?.into());
        Ok::<_, Failure>(search_gateway(options).await?)
    };
    tokio::select! {
        Ok(router) = search_gateway(SearchOptions::default()) => Ok(router),
        Ok(router) = of_the_router => Ok(router),
        else => Err("no router has answered a search".into()),
    }
}

/// A router has a service for each line or kind of line, and those that are idle may come first.
async fn by_upnp(listen: SocketAddr, outside_port: u16) -> Result<Lease, Failure> {
    let first = find_upnp_router().await?;
    let failure = match by_upnp_service(&first, listen, outside_port).await {
        Ok(lease) => return Ok(lease),
        Err(failure) => failure,
    };
    for service in wan_services::others(&first).await.unwrap_or_default() {
        if let Ok(lease) = by_upnp_service(&service, listen, outside_port).await {
            return Ok(lease);
        }
    }
    Err(failure)
}

async fn by_upnp_service(
    router: &Gateway<Tokio>,
    listen: SocketAddr,
    outside_port: u16,
) -> Result<Lease, Failure> {
    let inside: IpAddr = if listen.ip().is_unspecified() {
        source_toward(router.addr.ip()).ok_or("there is no route to the router")?
    } else {
        listen.ip()
    };
    for protocol in [PortMappingProtocol::TCP, PortMappingProtocol::UDP] {
        let add = |seconds| {
            router.add_port(
                protocol,
                outside_port,
                (inside, listen.port()).into(),
                seconds,
                "larkspur",
            )
        };
        match add(LEASE_SECONDS).await {
            // Such a router keeps the mapping until its owner removes it.
            Err(AddPortError::OnlyPermanentLeasesSupported) => add(0).await?,
            added => added?,
        }
    }
    let outside = Endpoint::at((router.get_external_ip().await?, outside_port).into());
    Lease::new(outside, LEASE_SECONDS)
}

fn router_address() -> Result<Ipv4Addr, Failure> {
    let routes = std::fs::read_to_string("/proc/net/route")?;
    Ok(default_gateway(&routes).ok_or("there is no default route")?)
}

/// The router of the first default route in Linux's table of `routes`.
fn default_gateway(routes: &str) -> Option<Ipv4Addr> {
    routes.lines().find_map(|line| {
        let [_, "00000000", gateway, ..] = Vec::from_iter(line.split_whitespace())[..] else {
            return None;
        };
        let gateway = u32::from_str_radix(gateway, 16).ok()?;
        (gateway != 0).then(|| gateway.to_ne_bytes().into())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_needs_an_address_a_port_and_some_time() {
        let is_lease =
            |at: &str, seconds| Lease::new(Endpoint::at(at.parse().unwrap()), seconds).is_ok();
        assert!(is_lease("192.0.2.1:7", 1));
        assert!(!is_lease("192.0.2.1:7", 0));
        assert!(!is_lease("192.0.2.1:0", 1));
        assert!(!is_lease("0.0.0.0:7", 1));
    }
}
