//! Filling the page cache with many parts of the log, a few reads at a time.
//!
//! Unlike [prefetching](super::prefetch) this waits for the device. So its queue stays short for everyone else.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use super::log::Log;
use super::prefetch::{ASKED_TOGETHER_BYTES, BLOCK_BYTES};
use super::record::Location;
use super::system::File;

/// The reads that all answers together have under way.
const ANSWERS_DEPTH: usize = 32;

/// The reads that a block has under way beside those. With a full queue, each of an answer's few rounds of reads would
/// take 50 ms, and the volume would be idle between blocks while the askers' next requests are on their way.
pub(super) const DEPTH_BESIDE_ANSWERS: usize = 64;

/// The answers' reads while the node is behind. Following may need three quarters of a volume.
const ANSWERS_DEPTH_BEHIND: usize = 6;

/// Some bytes of one file of the log.
#[derive(Clone, Debug)]
pub(crate) struct Extent {
    file: u32,
    bytes: Range<u64>,
}

impl Extent {
    pub(crate) fn of(record: Location) -> Self {
        Self { file: record.start.file, bytes: record.start.offset.into()..record.end() }
    }

    /// The bytes `at` these offsets from its start.
    pub(crate) fn part(self, at: Range<usize>) -> Self {
        let start = self.bytes.start;
        Self { bytes: start + at.start as u64..start + at.end as u64, ..self }
    }

    /// The same with the rest of the stripe that it starts in. Stripes are aligned, so what follows it there takes no more reads.
    pub(crate) fn with_rest_of_stripe(self, stripe_bytes: u64) -> Self {
        let Range { start, end } = self.bytes;
        Self { bytes: start..end.max((start + 1).next_multiple_of(stripe_bytes)), ..self }
    }

    /// The same with all of that stripe.
    pub(crate) fn with_first_stripe(self, stripe_bytes: u64) -> Self {
        let Range { start, end } = self.bytes;
        Self { bytes: start - start % stripe_bytes..end, ..self }.with_rest_of_stripe(stripe_bytes)
    }
}

/// The answers to peers that wait for the device, and their share of it.
#[derive(Default)]
pub(crate) struct Answers {
    waiting: AtomicUsize,
    has_waited: AtomicBool,
    is_behind: AtomicBool,
}

impl Answers {
    /// [Fetches](Log::fetch) `extents` for one of them, until `go_on` returns false.
    pub(crate) fn fetch(
        &self,
        log: &Log,
        extents: Vec<Extent>,
        gap_bytes: u64,
        go_on: impl Fn() -> bool,
    ) {
        self.has_waited.store(true, Relaxed);
        self.waiting.fetch_add(1, Relaxed);
        log.fetch(extents, gap_bytes, || if go_on() { self.depth() } else { 0 });
        self.waiting.fetch_sub(1, Relaxed);
    }

    fn depth(&self) -> usize {
        let all = if self.is_behind.load(Relaxed) { ANSWERS_DEPTH_BEHIND } else { ANSWERS_DEPTH };
        all.div_ceil(self.waiting.load(Relaxed))
    }

    /// See [`Reader::set_is_behind`](crate::Reader::set_is_behind).
    pub(crate) fn set_is_behind(&self, is_behind: bool) {
        self.is_behind.store(is_behind, Relaxed);
    }

    /// Whether any waits for the device, or has since the last [step of maintenance](Self::take_has_waited).
    pub(super) fn use_device(&self) -> bool {
        self.has_waited.load(Relaxed) || self.waiting.load(Relaxed) > 0
    }

    /// Whether any has waited for the device since this was last called.
    pub(crate) fn take_has_waited(&self) -> bool {
        self.has_waited.swap(false, Relaxed)
    }
}

impl Log {
    /// Has the device read `extents`, roughly in their order, and waits for that. Those that lie at most `gap_bytes`
    /// apart are read as one. `depth` says how many reads may be under way, and zero ends it.
    pub(crate) fn fetch(&self, extents: Vec<Extent>, gap_bytes: u64, depth: impl Fn() -> usize) {
        let mut under_way = VecDeque::<(Arc<dyn File>, u64)>::new();
        let wait = |(file, last): (Arc<dyn File>, u64)| file.read_at(&mut [0], last).ok();
        for Extent { file, bytes } in reads(extents, gap_bytes) {
            while under_way.len() >= depth() {
                let Some(oldest) = under_way.pop_front() else { return };
                wait(oldest);
            }
            if let Some(file) = self.file(file) {
                file.prefetch(bytes.clone());
                under_way.push_back((file, bytes.end - 1));
            }
        }
        for read in under_way {
            wait(read);
        }
    }
}

/// The reads that cover `extents`, in the order of the first extent that each run has.
fn reads(extents: Vec<Extent>, gap_bytes: u64) -> impl Iterator<Item = Extent> {
    let mut extents = Vec::from_iter(extents.into_iter().enumerate());
    extents.sort_unstable_by_key(|(_, it)| (it.file, it.bytes.start));
    extents.dedup_by(|(next_place, next), (place, run)| {
        let adjoins = run.file == next.file && run.bytes.end + gap_bytes >= next.bytes.start;
        if adjoins {
            run.bytes.end = run.bytes.end.max(next.bytes.end);
            *place = (*place).min(*next_place);
        }
        adjoins
    });
    extents.sort_unstable_by_key(|(place, _)| *place);
    extents.into_iter().flat_map(|(_, Extent { file, bytes })| {
        let end = bytes.end;
        let first = bytes.start - bytes.start % BLOCK_BYTES;
        let starts = (first..end).step_by(ASKED_TOGETHER_BYTES as usize);
        starts
            .map(move |start| Extent { file, bytes: start..end.min(start + ASKED_TOGETHER_BYTES) })
    })
}
