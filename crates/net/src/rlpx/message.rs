//! A message as RLPx carries it, and the ids that every connection has.

use alloy_rlp::Encodable;
use bytes::Bytes;

/// The id of a [`Hello`](super::Hello).
pub const HELLO: u8 = 0;
/// The id of a Disconnect, which carries a [`DisconnectReason`](super::DisconnectReason).
pub const DISCONNECT: u8 = 1;
/// The id of a message that asks for a [`PONG`].
pub const PING: u8 = 2;
/// The id of the answer to a [`PING`].
pub const PONG: u8 = 3;
/// The id of a list of node records. It has that meaning only on a connection that speaks lark/1.
pub const RECORDS: u8 = 4;

/// How messages travel after the Hellos.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Framing {
    /// As the Hellos did. It is for peers older than version 5 of the base protocol.
    Plain,
    /// Compressed.
    Snappy,
    /// In the frames of lark/1, uncompressed.
    Gcm,
}

/// A message, by its id on this connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// See [`Layout`](super::Layout).
    pub id: u8,
    /// Uncompressed.
    pub payload: Bytes,
}

/// A message that waits to be sealed.
#[derive(Debug)]
pub struct Unsealed {
    /// See [`Frame`].
    pub id: u8,
    /// It ends with the payload, which starts at `start`. What lies before that is room for the frame's head.
    pub(super) buffer: Bytes,
    pub(super) start: usize,
    memory_bytes: usize,
}

impl Unsealed {
    /// The message whose payload is all of `buffer` from `start` on.
    pub fn new(id: u8, buffer: Vec<u8>, start: usize) -> Self {
        // A buffer with room in front was sized before its message was known.
        let memory_bytes = if start > 0 { buffer.capacity() } else { buffer.len() };
        Self { id, buffer: buffer.into(), start, memory_bytes }
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// What it says.
    pub fn payload(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}

impl From<Frame> for Unsealed {
    fn from(Frame { id, payload }: Frame) -> Self {
        Self { id, memory_bytes: payload.len(), buffer: payload, start: 0 }
    }
}

/// Encodes `fields` as one RLP list.
pub(super) fn list(fields: &[&dyn Encodable]) -> Vec<u8> {
    let mut out = Vec::new();
    alloy_rlp::encode_list::<_, dyn Encodable>(fields, &mut out);
    out
}
