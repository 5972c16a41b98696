//! Loading the snapshot of the index, and replaying the log since. It writes nothing, and goes on past damage.
//!
//! Bad bytes before the mark are damage. Bad bytes after it are a torn write, and the log then ends at the commit
//! before them. Without a snapshot every file is replayed, less what is known to be dead.

use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_trie::{Malformed, Path, Tree};

use super::commit::{AccountDebt, Commit};
use super::dead::Dead;
use super::pages_up_to;
use super::unnamed::drop_unnamed;
use crate::Result;
use crate::code::take_code;
use crate::codec::{take_hash, take_location, take_node, take_path, take_tree};
use crate::error::unless_damaged;
use crate::files::{
    File, Found, HEADER_BYTES, Header, Location, LogPosition, Name, RecordKind, Scanner, Survey,
};
use crate::index::{Cell, Undo};
use crate::index_log::{State, hash_small_codes, take_page, take_small_codes};
use crate::pages::{Holes, Stored};

const START: LogPosition = LogPosition { file: 1, offset: HEADER_BYTES };

/// The store as its last commit has left it.
#[derive(Default)]
pub(super) struct Replayed {
    pub state: State,
    /// The snapshot that it began with.
    pub snapshot: Option<Arc<dyn File>>,
    /// Where the log ends, and how far it is known to have been synced.
    pub end: LogPosition,
    pub synced: LogPosition,
    /// What that commit names.
    pub pinned_end: Option<LogPosition>,
    pub dropped_end: Option<LogPosition>,
    /// Where the last commit ends that is not provisional, and what that one pins.
    pub final_end: LogPosition,
    pub final_pinned_end: Option<LogPosition>,
    is_repairing: bool,
    dead: Option<Dead>,
    /// What has been read since the last commit.
    pending: Vec<Logged>,
}

enum Logged {
    /// With the holes that its record names.
    Cell(Tree, Path, Cell, Vec<Path>),
    Code(B256, Location),
}

/// Replays the log from the `snapshot` of this name, if any, to its end or `until` a commit.
pub(super) fn replay(
    survey: &Survey,
    snapshot: Option<Name>,
    until: Option<LogPosition>,
) -> Result<Replayed> {
    let folder = &survey.folder;
    let mut marks = folder.mark_copies(Name::ReleasedMark)?;
    marks.retain(|mark| mark.salt == survey.identity.salt);
    let has_mark = marks.len() >= 2 || until.is_some();
    let synced = marks.iter().chain(survey.headers.values()).map(|header| header.position).max();
    let mut replayed =
        Replayed { synced: until.or(synced).unwrap_or_default(), ..Replayed::default() };

    let file = snapshot.map_or(Ok(None), |name| folder.open(name))?;
    let file =
        file.filter(|file| snapshot == Some(Name::Snapshot) || file.size().is_ok_and(|it| it > 0));
    let start = file
        .as_ref()
        .map(|file| unless_damaged(replayed.load_snapshot(survey, file)))
        .transpose()?;
    // Files are removed only once there is a snapshot.
    let has_all_files = survey.files.keys().zip(1..).all(|(number, expected)| *number == expected);
    let is_rebuilt = start == Some(None) || (start.is_none() && !has_all_files);
    let start = start.flatten();
    if start.is_some() {
        replayed.snapshot = file;
    } else {
        replayed = Replayed {
            synced: replayed.synced,
            dead: find_dead(survey, until)?,
            ..Replayed::default()
        };
    }
    replayed.read_log(survey, start.unwrap_or(START), until, has_mark, is_rebuilt)?;

    let Replayed { state, is_repairing, end, .. } = &mut replayed;
    if is_rebuilt || (start.is_none() && !state.damage.is_empty()) {
        drop_unnamed(&pages_up_to(survey, *end), state)?;
    }
    state.check()?;
    state.damage.extend(state.code_damage());
    if *is_repairing {
        state.damage.push("its repair was interrupted".into());
    }
    if is_rebuilt {
        state.damage.insert(0, LOST_SNAPSHOT.into());
    }
    if until.is_none() && folder.open(Name::ReleasedMark)?.is_none() {
        state.damage.push(format!("its file `mark` is missing; writes after {end} may be too"));
    }
    state.manifest.meta = state.manifest.meta.clone().compared(|| !state.debts.is_empty());
    Ok(replayed)
}

const LOST_SNAPSHOT: &str =
    "the snapshot of its index, or a file of its log, is missing or cannot be read";

impl Replayed {
    /// Whether it has all of its base, if perhaps without the snapshot.
    pub(super) fn is_whole(&self) -> bool {
        self.state.manifest.meta.position.head().is_some()
            && self.state.damage.iter().all(|damage| damage == LOST_SNAPSHOT)
    }

    /// Returns where replay starts.
    fn load_snapshot(&mut self, survey: &Survey, file: &Arc<dyn File>) -> Result<LogPosition> {
        let Survey { folder, identity, .. } = survey;
        let header =
            Header::read(folder, file)?.filter(|it| it.salt == identity.salt).ok_or(Malformed)?;
        let log = pages_up_to(survey, survey.last_end()?);
        let mut scanner = Scanner::new(
            folder,
            file,
            identity.salt,
            LogPosition { file: 0, ..START },
            file.size()?,
        );
        while let Some(Found::Record(_, kind, mut body)) = scanner.next()? {
            let State { index, unread_codes, .. } = &mut self.state;
            let body = &mut body;
            while !body.is_empty() {
                match kind {
                    RecordKind::PageLocations => {
                        let tree = take_tree(body)?;
                        let (path, cell) = take_page(body)?;
                        index.set(tree, &path, cell, Undo::Replace);
                    }
                    RecordKind::CodeLocations => {
                        _ = index.set_code(take_hash(body)?, take_location(body)?)
                    }
                    RecordKind::SmallCodeLocations => {
                        for (record, hash) in hash_small_codes(&log, &take_small_codes(body)?)? {
                            match hash {
                                Some(hash) => _ = index.set_code(hash, Some(record)),
                                None => unread_codes.push(record),
                            }
                        }
                    }
                    RecordKind::Commit => {
                        self.commit(alloy_rlp::decode_exact(*body)?, header.position);
                        self.synced = self.synced.max(header.position);
                        return Ok(header.position);
                    }
                    _ => return Err(Malformed.into()),
                }
            }
        }
        Err(Malformed.into())
    }

    fn read_log(
        &mut self,
        survey: &Survey,
        start: LogPosition,
        until: Option<LogPosition>,
        has_mark: bool,
        may_lack_files: bool,
    ) -> Result<()> {
        let mut expected = start.file;
        for (&number, file) in survey.files.range(start.file..) {
            let has_header = survey.headers.contains_key(&number);
            // A crash may have left a last file that has not even a header.
            if until.is_some_and(|until| number > until.file)
                || (has_mark && !has_header && number > self.synced.file)
            {
                break;
            }
            if number != expected && !may_lack_files {
                self.state.damage.push(format!("{expected:08}.log is missing"));
            }
            expected = number.saturating_add(1);
            // The next file says where the log leaves this one. What follows was torn by a crash.
            let left_at = survey.headers.get(&expected).map(|next| next.position);
            let last = [until, left_at].into_iter().flatten().find(|end| end.file == number);
            let size = u32::try_from(file.size()?).unwrap_or(u32::MAX);
            let first = start.max(LogPosition { file: number, ..START });
            let mut scanner = Scanner::new(
                &survey.folder,
                file,
                survey.identity.salt,
                first,
                last.map_or(size, |it| it.offset.min(size)),
            );
            self.end = first;
            self.read_file(&mut scanner, has_mark)?;
            let least = last.unwrap_or(self.synced);
            if least.file == number && size < least.offset {
                self.state
                    .damage
                    .push(format!("{number:08}.log has {size} of its {} bytes", least.offset));
            }
        }
        if self.synced.file > self.end.file {
            self.state.damage.push(format!("{:08}.log is missing", self.synced.file));
        }
        // No position that was ever synced is used again.
        self.end = self.end.max(self.synced);
        Ok(())
    }

    fn read_file(&mut self, scanner: &mut Scanner<'_>, has_mark: bool) -> Result<()> {
        while let Some(found) = scanner.next()? {
            let bad = match found {
                Found::Record(record, kind, body) if self.record(record, kind, body).is_ok() => {
                    continue;
                }
                Found::Record(record, ..) => record.start,
                Found::Garbage(bytes) => LogPosition { offset: bytes.start, ..self.end },
            };
            if has_mark && bad >= self.synced {
                self.pending.clear();
                break;
            }
            self.state.damage.push(format!("the record at {bad} cannot be read"));
        }
        Ok(())
    }

    fn record(
        &mut self,
        record: Location,
        kind: RecordKind,
        mut body: &[u8],
    ) -> Result<(), Malformed> {
        let body = &mut body;
        match kind {
            RecordKind::Commit => {
                let mut commit: Commit = alloy_rlp::decode_exact(*body).or(Err(Malformed))?;
                // It may be of a write that a crash has torn.
                if self.dead.as_ref().is_some_and(|dead| dead.covers(kind, record.start)) {
                    commit.dropped_codes.clear();
                }
                self.end = record.start.after(record.bytes());
                self.commit(commit, self.end);
            }
            // A repair began its snapshot here, and only that has what it dropped.
            RecordKind::Deletions | RecordKind::Inventory if self.is_repairing => {
                self.state.damage.push("the snapshot that its last repair wrote is missing".into());
            }
            _ if self.dead.as_ref().is_some_and(|dead| dead.has(kind, record.start)) => {}
            RecordKind::ReleasedPage | RecordKind::ReleasedDelta | RecordKind::Clear => {
                let holes = Holes::take(body)?;
                let (tree, path) = (take_tree(body)?, take_path(body, &Path::ROOT)?);
                let mut cell = Cell::Empty;
                if kind != RecordKind::Clear {
                    let node = take_node(body)?;
                    cell = Cell::Page {
                        node,
                        stored: Stored::of_record(record, take_location(body)?),
                    };
                }
                let holes = if self.snapshot.is_none() { holes.paths(&path) } else { Vec::new() };
                self.pending.push(Logged::Cell(tree, path, cell, holes));
            }
            RecordKind::Code => self.pending.push(Logged::Code(take_code(body)?.0, record)),
            _ => {}
        }
        Ok(())
    }

    /// Ends a write, at the position `end`.
    fn commit(
        &mut self,
        Commit { debts, dropped_codes, codes_digest, state, .. }: Commit,
        end: LogPosition,
    ) {
        let index = &mut self.state.index;
        for logged in self.pending.drain(..) {
            match logged {
                Logged::Cell(tree, path, cell, holes) => {
                    for hole in holes {
                        if index.cell(tree, &hole) != Cell::Empty {
                            index.set(tree, &hole, Cell::Empty, Undo::Replace);
                        }
                    }
                    // The snapshot may be ahead of a delta, or its base may be lost.
                    let base_of = |cell: Cell| cell.stored().map(|stored| stored.base());
                    let is_delta = cell.stored().is_some_and(|stored| stored.delta().is_some());
                    if !is_delta || base_of(index.cell(tree, &path)) == base_of(cell) {
                        index.set(tree, &path, cell, Undo::Replace);
                    }
                }
                Logged::Code(hash, record) => _ = index.set_code(hash, Some(record)),
            }
        }
        for hash in dropped_codes {
            index.set_code(hash, None);
        }
        for AccountDebt { account, debt } in debts {
            self.state.debts.set(account, debt);
        }
        self.is_repairing = state.is_repairing;
        self.pinned_end = state.pinned_end.map(LogPosition::from_word);
        self.dropped_end = state.dropped_end.map(LogPosition::from_word);
        if !state.meta.position.is_provisional() {
            self.final_end = end;
            self.final_pinned_end = self.pinned_end;
        }
        self.state.manifest.codes_digest = codes_digest;
        self.state.manifest.meta = state.meta;
    }
}

/// The last word on dead records that can be read in the log, `until` a position if any.
fn find_dead(survey: &Survey, until: Option<LogPosition>) -> Result<Option<Dead>> {
    for (&number, file) in survey.files.iter().rev() {
        let start = LogPosition { file: number, ..START };
        let size = file.size()?.min(u32::MAX.into());
        let mut scanner = Scanner::new(&survey.folder, file, survey.identity.salt, start, size);
        let mut dead = None;
        while let Some(found) = scanner.next()? {
            if let Found::Record(record, kind, body) = found
                && until.is_none_or(|until| record.start < until)
            {
                dead = Dead::take(record.start, kind, body).or(dead);
            }
        }
        if dead.is_some() {
            return Ok(dead);
        }
    }
    Ok(None)
}
