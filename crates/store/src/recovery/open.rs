//! Opening a store: from the replay of its log to a writer.
//!
//! It refuses any damage, finishes what a crash left half rolled back, and moves the mark to where the log goes on.

use larkspur_trie::Tree;

use super::replay::{Replayed, Source, Torn, Until, replay};
use super::unfinished::{OnDamage, Unfinished};
use crate::files::{Folder, Log, LogPosition};
use crate::index::rehash;
use crate::maintenance::Maintenance;
use crate::meta::Meta;
use crate::write::{Changes, Durability, Writer};
use crate::{Error, Options, Result};

/// A store as it was after its last write that is not provisional.
pub(crate) struct Opened {
    pub writer: Writer,
    pub maintenance: Maintenance,
    pub unfinished: Unfinished,
    /// Whether it is open for reading at its base, and the folder has a heal from there.
    pub hides_heal: bool,
    pub torn: Torn,
    /// Whether it has writes that may have been relied on, and that a full disk keeps the mark from passing.
    /// They can be neither left out nor served.
    pub has_unmarked_writes: bool,
}

/// Opens the store in `folder`, or makes an empty one.
pub(crate) fn open(folder: &Folder, options: Options) -> Result<Opened> {
    if !options.read_only {
        folder.finish_return()?;
    } else if let Some(mark) = folder.returning_to()? {
        return open(&folder.at_base(&mark)?, options);
    }
    let mut replayed = replay_sound(folder, &options, Until::LastWholeWrite)?;
    match replayed.pinned_base() {
        Some(mark) if options.read_only => {
            let hides_heal = !replayed.unfinished.is_unwanted && replayed.meta.position.has_base();
            let base = folder.at_base(&mark)?;
            drop(replayed);
            return Ok(Opened { hides_heal, ..open(&base, options)? });
        }
        Some(mark) if replayed.unfinished.is_unwanted => {
            folder.begin_return(&mark)?;
            drop(replayed);
            return open(folder, options);
        }
        // Damage that would keep commands from the base has to be repaired. One index at a time is in memory.
        Some(mark) => {
            drop(replayed);
            let read_only = Options { read_only: true, ..options.clone() };
            open(&folder.at_base(&mark)?, read_only)?;
            replayed = replay_sound(folder, &options, Until::LastWholeWrite)?;
        }
        None => {}
    }
    if !options.read_only {
        replayed.unfinished.roll_back_if_unwanted(&replayed.shared.log, OnDamage::Fail)?;
    }
    let is_past_mark = !renew_mark(&replayed.shared.log, &options)? && replayed.is_past_mark;
    let has_unmarked_writes = is_past_mark && !replayed.has_last_sync && !replayed.torn.mark;
    if is_past_mark && replayed.has_last_sync {
        // Nobody has been told of the writes after the mark, and nobody may be while damage to them
        // would pass for a torn write. The store must still open, to be compacted.
        drop(replayed);
        folder.forget_unsynced_mark()?;
        replayed = replay_sound(folder, &options, Until::Mark)?;
        replayed.unfinished.roll_back_if_unwanted(&replayed.shared.log, OnDamage::Fail)?;
    }
    let Replayed { shared, meta, last_commit, debts, snapshot, torn, unfinished, .. } = replayed;
    if meta.repairing {
        return Err(Error::Damaged("its repair was interrupted".into()));
    }
    rehash(&mut shared.index.write())?;
    if shared.index.read().root_hash(Tree::Accounts) != meta.root {
        return Err(Error::Damaged("its pages do not have the root that it recorded".into()));
    }
    let is_new = shared.log.end() == LogPosition::default() && !options.read_only;
    let mut writer = Writer::new(options, shared, meta, last_commit, debts)?;
    if !writer.options().read_only {
        writer.shared().log.leave_older_format()?;
        let end = writer.shared().log.end();
        writer.list_deletions(if unfinished.is_empty() { end } else { unfinished.start });
    }
    if is_new {
        writer.apply(Changes::default(), Meta::default(), Durability::Now)?;
    }
    let maintenance = Maintenance::new(&writer, snapshot)?;
    let read_only = writer.options().read_only;
    if !read_only && writer.meta().position.pinned_end().is_none() {
        writer.shared().log.unpin_snapshot()?;
    }
    let hides_heal = read_only && unfinished.is_heal() && writer.meta().position.has_base();
    Ok(Opened { writer, maintenance, unfinished, hides_heal, torn, has_unmarked_writes })
}

/// Reads a store's files, and fails if it meets damage.
fn replay_sound(folder: &Folder, options: &Options, until: Until) -> Result<Replayed> {
    let read = |on_damage| {
        folder.read_until_sure(|| replay(folder, options, on_damage, Source::Snapshot, until))
    };
    let replayed = read(OnDamage::Fail);
    // Damage must not hide that the store is not ours to repair.
    if matches!(replayed, Err(Error::Damaged(_)))
        && !options.genesis.is_zero()
        && matches!(read(OnDamage::GoOn), Err(Error::OtherGenesis))
    {
        return Err(Error::OtherGenesis);
    }
    let replayed = replayed?;
    if replayed.lacks_repair && !replayed.meta.repairing {
        return Err(Error::Damaged("the snapshot that its last repair wrote is missing".into()));
    }
    Ok(replayed)
}

/// Moves the mark to the end of the log. Writes that the opening found after the old mark are now
/// relied on, so losing them later must count as damage and not as a torn write.
/// Returns false if the disk is too full for that. The next write then makes a mark.
pub(super) fn renew_mark(log: &Log, options: &Options) -> Result<bool> {
    if log.end() == LogPosition::default() || options.read_only {
        return Ok(true);
    }
    log.move_mark()
}
