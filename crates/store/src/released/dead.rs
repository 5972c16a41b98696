//! Which records a replay without a snapshot passes over, though what deleted them has been compacted away.
//!
//! Format 10 has *inventories*, which list the live records before them. The later formats have a record of *deletions*,
//! which says where each file had its last live record, and [holes](crate::pages::Holes).

use std::collections::BTreeMap;

use larkspur_trie::Malformed;

use crate::codec::take_number;
use crate::files::{LogPosition, RecordKind};

/// One such record.
#[derive(Debug)]
pub(super) struct Dead {
    /// It says nothing of the log from here on.
    until: LogPosition,
    /// The first of a snapshot's two inventories is of the pages alone.
    has_codes: bool,
    /// Whether it lists every live record, and not only the last of each file.
    lists_all: bool,
    /// Where those start in each file, ascending.
    live: BTreeMap<u32, Vec<u32>>,
}

impl Dead {
    /// What the record `at` this place says, if it is of either kind.
    pub(super) fn take(at: LogPosition, kind: RecordKind, mut body: &[u8]) -> Option<Self> {
        match kind {
            RecordKind::Deletions => Self::take_deletions(&mut body).ok(),
            RecordKind::Inventory => Self::take_inventory(at, &mut body).ok(),
            _ => None,
        }
    }

    fn take_deletions(body: &mut &[u8]) -> Result<Self, Malformed> {
        let until = LogPosition { file: take_number(body)?, offset: take_number(body)? };
        let mut live = BTreeMap::new();
        for _ in 0..take_number(body)? {
            live.insert(take_number(body)?, vec![take_number(body)?]);
        }
        Ok(Self { until, has_codes: true, lists_all: false, live })
    }

    /// For each file it has the number, how many live records that has, and the distance from the start of each to the next.
    fn take_inventory(until: LogPosition, body: &mut &[u8]) -> Result<Self, Malformed> {
        let has_codes = take_number(body)? == 1;
        let mut live = BTreeMap::<u32, Vec<u32>>::new();
        while !body.is_empty() {
            let offsets = live.entry(take_number(body)?).or_default();
            let mut offset = 0u32;
            for _ in 0..take_number(body)? {
                offset = offset.checked_add(take_number(body)?).ok_or(Malformed)?;
                offsets.push(offset);
            }
        }
        Ok(Self { until, has_codes, lists_all: true, live })
    }

    /// Whether it speaks of the record of this kind at `record`.
    pub(super) fn covers(&self, kind: RecordKind, record: LogPosition) -> bool {
        record < self.until && (self.has_codes || kind != RecordKind::Code)
    }

    /// Whether it knows that record to be dead.
    pub(super) fn has(&self, kind: RecordKind, record: LogPosition) -> bool {
        let offsets = self.live.get(&record.file).map_or(&[][..], Vec::as_slice);
        let is_live = if self.lists_all {
            offsets.binary_search(&record.offset).is_ok()
        } else {
            offsets.last() >= Some(&record.offset)
        };
        self.covers(kind, record) && !is_live
    }
}
