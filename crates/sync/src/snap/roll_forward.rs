//! Rolling a partial download forward with blocks, so that next to nothing is left to heal.
//!
//! The pivot keeps up with the head, a few roots at a time. After each move:
//!
//! 1. The ranges that were asked for at the old pivot come in. Written later, they would miss the blocks.
//! 2. The blocks up to the new pivot are fetched, and applied durably as they arrive.
//!
//! So the store knows which block comes next, and a crash loses none. A download fetches no block before it can
//! be applied, unless its disk needs a head start (`jobs/read_ahead.rs`).
//! Rolling forward is only an optimisation: whatever a missing block would have
//! changed, healing finds.

use std::ops::Range;
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::{Network, TrustedHeader};

use crate::chain::Blocks;
use crate::config::MERGED_BYTES;

/// A heal stops waiting for blocks when none has come for this long, and none is on its way from a sound
/// peer. A download waits as long for a block that nobody offers.
const STALL: Duration = Duration::from_secs(3);

/// How far a partial download has been rolled forward.
#[derive(Debug)]
pub(crate) struct Roller {
    /// Whether blocks are applied. If not, it only has each pivot noted in the store.
    is_on: bool,
    /// The longest that a heal waits for a roll: half of the window, which leaves it the other half.
    patience: Duration,
    /// The first block that the stored leaves may lack, once there has been a pivot.
    next_block: Option<u64>,
    /// The number of the last block that has been applied, or zero. After a restart, the last that may have been.
    applied_to: u64,
    /// In step 2, when that began or last applied a block.
    progress_at: Option<Duration>,
    heal_waits_since: Option<Duration>,
    /// When the roll that is under way began, and how long the last one took.
    began_at: Option<Duration>,
    last_time: Duration,
}

/// All that the next step in rolling forward depends on.
#[derive(Clone, Copy)]
pub(crate) struct RollInputs<'a> {
    /// The number of the pivot.
    pub pivot: u64,
    pub blocks: &'a Blocks,
    /// How many blocks from a given number on one write may have, while ranges wait for it.
    pub together: &'a dyn Fn(u64) -> u64,
    /// How many blocks from a given number on would not have the writer wait for the disk.
    pub read_from: &'a dyn Fn(u64) -> u64,
    /// The oldest block that peers still keep.
    pub oldest_block: u64,
    /// Whether a root has had half of its time in the window. Waiting any longer after the last root
    /// that was rolled to would leave a slow link too little time to fetch the blocks.
    pub is_old: &'a dyn Fn(u64) -> bool,
    /// The oldest block from a given number on that is worth waiting for.
    pub first_offered: &'a dyn Fn(u64) -> Option<u64>,
    /// Whether leaves from before the pivot are still to be written.
    pub old_ranges_are_coming: &'a dyn Fn() -> bool,
    /// Whether a request for blocks is worth waiting for.
    pub blocks_are_coming: &'a dyn Fn() -> bool,
    /// Whether the download is at its end, so that the join waits for the roll.
    pub heal_waits: bool,
    /// Whether the store has a last complete root, which is its floor after a restart.
    pub has_base: bool,
    pub now: Duration,
}

/// The next step in rolling forward.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Roll {
    /// There is nothing to roll, and healing may go on.
    Done,
    /// These blocks are to be fetched. While there are none, old ranges are waited for.
    Fetch(Range<u64>),
    /// These blocks are to be written, with the number of the one that follows them.
    Apply { blocks: Vec<(TrustedHeader, Bytes)>, next_block: u64 },
}

impl Roller {
    /// Carries on from the `next_block` that the store has noted.
    pub(crate) fn resume(network: &Network, next_block: Option<u64>, is_on: bool) -> Self {
        Self {
            is_on,
            patience: network.root_interval * network.retained_roots / 2,
            next_block,
            applied_to: next_block.map_or(0, |next| next.saturating_sub(1)),
            progress_at: None,
            heal_waits_since: None,
            began_at: None,
            last_time: Duration::ZERO,
        }
    }

    pub(crate) fn is_on(&self) -> bool {
        self.is_on
    }

    /// Forgets how far it had come, once the store is complete.
    pub(crate) fn reset(&mut self) {
        self.next_block = None;
        self.applied_to = 0;
        self.end_roll();
    }

    /// Has it roll from block `number` on, whatever it has done without so far.
    pub(crate) fn roll_from(&mut self, number: u64) {
        self.next_block = Some(number);
    }

    fn end_roll(&mut self) {
        self.progress_at = None;
        self.heal_waits_since = None;
        self.began_at = None;
    }

    /// The first block that the stored leaves may lack, once there has been a pivot.
    pub(crate) fn next_block(&self) -> Option<u64> {
        self.next_block
    }

    /// A pivot before this number would have blocks fetched again.
    pub(crate) fn applied_to(&self) -> u64 {
        self.applied_to
    }

    /// Whether all blocks up to number `pivot` have been applied or given up on.
    pub(crate) fn has_reached(&self, pivot: u64) -> bool {
        self.next_block.is_some_and(|next| next > pivot)
    }

    /// How long the last roll took, from the move of the pivot.
    pub(crate) fn last_time(&self) -> Duration {
        self.last_time
    }

    /// Rolls toward the pivot.
    pub(crate) fn advance(&mut self, inputs: RollInputs<'_>) -> Roll {
        let RollInputs { pivot, blocks, oldest_block, now, .. } = inputs;
        let end = pivot.saturating_add(1);
        let Some(next) = self.next_block else {
            if inputs.heal_waits {
                return self.finish(end, inputs);
            }
            // An empty write records the next block in the store, in case of a crash before the
            // pivot first moves.
            self.next_block = Some(end);
            return Roll::Apply { blocks: Vec::new(), next_block: end };
        };
        // After a long outage most blocks have expired. A heal must then visit nearly all that the
        // others change anyway.
        let are_most_gone = oldest_block.saturating_sub(next) > end.saturating_sub(oldest_block)
            && !(next..end).all(|number| blocks.contains(number));
        if !self.is_on || next >= end || are_most_gone {
            return self.finish(end, inputs);
        }
        self.began_at.get_or_insert(now);
        if inputs.heal_waits {
            self.heal_waits_since.get_or_insert(now);
        }
        let is_patient = self.heal_waits_since.is_none_or(|since| now < since + self.patience);
        let is_expiring = (inputs.is_old)(next.saturating_sub(1));
        let may_wait = self.progress_at.is_none() && is_patient && !is_expiring;
        if may_wait && (inputs.old_ranges_are_coming)() {
            return Roll::Fetch(next..next);
        }

        let progress_at = *self.progress_at.get_or_insert(now);
        let is_stalled =
            inputs.heal_waits && now >= progress_at + STALL && !(inputs.blocks_are_coming)();
        let first_here = blocks.first_within(next..=pivot);
        if let Some(first) = (inputs.first_offered)(next.max(oldest_block))
            && first < first_here.unwrap_or(end)
            && is_patient
            && !is_stalled
        {
            return Roll::Fetch(first..end);
        }
        let Some(first) = first_here else {
            // A new block is offered to one peer at a time, so our turn may be yet to come.
            let may_wait = !inputs.heal_waits && !is_expiring && now < progress_at + STALL;
            return if may_wait { Roll::Fetch(next..next) } else { self.finish(end, inputs) };
        };
        let most = match ((inputs.read_from)(first), inputs.heal_waits) {
            (0, false) => return Roll::Fetch(first..end),
            (0, true) => u64::MAX,
            (read, false) => read.min((inputs.together)(first)),
            (read, true) => read,
        };
        let run = blocks.run(first, most.min(end - first) as usize, MERGED_BYTES);
        let next_block = first + run.len() as u64;
        self.next_block = Some(next_block);
        self.applied_to = next_block - 1;
        self.progress_at = Some(now);
        Roll::Apply { blocks: run, next_block }
    }

    /// Does without the blocks before `end` that have not been applied.
    fn finish(&mut self, end: u64, inputs: RollInputs<'_>) -> Roll {
        if let Some(began_at) = self.began_at {
            self.last_time = inputs.now - began_at;
        }
        self.end_roll();
        self.applied_to = self.applied_to.min(end - 1);
        let has_skipped = self.next_block.is_some_and(|next| next < end);
        self.next_block = Some(end);
        // The next block is all the floor that a resumed download has, so it must keep up with the pivot.
        if has_skipped && !inputs.has_base {
            return Roll::Apply { blocks: Vec::new(), next_block: end };
        }
        Roll::Done
    }
}

#[cfg(test)]
mod tests {
    use larkspur_chain::Header;

    use super::*;

    /// A download that has all blocks before 111, and whose pivot has moved to 115. Its heal waits.
    struct Download {
        roller: Roller,
        blocks: Blocks,
        oldest_block: u64,
        is_old: bool,
        offered: Range<u64>,
        has_old_ranges: bool,
        has_requests: bool,
        heal_waits: bool,
    }

    impl Download {
        fn new() -> Self {
            let network = Network::parse("id = 1\nroot_interval = '1s'\nretained_roots = 128");
            Self {
                roller: Roller::resume(&network.unwrap(), Some(111), true),
                blocks: Blocks::default(),
                oldest_block: 10,
                is_old: false,
                offered: 0..200,
                has_old_ranges: false,
                has_requests: false,
                heal_waits: true,
            }
        }

        fn receive(&self, numbers: &[u8]) {
            for number in numbers {
                let (header, block) = block(*number);
                self.blocks.insert(header, block);
            }
        }

        fn at(&mut self, seconds: u64) -> Roll {
            self.roller.advance(RollInputs {
                pivot: 115,
                blocks: &self.blocks,
                together: &|_| 2,
                read_from: &|_| u64::MAX,
                oldest_block: self.oldest_block,
                is_old: &|_| self.is_old,
                first_offered: &|from| self.offered.clone().find(|number| *number >= from),
                old_ranges_are_coming: &|| self.has_old_ranges,
                blocks_are_coming: &|| self.has_requests,
                heal_waits: self.heal_waits,
                has_base: true,
                now: Duration::from_secs(seconds),
            })
        }
    }

    fn block(number: u8) -> (TrustedHeader, Bytes) {
        let header = Header { number: number.into(), ..Header::default() };
        (TrustedHeader::vouched(header, header.hash()), [number].into())
    }

    fn apply(numbers: Range<u8>) -> Roll {
        let next_block = numbers.end.into();
        Roll::Apply { blocks: numbers.map(block).collect(), next_block }
    }

    #[test]
    fn blocks_are_fetched_only_after_the_old_ranges_and_are_then_applied_as_they_arrive() {
        let mut download = Download { has_old_ranges: true, ..Download::new() };
        assert_eq!(download.at(0), Roll::Fetch(111..111));
        download.has_old_ranges = false;
        assert_eq!(download.at(1), Roll::Fetch(111..116));
        download.has_old_ranges = true;
        download.receive(&[110, 111, 112]);
        assert_eq!([1, 1].map(|time| download.at(time)), [apply(111..113), Roll::Fetch(113..116)]);
        download.receive(&[113, 114, 115, 116]);
        assert_eq!([2, 2].map(|time| download.at(time)), [apply(113..116), Roll::Done]);
    }

    #[test]
    fn a_block_that_nobody_offers_yet_is_waited_for_briefly_while_the_download_runs() {
        let new = || Download { offered: 0..111, heal_waits: false, ..Download::new() };
        let mut download = new();
        assert_eq!([0, 3].map(|time| download.at(time)), [Roll::Fetch(111..111), Roll::Done]);
        let mut download = new();
        download.at(0);
        download.offered = 0..200;
        assert_eq!(download.at(1), Roll::Fetch(111..116));
    }

    #[test]
    fn a_download_that_runs_is_rolled_forward_in_short_writes() {
        let mut download = Download { heal_waits: false, ..Download::new() };
        download.receive(&[111, 112, 113, 114, 115]);
        assert_eq!(download.at(0), apply(111..113));
        download.heal_waits = true;
        assert_eq!(download.at(0), apply(113..116));
    }

    #[test]
    fn a_block_that_does_not_come_costs_only_itself() {
        let mut download = Download::new();
        download.receive(&[112, 113, 114, 115]);
        assert_eq!(download.at(0), Roll::Fetch(111..116));
        assert_eq!([3, 3].map(|time| download.at(time)), [apply(112..116), Roll::Done]);
    }

    #[test]
    fn only_blocks_that_are_on_offer_are_waited_for() {
        assert_eq!(Download { offered: 0..0, ..Download::new() }.at(0), Roll::Done);
        assert_eq!(Download { offered: 114..200, ..Download::new() }.at(0), Roll::Fetch(114..116));
        assert_eq!(Download { oldest_block: 114, ..Download::new() }.at(0), Roll::Done);
    }

    #[test]
    fn old_ranges_are_not_waited_for_while_the_blocks_expire() {
        let mut download = Download { has_old_ranges: true, is_old: true, ..Download::new() };
        assert_eq!(download.at(0), Roll::Fetch(111..116));
    }

    #[test]
    fn peers_that_always_seem_about_to_answer_keep_a_heal_waiting_for_at_most_half_of_the_window() {
        let mut download = Download { has_requests: true, heal_waits: false, ..Download::new() };
        assert_eq!([0, 100].map(|time| download.at(time)), [111..116, 111..116].map(Roll::Fetch));
        download.heal_waits = true;
        assert_eq!([100, 163].map(|time| download.at(time)), [111..116, 111..116].map(Roll::Fetch));
        assert_eq!(download.at(164), Roll::Done);
    }
}
