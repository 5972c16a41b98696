//! Trees and lists of their leaves.
//!
//! A leaf's value has one form everywhere outside the hashed nodes: an account is its slim
//! encoding, and a slot is its big-endian bytes without leading zeros.

use std::cmp::Ordering;
use std::ops::Range;

use alloy_primitives::B256;

use crate::{Account, Malformed, Span, precedes};

/// One of the state's trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Tree {
    /// The tree of accounts, whose root is the state's.
    Accounts,
    /// The storage of the account with this key.
    Storage(B256),
}

/// The accounts come first, and then storage by its account's key.
impl Ord for Tree {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Accounts, Self::Accounts) => Ordering::Equal,
            (Self::Accounts, Self::Storage(_)) => Ordering::Less,
            (Self::Storage(_), Self::Accounts) => Ordering::Greater,
            // The derived order would call `memcmp`, and healing does little else than compare trees.
            (Self::Storage(a), Self::Storage(b)) if a == b => Ordering::Equal,
            (Self::Storage(a), Self::Storage(b)) if precedes(a, b) => Ordering::Less,
            (Self::Storage(_), Self::Storage(_)) => Ordering::Greater,
        }
    }
}

impl PartialOrd for Tree {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Tree {
    /// The key of the account whose storage it is.
    #[inline]
    pub fn account(&self) -> Option<B256> {
        match self {
            Self::Accounts => None,
            Self::Storage(account) => Some(*account),
        }
    }

    /// What its leaves are.
    #[inline]
    pub fn kind(&self) -> Kind {
        match self {
            Self::Accounts => Kind::Account,
            Self::Storage(_) => Kind::Slot,
        }
    }
}

/// What a leaf is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A slim account.
    Account,
    /// One to 32 bytes, of which the first is not zero.
    Slot,
}

impl Kind {
    /// Whether `value` is well formed. An empty value never is: it would act as a deletion.
    #[inline(always)]
    pub fn admits(self, value: &[u8]) -> bool {
        match self {
            Self::Account => Account::is_slim(value),
            Self::Slot => matches!(value, [1..=255, rest @ ..] if rest.len() < 32),
        }
    }
}

/// A value at the start of a longer run of bytes.
///
/// Most values have up to 32 bytes, and their lengths are random. A copy of the exact length is a
/// call and a mispredicted branch, which cost more than all else in moving a leaf. With the bytes
/// that follow the value at hand, a fixed 32 can be copied instead.
#[derive(Clone, Copy, Debug, Default)]
pub struct Value<'a> {
    bytes: &'a [u8],
    len: usize,
}

impl<'a> Value<'a> {
    /// The value that lies `at` these indexes of `buffer`.
    #[inline]
    pub fn within(buffer: &'a [u8], at: Range<usize>) -> Self {
        Self { bytes: &buffer[at.start..], len: at.len() }
    }

    /// Takes a value of `len` bytes off the front of `input`.
    #[inline]
    pub fn take(input: &mut &'a [u8], len: usize) -> Result<Self, Malformed> {
        let bytes = *input;
        *input = bytes.get(len..).ok_or(Malformed)?;
        Ok(Self { bytes, len })
    }

    /// The value and all that follows it.
    #[inline]
    pub fn with_rest(self) -> &'a [u8] {
        self.bytes
    }

    /// The value alone.
    #[inline]
    pub fn as_slice(self) -> &'a [u8] {
        &self.bytes[..self.len]
    }

    /// The value and whatever follows it, if 32 bytes hold it and there are as many.
    #[inline]
    pub(crate) fn padded(self) -> Option<&'a [u8; 32]> {
        self.bytes.first_chunk().filter(|_| self.len <= 32)
    }

    /// Copies the value to the start of `out`, which must have room for 32 bytes too, and may get them.
    #[inline(always)]
    pub(crate) fn copy_to(self, out: &mut [u8]) {
        match self.padded() {
            Some(padded) => out[..32].copy_from_slice(padded),
            None => copy_exactly(self.as_slice(), out),
        }
    }

    /// Appends the value alone to `out`.
    #[inline(always)]
    pub fn append_to(self, out: &mut Vec<u8>) {
        let Some(padded) = self.padded() else { return out.extend_from_slice(self.as_slice()) };
        let end = out.len() + self.len;
        out.extend_from_slice(padded);
        out.truncate(end);
    }
}

/// For long values, and the last of a list. If it were inlined, the compiler would join it with the copy of
/// fixed length beside it, and make one call of both.
#[cold]
#[inline(never)]
pub(crate) fn copy_exactly(bytes: &[u8], out: &mut [u8]) {
    out[..bytes.len()].copy_from_slice(bytes);
}

impl<'a> From<&'a [u8]> for Value<'a> {
    #[inline]
    fn from(bytes: &'a [u8]) -> Self {
        Self { bytes, len: bytes.len() }
    }
}

/// A list of keys and values in three allocations, however many there are.
///
/// It promises no order and no form: it also carries what peers claim.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leaves {
    keys: Vec<B256>,
    /// Where each value ends in `values`.
    ends: Vec<u32>,
    values: Vec<u8>,
}

impl Leaves {
    /// An empty list with room for about `bytes` of keys and values.
    pub fn with_capacity(bytes: usize) -> Self {
        let count = bytes / 40;
        Self {
            keys: Vec::with_capacity(count),
            ends: Vec::with_capacity(count),
            values: Vec::with_capacity(bytes / 2),
        }
    }

    /// The list with these keys, whose values lie one after another in `values` and end at `ends`.
    /// `None` if those do not add up.
    pub fn from_parts(keys: Vec<B256>, ends: Vec<u32>, values: Vec<u8>) -> Option<Self> {
        let last_end = ends.last().map_or(0, |end| *end as usize);
        let adds_up = keys.len() == ends.len() && ends.is_sorted() && last_end == values.len();
        adds_up.then_some(Self { keys, ends, values })
    }

    /// Adds a leaf at the end.
    #[inline]
    pub fn push(&mut self, key: B256, value: &[u8]) {
        self.push_value(key, value.into());
    }

    /// The same, and faster.
    #[inline(always)]
    pub fn push_value(&mut self, key: B256, value: Value<'_>) {
        self.keys.push(key);
        value.append_to(&mut self.values);
        self.ends.push(u32::try_from(self.values.len()).expect("a list of leaves is under 4 GiB"));
    }

    /// Adds the leaves that `other` has at these indexes.
    #[inline]
    pub fn extend_from(&mut self, other: &Self, at: Range<usize>) {
        let shift = (self.values.len() as u32).wrapping_sub(other.start(at.start) as u32);
        self.keys.extend_from_slice(&other.keys[at.clone()]);
        self.values.extend_from_slice(other.values(at.clone()));
        assert!(u32::try_from(self.values.len()).is_ok(), "a list of leaves is under 4 GiB");
        self.ends.extend(other.ends[at].iter().map(|end| end.wrapping_add(shift)));
    }

    /// Those of the indexes `at`, whose keys must ascend, that have a key in `span`.
    #[inline]
    pub fn within(&self, at: Range<usize>, span: Span) -> Range<usize> {
        let keys = &self.keys[at.clone()];
        at.start + keys.partition_point(|key| precedes(key, &span.first))
            ..at.start + keys.partition_point(|key| !precedes(&span.last, key))
    }

    /// Keeps the first `len` leaves.
    pub fn truncate(&mut self, len: usize) {
        self.keys.truncate(len);
        self.ends.truncate(len);
        self.values.truncate(self.ends.last().map_or(0, |end| *end as usize));
    }

    /// How many leaves there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// The size of all keys and values.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.keys.len() * 32 + self.values.len()
    }

    /// The size of the keys and values at these indexes.
    #[inline]
    pub fn bytes_at(&self, at: Range<usize>) -> usize {
        at.len() * 32 + self.start(at.end) - self.start(at.start)
    }

    /// All keys.
    #[inline]
    pub fn keys(&self) -> &[B256] {
        &self.keys
    }

    /// The value at `index`.
    #[inline]
    pub fn value(&self, index: usize) -> &[u8] {
        &self.values[self.start(index)..self.ends[index] as usize]
    }

    /// The same, for copying.
    #[inline]
    pub fn value_within(&self, index: usize) -> Value<'_> {
        Value::within(&self.values, self.start(index)..self.ends[index] as usize)
    }

    /// The lengths of the values at these indexes.
    #[inline]
    pub fn lengths(&self, at: Range<usize>) -> impl Iterator<Item = u32> {
        let mut start = self.start(at.start) as u32;
        self.ends[at].iter().map(move |end| end - std::mem::replace(&mut start, *end))
    }

    /// The values at these indexes, for copying.
    #[inline]
    pub(crate) fn values_within(&self, at: Range<usize>) -> impl Iterator<Item = Value<'_>> {
        let values = &self.values[..];
        let mut start = self.start(at.start);
        self.ends[at].iter().map(move |end| {
            let value = Value { bytes: &values[start..], len: *end as usize - start };
            start = *end as usize;
            value
        })
    }

    /// The values at these indexes, one after another.
    pub fn values(&self, at: Range<usize>) -> &[u8] {
        &self.values[self.start(at.start)..self.start(at.end)]
    }

    #[inline]
    fn start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |before| self.ends[before] as usize)
    }

    /// All leaves.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&B256, &[u8])> + Clone {
        self.slice(0..self.len())
    }

    /// The leaves at these indexes.
    pub fn slice(&self, at: Range<usize>) -> impl ExactSizeIterator<Item = (&B256, &[u8])> + Clone {
        at.map(|index| (&self.keys[index], self.value(index)))
    }
}

impl<V: AsRef<[u8]>> FromIterator<(B256, V)> for Leaves {
    fn from_iter<I: IntoIterator<Item = (B256, V)>>(leaves: I) -> Self {
        let mut list = Self::default();
        leaves.into_iter().for_each(|(key, value)| list.push(key, value.as_ref()));
        list
    }
}
