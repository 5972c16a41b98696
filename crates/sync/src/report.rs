//! What the engine can say about itself. Nothing here steers it.

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_trie::{Path, Span};

use crate::task::{Assignment, Task};
use crate::work::Work;
use crate::{Cell, Engine, Giant, PeerId, Phase, Progress, Reputation};

/// A tree is a giant from this size on.
const GIANT_BYTES: f64 = 4e6;

/// The most giants that are reported.
const MAX_GIANTS: usize = 8;

/// The map has a cell for each first byte of a key.
const CELLS: usize = 256;

/// This many pivots are remembered, so that each is counted once. An older one gets no replies.
const RECENT_PIVOTS: usize = 16;

/// A tree with more than this share of the state says nothing about the trees yet to be found.
const OUTLIER_SHARE: f64 = 0.03;

/// A giant cannot be seen until its account arrives. Until then, outliers and code are taken to add
/// this share to the rest: about as wrong for a state without giants as for one that is a third
/// giant.
const OUTLIERS_EXPECTED: f64 = 0.3;

/// The engine at one moment.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// How far the join has come.
    pub progress: Progress,
    /// The newest trusted header.
    pub head: Option<TrustedHeader>,
    /// How long ago it came.
    pub heard_ago: Duration,
    /// How long ago a peer last sent something that verified, or else the engine started.
    pub served_ago: Duration,
    /// Verified data that is not yet durable.
    pub undurable_bytes: u64,
    /// Checkpoints written.
    pub checkpoints: u64,
    /// Time for which requests were held back because checks, writes or checkpoints were behind.
    pub held_back: Duration,
    /// Proven lies, also of peers that have gone.
    pub lies: u64,
    /// Who is connected.
    pub peers: Vec<PeerReport>,
}

/// What the engine knows of a peer.
#[derive(Clone, Debug)]
pub struct PeerReport {
    /// Its connection.
    pub id: PeerId,
    /// What we think of it.
    pub reputation: Reputation,
    /// The bytes a second that its answers have come at.
    pub rate: Option<f64>,
    /// The least time that it has taken to answer.
    pub round_trip: Option<Duration>,
}

/// Counts that only reports need.
#[derive(Debug, Default)]
pub(crate) struct Tally {
    pub checkpoints: u64,
    pub held_back: bool,
    held_back_for: Duration,
    /// The roots of the last pivots, newest first.
    pivots: Vec<B256>,
    /// The pivot of the last range in each 256th of the accounts.
    map: Vec<Option<u64>>,
    /// The share of the accounts downloaded by this process, and what came with them apart from
    /// code and outliers.
    share: f64,
    typical_bytes: f64,
}

impl Engine {
    /// Counts an accepted reply whose first range is `span`.
    pub(crate) fn tally(&mut self, assignment: &Assignment, span: Option<Span>, bytes: usize) {
        let (tally, pivot) = (&mut self.tally, assignment.pivot);
        self.progress.verified_bytes += bytes as u64;
        let (Some(span), Some(work)) = (span, &self.work) else { return };
        if !tally.pivots.contains(&pivot.root) {
            self.progress.pivots += 1;
            tally.pivots.insert(0, pivot.root);
            tally.pivots.truncate(RECENT_PIVOTS);
        }
        let outlier_bytes = OUTLIER_SHARE * work.accounts.total_bytes().unwrap_or(0.0);
        match &assignment.task {
            Task::Accounts(_) => {
                tally.map.resize(CELLS, None);
                tally.map[usize::from(span.first[0])..=usize::from(span.last[0])]
                    .fill(Some(pivot.number));
                tally.share += span.share();
            }
            Task::Storage { span: Span::ALL, .. } => {}
            _ if bytes as f64 / span.share() > outlier_bytes => return,
            _ => {}
        }
        tally.typical_bytes += bytes as f64;
    }

    pub(crate) fn count_time(&mut self, passed: Duration) {
        if self.tally.held_back {
            self.tally.held_back_for += passed;
        }
        if self.work.as_ref().is_some_and(|work| work.heal.pivot.is_some()) {
            self.progress.heal_seconds += passed.as_secs_f64();
        }
    }

    /// The engine as of the last call.
    pub fn report(&self) -> Report {
        let peers = self.peers.iter().map(|(id, peer)| PeerReport {
            id: *id,
            reputation: peer.reputation,
            rate: peer.measured_rate(),
            round_trip: peer.round_trip(),
        });
        Report {
            progress: match &self.work {
                Some(work) => self.progress_of(work),
                None => self.progress.clone(),
            },
            head: self.headers.newest().cloned(),
            heard_ago: self.now - self.heard_at,
            served_ago: self.now - self.served_at,
            undurable_bytes: self.work.as_ref().map_or(0, |work| work.backlog.bytes() as u64),
            checkpoints: self.tally.checkpoints,
            held_back: self.tally.held_back_for,
            lies: self.lies,
            peers: peers.collect(),
        }
    }

    fn progress_of(&self, work: &Work) -> Progress {
        let phase = match work.heal.pivot {
            Some(_) => Phase::Heal,
            None if self.is_whole() => Phase::Follow,
            None if work.is_downloading() || !work.debts.needs_healing() => Phase::Download,
            None => Phase::Heal,
        };
        Progress {
            phase,
            stored_bytes: work.stored_bytes,
            remaining_bytes: self.remaining_bytes(work).map(|bytes| bytes as u64),
            debts: work.debts.len() as u64,
            heal_share: work.heal.pivot.map_or(0.0, |_| work.heal.share_done()),
            heal_pending: work.heal.pending() as u64,
            map: (0..=255).map(|byte| self.cell(work, byte)).collect(),
            giants: giants(work),
            ..self.progress.clone()
        }
    }

    /// What is owed, and what the accounts still to come will bring.
    fn remaining_bytes(&self, work: &Work) -> Option<f64> {
        let (open, owed) = (work.accounts.open().share(), work.debts.free_bytes());
        if open == 0.0 {
            return Some(owed);
        }
        let Tally { share, typical_bytes, .. } = self.tally;
        let typical = (share > 0.0).then(|| typical_bytes / share)?;
        let outliers_found = work.stored_bytes as f64 + owed - typical * (1.0 - open);
        let outliers_hidden = (typical * OUTLIERS_EXPECTED - outliers_found.max(0.0)).max(0.0);
        Some(owed + (typical + outliers_hidden) * open)
    }

    fn cell(&self, work: &Work, byte: u8) -> Cell {
        let keys = Path::ROOT.child(byte >> 4).child(byte & 0xf).span();
        let open = work.accounts.open().spans().iter().filter_map(|gap| gap.intersection(&keys));
        let done = 1.0 - open.map(|span| span.share() * CELLS as f64).sum::<f64>() as f32;
        Cell { done, pivot: self.tally.map.get(usize::from(byte)).copied().flatten() }
    }
}

/// The largest trees that are being downloaded, largest first.
fn giants(work: &Work) -> Vec<Giant> {
    let giants = work.debts.large().filter_map(|(account, ranges)| {
        let bytes = ranges.total_bytes().filter(|bytes| *bytes >= GIANT_BYTES)? as u64;
        Some(Giant { account: *account, done: 1.0 - ranges.open().share() as f32, bytes })
    });
    let mut giants: Vec<_> = giants.collect();
    giants.sort_by_key(|giant| std::cmp::Reverse(giant.bytes));
    giants.truncate(MAX_GIANTS);
    giants
}
