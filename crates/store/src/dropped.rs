//! What a store remembers of the records that it has dropped, for as long as it lacks them.
//!
//! Only time tells a bad sector from a part of the device that is away. So the store leaves its log as it was, and
//! the scrub goes on trying those places. Whenever one more can be read, a repair tries the state before the drop.

use std::collections::BTreeSet;

use alloy_rlp::{RlpDecodable, RlpEncodable};
use larkspur_chain::TrustedHeader;

use crate::Result;
use crate::block_log::BlockLog;
use crate::error::unless_damaged;
use crate::files::{Log, LogPosition, Name};

/// So many places are tried. Each commit has them, and a bad sector can hold the device up for seconds.
const MAX_PLACES: usize = 16;

/// See the [module](self).
#[derive(Clone, Debug, RlpEncodable, RlpDecodable)]
pub(crate) struct Dropped {
    /// Where the log ended before the first was dropped.
    end: u64,
    places: Vec<Unreadable>,
}

/// A place in the log that could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(crate) struct Unreadable {
    start: u64,
    /// The length of the read that the device has failed. Without one, this is the record that starts there.
    len: Option<usize>,
    /// Set if that read was of the block log.
    is_of_blocks: Option<bool>,
}

impl Dropped {
    /// That of a store which has `declared` this header, and is about to drop records for the first time since.
    /// Under a root source no store goes back.
    pub(crate) fn new(log: &Log, declared: &TrustedHeader) -> Option<Self> {
        declared.is_signed().then(|| Self { end: log.end().to_word(), places: Vec::new() })
    }

    /// With the `unreadable` places too. Nothing, if there is no place to try.
    pub(crate) fn with(self, unreadable: &BTreeSet<Unreadable>) -> Option<Self> {
        self.with_only(&self.places.iter().chain(unreadable).copied().collect())
    }

    /// The same, without the places that it had.
    pub(crate) fn with_only(&self, unreadable: &BTreeSet<Unreadable>) -> Option<Self> {
        let mut places = Vec::from_iter(unreadable.iter().copied());
        // Neighbours are likely to come back together, so long runs are thinned out and lone places stay.
        let mut shift = 0;
        while places.len() > MAX_PLACES {
            places.dedup_by_key(|place| place.start >> shift);
            shift += 1;
        }
        (!places.is_empty()).then_some(Self { end: self.end, places })
    }

    pub(crate) fn end(&self) -> LogPosition {
        LogPosition::from_word(self.end)
    }

    /// Whether any of its places can be read again.
    pub(crate) fn is_any_back(&self, log: &Log) -> Result<bool> {
        for place in &self.places {
            if place.is_back(log)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Unreadable {
    pub(crate) fn record(start: LogPosition) -> Self {
        Self { start: start.to_word(), len: None, is_of_blocks: None }
    }

    /// The sectors of `log` that the device has failed in this reading. Nothing says where records start in a run
    /// of those, and its first record may be the one that stays bad.
    pub(crate) fn sectors(log: &Log) -> BTreeSet<Self> {
        let mut sectors = BTreeSet::new();
        for (number, file) in log.files() {
            for (offset, len) in log.folder().failed_sectors(&file) {
                let start = LogPosition { file: number, offset: 0 }.after(offset);
                sectors.insert(Self { start: start.to_word(), len: Some(len), is_of_blocks: None });
            }
        }
        sectors
    }

    /// The same of the block log, whose blocks may make up for what stays bad.
    pub(crate) fn of_blocks(blocks: &BlockLog) -> Vec<Self> {
        let place = |(start, len): (LogPosition, usize)| Self {
            start: start.to_word(),
            len: Some(len),
            is_of_blocks: Some(true),
        };
        blocks.unread_sectors().into_iter().map(place).collect()
    }

    fn is_back(&self, log: &Log) -> Result<bool> {
        let start = LogPosition::from_word(self.start);
        let Some(len) = self.len else { return log.has_record_at(start) };
        let file = match self.is_of_blocks {
            Some(true) => log.folder().open(Name::BlockLog(start.file))?,
            _ => log.file(start.file),
        };
        let Some(file) = file else { return Ok(false) };
        let read = log.folder().read(&file, &mut vec![0; len], start.offset.into());
        Ok(unless_damaged(read)?.is_some())
    }
}
