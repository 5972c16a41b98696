//! Test networks: synthetic state, bad peers, links, faults and their checker.

pub mod chain;
pub mod disk;
pub mod link;
pub mod scenario;
pub mod state;
