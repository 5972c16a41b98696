//! The inventory, which only format 10 writes: a record that lists the live records before it.
//!
//! Each snapshot of that format has two in the log. The first, the *spare* one, is of the pages alone. They stand in
//! for the deletions that such a folder has compacted away, until it has a snapshot of the present format.

use std::collections::BTreeMap;

use larkspur_trie::Malformed;

use crate::codec::take_number;
use crate::files::{LogPosition, RecordKind};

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
    /// For each file it has the number, how many live records that has, and the distance from the start of each to the next.
    pub(super) fn take(at: LogPosition, mut body: &[u8]) -> Result<Self, Malformed> {
        let has_codes = take_number(&mut body)? == 1;
        let mut offsets = Offsets::new();
        while !body.is_empty() {
            let of_file = offsets.entry(take_number(&mut body)?).or_default();
            let mut last = 0u32;
            for _ in 0..take_number(&mut body)? {
                last = last.checked_add(take_number(&mut body)?).ok_or(Malformed)?;
                of_file.push(last);
            }
        }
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
