//! Whole networks on loopback sockets.

mod discovery;
mod hostile;
mod messages;
mod support;
