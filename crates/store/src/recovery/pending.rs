//! The records that replay has read since the last final commit.
//!
//! They count only once another final commit follows. Provisional writes can be as large as the disk allows,
//! so only their place is kept, and they are read again when they are needed.

use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_trie::{Malformed, Path, Tree};

use super::dead::Dead;
use crate::code::take_code;
use crate::files::{File, Folder, Found, Location, LogPosition, RecordKind, Scanner};
use crate::index::Cell;
use crate::meta::{Commit, Meta};
use crate::pages::{Heading, Holes, Stored};
use crate::{Error, Result};

/// About how much of the log is read again at a time.
const STRETCH_BYTES: u32 = 256 << 10;

/// What a record of the log says.
pub(super) enum Logged {
    Cell(Tree, Path, Cell, Holes),
    Code(B256, Location),
    /// The end of a write, all of which is in the file with this number.
    Commit(u32, Box<Commit>),
}

impl Logged {
    /// Nothing, if replay passes over that record. A replay without a snapshot is told which are `dead`.
    pub(super) fn of(
        location: Location,
        kind: RecordKind,
        mut body: &[u8],
        dead: Option<&Dead>,
    ) -> Result<Option<Self>, Malformed> {
        let dead = dead.filter(|it| it.covers(kind, location.start));
        if kind != RecordKind::Commit && dead.is_some_and(|it| it.has_record(location.start)) {
            return Ok(None);
        }
        Ok(Some(match kind {
            RecordKind::Page
            | RecordKind::Delta
            | RecordKind::ReleasedPage
            | RecordKind::ReleasedDelta => {
                let holes = Holes::take(&mut body)?;
                let Heading { tree, path, node, base } = Heading::take(&mut body)?;
                let stored = Stored::of_record(location, base);
                Self::Cell(tree, path, Cell::Page { node, stored }, holes)
            }
            RecordKind::Clear => {
                let (tree, path) = Heading::take_place(&mut body)?;
                Self::Cell(tree, path, Cell::Empty, Holes::default())
            }
            RecordKind::Code => Self::Code(take_code(body)?.0, location),
            RecordKind::Commit => {
                let mut commit: Commit = alloy_rlp::decode_exact(body)?;
                // It may be of a write that a crash has torn.
                if dead.is_some() {
                    commit.dropped_codes.clear();
                }
                Self::Commit(location.start.file, Box::new(commit))
            }
            RecordKind::Inventory
            | RecordKind::Deletions
            | RecordKind::HeldPage
            | RecordKind::HeldDelta
            | RecordKind::ReleasedHeldPage
            | RecordKind::ReleasedHeldDelta
            | RecordKind::Padding => return Ok(None),
            RecordKind::PageLocations
            | RecordKind::CodeLocations
            | RecordKind::SmallCodeLocations
            | RecordKind::Block
            | RecordKind::UncheckedBlock
            | RecordKind::Floor
            | RecordKind::Undo
            | RecordKind::Proofs
            | RecordKind::Note => return Err(Malformed),
        }))
    }
}

/// Some records that follow each other in one file.
pub(super) struct Stretch {
    file: Arc<dyn File>,
    start: LogPosition,
    end: u64,
    /// How many of them replay did not pass over.
    count: usize,
}

impl Stretch {
    pub(super) fn read(
        &self,
        folder: &Folder,
        salt: u64,
        dead: Option<&Dead>,
    ) -> Result<Vec<Logged>> {
        let mut all = Vec::with_capacity(self.count);
        let mut scanner = Scanner::new(folder, &self.file, salt, self.start, self.end);
        while let Some(found) = scanner.next()? {
            // The first reading has reported any damage.
            if let Found::Record(location, kind, body) = found
                && let Ok(Some(logged)) = Logged::of(location, kind, body, dead)
            {
                all.push(logged);
            }
        }
        if all.len() != self.count {
            let start = self.start;
            return Err(Error::Io(format!("the records from {start} on could be read only once")));
        }
        Ok(all)
    }
}

/// See the [module](self).
#[derive(Default)]
pub(super) struct Pending {
    /// Where all of them are.
    pub stretches: Vec<Stretch>,
    /// What they say, unless there is a provisional commit among them.
    pub logged: Vec<Logged>,
    /// The store's state after the last such commit, and the file of the first.
    pub last_meta: Option<Meta>,
    pub first_file: Option<u32>,
}

impl Pending {
    pub(super) fn is_empty(&self) -> bool {
        self.stretches.is_empty()
    }

    /// Adds the record at `location`, which is in `file`.
    pub(super) fn push(&mut self, file: &Arc<dyn File>, location: Location, logged: Logged) {
        let start = location.start;
        let end = location.end();
        match self.stretches.last_mut() {
            Some(last)
                if last.start.file == start.file
                    && start.offset - last.start.offset < STRETCH_BYTES =>
            {
                last.end = end;
                last.count += 1;
            }
            _ => self.stretches.push(Stretch { file: file.clone(), start, end, count: 1 }),
        }
        match logged {
            Logged::Commit(file, commit) if commit.meta.position.is_provisional() => {
                self.logged = Vec::new();
                self.last_meta = Some(commit.meta);
                self.first_file.get_or_insert(file);
            }
            _ if self.last_meta.is_some() => {}
            _ => self.logged.push(logged),
        }
    }
}
