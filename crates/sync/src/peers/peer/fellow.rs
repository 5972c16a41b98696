//! A peer as a source of pieces.

use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::Have;

use super::Peer;
use crate::crowd::{Piece, Source, Stock};
use crate::peers::BUSY_REPLY_TIME;
use crate::task::Pivot;

/// A fellow that has had nothing new and has sent nothing for this long may as well be replaced.
const IDLE_TIME: Duration = Duration::from_secs(5);

/// A stock that had nothing for us is searched again after this long, or when it grows. Our debts change too.
const SEARCH_INTERVAL: Duration = Duration::from_millis(100);

/// A fellow is near if its replies take less than this. Over a link that is full they take several times as long,
/// so one that cannot keep up with being preferred soon stops being so.
const NEAR_TIME: Duration = Duration::from_millis(100);

/// No piece is smaller, unless the window or the settings call for that.
const MIN_PIECE_BYTES: usize = 24 << 10;

/// A fellow with under this share of the usual rate rests for this long after each piece. It has a few dozen askers,
/// of which only one or two may be waiting if its own requests are to get through a slow uplink.
const SLOW_SHARE: f64 = 0.4;
const SLOW_REST: Duration = Duration::from_secs(4);

impl Peer {
    pub(crate) fn stock(&self) -> Option<&Arc<Stock>> {
        self.stock.as_ref()
    }

    /// Whether it says that it is a joiner, and holds no root yet.
    pub(crate) fn is_joining(&self) -> bool {
        self.stock.as_ref().is_some_and(|stock| stock.is_joining())
            && self.holdings.roots().is_none()
    }

    /// Whether it is joining, or has finished while we were connected. It then has the state at the crowd's
    /// pivot, though it may announce only later roots.
    pub(crate) fn is_fellow(&self) -> bool {
        self.stock.as_ref().is_some_and(|stock| stock.pivot().is_some()) || self.is_joining()
    }

    /// What it has healed of `pivot`, if that is its pivot too and it does not serve the root yet.
    pub(crate) fn healed_at(&self, pivot: Pivot) -> Option<&Arc<Stock>> {
        let is_asked = self.speaks_lark_3 && !self.holdings.has_root(pivot.number);
        self.stock.as_ref().filter(|stock| is_asked && stock.pivot() == Some(pivot.number))
    }

    /// Whether it may have a use for the hints of a heal to `pivot`. A joiner has none, and says that
    /// it is one before it says which chunks it has.
    pub(crate) fn may_heal_to(&self, pivot: Pivot) -> bool {
        self.speaks_lark_3
            && self.holdings.has_announced_chunks()
            && self.holdings.newest_root() < Some(pivot.number)
            && self.stock.as_ref().is_none_or(|stock| stock.pivot().is_some())
    }

    pub(crate) fn source(&self) -> Source {
        if !self.is_fellow() {
            Source::Server
        } else if self.has_delivered() && self.pace.reply_time() < Some(NEAR_TIME) {
            Source::Near
        } else {
            Source::Far
        }
    }

    /// Whether it is near, and its last answer was neither a failure nor `Busy`.
    pub(crate) fn is_near_and_ready(&self) -> bool {
        self.source() == Source::Near && self.conduct.is_good() && !self.conduct.was_busy()
    }

    /// Whether it is a fellow that is worth its place.
    pub(crate) fn is_trading(&self, now: Duration) -> bool {
        let grown_at = self.stock.as_ref().map_or(Duration::ZERO, |stock| stock.grown_at());
        self.is_fellow()
            && (now < grown_at.max(self.connected_at) + IDLE_TIME || self.has_lately_delivered(now))
    }

    pub(crate) fn has_lately_delivered(&self, now: Duration) -> bool {
        self.delivered_at.is_some_and(|at| now < at + IDLE_TIME)
    }

    pub(crate) fn on_piece(&mut self, now: Duration) {
        self.piece_at = Some(now);
    }

    /// Notes that its answer to a request for `expected_bytes` had `bytes`, and how long it took.
    pub(crate) fn time_piece(&mut self, elapsed: Duration, bytes: usize, expected_bytes: usize) {
        // A fellow whose uplink is full cuts its pieces short, so that they arrive sooner.
        let cut = (expected_bytes.min(MIN_PIECE_BYTES) / bytes.max(MIN_PIECE_BYTES / 3)).max(1);
        self.piece_seconds.add(elapsed.as_secs_f64() * cut as f64, 1.0);
    }

    /// How long it takes for a piece, if that is long enough to show a full link.
    pub(crate) fn slow_piece_time(&self) -> Option<Duration> {
        self.piece_seconds.get().map(Duration::from_secs_f64).filter(|it| *it > BUSY_REPLY_TIME)
    }

    pub(crate) fn set_slow_rest(&mut self, until: Duration) {
        self.slow_rest_until = until;
    }

    /// Whether it is slow or untried, and has a rest of its own or the one that lasts for `all_until`.
    pub(crate) fn has_a_slow_rest(&self, all_until: Duration, now: Duration) -> bool {
        let is_quick = self.piece_seconds.get().is_some() && self.slow_piece_time().is_none();
        !is_quick && now < self.slow_rest_until.max(all_until)
    }

    pub(crate) fn has_lately_sent_a_piece(&self, now: Duration) -> bool {
        self.piece_at.is_some_and(|at| now < at + IDLE_TIME)
    }

    /// Whether it has dropped root `number`, and has a say in leaving that. One that has served us has it even if its last
    /// answers were refusals: it is asked for nothing until the pivot moves, and so could never make up for them.
    pub(crate) fn has_left(&self, number: u64, now: Duration) -> bool {
        (self.has_delivered() || self.is_credible(now)) && self.holdings.has_dropped_root(number)
    }

    /// The number of the pivot at which it says that it has finished its download.
    pub(crate) fn finished_at(&self) -> Option<u64> {
        self.stock.as_ref().filter(|stock| !stock.is_joining())?.pivot()
    }

    pub(crate) fn on_have(&mut self, have: Have, now: Duration) {
        self.searched_until = Duration::ZERO;
        Arc::make_mut(self.stock.get_or_insert_default()).on_have(have, now);
    }

    pub(crate) fn on_pieces_refused(&mut self, pieces: &[Piece]) {
        if let Some(stock) = &mut self.stock {
            Arc::make_mut(stock).on_refused(pieces);
        }
    }

    pub(crate) fn age_stock(&mut self, server_time: Duration, now: Duration) {
        if let Some(stock) =
            self.stock.as_mut().filter(|stock| stock.needs_ageing(server_time, now))
        {
            Arc::make_mut(stock).age(now);
        }
    }

    /// A fellow that has finished serves its last pivot only while that is in the window, which begins at `oldest`.
    pub(crate) fn expire_stock(&mut self, oldest: u64) {
        let has_expired = self.finished_at().is_some_and(|pivot| pivot < oldest)
            && self.holdings.newest_root() >= Some(oldest);
        if let Some(stock) = self.stock.as_mut().filter(|it| has_expired && it.account_cells() > 0)
        {
            Arc::make_mut(stock).expire();
        }
    }

    pub(crate) fn on_searched_in_vain(&mut self, now: Duration) {
        if self.is_fellow() {
            self.searched_until = now + SEARCH_INTERVAL;
        }
    }

    /// Whether it is a fellow whose uplink needs a rest, because it sends at far less than the `usual_rate`.
    pub(crate) fn needs_rest(&self, usual_rate: f64, now: Duration) -> bool {
        self.is_fellow()
            && self.pace.measured_rate().is_some_and(|rate| rate < usual_rate * SLOW_SHARE)
            && (!self.pace.is_idle() || self.delivered_at.is_some_and(|at| now < at + SLOW_REST))
    }

    pub(crate) fn was_just_searched(&self, now: Duration) -> bool {
        now < self.searched_until
    }

    /// The size of its next piece, if its pace calls for `paced_bytes` and the window allows `most_bytes`.
    pub(crate) fn piece_bytes(&self, paced_bytes: usize, most_bytes: usize) -> usize {
        paced_bytes.max(MIN_PIECE_BYTES).min(most_bytes).min(self.pace.limit_bytes())
    }

    /// Whether it is a server that may be asked for trie nodes although it is busy. It answers those first.
    pub(crate) fn has_room_for_nodes(&self) -> bool {
        self.stock.is_some()
            && !self.is_fellow()
            && self.conduct.is_good()
            && self.pace.has_room_for_nodes()
    }
}
