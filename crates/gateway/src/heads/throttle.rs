//! How fast skipped blocks are asked for, once the source has asked for a pause.
//!
//! All that the source is known to bear is following. So catching up adds nothing to that: each of its calls takes
//! the place of a poll. It goes faster only if it does not gain on the chain, or has caught up.

use super::BLOCKS_AT_ONCE;

/// A new head takes a call for the chain's id and one for its forks, beside those for blocks.
const CALLS_PER_HEAD: u32 = 2;

pub(super) struct Throttle {
    /// How many blocks are asked for at once.
    pub(super) width: usize,
    /// How many of those are due to slow answers.
    added: usize,
    /// How many the last poll found skipped, if there has been one since the pause.
    skipped: Option<u64>,
}

impl Throttle {
    pub(super) const OPEN: Self = Self { width: BLOCKS_AT_ONCE, added: 0, skipped: None };
    pub(super) const AFTER_A_PAUSE: Self = Self { width: 1, added: 0, skipped: None };

    /// Whether each round of calls waits as a poll does.
    pub(super) fn is_slowing(&self) -> bool {
        self.width < BLOCKS_AT_ONCE
    }

    /// Notes a round of calls that took so many root `intervals`. However slow a source is, following makes three
    /// calls for each block, so catching up may do so too.
    pub(super) fn note_round(&mut self, intervals: f64) {
        let needed = (intervals * f64::from(1 + CALLS_PER_HEAD)).ceil() as usize;
        if self.is_slowing() && self.width < needed {
            self.width += 1;
            self.added += 1;
        } else {
            let spare = self.added.min(self.width.saturating_sub(needed));
            self.width -= spare;
            self.added -= spare;
        }
    }

    /// Notes a round of a walk to the floor that the source has answered. After a long absence that has no bound, and
    /// at the pace of polls a week of mainnet would take 16 hours. So it goes faster until the next pause.
    pub(super) fn note_deep_round(&mut self) {
        self.width = BLOCKS_AT_ONCE.min(self.width + 1);
    }

    /// Notes a poll that has moved the head by so many `blocks`. Returns how many polls to leave out.
    pub(super) fn note_poll(&mut self, blocks: u64) -> u32 {
        let skipped = blocks.saturating_sub(1);
        let is_gaining = self.skipped.replace(skipped).is_none_or(|it| skipped < it.div_ceil(2));
        if !is_gaining {
            self.width = BLOCKS_AT_ONCE.min(2 * self.width);
        }
        if self.width == 1 && blocks > 0 { CALLS_PER_HEAD } else { 0 }
    }
}

#[test]
fn a_slow_source_is_asked_for_three_blocks_in_a_root_interval() {
    for (intervals, width) in [(0.1, 1), (0.3, 1), (0.8, 3), (9.0, BLOCKS_AT_ONCE)] {
        let mut throttle = Throttle::AFTER_A_PAUSE;
        (0..20).for_each(|_| throttle.note_round(intervals));
        assert_eq!(throttle.width, width);
        throttle.note_round(0.1);
        assert_eq!(throttle.width, 1);
    }
}

#[test]
fn it_opens_only_while_the_node_does_not_gain_or_has_caught_up() {
    for (moves, widths) in [
        ([100, 30, 9, 3, 1, 0, 0], [1, 1, 1, 1, 1, 2, 4]),
        ([25, 25, 25, 25, 25, 25, 25], [1, 2, 4, 8, 16, 16, 16]),
        ([40, 60, 45, 17, 7, 3, 1], [1, 2, 4, 4, 4, 4, 4]),
    ] {
        let mut throttle = Throttle::AFTER_A_PAUSE;
        let width_after = |blocks| {
            throttle.note_poll(blocks);
            throttle.width
        };
        assert_eq!(moves.map(width_after), widths);
    }
}
