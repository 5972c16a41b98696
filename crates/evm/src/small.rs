//! Ends a call as soon as it is no longer *small*: one that takes 4 MB and some milliseconds at most.
//!
//! Many small calls can wait for the disk at once, in the memory of one that is not. The limits change no result,
//! since a call that meets one ends as a whole, with [`Failure::NotSmall`].

use alloy_primitives::Address;
use revm::Inspector;
use revm::interpreter::{
    CallInputs, CallOutcome, CreateInputs, CreateOutcome, InstructionResult, Interpreter,
};

use crate::watchdog::{Watched, entries, fail};
use crate::{Failure, Fork};

/// The code of twenty of the largest contracts. No [`State`](crate::State) need read a larger one for a small call.
pub const MAX_SMALL_CODE_BYTES: usize = 512 << 10;

/// The memory of all frames together.
pub(crate) const MAX_SMALL_MEMORY_BYTES: u64 = 128 << 10;

/// For all runs of a call together. It buys 1,400 first reads of slots, or 375 kB of logs.
const MAX_GAS: u64 = 3_000_000;

/// Gas alone would allow seven times as many writes to transient storage.
const MAX_ENTRIES: usize = 4_000;

/// Each frame has a stack of 32 KiB, and keeps what the last one returned.
const MAX_FRAMES: usize = 16;

/// The first precompiles recover a signer, hash or copy. The others can compute for seconds, and cannot be interrupted.
const LAST_CHEAP_PRECOMPILE: Address = Address::with_last_byte(4);

/// Watches all runs of one call.
pub(crate) struct SmallWatch {
    /// Without this it does nothing.
    is_small: bool,
    has_outgrown: bool,
    fork: Fork,
    /// For each open frame, the gas that had been spent when it began.
    outer_gas: Vec<u64>,
    /// The gas that had been spent at the last step.
    spent_gas: u64,
}

impl SmallWatch {
    pub(crate) fn new(is_small: bool, fork: Fork) -> Self {
        Self { is_small, has_outgrown: false, fork, outer_gas: Vec::new(), spent_gas: 0 }
    }

    /// Whether the call has met a limit, whatever its run made of that.
    pub(crate) fn has_outgrown(&self) -> bool {
        self.has_outgrown
    }

    fn begin_frame(&mut self) {
        self.outer_gas.push(self.spent_gas);
        self.has_outgrown |= self.is_small && self.outer_gas.len() > MAX_FRAMES;
    }

    fn end_frame(&mut self, end: InstructionResult) {
        self.outer_gas.pop();
        self.has_outgrown |= self.is_small && end == InstructionResult::MemoryLimitOOG;
    }
}

impl<C: Watched> Inspector<C> for SmallWatch {
    fn step(&mut self, interpreter: &mut Interpreter, context: &mut C) {
        if !self.is_small {
            return;
        }
        let own_gas = interpreter.gas.limit().saturating_sub(interpreter.gas.remaining());
        self.spent_gas = self.outer_gas.last().unwrap_or(&0) + own_gas;
        self.has_outgrown |= self.spent_gas > MAX_GAS || entries(context) > MAX_ENTRIES;
        if self.has_outgrown {
            fail(context, Failure::NotSmall);
            interpreter.halt_fatal();
        }
    }

    fn call(&mut self, _: &mut C, call: &mut CallInputs) -> Option<CallOutcome> {
        self.begin_frame();
        let address = call.bytecode_address;
        if self.is_small
            && address > LAST_CHEAP_PRECOMPILE
            && self.fork.precompiles().contains(&address)
        {
            self.has_outgrown = true;
            // Without gas it computes nothing.
            call.gas_limit = 0;
        }
        None
    }

    fn call_end(&mut self, _: &mut C, _: &CallInputs, outcome: &mut CallOutcome) {
        self.end_frame(outcome.result.result);
    }

    fn create(&mut self, _: &mut C, _: &mut CreateInputs) -> Option<CreateOutcome> {
        self.begin_frame();
        None
    }

    fn create_end(&mut self, _: &mut C, _: &CreateInputs, outcome: &mut CreateOutcome) {
        self.end_frame(outcome.result.result);
    }
}
