//! What a method gives, and how the root source is asked for what only it has.
//!
//! A slow source must keep no other call waiting. So a call that waits for it holds neither a thread
//! that reads the state nor a turn that another call could use.

use std::thread;

use serde::Serialize;
use serde_json::Value;
use tokio::sync::oneshot;

use super::error::Error;
use super::params::BlockId;
use crate::allocator::release_spare_memory;
use crate::http::listener::{AnswerSize, Caller, Turn};
use crate::source_client::SourceError;

/// Blocking calls to the root source.
pub(super) struct Question<T = String> {
    size: AnswerSize,
    ask: Box<dyn FnOnce() -> Result<T, Error> + Send>,
}

impl<T> Question<T> {
    pub(super) fn new(
        size: AnswerSize,
        ask: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Self {
        Self { size, ask: Box::new(ask) }
    }
}

pub(super) enum Answer {
    /// The result, in JSON.
    Known(String),
    /// `null`, because this block has not come after the `newest`.
    NotYet {
        block: BlockId,
        newest: u64,
    },
    PassedOn(Question),
    /// The same, where the source may know of a block that would change the answer.
    PassedOnSoFar(Question<SoFar>),
}

/// A result as of our newest block.
pub(super) struct SoFar {
    pub json: String,
    /// The later block that will change it, if that is to be waited for.
    pub until: Option<u64>,
}

impl From<Question> for Question<SoFar> {
    fn from(Question { size, ask }: Question) -> Self {
        Self::new(size, || Ok(SoFar { json: ask()?, until: None }))
    }
}

impl Answer {
    /// What the root source says of one block or transaction.
    pub(super) fn passed_on<T: Serialize>(
        ask: impl FnOnce() -> Result<T, SourceError> + Send + 'static,
    ) -> Self {
        Self::PassedOn(Question::new(AnswerSize::Small, || Ok(to_json(&ask()?))))
    }
}

impl From<Value> for Answer {
    fn from(value: Value) -> Self {
        Self::Known(to_json(&value))
    }
}

pub(super) fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("all keys are strings")
}

/// Ends `caller`'s turn, and asks `question` on a thread of its own. The turns for the source bound the number of those.
pub(super) async fn pass_on<T: Send + 'static>(
    question: Question<T>,
    caller: &Caller,
) -> Result<T, Error> {
    caller.end_turn();
    let source_turn = caller.take_source_turn(question.size).await;
    if !caller.is_connected() {
        return Err(Error::Interrupted);
    }
    ask_on_thread(question.ask, source_turn).await
}

pub(super) async fn ask_on_thread<T: Send + 'static>(
    ask: impl FnOnce() -> Result<T, Error> + Send + 'static,
    source_turn: Turn,
) -> Result<T, Error> {
    let (sender, answer) = oneshot::channel();
    let ask = move || {
        // The turn goes with the answer, which takes memory until it has been written out.
        sender.send((ask(), source_turn)).ok();
        release_spare_memory();
    };
    thread::Builder::new().name("passed-on".into()).spawn(ask).map_err(|_| Error::Interrupted)?;
    answer.await.map_err(|_| Error::Interrupted)?.0
}
