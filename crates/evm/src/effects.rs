//! How much a run got done, by which an estimate sees whether less gas has cut any of it short.

use alloy_primitives::Bytes;
use revm::Inspector;
use revm::context::{ContextTr, JournalTr};
use revm::inspector::JournalExt;
use revm::interpreter::{CallInputs, CallOutcome, CreateInputs, CreateOutcome, InterpreterResult};

#[derive(Default, PartialEq, Eq)]
pub(crate) struct Effects {
    /// Whether a frame failed in a way that takes all its gas, however much that is.
    pub has_burnt_gas: bool,
    successful_frames: usize,
    /// The changes, first reads and logs that were not taken back.
    entries: usize,
    /// What the last frame to end has returned.
    output: Bytes,
}

impl Effects {
    fn end_frame(
        &mut self,
        context: &impl ContextTr<Journal: JournalExt>,
        end: &InterpreterResult,
    ) {
        let journal = context.journal_ref();
        self.entries = journal.journal().len() + journal.logs().len();
        self.output = end.output.clone();
        if end.is_ok() {
            self.successful_frames += 1;
        } else if !end.is_revert() {
            self.has_burnt_gas = true;
        }
    }
}

impl<C: ContextTr<Journal: JournalExt>> Inspector<C> for Effects {
    fn call_end(&mut self, context: &mut C, _: &CallInputs, outcome: &mut CallOutcome) {
        self.end_frame(context, &outcome.result);
    }

    fn create_end(&mut self, context: &mut C, _: &CreateInputs, outcome: &mut CreateOutcome) {
        self.end_frame(context, &outcome.result);
    }
}
