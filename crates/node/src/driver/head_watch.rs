//! Telling the HTTP interface and the host of each head that becomes readable.
//!
//! This runs on the engine's thread, after each step and before the writes that the step has asked for. So no
//! head is replaced or given up before it has been noted.

use std::mem;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

use super::shared::Shared;

/// Wakes tasks and threads when the root at which the node is synced has changed.
#[derive(Default)]
pub(super) struct HeadMoves {
    tasks: watch::Sender<()>,
    count: Mutex<u64>,
    threads: Condvar,
}

impl HeadMoves {
    fn tell(&self) {
        self.tasks.send_replace(());
        *self.count.lock() += 1;
        self.threads.notify_all();
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<()> {
        self.tasks.subscribe()
    }

    pub(super) fn count(&self) -> u64 {
        *self.count.lock()
    }

    pub(super) fn wait_for_more(&self, seen: u64, timeout: Duration) {
        self.threads.wait_while_for(&mut self.count.lock(), |count| *count == seen, timeout);
    }
}

/// The head that could be read after the last step.
#[derive(Default)]
pub(super) struct HeadWatch(Option<B256>);

impl HeadWatch {
    /// `heard` is the engine's newest header.
    pub(super) fn look(&mut self, shared: &Shared, heard: Option<&TrustedHeader>) {
        let readable = shared.readable().map(|(header, _)| header);
        if let Some(log) = shared.head_log.get()
            && let Some(reader) = shared.store.reader()
        {
            log.start(|| reader.held());
            if let Some(heard) = heard {
                log.hear(heard, || shared.chain.heard_ancestors(heard));
            }
            if let Some(head) = &readable {
                log.reach(head);
            }
        }
        let head = readable.map(|header| header.hash());
        if mem::replace(&mut self.0, head) != head {
            shared.head_moves.tell();
        }
    }
}
