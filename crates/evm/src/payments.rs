//! Lets a payment wrap its recipient's balance, as go-ethereum does. Clients override balances with 2^256 - 1.
//!
//! revm would fail only the frame that pays, and its caller would go on. So the recipient's balance is set
//! aside while revm makes such a payment, and is added again before anything can see it.

use alloy_primitives::{Address, U256};
use revm::Inspector;
use revm::context::{ContextTr, JournalTr};
use revm::interpreter::{CallInputs, CallOutcome, Interpreter};
use revm::state::EvmState;

#[derive(Default)]
pub(crate) struct WrappingPayments {
    set_aside: Option<(Address, U256)>,
}

impl WrappingPayments {
    /// revm's sums wrap when it takes a payment back, so this is right before and after a revert.
    fn give_back(&mut self, state: &mut EvmState) {
        if let Some((recipient, balance)) = self.set_aside.take()
            && let Some(account) = state.get_mut(&recipient)
        {
            account.info.balance = account.info.balance.wrapping_add(balance);
        }
    }
}

impl<C: ContextTr<Journal: JournalTr<State = EvmState>>> Inspector<C> for WrappingPayments {
    fn call(&mut self, context: &mut C, inputs: &mut CallInputs) -> Option<CallOutcome> {
        let recipient = inputs.target_address;
        if let Some(value) = inputs.transfer_value()
            && recipient != inputs.caller
            && let Some(account) = context.journal_mut().evm_state_mut().get_mut(&recipient)
            && account.info.balance.checked_add(value).is_none()
        {
            self.set_aside = Some((recipient, std::mem::take(&mut account.info.balance)));
        }
        None
    }

    fn initialize_interp(&mut self, _: &mut Interpreter, context: &mut C) {
        self.give_back(context.journal_mut().evm_state_mut());
    }

    fn call_end(&mut self, context: &mut C, _: &CallInputs, _: &mut CallOutcome) {
        self.give_back(context.journal_mut().evm_state_mut());
    }
}
