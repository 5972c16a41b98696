//! Packing leaves as they are read, with no list of them in between.
//!
//! A leaf's whole bytes go straight into their strings. Its bits must wait, since the width of a gap
//! depends on all keys of its run. So it leaves a *stub* of eight bytes, and the bits are made of those.

use std::collections::hash_map::Entry;

use alloy_primitives::map::B256Map;
use alloy_rlp::{Encodable, Header};
use larkspur_trie::{SplitKey, Value};

use super::accounts::{FLAG_BITS, Fields, index_width};
use super::bits::{BitWriter, mask};
use super::keys::{HEAD_BITS, HEAD_BYTES, TAIL_BYTES};
use super::slot_numbers::{SLOT_NUMBERS, SlotNumbers};
use super::slots::LENGTH_BITS;
use super::values::Values;

/// What a leaf of a large tree takes in the string of bits, rounded up.
const USUAL_BIT_BYTES: usize = 4;

/// The room before the whole bytes, in which a message's first fields are put in the end: this much, and a part
/// of the capacity for its list of trees.
const FRONT_BYTES: usize = 64;
const FRONT_DIVISOR: usize = 128;

/// A message's buffer is at most this many times its length. A joiner's answers fill about half of theirs, since
/// it allows for more than it expects.
const MAX_BUFFER_FACTOR: usize = 3;

/// The flags of an account.
const HAS_ROOT: u64 = 1;
const HAS_CODE: u64 = 2;

/// The leaves of one range, as they are gathered: one run of accounts, and any number of runs of slots.
pub struct LeafPacker {
    accounts: Stream,
    /// The size of their keys and values.
    account_bytes: usize,
    code_indexes: B256Map<u32>,
    /// For each account that has code, the index of that if an earlier account had it.
    earlier_codes: Vec<Option<u32>>,
    slots: Stream,
    values: Vec<u8>,
    /// The slots that go by their numbers: the index of each, and its number.
    numbered: Vec<(usize, u32)>,
    numbers: &'static SlotNumbers,
    /// Where among the slots each finished run ends.
    run_ends: Vec<usize>,
    run_start: RunStart,
    /// The room at the start of the accounts' bytes, or of the slots' if there can be no accounts.
    front_bytes: usize,
}

/// Leaves in the three strings of a packed range.
#[derive(Clone, Debug)]
pub struct PackedLeaves {
    /// The string of whole bytes in two parts, after `front_bytes` of room. The first can become the message.
    bytes: [Vec<u8>; 2],
    front_bytes: usize,
    bits: Vec<u8>,
    values: Values<Vec<u8>>,
    /// The size of their keys and values.
    pub(crate) unpacked_bytes: usize,
}

struct Stream {
    bytes: Vec<u8>,
    stubs: Vec<Stub>,
}

/// The head of a key, and below that the leaf's flags or the length of its value.
#[derive(Clone, Copy)]
struct Stub(u64);

/// How long the slots' lists were when the open run began.
#[derive(Clone, Copy, Default)]
struct RunStart {
    stubs: usize,
    bytes: usize,
    values: usize,
    numbered: usize,
}

impl std::fmt::Debug for LeafPacker {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("LeafPacker").finish_non_exhaustive()
    }
}

impl LeafPacker {
    /// A packer with room for about this many bytes of keys and values. It takes accounts only if it is given
    /// room for them.
    pub fn with_capacity(account_bytes: Option<usize>, slot_bytes: usize) -> Self {
        let mut accounts = Stream::with_capacity(account_bytes.unwrap_or(0));
        let mut slots = Stream::with_capacity(slot_bytes);
        let first = if account_bytes.is_some() { &mut accounts.bytes } else { &mut slots.bytes };
        let front_bytes = FRONT_BYTES + first.capacity() / FRONT_DIVISOR;
        first.resize(front_bytes, 0);
        Self {
            run_start: RunStart { bytes: slots.bytes.len(), ..RunStart::default() },
            accounts,
            account_bytes: 0,
            code_indexes: B256Map::with_capacity_and_hasher(
                account_bytes.unwrap_or(0) / 512,
                <_>::default(),
            ),
            earlier_codes: Vec::new(),
            slots,
            values: Vec::with_capacity(slot_bytes / 2),
            numbered: Vec::new(),
            numbers: &SLOT_NUMBERS,
            run_ends: Vec::new(),
            front_bytes,
        }
    }

    /// Adds a well-formed account, with or without its storage root, and returns the size of its value as it is sent.
    #[inline(always)]
    pub fn push_account(&mut self, key: SplitKey<'_>, slim: Value<'_>, keeps_root: bool) -> usize {
        let mut fields = Fields::of_well_formed(slim);
        let mut len = slim.as_slice().len();
        if !keeps_root {
            fields.storage_root = None;
            len = fields.slim_len();
        }
        self.push_fields(key, &fields, len);
        len
    }

    /// Adds whatever a peer may be made to claim as an account.
    pub(super) fn push_any_account(&mut self, key: SplitKey<'_>, slim: Value<'_>) {
        let fields = Fields::of(slim).unwrap_or_else(Fields::unreadable);
        self.push_fields(key, &fields, slim.as_slice().len());
    }

    #[inline(always)]
    fn push_fields(&mut self, key: SplitKey<'_>, fields: &Fields<'_>, len: usize) {
        self.account_bytes += 32 + len;
        self.accounts.put_key(key, 0);
        fields.numbers.append_to(&mut self.accounts.bytes);
        let mut flags = 0;
        if let Some(root) = fields.storage_root {
            flags |= HAS_ROOT;
            self.accounts.bytes.extend_from_slice(root);
        }
        if let Some(hash) = fields.code_hash {
            flags |= HAS_CODE;
            self.put_code_hash(hash);
        }
        self.accounts.stubs.push(Stub::new(key, flags));
    }

    fn put_code_hash(&mut self, hash: &[u8; 32]) {
        let known = self.code_indexes.len() as u32;
        match self.code_indexes.entry(hash.into()) {
            Entry::Occupied(entry) => self.earlier_codes.push(Some(*entry.get())),
            Entry::Vacant(entry) => {
                entry.insert(known);
                self.earlier_codes.push(None);
                self.accounts.bytes.extend_from_slice(hash);
            }
        }
    }

    /// Adds a slot to the open run.
    #[inline(always)]
    pub fn push_slot(&mut self, key: SplitKey<'_>, value: Value<'_>) {
        match self.numbers.number(key) {
            Some(number) => self.numbered.push((self.slots.stubs.len(), number)),
            None => self.slots.put_key(key, self.run_start.stubs),
        }
        let length = (value.as_slice().len() as u64).wrapping_sub(1) & mask(LENGTH_BITS);
        self.slots.stubs.push(Stub::new(key, length));
        value.append_to(&mut self.values);
    }

    /// Ends the open run, and counts its slots.
    #[inline]
    pub fn end_run(&mut self) -> usize {
        let stubs = self.slots.stubs.len();
        let count = stubs - self.run_start.stubs;
        self.run_ends.push(stubs);
        self.run_start = RunStart {
            stubs,
            bytes: self.slots.bytes.len(),
            values: self.values.len(),
            numbered: self.numbered.len(),
        };
        count
    }

    /// How many slots the open run has, and the size of their keys and values.
    #[inline(always)]
    pub fn run_size(&self) -> (usize, usize) {
        let count = self.slots.stubs.len() - self.run_start.stubs;
        (count, 32 * count + self.values.len() - self.run_start.values)
    }

    /// Takes back the slots of the open run.
    pub fn clear_run(&mut self) {
        self.slots.stubs.truncate(self.run_start.stubs);
        self.slots.bytes.truncate(self.run_start.bytes);
        self.values.truncate(self.run_start.values);
        self.numbered.truncate(self.run_start.numbered);
    }

    /// Makes the string of bits, for the accounts and for the runs that have been ended.
    pub fn finish(self) -> PackedLeaves {
        let leaves = self.accounts.stubs.len() + self.slots.stubs.len();
        let mut bits = BitWriter::with_capacity(USUAL_BIT_BYTES * leaves);
        self.put_account_bits(&mut bits);
        self.put_slot_bits(&mut bits);
        let mut bytes = [self.accounts.bytes, self.slots.bytes];
        if bytes[0].is_empty() {
            bytes.swap(0, 1);
        }
        PackedLeaves {
            unpacked_bytes: self.account_bytes + 32 * self.slots.stubs.len() + self.values.len(),
            bytes,
            front_bytes: self.front_bytes,
            bits: bits.finish(),
            values: Values::Plain(self.values),
        }
    }

    fn put_account_bits(&self, bits: &mut BitWriter) {
        let stubs = &self.accounts.stubs[..];
        bits.put_number(stubs.len() as u32);
        let width = put_width(stubs, bits);
        let mut earlier_codes = self.earlier_codes.iter();
        let mut known = 0;
        for (index, stub) in stubs.iter().enumerate() {
            match index.checked_sub(1) {
                Some(before) => {
                    let (high, field) = stub.code(stubs[before], width);
                    bits.put_unary_and(high, field, width + FLAG_BITS);
                }
                None => bits.put(stub.more(), FLAG_BITS),
            }
            if stub.more() & HAS_CODE == 0 {
                continue;
            }
            let earlier = earlier_codes.next().copied().flatten();
            bits.put_flag(earlier.is_some());
            match earlier {
                Some(index) => bits.put(index.into(), index_width(known)),
                None => known += 1,
            }
        }
    }

    fn put_slot_bits(&self, bits: &mut BitWriter) {
        let stubs = &self.slots.stubs[..];
        let mut numbered = self.numbered.iter().peekable();
        let mut start = 0;
        for &end in &self.run_ends {
            let width = put_width(&stubs[start..end], bits);
            let mut at = start;
            while at < end {
                let next = numbered.next_if(|(index, _)| *index < end);
                let keyed_end = next.map_or(end, |(index, _)| *index);
                bits.put_number((keyed_end - at) as u32);
                if at < keyed_end {
                    if at == start {
                        bits.put(stubs[at].more(), LENGTH_BITS);
                        at += 1;
                    }
                    let pairs = stubs[at - 1..].iter().zip(&stubs[at..keyed_end]);
                    let codes = pairs.map(move |(before, stub)| stub.code(*before, width));
                    bits.put_all(codes, width + LENGTH_BITS);
                }
                if let Some(&(index, number)) = next {
                    bits.put_number(number);
                    bits.put(stubs[index].more(), LENGTH_BITS);
                }
                at = keyed_end + 1;
            }
            start = end;
        }
    }
}

impl PackedLeaves {
    pub(crate) fn compress_values(&mut self) {
        self.values.compress();
    }

    pub(crate) fn has_compressed_values(&self) -> bool {
        matches!(self.values, Values::Compressed(_))
    }

    /// The length of its three strings, encoded.
    pub(crate) fn length(&self) -> usize {
        let others = self.bits.as_slice().length() + self.values.length();
        self.first_header().length_with_payload() + others
    }

    /// No leaf has a single whole byte, which would be its own RLP.
    fn first_header(&self) -> Header {
        let payload_length = self.bytes[0].len() + self.bytes[1].len() - self.front_bytes;
        Header { list: false, payload_length }
    }

    /// A buffer that ends with `before`, its strings and `after`, and where in it those start. There are at least
    /// `spare_bytes` on either side.
    ///
    /// The whole bytes stay where they were written, unless they have too little room before them. Or unless
    /// they have much too much after them, since a message that waits is charged for all of its buffer.
    pub(crate) fn between(
        self,
        before: &[u8],
        after: &[u8],
        spare_bytes: usize,
    ) -> (Vec<u8>, usize) {
        let needed_bytes = before.len() + self.length() + after.len() + 2 * spare_bytes;
        let mut front = before.to_vec();
        self.first_header().encode(&mut front);
        let [mut buffer, second] = self.bytes;
        let mut start = self.front_bytes.saturating_sub(front.len());
        let fitting = start + needed_bytes..MAX_BUFFER_FACTOR * needed_bytes;
        if start >= spare_bytes && fitting.contains(&buffer.capacity()) {
            buffer[start..self.front_bytes].copy_from_slice(&front);
        } else {
            let first = std::mem::replace(&mut buffer, Vec::with_capacity(needed_bytes));
            start = spare_bytes;
            buffer.resize(start, 0);
            buffer.extend_from_slice(&front);
            buffer.extend_from_slice(&first[self.front_bytes..]);
        }
        buffer.extend_from_slice(&second);
        self.bits.as_slice().encode(&mut buffer);
        self.values.encode(&mut buffer);
        buffer.extend_from_slice(after);
        (buffer, start)
    }
}

impl Stream {
    fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), stubs: Vec::with_capacity(bytes / 32) }
    }

    /// Writes the whole bytes of a key. The first of a run, which has index `first`, goes with its head.
    #[inline(always)]
    fn put_key(&mut self, key: SplitKey<'_>, first: usize) {
        if self.stubs.len() == first {
            self.bytes.extend_from_slice(&key.head.to_be_bytes()[..HEAD_BYTES]);
        }
        // The fourth byte of the first store is written over by the second.
        let start = (key.head as u32) << 8;
        self.bytes.extend_from_slice(&[0; TAIL_BYTES]);
        let room = self.bytes.last_chunk_mut::<TAIL_BYTES>().expect("it was just added");
        room[..4].copy_from_slice(&start.to_be_bytes());
        room[8 - HEAD_BYTES..].copy_from_slice(key.tail);
    }
}

impl Stub {
    const MORE_BITS: u32 = u64::BITS - HEAD_BITS;

    #[inline(always)]
    fn new(key: SplitKey<'_>, more: u64) -> Self {
        Self(key.head & !mask(Self::MORE_BITS) | more)
    }

    #[inline(always)]
    fn more(self) -> u64 {
        self.0 & mask(u8::BITS)
    }

    /// It wraps around, so that any order of keys can be written.
    #[inline(always)]
    fn gap_after(self, previous: Self) -> u64 {
        self.0.wrapping_sub(previous.0 & !mask(Self::MORE_BITS)) >> Self::MORE_BITS
    }

    /// The high part of its gap, and a field with the low `width` bits of that and then its own.
    #[inline(always)]
    fn code(self, previous: Self, width: u32) -> (u64, u64) {
        let gap = self.gap_after(previous);
        (gap >> width, self.more() << width | gap & mask(width))
    }
}

/// Chooses how many low bits of each gap in `run` are sent as they are, and writes that.
#[inline(always)]
fn put_width(run: &[Stub], bits: &mut BitWriter) -> u32 {
    if run.len() < 2 {
        return 0;
    }
    let total: u64 = run.iter().zip(&run[1..]).map(|(a, b)| b.gap_after(*a)).sum();
    let width = (total / (run.len() as u64 - 1)).max(1).ilog2();
    bits.put_number(HEAD_BITS - 1 - width);
    width
}
