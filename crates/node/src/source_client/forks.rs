//! What the root source has said of its forks, in `eth_config` (EIP-7910).
//!
//! Each good answer is kept. A failure, a refusal or a late backend's answer takes nothing away.
//!
//! A backend that was not told of a fork stops there, and says for ever that none is coming. An answer names no block,
//! so only a probe tells it from a sound backend's. Where an answer puts off or omits an announced fork, nothing is
//! known from that fork's time on, until a later one has begun or a backend with a head of that time has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::U64;
use larkspur_chain::TrustedHeader;
use larkspur_evm::ForkConfig;
use larkspur_sync::Now;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{SourceClient, SourceError, until_not_late};

const METHOD: &str = "eth_config";

/// A source that takes longer is failing, and calls go on with what it has said before.
const ANSWER_TIME: Duration = Duration::from_secs(2);

/// The forks that a node's root source has described. Clones share them.
#[derive(Clone, Default)]
pub struct Forks {
    answers: Arc<Mutex<Answers>>,
    /// Held while the question that follows a new head is on its way.
    asking: Arc<Mutex<()>>,
}

#[derive(Clone, Default)]
struct Answers {
    /// When the source last answered, in Unix time, if only to say that it lacks the method.
    last_ms: Option<u64>,
    /// Whether a question with a probe has ended in any other way than at a late backend.
    has_probed: bool,
    /// The forks that have begun, by that time, and when each ends. Those that have ended stay, for the held roots.
    begun: BTreeMap<u64, (ForkConfig, u64)>,
    next: Option<ForkConfig>,
    /// From the start of the fork that the last probed answer had, to the date of its head. No other began then.
    unbroken: Option<(u64, u64)>,
    /// The starts of each two forks that some answer had in a row.
    successions: BTreeSet<(u64, u64)>,
}

/// A backend's head.
#[derive(Deserialize)]
struct Head {
    timestamp: U64,
}

#[derive(Deserialize)]
struct Answer {
    current: ForkConfig,
    next: Option<ForkConfig>,
}

impl Answers {
    /// Keeps the answer of a backend that may be known to have our chain `up_to` some time.
    fn keep(&mut self, json: &Value, up_to: Option<u64>) {
        self.last_ms = Some(Now::unix_ms());
        let Ok(Answer { current, mut next }) = Answer::deserialize(json) else { return };
        let start = current.activation_time;
        let mut end = next.as_ref().map_or(u64::MAX, |next| next.activation_time);
        if let Some(up_to) = up_to {
            self.unbroken = Some((start, up_to));
        } else if let Some((from, up_to)) = self.unbroken
            && [start, end].iter().any(|time| from < *time && *time <= up_to)
        {
            // One of the two is wrong. That can be the probed one, if its batch was split.
            self.has_probed = false;
            return;
        }
        self.successions.insert((start, end));
        if let Some(&(_, known_end)) = self.begun.get(&start)
            && up_to < Some(known_end)
            && end >= known_end
        {
            if end > known_end || self.next.is_none() {
                next = None;
            }
            end = known_end;
        }
        for (earlier, (_, earlier_end)) in &mut self.begun {
            if self.successions.contains(&(*earlier, start)) {
                *earlier_end = start;
            }
        }
        self.begun.insert(start, (current, end));
        if self.begun.keys().next_back() == Some(&start) {
            self.next = next;
        }
    }

    fn disagree_at(&self, timestamp: u64) -> bool {
        self.next.is_none() && self.begun.values().next_back().is_some_and(|it| it.1 <= timestamp)
    }

    fn at(&self, timestamp: u64) -> Option<(&ForkConfig, Range<u64>)> {
        let begun = self.begun.values().map(|(fork, end)| (fork, fork.activation_time..*end));
        let next = self.next.iter().map(|fork| (fork, fork.activation_time..u64::MAX));
        begun.chain(next).rfind(|(_, times)| times.contains(&timestamp))
    }
}

/// The answer of a `source` that is on our chain. That is null if it lacks the method.
fn checked(
    answer: Result<Value, SourceError>,
    source: &SourceClient,
) -> Result<Value, SourceError> {
    let json = match answer {
        Err(SourceError::NoMethod(..)) => Value::Null,
        answer => answer?,
    };
    match U64::deserialize(&json["current"]["chainId"]) {
        Ok(theirs) => source.ensure_is_our_chain(theirs)?,
        Err(_) => source.check_chain()?,
    }
    Ok(json)
}

impl Forks {
    /// Asks whichever backend of `source`, and keeps and returns its answer.
    pub(crate) fn ask(&self, source: &SourceClient) -> Result<Value, SourceError> {
        let _asking = self.asking.lock();
        let json = checked(source.call_unchecked(METHOD, json!([])), source)?;
        self.answers.lock().keep(&json, None);
        Ok(json)
    }

    /// Waits for an answer that is on its way, if `block` is the `head` or may be newer than the last one. It may be of
    /// a fork that was not announced.
    pub(crate) fn await_answer(&self, block: &TrustedHeader, head: &TrustedHeader) {
        let last_second = self.answers.lock().last_ms.map(|ms| ms / 1_000);
        if block.hash() == head.hash() || Some(block.timestamp_ms / 1_000) >= last_second {
            drop(self.asking.try_lock_for(ANSWER_TIME));
        }
    }

    /// Asks a backend whose head is dated no earlier than `ours`, and keeps its answer.
    pub(crate) fn ask_with_probe(
        &self,
        source: &SourceClient,
        ours: &TrustedHeader,
    ) -> Result<(), SourceError> {
        let asked = until_not_late(|| {
            let probe = ("eth_getBlockByNumber", json!(["latest", false]));
            let (head, answer): (Head, _) =
                match source.call_with_probe(probe.clone(), (METHOD, json!([])))? {
                    Some(probed) => (probed.probe, probed.answer),
                    None => (
                        source.call_unchecked(probe.0, probe.1)?,
                        source.call_unchecked(METHOD, json!([])),
                    ),
                };
            let json = checked(answer, source)?;
            let up_to = head.timestamp.to();
            if up_to < ours.timestamp_ms / 1_000 {
                return Err(SourceError::Lacks(ours.number));
            }
            self.answers.lock().keep(&json, Some(up_to));
            Ok(())
        });
        // A source that is down must not hold up every call.
        self.answers.lock().has_probed |= !matches!(asked, Err(SourceError::Lacks(_)));
        asked
    }

    /// Adds what the node that this one replaces was told. The source describes no fork that has ended.
    pub fn inherit(&self, earlier: &Self) {
        let earlier = earlier.answers.lock().clone();
        let mut answers = self.answers.lock();
        answers.last_ms = answers.last_ms.max(earlier.last_ms);
        answers.has_probed |= earlier.has_probed;
        if answers.begun.keys().next_back() <= earlier.begun.keys().next_back() {
            answers.next = earlier.next;
        }
        answers.unbroken = earlier.unbroken;
        answers.successions.extend(earlier.successions);
        answers.begun.extend(earlier.begun);
    }

    /// Whether there is no answer yet, or all that describe a fork may be those of a backend that has stopped.
    pub(crate) fn wants_probe(&self) -> bool {
        let answers = self.answers.lock();
        if answers.begun.is_empty() { answers.last_ms.is_none() } else { !answers.has_probed }
    }

    /// Whether the answers differ on the fork at `timestamp`.
    pub(crate) fn disagree_at(&self, timestamp: u64) -> bool {
        self.answers.lock().disagree_at(timestamp)
    }

    /// The fork at `timestamp`, and all of its times.
    pub(crate) fn at(&self, timestamp: u64) -> Option<(ForkConfig, Range<u64>)> {
        self.answers.lock().at(timestamp).map(|(fork, times)| (fork.clone(), times))
    }

    /// When that fork began.
    pub(crate) fn start_at(&self, timestamp: u64) -> Option<u64> {
        self.answers.lock().at(timestamp).map(|(_, times)| times.start)
    }
}
