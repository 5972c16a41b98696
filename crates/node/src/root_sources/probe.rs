//! Having the root sources run the [probe](larkspur_evm::probe) at a block.
//!
//! The call names the block by its hash. Only a backend that has the block can answer, so a late backend cannot confirm
//! the rules of an earlier fork.

use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_evm::{Rules, is_probes_result, probe};
use larkspur_gateway::{SourceError, Upstream};
use serde_json::{Value, json};

use super::ClientCalls;

/// The wait before each attempt. A balancer may give the call to a backend that has yet to get the block.
const WAITS_MS: [u64; 5] = [0, 50, 150, 400, 900];

/// A longer pause of the source counts as a failure. Other calls wait no longer for one.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// The code with which a provider says that a limit is reached (EIP-1474). That says nothing of the call.
const LIMIT_EXCEEDED: i64 = -32005;

/// Those for a resource that is unavailable and for an internal error. A source that runs calls may give them at any block.
const MAY_PASS: [i64; 2] = [-32002, -32603];

/// Whether the source has looked at the call, and will not run it.
pub(crate) fn is_refusal(failure: &SourceError) -> bool {
    match failure {
        SourceError::Refused(_, code) => *code != Some(LIMIT_EXCEEDED),
        failure => matches!(failure, SourceError::NoMethod(..) | SourceError::Malformed(_)),
    }
}

/// Whether a source that gives this `failure` at every block runs no probes.
fn is_for_good(failure: &SourceError) -> bool {
    let may_pass = matches!(failure, SourceError::Refused(_, Some(it)) if MAY_PASS.contains(it));
    is_refusal(failure) && !may_pass
}

impl ClientCalls<'_> {
    /// The result of the probe for these `rules` at `block`, from the first source that gives one. Failing that, the source in
    /// use decides: there is no result if that source runs no probes at all, and otherwise this fails as that source did.
    /// If the block `is_old`, a source that refuses has dropped its state, and is not asked again.
    pub(crate) fn probe(
        &self,
        block: B256,
        rules: Rules,
        is_old: bool,
    ) -> Result<Option<Bytes>, SourceError> {
        let sources = &self.shared.sources;
        // A standby that hangs must not hold up each block of a node whose sources run no probes.
        let standbys = sources.standbys().filter(|place| {
            let source = sources.at(*place);
            source.runs_probes.load(SeqCst) || !source.has_trouble.load(SeqCst)
        });
        let places = [sources.place_in_use()].into_iter().chain(standbys.map(Some));
        let mut asked = Vec::from_iter(places.map(|standby| (Self { standby, ..*self }, None)));
        for wait in WAITS_MS.map(Duration::from_millis) {
            let is_open = |(source, outcome): &(Self, Option<Result<_, SourceError>>)| match outcome
            {
                Some(Ok(_) | Err(SourceError::TimedOut(_) | SourceError::OverShare)) => false,
                Some(Err(failure)) if is_old && is_refusal(failure) => false,
                Some(Err(_)) => source.pause_left() <= LONGEST_PAUSE,
                None => true,
            };
            let pauses = asked.iter().filter(|it| is_open(it)).map(|(it, _)| it.pause_left());
            let Some(pause) = pauses.min() else { break };
            if !wait.is_zero() {
                thread::sleep(wait.max(pause));
            }
            for (source, outcome) in asked.iter_mut().filter(|it| is_open(it)) {
                match source.probe_once(block, rules) {
                    Ok(Some(result)) => return Ok(Some(result)),
                    other => *outcome = Some(other),
                }
            }
        }
        asked.swap_remove(0).1.expect("the first round asks each source")
    }

    fn probe_once(&self, block: B256, rules: Rules) -> Result<Option<Bytes>, SourceError> {
        let runs_probes = &self.source().runs_probes;
        let run_at = |block: Value| {
            let result = (self as &dyn Upstream).ask("eth_call", json!([probe(rules), block]))?;
            if !is_probes_result(&result) {
                return Err(SourceError::Malformed("eth_call"));
            }
            runs_probes.store(true, SeqCst);
            Ok(result)
        };
        match run_at(json!({ "blockHash": block })) {
            Ok(result) => Ok(Some(result)),
            Err(failure) if runs_probes.load(SeqCst) || !is_refusal(&failure) => Err(failure),
            // Every backend has a latest block, so this shows whether only the block was in the way.
            Err(failure @ SourceError::Refused(..)) => match run_at(json!("latest")) {
                Ok(_) => Err(failure),
                Err(again) if is_for_good(&again) => Ok(None),
                Err(again) => Err(again),
            },
            Err(_) => Ok(None),
        }
    }
}
