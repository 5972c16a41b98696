//! What a network is started with, and why it may fail to start.

use std::io;
use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use larkspur_wire::{Baseline, MAX_MESSAGE_BYTES, Subnet, eth};
use secp256k1::SecretKey;

use crate::identity::Enr;

/// The settings of a [`NetworkHandle`](crate::NetworkHandle).
#[derive(Clone, Debug)]
pub struct Config {
    /// Who we are.
    pub key: SecretKey,
    /// The id of the network. A lark/1 peer of another is turned away.
    pub network: u64,
    /// Where we listen, for TCP and UDP. Port 0 picks a free one. We dial from this IP address.
    pub listen: SocketAddr,
    /// Where others reach us, if that is not `listen`. If neither has an IP address, it is learned from
    /// the network interfaces and from what other nodes report. Port 0 stands for that of `listen`.
    pub advertise: Option<SocketAddr>,
    /// Whether to ask the router to forward our port, which lets others reach a node at home. It is off unless the
    /// operator asks, since it opens a firewall. See journal/port-mapping.md.
    pub map_port: bool,
    /// How many peers we keep at most. Static peers are kept even beyond it.
    pub max_peers: usize,
    /// The file descriptors for all sockets to other nodes. See [`SocketLimits`](crate::SocketLimits).
    pub descriptors: usize,
    /// Whether we take part in discovery. If not, we have no UDP socket, and dial only static peers.
    pub discovers: bool,
    /// Unless it is empty, we exchange nothing with a node outside these subnets, even a static peer.
    pub allowed_subnets: Vec<IpNet>,
    /// The nodes from which discovery starts, each a [`NodeUrl`](crate::NodeUrl).
    pub bootnodes: Vec<String>,
    /// The peers that we always want, in the same form. They lead into discovery too.
    pub static_peers: Vec<String>,
    /// What [`NetworkHandle::known_peers`](crate::NetworkHandle::known_peers) gave in the last run. One
    /// that cannot be parsed is skipped.
    pub known_peers: Vec<String>,
    /// What [`NetworkHandle::tried_subnets`](crate::NetworkHandle::tried_subnets) gave in the last run.
    pub tried_subnets: Vec<Subnet>,
    /// Our last record of an earlier run. This run's are numbered after it, whatever the clock says.
    pub last_record: Option<Enr>,
    /// If set, the ENRs of the only nodes that discovery tells others of.
    pub recommend_only: Option<Vec<String>>,
    /// A cap on the bytes that we read a second, from all peers together.
    pub download_rate: Option<u64>,
    /// A cap on the bytes that we write a second, to all peers together.
    pub upload_rate: Option<u64>,
    /// The memory for all peers' messages: those that are arriving, those that hold a
    /// [`Permit`](crate::Permit), and those that wait to be sent. Beyond it, connections of the
    /// subnet that holds the most are closed. Large answers wait for their turn at half of it, and it must exceed
    /// all the other replies that are awaited at once.
    pub memory_bytes: usize,
    /// The largest message that a peer may send, unless one of our requests
    /// [allows](larkspur_wire::Request::max_accepted_bytes) a larger reply. Anything larger is a breach of
    /// the protocol. Only the eth messages of other clients are exempt.
    pub max_unrequested_bytes: usize,
    /// A lower limit of the same kind, which holds until we have synced.
    pub max_gossip_bytes: usize,
    /// What one peer may send unasked in any protocol, beyond the headers that
    /// [exist](crate::NetworkHandle::report_head) and a share of what it has
    /// [delivered](crate::NetworkHandle::report_delivered). Requests count too until we have synced, since
    /// till then we have nothing to serve. A peer that sends more is dropped, and its address waits.
    pub unasked: Option<Baseline>,
    /// Whether we need peers from the start: see
    /// [`NetworkHandle::set_needs_peers`](crate::NetworkHandle::set_needs_peers).
    pub needs_peers: bool,
    /// Whether we offer lark/1 beside snap/1.
    pub lark: bool,
    /// If set, we offer eth too, with this Status.
    pub eth: Option<eth::Status>,
    /// If set, nobody is dialled before [`NetworkHandle::start_dialling`](crate::NetworkHandle::start_dialling).
    pub hold_dials: bool,
}

impl Config {
    /// A node that needs peers, has room for 50, and knows of none yet.
    pub fn new(key: SecretKey, network: u64, listen: SocketAddr) -> Self {
        Self {
            key,
            network,
            listen,
            advertise: None,
            map_port: false,
            max_peers: 50,
            descriptors: usize::MAX,
            discovers: true,
            allowed_subnets: Vec::new(),
            bootnodes: Vec::new(),
            static_peers: Vec::new(),
            known_peers: Vec::new(),
            tried_subnets: Vec::new(),
            last_record: None,
            recommend_only: None,
            download_rate: None,
            upload_rate: None,
            memory_bytes: 256 << 20,
            max_unrequested_bytes: MAX_MESSAGE_BYTES,
            max_gossip_bytes: MAX_MESSAGE_BYTES,
            unasked: None,
            needs_peers: true,
            lark: true,
            eth: None,
            hold_dials: false,
        }
    }

    /// Whether we may talk to a node at `ip`.
    pub(crate) fn allows(&self, ip: IpAddr) -> bool {
        let ip = ip.to_canonical();
        self.allowed_subnets.is_empty() || self.allowed_subnets.iter().any(|it| it.contains(&ip))
    }
}

/// Why a network did not start. What peers do is never an error.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An enode URL cannot be parsed.
    #[error("`{0}` is not an enode URL of the form enode://PUBLIC_KEY@HOST:PORT")]
    Enode(String),
    /// A record cannot be parsed.
    #[error("`{0}` is not a signed node record of the form enr:...")]
    Record(String),
    /// A record does not say where its node is.
    #[error("the record `{0}` has no IP address or no port")]
    RecordWithoutAddress(String),
    /// A peer that is to be added could never be dialled.
    #[error("the address {0} lies outside --netrestrict")]
    NotAllowed(IpAddr),
    /// The port is in use, or the address is not ours.
    #[error("cannot listen for peers on {addr}")]
    Listen {
        /// The address that was asked for.
        addr: SocketAddr,
        /// What the system said.
        source: io::Error,
    },
    /// The system has no threads or descriptors left.
    #[error("cannot start the network")]
    System(#[from] io::Error),
}
