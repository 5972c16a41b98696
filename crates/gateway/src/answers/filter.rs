//! Which logs a client wants.

use alloy_consensus::Header;
use alloy_primitives::{Address, B256, Bloom, BloomInput};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::{Result, json, parse};

/// An empty list allows anything.
#[derive(Clone, Default)]
pub struct Filter {
    /// The contracts.
    pub addresses: Vec<Address>,
    /// The choices for each topic, in order.
    pub topics: Vec<Vec<B256>>,
}

impl Filter {
    /// Whether the client wants `log`.
    pub fn allows(&self, log: &Log) -> bool {
        self.matches(log.address, &log.topics)
    }

    pub(super) fn matches(&self, address: Address, topics: &[B256]) -> bool {
        let allows =
            |(choices, topic): (&Vec<B256>, _)| choices.is_empty() || choices.contains(topic);
        (self.addresses.is_empty() || self.addresses.contains(&address))
            && self.topics.len() <= topics.len()
            && self.topics.iter().zip(topics).all(allows)
    }

    /// Whether the block of `header` may have such a log, if its bloom is true. Some chains leave their blooms empty, so an
    /// empty bloom shows nothing.
    pub(super) fn may_match(&self, header: &Header) -> bool {
        fn has_any(bloom: &Bloom, choices: &[impl AsRef<[u8]>]) -> bool {
            choices.is_empty()
                || choices.iter().any(|it| bloom.contains_input(BloomInput::Raw(it.as_ref())))
        }
        let bloom = &header.logs_bloom;
        bloom.is_zero()
            || (has_any(bloom, &self.addresses) && self.topics.iter().all(|it| has_any(bloom, it)))
    }

    /// The parameters of `eth_getLogs` for these `blocks`.
    pub(super) fn params(&self, mut blocks: Value) -> Value {
        let topics = Vec::from_iter(self.topics.iter().map(|it| (!it.is_empty()).then_some(it)));
        // Some clients take an empty list to allow no address.
        if !self.addresses.is_empty() {
            blocks["address"] = json!(self.addresses);
        }
        blocks["topics"] = json!(topics);
        json!([blocks])
    }
}

/// A log for subscribers. It stays text, since a tree of JSON values takes many times the memory.
#[derive(Deserialize)]
pub struct Log {
    address: Address,
    topics: Vec<B256>,
    #[serde(skip)]
    json: Box<RawValue>,
}

impl Log {
    pub(super) fn proved(log: &json::Log) -> Self {
        Self { address: log.address, topics: log.topics.to_vec(), json: json::raw(log) }
    }

    pub(super) fn as_given(json: Box<RawValue>) -> Result<Self> {
        let fields: Self = parse(super::logs::GET_LOGS, json.get())?;
        Ok(Self { json, ..fields })
    }

    /// As a subscriber gets it.
    pub fn to_json(&self, is_removed: bool) -> String {
        let mut log: Map<_, _> = serde_json::from_str(self.json.get()).unwrap_or_default();
        log.insert("removed".into(), is_removed.into());
        json::text(&log)
    }
}
