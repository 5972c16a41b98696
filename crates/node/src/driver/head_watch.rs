//! Telling the HTTP interface of each head that becomes readable.
//!
//! This runs on the engine's thread, after each step and before the writes that the step has asked for. So no
//! head is replaced or given up before it has been noted.

use std::mem;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;

use super::shared::Shared;

/// The head that could be read after the last step.
#[derive(Default)]
pub(super) struct HeadWatch(Option<B256>);

impl HeadWatch {
    /// `heard` is the engine's newest header.
    pub(super) fn look(&mut self, shared: &Shared, heard: Option<&TrustedHeader>) {
        let readable = || shared.readable().map(|(header, _)| header);
        let head = readable().map(|header| header.hash());
        if let Some(log) = shared.head_log.get()
            && let Some(reader) = shared.store.reader()
        {
            log.start(|| reader.held());
            match (head, heard) {
                (Some(head), _) if !log.is_latest(head) => {
                    log.note(readable, |head| shared.passed(head, &reader));
                }
                (None, Some(heard)) => log.hear(heard),
                _ => {}
            }
        }
        if mem::replace(&mut self.0, head) != head {
            shared.head_moved.send_replace(());
        }
    }
}
