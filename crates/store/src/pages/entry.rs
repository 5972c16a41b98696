//! The leaves of a decoded page, and their packed form.
//!
//! Leaves are packed as [`Packer`] does it. An account is followed by the length of its inline
//! storage and by those slots, packed in turn.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Kind, Leaves, Malformed, Packer, Path, Unpacker, Value, head, precedes};

use crate::codec::{put_bytes, put_bytes_with, put_number, require, take_bytes};

/// A low guess at the size of a packed leaf, for sizing the list that leaves are decoded into.
pub(super) const TYPICAL_LEAF_BYTES: usize = 40;

/// How inline storage is packed.
pub(super) const INLINE: (Kind, &Path) = (Kind::Slot, &Path::ROOT);

/// Some bytes of a page's buffer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Extent {
    at: u32,
    len: u32,
}

impl Extent {
    /// The `len` bytes that end where `rest` starts, in a part of the buffer that ends at `end`.
    #[inline]
    pub(super) fn before(rest: &[u8], end: usize, len: usize) -> Self {
        Self { at: (end - rest.len() - len) as u32, len: len as u32 }
    }

    /// Appends `bytes` to `buffer`.
    #[inline]
    pub(super) fn append(bytes: &[u8], buffer: &mut Vec<u8>) -> Self {
        buffer.extend_from_slice(bytes);
        Self::before(&[], buffer.len(), bytes.len())
    }

    /// Takes its first `len` bytes away.
    #[inline]
    pub(super) fn split_off(&mut self, len: usize) -> Self {
        let first = Self { at: self.at, len: len as u32 };
        *self = Self { at: self.at + first.len, len: self.len - first.len };
        first
    }

    #[inline]
    pub(super) fn range(self) -> Range<usize> {
        self.at as usize..self.at as usize + self.len as usize
    }

    #[inline]
    pub(super) fn of(self, buffer: &[u8]) -> &[u8] {
        &buffer[self.range()]
    }

    /// The same, for copying.
    #[inline]
    pub(super) fn within(self, buffer: &[u8]) -> Value<'_> {
        Value::within(buffer, self.range())
    }

    pub(super) fn is_empty(self) -> bool {
        self.len == 0
    }
}

/// A leaf, with its value in a page's buffer. The buffer only grows, so the entries of an earlier
/// state of the page stay valid, and can be compared with the present ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub key: B256,
    pub(super) value: Extent,
    /// An account's inline storage.
    pub(super) slots: Extent,
}

impl Entry {
    /// The size of its key and value.
    #[inline]
    pub(crate) fn leaf_bytes(&self) -> usize {
        32 + self.value.len as usize
    }

    /// The size of its inline storage, packed.
    #[inline]
    pub(crate) fn inline_bytes(&self) -> usize {
        self.slots.len as usize
    }
}

/// By how much the leaves, with their inline storage, have grown `from` one list `to` another.
pub(super) fn grown_bytes(from: &[Entry], to: &[Entry]) -> i64 {
    let bytes = |entries: &[Entry]| -> usize {
        entries.iter().map(|entry| entry.leaf_bytes() + entry.inline_bytes()).sum()
    };
    bytes(to) as i64 - bytes(from) as i64
}

/// How many of `entries` come before `key`.
#[inline]
pub(super) fn count_before(entries: &[Entry], key: &B256) -> usize {
    entries.partition_point(|entry| precedes(&entry.key, key))
}

/// Decodes the packed leaves under `path` that fill `range` of `buffer`, and adds them to `entries`.
///
/// A checksum does not show that a record was right when it was written. Hashing and serving rely on
/// keys that ascend and values that are well formed, so those are checked here.
pub(super) fn unpack(
    (kind, path): (Kind, &Path),
    buffer: &[u8],
    range: Range<usize>,
    entries: &mut Vec<Entry>,
) -> Result<(), Malformed> {
    let end = range.end;
    let mut rest = &buffer[range];
    let mut unpacker = Unpacker::after(head(path.first_key()));
    let first = entries.len();
    while !rest.is_empty() {
        let (key, value) = unpacker.unpack(kind, &mut rest)?;
        let value = value.as_slice();
        require(kind.admits(value) && entries.last().is_none_or(|last| precedes(&last.key, &key)))?;
        let value = Extent::before(rest, end, value.len());
        let slots = if kind == Kind::Account { take_bytes(&mut rest)?.len() } else { 0 };
        entries.push(Entry { key, value, slots: Extent::before(rest, end, slots) });
    }
    #[cfg(test)]
    super::work::count_decoded(entries.len() - first);
    require(lie_under(path, &entries[first..]))
}

/// Whether all of the ascending `entries` lie under `path`.
pub(super) fn lie_under(path: &Path, entries: &[Entry]) -> bool {
    [entries.first(), entries.last()].into_iter().flatten().all(|entry| path.covers(&entry.key))
}

/// Decodes inline storage.
pub(super) fn unpack_inline(buffer: &[u8], range: Range<usize>) -> Result<Vec<Entry>, Malformed> {
    let mut entries = Vec::with_capacity(range.len() / TYPICAL_LEAF_BYTES + 1);
    unpack(INLINE, buffer, range, &mut entries).map(|()| entries)
}

/// Appends `entries`, which lie under `path` and whose values are in `buffer`, to `out`.
pub(super) fn pack(
    (kind, path): (Kind, &Path),
    buffer: &[u8],
    entries: &[Entry],
    out: &mut Vec<u8>,
) {
    let Some(first) = entries.first() else { return };
    let mut packer = Packer::under(kind, path, &first.key);
    for Entry { key, value, slots } in entries {
        packer.pack(key, value.within(buffer), out);
        if kind == Kind::Account {
            put_bytes(slots.of(buffer), out);
        }
    }
}

/// Appends the slots at these indexes, which lie under `path`, to `out`.
#[inline]
pub(crate) fn pack_slots(path: &Path, slots: &Leaves, at: Range<usize>, out: &mut Vec<u8>) {
    if let Some(first) = slots.keys()[at.clone()].first() {
        Packer::under(Kind::Slot, path, first).pack_all(slots, at, out);
    }
}

/// The same for one account or more. `inline` gives the inline storage of the one at an index.
#[inline]
pub(super) fn pack_accounts<'a>(
    path: &Path,
    accounts: &Leaves,
    at: Range<usize>,
    mut inline: impl FnMut(usize) -> Option<(&'a Leaves, Range<usize>)>,
    out: &mut Vec<u8>,
) {
    let mut packer = Packer::under(Kind::Account, path, &accounts.keys()[at.start]);
    for index in at {
        packer.pack(&accounts.keys()[index], accounts.value_within(index), out);
        match inline(index) {
            Some((slots, at)) => {
                put_bytes_with(out, |out| pack_slots(&Path::ROOT, slots, at, out));
            }
            None => put_number(0, out),
        }
    }
}
