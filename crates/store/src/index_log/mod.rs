//! The index log, which is the truth about a store: every change of its index and its debts, and where it stands.
//!
//! - Each write appends [entries](entry) and then a [manifest](manifest), to two copies. An opening [reads](read) only those.
//! - A *checkpoint* is the state at one manifest. No file is removed that the last manifest's own checkpoint needs,
//!   or the one that it keeps.
//! - There is no snapshot. The log is *cleaned*: the entries of its oldest files that are still true are appended
//!   again, and those files go. So its length, and the time of an opening, are bounded by the size of the index.

mod entry;
mod manifest;
mod read;

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use alloy_rlp::Encodable;

use self::entry::{CODE_WEIGHT, DEBT_WEIGHT, PAGE_WEIGHT, PLACE_WEIGHT, SMALL_CODE_WEIGHT};
pub(crate) use self::entry::{Entries, Entry, take_page, take_small_codes};
pub(crate) use self::manifest::{Checkpoint, Manifest};
pub(crate) use self::read::{Item, State, chain, hash_small_codes, last_manifest, read};
use crate::debts::Debts;
use crate::files::{Location, Log, LogPosition, RecordKind, Side, record_bytes};
use crate::index::{Index, Walk};
use crate::{Options, Result};

/// A file is a 32nd of the index, so that cleaning it takes little room and time.
const FILES: u64 = 32;

/// Each cleaning ends in a manifest, which is garbage at once. So a file has room for this many.
const MANIFESTS_PER_FILE: u64 = 8;

/// Pages or codes that are listed at a time, when all are written again.
const LISTED_TOGETHER: usize = 1024;

/// What the entries of the index log have to say.
#[derive(Clone, Copy)]
pub(crate) struct Live<'a> {
    pub index: &'a Index,
    pub debts: &'a Debts,
    pub missing: &'a BTreeSet<Location>,
}

/// How many of each there are.
#[derive(Clone, Copy)]
pub(crate) struct Counts {
    pub pages: u64,
    pub large_codes: u64,
    pub small_codes: u64,
    pub debts: u64,
    pub missing: u64,
}

impl Counts {
    /// About the size of one copy of their entries.
    pub(crate) fn weight(self) -> u64 {
        self.pages * PAGE_WEIGHT
            + self.large_codes * CODE_WEIGHT
            + self.small_codes * SMALL_CODE_WEIGHT
            + self.debts * DEBT_WEIGHT
            + self.missing * PLACE_WEIGHT
    }
}

/// The writer's knowledge of the files that its own checkpoint needs.
#[derive(Debug, Default)]
pub(crate) struct IndexLog {
    /// The weight of all that each has, true or not.
    weights: BTreeMap<u32, u64>,
}

impl IndexLog {
    pub(crate) fn new(weights: BTreeMap<u32, u64>) -> Self {
        Self { weights }
    }

    /// The size at which a file is ended, in a log whose true entries weigh `live_weight`.
    pub(crate) fn file_bytes(options: &Options, live_weight: u64, meta: &impl Encodable) -> u64 {
        (live_weight / FILES)
            .max(options.file_bytes / 4)
            .max(MANIFESTS_PER_FILE * meta.length() as u64)
    }

    pub(crate) fn weight(&self) -> u64 {
        self.weights.values().sum()
    }

    /// The number of its oldest file.
    pub(crate) fn first_file(&self) -> Option<u32> {
        self.weights.keys().next().copied()
    }

    /// Counts what an earlier opening has appended.
    pub(crate) fn add_weight(&mut self, file: u32, weight: u64) {
        *self.weights.entry(file).or_default() += weight;
    }

    /// Appends `entries`, which count once a manifest follows.
    pub(crate) fn append(&mut self, log: &Log, entries: Entries, file_bytes: u64) -> Result<()> {
        if entries.bytes() > 0 {
            self.add_weight(log.index_file_for(file_bytes)?, entries.weight);
            log.append_index(entries.into_records(), false)?;
        }
        Ok(())
    }

    /// Appends `entries` and `manifest`, whose first file it sets. Returns the checkpoint that the next sync commits.
    pub(crate) fn commit(
        &mut self,
        log: &Log,
        entries: Entries,
        manifest: &mut Manifest,
        file_bytes: u64,
    ) -> Result<Checkpoint> {
        let file = log.index_file_for(file_bytes)?;
        manifest.first_file = self.first_file().unwrap_or(file);
        self.add_weight(file, entries.weight + record_bytes(manifest.length()));
        let mut records = entries.into_records();
        records.push(RecordKind::Manifest, |out| manifest.encode(out));
        Ok(manifest.checkpoint(log.append_index(records, true)?))
    }

    /// Leaves out its oldest files, of about `bytes`, and returns their entries that are still true. Those have to be
    /// committed next. Nothing, if the files cannot be read.
    pub(crate) fn clean(
        &mut self,
        log: &Log,
        live: Live<'_>,
        bytes: u64,
    ) -> Result<Option<Entries>> {
        let ends = log.index_files();
        let mut oldest = Vec::new();
        let mut taken_bytes = 0;
        for &file in self.weights.keys() {
            let offset = ends.get(&file).copied().unwrap_or(0);
            oldest.push(LogPosition { file, offset });
            taken_bytes += u64::from(offset);
            if taken_bytes >= bytes / 2 {
                break;
            }
        }
        if oldest.last().is_some_and(|last| last.file == log.index_end().file) {
            log.end_index_file()?;
        }
        let entries = log.folder().read_until_sure(|| true_entries(log, live, &oldest))?;
        if entries.is_some() {
            self.weights.retain(|file, _| oldest.iter().all(|end| end.file != *file));
        }
        Ok(entries)
    }

    /// Leaves out all its files, and appends all that is true. That has to be committed next.
    pub(crate) fn rewrite(&mut self, log: &Log, live: Live<'_>, file_bytes: u64) -> Result<()> {
        log.end_index_file()?;
        self.weights.clear();
        let mut walk = Walk::all();
        let mut entries = Entries::default();
        let mut spill = |entries: &mut Entries, least_bytes| {
            if entries.bytes() < least_bytes {
                return Ok(());
            }
            self.append(log, std::mem::take(entries), file_bytes)
        };
        while !walk.is_done() {
            for page in walk.next_pages(live.index, LISTED_TOGETHER) {
                entries.push(&Entry::Cell(page.tree, page.path, page.cell()));
                spill(&mut entries, file_bytes)?;
            }
        }
        let mut codes =
            Vec::from_iter(live.index.codes().iter().map(|(hash, record)| (*record, *hash)));
        codes.sort_unstable();
        for codes in codes.chunks(LISTED_TOGETHER) {
            entries.push_codes(codes.to_vec());
            spill(&mut entries, file_bytes)?;
        }
        let debts =
            live.debts.iter().map(|(account, debt)| Entry::Debt(*account, Some(debt.clone())));
        for entry in debts.chain(live.missing.iter().copied().map(Entry::Missing)) {
            entries.push(&entry);
            spill(&mut entries, file_bytes)?;
        }
        spill(&mut entries, 0)
    }
}

/// The entries that are still true in the files with these `ends`, unless any of those is damaged.
fn true_entries(log: &Log, live: Live<'_>, ends: &[LogPosition]) -> Result<Option<Entries>> {
    let mut entries = Entries::default();
    let mut codes = BTreeMap::<Location, B256>::new();
    let mut small_codes = BTreeSet::new();
    let mut debtors = BTreeSet::new();
    for end in ends {
        let damage = read(log, LogPosition { offset: 0, ..*end }, *end, Side::A, |item, _, _| {
            let Item::Entry(entry) = item else { return Ok(()) };
            let is_true = match &entry {
                Entry::Cell(tree, path, cell) => {
                    cell.stored().is_some() && live.index.cell(*tree, path) == *cell
                }
                Entry::Debt(account, debt) => {
                    debt.is_some()
                        && live.debts.get(account) == debt.as_ref()
                        && debtors.insert(*account)
                }
                Entry::Missing(record) => live.missing.contains(record),
                Entry::Code(hash, record) => {
                    let record = record.filter(|it| live.index.codes().get(hash) == Some(it));
                    codes.extend(record.map(|record| (record, *hash)));
                    false
                }
                Entry::SmallCodes(records) => {
                    small_codes.extend(records.iter().copied());
                    false
                }
            };
            if is_true {
                entries.push(&entry);
            }
            Ok(())
        })?;
        if !damage.faults.is_empty() {
            return Ok(None);
        }
    }
    if !small_codes.is_empty() {
        let listed = live.index.codes().iter().filter(|(_, record)| small_codes.contains(record));
        codes.extend(listed.map(|(hash, record)| (*record, *hash)));
    }
    entries.push_codes(codes.into_iter().collect());
    Ok(Some(entries))
}
