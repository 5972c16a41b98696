//! Reading the undo log at an opening, from its last record back.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use larkspur_chain::TrustedHeader;
use larkspur_trie::{EMPTY_ROOT, Tree};

use super::record::Record;
use super::{UndoFile, UndoLog, fingerprint, numbers_in};
use crate::files::{Found, HEADER_BYTES, Location, Log, LogPosition, Name, RecordKind, Scanner};
use crate::index::{Index, Rewind, Version};
use crate::meta::Meta;
use crate::pages::{IndexedPage, RawPage, Stored};
use crate::shared::Shared;
use crate::write::space::Space;
use crate::{Options, Result};

/// What an earlier version is, that can be read again.
pub(crate) enum Restored {
    /// A root before the head.
    Root { header: TrustedHeader, flat_bytes: u64 },
    /// A download's tree as it was when it left the pivot with this number.
    Pivot(u64),
}

impl UndoLog {
    /// Finds its files, and gives the index the history that they have. It must not have had a write. Returns the
    /// earlier versions that can be read again, oldest first.
    pub(crate) fn restore(
        &mut self,
        shared: &Shared,
        space: &Space,
        meta: &Meta,
        options: &Options,
    ) -> Result<Vec<(Version, Restored)>> {
        for number in numbers_in(&self.folder)? {
            let file = self.folder.open(Name::Undo(number)).ok().flatten();
            let bytes = file.and_then(|file| file.size().ok()).unwrap_or(self.file_bytes);
            self.files.push_back(UndoFile { number, bytes, last_version: 0 });
        }
        let mut index = shared.index.write();
        let head = meta.position.head().map(|head| head.number);
        // A new store has had its first write by now.
        let is_download = meta.position.base().is_none() && meta.root != EMPTY_ROOT;
        if (head.is_none() && !is_download) || !meta.orphans.is_empty() {
            return Ok(Vec::new());
        }
        let mut restoring = Restoring {
            log: &shared.log,
            space,
            state: fingerprint(index.pages_digest(), index.codes_digest(), meta),
            rewind: Rewind::new(&mut index),
            copies: BTreeMap::new(),
            versions: Vec::new(),
            reached: head.unwrap_or(u64::MAX),
            oldest: head
                .unwrap_or(0)
                .saturating_sub(options.retained_roots.saturating_sub(1).into()),
            room_bytes: options.history_bytes,
        };
        for file in self.files.iter_mut().rev() {
            // It may also have the writes of a heal that is about to be made again.
            file.last_version = restoring.rewind.version() + 1;
            if restoring.read_file(file) != Ok(ControlFlow::Continue(())) {
                break;
            }
        }
        let mut versions = std::mem::take(&mut restoring.versions);
        drop(restoring);
        // Copies of pages that have failed their check are not in the index.
        shared.log.take_suspects();

        let is_right = |(version, restored): &&(Version, Restored)| match restored {
            Restored::Root { header, .. } => head.is_some() && has_root(&index, *version, header),
            Restored::Pivot(_) => head.is_none(),
        };
        versions.truncate(versions.iter().take_while(is_right).count());
        versions.reverse();
        for (version, restored) in &versions {
            match restored {
                Restored::Root { header, .. } => self.note_root(header.number, *version),
                Restored::Pivot(pivot) => self.note_pivot_view(*pivot, *version),
            }
        }
        if let Some(head) = head {
            self.note_root(head, index.version());
        }
        Ok(versions)
    }
}

fn has_root(index: &Index, version: Version, header: &TrustedHeader) -> bool {
    let node = index.root_at(Tree::Accounts, version).and_then(|root| root.cells()[0].node());
    node.map_or(EMPTY_ROOT, |node| node.hash()) == header.root
}

/// How far back an opening has come.
struct Restoring<'a> {
    log: &'a Log,
    space: &'a Space,
    rewind: Rewind<'a>,
    /// The fingerprint of the oldest version so far.
    state: u64,
    /// Where compaction has since put each held page, by where its base and its delta were.
    copies: BTreeMap<(Location, Option<Location>), Stored>,
    /// Newest first.
    versions: Vec<(Version, Restored)>,
    /// The numbers of the oldest root so far, and of the oldest that may be held.
    reached: u64,
    oldest: u64,
    /// What is left of the memory for history. A record is about as large as its layer.
    room_bytes: usize,
}

impl Restoring<'_> {
    /// Undoes the writes in `file` that lead to the oldest version. Any others were lost or rolled back.
    fn read_file(&mut self, file: &UndoFile) -> Result<ControlFlow<()>> {
        for body in self.log.folder().read_until_sure(|| self.bodies_of(file))?.into_iter().rev() {
            let record = Record::new(&body)?;
            if record.summary.after != self.state {
                continue;
            }
            self.oldest = self.oldest.max(record.summary.oldest);
            if self.reached <= self.oldest || body.len() > self.room_bytes {
                return Ok(ControlFlow::Break(()));
            }
            self.room_bytes -= body.len();
            self.undo(record)?;
        }
        Ok(ControlFlow::Continue(()))
    }

    fn bodies_of(&self, UndoFile { number, bytes, .. }: &UndoFile) -> Result<Vec<Vec<u8>>> {
        let folder = self.log.folder();
        let mut bodies = Vec::new();
        let Some(file) = folder.open(Name::Undo(*number))? else { return Ok(bodies) };
        let start = LogPosition { file: *number, offset: HEADER_BYTES };
        let end = u64::min(*bytes, u32::MAX.into());
        let mut scanner = Scanner::new(folder, &file, self.log.salt(), start, end);
        while let Some(found) = scanner.next()? {
            if let Found::Record(_, RecordKind::Undo, body) = found {
                bodies.push(body.to_vec());
            }
        }
        Ok(bodies)
    }

    fn undo(&mut self, mut record: Record<'_>) -> Result<()> {
        for (from, to) in record.take_copies()? {
            let latest = self.copies.get(&(to.base(), to.delta())).copied().unwrap_or(to);
            self.copies.insert((from.base(), from.delta()), latest);
        }
        let changes = record.take_changes(&|page| self.locate(page))?;
        self.rewind.undo(changes)?;
        self.state = record.summary.before;
        if let Some(header) = record.summary.left {
            self.reached = self.reached.min(header.number);
            if header.number >= self.oldest {
                let flat_bytes = record.summary.left_flat_bytes.unwrap_or(0);
                self.versions.push((self.rewind.version(), Restored::Root { header, flat_bytes }));
            }
        } else if let Some(after) = record.summary.after_pivot {
            self.versions.push((self.rewind.version(), Restored::Pivot(after.saturating_sub(1))));
        }
        Ok(())
    }

    /// Where a page that was replaced is now, unless it has been compacted away.
    fn locate(&self, page: IndexedPage) -> Option<Stored> {
        let copy = self.copies.get(&(page.stored.base(), page.stored.delta())).copied();
        let stored = copy.unwrap_or(page.stored);
        // A write that only makes such copies leaves the fingerprint as it was, so it may be one that was lost.
        let is_there = stored.records().all(|record| self.space.has(record))
            && (copy.is_none() || RawPage::read(self.log, &IndexedPage { stored, ..page }).is_ok());
        is_there.then_some(stored)
    }
}
