//! Making planned changes: the one place where the log grows and the index changes.
//!
//! A write is its records, their entries in the index log, and then one manifest. The [sync](crate::files::Log::sync)
//! commits it, so a crash leaves all of it or none. Readers see it only once the index has all of it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;
use alloy_rlp::Encodable;
use larkspur_chain::TrustedHeader;
use larkspur_trie::{EMPTY_ROOT, Path, Tree};

use super::changes::{Changes, PageChange};
use super::flat::flat_bytes_of_pages;
use super::space::Space;
use super::undo_log::{LoggedWrite, Restored, UndoLog};
use crate::debts::Debts;
use crate::files::{Cache, Location, Log, LogPosition, record_bytes};
use crate::index::{Cell, Undo, Version, pages_under};
use crate::index_log::{Checkpoint, IndexLog, Manifest, State};
use crate::meta::Meta;
use crate::read::View;
use crate::shared::{Missing, Shared};
use crate::{DebtChange, Error, Options, Result};

/// Cells that are set under one lock of the index. A reader waits for at most this many.
const SET_TOGETHER: usize = 64;

/// When a write becomes durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Durability {
    /// Before anyone sees it.
    Now,
    /// At the next checkpoint.
    Later,
    /// The same, while the writer goes on. Filling the page cache can take over half of its time.
    LaterQueued,
    /// The same, for a download that arrives as fast as it can be written. It bypasses the page cache.
    LaterInBulk,
    /// It has no manifest, and so counts only together with the next write.
    WithNext,
}

/// The state of a store that only its writing thread changes.
pub(crate) struct Writer {
    options: Options,
    shared: Arc<Shared>,
    /// That of the last write, and the checkpoint of the last that had a manifest.
    pub(super) manifest: Manifest,
    pub(super) checkpoint: Checkpoint,
    pub(super) index_log: IndexLog,
    debts: Debts,
    /// The records of a kept checkpoint that could not be read.
    pub(super) missing: BTreeSet<Location>,
    space: Space,
    undo_log: UndoLog,
    /// The newest version, and those before it from the oldest that a view may still be reading.
    versions: VecDeque<Arc<Version>>,
    /// While code is being collected, the code that writes have named since that last took note.
    named_codes: Option<B256Set>,
    /// The code that has been counted as released since the last collection began, in this opening.
    released_codes: B256Set,
    /// The size of all writes since the store was opened, and of the last.
    written_bytes: u64,
    last_write_bytes: u64,
}

impl Writer {
    /// The writer of a store that has this `state`.
    pub(crate) fn new(options: Options, log: Log, state: State) -> Result<Self> {
        let State { mut index, debts, missing, manifest, end, weights, .. } = state;
        let space = Space::measure(&log, &index)?;
        index.hide(&manifest.meta.orphans);
        let versions = VecDeque::from([Arc::new(index.version())]);
        let mut writer = Self {
            undo_log: UndoLog::new(&log, &options),
            shared: Arc::new(Shared::new(log, index, &options)),
            options,
            checkpoint: manifest.checkpoint(end),
            manifest,
            index_log: IndexLog::new(weights),
            debts,
            missing,
            space,
            versions,
            named_codes: None,
            released_codes: B256Set::default(),
            written_bytes: 0,
            last_write_bytes: 0,
        };
        writer.follow_position(true);
        Ok(writer)
    }

    pub(crate) fn options(&self) -> &Options {
        &self.options
    }

    pub(crate) fn shared(&self) -> &Arc<Shared> {
        &self.shared
    }

    pub(crate) fn meta(&self) -> &Meta {
        &self.manifest.meta
    }

    /// The checkpoint of its last manifest.
    pub(crate) fn checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    /// The earlier one that its position keeps, if any.
    pub(crate) fn kept(&self) -> Option<Checkpoint> {
        self.manifest.kept
    }

    /// Whether a disk that is too small may cost the base. It may not if this node has confirmed blocks, of which
    /// there may be no other copy, until the operator says so. A node that cannot tell has confirmed blocks.
    pub(crate) fn may_give_up_base(&self) -> bool {
        let number = self.meta().position.base().map(|base| base.number);
        !self.shared.blocks.has_confirmed()
            || (number.is_some() && number == self.options.give_up_root)
    }

    /// Whether damage has cost some of the state, and that is not back yet.
    pub(crate) fn is_set_back(&self) -> bool {
        let position = &self.meta().position;
        // Only damage puts a base below the floor.
        let is_below_floor = |base: &TrustedHeader| {
            let floor = self.shared.blocks.floor().declared;
            floor.iter().chain(self.lost_floor()).any(|it| it.number > base.number)
        };
        position.has_lost_records() || position.base().is_some_and(is_below_floor)
    }

    /// See [`Meta::lost_floor`].
    pub(crate) fn lost_floor(&self) -> Option<&TrustedHeader> {
        self.meta().lost_floor.as_ref().filter(|floor| !self.is_given_up(floor))
    }

    /// Has the next manifest keep the block log's floor, or an `earlier` manifest's, if that is above the base.
    pub(crate) fn keep_lost_floor(&mut self, earlier: Option<TrustedHeader>) {
        let floors = self.shared.blocks.floor().declared.into_iter().chain(earlier);
        self.manifest.meta.lost_floor =
            floors.filter(TrustedHeader::is_signed).max_by_key(|floor| floor.number);
    }

    /// Whether a person has had the store leave the chain of `floor`.
    fn is_given_up(&self, floor: &TrustedHeader) -> bool {
        self.shared.blocks.floor().given_up.is_some_and(|it| it.hash() == floor.hash())
    }

    /// Tells its newest version from every other, also of another store.
    pub(crate) fn stamp(&self) -> Weak<Version> {
        Arc::downgrade(self.newest())
    }

    pub(crate) fn debts(&self) -> &Debts {
        &self.debts
    }

    pub(crate) fn space(&self) -> &Space {
        &self.space
    }

    pub(crate) fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    pub(crate) fn last_write_bytes(&self) -> u64 {
        self.last_write_bytes
    }

    pub(crate) fn version(&self) -> Version {
        *self.newest().as_ref()
    }

    fn newest(&self) -> &Arc<Version> {
        self.versions.back().expect("the newest version never expires")
    }

    /// The store as it is now. It stays readable for as long as the view is kept.
    pub(crate) fn view(&self) -> View {
        View::new(self.shared.clone(), self.newest().clone(), self.meta().stored_bytes)
    }

    /// Takes in the undo log of a store that has just been opened. Returns the earlier versions
    /// that can be read again, oldest first.
    pub(crate) fn restore_history(&mut self) -> Result<Vec<(Restored, View)>> {
        let earlier =
            self.undo_log.restore(&self.shared, &self.space, &self.manifest.meta, &self.options)?;
        let index = self.shared.index.read();
        let mut views = Vec::new();
        if index.version() != self.version() {
            index.held_pages(|page| self.space.add_page(page.stored));
            self.versions.clear();
            for (version, restored) in earlier {
                self.versions.push_back(Arc::new(version));
                views.push((restored, self.view()));
            }
            self.versions.push_back(Arc::new(index.version()));
            drop(index);
            // The oldest layers may lead to no root.
            self.expire_index();
        }
        Ok(views)
    }

    /// Has the newest version outlast the process, as a download's tree at `pivot`.
    pub(crate) fn note_pivot_view(&mut self, pivot: u64) {
        self.undo_log.note_pivot_view(pivot, self.version());
    }

    pub(crate) fn undo_log(&self) -> &UndoLog {
        &self.undo_log
    }

    /// The size of the log of pages, with its parity, and of the index log.
    fn log_bytes(&self) -> u64 {
        self.options.with_parity(self.space.bytes()) + self.index_bytes()
    }

    /// Lets the undo log take `bytes`, less what is written to the log from now on.
    pub(crate) fn allow_undo_log(&mut self, bytes: u64) {
        let log_bytes = self.log_bytes();
        self.undo_log.allow(if bytes > 0 { log_bytes.saturating_add(bytes) } else { 0 }, log_bytes);
    }

    /// Has the held deltas make way for a write of so many `edits`, and for the compaction after it.
    pub(crate) fn make_way_for(&self, edits: usize) {
        self.shared.log.deltas().lend(self.options.plan_bytes(edits));
    }

    /// Lets the block log take `bytes` beyond its part of the slack, and keep what may bring lost records back.
    pub(crate) fn allow_old_blocks(&self, mut bytes: u64) -> Result<()> {
        if self.meta().position.has_lost_records() {
            bytes = bytes.max(self.shared.blocks.extra_bytes_for_recovery());
        }
        self.shared.blocks.allow_extra(bytes)
    }

    /// Drops the history that no view needs any more, and returns the oldest version that is left.
    pub(crate) fn expire(&mut self) -> Version {
        while self.versions.len() > 1 && Arc::strong_count(&self.versions[0]) == 1 {
            self.versions.pop_front();
            self.expire_index();
        }
        *self.versions[0]
    }

    fn expire_index(&mut self) {
        let mut index = self.shared.index.write();
        index.expire(*self.versions[0], |page| {
            self.space.release_page(&self.shared.log, page.stored)
        });
    }

    /// While this is set, every write adds to it the code that its accounts name or named.
    pub(crate) fn named_codes(&mut self) -> &mut Option<B256Set> {
        &mut self.named_codes
    }

    /// Whether `code` is counted as released for the next collection.
    pub(crate) fn has_released(&self, code: &B256) -> bool {
        self.released_codes.contains(code)
    }

    /// Notes that a collection begins, so that any code can be released again.
    pub(crate) fn forget_released(&mut self) {
        self.released_codes = B256Set::default();
    }

    /// Makes `changes`, after which the store's state is `meta`. Returns their changes to debts.
    pub(crate) fn apply(
        &mut self,
        mut changes: Changes,
        meta: Meta,
        durability: Durability,
    ) -> Result<Vec<DebtChange>> {
        self.ensure_writable()?;
        let shared = self.shared.clone();
        let log = &shared.log;
        let mut manifest = self.manifest_after(&changes, meta);
        self.last_write_bytes = changes.disk_bytes() + 2 * record_bytes(manifest.length());
        self.written_bytes += self.last_write_bytes;
        let log_bytes = self.log_bytes() + self.last_write_bytes;
        self.undo_log.make_way_for(log_bytes);

        let start = self.append_records(&mut changes, durability)?;
        manifest.pages_end = log.end();
        let entries = changes.entries(start, &self.debts);
        let file_bytes = self.index_file_bytes();
        if durability == Durability::WithNext {
            self.index_log.append(log, entries, file_bytes)?;
        } else {
            self.checkpoint = self.index_log.commit(log, entries, &mut manifest, file_bytes)?;
            // The write outlasts a kill as soon as the mark has moved, so its undo record comes first.
            let write = LoggedWrite {
                changes: &changes,
                start,
                before: &self.manifest.meta,
                manifest: &manifest,
            };
            self.undo_log.append(&shared.index.read(), write, *self.versions[0], log_bytes);
        }
        if durability == Durability::Now {
            log.sync()?;
        }

        changes.branches.sort_by_key(|branch| branch.page);
        self.adopt(&changes, start, manifest);
        Ok(changes.debts)
    }

    /// Moves the records of `changes` to the log of pages, and returns where they start.
    fn append_records(
        &mut self,
        changes: &mut Changes,
        durability: Durability,
    ) -> Result<LogPosition> {
        let log = &self.shared.log;
        if changes.records.len() == 0 {
            return Ok(log.end());
        }
        let (file_bytes, queued) = match durability {
            Durability::LaterInBulk => {
                (self.space.bulk_file_bytes(&self.options), Some(Cache::Bypass))
            }
            Durability::LaterQueued => (self.space.file_bytes(&self.options), Some(Cache::Fill)),
            _ => (self.space.file_bytes(&self.options), None),
        };
        let start = log.append(std::mem::take(&mut changes.records), file_bytes, queued)?;
        self.space.grow_to(log.end());
        Ok(start)
    }

    pub(super) fn ensure_writable(&self) -> Result<()> {
        if self.options.read_only {
            return Err(Error::Io("the store is open for reading only".into()));
        }
        if self.version() == Version::MAX {
            return Err(Error::Io(
                "the store has run out of versions, and must be reopened".into(),
            ));
        }
        Ok(())
    }

    /// The manifest of a write of `changes`, but for its own checkpoint. A position that begins to keep one keeps the present.
    fn manifest_after(&self, changes: &Changes, meta: Meta) -> Manifest {
        let meta = meta.with_genesis(self.meta(), self.options.genesis);
        let mut meta = meta.compared(|| changes.leave_debts(&self.debts));
        meta.lost_floor.take_if(|floor| self.is_given_up(floor));
        let added = B256Set::from_iter(changes.codes.iter().map(|(hash, _)| *hash));
        let dropped = B256Set::from_iter(changes.dropped_codes.iter().copied());
        Manifest {
            codes_digest: self.shared.index.read().codes_digest_after(&added, &dropped),
            kept: meta.position.kept().map(|_| self.kept().unwrap_or(self.checkpoint)),
            meta,
            ..Manifest::default()
        }
    }

    /// Makes the next version of the store from a write of an earlier opening, whose manifest ends at `end`. It gets
    /// a new undo record, since a crash may have taken the first.
    pub(crate) fn adopt_again(&mut self, changes: &Changes, manifest: Manifest, end: LogPosition) {
        let start = LogPosition { offset: 0, ..manifest.pages_end };
        let log_bytes = self.log_bytes();
        let write =
            LoggedWrite { changes, start, before: &self.manifest.meta, manifest: &manifest };
        self.undo_log.append(&self.shared.index.read(), write, *self.versions[0], log_bytes);
        self.checkpoint = manifest.checkpoint(end);
        self.adopt(changes, start, manifest);
    }

    /// Makes the next version of the store from a write that is in the log at `start`.
    fn adopt(&mut self, changes: &Changes, start: LogPosition, manifest: Manifest) {
        self.install(changes, start);
        for account in &self.meta().orphans {
            if manifest.meta.orphans.binary_search(account).is_err() {
                self.shared.index.write().show(*account);
            }
        }
        for DebtChange { account, debt, .. } in &changes.debts {
            self.debts.set(*account, debt.clone());
        }
        if let Some(named) = &mut self.named_codes {
            named.extend(&changes.named_codes);
        }
        self.released_codes.extend(changes.released_codes.iter().map(|(hash, _)| hash));
        self.missing.extend(&changes.missing);
        self.manifest = manifest;
        self.follow_position(!changes.missing.is_empty());
        self.versions.push_back(Arc::new(self.version() + 1));
    }

    /// Pins the files that its position keeps, and tells the scrub which of their records to try again.
    fn follow_position(&mut self, has_new_missing: bool) {
        let position = &self.manifest.meta.position;
        self.space.pin(self.kept().filter(|_| position.is_pinned()).map(|kept| kept.pages_end));
        let mut shared = self.shared.missing.write();
        if !position.is_set_back() || self.options.read_only {
            self.missing.clear();
            *shared = Missing::default();
        } else {
            if has_new_missing {
                shared.records = self.missing.iter().copied().collect();
            }
            shared.has_healed = position.progress() != Default::default();
        }
    }

    /// Makes the next version of the index, for records that were written at `start`.
    fn install(&mut self, changes: &Changes, start: LogPosition) {
        let index = &self.shared.index;
        index.write().begin_version();
        for (tree, path, cell) in &changes.restored {
            index.write().set(*tree, path, *cell, Undo::Replace);
            if let Some(stored) = cell.stored() {
                self.space.add_page(stored);
            }
        }
        let mut branches = changes.branches.iter().peekable();
        let mut done = 0;
        for pages in changes.pages.chunks(SET_TOGETHER) {
            let keys = pages.iter().map(|page| (page.tree, page.path.first_key()));
            index.read().prefetch(keys, false);
            let mut index = index.write();
            for PageChange { tree, path, content, revert } in pages {
                let undo =
                    revert.clone().map_or(Undo::Replace, |at| Undo::Revert(&changes.reverts[at]));
                let new = content.cell(start);
                let old = index.set(*tree, path, new, undo);
                // What is replaced outright is held, and is released when its versions expire.
                if let (Cell::Page { stored, .. }, Undo::Revert(_)) = (old, undo) {
                    self.space.release_page(&self.shared.log, stored);
                }
                if let Cell::Page { stored, .. } = new {
                    self.space.add_page(stored);
                }
                while let Some(branch) = branches.next_if(|branch| branch.page == done) {
                    let above = Path::new(path.first_key(), branch.depth.into());
                    index.set_node(*tree, &above, branch.node);
                }
                done += 1;
            }
        }
        for copy in &changes.held_copies {
            let stored = copy.stored(start);
            index.write().move_held(&copy.page, stored);
            self.space.release_page(&self.shared.log, copy.page.stored);
            self.space.add_page(stored);
        }
        let added =
            changes.codes.iter().map(|(hash, record)| (*hash, Some(start.locate(record.clone()))));
        let mut codes =
            added.chain(changes.dropped_codes.iter().map(|hash| (*hash, None))).peekable();
        while codes.peek().is_some() {
            let codes = Vec::from_iter(codes.by_ref().take(SET_TOGETHER));
            index.read().codes().prefetch(codes.iter().map(|(hash, _)| hash));
            let mut index = index.write();
            for (hash, location) in codes {
                let old = index.set_code(hash, location);
                if let Some(old) = old {
                    self.space.release_code(old);
                }
                if let Some(new) = location {
                    self.space.add_code(new);
                }
            }
        }
    }

    /// Adds the deletion of all orphaned storage to `changes`, and updates `meta` to match.
    ///
    /// This comes after the test of completeness, so it must not be able to make that untrue. If an
    /// account names one of those trees, the list is wrong, and a repair has to make it again.
    pub(crate) fn drop_orphans(&self, meta: &mut Meta, changes: &mut Changes) -> Result<()> {
        let view = self.view();
        let mut cursor = view.cursor();
        for key in &meta.orphans {
            if cursor.account(key)?.is_some_and(|account| account.storage_root != EMPTY_ROOT) {
                return Err(Error::Damaged(format!("account {key} names slots that are orphaned")));
            }
        }
        let index = self.shared.index.read();
        let trees = Vec::from_iter(meta.orphans.drain(..).map(Tree::Storage));
        trees.iter().for_each(|tree| changes.clear(*tree, Path::ROOT));
        let dropped_bytes = flat_bytes_of_pages(&self.shared.log, |visit| {
            for tree in &trees {
                pages_under(&index, (*tree, Path::ROOT), index.root(*tree), &mut *visit);
            }
        })?;
        meta.stored_bytes = meta.stored_bytes.saturating_sub(dropped_bytes);
        Ok(())
    }

    /// Finds out which files a clone shares now.
    pub(crate) fn look_for_clones(&mut self) -> Result<()> {
        self.space.look_for_clones(&self.shared.log)
    }

    /// Ends the head, so that the last file of the log has nothing that a clone would have to copy.
    pub(crate) fn start_file(&mut self) -> Result<()> {
        self.shared.log.start_file()?;
        self.space.grow_to(self.shared.log.end());
        Ok(())
    }

    /// Removes a file that has no live records, and that neither a checkpoint nor a reader needs.
    pub(crate) fn remove_file(&mut self, number: u32) -> Result<()> {
        self.shared.log.remove(number)?;
        self.space.remove(number);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;
    use larkspur_trie::EMPTY_CODE;

    use super::*;
    use crate::files::Folder;
    use crate::{OsFileSystem, Store, recovery};

    #[test]
    fn storage_that_an_account_names_is_never_dropped_as_an_orphans() {
        let dir = tempfile::tempdir().unwrap();
        let mut store = Store::open(dir.path(), Options::default()).unwrap();
        let mut import = store.import();
        import.slot(B256::ZERO, B256::ZERO, &[1]).unwrap();
        import.account(B256::ZERO, 0, U256::ZERO, EMPTY_CODE).unwrap();
        import.finish().unwrap();
        store.close().unwrap();

        let folder = Folder::new(Arc::new(OsFileSystem), dir.path());
        let writer = recovery::open(&folder, Options::default()).unwrap().writer;
        let mut meta = Meta { orphans: vec![B256::ZERO], ..writer.meta().clone() };
        let dropped = writer.drop_orphans(&mut meta, &mut Changes::default());
        assert!(matches!(dropped, Err(Error::Damaged(_))), "{dropped:?}");
    }
}
