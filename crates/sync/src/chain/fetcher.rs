//! Which blocks and handovers are to be fetched, and which of them have been asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use alloy_rlp::Encodable;
use larkspur_chain::MAX_BLOCK_BYTES;
use larkspur_wire::{LARGE_ITEM_BYTES, MAX_CHUNKED_BLOCKS};

use super::{Blocks, Chain, ChainReader};
use crate::config::{Config, QUIET_ROOTS};
use crate::ewma::Ewma;
use crate::peers::PATIENCE;
use crate::task::{Assignment, Capacity, HEADER_BYTES, Pivot, Task};

/// A guess at a block whose header is not known, until one has arrived: 2,000 changes.
const BLOCK_BYTES: f64 = 200_000.0;

/// A peer is given as long to send a block as this rate needs, in bytes a second: that of a slow
/// uplink which many share. All nodes want a block at once, so asking again for one that is late
/// only makes it later.
pub(crate) const CROWDED_RATE: f64 = 100_000.0;

/// That time is at most this share of a root interval, since a gang can hold a block up for all of
/// it.
const MAX_PATIENCE_SHARE: f64 = 0.75;

/// The most blocks in one request, however small they are: half a window.
const MAX_BLOCKS: usize = 64;

/// A block takes at least this much of what is reserved for a replay. So does a header of 256 validators, and each step
/// of the engine goes through all blocks that wait.
const LEAST_RESERVED_BYTES: usize = 16 << 10;

/// The most that is asked for at once: 64 handovers between 20 validators, or 7 between 256.
const MAX_HANDOVERS_BYTES: usize = 128 << 10;

/// The source of `GetBlocks`, `GetAccessLists` and `GetHandovers` tasks.
#[derive(Debug)]
pub(crate) struct Fetcher {
    blocks: Blocks,
    /// For the sizes that the headers give.
    chain: ChainReader,
    /// The most memory that blocks may take.
    max_bytes: usize,
    /// The most that the wanted blocks may take. They are only in memory until they are applied.
    lookahead_bytes: usize,
    /// What they may take beyond that, for a replay, as far as they are durable. Those before this number are.
    reserved_bytes: usize,
    saved_before: u64,
    /// Whether more will be wanted once those that have come are durable.
    waits_for_saving: bool,
    root_interval: Duration,
    /// The number of the newest header.
    newest: u64,
    wanted: Range<u64>,
    /// Those of them that have not come. A node that is behind has most, and looks here for every peer
    /// at every step.
    lacking: Vec<u64>,
    /// The numbers that some peer is counted on to send.
    asked: BTreeSet<u64>,
    block_bytes: Ewma,
    /// When a new chunk of one of them last came.
    chunk_at: Option<Duration>,
    /// The epochs from which some peer is counted on to send handovers, and for each whether it was
    /// the newest that we knew.
    asked_epochs: BTreeMap<u64, bool>,
}

impl Fetcher {
    /// A fetcher of whatever is wanted and not yet in `chain`.
    pub(crate) fn new(chain: &Chain, config: &Config) -> Self {
        Self {
            blocks: chain.blocks().clone(),
            chain: chain.reader().clone(),
            max_bytes: config.block_cache_bytes,
            lookahead_bytes: config.block_lookahead_bytes(),
            reserved_bytes: 0,
            saved_before: 0,
            waits_for_saving: false,
            root_interval: config.network.root_interval,
            newest: 0,
            wanted: 0..0,
            lacking: Vec::new(),
            asked: BTreeSet::new(),
            block_bytes: Ewma::default(),
            chunk_at: None,
            asked_epochs: BTreeMap::new(),
        }
    }

    pub(crate) fn wanted(&self) -> Range<u64> {
        self.wanted.clone()
    }

    /// Whether any of the wanted blocks has yet to come.
    pub(crate) fn is_fetching(&self) -> bool {
        !self.lacking.is_empty()
    }

    /// What a replay of so many `bytes` of blocks needs to have reserved.
    pub(crate) fn reserve_for(&self, bytes: usize) -> usize {
        if bytes > self.lookahead_bytes { bytes } else { 0 }
    }

    /// Takes in the `bytes` that are reserved, and the number before which the blocks that wait are durable.
    pub(crate) fn set_reserve(&mut self, bytes: usize, saved_before: u64) {
        self.reserved_bytes = bytes;
        self.saved_before = saved_before;
    }

    /// The first block that has not come and that there is room for, unless that is the newest.
    pub(crate) fn next_to_gather(&self) -> Option<u64> {
        let after_saving = self.waits_for_saving.then_some(self.wanted.end);
        self.lacking.first().copied().or(after_saving).filter(|number| *number < self.newest)
    }

    /// Wants all blocks after `number`, as [`Self::want`] does.
    pub(crate) fn want_after(&mut self, number: Option<u64>, chain: &Chain) {
        self.want(number.map_or(u64::MAX, |number| number.saturating_add(1))..u64::MAX, chain);
    }

    /// Wants the first of the blocks with these `numbers`, and as many after it as may wait in memory.
    pub(crate) fn want(&mut self, numbers: Range<u64>, chain: &Chain) {
        let next = numbers.start;
        let oldest = chain.headers().oldest_number();
        // A peer's block log may yet bring the blocks that are missing before those.
        let after_base = chain.base().map_or(u64::MAX, |base| base.number.saturating_add(1));
        self.blocks.trim(oldest.min(after_base), next, self.max_bytes);
        self.wanted = next..next;
        self.lacking.clear();
        self.waits_for_saving = false;
        let Some(newest) = chain.last_to_fetch() else { return };
        self.newest = newest.number;
        if !chain.can_check_block(next) {
            return;
        }
        // Each block waits with its signed header, which can be far larger than the block.
        let header_bytes = newest.signed().length();
        let mut bytes = 0;
        let mut reserved_bytes = 0;
        let mut unsaved_bytes = 0;
        for number in numbers.take_while(|number| *number <= newest.number) {
            let size = self.size(number) + header_bytes;
            bytes += size;
            if number >= self.saved_before {
                unsaved_bytes += size;
            }
            if bytes > self.lookahead_bytes && number > next {
                reserved_bytes += size.max(LEAST_RESERVED_BYTES);
                if reserved_bytes > self.reserved_bytes {
                    break;
                }
                if unsaved_bytes > self.lookahead_bytes && number > self.saved_before {
                    self.waits_for_saving = true;
                    break;
                }
            }
            self.wanted.end = number + 1;
            if !self.blocks.contains(number) && !chain.may_have_saved(number) {
                self.lacking.push(number);
            }
        }
    }

    /// The size of a block by its header, or else a guess.
    fn size(&self, number: u64) -> usize {
        let usual = self.block_bytes.get().unwrap_or(BLOCK_BYTES) as usize;
        self.chain.block_bytes(number).unwrap_or(usual).min(MAX_BLOCK_BYTES)
    }

    /// Learns the size of a block that has arrived.
    pub(crate) fn measure(&mut self, bytes: usize) {
        self.block_bytes.add(bytes as f64, 1.0);
    }

    /// Notes that new chunks of a wanted block have come.
    pub(crate) fn on_chunks(&mut self, now: Duration) {
        self.chunk_at = Some(now);
    }

    /// Whether a new chunk has come lately.
    pub(crate) fn chunks_are_coming(&self, now: Duration) -> bool {
        self.chunk_at.is_some_and(|at| now < at + PATIENCE)
    }

    /// Handovers come first, because no newer header can be checked without them.
    pub(crate) fn take(&mut self, peer: &Capacity) -> Option<Assignment> {
        self.take_handovers(peer).or_else(|| self.take_blocks(peer))
    }

    /// The handovers after our newest epoch are one task, even if a reply has brought some of them.
    /// The rest is then retried at random peers, so a quick peer cannot keep the task by sending
    /// one at a time.
    fn take_handovers(&mut self, peer: &Capacity) -> Option<Assignment> {
        let first = peer.handovers_from.filter(|first| !self.asked_epochs.contains_key(first))?;
        let is_newest = first == self.chain.validators().newest_epoch();
        if is_newest && self.asked_epochs.values().any(|was_newest| *was_newest) {
            return None;
        }
        self.asked_epochs.insert(first, is_newest);
        Some(Assignment {
            task: Task::Handovers(first),
            pivot: Pivot::default(),
            lists: Vec::new(),
            pieces: Vec::new(),
            is_for_any_peer: false,
            expected_bytes: HEADER_BYTES,
            // The bisection in `claims.rs` needs only one handover at each step.
            budget_bytes: if is_newest { peer.bytes.min(MAX_HANDOVERS_BYTES) } else { 0 },
            patience: Duration::ZERO,
            max_wait: Duration::MAX,
        })
    }

    /// Whether block `number` would likely come in chunks if its header were known. A request for a large block
    /// that leaves no room for it is answered with the header alone.
    fn needs_header_first(&self, number: u64) -> bool {
        let newest = self.newest;
        let is_recent = newest.saturating_sub(number) < MAX_CHUNKED_BLOCKS as u64;
        !self.chain.has_header(number)
            && (self.size(number) > LARGE_ITEM_BYTES
                || (is_recent && self.size(newest) > LARGE_ITEM_BYTES)
                || self.chain.saved_chunks().contains(number))
    }

    fn take_blocks(&mut self, peer: &Capacity) -> Option<Assignment> {
        let is_free_in = |offered: &Option<RangeInclusive<u64>>, number: &u64| {
            offered.as_ref().is_some_and(|offered| offered.contains(number))
                && !self.asked.contains(number)
                && !self.blocks.contains(*number)
                && self.lacking.binary_search(number).is_ok()
        };
        let is_free = |number: &u64| is_free_in(&peer.blocks, number);
        let is_header_due =
            |number: &u64| is_free_in(&peer.headers, number) && self.needs_header_first(*number);
        let first = *self.lacking.iter().find(|it| is_free(it) || is_header_due(it))?;
        if is_header_due(&first) {
            self.asked.insert(first);
            let header = Assignment::new(Task::Blocks(first..first + 1), Pivot::default(), 0, 0);
            return Some(Assignment { expected_bytes: HEADER_BYTES, ..header });
        }
        let mut numbers = first..first;
        let mut bytes = 0;
        let mut largest = 0;
        for number in (first..self.wanted.end).take(MAX_BLOCKS).take_while(is_free) {
            let size = self.size(number);
            largest = size.max(largest);
            // A large block is asked for alone, so that no server lowers the limit below its size.
            let is_full = bytes + size > peer.bytes || largest > LARGE_ITEM_BYTES;
            if is_full && !numbers.is_empty() {
                break;
            }
            numbers.end = number + 1;
            bytes += size;
        }
        self.asked.extend(numbers.clone());
        let lists = self.chain.headers_with_lists(numbers.clone());
        let task = Task::Blocks(numbers);
        // A node that is behind is seldom the only one, and the uplinks then carry several blocks for each.
        // Beyond a few it looks for other peers, and must stop waiting before it turns to healing.
        let behind = (self.wanted.end - self.wanted.start).min(QUIET_ROOTS.into()) as u32;
        let max_patience = self.root_interval.mul_f64(MAX_PATIENCE_SHARE);
        let each = Duration::from_secs_f64(largest as f64 / CROWDED_RATE).min(max_patience);
        // A follower has measured its peers by small replies, whose time was mostly the round trip. For
        // a large block they all seem slow, and nothing but the chain's pace says that it is late.
        let wanted = (self.wanted.end - self.wanted.start) as u32;
        Some(Assignment {
            lists,
            patience: each * behind,
            max_wait: self.root_interval * wanted,
            ..Assignment::new(task, Pivot::default(), bytes, peer.bytes.max(bytes))
        })
    }

    /// Frees what is still open of a task.
    pub(crate) fn release(&mut self, task: &Task) {
        match task {
            Task::Blocks(numbers) => self.asked.retain(|number| !numbers.contains(number)),
            Task::Handovers(first) => self.asked_epochs.retain(|epoch, _| epoch != first),
            _ => unreachable!("{task:?} is not a task of the chain"),
        }
    }
}
