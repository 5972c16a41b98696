//! The messages that wait to be written to one peer. Their memory is charged to the peer, and those of a
//! more urgent class go first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;

use alloy_rlp::EMPTY_LIST_CODE;
use bytes::Bytes;
use larkspur_queue::{Class, Room, Unsent};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use super::LargeAnswer;
use crate::limits::{Charge, PeerBudget};
use crate::rlpx::{DISCONNECT, DisconnectReason, Frame, Sealer, Unsealed};

/// Several of the largest replies. A peer that lets more pile up is asking without reading.
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// Small messages share a write up to this size, which is all that an urgent one waits for.
const BATCH_BYTES: usize = 16 << 10;

/// Makes the last bytes that a connection sends: normally a Disconnect.
pub(crate) type FinalBytes = Box<dyn FnOnce(&mut Sealer) -> Vec<u8> + Send>;

enum Queued {
    /// It holds its memory until it is written.
    Whole(Unsealed, Charge),
    Large(LargeAnswer),
}

impl Queued {
    fn unsent_bytes(&self) -> usize {
        match self {
            // What it is charged, less the room around it.
            Self::Whole(frame, charge) => {
                charge.bytes() - (frame.memory_bytes() - frame.payload().len())
            }
            Self::Large(answer) => answer.payload_bytes(),
        }
    }
}

/// What to write next.
pub(crate) enum Next {
    /// The charges go back to [`Outbox::written`] once the socket has taken the frames.
    Frames(Class, Vec<Unsealed>, Vec<Charge>),
    /// [`Outbox::written`] follows that too.
    Large(Class, LargeAnswer),
    Final(FinalBytes),
}

pub(crate) struct Outbox {
    budget: Arc<PeerBudget>,
    state: Mutex<State>,
    filled: Notify,
    closing: Notify,
}

#[derive(Default)]
struct State {
    /// By [`Class`].
    queues: [VecDeque<Queued>; 3],
    /// What is charged for the queues, and for the batch that is being written.
    unsent: Unsent,
    /// How much of the queues is large answers, whose memory has a bound of its own.
    large_bytes: usize,
    /// All who were told that there is no room, each once. Blocks and state are served by different threads.
    waiters: Vec<Waker>,
    closed: bool,
    final_bytes: Option<FinalBytes>,
}

impl State {
    fn is_drained(&self) -> bool {
        Room::default().admits(&self.unsent, true)
    }
}

impl Outbox {
    pub(super) fn new(budget: Arc<PeerBudget>) -> Self {
        Self { budget, state: Mutex::default(), filled: Notify::new(), closing: Notify::new() }
    }

    pub(super) fn push(&self, class: Class, frame: impl Into<Unsealed>) {
        let frame = frame.into();
        self.push_with(class, || {
            let charge = self.budget.charge_memory(frame.memory_bytes());
            Queued::Whole(frame, charge)
        });
    }

    pub(super) fn push_large(&self, class: Class, answer: LargeAnswer) {
        self.push_with(class, || Queued::Large(answer));
    }

    /// A `message` that is not queued is not charged either.
    fn push_with(&self, class: Class, message: impl FnOnce() -> Queued) {
        let mut state = self.state.lock();
        if state.unsent.queued() - state.large_bytes > MAX_QUEUED_BYTES {
            drop(state);
            self.close(DisconnectReason::TIMEOUT);
        } else if !state.closed {
            let message = message();
            state.unsent.queued_bytes[class as usize] += message.unsent_bytes();
            if let Queued::Large(answer) = &message {
                state.large_bytes += answer.payload_bytes();
            }
            state.queues[class as usize].push_back(message);
            drop(state);
            self.filled.notify_one();
        }
    }

    /// Queues a message of the base protocol that has no fields: a Ping or a Pong.
    pub(crate) fn push_empty(&self, id: u8) {
        self.push(Class::Control, Frame { id, payload: Bytes::from_static(&[EMPTY_LIST_CODE]) });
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
        self.state.lock().unsent.bytes()
    }

    /// See [`NetworkHandle::has_room`](crate::NetworkHandle::has_room).
    pub(crate) fn has_room(&self, room: Room, has_spare_memory: bool, waker: &Waker) -> bool {
        let mut state = self.state.lock();
        let has_room = room.admits(&state.unsent, has_spare_memory);
        if !has_room && state.waiters.iter().all(|waiter| waiter.data() != waker.data()) {
            state.waiters.push(waker.clone());
        }
        has_room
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
        drop(charges);
        let mut state = self.state.lock();
        let was_block = matches!(state.unsent.writing.take(), Some((Class::Block, _)));
        if was_block || state.is_drained() {
            wake_waiters(state);
        }
    }

    fn take(&self) -> Option<Next> {
        let mut state = self.state.lock();
        if let Some(final_bytes) = state.final_bytes.take() {
            return Some(Next::Final(final_bytes));
        }
        let mut classes = [Class::Control, Class::Block, Class::State].into_iter();
        let class = classes.find(|class| !state.queues[*class as usize].is_empty())?;
        let (next, bytes) = take_batch(class, &mut state.queues[class as usize]);
        // A queue keeps the room of its longest moment, for which nobody would be charged.
        for queue in state.queues.iter_mut().filter(|queue| queue.is_empty()) {
            queue.shrink_to_fit();
        }
        state.unsent.queued_bytes[class as usize] -= bytes;
        if matches!(next, Next::Large(..)) {
            state.large_bytes -= bytes;
        }
        state.unsent.writing = Some((class, bytes));
        if state.is_drained() {
            wake_waiters(state);
        }
        Some(next)
    }
}

/// The first messages of `queue`, and their unsent bytes. A large answer goes alone.
fn take_batch(class: Class, queue: &mut VecDeque<Queued>) -> (Next, usize) {
    let mut frames = Vec::new();
    let mut charges = Vec::new();
    let mut bytes = 0;
    while bytes < BATCH_BYTES
        && let Some(message) =
            queue.pop_front_if(|it| bytes == 0 || matches!(it, Queued::Whole(..)))
    {
        bytes += message.unsent_bytes();
        match message {
            Queued::Whole(frame, charge) => {
                frames.push(frame);
                charges.push(charge);
            }
            Queued::Large(answer) => return (Next::Large(class, answer), bytes),
        }
    }
    (Next::Frames(class, frames, charges), bytes)
}

fn wake_waiters(mut state: MutexGuard<'_, State>) {
    let waiters = std::mem::take(&mut state.waiters);
    // They may take a lock under which `has_room` is called.
    drop(state);
    waiters.into_iter().for_each(Waker::wake);
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::task::Wake;

    use larkspur_wire::Host;

    use super::*;
    use crate::limits::Budgets;
    use crate::rlpx::PONG;

    #[derive(Default)]
    struct Flag(AtomicBool);

    impl Wake for Flag {
        fn wake(self: Arc<Self>) {
            self.0.store(true, Relaxed);
        }
    }

    fn outbox() -> Outbox {
        Outbox::new(Budgets::new(usize::MAX).open(Host::of([10, 0, 0, 1].into())))
    }

    fn reply(id: u8) -> Frame {
        Frame { id, payload: vec![0; 1 << 20].into() }
    }

    fn next_ids(outbox: &Outbox) -> Vec<u8> {
        let Some(Next::Frames(_, frames, charges)) = outbox.take() else { panic!("no frames") };
        outbox.written(charges);
        frames.iter().map(|frame| frame.id).collect()
    }

    #[test]
    fn a_pong_and_then_a_new_block_overtake_queued_replies_which_keep_their_order() {
        let outbox = outbox();
        (20..23).for_each(|id| outbox.push(Class::State, reply(id)));
        assert_eq!(next_ids(&outbox), [20]);
        outbox.push(Class::Block, reply(30));
        outbox.push_empty(PONG);
        assert_eq!([(); 4].map(|()| next_ids(&outbox)), [[PONG], [30], [21], [22]]);
        assert_eq!(outbox.unsent_bytes(), 0);
    }

    #[test]
    fn whoever_found_no_room_is_woken_as_the_last_reply_is_taken_and_when_it_is_written() {
        let (outbox, woken) = (outbox(), Arc::<Flag>::default());
        let waker = Waker::from(woken.clone());
        (20..22).for_each(|id| outbox.push(Class::State, reply(id)));
        assert!(!outbox.has_room(Room::default(), true, &waker));
        next_ids(&outbox);
        assert!(!woken.0.load(Relaxed));
        let Some(Next::Frames(_, _, charges)) = outbox.take() else { panic!("no frames") };
        assert!(woken.0.swap(false, Relaxed) && outbox.has_room(Room::default(), true, &waker));
        assert!(!outbox.has_room(Room::default(), false, &waker));
        outbox.written(charges);
        assert!(woken.0.load(Relaxed) && outbox.has_room(Room::default(), false, &waker));
    }

    #[test]
    fn two_who_found_no_room_are_both_woken_and_asking_again_takes_no_memory() {
        let (outbox, flags) = (outbox(), [(); 2].map(|()| Arc::<Flag>::default()));
        outbox.push(Class::State, reply(20));
        for flag in flags.iter().cycle().take(10) {
            assert!(!outbox.has_room(Room::default(), true, &Waker::from(flag.clone())));
        }
        assert!(flags.iter().all(|flag| Arc::strong_count(flag) == 2));
        next_ids(&outbox);
        assert!(flags.iter().all(|flag| flag.0.load(Relaxed)));
    }

    #[test]
    fn a_peer_that_pings_and_never_reads_is_closed() {
        let outbox = outbox();
        (0..MAX_QUEUED_BYTES / 128).for_each(|_| outbox.push_empty(PONG));
        assert!(matches!(outbox.take(), Some(Next::Final(_))));
        assert_eq!(outbox.unsent_bytes(), 0);
    }
}
