//! All that a run has done, by which an estimate sees whether less gas changes any of it.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Keccak256, Log, U256};
use revm::Inspector;
use revm::interpreter::{CallInputs, CallOutcome, CreateInputs, CreateOutcome, InterpreterResult};
use revm::state::Account;

use crate::{Call, Error, Failure, State};

#[derive(PartialEq, Eq)]
pub(crate) struct Effects {
    /// The hash of whom each frame called, with what value, and how it ended.
    frames: B256,
    logs: Vec<Log>,
    accounts: BTreeMap<Address, Changed>,
}

/// An account as a run has left it.
#[derive(PartialEq, Eq)]
struct Changed {
    nonce: u64,
    code_hash: B256,
    /// There is none for the two that pay and get the fee. The frames show what else those were paid.
    balance: Option<U256>,
    is_destroyed: bool,
    slots: BTreeMap<U256, U256>,
}

impl Changed {
    fn of(account: &Account, has_fee: bool) -> Self {
        let slots = account.changed_storage_slots();
        Self {
            nonce: account.info.nonce,
            code_hash: account.info.code_hash,
            balance: (!has_fee).then_some(account.info.balance),
            is_destroyed: account.is_selfdestructed(),
            slots: slots.map(|(key, slot)| (*key, slot.present_value)).collect(),
        }
    }
}

impl<S: State> Call<S> {
    /// What it does with this much `gas`, if it succeeds.
    pub(crate) fn effects_with(&mut self, gas: u64) -> Result<Option<Effects>, Error<S::Error>> {
        self.transaction.gas_limit = gas;
        let mut frames = Keccak256::new();
        let run = self.run_with(FrameEnds(|to: Address, value: U256, end: &InterpreterResult| {
            frames.update(to);
            frames.update(value.to_be_bytes::<32>());
            frames.update([end.is_ok(), end.is_revert()].map(u8::from));
            frames.update(end.output.len().to_be_bytes());
            frames.update(&end.output);
        }));
        let run = match run {
            Ok(run) if run.output.is_ok() => run,
            Ok(_) | Err(Error::Call(Failure::IntrinsicGas(_))) => return Ok(None),
            Err(error) => return Err(error),
        };
        let with_fee = [self.transaction.caller, self.env.block_env.beneficiary];
        let touched = run.state.iter().filter(|(_, account)| account.is_touched());
        let accounts =
            touched.map(|(at, account)| (*at, Changed::of(account, with_fee.contains(at))));
        Ok(Some(Effects {
            frames: frames.finalize(),
            logs: run.logs,
            accounts: accounts.collect(),
        }))
    }
}

/// Shows a function the address, the value and the end of each frame.
pub(crate) struct FrameEnds<F>(pub F);

impl<C, F: FnMut(Address, U256, &InterpreterResult)> Inspector<C> for FrameEnds<F> {
    fn call_end(&mut self, _: &mut C, call: &CallInputs, outcome: &mut CallOutcome) {
        self.0(call.target_address, call.value.get(), &outcome.result);
    }

    fn create_end(&mut self, _: &mut C, create: &CreateInputs, outcome: &mut CreateOutcome) {
        self.0(outcome.address.unwrap_or_default(), create.value(), &outcome.result);
    }
}
