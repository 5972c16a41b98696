//! RLPx without I/O: bytes in, bytes out.
//!
//! A connection begins with a [handshake](Initiator), which yields a [`Sealer`] for what we send
//! and an [`Opener`] for what we receive. Each side then sends a [`Hello`]. The two Hellos decide
//! the [`Layout`] of message ids and the [`Framing`] of all later messages.
//!
//! No input can cause a panic, and every size is checked before memory is taken for it.

mod breach;
mod ecies;
mod frame;
mod gcm;
mod handshake;
mod keccak_mac;
mod message;
mod p2p;
mod parts;
mod secrets;
mod snappy;

pub use breach::Breach;
pub use frame::{Opener, Sealer};
pub use handshake::{Accepted, Initiator, PREFIX_BYTES, accept, packet, packet_bytes};
pub use message::{DISCONNECT, Frame, Framing, HELLO, PING, PONG, RECORDS, Unsealed};
pub use p2p::{Capability, DisconnectReason, Hello, Layout, MissingEth};
pub(crate) use parts::FrameInParts;
