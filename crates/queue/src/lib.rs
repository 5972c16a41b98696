//! Whose turn is next, and how fast the node sends. Nothing here has a socket, a thread or a clock.
//!
//! - [`FairQueue`] shares any kind of work by subnet, host and connection.
//! - [`Requests`] are those that wait for a server, and says which get `Busy`.
//! - [`SendQueue`] decides which connection may write how many bytes, by their [`Class`] and by what the
//!   peer has done for us. It sends no faster than the uplink carries, so that bytes wait where they can be
//!   overtaken, and not in a modem.
//!
//! To find that rate, `flight` times each connection's bytes until they are [acknowledged](Ack), and `rate`
//! judges from those times whether the uplink is full. Where that cannot be seen, `throttle` keeps the shares.

mod average;
mod class;
mod connection;
mod fair;
mod flight;
mod lanes;
mod pacer;
mod rate;
mod requests;
mod room;
mod send;
mod throttle;
mod underway;

pub use class::Class;
pub use fair::{FairQueue, MAX_REQUEST_BYTES, Turn};
pub use flight::{Ack, NEAR_RTT};
pub use pacer::Pacer;
pub use requests::{RequestTurn, Requests, Service};
pub use room::{Room, Unsent};
pub use send::{Grant, SendQueue};
