//! Scrubbing the root that is kept under a large heal.
//!
//! The index no longer names its pages, and a second index takes much memory. So its files are read whole, by
//! their checksums. Only if one fails is that root opened, to tell whether it needs those bytes.

use std::sync::Arc;

use super::ROUND_BYTES;
use crate::files::{File, Found, HEADER_BYTES, Log, LogPosition, Name, OnDevice, Scanner, restore};
use crate::{Error, Options, Result, Store};

/// Returns false if `go_on` has.
pub(super) fn scrub_kept_base(log: &Log, go_on: &dyn Fn() -> bool) -> Result<bool> {
    let Some(end) = log.kept_base() else { return Ok(true) };
    let is_kept = || log.kept_base() == Some(end);
    let while_kept = || go_on() && is_kept();

    let mut is_sound = true;
    let numbers = Vec::from_iter(log.files().into_keys().filter(|number| *number <= end.file));
    for number in numbers {
        let Some(file) = log.file(number) else { continue };
        let bytes = if number == end.file { end.offset.into() } else { file.size()? };
        if !is_whole_on_device(log, number, &file, bytes, &while_kept)? {
            is_sound = false;
            break;
        }
    }
    if is_sound || !is_kept() {
        return Ok(true);
    }
    if !go_on() {
        return Ok(false);
    }
    match check_base(log, &is_kept) {
        Err(Error::Damaged(why)) if is_kept() => {
            Err(Error::Damaged(format!("in the root that is kept under its heal, {why}")))
        }
        Err(error) if is_kept() => Err(error),
        _ => Ok(true),
    }
}

fn check_base(log: &Log, go_on: &dyn Fn() -> bool) -> Result<bool> {
    let options = Options { read_only: true, ..Options::default() };
    let frozen = log.folder().freeze()?;
    Store::open_on(Arc::new(frozen), log.folder().dir(), options)?.reader().check_files(go_on)
}

/// Whether the device has only sound records in a file, up to `end`. If only the page cache has them, they are written back.
fn is_whole_on_device(log: &Log, number: u32, file: &Arc<dyn File>, end: u64, go_on: &dyn Fn() -> bool) -> Result<bool> {
    let device = OnDevice::of(file);
    if is_whole(log, number, &device, end, go_on)? {
        return Ok(true);
    }
    // The rest does not pause, since the kernel may drop the sound bytes at any moment.
    if !go_on() || !is_whole(log, number, file, end, &|| true)? {
        return Ok(false);
    }
    restore(Name::Log(number), &**file, 0..end);
    is_whole(log, number, &device, end, &|| true)
}

fn is_whole(log: &Log, number: u32, file: &Arc<dyn File>, end: u64, go_on: &dyn Fn() -> bool) -> Result<bool> {
    if file.size()? < end {
        return Ok(false);
    }
    let start = LogPosition { file: number, offset: HEADER_BYTES };
    let mut scanner = Scanner::new(log.folder(), file, log.salt(), start, end);
    let mut round_start = 0;
    while let Some(found) = scanner.next()? {
        let Found::Record(record, ..) = found else { return Ok(false) };
        if record.end() - round_start >= ROUND_BYTES {
            round_start = record.end();
            if !go_on() {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
