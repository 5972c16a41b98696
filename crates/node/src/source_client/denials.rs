//! Answers that name no block, such as `null`, and what shows them to be true.
//!
//! Their probe does, unless a balancer splits or refuses batches. Our own headers do for the newest blocks, and
//! a sender's nonce does for the whole chain. An answer with none of these is refused while a backend is known
//! that would give it wrongly.

use alloy_primitives::B256;
use larkspur_evm::Origin;
use quick_cache::sync::Cache;
use serde_json::json;

use super::{Outline, SourceChain, SourceError, until_not_late};

/// About three times what go-ethereum's pool holds.
const KEPT_UNMINED: usize = 16_384;

/// Transactions that clients wait for, each with the last block up to which it is shown not to be mined.
pub(super) type Unmined = Cache<B256, u64>;

pub(super) fn unmined() -> Unmined {
    Cache::new(KEPT_UNMINED)
}

impl SourceChain {
    /// This follows an answer that names no block. A balancer may have split its batch, and failed over in the middle.
    pub(crate) fn ensure_no_failover(&self) -> Result<(), SourceError> {
        // Each answer of such a source has had this check.
        if self.source.refuses_batches() {
            return Ok(());
        }
        // After a failover every try fails. A late backend that gets a few must not spoil a sound answer.
        until_not_late(|| self.ensure_source_has_head())
    }

    /// Fails if an answer may have passed its probe though its backend lacks block `number`.
    pub(super) fn ensure_backends_have(&self, number: u64) -> Result<(), SourceError> {
        match self.source.own.hidden_lag() {
            Some(lag) if self.head.number.saturating_sub(lag) < number => {
                Err(SourceError::Unproven(lag))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn are_probes_blind(&self) -> bool {
        self.source.own.hidden_lag().is_some()
    }

    /// Fails if one of our blocks `shows` what the source has denied, or may do so unseen.
    pub(super) fn ensure_none(&self, shows: impl Fn(&Outline) -> bool) -> Result<(), SourceError> {
        self.ensure_backends_have(self.ensure_no_recent(shows)?)
    }

    /// Fails if one of our recent blocks `shows` it. Returns the number of the block before those.
    pub(crate) fn ensure_no_recent(
        &self,
        shows: impl Fn(&Outline) -> bool,
    ) -> Result<u64, SourceError> {
        let mut unseen = self.head.number;
        for block in self.blocks_down_from(self.head.number, self.head.hash()) {
            match block {
                Ok(block) if shows(&block) => return Err(SourceError::Incomplete(block.number())),
                Ok(_) => unseen = unseen.saturating_sub(1),
                Err(SourceError::Lacks(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(unseen)
    }

    /// Fails if `transaction` may be in one of our blocks, though the source has denied that.
    pub(crate) fn ensure_is_unmined(
        &self,
        transaction: B256,
        origin: Option<Origin>,
    ) -> Result<(), SourceError> {
        let unseen = self.ensure_no_recent(|it| it.transactions.contains(&transaction))?;
        if let Some(origin) = origin {
            self.note_pending(transaction, origin)?;
        }
        if self.source.unmined.get(&transaction).is_some_and(|until| until >= unseen) {
            self.source.unmined.insert(transaction, self.head.number);
            return Ok(());
        }
        self.ensure_backends_have(unseen)
    }

    /// The same, by what the source's pool has of it.
    pub(crate) fn ensure_is_pending(&self, transaction: B256) -> Result<(), SourceError> {
        let judge = |origin| self.ensure_is_unmined(transaction, origin);
        self.source.ask("eth_getTransactionByHash", json!([transaction]), judge)
    }

    /// Keeps what our state shows of a `transaction` in the source's pool. It fails if that has used its nonce.
    pub(crate) fn note_pending(
        &self,
        transaction: B256,
        origin: Origin,
    ) -> Result<(), SourceError> {
        match self.source.own.nonce(origin.from, &self.head) {
            Some(next) if next > origin.nonce.to() => {
                return Err(SourceError::StalePool(self.head.number));
            }
            Some(_) => self.source.unmined.insert(transaction, self.head.number),
            None => {}
        }
        Ok(())
    }
}
