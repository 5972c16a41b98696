//! Sending a question in one JSON-RPC batch with a *probe*: a call whose answer shows where its backend stands.
//!
//! `null` and `[]` name no block, so only that can tell whether a late backend gave them. Some sources take no
//! batches, and each fails them in its own way. A failure that passes must not be taken for that.

use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{ATTEMPTS, SourceClient, SourceError};

/// For how long batches must keep failing before a source that took them counts as one that does not. That one
/// is offered another as often.
const REVIEW_TIME: Duration = Duration::from_secs(60);

/// Whether the source takes batches.
#[derive(Clone, Copy, Default)]
pub(super) enum Batches {
    #[default]
    Unknown,
    Taken,
    /// It took them, and has failed each since then.
    Failing(Instant),
    /// It failed them at that time, and answered single calls.
    Refused(Instant),
}

impl SourceClient {
    /// The result of `probe`, and the outcome of the `question` after it. There are none if the source takes no batches.
    pub(crate) fn call_with_probe<P: DeserializeOwned, T: DeserializeOwned>(
        &self,
        probe: (&'static str, Value),
        question: (&'static str, Value),
    ) -> Result<Option<Probed<P, T>>, SourceError> {
        if self.refuses_batches() {
            return Ok(None);
        }
        let failure = match self.client.call_both(probe, question) {
            Ok((Ok(probe), answer)) => {
                *self.batches.lock() = Batches::Taken;
                let answer = answer.map_err(|failure| self.explain(failure));
                return Ok(Some(Probed { probe, answer }));
            }
            Ok((Err(failure), _)) | Err(failure) => failure,
        };
        if failure.is_passing() {
            return Err(self.explain(failure));
        }
        if self.answers_a_plain_batch()? {
            return Err(self.explain(failure));
        }
        let mut batches = self.batches.lock();
        match *batches {
            Batches::Taken => *batches = Batches::Failing(Instant::now()),
            Batches::Failing(since) if since.elapsed() < REVIEW_TIME => {}
            _ => {
                drop(batches);
                // A source that is down fails this too, and one that has just come back takes the batch after it.
                self.check_chain()?;
                if self.answers_a_plain_batch()? {
                    return Err(self.explain(failure));
                }
                *self.batches.lock() = Batches::Refused(Instant::now());
                return Ok(None);
            }
        }
        Err(self.explain(failure))
    }

    /// The result of `method`, if the chain's id after it is ours. Both go in one request if the source takes that,
    /// so that a balancer gives them to one backend. Following needs this, so any failure counts as a refusal.
    pub(crate) fn call_on_our_chain<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T, SourceError> {
        let may_batch = self.unbatched_until.lock().is_none_or(|until| until <= Instant::now());
        if may_batch {
            let both = self.client.call_both((method, params.clone()), ("eth_chainId", json!([])));
            if let Ok((answer, Ok(theirs))) = both {
                self.ensure_is_our_chain(theirs)?;
                return answer.map_err(|failure| self.explain(failure));
            }
            *self.unbatched_until.lock() = Some(Instant::now() + self.pause_left() + REVIEW_TIME);
        }
        let answer = self.call_unchecked(method, params);
        if !matches!(answer, Err(SourceError::Unreachable(_) | SourceError::TimedOut(_))) {
            self.check_chain()?;
        }
        answer
    }

    pub(super) fn refuses_batches(&self) -> bool {
        matches!(*self.batches.lock(), Batches::Refused(at) if at.elapsed() < REVIEW_TIME)
    }

    /// A batch may have failed for what it asked. This one asks nothing that a source could mind.
    fn answers_a_plain_batch(&self) -> Result<bool, SourceError> {
        let call = || ("eth_chainId", json!([]));
        for _ in 0..ATTEMPTS {
            match self.client.call_both::<Value, Value>(call(), call()) {
                Ok((Ok(_), Ok(_))) => {
                    *self.batches.lock() = Batches::Taken;
                    return Ok(true);
                }
                Err(failure) if failure.is_passing() => return Err(self.explain(failure)),
                _ => {}
            }
        }
        Ok(false)
    }
}

/// What one batch gave.
pub(crate) struct Probed<P, T> {
    pub probe: P,
    pub answer: Result<T, SourceError>,
}
