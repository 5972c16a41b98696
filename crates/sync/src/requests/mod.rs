//! The requests in flight, and the rules for who is asked, for how long, and what a reply earns.

mod scheduler;
mod table;

pub use self::scheduler::REPLY_TIMEOUT;
pub(crate) use self::scheduler::Scheduler;
pub(crate) use self::table::Reply;
