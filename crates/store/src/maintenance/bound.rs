//! How close a store is to [the bound on its size](crate::disk_use), and to the end of its disk.

use crate::Options;
use crate::meta::Meta;

/// The largest flat size is remembered for one or two periods of this many roots. That is longer
/// than a destroyed tree is held, and leaves half of the 1,000 roots for compacting it away.
const PERIOD_ROOTS: u64 = 250;

/// The largest flat size of the recent roots.
#[derive(Debug, Default)]
pub(super) struct RecentFlat {
    period: u64,
    /// In this period, and in the one before.
    peak_bytes: [u64; 2],
}

impl RecentFlat {
    pub(super) fn observe(&mut self, meta: &Meta, flat_bytes: u64) {
        let period = meta.position.base().map_or(0, |base| base.number / PERIOD_ROOTS);
        if period != self.period {
            let is_next = period == self.period + 1;
            self.peak_bytes = [0, if is_next { self.peak_bytes[0] } else { 0 }];
            self.period = period;
        }
        self.peak_bytes[0] = self.peak_bytes[0].max(flat_bytes);
    }

    /// Takes in the flat size of root `number`, which is before those that have been observed.
    pub(super) fn recall(&mut self, number: u64, flat_bytes: u64) {
        let periods_ago = self.period.saturating_sub(number / PERIOD_ROOTS);
        if let Some(peak_bytes) = self.peak_bytes.get_mut(periods_ago as usize) {
            *peak_bytes = flat_bytes.max(*peak_bytes);
        }
    }

    pub(super) fn peak_bytes(&self) -> u64 {
        self.peak_bytes[0].max(self.peak_bytes[1])
    }
}

/// How badly room is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pressure {
    None,
    /// Files with little garbage are compacted too.
    High,
    /// Besides, the next write waits for the compaction.
    Critical,
}

/// What a store will take before compaction can give anything back.
#[derive(Clone, Copy, Debug)]
pub(super) struct Needs {
    /// The largest of the recent writes.
    pub write_bytes: u64,
    /// The live records of the files that are being compacted, or of the largest file.
    pub compaction_bytes: u64,
    /// What cleaning the index log takes.
    pub cleaning_bytes: u64,
}

impl Needs {
    /// All of it, with its parity.
    pub(super) fn bytes(&self, options: &Options) -> u64 {
        let write_bytes = (2 * self.write_bytes).max(options.usual_write_bytes());
        options.with_parity(write_bytes + self.compaction_bytes + self.cleaning_bytes)
    }

    /// For a store that can still grow by `room_bytes`. Compaction starts well before that is only what
    /// it needs, so that no write need wait for it.
    pub(super) fn pressure(&self, room_bytes: u64, options: &Options) -> Pressure {
        let needed_bytes = self.bytes(options);
        if room_bytes < needed_bytes {
            Pressure::Critical
        } else if room_bytes < needed_bytes + self.compaction_bytes / 4 + options.slack_bytes / 16 {
            Pressure::High
        } else {
            Pressure::None
        }
    }
}
