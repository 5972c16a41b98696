//! `eth_estimateGas`: a search for the least gas with which a call succeeds.
//!
//! The gas that a run used is not enough for it: refunds come at the end, and each inner call is given
//! only 63/64 of what is left. It may also be far too much, since an inner call that halts burns all that it is given.

use alloy_eips::eip7825::MAX_TX_GAS_LIMIT_OSAKA;
use alloy_primitives::U256;
use revm::Database;
use revm::context::Transaction;
use revm::interpreter::InterpreterResult;
use revm::interpreter::gas::CALL_STIPEND;

use crate::effects::FrameEnds;
use crate::{Call, Error, Failure, Fork, GAS_CAP, State};

/// What a plain transfer takes at most, unless it makes an account after Amsterdam.
const TRANSFER_GAS: u64 = 21_000;

/// An estimate may be this much too high, as go-ethereum's may. Wallets add far more.
const TOLERANCE: f64 = 0.015;

impl<S: State> Call<S> {
    /// Gas with which the call succeeds, and not much more than it needs.
    pub fn estimate_gas(mut self) -> Result<u64, Error<S::Error>> {
        self.keep_precompiles()?;
        self.cache.db.renumber(self.env.block_env.number.saturating_to());
        let most = self.most_gas()?;
        self.transaction.gas_limit = most;
        let mut has_burnt_gas = false;
        let run = self.run_with(FrameEnds(|_, _, end: &InterpreterResult| {
            has_burnt_gas |= !end.is_ok() && !end.is_revert();
        }));
        let gas = match run.and_then(|run| Ok(run.output.map(|_| run.gas)?)) {
            Err(Error::Call(Failure::OutOfGas | Failure::IntrinsicGas(_))) => {
                let complaint = format!("gas required exceeds allowance ({most})");
                return Err(Failure::Invalid(complaint).into());
            }
            outcome => outcome?,
        };
        let used = gas.tx_gas_used();
        if used <= TRANSFER_GAS && self.is_transfer()? && self.succeeds_with(used)? {
            return Ok(used);
        }
        // Most calls need only this, which then ends the search in a step or two.
        let likely = (used.max(gas.total_gas_spent()) + CALL_STIPEND) * 64 / 63;
        let enough = search(used.saturating_sub(1), likely, most, |gas| self.succeeds_with(gas))?;
        if !has_burnt_gas {
            return Ok(enough);
        }
        match self.least_with_same_effects(most, enough) {
            Err(Error::Call(failure)) if failure != Failure::NotSmall => Ok(enough),
            least => least,
        }
    }

    /// Gas of at most `enough` with which it does just what it does with the `most`. Success alone would not do: a
    /// contract that ignores one failure may ignore others, or stop early.
    fn least_with_same_effects(&mut self, most: u64, enough: u64) -> Result<u64, Error<S::Error>> {
        let effects = self.effects_with(most)?;
        let mut does_the_same = |gas| Ok(self.effects_with(gas)? == effects);
        let less = enough - (TOLERANCE * enough as f64) as u64;
        if !does_the_same(less)? {
            return Ok(enough);
        }
        search(0, TRANSFER_GAS, less, does_the_same)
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

/// Gas that `suffices`, and is within the tolerance of some that does not. `next` is tried first.
fn search<E>(
    mut too_little: u64,
    mut next: u64,
    mut enough: u64,
    mut suffices: impl FnMut(u64) -> Result<bool, E>,
) -> Result<u64, E> {
    loop {
        if next < enough {
            if suffices(next)? {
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
