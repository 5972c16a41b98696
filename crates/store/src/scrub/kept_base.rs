//! Scrubbing the root that is kept under a large heal.
//!
//! The index no longer names its pages, and a second index takes much memory. So its files are read whole, by
//! their checksums. Only if one fails is that root opened, to tell whether it needs those bytes.

use std::sync::Arc;

use super::rehearsal::{is_whole_on_device, position_in_header};
use crate::files::{HEADER_BYTES, Log, Name};
use crate::{Error, Options, Result, Store};

/// Returns false if `go_on` has.
pub(super) fn scrub_kept_base(log: &Log, go_on: &dyn Fn() -> bool) -> Result<bool> {
    let Some(end) = log.kept_base() else { return Ok(true) };
    let is_kept = || log.kept_base() == Some(end);
    let while_kept = || go_on() && is_kept();

    let mut is_sound = true;
    if let Some(file) = log.folder().open(Name::BaseSnapshot)?
        && file.size()? > 0
    {
        let bytes = file.size()?.max(HEADER_BYTES.into());
        is_sound &= is_whole_on_device(log, Name::BaseSnapshot, &file, bytes, &while_kept)?;
    }
    let numbers = Vec::from_iter(log.files().into_keys().filter(|number| *number <= end.file));
    for number in numbers {
        let Some(file) = log.file(number) else { continue };
        // A crash may have left a torn write after a file's end, which the next file names.
        let named = match log.file(number + 1) {
            _ if number == end.file => Some(end),
            Some(next) => position_in_header(log, &next)?,
            None => None,
        };
        let bytes = match named {
            Some(end) => end.offset.into(),
            None => file.size()?,
        };
        if !is_whole_on_device(log, Name::Log(number), &file, bytes, &while_kept)? {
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
    Store::open_on(Arc::new(frozen), log.folder().dir(), options)?.reader().check_all_files(go_on)
}
