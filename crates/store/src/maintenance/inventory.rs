//! The inventory: a record in the log that says which of the records before it are live.
//!
//! Cleaning removes the record that deleted a page, while the page may stay in an older file. So the
//! files alone do not say what the index has. Each snapshot therefore begins by appending an
//! inventory, and no file from that one on is removed until the next snapshot is complete. The
//! records that the last inventory lists, and all that follow it, give exactly the index.
//!
//! A spare one, of the pages alone, has the file before it to itself, and is kept for as long.
//! Code that comes back is garbage, and changes no root.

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
    /// False in the spare one.
    has_codes: bool,
    offsets: Offsets,
}

impl Inventory {
    /// Adds the inventory of `index`. The spare one is without its codes.
    pub(super) fn put(index: &Index, has_codes: bool, records: &mut Records) {
        let add = |offsets: &mut Offsets, Location { start, .. }| {
            offsets.entry(start.file).or_default().push(start.offset)
        };
        let mut offsets = Offsets::new();
        Walk::all().advance(index, |page| {
            page.stored.records().for_each(|record| add(&mut offsets, record));
            true
        });
        if has_codes {
            index.codes().values().for_each(|record| add(&mut offsets, *record));
        }
        records.push(RecordKind::Inventory, |out| put_offsets(has_codes, &mut offsets, out));
    }

    pub(crate) fn take(at: Position, mut body: &[u8]) -> Result<Self, Malformed> {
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

    /// The file that it is in.
    pub(crate) fn file(&self) -> u32 {
        self.at.file
    }

    /// Whether it says what had become of the record of this kind at `record`.
    pub(crate) fn covers(&self, kind: RecordKind, record: Position) -> bool {
        record < self.at && (self.has_codes || kind != RecordKind::Code)
    }

    /// Where the last record that it lists in a file starts.
    pub(crate) fn last_in(&self, file: u32) -> Option<Position> {
        Some(Position { file, offset: *self.offsets.get(&file)?.last()? })
    }

    /// Whether `record` was live when it was written.
    pub(crate) fn lists(&self, record: Position) -> bool {
        let of_file = self.offsets.get(&record.file);
        of_file.is_some_and(|offsets| offsets.binary_search(&record.offset).is_ok())
    }
}

/// For each file its number, how many live records it has, and the distance from the start of each to the next.
fn put_offsets(has_codes: bool, offsets: &mut Offsets, out: &mut Vec<u8>) {
    put_number(has_codes.into(), out);
    for (file, offsets) in offsets {
        offsets.sort_unstable();
        put_number(*file as usize, out);
        put_number(offsets.len(), out);
        let mut last = 0;
        for offset in offsets {
            put_number((*offset - last) as usize, out);
            last = *offset;
        }
    }
}
