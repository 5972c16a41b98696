//! The entries of the index log. Each says what one thing is now, whatever it was before.
//!
//! | tag | and then |
//! |--:|---|
//! | 0 | the tree of the cells that follow in this record. At first that is the accounts'. |
//! | 1 | a page: its path, its node, and the locations of its base and its delta |
//! | 2 | a path under which there is nothing |
//! | 3 | a code's hash, and its location or none |
//! | 4 | a run of small codes: its length in bytes, their file, and the distance and length of each |
//! | 5 | an account, and its debt or none |
//! | 6 | the location of a record that is missing |

use std::num::NonZeroU32;

use alloy_primitives::B256;
use larkspur_trie::{Malformed, Path, Tree};

use crate::Debt;
use crate::code::is_small_code;
use crate::codec::{
    put_bytes, put_location, put_node, put_number, put_path, put_tree, require, take_byte,
    take_bytes, take_hash, take_location, take_node, take_number, take_path, take_tree,
};
use crate::files::{Location, LogPosition, RecordKind, Records};
use crate::index::Cell;
use crate::pages::Stored;

const TREE: u8 = 0;
const PAGE: u8 = 1;
const EMPTY: u8 = 2;
const CODE: u8 = 3;
const SMALL_CODES: u8 = 4;
const DEBT: u8 = 5;
const MISSING: u8 = 6;

/// A record is lost only if both copies have a bad sector in it, so records are short.
const RECORD_BYTES: usize = 8 << 10;

/// The size limit has no room for the hashes of many small codes, so an opening reads and hashes their records.
/// That is worth a read only for so many, each within so many bytes of the last.
const LEAST_RUN: usize = 16;
const MOST_RUN: usize = 1024;
const NEAR_BYTES: u64 = 1 << 10;

/// About the size of each kind of entry. These *weights* tell how much of the log is garbage.
pub(super) const PAGE_WEIGHT: u64 = 52;
pub(super) const CODE_WEIGHT: u64 = 42;
pub(super) const SMALL_CODE_WEIGHT: u64 = 4;
pub(super) const DEBT_WEIGHT: u64 = 120;
pub(super) const PLACE_WEIGHT: u64 = 10;

/// An entry that has been read.
#[derive(Debug)]
pub(crate) enum Entry {
    /// The cell is a page, or is empty.
    Cell(Tree, Path, Cell),
    Code(B256, Option<Location>),
    /// Their records, which ascend in one file.
    SmallCodes(Vec<Location>),
    Debt(B256, Option<Debt>),
    Missing(Location),
}

impl Entry {
    /// Shows `visit` each entry in the `body` of a record.
    pub(super) fn take_all(
        mut body: &[u8],
        mut visit: impl FnMut(Self) -> crate::Result<()>,
    ) -> crate::Result<()> {
        let body = &mut body;
        let mut tree = Tree::Accounts;
        while !body.is_empty() {
            match take_byte(body)? {
                TREE => tree = take_tree(body)?,
                tag => visit(Self::take(tag, tree, body)?)?,
            }
        }
        Ok(())
    }

    fn take(tag: u8, tree: Tree, body: &mut &[u8]) -> Result<Self, Malformed> {
        Ok(match tag {
            PAGE => {
                let (path, cell) = take_page(body)?;
                Self::Cell(tree, path, cell)
            }
            EMPTY => Self::Cell(tree, take_path(body, &Path::ROOT)?, Cell::Empty),
            CODE => Self::Code(take_hash(body)?, take_location(body)?),
            SMALL_CODES => Self::SmallCodes(take_small_codes(&mut take_bytes(body)?)?),
            DEBT => {
                let account = take_hash(body)?;
                let debt = Some(take_bytes(body)?).filter(|debt| !debt.is_empty());
                Self::Debt(
                    account,
                    debt.map(alloy_rlp::decode_exact).transpose().or(Err(Malformed))?,
                )
            }
            MISSING => Self::Missing(take_location(body)?.ok_or(Malformed)?),
            _ => return Err(Malformed),
        })
    }

    pub(super) fn weight(&self) -> u64 {
        match self {
            Self::Cell(.., Cell::Empty) | Self::Missing(_) => PLACE_WEIGHT,
            Self::Cell(..) => PAGE_WEIGHT,
            Self::Code(_, Some(record)) if is_small_code(*record) => SMALL_CODE_WEIGHT,
            Self::Code(..) | Self::Debt(_, None) => CODE_WEIGHT,
            Self::SmallCodes(records) => records.len() as u64 * SMALL_CODE_WEIGHT,
            Self::Debt(..) => DEBT_WEIGHT,
        }
    }
}

/// The path and the cell of a page.
pub(crate) fn take_page(body: &mut &[u8]) -> Result<(Path, Cell), Malformed> {
    let path = take_path(body, &Path::ROOT)?;
    let node = take_node(body)?;
    let base = take_location(body)?.ok_or(Malformed)?;
    Ok((path, Cell::Page { node, stored: Stored::new(base, take_location(body)?) }))
}

/// The records of a run of small codes, which is all of `body`.
pub(crate) fn take_small_codes(body: &mut &[u8]) -> Result<Vec<Location>, Malformed> {
    let file = take_number(body)?;
    let mut records = Vec::new();
    let mut end = 0u32;
    while !body.is_empty() {
        let offset = end.checked_add(take_number(body)?).ok_or(Malformed)?;
        let len = NonZeroU32::new(take_number(body)?).ok_or(Malformed)?;
        end = offset.checked_add(len.get()).ok_or(Malformed)?;
        let record = Location { start: LogPosition { file, offset }, len };
        require(is_small_code(record))?;
        records.push(record);
    }
    Ok(records)
}

/// Entries that are being encoded.
#[derive(Default)]
pub(crate) struct Entries {
    records: Records,
    /// The next record so far, and the storage whose cells it has got to.
    body: Vec<u8>,
    account: Option<B256>,
    pub(super) weight: u64,
}

impl Entries {
    pub(crate) fn push(&mut self, entry: &Entry) {
        if self.body.len() >= RECORD_BYTES {
            self.end_record();
        }
        self.weight += entry.weight();
        let out = &mut self.body;
        match entry {
            Entry::Cell(tree, path, cell) => {
                if std::mem::replace(&mut self.account, tree.account()) != tree.account() {
                    out.push(TREE);
                    put_tree(*tree, out);
                }
                put_cell(path, cell, out);
            }
            Entry::Code(hash, record) => {
                out.push(CODE);
                out.extend(hash.0);
                put_location(*record, out);
            }
            Entry::SmallCodes(records) => {
                out.push(SMALL_CODES);
                put_bytes(&encode_small_codes(records), out);
            }
            Entry::Debt(account, debt) => {
                out.push(DEBT);
                out.extend(account.0);
                put_bytes(&debt.as_ref().map(alloy_rlp::encode).unwrap_or_default(), out);
            }
            Entry::Missing(record) => {
                out.push(MISSING);
                put_location(Some(*record), out);
            }
        }
    }

    /// Adds `codes`, in the order of their records.
    pub(crate) fn push_codes(&mut self, mut codes: Vec<(Location, B256)>) {
        codes.sort_unstable();
        let (small, mut hashed): (Vec<_>, Vec<_>) =
            codes.into_iter().partition(|it| is_small_code(it.0));
        let runs = small.chunk_by(|(a, _), (b, _)| {
            a.start.file == b.start.file && a.end() + NEAR_BYTES >= b.start.offset.into()
        });
        for run in runs.flat_map(|run| run.chunks(MOST_RUN)) {
            if run.len() >= LEAST_RUN {
                self.push(&Entry::SmallCodes(run.iter().map(|(record, _)| *record).collect()));
            } else {
                hashed.extend(run);
            }
        }
        for (record, hash) in hashed {
            self.push(&Entry::Code(hash, Some(record)));
        }
    }

    /// Their size so far.
    pub(crate) fn bytes(&self) -> u64 {
        (self.records.len() + self.body.len()) as u64
    }

    fn end_record(&mut self) {
        if !self.body.is_empty() {
            self.records.push(RecordKind::Entries, |out| out.append(&mut self.body));
            self.account = None;
        }
    }

    pub(super) fn into_records(mut self) -> Records {
        self.end_record();
        self.records
    }
}

fn put_cell(path: &Path, cell: &Cell, out: &mut Vec<u8>) {
    out.push(if *cell == Cell::Empty { EMPTY } else { PAGE });
    put_path(path, &Path::ROOT, out);
    if let Cell::Page { node, stored } = cell {
        put_node(node, out);
        put_location(Some(stored.base()), out);
        put_location(stored.delta(), out);
    }
}

fn encode_small_codes(records: &[Location]) -> Vec<u8> {
    let mut out = Vec::new();
    put_number(records[0].start.file as usize, &mut out);
    let mut end = 0;
    for record in records {
        put_number(record.start.offset as usize - end, &mut out);
        put_number(record.bytes() as usize, &mut out);
        end = record.end() as usize;
    }
    out
}
