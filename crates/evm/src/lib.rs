//! Read-only calls against one state, by revm, with the results and messages that go-ethereum gives.
//!
//! Nothing is written, and no block is executed. A call has bounds on its gas, time and memory. A read
//! of the state that fails ends the call with that failure: the contract never sees a zero in its place.

mod access_list;
mod call;
mod database;
mod effects;
mod error;
mod estimate;
mod payments;
mod probe;
mod rules;
mod small;
mod transaction;
mod watchdog;

pub use alloy_consensus::Header;
pub use alloy_eips::eip2935;
pub use alloy_eips::eip7840::BlobParams;
pub use alloy_rpc_types_eth::state::StateOverride;
pub use alloy_rpc_types_eth::{BlockOverrides, TransactionRequest};

pub use self::call::{Call, GAS_CAP, Request};
pub use self::database::{Code, State};
pub use self::error::{Error, Failure};
pub use self::probe::{is_probes_result, probe};
pub use self::rules::{Fork, ForkConfig, Rules, schedule};
pub use self::small::MAX_SMALL_CODE_BYTES;
