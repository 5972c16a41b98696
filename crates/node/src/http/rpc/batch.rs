//! Running the calls of one request, in order.
//!
//! Handing a call to another thread costs more than most reads do. So the calls that follow each other and need
//! the same kind of thread go there together. A call that has to wait for the root source, or for a
//! block, comes back, and waits without a thread or a turn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jsonrpsee_types::error::{
    OVERSIZED_RESPONSE_CODE, OVERSIZED_RESPONSE_MSG, reject_too_big_batch_response,
};
use jsonrpsee_types::{ErrorCode, ErrorObjectOwned};
use larkspur_evm::Failure;

use super::answer::{Answer, Question, SoFar, pass_on};
use super::error::Error;
use super::methods::Waits;
use super::params::{BlockId, Params};
use super::request::{Call, Request, refusal, write_reply};
use super::tags::Tags;
use super::{MAX_REQUEST_BYTES, Rpc};
use crate::http::CALL_TIMEOUT;
use crate::http::listener::Caller;
use crate::source_client::SourceError;

/// Room for the largest code in hex, and for the largest `eth_getProof`: a thousand proofs, ten nodes
/// deep.
const MAX_RESPONSE_BYTES: usize = MAX_REQUEST_BYTES as usize;

/// A batch that has had a thread for this long goes behind the others that wait for one.
const SLICE: Duration = Duration::from_millis(2);

/// How long one request waits in all for blocks that are about to come. Nodes that follow one root source
/// hear of a 12 s block up to 1.2 s apart.
const ARRIVAL_TIME: Duration = Duration::from_secs(2);

/// What a call needs before it can be answered.
enum Need {
    Source(Question<SoFar>),
    /// The block that the root source has under this name.
    Tag(BlockId),
    /// A block that is about to come.
    Block(BlockId),
}

pub(super) struct Batch {
    rpc: Arc<Rpc>,
    caller: Caller,
    /// Those that have no answer yet.
    calls: VecDeque<Call>,
    /// When the first of them came to be first.
    started: Instant,
    tags: Tags,
    arrival_time_left: Duration,
    /// When the client stops waiting.
    deadline: Instant,
    /// Whether the root source has answered one of the calls since its last pause.
    has_source_answered: bool,
    reply: String,
}

impl Batch {
    /// The reply to `request`, if any of its calls wants one.
    pub(super) async fn answer(rpc: Arc<Rpc>, caller: Caller, request: Request) -> Option<String> {
        let Request { calls, is_batch } = request;
        if calls.is_empty() {
            return None;
        }
        let mut batch = Box::new(Self {
            rpc,
            caller,
            calls: calls.into(),
            started: Instant::now(),
            tags: Tags::default(),
            arrival_time_left: ARRIVAL_TIME,
            deadline: Instant::now() + CALL_TIMEOUT,
            has_source_answered: false,
            reply: if is_batch { "[" } else { "" }.into(),
        });
        while let Some(waits) = batch.next_waits() {
            let need;
            (batch, need) = match batch.run_on_thread(waits).await {
                Ok(ran) => ran,
                Err(error) => return Some(refusal(&error.into())),
            };
            if let Some(need) = need {
                Box::pin(batch.provide(need)).await;
            }
            if is_batch && batch.is_too_large() {
                return Some(refusal(&reject_too_big_batch_response(MAX_RESPONSE_BYTES)));
            }
        }
        if is_batch {
            batch.reply.push(']');
        }
        Some(batch.reply)
    }

    fn next_waits(&self) -> Option<Waits> {
        let method = self.rpc.methods.find(self.calls.front()?);
        Some(method.map_or(Waits::No, |method| method.waits))
    }

    fn is_too_large(&self) -> bool {
        self.reply.len() > MAX_RESPONSE_BYTES
    }

    async fn run_on_thread(
        mut self: Box<Self>,
        waits: Waits,
    ) -> Result<(Box<Self>, Option<Need>), Error> {
        let rpc = self.rpc.clone();
        let caller = self.caller.clone();
        let run = move || {
            let need = self.run_slice(waits);
            (self, need)
        };
        match waits {
            Waits::No => {
                tokio::task::consume_budget().await;
                Ok(run())
            }
            Waits::ForEvm => {
                // Meanwhile it holds no turn that a read could use.
                caller.end_turn();
                let ran = rpc.evm_threads.run(caller.client, run).await;
                caller.take_turn().await;
                ran
            }
            Waits::ForEngine => rpc.submit_threads.run(caller.client, run).await,
            Waits::Yes => rpc.read_threads.run(caller.client, run).await,
        }
    }

    /// Answers calls for as long as this kind of thread will do.
    fn run_slice(&mut self, waits: Waits) -> Option<Need> {
        let end = Instant::now() + SLICE;
        loop {
            if let Some(need) = self.run_next() {
                return Some(need);
            }
            let suits = self.next_waits().is_some_and(|next| next == waits || next == Waits::No);
            if !suits || self.is_too_large() || self.started > end {
                return None;
            }
        }
    }

    /// Answers the next call, unless that needs something first.
    fn run_next(&mut self) -> Option<Need> {
        let call = self.calls.front()?;
        let source = &self.rpc.source;
        let answer = match self.rpc.methods.find(call) {
            _ if !self.caller.is_connected() => Err(Error::Interrupted),
            Some(method) => Params::new(call.params(), self.caller.client)
                .and_then(|params| (method.run)(&mut params.with_tags(self.tags))),
            None => Err(match &call.method {
                Some(name) => Error::NoMethod(name.to_string()),
                None => Error::Protocol(ErrorCode::InvalidRequest),
            }),
        };
        if let Ok(Answer::NotYet { block, newest }) | Err(Error::NotHeld { block, newest, .. }) =
            answer
        {
            if matches!(block, BlockId::Safe | BlockId::Finalized) && source.root_source().is_some()
            {
                return Some(Need::Tag(block));
            }
            if !self.arrival_time_left.is_zero() && source.is_arriving(block, newest) {
                return Some(Need::Block(block));
            }
        }
        if matches!(answer, Err(Error::Syncing(_)))
            && !self.arrival_time_left.is_zero()
            // The link may have been made just now.
            && (source.is_linking_head() || source.open(BlockId::Latest).is_ok())
        {
            return Some(Need::Block(BlockId::Latest));
        }
        if let Err(Error::Store(error)) = &answer {
            source.read_failed(error);
        }
        match answer {
            Ok(Answer::PassedOn(question)) => return Some(Need::Source(question.into())),
            Ok(Answer::PassedOnSoFar(question)) => return Some(Need::Source(question)),
            Ok(Answer::Known(json)) => self.finish_call(Ok(json)),
            Ok(Answer::NotYet { .. }) => self.finish_call(Ok("null".into())),
            Err(error) => self.finish_call(Err(error)),
        }
        None
    }

    async fn provide(&mut self, need: Need) {
        match need {
            Need::Source(question) => {
                let answer = pass_on(question, &self.caller).await;
                let pause = answer.as_ref().err().and_then(|error| self.pause_to_wait_out(error));
                let later = answer.as_ref().ok().and_then(|it| it.until);
                let later = later.filter(|number| self.may_wait_for(*number));
                self.has_source_answered = answer.is_ok() && later.is_none();
                match (pause, later) {
                    (Some(pause), _) => tokio::time::sleep(pause).await,
                    (None, Some(number)) => self.wait_for(BlockId::Number(number)).await,
                    (None, None) => self.finish_call(answer.map(|it| it.json)),
                }
            }
            Need::Tag(tag) => {
                if let Err(error) =
                    self.tags.learn(tag, self.rpc.source.clone(), &self.caller).await
                {
                    self.finish_call(Err(error));
                }
            }
            Need::Block(block) => self.wait_for(block).await,
        }
        if !self.calls.is_empty() {
            self.caller.take_turn().await;
        }
    }

    /// Whether block `number` is about to come, or has come while the source was being asked.
    fn may_wait_for(&self, number: u64) -> bool {
        let source = &self.rpc.source;
        !self.arrival_time_left.is_zero()
            && source.open(BlockId::Latest).is_ok_and(|(newest, _)| {
                number <= newest.number
                    || source.is_arriving(BlockId::Number(number), newest.number)
            })
    }

    async fn wait_for(&mut self, block: BlockId) {
        self.caller.end_turn();
        let since = Instant::now();
        let arrival = self.rpc.heads.wait_for(block);
        tokio::time::timeout(self.arrival_time_left, arrival).await.ok();
        self.arrival_time_left = self.arrival_time_left.saturating_sub(since.elapsed());
    }

    /// A batch that has run into the root source's rate limit goes on at the pace of that, for as long as it gains. Any
    /// other call waits no longer than for a block, since a WebSocket answers nothing else meanwhile.
    fn pause_to_wait_out(&mut self, error: &Error) -> Option<Duration> {
        let pause = self.rpc.source.root_source()?.pause_left();
        if pause.is_zero() || !matches!(error, Error::RootSource(SourceError::Unreachable(_))) {
            return None;
        }
        if !self.has_source_answered {
            self.arrival_time_left = self.arrival_time_left.checked_sub(pause)?;
        }
        (Instant::now() + pause < self.deadline).then_some(pause)
    }

    /// An answer counts against the listener's budget at once, because a batch's reply grows for as long
    /// as its calls take. If that closes the connection, the rest are not run.
    fn finish_call(&mut self, answer: Result<String, Error>) {
        let Some(call) = self.calls.pop_front() else { return };
        let started = std::mem::replace(&mut self.started, Instant::now());
        if let Some(method) = self.rpc.methods.find(&call) {
            self.rpc.metrics.record(method.name, answer.as_ref().err(), self.started - started);
        }
        let answer = within_limit(answer);
        let before = self.reply.len();
        write_reply(&mut self.reply, &call.id, answer.as_deref());
        if !self.calls.is_empty() {
            self.reply.push(',');
        }
        self.caller.add_unsent(self.reply.len() - before);
    }
}

fn within_limit(answer: Result<String, Error>) -> Result<String, ErrorObjectOwned> {
    let bytes = match &answer {
        Ok(json) => json.len(),
        Err(Error::Call(Failure::Reverted(data))) => 2 * data.len(),
        Err(_) => 0,
    };
    if bytes > MAX_RESPONSE_BYTES {
        return Err(ErrorObjectOwned::owned(
            OVERSIZED_RESPONSE_CODE,
            OVERSIZED_RESPONSE_MSG,
            None::<()>,
        ));
    }
    Ok(answer?)
}
