//! Changing single leaves of a packed run and its changes, without decoding either. The run is a section or inline storage.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Hashed, Hasher, Kind, Leaves, Malformed, Parts, Path, Value, precedes};

use crate::codec::require;
use crate::pages::changes::{Change, first_key, take_changes};
use crate::pages::entry::pack_slots;
use crate::pages::scan::{PageLeaves, Run};

/// What a run and its changes have at one key. A value is empty where there is no leaf.
#[derive(Clone, Copy)]
pub(crate) struct Found<'a> {
    pub key: &'a B256,
    pub value: &'a [u8],
    base_value: &'a [u8],
    /// An account's inline storage in the run, and the changes to that.
    base_slots: Value<'a>,
    nested: &'a [u8],
    /// The changes between the key that was found before and this one, and all after this one.
    before: &'a [u8],
    after: &'a [u8],
}

impl<'a> Found<'a> {
    /// Takes all `changes` up to that of `key`.
    #[inline(always)]
    pub(super) fn of(
        kind: Kind,
        key: &'a B256,
        mut run: Run<'a>,
        changes: &mut &'a [u8],
    ) -> Result<Self, Malformed> {
        let (mut base_value, mut base_slots) = (&[][..], Value::default());
        while let Some(leaf) = run.next(kind)? {
            if !leaf.key.precedes(key.into()) {
                if leaf.key == key.into() {
                    (base_value, base_slots) = (leaf.value.as_slice(), leaf.slots.packed);
                }
                break;
            }
        }
        let before = take_changes(kind, changes, |other| precedes(other, key))?;
        let Change { value, nested, .. } = match first_key(changes) == Some(key) {
            true => Change::take(kind, changes)?,
            false => Change { key, value: base_value, nested: &[] },
        };
        require(value.is_empty() || kind.admits(value))?;
        Ok(Self { key, value, base_value, base_slots, nested, before, after: changes })
    }

    /// Whether it is an account that has been deleted with inline storage, which its base still has.
    pub(crate) fn has_deleted_slots(&self) -> bool {
        self.value.is_empty() && !self.base_slots.as_slice().is_empty()
    }
}

/// A leaf's new value, which is empty for a deletion.
pub(crate) struct LeafEdit<'a> {
    pub found: &'a Found<'a>,
    pub value: &'a [u8],
    /// If an account's inline storage is edited too, that edit and the lists that it is in.
    pub inline: Option<(&'a InlineEdit, &'a InlineEdits)>,
}

/// By how much edits have made leaves grow: their keys and values, and the packed form of their inline storage.
#[derive(Clone, Copy, Default)]
pub(super) struct Growth {
    pub leaf_bytes: i64,
    pub inline_bytes: i64,
}

/// Appends all changes that a run has after the ascending `edits` to `changes`, and those that undo the edits to `revert`.
#[inline(always)]
pub(super) fn put_edits<'a>(
    kind: Kind,
    edits: impl Iterator<Item = LeafEdit<'a>>,
    changes: &mut Vec<u8>,
    revert: &mut Vec<u8>,
) -> Growth {
    let leaf_bytes = |value: &[u8]| if value.is_empty() { 0 } else { 32 + value.len() as i64 };
    let mut growth = Growth::default();
    let mut after = &[][..];
    for LeafEdit { found, value, inline } in edits {
        let key = found.key;
        let (mut nested, mut nested_revert) = (found.nested, &[][..]);
        if let Some((edit, all)) = inline {
            nested = &all.changes[edit.changes.clone()];
            nested_revert = &all.reverts[edit.revert.clone()];
            growth.inline_bytes += edit.grown_bytes;
        }
        changes.extend_from_slice(found.before);
        if value != found.base_value || !nested.is_empty() {
            Change { key, value, nested }.put(kind, changes);
        }
        if value != found.value || !nested_revert.is_empty() {
            Change { key, value: found.value, nested: nested_revert }.put(kind, revert);
        }
        growth.leaf_bytes += leaf_bytes(value) - leaf_bytes(found.value);
        after = found.after;
    }
    changes.extend_from_slice(after);
    growth
}

/// An edit of one account's inline storage. Its ranges are of the lists of [`InlineEdits`].
pub(crate) struct InlineEdit {
    changes: Range<usize>,
    revert: Range<usize>,
    /// By how much the slots have grown, packed and flat.
    grown_bytes: i64,
    pub added_bytes: i64,
    /// Its number among the trees that are [hashed](InlineEdits::hash).
    pub tree: usize,
}

/// The edits of the inline storage of a chunk's accounts.
#[derive(Default)]
pub(crate) struct InlineEdits {
    changes: Vec<u8>,
    reverts: Vec<u8>,
    hasher: Hasher,
    trees: usize,
    /// Room to work in.
    leaves: Leaves,
    packed: Vec<u8>,
}

impl InlineEdits {
    /// The size of the inline storage that `account` has now, packed.
    pub(crate) fn bytes_of(&mut self, account: &Found<'_>) -> Result<usize, Malformed> {
        if account.nested.is_empty() {
            return Ok(account.base_slots.as_slice().len());
        }
        merge(account.base_slots, account.nested, &mut self.leaves, &mut self.packed)
    }

    /// Gives some ascending `slots` of `account`, which has `old_bytes` of them, new values. `found` is room to work in.
    pub(crate) fn edit<'a>(
        &mut self,
        (account, old_bytes): (&Found<'a>, usize),
        slots: impl Iterator<Item = (&'a B256, &'a [u8])> + Clone,
        found: &mut Vec<Found<'a>>,
    ) -> Result<InlineEdit, Malformed> {
        let run = Run::of(&Path::ROOT, account.base_slots);
        let mut nested = account.nested;
        found.clear();
        for (key, _) in slots.clone() {
            found.push(Found::of(Kind::Slot, key, run, &mut nested)?);
        }
        let edits = found.iter().zip(slots);
        let edits = edits.map(|(found, (_, value))| LeafEdit { found, value, inline: None });
        let (first_change, first_revert) = (self.changes.len(), self.reverts.len());
        let growth = put_edits(Kind::Slot, edits, &mut self.changes, &mut self.reverts);

        let changes = &self.changes[first_change..];
        let bytes = merge(account.base_slots, changes, &mut self.leaves, &mut self.packed)?;
        #[cfg(test)]
        crate::pages::work::count_hashed(self.leaves.len());
        self.hasher.add(Parts::of(Kind::Slot, &self.leaves), 0);
        self.trees += 1;
        Ok(InlineEdit {
            changes: first_change..self.changes.len(),
            revert: first_revert..self.reverts.len(),
            grown_bytes: bytes as i64 - old_bytes as i64,
            added_bytes: growth.leaf_bytes,
            tree: self.trees - 1,
        })
    }

    /// The roots of all the edited trees.
    pub(crate) fn hash(&mut self) -> Hashed {
        std::mem::take(&mut self.hasher).finish()
    }
}

/// Puts the inline storage that `changes` make of `base` in `leaves` and in `packed`, and returns its packed size.
fn merge(
    base: Value<'_>,
    changes: &[u8],
    leaves: &mut Leaves,
    packed: &mut Vec<u8>,
) -> Result<usize, Malformed> {
    leaves.truncate(0);
    let run = Run::of(&Path::ROOT, base);
    PageLeaves::copy_section((Kind::Slot, Path::ROOT), run, changes, leaves)?;
    packed.clear();
    pack_slots(&Path::ROOT, leaves, 0..leaves.len(), packed);
    Ok(packed.len())
}
