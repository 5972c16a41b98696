//! What the block log's records come to. An opening and an append go through the same steps, so a
//! restart finds what the last run knew.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{B256, Bytes};
use alloy_rlp::{RlpDecodable, RlpEncodable};
use larkspur_chain::{SignedHeader, TrustedHeader};

use super::{Anchor, ChainNotes, SourceNotes};
use crate::files::{Location, RecordKind};

/// A block as it is saved, to be checked again when it is read.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct SavedBlock {
    /// Its header.
    pub signed: SignedHeader,
    /// The encoded block.
    pub block: Bytes,
}

impl SavedBlock {
    /// That of an encoded block and its header.
    pub fn of((header, block): &(TrustedHeader, Bytes)) -> Self {
        Self { signed: header.signed().clone(), block: block.clone() }
    }

    /// Its number.
    pub fn number(&self) -> u64 {
        self.signed.header.number
    }
}

/// The record that ends each append.
#[derive(Default, PartialEq, Eq, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(super) struct Ending {
    /// The numbers of the unchecked blocks that still count.
    pub unchecked: Vec<u64>,
    pub floor: Anchor,
    pub notes: Option<ChainNotes>,
    pub source_notes: Option<SourceNotes>,
}

/// Whether a saved block may be passed on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// It came from a peer, or has given its header's root here.
    Checked,
    /// The store has taken it, and could not compare its root yet. It voids any such block with
    /// a later number.
    Unchecked,
}

impl Kind {
    pub(super) fn record_kind(self) -> RecordKind {
        match self {
            Self::Checked => RecordKind::Block,
            Self::Unchecked => RecordKind::UncheckedBlock,
        }
    }
}

/// What is kept in memory of a saved block.
pub(super) struct Entry {
    pub hash: B256,
    pub parent: B256,
    /// Whether it is only a header.
    pub is_empty: bool,
    pub is_handover: bool,
    pub place: Place,
}

pub(super) enum Place {
    Logged(Location),
    /// It is in a file of [format 10](super::format_10), in a folder that is read-only or full.
    Imported(Box<SavedBlock>),
}

impl Entry {
    /// What it takes in the log's files.
    pub(super) fn bytes(&self) -> u64 {
        match self.place {
            Place::Logged(location) => location.bytes(),
            Place::Imported(_) => 0,
        }
    }

    pub(super) fn file(&self) -> Option<u32> {
        match self.place {
            Place::Logged(location) => Some(location.start.file),
            Place::Imported(_) => None,
        }
    }
}

/// The last ending, and for each number the last block of each kind.
#[derive(Default)]
pub(super) struct Contents {
    pub ending: Ending,
    /// The numbers of the checked blocks that wait to be applied.
    pub waiting: BTreeSet<u64>,
    /// The least number whose checked block has changed since this was last taken.
    pub changed_from: Option<u64>,
    /// The lowest number that any of its floors has declared.
    lowest_floor: Option<u64>,
    checked: BTreeMap<u64, Entry>,
    unchecked: BTreeMap<u64, Entry>,
}

impl Contents {
    pub(super) fn of(&self, kind: Kind) -> &BTreeMap<u64, Entry> {
        match kind {
            Kind::Checked => &self.checked,
            Kind::Unchecked => &self.unchecked,
        }
    }

    /// Takes in a record that an opening has found.
    pub(super) fn replay(&mut self, location: Location, kind: RecordKind, body: &[u8]) {
        if kind == RecordKind::Floor
            && let Ok(ending) = alloy_rlp::decode_exact(body)
        {
            self.end_with(ending);
        }
        let kind = [Kind::Checked, Kind::Unchecked].into_iter().find(|it| it.record_kind() == kind);
        if let Some(kind) = kind
            && let Ok(saved) = alloy_rlp::decode_exact(body)
        {
            self.add(kind, &saved, Place::Logged(location));
        }
    }

    pub(super) fn add(&mut self, kind: Kind, saved: &SavedBlock, place: Place) {
        let header = &saved.signed.header;
        let entry = Entry {
            hash: header.hash(),
            parent: header.parent,
            is_empty: saved.block.is_empty(),
            is_handover: header.is_handover(),
            place,
        };
        if kind == Kind::Checked {
            self.checked.insert(header.number, entry);
            self.changed_from = Some(header.number.min(self.changed_from.unwrap_or(u64::MAX)));
        } else {
            // An append that moves several to a new file may be torn after the first.
            if self.unchecked.get(&header.number).is_none_or(|old| old.hash != entry.hash) {
                self.unchecked.split_off(&header.number);
            }
            self.unchecked.insert(header.number, entry);
        }
    }

    /// A floor falls only when its chain is given up, and the blocks that it falls past go with that.
    pub(super) fn end_with(&mut self, ending: Ending) {
        if let Some((old, new)) =
            self.ending.floor.declared.as_ref().zip(ending.floor.declared.as_ref())
            && new.number < old.number
        {
            self.changed_from = Some(0);
            self.checked.retain(|number, _| *number <= new.number || *number > old.number);
        }
        if let Some(declared) = &ending.floor.declared {
            self.lowest_floor = Some(declared.number.min(self.lowest_floor.unwrap_or(u64::MAX)));
        }
        self.ending = ending;
    }

    /// Takes in the checked blocks of earlier records that are in these `files`, unless a later record has replaced
    /// one, or a floor has fallen past it.
    pub(super) fn add_older(&mut self, older: Self, files: &BTreeSet<u32>) {
        for (number, entry) in older.checked {
            if Some(number) <= self.lowest_floor
                && entry.file().is_some_and(|it| files.contains(&it))
            {
                self.checked.entry(number).or_insert(entry);
            }
        }
        self.changed_from = Some(0);
    }

    /// Takes all blocks after the number `base` to be waiting.
    pub(super) fn wait_after(&mut self, base: Option<u64>) {
        self.waiting = self.checked.keys().copied().filter(|number| Some(*number) > base).collect();
    }

    /// The number of the file that has this very block.
    pub(super) fn file_of(&self, kind: Kind, saved: &SavedBlock) -> Option<u32> {
        self.of(kind)
            .get(&saved.number())
            .filter(|it| {
                it.hash == saved.signed.header.hash() && it.is_empty == saved.block.is_empty()
            })?
            .file()
    }

    /// The files that have any of its blocks.
    pub(super) fn files(&self) -> BTreeSet<u32> {
        self.checked.values().chain(self.unchecked.values()).filter_map(Entry::file).collect()
    }

    /// The files with a block that waits, that is still to be checked, or that no peer may have yet.
    pub(super) fn needed_files(&self) -> BTreeSet<u32> {
        let declared = self.ending.floor.declared.as_ref().map_or(0, |header| header.number);
        let checked = self.waiting.iter().chain([&declared]).filter_map(|it| self.checked.get(it));
        let unchecked = self.ending.unchecked.iter().filter_map(|it| self.unchecked.get(it));
        checked.chain(unchecked).filter_map(Entry::file).collect()
    }

    pub(super) fn forget_file(&mut self, number: u32) {
        self.changed_from = Some(0);
        for blocks in [&mut self.checked, &mut self.unchecked] {
            blocks.retain(|_, entry| entry.file() != Some(number));
        }
    }
}
