//! The steps of a repair. They are the same for all damage, and whether or not the node was running.
//!
//! 1. Roll back what is unfinished: a heal over the base, or a block in pieces. Take back what was
//!    [dropped](crate::dropped) earlier, if that can be read again.
//! 2. Unless what is left leads to a root, go back to the last [earlier state](super::earlier) that does.
//!    If none does, make lost pages again from [before their split](super::splits), do without a file that is another
//!    store's, or pin the root under a heal that has lost pages.
//! 3. [Drop](super::repair) what is still damaged. The next opening applies the [saved blocks](super::saved).
//! 4. Peers have to give the rest.
//!
//! A state is tried by reading only. No write is cut off the log until the root has shown that to be of use.

use alloy_primitives::B256;
use larkspur_trie::Tree;

use super::debts::list_debts;
use super::earlier::Reach;
use super::open::renew_mark;
use super::repair::{
    Repair, drop_damage, keep_what_is_left, list_what_is_left, refuse_to_drop_much, way_back,
};
use super::replay::{Replayed, Source};
use super::saved::blocks_that_restore;
use super::splits::fill_holes;
use super::unfinished::OnDamage;
use crate::dropped::{Dropped, FailedFile, highest};
use crate::error::unless_damaged;
use crate::files::{BaseMark, Folder, LogPosition, Name};
use crate::index::{prune, rehash};
use crate::maintenance::write_base_snapshot;
use crate::meta::Meta;
use crate::position::Step;
use crate::shared::Shared;
use crate::write::{Draft, UndoLog, root_of_pages_after};
use crate::{Error, Options, Result};

/// Repairs the store in `folder`, which must not be open.
pub(crate) fn repair(
    folder: &Folder,
    options: Options,
    go_on: &dyn Fn() -> bool,
) -> Result<Repair> {
    let steps = Steps { folder, options: &options, go_on };
    let (mut replayed, mut repair) = steps.take_back_dropped()?;
    let mut pinned = None;
    let mut found = Vec::new();
    if let Some(reach) = Reach::of(&replayed.shared, replayed.declared(), &replayed.meta)? {
        let mut ways = ways_to_try(&replayed, &reach)?;
        if let Some(kept) =
            way_back(&replayed, &repair).filter(|it| it.reached() > reach.goal.number)
        {
            // None of these ways leads to the floor, so none may cut off what was there before the damage.
            ways.retain(|way| !way.removes_writes_before(kept.end()));
        }
        if !ways.is_empty() && !steps.leads_to_a_root(&replayed, &reach)? {
            // Once the base has moved back, only the floor knows how far the store had got.
            if !replayed.has_floor && ways.iter().any(|way| way.earlier_block().is_some()) {
                return Err(Error::Full);
            }
            // An interrupted repair may have left one, which would stand in for the snapshot.
            replayed.shared.log.unpin_snapshot()?;
            // One index at a time is in memory.
            drop(replayed);
            let taken = steps.take_first(ways, &reach, &mut found)?;
            let went_back_to = taken.as_ref().and_then(Way::earlier_block);
            if let Some(Way::Pin(mark, _)) = taken {
                pinned = Some(mark);
            }
            let first = repair;
            (replayed, repair) = steps.roll_back()?;
            repair = Repair { went_back_to, ..repair.after(first) };
        }
    }
    keep_what_is_left(replayed, &repair, found, pinned, options, go_on)?;
    Ok(repair)
}

/// A way in which a damaged store may get a root from its own disk.
enum Way {
    /// It returns to an earlier state.
    GoBack(BaseMark, Source),
    /// It stays at the end of its log, removes the file with this number if any, and fills holes from earlier pages.
    Stay(BaseMark, Option<u32>),
    /// It pins an earlier state under its later writes.
    Pin(BaseMark, Source),
}

impl Way {
    fn removes_writes_before(&self, end: LogPosition) -> bool {
        match self {
            Self::GoBack(mark, _) | Self::Pin(mark, _) => mark.header.position < end,
            Self::Stay(_, file) => file.is_some(),
        }
    }

    fn earlier_block(&self) -> Option<u64> {
        let (Self::GoBack(mark, _) | Self::Pin(mark, _)) = self else { return None };
        mark.note.base.as_ref().map(|base| base.number)
    }
}

/// Each try reads the whole store, so they are few: the states before the last damage and before all of it.
fn ways_to_try(replayed: &Replayed, reach: &Reach) -> Result<Vec<Way>> {
    let log = &replayed.shared.log;
    let end = log.base_mark(log.end(), replayed.declared().cloned());
    let mut marks = reach.states_before(log, &replayed.damaged_places)?;
    if marks.len() > 2 {
        marks.drain(1..marks.len() - 1);
    }
    let mut ways =
        Vec::from_iter(marks.iter().map(|mark| Way::GoBack(mark.clone(), Source::Snapshot)));
    // A snapshot hides the records that a damaged one has replaced, and may be ahead of those states.
    let has_snapshot = replayed.snapshot.bytes > 0;
    if !marks.is_empty() && has_snapshot {
        marks.insert(0, end.clone());
        ways.extend(marks.into_iter().map(|mark| Way::GoBack(mark, Source::LogAlone)));
    }
    if let Some(file) = replayed.foreign_file.filter(|file| *file < log.end().file) {
        ways.push(Way::Stay(end.clone(), Some(file)));
    }
    if !replayed.damaged_places.is_empty() && replayed.shared.blocks.has_confirmed() {
        ways.push(Way::Stay(end, None));
    }
    if let Some(mark) = reach.state_under_heal(log, &replayed.damaged_places)? {
        if has_snapshot && replayed.snapshot.position <= mark.header.position {
            ways.push(Way::Pin(mark.clone(), Source::Snapshot));
        }
        ways.push(Way::Pin(mark, Source::LogAlone));
    }
    Ok(ways)
}

/// The end of the log, the mark and the block log each say how far the store had got. While none of them can be read,
/// a repair would take an earlier state for the newest, and write that over the mark and the floor.
fn refuse_to_guess_the_floor(Replayed { shared, has_unknown_end, .. }: &Replayed) -> Result<()> {
    if !has_unknown_end {
        return Ok(());
    }
    let folder = shared.log.folder();
    let Some(name) = folder.block_log_numbers()?.pop().map(Name::BlockLog) else { return Ok(()) };
    // Bytes that can be read and are wrong will not come back, so nothing is gained by waiting for them.
    for name in [Name::Log(shared.log.end().file), name] {
        let Some(file) = folder.open(name)? else { return Ok(()) };
        if folder.readable_bytes(&file, file.size()?)? == file.size()? {
            return Ok(());
        }
    }
    Err(Error::Io(format!(
        "the end of the store's log, its file `mark` and {name} all cannot be read, so nothing says which \
         block it had reached; nothing has been dropped. Check the disk, or delete {name} to go on from \
         an earlier state"
    )))
}

struct Steps<'a> {
    folder: &'a Folder,
    options: &'a Options,
    go_on: &'a dyn Fn() -> bool,
}

impl Steps<'_> {
    /// Cuts the unfinished writes off the log, and reads all that is left.
    fn roll_back(&self) -> Result<(Replayed, Repair)> {
        let Self { folder, options, go_on } = *self;
        folder.finish_return()?;
        let (mut replayed, mut repair) =
            folder.read_until_sure(|| drop_damage(folder, options, Source::Snapshot, go_on))?;
        if let Some(mark) = replayed.pinned_base() {
            if !folder.has_pin()? {
                folder.pin_no_snapshot()?;
            }
            folder.begin_return(&mark)?;
            drop(replayed);
            let (replayed, of_base) = self.roll_back()?;
            return Ok((replayed, of_base.after(repair)));
        }
        refuse_to_drop_much(&replayed)?;
        refuse_to_guess_the_floor(&replayed)?;
        let log = &replayed.shared.log;
        replayed.unfinished.roll_back_if_unwanted(log, OnDamage::GoOn)?;
        // The pages that only earlier roots read have not been checked.
        UndoLog::remove_from(folder)?;
        renew_mark(log, options)?;
        let declared = replayed.declared().map(|base| (base, replayed.chains_left));
        replayed.has_floor = replayed.shared.blocks.load(log, declared)?;
        repair.failed_files.extend(FailedFile::of_blocks(log, &replayed.shared.blocks)?);
        // The note is about to be written over, and may be all that knows of the last header.
        if !replayed.has_floor && replayed.noted_base.is_some() {
            return Err(Error::Full);
        }
        Ok((replayed, repair))
    }

    /// The same, and goes back to before records were dropped if enough of those can be read again.
    fn take_back_dropped(&self) -> Result<(Replayed, Repair)> {
        let (replayed, repair) = self.roll_back()?;
        let Replayed { shared, meta, has_floor, .. } = &replayed;
        let declared = replayed.declared();
        let is_awaited = |it: &Dropped| !it.is_given_up(&shared.blocks);
        let Some(mut dropped) = meta.dropped.clone().filter(is_awaited) else {
            return Ok((replayed, repair));
        };
        if !dropped.is_any_back(&shared.log)? {
            return Ok((replayed, repair));
        }
        // If the last commits were among those records, only the floor still has their header.
        dropped.floor = dropped.floor.or_else(|| highest(&shared.blocks, declared));
        let mut goals = Vec::from_iter(dropped.floor.clone());
        if meta.position.has_lost_records() || meta.repairing {
            goals.extend(declared.cloned());
            goals.dedup();
        }
        let ends = goals.into_iter().map(|it| shared.log.base_mark(dropped.end(), Some(it)));
        let ends = Vec::from_iter(ends);
        let has_floor = *has_floor;
        drop(replayed);

        // The snapshot lacks what was dropped, so these tries do without it.
        self.folder.pin_no_snapshot()?;
        let mut tried = Repair::default();
        for end in ends {
            tried = self.undo_drop(&end, has_floor)?;
            if tried.went_back_to.is_some() {
                break;
            }
        }
        let (mut replayed, repair) = self.roll_back()?;
        replayed.shared.log.unpin_snapshot()?;
        if tried.went_back_to.is_none() {
            // So the next try waits for what has made this one fail.
            replayed.meta.dropped =
                Some(dropped.with_only(&replayed.shared.log, &tried.failed_files)?);
        }
        Ok((replayed, Repair { went_back_to: tried.went_back_to, ..repair }))
    }

    /// Tries step 2 on the log up to `end`, and cuts off the rest if that leads to a root. Returns the damage
    /// there, and whether it has.
    fn undo_drop(&self, end: &BaseMark, has_floor: bool) -> Result<Repair> {
        let (replayed, repair) = self.read(&self.folder.at_base(end)?, Source::LogAlone)?;
        let Some(reach) = Reach::toward(&replayed.shared, replayed.declared(), &replayed.meta)?
        else {
            return Ok(repair);
        };
        let end = replayed.shared.log.base_mark(end.header.position, Some(reach.goal.clone()));
        if !self.leads_to_a_root(&replayed, &reach)? {
            let mut ways = ways_to_try(&replayed, &reach)?;
            ways.retain(|way| match way {
                Way::GoBack(..) => has_floor,
                Way::Stay(..) => true,
                Way::Pin(..) => false,
            });
            drop(replayed);
            match self.take_first(ways, &reach, &mut Vec::new())? {
                None => return Ok(repair),
                Some(Way::Stay(..)) => {}
                Some(way) => return Ok(Repair { went_back_to: way.earlier_block(), ..repair }),
            }
        }
        self.folder.begin_return(&end)?;
        Ok(Repair { went_back_to: Some(reach.goal.number), ..repair })
    }

    /// Takes the first of `ways` that leads to a root, and returns it. Pages that have to be written go to `found`.
    fn take_first(
        &self,
        ways: Vec<Way>,
        reach: &Reach,
        found: &mut Vec<Draft>,
    ) -> Result<Option<Way>> {
        for way in ways {
            let is_taken = match &way {
                Way::GoBack(mark, source) => self.go_back(mark, *source, reach)?,
                Way::Stay(end, left_out) => self.stay(end, *left_out, reach, found)?,
                Way::Pin(mark, source) => self.pin(mark, *source)?,
            };
            if is_taken {
                return Ok(Some(way));
            }
        }
        Ok(None)
    }

    fn go_back(&self, mark: &BaseMark, source: Source, reach: &Reach) -> Result<bool> {
        let (replayed, _) = self.read(&self.folder.at_base(mark)?, source)?;
        if !self.leads_to_a_root(&replayed, reach)? {
            return Ok(false);
        }
        if source == Source::LogAlone {
            self.folder.pin_no_snapshot()?;
        }
        self.folder.begin_return(mark)?;
        Ok(true)
    }

    fn stay(
        &self,
        end: &BaseMark,
        left_out: Option<u32>,
        reach: &Reach,
        found: &mut Vec<Draft>,
    ) -> Result<bool> {
        let view = self.folder.at_base_without(end, left_out)?;
        let (replayed, _) = self.read(&view, Source::Snapshot)?;
        if !self.leads_to_a_root(&replayed, reach)? {
            let filled = fill_holes(&replayed, reach.goal.root, self.options, self.go_on);
            let pages = unless_damaged(filled)?.unwrap_or_default();
            if pages.is_empty() || !self.leads_to_a_root(&replayed, reach)? {
                return Ok(false);
            }
            tracing::info!("making {} lost pages again, from the pages before them", pages.len());
            *found = pages;
        }
        if let Some(file) = left_out {
            self.folder.remove(Name::Log(file))?;
            self.folder.sync()?;
        }
        Ok(true)
    }

    fn pin(&self, mark: &BaseMark, source: Source) -> Result<bool> {
        let Some(base) = &mark.note.base else { return Ok(false) };
        let (replayed, repair) = self.read(&self.folder.at_base(mark)?, source)?;
        let Replayed { shared, meta, debts, last_commit, .. } = replayed;
        let lone = prune(&mut shared.index.write());
        if !lone.is_empty() || unless_damaged(rehash(&mut shared.index.write()))?.is_none() {
            return Ok(false);
        }
        let (meta, debts) = list_what_is_left(&shared, &meta, &debts, self.go_on)?;
        if !meta.is_complete_at(base.root, &debts) {
            return Ok(false);
        }
        let meta =
            Meta { stored_bytes: repair.kept_bytes, ..meta }.after(Step::Declare(base.clone()));
        write_base_snapshot(self.folder, mark.header, last_commit, &shared.index.read(), &meta)?;
        Ok(true)
    }

    /// Reads all of a `view` of the store.
    fn read(&self, view: &Folder, source: Source) -> Result<(Replayed, Repair)> {
        let options = Options { read_only: true, ..self.options.clone() };
        let (replayed, mut repair) =
            view.read_until_sure(|| drop_damage(view, &options, source, self.go_on))?;
        let Shared { log, blocks, .. } = &replayed.shared;
        blocks.load(log, None)?;
        repair.failed_files.extend(FailedFile::of_blocks(log, blocks)?);
        Ok((replayed, repair))
    }

    /// Whether it has all of a state that it may end at, or the saved blocks would give it that of the goal.
    fn leads_to_a_root(&self, replayed: &Replayed, reach: &Reach) -> Result<bool> {
        let shared = &replayed.shared;
        prune(&mut shared.index.write());
        if unless_damaged(rehash(&mut shared.index.write()))?.is_none() {
            return Ok(false);
        }
        let debts = list_debts(shared, B256::ZERO, &replayed.debts, self.go_on)?.to_debts();
        let root = shared.index.read().root_hash(Tree::Accounts);
        let last = replayed.declared().filter(|header| reach.may_end_at(header));
        if debts.is_empty() && last.is_some_and(|header| header.root == root) {
            return Ok(true);
        }
        // A complete store goes on only by the children of its base, which may be a twin store's.
        let whole = replayed.meta.position.base().filter(|it| it.root == root && debts.is_empty());
        if whole.is_some_and(|base| !reach.leads_on_from(base)) {
            return Ok(false);
        }
        let root_after = |blocks: &[_]| root_of_pages_after(self.options, shared, &debts, blocks);
        Ok(blocks_that_restore(&reach.goal, &shared.blocks, root_after)?.is_some())
    }
}
