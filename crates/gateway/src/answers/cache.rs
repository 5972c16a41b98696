//! What is kept for all clients, within one bound.
//!
//! Each part of a block is kept under the block's hash, and only once it is proved. So nothing here can be stale or false,
//! except the `unfinished` receipts, which are proved before they are used.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use quick_cache::Weighter;
use quick_cache::sync::{Cache, GuardResult};

use super::Result;
use super::body::Body;
use super::links::Link;
use super::lookups::Signed;
use super::receipts::{Receipts, Unfinished};

/// What an entry of a table takes beyond its key and value.
const ENTRY_BYTES: usize = 96;

/// How long a call waits for another that is fetching the same part. That one's client may be out of its share.
const FETCH_WAIT: Duration = Duration::from_secs(1);

pub(super) trait Weighed {
    fn bytes(&self) -> usize;
}

#[derive(Clone)]
struct ByBytes;

impl<T: Weighed> Weighter<B256, Arc<T>> for ByBytes {
    fn weight(&self, _: &B256, part: &Arc<T>) -> u64 {
        (ENTRY_BYTES + size_of::<T>() + part.bytes()) as u64
    }
}

/// One part of many blocks.
pub(super) struct Parts<T>(Cache<B256, Arc<T>, ByBytes>);

impl<T: Weighed> Parts<T> {
    fn new(bytes: u64) -> Self {
        // So few expected items make one shard, all of which one large block may fill.
        Self(Cache::with_weighter(32, bytes, ByBytes))
    }

    pub(super) fn get(&self, block: B256) -> Option<Arc<T>> {
        self.0.get(&block)
    }

    pub(super) fn take(&self, block: B256) -> Option<T> {
        Arc::into_inner(self.0.remove(&block)?.1)
    }

    pub(super) fn keep(&self, block: B256, part: T) -> Arc<T> {
        let part = Arc::new(part);
        self.0.insert(block, part.clone());
        part
    }

    /// Clients ask for a new block at the same moment, and only one of them runs `fetch`.
    pub(super) fn get_or(&self, block: B256, fetch: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        match self.0.get_value_or_guard(&block, Some(FETCH_WAIT)) {
            GuardResult::Value(part) => Ok(part),
            GuardResult::Guard(guard) => {
                let part = Arc::new(fetch()?);
                guard.insert(part.clone()).ok();
                Ok(part)
            }
            GuardResult::Timeout => Ok(self.keep(block, fetch()?)),
        }
    }
}

pub(super) struct Caches {
    pub headers: Parts<Link>,
    pub bodies: Parts<Body>,
    pub receipts: Parts<Receipts>,
    pub unfinished: Parts<Unfinished>,
    /// Blocks whose bodies a trusted source gives in another encoding than Ethereum's.
    pub unencodable: Cache<B256, ()>,
    /// A proved block that has the transaction. The chain may have left that block.
    pub places: Cache<B256, crate::BlockRef>,
    /// Transactions whose signed bytes the node has seen, by hash.
    pub signed: Cache<B256, Signed>,
    /// The sender and nonce of each that the source has taken or shown, or may have taken. With each is the number of the
    /// block before which the pool must have it.
    pub pooled: Cache<(Address, u64), u64>,
}

impl Caches {
    pub(super) fn new(bytes: u64) -> Self {
        let sixteenths = |count: u64| bytes / 16 * count;
        Self {
            headers: Parts::new(sixteenths(2)),
            bodies: Parts::new(sixteenths(4)),
            receipts: Parts::new(sixteenths(5)),
            unfinished: Parts::new(sixteenths(1)),
            unencodable: table(sixteenths(1) / 4),
            places: table(sixteenths(3) / 4),
            signed: table(sixteenths(2)),
            pooled: table(sixteenths(1)),
        }
    }
}

fn table<K: Eq + std::hash::Hash, V: Clone>(bytes: u64) -> Cache<K, V> {
    Cache::new(bytes as usize / (ENTRY_BYTES + size_of::<(K, V)>()))
}
