//! What a method gives, and how the root source is asked for what only it has.
//!
//! A slow source must keep no other call waiting. So a call that waits for it holds neither a thread
//! that reads the state nor a turn that another call could use.

use std::thread;

use serde_json::Value;
use tokio::sync::oneshot;

use super::error::Error;
use crate::allocator::release_spare_memory;
use crate::http::listener::Caller;
use crate::source_client::SourceError;

/// A blocking call to the root source.
pub(super) type Question = Box<dyn FnOnce() -> Result<Value, SourceError> + Send>;

pub(super) enum Answer {
    Known(Value),
    PassedOn(Question),
}

impl From<Value> for Answer {
    fn from(value: Value) -> Self {
        Self::Known(value)
    }
}

/// Asks `question` on a thread of its own. The turns for the source bound the number of those.
pub(super) async fn pass_on(question: Question, caller: &Caller) -> Result<Value, Error> {
    caller.end_turn();
    let (source_turn, (sender, answer)) = (caller.take_source_turn().await, oneshot::channel());
    if !caller.is_connected() {
        return Err(Error::Interrupted);
    }
    let ask = move || {
        // The turn goes with the answer, which takes memory until it has been written out.
        sender.send((question(), source_turn)).ok();
        release_spare_memory();
    };
    thread::Builder::new().name("passed-on".into()).spawn(ask).map_err(|_| Error::Interrupted)?;
    let (answer, _source_turn) = answer.await.map_err(|_| Error::Interrupted)?;
    caller.take_turn().await;
    Ok(answer?)
}
