//! Finding all damage in a closed store, and dropping it: the first and last things that a [repair](super::sequence) does.
//!
//! The records that cannot be read are dropped from the index, the hashes above them and all debts
//! are worked out again, and a new snapshot makes that last. The invariant then holds whatever the
//! damage was. What was lost is simply what differs from the network's root, and healing finds it.

use std::collections::BTreeSet;
use std::fmt;

use alloy_primitives::{B256, keccak256};
use larkspur_trie::{Path, Tree};

use super::audit::{Contents, check_page};
use super::debts::{interrupted, list_debts};
use super::replay::{Replayed, Source, Until, replay};
use super::unfinished::OnDamage;
use super::unnamed::drop_unnamed;
use crate::debts::Debts;
use crate::dropped::{Dropped, FailedFile, highest};
use crate::error::unless_damaged;
use crate::files::{BaseMark, Folder, Location};
use crate::index::{Cell, IndexedPage, Undo, Walk, prune, rehash};
use crate::maintenance::Maintenance;
use crate::meta::Meta;
use crate::pages::{Heading, RawPage, Stored};
use crate::position::Step;
use crate::shared::Shared;
use crate::write::{Changes, Draft, Durability, Writer, write_drafts};
use crate::{Error, Options, Result};

/// A report names at most this many lost pages, and as many faults in the log.
const NAMED: usize = 4;

/// A repair may always drop this much, which is two of the smallest files.
pub(crate) const LITTLE_BYTES: u64 = 8 << 20;

/// Beyond that it drops at most a sixteenth of the log, which is about four files.
const MUCH_DIVISOR: u64 = 16;

/// What a repair found. Its display is a sentence for the operator.
#[derive(Clone, Debug, Default)]
pub struct Repair {
    /// Whether all of the store was read, so that no other damage is left.
    pub has_read_all: bool,
    /// The pages that are gone, or have gone back to an earlier state.
    pub lost_pages: Vec<(Tree, Path)>,
    /// The code that is gone.
    pub lost_codes: Vec<B256>,
    /// The size of those records.
    pub lost_bytes: u64,
    /// The size of the leaves and code that are left, if all were read.
    pub(crate) kept_bytes: u64,
    /// The records that have failed a read, whatever another would give by now.
    pub(crate) failed_records: BTreeSet<Location>,
    /// The files that have failed a read or a checksum.
    pub(crate) failed_files: Vec<FailedFile>,
    /// What was wrong with the snapshot, or with the log since. The writes there are lost.
    pub log_damage: Vec<String>,
    /// How much of that log cannot be read. Nothing says which pages and code were there.
    pub unreadable_bytes: u64,
    /// The number of the earlier state that the store has gone back to, if it has.
    pub went_back_to: Option<u64>,
}

impl Repair {
    /// This report, with what an `earlier` reading found in a part of the log that may have been cut off since.
    pub(super) fn after(mut self, earlier: Self) -> Self {
        self.log_damage.retain(|damage| !earlier.log_damage.contains(damage));
        self.log_damage.extend(earlier.log_damage);
        self.unreadable_bytes = self.unreadable_bytes.max(earlier.unreadable_bytes);
        self.unreadable_bytes += earlier.lost_bytes.saturating_sub(self.lost_bytes);
        self
    }
}

impl fmt::Display for Repair {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { lost_pages, lost_codes, lost_bytes, log_damage, .. } = self;
        let known = format!(
            "{} pages and {} codes, {lost_bytes} bytes in all",
            lost_pages.len(),
            lost_codes.len()
        );
        let unknown =
            format!("whatever pages and code were in {} bytes of its log", self.unreadable_bytes);
        match (*lost_bytes, self.unreadable_bytes) {
            (_, 0) => write!(f, "lost {known}")?,
            (0, _) => write!(f, "lost {unknown}")?,
            _ => write!(f, "lost {known}, and {unknown}")?,
        }
        if let Some(number) = self.went_back_to {
            write!(f, "; went back to its state at block {number}")?;
        }
        for (tree, path) in lost_pages.iter().take(NAMED) {
            match tree {
                Tree::Accounts => write!(f, "; the accounts under {path:?}")?,
                Tree::Storage(account) => write!(f, "; the slots of {account} under {path:?}")?,
            }
        }
        log_damage.iter().take(NAMED).try_for_each(|damage| write!(f, "; {damage}"))?;
        match lost_pages.len().saturating_sub(NAMED) + log_damage.len().saturating_sub(NAMED) {
            0 => Ok(()),
            more => write!(f, "; and {more} more"),
        }
    }
}

/// Makes what [`drop_damage`] has left the store, for good, with the pages that have been `found` for its holes.
/// If an earlier state is `pinned` under it, that becomes its base.
pub(super) fn keep_what_is_left(
    replayed: Replayed,
    repair: &Repair,
    mut found: Vec<Draft>,
    pinned: Option<BaseMark>,
    options: Options,
    go_on: &dyn Fn() -> bool,
) -> Result<()> {
    // Pages and code that had been deleted may be back, and the last commit does not count those.
    let may_differ = replayed.has_other_codes || replayed.doubtful_before.is_some();
    // Older debts are only in the snapshot, so without it any may seem new.
    let lacks_only_snapshot = replayed.snapshot.bytes == 0 && replayed.damaged_places.is_empty();
    // A heal that is pinned over an earlier state counts as unfinished, and is fetched again.
    let dropped = way_back(&replayed, repair).filter(|_| pinned.is_none());
    let Replayed { shared, meta, last_commit, debts, snapshot, noted_base, .. } = replayed;
    let mut lone = prune(&mut shared.index.write());
    // Those pages lead to a root, so with them no branch is left with one.
    if !found.is_empty() {
        lone.clear();
    }

    let had_root = meta.position.base().is_some_and(|base| base.root == meta.root);

    let mut writer = Writer::new(options, shared, meta, last_commit, debts)?;
    let mut maintenance = Maintenance::new(&writer, snapshot)?;
    maintenance.release_reserve(&writer)?;
    let mut changes = hide_lost_deltas(&writer, repair)?;
    move_up(&writer, &lone, &mut changes)?;
    write_drafts(&mut found, writer.options(), &mut changes)?;
    // This write hides records, so the repair that follows a crash must know where the log ended before it.
    let meta = Meta { repairing: true, dropped, ..writer.meta().clone() };
    writer.apply(changes, meta, Durability::Later)?;
    writer.name_all_holes(&repair.lost_pages)?;
    rehash(&mut writer.shared().index.write())?;

    let (mut meta, debts) =
        list_what_is_left(writer.shared(), writer.meta(), writer.debts(), go_on)?;
    let root = meta.root;
    if root != writer.meta().root || !debts.is_empty() || may_differ {
        let found_bytes = found.iter().map(Draft::added_bytes).sum();
        meta.stored_bytes = repair.kept_bytes.saturating_add_signed(found_bytes);
        meta.swept_code_bytes = 0;
    }
    // Replay cannot tell which of such a store's debts are new, if the commit that paid one is lost.
    let has_lost_records = had_root
        || root != writer.meta().root
        || noted_base.as_ref().is_some_and(|noted| Some(noted) != meta.position.base())
        || (!debts.iter().eq(writer.debts().iter()) && !lacks_only_snapshot);
    // If that header's state is not all here, its block can still be applied to the base before it.
    if let Some(base) = noted_base.filter(|base| base.root == root && debts.is_empty()) {
        meta = meta.after(Step::Declare(base));
    }
    let is_complete =
        meta.position.base().is_some_and(|base| base.root == root) && debts.is_empty();
    meta = meta.after(Step::Damage { has_lost_records: has_lost_records && !is_complete });
    if is_complete {
        // The store is complete without these trees, so no heal will come that could use them again.
        let mut changes = Changes::default();
        writer.drop_orphans(&mut meta, &mut changes)?;
        writer.apply(changes, writer.meta().clone(), Durability::Later)?;
    }
    if let Some(BaseMark { header, note }) = pinned
        && let Some(base) = note.base
    {
        meta = meta.after(Step::PinEarlier(base, header.position));
    }
    maintenance.snapshot_as(&mut writer, &meta, &debts)
}

/// What the store has to remember if it drops the damage of this `repair`, and that leaves it below its floor.
pub(super) fn way_back(replayed: &Replayed, repair: &Repair) -> Option<Dropped> {
    let Replayed { shared, meta, noted_base, .. } = replayed;
    let reached = highest(&shared.blocks, replayed.declared());
    let number = reached.as_ref().map(|header| header.number);
    // A store whose floor has risen since an earlier drop had got over that drop.
    let earlier = meta
        .dropped
        .clone()
        .filter(|it| !it.is_given_up(&shared.blocks) && it.reached() >= number.unwrap_or(0));
    let base = meta.position.base();
    let was_whole = noted_base.is_some()
        || base.is_some_and(|base| base.root == meta.root)
        || number > base.map(|base| base.number);
    let first_drop = || Some(Dropped::new(&shared.log, &reached.filter(|_| was_whole)?));
    earlier.or_else(first_drop).map(|it| it.with(&repair.failed_files))
}

/// The root, the orphaned trees and the debts of the pages that a repair has kept.
pub(super) fn list_what_is_left(
    shared: &Shared,
    meta: &Meta,
    debts: &Debts,
    go_on: &dyn Fn() -> bool,
) -> Result<(Meta, Debts)> {
    let listing = list_debts(shared, B256::ZERO, debts, go_on)?;
    let debts = listing.to_debts();
    let index = shared.index.read();
    let mut orphans =
        Vec::from_iter(index.trees(Tree::Accounts).filter_map(|(tree, _)| tree.account()));
    orphans.retain(|account| listing.owners.binary_search(account).is_err());
    let root = index.root_hash(Tree::Accounts);
    let unlisted = listing.unlisted;
    drop(index);
    let meta = Meta { root, orphans, unlisted, repairing: false, ..meta.clone() };
    Ok((meta, debts))
}

/// Reads the whole store, and leaves out of its index what is damaged. It writes nothing.
pub(super) fn drop_damage(
    folder: &Folder,
    options: &Options,
    source: Source,
    go_on: &dyn Fn() -> bool,
) -> Result<(Replayed, Repair)> {
    let mut replayed = replay(folder, options, OnDamage::GoOn, source, Until::LastWholeWrite)?;
    if replayed.snapshot.bytes == 0
        && replayed.pinned_base().is_none()
        && let Some(Some(tree)) = unless_damaged(drop_unnamed(&replayed, go_on))?
    {
        replayed.damage.insert(0, doubt_about(tree));
    }
    let Replayed { shared, damage, damaged_places, torn, unreadable, meta, .. } = &mut replayed;
    let mut repair = Repair { has_read_all: true, log_damage: damage.clone(), ..Repair::default() };
    repair.unreadable_bytes = unreadable.iter().map(|(_, bytes)| bytes).sum();
    // The heal is about to be rolled back, as any is in a repair.
    if meta.position.pinned_end().is_some() {
        return Ok((replayed, repair));
    }
    let mut lost = Vec::new();
    if torn.mark {
        repair.log_damage.push("its file `mark` cannot be read".into());
    }
    // A page may have been wrong when it was written, which only its hashes show. They take most of
    // the time, so they are left out if the log has damage that explains why a repair is wanted.
    let check: Check =
        if damage.is_empty() { check_page } else { |_, raw| Contents::of(&raw.decode()?) };
    repair.kept_bytes = drop_bad_pages(shared, check, go_on, &mut repair, &mut lost)?;
    for hash in shared.code_hashes() {
        let code = unless_damaged(shared.code(&hash))?.flatten();
        if let Some(code) = code.filter(|code| keccak256(code) == hash) {
            repair.kept_bytes += code.len() as u64;
        } else {
            if let Some(record) = shared.index.write().set_code(hash, None) {
                lost.push(record);
            }
            repair.lost_codes.push(hash);
        }
    }
    let files = shared.log.files();
    for record in &lost {
        repair.lost_bytes += record.bytes();
        damaged_places.insert(record.start);
        let size = files.get(&record.start.file).map_or(Ok(0), |file| file.size())?;
        if record.end() <= size {
            unreadable.push((record.start.file, record.bytes()));
        }
    }
    let suspects = shared.log.take_suspects();
    repair.failed_records =
        lost.into_iter().filter(|record| suspects.contains(&record.start)).collect();
    let numbers = damaged_places.iter().map(|place| place.file);
    let numbers = numbers.filter(|number| files.contains_key(number)).collect();
    repair.failed_files = FailedFile::of_log(&shared.log, numbers, &repair.failed_records)?;
    Ok((replayed, repair))
}

/// What an operator has to know if the pages of `tree` do not have its root, and some may be deleted ones.
fn doubt_about(tree: Tree) -> String {
    let name = tree.account().map_or("the accounts".into(), |it| format!("the slots of {it}"));
    format!(
        "nothing that can be read says which pages of {name} had been deleted, so all are kept, \
         and the store needs a peer or a backup to have its root again"
    )
}

/// The most that a repair drops of a log of `log_bytes`.
pub(super) fn most_dropped_bytes(log_bytes: u64) -> u64 {
    LITTLE_BYTES.max(log_bytes / MUCH_DIVISOR)
}

/// When much that is there cannot be read, the fault is more likely in the machine or in this
/// program than in the files, and dropping it would make the loss real.
pub(super) fn refuse_to_drop_much(Replayed { shared, unreadable, .. }: &Replayed) -> Result<()> {
    let all = shared.log.bytes()?;
    let bytes: u64 = unreadable.iter().map(|(_, bytes)| bytes).sum();
    if bytes <= most_dropped_bytes(all) {
        return Ok(());
    }
    let files = BTreeSet::from_iter(unreadable.iter().map(|(file, _)| format!("{file:08}.log")));
    Err(Error::Io(format!(
        "{bytes} of the store's {all} bytes cannot be read, which is too much to repair; nothing has \
         been dropped. Check the disk and the memory, or delete these files to fetch their contents \
         again: {}",
        Vec::from_iter(files).join(" ")
    )))
}

type Check = fn(&IndexedPage, RawPage) -> Result<Contents>;

/// Reads and checks every page. One whose delta is bad goes back to its base, and one whose base is
/// bad is dropped.
/// Adds the records that go to `lost`, and returns the size of the leaves that are left.
fn drop_bad_pages(
    shared: &Shared,
    check: Check,
    go_on: &dyn Fn() -> bool,
    repair: &mut Repair,
    lost: &mut Vec<Location>,
) -> Result<u64> {
    let base_alone = |page: &IndexedPage| {
        let stored = Stored::new(page.stored.base(), None);
        let node = Heading::take(&mut RawPage::read_unchecked(&shared.log, &stored)?.base())?.node;
        let page = IndexedPage { node, stored, ..*page };
        check(&page, RawPage::read(&shared.log, &page)?).map(|contents| (page, contents.bytes))
    };
    let salvage = |page: &IndexedPage, raw: Result<RawPage>| {
        if let Some(contents) = unless_damaged(raw.and_then(|raw| check(page, raw)))? {
            return Ok((contents.bytes, None));
        }
        if page.stored.delta().is_some()
            && let Some((left, bytes)) = unless_damaged(base_alone(page))?
        {
            return Ok((bytes, Some((*page, Some(left)))));
        }
        Ok((0, Some((*page, None))))
    };
    let mut walk = Walk::all();
    let mut sound_bytes = 0;
    while !walk.is_done() {
        if !go_on() {
            return Err(interrupted());
        }
        for (bytes, damage) in shared.map_pages(&mut walk, salvage)? {
            sound_bytes += bytes;
            let Some((bad, left)) = damage else { continue };
            let cell = left.map_or(Cell::Empty, |page| page.cell());
            shared.index.write().set(bad.tree, &bad.path, cell, Undo::Replace);
            if left.is_none() {
                lost.push(bad.stored.base());
            }
            if let Some(delta) = bad.stored.delta() {
                lost.push(delta);
            }
            repair.lost_pages.push((bad.tree, bad.path));
        }
    }
    Ok(sound_bytes)
}

/// Gives each page that has gone back to its base a delta that changes nothing. Without one, a replay of
/// the log alone would find its earlier deltas.
fn hide_lost_deltas(writer: &Writer, repair: &Repair) -> Result<Changes> {
    let index = writer.shared().index.read();
    let mut changes = Changes::default();
    for &(tree, path) in &repair.lost_pages {
        if let Cell::Page { node, stored } = index.cell(tree, &path) {
            changes.renew_delta(&writer.shared().log, &IndexedPage { tree, path, node, stored })?;
        }
    }
    Ok(changes)
}

/// Adds the changes that put in the place of each of these branches the one page that is left under it.
fn move_up(writer: &Writer, branches: &[(Tree, Path)], changes: &mut Changes) -> Result<()> {
    let shared = writer.shared();
    let index = shared.index.read();
    for &(tree, path) in branches {
        let draft =
            Draft::merged((&shared.log, &index), (tree, path), index.cell(tree, &path), |_| true)?;
        write_drafts(&mut [draft], writer.options(), changes)?;
    }
    Ok(())
}
