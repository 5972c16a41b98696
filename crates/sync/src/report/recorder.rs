//! The counters behind a [`Report`], and the estimate of how much is left.

use std::time::Duration;

use larkspur_chain::Untrusted;
use larkspur_store::Packed;
use larkspur_trie::{Path, Span};

use super::request_times::RequestTimes;
use super::types::{Cell, Giant, PeerReport, Phase, Progress, Report};
use crate::peers::{PATIENCE, Peers};
use crate::requests::Reply;
use crate::snap::SnapSync;
use crate::task::{Pivot, Task};

/// A tree is a giant from this size on.
const GIANT_BYTES: f64 = 4e6;

/// The most giants that are reported.
const MAX_GIANTS: usize = 8;

/// The map has a cell for each first byte of a key.
const CELLS: usize = 256;

/// A tree with more than this share of the state says nothing about the trees yet to be found.
const OUTLIER_SHARE: f64 = 0.03;

/// A giant cannot be seen until its account arrives. If no peer says how large the state is, outliers
/// and code are taken to add these shares to the rest: at least, probably, and at most. The last is
/// a state of which three quarters are one tree.
const OUTLIERS_EXPECTED: [f64; 3] = [0.0, 0.3, 3.0];

/// Counts since the engine started, across every opening of the store.
#[derive(Debug, Default)]
pub(crate) struct Recorder {
    /// Only its counters are kept up to date.
    progress: Progress,
    request_times: RequestTimes,
    checkpoints: u64,
    lies: u64,
    rejected_header: Option<Untrusted>,
    /// When a peer last sent something that verified, or a fair part of a long reply.
    served_at: Duration,
    /// When new chunks of a block last came.
    chunks_at: Option<Duration>,
    /// Whether requests are now held back by our own processor or disk, and for how long in all.
    is_held_back: bool,
    held_back: Duration,
    /// The newest pivot that a range has come from.
    pivot: Pivot,
    /// The pivot of the last range in each 256th of the accounts.
    map: Vec<Option<u64>>,
    /// The share of the accounts downloaded by this process, and the bytes that came with them
    /// apart from code and outliers.
    share: f64,
    typical_bytes: f64,
}

/// How much a verified reply holds.
pub(crate) struct Contents {
    /// The span of its first range.
    span: Option<Span>,
    bytes: usize,
    accounts: usize,
    slots: usize,
    codes: usize,
}

impl Contents {
    pub(crate) fn of(proven: &Packed) -> Self {
        Self {
            span: proven.ranges().first().map(|range| range.span),
            bytes: proven.bytes(),
            accounts: proven.ranges().iter().map(|range| range.accounts).sum(),
            slots: proven.ranges().iter().map(|range| range.slots).sum(),
            codes: proven.codes().len(),
        }
    }
}

impl Recorder {
    /// Counts a reply that has been accepted.
    pub(crate) fn on_accepted(&mut self, reply: &Reply, contents: Contents, snap: &SnapSync) {
        let Contents { span, bytes, accounts, slots, codes } = contents;
        let assignment = reply.assignment();
        let pivot = reply.assignment().pivot;
        if snap.heal().pivot().is_some() && matches!(assignment.task, Task::AccountRange(_)) {
            self.on_healed(reply.bytes());
        }
        self.progress.verified_bytes += bytes as u64;
        self.progress.reply_bytes += reply.sent_bytes() as u64;
        self.request_times.add(reply.elapsed());
        self.progress.verified_accounts += accounts as u64;
        self.progress.verified_slots += slots as u64;
        self.progress.verified_codes += codes as u64;
        let Some(span) = span else { return };
        if pivot.number >= self.pivot.number && pivot.root != self.pivot.root {
            self.progress.pivots += 1;
            self.pivot = pivot;
        }
        let outlier_bytes = OUTLIER_SHARE * snap.accounts().total_bytes().unwrap_or(0.0);
        match &assignment.task {
            Task::AccountRange(_) => {
                self.map.resize(CELLS, None);
                self.map[usize::from(span.first[0])..=usize::from(span.last[0])]
                    .fill(Some(pivot.number));
                self.share += span.share();
            }
            Task::StorageRanges { span: Span::ALL, .. } => {}
            _ if bytes as f64 / span.share() > outlier_bytes => return,
            _ => {}
        }
        self.typical_bytes += bytes as f64;
    }

    pub(crate) fn on_healed(&mut self, bytes: usize) {
        self.progress.heal_bytes += bytes as u64;
    }

    pub(crate) fn on_served(&mut self, now: Duration) {
        self.served_at = now;
    }

    pub(crate) fn on_chunks(&mut self, now: Duration) {
        self.on_served(now);
        self.chunks_at = Some(now);
    }

    pub(crate) fn are_chunks_coming(&self, now: Duration) -> bool {
        self.chunks_at.is_some_and(|at| now < at + PATIENCE)
    }

    pub(crate) fn on_served_by_joiner(&mut self, bytes: usize) {
        self.progress.from_joiners_bytes += bytes as u64;
    }

    pub(crate) fn on_checkpoint(&mut self) {
        self.checkpoints += 1;
    }

    pub(crate) fn on_rejected_header(&mut self, why: Untrusted) {
        self.rejected_header = Some(why);
    }

    pub(crate) fn on_lie(&mut self) {
        self.lies += 1;
    }

    pub(crate) fn set_held_back(&mut self, is_held_back: bool) {
        self.is_held_back = is_held_back;
    }

    /// Notes a `time` in which `blocks_waited` for the writer, or did not.
    pub(crate) fn on_time_passed(
        &mut self,
        time: Duration,
        blocks_waited: bool,
        snap: Option<&SnapSync>,
    ) {
        if self.is_held_back || blocks_waited {
            self.held_back += time;
        }
        if snap.is_some_and(|snap| snap.heal().pivot().is_some()) {
            self.progress.heal_seconds += time.as_secs_f64();
        }
    }

    /// Keeps the count of the heal passes of a store that is being closed.
    pub(crate) fn on_closed(&mut self, snap: &SnapSync) {
        self.is_held_back = false;
        self.progress.heal_passes += snap.heal().passes();
    }

    /// The part of a report that comes from these counts. While the store is open, `store` has its
    /// work and whether it is complete.
    pub(crate) fn report(
        &self,
        store: Option<(&SnapSync, bool)>,
        peers: &Peers,
        now: Duration,
    ) -> Report {
        let state_bytes = peers.state_bytes();
        let joining = peers.all().filter(|peer| peer.holdings().roots().is_none()).count();
        let joining_share = joining as f64 / peers.all().count().max(1) as f64;
        let servers = peers.all().filter(|peer| peer.holdings().roots().is_some());
        let headers_held_up = servers.map(|peer| peer.arrival().lasted(now)).min();
        let peers = peers.iter().map(|(id, peer)| PeerReport {
            id,
            reputation: peer.reputation(),
            rate: peer.pace().measured_rate(),
            delivered_bytes: peer.delivered_bytes(),
            round_trip: peer.pace().round_trip(),
        });
        let progress = match store {
            Some((snap, goes_by_blocks)) => {
                Progress { joining_share, ..self.progress(snap, goes_by_blocks, state_bytes) }
            }
            None => self.progress.clone(),
        };
        Report {
            progress: Progress {
                request_p50_ms: self.request_times.percentile_ms(50),
                request_p99_ms: self.request_times.percentile_ms(99),
                ..progress
            },
            served_ago: now - self.served_at,
            headers_held_up: headers_held_up.unwrap_or_default(),
            checkpoints: self.checkpoints,
            held_back: self.held_back,
            lies: self.lies,
            rejected_header: self.rejected_header,
            peers: peers.collect(),
            ..Report::default()
        }
    }

    fn progress(
        &self,
        snap: &SnapSync,
        goes_by_blocks: bool,
        state_bytes: Option<u64>,
    ) -> Progress {
        // Keys that were chosen to lie close together make a tree seem of any size.
        let within_whole = |bytes: u64| state_bytes.map_or(bytes, |whole| bytes.min(whole));
        let remaining = self.remaining_bytes(snap, state_bytes).map(|all| all.map(within_whole));
        let heal = snap.heal();
        let phase = match heal.pivot() {
            Some(_) => Phase::Heal,
            None if goes_by_blocks => Phase::Follow,
            None if snap.is_downloading() || !snap.debts().needs_healing() => Phase::Download,
            None => Phase::Heal,
        };
        Progress {
            phase,
            stored_bytes: Some(snap.stored_bytes()),
            remaining_bytes: remaining.map(|[_, likely, _]| likely),
            remaining_range: remaining.map(|[least, _, most]| (least, most)),
            debts: snap.debts().len() as u64,
            heal_passes: self.progress.heal_passes + heal.passes(),
            heal_share: heal.pivot().map_or(0.0, |_| heal.share_done()),
            heal_storage: heal.pivot().and_then(|_| heal.storage_done()),
            heal_fetched: heal.fetched(),
            heal_pending: heal.pending() as u64,
            map: (0..=255).map(|byte| self.cell(snap, byte)).collect(),
            giants: giants(snap),
            ..self.progress.clone()
        }
    }

    /// The least, the likely and the most bytes that are left: what is owed, and what the accounts
    /// still to come will bring. `state_bytes` is what peers say that the whole is.
    fn remaining_bytes(&self, snap: &SnapSync, state_bytes: Option<u64>) -> Option<[u64; 3]> {
        let open = snap.accounts().open().share();
        let owed = snap.debts().free_bytes();
        let claimed = state_bytes.and_then(|whole| whole.checked_sub(snap.stored_bytes()));
        if snap.is_downloading()
            && let Some(left) = claimed
        {
            return Some([left; 3]);
        }
        if open == 0.0 {
            return Some([owed as u64; 3]);
        }
        let typical = (self.share > 0.0).then(|| self.typical_bytes / self.share)?;
        let outliers_found = snap.stored_bytes() as f64 + owed - typical * (1.0 - open);
        Some(OUTLIERS_EXPECTED.map(|share| {
            let outliers_hidden = (typical * share - outliers_found.max(0.0)).max(0.0);
            (owed + (typical + outliers_hidden) * open) as u64
        }))
    }

    fn cell(&self, snap: &SnapSync, byte: u8) -> Cell {
        let keys = Path::ROOT.child(byte >> 4).child(byte & 0xf).span();
        let open = snap.accounts().open_within(keys);
        let done = 1.0 - open.map(|span| span.share() * CELLS as f64).sum::<f64>() as f32;
        Cell { done, pivot: self.map.get(usize::from(byte)).copied().flatten() }
    }
}

/// The largest trees that are being downloaded, largest first.
fn giants(snap: &SnapSync) -> Vec<Giant> {
    let giants = snap.debts().downloads().filter_map(|(account, ranges)| {
        let bytes = ranges.total_bytes().filter(|bytes| *bytes >= GIANT_BYTES)? as u64;
        Some(Giant { account, done: 1.0 - ranges.open().share() as f32, bytes })
    });
    let mut giants: Vec<_> = giants.collect();
    giants.sort_by_key(|giant| std::cmp::Reverse(giant.bytes));
    giants.truncate(MAX_GIANTS);
    giants
}
