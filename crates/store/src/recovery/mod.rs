//! Opening a store after any kind of stop, checking it, and repairing it.

mod audit;
mod dead;
mod debts;
mod deleted;
mod earlier;
mod inventory;
pub(crate) mod mend;
mod open;
mod pending;
mod repair;
mod replay;
mod saved;
mod sequence;
mod small_codes;
mod splits;
mod tail;
mod unfinished;
mod unnamed;

pub use self::audit::Audit;
pub(crate) use self::audit::{audit, check_pages};
pub(crate) use self::debts::{check_debts, list_unlisted_debts};
pub(crate) use self::earlier::Reach;
pub(crate) use self::open::{Opened, open};
pub(crate) use self::repair::LITTLE_BYTES;
pub use self::repair::Repair;
pub(crate) use self::replay::Torn;
pub(crate) use self::saved::blocks_that_restore;
pub(crate) use self::sequence::repair;
pub(crate) use self::splits::is_any_split_off;
pub(crate) use self::unfinished::{Provisional, Unfinished, keep_unchecked_block};
