//! What waits to be written to one peer. It is bounded in bytes, and urgent messages go first.

use std::collections::VecDeque;

use alloy_rlp::EMPTY_LIST_CODE;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::rlpx::{DISCONNECT, DisconnectReason, Frame, Sealer};

/// Several of the largest replies. A peer that lets more pile up asks without reading.
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// Small messages share a write up to this size, which is all that an urgent one waits for.
const BATCH_BYTES: usize = 16 << 10;

/// What a message costs in memory beside its payload, so that empty ones are bounded too.
const OVERHEAD_BYTES: usize = 128;

/// What a message of `bytes` counts for in a queue.
pub(super) fn footprint(bytes: usize) -> usize {
    bytes + OVERHEAD_BYTES
}

pub(super) fn batch_footprint(batch: &[Frame]) -> usize {
    batch.iter().map(|frame| footprint(frame.payload.len())).sum()
}

/// Makes the last bytes of a connection.
pub(crate) type LastWords = Box<dyn FnOnce(&mut Sealer) -> Vec<u8> + Send>;

/// Messages keep their order within a lane.
#[derive(Clone, Copy)]
pub(super) enum Lane {
    Urgent,
    Bulk,
}

/// What to write next.
pub(super) enum Next {
    Frames(Vec<Frame>),
    LastWords(LastWords),
}

#[derive(Default)]
pub(crate) struct Outbox {
    state: Mutex<State>,
    filled: Notify,
    closing: Notify,
}

#[derive(Default)]
struct State {
    lanes: [VecDeque<Frame>; 2],
    /// The footprint of the lanes and of the batch that is being written.
    unsent: usize,
    closed: bool,
    last_words: Option<LastWords>,
}

impl Outbox {
    pub(super) fn push(&self, lane: Lane, frame: Frame) {
        let mut state = self.state.lock();
        if state.unsent > MAX_QUEUED_BYTES {
            drop(state);
            self.close(DisconnectReason::TIMEOUT);
        } else if !state.closed {
            state.unsent += footprint(frame.payload.len());
            state.lanes[lane as usize].push_back(frame);
            drop(state);
            self.filled.notify_one();
        }
    }

    /// Queues a Ping or a Pong.
    pub(super) fn signal(&self, id: u8) {
        self.push(Lane::Urgent, Frame { id, payload: Bytes::from_static(&[EMPTY_LIST_CODE]) });
    }

    /// Closes it with a Disconnect.
    pub(crate) fn close(&self, reason: DisconnectReason) {
        self.close_with(Box::new(move |sealer| {
            let mut bytes = Vec::new();
            sealer.seal(DISCONNECT, &reason.encode(), &mut bytes);
            bytes
        }));
    }

    /// Drops what is queued and takes no more. Only the first call counts.
    pub(crate) fn close_with(&self, last_words: LastWords) {
        let mut state = self.state.lock();
        if !state.closed {
            *state = State { closed: true, last_words: Some(last_words), ..State::default() };
            self.filled.notify_one();
            self.closing.notify_one();
        }
    }

    pub(crate) fn unsent(&self) -> usize {
        self.state.lock().unsent
    }

    /// Returns once it has been closed.
    pub(super) async fn closed(&self) {
        self.closing.notified().await;
    }

    /// Waits for something to write.
    pub(super) async fn next(&self) -> Next {
        loop {
            if let Some(next) = self.take() {
                return next;
            }
            self.filled.notified().await;
        }
    }

    /// Takes a batch's footprint off what is unsent, once the socket has it.
    pub(super) fn written(&self, bytes: usize) {
        let mut state = self.state.lock();
        state.unsent = state.unsent.saturating_sub(bytes);
    }

    fn take(&self) -> Option<Next> {
        let mut state = self.state.lock();
        if let Some(last_words) = state.last_words.take() {
            return Some(Next::LastWords(last_words));
        }
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && let Some(frame) = state.lanes.iter_mut().find_map(VecDeque::pop_front)
        {
            bytes += footprint(frame.payload.len());
            batch.push(frame);
        }
        (!batch.is_empty()).then_some(Next::Frames(batch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rlpx::PONG;

    fn reply(id: u8) -> Frame {
        Frame { id, payload: vec![0; 1 << 20].into() }
    }

    fn next_ids(outbox: &Outbox) -> Vec<u8> {
        let Some(Next::Frames(batch)) = outbox.take() else { panic!("no frames") };
        outbox.written(batch_footprint(&batch));
        batch.iter().map(|frame| frame.id).collect()
    }

    #[test]
    fn a_pong_overtakes_queued_replies_which_keep_their_order() {
        let outbox = Outbox::default();
        (20..23).for_each(|id| outbox.push(Lane::Bulk, reply(id)));
        assert_eq!(next_ids(&outbox), [20]);
        outbox.signal(PONG);
        assert_eq!(next_ids(&outbox), [PONG, 21]);
        assert_eq!(next_ids(&outbox), [22]);
        assert_eq!(outbox.unsent(), 0);
    }

    #[test]
    fn a_peer_that_pings_and_never_reads_is_closed() {
        let outbox = Outbox::default();
        (0..MAX_QUEUED_BYTES / OVERHEAD_BYTES).for_each(|_| outbox.signal(PONG));
        assert!(matches!(outbox.take(), Some(Next::LastWords(_))));
        assert_eq!(outbox.unsent(), 0);
    }
}
