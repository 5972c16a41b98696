//! Reading the index log: finding its last manifest, and replaying its entries into a state. It writes nothing.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use larkspur_trie::Tree;

use super::entry::Entry;
use super::manifest::{Checkpoint, Manifest};
use crate::code::take_code;
use crate::debts::Debts;
use crate::error::unless_damaged;
use crate::files::{
    Folder, HEADER_BYTES, Header, IndexFile, Location, Log, LogPosition, Name, RecordKind, Side,
    read_scattered, record_bytes,
};
use crate::index::{Index, Undo, rehash};
use crate::{Error, Result};

/// Stands for the end of a file whose length nothing records.
const OPEN_END: u32 = u32::MAX;

/// What the index log says of one checkpoint.
#[derive(Default)]
pub(crate) struct State {
    pub index: Index,
    pub debts: Debts,
    /// The records that could not be read when the store was set back.
    pub missing: BTreeSet<Location>,
    pub manifest: Manifest,
    /// Where that ends.
    pub end: LogPosition,
    /// The weight of all that each of its files has.
    pub weights: BTreeMap<u32, u64>,
    /// The small codes that it names and that cannot be read. Later entries may have moved or dropped them.
    pub unread_codes: Vec<Location>,
    /// Why it is not the state that was written, if it is not.
    pub damage: Vec<String>,
    /// See [`Damage::unreadable`].
    pub unreadable: BTreeSet<u32>,
}

/// What is wrong with both copies of a part of the index log.
#[derive(Default)]
pub(crate) struct Damage {
    pub faults: Vec<String>,
    /// The files in which the device has failed a read. What they lack may come back.
    pub unreadable: BTreeSet<u32>,
}

/// What comes next in the index log.
pub(crate) enum Item {
    Entry(Entry),
    /// With the position at which it ends.
    Manifest(Box<Manifest>, LogPosition),
}

impl State {
    /// Replays the entries of `checkpoint`, and hashes the branches. It goes on past damage.
    pub(crate) fn load(log: &Log, checkpoint: Checkpoint, first: Side) -> Result<Self> {
        let mut state = Self { end: checkpoint.end, ..Self::default() };
        let mut weights = BTreeMap::new();
        let start = LogPosition { file: checkpoint.first_file, offset: 0 };
        let damage = read(log, start, checkpoint.end, first, |item, file, weight| {
            *weights.entry(file).or_default() += weight;
            state.add(log, item)
        })?;
        state.weights = weights;
        state.damage = damage.faults;
        state.unreadable = damage.unreadable;
        state.check()?;
        Ok(state)
    }

    fn add(&mut self, log: &Log, item: Item) -> Result<()> {
        match item {
            Item::Entry(Entry::Cell(tree, path, cell)) => {
                _ = self.index.set(tree, &path, cell, Undo::Replace)
            }
            Item::Entry(Entry::Code(hash, record)) => _ = self.index.set_code(hash, record),
            Item::Entry(Entry::SmallCodes(records)) => {
                for (record, hash) in hash_small_codes(log, &records)? {
                    match hash {
                        Some(hash) => _ = self.index.set_code(hash, Some(record)),
                        None => self.unread_codes.push(record),
                    }
                }
            }
            Item::Entry(Entry::Debt(account, debt)) => self.debts.set(account, debt),
            Item::Entry(Entry::Missing(record)) => _ = self.missing.insert(record),
            Item::Manifest(manifest, _) => {
                if !manifest.meta.position.is_set_back() {
                    self.missing.clear();
                }
                self.manifest = *manifest;
            }
        }
        Ok(())
    }

    /// Hashes the branches, and notes it as damage if the index is not what its manifest says.
    pub(crate) fn check(&mut self) -> Result<()> {
        if unless_damaged(rehash(&mut self.index))?.is_none()
            || self.index.root_hash(Tree::Accounts) != self.manifest.meta.root
        {
            self.damage.push("its pages do not have the root that it recorded".into());
        }
        Ok(())
    }

    /// Says what is wrong if it lacks code that the manifest counts, or has other code.
    pub(crate) fn code_damage(&self) -> Option<String> {
        (self.index.codes_digest() != self.manifest.codes_digest).then(|| {
            match self.unread_codes.last() {
                Some(record) => format!("the small code at {} cannot be read", record.start),
                None => "its code is not what it recorded".into(),
            }
        })
    }
}

/// The hash of the code in each of `records`, which ascend in one file. It is none if the record cannot be read.
pub(crate) fn hash_small_codes(
    log: &Log,
    records: &[Location],
) -> Result<Vec<(Location, Option<B256>)>> {
    let mut hashes = Vec::new();
    if let Some(file) = records.first().and_then(|first| log.file(first.start.file)) {
        let size = file.size()?;
        let inside = &records[..records.partition_point(|record| record.end() <= size)];
        read_scattered(log.folder(), &file, log.salt(), inside, |record, found| {
            let body = found.filter(|(kind, _)| *kind == RecordKind::Code);
            hashes.push((record, body.and_then(|(_, body)| Some(take_code(body).ok()?.0))));
        })?;
    }
    hashes.extend(records[hashes.len()..].iter().map(|record| (*record, None)));
    Ok(hashes)
}

/// Shows `visit` all that lies between `start` and `end`, each with its file and its weight. Returns what is damaged there.
pub(crate) fn read(
    log: &Log,
    start: LogPosition,
    end: LogPosition,
    first: Side,
    mut visit: impl FnMut(Item, u32, u64) -> Result<()>,
) -> Result<Damage> {
    let mut damage = Damage::default();
    let ends = chain(log.folder(), log.salt(), start.file, end)?;
    if end.file > 0 && ends.first().is_none_or(|first| first.file != start.file) {
        damage.faults.push(format!("both copies of index.{:08} are missing", start.file));
    }
    for end in ends {
        let file = IndexFile::read(log.folder(), log.salt(), end, first)?;
        if file.is_unreadable() {
            damage.unreadable.insert(end.file);
        }
        if !file.is_whole {
            damage.faults.push(format!("neither copy of index.{:08} is whole", end.file));
        } else if file.has_bad_copy {
            log.report_bad_copy(end.file);
        }
        for (kind, body, offset) in file.records() {
            let after = LogPosition { offset, ..end };
            let mut visit_entry = |entry: Entry| {
                let weight = entry.weight();
                visit(Item::Entry(entry), end.file, weight)
            };
            let taken = match kind {
                _ if after <= start => Ok(()),
                RecordKind::Entries => Entry::take_all(body, &mut visit_entry),
                _ => take_manifest(kind, body).and_then(|manifest| {
                    visit(
                        Item::Manifest(Box::new(manifest), after),
                        end.file,
                        record_bytes(body.len()),
                    )
                }),
            };
            match taken {
                Err(Error::Damaged(why)) => {
                    damage.faults.push(format!("in index.{:08}, {why}", end.file))
                }
                taken => taken?,
            }
        }
    }
    Ok(damage)
}

fn take_manifest(kind: RecordKind, body: &[u8]) -> Result<Manifest> {
    crate::codec::require(kind == RecordKind::Manifest)?;
    Ok(alloy_rlp::decode_exact(body)?)
}

/// Where each file ends, from the file `first` up to `end`.
pub(crate) fn chain(
    folder: &Folder,
    salt: u64,
    first: u32,
    mut end: LogPosition,
) -> Result<Vec<LogPosition>> {
    let mut ends = Vec::new();
    while end.file >= first.max(1) {
        ends.push(end);
        end = if end.file == first {
            LogPosition::default()
        } else {
            end_before(folder, salt, end.file)?
        };
    }
    ends.reverse();
    Ok(ends)
}

/// Where the index log ended before the file with this `number`. If neither copy says so, any earlier file may be of use.
fn end_before(folder: &Folder, salt: u64, number: u32) -> Result<LogPosition> {
    for side in Side::BOTH {
        if let Some(file) = folder.open(Name::Index(number, side))?
            && let Some(header) = Header::read(folder, &file)?
            && header.salt == salt
            && header.position.file < number
        {
            return Ok(header.position);
        }
    }
    let earlier = folder.index_numbers()?.into_iter().rfind(|it| *it < number);
    Ok(earlier.map_or(LogPosition::default(), |file| LogPosition { file, offset: OPEN_END }))
}

/// The last manifest that can be read up to `end`, or in the whole log, and where it ends. Files in which a later
/// one may be are added to `unreadable`.
pub(crate) fn last_manifest(
    folder: &Folder,
    salt: u64,
    end: Option<LogPosition>,
    unreadable: &mut BTreeSet<u32>,
) -> Result<Option<(Manifest, LogPosition)>> {
    let last_file = |file| LogPosition { file, offset: OPEN_END };
    let mut end = match end {
        Some(end) => end,
        None => folder.index_numbers()?.pop().map(last_file).unwrap_or_default(),
    };
    while end.file > 0 {
        if end.offset > HEADER_BYTES {
            let file = IndexFile::read(folder, salt, end, Side::A)?;
            if file.is_unreadable() {
                unreadable.insert(end.file);
            }
            for (kind, body, offset) in file.records().rev() {
                if let Ok(manifest) = take_manifest(kind, body) {
                    return Ok(Some((manifest, LogPosition { offset, ..end })));
                }
            }
        }
        end = end_before(folder, salt, end.file)?;
    }
    Ok(None)
}
