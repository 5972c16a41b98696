//! Folders of the released formats 10 to 12. Nothing else in the store knows how those say where they stand.
//!
//! They have no index log. A snapshot and the log of pages since are [replayed](replay) into memory. A command stops
//! there, and an opening that may write [upgrades](upgrade) the folder. No page is written for that.

mod commit;
mod dead;
pub(crate) mod pages;
mod replay;
mod unnamed;

use self::replay::{Replayed, replay};
use crate::files::{Ends, Folder, Log, LogPosition, Name, Origin, Side, Survey};
use crate::index_log::{Entries, IndexLog, Live, State};
use crate::position::{Kept, Phase, Position, Stand};
use crate::{Error, Options, Result};

/// The files that only those formats have, apart from format 10's blocks.
pub(crate) const FILES: [Name; 5] =
    [Name::ReleasedMark, Name::Snapshot, Name::BaseSnapshot, Name::BaseMark, Name::LogDraft];

/// Whether the store in `folder` is of such a format. One that has lost its mark has pages, and nothing of format 13.
pub(crate) fn is_in(folder: &Folder) -> Result<bool> {
    let names = folder.names()?;
    Ok(names.contains(&Name::ReleasedMark)
        || (names.iter().any(|name| matches!(name, Name::Log(_)))
            && !names.iter().any(|name| matches!(name, Name::Mark(_) | Name::Index(..)))))
}

/// The store as commands see it, and whether a heal from there is left out.
pub(crate) fn read(survey: &Survey, options: &Options) -> Result<(Log, State, bool)> {
    let Found { shown, later, .. } = find(survey, options, false)?;
    let hides_heal = later.is_some() && shown.state.manifest.meta.position.has_base();
    let log = pages_up_to(survey, shown.end).with_origin(Origin::Released(shown.snapshot));
    Ok((log, shown.state, hides_heal))
}

/// Gives the folder an index log. Unless it `is_repair` it fails for any damage, and otherwise it returns that.
///
/// Until the old mark is removed, the folder is still of its old format, and the next opening begins again.
pub(crate) fn upgrade(survey: &Survey, options: &Options, is_repair: bool) -> Result<Vec<String>> {
    let folder = &survey.folder;
    let mut found = find(survey, options, is_repair)?;
    let mut written = write(survey, options, &mut found);
    if written == Err(Error::Full) {
        folder.remove(Name::Reserve)?;
        written = write(survey, options, &mut found);
    }
    if written.is_err() {
        remove_index_log(folder)?;
    }
    written?;
    for name in FILES {
        folder.remove(name)?;
        folder.sync()?;
    }
    Ok(found.shown.state.damage)
}

/// What a folder has.
struct Found {
    /// The state under any writes that are unfinished.
    shown: Replayed,
    /// The state after those, if they are to go on.
    later: Option<Replayed>,
    /// Where the log of pages ends, and how far it had been synced.
    end: LogPosition,
    synced: LogPosition,
}

fn find(survey: &Survey, options: &Options, is_repair: bool) -> Result<Found> {
    let folder = &survey.folder;
    let base_snapshot = folder.open(Name::BaseSnapshot)?.map(|_| Name::BaseSnapshot);
    let replay = |snapshot, until| folder.read_until_sure(|| replay(survey, snapshot, until));
    let returning_to = folder.read_until_sure(|| folder.mark_copies(Name::BaseMark))?.pop();
    let last = match returning_to {
        Some(mark) => replay(base_snapshot.or(Some(Name::Snapshot)), Some(mark.position))?,
        None => replay(Some(Name::Snapshot), None)?,
    };
    last.state.manifest.meta.check_genesis(options)?;
    let end = if returning_to.is_some() { survey.last_end()? } else { last.end };
    let synced = last.synced.max(end);

    let mut found = if let Some(pinned_end) = last.pinned_end {
        Found { shown: replay(base_snapshot, Some(pinned_end))?, later: Some(last), end, synced }
    } else if last.state.manifest.meta.position.is_provisional() {
        // A pinned base that is being returned to has no snapshot of its own any more.
        let before = last.final_pinned_end.map(|end| (base_snapshot, end));
        let (snapshot, until) = before.unwrap_or((Some(Name::Snapshot), last.final_end));
        Found { shown: replay(snapshot, Some(until))?, later: Some(last), end, synced }
    } else {
        // The records that format 12 has dropped may be back by now.
        let before = last.dropped_end.map(|end| replay(None, Some(end))).transpose()?;
        Found { shown: before.filter(Replayed::is_whole).unwrap_or(last), later: None, end, synced }
    };
    // A repair rolls back what is unfinished.
    if let Some(later) = found.later.take() {
        let is_wanted = !is_repair && !later.state.manifest.meta.position.is_returning();
        found.shown.state.damage.extend(later.state.damage.iter().cloned());
        found.later = is_wanted.then_some(later);
    }
    let state = &mut found.shown.state;
    match state.damage.first() {
        Some(damage) if !is_repair => return Err(Error::Damaged(damage.clone())),
        damage => state.manifest.needs_repair = damage.is_some(),
    }
    Ok(found)
}

fn pages_up_to(survey: &Survey, end: LogPosition) -> Log {
    survey.log(Ends { pages: end, ..Ends::default() }, LogPosition::default())
}

/// Durably writes the index log and its mark.
fn write(survey: &Survey, options: &Options, found: &mut Found) -> Result<()> {
    let folder = &survey.folder;
    // Nothing of format 13 may be there until the releases refuse the folder.
    let log = pages_up_to(survey, found.end);
    folder.write_mark(Name::ReleasedMark, log.header(found.synced))?;
    remove_index_log(folder)?;
    log.leave_older_format()?;

    let write = |state: &mut State, pages_end| {
        let mut index_log = IndexLog::default();
        let file_bytes = IndexLog::file_bytes(options, 0, &state.manifest.meta);
        index_log.rewrite(
            &log,
            Live { index: &state.index, debts: &state.debts, missing: &state.missing },
            file_bytes,
        )?;
        state.manifest.pages_end = pages_end;
        index_log.commit(&log, Entries::default(), &mut state.manifest, file_bytes)
    };
    let Some(later) = &mut found.later else {
        return write(&mut found.shown.state, log.end()).and_then(|_| log.sync());
    };
    let manifest = &mut later.state.manifest;
    manifest.kept = Some(write(&mut found.shown.state, found.shown.end)?);
    // Format 10 also has provisional writes with no base under them: a whole block that it could not check.
    let kept = if found.shown.state.manifest.meta.position.has_base() {
        Kept::Base
    } else {
        Kept::BeforeUnchecked
    };
    let position = &manifest.meta.position;
    let stand = Stand::Keeps(kept, Phase::Pinned);
    manifest.meta.position =
        Position::new(position.base().cloned(), position.progress(), false, stand);
    write(&mut later.state, log.end())?;
    log.sync()
}

/// Removes what an upgrade that was cut short has written.
fn remove_index_log(folder: &Folder) -> Result<()> {
    for number in folder.index_numbers()? {
        Side::BOTH.iter().try_for_each(|side| folder.remove(Name::Index(number, *side)))?;
    }
    Side::BOTH.iter().try_for_each(|side| folder.remove(Name::Mark(*side)))
}
