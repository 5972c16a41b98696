//! RLPx without I/O: bytes in, bytes out.
//!
//! A connection begins with a [handshake](Initiator), which yields a [`Sealer`] for what we send
//! and an [`Opener`] for what we receive. Each side then sends a [`Hello`]. The two Hellos decide
//! the [`Layout`] of message ids and the [`Framing`] of all later messages.
//!
//! No input can cause a panic, and every size is checked before memory is taken for it.

mod ecies;
mod frame;
mod gcm;
mod handshake;
mod keccak_mac;
mod p2p;
mod snappy;

pub use frame::{Frame, Framing, Opener, Sealer};
pub use handshake::{Accepted, Initiator, PREFIX_BYTES, accept, packet, packet_bytes};
pub use p2p::{Capability, DISCONNECT, DisconnectReason, HELLO, Hello, Layout, PING, PONG};

/// How the other side broke the protocol. The connection cannot be used afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    /// A MAC does not match.
    #[error("bytes that fail authentication")]
    Forged,
    /// The bytes are authentic and make no sense.
    #[error("a malformed message")]
    Malformed,
    /// A size is over its limit.
    #[error("an oversized message")]
    Oversized,
    /// A message has an id that was not agreed, or comes out of turn.
    #[error("an unexpected message")]
    Unexpected,
}

impl From<alloy_rlp::Error> for Breach {
    fn from(_: alloy_rlp::Error) -> Self {
        Self::Malformed
    }
}

impl From<secp256k1::Error> for Breach {
    fn from(_: secp256k1::Error) -> Self {
        Self::Malformed
    }
}

impl From<larkspur_wire::Malformed> for Breach {
    fn from(_: larkspur_wire::Malformed) -> Self {
        Self::Malformed
    }
}

/// Encodes `fields` as one RLP list.
fn list(fields: &[&dyn alloy_rlp::Encodable]) -> Vec<u8> {
    let mut out = Vec::new();
    alloy_rlp::encode_list::<_, dyn alloy_rlp::Encodable>(fields, &mut out);
    out
}
