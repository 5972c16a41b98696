//! The threads that answer other nodes' requests, in the fair queue's order.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use larkspur_chain::MAX_BLOCK_BYTES;
use larkspur_net::{NetworkHandle, NodeId, PeerId, PeerInfo, Permit, Reputation, Reservation};
use larkspur_queue::{RequestTurn, Requests, Service};
use larkspur_serve::{RequestLog, cost};
use larkspur_sync::Event;
use larkspur_wire::{Answer, Encoding, Host, Raw, Request, Response};
use parking_lot::Mutex;

use super::shared::Shared;
use crate::allocator::release_spare_memory;

/// One thread fills gigabits from memory. The others are for when it waits for the disk.
/// A larger machine has one for each four cores, as it has for the network.
const USUAL_THREADS: usize = 4;
const CORES_PER_THREAD: usize = 4;

/// Each takes a few megabytes while it answers.
const MAX_THREADS: usize = 8;

/// An answer stops looking for more after this long.
const ANSWER_TIME: Duration = Duration::from_millis(100);

/// A thread that has had no request for this long is not in the middle of serving a join.
const IDLE_TIME: Duration = Duration::from_millis(500);

/// While a piece waits, the uplink is looked at this often. Nothing wakes a thread when that as a whole has room.
const ROOM_POLL: Duration = Duration::from_millis(20);

/// Serving state yields the processor to following and to reads, so that a flood delays neither.
/// Beside one busy thread it still gets a tenth.
const NICENESS: i32 = 10;

/// While so many of a peer's requests wait for memory, its others wait too. Each has cost a large read.
const MAX_DEFERRED: usize = 4;

/// The service of each thread.
pub(super) fn threads() -> impl Iterator<Item = Service> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let count = (cores / CORES_PER_THREAD).clamp(USUAL_THREADS, MAX_THREADS).min(cores);
    std::iter::repeat_n(Service::State, count).chain([Service::Blocks])
}

/// The requests that wait for one service, and its threads that wait for requests.
struct Pending {
    /// A request's permit keeps it charged to its sender while it waits.
    queue: Mutex<Requests<(Raw, Permit)>>,
    /// Locked after `queue`.
    deferred: Mutex<Vec<(Asked, Reservation)>>,
    /// The thread that worked last is woken first. If they took turns, each would fault in
    /// megabytes of buffers.
    idle: Mutex<Vec<Thread>>,
}

/// A request that has been read, and limited.
struct Asked {
    peer: PeerId,
    id: u64,
    encoding: Encoding,
    request: Request,
    _permit: Permit,
}

enum Work {
    New(RequestTurn, Raw, Permit),
    /// Its large answer has waited for memory, and now has it.
    Deferred(Asked, Reservation),
}

/// There is a new request, or a peer has room for its next answer.
impl Wake for Pending {
    fn wake(self: Arc<Self>) {
        // With this lock, no thread is between finding the queue empty and listing itself as idle.
        let _queue = self.queue.lock();
        if let Some(thread) = self.idle.lock().pop() {
            thread.unpark();
        }
    }
}

#[derive(Clone, Copy)]
struct Asker {
    node: NodeId,
    speaks_lark: bool,
}

pub(super) struct Server {
    shared: Arc<Shared>,
    log: Option<RequestLog>,
    /// By [`Service`].
    pending: [Arc<Pending>; 2],
    askers: Mutex<HashMap<PeerId, Asker>>,
    served_bytes: AtomicU64,
    to_joiners_bytes: AtomicU64,
}

impl Server {
    pub(super) fn new(shared: Arc<Shared>, log: Option<RequestLog>) -> Self {
        Self {
            shared,
            log,
            pending: [Service::Blocks, Service::State].map(|service| {
                Arc::new(Pending {
                    queue: Mutex::new(Requests::new(service)),
                    deferred: Mutex::default(),
                    idle: Mutex::default(),
                })
            }),
            askers: Mutex::default(),
            served_bytes: AtomicU64::new(0),
            to_joiners_bytes: AtomicU64::new(0),
        }
    }

    pub(super) fn on_connected(&self, peer: PeerId, info: &PeerInfo) {
        self.askers.lock().insert(peer, Asker { node: info.node, speaks_lark: info.lark });
        for pending in &self.pending {
            pending.queue.lock().add(peer, Host::of(info.addr.ip()));
        }
    }

    pub(super) fn on_disconnected(&self, peer: PeerId) {
        self.askers.lock().remove(&peer);
        for pending in &self.pending {
            pending.queue.lock().remove(peer);
            pending.deferred.lock().retain(|(asked, _)| asked.peer != peer);
        }
    }

    pub(super) fn enqueue(&self, peer: PeerId, request: Raw, permit: Permit) {
        let is_old = self.shared.chain.asks_for_old_blocks(&request);
        let service = if is_old { Service::State } else { Service::of(&request) };
        let pending = &self.pending[service as usize];
        let bytes = request.payload.len();
        let allows_busy = request.allows_busy();
        pending.queue.lock().push(peer, bytes, allows_busy, (request, permit), self.now());
        pending.wake_by_ref();
    }

    pub(super) fn served_bytes(&self) -> u64 {
        self.served_bytes.load(Relaxed)
    }

    pub(super) fn to_joiners_bytes(&self) -> u64 {
        self.to_joiners_bytes.load(Relaxed)
    }

    pub(super) fn wake_all(&self) {
        for pending in &self.pending {
            let _queue = pending.queue.lock();
            pending.idle.lock().iter().for_each(Thread::unpark);
        }
    }

    pub(super) fn run(&self, service: Service, net: &NetworkHandle) {
        // On Linux this applies to the calling thread alone.
        #[cfg(target_os = "linux")]
        if service == Service::State {
            rustix::process::nice(NICENESS).ok();
        }
        let pending = &self.pending[service as usize];
        while let Some(work) = self.next(service, net) {
            match work {
                Work::New(turn, raw, permit) => {
                    let asked = self.read(turn.peer(), &raw, permit, net);
                    let charge = asked.map_or(0, |asked| self.serve(asked, service, net));
                    pending.queue.lock().charge(turn, charge);
                }
                Work::Deferred(asked, reservation) => {
                    let answer = self.answer(asked.peer, &asked.request, asked.encoding);
                    self.send(&asked, answer, Some(reservation), net);
                }
            }
        }
    }

    /// Decodes a request, and lowers its limit to what there is room for.
    fn read(&self, peer: PeerId, raw: &Raw, permit: Permit, net: &NetworkHandle) -> Option<Asked> {
        let Ok((id, encoding, mut request)) = Request::decode(raw) else {
            net.report_peer(peer, Reputation::Liar);
            self.shared.tell(Event::Breach(peer, "a malformed request".into()));
            return None;
        };
        request.limit(net.max_answer_bytes(peer));
        if request.is_for_leaves_by_hash() {
            request.limit(net.max_piece_bytes(peer));
        }
        Some(Asked { peer, id, encoding, request, _permit: permit })
    }

    /// Answers a request, and returns what that cost. The size of an answer is known only once it is made.
    /// So a large one that finds no memory is dropped, and made again in its turn.
    fn serve(&self, asked: Asked, service: Service, net: &NetworkHandle) -> u64 {
        let pending = &self.pending[service as usize];
        let began = Instant::now();
        let answer = self.answer(asked.peer, &asked.request, asked.encoding);
        let charge = cost(&asked.request, &answer, began.elapsed());
        let mut reservation = None;
        if asked.request.may_have_large_answer(asked.encoding) {
            reservation = net.reserve(asked.peer, service, answer.bytes(), &pending.clone().into());
        }
        match reservation {
            Some(it) if !it.is_granted() => pending.deferred.lock().push((asked, it)),
            _ => self.send(&asked, answer, reservation, net),
        }
        charge
    }

    fn send(
        &self,
        asked: &Asked,
        answer: Answer,
        reservation: Option<Reservation>,
        net: &NetworkHandle,
    ) {
        self.record(asked.peer, &asked.request, &answer);
        net.answer(asked.peer, asked.id, asked.encoding, &asked.request, answer, reservation);
    }

    /// A large code goes only to a request that has room for it. But other clients never make room,
    /// and stop asking a peer that sends nothing. So they get one whenever they would get no other.
    fn answer(&self, peer: PeerId, request: &Request, encoding: Encoding) -> Answer {
        let Shared { store, chain, .. } = &*self.shared;
        let answer = store.answer(chain, request, encoding, ANSWER_TIME);
        let Request::GetByteCodes { hashes, .. } = request else { return answer };
        let makes_room = self.askers.lock().get(&peer).is_none_or(|asker| asker.speaks_lark);
        if makes_room || !answer.response().is_refusal() {
            return answer;
        }
        let roomy = Request::GetByteCodes { hashes: hashes.clone(), bytes: MAX_BLOCK_BYTES as u64 };
        let mut answer = store.answer(chain, &roomy, encoding, ANSWER_TIME);
        if let Answer::Plain(Response::ByteCodes(codes)) = &mut answer {
            codes.truncate(1);
        }
        answer
    }

    /// Waits for a request whose answer has room, and meanwhile says `Busy` to those that have waited too long.
    fn next(&self, service: Service, net: &NetworkHandle) -> Option<Work> {
        let pending = &self.pending[service as usize];
        let waker = Waker::from(pending.clone());
        let this = thread::current();
        let began = Instant::now();
        let mut is_idle = false;
        loop {
            let mut queue = pending.queue.lock();
            pending.idle.lock().retain(|thread| thread.id() != this.id());
            if self.shared.is_stopping() {
                return None;
            }
            let now = self.now();
            while let Some((peer, (raw, _permit))) = queue.poll_expired(now) {
                if let Ok((id, ..)) = Request::decode(&raw) {
                    net.send(peer, Raw::busy(id));
                }
            }
            let mut deferred = pending.deferred.lock();
            if let Some(at) = deferred.iter().position(|(_, it)| it.is_granted()) {
                let (asked, reservation) = deferred.remove(at);
                return Some(Work::Deferred(asked, reservation));
            }
            let has_room = |peer, allows_busy| {
                deferred.iter().filter(|(asked, _)| asked.peer == peer).count() < MAX_DEFERRED
                    && net.has_room(peer, service, allows_busy, &waker)
            };
            if let Some((turn, (raw, permit))) = queue.pop(has_room) {
                return Some(Work::New(turn, raw, permit));
            }
            drop(deferred);
            let timeout = queue.poll_timeout();
            pending.idle.lock().push(this.clone());
            drop(queue);
            if !is_idle && began.elapsed() >= IDLE_TIME {
                is_idle = true;
                release_spare_memory();
            }
            match timeout {
                Some(at) => thread::park_timeout(at.saturating_sub(now).min(ROOM_POLL)),
                None if is_idle => thread::park(),
                None => thread::park_timeout(IDLE_TIME),
            }
        }
    }

    fn now(&self) -> Duration {
        self.shared.now().monotonic
    }

    fn record(&self, peer: PeerId, request: &Request, answer: &Answer) {
        self.served_bytes.fetch_add(answer.bytes() as u64, Relaxed);
        let is_code = matches!(answer, Answer::Plain(Response::ByteCodes(_)));
        if request.is_for_pieces() || (is_code && !self.shared.store.is_ready()) {
            self.to_joiners_bytes.fetch_add(answer.bytes() as u64, Relaxed);
        }
        let Some(log) = &self.log else { return };
        let node = self.askers.lock().get(&peer).map(|asker| asker.node);
        if let Some(node) = node
            && let Err(error) = log.record(node, request, &answer.response())
        {
            tracing::warn!("cannot write to the request log: {error}");
        }
    }
}
