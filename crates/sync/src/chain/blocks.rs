//! Recent blocks, in memory: waiting to be applied, and for other nodes to fetch. Their ancestors are served
//! from the block log.
//!
//! Under a root source they are access lists, and all of the head's branch.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use alloy_primitives::map::B256Map;
use alloy_primitives::{B256, Bytes};
use larkspur_chain::{SignedHeader, TrustedHeader};
use larkspur_store::{OldBlocks, OpenBlock, SavedBlock};
use larkspur_wire::Response;
use parking_lot::RwLock;

/// A joining go-ethereum moves its pivot when that is 120 blocks old, and only then asks for the lists since. A window
/// of 128 leaves it no time to be late. This many more are three hours of mainnet, and about what the memory for blocks holds.
const MAX_OLD_LISTS: usize = 1_024;

/// Blocks that match trusted headers. Clones share them, so that serving threads can answer.
#[derive(Clone, Debug, Default)]
pub(crate) struct Blocks {
    usable: ByNumber,
    /// The headers that have come in place of wanted blocks. They are kept even from before the window.
    awaited: Arc<RwLock<BTreeMap<u64, TrustedHeader>>>,
    old: Arc<RwLock<OldBlocks>>,
    /// Access lists from before the window, by block hash, oldest first. They are only served.
    old_lists: Arc<RwLock<VecDeque<(B256, Bytes)>>>,
}

type ByNumber = Arc<RwLock<BTreeMap<u64, (TrustedHeader, Bytes)>>>;

impl Blocks {
    /// The answer to a request for `count` blocks from `first` on, in about `bytes`.
    pub(super) fn answer(&self, first: u64, count: u32, bytes: u64) -> Response {
        Response::blocks((first..=u64::MAX).map_while(|number| self.served(number)), count, bytes)
    }

    /// Block `number` as a peer is sent it. One that is not in memory is read from the disk, under no lock.
    pub(super) fn served(&self, number: u64) -> Option<(SignedHeader, Bytes)> {
        let (header, block) = self.usable.read().range(number..).next()?.1.clone();
        if header.has_access_list() {
            return None;
        }
        if header.number == number {
            return Some((header.signed().clone(), block));
        }
        let old = self.old.read().clone();
        old.read(number, &header).map(|saved| (saved.signed, saved.block))
    }

    /// Block `number` on the disk, if it has this hash and leads to one that is here.
    pub(super) fn open_old(&self, number: u64, block_hash: B256) -> Option<OpenBlock> {
        let (later, _) = self.usable.read().range(number..).next()?.1.clone();
        if later.has_access_list() {
            return None;
        }
        let old = self.old.read().clone();
        old.open(number, &later).filter(|block| block.block_hash() == block_hash)
    }

    /// Whether any of `count` blocks from `first` on is missing in memory, and a later one is not.
    pub(super) fn reads_disk(&self, first: u64, count: u32) -> bool {
        let blocks = self.usable.read();
        let mut pairs = blocks.range(first..).zip(first..=u64::MAX).take(count as usize);
        pairs.any(|((here, _), wanted)| *here != wanted)
    }

    pub(super) fn set_old(&self, old: OldBlocks) {
        *self.old.write() = old;
    }

    /// The `numbers` of blocks that are here, and of their ancestors on the disk.
    pub(crate) fn with_old(&self, numbers: RangeInclusive<u64>) -> RangeInclusive<u64> {
        match self.usable.read().get(numbers.start()) {
            Some((first, _)) => self.old.read().before(first).start..=*numbers.end(),
            None => numbers,
        }
    }

    /// The answer to a request for the access lists of the blocks with these `hashes`, in about `bytes`.
    pub(super) fn answer_with_lists(&self, hashes: &[B256], bytes: u64) -> Response {
        let blocks = self.usable.read();
        let lists = blocks.values().filter(|(header, _)| header.has_access_list());
        let mut lists: B256Map<_> = lists.map(|(header, list)| (header.hash(), list)).collect();
        let old_lists = self.old_lists.read();
        lists.extend(old_lists.iter().map(|(hash, list)| (*hash, list)));
        // Each is sent once, however often it is named.
        Response::access_lists(
            hashes.iter().map(|hash| lists.remove(hash).cloned().unwrap_or_default()),
            bytes,
        )
    }

    /// Goes on serving the access list that has just left the window, which now begins at `oldest`.
    pub(super) fn retire_list_before(&self, oldest: &TrustedHeader) {
        let Some(parent) = self.parent_of(oldest).filter(TrustedHeader::has_access_list) else {
            return;
        };
        let mut blocks = self.usable.write();
        if let Some((_, list)) = blocks.remove(&parent.number) {
            self.old_lists.write().push_back((parent.hash(), list));
        }
    }

    /// The size of block `number`, if it is here.
    pub(crate) fn bytes(&self, number: u64) -> Option<usize> {
        self.usable.read().get(&number).map(|(_, block)| block.len())
    }

    /// Block `number`, if it is here and has this hash.
    pub(super) fn with_hash(&self, number: u64, block_hash: B256) -> Option<Bytes> {
        let blocks = self.usable.read();
        blocks.get(&number).filter(|it| it.0.block_hash == block_hash).map(|it| it.1.clone())
    }

    /// Up to `count` consecutive blocks from `first` on: as many as fit in `bytes`, or else one.
    pub(crate) fn run(
        &self,
        first: u64,
        count: usize,
        bytes: usize,
    ) -> Vec<(TrustedHeader, Bytes)> {
        let blocks = self.usable.read();
        let mut run = Vec::new();
        let mut taken = 0;
        for (header, block) in (first..=u64::MAX).take(count).map_while(|at| blocks.get(&at)) {
            taken += block.len();
            if taken > bytes && !run.is_empty() {
                break;
            }
            run.push((header.clone(), block.clone()));
        }
        run
    }

    /// All blocks from number `first` on, whether or not any are missing between.
    pub(crate) fn all_from(&self, first: u64) -> Vec<SavedBlock> {
        let saved = |(header, block): &(TrustedHeader, Bytes)| SavedBlock {
            signed: header.signed().clone(),
            block: block.clone(),
        };
        self.usable.read().range(first..).map(|(_, block)| saved(block)).collect()
    }

    /// Notes that `header` has come in place of its block, which was too large for the request.
    pub(super) fn insert_awaited(&self, header: TrustedHeader) {
        self.awaited.write().insert(header.number, header);
    }

    /// The last header that has come so for block `number`.
    pub(super) fn awaited(&self, number: u64) -> Option<TrustedHeader> {
        self.awaited.read().get(&number).cloned()
    }

    pub(super) fn retain(&self, keep: impl Fn(&TrustedHeader) -> bool) {
        self.usable.write().retain(|_, (header, _)| keep(header));
    }

    /// The lowest of `numbers` whose block is here.
    pub(crate) fn first_within(&self, numbers: RangeInclusive<u64>) -> Option<u64> {
        let blocks = self.usable.read();
        blocks
            .range(numbers.start()..)
            .next()
            .map(|(first, _)| *first)
            .filter(|first| first <= numbers.end())
    }

    /// The header that `child` names as its parent, if its block is here.
    pub(super) fn parent_of(&self, child: &TrustedHeader) -> Option<TrustedHeader> {
        let blocks = self.usable.read();
        let (header, _) = blocks.get(&child.number.checked_sub(1)?)?;
        (header.hash() == child.parent).then(|| header.clone())
    }

    pub(crate) fn contains(&self, number: u64) -> bool {
        self.usable.read().contains_key(&number)
    }

    pub(crate) fn insert(&self, header: TrustedHeader, block: Bytes) {
        self.usable.write().insert(header.number, (header, block));
    }

    /// The numbers of the newest blocks with none missing between.
    pub(crate) fn numbers(&self) -> Option<RangeInclusive<u64>> {
        let newest = *self.usable.read().keys().next_back()?;
        self.numbers_to(newest)
    }

    /// The same, among those up to `newest`, if that one is here.
    pub(crate) fn numbers_to(&self, newest: u64) -> Option<RangeInclusive<u64>> {
        let blocks = self.usable.read();
        let numbers = blocks.range(..=newest).map(|(number, _)| number);
        let run = numbers.rev().zip((0..=newest).rev()).take_while(|(is, next)| *is == next);
        let (_, oldest) = run.last()?;
        Some(oldest..=newest)
    }

    /// Forgets the oldest blocks, while they are before `oldest` or take more than `max_bytes` in
    /// all. Blocks from `needed` on are always kept, and so is the one before, whose ancestors can then be served.
    /// Old access lists get the room that is left.
    pub(crate) fn trim(&self, oldest: u64, needed: u64, max_bytes: usize) {
        self.awaited.write().retain(|number, _| *number >= needed);
        let mut blocks = self.usable.write();
        let mut bytes: usize = blocks.values().map(|(_, block)| block.len()).sum();
        while let Some(first) = blocks.first_entry()
            && first.key().saturating_add(1) < needed
            && (*first.key() < oldest || bytes > max_bytes)
        {
            let (_, block) = first.remove();
            bytes -= block.len();
        }
        let mut old_lists = self.old_lists.write();
        bytes += old_lists.iter().map(|(_, list)| list.len()).sum::<usize>();
        while (bytes > max_bytes || old_lists.len() > MAX_OLD_LISTS)
            && let Some((_, list)) = old_lists.pop_front()
        {
            bytes -= list.len();
        }
    }
}
