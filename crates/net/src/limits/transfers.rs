//! Large replies take their memory before they are read, and wait for their turn if there is none.
//!
//! A code, a block or an access list cannot be cut to fit. If more of them began than the memory holds, each would
//! evict another and none would end. There is a line for each service, and the first of a line never
//! waits for another line. So blocks do not wait for state.
//!
//! A peer that is faster than all of its line need not wait for it: one such reply may pass the limit. A transfer that
//! has begun is ended only if its line all but stands still, or if it holds up a far faster peer while that place is taken.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use larkspur_queue::Service;
use larkspur_wire::Subnet;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::memory::PeerMemory;

/// A transfer's rate is that of so many seconds, which outlasts a few lost packets in a row.
const JUDGED_SECONDS: usize = 5;

/// A line hardly moves below this many bytes a second, at which the largest code takes ten minutes.
const MIN_RATE: u64 = 14_000;

/// It also hardly moves if one peer that waits has been this many times as fast as all of the line together.
/// Our own link is then not what slows it.
const OUTRUN_FACTOR: u64 = 8;

/// All large replies that are arriving.
pub(super) struct Transfers(Mutex<Table>);

struct Table {
    limit_bytes: usize,
    /// In order of arrival.
    transfers: BTreeMap<u64, Transfer>,
    next_id: u64,
}

struct Transfer {
    peer: Arc<PeerMemory>,
    subnet: Subnet,
    line: Service,
    bytes: usize,
    /// The lowest round goes first. A subnet has one transfer in each.
    round: u64,
    /// The bytes a second at which its start came. A burst can make that far too high.
    first_rate: u64,
    stage: Stage,
    granted: watch::Sender<bool>,
}

enum Stage {
    /// It has no memory yet.
    Waiting {
        /// The most that its connection has moved in a second.
        best_rate: u64,
    },
    /// It has its memory, and waits for us to read it, handle it or drop it.
    WithUs,
    /// It is on the link, with what its connection has moved in each of the last seconds.
    Moving(VecDeque<u64>),
}

impl Transfer {
    fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Waiting { .. })
    }

    /// Its bytes a second, if it has been on the link for long enough to tell.
    fn rate(&self) -> Option<u64> {
        let Stage::Moving(seconds) = &self.stage else { return None };
        (seconds.len() == JUDGED_SECONDS)
            .then(|| seconds.iter().sum::<u64>() / JUDGED_SECONDS as u64)
    }
}

impl Transfers {
    /// Those that are not the first of their line begin only while all stay within `limit_bytes`.
    pub(super) fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Table { limit_bytes, transfers: BTreeMap::new(), next_id: 0 })))
    }

    /// Puts a transfer of `bytes` in its `line`.
    pub(super) fn reserve(
        self: &Arc<Self>,
        peer: Arc<PeerMemory>,
        subnet: Subnet,
        line: Service,
        bytes: usize,
    ) -> Reservation {
        let mut table = self.0.lock();
        let id = table.next_id;
        table.next_id += 1;
        let present = table.waiting(line).map(|(_, it)| it.round).min();
        let of_subnet = table.waiting(line).filter(|(_, it)| it.subnet == subnet);
        let round = of_subnet.map(|(_, it)| it.round).max().or(present).unwrap_or(0) + 1;
        let (sender, granted) = watch::channel(false);
        let stage = Stage::Waiting { best_rate: 0 };
        let transfer =
            Transfer { peer, subnet, line, bytes, round, first_rate: 0, stage, granted: sender };
        table.transfers.insert(id, transfer);
        table.grant();
        Reservation { transfers: self.clone(), id, granted }
    }

    /// What is not reserved.
    pub(super) fn free_bytes(&self) -> usize {
        self.0.lock().free_bytes()
    }

    /// Notes a second in which `peer` has `moved` so many bytes. Returns whether others were evicted for it,
    /// on the strength of its `best_rate`.
    pub(super) fn on_second(&self, peer: &Arc<PeerMemory>, moved: u64, best_rate: u64) -> bool {
        let mut table = self.0.lock();
        let mut waiting = Vec::new();
        for (id, transfer) in &mut table.transfers {
            if !Arc::ptr_eq(&transfer.peer, peer) {
                continue;
            }
            match &mut transfer.stage {
                Stage::Waiting { best_rate: noted } => {
                    *noted = best_rate;
                    waiting.push(*id);
                }
                Stage::WithUs => {}
                Stage::Moving(seconds) => {
                    seconds.push_front(moved);
                    seconds.truncate(JUDGED_SECONDS);
                }
            }
        }
        waiting.into_iter().any(|id| {
            let shown_rate = best_rate.max(table.transfers[&id].first_rate);
            table.is_ready(id)
                && !table.overtake(id, shown_rate)
                && (table.evict_surplus_for(id, shown_rate)
                    || table.evict_hoarders_for(id, best_rate))
        })
    }
}

impl Table {
    fn waiting(&self, line: Service) -> impl Iterator<Item = (&u64, &Transfer)> {
        self.transfers.iter().filter(move |(_, it)| it.line == line && it.is_waiting())
    }

    fn holders(&self, line: Service) -> impl Iterator<Item = (&u64, &Transfer)> {
        self.transfers.iter().filter(move |(_, it)| it.line == line && !it.is_waiting())
    }

    fn held_bytes(&self) -> usize {
        self.transfers.values().filter(|it| !it.is_waiting()).map(|it| it.bytes).sum()
    }

    fn free_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.held_bytes())
    }

    /// Gives memory to all whose turn has come.
    fn grant(&mut self) {
        for service in [Service::Blocks, Service::State] {
            while let Some(id) = self.next_to_begin(service) {
                self.begin(id);
            }
        }
    }

    fn begin(&mut self, id: u64) {
        let transfer = self.transfer(id);
        transfer.stage = Stage::WithUs;
        transfer.granted.send_replace(true);
    }

    /// Those of `line` that wait only for memory. A connection moves one message at a time, so its second waits for its first.
    fn ready(&self, line: Service) -> impl Iterator<Item = (&u64, &Transfer)> {
        let busy = Vec::from_iter(self.holders(line).map(|(_, it)| Arc::as_ptr(&it.peer)));
        self.waiting(line).filter(move |(_, it)| !busy.contains(&Arc::as_ptr(&it.peer)))
    }

    /// The first of `line`, if it has room.
    fn next_to_begin(&self, line: Service) -> Option<u64> {
        let (id, first) = self.ready(line).min_by_key(|(_, it)| it.round)?;
        (self.holders(line).next().is_none() || first.bytes <= self.free_bytes()).then_some(*id)
    }

    fn is_ready(&self, id: u64) -> bool {
        self.ready(self.transfers[&id].line).any(|(ready, _)| *ready == id)
    }

    /// Lets `id` begin beyond the limit, if no other has, and its peer has shown more than the rate of its whole line.
    /// Returns whether it did. A line that all but stands still gets no more memory.
    fn overtake(&mut self, id: u64, shown_rate: u64) -> bool {
        let rates = self.holders(self.transfers[&id].line).map(|(_, it)| it.rate());
        let Some(line_rate) = rates.sum::<Option<u64>>() else { return false };
        let may_overtake =
            self.held_bytes() <= self.limit_bytes && (MIN_RATE..shown_rate).contains(&line_rate);
        if may_overtake {
            self.begin(id);
        }
        may_overtake
    }

    /// If the subnet of `id` has no transfer in its line, evicts the slowest of a subnet that has several, and puts `id`
    /// first, provided that its `shown_rate` is far higher. Returns whether it did. No subnet loses its last one so.
    fn evict_surplus_for(&mut self, id: u64, shown_rate: u64) -> bool {
        let Transfer { line, subnet, .. } = self.transfers[&id];
        let held_by = |subnet| self.holders(line).filter(|(_, it)| it.subnet == subnet).count();
        let is_making_room = self.holders(line).any(|(_, it)| it.peer.is_evicted());
        if held_by(subnet) > 0 || is_making_room {
            return false;
        }
        let surplus = self.holders(line).filter(|(_, it)| held_by(it.subnet) > 1);
        let slowest = surplus.filter_map(|(id, it)| Some((it.rate()?, *id))).min();
        let outrun = slowest.filter(|(rate, _)| *rate < needed_rate(shown_rate));
        let Some((_, slowest)) = outrun else { return false };
        self.evict(slowest);
        self.transfer(id).round = 0;
        true
    }

    fn evict(&mut self, id: u64) {
        let transfer = self.transfer(id);
        transfer.peer.evict();
        transfer.stage = Stage::WithUs;
    }

    /// If the line of `id` hardly moves, and nobody in it has been faster than `best_rate`, evicts the slowest
    /// to make room for `id`, and puts that first. Returns whether it did.
    fn evict_hoarders_for(&mut self, id: u64, best_rate: u64) -> bool {
        let Transfer { line, bytes, .. } = self.transfers[&id];
        let is_faster = |(_, it): (_, &Transfer)| match it.stage {
            Stage::Waiting { best_rate: its } => needed_rate(its) > needed_rate(best_rate),
            Stage::WithUs | Stage::Moving(_) => false,
        };
        let rates = self.holders(line).map(|(id, it)| Some((it.rate()?, *id)));
        let Some(mut rates) = rates.collect::<Option<Vec<_>>>() else { return false };
        let line_rate: u64 = rates.iter().map(|(rate, _)| rate).sum();
        if line_rate >= needed_rate(best_rate) || self.ready(line).any(is_faster) {
            return false;
        }
        if needed_rate(best_rate) > MIN_RATE {
            self.transfer(id).round = 0;
        }
        rates.sort_unstable();
        // One that outruns the others needs only the place beyond the limit.
        let mut held_bytes = self.held_bytes() + if line_rate < MIN_RATE { bytes } else { 0 };
        for (_, slowest) in rates {
            self.evict(slowest);
            held_bytes -= self.transfers[&slowest].bytes;
            if held_bytes <= self.limit_bytes {
                break;
            }
        }
        true
    }

    fn transfer(&mut self, id: u64) -> &mut Transfer {
        self.transfers.get_mut(&id).expect("a transfer is listed as long as its reservation lives")
    }
}

/// The rate below which a line hardly moves, for a peer with `best_rate` that waits in it.
fn needed_rate(best_rate: u64) -> u64 {
    MIN_RATE.max(best_rate / OUTRUN_FACTOR)
}

/// A large message's place in its line, and then its memory. It lasts until it is dropped.
pub(crate) struct Reservation {
    transfers: Arc<Transfers>,
    id: u64,
    granted: watch::Receiver<bool>,
}

impl Reservation {
    /// Whether the message may begin.
    pub(crate) fn is_granted(&self) -> bool {
        *self.granted.borrow()
    }

    /// Returns once it may.
    pub(crate) async fn granted(&self) {
        drop(self.granted.clone().wait_for(|is_granted| *is_granted).await);
    }

    /// Notes that the first `bytes` of the message have come in `time`.
    pub(crate) fn on_started(&self, bytes: usize, time: Duration) {
        let rate = (bytes as f64 / time.as_secs_f64()) as u64;
        self.transfers.0.lock().transfer(self.id).first_rate = rate;
    }

    /// Notes that it is now up to the peer how long the message takes.
    pub(super) fn on_moving(&self) {
        self.transfers.0.lock().transfer(self.id).stage = Stage::Moving(VecDeque::new());
    }

    /// Notes that the message has been handed to the network's owner.
    pub(super) fn on_arrived(&self) {
        self.transfers.0.lock().transfer(self.id).stage = Stage::WithUs;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut table = self.transfers.0.lock();
        table.transfers.remove(&self.id);
        table.grant();
    }
}

#[cfg(test)]
mod tests {
    use larkspur_wire::Host;

    use super::super::memory::MemoryBudget;
    use super::*;

    const MB: usize = 1_000_000;
    const STATE: Service = Service::State;

    struct Peer {
        memory: Arc<PeerMemory>,
        reservation: Reservation,
    }

    /// A new connection with a transfer of 8 MB, which begins if it may.
    fn ask(transfers: &Arc<Transfers>, subnet: u8, line: Service) -> Peer {
        let host = Host::of([10, 0, subnet, 1].into());
        let memory = MemoryBudget::new(usize::MAX).open(host);
        let reservation = transfers.reserve(memory.clone(), host.subnet(), line, 8 * MB);
        if reservation.is_granted() {
            reservation.on_moving();
        }
        Peer { memory, reservation }
    }

    /// Which of two transfers at `rates` are evicted in a minute, while a peer with `best_rate` waits.
    fn evicted(rates: [u64; 2], best_rate: Option<u64>) -> [bool; 2] {
        evicted_of([1, 2], rates, best_rate)
    }

    fn evicted_of(subnets: [u8; 2], rates: [u64; 2], best_rate: Option<u64>) -> [bool; 2] {
        let transfers = Transfers::new(20 * MB);
        let holders = subnets.map(|subnet| ask(&transfers, subnet, STATE));
        let waiter = best_rate.map(|rate| (ask(&transfers, 3, STATE), rate));
        for _ in 0..60 {
            for (holder, rate) in holders.iter().zip(rates) {
                transfers.on_second(&holder.memory, rate, rate);
            }
            if let Some((waiter, rate)) = &waiter {
                transfers.on_second(&waiter.memory, 0, *rate);
            }
        }
        holders.map(|holder| holder.memory.is_evicted())
    }

    #[test]
    fn transfers_that_share_a_thin_link_or_keep_nobody_waiting_are_left_alone() {
        assert_eq!(evicted([10_000, 10_000], Some(100_000)), [false, false]);
        assert_eq!(evicted([0, 250_000], Some(250_000)), [false, false]);
        assert_eq!(evicted([0, 0], None), [false, false]);
    }

    #[test]
    fn the_slowest_makes_way_if_its_line_trickles() {
        assert_eq!(evicted([100, 0], Some(0)), [false, true]);
    }

    #[test]
    fn a_subnet_that_holds_a_whole_line_makes_way_for_another_but_not_for_itself() {
        assert_eq!(evicted_of([1, 1], [20_000, 10_000], Some(0)), [false, true]);
        assert_eq!(evicted_of([3, 3], [20_000, 10_000], Some(0)), [false, false]);
    }

    /// Lets ten seconds pass, in which each peer that has its memory moves at its rate, and each other has shown that.
    fn pass_time(transfers: &Transfers, peers: &[(&Peer, u64)]) {
        for (peer, rate) in peers.iter().cycle().take(10 * peers.len()) {
            let moved = if peer.reservation.is_granted() { *rate } else { 0 };
            transfers.on_second(&peer.memory, moved, *rate);
        }
    }

    #[test]
    fn a_fast_peer_overtakes_slow_transfers_and_ends_none() {
        let transfers = Transfers::new(20 * MB);
        let [a, b, slow, fast] = [1, 2, 3, 4].map(|subnet| ask(&transfers, subnet, STATE));
        pass_time(
            &transfers,
            &[(&a, 125_000), (&b, 130_000), (&slow, 140_000), (&fast, 12_500_000)],
        );
        assert!(fast.reservation.is_granted() && !slow.reservation.is_granted());
        assert!(!a.memory.is_evicted() && !b.memory.is_evicted());
    }

    #[test]
    fn the_slowest_makes_way_for_a_far_faster_peer_if_one_that_overtook_has_become_slow() {
        let transfers = Transfers::new(20 * MB);
        let [a, b, sly, fast] = [1, 2, 3, 4].map(|subnet| ask(&transfers, subnet, STATE));
        sly.reservation.on_started(MB, Duration::from_secs(1));
        pass_time(&transfers, &[(&a, 20_000), (&b, 30_000), (&sly, 0)]);
        assert!(sly.reservation.is_granted());
        sly.reservation.on_moving();
        pass_time(&transfers, &[(&a, 20_000), (&b, 30_000), (&sly, 100), (&fast, 1_000_000)]);
        assert!(sly.memory.is_evicted() && !fast.reservation.is_granted());
        drop(sly);
        pass_time(&transfers, &[(&a, 20_000), (&b, 30_000), (&fast, 1_000_000)]);
        assert!(fast.reservation.is_granted() && !a.memory.is_evicted() && !b.memory.is_evicted());
    }

    #[test]
    fn a_reply_that_waits_for_us_costs_its_peer_nothing() {
        let transfers = Transfers::new(10 * MB);
        let peers = [1, 2].map(|subnet| ask(&transfers, subnet, STATE));
        peers[0].reservation.on_arrived();
        for peer in peers.iter().cycle().take(100) {
            assert!(!transfers.on_second(&peer.memory, 0, 0));
        }
    }

    #[test]
    fn state_holds_up_no_block() {
        let transfers = Transfers::new(20 * MB);
        let state = [1, 2, 3].map(|subnet| ask(&transfers, subnet, STATE));
        assert!(!state[2].reservation.is_granted());
        assert!(ask(&transfers, 4, Service::Blocks).reservation.is_granted());
    }

    #[test]
    fn a_slow_peer_is_not_evicted_for_its_own_next_answer() {
        let transfers = Transfers::new(100 * MB);
        let peer = ask(&transfers, 1, STATE);
        let subnet = Host::of([10, 0, 1, 1].into()).subnet();
        let _next = transfers.reserve(peer.memory.clone(), subnet, STATE, MB);
        for _ in 0..60 {
            transfers.on_second(&peer.memory, 5000, 1_000_000);
        }
        assert!(!peer.memory.is_evicted());
    }

    #[test]
    fn subnets_take_turns() {
        let transfers = Transfers::new(10 * MB);
        let mut crowd = VecDeque::from_iter((0..50).map(|_| ask(&transfers, 1, STATE)));
        let other = ask(&transfers, 2, STATE);
        for _ in 0..3 {
            assert!(crowd.pop_front().unwrap().reservation.is_granted());
        }
        assert!(other.reservation.is_granted());
    }

    #[test]
    fn a_connection_has_memory_for_one_answer_at_a_time() {
        let transfers = Transfers::new(100 * MB);
        let Peer { memory, reservation: first } = ask(&transfers, 1, STATE);
        let subnet = Host::of([10, 0, 1, 1].into()).subnet();
        let second = transfers.reserve(memory, subnet, STATE, MB);
        assert!(!second.is_granted() && ask(&transfers, 1, STATE).reservation.is_granted());
        drop(first);
        assert!(second.is_granted());
    }
}
