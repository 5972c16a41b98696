//! Logs, which only the root source has.
//!
//! They are taken only from a source whose chain goes through our newest block, and only up to that block.
//! A source that lags would give too few, and not say so.

use alloy_primitives::{Address, B256, U64};
use larkspur_chain::TrustedHeader;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::answer::{Answer, Question};
use super::error::Error;
use super::params::{BlockId, Params};
use super::source::StateSource;
use super::tags::Link;
use crate::http::listener::AnswerSize;
use crate::source_client::{SourceClient, SourceError};

const GET_LOGS: &str = "eth_getLogs";

/// The widest range of blocks, as at most providers. The source goes on working after we have given up.
const MAX_BLOCKS: u64 = 10_000;

/// The most addresses and topics of a filter, together.
const MAX_TERMS: usize = 1_000;

/// Room for that many topics, with spaces between.
const MAX_FILTER_BYTES: usize = 128 << 10;

/// A log has no more.
const MAX_TOPICS: usize = 4;

/// The most blocks that a subscription undoes and catches up on at once: a default window.
const MAX_STEPS: usize = 128;

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Query {
    from_block: Option<BlockId>,
    to_block: Option<BlockId>,
    block_hash: Option<B256>,
    address: Option<OneOrMore<Address>>,
    topics: Option<Vec<OneOrMore<Option<B256>>>>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "an address or a topic is not hex of the right length")]
enum OneOrMore<T> {
    More(Vec<T>),
    One(T),
}

impl<T> OneOrMore<T> {
    fn as_slice(&self) -> &[T] {
        match self {
            Self::More(all) => all,
            Self::One(one) => std::slice::from_ref(one),
        }
    }
}

/// Which logs are wanted. An empty list allows anything.
pub(super) struct Filter {
    addresses: Vec<Address>,
    topics: Vec<Vec<B256>>,
}

impl Query {
    fn take(params: &mut Params) -> Result<Option<Self>, Error> {
        params.object_within("the filter", MAX_FILTER_BYTES)
    }

    fn filter(&self) -> Result<Filter, Error> {
        // A null among the choices allows anything too.
        let choices = |it: &OneOrMore<Option<B256>>| {
            it.as_slice().iter().copied().collect::<Option<_>>().unwrap_or_default()
        };
        let filter = Filter {
            addresses: self.address.as_ref().map(|it| it.as_slice().to_vec()).unwrap_or_default(),
            topics: self.topics.as_deref().unwrap_or_default().iter().map(choices).collect(),
        };
        if filter.topics.len() > MAX_TOPICS || filter.terms() > MAX_TERMS {
            return Err(Error::Params(format!(
                "a filter has topics in at most {MAX_TOPICS} places, and at most {MAX_TERMS} addresses and topics in all"
            )));
        }
        Ok(filter)
    }
}

impl Filter {
    /// That of a subscription, which may leave it out.
    pub(super) fn take(params: &mut Params) -> Result<Self, Error> {
        Query::take(params)?.unwrap_or_default().filter()
    }

    fn terms(&self) -> usize {
        self.addresses.len() + self.topics.iter().map(Vec::len).sum::<usize>()
    }

    pub(super) fn bytes(&self) -> usize {
        self.terms() * size_of::<B256>()
    }

    pub(super) fn allows(&self, log: &Log) -> bool {
        let allows =
            |(choices, topic): (&Vec<B256>, _)| choices.is_empty() || choices.contains(topic);
        (self.addresses.is_empty() || self.addresses.contains(&log.address))
            && self.topics.len() <= log.topics.len()
            && self.topics.iter().zip(&log.topics).all(allows)
    }
}

pub(super) fn get(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let query = Query::take(params)?.ok_or(Error::Params("the filter is missing".into()))?;
    let filter = query.filter()?;
    let topics = Vec::from_iter(filter.topics.iter().map(|it| (!it.is_empty()).then_some(it)));
    let mut passed = json!({ "address": filter.addresses, "topics": topics });
    let (head, _) = source.open(BlockId::Latest)?;
    if let Some(hash) = query.block_hash {
        if query.from_block.or(query.to_block).is_some() {
            return Err(Error::Params("a filter has either blockHash or a range".into()));
        }
        passed["blockHash"] = json!(hash);
    } else {
        let number = |block: Option<BlockId>| {
            number_of(params.tags.resolve(block.unwrap_or(BlockId::Latest)), &head, source)
        };
        let first = number(query.from_block)?;
        let last = number(query.to_block)?;
        if last.checked_sub(first).is_none_or(|more| more >= MAX_BLOCKS) {
            return Err(Error::Params(format!(
                "invalid block range: it must have 1 to {MAX_BLOCKS} blocks"
            )));
        }
        passed["fromBlock"] = json!(U64::from(first));
        passed["toBlock"] = json!(U64::from(last));
    }
    match source.root_source() {
        Some(root_source) => {
            let ask = move || list(&root_source.through(&head), GET_LOGS, json!([passed]));
            Ok(Answer::PassedOn(Question::new(AnswerSize::Large, ask)))
        }
        None if head.is_from_root_source() => Err(Error::NoTransactions(head.number)),
        None => {
            source.open(query.block_hash.map_or(BlockId::Latest, BlockId::Hash))?;
            Ok(json!([]).into())
        }
    }
}

/// The number of an end of a range, which need not be held but must have come.
fn number_of(block: BlockId, head: &TrustedHeader, source: &dyn StateSource) -> Result<u64, Error> {
    match block {
        BlockId::Hash(_) => Err(Error::Params("a range of blocks is given by numbers".into())),
        BlockId::Number(number) | BlockId::Exact(number, _) if number <= head.number => Ok(number),
        _ if block.names(head) => Ok(head.number),
        _ => Err(Error::not_held(block, head, &source.ancestors(head))),
    }
}

/// A list of the source's that may be long, as the text that it came in.
pub(super) fn list(
    root_source: &SourceClient,
    method: &'static str,
    params: Value,
) -> Result<String, Error> {
    let json: Box<str> = root_source.call::<Box<RawValue>>(method, params)?.into();
    if !json.starts_with('[') {
        return Err(SourceError::Malformed(method).into());
    }
    Ok(json.into())
}

#[derive(Clone, Deserialize, Serialize)]
pub(super) struct Log {
    address: Address,
    topics: Vec<B256>,
    #[serde(default)]
    removed: bool,
    #[serde(flatten)]
    rest: Map<String, Value>,
}

impl Log {
    pub(super) fn removed(self, removed: bool) -> Self {
        Self { removed, ..self }
    }
}

pub(super) fn of_block(root_source: &SourceClient, hash: B256) -> Result<Vec<Log>, Error> {
    Ok(root_source.call(GET_LOGS, json!([{ "blockHash": hash }]))?)
}

/// A block that the chain gains or loses.
pub(super) struct Step {
    pub hash: B256,
    pub is_removed: bool,
}

/// The blocks that are lost between two heads, and then those that are gained, each oldest first.
pub(super) fn steps(
    root_source: &SourceClient,
    from: &TrustedHeader,
    to: &TrustedHeader,
) -> Result<Vec<Step>, Error> {
    let link = |it: &TrustedHeader| Link {
        number: U64::from(it.number),
        hash: it.hash(),
        parent_hash: it.parent,
    };
    let mut old = link(from);
    let mut new = link(to);
    let mut steps = Vec::new();
    while old.hash != new.hash {
        let is_removed = old.number >= new.number;
        let (higher, lower) = if is_removed { (&mut old, new) } else { (&mut new, old) };
        let lacks = SourceError::Lacks(higher.number.to::<u64>().saturating_sub(1));
        if steps.len() == MAX_STEPS {
            return Err(lacks.into());
        }
        steps.push(Step { hash: higher.hash, is_removed });
        *higher = if higher.parent_hash == lower.hash {
            lower
        } else {
            let params = json!([higher.parent_hash, false]);
            root_source
                .call_unchecked::<Option<Link>>("eth_getBlockByHash", params)?
                .ok_or(lacks)?
        };
    }
    steps.reverse();
    steps.sort_by_key(|step| !step.is_removed);
    Ok(steps)
}
