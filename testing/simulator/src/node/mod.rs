//! A real node's process in virtual time. Whoever owns one decides when its threads run, and carries
//! its messages: a seed's [joiner](crate::joiner) does that at random, to find defects, and a
//! network of [many](crate::many) by what they cost.

mod budgets;
mod network;
mod process;
mod refetch;

pub(crate) use self::network::{FRAME_BYTES, record_of};
pub(crate) use self::process::{FilesRead, Process, Settings, Thread, VALIDATORS, Weights};
pub(crate) use self::refetch::Refetch;
