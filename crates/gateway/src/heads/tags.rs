//! Which blocks are `safe` and `finalized`.
//!
//! Only a source knows, and it is asked when a client wants to know. Its answer counts only once parent hashes link it
//! to our head. `finalized` then never goes back, and `safe` does not while its block is on our chain.

use parking_lot::Mutex;
use serde_json::{Value, json};

use super::canonical::MAX_HASHES;
use super::fetch::{BY_NUMBER, Head, calls_down_from, headers_in};
use super::{BLOCKS_AT_ONCE, BlockRef, Canonical};
use crate::{SourceError, Upstream};

/// How often a source is asked whose answer may be a late backend's.
const ATTEMPTS: usize = 3;

/// The most rounds of calls for one request. The next request goes on where this one stopped.
const MAX_ROUNDS: usize = 32;

/// A name for a block that the chain's consensus chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "they are names")]
pub enum Tag {
    Safe,
    Finalized,
}

impl Tag {
    /// Its name in JSON-RPC.
    pub fn name(self) -> &'static str {
        match self {
            Self::Safe => "safe",
            Self::Finalized => "finalized",
        }
    }
}

/// The highest block of our `chain` that a source has given this `tag`, now or before. There is none if the source has
/// none. The lock is not held during a call.
pub fn tagged_block(
    tag: Tag,
    chain: &Mutex<impl AsMut<Canonical>>,
    upstream: &dyn Upstream,
) -> Result<Option<BlockRef>, SourceError> {
    for _ in 1..ATTEMPTS {
        match ask(tag, chain, upstream) {
            Err(
                SourceError::Lacks(_) | SourceError::OtherBranch(_) | SourceError::AlteredHeader(_),
            ) => {}
            answer => return answer,
        }
    }
    ask(tag, chain, upstream)
}

fn ask(
    tag: Tag,
    chain: &Mutex<impl AsMut<Canonical>>,
    upstream: &dyn Upstream,
) -> Result<Option<BlockRef>, SourceError> {
    let json = upstream.call(BY_NUMBER, json!([tag.name(), false]))?;
    if json == Value::Null {
        return Ok(None);
    }
    let chain_id = chain.lock().as_mut().chain_id;
    let header = Head::named_in(vec![Ok(json)], chain_id, None)?.header;
    link_tag(tag, BlockRef::of(&header), chain, upstream).map(Some)
}

/// The same as [`tagged_block`], for a block that a source has `named` for this `tag`.
pub fn link_tag(
    tag: Tag,
    mut named: BlockRef,
    chain: &Mutex<impl AsMut<Canonical>>,
    upstream: &dyn Upstream,
) -> Result<BlockRef, SourceError> {
    let chain_id = chain.lock().as_mut().chain_id;
    let mut fetched = Vec::new();
    let mut rounds = 0;
    loop {
        let mut guard = chain.lock();
        let chain = guard.as_mut();
        let (head, lowest) =
            chain.head().zip(chain.lowest()).ok_or(SourceError::SlowToLink(named.number))?;
        // A tag holds for the ancestors of its block too, and the source may be ahead of our head.
        if named.number > head.number
            && let Some(child) = fetched.iter().find(|it| BlockRef::of(it) == named)
            && let Some(parent) = BlockRef::parent_of(child)
        {
            named = parent;
            continue;
        }
        if chain.extend_with(&fetched) {
            continue;
        }
        let floor = chain.floor().filter(|floor| named.number <= floor.number);
        // Whether an earlier safe block is still ours matters only if it is higher.
        let earlier = chain.safe.filter(|it| tag == Tag::Safe && *it > floor.unwrap_or(named));
        let deepest =
            if floor.is_some() { earlier.map(|it| it.number) } else { Some(named.number) };
        let (from, count) = match deepest {
            _ if named.number > head.number => (named, named.number - head.number),
            Some(number) if number < lowest.number => (lowest, lowest.number - number),
            _ => return settle(tag, chain, floor.unwrap_or(named), earlier),
        };
        if head.number.saturating_sub(named.number) >= MAX_HASHES as u64
            || named.number.saturating_sub(head.number) > (MAX_ROUNDS * BLOCKS_AT_ONCE) as u64
        {
            return Err(SourceError::TooFarToLink(named.number));
        }
        if rounds == MAX_ROUNDS {
            return Err(SourceError::SlowToLink(named.number));
        }
        rounds += 1;
        let must_hash = chain.is_hashed;
        drop(guard);
        let calls = calls_down_from(from, count.min(BLOCKS_AT_ONCE as u64));
        fetched = headers_in(upstream.call_all(calls), from, must_hash, chain_id)?;
    }
}

fn settle(
    tag: Tag,
    chain: &mut Canonical,
    named: BlockRef,
    earlier_safe: Option<BlockRef>,
) -> Result<BlockRef, SourceError> {
    if chain.floor() != Some(named) && !chain.has(named) {
        return Err(SourceError::OtherBranch(named.number));
    }
    let block = earlier_safe.filter(|it| chain.has(*it)).unwrap_or(named);
    match tag {
        Tag::Safe => chain.safe = Some(block),
        Tag::Finalized => chain.raise_floor(block),
    }
    Ok(block)
}
