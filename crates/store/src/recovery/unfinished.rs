//! The provisional writes at the end of the index log: a heal or a block in pieces that was under way, over a
//! kept checkpoint, when the store was last closed or crashed.
//!
//! An opening first stops at that checkpoint, and holds its root. It then makes the writes again in memory, so that
//! the heal goes on from where it was.

use std::ops::Range;

use larkspur_trie::Tree;

use crate::files::{Location, LogPosition, Side};
use crate::index::{Cell, rehash};
use crate::index_log::{Entry, Item, Manifest, hash_small_codes, read};
use crate::write::{Changes, Content, PageChange, Writer};
use crate::{DebtChange, Error, Reader, Result};

/// Where those writes lie in the index log.
pub(crate) struct Unfinished {
    pub(super) start: LogPosition,
    pub(super) end: LogPosition,
}

impl Unfinished {
    /// Makes the writes again, as versions after the one that `writer` has. `reader` goes on holding the
    /// root under them if the memory allows. Returns the size of their records.
    pub(crate) fn resume(self, writer: &mut Writer, reader: &Reader) -> Result<u64> {
        let shared = writer.shared().clone();
        let log = &shared.log;
        // The writes can be made only once, so a moment of errors has to show before that.
        log.folder()
            .read_until_sure(|| read(log, self.start, self.end, Side::A, |_, _, _| Ok(())))?;
        let mut write = Resumed::default();
        let mut damage = read(log, self.start, self.end, Side::A, |item, file, weight| {
            writer.add_index_weight(file, weight);
            match item {
                Item::Entry(entry) => write.add(entry, writer),
                Item::Manifest(manifest, end) => write.adopt(*manifest, end, writer, reader),
            }
        })?
        .faults;
        let mut index = shared.index.write();
        rehash(&mut index)?;
        if index.root_hash(Tree::Accounts) != writer.meta().root {
            damage.push("its last heal does not give the root it recorded".into());
        }
        damage.into_iter().next().map_or(Ok(write.disk_bytes), |damage| Err(Error::Damaged(damage)))
    }
}

/// The next write so far. It names its records by their places in their file.
#[derive(Default)]
struct Resumed {
    changes: Changes,
    files: Vec<u32>,
    /// The size of the records of all writes.
    disk_bytes: u64,
}

impl Resumed {
    fn add(&mut self, entry: Entry, writer: &Writer) -> Result<()> {
        match entry {
            Entry::Cell(tree, path, Cell::Page { node, stored }) => {
                let base = stored.delta().map(|_| stored.base());
                base.map(|base| has(writer, base)).transpose()?;
                let record = self.count(writer, stored.delta().unwrap_or(stored.base()))?;
                let content = Content::Page { node, base, record };
                self.changes.pages.push(PageChange { tree, path, content, revert: None });
            }
            Entry::Cell(tree, path, _) => self.changes.clear(tree, path),
            Entry::Code(hash, Some(record)) => {
                let record = self.count(writer, record)?;
                self.changes.codes.push((hash, record));
            }
            Entry::Code(hash, None) => self.changes.dropped_codes.push(hash),
            Entry::SmallCodes(records) => {
                let log = &writer.shared().log;
                for (record, hash) in
                    log.folder().read_until_sure(|| hash_small_codes(log, &records))?
                {
                    self.add(Entry::Code(hash.ok_or_else(|| lost(record))?, Some(record)), writer)?;
                }
            }
            Entry::Debt(account, debt) => {
                self.changes.debts.push(DebtChange { account, debt, proven: false })
            }
            Entry::Missing(record) => self.changes.missing.push(record),
        }
        Ok(())
    }

    fn count(&mut self, writer: &Writer, record: Location) -> Result<Range<usize>> {
        has(writer, record)?;
        self.disk_bytes += record.bytes();
        if self.files.last() != Some(&record.start.file) {
            self.files.push(record.start.file);
        }
        Ok(record.start.offset as usize..record.end() as usize)
    }

    fn adopt(
        &mut self,
        manifest: Manifest,
        end: LogPosition,
        writer: &mut Writer,
        reader: &Reader,
    ) -> Result<()> {
        let changes = std::mem::take(&mut self.changes);
        if self.files.drain(..).any(|file| file != manifest.pages_end.file) {
            return Err(Error::Damaged("a write of its last heal has lost its manifest".into()));
        }
        // A root that was held before the stop must be held now. So this too is asked before the write, and
        // allows for whole cells, which take up to half as much again as the changes that undid them then.
        let bytes = writer.options().undo_bytes();
        let oldest = writer.shared().index.read().oldest_within(bytes.saturating_add(bytes / 2));
        let is_too_far = reader.latest().is_some_and(|(_, held)| held.version() < oldest);
        // Code has no versions, so the held root may name what is about to go.
        if is_too_far || !changes.dropped_codes.is_empty() {
            reader.drop_held_roots();
        }
        writer.adopt_again(&changes, manifest, end);
        reader.publish(writer.view());
        writer.expire();
        Ok(())
    }
}

fn has(writer: &Writer, record: Location) -> Result<()> {
    if writer.space().has(record) { Ok(()) } else { Err(lost(record)) }
}

fn lost(record: Location) -> Error {
    Error::Damaged(format!("the record at {} of its last heal cannot be read", record.start))
}
