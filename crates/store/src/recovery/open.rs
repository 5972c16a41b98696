//! Opening a store: from its mark to its last manifest, and from that to a writer.
//!
//! It reads the index log and no page. It refuses any damage that the second copy does not make up for.

use std::collections::BTreeSet;

use super::unfinished::Unfinished;
use crate::files::{Ends, Folder, Log, LogPosition, Marks, Name, Side, Survey};
use crate::index_log::{Checkpoint, Manifest, State, chain, last_manifest};
use crate::meta::Meta;
use crate::position::Kept;
use crate::write::{Changes, Durability, Space, Writer};
use crate::{Error, Options, Result, released};

/// A store as it was after its last write that is not provisional.
pub(crate) struct Opened {
    pub writer: Writer,
    pub unfinished: Option<Unfinished>,
    /// Whether it is open for reading at its base, and the folder has a heal from there.
    pub hides_heal: bool,
    pub torn: Torn,
    /// Whether a full disk keeps the two files of the mark from agreeing. Its last write can then be neither left out nor served.
    pub has_unmarked_writes: bool,
}

/// What an opening found that a crash may have left half written.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Torn {
    /// The bytes after the last write that was committed.
    pub bytes: u64,
    /// Whether too little of the mark could be read to rely on it.
    pub mark: bool,
}

/// The last manifest of a store, as far as that can be read.
pub(super) struct Newest {
    pub manifest: Manifest,
    pub checkpoint: Checkpoint,
    /// The files of the index log that the device has kept from it.
    pub unreadable: BTreeSet<u32>,
    marks: Marks,
}

impl Newest {
    /// Fails if the store is of another genesis.
    pub(super) fn find(survey: &Survey, options: &Options) -> Result<Self> {
        let Survey { folder, identity, .. } = survey;
        let newest = folder.read_until_sure(|| {
            let marks = Marks::read(folder, identity.salt)?;
            // A mark is written only once all before it is durable. So if it is torn, the last manifest is whole.
            let end = marks.has_last_sync().then(|| marks.newest());
            let mut unreadable = BTreeSet::new();
            let (manifest, end) =
                last_manifest(folder, identity.salt, end, &mut unreadable)?.unwrap_or_default();
            Ok(Self { checkpoint: manifest.checkpoint(end), manifest, unreadable, marks })
        })?;
        newest.manifest.meta.check_genesis(options)?;
        Ok(newest)
    }

    /// Says what is wrong if a later manifest may have been committed.
    pub(super) fn damage(&self) -> Option<String> {
        let marked = self.marks.newest();
        let file = self
            .unreadable
            .last()
            .copied()
            .or((self.checkpoint.end < marked).then_some(marked.file))?;
        Some(format!("neither copy of index.{file:08} is whole"))
    }

    /// The log, which goes on from `checkpoint` and has its pages up to `pages_end`.
    pub(super) fn log(
        &self,
        survey: &Survey,
        checkpoint: Checkpoint,
        pages_end: LogPosition,
    ) -> Result<Log> {
        let marked = self.checkpoint.end.max(self.marks.newest());
        let ends = Ends { pages: pages_end, index: checkpoint.end, manifest: checkpoint.end };
        let log = survey.log(ends, marked);
        for Checkpoint { first_file, end, .. } in
            [Some(checkpoint), self.manifest.kept].into_iter().flatten()
        {
            log.need_index_files(
                chain(&survey.folder, survey.identity.salt, first_file, end)?.into_iter(),
            )?;
        }
        log.need_index_files([self.checkpoint.end].into_iter().filter(|end| end.file > 0))?;
        Ok(log)
    }
}

/// Opens the store in `folder`, or makes an empty one.
pub(crate) fn open(folder: &Folder, options: Options) -> Result<Opened> {
    let mut survey = Survey::of(folder, options.network)?;
    if released::is_in(folder)? {
        if options.read_only {
            return open_released(&survey, options);
        }
        released::upgrade(&survey, &options, false)?;
        survey = survey.again()?;
    }
    let newest = Newest::find(&survey, &options)?;
    fail_for(newest.damage())?;
    let position = &newest.manifest.meta.position;
    let kept = newest.manifest.kept;
    let shows_kept = position.is_returning() || (options.read_only && !position.is_set_back());
    let goal = kept.filter(|_| shows_kept).unwrap_or(newest.checkpoint);
    let first = kept.filter(|_| position.is_provisional()).unwrap_or(goal);

    let log = folder.read_until_sure(|| newest.log(&survey, goal, goal.pages_end))?;
    if let Some(base) = kept.filter(|kept| *kept != first && !position.is_set_back()) {
        // Damage that would keep commands from the base has to be repaired. One index at a time is in memory.
        Space::measure(&log, &load(&log, base)?.index)?.check()?;
    }
    let state = load(&log, first)?;
    let torn = Torn {
        bytes: survey.bytes_after(newest.checkpoint.pages_end, newest.checkpoint.end)?,
        mark: newest.marks.is_lost()
            && (!survey.files.is_empty() || newest.checkpoint.end.file > 0),
    };
    drop(survey);
    let mut has_unmarked_writes = false;
    if !options.read_only {
        remove_leftovers(&log)?;
        // An opening that fails must not have replaced a lost mark, or the next would not report that loss.
        match if torn.mark { Ok(()) } else { log.make_mark() } {
            Err(Error::Full) => has_unmarked_writes = !newest.marks.agree_on(newest.checkpoint.end),
            made => {
                made?;
                log.protect_last_file()?;
                log.leave_older_format()?;
            }
        }
    }
    let hides_heal =
        options.read_only && position.kept() == Some(Kept::Base) && !position.is_returning();
    let mut writer = Writer::new(options, log, state)?;
    writer.space().check()?;
    if goal.end == LogPosition::default() && !writer.options().read_only {
        writer.apply(Changes::default(), Meta::default(), Durability::Now)?;
    }
    let unfinished = (first != goal).then_some(Unfinished { start: first.end, end: goal.end });
    Ok(Opened { writer, unfinished, hides_heal, torn, has_unmarked_writes })
}

fn open_released(survey: &Survey, options: Options) -> Result<Opened> {
    let (log, state, hides_heal) = released::read(survey, &options)?;
    let writer = Writer::new(options, log, state)?;
    writer.space().check()?;
    Ok(Opened {
        writer,
        unfinished: None,
        hides_heal,
        torn: Torn::default(),
        has_unmarked_writes: false,
    })
}

fn load(log: &Log, checkpoint: Checkpoint) -> Result<State> {
    let state = log.folder().read_until_sure(|| State::load(log, checkpoint, Side::A))?;
    fail_for(state.damage.first().cloned().or_else(|| state.code_damage()))?;
    fail_for(state.manifest.needs_repair.then(|| "its repair was interrupted".into()))?;
    Ok(state)
}

fn fail_for(damage: Option<String>) -> Result<()> {
    damage.map_or(Ok(()), |damage| Err(Error::Damaged(damage)))
}

/// Removes what no manifest leads to: writes that were never committed or have been rolled back, and drafts.
fn remove_leftovers(log: &Log) -> Result<()> {
    let folder = log.folder();
    let needed = log.index_files();
    for name in folder.names()? {
        let is_left_over = match name {
            Name::Log(number) => number > log.end().file,
            Name::Index(number, _) => !needed.contains_key(&number),
            Name::IndexDraft | Name::MarkDraft => true,
            name => released::FILES.contains(&name),
        };
        if is_left_over {
            folder.remove(name)?;
        }
    }
    folder.remove_stray_parity()
}
