//! The messages that wait to be written to one peer. Their memory is charged to the peer, and urgent
//! ones overtake replies.

use std::collections::VecDeque;
use std::sync::Arc;

use alloy_rlp::EMPTY_LIST_CODE;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::limits::{Account, Charge};
use crate::rlpx::{DISCONNECT, DisconnectReason, Frame, Sealer};

/// Several of the largest replies. A peer that lets more pile up is asking without reading.
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// Small messages share a write up to this size, which is all that an urgent one waits for.
const BATCH_BYTES: usize = 16 << 10;

/// Makes the last bytes that a connection sends: normally a Disconnect.
pub(crate) type FinalBytes = Box<dyn FnOnce(&mut Sealer) -> Vec<u8> + Send>;

/// Messages of one priority keep their order.
#[derive(Clone, Copy)]
pub(super) enum Priority {
    Urgent,
    Bulk,
}

/// What to write next.
pub(crate) enum Next {
    /// The charges go back to [`Outbox::written`] once the socket has taken the frames.
    Frames(Vec<Frame>, Vec<Charge>),
    Final(FinalBytes),
}

pub(crate) struct Outbox {
    account: Arc<Account>,
    state: Mutex<State>,
    filled: Notify,
    closing: Notify,
}

#[derive(Default)]
struct State {
    /// By [`Priority`].
    queues: [VecDeque<(Frame, Charge)>; 2],
    /// What is charged for the queues, and for the batch that is being written.
    unsent_bytes: usize,
    closed: bool,
    final_bytes: Option<FinalBytes>,
}

impl Outbox {
    pub(super) fn new(account: Arc<Account>) -> Self {
        Self { account, state: Mutex::default(), filled: Notify::new(), closing: Notify::new() }
    }

    pub(super) fn push(&self, priority: Priority, frame: Frame) {
        let mut state = self.state.lock();
        if state.unsent_bytes > MAX_QUEUED_BYTES {
            drop(state);
            self.close(DisconnectReason::TIMEOUT);
        } else if !state.closed {
            let charge = self.account.charge_memory(frame.payload.len());
            state.unsent_bytes += charge.bytes();
            state.queues[priority as usize].push_back((frame, charge));
            drop(state);
            self.filled.notify_one();
        }
    }

    /// Queues a message of the base protocol that has no fields: a Ping or a Pong.
    pub(crate) fn push_empty(&self, id: u8) {
        self.push(Priority::Urgent, Frame { id, payload: Bytes::from_static(&[EMPTY_LIST_CODE]) });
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
    pub(crate) fn close_with(&self, final_bytes: FinalBytes) {
        let mut state = self.state.lock();
        if !state.closed {
            *state = State { closed: true, final_bytes: Some(final_bytes), ..State::default() };
            self.filled.notify_one();
            self.closing.notify_one();
        }
    }

    pub(crate) fn unsent_bytes(&self) -> usize {
        self.state.lock().unsent_bytes
    }

    /// Returns once it has been closed.
    pub(crate) async fn closed(&self) {
        self.closing.notified().await;
    }

    /// Waits for something to write.
    pub(crate) async fn next(&self) -> Next {
        loop {
            if let Some(next) = self.take() {
                return next;
            }
            self.filled.notified().await;
        }
    }

    /// Ends the charges of a batch that the socket has taken.
    pub(crate) fn written(&self, charges: Vec<Charge>) {
        let bytes = charges.iter().map(Charge::bytes).sum();
        let mut state = self.state.lock();
        state.unsent_bytes = state.unsent_bytes.saturating_sub(bytes);
    }

    fn take(&self) -> Option<Next> {
        let mut state = self.state.lock();
        if let Some(final_bytes) = state.final_bytes.take() {
            return Some(Next::Final(final_bytes));
        }
        let (mut frames, mut charges, mut bytes) = (Vec::new(), Vec::new(), 0);
        while bytes < BATCH_BYTES
            && let Some((frame, charge)) = state.queues.iter_mut().find_map(VecDeque::pop_front)
        {
            bytes += charge.bytes();
            frames.push(frame);
            charges.push(charge);
        }
        // A queue keeps the room of its longest moment, for which nobody would be charged.
        for queue in state.queues.iter_mut().filter(|queue| queue.is_empty()) {
            queue.shrink_to_fit();
        }
        (!frames.is_empty()).then_some(Next::Frames(frames, charges))
    }
}

#[cfg(test)]
mod tests {
    use larkspur_wire::Host;

    use super::*;
    use crate::limits::Budgets;
    use crate::rlpx::PONG;

    fn outbox() -> Outbox {
        Outbox::new(Budgets::new(usize::MAX).open(Host::of([10, 0, 0, 1].into())))
    }

    fn reply(id: u8) -> Frame {
        Frame { id, payload: vec![0; 1 << 20].into() }
    }

    fn next_ids(outbox: &Outbox) -> Vec<u8> {
        let Some(Next::Frames(frames, charges)) = outbox.take() else { panic!("no frames") };
        outbox.written(charges);
        frames.iter().map(|frame| frame.id).collect()
    }

    #[test]
    fn a_pong_overtakes_queued_replies_which_keep_their_order() {
        let outbox = outbox();
        (20..23).for_each(|id| outbox.push(Priority::Bulk, reply(id)));
        assert_eq!(next_ids(&outbox), [20]);
        outbox.push_empty(PONG);
        assert_eq!(next_ids(&outbox), [PONG, 21]);
        assert_eq!(next_ids(&outbox), [22]);
        assert_eq!(outbox.unsent_bytes(), 0);
    }

    #[test]
    fn a_peer_that_pings_and_never_reads_is_closed() {
        let outbox = outbox();
        (0..MAX_QUEUED_BYTES / 128).for_each(|_| outbox.push_empty(PONG));
        assert!(matches!(outbox.take(), Some(Next::Final(_))));
        assert_eq!(outbox.unsent_bytes(), 0);
    }
}
