//! What a block's header shows of its contents, by which the source's answers about it are judged.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use alloy_primitives::{B256, Bloom, U64};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::Deserialize;

/// Room for a default window of mainnet's blocks, twice over.
pub(super) const KEPT_BYTES: u64 = 4 << 20;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Outline {
    number: U64,
    pub hash: B256,
    pub parent_hash: B256,
    pub logs_bloom: Option<Bloom>,
    #[serde(default)]
    pub transactions: Vec<B256>,
    /// Whether its logs have proved to be too many for one answer.
    #[serde(skip)]
    pub(super) has_too_many_logs: AtomicBool,
}

impl Outline {
    pub(crate) fn number(&self) -> u64 {
        self.number.to()
    }

    /// Whether logs whose bloom is `given` can be all of this block's. A bloom with every bit set is
    /// what some chains write in place of the true one, and shows only that there are logs.
    pub(crate) fn has_no_more_than(&self, given: &Bloom) -> bool {
        match self.logs_bloom {
            Some(bloom) if bloom == Bloom::repeat_byte(0xff) => !given.is_zero(),
            Some(bloom) => given.contains(&bloom),
            None => true,
        }
    }
}

#[derive(Clone)]
pub(super) struct Bytes;

impl Weighter<B256, Arc<Outline>> for Bytes {
    fn weight(&self, _: &B256, outline: &Arc<Outline>) -> u64 {
        (size_of::<Outline>() + size_of_val(&outline.transactions[..])) as u64
    }
}

/// Each is kept under its hash, and so none can be stale.
pub(super) type Outlines = Cache<B256, Arc<Outline>, Bytes>;

pub(super) fn outlines() -> Outlines {
    // So few expected items make one shard, which the largest block fits.
    Cache::with_weighter(32, KEPT_BYTES, Bytes)
}
