//! What peers may cost us: memory, processor time and bandwidth.
//!
//! Each connection has an [`Account`], through which it is charged. The budgets behind the accounts
//! belong to the whole node and are shared out by subnet and host, so reconnecting under a new
//! identity gains nothing. They single anyone out only when they run low, so a network that lives on
//! one address is not slowed.

mod account;
mod cpu;
mod memory;
mod throttle;
pub(crate) mod uplink;

pub use self::account::Permit;
pub(crate) use self::account::{Account, Budgets, MessageKind};
pub(crate) use self::memory::Charge;
pub(crate) use self::throttle::Throttle;
