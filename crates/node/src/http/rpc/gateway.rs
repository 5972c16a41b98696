//! Running the gateway's proofs for a client. The gateway has the logic, and this file its threads and sockets.

use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use larkspur_chain::TrustedHeader;
use larkspur_evm::Rules;
use larkspur_evm::eip2935::{HISTORY_SERVE_WINDOW, HISTORY_STORAGE_ADDRESS, HISTORY_STORAGE_CODE};
use larkspur_gateway::answers::{AnswerError, Answers, Chain, Known, SoFar};
use larkspur_gateway::{SourceError, Upstream};
use larkspur_store::View;
use larkspur_wire::Host;

use super::answer::{Answer, Question};
use super::error::Error;
use crate::http::listener::AnswerSize;
use crate::root_sources::{ClientCalls, SharedSources};
use crate::{RootSources, SourceSettings};

/// No call to the source is begun after this. With the 5 s that the last may take, it is the time of one request.
const PROOF_TIME: Duration = Duration::from_secs(24);

/// Each wait then uses up some of the time that a call may wait.
const MIN_WAIT: Duration = Duration::from_millis(10);

/// Clones share what has been proved.
#[derive(Clone)]
pub(in crate::http) struct Gateway(Arc<Shared>);

struct Shared {
    answers: Answers,
    known: Box<dyn Known + Send + Sync>,
    sources: Option<SharedSources>,
}

impl Gateway {
    pub(in crate::http) fn new(
        chain_id: u64,
        known: impl Known + Send + Sync + 'static,
        sources: Option<RootSources>,
        settings: &SourceSettings,
        cache_bytes: u64,
    ) -> Self {
        Self(Arc::new(Shared {
            answers: Answers::new(chain_id, settings.trust_root_source, cache_bytes),
            known: Box::new(known),
            sources: sources.map(|it| SharedSources::new(it, settings.root_source_rate)),
        }))
    }

    pub(super) fn has_source(&self) -> bool {
        self.0.sources.is_some()
    }

    pub(super) fn trusts_source(&self) -> bool {
        self.0.answers.trusts_source()
    }

    /// Whether the node has heard of block `number`, or of a later one.
    pub(super) fn has_heard_of(&self, number: u64) -> bool {
        self.0.known.heard_number().is_some_and(|heard| number <= heard)
    }

    /// How long a call waits that has met a pause. The pause may have ended since.
    pub(super) fn pause_left(&self) -> Duration {
        self.0
            .sources
            .as_ref()
            .map_or(Duration::ZERO, |it| it.sources.in_use().pause_left())
            .max(MIN_WAIT)
    }

    /// The answer that `prove` makes of the chain up to `head`. What is proved already is given at once, and all else
    /// is left to a thread that may wait for the source.
    pub(super) fn answer<T: Into<SoFar>>(
        &self,
        head: TrustedHeader,
        client: Host,
        size: AnswerSize,
        prove: impl Fn(&Chain) -> Result<T, AnswerError> + Send + 'static,
    ) -> Result<Answer, Error> {
        match prove(&self.0.answers.through(&head, &*self.0.known, None)) {
            Ok(proved) => return Ok(Answer::Known(proved.into().json)),
            Err(failure) if !self.has_source() => return Err(failure.into()),
            Err(_) => {}
        }
        let this = self.clone();
        Ok(Answer::PassedOn(Question::new(size, move || {
            Ok(this.with_chain(&head, Some(client), None, &prove)?.into())
        })))
    }

    /// Runs `work` on this thread, which may wait for the sources until the `deadline`. What the source in use fails to
    /// give is asked of each other one. If all fail, the error is that of the first.
    pub(super) fn with_chain<T>(
        &self,
        head: &TrustedHeader,
        client: Option<Host>,
        deadline: Option<Instant>,
        work: impl Fn(&Chain) -> Result<T, AnswerError>,
    ) -> Result<T, AnswerError> {
        let Some(calls) = self.calls(client, deadline) else {
            return work(&self.0.answers.through(head, &*self.0.known, None));
        };
        let through = |standby| {
            let calls = ClientCalls { standby, ..calls };
            work(&self.0.answers.through(head, &*self.0.known, Some(&calls)))
        };
        through(None).or_else(|failure| {
            let may_do_better = failure.may_be_one_sources();
            let mut standbys = calls.shared.sources.standbys().filter(|_| may_do_better);
            standbys.find_map(|place| through(Some(place)).ok()).ok_or(failure)
        })
    }

    /// See [`Chain::pending_nonce`]. Only the source in use is asked, since its pool has what was sent through this node.
    pub(super) fn pending_nonce(
        &self,
        head: &TrustedHeader,
        sender: Address,
        latest: u64,
        client: Host,
    ) -> Result<u64, AnswerError> {
        let ask = |source: &dyn Upstream| {
            self.0.answers.through(head, &*self.0.known, Some(source)).pending_nonce(sender, latest)
        };
        self.with_source(Some(client), ask).ok_or(AnswerError::NeedsSource)?
    }

    /// See [`Answers::send`]. It waits for the source.
    pub(super) fn send(
        &self,
        bytes: &Bytes,
        head: Option<&TrustedHeader>,
        client: Host,
    ) -> Result<B256, AnswerError> {
        let send = |source: &dyn Upstream| self.0.answers.send(bytes, head, &*self.0.known, source);
        self.with_source(Some(client), send).ok_or(AnswerError::NeedsSource)?
    }

    /// Runs `work` on this thread with the source, if there is one.
    pub(super) fn with_source<T>(
        &self,
        client: Option<Host>,
        work: impl FnOnce(&dyn Upstream) -> T,
    ) -> Option<T> {
        self.calls(client, None).map(|calls| work(&calls))
    }

    /// See [`ClientCalls::probe`]. It waits for the sources.
    pub(super) fn probe(
        &self,
        block: B256,
        rules: Rules,
        client: Option<Host>,
        is_old: bool,
    ) -> Result<Option<Bytes>, SourceError> {
        self.calls(client, None).map_or(Ok(None), |calls| calls.probe(block, rules, is_old))
    }

    fn calls(&self, client: Option<Host>, deadline: Option<Instant>) -> Option<ClientCalls<'_>> {
        let deadline = deadline.unwrap_or_else(|| Instant::now() + PROOF_TIME);
        self.0.sources.as_ref().map(|shared| ClientCalls {
            shared,
            client,
            deadline,
            standby: None,
        })
    }
}

/// The hash of block `number`, if the `state` after `head` records it (EIP-2935).
pub(in crate::http) fn recorded_hash(
    state: &View,
    head: &TrustedHeader,
    number: u64,
) -> Result<Option<B256>, larkspur_store::Error> {
    let window = HISTORY_SERVE_WINDOW as u64;
    if number >= head.number || head.number - number > window {
        return Ok(None);
    }
    let contract = keccak256(HISTORY_STORAGE_ADDRESS);
    let read = |number: u64| {
        state.slot(&contract, &keccak256(B256::from(U256::from(number % window)))).map(B256::from)
    };
    // A chain may have another contract there, or have this one and not write to it.
    let code_hash = state.account(&contract)?.map(|it| it.code_hash);
    if code_hash != Some(keccak256(&HISTORY_STORAGE_CODE)) || read(head.number - 1)? != head.parent
    {
        return Ok(None);
    }
    Ok(Some(read(number)?).filter(|hash| !hash.is_zero()))
}
