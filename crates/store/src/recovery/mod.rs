//! Opening a store after any kind of stop, checking it, and repairing it.

mod audit;
mod debts;
mod earlier;
mod loss;
pub(crate) mod mend;
mod open;
mod repair;
mod report;
mod unfinished;

pub use self::audit::Audit;
pub(crate) use self::audit::{audit, check_pages};
pub(crate) use self::debts::{check_debts, list_unlisted_debts};
pub(crate) use self::loss::{Extent, Loss};
pub(crate) use self::open::{Opened, Torn, open};
pub(crate) use self::repair::{LITTLE_BYTES, repair};
pub use self::report::Repair;
pub(crate) use self::unfinished::Unfinished;
