//! RLPx connections, discovery, and who is connected.
//!
//! [`Network`] is the handle, and [`Event`]s come back. Behind it:
//!
//! - [`rlpx`] turns messages into bytes and back, without I/O;
//! - `connection` drives that over one socket;
//! - `discovery` hears of nodes by discv5;
//! - `peer_manager` decides whom to dial, admit and drop, without I/O or a clock;
//! - `hub` and `listener` carry its decisions out.
//!
//! The network has its own threads, which never touch the disk, so pings and handshakes are
//! answered whatever the rest of the node is waiting for. All that a peer can make it hold is
//! bounded in bytes.

mod config;
mod connection;
mod discovery;
mod event;
mod hub;
mod identity;
mod listener;
mod network;
mod peer_manager;
pub mod rlpx;

pub use config::{Config, Error};
pub use discovery::record;
pub use discv5::Enr;
pub use event::{Event, PeerInfo, Permit};
pub use identity::{Contact, NodeId, node_id, random_key};
pub use larkspur_wire::{PeerId, Reputation};
pub use network::Network;
