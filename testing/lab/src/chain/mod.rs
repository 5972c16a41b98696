//! The lab's chain: it makes a block each root interval, signs its root, and serves no state.
//!
//! `producer` makes the blocks and writes the [`Log`]; `announcer` announces them over lark/1, to the
//! few nodes that `recipients` picks.

mod announcer;
mod log;
mod pace;
mod past;
mod process;
mod producer;

use larkspur_chain::Network;

pub use larkspur_state::{NETWORK_ID, Validators};
pub use log::{Entry, Log};
pub(crate) use past::{Recital, make_blocks};
pub use process::{Args, main};

use crate::scenario::Scenario;

/// A scenario's network, without bootnodes.
pub fn network(scenario: &Scenario) -> Network {
    Validators::new(scenario.seed, &scenario.chain).network().clone()
}
