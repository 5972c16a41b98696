//! What a store remembers of the records that it has dropped, for as long as it lacks them.
//!
//! Only time tells a bad sector from a part of the device that is away. So a store that may have the only copy of a
//! block leaves its log as it was, and the scrub goes on trying those places. Once they can be read, a repair goes back there.

use std::collections::BTreeSet;

use alloy_rlp::{RlpDecodable, RlpEncodable};

use crate::Result;
use crate::files::{Log, LogPosition};
use crate::meta::Meta;
use crate::shared::Shared;

/// See the [module](self).
#[derive(Clone, Debug, RlpEncodable, RlpDecodable)]
pub(crate) struct Dropped {
    /// Where the log ended before the first was dropped.
    end: u64,
    /// Where one of them starts in each file that has any.
    places: Vec<u64>,
}

impl Dropped {
    /// That of a store which is about to drop records, if it has to remember them.
    pub(crate) fn of(shared: &Shared, meta: &Meta) -> Option<Self> {
        if meta.position.has_lost_records() {
            return meta.dropped.clone();
        }
        let end = shared.log.end().to_word();
        shared.blocks.has_confirmed().then_some(Self { end, places: Vec::new() })
    }

    /// With the `unreadable` places too. Nothing, if there is no place to try.
    pub(crate) fn with(self, unreadable: &BTreeSet<LogPosition>) -> Option<Self> {
        self.with_only(&self.places().chain(unreadable.iter().copied()).collect())
    }

    /// The same, without the places that it had.
    pub(crate) fn with_only(&self, unreadable: &BTreeSet<LogPosition>) -> Option<Self> {
        let mut places = Vec::from_iter(unreadable);
        places.dedup_by_key(|place| place.file);
        let places = Vec::from_iter(places.into_iter().map(|place| place.to_word()));
        (!places.is_empty()).then_some(Self { end: self.end, places })
    }

    pub(crate) fn end(&self) -> LogPosition {
        LogPosition::from_word(self.end)
    }

    /// Whether all its places have a sound record again.
    pub(crate) fn is_back(&self, log: &Log) -> Result<bool> {
        for place in self.places() {
            if !log.has_record_at(place)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn places(&self) -> impl Iterator<Item = LogPosition> {
        self.places.iter().copied().map(LogPosition::from_word)
    }
}
