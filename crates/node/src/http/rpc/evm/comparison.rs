//! Checking a block's rules against the root source's EVM, before any call runs there.
//!
//! The source runs the [probe](larkspur_evm::probe) at the block's hash. Only a backend that has the block can answer, so a
//! late backend cannot confirm the rules of an earlier fork. The source can stop calls in this way, but changes no result.

use alloy_primitives::{B256, Bytes};
use larkspur_chain::TrustedHeader;
use larkspur_evm::{Request, Rules, TransactionRequest, is_probes_result, probe};
use larkspur_gateway::{NoRules, SourceError, Upstream};
use quick_cache::sync::Cache;
use serde_json::json;

use crate::Forks;
use crate::http::rpc::error::Error;
use crate::http::rpc::source::StateSource;

/// Twice a default window.
const KEPT_BLOCKS: usize = 256;

/// A balancer may give the call to a backend that lacks the block.
const ATTEMPTS: usize = 3;

/// Whether the source has agreed at each recent block. That is unknown if it has not run the probe.
pub(super) struct Comparisons(Cache<B256, Option<bool>>);

impl Comparisons {
    pub(super) fn new() -> Self {
        Self(Cache::new(KEPT_BLOCKS))
    }

    /// Fails if the chain has other rules at `header` than these. `run` gives this node's result of a call there.
    pub(super) fn ensure_source_agrees(
        &self,
        source: &dyn StateSource,
        forks: &Forks,
        header: &TrustedHeader,
        rules: Rules,
        run: impl FnOnce(Request) -> Result<Bytes, Error>,
    ) -> Result<(), Error> {
        let time = header.timestamp_ms / 1_000;
        let compare = || {
            let transaction = probe(rules);
            let ask = |upstream: &dyn Upstream| result_at(upstream, &transaction, header.hash());
            let Some(theirs) = source.gateway().with_source(None, ask).flatten() else {
                return Ok(None);
            };
            let agrees = theirs == run(Request { transaction, ..Request::default() })?;
            forks.note_comparison(time, agrees);
            Ok::<_, Error>(Some(agrees))
        };
        let agrees = self.0.get_or_insert_with(&header.hash(), compare)?;
        if agrees.unwrap_or_else(|| !forks.list.lock().has_other_evm_at(time)) {
            return Ok(());
        }
        Err(Error::NoRules(NoRules::OtherEvm(header.number)))
    }
}

fn result_at(upstream: &dyn Upstream, probe: &TransactionRequest, hash: B256) -> Option<Bytes> {
    for _ in 0..ATTEMPTS {
        match upstream.ask("eth_call", json!([probe, { "blockHash": hash }])) {
            Err(SourceError::Refused(..)) => {}
            answer => return answer.ok().filter(is_probes_result),
        }
    }
    None
}
