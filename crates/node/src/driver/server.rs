//! The threads that answer other nodes' requests, in the fair queue's order.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use larkspur_chain::MAX_BLOCK_BYTES;
use larkspur_net::{NetworkHandle, NodeId, PeerId, PeerInfo, Permit, Refill, Reputation};
use larkspur_queue::{Pacer, RequestTurn, Requests, Service};
use larkspur_serve::{RequestLog, cost};
use larkspur_sync::Event;
use larkspur_wire::{Answer, Encoding, Host, Raw, Request, Response};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::last_block::LastBlock;
use super::shared::Shared;
use crate::allocator::{NoSpareMemory, release_spare_memory};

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

/// A nice thread yields to every other program too, and beside dozens it could serve no heal to its end. So one thread
/// for state keeps the usual priority. It takes at most this share of a core, saved up for at most so long.
const ASSURED_SHARE: f64 = 0.1;
const ASSURED_BURST: Duration = Duration::from_secs(1);

/// What a thread serves, and how.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Blocks,
    /// State, within the [`ASSURED_SHARE`].
    Assured,
    /// Any more state, at [`NICENESS`].
    Yielding,
}

/// The role of each thread.
pub(super) fn threads() -> impl Iterator<Item = Role> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let count = (cores / CORES_PER_THREAD).clamp(USUAL_THREADS, MAX_THREADS).min(cores);
    std::iter::repeat_n(Role::Yielding, count).chain([Role::Assured, Role::Blocks])
}

/// The processor time that the calling thread has used.
fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The requests that wait for one service, and its threads that wait for requests.
struct Pending {
    queue: Mutex<Requests<Work>>,
    /// The assured thread is woken first, and then the one that worked last. If they took turns, each would
    /// fault in megabytes of buffers.
    idle: Mutex<Vec<(Thread, Role)>>,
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
    /// A request's permit keeps it charged to its sender while it waits.
    New(Raw, Permit),
    /// The network needs more of a large answer, which had so many `items`.
    Again { asked: Arc<Asked>, items: usize, refill: Refill },
}

/// There is a new request, or a peer has room for its next answer.
impl Wake for Pending {
    fn wake(self: Arc<Self>) {
        // With this lock, no thread is between finding the queue empty and listing itself as idle.
        let _queue = self.queue.lock();
        let mut idle = self.idle.lock();
        let assured = idle.iter().position(|(_, role)| *role == Role::Assured);
        if let Some(at) = assured.or(idle.len().checked_sub(1)) {
            idle.remove(at).0.unpark();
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
    /// New blocks are served until a node that is stopping has taken its leave.
    has_left: AtomicBool,
}

impl Server {
    pub(super) fn new(shared: Arc<Shared>, log: Option<RequestLog>) -> Self {
        Self {
            shared,
            log,
            pending: [Service::Blocks, Service::State].map(|service| {
                Arc::new(Pending {
                    queue: Mutex::new(Requests::new(service)),
                    idle: Mutex::default(),
                })
            }),
            askers: Mutex::default(),
            served_bytes: AtomicU64::new(0),
            to_joiners_bytes: AtomicU64::new(0),
            has_left: AtomicBool::new(false),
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
        }
    }

    pub(super) fn enqueue(&self, peer: PeerId, request: Raw, permit: Permit) {
        let is_old = self.shared.chain.asks_for_old_blocks(&request);
        let service = if is_old { Service::State } else { Service::of(&request) };
        let pending = &self.pending[service as usize];
        let bytes = request.payload.len();
        let allows_busy = request.allows_busy();
        pending.queue.lock().push(peer, bytes, allows_busy, Work::New(request, permit), self.now());
        pending.wake_by_ref();
    }

    pub(super) fn served_bytes(&self) -> u64 {
        self.served_bytes.load(Relaxed)
    }

    pub(super) fn to_joiners_bytes(&self) -> u64 {
        self.to_joiners_bytes.load(Relaxed)
    }

    pub(super) fn stop_serving_blocks(&self) {
        self.has_left.store(true, Relaxed);
        self.wake_all();
    }

    pub(super) fn wake_all(&self) {
        for pending in &self.pending {
            let _queue = pending.queue.lock();
            pending.idle.lock().iter().for_each(|(thread, _)| thread.unpark());
        }
    }

    pub(super) fn run(&self, role: Role, net: &NetworkHandle) {
        let service = if role == Role::Blocks { Service::Blocks } else { Service::State };
        // On Linux this applies to the calling thread alone.
        #[cfg(target_os = "linux")]
        if role == Role::Yielding {
            rustix::process::nice(NICENESS).ok();
        }
        let pending = &self.pending[service as usize];
        // It counts microseconds.
        let mut share = Pacer::new(Some(ASSURED_SHARE * 1e6), ASSURED_BURST);
        let mut paid = Duration::ZERO;
        while let Some((turn, work)) = self.next(service, role, net) {
            let charge = match work {
                Work::New(raw, permit) => {
                    let asked = self.read(turn.peer(), &raw, permit, net);
                    asked.map_or(0, |asked| self.serve(Arc::new(asked), service, net))
                }
                Work::Again { asked, items, refill } => self.serve_again(&asked, items, refill),
            };
            pending.queue.lock().charge(turn, charge);
            if role == Role::Assured {
                let used = thread_time();
                share.pay(used.saturating_sub(paid).as_micros() as usize, self.now());
                paid = used;
                self.rest_until(share.ready_at(), pending);
            }
        }
    }

    /// Leaves what is `pending` to the other threads until `end`.
    fn rest_until(&self, end: Duration, pending: &Arc<Pending>) {
        if self.now() < end {
            pending.wake_by_ref();
        }
        while self.now() < end && !self.shared.is_stopping() {
            thread::sleep(ROOM_POLL);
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

    /// Answers a request, and returns what that cost.
    fn serve(&self, asked: Arc<Asked>, service: Service, net: &NetworkHandle) -> u64 {
        let began = Instant::now();
        let answer = self.answer(&asked, ANSWER_TIME);
        let charge = cost(&asked.request, &answer, began.elapsed());
        self.record(asked.peer, &asked.request, &answer);
        let ask_again = {
            let pending = self.pending[service as usize].clone();
            let asked = asked.clone();
            let items = answer.whole_items();
            move |refill| {
                let work = Work::Again { asked: asked.clone(), items, refill };
                pending.queue.lock().push_unfinished(asked.peer, work);
                pending.wake_by_ref();
            }
        };
        let part = match &answer {
            Answer::Plain(response) => LastBlock::part_in(response),
            _ => None,
        };
        net.answer(asked.peer, asked.id, asked.encoding, &asked.request, answer, ask_again);
        if let Some((number, chunks)) = part {
            self.shared.last_block.on_sent(number, chunks);
        }
        charge
    }

    /// Makes an answer of so many `items` again, and returns what that cost. The clock must not end it sooner than before.
    fn serve_again(&self, asked: &Asked, items: usize, refill: Refill) -> u64 {
        let began = Instant::now();
        let _no_spare = NoSpareMemory::begin();
        let mut answer = self.answer(asked, Duration::MAX);
        answer.keep_whole_items(items);
        let charge = cost(&asked.request, &answer, began.elapsed());
        refill.fill(answer);
        charge
    }

    /// A large code goes only to a request that has room for it. But other clients never make room,
    /// and stop asking a peer that sends nothing. So they get one whenever they would get no other.
    fn answer(&self, asked: &Asked, time: Duration) -> Answer {
        let Asked { peer, ref request, encoding, .. } = *asked;
        let Shared { store, chain, .. } = &*self.shared;
        let answer = store.answer(chain, request, encoding, time);
        let Request::GetByteCodes { hashes, .. } = request else { return answer };
        let makes_room = self.askers.lock().get(&peer).is_none_or(|asker| asker.speaks_lark);
        if makes_room || !answer.response().is_refusal() {
            return answer;
        }
        let roomy = Request::GetByteCodes { hashes: hashes.clone(), bytes: MAX_BLOCK_BYTES as u64 };
        let mut answer = store.answer(chain, &roomy, encoding, time);
        if let Answer::Plain(Response::ByteCodes(codes)) = &mut answer {
            codes.truncate(1);
        }
        answer
    }

    /// Waits for a request whose answer has room, and meanwhile says `Busy` to those that have waited too long.
    fn next(
        &self,
        service: Service,
        role: Role,
        net: &NetworkHandle,
    ) -> Option<(RequestTurn, Work)> {
        let pending = &self.pending[service as usize];
        let waker = Waker::from(pending.clone());
        let this = thread::current();
        let began = Instant::now();
        let mut is_idle = false;
        loop {
            let mut queue = pending.queue.lock();
            pending.idle.lock().retain(|(thread, _)| thread.id() != this.id());
            if self.shared.is_stopping() && (role != Role::Blocks || self.has_left.load(Relaxed)) {
                return None;
            }
            let now = self.now();
            while let Some((peer, Work::New(raw, _permit))) = queue.poll_expired(now) {
                if let Ok((id, ..)) = Request::decode(&raw) {
                    net.send(peer, Raw::busy(id));
                }
            }
            let has_room = |peer, allows_busy| net.has_room(peer, service, allows_busy, &waker);
            if let Some(next) = queue.pop(has_room) {
                return Some(next);
            }
            let timeout = queue.poll_timeout();
            pending.idle.lock().push((this.clone(), role));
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
