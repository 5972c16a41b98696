//! The provisional writes at the end of a log: a heal or a block in pieces that was under way, over a
//! complete root, when the store was last closed or crashed.
//!
//! They are durable, but so are all the records that they replaced. An opening first stops short of
//! them, where the store is complete, and holds that root. If the last is on trial, it then cuts them
//! all off the log. Otherwise it makes them again in memory, so that the heal goes on from where it was.

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};

use super::replay::OnDamage;
use crate::files::{Location, Log, Name, Position};
use crate::index::{Cell, rehash};
use crate::meta::{Commit, Meta};
use crate::write::{Changes, Content, PageChange, Writer};
use crate::{Error, Result};

/// What a record of the log says.
pub(super) enum Logged {
    Cell(Tree, Path, Cell),
    Code(B256, Location),
    /// The end of a write, all of which is in the file with this number.
    Commit(u32, Box<Commit>),
}

/// The memory that an opening takes for a provisional write, and for each page, code or debt of it.
/// About 5,200 and 190 bytes were measured, and a list that grows takes twice its size for a moment.
const WRITE_MEMORY_BYTES: usize = 8 << 10;
const ENTRY_MEMORY_BYTES: usize = 400;

/// Where the provisional writes of an open store begin, and what they take.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Provisional {
    pub start: Position,
    pub disk_bytes: u64,
    /// What the next opening would need to make them again.
    pub memory_bytes: usize,
}

impl Provisional {
    /// These, and one more write.
    pub(crate) fn with(self, changes: &Changes) -> Self {
        let disk_bytes = self.disk_bytes + changes.records.len() as u64;
        let entries = changes.pages.len() + changes.codes.len() + changes.debts.len();
        let memory_bytes = self.memory_bytes + WRITE_MEMORY_BYTES + entries * ENTRY_MEMORY_BYTES;
        Self { disk_bytes, memory_bytes, ..self }
    }
}

/// The provisional writes at the end of a log.
#[derive(Default)]
pub(crate) struct Unfinished {
    pub(super) logged: Vec<Logged>,
    /// Where the last write before them ends.
    pub(crate) start: Position,
    /// Whether they are to be taken back.
    pub(super) is_unwanted: bool,
}

impl Unfinished {
    pub(crate) fn is_empty(&self) -> bool {
        self.logged.is_empty()
    }

    /// Whether they are a heal that is to go on.
    pub(crate) fn is_heal(&self) -> bool {
        !self.is_empty() && !self.is_unwanted
    }

    /// The store's state after the last of them.
    pub(super) fn last_meta(&self) -> Option<&Meta> {
        self.logged.iter().rev().find_map(|logged| match logged {
            Logged::Commit(_, commit) => Some(&commit.meta),
            _ => None,
        })
    }

    /// Cuts them off `log`, which was opened short of them, if they are unwanted.
    pub(super) fn take_back_if_unwanted(&mut self, log: &Log, on_damage: OnDamage) -> Result<()> {
        if self.is_unwanted {
            let is_in_last_file =
                |it: &Logged| matches!(it, Logged::Commit(file, _) if *file == self.start.file);
            let is_in_last_file = self.logged.iter().any(is_in_last_file);
            let is_damaged = on_damage == OnDamage::GoOn;
            match log.cut(is_in_last_file, is_damaged) {
                // Until they are gone the store can be neither opened nor cleaned.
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

    /// Makes the writes again, as versions after the one that `writer` has.
    pub(crate) fn resume(self, writer: &mut Writer) -> Result<Provisional> {
        let mut resumed = Provisional { start: self.start, ..Provisional::default() };
        if self.is_empty() {
            return Ok(resumed);
        }
        let mut changes = Changes::default();
        let mut disk_bytes = 0;
        let mut in_file = |record: Location| {
            disk_bytes += record.bytes();
            record.start.offset as usize..record.end() as usize
        };
        for logged in self.logged {
            match logged {
                Logged::Cell(tree, path, Cell::Page { node, stored }) => {
                    if !writer.shared().index.read().has_base_of(tree, &path, &stored) {
                        return Err(Error::Damaged("a delta of its last heal has no page".into()));
                    }
                    let content = match stored.delta() {
                        Some(delta) => Content::Page {
                            node,
                            base: Some(stored.base()),
                            record: in_file(delta),
                        },
                        None => Content::Page { node, base: None, record: in_file(stored.base()) },
                    };
                    changes.pages.push(PageChange { tree, path, content, revert: None });
                }
                Logged::Cell(tree, path, _) => {
                    let content = Content::Empty;
                    changes.pages.push(PageChange { tree, path, content, revert: None });
                }
                Logged::Code(hash, record) => changes.codes.push((hash, in_file(record))),
                Logged::Commit(file, commit) => {
                    resumed = resumed.with(&changes);
                    resumed.memory_bytes += commit.debts.len() * ENTRY_MEMORY_BYTES;
                    let start = Position { file, offset: 0 };
                    writer.adopt(&std::mem::take(&mut changes), start, *commit);
                }
            }
        }
        let mut index = writer.shared().index.write();
        rehash(&mut index)?;
        if index.root_hash(Tree::Accounts) != writer.meta().root {
            return Err(Error::Damaged("its last heal does not give the root it recorded".into()));
        }
        Ok(Provisional { disk_bytes, ..resumed })
    }
}
