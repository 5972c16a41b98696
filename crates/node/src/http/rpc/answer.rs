//! What a method gives, and how the root source is asked for what only it has.
//!
//! A slow source must keep no other call waiting. So a call that waits for it holds neither a thread
//! that reads the state nor a turn that another call could use.

use std::thread;

use larkspur_gateway::answers::SoFar;
use serde::Serialize;
use serde_json::Value;
use tokio::sync::oneshot;

use super::error::Error;
use super::params::BlockId;
use crate::allocator::release_spare_memory;
use crate::http::listener::{AnswerSize, Caller, Turn};

/// Blocking calls to the root source.
pub(super) struct Question<T = SoFar> {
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
