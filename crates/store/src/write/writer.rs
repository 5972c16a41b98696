//! Making planned changes: the one place where the log grows and the index changes.
//!
//! A write is its records and then one commit record, so a crash leaves all of it or
//! none. Readers see it only once the index has all of it.

use std::collections::VecDeque;
use std::sync::Arc;

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;
use larkspur_chain::TrustedHeader;
use larkspur_trie::{EMPTY_ROOT, Path, Tree};

use super::changes::{Changes, PageChange};
use super::deletions::CarriedDeletions;
use super::flat::flat_bytes_of_pages;
use super::holes::HoledTrees;
use super::space::Space;
use super::undo_log::{LoggedWrite, Restored, UndoLog};
use crate::debts::Debts;
use crate::files::{Cache, LogPosition, Note};
use crate::index::{Cell, Undo, Version, pages_under};
use crate::meta::{AccountDebt, Commit, Meta};
use crate::read::View;
use crate::shared::Shared;
use crate::{DebtChange, Error, Options, Result};

/// Cells that are set under one lock of the index. A reader waits for at most this many.
const SET_TOGETHER: usize = 64;

/// Deltas that one write renews, so that it takes a few megabytes at most.
const RENEWED_TOGETHER: usize = 1024;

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
}

/// The state of a store that only its writing thread changes.
pub(crate) struct Writer {
    options: Options,
    shared: Arc<Shared>,
    meta: Meta,
    /// See [`Commit::previous`].
    last_commit: u64,
    debts: Debts,
    space: Space,
    undo_log: UndoLog,
    deletions: CarriedDeletions,
    holed_trees: HoledTrees,
    /// Whether [`Self::name_all_holes`] has been done in this opening.
    has_named_all_holes: bool,
    /// The newest version, and those before it from the oldest that a view may still be reading.
    versions: VecDeque<Arc<Version>>,
    /// While code is being collected, the code that writes have named since that last took note.
    named_codes: Option<B256Set>,
    /// The code that has been counted as released since the last collection began, in this opening.
    released_codes: B256Set,
    /// The size of all writes since the store was opened, and of the last.
    written_bytes: u64,
    last_write_bytes: u64,
    /// Whether the next write is the first after one that the opening has left out.
    follows_torn_write: bool,
    has_parts: bool,
}

impl Writer {
    pub(crate) fn new(
        options: Options,
        shared: Shared,
        meta: Meta,
        last_commit: u64,
        debts: Debts,
    ) -> Result<Self> {
        let mut space = Space::measure(&shared.log, &shared.index.read())?;
        space.pin(meta.position.pinned_end());
        shared.index.write().hide(&meta.orphans);
        let versions = VecDeque::from([Arc::new(shared.index.read().version())]);
        let end = shared.log.end();
        let follows_torn_write = space
            .files()
            .any(|(number, file)| number == end.file && file.bytes > end.offset.into());
        let holed_trees = HoledTrees::of(&shared.index.read());
        let meta = meta.compared(&debts);
        if !options.read_only {
            shared.dropped.write().clone_from(&meta.dropped);
        }
        let shared = Arc::new(shared);
        Ok(Self {
            undo_log: UndoLog::new(&shared.log, &options),
            options,
            shared,
            meta,
            last_commit,
            debts,
            space,
            deletions: CarriedDeletions::default(),
            holed_trees,
            has_named_all_holes: false,
            versions,
            named_codes: None,
            released_codes: B256Set::default(),
            written_bytes: 0,
            last_write_bytes: 0,
            follows_torn_write,
            has_parts: false,
        })
    }

    pub(crate) fn options(&self) -> &Options {
        &self.options
    }

    pub(crate) fn shared(&self) -> &Arc<Shared> {
        &self.shared
    }

    pub(crate) fn meta(&self) -> &Meta {
        &self.meta
    }

    /// Whether a disk that is too small may cost the base. It may not if this node has confirmed blocks, of which
    /// there may be no other copy, until the operator says so. A node that cannot tell has confirmed blocks.
    pub(crate) fn may_give_up_base(&self) -> bool {
        let has_confirmed = self.shared.blocks.has_confirmed()
            || self.meta.dropped.as_ref().is_some_and(|dropped| dropped.has_failed_block_log());
        !has_confirmed || self.kept_number().is_some_and(|it| Some(it) == self.options.give_up_root)
    }

    /// The number of the block whose files it keeps: the one that damage has cost, or else the base.
    pub(crate) fn kept_number(&self) -> Option<u64> {
        let lost = self.meta.dropped.as_ref().map(|dropped| dropped.reached());
        lost.max(self.meta.position.base().map(|base| base.number))
    }

    /// Whether damage has cost some of the state, and that is not back yet.
    pub(crate) fn is_set_back(&self) -> bool {
        let position = &self.meta.position;
        // Only damage puts a base below the floor.
        let is_below_floor = |base: &TrustedHeader| {
            self.shared.blocks.floor().declared.is_some_and(|it| it.number > base.number)
        };
        position.has_lost_records() || position.base().is_some_and(is_below_floor)
    }

    pub(crate) fn last_commit(&self) -> u64 {
        self.last_commit
    }

    pub(crate) fn debts(&self) -> &Debts {
        &self.debts
    }

    pub(crate) fn space(&self) -> &Space {
        &self.space
    }

    /// Says whether the parts of pages that the next plans need are cached. Prefetching would read all the rest.
    pub(crate) fn set_has_parts(&mut self, has_parts: bool) {
        self.has_parts = has_parts;
    }

    pub(crate) fn has_parts(&self) -> bool {
        self.has_parts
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
        View::new(self.shared.clone(), self.newest().clone(), self.meta.stored_bytes)
    }

    /// Takes in the undo log of a store that has just been opened. Returns the earlier versions
    /// that can be read again, oldest first.
    pub(crate) fn restore_history(&mut self) -> Result<Vec<(Restored, View)>> {
        let earlier =
            self.undo_log.restore(&self.shared, &self.space, &self.meta, &self.options)?;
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

    /// Lets the undo log take `bytes`, less what is written to the log from now on.
    pub(crate) fn allow_undo_log(&mut self, bytes: u64) {
        let log_bytes = self.options.with_parity(self.space.bytes());
        self.undo_log.allow(if bytes > 0 { log_bytes.saturating_add(bytes) } else { 0 }, log_bytes);
    }

    /// Has the held deltas make way for a write of so many `edits`, and for the compaction after it.
    pub(crate) fn make_way_for(&self, edits: usize) {
        self.shared.log.deltas().lend(self.options.plan_bytes(edits));
    }

    /// Lets the block log take `bytes` beyond its part of the slack, and keep what may bring lost records back.
    pub(crate) fn allow_old_blocks(&self, mut bytes: u64) -> Result<()> {
        if self.meta.position.has_lost_records() {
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
        let log = &self.shared.log;
        self.holed_trees.name_holes((log, &self.shared.index.read()), &mut changes)?;
        let mut records = changes.spare_clears(self.options.sector_bytes());
        let spare_bytes = records.len() as u64;
        records.append(std::mem::take(&mut changes.records));
        // Among a repair's commits, a copy says that its snapshot was begun.
        if !self.meta.repairing {
            self.deletions.carry(&mut records);
        }
        // Only the new file's header, and this commit, say that the torn write is no part of the log.
        if std::mem::take(&mut self.follows_torn_write) {
            records.pad(self.options.sector_bytes().saturating_sub(records.len()));
        }
        let mut commit = self.commit_for(&changes, meta);
        commit.meta = commit.meta.with_genesis(&self.meta, self.options.genesis);
        let mut digest = commit.put(&mut records);
        // Only a commit says which header the pages belong to, so one that moves the base has a copy.
        if commit.meta.position.base() != self.meta.position.base() {
            digest = commit.put_copy(digest, &mut records);
        }
        self.last_write_bytes = records.len() as u64;
        self.written_bytes += self.last_write_bytes;
        let is_among_bulk = durability == Durability::LaterQueued && self.has_parts;
        let is_bulk = durability == Durability::LaterInBulk || is_among_bulk;
        let file_bytes = if is_bulk {
            self.space.bulk_file_bytes(&self.options)
        } else {
            self.space.file_bytes(&self.options)
        };
        let log_bytes = self.options.with_parity(self.space.bytes() + self.last_write_bytes);
        self.undo_log.make_way_for(log_bytes);
        let queued = match durability {
            Durability::Now | Durability::Later => None,
            Durability::LaterQueued => Some(Cache::Fill),
            Durability::LaterInBulk => Some(Cache::Bypass),
        };
        let start = log.append(records, file_bytes, queued, |note, end| {
            note_commit(note, &commit.meta, end)
        })?;
        let start = start.after(spare_bytes);
        // From here on the write outlasts a kill, and a kill is likeliest during the sync.
        let write = LoggedWrite { changes: &changes, start, before: &self.meta, commit: &commit };
        self.undo_log.append(&self.shared.index.read(), write, *self.versions[0], log_bytes);
        if durability == Durability::Now {
            log.sync()?;
        }

        self.last_commit = digest;
        self.space.grow_to(log.end());
        changes.branches.sort_by_key(|branch| branch.page);
        let was_pinned = self.meta.position.pinned_end().is_some();
        self.adopt(&changes, start, commit);
        // If damage takes this commit, no repair may go back to a base that has been left, and compacted since.
        let position = &self.meta.position;
        if was_pinned && position.pinned_end().is_none() && !position.is_returning() {
            self.shared.log.sync()?;
            self.shared.log.unpin_snapshot()?;
        }
        Ok(changes.debts)
    }

    fn ensure_writable(&self) -> Result<()> {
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

    /// The record that ends a write of `changes`.
    fn commit_for(&self, changes: &Changes, mut meta: Meta) -> Commit {
        meta.dropped.take_if(|it| it.is_given_up(&self.shared.blocks));
        let differs =
            |change: &&DebtChange| self.debts.get(&change.account) != change.debt.as_ref();
        let debt = |change: &DebtChange| AccountDebt {
            account: change.account,
            debt: change.debt.clone(),
        };
        let added = B256Set::from_iter(changes.codes.iter().map(|(hash, _)| *hash));
        let dropped = B256Set::from_iter(changes.dropped_codes.iter().copied());
        Commit {
            previous: self.last_commit,
            debts: changes.debts.iter().filter(differs).map(debt).collect(),
            dropped_codes: changes.dropped_codes.clone(),
            codes_digest: self.shared.index.read().codes_digest_after(&added, &dropped),
            meta,
        }
    }

    /// Makes the next version of the store from a write of an earlier opening. It gets a new undo
    /// record, since a crash may have taken the first.
    pub(crate) fn adopt_again(&mut self, changes: &Changes, start: LogPosition, commit: Commit) {
        let write = LoggedWrite { changes, start, before: &self.meta, commit: &commit };
        let oldest = *self.versions[0];
        let log_bytes = self.options.with_parity(self.space.bytes());
        self.undo_log.append(&self.shared.index.read(), write, oldest, log_bytes);
        self.adopt(changes, start, commit);
    }

    /// Makes the next version of the store from a write that is in the log at `start`.
    fn adopt(&mut self, changes: &Changes, start: LogPosition, commit: Commit) {
        self.install(changes, start);
        for account in &self.meta.orphans {
            if commit.meta.orphans.binary_search(account).is_err() {
                self.shared.index.write().show(*account);
            }
        }
        for AccountDebt { account, debt } in commit.debts {
            self.debts.set(account, debt);
        }
        if let Some(named) = &mut self.named_codes {
            named.extend(&changes.named_codes);
        }
        self.released_codes.extend(changes.released_codes.iter().map(|(hash, _)| hash));
        self.meta = commit.meta.compared(&self.debts);
        self.shared.dropped.write().clone_from(&self.meta.dropped);
        self.space.pin(self.meta.position.pinned_end());
        self.versions.push_back(Arc::new(self.version() + 1));
    }

    /// Makes the next version of the index, for records that were written at `start`.
    fn install(&mut self, changes: &Changes, start: LogPosition) {
        let index = &self.shared.index;
        index.write().begin_version();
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

    /// Finds out afresh which trees have holes.
    pub(crate) fn find_holed_trees(&mut self) {
        self.holed_trees = HoledTrees::of(&self.shared.index.read());
    }

    /// Stops looking for holes in the trees that have none left, as after a download.
    pub(crate) fn forget_filled_holes(&mut self) {
        self.holed_trees.forget_filled(&self.shared.index.read());
    }

    /// Has records name the holes that none does: those of format 10, and those of the pages that a repair has `lost`.
    /// Writes keep that true, so it is done once in an opening.
    pub(crate) fn name_all_holes(&mut self, lost: &[(Tree, Path)]) -> Result<()> {
        self.forget_filled_holes();
        if self.has_named_all_holes {
            return Ok(());
        }
        let lacking =
            self.holed_trees.lacking((&self.shared.log, &self.shared.index.read()), lost)?;
        for pages in lacking.chunks(RENEWED_TOGETHER) {
            let mut changes = Changes::default();
            for page in pages {
                changes.renew_delta(&self.shared.log, page)?;
            }
            self.apply(changes, self.meta.clone(), Durability::Later)?;
        }
        self.has_named_all_holes = true;
        Ok(())
    }

    /// Lists the deletions that writes carry from now on. The index must have the log up to `until`.
    pub(crate) fn list_deletions(&mut self, until: LogPosition) {
        self.deletions = CarriedDeletions::list(&self.shared.index.read(), &self.options, until);
    }

    /// Durably writes so many copies of them, each in a sector of its own.
    pub(crate) fn write_deletions(&mut self, copies: usize) -> Result<()> {
        let mut changes = Changes::default();
        self.deletions.put(&mut changes.records);
        for _ in 1..copies {
            changes.records.pad(self.options.sector_bytes());
            self.deletions.put(&mut changes.records);
        }
        self.apply(changes, self.meta.clone(), Durability::Now).map(drop)
    }

    /// The size of a copy.
    pub(crate) fn deletions_bytes(&self) -> u64 {
        self.deletions.bytes()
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

    /// Removes a file that has no live records, and that neither replay nor a reader needs.
    pub(crate) fn remove_file(&mut self, number: u32) -> Result<()> {
        self.shared.log.remove(number)?;
        self.space.remove(number);
        Ok(())
    }
}

/// Brings `note` up to a commit that has `meta` and ends at `end`.
fn note_commit(note: &mut Note, meta: &Meta, end: LogPosition) {
    note.is_returning = meta.position.is_returning();
    // A repair that is interrupted must find the same note again.
    if !meta.position.is_provisional() && !meta.repairing {
        *note = Note::new(end, meta.position.base().cloned());
        note.chains_left = meta.chains_left;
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
