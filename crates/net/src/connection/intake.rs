//! Bounds the memory of large messages that have begun to arrive, over all connections together.
//!
//! Nobody ever waits for room, or a few peers that never finish could hold up all the others.
//! Instead the message that began first is given up. So an honest one is lost only if others send
//! the whole limit while it travels, which is a flood of the link itself.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Smaller messages are not counted: all connections together hold a few megabytes of them.
pub(super) const LARGE_BYTES: usize = 64 << 10;

pub(crate) struct Intake {
    limit_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What has come of each message, oldest first. Its reader is told by dropping the sender.
    messages: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
    bytes: usize,
    begun: u64,
}

/// One message on its way in. It counts until it is dropped.
pub(super) struct Arriving<'a> {
    intake: &'a Intake,
    turn: u64,
}

impl Intake {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, state: Mutex::default() }
    }

    /// Starts to count a message. The receiver wakes if it is given up.
    pub(super) fn begin(&self) -> (Arriving<'_>, oneshot::Receiver<()>) {
        let (mut state, (sender, given_up)) = (self.state.lock(), oneshot::channel());
        state.begun += 1;
        let turn = state.begun;
        state.messages.insert(turn, (0, sender));
        (Arriving { intake: self, turn }, given_up)
    }
}

impl Arriving<'_> {
    /// Counts bytes that have come. The size that a sender announces costs it nothing, and so must
    /// push nobody out.
    pub(super) fn count(&self, bytes: usize) {
        let mut state = self.intake.state.lock();
        let Some((so_far, _)) = state.messages.get_mut(&self.turn) else { return };
        *so_far += bytes;
        state.bytes += bytes;
        while state.bytes > self.intake.limit_bytes
            && let Some((_, (freed, _))) = state.messages.pop_first()
        {
            state.bytes -= freed;
        }
    }
}

impl Drop for Arriving<'_> {
    fn drop(&mut self) {
        let mut state = self.intake.state.lock();
        state.bytes -= state.messages.remove(&self.turn).map_or(0, |(bytes, _)| bytes);
    }
}
