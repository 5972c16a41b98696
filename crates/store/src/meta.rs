//! The record that describes the store. It is in every batch, so it never runs ahead of the data.

use alloy_primitives::B256;
use alloy_rlp::{Decodable, RlpDecodable, RlpEncodable};
use larkspur_chain::TrustedHeader;
use larkspur_trie::EMPTY_ROOT;

use crate::{Column, Error, Gaps, Op, Result, Snapshot};

/// Goes up with every change to what is on disk that an older version would misread.
const FORMAT: u64 = 1;

const KEY: &[u8] = b"larkspur";

#[derive(Clone, Debug, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(crate) struct Meta {
    /// First in every format, so that any version can tell one that it does not know.
    format: u64,
    pub network: u64,
    /// The root of the account leaves, with the log applied.
    pub root: B256,
    /// The accounts still to download.
    pub gaps: Gaps,
    /// About how many bytes of leaves and code have been downloaded or imported.
    pub stored_bytes: u64,
    /// The last root declared, for as long as the disk can produce all of it.
    pub head: Option<TrustedHeader>,
    /// What [`Store::base`](crate::Store::base) returns, when that is not `head`.
    pub base: Option<TrustedHeader>,
}

impl Meta {
    pub(crate) fn empty(network: u64) -> Self {
        let gaps = Gaps::all();
        Self {
            format: FORMAT,
            network,
            root: EMPTY_ROOT,
            gaps,
            stored_bytes: 0,
            head: None,
            base: None,
        }
    }

    pub(crate) fn load(snapshot: &dyn Snapshot) -> Result<Option<Self>> {
        let Some(record) = snapshot.get(Column::Meta, KEY)? else { return Ok(None) };
        match u64::decode(&mut alloy_rlp::Header::decode_bytes(&mut &record[..], true)?)? {
            FORMAT => Ok(Some(alloy_rlp::decode_exact(record)?)),
            found => Err(Error::OtherFormat { found, expected: FORMAT }),
        }
    }

    pub(crate) fn put(&self) -> Op {
        Op::Put(Column::Meta, KEY.to_vec(), alloy_rlp::encode(self))
    }
}
