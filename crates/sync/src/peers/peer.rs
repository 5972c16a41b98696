//! One connected peer.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::{Allowance, Baseline, Reputation, Subnet};

mod fellow;

use super::admission::{Admission, Wanted};
use super::arrival::Arrival;
use super::conduct::{Conduct, PATIENCE};
use super::holdings::Holdings;
use super::pace::Pace;
use crate::crowd::Stock;
use crate::ewma::Ewma;
use crate::task::Capacity;

/// A snap/1 peer is not useless for refusing fresh roots up to this many after the last that it served.
/// That many are fresh by default.
const MAX_AWAITED_ROOTS: u64 = 8;

/// Our unused prefetches may take this share of a peer's allowance. The rest is for its own mishaps.
const SPARE_ALLOWANCE_SHARE: f64 = 0.75;

/// What is known of a peer as soon as it has connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection {
    /// Whether it speaks lark/1 as well as snap/1.
    pub lark: bool,
    /// The subnet of its address. Identities are free and addresses are not, so this is the unit in
    /// which chances and votes are shared out.
    pub subnet: Subnet,
    /// Whether we dialled it. Anyone can arrange to dial us.
    pub dialled: bool,
}

/// What a peer says that it holds, how fast it has been, and how it has behaved.
#[derive(Debug)]
pub(crate) struct Peer {
    connection: Connection,
    connected_at: Duration,
    holdings: Holdings,
    /// Present once it has sent a `Have`.
    stock: Option<Arc<Stock>>,
    /// Until when it is taken to have no piece that we lack.
    searched_until: Duration,
    /// Whether it can be asked for access lists.
    serves_lists: bool,
    /// Whether it speaks snap/2 in place of snap/1, and so sends trie nodes only in the proofs of ranges.
    speaks_snap_2: bool,
    speaks_lark_3: bool,
    pace: Pace,
    admission: Admission,
    arrival: Arrival,
    conduct: Conduct,
    /// The size of its answers that have proved something new.
    delivered_bytes: u64,
    delivered_at: Option<Duration>,
    /// When it last sent ranges or code.
    piece_at: Option<Duration>,
    /// The seconds that it takes for a whole piece, as a far fellow.
    piece_seconds: Ewma,
    /// Until when it rests because that is long.
    slow_rest_until: Duration,
    /// The least time that it has taken to send chunks.
    chunks_time: Option<Duration>,
    handshake_time: Duration,
    /// For its other answers.
    allowance: Allowance,
    /// Whether it is asked for nothing, because it has overdrawn that.
    is_suspended: bool,
    /// Whether it is asked for no state, so that its uplink is left to blocks.
    is_spared: bool,
    is_late_with_blocks: bool,
    /// Whether it sent the last block that it was asked for within the patience that blocks get.
    is_punctual: bool,
    /// Whether its last answer had all that was asked for, and came within [`PATIENCE`]. If there was
    /// little to send, its rate then shows only the round trip, and says nothing against it.
    was_prompt: bool,
    /// Whether its last answer was the refusal of a root that it should soon have.
    awaits_root: bool,
    /// When it was last found to have left out a prefetched node that was needed, or was late with prefetches.
    missed_prefetches_at: Option<Duration>,
    /// What the caller was last told of it.
    reputation: Reputation,
}

impl Peer {
    pub(super) fn new(
        connection: Connection,
        allowance: Allowance,
        request_limit_bytes: usize,
        now: Duration,
    ) -> Self {
        Self {
            connection,
            connected_at: now,
            holdings: Holdings::default(),
            stock: None,
            searched_until: Duration::ZERO,
            serves_lists: false,
            speaks_snap_2: false,
            speaks_lark_3: false,
            pace: Pace::new(request_limit_bytes),
            admission: Admission::default(),
            arrival: Arrival::default(),
            conduct: Conduct::default(),
            delivered_bytes: 0,
            delivered_at: None,
            piece_at: None,
            piece_seconds: Ewma::default(),
            slow_rest_until: Duration::ZERO,
            chunks_time: None,
            handshake_time: Duration::MAX,
            allowance,
            is_suspended: false,
            is_spared: false,
            is_late_with_blocks: false,
            is_punctual: false,
            was_prompt: false,
            awaits_root: false,
            missed_prefetches_at: None,
            reputation: Reputation::Unknown,
        }
    }

    pub(crate) fn connection(&self) -> Connection {
        self.connection
    }

    pub(crate) fn holdings(&self) -> &Holdings {
        &self.holdings
    }

    pub(crate) fn holdings_mut(&mut self) -> &mut Holdings {
        &mut self.holdings
    }

    pub(crate) fn pace(&self) -> &Pace {
        &self.pace
    }

    pub(crate) fn pace_mut(&mut self) -> &mut Pace {
        &mut self.pace
    }

    pub(crate) fn arrival(&self) -> &Arrival {
        &self.arrival
    }

    pub(crate) fn arrival_mut(&mut self) -> &mut Arrival {
        &mut self.arrival
    }

    pub(crate) fn conduct(&self) -> &Conduct {
        &self.conduct
    }

    pub(crate) fn conduct_mut(&mut self) -> &mut Conduct {
        &mut self.conduct
    }

    pub(crate) fn reputation(&self) -> Reputation {
        self.reputation
    }

    /// Takes in its `Holding` message.
    pub(crate) fn announced(
        &mut self,
        roots: Option<RangeInclusive<u64>>,
        blocks: Option<RangeInclusive<u64>>,
        state_bytes: Option<u64>,
    ) {
        self.holdings.announced(roots, blocks, state_bytes);
    }

    /// Notes from which epoch it is to be asked for handovers, if it is.
    pub(crate) fn set_handovers_from(&mut self, epoch: Option<u64>) {
        self.holdings.set_handovers_from(epoch);
    }

    pub(super) fn assume_window(&mut self, window: RangeInclusive<u64>) {
        if !self.connection.lark {
            self.holdings.assume(window);
        }
    }

    pub(crate) fn set_serves_lists(&mut self) {
        self.serves_lists = true;
    }

    pub(crate) fn set_speaks_snap_2(&mut self) {
        self.speaks_snap_2 = true;
    }

    pub(crate) fn set_speaks_lark_3(&mut self) {
        self.speaks_lark_3 = true;
    }

    pub(crate) fn speaks_snap_2(&self) -> bool {
        self.speaks_snap_2
    }

    /// Our own nodes announce their access lists as blocks, even where no protocol could carry them.
    pub(super) fn assume_lists(&mut self, numbers: &RangeInclusive<u64>) {
        if !self.serves_lists {
            self.holdings.forget_blocks();
        } else if !self.connection.lark {
            self.holdings.assume_lists(numbers);
        }
    }

    pub(crate) fn on_lists_refused(&mut self, numbers: Range<u64>) {
        if !self.connection.lark {
            self.holdings.on_lists_refused(numbers);
        }
    }

    /// Another client has a list because it has executed that block, so it has been at that root.
    pub(crate) fn on_list_served(&mut self, number: u64) {
        if !self.connection.lark {
            self.on_served(Wanted::Lists, number);
        }
    }

    /// Notes that it refused root `number`, and whether that `was_fresh` when it was asked.
    pub(crate) fn on_root_refused(&mut self, number: u64, was_fresh: bool) {
        self.holdings.on_refused(number);
        if !self.connection.lark {
            self.holdings.revise_assumption(number, was_fresh);
            self.awaits_root = was_fresh
                && !self.holdings.has_served_from(number)
                && self.holdings.has_served_from(number.saturating_sub(MAX_AWAITED_ROOTS));
        }
    }

    /// Takes in its empty answer for what was `wanted` of block `number`, if that may mean that it was busy, and
    /// returns whether so. It had so many `others` of our requests to answer.
    pub(crate) fn excuse_as_busy(&mut self, wanted: Wanted, number: u64, others: usize) -> bool {
        !self.connection.lark
            && self.holdings.has_served_from(number)
            && self.admission.on_refused(wanted, others)
    }

    /// Whether it would take another request, to judge by its refusals.
    pub(crate) fn admits_another(&self) -> bool {
        self.admission.has_room(self.pace.open_requests())
    }

    pub(crate) fn on_root_served(&mut self, number: u64) {
        self.on_served(Wanted::State, number);
    }

    fn on_served(&mut self, wanted: Wanted, number: u64) {
        self.admission.on_served(wanted);
        self.holdings.on_served(number);
        self.awaits_root = false;
    }

    /// A root that it announces and keeps refusing, although it has later ones. It may hold another root
    /// for that number, if the validators have signed two. One refusal may be a passing trouble.
    pub(crate) fn denied_root(&self, now: Duration) -> Option<u64> {
        let refused = self.holdings.refused()?;
        let is_passed = Some(refused) < self.holdings.newest_root();
        (self.connection.lark && is_passed && !self.is_credible(now)).then_some(refused)
    }

    /// Whether it seems to be keeping up with the chain, and not to have got to root `number` yet.
    /// Roots are fresh from `oldest_fresh` on, if any is.
    pub(crate) fn is_approaching(&self, number: u64, oldest_fresh: Option<u64>) -> bool {
        let Some(roots) = self.holdings.roots() else { return false };
        if self.connection.lark {
            oldest_fresh.is_some_and(|oldest| (oldest..number).contains(roots.end()))
        } else {
            *roots.start() <= number && !self.holdings.has_served_from(number)
        }
    }

    /// Whether it offers root `number` without being credible, and has had no chance to serve that.
    pub(crate) fn is_untried_at(&self, number: u64, now: Duration) -> bool {
        self.holdings.has_root(number)
            && !self.is_credible(now)
            && !self.holdings.has_served_from(number)
            && self.holdings.refused() != Some(number)
            && !self.conduct.is_overdue(PATIENCE, now)
            && !self.is_suspended
    }

    pub(crate) fn on_lie(&mut self, now: Duration) {
        self.reputation = Reputation::Liar;
        self.conduct.on_failure(now, now);
    }

    pub(crate) fn delivered_bytes(&self) -> u64 {
        self.delivered_bytes
    }

    pub(super) fn allowance(&self) -> Allowance {
        self.allowance
    }

    /// Books an answer, of which `useful_bytes` proved something new and `wasted_bytes` did not.
    pub(crate) fn on_answer(&mut self, useful_bytes: usize, wasted_bytes: usize, now: Duration) {
        self.delivered_bytes += useful_bytes as u64;
        if useful_bytes > 0 {
            self.delivered_at = Some(now);
        }
        self.allowance.earn(useful_bytes, Baseline::LEAST, now);
        self.allowance.spend(wasted_bytes, Baseline::LEAST, now);
    }

    /// Books `bytes` of new chunks. They are too small to show its pace.
    pub(crate) fn on_chunks(&mut self, bytes: usize, asked_at: Duration, now: Duration) {
        self.chunks_time = Some(self.chunks_time.unwrap_or(Duration::MAX).min(now - asked_at));
        self.is_punctual = true;
        self.conduct.on_success();
        self.on_answer(bytes, 0, now);
    }

    /// Books `bytes` of its answers to prefetches, which were charged as waste, and have now verified.
    pub(crate) fn on_prefetch_used(&mut self, bytes: usize, now: Duration) {
        self.allowance.grant(bytes as f64, Baseline::LEAST, now);
        self.on_answer(bytes, 0, now);
    }

    pub(crate) fn on_prefetch_missed(&mut self, now: Duration) {
        self.missed_prefetches_at = Some(now);
    }

    pub(crate) fn missed_prefetches_at(&self) -> Option<Duration> {
        self.missed_prefetches_at
    }

    /// Notes an answer that verified, and whether it `is_complete`.
    pub(crate) fn on_verified(&mut self, is_complete: bool, elapsed: Duration) {
        self.was_prompt = is_complete && elapsed <= PATIENCE;
    }

    pub(super) fn is_overdrawn(&self, now: Duration) -> bool {
        self.allowance.is_overdrawn(Baseline::LEAST, now)
    }

    pub(crate) fn set_late_with_blocks(&mut self, is_late: bool) {
        self.is_late_with_blocks = is_late;
    }

    pub(crate) fn is_punctual(&self) -> bool {
        self.is_punctual
    }

    pub(crate) fn set_punctual(&mut self, is_punctual: bool) {
        self.is_punctual = is_punctual;
    }

    pub(super) fn set_suspended(&mut self, is_suspended: bool) {
        self.is_suspended = is_suspended;
    }

    pub(crate) fn set_spared(&mut self, is_spared: bool) {
        self.is_spared = is_spared;
    }

    /// Whether it has sent anything that verified.
    pub(crate) fn has_delivered(&self) -> bool {
        self.least_reply_time().is_some()
    }

    /// Whether it has lately sent ranges or code, and has not failed or been late since.
    pub(crate) fn is_serving_well(&self, now: Duration) -> bool {
        self.conduct.is_good() && self.has_lately_sent_a_piece(now)
    }

    /// The least time that it has taken for an answer that verified.
    pub(super) fn least_reply_time(&self) -> Option<Duration> {
        self.pace.round_trip().into_iter().chain(self.chunks_time).min()
    }

    pub(crate) fn set_handshake_time(&mut self, time: Duration) {
        self.handshake_time = time;
    }

    /// The shortest round trip that it has proven, by a reply or in its handshake.
    pub(super) fn distance(&self) -> Duration {
        self.handshake_time.min(self.least_reply_time().unwrap_or(Duration::MAX))
    }

    /// Whether its word on which roots it holds counts for anything: we chose it or it has
    /// delivered, and it is not failing us now.
    pub(crate) fn is_credible(&self, now: Duration) -> bool {
        (self.connection.dialled || self.has_delivered())
            && !self.conduct.is_useless(PATIENCE, now)
            && !self.is_suspended
    }

    /// Whether it should be sent another request now. One that is late or has failed gets one at a
    /// time. So does one that has been asked for more than it has delivered so far, since the
    /// allowance cannot stop junk in answers that are on their way.
    pub(crate) fn has_room(&self, now: Duration) -> bool {
        if self.conduct.is_resting(now) {
            false
        } else if self.conduct.is_good()
            && self.pace.expected_bytes() as u64 <= self.delivered_bytes
        {
            self.pace.has_room(now) || (self.speaks_snap_2 && self.pace.has_room_for_heal_ranges())
        } else {
            self.pace.is_idle() && !self.conduct.is_backing_off(now)
        }
    }

    /// Whether it may be sent another request all the same, when round trips are what counts.
    pub(crate) fn has_room_in_a_hurry(&self, now: Duration) -> bool {
        self.spare_bytes(now) > 0 && self.pace.has_room_in_a_hurry()
    }

    /// How much it may be asked for that may not be needed: no more than its allowance would bear
    /// if all that it owes us were waste, and nothing while its answers queue.
    fn spare_bytes(&self, now: Duration) -> usize {
        // Replies that are all held back for as long do not seem to queue.
        let is_near = self.pace.round_trip().is_some_and(|time| time <= PATIENCE);
        if !self.conduct.is_good() || !is_near || self.pace.is_queueing() {
            return 0;
        }
        let most = Baseline::LEAST.burst_bytes as f64 * SPARE_ALLOWANCE_SHARE;
        let room = (most - self.allowance.owed_bytes(Baseline::LEAST, now).max(0.0)) as u64;
        (room.min(self.delivered_bytes) as usize).saturating_sub(self.pace.expected_bytes())
    }

    /// What it can take on, with `seconds_left` of the download to go.
    pub(crate) fn capacity(&self, seconds_left: f64, now: Duration) -> Capacity {
        let holdings = if self.is_suspended { &Holdings::default() } else { &self.holdings };
        let state = if self.is_spared { &Holdings::default() } else { holdings };
        Capacity {
            id: Default::default(),
            roots: state.roots(),
            earlier_roots: state.earlier_roots().clone(),
            blocks: holdings.whole_blocks().filter(|_| !self.is_late_with_blocks),
            headers: holdings.chunked_blocks().filter(|_| !self.is_late_with_blocks),
            handovers_from: holdings.handovers_from(),
            bytes: self.pace.request_bytes(seconds_left),
            urgent_bytes: self.pace.heal_bytes(),
            hurried_bytes: self.pace.hurried_bytes(),
            spare_bytes: self.spare_bytes(now),
            sends_diffs: false,
            heals_by_ranges: self.speaks_snap_2,
            takes_prefetches: false,
            stock: self.stock.clone().filter(|_| !self.is_suspended),
            healed: None,
            is_overloaded: false,
            gathers: false,
            answers_by_hash: state.answers_by_hash(),
            has_just_refused: self.conduct.was_busy(),
            source: self.source(),
            crowd: None,
            takes_bulk: false,
        }
    }

    /// Its reputation, if that has changed. A liar stays one.
    pub(crate) fn review(
        &mut self,
        has_something: bool,
        patience: Duration,
        now: Duration,
    ) -> Option<Reputation> {
        let least_bytes = self.pace.urgent_bytes() as f64;
        let is_slow = |rate: f64| rate * patience.as_secs_f64() < least_bytes;
        let useless = (self.conduct.keeps_failing() && !self.awaits_root)
            || self.conduct.is_overdue(patience, now)
            || (!self.was_prompt && self.pace.measured_rate().is_some_and(is_slow))
            || (!has_something && now > self.connected_at + PATIENCE);
        let earned = match self.has_delivered() {
            _ if useless => Reputation::Useless,
            true => Reputation::Useful,
            false => Reputation::Unknown,
        };
        let changed = ![earned, Reputation::Liar].contains(&self.reputation);
        changed.then(|| {
            self.reputation = earned;
            earned
        })
    }
}
