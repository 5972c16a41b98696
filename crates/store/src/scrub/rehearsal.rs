//! Reading, while the store is open, what its next opening will read: the mark, the snapshot, and all
//! of the log after that, garbage included. The deletions that it began with are read too.
//!
//! An open store needs none of it, so damage there costs nothing yet. But every command opens the
//! store and would fail, and the next start would take a repair. So the mark is replaced at once, and
//! the writer is asked for a new snapshot.

use std::sync::Arc;

use super::ROUND_BYTES;
use crate::Result;
use crate::files::{
    File, Found, HEADER_BYTES, Header, Log, LogPosition, Name, OnDevice, RecordKind, Scanner,
    Snapshot, restore,
};

/// Returns the names of the files in which it has found damage. It stops when `go_on` returns false.
pub(crate) fn rehearse_opening(log: &Log, go_on: &dyn Fn() -> bool) -> Result<Vec<String>> {
    let mut damaged = Vec::new();
    if log.mend_mark()? {
        damaged.push("mark".into());
    }
    if let Some(name) = find_damage(log, go_on)? {
        log.report_damage_in_replay();
        damaged.push(name);
    }
    Ok(damaged)
}

fn find_damage(log: &Log, go_on: &dyn Fn() -> bool) -> Result<Option<String>> {
    let end = log.durable();
    let numbers = Vec::from_iter(log.files().into_keys().filter(|number| *number <= end.file));
    // This is asked first, since the writer may finish the first snapshot at any moment.
    let has_had_snapshot = log.has_had_snapshot();
    let start = match log.folder().open(Name::Snapshot)? {
        Some(file) => check_snapshot(log, &file, go_on)?,
        None if has_had_snapshot => None,
        None => Some(Snapshot::NONE.position),
    };
    let Some(start) = start else { return Ok(go_on().then(|| "index".into())) };
    let first = Snapshot::spare_file(start);
    // No opening misses that file.
    if (1..=end.file).contains(&first) && !numbers.contains(&first) {
        return Ok(Some(format!("{first:08}.log")));
    }
    for number in numbers.into_iter().filter(|number| *number >= first) {
        if !is_sound(log, number, end, go_on)? {
            return Ok(go_on().then(|| format!("{number:08}.log")));
        }
    }
    Ok(None)
}

/// Where replay starts, if the snapshot is sound.
fn check_snapshot(
    log: &Log,
    file: &Arc<dyn File>,
    go_on: &dyn Fn() -> bool,
) -> Result<Option<LogPosition>> {
    let Some(position) = position_in_header(log, file)? else { return Ok(None) };
    let size = file.size()?;
    let is_sound =
        size > HEADER_BYTES.into() && is_whole_on_device(log, Name::Snapshot, file, size, go_on)?;
    Ok(is_sound.then_some(position))
}

/// Whether a file of a log that ends at `end` can be replayed. One that has been removed meanwhile is
/// not needed any more.
fn is_sound(log: &Log, number: u32, end: LogPosition, go_on: &dyn Fn() -> bool) -> Result<bool> {
    let Some(file) = log.file(number) else { return Ok(true) };
    let mut last = end.offset;
    if number < end.file {
        // A crash may have left a torn write after the end, which the next file names.
        let Some(next) = log.file(number + 1) else { return Ok(true) };
        let Some(end) = position_in_header(log, &next)? else { return Ok(false) };
        last = end.offset;
    }
    is_whole_on_device(log, Name::Log(number), &file, last.into(), go_on)
}

/// Whether the device has a file's header, and whole writes after it up to `end`. If only the page cache has
/// them, they are written back.
pub(super) fn is_whole_on_device(
    log: &Log,
    name: Name,
    file: &Arc<dyn File>,
    end: u64,
    go_on: &dyn Fn() -> bool,
) -> Result<bool> {
    let number = if let Name::Log(number) = name { number } else { 0 };
    let start = LogPosition { file: number, offset: HEADER_BYTES };
    let is_whole = |file: &Arc<dyn File>, go_on: &dyn Fn() -> bool| -> Result<bool> {
        Ok(position_in_header(log, file)?.is_some()
            && end <= file.size()?
            && has_whole_writes(log, file, start, end, go_on)?)
    };
    let device = OnDevice::of(file);
    if is_whole(&device, go_on)? {
        return Ok(true);
    }
    // The rest does not pause, since the kernel may drop the sound bytes at any moment.
    if !go_on() || !is_whole(file, &|| true)? {
        return Ok(false);
    }
    restore(name, &**file, 0..end);
    is_whole(&device, &|| true)
}

pub(super) fn position_in_header(log: &Log, file: &Arc<dyn File>) -> Result<Option<LogPosition>> {
    let header = Header::read(log.folder(), file)?;
    let is_ours = |header: &Header| header.salt == log.salt() && header.network == log.network();
    Ok(header.filter(is_ours).map(|it| it.position))
}

/// Whether there are only sound records from `start` up to `end`, the last of them a commit.
fn has_whole_writes(
    log: &Log,
    file: &Arc<dyn File>,
    start: LogPosition,
    end: u64,
    go_on: &dyn Fn() -> bool,
) -> Result<bool> {
    let mut scanner = Scanner::new(log.folder(), file, log.header(start).salt, start, end);
    let mut round_start = start.to_word();
    let mut is_whole = true;
    while let Some(found) = scanner.next()? {
        let Found::Record(location, kind, _) = found else { return Ok(false) };
        is_whole = kind == RecordKind::Commit;
        if location.start.to_word() - round_start >= ROUND_BYTES {
            round_start = location.start.to_word();
            if !go_on() {
                return Ok(false);
            }
        }
    }
    Ok(is_whole)
}
