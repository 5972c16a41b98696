//! What a node has learnt of the chain, beside its own blocks, and must still know after a restart.

use alloy_primitives::B256;
use alloy_rlp::{RlpDecodable, RlpEncodable};
use larkspur_chain::{Header, TrustedHeader};

/// What is saved beside the floor.
#[derive(Clone, Debug, Default, PartialEq, Eq, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub struct ChainNotes {
    /// The latest skips under a root source, oldest first.
    pub skips: Vec<Skip>,
    /// How far the validators are known to have got, if that was past the base.
    pub highest: Option<Highest>,
    /// Only format 12 wrote this: a head that now goes into [`SourceNotes::newest`].
    pub new_branch: Option<TrustedHeader>,
    /// Where the store's chain comes from. Formats before 14 lack it, and so does a store that no node has used.
    pub origin: Option<Origin>,
}

/// What tells a store from the ones that its node had before, and the same of its witnesses. The default is that of
/// a backup, which has forgotten whatever its node did afterwards.
#[derive(Clone, Debug, Default, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct Origin {
    /// When a node first ran on the store, in Unix time, or zero. It also serves as the store's name.
    pub born_ms: u64,
    /// Whether the chain is known to be no mere copy of a stale one.
    pub is_vouched_for: bool,
    /// The stores of the named peers, as of the last time that each was connected while the node could vote.
    pub witnesses: Vec<WitnessStore>,
}

/// The store that a witness had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct WitnessStore {
    /// The id of the witness.
    pub node: B256,
    /// Its [`Origin::born_ms`].
    pub born_ms: u64,
}

/// What a root source has said that no late backend may take back. It is saved beside the floor too.
#[derive(Clone, Debug, Default, PartialEq, Eq, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub struct SourceNotes {
    /// Only format 12 wrote these. A head is now left only for a newer one, so dates show which blocks the chain has left.
    pub abandoned: Vec<Abandoned>,
    /// The highest block that it has called `safe`.
    pub safe: Option<Tagged>,
    /// The highest that it has called `finalized`.
    pub finalized: Option<Tagged>,
    /// The newest head that it has named, if the store may not show that.
    pub newest: Option<TrustedHeader>,
    /// A recent block that is known to descend from `finalized`.
    pub descendant: Option<Tagged>,
    /// A head that is still being linked.
    pub walked_from: Option<Tagged>,
    /// The lowest known ancestor of that head.
    pub walked_to: Option<Tagged>,
}

/// A block that the chain has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct Abandoned {
    /// Its hash.
    pub hash: B256,
    /// Its time.
    pub timestamp_ms: u64,
}

/// The block that a tag stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, RlpEncodable, RlpDecodable)]
pub struct Tagged {
    /// Its number.
    pub number: u64,
    /// Its hash.
    pub hash: B256,
}

/// Two headers that the store was complete at in turn. Parent hashes were seen to lead from the later to the earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct Skip {
    /// The number of the earlier.
    pub from: u64,
    /// Its hash.
    pub from_hash: B256,
    /// The hash of the later.
    pub to_hash: B256,
}

/// The highest header whose signatures a node has checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct Highest {
    /// That header.
    pub header: Header,
    /// Whether it was only submitted, and refused. Its validators may then sign another for its number, so it
    /// shows only that its parent is in the chain.
    pub is_refused: bool,
    /// The highest number that is known from anything but such a refused header, or the saved history of validators.
    pub heard_number: u64,
}

impl Highest {
    /// That of a `header` which some node has taken.
    pub fn heard(header: &Header) -> Self {
        Self { header: *header, is_refused: false, heard_number: header.number }
    }

    /// That of a submitted `header` whose parent is missing.
    pub fn refused(header: &Header) -> Self {
        Self { header: *header, is_refused: true, heard_number: 0 }
    }

    /// The number of the last block that it shows to be in the chain.
    pub fn number(&self) -> u64 {
        self.header.number.saturating_sub(self.is_refused.into())
    }
}

#[test]
fn source_notes_of_format_12_are_read() {
    #[derive(RlpEncodable)]
    #[rlp(trailing)]
    struct Released {
        abandoned: Vec<Abandoned>,
        safe: Option<Tagged>,
        finalized: Option<Tagged>,
        unchecked: Option<TrustedHeader>,
    }
    let hash = B256::repeat_byte(1);
    let abandoned = vec![Abandoned { hash, timestamp_ms: 5 }];
    let finalized = Some(Tagged { number: 3, hash });
    let newest = Some(TrustedHeader::vouched(Header::default(), hash));
    let released =
        Released { abandoned: abandoned.clone(), safe: None, finalized, unchecked: newest.clone() };
    let read: SourceNotes = alloy_rlp::decode_exact(alloy_rlp::encode(released)).unwrap();
    assert_eq!(read, SourceNotes { abandoned, finalized, newest, ..SourceNotes::default() });
}
