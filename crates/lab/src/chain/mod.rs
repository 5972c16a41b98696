//! The lab's chain: the validators, and the log of the roots that they have signed.

mod log;
mod validators;

use larkspur_chain::Network;

pub use log::{Entry, Log};
pub use validators::{NETWORK_ID, Validators};

use crate::scenario::Scenario;

/// A scenario's network, without bootnodes.
pub fn network(scenario: &Scenario) -> Network {
    Validators::new(scenario.seed, &scenario.chain).network().clone()
}
