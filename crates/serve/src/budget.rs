//! What one answer may cost, and what it did cost.
//!
//! Bytes alone are no bound: a request can name thousands of things that each take a read and yield
//! nothing. So lookups are counted as well, and on a slow disk the time is.

use std::time::{Duration, Instant};

use larkspur_chain::MAX_BLOCK_BYTES;
use larkspur_store::Reach;
use larkspur_trie::Span;
use larkspur_wire::{Answer, Request, Response};

/// The most that a request's soft limit counts for. It is what other snap/1 servers allow.
const MAX_BYTES: u64 = 2 << 20;

/// The most trees that one answer opens. Even from memory, this many at scattered places take four
/// times as long as a range of `MAX_BYTES`.
pub(crate) const MAX_LOOKUPS: usize = 4096;

/// Reading ahead may take this many times as long as an answer. On a volume that is also applying a block, each
/// round of reads takes about one answer's time.
const READ_AHEAD_FACTOR: u32 = 4;

/// The clock is read at least once in this many lookups.
const CLOCK_LOOKUPS: usize = 16;

/// A range reads page after page without a lookup, so the clock is also read after this many bytes. A
/// shorter range would not be worth its proof.
pub(crate) const CLOCK_BYTES: usize = 128 << 10;

/// The most codes, nodes or diffs that one answer looks for. Other snap/1 servers stop there too.
pub(crate) const MAX_BLOBS: usize = 1024;

/// What a lookup costs in bytes served. It reads about a page, however little it yields.
const LOOKUP_COST: usize = 4096;

/// What a node costs in lookups. Most are not stored, and are hashed again from a page's leaves.
const NODE_LOOKUPS: usize = 3;

/// Below its top node, a diff makes a lookup only for a node that it opens, which takes at least
/// this many bytes of the sketch or adds an entry, and for an entry, which is at least a hash long.
const SKETCH_BYTES_PER_LOOKUP: usize = 4;
const DIFF_BYTES_PER_LOOKUP: usize = 32;

/// The message itself and the two edges of a proof count as a lookup each.
const MESSAGE_LOOKUPS: usize = 3;

/// What a microsecond of a thread's time costs in bytes served. It is about what the thread sends from
/// memory in that time, so it matters for an answer that has waited for the disk.
const BYTES_PER_MICROSECOND: u64 = 250;

/// What one answer has used of what it may.
#[derive(Debug)]
pub(crate) struct Budget {
    limit: usize,
    bytes: usize,
    lookups: usize,
    time: Duration,
    deadline: Option<Instant>,
    /// Whether lookups or time have run out.
    is_exhausted: bool,
}

impl Budget {
    /// For an answer that may take `time`. The longest is no limit.
    pub(crate) fn new(request: &Request, time: Duration) -> Self {
        let limit = request.bytes().min(MAX_BYTES) as usize;
        let deadline = Instant::now().checked_add(time);
        Self { limit, bytes: 0, lookups: 0, time, deadline, is_exhausted: false }
    }

    /// Lets `read` fetch the bytes that are left from the disk, for as long as its second argument returns true.
    /// The answer's own time begins after that, since an answer that ended sooner would waste those reads.
    pub(crate) fn read_ahead(&mut self, read: impl FnOnce(usize, &dyn Fn() -> bool)) {
        let end = Instant::now().checked_add(self.time.saturating_mul(READ_AHEAD_FACTOR));
        read(self.bytes_left(), &|| end.is_none_or(|end| Instant::now() < end));
        self.deadline = Instant::now().checked_add(self.time);
    }

    /// Counts bytes that go into the answer.
    #[inline]
    pub(crate) fn add(&mut self, bytes: usize) {
        let strides = self.bytes / CLOCK_BYTES;
        self.bytes += bytes;
        if self.bytes / CLOCK_BYTES > strides {
            self.is_exhausted |= self.is_late();
        }
    }

    /// Whether its time has run out.
    pub(crate) fn is_late(&self) -> bool {
        self.deadline.is_some_and(|deadline| Instant::now() >= deadline)
    }

    /// How far the answer is from its limit.
    pub(crate) fn bytes_left(&self) -> usize {
        self.limit.saturating_sub(self.bytes)
    }

    /// How far a scan of `span` will go.
    pub(crate) fn reach(&self, span: Span) -> Reach {
        Reach { span, bytes: self.bytes_left() }
    }

    /// Whether the answer would still fit one message with an item of `bytes`. The largest code
    /// fits only by itself.
    pub(crate) fn has_room_for(&self, bytes: usize) -> bool {
        self.bytes + bytes <= MAX_BLOCK_BYTES
    }

    /// Counts a lookup that has been made.
    pub(crate) fn looked_up(&mut self) {
        self.lookups += 1;
        self.is_exhausted = self.is_late() || self.lookups >= MAX_LOOKUPS;
    }

    /// Counts a lookup in a page that has been read already. That is quicker than reading the
    /// clock, so the deadline is checked only now and then.
    #[inline]
    pub(crate) fn looked_up_in_page(&mut self) {
        if self.lookups.is_multiple_of(CLOCK_LOOKUPS) {
            return self.looked_up();
        }
        self.lookups += 1;
        self.is_exhausted |= self.lookups >= MAX_LOOKUPS;
    }

    /// Whether the answer must end. It never must before its first item, and as in other snap/1
    /// servers, the item that passes the limit is the last.
    #[inline]
    pub(crate) fn is_spent(&self) -> bool {
        self.bytes > self.limit || self.is_exhausted
    }

    /// After how many more bytes even a tree that has been begun must be cut. One that ends within a
    /// tenth more than the limit is finished, which spares a proof and a request for its last few slots.
    pub(crate) fn bytes_left_in_tree(&self) -> usize {
        (self.limit + self.limit / 10).saturating_sub(self.bytes)
    }
}

/// What it cost to give `answer` to `request` in `time`, in bytes served, with work converted to bytes.
pub fn cost(request: &Request, answer: &Answer, time: Duration) -> u64 {
    let mut lookups = answer.storage_trees() + MESSAGE_LOOKUPS;
    if let Answer::Plain(response) = answer {
        lookups += other_lookups(request, response);
    }
    let counted = (answer.bytes() + lookups * LOOKUP_COST) as u64;
    counted.max(time.as_micros() as u64 * BYTES_PER_MICROSECOND)
}

/// The lookups that were not for a tree of the response.
fn other_lookups(request: &Request, response: &Response) -> usize {
    match (request, response) {
        (Request::GetByteCodes { hashes, .. }, _) => hashes.len().min(MAX_BLOBS),
        (Request::GetTrees { trees, .. }, _) if response.is_refusal() => {
            trees.len().min(MAX_LOOKUPS)
        }
        (Request::GetNodes { nodes: asked, .. }, Response::TrieNodes(nodes)) => {
            nodes.len().max(asked.len().min(MAX_LOOKUPS)) * NODE_LOOKUPS
        }
        (_, Response::TrieNodes(nodes)) => nodes.len() * NODE_LOOKUPS,
        (
            Request::GetTrieDiffs { sketches, .. } | Request::GetNamedDiffs { sketches, .. },
            Response::TrieDiffs(diffs),
        ) => {
            let asked: usize = sketches.iter().zip(diffs).map(|((_, it), _)| it.len()).sum();
            let below = asked / SKETCH_BYTES_PER_LOOKUP + response.bytes() / DIFF_BYTES_PER_LOOKUP;
            diffs.len() * NODE_LOOKUPS + below.min(MAX_LOOKUPS)
        }
        _ => 0,
    }
}
