//! What the store needs of a key-value database: order, checksums, snapshots and atomic batches.

use std::path::Path;
use std::sync::Arc;

use crate::Result;

/// An ordered map of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Column {
    /// The one record that describes the rest.
    Meta,
    /// Runs of leaves, under the position of their last.
    Pages,
    /// Leaves that have changed since their page was written. An empty value is a deletion.
    Deltas,
    /// Kept branches, by tree and path.
    Branches,
    /// Code, by hash.
    Code,
    /// Debts, by account.
    Debts,
    /// Changes that are so far only in memory, by sequence number.
    Log,
}

impl Column {
    /// Every column, each at the index that it casts to.
    pub const ALL: [Self; 7] =
        [Self::Meta, Self::Pages, Self::Deltas, Self::Branches, Self::Code, Self::Debts, Self::Log];
}

/// One step of a batch.
#[derive(Clone, Debug)]
pub enum Op {
    /// Sets a key to a value.
    Put(Column, Vec<u8>, Vec<u8>),
    /// Lays some children over a record of [`Column::Branches`], without reading or rewriting it.
    /// The outcome is that of [`Branch::overlay`](larkspur_trie::Branch::overlay).
    Patch(Vec<u8>, Vec<u8>),
    /// Removes a key.
    Delete(Column, Vec<u8>),
    /// Removes the keys from the first up to, but without, the second.
    DeleteRange(Column, Vec<u8>, Vec<u8>),
}

/// Steps that take effect in order, and all or none.
pub type Batch = Vec<Op>;

/// A key-value database. Every read is checksummed.
///
/// After a crash it has all batches up to some point no earlier than the last [`Disk::checkpoint`],
/// and after those every batch given to [`Disk::write_durably`].
pub trait Disk: Send + Sync {
    /// Applies a batch, without waiting for it to be durable.
    fn write(&self, batch: Batch) -> Result<()>;

    /// Applies a batch and makes it durable. No batch before it may be waiting for a checkpoint.
    fn write_durably(&self, batch: Batch) -> Result<()>;

    /// Makes every batch so far durable. Writes may go on meanwhile.
    fn checkpoint(&self) -> Result<()>;

    /// Its contents now, unchanged by later writes.
    fn snapshot(&self) -> Arc<dyn Snapshot>;

    /// Makes a copy in the new folder `dir` that shares files with it where it can.
    fn clone_to(&self, dir: &Path) -> Result<()>;

    /// About how many bytes a column takes.
    fn size(&self, column: Column) -> u64;
}

/// A disk's contents at one moment.
pub trait Snapshot: Send + Sync {
    /// The value of a key.
    fn get(&self, column: Column, key: &[u8]) -> Result<Option<Vec<u8>>>;

    /// An iterator, which must seek before anything else.
    fn iter(&self, column: Column) -> Box<dyn Iter + '_>;
}

/// A place in a column.
pub trait Iter {
    /// Moves to the first key that is not less than `key`.
    fn seek(&mut self, key: &[u8]) -> Result<()>;

    /// Moves to the next key. There must be an item.
    fn next(&mut self) -> Result<()>;

    /// The key and value here; none past the end.
    fn item(&self) -> Option<(&[u8], &[u8])>;
}

/// Up to this many keys are removed one by one. Removing a range is one step however much it
/// covers, but slows every read until the database has compacted it away.
pub(crate) const POINT_DELETES: usize = 64;

impl dyn Snapshot + '_ {
    /// Shows `visit` every key and value of a column.
    pub(crate) fn for_each(
        &self,
        column: Column,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut iter = self.iter(column);
        iter.seek(&[])?;
        while let Some((key, value)) = iter.item() {
            visit(key, value)?;
            iter.next()?;
        }
        Ok(())
    }

    /// Adds to `batch` the removal of all keys from `from` up to, but without, `to`.
    pub(crate) fn delete_between(
        &self,
        column: Column,
        from: &[u8],
        to: &[u8],
        batch: &mut Batch,
    ) -> Result<()> {
        let mut iter = self.iter(column);
        iter.seek(from)?;
        for _ in 0..POINT_DELETES {
            let Some((key, _)) = iter.item().filter(|(key, _)| *key < to) else { return Ok(()) };
            batch.push(Op::Delete(column, key.to_vec()));
            iter.next()?;
        }
        batch.push(Op::DeleteRange(column, from.to_vec(), to.to_vec()));
        Ok(())
    }
}
