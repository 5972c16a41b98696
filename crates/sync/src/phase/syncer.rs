//! Taking an open store to the next root: by blocks if it is complete and they can be had, and
//! otherwise by ranges and healing toward a pivot.

mod convoy;
mod download;
mod fellows;
mod next_root;
mod proofs;
mod replay;
mod replies;
mod rewind;
mod writes;

use std::ops::RangeInclusive;
use std::time::Duration;

use larkspur_chain::TrustedHeader;
use larkspur_trie::VerifiedNodes;
use larkspur_wire::Reputation;

use self::convoy::Convoy;
use self::proofs::SavedProofs;
use self::replay::Gathering;
use super::block_pace::BlockPace;
use super::follower::Follower;
use super::patience::SHORT_PATIENCE;
use super::pivot::PivotSelector;
use super::readiness::{Readiness, Ready};
use super::submissions::Submissions;
use super::unserved::Unserved;
use crate::chain::{Chain, Fetcher, Freshness};
use crate::config::{Config, RollForward};
use crate::crowd::Lots;
use crate::held::Held;
use crate::jobs::{Backlog, Outbox, Reading, WaitingBlocks};
use crate::peers::{Peer, Peers};
use crate::requests::Scheduler;
use crate::resume::Resume;
use crate::snap::{Roller, SnapSync};
use crate::task::Pivot;

/// A write of blocks beside a download takes about one part in this many of the checkpoint interval. After twice
/// that, no more replies are verified.
const ROLL_TIME_DIVISOR: u32 = 8;

/// What the store is, given the writes that have been handed out.
///
/// ```text
///  Partial ──declare──▶ Committing ──▶ Complete ──blocks──▶ Committing
///     ▲     or blocks                   │                       │
///     └────── the first healed write ───┘                       ▼
///                                                           RollingBack
/// ```
#[derive(Debug)]
enum Mode {
    /// Its leaves are not known to be those of any root.
    Partial,
    /// It is complete and durable at this header's root.
    Complete(TrustedHeader),
    /// A declaration or blocks are being written, which may leave it complete at a newer root.
    /// Nothing else is decided meanwhile.
    Committing {
        /// Whether it was complete before.
        was_complete: bool,
    },
    /// A validator's block has met a heal, or a replay was wrong. The store is about to be opened again without those writes.
    RollingBack,
}

/// What the engine keeps from one opening of the store for the next.
#[derive(Debug, Default)]
pub(crate) struct Carried {
    pub submissions: Submissions,
    /// See [`Follower::bad_block_after`].
    bad_block_after: Option<u64>,
}

/// The parts of the engine that a [`Syncer`] consults and does not own.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub chain: &'a Chain,
    pub peers: &'a Peers,
    pub requests: &'a Scheduler,
    pub now: Duration,
    pub unix_ms: u64,
}

/// The engine's side of one opening of the store.
#[derive(Debug)]
pub(crate) struct Syncer {
    mode: Mode,
    snap: SnapSync,
    pivot: PivotSelector,
    /// What that last chose, and the choice of another pivot while no peer serves that one.
    voted: Option<Pivot>,
    unserved: Unserved,
    /// Whether the files have been checked, which is all that serving by hash needs.
    serves_by_hash: bool,
    roller: Roller,
    reading: Reading,
    /// The number of the last write of blocks that roll the store forward.
    last_roll_write: u64,
    fetcher: Fetcher,
    submissions: Submissions,
    follower: Follower,
    gathering: Gathering,
    /// See [`Config::merged_bytes`].
    merged_bytes: usize,
    convoy: Convoy,
    pace: BlockPace,
    root_interval: Duration,
    /// How long peers hold a root.
    window: Duration,
    /// How long a download can wait for a write of blocks.
    roll_time: Duration,
    backlog: Backlog,
    waiting_blocks: WaitingBlocks,
    /// When the oldest of the healed leaves that wait for their write was verified.
    healed_since: Option<Duration>,
    held: Held,
    freshness: Freshness,
    readiness: Readiness,
    /// Whether ranges and healing have made the store complete, whether it has replayed blocks, and when its root was
    /// first fresh after that.
    has_healed: bool,
    has_replayed: bool,
    fresh_since: Option<Duration>,
    outbox: Outbox,
    /// The last pivot at which pieces have been opened to fellows. They may finish it after it has left the window.
    shared_pivot: Option<TrustedHeader>,
    saved_proofs: SavedProofs,
    /// The Unix time of its first step.
    started_ms: Option<u64>,
    lots: Lots,
}

impl Syncer {
    pub(crate) fn new(
        resume: Resume,
        carried: Carried,
        config: &Config,
        chain: &Chain,
        nodes: VerifiedNodes,
    ) -> Self {
        let Resume { root, held, gaps, debts, stored_bytes, saved_blocks, proofs, .. } = resume;
        let tip = held.tip.clone().filter(|tip| chain.accepts_tip(tip));
        let rolls = config.roll_forward == RollForward::Always;
        let mut pivot =
            PivotSelector::new(&config.network, Freshness(config.max_age()), config.seed);
        if held.position.base().is_none() && stored_bytes > 0 {
            pivot.wait_for_a_recent_head();
        }
        let mut follower = Follower::new(config, tip);
        if let Some(number) = carried.bad_block_after {
            follower.on_bad_block(number);
        }
        Self {
            mode: held.position.head().cloned().map_or(Mode::Partial, Mode::Complete),
            snap: SnapSync::resume(root, stored_bytes, &gaps, debts, config, nodes),
            pivot,
            voted: None,
            unserved: Unserved::default(),
            serves_by_hash: false,
            roller: Roller::resume(
                &config.network,
                held.position.progress().next_block.map(|it| it.number),
                rolls,
            ),
            reading: Reading::default(),
            last_roll_write: 0,
            fetcher: Fetcher::new(chain, config),
            submissions: carried.submissions,
            gathering: Gathering::new(follower.patience().usual()),
            follower,
            merged_bytes: config.merged_bytes(),
            convoy: Convoy::new(config),
            pace: BlockPace::default(),
            root_interval: config.network.root_interval,
            window: config.network.root_interval * config.network.retained_roots,
            roll_time: config.checkpoint_interval / ROLL_TIME_DIVISOR,
            backlog: Backlog::new(config.checkpoint_bytes, config.checkpoint_interval)
                .with_memory(config.unwritten_bytes),
            waiting_blocks: WaitingBlocks::new(
                chain.blocks().clone(),
                &saved_blocks,
                config.block_lookahead_bytes(),
            ),
            held,
            healed_since: None,
            has_healed: false,
            has_replayed: false,
            fresh_since: None,
            freshness: Freshness(config.max_age()),
            readiness: Readiness::new(Freshness(config.max_age()), config.network.root_interval),
            outbox: Outbox::default(),
            shared_pivot: None,
            saved_proofs: SavedProofs::new(proofs),
            started_ms: None,
            lots: Lots(config.seed),
        }
    }

    /// Ends it. After a failure nothing is carried, and whoever waits is told to submit again.
    pub(crate) fn close(self) -> Carried {
        if !matches!(self.mode, Mode::RollingBack) {
            return Carried::default();
        }
        Carried { submissions: self.submissions, bad_block_after: self.follower.bad_block_after() }
    }

    pub(crate) fn snap(&self) -> &SnapSync {
        &self.snap
    }

    /// The numbers of the roots that peers may ask us for.
    pub(crate) fn served_roots(&self) -> Option<RangeInclusive<u64>> {
        if self.readiness.is_ready() { self.held.numbers.clone() } else { None }
    }

    /// The size of the state that peers may ask us for, or that we are catching up from after a restart.
    pub(crate) fn state_bytes(&self) -> Option<u64> {
        if self.readiness.is_ready() || self.is_complete() { self.held.stored_bytes } else { None }
    }

    pub(crate) fn serves_by_hash(&self) -> bool {
        self.serves_by_hash
    }

    /// The numbers of the roots that the store has whole, if they are of the trusted chain.
    pub(crate) fn stored_roots(&self, chain: &Chain) -> Option<RangeInclusive<u64>> {
        self.held.newest.as_ref().filter(|newest| chain.may_read(newest))?;
        self.held.numbers.clone()
    }

    pub(crate) fn on_files_checked(&mut self) {
        self.serves_by_hash = true;
        self.readiness.on_files_checked();
    }

    /// The permission to answer, at the step in which it is earned.
    pub(crate) fn update_readiness(&mut self, context: Context<'_>) -> Option<Ready> {
        let Context { chain, peers, now, unix_ms, .. } = context;
        let heard = chain.head_to_reach();
        let held = self.held.newest.as_ref().filter(|held| chain.may_read(held));
        let mut held = held.map(|held| &**held);
        // A join ends at its pivot and a replay at its last block, which may be some roots old. Clients should not see
        // the node start behind. Peers are given little time for that, and our own writer more. A store that needs
        // replays reads its disk for each change, and gains on the chain slowly.
        let mut patience = SHORT_PATIENCE;
        if self.is_applying_blocks() || self.gathering.is_waiting() {
            patience = patience.max(self.freshness.0 * if self.has_replayed { 2 } else { 1 });
        }
        if let (Some(ours), Some(head)) = (held, heard)
            && (self.has_healed || self.has_replayed)
            && self.freshness.admits(ours, unix_ms)
            && now < *self.fresh_since.get_or_insert(now) + patience
            && ours.number.saturating_add(1) < head.number
            && first_block_offered(ours.number + 1, context) == Some(ours.number + 1)
        {
            held = None;
        }
        let is_ready = self.readiness.update(heard.as_ref(), held, peers.since_first(now), unix_ms);
        is_ready.then(|| Ready::new(chain.reader().clone()))
    }

    /// Whether the store is complete at a root, or is going from one to the next.
    pub(crate) fn is_complete(&self) -> bool {
        matches!(self.mode, Mode::Complete(_) | Mode::Committing { was_complete: true })
    }

    /// The same, or it is in a replay that an earlier opening has begun.
    pub(crate) fn goes_by_blocks(&self) -> bool {
        self.is_complete() || self.held.position.progress().replayed.is_some()
    }

    /// Whether blocks are being applied to a complete store.
    pub(crate) fn is_applying_blocks(&self) -> bool {
        matches!(self.mode, Mode::Committing { was_complete: true })
    }

    /// Whether the store applies blocks more slowly than the chain makes them.
    pub(crate) fn is_outrun(&self, now: Duration) -> bool {
        self.pace.is_outrun(self.root_interval, now)
    }

    /// Whether the store is complete at `header`, and no submitted block is waiting.
    pub(crate) fn is_at(&self, header: &TrustedHeader) -> bool {
        matches!(&self.mode, Mode::Complete(head) if head.hash() == header.hash())
            && self.submissions.is_empty()
    }

    /// How long a complete store has been waiting for its next block.
    pub(crate) fn behind_for(&self, now: Duration) -> Duration {
        self.follower.behind_for(now)
    }

    /// Whether `peer` is asked only for blocks, because others serve a heal that is to get ahead of those.
    pub(crate) fn spares(&self, peer: &Peer) -> bool {
        self.fetcher.is_fetching() && self.follower.spares(peer)
    }

    /// Whether the present peers are bringing a store that has had a root to a fresh one.
    pub(crate) fn is_catching_up(&self, context: Context<'_>) -> bool {
        let Context { chain, peers, now, unix_ms, .. } = context;
        let oldest_fresh = chain.headers().window().find(|it| self.freshness.admits(it, unix_ms));
        let Some(oldest_fresh) = oldest_fresh.filter(|_| self.base().is_some()) else {
            return false;
        };
        let leads_there = |peer: &Peer| {
            peer.reputation() == Reputation::Useful
                && peer.holdings().newest_root() >= Some(oldest_fresh.number)
        };
        let is_gaining = if self.snap.pivot().is_some() {
            self.follower.is_served(now) && self.snap.passes_lost() == 0
        } else {
            self.is_complete() && self.follower.patience().are_blocks_gaining()
        };
        is_gaining && peers.all().any(leads_there)
    }

    /// Whether the store has exactly the state of its base.
    pub(crate) fn is_at_base(&self) -> bool {
        self.held.position.head().is_some()
    }

    /// The last header that the store was complete at.
    pub(crate) fn base(&self) -> Option<&TrustedHeader> {
        self.held.position.base()
    }

    pub(crate) fn submissions(&mut self) -> &mut Submissions {
        &mut self.submissions
    }
}

/// Whether block `number` is within the window, or some peer has kept it.
fn may_come(number: u64, Context { chain, peers, .. }: Context<'_>) -> bool {
    number >= chain.headers().oldest_number()
        || peers.all().any(|peer| peer.holdings().has_block(number))
}

/// The oldest block from `number` on that is worth waiting for, if it could be checked.
fn first_block_offered(number: u64, context: Context<'_>) -> Option<u64> {
    let first = context.peers.first_common_block(number, context.now)?;
    context.chain.can_check_block(first).then_some(first)
}
