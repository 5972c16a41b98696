//! The synthetic state, and the blocks that change it.
//!
//! Both are pure functions of the scenario's seed: every machine works out the same leaves by
//! itself. Leaves have numbers, and a leaf's key and value are computed from its number when they
//! are needed, so a [`Model`] knows every value at every block while holding only a few bytes for
//! each contract and each change. It never reads a store, which is why it can judge one.

mod blocks;
pub mod dump;
mod first_state;
mod flat;
mod genesis;
mod history;
mod model;
mod oracle;
mod pool;
mod real;
pub mod recipients;
mod sizes;
pub mod spec;
mod splitmix;
mod stream;
#[cfg(test)]
mod tests;
mod token;
mod validators;
mod zipf;

pub use first_state::{FirstState, clone_store, clone_store_by, generate};
pub use flat::FlatGrowth;
pub use genesis::Genesis;
pub use history::Leaf;
pub use model::{Model, Snapshot};
pub use splitmix::{SplitMix, Topic};
pub use stream::Part;
pub use validators::{NETWORK_ID, Validators};
