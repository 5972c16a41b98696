//! Finding one leaf of a page. Only the small subtree that it would be in is unpacked.

use alloy_primitives::B256;
use larkspur_trie::{Kind, Malformed, SplitKey};

use super::{Change, Leaf, PageLeaves, Runs, next_leaf, sorted_changes};
use crate::codec::require;

impl PageLeaves<'_> {
    /// The value of the leaf with this key.
    pub(crate) fn value(&self, kind: Kind, key: &B256) -> Result<Option<Vec<u8>>, Malformed> {
        Ok(find(kind, self.runs, &self.changes, key)?.map(|leaf| leaf.value.as_slice().to_vec()))
    }

    /// The value of a slot that lies beside its account.
    pub(crate) fn inline_slot(
        &self,
        account: &B256,
        key: &B256,
    ) -> Result<Option<Vec<u8>>, Malformed> {
        let Some(Leaf { slots, .. }) = find(Kind::Account, self.runs, &self.changes, account)?
        else {
            return Ok(None);
        };
        let changes = sorted_changes(Kind::Slot, slots.changes.iter().map(|it| it.nested))?;
        let slot = find(Kind::Slot, Runs::one(slots.packed), &changes, key)?;
        Ok(slot.map(|leaf| leaf.value.as_slice().to_vec()))
    }
}

fn find<'a>(
    kind: Kind,
    mut runs: Runs<'a>,
    changes: &'a [Change<'a>],
    key: &B256,
) -> Result<Option<Leaf<'a>>, Malformed> {
    let mut changes = &changes[changes.partition_point(|change| change.key < key)..];
    runs.skip_before(kind, key)?;
    while let Some(leaf) = next_leaf(kind, &mut runs, &mut changes)? {
        if !leaf.key.precedes(key.into()) {
            require(kind.admits(leaf.value.as_slice()))?;
            return Ok((leaf.key == key.into()).then_some(leaf));
        }
    }
    Ok(None)
}

impl Runs<'_> {
    /// Goes on to the last run whose first key is not after `key`.
    fn skip_before(&mut self, kind: Kind, key: &B256) -> Result<(), Malformed> {
        let mut ahead = *self;
        loop {
            let left_in_run = ahead.rest.len().checked_sub(ahead.after_run).ok_or(Malformed)?;
            ahead.rest = &ahead.rest[left_in_run..];
            let at_start = ahead;
            match ahead.next(kind)? {
                Some(first) if !SplitKey::from(key).precedes(first.key) => *self = at_start,
                _ => return Ok(()),
            }
        }
    }
}
