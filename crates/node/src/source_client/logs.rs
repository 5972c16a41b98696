//! Logs from the root source, with none of another branch and none left out.
//!
//! Each log names its block, but an answer without logs names nothing: a backend that is late, or on
//! another branch, may give one. All logs of one block are compared with its header's bloom.

use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::{Address, B256, Bloom, BloomInput, U64};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::{Outline, SourceClient, SourceError};

pub(super) const GET_LOGS: &str = "eth_getLogs";

/// The most addresses that go-ethereum takes in a filter, and the most topics in one place.
const MAX_CHOICES: usize = 1_000;

/// Which logs are wanted. An empty list allows anything.
#[derive(Clone)]
pub(crate) struct Filter {
    pub addresses: Vec<Address>,
    pub topics: Vec<Vec<B256>>,
}

impl Filter {
    pub(crate) fn allows(&self, log: &Log) -> bool {
        let log = &log.fields;
        let allows =
            |(choices, topic): (&Vec<B256>, _)| choices.is_empty() || choices.contains(topic);
        (self.addresses.is_empty() || self.addresses.contains(&log.address))
            && self.topics.len() <= log.topics.len()
            && self.topics.iter().zip(&log.topics).all(allows)
    }

    /// Whether the bloom of `block` shows that it has no such log.
    pub(super) fn is_ruled_out_in(&self, block: &Outline) -> bool {
        fn lacks_all(bloom: &Bloom, choices: &[impl AsRef<[u8]>]) -> bool {
            !choices.is_empty()
                && !choices.iter().any(|it| bloom.contains_input(BloomInput::Raw(it.as_ref())))
        }
        block.logs_bloom.is_some_and(|bloom| {
            lacks_all(&bloom, &self.addresses) || self.topics.iter().any(|it| lacks_all(&bloom, it))
        })
    }

    /// One that also allows `log`.
    pub(super) fn widened_to(&self, log: &LogFields) -> Self {
        fn allow<T: PartialEq>(choices: &mut Vec<T>, choice: T) {
            if !choices.is_empty() && !choices.contains(&choice) {
                choices.push(choice);
            }
        }
        let mut wider = self.clone();
        allow(&mut wider.addresses, log.address);
        wider.topics.truncate(log.topics.len());
        for (choices, topic) in wider.topics.iter_mut().zip(&log.topics) {
            allow(choices, *topic);
        }
        wider
    }

    /// One or two filters that share out what this allows, and have room to be widened.
    pub(super) fn parts(&self) -> Vec<Self> {
        fn halve<T: Ord>(choices: &mut Vec<T>) -> Option<Vec<T>> {
            if choices.len() >= MAX_CHOICES {
                choices.sort_unstable();
                choices.dedup();
            }
            (choices.len() >= MAX_CHOICES).then(|| choices.split_off(choices.len() / 2))
        }
        let mut first = self.clone();
        if let Some(addresses) = halve(&mut first.addresses) {
            return vec![Self { addresses, ..first.clone() }, first];
        }
        for place in 0..first.topics.len() {
            if let Some(choices) = halve(&mut first.topics[place]) {
                let mut second = first.clone();
                second.topics[place] = choices;
                return vec![first, second];
            }
        }
        vec![first]
    }

    pub(super) fn params(&self, first: u64, last: u64) -> Value {
        self.params_in(json!({ "fromBlock": U64::from(first), "toBlock": U64::from(last) }))
    }

    fn params_in(&self, mut blocks: Value) -> Value {
        let topics = Vec::from_iter(self.topics.iter().map(|it| (!it.is_empty()).then_some(it)));
        blocks["address"] = json!(self.addresses);
        blocks["topics"] = json!(topics);
        json!([blocks])
    }
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct LogFields {
    pub(super) address: Address,
    pub(super) topics: Vec<B256>,
    pub(super) block_number: Option<U64>,
    pub(super) block_hash: Option<B256>,
    pub(super) log_index: Option<U64>,
    removed: Option<bool>,
}

/// A log stays the text that it came in, since a tree of JSON values takes many times the memory.
#[derive(Clone)]
pub(crate) struct Log {
    pub(super) fields: LogFields,
    json: Box<RawValue>,
}

impl<'de> Deserialize<'de> for Log {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let json = Box::<RawValue>::deserialize(json)?;
        Ok(Self { fields: serde_json::from_str(json.get()).map_err(D::Error::custom)?, json })
    }
}

impl Serialize for Log {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        self.json.serialize(out)
    }
}

impl Log {
    /// As a subscriber gets it.
    pub(crate) fn removed(self, removed: bool) -> Map<String, Value> {
        let mut log: Map<_, _> = serde_json::from_str(self.json.get()).unwrap_or_default();
        log.insert("removed".into(), removed.into());
        log
    }

    /// The number and the hash of its block, unless the source says that it has left that.
    pub(super) fn block(&self) -> Result<(u64, B256), SourceError> {
        let block = self.fields.block_number.zip(self.fields.block_hash);
        let (number, hash) = block.ok_or(SourceError::Malformed(GET_LOGS))?;
        if self.fields.removed == Some(true) {
            return Err(SourceError::OtherBranch(number.to()));
        }
        Ok((number.to(), hash))
    }
}

/// Fails if the header of `block`, or the logs' own numbers, show that it has more than `logs`.
pub(crate) fn ensure_are_all<'a>(
    logs: impl Iterator<Item = &'a LogFields>,
    block: &Outline,
) -> Result<(), SourceError> {
    let mut bloom = Bloom::ZERO;
    let mut count = 0;
    let mut last_index = None;
    for log in logs {
        bloom.accrue_raw_log(log.address, &log.topics);
        count += 1;
        last_index = last_index.max(log.log_index);
    }
    if !block.has_no_more_than(&bloom) || last_index >= Some(U64::from(count)) {
        return Err(SourceError::Incomplete(block.number()));
    }
    Ok(())
}

impl SourceClient {
    /// All logs of `block`, on whichever branch it is, unless the source gives not so many in one answer.
    pub(crate) fn logs_of(&self, block: &Outline) -> Result<Option<Vec<Log>>, SourceError> {
        if block.has_too_many_logs.load(Relaxed) {
            return Ok(None);
        }
        let judge = |logs: Vec<Log>| {
            let logs = of_only(block, logs)?;
            ensure_are_all(logs.iter().map(|log| &log.fields), block)?;
            Ok(logs)
        };
        match self.ask(GET_LOGS, json!([{ "blockHash": block.hash }]), judge) {
            Err(
                SourceError::TooLarge(_)
                | SourceError::Objects {
                    words: "query returned more than" | "specify an address",
                    ..
                },
            ) => {
                block.has_too_many_logs.store(true, Relaxed);
                Ok(None)
            }
            logs => logs.map(Some),
        }
    }

    /// Those that `filter` allows. Only all of them together can be compared with the bloom.
    pub(crate) fn logs_in_block(
        &self,
        block: &Outline,
        filter: &Filter,
    ) -> Result<Vec<Log>, SourceError> {
        let is_ruled_out = filter.is_ruled_out_in(block);
        if !is_ruled_out && let Some(all) = self.logs_of(block)? {
            return allowed(all, filter);
        }
        let params = filter.params_in(json!({ "blockHash": block.hash }));
        let logs = self.ask(GET_LOGS, params, |logs| allowed(of_only(block, logs)?, filter))?;
        // Only a log shows that the backend has the block's receipts.
        if logs.is_empty() && !is_ruled_out {
            return Err(SourceError::TooLarge(GET_LOGS));
        }
        Ok(logs)
    }
}

fn of_only(block: &Outline, logs: Vec<Log>) -> Result<Vec<Log>, SourceError> {
    if logs.iter().any(|log| log.fields.block_hash != Some(block.hash)) {
        return Err(SourceError::OtherBranch(block.number()));
    }
    Ok(logs)
}

pub(super) fn allowed(mut logs: Vec<Log>, filter: &Filter) -> Result<Vec<Log>, SourceError> {
    logs.retain(|log| filter.allows(log));
    for log in &logs {
        log.block()?;
    }
    Ok(logs)
}
