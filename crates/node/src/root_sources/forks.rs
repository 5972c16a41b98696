//! The chain's forks, as a node's threads share them.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use larkspur_chain::EthFork;
use larkspur_evm::{BlobParams, Header};
use larkspur_gateway::{Description, ForkList};
use parking_lot::Mutex;

/// The forks of the chain that a node follows through a root source. Clones share them.
#[derive(Clone, Default)]
pub struct Forks {
    pub(crate) list: Arc<Mutex<ForkList>>,
    /// Whether a question for the source's forks has ended, with or without an answer.
    pub(crate) was_asked: Arc<AtomicBool>,
    /// What the node tells its Ethereum peers, and the nodes whose source it is.
    pub(crate) description: Arc<Mutex<Option<Description>>>,
}

impl Forks {
    pub(crate) fn new(listed: Vec<EthFork>) -> Self {
        Self { list: Arc::new(Mutex::new(ForkList::new(listed))), ..Self::default() }
    }

    /// How blob gas is priced at `header`, if its fork is known.
    pub(crate) fn blob_params(&self, chain_id: u64, header: &Header) -> Option<BlobParams> {
        let rules =
            self.list.lock().rules(chain_id, (header, header.hash_slow()), header.timestamp, None);
        Some(rules.ok()?.blob_params())
    }

    /// Adds what the node that this one replaces was told. A source describes no fork that has ended.
    pub fn inherit(&self, earlier: &Self) {
        let earlier = earlier.list.lock().clone();
        self.list.lock().inherit(&earlier);
    }
}
