//! What peers may cost us: memory, processor time and our downlink.
//!
//! Each connection has a [`PeerBudget`], through which it is charged. The budgets behind it
//! belong to the whole node and are shared out by subnet and host, so reconnecting under a new
//! identity gains nothing. They single anyone out only when they run low, so a network that lives on
//! one address is not slowed.

mod budget;
mod cap;
mod cpu;
mod memory;
mod requests;
mod send_buffers;
mod slices;
mod transfers;
mod unasked;

pub use self::budget::{Budgets, MessageKind, PeerBudget, Permit};
pub(crate) use self::cap::{Cap, Meter};
pub use self::memory::Charge;
pub(crate) use self::requests::{CodeBonus, RequestAllowance, UNEARNED_RATE};
pub(crate) use self::send_buffers::SendBuffer;
pub(crate) use self::transfers::Reservation;
pub use self::unasked::Unasked;
