//! The requests in flight, and the rules for who is asked and for how long.
//!
//! `docs/design/bound.md` has the argument that these rules bound the harm that any gang of peers can do.

mod active_peers;
mod attempts;
mod choice;
mod dispatch;
mod downlink;
mod proof_cache;
mod scheduler;
mod slow_fellows;
mod table;
#[cfg(test)]
mod tests;
mod window;

pub(crate) use self::scheduler::Scheduler;
pub(crate) use self::table::Reply;
