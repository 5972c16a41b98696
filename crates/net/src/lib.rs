//! RLPx connections, discovery, and who is connected.
//!
//! [`NetworkHandle`] starts and steers it, and [`Event`]s come back. Behind it:
//!
//! - [`rlpx`] turns messages into bytes and back, without I/O;
//! - `connection` drives that over one socket, and `handle` is the part of it that other threads see;
//! - [`limits`] charges each connection for the memory, processor time and downlink that it takes;
//! - `helpers` moves connections to more threads while one is not enough;
//! - `uplink` writes to every socket, in the order and at the rate of the one sending queue;
//! - [`discv5`] is the protocol by which nodes find each other, without I/O, and `discovery` drives it;
//! - `peer_manager` decides whom to dial, admit and drop, without I/O or a clock;
//! - `listener` and `dialler` start connections, and `hub` holds what all these tasks share.
//!
//! The network has its own threads, which never touch the disk, so pings and handshakes are
//! answered whatever the rest of the node is waiting for. Node keys are free and addresses are not,
//! so all that peers compete for is shared out by subnet and by host.

mod backoff;
mod bind;
mod census;
mod close_reasons;
mod config;
mod connection;
mod departed;
mod descriptors;
mod dialler;
mod discovery;
pub mod discv5;
mod event;
mod handle;
mod helpers;
mod hub;
mod identity;
pub mod limits;
mod listener;
mod network;
mod node_url;
mod order;
pub mod peer_manager;
pub mod rlpx;
mod uplink;
mod waking;

pub use close_reasons::CloseReason;
pub use config::{Config, Error};
pub use descriptors::SocketLimits;
pub use discovery::{RecordList, record};
pub use event::{Event, PeerInfo};
pub use handle::Refill;
pub use identity::{Contact, Enr, NodeId, node_id, random_key};
pub use ipnet::IpNet;
pub use larkspur_wire::{PeerId, Reputation};
pub use limits::Permit;
pub use network::NetworkHandle;
pub use node_url::{Enode, NodeUrl, is_host_name};
