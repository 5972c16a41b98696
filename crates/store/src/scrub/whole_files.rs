//! Reading files of the log from end to end, by their checksums. That takes few I/Os, and no index.

use std::ops::Range;
use std::sync::Arc;

use super::ROUND_BYTES;
use crate::Result;
use crate::files::{File, Found, HEADER_BYTES, Log, LogPosition, Name, OnDevice, Scanner, restore};
use crate::shared::{READ_TOGETHER, Shared};

/// What a start after a crash reads of the end of the log: twice what may wait for a checkpoint.
const NEWEST_BYTES: u64 = 256 << 20;

impl Shared {
    /// The files that a start after a crash checks, unless those are all: the newest, and any without parity.
    /// A crash harms only what was not synced, and rot is as likely after a clean stop.
    pub(crate) fn newest_files(&self) -> Result<Option<Vec<u32>>> {
        let without_parity = self.log.files_without_parity()?;
        let files = self.log.files();
        let mut chosen = Vec::new();
        let mut later_bytes = 0;
        for (number, file) in files.iter().rev() {
            if later_bytes < NEWEST_BYTES || without_parity.contains(&Name::Log(*number)) {
                chosen.push(*number);
            }
            later_bytes += file.size()?;
        }
        Ok((chosen.len() < files.len()).then_some(chosen))
    }

    /// Fails if the index names bad bytes in any of `files`. `go_on` is told what share of them is done. If it
    /// returns false, so does this.
    pub(crate) fn check_whole(&self, files: &[u32], go_on: impl Fn(f64) -> bool) -> Result<bool> {
        let end = self.log.durable().pages;
        for (done, &number) in files.iter().enumerate().filter(|(_, number)| **number <= end.file) {
            let go_on = || go_on(done as f64 / files.len() as f64);
            let Some(bad) = bad_stretches(&self.log, number, end, &go_on)? else {
                return Ok(false);
            };
            if !bad.is_empty() {
                let touched = self.live(|live| {
                    live.locations().filter(|record| record.start.file == number).any(|record| {
                        bad.iter().any(|it| {
                            record.start.offset < it.end && record.end() > it.start.into()
                        })
                    })
                });
                touched.chunks(READ_TOGETHER).try_for_each(|some| self.read_all(some))?;
            }
        }
        Ok(true)
    }
}

/// The bytes that are no record in the file with this `number`, of a log that ends at `end`. What only the page cache
/// has is written back first. Nothing, if `go_on` has ended it.
pub(super) fn bad_stretches(
    log: &Log,
    number: u32,
    end: LogPosition,
    go_on: &dyn Fn() -> bool,
) -> Result<Option<Vec<Range<u32>>>> {
    let Some(file) = log.file(number) else { return Ok(Some(Vec::new())) };
    let size = u32::try_from(file.size()?).unwrap_or(u32::MAX);
    let last = if number == end.file { end.offset } else { size };
    let scan = |file: &Arc<dyn File>, bytes: Range<u32>, go_on: &dyn Fn() -> bool| {
        let start = LogPosition { file: number, offset: bytes.start };
        scan(Scanner::new(log.folder(), file, log.salt(), start, bytes.end), go_on)
    };
    let device = OnDevice::of(&file);
    let Some(mut bad) = scan(&device, HEADER_BYTES..last.min(size), go_on)? else {
        return Ok(None);
    };
    // This does not pause, since the kernel may drop the sound bytes at any moment.
    for stretch in std::mem::take(&mut bad) {
        if scan(&file, stretch.clone(), &|| true)? == Some(Vec::new()) {
            restore(Name::Log(number), &*file, stretch.start.into()..stretch.end.into());
        }
        bad.extend(scan(&device, stretch, &|| true)?.into_iter().flatten());
    }
    bad.extend(Some(size..last).filter(|missing| !missing.is_empty()));
    Ok(Some(bad))
}

fn scan(mut scanner: Scanner<'_>, go_on: &dyn Fn() -> bool) -> Result<Option<Vec<Range<u32>>>> {
    let mut bad = Vec::new();
    let mut round_start = 0;
    while let Some(found) = scanner.next()? {
        match found {
            Found::Garbage(bytes) => bad.push(bytes),
            Found::Record(record, ..) if record.end() - round_start >= ROUND_BYTES => {
                round_start = record.end();
                if !go_on() {
                    return Ok(None);
                }
            }
            Found::Record(..) => {}
        }
    }
    Ok(Some(bad))
}
