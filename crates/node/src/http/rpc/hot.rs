//! The accounts, slots, proofs and codes that clients ask for most.
//!
//! Each is kept under a hash that fixes its value: its tree's root, or its own. So none can be stale. They are
//! reached only through a block that has been opened, and so may be read at that moment.

use std::hash::Hash;
use std::sync::Arc;

use alloy_primitives::{B256, U256};
use larkspur_chain::TrustedHeader;
use larkspur_evm::Code;
use larkspur_store::View;
use larkspur_trie::Account;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

use super::error::Error;
use super::params::BlockId;
use super::reads::named_code;
use super::source::StateSource;

/// About what a cache takes for an entry, beside its key and value.
const ENTRY_BYTES: usize = 48;

/// Counts an entry's bytes, given those that its value has on the heap.
#[derive(Clone)]
struct Size<V>(fn(&V) -> usize);

impl<K, V> Weighter<K, V> for Size<V> {
    fn weight(&self, _: &K, value: &V) -> u64 {
        (ENTRY_BYTES + size_of::<(K, V)>() + self.0(value)) as u64
    }
}

struct Kept<K, V>(Cache<K, V, Size<V>>);

impl<K: Eq + Hash, V: Clone> Kept<K, V> {
    fn new(bytes: u64, heap_bytes: fn(&V) -> usize) -> Self {
        // In many shards, a large code would fit none.
        let options = OptionsBuilder::new()
            .shards(2)
            .estimated_items_capacity(1_024)
            .weight_capacity(bytes)
            .build();
        let options = options.expect("both capacities are set");
        Self(Cache::with_options(
            options,
            Size(heap_bytes),
            DefaultHashBuilder::default(),
            DefaultLifecycle::default(),
        ))
    }

    /// No reader waits for another, which may be on a thread that comes last for the processor.
    fn get_or_read(&self, key: K, read: impl FnOnce() -> Result<V, Error>) -> Result<V, Error> {
        if let Some(value) = self.0.get(&key) {
            return Ok(value);
        }
        let value = read()?;
        self.0.insert(key, value.clone());
        Ok(value)
    }
}

pub(super) struct Hot {
    pub source: Arc<dyn StateSource>,
    accounts: Kept<[B256; 2], Option<Account>>,
    slots: Kept<[B256; 3], U256>,
    proofs: Kept<[B256; 2], Arc<str>>,
    codes: Kept<B256, Code>,
}

impl Hot {
    /// Its four caches share `bytes` equally.
    pub(super) fn new(source: Arc<dyn StateSource>, bytes: u64) -> Self {
        Self {
            source,
            accounts: Kept::new(bytes / 4, |_| 0),
            slots: Kept::new(bytes / 4, |_| 0),
            proofs: Kept::new(bytes / 4, |json| str::len(json)),
            codes: Kept::new(bytes / 4, Code::size),
        }
    }

    pub(super) fn open(&self, block: BlockId) -> Result<HotState<'_>, Error> {
        let (header, view) = self.source.open(block)?;
        Ok(HotState { hot: self, header, view })
    }
}

/// The state at one block.
pub(super) struct HotState<'a> {
    hot: &'a Hot,
    pub header: TrustedHeader,
    pub view: View,
}

impl HotState<'_> {
    pub(super) fn account(&self, key: &B256) -> Result<Option<Account>, Error> {
        self.hot.accounts.get_or_read([self.header.root, *key], || Ok(self.view.account(key)?))
    }

    pub(super) fn slot(&self, account: &B256, key: &B256) -> Result<U256, Error> {
        self.hot
            .slots
            .get_or_read([self.header.root, *account, *key], || Ok(self.view.slot(account, key)?))
    }

    /// The code that one of its accounts names.
    pub(super) fn code(&self, hash: &B256) -> Result<Code, Error> {
        self.hot
            .codes
            .get_or_read(*hash, || Ok(named_code(&self.hot.source.reader()?, hash)?.into()))
    }

    /// Whether reading that code would take over `bytes` of memory.
    pub(super) fn code_needs_over(&self, bytes: usize, hash: &B256) -> Result<bool, Error> {
        Ok(!self.hot.codes.0.contains_key(hash)
            && self.hot.source.reader()?.code_record_bytes(hash) > Some(bytes))
    }

    /// The JSON of the nodes that prove `key` in the tree with `root`, which `prove` makes.
    pub(super) fn proof(
        &self,
        root: B256,
        key: B256,
        prove: impl FnOnce() -> Result<String, Error>,
    ) -> Result<Arc<str>, Error> {
        self.hot.proofs.get_or_read([root, key], || Ok(prove()?.into()))
    }
}

#[cfg(test)]
mod tests {
    use larkspur_wire::Host;
    use rustix::process::getpriority_process;
    use rustix::thread::gettid;

    use super::*;
    use crate::http::rpc::evm;
    use crate::http::rpc::workers::Workers;

    /// A value is copied under its cache's lock. The copy has the niceness of the thread that held that.
    struct Niceness(i32);

    impl Clone for Niceness {
        fn clone(&self) -> Self {
            Self(getpriority_process(Some(gettid())).unwrap())
        }
    }

    #[tokio::test]
    #[should_panic = "the lock was held with niceness"]
    async fn known_issue_a_call_holds_a_lock_that_reads_need_while_it_comes_last_for_the_processor()
    {
        let kept = Kept::new(1 << 20, |_| 0);
        kept.0.insert((), Niceness(0));
        let read = move || kept.get_or_read((), || Err(Error::Interrupted));
        let calls = Workers::new(evm::threads(1, 0), 1);
        let holder = calls.run(Host::of([127, 0, 0, 1].into()), read).await.unwrap().unwrap();
        assert!(holder.0 < 15, "the lock was held with niceness {}", holder.0);
    }
}
