//! What the root source has said of its forks, in `eth_config` (EIP-7910).
//!
//! Each good answer is kept. A failure, a refusal or a late backend's answer takes nothing away.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use alloy_primitives::U64;
use larkspur_evm::ForkConfig;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{SourceClient, SourceError};

const METHOD: &str = "eth_config";

/// The forks that a node's root source has described. Clones share them.
#[derive(Clone, Default)]
pub struct Forks(Arc<Mutex<Answers>>);

#[derive(Clone, Default)]
struct Answers {
    /// Whether the source has answered, if only to say that it lacks the method.
    has_any: bool,
    /// The forks that have begun, by that time, and when each ends. Those that have ended stay, for the held roots.
    begun: BTreeMap<u64, (ForkConfig, u64)>,
    next: Option<ForkConfig>,
}

#[derive(Deserialize)]
struct Answer {
    current: ForkConfig,
    next: Option<ForkConfig>,
}

impl Forks {
    /// Asks `source`, and keeps and returns its answer. That is null if it lacks the method.
    pub(crate) fn ask(&self, source: &SourceClient) -> Result<Value, SourceError> {
        let json: Value = match source.call_unchecked(METHOD, json!([])) {
            Err(SourceError::NoMethod(..)) => Value::Null,
            answer => answer?,
        };
        match U64::deserialize(&json["current"]["chainId"]) {
            Ok(theirs) => source.ensure_is_our_chain(theirs)?,
            Err(_) => source.check_chain()?,
        }
        let mut answers = self.0.lock();
        answers.has_any = true;
        if let Ok(Answer { current, next }) = Answer::deserialize(&json) {
            let start = current.activation_time;
            let end = next.as_ref().map_or(u64::MAX, |next| next.activation_time);
            answers.begun.insert(start, (current, end));
            if answers.begun.keys().next_back() == Some(&start) {
                answers.next = next;
            }
        }
        Ok(json)
    }

    /// Adds what the node that this one replaces was told. The source describes no fork that has ended.
    pub fn inherit(&self, earlier: &Self) {
        let earlier = earlier.0.lock().clone();
        let mut answers = self.0.lock();
        answers.has_any |= earlier.has_any;
        if answers.begun.keys().next_back() < earlier.begun.keys().next_back() {
            answers.next = earlier.next;
        }
        for (start, fork) in earlier.begun {
            answers.begun.entry(start).or_insert(fork);
        }
    }

    pub(crate) fn has_answer(&self) -> bool {
        self.0.lock().has_any
    }

    /// The fork at `timestamp`, and all of its times.
    pub(crate) fn at(&self, timestamp: u64) -> Option<(ForkConfig, Range<u64>)> {
        let answers = self.0.lock();
        let begun = answers.begun.values().map(|(fork, end)| (fork, fork.activation_time..*end));
        let next = answers.next.iter().map(|fork| (fork, fork.activation_time..u64::MAX));
        let (fork, times) = begun.chain(next).rfind(|(_, times)| times.contains(&timestamp))?;
        Some((fork.clone(), times))
    }
}
