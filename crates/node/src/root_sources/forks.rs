//! The chain's forks, as a node's threads share them.

use std::sync::Arc;

use larkspur_chain::EthFork;
use larkspur_evm::Header;
use larkspur_gateway::{Description, ForkList};
use parking_lot::Mutex;

/// The forks of the chain that a node follows through a root source. Clones share them.
#[derive(Clone, Default)]
pub struct Forks {
    pub(crate) list: Arc<Mutex<ForkList>>,
    /// What the node tells its Ethereum peers, and the nodes whose source it is.
    pub(crate) description: Arc<Mutex<Option<Description>>>,
}

impl Forks {
    pub(crate) fn new(listed: Vec<EthFork>) -> Self {
        Self { list: Arc::new(Mutex::new(ForkList::new(listed))), description: Arc::default() }
    }

    /// The constant with which the price of blob gas is worked out at `header`, if its fork is known.
    pub(crate) fn blob_fraction(&self, chain_id: u64, header: &Header) -> Option<u64> {
        let rules =
            self.list.lock().rules(chain_id, (header, header.hash_slow()), header.timestamp, None);
        Some(rules.ok()?.blob_fraction)
    }

    /// Adds what the node that this one replaces was told. A source describes no fork that has ended.
    pub fn inherit(&self, earlier: &Self) {
        let earlier = earlier.list.lock().clone();
        self.list.lock().inherit(&earlier);
    }
}
