//! Reading a page's leaves in order, in one pass over its records. This is what serving a join comes to.
//!
//! Nothing is decoded into a [`Page`](super::Page), and the hashes are passed over. The changes of the
//! delta and of any reverts are merged in on the way. As when a page is decoded, no leaf is shown
//! that is malformed or out of order.

mod find;

use alloy_primitives::B256;
use larkspur_trie::{Kind, Leaves, Malformed, Path, Unpacker, Value, head, precedes};

use super::record::{Heading, RawPage};
use crate::codec::{require, take, take_byte, take_bytes, take_number};

/// A leaf, among the bytes that it was read from.
struct Leaf<'a> {
    key: B256,
    value: Value<'a>,
    slots: InlineSlots<'a>,
}

/// All the slots of a small storage tree, which lie beside their account.
#[derive(Clone, Copy, Debug, Default)]
pub struct InlineSlots<'a> {
    packed: Value<'a>,
    /// The changes to their account, in the order in which they apply.
    changes: &'a [Change<'a>],
}

impl InlineSlots<'_> {
    /// Appends them to `leaves`.
    pub fn append_to(&self, leaves: &mut Leaves) -> crate::Result<()> {
        let changes = sorted_changes(Kind::Slot, self.changes.iter().map(|it| it.nested))?;
        Ok(append_slots(Runs::one(self.packed), &changes, &B256::ZERO, leaves)?)
    }

    /// Whether there are certainly none.
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.packed.as_slice().is_empty() && self.changes.iter().all(|it| it.nested.is_empty())
    }
}

/// One of the [changes](super::changes) of a delta or a revert.
#[derive(Clone, Copy, Debug)]
struct Change<'a> {
    key: &'a B256,
    /// Empty for a deletion.
    value: &'a [u8],
    /// The changes to an account's inline storage.
    nested: &'a [u8],
}

/// The changes of all `layers` by key, and those of one key in the order of the layers.
fn sorted_changes<'a>(
    kind: Kind,
    layers: impl Iterator<Item = &'a [u8]>,
) -> Result<Vec<Change<'a>>, Malformed> {
    let mut changes = Vec::new();
    for mut rest in layers {
        changes.reserve(rest.len() / size_of::<B256>());
        while !rest.is_empty() {
            let key = take(&mut rest, size_of::<B256>())?.try_into().map_err(|_| Malformed)?;
            let value = take_bytes(&mut rest)?;
            let nested = if kind == Kind::Account { take_bytes(&mut rest)? } else { &[] };
            changes.push(Change { key, value, nested });
        }
    }
    changes.sort_by_key(|change| change.key);
    Ok(changes)
}

/// The leaves of a page, from its records and the reverts that lead back to some version.
pub(crate) struct PageLeaves<'a> {
    path: Path,
    runs: Runs<'a>,
    changes: Vec<Change<'a>>,
}

impl<'a> PageLeaves<'a> {
    pub(crate) fn new(
        kind: Kind,
        raw: &'a RawPage,
        reverts: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Self, Malformed> {
        let changes = sorted_changes(kind, [raw.changes()?].into_iter().chain(reverts))?;
        let mut base = raw.base();
        let path = Heading::take(&mut base)?.path;
        Ok(Self { path, runs: Runs::of(&path, base), changes })
    }

    /// Inline storage that has no changes.
    pub(crate) fn of_inline(packed: &'a [u8]) -> Self {
        Self { path: Path::ROOT, runs: Runs::one(packed.into()), changes: Vec::new() }
    }

    /// Appends its slots from the key `from` on.
    pub(crate) fn append_slots(self, from: &B256, out: &mut Leaves) -> Result<(), Malformed> {
        let start = out.len();
        append_slots(self.runs, &self.changes, from, out)?;
        let keys = &out.keys()[start..];
        require(keys.first().into_iter().chain(keys.last()).all(|key| self.path.covers(key)))
    }

    /// Shows `visit` its accounts from the key `from` on, until that returns false. So does this then.
    #[inline]
    pub(crate) fn scan_accounts(
        self,
        from: &B256,
        mut visit: impl FnMut(&B256, Value<'_>, &InlineSlots<'_>) -> bool,
    ) -> Result<bool, Malformed> {
        let mut runs = self.runs;
        let mut changes = &self.changes[..];
        let mut last = None::<B256>;
        while let Some(leaf) = next_leaf(Kind::Account, &mut runs, &mut changes)? {
            require(last.as_ref().is_none_or(|last| precedes(last, &leaf.key)))?;
            require(self.path.covers(&leaf.key) && Kind::Account.admits(leaf.value.as_slice()))?;
            last = Some(leaf.key);
            if !precedes(&leaf.key, from) && !visit(&leaf.key, leaf.value, &leaf.slots) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn append_slots<'a>(
    mut runs: Runs<'a>,
    mut changes: &'a [Change<'a>],
    from: &B256,
    out: &mut Leaves,
) -> Result<(), Malformed> {
    let start = out.len();
    loop {
        let after = head(out.keys()[start..].last().unwrap_or(from));
        let before = changes.first().map_or(u64::MAX, |change| head(change.key));
        runs.append_between(after, before, out)?;
        if runs.is_at_end() && changes.is_empty() {
            return Ok(());
        }
        if let Some(Leaf { key, value, .. }) = next_leaf(Kind::Slot, &mut runs, &mut changes)? {
            require(out.keys()[start..].last().is_none_or(|last| precedes(last, &key)))?;
            require(Kind::Slot.admits(value.as_slice()))?;
            if !precedes(&key, from) {
                out.push_value(key, value);
            }
        }
    }
}

/// Takes the first leaf of what `changes` make of `runs`.
#[inline(always)]
fn next_leaf<'a>(
    kind: Kind,
    runs: &mut Runs<'a>,
    changes: &mut &'a [Change<'a>],
) -> Result<Option<Leaf<'a>>, Malformed> {
    while let Some(&Change { key, .. }) = changes.first() {
        let mut ahead = *runs;
        let mut packed = Value::default();
        match ahead.next(kind)? {
            Some(old) if precedes(&old.key, key) => break,
            Some(old) if old.key == *key => (*runs, packed) = (ahead, old.slots.packed),
            _ => {}
        }
        let mut own;
        (own, *changes) = changes.split_at(changes.iter().take_while(|it| it.key == key).count());
        if let Some(deletion) = own.iter().rposition(|change| change.value.is_empty()) {
            own = &own[deletion + 1..];
            packed = Value::default();
        }
        if let Some(last) = own.last() {
            let slots = InlineSlots { packed, changes: own };
            // Copied in the two parts that an unpacked key has, so that the compiler keeps keys in
            // registers on both paths.
            let mut copy = B256::ZERO;
            copy[..8].copy_from_slice(&head(key).to_be_bytes());
            copy[8..].copy_from_slice(&key[8..]);
            return Ok(Some(Leaf { key: copy, value: last.value.into(), slots }));
        }
    }
    runs.next(kind)
}

/// The packed leaves of a base, one small subtree after another.
#[derive(Clone, Copy)]
struct Runs<'a> {
    /// All that follows the last leaf, so that a value can be copied with the bytes after it.
    rest: &'a [u8],
    /// How long `rest` is at the end of this run, and at the end of the last.
    after_run: usize,
    after_all: usize,
    unpacker: Unpacker,
    /// The depth of the page's path, and the first eight bytes of that.
    depth: usize,
    head: u64,
}

impl<'a> Runs<'a> {
    fn of(path: &Path, base: &'a [u8]) -> Self {
        let depth = path.depth();
        let head = head(path.first_key());
        let unpacker = Unpacker::default();
        Self { rest: base, after_run: base.len(), after_all: 0, unpacker, depth, head }
    }

    #[inline]
    fn one(packed: Value<'a>) -> Self {
        let rest = packed.with_rest();
        let after_all = rest.len() - packed.as_slice().len();
        let unpacker = Unpacker::default();
        Self { rest, after_run: after_all, after_all, unpacker, depth: 0, head: 0 }
    }

    fn is_at_end(&self) -> bool {
        self.rest.len() == self.after_all
    }

    /// Appends slots for as long as they are well formed, and the heads of their keys ascend from
    /// `after` and stay `before`. Nearly all go this way, in a loop that is kept small for that.
    #[inline(never)]
    fn append_between(
        &mut self,
        mut after: u64,
        before: u64,
        out: &mut Leaves,
    ) -> Result<(), Malformed> {
        loop {
            let mut rest = self.rest;
            let mut unpacker = self.unpacker;
            while rest.len() > self.after_run {
                let mut ahead = rest;
                let (key, value) = unpacker.unpack(Kind::Slot, &mut ahead)?;
                if head(&key) <= after || head(&key) >= before || value.as_slice()[0] == 0 {
                    // The unpacker has moved on to this key. It can still unpack that key again, since
                    // the prefix that it keeps is the key's own.
                    self.rest = rest;
                    self.unpacker = unpacker;
                    return Ok(());
                }
                out.push_value(key, value);
                rest = ahead;
                after = head(&key);
            }
            self.rest = rest;
            if !self.next_run()? {
                return Ok(());
            }
        }
    }

    #[inline(always)]
    fn next(&mut self, kind: Kind) -> Result<Option<Leaf<'a>>, Malformed> {
        if self.rest.len() <= self.after_run && !self.next_run()? {
            return Ok(None);
        }
        let (key, value) = self.unpacker.unpack(kind, &mut self.rest)?;
        let mut slots = InlineSlots::default();
        if kind == Kind::Account {
            let len = take_number(&mut self.rest)? as usize;
            slots.packed = Value::take(&mut self.rest, len)?;
        }
        Ok(Some(Leaf { key, value, slots }))
    }

    /// Reads a small subtree's path, node and length. A run has few leaves, so this is done without
    /// making a `Path`, which takes as long as unpacking two of them.
    #[inline(always)]
    fn next_run(&mut self) -> Result<bool, Malformed> {
        require(self.rest.len() == self.after_run)?;
        if self.is_at_end() {
            return Ok(false);
        }
        let depth = usize::from(take_byte(&mut self.rest)?);
        let shared = self.depth / 2;
        let own = take(&mut self.rest, depth.div_ceil(2).wrapping_sub(shared))?;
        let mut head = self.head;
        for (at, byte) in (shared..8).zip(own) {
            head |= u64::from(*byte) << (56 - 8 * at);
        }
        self.unpacker = Unpacker::after(head);
        if depth != self.depth {
            take_bytes(&mut self.rest)?;
        }
        let len = take_number(&mut self.rest)? as usize;
        self.after_run = self.rest.len().checked_sub(len).ok_or(Malformed)?;
        Ok(true)
    }
}
