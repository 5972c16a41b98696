//! The methods that run the EVM. Each reads one view of the state, however often it runs the call.

mod comparison;
mod pool;
mod rules;
mod state;

use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64};
use larkspur_chain::TrustedHeader;
use larkspur_evm::{Call, Failure, Header, Request, Rules};
use parking_lot::Mutex;
use serde_json::{Value, json};

use self::comparison::Comparisons;
pub(crate) use self::pool::is_evm_thread;
pub(super) use self::pool::{SMALL_CALL_THREADS, threads};
use self::state::HeldState;
use super::blocks::ethereum_header;
use super::error::Error;
use super::hot::Hot;
use super::params::{BlockId, Params};
use crate::Forks;
use crate::allocator::without_spare_memory;

/// How long a call may run, all the runs of an estimate together. It is go-ethereum's default.
const TIMEOUT: Duration = Duration::from_secs(5);

/// A shorter call cannot have filled much memory. What a longer one leaves free is given back, or the allocator
/// would keep that beside what the next one takes.
const LONG_CALL: Duration = Duration::from_millis(10);

/// A small call's parameters have at most so much JSON, which can take thirty times that once it is parsed.
const MAX_SMALL_PARAMS_BYTES: usize = 32 << 10;

/// A block, as a call sees it.
type Block = Arc<(Header, Rules)>;

/// A block's hash, and the revision of the forks.
type BlockKey = (B256, usize);

pub(super) struct Evm {
    hot: Arc<Hot>,
    forks: Forks,
    comparisons: Comparisons,
    /// Reading a block's JSON and finding its rules takes longer than most calls do, and nearly all are at one block.
    last_block: Mutex<Option<(BlockKey, Block)>>,
}

impl Evm {
    pub(super) fn new(hot: Arc<Hot>) -> Self {
        Self {
            forks: hot.source.forks(),
            comparisons: Comparisons::new(),
            hot,
            last_block: Mutex::default(),
        }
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
        let is_small = params.spent_as_small_call.is_none();
        if is_small && params.json_bytes() > MAX_SMALL_PARAMS_BYTES {
            return Err(Error::LargeCall(Duration::ZERO));
        }
        let transaction = params.object("the transaction")?;
        let transaction = transaction.ok_or(Error::Params("the transaction is missing".into()))?;
        let block = match (params.block()?, params.tags.probed) {
            // A fast chain could otherwise have another latest block after each probe.
            (BlockId::Latest, Some(probed)) if self.hot.open(BlockId::Hash(probed)).is_ok() => {
                BlockId::Hash(probed)
            }
            (block, _) => block,
        };
        let request = Request {
            transaction,
            state: params.object("the state override")?.unwrap_or_default(),
            block: params.object("the block override")?.unwrap_or_default(),
        };
        let source = &*self.hot.source;
        let state = self.hot.open(block)?;
        let (header, rules) = &*self.block(&state.header, request.block.time)?;
        if state.header.is_from_root_source() && source.evm_fork().is_none() {
            self.ensure_source_agrees(state.header.hash(), header, *rules)?;
        }
        let start = Instant::now();
        let deadline =
            start + TIMEOUT.saturating_sub(params.spent_as_small_call.unwrap_or_default());
        let state = HeldState::new(source, state, deadline, params.client, is_small);
        // The other calls of a batch still get their answers.
        let answer = pool::catch_panic(|| {
            let call = Call::new(request, state, header, source.network(), *rules, deadline)?;
            method(if is_small { call.small()? } else { call })
        });
        if matches!(answer, Err(Error::Call(Failure::NotSmall))) {
            return Err(Error::LargeCall(start.elapsed()));
        }
        if !is_small && start.elapsed() > LONG_CALL {
            without_spare_memory(|| ());
        }
        answer
    }

    /// The header and the rules for a call that may override the block's `time`.
    fn block(&self, trusted: &TrustedHeader, time: Option<u64>) -> Result<Block, Error> {
        let key = (trusted.hash(), self.forks.list.lock().revision());
        if let Some((last, block)) = &*self.last_block.lock()
            && *last == key
            && time.is_none()
        {
            return Ok(block.clone());
        }
        let header = ethereum_header(trusted)?;
        let rules = rules::at(&self.forks, &*self.hot.source, trusted, &header, time)?;
        let block = Arc::new((header, rules));
        if time.is_none() {
            *self.last_block.lock() = Some((key, block.clone()));
        }
        Ok(block)
    }
}
