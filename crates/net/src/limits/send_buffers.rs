//! What is kept of the large answers that are being sent.
//!
//! A code, a block or an access list cannot be cut to fit, and a slow peer needs minutes to read one. But it can be
//! made again. So all such answers share a fixed amount of memory, and when that is full, the one that has most
//! forgets its end. None waits for another, and no peer is dropped for its pace.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use larkspur_wire::Host;
use parking_lot::Mutex;

use super::memory::{Charge, PeerMemory};
use super::transfers::Transfers;
use crate::census::Census;
use crate::rlpx::Unsealed;

/// A frame is kept and forgotten in slices of this size. It is the least that a socket is let hold unsent.
const SLICE_BYTES: usize = 32 << 10;

/// The buffers of all connections.
pub(super) struct SendBuffers {
    /// The buffers have the memory that arriving answers leave, since those cannot give any back.
    arriving: Arc<Transfers>,
    least_bytes: usize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    entries: BTreeMap<u64, Entry>,
    next_id: u64,
}

struct Entry {
    peer: Arc<PeerMemory>,
    host: Host,
    /// The answer, until the connection has sent what is before it.
    unsealed: Option<Unsealed>,
    /// After that, the next bytes of its frame. The first slice is being written.
    slices: VecDeque<Bytes>,
    charge: Option<Charge>,
}

impl Entry {
    fn bytes(&self) -> usize {
        self.unsealed.as_ref().map_or(0, Unsealed::memory_bytes) + self.slices.len() * SLICE_BYTES
    }

    fn can_shrink(&self) -> bool {
        self.unsealed.is_some() || self.slices.len() > 1
    }

    /// Forgets an eighth of its slices, so that few steps make room for the largest answer.
    fn shrink(&mut self) {
        self.unsealed = None;
        self.slices.truncate(self.slices.len() * 7 / 8);
    }

    fn recharge(&mut self) {
        self.charge = None;
        self.charge = Some(self.peer.charge(self.bytes()));
    }
}

impl Table {
    fn entry(&mut self, id: u64) -> &mut Entry {
        self.entries.get_mut(&id).expect("a buffer is listed as long as it lives")
    }

    /// Shrinks the largest buffer of the host and the subnet that have most, until all are within `limit_bytes`.
    fn shrink_to(&mut self, limit_bytes: usize) {
        while self.entries.values().map(Entry::bytes).sum::<usize>() > limit_bytes {
            let mut census = Census::default();
            self.entries.values().for_each(|it| census.add(it.host, it.bytes() as u64));
            let candidates = self.entries.values_mut().filter(|it| it.can_shrink());
            let largest = candidates.max_by_key(|it| (census.share(it.host), it.bytes()));
            let Some(largest) = largest else { return };
            largest.shrink();
            if largest.charge.is_some() {
                largest.recharge();
            }
        }
    }
}

impl SendBuffers {
    /// Buffers that together may always have `least_bytes`.
    pub(super) fn new(arriving: Arc<Transfers>, least_bytes: usize) -> Arc<Self> {
        Arc::new(Self { arriving, least_bytes, table: Mutex::default() })
    }

    /// An empty buffer for one answer to `peer`.
    pub(super) fn open(self: &Arc<Self>, peer: Arc<PeerMemory>, host: Host) -> SendBuffer {
        let mut table = self.table.lock();
        let id = table.next_id;
        table.next_id += 1;
        let entry = Entry { peer, host, unsealed: None, slices: VecDeque::new(), charge: None };
        table.entries.insert(id, entry);
        SendBuffer { buffers: self.clone(), id }
    }

    /// Gives up what arriving answers have reserved.
    pub(super) fn make_room(&self) {
        let limit_bytes = self.limit_bytes();
        self.table.lock().shrink_to(limit_bytes);
    }

    fn limit_bytes(&self) -> usize {
        self.arriving.free_bytes().max(self.least_bytes)
    }
}

/// What is kept of one large answer. All but its next slice can be taken from it at any time.
pub(crate) struct SendBuffer {
    buffers: Arc<SendBuffers>,
    id: u64,
}

impl SendBuffer {
    /// Keeps the answer until it can be sealed, if there is room.
    pub(crate) fn keep_unsealed(&self, answer: Unsealed) {
        self.change(|entry| entry.unsealed = Some(answer));
    }

    /// The answer, unless it has been forgotten.
    pub(crate) fn take_unsealed(&self) -> Option<Unsealed> {
        self.change(|entry| entry.unsealed.take())
    }

    /// Keeps as much of the start of `unsent` as there is room for.
    pub(crate) fn fill(&self, unsent: &[u8]) {
        let slices = unsent.chunks(SLICE_BYTES).map(Bytes::copy_from_slice).collect();
        self.change(|entry| entry.slices = slices);
    }

    /// The bytes to write next, unless it has run out.
    pub(crate) fn next_slice(&self) -> Option<Bytes> {
        self.buffers.table.lock().entry(self.id).slices.front().cloned()
    }

    /// Notes that the socket has taken those.
    pub(crate) fn on_written(&self) {
        let mut table = self.buffers.table.lock();
        let entry = table.entry(self.id);
        entry.slices.pop_front();
        entry.recharge();
    }

    /// The buffer is charged only once room has been made, so that it gets nobody evicted.
    fn change<T>(&self, change: impl FnOnce(&mut Entry) -> T) -> T {
        let limit_bytes = self.buffers.limit_bytes();
        let mut table = self.buffers.table.lock();
        table.entry(self.id).charge = None;
        let result = change(table.entry(self.id));
        table.shrink_to(limit_bytes);
        table.entry(self.id).recharge();
        result
    }
}

impl Drop for SendBuffer {
    fn drop(&mut self) {
        self.buffers.table.lock().entries.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use larkspur_queue::Service;

    use super::*;
    use crate::limits::Budgets;

    const MIB: usize = 1 << 20;

    fn filled(budgets: &Arc<Budgets>, subnet: u8) -> SendBuffer {
        let buffer = budgets.open(Host::of([10, 0, subnet, 1].into())).send_buffer();
        buffer.fill(&vec![0; 2 * MIB]);
        buffer
    }

    fn kept(buffer: &SendBuffer) -> usize {
        let mut table = buffer.buffers.table.lock();
        assert!(!table.entry(buffer.id).peer.is_evicted());
        table.entry(buffer.id).bytes()
    }

    #[test]
    fn a_crowd_in_one_subnet_leaves_another_its_share_and_keeps_a_slice_each() {
        let budgets = Budgets::new(10 * MIB);
        let other = filled(&budgets, 1);
        let crowd = Vec::from_iter((0..50).map(|_| filled(&budgets, 2)));
        assert_eq!(kept(&other), 2 * MIB);
        assert!(crowd.iter().map(kept).sum::<usize>() <= 3 * MIB);
        assert!(crowd.iter().all(|it| it.next_slice().is_some()));
    }

    #[test]
    fn answers_that_are_being_sent_make_room_for_one_that_arrives() {
        let budgets = Budgets::new(8 * MIB);
        let sent = [1, 2].map(|subnet| filled(&budgets, subnet));
        let server = budgets.open(Host::of([10, 0, 3, 1].into()));
        let reservation = server.reserve(Service::Blocks, 5 * MIB);
        server.on_reply_begun(&reservation);
        let _memory = server.charge_memory(5 * MIB);
        assert!(sent.iter().map(kept).sum::<usize>() <= MIB);
    }
}
