//! What is kept of the large answers that are being sent.
//!
//! A code, a block or an access list cannot be cut to fit, and a slow peer needs minutes to read one. But it can be
//! made again. So all such answers share a fixed amount of memory, and when that is full, the one that has most
//! forgets its end. None waits for another, and no peer is dropped for its pace.
//!
//! Many peers often want the same item. What their answers have in common is kept once, and each is charged its part.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use larkspur_wire::Host;
use parking_lot::Mutex;

use super::memory::{Charge, PeerMemory};
use super::slices::{self, SLICE_BYTES, Slice, Slices};
use super::transfers::Transfers;
use crate::census::Census;
use crate::rlpx::Unsealed;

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
    slices: Slices,
}

struct Entry {
    peer: Arc<PeerMemory>,
    host: Host,
    /// The answer, until the connection has sent what is before it.
    unsealed: Option<Unsealed>,
    /// After that, its next bytes.
    slices: VecDeque<Arc<Slice>>,
    /// Whether the connection has a slice of its own, encrypted.
    is_writing: bool,
    charged_bytes: usize,
    charge: Option<Charge>,
}

impl Entry {
    /// What it has apart from its `slices`.
    fn own_bytes(&self) -> usize {
        self.unsealed.as_ref().map_or(0, Unsealed::memory_bytes)
            + usize::from(self.is_writing) * SLICE_BYTES
    }

    fn bytes(&self) -> usize {
        self.own_bytes() + self.slices.len() * SLICE_BYTES
    }

    fn can_shrink(&self) -> bool {
        self.unsealed.is_some() || self.bytes() > SLICE_BYTES
    }

    /// Forgets an eighth of its slices, so that few steps make room for the largest answer.
    fn shrink(&mut self, all: &mut Slices) {
        self.unsealed = None;
        self.truncate(self.slices.len() * 7 / 8, all);
    }

    fn truncate(&mut self, count: usize, all: &mut Slices) {
        for slice in self.slices.drain(count..) {
            all.release(slice);
        }
    }

    /// Ends its charge unless that is for `bytes`. [`charge`](Self::charge) must follow.
    fn reprice(&mut self, bytes: usize) {
        if std::mem::replace(&mut self.charged_bytes, bytes) != bytes {
            self.charge = None;
        }
    }

    fn charge(&mut self) {
        self.charge.get_or_insert_with(|| self.peer.charge(self.charged_bytes));
    }
}

impl Table {
    fn entry(&mut self, id: u64) -> (&mut Entry, &mut Slices) {
        (
            self.entries.get_mut(&id).expect("a buffer is listed as long as it lives"),
            &mut self.slices,
        )
    }

    /// Shrinks the largest buffer of the host and the subnet that have most, until all are within `limit_bytes`.
    /// They are charged only then, so that they get nobody evicted.
    fn shrink_to(&mut self, limit_bytes: usize) {
        while self.slices.bytes() + self.entries.values().map(Entry::own_bytes).sum::<usize>()
            > limit_bytes
        {
            let mut census = Census::default();
            self.entries.values().for_each(|it| census.add(it.host, it.bytes() as u64));
            let candidates = self.entries.values_mut().filter(|it| it.can_shrink());
            let largest = candidates.max_by_key(|it| (census.share(it.host), it.bytes()));
            let Some(largest) = largest else { break };
            largest.shrink(&mut self.slices);
        }
        for entry in self.entries.values_mut() {
            entry
                .reprice(entry.own_bytes() + entry.slices.iter().map(slices::share).sum::<usize>());
        }
        self.entries.values_mut().for_each(Entry::charge);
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
        let entry = Entry {
            peer,
            host,
            unsealed: None,
            slices: VecDeque::new(),
            is_writing: false,
            charged_bytes: 0,
            charge: None,
        };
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
        self.change(|entry, _| entry.unsealed = Some(answer));
    }

    /// The answer, unless it has been forgotten.
    pub(crate) fn take_unsealed(&self) -> Option<Unsealed> {
        self.change(|entry, _| entry.unsealed.take())
    }

    /// Keeps as much of the start of `unsent` as there is room for.
    pub(crate) fn fill(&self, unsent: &[u8]) {
        let slices = slices::cut(unsent);
        self.change(|entry, all| entry.slices.extend(slices.into_iter().map(|it| all.add(it))));
    }

    /// The bytes to write next, unless it has run out. They count as kept until the next call.
    pub(crate) fn take_slice(&self) -> Option<Vec<u8>> {
        let mut table = self.buffers.table.lock();
        let (entry, all) = table.entry(self.id);
        let mut shared_bytes = entry.charged_bytes - entry.own_bytes();
        let bytes = entry.slices.pop_front().map(|slice| {
            let bytes = slice.bytes.clone();
            // It pays on for a slice that others still have, until all are charged anew.
            shared_bytes = shared_bytes.saturating_sub(all.release(slice));
            bytes
        });
        entry.is_writing = bytes.is_some();
        entry.reprice(entry.own_bytes() + shared_bytes);
        entry.charge();
        bytes
    }

    fn change<T>(&self, change: impl FnOnce(&mut Entry, &mut Slices) -> T) -> T {
        let limit_bytes = self.buffers.limit_bytes();
        let mut table = self.buffers.table.lock();
        let (entry, all) = table.entry(self.id);
        let result = change(entry, all);
        table.shrink_to(limit_bytes);
        result
    }
}

impl Drop for SendBuffer {
    fn drop(&mut self) {
        self.change(|entry, all| entry.truncate(0, all));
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
        buffer.fill(&noise());
        buffer
    }

    fn noise() -> Vec<u8> {
        let mut bytes = vec![0; 2 * MIB];
        rand::fill(&mut bytes[..]);
        bytes
    }

    fn kept(buffer: &SendBuffer) -> usize {
        let mut table = buffer.buffers.table.lock();
        let (entry, _) = table.entry(buffer.id);
        assert!(!entry.peer.is_evicted());
        entry.bytes()
    }

    #[test]
    fn a_crowd_in_one_subnet_leaves_another_its_share_and_keeps_a_slice_each() {
        let budgets = Budgets::new(10 * MIB);
        let other = filled(&budgets, 1);
        let crowd = Vec::from_iter((0..50).map(|_| filled(&budgets, 2)));
        assert_eq!(kept(&other), 2 * MIB);
        assert!(crowd.iter().map(kept).sum::<usize>() <= 3 * MIB);
        assert!(crowd.iter().all(|it| it.take_slice().is_some()));
    }

    #[test]
    fn readers_of_one_item_are_charged_for_it_once_however_they_read_and_leave() {
        let (budgets, item) = (Budgets::new(10 * MIB), noise());
        let open = |subnet| budgets.open(Host::of([10, 0, subnet, 1].into())).send_buffer();
        let mut readers = Vec::from_iter((0..8).map(open));
        let buffers = readers[0].buffers.clone();
        readers.iter().for_each(|it| it.fill(&item));
        let check = || {
            let table = buffers.table.lock();
            let charged: usize = table.entries.values().map(|it| it.charged_bytes).sum();
            assert!((table.slices.bytes()..3 * MIB).contains(&charged), "{charged}");
        };
        while let Some(reader) = readers.pop() {
            for part in item.chunks(SLICE_BYTES).take(60 - 8 * readers.len()) {
                check();
                assert!(reader.take_slice().unwrap() == part);
            }
        }
        assert_eq!(buffers.table.lock().slices.bytes(), 0);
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
