//! The wire protocol of Node Discovery v5.1, without I/O or a clock.
//!
//! | | |
//! |---|---|
//! | `packet` | the masked header of a packet |
//! | `message` | the requests and responses inside |
//! | `keys` | the keys of a session, and the proof of a node's key |
//! | `cache` | the bounded table that holds challenges and sessions |
//! | `protocol` | the handshake, and matching responses to requests |
//!
//! Anyone can send us packets, under any id and from any address. So all that a packet makes us keep
//! is in a table with a fixed size, every entry expires, and no packet makes us send a request.

mod cache;
mod keys;
mod message;
mod packet;
mod protocol;
#[cfg(test)]
mod tests;

pub(crate) use self::message::list;
pub use keys::{Keys, handshake};
pub use message::{MAX_RECORDS_BYTES, Message, Request, RequestId, Response};
pub use packet::{Header, Kind, MAX_PACKET_BYTES};
pub use protocol::{Asker, Event, Protocol, REQUEST_TIMEOUT, Recipient, Remote};
