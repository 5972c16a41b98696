//! The newest deltas of the log, held in memory so that a page which is not cached takes one read and not two.
//!
//! The kernel's cache cannot do this. A delta is read once, long after it was written, and the pages that are read
//! meanwhile push it out (journal/one-read-for-a-cold-change.md).
//!
//! These are copies of whole records, found by their location and checked at each read as the file's are. Any of
//! them may be dropped at any time. They never take more than the room that they are given.

use std::collections::BTreeMap;

use parking_lot::RwLock;

use super::record::{Location, LogPosition};

/// Deltas lie end to end in segments of this size. One allocation for each would take a fifth more.
const SEGMENT_BYTES: usize = u16::MAX as usize;

/// Released deltas may take a sixteenth of the memory. It then costs 8 to 16 bytes of copying to free one.
const RELEASED_DIVISOR: usize = 16;

/// What is packed under one lock, so that a reader waits for about 0.1 ms.
const PACKED_TOGETHER_BYTES: usize = 8 * SEGMENT_BYTES;

/// The deltas that a log holds in memory. Only the writer's thread adds any.
pub(crate) struct HeldDeltas(RwLock<State>);

struct State {
    /// By the place of their first record. They do not overlap.
    segments: BTreeMap<LogPosition, Segment>,
    /// See [`HeldDeltas::start`].
    start: LogPosition,
    /// Where the search for released deltas goes on.
    next_to_pack: LogPosition,
    memory_bytes: usize,
    released_bytes: usize,
    allowed_bytes: usize,
    /// The part of that which a write has.
    lent_bytes: usize,
}

struct Segment {
    bytes: Box<[u8]>,
    /// Ascending.
    entries: Box<[Entry]>,
    released_bytes: usize,
}

struct Entry {
    start: LogPosition,
    offset: u16,
    is_released: bool,
}

impl HeldDeltas {
    /// For a log that ends at `end`. It has no room yet.
    pub(super) fn new(end: LogPosition) -> Self {
        Self(RwLock::new(State {
            segments: BTreeMap::new(),
            start: end,
            next_to_pack: end,
            memory_bytes: 0,
            released_bytes: 0,
            allowed_bytes: 0,
            lent_bytes: 0,
        }))
    }

    /// The place from which on it has been given all live deltas.
    pub(crate) fn start(&self) -> LogPosition {
        self.0.read().start
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.0.read().memory_bytes
    }

    /// The most memory that it may take now.
    pub(crate) fn room_bytes(&self) -> usize {
        self.0.read().room_bytes()
    }

    /// About the memory that deltas of `bytes` take, with their entries and the released ones among them.
    pub(crate) fn memory_for(bytes: u64) -> u64 {
        bytes + 2 * bytes / RELEASED_DIVISOR as u64
    }

    /// Lets it take `bytes`, less what it has [lent](Self::lend). The oldest deltas go first.
    pub(crate) fn allow(&self, bytes: usize) {
        self.0.write().allowed_bytes = bytes;
        self.fit();
    }

    /// Leaves `bytes` of its room to a write, until this is called for the next.
    pub(crate) fn lend(&self, bytes: usize) {
        self.0.write().lent_bytes = bytes;
        self.fit();
    }

    /// Drops them all, so that reads show what the files have.
    pub(crate) fn clear(&self) {
        while self.0.write().drop_oldest() {}
    }

    /// Takes the ascending `deltas` of an append that ends at `end`.
    pub(super) fn append<'a>(
        &self,
        deltas: impl Iterator<Item = (LogPosition, &'a [u8])>,
        end: LogPosition,
    ) {
        if self.room_bytes() == 0 {
            self.0.write().start = end;
        } else {
            self.add(deltas);
        }
    }

    /// Takes the ascending `deltas`, which are all the live ones between `start` and its own start.
    pub(super) fn prepend<'a>(
        &self,
        deltas: impl Iterator<Item = (LogPosition, &'a [u8])>,
        start: LogPosition,
    ) {
        self.0.write().start = start;
        self.add(deltas);
    }

    fn add<'a>(&self, deltas: impl Iterator<Item = (LogPosition, &'a [u8])>) {
        pack(deltas, |segment| {
            let mut state = self.0.write();
            if segment.start() >= state.start {
                state.insert(segment);
            }
            drop(state);
            self.fit();
        });
    }

    fn fit(&self) {
        while self.0.write().pack_some() {}
        let mut state = self.0.write();
        while state.memory_bytes > state.room_bytes() && state.drop_oldest() {}
    }

    /// Drops one delta, if it has that.
    pub(crate) fn release(&self, delta: Location) {
        let state = &mut *self.0.write();
        if let Some((_, segment)) = state.segments.range_mut(..=delta.start).next_back()
            && let Some(at) = segment.find(delta)
        {
            segment.entries[at].is_released = true;
            segment.released_bytes += delta.bytes() as usize;
            state.released_bytes += delta.bytes() as usize;
        }
    }

    pub(crate) fn has(&self, record: Location) -> bool {
        self.0.read().get(record).is_some()
    }

    /// Fills `buffer`, which is as long as the record, and returns true, if it has that.
    pub(super) fn read(&self, record: Location, buffer: &mut [u8]) -> bool {
        let state = self.0.read();
        let Some(bytes) = state.get(record) else { return false };
        buffer.copy_from_slice(bytes);
        true
    }
}

impl State {
    fn room_bytes(&self) -> usize {
        self.allowed_bytes.saturating_sub(self.lent_bytes)
    }

    fn get(&self, record: Location) -> Option<&[u8]> {
        let (_, segment) = self.segments.range(..=record.start).next_back()?;
        Some(segment.record(segment.find(record)?))
    }

    fn insert(&mut self, segment: Segment) {
        self.memory_bytes += segment.memory_bytes();
        self.segments.insert(segment.start(), segment);
    }

    fn remove(&mut self, start: LogPosition) -> Segment {
        let segment = self.segments.remove(&start).expect("a segment starts there");
        self.memory_bytes -= segment.memory_bytes();
        self.released_bytes -= segment.released_bytes;
        segment
    }

    /// Returns false if it has none.
    fn drop_oldest(&mut self) -> bool {
        let Some(&start) = self.segments.keys().next() else { return false };
        let segment = self.remove(start);
        self.start = segment.entries[segment.entries.len() - 1].start.after(1);
        true
    }

    /// Packs a few segments anew without their released deltas, and returns true, if those take too much.
    fn pack_some(&mut self) -> bool {
        if self.released_bytes <= self.memory_bytes / RELEASED_DIVISOR {
            return false;
        }
        let in_turn = self
            .segments
            .range(self.next_to_pack..)
            .chain(self.segments.range(..self.next_to_pack));
        let mut wasteful = in_turn.filter(|(_, segment)| segment.is_wasteful());
        let Some((&first, _)) = wasteful.next() else { return false };
        let mut old = Vec::new();
        let mut old_bytes = 0;
        while old_bytes < PACKED_TOGETHER_BYTES
            && let Some((&start, segment)) = self.segments.range(first..).next()
        {
            old_bytes += segment.bytes.len();
            old.push(self.remove(start));
            self.next_to_pack = start.after(1);
        }
        pack(old.iter().flat_map(Segment::live_records), |segment| self.insert(segment));
        true
    }
}

impl Segment {
    fn start(&self) -> LogPosition {
        self.entries[0].start
    }

    /// The map's nodes may be half empty.
    fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.entries) + 2 * size_of::<(LogPosition, Self)>()
    }

    fn is_wasteful(&self) -> bool {
        self.released_bytes > self.memory_bytes() / RELEASED_DIVISOR
    }

    fn find(&self, record: Location) -> Option<usize> {
        let at = self.entries.binary_search_by_key(&record.start, |entry| entry.start).ok()?;
        let is_held =
            !self.entries[at].is_released && self.record(at).len() as u64 == record.bytes();
        is_held.then_some(at)
    }

    fn record(&self, at: usize) -> &[u8] {
        let end = self.entries.get(at + 1).map_or(self.bytes.len(), |next| next.offset.into());
        &self.bytes[self.entries[at].offset.into()..end]
    }

    fn live_records(&self) -> impl Iterator<Item = (LogPosition, &[u8])> {
        let live = self.entries.iter().enumerate().filter(|(_, entry)| !entry.is_released);
        live.map(|(at, entry)| (entry.start, self.record(at)))
    }
}

/// Gives `take` the ascending `records` as segments. One that is larger than a segment has its own.
fn pack<'a>(records: impl Iterator<Item = (LogPosition, &'a [u8])>, mut take: impl FnMut(Segment)) {
    let mut records = records.peekable();
    let mut entries = Vec::new();
    let mut parts = Vec::new();
    let mut len = 0;
    while let Some((start, record)) = records.next() {
        entries.push(Entry { start, offset: len as u16, is_released: false });
        parts.push(record);
        len += record.len();
        if records.peek().is_none_or(|(_, next)| len + next.len() > SEGMENT_BYTES) {
            let bytes = parts.concat().into();
            take(Segment { bytes, entries: entries.drain(..).collect(), released_bytes: 0 });
            parts.clear();
            len = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn bytes_of(record: Location) -> Vec<u8> {
        (0..record.len.get()).map(|at| (at ^ record.start.offset) as u8).collect()
    }

    fn with_bytes(records: &[Location], add: impl FnOnce(Vec<(LogPosition, &[u8])>)) {
        let bytes = Vec::from_iter(records.iter().map(|record| bytes_of(*record)));
        add(records.iter().zip(&bytes).map(|(record, bytes)| (record.start, &bytes[..])).collect());
    }

    #[test]
    fn it_has_exactly_the_live_deltas_from_its_start_on_and_never_passes_its_room() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let mut end = LogPosition { file: 1, offset: 48 };
        let held = HeldDeltas::new(end);
        let mut live = Vec::<Location>::new();
        let mut most_held = 0;
        for _ in 0..600 {
            match rng.random_range(0..20) {
                0 => held.allow([0, 100, 300_000, 3_000_000, 3_000_000][rng.random_range(0..5)]),
                1 => held.lend(rng.random_range(0..200_000)),
                2 => end = LogPosition { file: end.file + 1, offset: 48 },
                3..8 => {
                    let lacking = &live[..live.partition_point(|it| it.start < held.start())];
                    let older = &lacking[lacking.len().saturating_sub(200)..];
                    let start = older.first().map_or(LogPosition::default(), |it| it.start);
                    with_bytes(older, |deltas| held.prepend(deltas.into_iter(), start));
                }
                _ => {
                    for replaced in live.extract_if(.., |_| rng.random_ratio(1, 20)) {
                        held.release(replaced);
                    }
                    let first = live.len();
                    for _ in 0..rng.random_range(0..100) {
                        let most = if rng.random_ratio(1, 300) { 2 * SEGMENT_BYTES } else { 1_000 };
                        let len = rng.random_range(17..most);
                        live.push(end.locate(0..len));
                        end = end.after(len as u64);
                    }
                    with_bytes(&live[first..], |deltas| held.append(deltas.into_iter(), end));
                }
            }
            let mut held_bytes = 0;
            for record in &live {
                let mut buffer = vec![0; record.bytes() as usize];
                assert_eq!(held.read(*record, &mut buffer), record.start >= held.start());
                if record.start >= held.start() {
                    assert!(buffer == bytes_of(*record));
                    held_bytes += buffer.len();
                }
            }
            assert!((held_bytes..=held.room_bytes()).contains(&held.memory_bytes()));
            assert!(held.memory_bytes() <= held_bytes * 5 / 4 + 2 * SEGMENT_BYTES);
            most_held = most_held.max(held_bytes);
        }
        assert!(most_held > PACKED_TOGETHER_BYTES);
        held.clear();
        assert!(held.memory_bytes() == 0 && !live.iter().any(|record| held.has(*record)));
    }
}
