//! What an operator can set about a node.
//!
//! Each field is at once a flag, an environment variable, a key of the configuration file and an
//! entry in the command reference, so none of those can drift from the others.

use std::ffi::OsStr;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use alloy_primitives::B256;
use clap::builder::TypedValueParser;
use clap::error::ErrorKind;
use clap::{Arg, Command, Parser, value_parser};
use larkspur_evm::Fork;
use larkspur_net::{IpNet, NodeUrl};
use larkspur_sync::RollForward;
use serde::de::{DeserializeOwned, IntoDeserializer};
use tracing::warn;
use ureq::http::Uri;

use crate::machine::{self, Descriptors};
use crate::{Advertised, units};

/// How a node behaves. [`Settings::default`] has the same defaults as the command line.
#[derive(Clone, Debug, Parser)]
#[command(next_help_heading = "Node")]
pub struct Settings {
    /// Where peers reach us: one port for TCP and UDP; `[::]:30303` serves IPv4 and IPv6
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:30303")]
    #[arg(value_parser = units::parse_socket_address)]
    pub listen: SocketAddr,

    /// The address that peers are told: an IP address, or a name that is looked up at the start.
    /// Without a port it has that of --listen [default: learned from the machine and from other nodes]
    #[arg(long, value_name = "HOST[:PORT]")]
    pub advertise: Option<Advertised>,

    /// Ask the home router to forward that port, by NAT-PMP or UPnP, so that other nodes can connect
    #[arg(long)]
    pub map_port: bool,

    /// A node to stay connected to, which also leads into discovery: enode://KEY@HOST:PORT or
    /// a record; may be repeated
    #[arg(long = "peer", value_name = "ENODE", value_delimiter = ',')]
    #[arg(value_parser = |url: &str| url.parse::<NodeUrl>().map(|_| url.to_owned()))]
    pub peers: Vec<String>,

    /// Turn discovery off: use no UDP, and dial only static peers and those of --peer or admin_addPeer.
    /// Other nodes may still connect
    #[arg(long)]
    pub nodiscover: bool,

    /// Dial, accept and discover only nodes in these subnets, such as 10.0.0.0/8,fd00::/8; may be
    /// repeated [default: any]
    #[arg(long, value_name = "CIDR", value_delimiter = ',', value_parser = parse_subnet)]
    pub netrestrict: Vec<IpNet>,

    /// An Ethereum JSON-RPC endpoint, http or https, to trust for its head in place of signed headers; may be
    /// repeated, in order of preference
    #[arg(long, value_name = "URL", value_parser = SecretUrl, value_delimiter = ' ')]
    pub root_source: Vec<Uri>,

    /// Follow the root source although its chain lacks this block, which the node has given as finalized
    #[arg(long, value_name = "HASH")]
    pub forget_finalized: Option<alloy_primitives::B256>,

    /// What clients may have of the root source.
    #[command(flatten)]
    pub source: SourceSettings,

    /// The most peers to keep, those that join from us included
    #[arg(long, value_name = "N", default_value = "150")]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    pub max_peers: u16,

    /// How many recent roots to keep readable [default: the network file's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub retained_roots: Option<u32>,

    /// How many recent blocks to serve from the disk, for peers that were away [default: as many as fit]
    #[arg(long, value_name = "N")]
    pub retained_blocks: Option<u32>,

    /// A root is fresh while it is at most this many root intervals old
    #[arg(long, value_name = "N", default_value = "8")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub fresh_intervals: u32,

    /// The most verified data that may be waiting to become durable, and so be lost in a crash
    #[arg(long, value_name = "SIZE", default_value = "128MiB")]
    #[arg(value_parser = |text: &str| units::parse_size(text, MIN_CHECKPOINT_BYTES))]
    pub checkpoint_bytes: u64,

    /// The longest that verified data waits to become durable, on a healthy disk
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = units::parse_time)]
    pub checkpoint_interval: Duration,

    /// Cap on what is downloaded, such as 200Mbit or 25MB (a second) [default: none]
    #[arg(long, value_name = "RATE", value_parser = units::parse_rate)]
    pub download_rate: Option<u64>,

    /// Cap on what is sent to other nodes, such as 50Mbit [default: none]
    #[arg(long, value_name = "RATE", value_parser = units::parse_rate)]
    pub serving_rate: Option<u64>,

    /// The memory for blocks, caches and queues; the store's index comes on top [default: half of
    /// the machine's or the container's, from 256MiB to 1GiB]
    #[arg(long = "memory", value_name = "SIZE", hide_default_value = true)]
    #[arg(default_value = format!("{}MiB", default_memory_bytes(machine::memory_bytes()) >> 20))]
    #[arg(value_parser = |text: &str| units::parse_size(text, MIN_MEMORY_BYTES))]
    pub memory_bytes: u64,

    /// `always` keeps the part of the state that is already downloaded current with blocks, so that
    /// little is left to heal; `never` joins by ranges and healing alone
    #[arg(long, value_name = "WHEN", default_value = "always", value_parser = parse_name::<RollForward>)]
    pub roll_forward: RollForward,

    /// Let a heal replace the state at this block if the disk cannot hold both, though this node has
    /// confirmed blocks of it
    #[arg(long, value_name = "BLOCK")]
    pub give_up_root: Option<u64>,

    /// Give up the node's own highest block if it has this hash, and follow the peers' chain although that is
    /// not linked to it. The node's status names the hash when this is needed; may be repeated
    #[arg(long, value_name = "HASH")]
    pub give_up_block: Vec<B256>,

    /// Ask every peer for snap/1's ranges, even one that offers lark/1's smaller ones
    #[arg(long)]
    pub plain_snap: bool,

    /// Append one line of JSON to this file for each state request served
    #[arg(long, value_name = "FILE")]
    pub request_log: Option<PathBuf>,

    /// How calls are run.
    #[command(flatten)]
    pub calls: CallSettings,
}

/// What clients may have of a root source, through a node or a pinned backup.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct SourceSettings {
    /// State that each root source URL is one machine that you trust. Its answers are then passed on
    /// where no proof exists: unknown hashes, old blocks, wide searches for logs, and chains with
    /// encodings of their own
    #[arg(long)]
    pub trust_root_source: bool,

    /// The most calls a second that all clients together may cause at the root source. Following the
    /// chain comes on top [default: no limit until the source answers with HTTP 429]
    #[arg(long, value_name = "CALLS", value_parser = parse_rate)]
    pub root_source_rate: Option<f64>,
}

fn parse_subnet(text: &str) -> Result<IpNet, &'static str> {
    text.trim()
        .parse()
        .or(Err("it must be a subnet such as 10.0.0.0/8, or 10.1.2.3/32 for one machine"))
}

fn parse_rate(text: &str) -> Result<f64, &'static str> {
    let rate = text.parse::<f64>().ok().filter(|it| it.is_finite() && *it > 0.0);
    rate.ok_or("it must be a number above 0, such as 20 or 0.5")
}

/// How calls are run, by a node or on a pinned backup.
#[derive(Clone, Debug, clap::Args)]
pub struct CallSettings {
    /// The rules for eth_call and estimates: paris, shanghai, cancun, prague, osaka or amsterdam
    /// [default: the block's own on an Ethereum chain, and otherwise osaka]
    #[arg(long, value_name = "FORK", value_parser = parse_name::<Fork>)]
    pub evm_fork: Option<Fork>,
}

/// A checkpoint must have room for a reply of useful size.
const MIN_CHECKPOINT_BYTES: u64 = 1 << 20;

/// Below this, the queues could not hold one full reply from each of 50 peers.
pub(crate) const MIN_MEMORY_BYTES: u64 = 256 << 20;

/// More than this gains little, except on the fastest links.
const MAX_DEFAULT_MEMORY_BYTES: u64 = 1 << 30;

/// The other half is for the store's index, for calls and for the page cache.
fn default_memory_bytes(limit_bytes: Option<u64>) -> u64 {
    (limit_bytes.unwrap_or(u64::MAX) / 2).clamp(MIN_MEMORY_BYTES, MAX_DEFAULT_MEMORY_BYTES)
}

impl Settings {
    /// `--max-peers`, as far as there are descriptors for them.
    pub(crate) fn peer_slots(&self) -> usize {
        let descriptors = Descriptors::of_process().peers;
        larkspur_net::SocketLimits::new(descriptors, self.max_peers.into(), self.peers.len()).slots
    }

    /// Logs where the machine or the container is too small.
    pub(crate) fn warn_of_limits(&self) {
        if let Some(limit) = machine::memory_bytes().filter(|limit| *limit <= self.memory_bytes) {
            warn!(
                "this machine or container has {} MiB of memory, and --memory is {} MiB, with the store's index on \
                 top. The node may be killed for want of memory: give it twice its --memory, which is 256 MiB at the least",
                limit >> 20,
                self.memory_bytes >> 20
            );
        }
        let descriptors = Descriptors::of_process();
        if descriptors.are_few() || self.peer_slots() < self.max_peers.into() {
            warn!(
                "the limit of {} open files leaves room for only {} peers and {} HTTP connections; raise it with \
                 `ulimit -n` or LimitNOFILE",
                descriptors.limit,
                self.peer_slots(),
                descriptors.clients
            );
        }
    }
}

/// Reads a URL that may hold a key. clap's own complaint would quote it.
#[derive(Clone)]
pub struct SecretUrl;

impl TypedValueParser for SecretUrl {
    type Value = Uri;

    fn parse_ref(&self, _: &Command, _: Option<&Arg>, text: &OsStr) -> Result<Uri, clap::Error> {
        const RULE: &str = "--root-source must be a URL such as http://127.0.0.1:8545 or \
                            https://rpc.example.org\n";
        let url = text.to_str().and_then(|text| text.parse::<Uri>().ok());
        url.filter(|url| matches!(url.scheme_str(), Some("http" | "https")) && has_sound_port(url))
            .ok_or_else(|| clap::Error::raw(ErrorKind::ValueValidation, RULE))
    }
}

/// A port that is no number, or too large, would be taken for the scheme's own.
fn has_sound_port(url: &Uri) -> bool {
    let ends_with_host = url.authority().is_some_and(|it| it.as_str().ends_with(it.host()));
    ends_with_host || url.port().is_some()
}

fn parse_name<T: DeserializeOwned>(text: &str) -> Result<T, serde::de::value::Error> {
    T::deserialize(text.into_deserializer())
}

impl Default for Settings {
    fn default() -> Self {
        Self::parse_from(["larkspur"])
    }
}

#[test]
fn the_default_memory_is_half_of_a_small_containers() {
    for (limit_mib, default_mib) in [(128, 256), (1_024, 512), (65_536, 1_024)] {
        assert_eq!(default_memory_bytes(Some(limit_mib << 20)), default_mib << 20);
    }
}
