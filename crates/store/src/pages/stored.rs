//! Where a page is in the log.

use std::num::NonZeroU32;

use larkspur_trie::{NodeRef, Path, Tree};
use twox_hash::XxHash3_64;

use crate::files::{Location, LogPosition};

/// A page, as the index knows it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IndexedPage {
    pub tree: Tree,
    pub path: Path,
    pub node: NodeRef,
    pub stored: Stored,
}

/// The locations of a page's base and delta. The index has millions of these, so each is packed
/// into eleven bytes: the position, and three for the length, which is zero for no delta.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stored([[u8; 11]; 2]);

/// A longer record is no page. It is taken to have this length, and then fails its checksum.
const MAX_BYTES: u32 = (1 << 24) - 1;

impl Stored {
    pub(crate) fn new(base: Location, delta: Option<Location>) -> Self {
        let pack = |Location { start, len }| {
            let mut bytes = [0; 11];
            bytes[..8].copy_from_slice(&start.to_word().to_le_bytes());
            bytes[8..].copy_from_slice(&len.get().min(MAX_BYTES).to_le_bytes()[..3]);
            bytes
        };
        Self([pack(base), delta.map_or([0; 11], pack)])
    }

    /// The page whose newest record is `record`: a delta over `base`, or else a base itself.
    pub(crate) fn of_record(record: Location, base: Option<Location>) -> Self {
        match base {
            Some(base) => Self::new(base, Some(record)),
            None => Self::new(record, None),
        }
    }

    #[inline]
    fn unpack([start @ .., low, middle, high]: [u8; 11]) -> Option<Location> {
        let len = NonZeroU32::new(u32::from_le_bytes([low, middle, high, 0]))?;
        Some(Location { start: LogPosition::from_word(u64::from_le_bytes(start)), len })
    }

    #[inline]
    pub(crate) fn base(&self) -> Location {
        Self::unpack(self.0[0]).expect("a base has a length")
    }

    #[inline]
    pub(crate) fn delta(&self) -> Option<Location> {
        Self::unpack(self.0[1])
    }

    pub(crate) fn delta_bytes(&self) -> u64 {
        self.delta().map_or(0, |delta| delta.bytes())
    }

    /// A digest of these locations, and of the `node` of their page.
    pub(crate) fn digest_with(&self, node: &NodeRef) -> u64 {
        let mut bytes = [0; size_of::<Self>() + 32];
        let (locations, rest) = bytes.split_at_mut(size_of::<Self>());
        locations.copy_from_slice(self.0.as_flattened());
        rest[..node.as_slice().len()].copy_from_slice(node.as_slice());
        XxHash3_64::oneshot(&bytes)
    }

    pub(crate) fn records(&self) -> impl Iterator<Item = Location> + Clone + use<> {
        self.0.into_iter().filter_map(Self::unpack)
    }

    #[inline]
    pub(crate) fn bytes(&self) -> u64 {
        self.records().map(|record| record.bytes()).sum()
    }
}
