//! Finding one leaf of a page. Only the section that it would be in is read, and only its own changes are kept:
//! at an old root, those of the whole page are many times its size.

use alloy_primitives::B256;
use larkspur_trie::{Kind, Malformed, Path, precedes};

use super::{Change, Leaf, Run, next_leaf};
use crate::codec::require;
use crate::pages::OpenPage;

/// One leaf of a page, if it has that.
pub(crate) struct PageLeaf<'a> {
    kind: Kind,
    key: &'a B256,
    run: Run<'a>,
    changes: Vec<Change<'a>>,
}

impl<'a> PageLeaf<'a> {
    /// The leaf at `key`, for which `page` has been opened.
    pub(crate) fn new(
        key: &'a B256,
        page: &'a OpenPage,
        reverts: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Self, Malformed> {
        let kind = page.indexed.tree.kind();
        let changes = changes_of(kind, key, [&page.changes[..]].into_iter().chain(reverts))?;
        let row = page.rows.iter().find(|row| row.path.covers(key));
        let run = row.map_or(Run::of(&Path::ROOT, Default::default()), |row| page.run(row));
        Ok(Self { kind, key, run, changes })
    }

    pub(crate) fn value(&self) -> Result<Option<Vec<u8>>, Malformed> {
        Ok(self.leaf()?.map(|leaf| leaf.value.as_slice().to_vec()))
    }

    /// The value of a slot that lies beside this account.
    pub(crate) fn inline_slot(&self, key: &B256) -> Result<Option<Vec<u8>>, Malformed> {
        let Some(Leaf { slots, .. }) = self.leaf()? else { return Ok(None) };
        let changes = changes_of(Kind::Slot, key, slots.changes.iter().map(|it| it.nested))?;
        let slot = find(Kind::Slot, Run::of(&Path::ROOT, slots.packed), &changes, key)?;
        Ok(slot.map(|leaf| leaf.value.as_slice().to_vec()))
    }

    fn leaf(&self) -> Result<Option<Leaf<'_>>, Malformed> {
        find(self.kind, self.run, &self.changes, self.key)
    }
}

/// The changes of one key, in the order of the `layers`. Each layer is sorted.
fn changes_of<'a>(
    kind: Kind,
    key: &B256,
    layers: impl Iterator<Item = &'a [u8]>,
) -> Result<Vec<Change<'a>>, Malformed> {
    let mut changes = Vec::new();
    for mut rest in layers {
        while !rest.is_empty() {
            let change = Change::take(kind, &mut rest)?;
            if !precedes(change.key, key) {
                if change.key == key {
                    changes.push(change);
                }
                break;
            }
        }
    }
    Ok(changes)
}

fn find<'a>(
    kind: Kind,
    mut run: Run<'a>,
    mut changes: &'a [Change<'a>],
    key: &B256,
) -> Result<Option<Leaf<'a>>, Malformed> {
    while let Some(leaf) = next_leaf(kind, &mut run, &mut changes)? {
        if !leaf.key.precedes(key.into()) {
            require(kind.admits(leaf.value.as_slice()))?;
            return Ok((leaf.key == key.into()).then_some(leaf));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::put_bytes;

    #[test]
    fn a_read_of_one_leaf_keeps_only_its_own_changes() {
        let layers = [1, 2, 3].map(|step| {
            let mut layer = Vec::new();
            for key in (0..100).step_by(step).map(B256::with_last_byte) {
                layer.extend_from_slice(&key.0);
                put_bytes(&[step as u8], &mut layer);
            }
            layer
        });
        let key = B256::with_last_byte(9);
        let changes = changes_of(Kind::Slot, &key, layers.iter().map(Vec::as_slice)).unwrap();
        assert_eq!(Vec::from_iter(changes.iter().map(|change| change.value[0])), [1, 3]);
    }
}
