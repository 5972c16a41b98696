//! `eth_getLogs`, and the blocks whose logs a subscriber is owed. Only the root source has logs.

use std::sync::Arc;

use alloy_primitives::{Address, B256};
use larkspur_chain::TrustedHeader;
use serde::Deserialize;
use serde_json::json;

use super::answer::{Answer, Question, to_json};
use super::error::Error;
use super::params::{BlockId, Params};
use super::source::StateSource;
use crate::http::listener::AnswerSize;
pub(super) use crate::source_client::{Filter, Log};
use crate::source_client::{
    MAX_SEARCHED_BLOCKS, SourceChain, SourceClient, SourceError, UNKNOWN_BLOCK,
};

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
}

pub(super) fn get(source: &dyn StateSource, params: &mut Params) -> Result<Answer, Error> {
    let query = Query::take(params)?.ok_or(Error::Params("the filter is missing".into()))?;
    let filter = query.filter()?;
    let (head, _) = source.open(BlockId::Latest)?;
    if query.block_hash.is_some() && query.from_block.or(query.to_block).is_some() {
        return Err(Error::Params("a filter has either blockHash or a range".into()));
    }
    let number = |block: Option<BlockId>| {
        number_of(params.tags.resolve(block.unwrap_or(BlockId::Latest)), &head, source)
    };
    let first = number(query.from_block)?;
    let last = number(query.to_block)?;
    if last.checked_sub(first).is_none_or(|more| more >= MAX_SEARCHED_BLOCKS) {
        return Err(Error::Params(format!(
            "invalid block range: it must have 1 to {MAX_SEARCHED_BLOCKS} blocks"
        )));
    }
    match source.root_source() {
        Some(root_source) => {
            let chain = root_source.through(&head);
            let ask = move || {
                Ok(to_json(&match query.block_hash {
                    Some(hash) => in_block(&chain, hash, &filter)?,
                    None => chain.logs_in_range(first..=last, &filter)?,
                }))
            };
            Ok(Answer::PassedOn(Question::new(AnswerSize::Large, ask)))
        }
        None if head.is_from_root_source() => Err(Error::NoTransactions(head.number)),
        None => {
            source.open(query.block_hash.map_or(BlockId::Latest, BlockId::Hash))?;
            Ok(json!([]).into())
        }
    }
}

/// A source also gives the logs of blocks that the chain has left, and of those after ours.
fn in_block(chain: &SourceChain, hash: B256, filter: &Filter) -> Result<Vec<Log>, SourceError> {
    let block = chain.find(hash)?.ok_or(UNKNOWN_BLOCK)?;
    chain.source.logs_in_block(&block, filter)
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

/// All logs of a block, on whichever branch it is, unless they are too many.
pub(super) fn of_block(
    root_source: &SourceClient,
    hash: B256,
) -> Result<Option<Arc<Vec<Log>>>, Error> {
    let block = root_source.outline(hash)?.ok_or(UNKNOWN_BLOCK)?;
    Ok(root_source.logs_of(&block)?.map(Arc::new))
}

/// Those that `filter` allows.
pub(super) fn some_of_block(
    root_source: &SourceClient,
    hash: B256,
    filter: &Filter,
) -> Result<Arc<Vec<Log>>, Error> {
    let block = root_source.outline(hash)?.ok_or(UNKNOWN_BLOCK)?;
    Ok(root_source.logs_in_block(&block, filter)?.into())
}

/// As much of a block as places it in the chain.
#[derive(Clone, Copy)]
struct Link {
    number: u64,
    hash: B256,
    parent_hash: B256,
}

/// A block that the chain gains or loses.
#[derive(Clone)]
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
    let link =
        |it: &TrustedHeader| Link { number: it.number, hash: it.hash(), parent_hash: it.parent };
    let mut old = link(from);
    let mut new = link(to);
    let mut steps = Vec::new();
    while old.hash != new.hash {
        let is_removed = old.number >= new.number;
        let (higher, lower) = if is_removed { (&mut old, new) } else { (&mut new, old) };
        let lacks = SourceError::Lacks(higher.number.saturating_sub(1));
        if steps.len() == MAX_STEPS {
            return Err(lacks.into());
        }
        steps.push(Step { hash: higher.hash, is_removed });
        *higher = if higher.parent_hash == lower.hash {
            lower
        } else {
            let parent = root_source.outline(higher.parent_hash)?.ok_or(lacks)?;
            Link { number: parent.number(), hash: parent.hash, parent_hash: parent.parent_hash }
        };
    }
    steps.reverse();
    steps.sort_by_key(|step| !step.is_removed);
    Ok(steps)
}
