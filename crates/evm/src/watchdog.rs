//! Ends a run that has passed its deadline or its memory, or that revm cannot go on with as go-ethereum does.
//!
//! It ends the whole run, as a failed read does. If it only failed the frame, the caller of that would
//! go on, and return something that no other node returns.

use std::time::Instant;

use alloy_primitives::{Address, address};
use revm::context::{ContextError, ContextTr, JournalTr, LocalContextTr};
use revm::inspector::JournalExt;
use revm::interpreter::{
    CallInputs, CallOutcome, CreateInputs, CreateOutcome, InstructionResult, Interpreter,
};
use revm::{Database, Inspector};

use crate::{Failure, GAS_CAP};

/// The memory of all frames together.
pub(crate) const MAX_MEMORY_BYTES: u64 = 32 << 20;

/// All the gas of a call buys one frame less memory than this: n words cost over n * n / 512.
const MAX_FRAME_BYTES: u64 = 32 * (512 * GAS_CAP).isqrt();

/// The changes, first reads and logs of a run, of about 200 bytes each. All the gas of a call buys half
/// as many first reads of slots, but ten times as many writes to transient storage.
const MAX_ENTRIES: usize = 200_000;

/// A check costs about as much as ten plain instructions.
const STEPS_PER_CHECK: u32 = 1_024;

/// The last address that EIP-1352 keeps for precompiles.
const LAST_RESERVED: Address = address!("0x000000000000000000000000000000000000ffff");

/// People burn funds here, so no chain has a precompile at it.
const BURN_ADDRESS: Address = address!("0x000000000000000000000000000000000000dead");

pub(crate) struct Watchdog {
    deadline: Instant,
    /// See [`Rules::is_assumed`](crate::Rules::is_assumed).
    is_fork_assumed: bool,
    steps: u32,
}

impl Watchdog {
    pub(crate) fn new(deadline: Instant, is_fork_assumed: bool) -> Self {
        Self { deadline, is_fork_assumed, steps: 0 }
    }

    /// Has the run fail if it is past a limit, and says whether it is.
    fn stops(&self, context: &mut impl Watched, frame_end: Option<InstructionResult>) -> bool {
        let failure = if (frame_end == Some(InstructionResult::MemoryLimitOOG)
            && is_short_of_memory(context))
            || entries(context) > MAX_ENTRIES
        {
            Failure::Memory
        } else if frame_end == Some(InstructionResult::OverflowPayment) {
            Failure::Halted("the balance of a new contract overflows".into())
        } else if Instant::now() >= self.deadline {
            Failure::Timeout
        } else {
            return false;
        };
        fail(context, failure);
        true
    }
}

/// The changes, first reads and logs of the run so far.
pub(crate) fn entries(context: &impl Watched) -> usize {
    let journal = context.journal_ref();
    journal.journal().len() + journal.logs().len()
}

pub(crate) fn fail(context: &mut impl Watched, failure: Failure) {
    if context.error().is_ok() {
        *context.error() = Err(ContextError::Db(failure.into()));
    }
}

/// Whether a chain could run a precompile for this call, in place of what the state has at its address.
fn may_be_precompile(call: &CallInputs) -> bool {
    let address = call.bytecode_address;
    let is_reserved = !address.is_zero() && address <= LAST_RESERVED && address != BURN_ADDRESS;
    // Avalanche and Arbitrum put one byte of code at a precompile, so that Solidity will call it.
    match call.known_bytecode.1.original_byte_slice() {
        [] => is_reserved,
        code => matches!(code, [0x01 | 0xfe]),
    }
}

/// revm tests its limit on memory before the gas. While there is room for all that gas can buy, a frame
/// that meets the limit is only out of gas, as it is on any other node.
fn is_short_of_memory(context: &impl Watched) -> bool {
    let used_bytes = context.local().shared_memory_buffer().borrow().len();
    used_bytes as u64 + MAX_FRAME_BYTES > MAX_MEMORY_BYTES
}

pub(crate) trait Watched:
    ContextTr<Journal: JournalExt, Db: Database<Error: From<Failure>>>
{
}

impl<C: ContextTr<Journal: JournalExt, Db: Database<Error: From<Failure>>>> Watched for C {}

impl<C: Watched> Inspector<C> for Watchdog {
    fn step(&mut self, interpreter: &mut Interpreter, context: &mut C) {
        self.steps = self.steps.wrapping_add(1);
        if self.steps.is_multiple_of(STEPS_PER_CHECK) && self.stops(context, None) {
            interpreter.halt_fatal();
        }
    }

    fn call_end(&mut self, context: &mut C, call: &CallInputs, outcome: &mut CallOutcome) {
        if self.is_fork_assumed && !outcome.was_precompile_called && may_be_precompile(call) {
            fail(context, Failure::UnknownPrecompile(call.bytecode_address));
        }
        self.stops(context, Some(outcome.result.result));
    }

    fn create_end(&mut self, context: &mut C, _: &CreateInputs, outcome: &mut CreateOutcome) {
        self.stops(context, Some(outcome.result.result));
    }
}
