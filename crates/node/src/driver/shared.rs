//! What the node's threads share. No lock here is ever held across a disk write.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use larkspur_chain::{Header, Network, TrustedHeader};
use larkspur_gateway::Follower;
use larkspur_store::View;
use larkspur_sync::{ChainReader, Event, Freshness, Now, Report};
use parking_lot::Mutex;

use super::clock::ClockCheck;
use super::config::{full_backlog_bytes, large_block_bytes, spare_bytes};
use super::head_watch::HeadMoves;
use super::inbox::{Inbox, Input};
use super::last_block::LastBlock;
use super::offenders::Offenders;
use super::own_delay::OwnDelay;
use super::peer_clocks::PeerClocks;
use super::root_source::SourceState;
use super::stopwatch::Stopwatch;
use crate::disk_probe::DiskProbe;
use crate::proposals::Proposals;
use crate::supervisor::Access;
use crate::{Forks, HeadLog, RootSources, Settings};

pub(super) struct Shared {
    pub inbox: Arc<Inbox>,
    pub chain: ChainReader,
    pub freshness: Freshness,
    /// Whether there are validators or a root source.
    pub trusts_anyone: bool,
    pub store: Arc<Access>,
    pub proposals: Arc<Proposals>,
    /// See [`large_block_bytes`].
    pub large_block_bytes: usize,
    /// See [`spare_bytes`] and [`full_backlog_bytes`].
    pub spare_bytes: usize,
    pub full_backlog_bytes: usize,
    /// The write and the checkpoint that are under way.
    pub writing: Stopwatch,
    pub checkpointing: Stopwatch,
    pub disk_probe: DiskProbe,
    pub own_delay: Mutex<OwnDelay>,
    /// Whether the engine's reports tell of the store yet. Until then their figures are all zero.
    pub has_reported_store: AtomicBool,
    /// The engine's last report.
    pub report: Mutex<Report>,
    pub reported_at: Mutex<Instant>,
    pub clock: Mutex<ClockCheck>,
    /// The least that our clock is ahead of the root source's, if there is one.
    pub lead_over_source: Mutex<Option<Duration>>,
    pub peer_clocks: Mutex<PeerClocks>,
    pub offenders: Mutex<Offenders>,
    pub last_block: LastBlock,
    pub root_sources: Option<RootSources>,
    pub forks: Forks,
    /// What follows the root sources, once the store is open.
    pub follower: OnceLock<Mutex<Follower>>,
    pub source_state: Mutex<SourceState>,
    /// Why no node can be started in place of this one, which has stopped.
    pub start_failure: Mutex<Option<String>>,
    pub head_moves: HeadMoves,
    /// Where each header that the node hears of is noted, once the node is served over HTTP.
    pub head_log: OnceLock<Arc<HeadLog>>,
    started: Instant,
    stopping: AtomicBool,
}

impl Shared {
    pub(super) fn new(
        chain: ChainReader,
        freshness: Freshness,
        network: &Network,
        settings: &Settings,
        forks: Forks,
    ) -> Self {
        let inbox = Arc::new(Inbox::new());
        let events = inbox.clone();
        let store = Access::new(move |event| events.send(Input::Event(event)))
            .keeping_pieces(super::config::recent_piece_bytes(settings));
        let store = Arc::new(store);
        let proposals =
            Proposals::new(store.clone(), chain.clone(), network.clone(), settings.memory_bytes);
        Self {
            inbox,
            chain,
            freshness,
            large_block_bytes: large_block_bytes(settings),
            spare_bytes: spare_bytes(settings),
            full_backlog_bytes: full_backlog_bytes(settings),
            trusts_anyone: !network.validators.is_empty() || !settings.root_source.is_empty(),
            store,
            proposals: Arc::new(proposals),
            writing: Stopwatch::default(),
            checkpointing: Stopwatch::default(),
            disk_probe: DiskProbe::default(),
            own_delay: Mutex::default(),
            has_reported_store: AtomicBool::new(false),
            report: Mutex::default(),
            reported_at: Mutex::new(Instant::now()),
            clock: Mutex::new(ClockCheck::new(network.root_interval)),
            offenders: Mutex::default(),
            lead_over_source: Mutex::default(),
            peer_clocks: Mutex::default(),
            last_block: LastBlock::default(),
            root_sources: RootSources::new(settings.root_source.clone()),
            forks,
            follower: OnceLock::new(),
            source_state: Mutex::default(),
            start_failure: Mutex::default(),
            head_moves: HeadMoves::default(),
            head_log: OnceLock::new(),
            started: Instant::now(),
            stopping: AtomicBool::new(false),
        }
    }

    pub(super) fn now(&self) -> Now {
        Now::since(self.started)
    }

    pub(super) fn uptime(&self) -> Duration {
        self.started.elapsed()
    }

    pub(super) fn tell(&self, event: Event) {
        self.inbox.send(Input::Event(event));
    }

    /// The highest number that may be read, by the root source's last word. There is none while its
    /// head is not among the engine's headers.
    pub(super) fn source_limit(&self) -> Option<u64> {
        let state = self.source_state.lock();
        state.limit.filter(|_| state.awaited.is_none_or(|it| self.chain.number_of(it).is_some()))
    }

    /// The newest root, if it may be read at this moment.
    pub(super) fn readable(&self) -> Option<(TrustedHeader, View)> {
        // This comes first, so that a link which ends meanwhile is seen by the second test.
        let limit = self.source_limit()?;
        self.store.synced(Now::unix_ms()).filter(|(header, _)| header.number <= limit)
    }

    pub(super) fn is_fresh(&self, header: &Header) -> bool {
        self.freshness.admits(header, Now::unix_ms())
    }

    pub(super) fn stop(&self) {
        self.stopping.store(true, SeqCst);
        self.proposals.stop();
        self.inbox.close();
        self.store.end_waits();
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.stopping.load(SeqCst)
    }
}
