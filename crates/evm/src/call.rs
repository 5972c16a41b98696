//! A request made ready to run, any number of times, over one cache of the state.

use std::time::Instant;

use alloy_consensus::Header;
use alloy_eips::eip7594::MAX_BLOBS_PER_TX_FUSAKA;
use alloy_evm::eth::{EthEvmBuilder, EthEvmContext};
use alloy_evm::overrides::apply_block_overrides;
use alloy_evm::precompiles::PrecompilesMap;
use alloy_evm::{Evm, EvmEnv};
use alloy_primitives::{Address, Bytes, Log, U256, keccak256};
use alloy_rpc_types_eth::state::{AccountOverride, StateOverride};
use alloy_rpc_types_eth::{BlockOverrides, TransactionRequest};
use revm::Inspector;
use revm::context::result::{ExecutionResult, ResultGas};
use revm::context::{BlockEnv, CfgEnv, JournalTr, TxEnv};
use revm::database::{AccountState, CacheDB};
use revm::inspector::NoOpInspector;
use revm::state::EvmState;

use crate::database::Database;
use crate::payments::WrappingPayments;
use crate::small::{MAX_SMALL_MEMORY_BYTES, SmallWatch};
use crate::watchdog::{MAX_MEMORY_BYTES, Watchdog};
use crate::{Code, Error, Failure, Fork, Rules, State, transaction};

/// The most gas that a call gets: go-ethereum's default.
pub const GAS_CAP: u64 = 200_000_000;

/// What a client asks to have run.
#[derive(Clone, Debug, Default)]
pub struct Request {
    /// The transaction.
    pub transaction: TransactionRequest,
    /// Accounts that it is to see changed.
    pub state: StateOverride,
    /// Fields of the block that it is to see changed.
    pub block: BlockOverrides,
}

/// A request, with the state and block that it runs at.
pub struct Call<S> {
    pub(crate) cache: CacheDB<Database<S>>,
    pub(crate) transaction: TxEnv,
    pub(crate) env: EvmEnv,
    pub(crate) fork: Fork,
    /// See [`Rules::is_assumed`].
    is_fork_assumed: bool,
    /// The gas that the request names.
    pub(crate) stated_gas: Option<u64>,
    /// The precompiles that are overridden, each with the address that it moves to, if any.
    moves: Vec<(Address, Option<Address>)>,
    small_watch: SmallWatch,
}

/// How one run ended.
pub(crate) struct Run {
    pub gas: ResultGas,
    pub output: Result<Bytes, Failure>,
    pub logs: Vec<Log>,
    pub state: EvmState,
}

impl<S: State> Call<S> {
    /// Prepares `request` for `state`, which is that after the block of `header`. All its runs end at `deadline`.
    pub fn new(
        request: Request,
        state: S,
        header: &Header,
        chain_id: u64,
        rules: Rules,
        deadline: Instant,
    ) -> Result<Self, Error<S::Error>> {
        let mut call = Self {
            cache: CacheDB::new(Database::new(state, header.number, rules.fork, deadline)),
            stated_gas: request.transaction.gas,
            transaction: transaction::from_request(request.transaction, chain_id)?,
            env: EvmEnv::new(settings(chain_id, rules.fork), block(header, rules)),
            fork: rules.fork,
            is_fork_assumed: rules.is_assumed,
            moves: moves(&request.state, rules.fork)?,
            small_watch: SmallWatch::new(false, rules.fork),
        };
        for (address, account) in request.state {
            call.override_account(address, account)?;
        }
        // From Amsterdam on a deployment pays for its account, which revm finds by the transaction's nonce.
        if call.transaction.kind.is_create() {
            call.transaction.nonce = call.cache.load_account(call.transaction.caller)?.info.nonce;
        }
        ensure_can_be_honoured(&request.block)?;
        // One instruction gives either. A chain that has a difficulty, as BNB Smart Chain does, has no `prevrandao`.
        let sees_difficulty = !header.difficulty.is_zero() && request.block.random.is_none();
        let block = &mut call.env.block_env;
        apply_block_overrides(request.block, &mut call.cache, block);
        if sees_difficulty {
            block.prevrandao = Some(block.difficulty.into());
        }
        // A call that offers no fee pays none, and sees a block that asks for none.
        if call.transaction.gas_price == 0 {
            block.basefee = 0;
        }
        if let Some(blobs) = &mut block.blob_excess_gas_and_price
            && !call.transaction.blob_hashes.is_empty()
            && call.transaction.max_fee_per_blob_gas == 0
        {
            blobs.blob_gasprice = 0;
        }
        Ok(call)
    }

    /// The same call, which gives the same result in 4 MB and some milliseconds, or fails with [`Failure::NotSmall`].
    pub fn small(mut self) -> Result<Self, Error<S::Error>> {
        // A costly precompile could then be at any address.
        if !self.moves.is_empty() {
            return Err(Failure::NotSmall.into());
        }
        self.small_watch = SmallWatch::new(true, self.fork);
        self.cache.db.is_small = true;
        self.env.cfg_env.memory_limit = MAX_SMALL_MEMORY_BYTES;
        Ok(self)
    }

    /// `eth_call`: what it returns.
    pub fn output(mut self) -> Result<Bytes, Error<S::Error>> {
        // A read may take more gas than a transaction may.
        self.env.cfg_env.tx_gas_limit_cap = Some(u64::MAX);
        Ok(self.run()?.output?)
    }

    pub(crate) fn run(&mut self) -> Result<Run, Error<S::Error>> {
        self.run_with(NoOpInspector)
    }

    /// Runs it once, watched by `inspector`. That leaves the state as it was.
    pub(crate) fn run_with<'a>(
        &'a mut self,
        inspector: impl Inspector<EthEvmContext<&'a mut CacheDB<Database<S>>>>,
    ) -> Result<Run, Error<S::Error>> {
        self.cache.db.check_deadline()?;
        let precompiles = self.precompiles();
        let watchdog = Watchdog::new(self.cache.db.deadline, self.is_fork_assumed);
        let mut evm = EthEvmBuilder::new(&mut self.cache, self.env.clone())
            .precompiles(precompiles)
            .activate_inspector((
                (watchdog, &mut self.small_watch),
                (WrappingPayments::default(), inspector),
            ))
            .build();
        // The fork's own addresses are the warm ones, whatever is overridden.
        evm.ctx_mut().journaled_state.warm_precompiles(self.fork.precompiles().addresses_set());
        let ended = evm.transact_raw(self.transaction.clone());
        drop(evm);
        if self.small_watch.has_outgrown() {
            return Err(Failure::NotSmall.into());
        }
        let ended = ended?;
        let (gas, output, logs) = match ended.result {
            ExecutionResult::Success { gas, output, logs, .. } => {
                (gas, Ok(output.into_data()), logs)
            }
            ExecutionResult::Revert { gas, output, .. } => {
                (gas, Err(Failure::Reverted(output)), Vec::new())
            }
            ExecutionResult::Halt { gas, reason, .. } => (gas, Err(reason.into()), Vec::new()),
        };
        Ok(Run { gas, output, logs, state: ended.state })
    }

    /// Only `eth_call` lets an override change the precompiles.
    pub(crate) fn keep_precompiles(&mut self) -> Result<(), Failure> {
        if self.moves.drain(..).any(|(_, to)| to.is_some()) {
            return Err(Failure::Params("only eth_call takes movePrecompileToAddress".into()));
        }
        Ok(())
    }

    fn precompiles(&self) -> PrecompilesMap {
        let mut precompiles = PrecompilesMap::from_static(self.fork.precompiles());
        for &(from, to) in &self.moves {
            match to {
                Some(to) => precompiles.move_precompiles([(from, to)]).expect("it is a precompile"),
                None => precompiles.apply_precompile(&from, |_| None),
            }
        }
        precompiles
    }

    /// alloy-evm's own function for this drops the other slots of an account that has only storage.
    fn override_account(
        &mut self,
        address: Address,
        new: AccountOverride,
    ) -> Result<(), Error<S::Error>> {
        if new.state.is_some() && new.state_diff.is_some() {
            let complaint = format!("account {address} has both 'state' and 'stateDiff'");
            return Err(Failure::Params(complaint).into());
        }
        let sets_slots = new.state.is_some() || new.state_diff.iter().any(|it| !it.is_empty());
        if !sets_slots && new.nonce.is_none() && new.balance.is_none() && new.code.is_none() {
            return Ok(());
        }
        let account = self.cache.load_account(address)?;
        if new.state.is_some() || account.account_state == AccountState::NotExisting {
            account.account_state = AccountState::StorageCleared;
        }
        account.info.nonce = new.nonce.unwrap_or(account.info.nonce);
        account.info.balance = new.balance.unwrap_or(account.info.balance);
        if let Some(code) = new.code {
            account.info.code_hash = keccak256(&code);
            account.info.code = Some(Code::from(code).at(self.fork));
        }
        for (slot, value) in new.state.or(new.state_diff).unwrap_or_default() {
            account.storage.insert(slot.into(), value.into());
        }
        Ok(())
    }
}

/// A call is no transaction: anyone may send it, with any nonce, and it takes no room in a block.
fn settings(chain_id: u64, fork: Fork) -> CfgEnv {
    let mut settings = CfgEnv::new_with_spec(fork.spec()).with_chain_id(chain_id);
    settings.disable_nonce_check = true;
    settings.disable_eip3607 = true;
    settings.disable_block_gas_limit = true;
    settings.memory_limit = MAX_MEMORY_BYTES;
    if fork >= Fork::Osaka {
        settings.max_blobs_per_tx = Some(MAX_BLOBS_PER_TX_FUSAKA);
    }
    settings
}

/// alloy-evm would pass over these fields, and round these numbers down.
fn ensure_can_be_honoured(block: &BlockOverrides) -> Result<(), Failure> {
    if block.beacon_root.is_some() || block.withdrawals.is_some() {
        let complaint = "the block overrides beaconRoot and withdrawals are not supported";
        return Err(Failure::Params(complaint.into()));
    }
    for (name, value, bits) in [
        ("number", block.number, 64),
        ("baseFeePerGas", block.base_fee, 64),
        ("blobBaseFee", block.blob_base_fee, 128),
    ] {
        if value.is_some_and(|value| value.bit_len() > bits) {
            return Err(Failure::Params(format!("the block override {name} has over {bits} bits")));
        }
    }
    Ok(())
}

fn block(header: &Header, rules: Rules) -> BlockEnv {
    let mut block = BlockEnv {
        number: U256::from(header.number),
        beneficiary: header.beneficiary,
        timestamp: U256::from(header.timestamp),
        gas_limit: header.gas_limit,
        basefee: header.base_fee_per_gas.unwrap_or(0),
        difficulty: header.difficulty,
        prevrandao: Some(header.mix_hash),
        blob_excess_gas_and_price: None,
        slot_num: header.slot_number.unwrap_or(0),
    };
    block.set_blob_excess_gas_and_price(header.excess_blob_gas.unwrap_or(0), rules.blob_fraction);
    block
}

/// The precompiles that `overrides` names. Each stops being one at its own address.
fn moves(
    overrides: &StateOverride,
    fork: Fork,
) -> Result<Vec<(Address, Option<Address>)>, Failure> {
    let mut moves = Vec::new();
    for (&from, account) in overrides {
        let to = account.move_precompile_to;
        if fork.precompiles().contains(&from) {
            moves.push((from, to));
        } else if to.is_some() {
            return Err(Failure::Invalid(format!("account {from} is not a precompile")));
        }
        if let Some(to) = to.filter(|to| overrides.contains_key(to)) {
            return Err(Failure::Invalid(format!("account {to} is already overridden")));
        }
    }
    // Of two that move to one address, the same one always wins.
    moves.sort_unstable();
    Ok(moves)
}
