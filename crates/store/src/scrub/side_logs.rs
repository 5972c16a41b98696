//! Scrubbing the block log and the undo log, which have no parity.
//!
//! Records that the device has lost are written back if the page cache still has them. Any others are reported, since
//! nothing on this disk can give them back. Bytes after a file's last record are room for the next, or a torn write.

use std::ops::Range;
use std::sync::Arc;

use super::ROUND_BYTES;
use crate::Result;
use crate::files::{
    File, Found, HEADER_BYTES, Header, Log, LogPosition, Name, OnDevice, Scanner, restore,
};

/// Returns the names of the files that have lost records. It stops when `go_on` returns false.
pub(crate) fn scrub_side_logs(log: &Log, go_on: &dyn Fn() -> bool) -> Result<Vec<String>> {
    let mut damaged = Vec::new();
    for name in log.folder().names()? {
        let (Name::BlockLog(number) | Name::Undo(number)) = name else { continue };
        if !go_on() {
            break;
        }
        let Some(file) = log.folder().open(name)? else { continue };
        if !(SideLog { log, name, number, file }).is_sound(go_on)? {
            damaged.push(name.to_string());
        }
    }
    damaged.sort();
    Ok(damaged)
}

struct SideLog<'a> {
    log: &'a Log,
    name: Name,
    number: u32,
    file: Arc<dyn File>,
}

impl SideLog<'_> {
    fn is_sound(&self, go_on: &dyn Fn() -> bool) -> Result<bool> {
        let (folder, device) = (self.log.folder(), OnDevice::of(&self.file));
        let size = u32::try_from(self.file.size()?).unwrap_or(u32::MAX);
        if size <= HEADER_BYTES {
            return Ok(true);
        }
        let Some(Header { salt, .. }) = Header::read(folder, &self.file)? else { return Ok(false) };
        if Header::read(folder, &device)?.is_none() {
            restore(self.name, &*self.file, 0..HEADER_BYTES.into());
        }
        let mut scanner = self.scan(&device, salt, HEADER_BYTES..size);
        let mut is_sound = true;
        let mut next_pause = ROUND_BYTES;
        while let Some(found) = scanner.next()? {
            match found {
                Found::Garbage(bytes) => is_sound &= self.restore(salt, bytes, size)?,
                Found::Record(record, ..) if record.end() >= next_pause => {
                    next_pause = record.end() + ROUND_BYTES;
                    if !go_on() {
                        break;
                    }
                }
                Found::Record(..) => {}
            }
        }
        Ok(is_sound)
    }

    /// Writes back the records that the cache has in these `bytes` of a file of `size`. Returns whether that is all of them.
    fn restore(&self, salt: u64, bytes: Range<u32>, size: u32) -> Result<bool> {
        let mut scanner = self.scan(&self.file, salt, bytes);
        let mut has_all = true;
        while let Some(found) = scanner.next()? {
            match found {
                Found::Record(record, ..) => {
                    restore(self.name, &*self.file, record.start.offset.into()..record.end());
                }
                Found::Garbage(rest) => has_all &= rest.end == size,
            }
        }
        Ok(has_all)
    }

    fn scan<'a>(&'a self, file: &'a Arc<dyn File>, salt: u64, bytes: Range<u32>) -> Scanner<'a> {
        let start = LogPosition { file: self.number, offset: bytes.start };
        Scanner::new(self.log.folder(), file, salt, start, bytes.end)
    }
}
