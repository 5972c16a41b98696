//! Drives the [`SendQueue`] over real sockets. Every byte that the node writes to a peer passes through here.
//!
//! Whoever changes the queue also hands out the grants that are due, so on a link without a limit a write
//! waits for no other task.

mod tcp;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::Duration;

use larkspur_queue::{Class, Grant, SendQueue};
use larkspur_wire::{Host, PeerId};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use self::tcp::{AckReader, UnsentLimit};
use crate::handle::Traffic;

pub(crate) struct Uplink {
    state: Mutex<State>,
    timer_changed: Notify,
    /// A connection has no id until it has a slot. Meanwhile it has one of these, which count down from the top.
    next_handshake: AtomicU64,
    started: Instant,
}

struct State {
    queue: SendQueue,
    sockets: BTreeMap<PeerId, Socket>,
    /// When [`Uplink::run`] wakes next.
    timer: Option<Duration>,
}

struct Socket {
    half: Arc<OwnedWriteHalf>,
    acks: AckReader,
    /// All that it has been granted and has not given back.
    granted_bytes: u64,
    /// The part of that which its task has yet to take.
    waiting_bytes: usize,
    waker: Option<Waker>,
    /// How much of the peer's data has verified.
    verified_bytes: u64,
}

impl Uplink {
    pub(crate) fn new(cap: Option<u64>) -> Arc<Self> {
        let state = State { queue: SendQueue::new(cap), sockets: BTreeMap::new(), timer: None };
        Arc::new(Self {
            state: Mutex::new(state),
            timer_changed: Notify::new(),
            next_handshake: AtomicU64::new(PeerId::MAX),
            started: Instant::now(),
        })
    }

    /// The queue, for calls that make no grant due.
    pub(crate) fn queue(&self) -> MappedMutexGuard<'_, SendQueue> {
        MutexGuard::map(self.state.lock(), |state| &mut state.queue)
    }

    /// Notes how many verified bytes `peer` has delivered in all.
    pub(crate) fn report_delivered(&self, peer: PeerId, total_bytes: u64) {
        self.update(|state, now| {
            if let Some(socket) = state.sockets.get_mut(&peer)
                && total_bytes > std::mem::replace(&mut socket.verified_bytes, total_bytes)
            {
                state.queue.handle_verified(peer, now);
            }
        });
    }

    /// How many of our bytes have reached the machine of `peer`, if the system says.
    pub(crate) fn arrived_bytes(&self, peer: PeerId) -> Option<u64> {
        let state = self.state.lock();
        let socket = state.sockets.get(&peer)?;
        socket.acks.arrived_bytes((*socket.half).as_ref())
    }

    /// Serves the queue's timer, until the network stops.
    pub(crate) async fn run(self: Arc<Self>) {
        loop {
            let timer = self.state.lock().on_timeout(self.started.elapsed());
            let changed = self.timer_changed.notified();
            match timer {
                Some(at) => _ = timeout_at(self.started + at, changed).await,
                None => changed.await,
            }
        }
    }

    fn update(&self, change: impl FnOnce(&mut State, Duration)) {
        let mut state = self.state.lock();
        let now = self.started.elapsed();
        change(&mut state, now);
        state.hand_out_grants(now);
        if let Some(at) = state.queue.poll_timeout()
            && state.timer.is_none_or(|timer| at < timer)
        {
            state.timer = Some(at);
            self.timer_changed.notify_one();
        }
    }
}

impl State {
    fn socket(&mut self, peer: PeerId) -> &mut Socket {
        self.sockets.get_mut(&peer).expect("a socket is listed as long as its sink lives")
    }

    /// Returns when to call it next.
    fn on_timeout(&mut self, now: Duration) -> Option<Duration> {
        self.queue.handle_timeout(now, |peer| {
            let socket = self.sockets.get_mut(&peer).expect("the queue has the same peers");
            socket.acks.read((*socket.half).as_ref(), socket.granted_bytes)
        });
        self.hand_out_grants(now);
        self.timer = self.queue.poll_timeout();
        self.timer
    }

    fn hand_out_grants(&mut self, now: Duration) {
        while let Some(Grant { peer, bytes }) = self.queue.poll_grant(now) {
            let socket = self.socket(peer);
            socket.granted_bytes += bytes as u64;
            socket.waiting_bytes += bytes;
            if let Some(waker) = socket.waker.take() {
                waker.wake();
            }
        }
    }
}

/// The way out of one socket.
pub(crate) struct Sink {
    uplink: Arc<Uplink>,
    half: Arc<OwnedWriteHalf>,
    peer: PeerId,
    host: Host,
    traffic: Arc<Traffic>,
    unsent: UnsentLimit,
}

impl Sink {
    pub(crate) fn new(
        uplink: Arc<Uplink>,
        half: OwnedWriteHalf,
        host: Host,
        traffic: Arc<Traffic>,
    ) -> Self {
        tcp::choose_congestion_control(half.as_ref());
        let acks = AckReader::new(half.as_ref());
        let half = Arc::new(half);
        let socket = Socket {
            half: half.clone(),
            acks,
            granted_bytes: 0,
            waiting_bytes: 0,
            waker: None,
            verified_bytes: 0,
        };
        let peer = uplink.next_handshake.fetch_sub(1, Relaxed);
        uplink.update(|state, _| {
            state.sockets.insert(peer, socket);
            state.queue.handle_connected(peer, host, false);
        });
        let mut unsent = UnsentLimit::default();
        unsent.fit((*half).as_ref(), 0.0);
        Self { uplink, half, peer, host, traffic, unsent }
    }

    /// Notes that the connection has got a slot, as `peer`.
    pub(crate) fn on_admitted(&mut self, peer: PeerId, dialled: bool) {
        let handshake = std::mem::replace(&mut self.peer, peer);
        self.uplink.update(|state, _| {
            let socket = state.sockets.remove(&handshake).expect("its sink lives");
            state.sockets.insert(peer, socket);
            state.queue.handle_disconnected(handshake);
            state.queue.handle_connected(peer, self.host, dialled);
        });
    }

    /// Writes `bytes` as they are granted. If this is cancelled, nothing more may be written.
    pub(crate) async fn write(&mut self, class: Class, mut bytes: &[u8]) -> io::Result<()> {
        if class == Class::State {
            let rate = self.uplink.queue().peer_rate(self.peer);
            self.unsent.fit((*self.half).as_ref(), rate);
        }
        let mut is_in_line = false;
        while !bytes.is_empty() {
            if !is_in_line {
                self.half.writable().await?;
                let peer = self.peer;
                self.uplink.update(|it, now| it.queue.handle_ready(peer, class, bytes.len(), now));
            }
            let granted = self.take_grants().await;
            let written = self.write_until_full(&bytes[..granted])?;
            bytes = &bytes[written..];
            is_in_line = written == granted;
            if !is_in_line {
                self.give_back(granted - written);
            }
        }
        Ok(())
    }

    async fn take_grants(&self) -> usize {
        poll_fn(|context| {
            let mut state = self.uplink.state.lock();
            let socket = state.socket(self.peer);
            if socket.waiting_bytes == 0 {
                socket.waker = Some(context.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(std::mem::take(&mut socket.waiting_bytes))
        })
        .await
    }

    fn write_until_full(&self, bytes: &[u8]) -> io::Result<usize> {
        let mut written = 0;
        while written < bytes.len() {
            match self.half.try_write(&bytes[written..]) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(more) => written += more,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        self.traffic.count_sent(written);
        Ok(written)
    }

    /// Gives back `unused_bytes`, and all that has been granted since they were taken.
    fn give_back(&self, unused_bytes: usize) {
        self.uplink.update(|state, _| {
            let socket = state.socket(self.peer);
            let unused_bytes = unused_bytes + std::mem::take(&mut socket.waiting_bytes);
            socket.granted_bytes -= unused_bytes as u64;
            state.queue.handle_blocked(self.peer, unused_bytes);
        });
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        self.uplink.update(|state, _| {
            state.sockets.remove(&self.peer);
            state.queue.handle_disconnected(self.peer);
        });
    }
}
