//! The difference between two states of a page. A delta on disk leads from a page's base to its
//! present state, and a *revert* in memory leads back from one state to the one before.
//!
//! Each change is a key and a value, which is empty for a deletion. An account's change ends with
//! the changes to its inline storage, in the same form.

use std::cmp::Ordering;
use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Kind, Malformed, Path, SplitKey, Value, precedes};

use super::entry::{Entry, Extent, INLINE, count_before, pack, unpack_inline};
use super::scan::Run;
use crate::codec::{put_bytes, put_number, require, take, take_bytes, take_hash};

/// Appends the changes that turn `from` into `to`. The values of both are in `buffer`.
pub(crate) fn encode_changes(
    kind: Kind,
    buffer: &[u8],
    (mut from, mut to): (&[Entry], &[Entry]),
    out: &mut Vec<u8>,
) -> Result<(), Malformed> {
    loop {
        // A buffer holds each value once, so entries with the same extents are the same leaf.
        let is_same = |(a, b): &(&Entry, &Entry)| (a.value, a.slots) == (b.value, b.slots);
        let same = from.iter().zip(to).take_while(is_same).count();
        from = &from[same..];
        to = &to[same..];
        let order = match (from.first(), to.first()) {
            (None, None) => return Ok(()),
            (Some(old), Some(new)) => old.key.cmp(&new.key),
            (Some(_), None) => Ordering::Less,
            (None, Some(_)) => Ordering::Greater,
        };
        let old = if order.is_le() { from.split_off_first() } else { None };
        let new = if order.is_ge() { to.split_off_first() } else { None };
        encode_change(kind, buffer, old, new, out)?;
    }
}

fn encode_change(
    kind: Kind,
    buffer: &[u8],
    old: Option<&Entry>,
    new: Option<&Entry>,
    out: &mut Vec<u8>,
) -> Result<(), Malformed> {
    let extents =
        |entry: Option<&Entry>| entry.map_or_else(Default::default, |it| (it.value, it.slots));
    let (old_value, old_slots) = extents(old);
    let (value, slots) = extents(new);
    let same_slots = old_slots.of(buffer) == slots.of(buffer);
    let Some(Entry { key, .. }) = new.or(old) else { return Ok(()) };
    if same_slots && old_value.of(buffer) == value.of(buffer) {
        return Ok(());
    }
    out.extend_from_slice(&key.0);
    put_bytes(value.of(buffer), out);
    if kind == Kind::Account {
        let start = out.len();
        out.push(0);
        if !same_slots && new.is_some() {
            encode_inline_changes(old_slots.within(buffer), slots.within(buffer), out)?;
            set_length(start, out);
        }
    }
    Ok(())
}

/// Appends the changes that turn some inline storage into another. Neither is decoded.
fn encode_inline_changes(
    from: Value<'_>,
    to: Value<'_>,
    out: &mut Vec<u8>,
) -> Result<(), Malformed> {
    let mut put = |key: SplitKey<'_>, value: &[u8]| {
        out.extend_from_slice(&key.join().0);
        put_bytes(value, out);
    };
    let mut from = Run::of(&Path::ROOT, from);
    let mut to = Run::of(&Path::ROOT, to);
    let mut next_old = from.next(Kind::Slot)?;
    while let Some(new) = to.next(Kind::Slot)? {
        let mut is_same = false;
        while let Some(old) = next_old.take_if(|old| !new.key.precedes(old.key)) {
            if old.key == new.key {
                is_same = old.value.as_slice() == new.value.as_slice();
            } else {
                put(old.key, &[]);
            }
            next_old = from.next(Kind::Slot)?;
        }
        if !is_same {
            put(new.key, new.value.as_slice());
        }
    }
    while let Some(old) = next_old {
        put(old.key, &[]);
        next_old = from.next(Kind::Slot)?;
    }
    Ok(())
}

/// Puts the length of all that follows the byte at `start` of `out` in the place of that byte.
fn set_length(start: usize, out: &mut Vec<u8>) {
    let len = out.len() - start - 1;
    if len < 0x80 {
        out[start] = len as u8;
    } else {
        let mut number = Vec::new();
        put_number(len, &mut number);
        out.splice(start..=start, number);
    }
}

/// The entries after the changes that fill `range` of `buffer`. `note` is shown the key of each.
pub(super) fn apply_changes(
    kind: Kind,
    buffer: &mut Vec<u8>,
    mut entries: &[Entry],
    mut range: Range<usize>,
    note: &mut dyn FnMut(&B256),
) -> Result<Vec<Entry>, Malformed> {
    let mut merged = Vec::with_capacity((entries.len() + range.len() / 32).next_power_of_two());
    let mut last = None;
    while !range.is_empty() {
        let Entry { key, value, slots: nested } = take_change(kind, buffer, &mut range)?;
        require(last.replace(key).is_none_or(|last| precedes(&last, &key)))?;
        note(&key);
        let before;
        (before, entries) = entries.split_at(count_before(entries, &key));
        merged.extend_from_slice(before);
        let old = entries.first().filter(|old| old.key == key);
        entries = &entries[usize::from(old.is_some())..];
        if value.is_empty() {
            continue;
        }
        require(kind.admits(value.of(buffer)))?;
        let mut slots = old.map_or_else(Extent::default, |old| old.slots);
        if !nested.is_empty() {
            let old = unpack_inline(buffer, slots.range())?;
            let new = apply_changes(Kind::Slot, buffer, &old, nested.range(), &mut |_| {})?;
            let mut packed = Vec::with_capacity(slots.range().len() + nested.range().len());
            pack(INLINE, buffer, &new, &mut packed);
            slots = Extent::append(&packed, buffer);
        }
        merged.push(Entry { key, value, slots });
    }
    merged.extend_from_slice(entries);
    Ok(merged)
}

/// Takes the changes whose keys come `before` some key off the front of `changes`.
#[inline(always)]
pub(super) fn take_changes<'a>(
    kind: Kind,
    changes: &mut &'a [u8],
    before: impl Fn(&B256) -> bool,
) -> Result<&'a [u8], Malformed> {
    let all = *changes;
    while first_key(changes).is_some_and(&before) {
        Change::take(kind, changes)?;
    }
    Ok(&all[..all.len() - changes.len()])
}

/// The key of the first of `changes`.
#[inline(always)]
pub(super) fn first_key(changes: &[u8]) -> Option<&B256> {
    changes.first_chunk::<32>().map(Into::into)
}

/// One change, among the bytes that it was read from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Change<'a> {
    pub key: &'a B256,
    /// Empty for a deletion.
    pub value: &'a [u8],
    /// The changes to an account's inline storage.
    pub nested: &'a [u8],
}

impl<'a> Change<'a> {
    #[inline(always)]
    pub(super) fn take(kind: Kind, rest: &mut &'a [u8]) -> Result<Self, Malformed> {
        let key = take(rest, size_of::<B256>())?.try_into().map_err(|_| Malformed)?;
        let value = take_bytes(rest)?;
        let nested = if kind == Kind::Account { take_bytes(rest)? } else { &[] };
        Ok(Self { key, value, nested })
    }
}

/// The first change in `range`, as an entry whose `slots` are the nested changes.
fn take_change(kind: Kind, buffer: &[u8], range: &mut Range<usize>) -> Result<Entry, Malformed> {
    let mut rest = &buffer[range.clone()];
    let key = take_hash(&mut rest)?;
    let len = take_bytes(&mut rest)?.len();
    let value = Extent::before(rest, range.end, len);
    let len = if kind == Kind::Account { take_bytes(&mut rest)?.len() } else { 0 };
    range.start = range.end - rest.len();
    Ok(Entry { key, value, slots: Extent::before(rest, range.end, len) })
}
