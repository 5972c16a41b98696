//! Running the calls of one request, in order.
//!
//! Handing a call to another thread costs more than most reads do. So the calls that follow each other and need
//! the same kind of thread go there together. A call that has to wait for the root source, or for a
//! block, comes back, and waits without a thread or a turn. Later reads may be passed on with it: see [`Pace`].

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use futures_util::future::{join, join_all};
use jsonrpsee_types::error::{
    OVERSIZED_RESPONSE_CODE, OVERSIZED_RESPONSE_MSG, reject_too_big_batch_response,
};
use jsonrpsee_types::{ErrorCode, ErrorObjectOwned};
use larkspur_evm::Failure;
use larkspur_gateway::SourceError;
use larkspur_gateway::answers::{AnswerError, SoFar};

use super::answer::{Answer, Question, pass_on};
use super::error::Error;
use super::methods::{Waits, is_read_of_chain, is_send};
use super::pace::Pace;
use super::params::{BlockId, Params};
use super::request::{Call, Request, refusal, write_reply};
use super::tags::Tags;
use super::transactions::block_of;
use super::{MAX_REQUEST_BYTES, Rpc};
use crate::http::listener::Caller;

/// Room for the largest code in hex, and for the largest `eth_getProof`: a thousand proofs, ten nodes
/// deep.
const MAX_RESPONSE_BYTES: usize = MAX_REQUEST_BYTES as usize;

/// A batch that has had a thread for this long goes behind the others that wait for one.
const SLICE: Duration = Duration::from_millis(2);

/// How long one request waits in all for blocks that are about to come. Nodes that follow one root source
/// hear of a 12 s block up to 1.2 s apart.
const ARRIVAL_TIME: Duration = Duration::from_secs(2);

/// The waits of one request for a transaction or a block that the root source does not know. One that was sent
/// to another node of the chain reaches the source within a second or two.
const HOLDS: [Duration; 4] = [
    Duration::from_millis(250),
    Duration::from_millis(500),
    Duration::from_secs(1),
    Duration::from_secs(2),
];

/// ethers reads the block number as it sends a transaction, and goes by that for this long.
const ETHERS_CACHE_TIME: Duration = Duration::from_millis(250);

/// The end of a request's time, which is left for the calls that need no root source.
const CLOSING_TIME: Duration = Duration::from_secs(1);

/// How many calls of its batch come after a call.
type Place = usize;

/// The questions of some later calls.
type Others = Vec<(Place, Question)>;

/// What a call needs before it can be answered.
enum Need {
    Source(Question, Others),
    /// The block that the root source has under this name.
    Tag(BlockId),
    /// A block that is about to come.
    Block(BlockId),
    /// The root source's result of the probe for these rules, at the block with this hash.
    Probe(B256),
}

pub(super) struct Batch {
    rpc: Arc<Rpc>,
    caller: Caller,
    /// Those that have no answer yet.
    calls: VecDeque<Call>,
    /// When the first of them came to be first.
    started: Instant,
    /// How long the first of them ran as a small call, if it has turned out to be a large one.
    spent_as_small_call: Option<Duration>,
    tags: Tags,
    arrival_time_left: Duration,
    /// The rest of [`HOLDS`].
    holds: std::array::IntoIter<Duration, { HOLDS.len() }>,
    /// When the root source is given up, so that the client gets the answers that there are.
    deadline: Instant,
    /// Whether the root source has answered one of the calls since its last pause.
    has_source_answered: bool,
    pace: Pace,
    /// What the root source has answered to calls that are not yet the first.
    early_answers: HashMap<Place, String>,
    reply: String,
    /// What the listener has been told that the answers take.
    counted_bytes: usize,
}

impl Batch {
    /// The reply to `request`, if any of its calls wants one.
    pub(super) async fn answer(
        rpc: Arc<Rpc>,
        caller: Caller,
        request: Request,
        deadline: Instant,
    ) -> Option<String> {
        let Request { calls, is_batch } = request;
        if calls.is_empty() {
            return None;
        }
        let mut batch = Box::new(Self {
            rpc,
            caller,
            calls: calls.into(),
            started: Instant::now(),
            spent_as_small_call: None,
            tags: Tags::default(),
            arrival_time_left: ARRIVAL_TIME,
            holds: HOLDS.into_iter(),
            deadline: deadline - CLOSING_TIME,
            has_source_answered: false,
            pace: Pace::default(),
            early_answers: HashMap::new(),
            counted_bytes: 0,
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
        if self.spent_as_small_call.is_some() {
            return Some(Waits::ForLargeCall);
        }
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
            Waits::ForEvm | Waits::ForLargeCall => {
                let threads = if waits == Waits::ForEvm {
                    &rpc.small_call_threads
                } else {
                    &rpc.large_call_threads
                };
                // Meanwhile it holds no turn that a read could use.
                caller.end_turn();
                let ran = threads.run(caller.client, run).await;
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
            if let Some(mut need) = self.run_next() {
                if let (Need::Source(_, others), Waits::Yes) = (&mut need, waits) {
                    *others = self.later_questions();
                }
                return Some(need);
            }
            let suits = self.next_waits().is_some_and(|next| next == waits || next == Waits::No);
            if !suits || self.is_too_large() || self.started > end {
                return None;
            }
        }
    }

    /// Those that must go with the first call's, if the batch is to end in time.
    fn later_questions(&self) -> Others {
        let calls = self.calls.iter().rev().enumerate().rev();
        let is_open = |(place, call): &(Place, &Call)| {
            is_read_of_chain(call) && !self.early_answers.contains_key(place)
        };
        let time_left = self.deadline.saturating_duration_since(Instant::now());
        let width = self.pace.width(calls.clone().filter(is_open).count(), time_left);
        let before_send = calls.take_while(|(_, call)| !is_send(call));
        let question = |(place, call)| match self.run(call) {
            Ok(Answer::PassedOn(question)) => Some((place, question)),
            _ => None,
        };
        before_send.skip(1).filter(is_open).take(width - 1).filter_map(question).collect()
    }

    fn run(&self, call: &Call) -> Result<Answer, Error> {
        match self.rpc.methods.find(call) {
            _ if !self.caller.is_connected() => Err(Error::Interrupted),
            Some(method) => Params::new(call.params(), self.caller.client)
                .map(|params| params.with_tags(self.tags).with_token(self.caller.token))
                .map(|params| params.after_small_call(self.spent_as_small_call))
                .and_then(|mut params| (method.run)(&mut params)),
            None => Err(match &call.method {
                Some(name) => Error::NoMethod(name.to_string()),
                None => Error::Protocol(ErrorCode::InvalidRequest),
            }),
        }
    }

    /// Answers the next call, unless that needs something first.
    fn run_next(&mut self) -> Option<Need> {
        if let Some(answer) = self.early_answers.remove(&self.calls.len().checked_sub(1)?) {
            self.finish_call(Ok(answer));
            return None;
        }
        let source = &self.rpc.source;
        let answer = self.run(self.calls.front()?);
        if let Ok(Answer::NotYet { block, newest }) | Err(Error::NotHeld { block, newest, .. }) =
            answer
        {
            if matches!(block, BlockId::Safe | BlockId::Finalized) && source.gateway().has_source()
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
            Ok(Answer::PassedOn(_)) if Instant::now() >= self.deadline => {
                self.finish_call(Err(SourceError::OutOfTime.into()));
            }
            Ok(Answer::PassedOn(question)) => return Some(Need::Source(question, Vec::new())),
            Ok(Answer::Known(json)) => self.finish_call(Ok(json)),
            Ok(Answer::NotYet { .. }) => self.finish_call(Ok("null".into())),
            Err(Error::Unprobed(block)) => return Some(Need::Probe(block)),
            Err(Error::LargeCall(spent)) => self.spent_as_small_call = Some(spent),
            Err(error) => self.finish_call(Err(error)),
        }
        None
    }

    async fn provide(&mut self, need: Need) {
        match need {
            Need::Source(question, others) => {
                let answer = self.ask_in_time(question, others).await;
                let pause = answer.as_ref().err().and_then(|error| self.pause_to_wait_out(error));
                let later = match &answer {
                    Ok(so_far) => so_far.until,
                    Err(Error::Gateway(AnswerError::NotReached(number))) => Some(*number),
                    Err(_) => None,
                };
                let later = later.filter(|number| self.may_wait_for(*number));
                self.has_source_answered = answer.is_ok() && later.is_none();
                match (pause, later) {
                    (Some(pause), _) => tokio::time::sleep(pause).await,
                    (None, Some(number)) => self.wait_for(BlockId::Number(number)).await,
                    (None, None) => {
                        if let Some(hash) = answer.as_ref().ok().and_then(|it| self.last_sent(it)) {
                            self.wait_if_mined(hash).await;
                        }
                        self.finish_call(answer.map(|it| it.json));
                    }
                }
            }
            Need::Tag(tag) => {
                if let Err(error) = self.learn_in_time(tag).await {
                    self.finish_call(Err(error));
                }
            }
            Need::Block(block) => self.wait_for(block).await,
            Need::Probe(block) => {
                let ask = self.rpc.evm.wait_for_comparison(block, &self.caller);
                match tokio::time::timeout_at(self.deadline.into(), ask).await {
                    Ok(Ok(())) => self.tags.probed = Some(block),
                    Ok(Err(error)) => self.finish_call(Err(error)),
                    Err(_) => self.finish_call(Err(SourceError::OutOfTime.into())),
                }
            }
        }
        if !self.calls.is_empty() {
            self.caller.take_turn().await;
        }
    }

    /// The hash in this `answer` to the first call, if that is the last to send a transaction.
    fn last_sent(&self, answer: &SoFar) -> Option<B256> {
        if self.calls.iter().rposition(is_send) != Some(0) {
            return None;
        }
        serde_json::from_str(&answer.json).ok()
    }

    /// A chain that mines on demand has mined a `transaction` by the time that its sender hears of it. So we get that
    /// block first. ethers misses one that comes while it begins to watch, and no other would follow.
    async fn wait_if_mined(&mut self, transaction: B256) {
        let Ok(question) = block_of(&*self.rpc.source, transaction, self.caller.client) else {
            return;
        };
        let since = Instant::now();
        let arrival = async {
            let block = pass_on(question, &self.caller).await;
            if let Ok(Some(number)) = block {
                self.rpc.heads.wait_for(BlockId::Number(number)).await;
                tokio::time::sleep_until((self.started + ETHERS_CACHE_TIME).into()).await;
            }
        };
        let end = self.deadline.min(since + self.arrival_time_left);
        tokio::time::timeout_at(end.into(), arrival).await.ok();
        self.arrival_time_left = self.arrival_time_left.saturating_sub(since.elapsed());
    }

    async fn learn_in_time(&mut self, tag: BlockId) -> Result<(), Error> {
        let learn = self.tags.learn(tag, self.rpc.source.clone(), &self.caller);
        if Instant::now() < self.deadline
            && let Ok(learnt) = tokio::time::timeout_at(self.deadline.into(), learn).await
        {
            return learnt;
        }
        Err(SourceError::OutOfTime.into())
    }

    async fn ask_in_time(&mut self, question: Question, others: Others) -> Result<SoFar, Error> {
        let deadline = self.deadline.into();
        match tokio::time::timeout_at(deadline, self.ask_together(question, others)).await {
            Ok(answer) => answer,
            Err(_) if self.calls.front().is_some_and(is_send) => {
                Err(AnswerError::MaybeSent(SourceError::OutOfTime).into())
            }
            Err(_) => Err(SourceError::OutOfTime.into()),
        }
    }

    /// The answer to `question`. Those to the `others` are kept, but one that has failed, or that a later block will
    /// change, is asked again.
    async fn ask_together(&mut self, question: Question, others: Others) -> Result<SoFar, Error> {
        let start = Instant::now();
        let caller = &self.caller;
        let others = others.into_iter().map(|(place, question)| async move {
            (place, pass_on(question, caller).await.inspect(|it| caller.add_unsent(it.json.len())))
        });
        let (answer, others) = join(pass_on(question, caller), join_all(others)).await;
        let is_answered = answer.is_ok() && others.iter().all(|(_, it)| it.is_ok());
        self.pace.note_round(start.elapsed(), 1 + others.len(), is_answered);
        for (place, other) in others {
            let Ok(SoFar { json, until }) = other else { continue };
            self.counted_bytes += json.len();
            if until.is_none() {
                self.early_answers.insert(place, json);
            }
        }
        answer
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

    /// How long to wait before the call that met this `error` is run again.
    ///
    /// A batch that has run into the root source's rate limit goes on at the pace of that, for as long as it gains. Any
    /// other call waits no longer than for a block, since a WebSocket answers nothing else meanwhile.
    fn pause_to_wait_out(&mut self, error: &Error) -> Option<Duration> {
        if matches!(error, Error::Gateway(error) if error.may_pass_soon()) {
            return self.holds.next().filter(|hold| Instant::now() + *hold < self.deadline);
        }
        if !matches!(error, Error::RootSource(SourceError::Paused)) {
            return None;
        }
        let pause = self.rpc.source.gateway().pause_left();
        if !self.has_source_answered {
            self.arrival_time_left = self.arrival_time_left.checked_sub(pause)?;
        }
        (Instant::now() + pause < self.deadline).then_some(pause)
    }

    /// An answer counts against the listener's budget at once, because a batch's reply grows for as long
    /// as its calls take. If that closes the connection, the rest are not run.
    fn finish_call(&mut self, answer: Result<String, Error>) {
        let Some(call) = self.calls.pop_front() else { return };
        self.spent_as_small_call = None;
        self.tags.probed = None;
        let started = std::mem::replace(&mut self.started, Instant::now());
        if let Some(method) = self.rpc.methods.find(&call) {
            self.rpc.metrics.record(method.name, answer.as_ref().err(), self.started - started);
        }
        let answer = within_limit(answer);
        write_reply(&mut self.reply, &call.id, answer.as_deref());
        if !self.calls.is_empty() {
            self.reply.push(',');
        }
        let bytes = self.reply.len() + self.early_answers.values().map(String::len).sum::<usize>();
        self.caller.add_unsent(bytes.saturating_sub(self.counted_bytes));
        self.counted_bytes = self.counted_bytes.max(bytes);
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
