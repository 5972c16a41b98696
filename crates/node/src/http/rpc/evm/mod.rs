//! The methods that run the EVM. Each reads one view of the state, however often it runs the call.

mod pool;
mod rules;
mod state;

use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64};
use larkspur_chain::TrustedHeader;
use larkspur_evm::{Call, Header, Request};
use parking_lot::Mutex;
use serde_json::{Value, json};

pub(crate) use self::pool::is_evm_thread;
pub(super) use self::pool::threads;
use self::rules::ForkSchedule;
use self::state::HeldState;
use super::blocks::ethereum_header;
use super::error::Error;
use super::params::Params;
use super::source::StateSource;

/// How long a call may run, all the runs of an estimate together. It is go-ethereum's default.
const TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Evm {
    source: Arc<dyn StateSource>,
    forks: ForkSchedule,
    /// Reading a block's JSON takes longer than most calls do, and nearly all are at one block.
    last_header: Mutex<Option<(B256, Arc<Header>)>>,
}

impl Evm {
    pub(super) fn new(source: Arc<dyn StateSource>) -> Self {
        Self { source, forks: ForkSchedule::default(), last_header: Mutex::default() }
    }

    pub(super) fn call(&self, params: &mut Params) -> Result<Value, Error> {
        self.answer(params, |call| Ok(json!(call.output()?)))
    }

    pub(super) fn estimate_gas(&self, params: &mut Params) -> Result<Value, Error> {
        self.answer(params, |call| Ok(json!(U64::from(call.estimate_gas()?))))
    }

    pub(super) fn access_list(&self, params: &mut Params) -> Result<Value, Error> {
        self.answer(params, |call| Ok(json!(call.access_list()?)))
    }

    fn answer(
        &self,
        params: &mut Params,
        method: impl FnOnce(Call<HeldState>) -> Result<Value, Error>,
    ) -> Result<Value, Error> {
        let transaction = params.object("the transaction")?;
        let transaction = transaction.ok_or(Error::Params("the transaction is missing".into()))?;
        let block = params.block()?;
        let request = Request {
            transaction,
            state: params.object("the state override")?.unwrap_or_default(),
            block: params.object("the block override")?.unwrap_or_default(),
        };
        let source = &*self.source;
        let (trusted, view) = source.open(block)?;
        let header = self.header(&trusted)?;
        let rules = self.forks.rules(source, &trusted, &header, request.block.time)?;
        let state = HeldState::new(source, &trusted, &view)?;
        let deadline = Instant::now() + TIMEOUT;
        // The other calls of a batch still get their answers.
        pool::catch_panic(|| {
            method(Call::new(request, state, &header, source.network(), rules, deadline)?)
        })
    }

    fn header(&self, trusted: &TrustedHeader) -> Result<Arc<Header>, Error> {
        if let Some((hash, header)) = &*self.last_header.lock()
            && *hash == trusted.hash()
        {
            return Ok(header.clone());
        }
        let header = Arc::new(ethereum_header(trusted)?);
        *self.last_header.lock() = Some((trusted.hash(), header.clone()));
        Ok(header)
    }
}
