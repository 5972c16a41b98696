//! `eth_getLogs`, and the filters of subscriptions. Only an Ethereum chain has logs, and the gateway proves them.

use alloy_primitives::{Address, B256};
use larkspur_chain::TrustedHeader;
use larkspur_gateway::answers::{Filter, MAX_SEARCHED_BLOCKS};
use serde::Deserialize;
use serde_json::json;

use super::answer::Answer;
use super::error::Error;
use super::params::{BlockId, Params};
use super::source::StateSource;
use crate::http::listener::AnswerSize;

/// The most addresses and topics of a filter, together.
const MAX_TERMS: usize = 1_000;

/// Room for that many topics, with spaces between.
const MAX_FILTER_BYTES: usize = 128 << 10;

/// A log has no more.
const MAX_TOPICS: usize = 4;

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
        if filter.topics.len() > MAX_TOPICS || terms(&filter) > MAX_TERMS {
            return Err(Error::Params(format!(
                "a filter has topics in at most {MAX_TOPICS} places, and at most {MAX_TERMS} addresses and topics in all"
            )));
        }
        Ok(filter)
    }
}

/// That of a subscription, which may leave it out.
pub(super) fn take_filter(params: &mut Params) -> Result<Filter, Error> {
    Query::take(params)?.unwrap_or_default().filter()
}

/// The number of its addresses and topics.
pub(super) fn terms(filter: &Filter) -> usize {
    filter.addresses.len() + filter.topics.iter().map(Vec::len).sum::<usize>()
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
    let is_too_wide = last.saturating_sub(first) >= MAX_SEARCHED_BLOCKS;
    let is_proved = head.is_from_root_source() && !source.gateway().trusts_source();
    // The gateway has a lower limit for what it proves, and names a range that fits.
    if last < first || (is_too_wide && !is_proved) {
        return Err(Error::Params(format!(
            "invalid block range: it must have 1 to {MAX_SEARCHED_BLOCKS} blocks"
        )));
    }
    if !head.is_from_root_source() {
        source.open(query.block_hash.map_or(BlockId::Latest, BlockId::Hash))?;
        return Ok(json!([]).into());
    }
    source.gateway().answer(head, params.client, AnswerSize::Large, move |chain| {
        match query.block_hash {
            Some(hash) => chain.logs_in_block(hash, &filter),
            None => chain.logs_in_range(first..=last, &filter),
        }
    })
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
