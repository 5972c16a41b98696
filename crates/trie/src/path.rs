//! Places in a tree: the path to a node, and an interval of keys.

use std::cmp::Ordering;
use std::fmt;

use alloy_primitives::{B256, U256};

use crate::Malformed;

/// Up to 64 nibbles leading from a root. Paths sort depth first: a node before those under it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Path {
    /// Zero past `len`.
    bits: B256,
    len: u8,
}

/// For each depth, the bits of a key that come after that many nibbles.
static AFTER: [B256; 65] = {
    let (mut masks, mut depth) = ([B256::ZERO; 65], 64);
    while depth > 0 {
        depth -= 1;
        masks[depth] = masks[depth + 1];
        masks[depth].0[depth / 2] |= 0xf0 >> (depth % 2 * 4);
    }
    masks
};

/// Joins two keys a word at a time. The operators of [`B256`] go byte by byte, and are often compiled so.
#[inline(always)]
fn by_words(a: &B256, b: &B256, join: impl Fn(u64, u64) -> u64) -> B256 {
    let mut joined = B256::ZERO;
    for index in 0..4 {
        let word = |key: &B256| u64::from_ne_bytes(key.as_chunks().0[index]);
        joined.as_chunks_mut().0[index] = join(word(a), word(b)).to_ne_bytes();
    }
    joined
}

/// The nibble of `key` at `depth`.
#[inline]
pub fn nibble(key: &B256, depth: usize) -> u8 {
    (key[depth / 2] >> (4 - depth % 2 * 4)) & 0x0f
}

/// How many leading nibbles two keys share.
#[inline]
pub fn shared_nibbles(a: &B256, b: &B256) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0).enumerate();
    for (index, (a, b)) in words {
        let difference = u64::from_be_bytes(*a) ^ u64::from_be_bytes(*b);
        if difference != 0 {
            return index * 16 + difference.leading_zeros() as usize / 4;
        }
    }
    64
}

/// The first eight bytes of a key, which nearly always decide its order.
#[inline]
pub fn head(key: &B256) -> u64 {
    u64::from_be_bytes(key.as_chunks::<8>().0[0])
}

/// Whether `a` is less than `b`, nearly always by one comparison of words.
#[inline]
pub fn precedes(a: &B256, b: &B256) -> bool {
    head(a) < head(b) || (head(a) == head(b) && a < b)
}

/// The nibbles `from..to` of `key` in Ethereum's hex-prefix encoding, as an extension has them.
pub(crate) fn hex_prefix(key: &B256, from: usize, to: usize) -> impl Iterator<Item = u8> {
    let odd = (to - from) % 2;
    let flags = if odd == 1 { 0x10 | nibble(key, from) } else { 0 };
    let pairs = (from + odd..to).step_by(2).map(|at| nibble(key, at) << 4 | nibble(key, at + 1));
    std::iter::once(flags).chain(pairs)
}

impl Path {
    /// The path to a tree's root.
    pub const ROOT: Self = Self { bits: B256::ZERO, len: 0 };

    /// The first `len` nibbles of `key`, 64 at most.
    #[inline(always)]
    pub fn new(key: &B256, len: usize) -> Self {
        Self { bits: by_words(key, &AFTER[len], |key, after| key & !after), len: len as u8 }
    }

    /// How many nibbles it has.
    #[inline]
    pub fn depth(&self) -> usize {
        self.len.into()
    }

    /// Its nibbles, filled up with zeros: the least key under it.
    #[inline]
    pub fn first_key(&self) -> &B256 {
        &self.bits
    }

    /// Its nibble at `depth`.
    #[inline]
    pub fn nibble(&self, depth: usize) -> u8 {
        nibble(&self.bits, depth)
    }

    /// This path, which must be shorter than a key, and one more nibble.
    #[inline(always)]
    pub fn child(self, nibble: u8) -> Self {
        // All 32 bytes are rewritten. Storing one byte and then copying the whole would stall the
        // processor.
        let everywhere = u64::from(nibble) * 0x1111_1111_1111_1111;
        let placed =
            by_words(&AFTER[self.depth()], &AFTER[self.depth() + 1], |a, b| (a ^ b) & everywhere);
        Self { bits: by_words(&self.bits, &placed, |a, b| a | b), len: self.len + 1 }
    }

    /// Whether `key` lies under it.
    #[inline]
    pub fn covers(&self, key: &B256) -> bool {
        shared_nibbles(&self.bits, key) >= self.depth()
    }

    /// Whether any of `keys`, which ascend, lies under it.
    pub fn covers_any(&self, keys: &[B256]) -> bool {
        let next = keys.partition_point(|key| precedes(key, &self.bits));
        keys.get(next).is_some_and(|key| self.covers(key))
    }

    /// Whether `other` is this path or lies under it.
    #[inline]
    pub fn leads_to(&self, other: &Self) -> bool {
        self.len <= other.len && self.covers(&other.bits)
    }

    /// Whether all keys under it are less than all under `other`.
    #[inline]
    pub fn lies_before(&self, other: &Self) -> bool {
        precedes(&self.bits, &other.bits) && !self.covers(&other.bits)
    }

    /// The keys under it.
    #[inline]
    pub fn span(&self) -> Span {
        Span { first: self.bits, last: by_words(&self.bits, &AFTER[self.depth()], |a, b| a | b) }
    }

    /// Its hex-prefix encoding, by which snap/1 names a node.
    pub fn to_compact(&self) -> Vec<u8> {
        hex_prefix(&self.bits, 0, self.depth()).collect()
    }

    /// This path followed by hex-prefix encoded nibbles, and whether those are flagged as a leaf's.
    pub fn join_compact(mut self, compact: &[u8]) -> Result<(Self, bool), Malformed> {
        let (&flags, rest) = compact.split_first().ok_or(Malformed)?;
        let odd = flags & 0x10 != 0;
        let too_long = self.depth() + usize::from(odd) + rest.len() * 2 > 64;
        if flags >= 0x40 || (!odd && flags & 0x0f != 0) || too_long {
            return Err(Malformed);
        }
        if odd {
            self = self.child(flags & 0x0f);
        }
        let path = rest.iter().fold(self, |path, byte| path.child(byte >> 4).child(byte & 0x0f));
        Ok((path, flags & 0x20 != 0))
    }
}

impl Ord for Path {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let by_head = head(&self.bits).cmp(&head(&other.bits));
        // Nearly all paths end within their first eight bytes.
        if self.len.max(other.len) <= 16 {
            return by_head.then(self.len.cmp(&other.len));
        }
        by_head.then_with(|| (&self.bits, self.len).cmp(&(&other.bits, other.len)))
    }
}

impl PartialOrd for Path {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Path {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("/")?;
        (0..self.depth()).try_for_each(|depth| write!(f, "{:x}", self.nibble(depth)))
    }
}

/// The keys from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Span {
    /// The least key.
    pub first: B256,
    /// The greatest key.
    pub last: B256,
}

impl Span {
    /// Every key.
    pub const ALL: Self = Self { first: B256::ZERO, last: B256::repeat_byte(0xff) };

    /// One key.
    #[inline]
    pub fn only(key: B256) -> Self {
        Self { first: key, last: key }
    }

    /// Whether `key` is in it.
    #[inline]
    pub fn contains(&self, key: &B256) -> bool {
        !precedes(key, &self.first) && !precedes(&self.last, key)
    }

    /// Whether all of `other` is in it.
    #[inline]
    pub fn encloses(&self, other: &Self) -> bool {
        !precedes(&other.first, &self.first) && !precedes(&self.last, &other.last)
    }

    /// Whether any of `other` is in it.
    #[inline]
    pub fn overlaps(&self, other: &Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    /// Its keys that are also in `other`.
    pub fn intersection(&self, other: &Self) -> Option<Self> {
        let first = self.first.max(other.first);
        let last = self.last.min(other.last);
        (first <= last).then_some(Self { first, last })
    }

    /// Its keys that are less than `key`.
    #[inline]
    pub fn before(&self, key: &B256) -> Option<Self> {
        let last = B256::from(U256::from_be_bytes(key.0).checked_sub(U256::ONE)?).min(self.last);
        (self.first <= last).then_some(Self { first: self.first, last })
    }

    /// Its keys that are greater than `key`.
    #[inline]
    pub fn after(&self, key: &B256) -> Option<Self> {
        let first = B256::from(U256::from_be_bytes(key.0).checked_add(U256::ONE)?).max(self.first);
        (first <= self.last).then_some(Self { first, last: self.last })
    }

    /// The share of all keys that it has.
    pub fn share(&self) -> f64 {
        // A download sums hundreds of these at each step, and nearly all are so wide that the rest is lost in rounding.
        let width = head(&self.last).saturating_sub(head(&self.first));
        if width >= 1 << 44 {
            return (width as f64 + 1.0) / 2f64.powi(64);
        }
        let width = U256::from_be_bytes(self.last.0) - U256::from_be_bytes(self.first.0);
        (f64::from(width) + 1.0) / 2f64.powi(256)
    }

    /// Its beginning, which has at least one key and otherwise `share` of all keys, to within an
    /// eighth. It ends at a round key, where large subtrees end, so that no page is cut in two.
    pub fn cut(&self, share: f64) -> Self {
        let width = U256::saturating_from(share * 2f64.powi(256));
        let unit = U256::ONE << width.bit_len().saturating_sub(3);
        let end = U256::from_be_bytes(self.first.0).saturating_add(width - (unit >> 1));
        Self { first: self.first, last: B256::from(end | (unit - U256::ONE)).min(self.last) }
    }
}
