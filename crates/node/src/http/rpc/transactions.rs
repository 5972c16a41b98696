//! Lookups of transactions and receipts, of which a node has none.
//!
//! To a wallet, null means that its transaction has not been mined. So under a root source, whose
//! chain has transactions, the source is asked. Otherwise null is true, and is needed: a fork passes
//! these calls on until it has mined a transaction itself, and fails on an error.

use serde_json::{Value, json};

use super::error::Error;
use super::params::Params;
use super::source::StateSource;

pub(super) fn by_hash(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    look_up("eth_getTransactionByHash", source, params)
}

pub(super) fn receipt(source: &dyn StateSource, params: &mut Params) -> Result<Value, Error> {
    look_up("eth_getTransactionReceipt", source, params)
}

fn look_up(
    method: &'static str,
    source: &dyn StateSource,
    params: &mut Params,
) -> Result<Value, Error> {
    let hash = params.hash()?;
    match source.root_source() {
        Some(root_source) => Ok(root_source.call(method, json!([hash]))?),
        None => Ok(Value::Null),
    }
}
