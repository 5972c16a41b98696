//! Counts of the bytes that have passed through one socket.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

#[derive(Default)]
pub(crate) struct Traffic {
    received: AtomicU64,
    /// What had been received at the end of the last frame.
    finished: AtomicU64,
    sent: AtomicU64,
    /// What had been sent at the end of our last ping.
    pinged: AtomicU64,
    paused: AtomicBool,
}

impl Traffic {
    pub(crate) fn received(&self) -> u64 {
        self.received.load(Relaxed)
    }

    pub(crate) fn sent(&self) -> u64 {
        self.sent.load(Relaxed)
    }

    pub(crate) fn count_received(&self, bytes: usize) {
        self.received.fetch_add(bytes as u64, Relaxed);
    }

    pub(crate) fn on_frame_ended(&self) {
        self.finished.store(self.received(), Relaxed);
    }

    /// How much has arrived of a frame that is not complete.
    pub(crate) fn unfinished_bytes(&self) -> usize {
        self.received().saturating_sub(self.finished.load(Relaxed)) as usize
    }

    pub(crate) fn count_sent(&self, bytes: usize) {
        self.sent.fetch_add(bytes as u64, Relaxed);
    }

    pub(crate) fn on_ping_sent(&self) {
        self.pinged.store(self.sent(), Relaxed);
    }

    pub(crate) fn last_ping_end(&self) -> u64 {
        self.pinged.load(Relaxed)
    }

    /// Whether we have stopped reading for a reason of our own, so that silence is not the peer's.
    pub(crate) fn is_paused(&self) -> bool {
        self.paused.load(Relaxed)
    }

    /// Counts reading as paused until `wait` is over.
    pub(crate) async fn pause_for<T>(&self, wait: impl Future<Output = T>) -> T {
        self.paused.store(true, Relaxed);
        let result = wait.await;
        self.paused.store(false, Relaxed);
        result
    }
}
