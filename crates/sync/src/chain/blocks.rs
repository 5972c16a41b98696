//! Recent blocks, in memory: waiting to be applied, and for other nodes to fetch.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use alloy_primitives::Bytes;
use larkspur_chain::TrustedHeader;
use larkspur_wire::Response;
use parking_lot::RwLock;

/// The most memory that blocks take: a window of 128 with 10,000 changes each nearly fits.
const MAX_BYTES: usize = 96 << 20;

/// The most that one answer holds, besides the block that crosses the line.
const ANSWER_BYTES: u64 = 2 << 20;

/// Blocks that match trusted headers. Clones share them, so that serving threads can answer.
#[derive(Clone, Debug, Default)]
pub struct Blocks(Arc<RwLock<BTreeMap<u64, (TrustedHeader, Bytes)>>>);

impl Blocks {
    /// The answer to a request for `count` blocks from `first` on, in about `bytes`.
    pub fn answer(&self, first: u64, count: u32, bytes: u64) -> Response {
        let run = self.run(first, count as usize, bytes.min(ANSWER_BYTES) as usize);
        Response::Blocks(
            run.into_iter().map(|(header, block)| (header.signed().clone(), block)).collect(),
        )
    }

    /// Up to `count` consecutive blocks from `first` on, ending with the one that passes `bytes`.
    pub(crate) fn run(
        &self,
        first: u64,
        count: usize,
        bytes: usize,
    ) -> Vec<(TrustedHeader, Bytes)> {
        let blocks = self.0.read();
        let mut run = Vec::new();
        let mut taken = 0;
        for number in (first..=u64::MAX).take(count) {
            let Some((header, block)) = blocks.get(&number) else { break };
            run.push((header.clone(), block.clone()));
            taken += block.len();
            if taken > bytes {
                break;
            }
        }
        run
    }

    pub(crate) fn contains(&self, number: u64) -> bool {
        self.0.read().contains_key(&number)
    }

    pub(crate) fn insert(&self, header: TrustedHeader, block: Bytes) {
        self.0.write().insert(header.number, (header, block));
    }

    /// The numbers of the newest blocks with none missing between.
    pub(crate) fn numbers(&self) -> Option<RangeInclusive<u64>> {
        let blocks = self.0.read();
        let newest = *blocks.keys().next_back()?;
        let oldest = (0..=newest).rev().take_while(|number| blocks.contains_key(number)).last()?;
        Some(oldest..=newest)
    }

    /// Forgets, of the blocks before `needed`, those before `oldest` and any that take too much
    /// memory. Returns whether there is room for more.
    pub(crate) fn trim(&self, oldest: u64, needed: u64) -> bool {
        let mut blocks = self.0.write();
        let mut bytes: usize = blocks.values().map(|(_, block)| block.len()).sum();
        while let Some(first) = blocks.first_entry()
            && *first.key() < needed
            && (*first.key() < oldest || bytes > MAX_BYTES)
        {
            let (_, block) = first.remove();
            bytes -= block.len();
        }
        bytes <= MAX_BYTES
    }
}
