//! The inventory, which only format 10 writes: a record that lists the live records before it.
//!
//! Each snapshot of that format has two in the log. The first, the *spare* one, is of the pages alone. They stand in
//! for the deletions that such a folder has compacted away, until it has a snapshot of the present format.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_trie::Malformed;

use super::debts::interrupted;
use crate::Result;
use crate::codec::take_number;
use crate::files::{
    Found, HEADER_BYTES, Header, Log, LogPosition, RecordKind, Scanner, record_bytes,
};

/// Where the live records start in each file, ascending.
type Offsets = BTreeMap<u32, Vec<u32>>;

/// An inventory that has been read.
#[derive(Debug)]
pub(super) struct Inventory {
    /// Its own place in the log.
    at: LogPosition,
    /// False in the spare one.
    has_codes: bool,
    offsets: Offsets,
}

impl Inventory {
    pub(super) fn take(at: LogPosition, body: &[u8]) -> Result<Self, Malformed> {
        let mut offsets = Offsets::new();
        let add = |record: LogPosition| offsets.entry(record.file).or_default().push(record.offset);
        let has_codes = for_each_listed(body, add)?;
        Ok(Self { at, has_codes, offsets })
    }

    /// Whether it says what had become of the record of this kind at `record`.
    pub(super) fn covers(&self, kind: RecordKind, record: LogPosition) -> bool {
        record < self.at && (self.has_codes || kind != RecordKind::Code)
    }

    /// Where the last record that it lists in a file starts.
    pub(super) fn last_in(&self, file: u32) -> Option<LogPosition> {
        Some(LogPosition { file, offset: *self.offsets.get(&file)?.last()? })
    }

    /// Whether `record` was live when it was written.
    pub(super) fn lists(&self, record: LogPosition) -> bool {
        let of_file = self.offsets.get(&record.file);
        of_file.is_some_and(|offsets| offsets.binary_search(&record.offset).is_ok())
    }
}

/// The records that the last two inventories which fail their checksums seem to list. That is only a guess.
pub(super) fn listed_in_damaged_inventories(
    log: &Log,
    go_on: &dyn Fn() -> bool,
) -> Result<BTreeSet<LogPosition>> {
    let mut listed = BTreeSet::new();
    let mut inventories = 0;
    for (number, file) in log.files().into_iter().rev() {
        if !go_on() {
            return Err(interrupted());
        }
        if Header::read(log.folder(), &file)?.is_some_and(|header| header.format > 10) {
            continue;
        }
        let start = LogPosition { file: number, offset: HEADER_BYTES };
        let size = file.size()?.min(u32::MAX.into());
        let mut scanner = Scanner::new(log.folder(), &file, log.salt(), start, size);
        while let Some(found) = scanner.next()? {
            let Found::Garbage(stretch) = found else { continue };
            let mut bytes = vec![0; stretch.len()];
            log.folder().read_or_zeros(&file, &mut bytes, stretch.start.into())?;
            if let Some(([.., kind], body)) = bytes.split_at_checked(record_bytes(0) as usize)
                && *kind == RecordKind::Inventory as u8
            {
                // What comes before the damage is of use, whatever follows.
                for_each_listed(body, |record| _ = listed.insert(record)).ok();
                inventories += 1;
            }
        }
        if inventories >= 2 {
            break;
        }
    }
    Ok(listed)
}

/// Returns whether codes are listed too. For each file an inventory has the number, how many live records that has,
/// and the distance from the start of each to the next.
fn for_each_listed(mut body: &[u8], mut visit: impl FnMut(LogPosition)) -> Result<bool, Malformed> {
    let has_codes = take_number(&mut body)? == 1;
    while !body.is_empty() {
        let file = take_number(&mut body)?;
        let mut offset = 0u32;
        for _ in 0..take_number(&mut body)? {
            offset = offset.checked_add(take_number(&mut body)?).ok_or(Malformed)?;
            visit(LogPosition { file, offset });
        }
    }
    Ok(has_codes)
}
