//! Searching our blocks for logs, at a source whose backend may cut a range short at its own head.
//!
//! So a search must show a *witness*: a log that is known to come after all that are wanted. That is one of the
//! last block in the range that has any, if our headers show which that is, and otherwise one after the range.

use std::collections::HashMap;
use std::iter;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use alloy_primitives::{B256, Bloom, U64};

use super::chain::{FETCHED_FOR_DENIAL, LINKED_BLOCKS};
use super::logs::{GET_LOGS, allowed};
use super::{Filter, Log, Outline, SourceChain, SourceError};

/// The widest range of blocks, as at most providers. The source goes on working after we have given up.
pub(crate) const MAX_SEARCHED_BLOCKS: u64 = 10_000;

/// One block's number, and its logs, of which there are some.
type BlockLogs = (u64, Vec<Log>);

/// What our headers show of where a range's last logs are.
enum LastLogs {
    /// It has none that are wanted.
    Nowhere,
    In(BlockLogs),
    /// None is wanted from this block on, and we lack the headers before it.
    Before(u64),
}

impl SourceChain {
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
        match self.last_logs(rest..=last, filter)? {
            LastLogs::Nowhere => {}
            LastLogs::In(block) => logs.extend(self.logs_up_to(rest, block, filter)?),
            LastLogs::Before(end) => {
                logs.extend(self.logs_without_headers(rest..end, last, filter)?)
            }
        }
        Ok(logs)
    }

    /// The logs that `filter` allows in `blocks`, after which there is none up to block `last`.
    fn logs_without_headers(
        &self,
        blocks: Range<u64>,
        last: u64,
        filter: &Filter,
    ) -> Result<Vec<Log>, SourceError> {
        if let Some((_, later)) = self.first_logs(last + 1..blocks.start + MAX_SEARCHED_BLOCKS)? {
            match self.logs_before(blocks.clone(), witness(&later, filter), filter) {
                // The client's range may have been the widest that the source takes.
                Err(failure) if is_declined(&failure) => {}
                found => return found,
            }
        }
        self.ensure_needs_no_witness(blocks.end - 1)?;
        // A late backend may answer these searches too. But it then takes several of its answers to lose a log.
        let near = (blocks.end - blocks.start).min(LINKED_BLOCKS);
        let searches =
            growing_parts(near).map(|part| blocks.end - part.end..blocks.end - part.start);
        let Some(log) = self.any_logs(searches)?.pop() else { return Ok(Vec::new()) };
        // To link it would take every header between. That is done only if one of its logs is to be given.
        let (number, hash) = log.block()?;
        let block = self.source.outline(hash)?.ok_or(SourceError::Lacks(number))?;
        let all = self.source.logs_of(&block)?.unwrap_or_default();
        if all.is_empty() {
            return Err(SourceError::Incomplete(number));
        }
        self.logs_up_to(blocks.start, (number, all), filter)
    }

    /// Fails if one of `blocks` that is among our newest has a wanted log. No poll shows a backend that differs only in those.
    fn ensure_newest_have_none(
        &self,
        blocks: Range<u64>,
        filter: &Filter,
    ) -> Result<(), SourceError> {
        if blocks.end + FETCHED_FOR_DENIAL <= self.head.number + 1 {
            return Ok(());
        }
        let count = FETCHED_FOR_DENIAL.min(self.head.number + 1 - blocks.start);
        for block in self.blocks_down_from(self.head.number, self.head.hash()).take(count as usize)
        {
            let block = block?;
            if blocks.contains(&block.number())
                && !filter.is_ruled_out_in(&block)
                && !self.source.logs_in_block(&block, filter)?.is_empty()
            {
                return Err(SourceError::Incomplete(block.number()));
            }
        }
        Ok(())
    }

    /// Fails unless a search's probe is enough to show that it went up to block `number`.
    fn ensure_needs_no_witness(&self, number: u64) -> Result<(), SourceError> {
        self.ensure_backends_have(number)?;
        self.ensure_no_failover()
    }

    /// The logs that `filter` allows from block `rest` to the one of which we have `all`.
    fn logs_up_to(
        &self,
        rest: u64,
        (number, all): BlockLogs,
        filter: &Filter,
    ) -> Result<Vec<Log>, SourceError> {
        let mut logs = Vec::new();
        if number > rest {
            let mut first = rest;
            logs = loop {
                let search = || self.logs_before(first..number, witness(&all, filter), filter);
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
            if first > rest {
                if !logs.is_empty() {
                    return Err(SourceError::Incomplete(number));
                }
                self.ensure_newest_have_none(rest..first, filter)?;
                self.ensure_needs_no_witness(first - 1)?;
            }
        }
        let of_last = allowed(all, filter)?;
        self.last_block_of(&of_last, number..=number)?;
        logs.extend(of_last);
        Ok(logs)
    }

    /// The logs that `filter` allows in `blocks`, from a backend that shows a later block's `witness`.
    fn logs_before(
        &self,
        blocks: Range<u64>,
        witness: &Log,
        filter: &Filter,
    ) -> Result<Vec<Log>, SourceError> {
        let (last, hash) = witness.block()?;
        let mut found = Vec::new();
        for part in filter.parts() {
            let params = part.widened_to(&witness.fields).params(blocks.start, last);
            found.extend(self.source.ask(GET_LOGS, params, |mut logs: Vec<Log>| {
                let is_witness = |log: &Log| log.block().is_ok_and(|block| block == (last, hash));
                if !logs.iter().any(is_witness) {
                    return Err(SourceError::Incomplete(last));
                }
                logs.retain(|log| log.fields.block_number < Some(U64::from(blocks.end)));
                let logs = allowed(logs, &part)?;
                self.last_block_of(&logs, blocks.start..=blocks.end - 1)?;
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

    fn last_logs(
        &self,
        range: RangeInclusive<u64>,
        filter: &Filter,
    ) -> Result<LastLogs, SourceError> {
        if range.is_empty() {
            return Ok(LastLogs::Nowhere);
        }
        let hash = self.hash_at(*range.end())?;
        let mut known = self.known_down_from(hash);
        if range.clone().all(|_| known.next().is_some_and(|it| filter.is_ruled_out_in(&it))) {
            return Ok(LastLogs::Nowhere);
        }
        let blocks = self.blocks_down_from(*range.end(), hash);
        let mut first_seen = range.end() + 1;
        for (number, block) in range.clone().rev().zip(blocks) {
            let block = block?;
            first_seen = number;
            if block.logs_bloom != Some(Bloom::ZERO) {
                let Some(logs) = self.source.logs_of(&block)? else {
                    if filter.is_ruled_out_in(&block) {
                        continue;
                    }
                    return Err(SourceError::TooLarge(GET_LOGS));
                };
                if !logs.is_empty() {
                    return Ok(LastLogs::In((number, logs)));
                }
            }
        }
        Ok(if first_seen == *range.start() {
            LastLogs::Nowhere
        } else {
            LastLogs::Before(first_seen)
        })
    }

    /// A block and its near ancestors, as far as they are at hand.
    fn known_down_from(&self, hash: B256) -> impl Iterator<Item = Arc<Outline>> {
        let parent = |child: &Arc<Outline>| self.source.known_outline(child.parent_hash);
        iter::successors(self.source.known_outline(hash), parent).take(LINKED_BLOCKS as usize)
    }

    /// An early one of `blocks` that has logs, if it is near their start or we have its header.
    fn first_logs(&self, blocks: Range<u64>) -> Result<Option<BlockLogs>, SourceError> {
        let known = self.known_down_from(self.head.hash());
        let mut first_known = self.head.number + 1;
        let mut with_logs = None;
        for block in known.take_while(|it| it.number() >= blocks.start) {
            first_known = block.number();
            if first_known < blocks.end && block.logs_bloom.is_some_and(|it| !it.is_zero()) {
                with_logs = Some(block);
            }
        }
        let near = first_known.min(blocks.end).saturating_sub(blocks.start).min(LINKED_BLOCKS);
        let searches =
            growing_parts(near).map(|part| blocks.start + part.start..blocks.start + part.end);
        let mut logs = self.any_logs(searches)?;
        if let Some(block) = with_logs.filter(|_| logs.is_empty()) {
            logs = self.source.logs_of(&block)?.unwrap_or_default();
        }
        let Some((number, hash)) = logs.first().map(Log::block).transpose()? else {
            return Ok(None);
        };
        logs.retain(|log| log.fields.block_hash == Some(hash));
        Ok(Some((number, logs)))
    }

    /// What the first of these `searches` finds that finds any log, in order. That takes far fewer calls than headers would.
    fn any_logs(
        &self,
        searches: impl Iterator<Item = Range<u64>>,
    ) -> Result<Vec<Log>, SourceError> {
        let any = Filter { addresses: Vec::new(), topics: Vec::new() };
        for blocks in searches {
            let judge = |logs| {
                let mut logs = allowed(logs, &any)?;
                logs.retain(|log| log.block().is_ok_and(|(number, _)| blocks.contains(&number)));
                logs.sort_by_key(|log| log.fields.block_number);
                Ok(logs)
            };
            match self.source.ask(GET_LOGS, any.params(blocks.start, blocks.end - 1), judge) {
                Ok(logs) if logs.is_empty() => {}
                // The source allows no such search.
                Err(failure) if is_declined(&failure) => break,
                found => return found,
            }
        }
        Ok(Vec::new())
    }
}

/// Whether the source may never answer a search that we have made up, though it answers the client's. A backend
/// that refuses the blocks that it lacks has cut no search short.
fn is_declined(failure: &SourceError) -> bool {
    failure.may_be_of_size()
        || matches!(
            failure,
            SourceError::NoMethod(..) | SourceError::LacksLogs | SourceError::Objects { .. }
        )
}

/// Parts of `0..count`. The first are short, since a busy chain's blocks have many logs.
fn growing_parts(count: u64) -> impl Iterator<Item = Range<u64>> {
    iter::successors(Some(0..2), |last| Some(last.end..last.end + 4 * (last.end - last.start)))
        .take_while(move |part| part.start < count)
        .map(move |part| part.start..part.end.min(count))
}

/// The one of a block's `logs` that is likely to widen `filter` the least: it has topics in all of the
/// filter's places, and is the rarest in that block.
fn witness<'a>(logs: &'a [Log], filter: &Filter) -> &'a Log {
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
    logs.iter().min_by_key(width).expect("the block has logs")
}
