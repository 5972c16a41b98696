//! Checking live records one by one, in the order of the disk.
//!
//! A page's base and its delta lie far apart, so each is checked when its own turn comes. Reading the two
//! together would take a random I/O for each page.

use std::collections::HashMap;

use parking_lot::Mutex;

use super::{Live, ROUND_BYTES};
use crate::Result;
use crate::error::unless_damaged;
use crate::files::{GAP_BYTES, Location, Log, LogPosition, RecordKind};
use crate::pages::BaseName;
use crate::shared::Shared;

/// Records are listed in about this many portions, and each takes a walk through the whole index. A portion then takes
/// about a tenth of the index's memory.
const PORTIONS: usize = 64;
const LEAST_PORTION: usize = 4096;

/// About so many pages are remembered from their base to their delta.
const PAIRED_PAGES: usize = 1 << 16;

/// One record of something that the index names.
#[derive(Clone, Copy)]
pub(super) struct Record {
    pub at: Location,
    pub of: Live,
}

/// One pass through a store's records.
pub(super) struct Sweep<'a> {
    shared: &'a Shared,
    portion: usize,
    /// What the first record that was read of a page has said of its base, by the place of that. Only this shows a
    /// twin store's base under a delta of ours. A large store has it for a sample, since a twin's file has many pages.
    bases: Mutex<HashMap<LogPosition, BaseName>>,
    paired_one_in: u32,
    lot: u32,
}

impl<'a> Sweep<'a> {
    /// `lot` chooses the sample.
    pub(super) fn new(shared: &'a Shared, lot: u32) -> Self {
        let index = shared.index.read();
        let most_pages = index.most_pages();
        Self {
            shared,
            portion: ((most_pages + index.codes().len()) / PORTIONS).max(LEAST_PORTION),
            bases: Mutex::default(),
            paired_one_in: 1 + (most_pages / PAIRED_PAGES) as u32,
            lot,
        }
    }

    /// The live records that start at a `wanted` place, ascending.
    pub(super) fn records(
        &self,
        wanted: impl Fn(LogPosition) -> bool,
    ) -> impl Iterator<Item = Record> {
        let mut next = Some(LogPosition::default());
        let portions = std::iter::from_fn(move || {
            let records;
            (records, next) = self.portion_from(next?, &wanted);
            Some(records)
        });
        portions.flatten()
    }

    /// The first of them that start at `first` or later, and where the rest begin if any are left.
    fn portion_from(
        &self,
        first: LogPosition,
        wanted: impl Fn(LogPosition) -> bool,
    ) -> (Vec<Record>, Option<LogPosition>) {
        let mut records = Vec::<Record>::new();
        let mut rest = None;
        self.shared.for_each_live(|of| {
            for at in of.locations() {
                if at.start < first || rest.is_some_and(|it| at.start >= it) || !wanted(at.start) {
                    continue;
                }
                records.push(Record { at, of });
                if records.len() >= 2 * self.portion {
                    let (_, last, _) = records.select_nth_unstable_by_key(self.portion, |it| it.at);
                    rest = Some(last.at.start.after(1));
                    records.truncate(self.portion + 1);
                }
            }
        });
        records.sort_unstable_by_key(|record| record.at);
        (records, rest)
    }

    /// Reads a round from the device, and returns what has a record there that is not as it should be.
    pub(super) fn suspects(&self, round: &[Record]) -> Result<Vec<Live>> {
        let device = self.shared.log.on_device(round.iter().map(|record| record.at));
        let mut buffer = Vec::new();
        let mut suspects = Vec::new();
        for record in round {
            if unless_damaged(self.is_sound(&device, record, &mut buffer))? != Some(true) {
                suspects.push(record.of);
            }
        }
        Ok(suspects)
    }

    fn is_sound(&self, device: &Log, record: &Record, buffer: &mut Vec<u8>) -> Result<bool> {
        let (place, node) = match record.of {
            Live::Code(hash, at) => return device.read_code(&hash, at).map(|_| true),
            Live::Page(page) => (Some((page.tree, page.path)), page.node),
            Live::Held(page) => (None, page.node),
        };
        let (base, delta) = record.of.records();
        let kind = if record.at == base { RecordKind::Page } else { RecordKind::Delta };
        let (heading, name) = BaseName::read(device, (record.at, kind), buffer)?;
        let is_newest = record.at == delta.unwrap_or(base);
        Ok(place.is_none_or(|place| place == (heading.tree, heading.path))
            && (!is_newest || heading.node == node)
            && (delta.is_none() || self.fits_other_record(base.start, name)))
    }

    fn fits_other_record(&self, base: LogPosition, name: BaseName) -> bool {
        let is_paired = (base.offset ^ self.lot).is_multiple_of(self.paired_one_in);
        !is_paired || *self.bases.lock().entry(base).or_insert(name) == name
    }
}

/// Cuts `records` into rounds. A gap counts toward a round as it does for the device, so that no round takes many I/Os.
pub(super) fn rounds(records: impl Iterator<Item = Record>) -> impl Iterator<Item = Vec<Record>> {
    let mut records = records.fuse();
    std::iter::from_fn(move || {
        let mut round = vec![records.next()?];
        let mut last = round[0].at;
        let mut bytes = last.bytes();
        while bytes < ROUND_BYTES
            && let Some(record) = records.next()
        {
            if record.at != last {
                let end = last.start.after(last.bytes());
                let gap_bytes = record.at.start.to_word().abs_diff(end.to_word());
                bytes += gap_bytes.min(GAP_BYTES) + record.at.bytes();
            }
            last = record.at;
            round.push(record);
        }
        Some(round)
    })
}
