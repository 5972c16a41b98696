//! A file system in memory that keeps no more than POSIX promises, for running the real store.
//!
//! Syncing a file makes its bytes durable, and syncing a folder makes its names durable. A power
//! cut keeps any part of the rest: writes are torn and reordered, and creations, renames and
//! removals are forgotten one by one. Any call can be made to fail, and the disk can fill up.
//! A sync that fails loses its bytes as it does on Linux, where they stay readable from the cache.

mod contents;
mod disk;
mod faults;
mod handles;
mod layout;
mod prefetches;
#[cfg(test)]
mod tests;

pub use contents::{SectorHarm, Survives};
pub use handles::{SimFs, Traffic};
pub use layout::{Holds, Record, StoreFile};
pub use prefetches::Prefetches;
pub use rustix::io::Errno;
