//! Checking a block's rules against the root source's EVM, before any call runs there.
//!
//! The source runs the [probe](larkspur_evm::probe) at the block's hash. Only a backend that has the block can answer, so a
//! late backend cannot confirm the rules of an earlier fork. The source can stop calls in this way, but changes no result.
//! A call waits for the source on no thread of the EVM, and is then run again.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::TrustedHeader;
use larkspur_evm::{Request, Rules, is_probes_result, probe};
use larkspur_gateway::{NoRules, SourceError, Upstream};
use quick_cache::sync::Cache;
use serde_json::json;

use crate::Forks;
use crate::http::listener::{AnswerSize, Caller};
use crate::http::rpc::Rpc;
use crate::http::rpc::answer::{Question, ask_on_thread, pass_on};
use crate::http::rpc::error::Error;
use crate::http::rpc::gateway::Gateway;
use crate::http::rpc::params::BlockId;
use crate::root_sources::ClientCalls;

/// Twice a default window.
const KEPT_BLOCKS: usize = 256;

/// A balancer may give the call to a backend that lacks the block.
const ATTEMPTS: usize = 3;

/// A longer pause of the source counts as a failure. Other calls wait no longer for one.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// After a failure the sources are not asked about that block for so long, or each call would cost some of their quota.
const REST: Duration = Duration::from_secs(5);

/// What the sources have made of the probe at one block.
#[derive(Clone, Copy)]
pub(in crate::http) struct Probed {
    pub block: B256,
    outcome: Outcome,
}

#[derive(Clone, Copy)]
pub(in crate::http) enum Outcome {
    /// The hash of the result.
    Ran(B256),
    NotOffered,
    Failed,
}

#[derive(Clone, Copy)]
enum Verdict {
    Agrees(bool),
    /// The sources are asked again from this moment on, if ever.
    Unknown(Option<Instant>),
}

/// The verdict at each recent block.
pub(super) struct Comparisons(Cache<B256, Verdict>);

impl Comparisons {
    pub(super) fn new() -> Self {
        Self(Cache::new(KEPT_BLOCKS))
    }

    /// Fails if the chain has other rules at `header` than these, or if the call has yet to have the block `probed`.
    /// `run` gives this node's result of a call there.
    pub(super) fn ensure_source_agrees(
        &self,
        (gateway, forks): (&Gateway, &Forks),
        header: &TrustedHeader,
        rules: Rules,
        probed: Option<Probed>,
        run: impl FnOnce(Request) -> Result<Bytes, Error>,
    ) -> Result<(), Error> {
        let (hash, time) = (header.hash(), header.timestamp_ms / 1_000);
        let is_due =
            |it: &Verdict| matches!(it, Verdict::Unknown(Some(at)) if *at <= Instant::now());
        let verdict = match (self.0.get(&hash).filter(|it| !is_due(it)), probed) {
            (Some(verdict), _) => verdict,
            (None, Some(probed)) if probed.block == hash => {
                let verdict = match probed.outcome {
                    Outcome::Ran(theirs) => {
                        let ours =
                            run(Request { transaction: probe(rules), ..Request::default() })?;
                        let agrees = theirs == keccak256(ours);
                        forks.note_comparison(time, agrees);
                        Verdict::Agrees(agrees)
                    }
                    Outcome::NotOffered => Verdict::Unknown(None),
                    Outcome::Failed => Verdict::Unknown(Some(Instant::now() + REST)),
                };
                self.0.insert(hash, verdict);
                verdict
            }
            (None, _) if gateway.working_sources().is_empty() => Verdict::Unknown(None),
            (None, _) => return Err(Error::Unprobed(hash, rules)),
        };
        let agrees = match verdict {
            Verdict::Agrees(agrees) => agrees,
            Verdict::Unknown(_) => !forks.list.lock().has_other_evm_at(time),
        };
        if agrees { Ok(()) } else { Err(Error::NoRules(NoRules::OtherEvm(header.number))) }
    }
}

/// Has the sources run the probe for these `rules` at `block`. That is done once for all clients at the latest block. At any
/// other, it takes of the client's share.
pub(in crate::http::rpc) async fn ask_sources(
    rpc: &Arc<Rpc>,
    caller: &Caller,
    block: B256,
    rules: Rules,
) -> Result<Probed, Error> {
    let is_latest = rpc.source.open(BlockId::Latest).is_ok_and(|(head, _)| head.hash() == block);
    let client = (!is_latest).then_some(caller.client);
    let gateway = rpc.source.gateway().clone();
    let ask = move || {
        let sources = gateway.working_sources();
        let mut all = if sources.is_empty() { Outcome::Failed } else { Outcome::NotOffered };
        for source in sources {
            match outcome_at(&ClientCalls { client, ..source }, block, rules)? {
                ran @ Outcome::Ran(_) => return Ok(ran),
                Outcome::NotOffered => {}
                Outcome::Failed => all = Outcome::Failed,
            }
        }
        Ok(all)
    };
    if !is_latest {
        let outcome = pass_on(Question::new(AnswerSize::Small, ask), caller).await?;
        return Ok(Probed { block, outcome });
    }
    caller.end_turn();
    let is_final = |it: &Outcome| !matches!(it, Outcome::Failed);
    let make = async |turn| ask_on_thread(ask, turn).await.ok().filter(is_final);
    let outcome = rpc.probes.get(block, caller.take_source_turn(AnswerSize::Small), make).await;
    Ok(Probed { block, outcome: outcome.map_or(Outcome::Failed, |it| *it) })
}

fn outcome_at(source: &ClientCalls, block: B256, rules: Rules) -> Result<Outcome, SourceError> {
    for _ in 0..ATTEMPTS {
        match (source as &dyn Upstream)
            .ask::<Bytes>("eth_call", json!([probe(rules), { "blockHash": block }]))
        {
            Ok(result) if is_probes_result(&result) => {
                return Ok(Outcome::Ran(keccak256(result)));
            }
            Ok(_) | Err(SourceError::NoMethod(..)) => return Ok(Outcome::NotOffered),
            Err(SourceError::OverShare) => return Err(SourceError::OverShare),
            Err(SourceError::TimedOut(_)) => break,
            Err(_) if source.pause_left() > LONGEST_PAUSE => break,
            Err(_) => thread::sleep(source.pause_left()),
        }
    }
    Ok(Outcome::Failed)
}
