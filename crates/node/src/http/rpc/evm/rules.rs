//! The rules for a call: those of a chain of our own, or the gateway's for an Ethereum chain.

use std::sync::atomic::Ordering::SeqCst;

use larkspur_chain::TrustedHeader;
use larkspur_evm::{Fork, Header, Rules};
use larkspur_gateway::{Description, NoRules};

use crate::Forks;
use crate::http::rpc::error::Error;
use crate::http::rpc::source::StateSource;

/// The rules of a chain of our own, which executes nothing and so has no forks. A later release must
/// keep them, or the same call would give another result after an upgrade.
const OWN_FORK: Fork = Fork::Osaka;

/// The rules at `header`. Unless the operator has chosen the fork, a call that is to see another `time` must
/// have the same ones then.
pub(super) fn at(
    forks: &Forks,
    source: &dyn StateSource,
    trusted: &TrustedHeader,
    header: &Header,
    time: Option<u64>,
) -> Result<Rules, Error> {
    let chosen = source.evm_fork();
    if !trusted.is_from_root_source() {
        return Ok(chosen.unwrap_or(OWN_FORK).into());
    }
    let chain_id = source.network();
    let time = time.unwrap_or(header.timestamp);
    let rules = || forks.list.lock().rules(chain_id, (header, trusted.hash()), time, chosen);
    // A backup has asked nothing yet, and a node's first question may still be on its way. The answer may be of a fork
    // that the list lacks, so no call goes before it.
    let has_answer = forks.list.lock().has_answer();
    if !source.gateway().has_source() {
        forks.list.lock().describe(&serde_json::Value::Null, chain_id);
    } else if !has_answer
        && (source.is_pinned() || !forks.was_asked.load(SeqCst) || rules().is_err())
        && let Some(answer) = source.gateway().with_source(None, Description::ask_forks)
    {
        match answer {
            Ok(answer) => drop(forks.describe(&answer.config, chain_id)),
            Err(failure) => return rules().map_err(|_| failure.into()),
        }
    }
    rules().map_err(|why| match why {
        NoRules::Unknown => Error::UnknownFork(header.number),
        NoRules::TimeInOtherFork => Error::Params(why.to_string()),
        NoRules::Unlisted(_) | NoRules::Contradicted(_) | NoRules::OtherEvm(_) => {
            Error::NoRules(why)
        }
    })
}
