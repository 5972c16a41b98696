//! One connection's account with the node's budgets, and the prices that it is charged.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use larkspur_queue::Service;
use larkspur_wire::Host;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};

use super::cpu::{CpuBudget, REPAYMENT_INTERVAL};
use super::memory::{Charge, MemoryBudget, PeerMemory};
use super::send_buffers::{SendBuffer, SendBuffers};
use super::transfers::{Reservation, Transfers};

/// The price of a handshake: five curve operations, and a decision about slots.
const HANDSHAKE_COST: Duration = Duration::from_millis(1);

/// Paid with each handshake, and given back if it ends in a slot. A dialler that is refused may have
/// sent a round trip's worth of bytes by then, so all of them together get only 25 tries a second.
const HANDSHAKE_DEPOSIT: Duration = Duration::from_millis(9);

/// The fine for a lie, or for too many unasked bytes. The address is banned too, but a ban is waived
/// where honest peers share it, and then this is what keeps new keys from coming 250 times a second.
const OFFENCE_COST: Duration = Duration::from_millis(100);

/// The price of reading a message and handing it to another thread.
const MESSAGE_COST: Duration = Duration::from_micros(5);

/// The price of a byte that we did not ask for: what it takes to read, authenticate and decrypt it.
const BYTE_COST: Duration = Duration::from_nanos(2);

/// While its address is overdrawn, a connection pauses this many times as long as it has cost us.
/// Even if every slot floods, that keeps them all within the budget. An honest peer on the same
/// address is delayed by only milliseconds, because its messages cost microseconds.
const OVERDRAWN_SLOWDOWN: u32 = 1000;

/// How much of one connection's messages may wait for the network's owner: two of the largest replies
/// that snap/1 servers send. A larger message takes the whole window.
const WINDOW_BYTES: usize = 4 << 20;

/// What gossip costs is known only once it has been handled, so few such messages may wait.
const MAX_WAITING_GOSSIP: usize = 32;

/// The budgets that all connections share.
pub struct Budgets {
    memory: Arc<MemoryBudget>,
    transfers: Arc<Transfers>,
    send_buffers: Arc<SendBuffers>,
    /// For handshakes and fines. It is apart so that neither slows the peers that are connected.
    handshakes: Mutex<CpuBudget>,
    messages: Mutex<CpuBudget>,
    started: Instant,
}

impl Budgets {
    /// Budgets that let all messages together take `memory_bytes`.
    pub fn new(memory_bytes: usize) -> Arc<Self> {
        let memory = MemoryBudget::new(memory_bytes);
        let (handshakes, messages) = Default::default();
        // The other half is for the answers that are cut to fit.
        let transfers = Transfers::new(memory_bytes / 2);
        let send_buffers = SendBuffers::new(transfers.clone(), memory_bytes / 8);
        Arc::new(Self {
            memory,
            transfers,
            send_buffers,
            handshakes,
            messages,
            started: Instant::now(),
        })
    }

    pub(crate) fn max_answer_bytes(&self, max_peers: usize) -> usize {
        self.memory.max_answer_bytes(max_peers)
    }

    pub(crate) fn has_spare_memory(&self) -> bool {
        self.memory.has_spare()
    }

    /// Opens the account of a new connection with `host`.
    pub fn open(self: &Arc<Self>, host: Host) -> Arc<PeerBudget> {
        Arc::new(PeerBudget {
            budgets: self.clone(),
            host,
            memory: self.memory.open(host),
            window: Arc::new(Semaphore::new(WINDOW_BYTES)),
            awaited: Mutex::default(),
            speed: Mutex::default(),
            recent_cost: Mutex::default(),
        })
    }
}

/// What decides the price of a message that has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageKind {
    /// A reply while one is awaited. It costs no processor time, since we asked for it.
    AwaitedReply,
    /// A request for data.
    Request,
    /// Gossip, pings, and all else that nobody asked for.
    Gossip,
}

/// The replies that a peer owes us. A frame's head does not say which one it carries.
#[derive(Default)]
struct Awaited {
    count: usize,
    /// The most that any request has allowed since `count` was last zero.
    max_bytes: usize,
    /// The service of the latest of those requests that may have a large answer.
    large: Option<Service>,
}

/// What a connection has brought.
#[derive(Default)]
struct Speed {
    total_bytes: u64,
    /// The most in one second, since others were last evicted for it.
    best_rate: u64,
}

/// One connection's part of the [`Budgets`].
pub struct PeerBudget {
    budgets: Arc<Budgets>,
    host: Host,
    memory: Arc<PeerMemory>,
    window: Arc<Semaphore>,
    awaited: Mutex<Awaited>,
    speed: Mutex<Speed>,
    /// The processor time that this connection has cost since it was last [paced](Self::pace).
    recent_cost: Mutex<Duration>,
}

impl PeerBudget {
    pub(crate) fn host(&self) -> Host {
        self.host
    }

    /// Charges the memory of a message, which may get this or another connection evicted.
    pub fn charge_memory(&self, payload_bytes: usize) -> Charge {
        self.memory.charge(payload_bytes)
    }

    /// Waits until the memory that is charged is within the limit, and so may be allocated.
    pub(crate) async fn memory_within_limit(&self) {
        self.memory.within_limit().await;
    }

    /// Returns once the connection must end, and drop all that it holds, to free memory.
    pub async fn evicted(&self) {
        self.memory.evicted().await;
    }

    /// Notes a request whose reply may have up to `max_bytes`.
    pub fn expect_reply(&self, max_bytes: usize) {
        let mut awaited = self.awaited.lock();
        awaited.count += 1;
        awaited.max_bytes = awaited.max_bytes.max(max_bytes);
    }

    /// Notes that an [expected](Self::expect_reply) reply cannot be cut to fit.
    pub(crate) fn expect_large_reply(&self, service: Service) {
        self.awaited.lock().large = Some(service);
    }

    /// The service of such a reply, if one may be the next.
    pub(crate) fn large_reply(&self) -> Option<Service> {
        self.awaited.lock().large
    }

    /// A buffer for one large answer to the peer.
    pub(crate) fn send_buffer(&self) -> SendBuffer {
        self.budgets.send_buffers.open(self.memory.clone(), self.host)
    }

    /// Puts a large reply of `bytes` in line for its memory.
    pub(crate) fn reserve(&self, service: Service, bytes: usize) -> Reservation {
        self.budgets.transfers.reserve(self.memory.clone(), self.host.subnet(), service, bytes)
    }

    /// Frees the memory that a `reservation` has been granted. How long the reply takes is then up to the peer.
    pub(crate) fn on_reply_begun(&self, reservation: &Reservation) {
        self.budgets.send_buffers.make_room();
        reservation.on_moving();
    }

    /// Notes, once a second, how many bytes the connection has brought in all.
    pub(crate) fn on_second(&self, total_bytes: u64) {
        let mut speed = self.speed.lock();
        let moved = total_bytes - std::mem::replace(&mut speed.total_bytes, total_bytes);
        speed.best_rate = speed.best_rate.max(moved);
        // Our link may have slowed since, so a rate is reason for one eviction only.
        if self.budgets.transfers.on_second(&self.memory, moved, speed.best_rate) {
            speed.best_rate = 0;
        }
    }

    /// How large the next reply may be. It is zero if none is awaited.
    pub fn max_reply_bytes(&self) -> usize {
        self.awaited.lock().max_bytes
    }

    /// Counts a reply that has come, and says whether it was awaited.
    pub fn take_reply(&self) -> bool {
        let mut awaited = self.awaited.lock();
        match awaited.count {
            0 => return false,
            1 => *awaited = Awaited::default(),
            _ => awaited.count -= 1,
        }
        true
    }

    /// Waits until the address can afford a handshake, and charges it. Waiting rather than refusing
    /// lets an honest node that shares its address with an attacker in along with it.
    pub async fn pay_for_handshake(&self) {
        // Otherwise reconnecting would end the pause that its last message earned.
        while self.is_overdrawn(&self.budgets.messages)
            || self.is_overdrawn(&self.budgets.handshakes)
        {
            sleep(REPAYMENT_INTERVAL).await;
        }
        self.charge(&self.budgets.handshakes, HANDSHAKE_COST + HANDSHAKE_DEPOSIT);
    }

    /// Gives back the deposit of a handshake that has ended in a slot.
    pub fn refund_handshake(&self) {
        self.budgets.handshakes.lock().refund(self.host, HANDSHAKE_DEPOSIT);
    }

    /// Fines the address for a lie, or for an overdrawn allowance.
    pub fn charge_offence(&self) {
        self.charge(&self.budgets.handshakes, OFFENCE_COST);
    }

    /// Charges the processor time of a message of `bytes` that has been read.
    pub fn charge_message(&self, kind: MessageKind, bytes: usize) {
        if kind != MessageKind::AwaitedReply {
            self.charge_time(MESSAGE_COST + BYTE_COST * bytes as u32);
        }
    }

    /// Pauses before the next message is read, if the address is overdrawn.
    pub async fn pace(&self) {
        let cost = std::mem::take(&mut *self.recent_cost.lock());
        let until = Instant::now() + cost * OVERDRAWN_SLOWDOWN;
        while !cost.is_zero() && Instant::now() < until && self.is_overdrawn(&self.budgets.messages)
        {
            sleep_until(until.min(Instant::now() + REPAYMENT_INTERVAL)).await;
        }
    }

    /// Waits until the connection's window has room for a message that is charged as `memory`.
    pub async fn permit(self: &Arc<Self>, kind: MessageKind, memory: Charge) -> Permit {
        let least = if kind == MessageKind::Gossip { WINDOW_BYTES / MAX_WAITING_GOSSIP } else { 0 };
        let bytes = memory.bytes().clamp(least, WINDOW_BYTES) as u32;
        let window = self.window.clone().acquire_many_owned(bytes).await;
        let _window = window.expect("the window is never closed");
        Permit { budget: self.clone(), kind, _memory: memory, _window, _reservation: None }
    }

    fn charge_time(&self, cost: Duration) {
        *self.recent_cost.lock() += cost;
        self.charge(&self.budgets.messages, cost);
    }

    fn charge(&self, budget: &Mutex<CpuBudget>, cost: Duration) {
        budget.lock().charge(self.budgets.started.elapsed(), self.host, cost);
    }

    fn is_overdrawn(&self, budget: &Mutex<CpuBudget>) -> bool {
        budget.lock().is_overdrawn(self.budgets.started.elapsed(), self.host)
    }
}

/// Keeps a message charged to its sender. Hold it for as long as the message waits in a queue.
///
/// A connection is not read while a few megabytes of its messages hold permits, and all permits count
/// toward [`Config::memory_bytes`](crate::Config::memory_bytes). So drop those of a peer that has
/// disconnected, with its messages.
pub struct Permit {
    budget: Arc<PeerBudget>,
    kind: MessageKind,
    _memory: Charge,
    _window: OwnedSemaphorePermit,
    _reservation: Option<Reservation>,
}

impl Permit {
    /// Keeps the `reservation` of a reply until that has been handled. Any other message loses it, since a
    /// peer can make its own requests wait for ever.
    pub(crate) fn keeping(self, reservation: Option<Reservation>) -> Self {
        let reservation = reservation.filter(|_| self.kind == MessageKind::AwaitedReply);
        if let Some(reservation) = &reservation {
            reservation.on_arrived();
        }
        Self { _reservation: reservation, ..self }
    }

    /// Ends the permit, and charges the sender's address for the time that its message `took` to
    /// handle, such as that of checking signatures. A reply that we asked for is free.
    pub fn handled(self, took: Duration) {
        if self.kind != MessageKind::AwaitedReply {
            self.budget.charge_time(took);
        }
    }
}

impl fmt::Debug for Permit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Permit").field("kind", &self.kind).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(budgets: &Arc<Budgets>, subnet: u8) -> Arc<PeerBudget> {
        budgets.open(Host::of([10, 0, subnet, 1].into()))
    }

    async fn time_of(work: impl Future<Output = ()>) -> Duration {
        let start = Instant::now();
        work.await;
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_liar_waits_for_its_next_handshakes_and_no_other_address_does() {
        let budgets = Budgets::new(usize::MAX);
        let ten_lies = async {
            for budget in (0..10).map(|_| open(&budgets, 1)) {
                budget.pay_for_handshake().await;
                budget.charge_offence();
            }
        };
        assert!(time_of(ten_lies).await > Duration::from_secs(2));
        assert_eq!(time_of(open(&budgets, 2).pay_for_handshake()).await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_may_fill_every_slot_at_once_but_be_refused_only_so_often() {
        let budgets = Budgets::new(usize::MAX);
        let handshakes = async |subnet, are_admitted| {
            for budget in (0..150).map(|_| open(&budgets, subnet)) {
                budget.pay_for_handshake().await;
                if are_admitted {
                    budget.refund_handshake();
                }
            }
        };
        assert_eq!(time_of(handshakes(1, true)).await, Duration::ZERO);
        assert!(time_of(handshakes(2, false)).await > Duration::from_secs(4));
    }

    #[tokio::test(start_paused = true)]
    async fn costly_gossip_is_slowed_while_replies_and_cheap_gossip_from_its_address_are_hardly() {
        let budgets = Budgets::new(usize::MAX);
        let handle = async |kind, took| {
            let budget = open(&budgets, 1);
            budget.permit(kind, budget.charge_memory(100)).await.handled(took);
            time_of(budget.pace()).await
        };
        let second = Duration::from_secs(1);
        assert_eq!(handle(MessageKind::AwaitedReply, second).await, Duration::ZERO);
        assert!(handle(MessageKind::Gossip, second).await >= 3 * second);
        open(&budgets, 1).charge_time(second);
        assert!(handle(MessageKind::Gossip, MESSAGE_COST).await < second / 100);
    }
}
