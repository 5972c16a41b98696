//! Whose chain may be a mere copy of a stale one.
//!
//! A node that has lost its store has forgotten the blocks that it confirmed or vouched for. If it then joins from a
//! node that is behind, the two agree, and both are wrong. So each store has a name, which its node gives with every
//! answer, and a node records the names of its witnesses' stores while it can vote. All of that is saved with the
//! store, and is lost with it. journal/a-witness-names-its-store.md has the reasons.

use alloy_primitives::B256;
use larkspur_chain::Header;
use larkspur_store::{Origin, WitnessStore};
use larkspur_wire::Credentials;

/// No more stores than this are recorded, since the record is written with each floor.
const MAX_WITNESS_STORES: usize = 64;

/// What the node knows of its own store, and of those of its witnesses.
#[derive(Debug, Default)]
pub(super) struct Origins {
    record: Origin,
    /// The tip of the first witness that has agreed with this node since the store was opened.
    first_agreed: Option<u64>,
}

impl Origins {
    /// Those of a store that has been opened at `unix_ms`. Without a record it is vouched for only if it `is_original`.
    pub(super) fn resume(saved: Option<Origin>, is_original: bool, unix_ms: u64) -> Self {
        let mut origin =
            saved.unwrap_or(Origin { is_vouched_for: is_original, ..Origin::default() });
        if origin.born_ms == 0 {
            origin.born_ms = unix_ms.max(1);
        }
        Self { record: origin, first_agreed: None }
    }

    pub(super) fn record(&self) -> &Origin {
        &self.record
    }

    /// Notes that the operator, or a witness that can vote, has vouched for this node's chain.
    pub(super) fn on_vouched_for(&mut self) {
        self.record.is_vouched_for = true;
    }

    /// Notes that a witness whose chain ends at `tip` agrees with this node, which is at `base`. A block that was made
    /// after the store comes after all that the node has forgotten. Its date alone may be wrong, so the chain must
    /// also have been seen to grow.
    pub(super) fn on_agreement(&mut self, tip: u64, base: &Header) {
        let has_grown = base.number > *self.first_agreed.get_or_insert(tip);
        self.record.is_vouched_for |= has_grown && base.timestamp_ms > self.record.born_ms;
    }

    /// Whether the witness `node` counts without the others. If it has lost a store that is recorded here, it does not,
    /// whoever has vouched for it since: that may have been a replica which is as far behind as this node.
    pub(super) fn counts(&self, node: B256, credentials: Credentials) -> bool {
        match self.store_of(node) {
            Some(born_ms) => born_ms == credentials.born_ms,
            None if self.record.is_vouched_for => credentials.is_vouched_for,
            None => credentials.can_vote,
        }
    }

    pub(super) fn store_of(&self, node: B256) -> Option<u64> {
        self.record.witnesses.iter().find(|it| it.node == node).map(|it| it.born_ms)
    }

    /// Records the store of the witness `node`. One of an earlier release names none.
    pub(super) fn set_store_of(&mut self, node: B256, born_ms: Option<u64>) {
        if self.store_of(node) == born_ms {
            return;
        }
        let stores = &mut self.record.witnesses;
        stores.retain(|it| it.node != node);
        if let Some(born_ms) = born_ms {
            stores.insert(0, WitnessStore { node, born_ms });
            stores.truncate(MAX_WITNESS_STORES);
        }
    }
}
