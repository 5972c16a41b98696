//! How long the store takes for a block, and so how many go into one write.
//!
//! Blocks that are applied together share their pages and hashes, so a longer write gets through more in a
//! second. But a follower holds only the last of their roots, and a download waits for as long as the write takes.

use std::time::Duration;

/// A follower that is going stale merges blocks if it would otherwise take more than this many root intervals to catch up. That is
/// half of what stays fresh by default.
const CATCH_UP_ROOTS: u32 = 4;

/// A download applies at least one part in this many of the blocks that it is behind, however long that takes.
const ROLLED_DIVISOR: u64 = 8;

/// One large block can cost a store a root or two.
const OVERDUE_ROOTS: u32 = 2;

/// The times of the last writes of blocks.
#[derive(Debug, Default)]
pub(super) struct BlockPace {
    /// What each block took in the last two. The lesser counts, so that one stall of the disk changes nothing.
    each: [Duration; 2],
    /// When the last of them ended.
    ended_at: Duration,
    current: Option<TimedWrite>,
}

#[derive(Debug)]
struct TimedWrite {
    number: u64,
    blocks: u32,
    began_at: Duration,
}

impl BlockPace {
    /// Notes that the write with this `number` has so many `blocks`.
    pub(super) fn on_write(&mut self, number: u64, blocks: usize, now: Duration) {
        if blocks > 0 {
            self.current = Some(TimedWrite { number, blocks: blocks as u32, began_at: now });
        }
    }

    /// Notes that a write has ended. `is_written` says which have.
    pub(super) fn on_written(&mut self, is_written: impl Fn(u64) -> bool, now: Duration) {
        if let Some(write) = self.current.take_if(|write| is_written(write.number)) {
            self.each = [self.each[1], (now - write.began_at) / write.blocks];
            self.ended_at = now;
        } else if let Some(write) = &mut self.current {
            write.began_at = now;
        }
    }

    /// How long a block takes.
    pub(super) fn each(&self) -> Duration {
        self.each[0].min(self.each[1])
    }

    /// Whether two writes in a row have just taken longer than the chain took for their blocks. The second may be
    /// under way. One is enough while it is [`OVERDUE_ROOTS`] late.
    pub(super) fn is_outrun(&self, root_interval: Duration, now: Duration) -> bool {
        let [earlier, last] = self.each.map(|each| each > root_interval);
        let Some(write) = &self.current else {
            return earlier && last && now < self.ended_at + root_interval;
        };
        let late = (now - write.began_at).saturating_sub(root_interval * write.blocks);
        (last && (earlier || !late.is_zero())) || late > root_interval * OVERDUE_ROOTS
    }

    /// How many blocks a follower can make up for in good time by applying each by itself.
    pub(super) fn single_blocks(&self, root_interval: Duration) -> u64 {
        let spare = root_interval.saturating_sub(self.each()) * CATCH_UP_ROOTS;
        spare.div_duration_f64(self.each()) as u64
    }

    /// How many blocks a download that is `behind` by so many applies together, if it can wait for `time`.
    pub(super) fn rolled_together(&self, behind: u64, time: Duration) -> u64 {
        (time.div_duration_f64(self.each()) as u64).max(behind / ROLLED_DIVISOR).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Each write has two blocks, and waits a second for an earlier write.
    fn after_writes_of(times_ms: &[u64]) -> BlockPace {
        let mut pace = BlockPace::default();
        for time_ms in times_ms {
            pace.on_write(2, 2, Duration::ZERO);
            pace.on_written(|write| write <= 1, ms(1000));
            pace.on_written(|write| write <= 2, ms(1000 + time_ms));
        }
        pace
    }

    #[test]
    fn the_less_time_a_follower_has_to_spare_the_fewer_blocks_it_applies_singly() {
        let single = |times_ms: &[u64]| after_writes_of(times_ms).single_blocks(ms(1000));
        assert_eq!([single(&[250, 250]), single(&[1000, 1000]), single(&[3000, 3000])], [28, 4, 0]);
        assert_eq!([single(&[]), single(&[9000]), single(&[250, 9000])], [u64::MAX, u64::MAX, 28]);
    }

    #[test]
    fn a_store_is_outrun_as_soon_as_a_second_write_is_slower_than_the_chain() {
        let is_outrun = |pace: &BlockPace, now_ms| pace.is_outrun(ms(1000), ms(now_ms));
        let mut pace = after_writes_of(&[250, 3000]);
        assert!(!is_outrun(&pace, 4000), "one block may be large");
        pace.on_write(3, 1, ms(4000));
        assert_eq!([4900, 5100].map(|now_ms| is_outrun(&pace, now_ms)), [false, true]);
        pace.on_written(|_| true, ms(5500));
        assert_eq!([5600, 6600].map(|now_ms| is_outrun(&pace, now_ms)), [true, false]);

        let mut pace = after_writes_of(&[250, 250]);
        pace.on_write(3, 1, ms(2000));
        assert_eq!([4900, 5100].map(|now_ms| is_outrun(&pace, now_ms)), [false, true]);
    }

    #[test]
    fn a_download_takes_longer_writes_only_once_it_is_far_behind() {
        let pace = after_writes_of(&[250, 250]);
        assert_eq!([4, 16, 80].map(|behind| pace.rolled_together(behind, ms(250))), [2, 2, 10]);
    }
}
