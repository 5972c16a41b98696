//! The inventory: a record in the log that says which of the records before it are live.
//!
//! Cleaning removes the record that deleted a page, while the page may stay in an older file. So the
//! files alone do not say what the index has. Each snapshot therefore begins by appending an
//! inventory, and no file from that one on is removed until the next snapshot is complete. The
//! records that the last inventory lists, and all that follow it, give exactly the index.

use std::collections::BTreeMap;

use larkspur_trie::Malformed;

use crate::codec::{put_number, take_number};
use crate::files::{Location, Position, RecordKind, Records};
use crate::index::{Index, Walk};

/// Where the live records start in each file, ascending.
type Offsets = BTreeMap<u32, Vec<u32>>;

/// An inventory that has been read.
#[derive(Debug)]
pub(crate) struct Inventory {
    /// Its own place in the log.
    at: Position,
    offsets: Offsets,
}

impl Inventory {
    /// Adds the inventory of `index`: for each file its number, how many live records it has, and
    /// the distance from the start of each to the next.
    pub(super) fn put(index: &Index, records: &mut Records) {
        let mut offsets = Offsets::new();
        let mut add =
            |Location { start, .. }| offsets.entry(start.file).or_default().push(start.offset);
        Walk::all().advance(index, |page| {
            page.stored.records().for_each(&mut add);
            true
        });
        index.codes().values().copied().for_each(add);
        records.push(RecordKind::Inventory, |out| {
            for (file, mut offsets) in offsets {
                offsets.sort_unstable();
                put_number(file as usize, out);
                put_number(offsets.len(), out);
                let mut last = 0;
                for offset in offsets {
                    put_number((offset - last) as usize, out);
                    last = offset;
                }
            }
        });
    }

    pub(crate) fn take(at: Position, mut body: &[u8]) -> Result<Self, Malformed> {
        let mut offsets = Offsets::new();
        while !body.is_empty() {
            let of_file = offsets.entry(take_number(&mut body)?).or_default();
            let mut last = 0u32;
            for _ in 0..take_number(&mut body)? {
                last = last.checked_add(take_number(&mut body)?).ok_or(Malformed)?;
                of_file.push(last);
            }
        }
        Ok(Self { at, offsets })
    }

    /// Whether it comes after `record`.
    pub(crate) fn follows(&self, record: Position) -> bool {
        record < self.at
    }

    /// Whether `record` was live when it was written.
    pub(crate) fn lists(&self, record: Position) -> bool {
        let of_file = self.offsets.get(&record.file);
        of_file.is_some_and(|offsets| offsets.binary_search(&record.offset).is_ok())
    }
}
