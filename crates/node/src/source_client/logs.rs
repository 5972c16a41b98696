//! Logs from the root source, with none of another branch and none left out.
//!
//! Each log names its block, but an answer without logs names nothing: a backend that is late, or on
//! another branch, may give one. All logs of one block are compared with its header's bloom. A search over
//! a range must show a *witness*, which is a log of the last of our blocks in it that has any.

use std::collections::HashMap;
use std::ops::{Range, RangeInclusive};

use alloy_primitives::{Address, B256, Bloom, U64};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::chain::LINKED_BLOCKS;
use super::{Outline, SourceChain, SourceClient, SourceError};

const GET_LOGS: &str = "eth_getLogs";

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

    /// One that also allows `log`.
    fn widened_to(&self, log: &LogFields) -> Self {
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
    fn parts(&self) -> Vec<Self> {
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

    fn params(&self, first: u64, last: u64) -> Value {
        let topics = Vec::from_iter(self.topics.iter().map(|it| (!it.is_empty()).then_some(it)));
        json!([{
            "address": self.addresses,
            "topics": topics,
            "fromBlock": U64::from(first),
            "toBlock": U64::from(last),
        }])
    }
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct LogFields {
    address: Address,
    topics: Vec<B256>,
    block_number: Option<U64>,
    block_hash: Option<B256>,
    log_index: Option<U64>,
    removed: Option<bool>,
}

/// A log stays the text that it came in, since a tree of JSON values takes many times the memory.
#[derive(Clone)]
pub(crate) struct Log {
    fields: LogFields,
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
    fn block(&self) -> Result<(u64, B256), SourceError> {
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
    /// All logs of `block`, on whichever branch it is.
    pub(crate) fn logs_of(&self, block: &Outline) -> Result<Vec<Log>, SourceError> {
        self.ask(GET_LOGS, json!([{ "blockHash": block.hash }]), |logs: Vec<Log>| {
            if logs.iter().any(|log| log.fields.block_hash != Some(block.hash)) {
                return Err(SourceError::OtherBranch(block.number()));
            }
            ensure_are_all(logs.iter().map(|log| &log.fields), block)?;
            Ok(logs)
        })
    }
}

impl SourceChain {
    /// The logs that `filter` allows in one of our blocks.
    pub(crate) fn logs_in_block(
        &self,
        block: &Outline,
        filter: &Filter,
    ) -> Result<Vec<Log>, SourceError> {
        allowed(self.source.logs_of(block)?, filter)
    }

    /// The logs that `filter` allows in a range of our blocks.
    pub(crate) fn logs_in_range(
        &self,
        range: RangeInclusive<u64>,
        filter: &Filter,
    ) -> Result<Vec<Log>, SourceError> {
        let (first, last) = range.into_inner();
        let judge = |logs: Vec<Log>| Ok((self.last_block_of(&logs, first..=last)?, logs));
        let (shown, mut logs) = self.ask(GET_LOGS, filter.params(first, last), judge)?;
        // That backend has our chain up to its last log. It has shown nothing of the rest.
        let rest = shown.map_or(first, |shown| shown + 1);
        let Some((number, all)) = self.last_logs(rest..=last)? else { return Ok(logs) };
        if number > rest {
            let mut first = rest;
            let before = loop {
                let search = || self.logs_before(first..=number, witness(&all, filter), filter);
                let found = match search() {
                    // A limit is met again, whatever its words. A backend's bad moment is not.
                    Err(SourceError::Refused(..)) => search(),
                    found => found,
                };
                match found {
                    // The witness's contract may have too many logs. The range's end is where backends differ.
                    Err(failure) if failure.may_be_of_size() && number - first > 1 => {
                        first = number - (number - first).div_ceil(8).min(LINKED_BLOCKS);
                    }
                    found => break found?,
                }
            };
            if first > rest && !before.is_empty() {
                return Err(SourceError::Incomplete(number));
            }
            logs.extend(before);
        }
        let of_last = allowed(all, filter)?;
        self.last_block_of(&of_last, number..=number)?;
        logs.extend(of_last);
        Ok(logs)
    }

    /// The logs that `filter` allows before the last block of `range`, from a backend that shows that block's `witness`.
    fn logs_before(
        &self,
        range: RangeInclusive<u64>,
        witness: &LogFields,
        filter: &Filter,
    ) -> Result<Vec<Log>, SourceError> {
        let (first, last) = range.into_inner();
        let mut found = Vec::new();
        for part in filter.parts() {
            let params = part.widened_to(witness).params(first, last);
            found.extend(self.source.ask(GET_LOGS, params, |mut logs: Vec<Log>| {
                let is_witness =
                    |log: &Log| log.block().is_ok_and(|(_, hash)| Some(hash) == witness.block_hash);
                if !logs.iter().any(is_witness) {
                    return Err(SourceError::Incomplete(last));
                }
                logs.retain(|log| log.fields.block_number != Some(U64::from(last)));
                let logs = allowed(logs, &part)?;
                self.last_block_of(&logs, first..=last)?;
                Ok(logs)
            })?);
        }
        found.sort_by_key(|log| (log.fields.block_number, log.fields.log_index));
        Ok(found)
    }

    /// The number of the last block that `logs` name. It fails unless they are of our blocks in `range`.
    fn last_block_of(
        &self,
        logs: &[Log],
        range: RangeInclusive<u64>,
    ) -> Result<Option<u64>, SourceError> {
        let mut blocks = logs.iter().map(Log::block).collect::<Result<Vec<_>, _>>()?;
        blocks.dedup();
        let last = blocks.iter().map(|(number, _)| *number).max();
        for (number, hash) in blocks {
            if !range.contains(&number) {
                return Err(SourceError::Malformed(GET_LOGS));
            }
            // A backend that has the last has its ancestors too, so no header is fetched for those.
            if Some(number) == last || self.source.own.hash_at(number, &self.head).is_some() {
                self.ensure_has(number, hash)?;
            }
        }
        Ok(last)
    }

    /// The number and the logs of the last block in `range` that has any, if that is near its end.
    fn last_logs(
        &self,
        range: RangeInclusive<u64>,
    ) -> Result<Option<(u64, Vec<Log>)>, SourceError> {
        if range.is_empty() {
            return Ok(None);
        }
        let blocks = self.blocks_down_from(*range.end(), self.hash_at(*range.end())?);
        let mut unseen =
            *range.start().max(&range.end().saturating_sub(LINKED_BLOCKS))..*range.end();
        for (number, block) in range.rev().zip(blocks) {
            let block = block?;
            unseen.end = number;
            if block.logs_bloom != Some(Bloom::ZERO) {
                let logs = self.source.logs_of(&block)?;
                if !logs.is_empty() {
                    return Ok(Some((number, logs)));
                }
            }
        }
        // To link it would take every header between. That is done only if one of its logs is to be given.
        let Some((number, hash)) = self.last_with_logs(unseen)? else { return Ok(None) };
        let block = self.source.outline(hash)?.ok_or(SourceError::Lacks(number))?;
        let logs = self.source.logs_of(&block)?;
        if logs.is_empty() {
            return Err(SourceError::Incomplete(number));
        }
        Ok(Some((number, logs)))
    }

    /// The last of `blocks` in which a search finds any log. That takes far fewer calls than their headers would.
    /// The first searches are short, since a busy chain's blocks have many.
    fn last_with_logs(&self, mut blocks: Range<u64>) -> Result<Option<(u64, B256)>, SourceError> {
        let any = Filter { addresses: Vec::new(), topics: Vec::new() };
        let mut count = 2;
        while !blocks.is_empty() {
            let first = blocks.start.max(blocks.end.saturating_sub(count));
            let last = blocks.end - 1;
            let judge = |logs: Vec<Log>| {
                let blocks = logs.iter().map(Log::block).collect::<Result<Vec<_>, _>>()?;
                Ok(blocks.into_iter().filter(|(number, _)| (first..=last).contains(number)).max())
            };
            match self.source.ask(GET_LOGS, any.params(first, last), judge) {
                Ok(None) => blocks.end = first,
                // The source allows no such search, so its probe is all that there is.
                Err(failure)
                    if failure.may_be_of_size() || matches!(failure, SourceError::NoMethod(..)) =>
                {
                    break;
                }
                found => return found,
            }
            count *= 4;
        }
        Ok(None)
    }
}

fn allowed(mut logs: Vec<Log>, filter: &Filter) -> Result<Vec<Log>, SourceError> {
    logs.retain(|log| filter.allows(log));
    for log in &logs {
        log.block()?;
    }
    Ok(logs)
}

/// The one of a block's `logs` that is likely to widen `filter` the least: it has topics in all of the
/// filter's places, and is the rarest in that block.
fn witness<'a>(logs: &'a [Log], filter: &Filter) -> &'a LogFields {
    let places = filter.topics.len();
    let terms = |log: &'a Log| {
        log.fields.topics.iter().copied().take(places).chain([log.fields.address.into_word()])
    };
    let mut counts = HashMap::<B256, usize>::new();
    for term in logs.iter().flat_map(terms) {
        *counts.entry(term).or_default() += 1;
    }
    let width = |log: &&'a Log| {
        let lost_places = places.saturating_sub(log.fields.topics.len());
        (lost_places, terms(log).map(|term| counts[&term]).sum::<usize>())
    };
    &logs.iter().min_by_key(width).expect("the block has logs").fields
}
