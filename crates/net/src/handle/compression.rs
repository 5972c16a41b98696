//! Whether ranges travel compressed on one connection.
//!
//! Compressing trades processor time for bytes, at both ends. So a range is compressed only if both nodes have that
//! time to spare. The asker says so before a request, and only when its wish has changed.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use larkspur_wire::{Answer, Gossip, Raw};

/// After so many ranges in a row have not shrunk, only one in so many is tried. A state of random values then costs
/// next to nothing, and a few short ranges of a real one change nothing.
const MISSES_PER_TRIAL: u32 = 8;

/// The last wish of each side, and what has come of the peer's.
#[derive(Default)]
pub(crate) struct Compression {
    ours: AtomicBool,
    theirs: AtomicBool,
    /// How many ranges have gone uncompressed since the last that shrank.
    misses: AtomicU32,
}

impl Compression {
    /// What must be sent before `raw`, if that asks for a range and the peer does not know whether we `want` it compressed.
    pub(crate) fn notice_before(&self, raw: &Raw, want: bool) -> Option<Raw> {
        let is_news = self.ours.load(Relaxed) != want && raw.asks_for_packed_range();
        if !is_news {
            return None;
        }
        self.ours.store(want, Relaxed);
        Some(Gossip::Compress(want).encode())
    }

    /// Notes the peer's wish, and returns whether `raw` was one.
    pub(crate) fn take_notice(&self, raw: &Raw) -> bool {
        let Some(wants) = Gossip::compress_in(raw) else { return false };
        self.theirs.store(wants, Relaxed);
        true
    }

    /// The `answer` to a request in lark's encoding, compressed if it is a range, the peer wants that, and it seems to pay.
    pub(crate) fn apply(&self, answer: Answer) -> Answer {
        let answer = answer.packed();
        if !self.theirs.load(Relaxed) || !matches!(answer, Answer::Packed(_)) {
            return answer;
        }
        let misses = self.misses.fetch_add(1, Relaxed);
        if misses > MISSES_PER_TRIAL && !misses.is_multiple_of(MISSES_PER_TRIAL) {
            return answer;
        }
        let answer = answer.compressed();
        if answer.is_compressed() {
            self.misses.store(0, Relaxed);
        }
        answer
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B256;
    use larkspur_wire::Response;

    use super::*;

    fn range(value: fn() -> [u8; 32]) -> Answer {
        let slots = (0..=255).map(|byte| (B256::repeat_byte(byte), value())).collect();
        Response::StorageRanges { slots, counts: vec![256], proof: Vec::new() }.into()
    }

    #[test]
    fn after_many_ranges_of_noise_few_are_tried_until_one_shrinks() {
        let compression = Compression::default();
        assert!(compression.take_notice(&Gossip::Compress(true).encode()));
        let shrinks = |value| compression.apply(range(value)).is_compressed();
        for (noisy_ranges, untried_ranges) in [(8, 0), (9, 7), (100, 4)] {
            assert!((0..noisy_ranges).all(|_| !shrinks(rand::random)));
            assert!((0..untried_ranges).all(|_| !shrinks(|| [7; 32])));
            assert!((0..20).all(|_| shrinks(|| [7; 32])));
        }
    }
}
