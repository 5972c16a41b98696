//! The deletions record, which says where each file of the log has its last live record.
//!
//! Only the header of the next file says that a crash has torn a write, and compaction may remove that file. So this
//! record is written before any file can go. It speaks only of the log before a position, so a copy is true wherever
//! it lies, and hides nothing that was written later.

use std::collections::BTreeMap;

use larkspur_trie::Malformed;

use crate::Options;
use crate::codec::{put_number, take_number};
use crate::files::{LogPosition, RecordKind, Records};
use crate::index::{Index, fold_pages};

/// A write carries a copy once the log has grown by this many times its size. That is far less garbage than
/// compaction ever takes a file for, so it cannot keep compaction from ending.
const COPY_DIVISOR: usize = 256;

/// The newest record of deletions, which writes repeat.
#[derive(Debug, Default)]
pub(super) struct CarriedDeletions {
    /// Nothing, until they have been listed.
    body: Vec<u8>,
    /// What can still be written without a copy.
    left_bytes: usize,
}

impl CarriedDeletions {
    /// Those of `index`, which has the log up to `until`.
    pub(super) fn list(index: &Index, options: &Options, until: LogPosition) -> Self {
        let note = |last_live: &mut BTreeMap<u32, u32>, LogPosition { file, offset }| {
            let last = last_live.entry(file).or_default();
            *last = offset.max(*last);
        };
        let parts = fold_pages(index, options, |part, page| {
            for record in page.stored.records() {
                note(part, record.start);
            }
        });
        let of_pages =
            parts.into_iter().flatten().map(|(file, offset)| LogPosition { file, offset });
        let mut last_live = BTreeMap::new();
        for start in of_pages.chain(index.codes().values().map(|record| record.start)) {
            note(&mut last_live, start);
        }
        let mut body = Vec::new();
        let files = last_live.iter().flat_map(|(file, offset)| [*file, *offset]);
        let start = [until.file, until.offset, last_live.len() as u32];
        for number in start.into_iter().chain(files) {
            put_number(number as usize, &mut body);
        }
        Self { left_bytes: body.len() * COPY_DIVISOR, body }
    }

    /// Adds a copy.
    pub(super) fn put(&mut self, records: &mut Records) {
        records.push(RecordKind::Deletions, |out| out.extend_from_slice(&self.body));
        self.left_bytes = self.body.len() * COPY_DIVISOR;
    }

    pub(super) fn bytes(&self) -> u64 {
        self.body.len() as u64
    }

    /// Adds a copy to the `records` of a write, if one is due.
    pub(super) fn carry(&mut self, records: &mut Records) {
        self.left_bytes = self.left_bytes.saturating_sub(records.len());
        if self.left_bytes == 0 && !self.body.is_empty() {
            self.put(records);
        }
    }
}

/// A record of deletions that has been read.
#[derive(Debug)]
pub(crate) struct Deletions {
    /// It says nothing of the log from here on.
    pub until: LogPosition,
    last_live: BTreeMap<u32, u32>,
}

impl Deletions {
    pub(crate) fn take(mut body: &[u8]) -> Result<Self, Malformed> {
        let body = &mut body;
        let until = LogPosition { file: take_number(body)?, offset: take_number(body)? };
        let mut deletions = Self { until, last_live: BTreeMap::new() };
        for _ in 0..take_number(body)? {
            deletions.last_live.insert(take_number(body)?, take_number(body)?);
        }
        Ok(deletions)
    }

    /// Where the last record of a file starts that was live. This is what keeps out a write that a crash
    /// has torn, once the next file's header has been compacted away.
    pub(crate) fn last_in(&self, file: u32) -> Option<LogPosition> {
        Some(LogPosition { file, offset: *self.last_live.get(&file)? })
    }
}
