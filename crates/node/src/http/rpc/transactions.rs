//! Lookups of transactions and receipts, of which a node has none.
//!
//! To a wallet, null means that its transaction has not been mined. So under a root source, whose
//! chain has transactions, the source is asked. A pinned block of such a chain may have no source,
//! and then cannot tell.

use serde_json::{Map, Value, json};

use super::answer::Answer;
use super::blocks;
use super::error::Error;
use super::params::{BlockId, Params};
use super::source::StateSource;

pub(super) fn by_hash(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    look_up("eth_getTransactionByHash", source, params)
}

pub(super) fn receipt(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    look_up("eth_getTransactionReceipt", source, params)
}

fn look_up(
    method: &'static str,
    source: &dyn StateSource,
    params: &mut Params,
) -> Result<Answer, Error> {
    let hash = params.hash()?;
    if let Some(root_source) = source.root_source() {
        let ask = move || {
            let found: Option<Map<String, Value>> = root_source.call(method, json!([hash]))?;
            Ok(found.into())
        };
        return Ok(Answer::PassedOn(Box::new(ask)));
    }
    // A node that is not synced may be one of an Ethereum chain that was started without its source.
    let (header, _) = source.open(BlockId::Latest)?;
    if blocks::lists(&header, hash)? {
        return Err(Error::NoTransactions(header.number));
    }
    if header.is_from_root_source() {
        return Err(Error::UnknownTransaction);
    }
    Ok(Value::Null.into())
}
