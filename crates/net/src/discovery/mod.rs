//! Finds other nodes by discv5, tells the peer manager of each, and keeps our own record.
//!
//! [`crate::discv5`] speaks the protocol. `service` drives it over `sockets`, and the other files decide:
//!
//! | about others | |
//! |---|---|
//! | `bootnodes`, `static_peers` | where to start |
//! | `crawl`, `schedule` | whom to ask for nodes, and when |
//! | `sample`, `directory` | asking for servers and fellow joiners by subnet, and whom we name in answer |
//! | `first_dials` | when the peer manager may hear of them |
//! | `exchange` | asking a peer by TCP, when UDP does not get through |
//! | `record`, `scope` | which addresses in a record we may use |
//! | `table` | whom we list to those who ask us |
//! | `lost` | whom we keep trying after they have stopped answering |
//! | `flood`, `socket_filter` | whose packets we read |
//!
//! | about us | |
//! |---|---|
//! | `local_node` | our record |
//! | `own_address`, `votes` | the address in it |
//! | `port_mapping` | having the router forward our port |
//! | `reachability`, `dial_back` | whether others can connect to that address |

mod bootnodes;
mod crawl;
mod dial_back;
mod directory;
mod exchange;
mod first_dials;
mod flood;
mod local_node;
mod lost;
mod own_address;
mod port_mapping;
mod reachability;
mod record;
mod sample;
mod schedule;
mod scope;
mod service;
mod socket_filter;
mod sockets;
mod static_peers;
mod table;
#[cfg(test)]
mod tests;
mod votes;

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;

use self::bootnodes::Bootnodes;
pub use self::exchange::RecordList;
pub(crate) use self::exchange::referral;
use self::local_node::{LocalNode, Snapshot};
use self::own_address::OwnAddress;
use self::record::Families;
pub use self::record::record;
use self::service::Service;
use self::sockets::Sockets;
use self::static_peers::StaticPeers;
use self::table::Table;
use crate::bind::UdpSockets;
use crate::config::Error;
use crate::hub::{Hub, Received};
use crate::node_url::NodeUrl;

/// A handle to running discovery.
#[derive(Clone)]
pub(crate) struct Discovery {
    local: Arc<Mutex<Snapshot>>,
    pub(crate) static_peers: Arc<StaticPeers>,
}

impl Discovery {
    /// Starts it on the current runtime, and has the peer manager keep the static peers.
    pub(crate) fn start(
        hub: &Arc<Hub>,
        mut sockets: UdpSockets,
        exchanges: UnboundedReceiver<Received>,
    ) -> Result<Self, Error> {
        let config = &hub.config;
        let mut urls = parse_all(&config.bootnodes)?;
        if !config.discovers {
            urls.clear();
        }
        let bootnode_ips: Vec<_> = urls.iter().flat_map(NodeUrl::ips).collect();
        let mut address = OwnAddress::new(config.advertise.unwrap_or(config.listen), &bootnode_ips);
        if config.map_port && config.advertise.is_none() {
            address.allow_changes();
        }
        let families = choose_families(&mut sockets, &address);
        let bootnodes = Bootnodes::new(urls, families);
        let recommend_only = config.recommend_only.as_deref().map(parse_all).transpose()?;
        let recommend_only =
            recommend_only.map(|urls| Bootnodes::new(urls, families).records().to_vec());
        let (static_peers, located) = StaticPeers::new(hub.clone(), families);
        for url in parse_all(&config.static_peers)? {
            static_peers.add(url)?;
        }

        let local = LocalNode::new(hub, address);
        let table = Table::new(local.snapshot().record.node_id(), recommend_only);
        let service = Service::new(hub.clone(), families, local, bootnodes, table);
        let discovery = Self { local: service.published(), static_peers };
        tokio::spawn(service.run(Sockets::new(sockets), exchanges, located));
        Ok(discovery)
    }

    pub(crate) fn local_node(&self) -> Snapshot {
        self.local.lock().clone()
    }
}

/// Closes the socket of a family in which this machine has no address.
fn choose_families(sockets: &mut UdpSockets, address: &OwnAddress) -> Families {
    if let ([only], Some(_), Some(_)) = (address.endpoints(), &sockets.ipv4, &sockets.ipv6) {
        *(if only.udp.is_ipv4() { &mut sockets.ipv6 } else { &mut sockets.ipv4 }) = None;
    }
    match (&sockets.ipv4, &sockets.ipv6) {
        (_, None) => Families::Ipv4,
        (None, _) => Families::Ipv6,
        _ => Families::Both,
    }
}

fn parse_all(texts: &[String]) -> Result<Vec<NodeUrl>, Error> {
    texts.iter().map(|text| text.parse()).collect()
}
