//! What the network tells its owner.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use larkspur_wire::{PeerId, Raw};
use secp256k1::PublicKey;

use crate::close_reasons::CloseReason;
use crate::identity::NodeId;
use crate::limits::Permit;
use crate::rlpx::Breach;

/// Something that happened. Each peer has one `Connected`, its messages in order, and one
/// `Disconnected`.
#[derive(Debug)]
pub enum Event {
    /// A peer has proved its key, speaks snap, and has named no other network than ours.
    Connected {
        /// The connection.
        peer: PeerId,
        /// Who it is.
        info: PeerInfo,
    },
    /// A message of snap/1 or lark/1. Only its code has been checked.
    Message {
        /// The sender.
        peer: PeerId,
        /// The message.
        raw: Raw,
        /// To be kept with the message for as long as it waits in a queue.
        permit: Permit,
    },
    /// The connection has ended. What was queued for it is lost, and its messages that still wait
    /// should be dropped with their permits.
    Disconnected {
        /// The connection.
        peer: PeerId,
        /// How the peer broke the protocol, if that ended it.
        breach: Option<Breach>,
        /// Why it ended.
        reason: CloseReason,
    },
}

/// Who is at the other end of a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerInfo {
    /// Its id, which outlasts the connection.
    pub node: NodeId,
    /// The key that it proved in the handshake.
    pub key: PublicKey,
    /// The other end of the socket.
    pub addr: SocketAddr,
    /// What it calls its software: short, and safe to print.
    pub client: String,
    /// The protocols that both sides speak, such as `snap/1`.
    pub protocols: Vec<String>,
    /// Whether it speaks lark/1.
    pub lark: bool,
    /// Whether it speaks lark/3 or later, and so can be asked for headers by hash.
    pub lark_3: bool,
    /// Whether it speaks lark/4 or later, and so can be asked where its chain ends.
    pub lark_4: bool,
    /// Whether it speaks a version of eth that carries access lists.
    pub access_lists: bool,
    /// Whether snap/2 is spoken in place of snap/1.
    pub snap_2: bool,
    /// Whether it dialled us.
    pub inbound: bool,
    /// When the key exchange began. All of its messages were made after that.
    pub began: Instant,
    /// How long the key exchange took: at least one round trip.
    pub handshake_time: Duration,
}
