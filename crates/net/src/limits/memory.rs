//! One limit on the memory of all messages: those that are arriving, those that wait for the
//! network's owner, and those that wait to be sent.
//!
//! Only [large answers](super::transfers) queue for room, or a few peers that never finish a message could hold up all the others.
//! Past the limit a connection is evicted: the heaviest of the heaviest host of the heaviest subnet. Weight
//! is bytes multiplied by how long they have been held. An honest peer's bytes are few and soon
//! gone, so it outweighs neither a flood nor many small hoards that are spread over many subnets.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_wire::Host;
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio::time::Instant;

use crate::census::Census;

/// What a message takes beside its payload, so that empty messages are bounded too.
const OVERHEAD_BYTES: usize = 128;

/// Bytes count as this old when they are charged. Otherwise a sudden flood would weigh nothing.
const INITIAL_AGE_MS: u128 = 1000;

/// One answer may take this share of the free memory. Several are made at once, on different threads.
const ANSWERS_IN_FREE_MEMORY: usize = 16;

pub(super) struct MemoryBudget {
    limit_bytes: usize,
    ledger: Mutex<Ledger>,
    freed: Notify,
    started: Instant,
}

#[derive(Default)]
struct Ledger {
    /// In order of opening, so that a tie is always decided the same way.
    entries: BTreeMap<u64, Entry>,
    next_id: u64,
    bytes: usize,
    /// The part of `bytes` that belongs to evicted connections, and so is about to be freed.
    evicted_bytes: usize,
}

/// What one connection holds. It lasts until the last of those bytes is freed.
struct Entry {
    host: Host,
    bytes: usize,
    /// The sum over those bytes of the time at which each was charged.
    charged_at_ms: u128,
    evicted: Arc<SetOnce<()>>,
}

impl Entry {
    fn weight(&self, now_ms: u128) -> u64 {
        (self.bytes as u128 * (now_ms + INITIAL_AGE_MS) - self.charged_at_ms) as u64
    }
}

impl Ledger {
    /// Evicts connections until the others are within `limit_bytes`.
    fn evict(&mut self, limit_bytes: usize, now_ms: u128) {
        while self.bytes - self.evicted_bytes > limit_bytes {
            let live = || self.entries.values().filter(|entry| !entry.evicted.initialized());
            let mut census = Census::default();
            live().for_each(|entry| census.add(entry.host, entry.weight(now_ms)));
            let heaviest = live()
                .max_by_key(|entry| (census.share(entry.host), entry.weight(now_ms)))
                .expect("somebody holds the bytes");
            heaviest.evicted.set(()).expect("it is live");
            self.evicted_bytes += heaviest.bytes;
        }
    }
}

impl MemoryBudget {
    pub(super) fn new(limit_bytes: usize) -> Arc<Self> {
        let ledger = Mutex::default();
        let freed = Notify::new();
        Arc::new(Self { limit_bytes, ledger, freed, started: Instant::now() })
    }

    /// How large an answer may be now, so that answers which are not read seldom get anyone evicted.
    /// They are given half of the limit. Each of `max_peers` may always have an equal share of that.
    pub(super) fn max_answer_bytes(&self, max_peers: usize) -> usize {
        let for_answers = self.limit_bytes / 2;
        let free = for_answers.saturating_sub(self.ledger.lock().bytes);
        (free / ANSWERS_IN_FREE_MEMORY).max(for_answers / max_peers.max(1))
    }

    /// Whether so little is in use that peers may have two answers each.
    pub(super) fn has_spare(&self) -> bool {
        self.ledger.lock().bytes < self.limit_bytes / 16
    }

    /// Opens the account of a connection with `host`.
    pub(super) fn open(self: &Arc<Self>, host: Host) -> Arc<PeerMemory> {
        let mut ledger = self.ledger.lock();
        let evicted = Arc::<SetOnce<()>>::default();
        let id = ledger.next_id;
        ledger.next_id += 1;
        let entry = Entry { host, bytes: 0, charged_at_ms: 0, evicted: evicted.clone() };
        ledger.entries.insert(id, entry);
        Arc::new(PeerMemory { budget: self.clone(), id, evicted })
    }
}

/// One connection's part of the budget.
pub(super) struct PeerMemory {
    budget: Arc<MemoryBudget>,
    id: u64,
    evicted: Arc<SetOnce<()>>,
}

impl PeerMemory {
    /// Charges a message of `payload_bytes`. If that passes the limit somebody is evicted, who may
    /// be this connection.
    pub(super) fn charge(self: &Arc<Self>, payload_bytes: usize) -> Charge {
        let mut charge = Charge { peer: self.clone(), bytes: 0, charged_at_ms: 0 };
        charge.grow_to(payload_bytes);
        charge
    }

    /// Waits until evicted connections have freed enough for the total to be within the limit.
    pub(super) async fn within_limit(&self) {
        loop {
            let freed = self.budget.freed.notified();
            if self.budget.ledger.lock().bytes <= self.budget.limit_bytes {
                return;
            }
            freed.await;
        }
    }

    /// Evicts this connection, whatever it weighs.
    pub(super) fn evict(&self) {
        let mut ledger = self.budget.ledger.lock();
        if self.evicted.set(()).is_ok() {
            ledger.evicted_bytes += ledger.entries[&self.id].bytes;
        }
    }

    pub(super) fn is_evicted(&self) -> bool {
        self.evicted.initialized()
    }

    /// Returns once this connection has been evicted. It must then drop all that it holds.
    pub(super) async fn evicted(&self) {
        self.evicted.wait().await;
    }
}

impl Drop for PeerMemory {
    fn drop(&mut self) {
        let entry = self.budget.ledger.lock().entries.remove(&self.id);
        assert!(entry.is_some_and(|entry| entry.bytes == 0));
    }
}

/// The memory of one message. It counts until it is dropped.
pub struct Charge {
    peer: Arc<PeerMemory>,
    bytes: usize,
    charged_at_ms: u128,
}

impl Charge {
    /// The message's size with its overhead.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Raises it to cover `payload_bytes`, as when a message has been decompressed.
    pub(crate) fn grow_to(&mut self, payload_bytes: usize) {
        let more = (payload_bytes + OVERHEAD_BYTES).saturating_sub(self.bytes);
        if more == 0 {
            return;
        }
        let budget = &self.peer.budget;
        let mut ledger = budget.ledger.lock();
        let now_ms = budget.started.elapsed().as_millis();
        let entry = ledger.entries.get_mut(&self.peer.id).expect("the connection is open");
        entry.bytes += more;
        entry.charged_at_ms += more as u128 * now_ms;
        self.bytes += more;
        self.charged_at_ms += more as u128 * now_ms;
        ledger.bytes += more;
        if self.peer.evicted.initialized() {
            ledger.evicted_bytes += more;
        }
        ledger.evict(budget.limit_bytes, now_ms);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let budget = &self.peer.budget;
        let mut ledger = budget.ledger.lock();
        let was_over = ledger.bytes > budget.limit_bytes;
        let entry = ledger.entries.get_mut(&self.peer.id).expect("the connection is open");
        entry.bytes -= self.bytes;
        entry.charged_at_ms -= self.charged_at_ms;
        ledger.bytes -= self.bytes;
        if self.peer.evicted.initialized() {
            ledger.evicted_bytes -= self.bytes;
        }
        if was_over && ledger.bytes <= budget.limit_bytes {
            budget.freed.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{advance, timeout};

    use super::*;

    const MB: usize = 1_000_000;

    fn hold(budget: &Arc<MemoryBudget>, ip: [u8; 4], bytes: usize) -> Charge {
        budget.open(Host::of(ip.into())).charge(bytes)
    }

    fn is_evicted(charge: &Charge) -> bool {
        charge.peer.is_evicted()
    }

    #[test]
    fn one_address_may_have_all_the_memory_while_nobody_else_wants_it() {
        let budget = MemoryBudget::new(101 * MB);
        let charges: Vec<_> = (0..100).map(|_| hold(&budget, [10, 0, 0, 1], MB)).collect();
        assert!(!charges.iter().any(is_evicted));
    }

    #[test]
    fn answers_shrink_to_an_equal_share_as_memory_fills_however_few_peers_fill_it() {
        let budget = MemoryBudget::new(64 * MB);
        assert_eq!(budget.max_answer_bytes(100), 2 * MB);
        let _unread = hold(&budget, [10, 0, 0, 1], 30 * MB);
        assert_eq!(budget.max_answer_bytes(100), 320_000);
    }

    #[test]
    fn many_small_connections_of_one_subnet_are_evicted_before_a_large_one_of_another() {
        let budget = MemoryBudget::new(20 * MB);
        let honest = hold(&budget, [10, 0, 0, 1], 8 * MB);
        let flood: Vec<_> = (0..200).map(|n| hold(&budget, [10, 0, 1, n], MB)).collect();
        assert!(!is_evicted(&honest));
        assert_eq!(flood.iter().filter(|charge| !is_evicted(charge)).count(), 11);
    }

    #[tokio::test(start_paused = true)]
    async fn small_hoards_in_many_subnets_are_evicted_before_a_large_new_reply() {
        let budget = MemoryBudget::new(101 * MB);
        let hoards: Vec<_> = (0..100).map(|n| hold(&budget, [10, 1, n, 1], MB)).collect();
        advance(Duration::from_secs(10)).await;
        assert!(!is_evicted(&hold(&budget, [10, 0, 0, 1], 8 * MB)));
        assert!(hoards.iter().any(is_evicted));
    }

    #[tokio::test(start_paused = true)]
    async fn what_a_closed_connection_left_behind_counts_until_it_is_freed() {
        let budget = MemoryBudget::new(10 * MB);
        let left_behind = hold(&budget, [10, 0, 1, 1], 9 * MB);
        let next = hold(&budget, [10, 0, 0, 1], 2 * MB);
        assert!(timeout(Duration::from_secs(60), next.peer.within_limit()).await.is_err());
        tokio::join!(next.peer.within_limit(), async { drop(left_behind) });
        drop(next);
        let ledger = budget.ledger.lock();
        assert_eq!((ledger.entries.len(), ledger.bytes, ledger.evicted_bytes), (0, 0, 0));
    }
}
