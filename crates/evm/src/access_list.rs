//! `eth_createAccessList`: the accounts and slots that a call touches (EIP-2930).

use alloy_primitives::{Bytes, U256};
use alloy_rpc_types_eth::AccessListResult;
use revm::context::TransactionType;
use revm_inspectors::access_list::AccessListInspector;

use crate::{Call, Error, Failure, Fork, State};

impl<S: State> Call<S> {
    /// The call's access list, and the gas that it uses with that. A call that fails has one too.
    pub fn access_list(mut self) -> Result<AccessListResult, Error<S::Error>> {
        self.keep_precompiles()?;
        self.transaction.tx_type = self.transaction.tx_type.max(TransactionType::Eip2930 as u8);
        // Osaka refuses a transaction with more gas than its cap. Amsterdam keeps the excess for new state.
        if self.fork == Fork::Osaka {
            self.env.cfg_env.tx_gas_limit_cap = Some(u64::MAX);
        }
        // A list changes the gas that is left, and so may change what the call touches. Lists only grow,
        // and the deadline ends one that never settles.
        loop {
            let mut inspector = AccessListInspector::new(self.transaction.access_list.clone());
            let run = self.run_with(&mut inspector)?;
            let access_list = inspector.into_access_list();
            if access_list == self.transaction.access_list {
                let error = run.output.err().map(|failure| match failure {
                    Failure::Reverted(_) => Failure::Reverted(Bytes::new()).to_string(),
                    other => other.to_string(),
                });
                let gas_used = U256::from(run.gas.tx_gas_used());
                return Ok(AccessListResult { access_list, gas_used, error });
            }
            self.transaction.access_list = access_list;
        }
    }
}
