//! `eth_estimateGas`: a search for the least gas with which a call succeeds.
//!
//! The gas that a run used is not enough for it: refunds come at the end, and each inner call is given
//! only 63/64 of what is left.

use alloy_eips::eip7825::MAX_TX_GAS_LIMIT_OSAKA;
use alloy_primitives::U256;
use revm::Database;
use revm::context::Transaction;
use revm::interpreter::gas::CALL_STIPEND;

use crate::{Call, Error, Failure, Fork, GAS_CAP, State};

/// What a plain transfer takes at most, unless it makes an account after Amsterdam.
const TRANSFER_GAS: u64 = 21_000;

/// An estimate may be this much too high, as go-ethereum's may. Wallets add far more.
const TOLERANCE: f64 = 0.015;

impl<S: State> Call<S> {
    /// Gas with which the call succeeds, and not much more than it needs.
    pub fn estimate_gas(mut self) -> Result<u64, Error<S::Error>> {
        self.keep_precompiles()?;
        let mut enough = self.most_gas()?;
        self.transaction.gas_limit = enough;
        let gas = match self.run().and_then(|run| Ok(run.output.map(|_| run.gas)?)) {
            Err(Error::Call(Failure::OutOfGas | Failure::IntrinsicGas(_))) => {
                let complaint = format!("gas required exceeds allowance ({enough})");
                return Err(Failure::Invalid(complaint).into());
            }
            outcome => outcome?,
        };
        let used = gas.tx_gas_used();
        if used <= TRANSFER_GAS && self.is_transfer()? && self.succeeds_with(used)? {
            return Ok(used);
        }
        let mut too_little = used.saturating_sub(1);
        // Most calls need only this, which then ends the search in a step or two.
        let mut next = (used.max(gas.total_gas_spent()) + CALL_STIPEND) * 64 / 63;
        loop {
            if next < enough {
                if self.succeeds_with(next)? {
                    enough = next;
                } else {
                    too_little = next;
                }
            }
            let gap = enough - too_little;
            if gap <= 1 || (gap as f64) < TOLERANCE * enough as f64 {
                return Ok(enough);
            }
            // The answer is far likelier near the lower end.
            next = too_little.midpoint(enough).min(2 * too_little.max(1));
        }
    }

    /// The most gas that the request, the block, the fork and the sender's funds allow.
    fn most_gas(&mut self) -> Result<u64, Error<S::Error>> {
        let stated = self.stated_gas.filter(|gas| *gas >= TRANSFER_GAS);
        let cap = if self.fork == Fork::Osaka { MAX_TX_GAS_LIMIT_OSAKA } else { GAS_CAP };
        let most = stated.unwrap_or(self.env.block_env.gas_limit).min(cap);
        let transaction = &self.transaction;
        if transaction.gas_price == 0 {
            return Ok(most);
        }
        let balance = self.cache.basic(transaction.caller)?.unwrap_or_default().balance;
        let other_costs = transaction.value.saturating_add(transaction.calc_max_data_fee());
        if balance <= other_costs {
            return Err(Failure::Invalid("insufficient funds for transfer".into()).into());
        }
        Ok(most.min(((balance - other_costs) / U256::from(transaction.gas_price)).saturating_to()))
    }

    fn is_transfer(&mut self) -> Result<bool, Error<S::Error>> {
        let Some(&to) = self.transaction.kind.to() else { return Ok(false) };
        let has_code = self.cache.basic(to)?.is_some_and(|account| !account.is_empty_code_hash());
        Ok(self.transaction.data.is_empty() && !has_code)
    }

    /// A contract that is short of gas may fail in any way, so every failure of its own counts alike.
    fn succeeds_with(&mut self, gas: u64) -> Result<bool, Error<S::Error>> {
        self.transaction.gas_limit = gas;
        match self.run() {
            Ok(run) => Ok(run.output.is_ok()),
            Err(Error::Call(Failure::IntrinsicGas(_))) => Ok(false),
            Err(error) => Err(error),
        }
    }
}
