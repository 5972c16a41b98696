//! The provisional writes at the end of a log: a heal or a block in pieces that was under way, over a
//! complete root, when the store was last closed or crashed.
//!
//! They are durable, but so are all the records that they replaced. An opening first stops short of
//! them, where the store is complete, and holds that root. If the store is returning, it then cuts them
//! all off the log. Otherwise it makes them again in memory, so that the heal goes on from where it was.

use std::ops::Range;

use larkspur_trie::Tree;

use super::pending::{Logged, Pending};
use crate::files::{Location, Log, LogPosition, Name};
use crate::index::{Cell, rehash};
use crate::maintenance::Maintenance;
use crate::meta::Commit;
use crate::position::Step;
use crate::write::{Changes, Content, Durability, PageChange, Writer};
use crate::{Error, Reader, Result};

/// What an opening does about damage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum OnDamage {
    #[default]
    Fail,
    GoOn,
}

/// Where the provisional writes of an open store begin, and what they take.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Provisional {
    pub start: LogPosition,
    pub disk_bytes: u64,
}

impl Provisional {
    /// These, and one more write.
    pub(crate) fn with(self, changes: &Changes) -> Self {
        Self { disk_bytes: self.disk_bytes + changes.records.len() as u64, ..self }
    }

    /// Adds a record, and returns its place in its file.
    fn count(&mut self, record: Location) -> Range<usize> {
        self.disk_bytes += record.bytes();
        record.start.offset as usize..record.end() as usize
    }
}

/// The provisional writes at the end of a log.
#[derive(Default)]
pub(crate) struct Unfinished {
    pub(super) pending: Pending,
    /// Where the last write before them ends.
    pub(crate) start: LogPosition,
    /// Whether they are to be rolled back.
    pub(super) is_unwanted: bool,
}

impl Unfinished {
    pub(crate) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Whether they are a heal that is to go on.
    pub(crate) fn is_heal(&self) -> bool {
        !self.is_empty() && !self.is_unwanted
    }

    /// Whether they are a replay on trial.
    pub(crate) fn is_on_trial(&self) -> bool {
        self.pending.last_meta.as_ref().is_some_and(|meta| meta.position.is_on_trial())
    }

    /// Cuts them off `log`, which was opened short of them, if they are unwanted.
    pub(super) fn roll_back_if_unwanted(&mut self, log: &Log, on_damage: OnDamage) -> Result<()> {
        if self.is_unwanted {
            let is_in_last_file = self.pending.first_file == Some(self.start.file);
            // A file gives up its room only when it is no longer open.
            self.pending = Pending::default();
            let is_damaged = on_damage == OnDamage::GoOn;
            match log.cut(is_in_last_file, is_damaged) {
                // Until they are gone the store can be neither opened nor compacted.
                Err(Error::Full) => {
                    log.folder().remove(Name::Reserve)?;
                    log.cut(is_in_last_file, is_damaged)?;
                }
                cut => cut?,
            }
            *self = Self::default();
        }
        Ok(())
    }

    /// Makes the writes again, as versions after the one that `writer` has. `reader` goes on holding the
    /// root under them if the memory allows.
    pub(crate) fn resume(self, writer: &mut Writer, reader: &Reader) -> Result<Provisional> {
        let mut resumed = Provisional { start: self.start, disk_bytes: 0 };
        if self.is_empty() {
            return Ok(resumed);
        }
        let shared = writer.shared().clone();
        let folder = shared.log.folder();
        let salt = shared.log.salt();
        let mut changes = Changes::default();
        for stretch in self.pending.stretches {
            for logged in folder.read_until_sure(|| stretch.read(folder, salt, None))? {
                match logged {
                    Logged::Cell(tree, path, cell, _) => {
                        let mut content = Content::Empty;
                        if let Cell::Page { node, stored } = cell {
                            if !shared.index.read().has_base_of(tree, &path, &stored) {
                                let what = "a delta of its last heal has no page";
                                return Err(Error::Damaged(what.into()));
                            }
                            let base = stored.delta().map(|_| stored.base());
                            let record = resumed.count(stored.delta().unwrap_or(stored.base()));
                            content = Content::Page { node, base, record };
                        }
                        changes.pages.push(PageChange { tree, path, content, revert: None });
                    }
                    Logged::Code(hash, record) => changes.codes.push((hash, resumed.count(record))),
                    Logged::Commit(file, commit) => {
                        adopt(std::mem::take(&mut changes), file, *commit, writer, reader);
                    }
                }
            }
        }
        let mut index = shared.index.write();
        rehash(&mut index)?;
        if index.root_hash(Tree::Accounts) != writer.meta().root {
            return Err(Error::Damaged("its last heal does not give the root it recorded".into()));
        }
        drop(index);
        writer.find_holed_trees();
        Ok(resumed)
    }
}

/// Makes one write again, whose records are named by their places in the file with this number.
fn adopt(mut changes: Changes, file: u32, commit: Commit, writer: &mut Writer, reader: &Reader) {
    changes.dropped_codes.clone_from(&commit.dropped_codes);
    // A root that was held before the stop must be held now. So this too is asked before the write, and
    // allows for whole cells, which take up to half as much again as the changes that undid them then.
    let bytes = writer.options().undo_bytes();
    let oldest = writer.shared().index.read().oldest_within(bytes.saturating_add(bytes / 2));
    let is_too_far = reader.latest().is_some_and(|(_, held)| held.version() < oldest);
    // Code has no versions, so the held root may name what is about to go.
    if is_too_far || !changes.dropped_codes.is_empty() {
        reader.drop_held_roots();
    }
    writer.adopt_again(&changes, LogPosition { file, offset: 0 }, commit);
    reader.publish(writer.view());
    writer.expire();
}

/// Format 10 also has provisional writes with no base under them: a whole block that it could not check.
/// They read as [`Moving`](crate::Position::Moving), which is not true of them, so an opening says what they are.
pub(crate) fn keep_unchecked_block(
    writer: &mut Writer,
    maintenance: &mut Maintenance,
) -> Result<()> {
    maintenance.release_reserve(writer)?;
    let meta = writer.meta().clone().after(Step::BeginTentative);
    writer.apply(Changes::default(), meta, Durability::Now).map(drop)
}
